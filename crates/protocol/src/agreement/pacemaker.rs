//! Chooses when a view times out. The voter only learns that it has.

use tiercert_consensus::Missing;
use tiercert_types::{Slot, ValidatorIndex, View};

use super::slowness::{Slowness, compute_link_slack_us};
use crate::{
    chain::Chain,
    data::{Arrival, Proposals},
    overlay::context::Context,
};

/// An absent proposer is skipped at once in this many views after the root's, however long they take. The first view of a
/// mass failure can outlast `view_us`, and a third of the next proposers have failed too.
const ABSENCE_VIEW_COUNT: u64 = 5;

#[derive(Default)]
pub struct Pacemaker {
    view: View,
    /// The proposer of the view when it was entered. A later root may name another.
    first_proposer: ValidatorIndex,
    /// When the view was entered, or the validator began to vote if that is later.
    started_at_us: u64,
    /// The proposal time of the view, once this validator has taken part in it.
    measured_from_us: Option<u64>,
    /// Whether this validator voted to skip the view without its whole timeout. Such a view shows no slowness.
    is_skipped_early: bool,
    /// When this validator voted to skip the view, and whether it had only a part of the proposal then.
    skip_vote: Option<(u64, bool)>,
    slowness: Slowness,
    pub timeout_count: u64,
}

/// The monotonic time of the slot after `slot`.
fn get_next_slot_us(slot: Slot, context: &Context) -> u64 {
    context.now.to_monotonic_us(context.config.slots.get_time_ms(slot + 1))
}

/// The least wait for a proposal after entering a view. The proof may reach the proposer one delay later, and the
/// proposal takes another. Up to a delay of 150 ms, every timeout covers that.
fn get_min_proposal_wait_us(context: &Context) -> u64 {
    2 * context.timeouts.delay_us + 125_000
}

/// The slot of the current view's parent. A prepared block that has not arrived is later than the latest one held.
fn get_parent_slot(chain: &Chain) -> Slot {
    chain.get_latest().block.header.slot + Slot::from(matches!(chain.get_missing(), Some(Missing::Block(_))))
}

impl Pacemaker {
    /// Returns whether the view of `chain` is new.
    pub fn enter_view(&mut self, proposals: &Proposals, chain: &Chain, context: &Context) -> bool {
        let is_new = self.view != chain.get_view();
        if is_new {
            if let Some(start_us) = self.measured_from_us.filter(|_| !self.is_skipped_early) {
                self.measure_view(start_us, proposals, chain, context);
            }
            (self.view, self.first_proposer) = (chain.get_view(), chain.get_proposer(chain.get_view()));
            self.restart_view(context.now.monotonic_us);
        }
        self.slowness.observe_root(chain.get_tree().get_root().header.get_view(), context.now.monotonic_us);
        is_new
    }

    fn measure_view(&mut self, start_us: u64, proposals: &Proposals, chain: &Chain, context: &Context) {
        let (now_us, timeouts) = (context.now.monotonic_us, &context.timeouts);
        let (skipped_at_us, was_partial) = self.skip_vote.unwrap_or((now_us, false));
        // A wait for the first stripe is what a slow link causes, so it is charged only beyond the longest timeout.
        let timeout_us = if was_partial { timeouts.body_us } else { timeouts.view_us };
        self.slowness.record_wait(skipped_at_us.saturating_sub(start_us), timeout_us);
        // On a healthy network, a proposal that reaches too few costs their timeout and a round of skip votes.
        let skipped_by_us = start_us
            + timeouts.proposal_us.max(get_min_proposal_wait_us(context))
            + self.slowness.get_confirmed_slack_us(timeouts.proposal_us)
            + 3 * timeouts.delay_us;
        let has_proposer_failed = chain.get_tree().get_skip_proof(self.view).is_some()
            && (proposals.get_arrival(self.view) == Arrival::Nothing || now_us <= skipped_by_us);
        let pass_count = chain.get_latest().metadata.pass_count;
        self.slowness.record_view((self.view, has_proposer_failed), start_us..now_us, pass_count, timeouts);
    }

    pub fn get_slack_us(&self, context: &Context) -> u64 {
        self.slowness.get_confirmed_slack_us(context.timeouts.view_us)
    }

    pub fn restart_view(&mut self, now_us: u64) {
        (self.started_at_us, self.measured_from_us, self.is_skipped_early) = (now_us, None, false);
        self.skip_vote = None;
    }

    /// Notes a prepare or skip vote. The views that a validator passes while it catches up are not measured.
    pub fn record_vote(&mut self, chain: &Chain, context: &Context) {
        self.measured_from_us = Some(self.get_proposal_time_us(chain, context));
    }

    /// Notes a skip vote. `is_rejected` tells whether the view's proposal was invalid or equivocated.
    pub fn record_skip(
        &mut self,
        is_rejected: bool,
        proposals: &Proposals,
        chain: &Chain,
        context: &Context,
    ) {
        self.timeout_count += 1;
        self.skip_vote =
            Some((context.now.monotonic_us, proposals.get_arrival(self.view) == Arrival::Partial));
        self.is_skipped_early = is_rejected || self.is_proposer_absent(proposals, chain, context);
        self.record_vote(chain, context);
    }

