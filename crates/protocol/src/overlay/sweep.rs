//! Probes all peers of a large set in turn, and counts those that answer surveys but not this validator's probes.
//!
//! The validator signs that count in each survey, which limits the quorum margin of all. A crashed peer signs no survey, so
//! it never counts. See `journal/bug-margin-allows-halting-stop.md`.

use std::collections::{BTreeMap, VecDeque};

use rand::seq::SliceRandom;
use tiercert_types::ValidatorIndex;

use super::context::Context;
use crate::time::Timers;

/// The most new peers of a round, the most repeated probes, and the size of the sample for the estimate.
const MAX_BATCH_SIZE: usize = 15;
/// The validators share this many probes in each round, and each sends at least one.
const TOTAL_PROBE_COUNT: usize = 256;
/// Over failed links, gatherers omit a peer at times. So it stays unreached until it has been down for this many rounds.
const MAX_DOWN_ROUND_COUNT: u32 = 6;

/// A peer that has not replied to its last probe.
struct SilentPeer {
    probed_at_us: u64,
    state: PeerState,
    /// The consecutive rounds at whose start it did not count in the quorum margin.
    down_round_count: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PeerState {
    /// It may have crashed.
    Probed,
    /// It has since signed a survey, and was probed again, because it may have restarted in between.
    ProbedAgain,
    Unreached,
}

impl SilentPeer {
    fn is_unreached(&self) -> bool {
        self.state == PeerState::Unreached && self.down_round_count < MAX_DOWN_ROUND_COUNT
    }
}

#[derive(Default)]
pub struct Sweep {
    /// All peers in a random cyclic order, the next one first.
    order: VecDeque<ValidatorIndex>,
    /// The size of the latest batch, whose peers cannot be unreached yet.
    batch_size: usize,
    /// When the repeated probes of this round time out.
    deadline_us: Option<u64>,
    silent_peers: BTreeMap<ValidatorIndex, SilentPeer>,
}

impl Sweep {
    pub fn handle_reply(&mut self, peer: ValidatorIndex) {
        self.silent_peers.remove(&peer);
    }

    /// The peers that are known to be unreached, or more if the latest sample suggests that. One peer suggests nothing.
    pub fn count_unreached_peers(&self) -> usize {
        let sample = self.order.iter().rev().skip(self.batch_size).take(MAX_BATCH_SIZE);
        let sample_count =
            sample.filter(|peer| self.silent_peers.get(peer).is_some_and(SilentPeer::is_unreached)).count();
        let known_count = self.silent_peers.values().filter(|peer| peer.is_unreached()).count();
        known_count.max(sample_count.saturating_sub(1) * self.order.len() / MAX_BATCH_SIZE)
    }

    /// Returns the peers to probe now, of which the first is a random one. `get_signed_time_us` gives a time after which a
    /// peer has signed a survey, if it counts in the quorum margin.
    pub fn begin_round(
        &mut self,
        get_signed_time_us: impl Fn(ValidatorIndex) -> Option<u64>,
        context: &Context,
    ) -> Vec<ValidatorIndex> {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        if self.order.is_empty() {
            self.order.extend(
                ValidatorIndex::iter_all(config.validator_count).filter(|&peer| peer != config.index),
            );
            self.order.make_contiguous().shuffle(&mut context.create_rng(0));
        }
        let mut running = Vec::new();
        for (&index, peer) in &mut self.silent_peers {
            let signed_at_us = get_signed_time_us(index);
            peer.down_round_count =
                if signed_at_us.is_some() { 0 } else { peer.down_round_count.saturating_add(1) };
            if signed_at_us > Some(peer.probed_at_us) {
                running.push((index, peer));
            }
        }

        // The sweep speeds up in proportion to the failed links.
        let last_first_peer = self.order.get(self.order.len() - self.batch_size);
        self.batch_size = match running.iter().any(|(index, _)| Some(index) == last_first_peer) {
            true => MAX_BATCH_SIZE,
            false => (TOTAL_PROBE_COUNT / config.validator_count).clamp(1, MAX_BATCH_SIZE),
        };
        let mut recipients = Vec::from_iter(self.order.iter().copied().take(self.batch_size));
        self.order.rotate_left(self.batch_size);

        running.sort_by_key(|(_, peer)| (peer.state, peer.probed_at_us));
        for (index, peer) in running.into_iter().take(MAX_BATCH_SIZE) {
            (peer.probed_at_us, peer.state) = (now_us, peer.state.max(PeerState::ProbedAgain));
            self.deadline_us = Some(now_us + context.timeouts.survey_period_us / 2);
            if !recipients.contains(&index) {
                recipients.push(index);
            }
        }
        for &index in &recipients {
            let peer = SilentPeer { probed_at_us: now_us, state: PeerState::Probed, down_round_count: 0 };
            self.silent_peers.entry(index).or_insert(peer);
        }
        recipients
    }

    pub fn poll(&mut self, timers: &mut Timers) {
        if self.deadline_us.take_if(|deadline_us| timers.poll(*deadline_us)).is_some() {
            for peer in self.silent_peers.values_mut().filter(|peer| peer.state == PeerState::ProbedAgain) {
                peer.state = PeerState::Unreached;
            }
        }
    }
}
