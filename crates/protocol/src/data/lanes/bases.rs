//! As a source, chooses the *base* of each offer: the block whose branch holds all entries before the offered ones.
//!
//! So a transaction reaches one proposer, unless that one misses it. A proposer that does not extend the base ignores the
//! offer, which keeps the order of each client.

use tiercert_consensus::BlockId;
use tiercert_types::{Block, View};

use crate::{
    chain::Chain,
    overlay::{context::Context, failures::Failure},
    time::Timers,
};

/// After a proposer has not extended a base, the offers of this many views have none. So faulty proposers, whose blocks may
/// reach only the sources, rarely cost a correct one its offers.
const SUSPENDED_VIEW_COUNT: u64 = 32;
/// A block travels to the source, and the offer to the next proposer. Within a shorter slot, no offer waits for a block.
const MIN_DELAY_COUNT: u64 = 3;
/// On a slow host, the proposal and its relays each wait for the processors.
const HOST_DELAY_COUNT: u64 = 2;

/// Whether `base` is `tip`, an ancestor of it, or final.
pub fn extends_base(tip: &Block, base: BlockId, chain: &Chain) -> bool {
    let tree = chain.get_tree();
    tree.iter_branch(tip.hash).chain([tree.get_root()]).any(|block| block.hash == base.block_hash)
        || chain
            .get_delivered_header(base.height)
            .is_some_and(|header| header.compute_hash() == base.block_hash)
}

pub fn is_proposer_absent(view: View, chain: &Chain, context: &Context) -> bool {
    context.failures.get_failure(chain.get_proposer(view)) >= Some(Failure::Absent)
}

#[derive(Default)]
pub struct Bases {
    /// The current view, and the monotonic time at which it was first seen.
    view: View,
    entered_at_us: u64,
    resumed_view: View,
    /// The latest view whose proposal is complete here.
    pub arrived_view: View,
}

/// The monotonic time of the slot after the latest prepared block.
fn get_slot_time_us(chain: &Chain, context: &Context) -> u64 {
    let slot = chain.get_latest().block.header.slot + 1;
    context.get_cluster_time().to_monotonic_us(context.config.slots.get_time_ms(slot))
}

/// The block of the current view, if this validator has voted for it.
fn find_current_block(chain: &Chain) -> Option<&Block> {
    chain
        .get_tree()
        .iter_blocks()
        .find(|block| block.header.get_view() == chain.get_view())
        .map(AsRef::as_ref)
}

impl Bases {
    /// Returns the block that the next proposer will probably extend: that of the current view until its proof is overdue, and
    /// otherwise the latest prepared one.
    pub fn predict_parent<'a>(
        &mut self,
        chain: &'a Chain,
        context: &Context,
        timers: &mut Timers,
    ) -> &'a Block {
        if std::mem::replace(&mut self.view, chain.get_view()) != self.view {
            self.entered_at_us = context.now.monotonic_us;
        }
        let timeout_us = context.timeouts.hedge_us + HOST_DELAY_COUNT * context.timeouts.get_host_delay_us();
        let overdue_at_us = get_slot_time_us(chain, context).max(self.entered_at_us) + timeout_us;
        find_current_block(chain).filter(|_| !timers.poll(overdue_at_us)).unwrap_or(&chain.get_latest().block)
    }

    pub fn suspend(&mut self) {
        self.resumed_view = self.view + SUSPENDED_VIEW_COUNT;
    }

    pub fn is_suspended(&self) -> bool {
        self.view < self.resumed_view
    }

    /// Whether the offer for `view` may start, since the proposal before it has arrived or is overdue. After a rejected
    /// one, the proposer of `view` seals at once.
    pub fn poll_start(&self, view: View, chain: &Chain, context: &Context, timers: &mut Timers) -> bool {
        let timeouts = &context.timeouts;
        if self.is_suspended() || timeouts.block_interval_us < MIN_DELAY_COUNT * timeouts.delay_us {
            return true;
        }
        let earlier_views = self.view.iter_through(view).filter(|&earlier| earlier < view);
        let Some(awaited_view) =
            earlier_views.filter(|&earlier| !is_proposer_absent(earlier, chain, context)).last()
        else {
            return true;
        };
        let overdue_at_us = (get_slot_time_us(chain, context) + timeouts.delay_us + timeouts.local_us)
            .max(self.entered_at_us + HOST_DELAY_COUNT * timeouts.get_host_delay_us());
        awaited_view == self.view && (self.arrived_view == self.view || timers.poll(overdue_at_us))
    }
}