    /// The monotonic time from which a proposal for the current view is expected.
    pub fn get_proposal_time_us(&self, chain: &Chain, context: &Context) -> u64 {
        let latest_slot = get_parent_slot(chain);
        let slot_us = get_next_slot_us(latest_slot, context);
        // The cap keeps a clock that is far behind from postponing timeouts and pulls.
        let latest_us = self.started_at_us + context.timeouts.block_interval_us;
        if latest_slot == 0 { slot_us } else { slot_us.min(latest_us) }.max(self.started_at_us)
    }

    /// Whether the proof of the previous view suggests that the proposer is silent.
    ///
    /// A proof lists only the fastest voters, so one absence counts only if the proposer's shard is present. Faulty
    /// aggregators can forge it, so it counts only for a moment or a few views after the root, which bounds their gain.
    fn is_proposer_absent(&self, proposals: &Proposals, chain: &Chain, context: &Context) -> bool {
        let tree = chain.get_tree();
        // Running validators that got a proposal cast their skip votes later than the others.
        let skip_proof = tree
            .get_skip_proof(self.view - 1)
            .filter(|_| proposals.get_arrival(self.view - 1) == Arrival::Nothing);
        let Some(proof) = skip_proof.or(tree.get_prepare_proof(self.view - 1)) else { return false };
        let (signers, proposer) = (&proof.aggregate.signers, chain.get_proposer(self.view));

        let earlier_proof = skip_proof.and(tree.get_skip_proof(self.view.saturating_sub(2)));
        !signers.contains(proposer)
            && proposals.get_arrival(self.view) == Arrival::Nothing
            && (self.started_at_us
                <= get_next_slot_us(tree.get_root().header.slot, context) + context.timeouts.view_us
                || self.view <= tree.get_root().header.get_view() + ABSENCE_VIEW_COUNT)
            && (context.failures.get_absent().contains(proposer)
                || earlier_proof.is_some_and(|proof| !proof.aggregate.signers.contains(proposer)))
    }

    /// Whether the proposer signed a proof of the previous view, and so was running a moment ago. One that got the turn
    /// during the view may already have voted to skip it.
    fn has_proposer_voted(&self, chain: &Chain) -> bool {
        let (tree, proposer) = (chain.get_tree(), chain.get_proposer(self.view));
        let proofs = [tree.get_skip_proof(self.view - 1), tree.get_prepare_proof(self.view - 1)];
        proposer == self.first_proposer
            && proofs.into_iter().flatten().any(|proof| proof.aggregate.signers.contains(proposer))
    }

    /// The monotonic time at which the current view times out.
    pub fn get_deadline_us(&self, proposals: &Proposals, chain: &Chain, context: &Context) -> u64 {
        let (timeouts, proposal_time_us) = (&context.timeouts, self.get_proposal_time_us(chain, context));
        let timeout_us = match proposals.get_arrival(self.view) {
            // The fault may be this validator's own, and then its skip vote would only cost the view a commit vote.
            Arrival::Nothing
                if context.heard_at_us < proposal_time_us + timeouts.delay_us
                    || context.shortest_round_trip.is_awaited() =>
            {
                timeouts.body_us
            }
            Arrival::Nothing if proposal_time_us > self.started_at_us + timeouts.delay_us / 2 => {
                timeouts.punctual_proposal_us
            }
            Arrival::Nothing => timeouts.proposal_us,
            Arrival::Complete => timeouts.view_us,
            Arrival::Partial => timeouts.body_us,
        };
        let arrival_us = self.started_at_us + get_min_proposal_wait_us(context);
        let timeout_us = timeout_us.max(arrival_us.saturating_sub(proposal_time_us));
        let (now_us, is_absent) =
            (context.now.monotonic_us, self.is_proposer_absent(proposals, chain, context));
        let is_running =
            self.has_proposer_voted(chain) || proposals.get_arrival(self.view) != Arrival::Nothing;
        let latency_us = if is_running { self.slowness.get_latest_latency_us(now_us) } else { 0 };
        let round_trip_us = if is_absent { 0 } else { context.shortest_round_trip.get_duration_us(now_us) };
        let slack_us = self
            .slowness
            .get_slack_us(timeout_us, latency_us, timeouts)
            .max(compute_link_slack_us(round_trip_us, timeouts));
        if !is_absent {
            proposal_time_us + timeout_us + slack_us
        } else if chain.get_tree().get_prepare_proof(self.view - 1).is_some() {
            // Prepare votes are cast as the block arrives, so a missing one may only be late.
            let slot_us = get_next_slot_us(get_parent_slot(chain), context).min(proposal_time_us);
            (slot_us + timeouts.punctual_proposal_us)
                .max(proposal_time_us + (timeouts.delay_us + timeouts.local_us).min(timeout_us))
                + slack_us
        } else {
            proposal_time_us + slack_us
        }
    }
}
