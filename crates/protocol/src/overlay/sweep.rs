//! Probes all peers of a large set in turn, and counts those that answer surveys but not this validator's probes in time.
//!
//! The validator signs that count in each survey, which limits the quorum margin of all. A crashed peer signs no survey, so
//! it causes no report. A newly failed link outdates the earlier replies, so the validator extrapolates to those peers until it
//! has probed them again. See `journal/bug-margin-assumes-working-links.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::seq::SliceRandom;
use tiercert_types::{Bitmap, ValidatorIndex};

use super::context::Context;
use crate::time::Timers;

/// The most new peers of a round, and the most repeated probes.
const MAX_BATCH_SIZE: usize = 15;
/// The fewest peers of the first round, and of a sample from which a count is extrapolated.
const MIN_SAMPLE_SIZE: usize = 8;
/// The validators share this many probes in each round, and each sends at least one.
const TOTAL_PROBE_COUNT: usize = 256;
/// Gatherers can omit a running peer. So it stays unreached until it has been down for this many rounds.
const MAX_DOWN_ROUND_COUNT: u32 = 20;
/// After this many rounds, the surveys show the first samples of validators that started together.
const START_ROUND_COUNT: u64 = 4;
/// A handshake or a brief stall can delay a reply, so this many late ones cause another probe over the open connection.
const MAX_LATE_REPLY_COUNT: u32 = 3;

/// A peer that has not replied in time to its last probe.
struct SilentPeer {
    probed_at_us: u64,
    state: PeerState,
    /// The consecutive rounds at whose start it did not count in the quorum margin.
    down_round_count: u32,
    late_reply_count: u32,
    is_in_first_sample: bool,
    /// Whether all other peers have been probed since the batch that found it unreached. A late reply also sets it.
    is_sweep_complete: bool,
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

    fn is_newly_unreached(&self) -> bool {
        self.is_unreached() && !self.is_sweep_complete
    }
}

/// Returns by how much failed links lower the margin: the least k for which at most k of `unreached_counts` exceed k.
/// Among any t+k validators, t then reach a quorum directly. A single failed link lowers nothing.
/// A validator without a report has a count of `usize::MAX`.
pub fn compute_margin_reduction(mut unreached_counts: Vec<usize>) -> usize {
    if unreached_counts.len() <= 2 && !unreached_counts.contains(&usize::MAX) {
        return 0;
    }
    unreached_counts.sort_unstable();
    unreached_counts.into_iter().rev().enumerate().take_while(|&(rank, count)| count > rank).count()
}

#[derive(Default)]
pub struct Sweep {
    /// All peers in a random cyclic order, the next one first.
    order: VecDeque<ValidatorIndex>,
    /// The size of the latest batch, whose peers cannot be unreached yet.
    batch_size: usize,
    round_count: u64,
    /// When the repeated probes of this round time out.
    deadline_us: Option<u64>,
    silent_peers: BTreeMap<ValidatorIndex, SilentPeer>,
    /// The peers to probe again after a late reply.
    late_peers: BTreeSet<ValidatorIndex>,
}

impl Sweep {
    pub fn handle_reply(&mut self, peer: ValidatorIndex) {
        self.silent_peers.remove(&peer);
    }

    /// Takes a late reply to the probe of `sent_at_us`. After `MAX_LATE_REPLY_COUNT` in a row, it counts as lost.
    pub fn handle_late_reply(&mut self, index: ValidatorIndex, sent_at_us: u64, now_us: u64) {
        let Some(peer) = self.silent_peers.get_mut(&index) else { return };
        if peer.late_reply_count < MAX_LATE_REPLY_COUNT {
            // The peer's host may be saturated, which the handshakes of a faster sweep would worsen.
            (peer.state, peer.is_in_first_sample, peer.is_sweep_complete) = (PeerState::Probed, false, true);
        }
        if peer.late_reply_count <= MAX_LATE_REPLY_COUNT && sent_at_us >= peer.probed_at_us {
            peer.probed_at_us = now_us;
            peer.late_reply_count += 1;
            self.late_peers.insert(index);
        }
    }

    pub fn take_late_peers(&mut self) -> BTreeSet<ValidatorIndex> {
        std::mem::take(&mut self.late_peers)
    }

    /// Whether the margin may still lack the first samples of validators that started with this one.
    pub fn is_starting(&self) -> bool {
        (1..=START_ROUND_COUNT).contains(&self.round_count)
    }

