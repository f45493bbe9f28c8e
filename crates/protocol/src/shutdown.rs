//! Lets a validator stop without costing the others a slot.
//!
//! It sends no further commit vote, so the reports drop it, and it loses its roles and turns like any inactive
//! validator. Until then it serves in all of them. A small region may have no other aggregator to witness the missing
//! votes, so an aggregator also tells the next proposers.

use tiercert_types::{Height, View};

use crate::{
    chain::Chain,
    message::Message,
    overlay::{INFORMED_PROPOSER_COUNT, context::Context, outbox::Outbox},
    schedule::CONNECT_AHEAD_VIEWS,
    timeouts::SHUTDOWN_US,
};

/// Late votes and shares follow the roles of this many earlier views.
const LATE_VIEW_COUNT: u64 = 1;

/// Waits for the end of the roles and turns of a validator that sends no commit votes.
#[derive(Clone, Copy, Default)]
pub struct RoleRelease {
    /// The view in which the next proposers were last told.
    announced_view: View,
}

impl RoleRelease {
    /// Returns whether the validator has no role and no turn in the next views.
    pub fn poll_release(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) -> bool {
        let (view, index) = (chain.get_view(), context.config.index);
        if std::mem::replace(&mut self.announced_view, view) != view
            && context.get_current_roles().get_aggregator_rank(index).is_some()
        {
            let offsets = 0..INFORMED_PROPOSER_COUNT as u64;
            outbox.send(offsets.map(|offset| chain.get_proposer(view + offset)), Message::Shutdown);
        }
        let is_needed =
            view.saturating_sub(LATE_VIEW_COUNT).iter_through(view + CONNECT_AHEAD_VIEWS).any(|other| {
                context.get_roles(other).active.contains(index)
                    || (other >= view && chain.get_proposer(other) == index)
            });
        !is_needed
    }
}

pub struct Shutdown {
    end_us: u64,
    /// The preliminary height, and when it counts as stalled.
    progress: (Height, u64),
    roles: RoleRelease,
    pub is_complete: bool,
}

fn measure_progress(chain: &Chain, context: &Context) -> (Height, u64) {
    (
        chain.get_preliminary_height(),
        context.get_deadline_us(context.timeouts.block_interval_us + 2 * context.timeouts.hedge_us),
    )
}

impl Shutdown {
    pub fn new(chain: &Chain, context: &Context) -> Self {
        Self {
            end_us: context.get_deadline_us(SHUTDOWN_US),
            progress: measure_progress(chain, context),
            roles: RoleRelease::default(),
            is_complete: false,
        }
    }

    /// A chain that stalls drops nobody from its reports, so that ends the shutdown too.
    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        if chain.get_preliminary_height() > self.progress.0 {
            self.progress = measure_progress(chain, context);
        }
        self.is_complete = self.roles.poll_release(chain, context, outbox)
            || outbox.timers.poll(self.end_us.min(self.progress.1));
    }
}
