//! Lets a validator stop without costing the others a slot.
//!
//! It sends no further commit vote, so the reports drop it, and it loses its roles and turns like any inactive
//! validator. Until then it serves in all of them.

use tiercert_types::Height;

use crate::{
    chain::Chain, overlay::context::Context, schedule::CONNECT_AHEAD_VIEWS, time::Timers,
    timeouts::HANDOVER_US,
};

/// Late votes and shares follow the roles of this many earlier views.
const LATE_VIEW_COUNT: u64 = 1;

pub struct Handover {
    end_us: u64,
    /// The preliminary height, and when it counts as stalled.
    progress: (Height, u64),
    pub is_complete: bool,
}

fn measure_progress(chain: &Chain, context: &Context) -> (Height, u64) {
    (
        chain.get_preliminary_height(),
        context.get_deadline_us(context.timeouts.block_interval_us + 2 * context.timeouts.hedge_us),
    )
}

impl Handover {
    pub fn new(chain: &Chain, context: &Context) -> Self {
        Self {
            end_us: context.get_deadline_us(HANDOVER_US),
            progress: measure_progress(chain, context),
            is_complete: false,
        }
    }

    /// A chain that stalls drops nobody from its reports, so that ends the handover too.
    pub fn poll(&mut self, chain: &Chain, context: &Context, timers: &mut Timers) {
        if chain.get_preliminary_height() > self.progress.0 {
            self.progress = measure_progress(chain, context);
        }
        let (view, index) = (chain.get_view(), context.config.index);
        let is_needed =
            view.saturating_sub(LATE_VIEW_COUNT).iter_through(view + CONNECT_AHEAD_VIEWS).any(|other| {
                context.get_roles(other).active.contains(index)
                    || (other >= view && chain.get_proposer(other) == index)
            });
        self.is_complete = !is_needed || timers.poll(self.end_us.min(self.progress.1));
    }
}
