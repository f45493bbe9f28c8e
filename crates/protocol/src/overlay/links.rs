//! Tests, once in each survey period, whether this validator reaches enough peers to count in the quorum margin.
//!
//! In a small set it must reach a quorum directly. Any two quorums share more than f validators, so no f failures
//! separate two validators that count. In a large set it must reach most of a random sample of the active validators.

use std::collections::BTreeSet;

use rand::RngExt;
use tiercert_types::ValidatorIndex;

use super::{context::Context, outbox::Outbox};
use crate::message::Message;

/// With more peers, a round tests a sample of this size.
const SAMPLE_SIZE: usize = 15;
const ATTEMPT_COUNT: u64 = 2;
/// A round lasts at least this many times `hedge_us`, so that slow hosts send no more probes for each block.
const ROUND_HEDGE_COUNT: u64 = 6;
/// Between the rounds of consecutive validators, so that their handshakes do not coincide.
const STAGGER_US: u64 = 5_000;

struct Round {
    term: u64,
    started_at_us: u64,
    /// The peers of the sample that have not replied.
    missing: BTreeSet<ValidatorIndex>,
    /// The number of further replies that this validator needs.
    required_count: usize,
    /// In a large set, the first attempt goes to this peer alone, and its reply confirms the last round.
    first_peer: Option<ValidatorIndex>,
    attempt_count: u64,
    retry_at_us: u64,
}

#[derive(Default)]
pub struct Links {
    round: Option<Round>,
    is_isolated: bool,
}

impl Links {
    /// Whether too few peers replied in the last round.
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    fn build_round(&self, term: u64, context: &Context) -> Round {
        let (config, roles, now_us) =
            (&context.config, context.get_current_roles(), context.now.monotonic_us);
        let is_sampled = config.validator_count > SAMPLE_SIZE + 1;
        // This order interleaves the regions.
        let mut peers = config.topology.proposer_order.clone();
        peers.rotate_left(context.create_rng(0).random_range(0..config.validator_count));
        peers.retain(|&peer| peer != config.index && (!is_sampled || roles.active.contains(peer)));
        peers.truncate(SAMPLE_SIZE);
        Round {
            term,
            started_at_us: now_us,
            required_count: if is_sampled { peers.len() / 2 + 1 } else { config.threshold - 1 },
            first_peer: peers.first().copied().filter(|_| is_sampled && !self.is_isolated),
            missing: peers.into_iter().collect(),
            attempt_count: 0,
            retry_at_us: now_us,
        }
    }

    /// Takes the reply of `peer` to the probe of `sent_at_us`.
    pub fn handle_reply(&mut self, peer: ValidatorIndex, sent_at_us: u64) {
        if let Some(round) = &mut self.round
            && sent_at_us >= round.started_at_us
            && round.missing.remove(&peer)
        {
            round.required_count =
                if round.first_peer == Some(peer) { 0 } else { round.required_count.saturating_sub(1) };
            self.is_isolated &= round.required_count > 0;
        }
    }

    pub fn poll(&mut self, context: &Context, outbox: &mut Outbox) {
        let (timeouts, now_us) = (&context.timeouts, context.now.monotonic_us);
        let period_us = timeouts.survey_period_us;
        // Surveys begin with a term. In a small set, a round ends just before that.
        let lead_us = ATTEMPT_COUNT * timeouts.connect_us + STAGGER_US * u64::from(context.config.index.0);
        let time_us = context.get_cluster_time().wall_us.saturating_add(lead_us);
        let term = time_us / period_us;
        outbox.timers.start(period_us - time_us % period_us);
        if self.round.as_ref().is_none_or(|round| {
            round.term != term
                && (round.required_count == 0 || round.attempt_count > ATTEMPT_COUNT)
                && outbox.timers.poll(round.started_at_us + ROUND_HEDGE_COUNT * timeouts.hedge_us)
        }) {
            self.round = Some(self.build_round(term, context));
        }
        if let Some(round) = &mut self.round
            && round.required_count > 0
            && round.attempt_count <= ATTEMPT_COUNT
            && outbox.timers.poll(round.retry_at_us)
        {
            round.attempt_count += 1;
            if round.attempt_count > ATTEMPT_COUNT {
                self.is_isolated = true;
                return outbox.timers.wake_at(now_us);
            }
            round.retry_at_us = outbox.timers.start(timeouts.connect_us.max(2 * timeouts.hedge_us));
            round.first_peer.take_if(|_| round.attempt_count > 1);
            let recipients =
                round.missing.iter().filter(|&&peer| round.first_peer.is_none_or(|first| first == peer));
            outbox.send(recipients.copied(), Message::Probe { sent_at_us: now_us });
        }
    }
}