    /// The peers that are known to be unreached, plus an estimate for those with outdated replies. Returns `None` until each
    /// peer of the first sample has replied, is down or is unreached.
    pub fn count_unreached_peers(&self, voters: &Bitmap) -> Option<usize> {
        let is_undecided = |peer: &SilentPeer| peer.is_in_first_sample && peer.state != PeerState::Unreached;
        if self.round_count == 0 || self.silent_peers.values().any(is_undecided) {
            return None;
        }
        let unreached = Vec::from_iter(self.silent_peers.iter().filter(|(_, peer)| peer.is_unreached()));
        // One isolated peer signs no longer, which already lowers the margin.
        if unreached.len() <= 1 && !unreached.iter().any(|&(&index, _)| voters.contains(index)) {
            return Some(0);
        }
        // The links may have failed just before any probe, so each suffix of `order` is a sample.
        // `new_count` starts at 1 to allow for the sampling error.
        let (mut sample_size, mut new_count, mut estimated_count) = (0, 1, 0);
        for (earlier_count, index) in self.order.iter().enumerate().rev().skip(self.batch_size) {
            let peer = self.silent_peers.get(index);
            sample_size += usize::from(peer.is_none_or(SilentPeer::is_unreached));
            if peer.is_some_and(SilentPeer::is_newly_unreached) {
                new_count += 1;
                let outdated_count = earlier_count + self.batch_size;
                estimated_count =
                    estimated_count.max(new_count * outdated_count / sample_size.max(MIN_SAMPLE_SIZE));
            }
        }
        // Beside a failed link, one missed probe suffices, since the surveys may omit that peer.
        let silent_peers =
            self.silent_peers.values().filter(|peer| peer.down_round_count < MAX_DOWN_ROUND_COUNT);
        Some(silent_peers.count() + estimated_count)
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
        // Until the results list a quorum and this validator, they may lack the peers that started with it.
        let signer_count = self.order.iter().filter_map(|&peer| get_signed_time_us(peer)).count();
        let are_voters_known =
            get_signed_time_us(config.index).is_some() && signer_count + 1 >= config.threshold;
        let has_outdated_replies = self.silent_peers.values().any(SilentPeer::is_newly_unreached);
        let mut running = Vec::new();
        for (&index, peer) in &mut self.silent_peers {
            let signed_at_us = get_signed_time_us(index);
            peer.down_round_count =
                if signed_at_us.is_some() { 0 } else { peer.down_round_count.saturating_add(1) };
            peer.is_in_first_sample &= signed_at_us.is_some() || !are_voters_known;
            if signed_at_us > Some(peer.probed_at_us) {
                running.push((index, peer));
            }
        }

        self.round_count += 1;
        let min_batch_size = if self.round_count == 1 { MIN_SAMPLE_SIZE } else { 1 };
        self.batch_size = match has_outdated_replies {
            true => MAX_BATCH_SIZE,
            false => (TOTAL_PROBE_COUNT / config.validator_count).clamp(min_batch_size, MAX_BATCH_SIZE),
        }
        .min(self.order.len());
        let mut recipients = Vec::from_iter(self.order.iter().copied().take(self.batch_size));
        self.order.rotate_left(self.batch_size);

        running.sort_by_key(|(_, peer)| (peer.state, peer.probed_at_us));
        for (index, peer) in running.into_iter().take(MAX_BATCH_SIZE) {
            (peer.probed_at_us, peer.state) = (now_us, peer.state.max(PeerState::ProbedAgain));
            // This probe may need a handshake, so a late reply causes one more.
            peer.late_reply_count = peer.late_reply_count.min(MAX_LATE_REPLY_COUNT);
            self.deadline_us = Some(now_us + context.timeouts.survey_period_us / 2);
            if !recipients.contains(&index) {
                recipients.push(index);
            }
        }
        for (position, &index) in recipients.iter().enumerate() {
            let peer = self.silent_peers.entry(index).or_insert(SilentPeer {
                probed_at_us: now_us,
                state: PeerState::Probed,
                down_round_count: 0,
                late_reply_count: 0,
                is_in_first_sample: self.round_count == 1,
                is_sweep_complete: false,
            });
            peer.is_sweep_complete |= position < self.batch_size && peer.state == PeerState::Unreached;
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
