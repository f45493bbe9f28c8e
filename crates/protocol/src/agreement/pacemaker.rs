//! Chooses when a view times out. The voter only learns that it has.

use tiercert_types::View;

use crate::{
    chain::Chain,
    data::{Arrival, Proposals},
    overlay::{context::Context, outbox::Outbox},
};

const MAX_BACKOFF_LEVEL: u64 = 6;
const MAX_SUSPICION_VIEWS: u64 = 12;

#[derive(Default)]
pub struct Pacemaker {
    view: View,
    /// When the view was entered, or the validator began to vote if that is later.
    started_at_us: u64,
    /// Grows with each timeout, and shrinks with each final block.
    backoff_level: u64,
    /// The last view that timed out without any part of a proposal, and whether its proposer was suspected.
    empty_view: Option<(View, bool)>,
    pub timeout_count: u64,
}

impl Pacemaker {
    /// Returns whether `view` is new.
    pub fn enter_view(&mut self, view: View, now_us: u64) -> bool {
        let is_new = std::mem::replace(&mut self.view, view) != view;
        if is_new {
            self.restart_view(now_us);
        }
        is_new
    }

    pub fn restart_view(&mut self, now_us: u64) {
        self.started_at_us = now_us;
    }

    /// A proposer that sends nothing shows no slow network, so the timeouts grow only if its proposal arrives after
    /// all, or when many views have failed.
    pub fn record_timeout(&mut self, arrival: Arrival, chain: &Chain, context: &Context) {
        self.timeout_count += 1;
        if arrival == Arrival::Nothing && self.is_near_root(chain) {
            self.empty_view = Some((self.view, self.is_proposer_silent(chain, context)));
        } else {
            self.raise_backoff();
        }
    }

    /// Faulty aggregators can forge an absence, but cannot keep the proposal from arriving that disproves it.
    pub fn observe_proposals(&mut self, proposals: &Proposals, outbox: &mut Outbox) {
        match self.empty_view.take_if(|(view, _)| proposals.get_arrival(*view) > Arrival::Nothing) {
            Some((_, true)) => outbox.distrust_absences(),
            Some((_, false)) => self.raise_backoff(),
            None => {}
        }
    }

    fn raise_backoff(&mut self) {
        self.backoff_level = (self.backoff_level + 1).min(MAX_BACKOFF_LEVEL);
    }

    fn is_near_root(&self, chain: &Chain) -> bool {
        self.view <= chain.get_tree().get_root().header.get_view() + MAX_SUSPICION_VIEWS
    }

    pub fn record_final_block(&mut self) {
        self.backoff_level /= 2;
    }

    /// The monotonic time from which a proposal for the current view is expected.
    pub fn get_proposal_time_us(&self, chain: &Chain, context: &Context) -> u64 {
        let next_slot = chain.get_latest().block.header.slot + 1;
        let slot_us = context.now.to_monotonic_us(context.config.slots.get_time_ms(next_slot));
        // The cap keeps a clock that is far behind from postponing timeouts and pulls.
        let latest_us = self.started_at_us + context.timeouts.block_interval_us;
        if next_slot == 1 { slot_us } else { slot_us.min(latest_us) }.max(self.started_at_us)
    }

    /// Whether the view's proposer is known to be silent. The suspicion may be false, or forged by aggregators, so
    /// it counts only for some views after a final block.
    fn is_proposer_silent(&self, chain: &Chain, context: &Context) -> bool {
        self.is_near_root(chain)
            && context
                .failures
                .is_silent_proposer(chain.get_latest().get_proposer(&context.config, self.view))
    }

    /// The arrivals are those of the previous and the current view.
    /// `may_get_vote` tells whether a complete proposal is neither invalid nor of a distant slot.
    pub fn get_deadline_us(
        &self,
        [previous_arrival, arrival]: [Arrival; 2],
        may_get_vote: bool,
        chain: &Chain,
        context: &Context,
    ) -> u64 {
        let (timeouts, proposal_time_us) = (context.timeouts, self.get_proposal_time_us(chain, context));
        let timeout_us = match arrival {
            // Skip votes take several paths, so a voter that a skip proof lacks is not merely late, unless it waited
            // for a proposal that had arrived. Otherwise a proposer that is falsely suspected gets the time to be heard.
            Arrival::Nothing if self.is_proposer_silent(chain, context) => {
                let follows_skip = chain.get_tree().get_skip_proof(self.view - 1).is_some();
                if follows_skip && previous_arrival == Arrival::Nothing {
                    0
                } else {
                    timeouts.delay_us + timeouts.local_us
                }
            }
            Arrival::Nothing if proposal_time_us > self.started_at_us + timeouts.delay_us / 2 => {
                timeouts.punctual_proposal_us
            }
            Arrival::Partial => timeouts.body_us,
            Arrival::Complete if may_get_vote => timeouts.view_us,
            Arrival::Nothing | Arrival::Complete => timeouts.proposal_us,
        };
        // The factor is from 1 to 7.75. It starts slowly, because a few crashed proposers show no slow network.
        proposal_time_us + timeout_us + timeout_us * self.backoff_level.pow(3) / 32
    }
}
