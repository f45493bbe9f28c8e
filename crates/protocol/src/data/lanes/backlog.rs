//! While blocks become final late, a source keeps no more bytes open than they have lately taken.
//!
//! Busy processors delay every step of a round, and an acknowledgement only by one such wait. So the [window](super::window)
//! does not see that overload. With this bound the rate falls until the time to finality is below `get_horizon_us`.

use tiercert_types::ValidatorIndex;

use super::store::{Lane, Store};
use crate::{data::recent_bytes::RecentBytes, message::BatchId, overlay::context::Context};

/// The open batches of all lanes may always take this much memory. A smaller load is not what delays the blocks.
const MIN_OPEN_BYTES: usize = 8 << 20;

/// The memory of the open batches of this validator's lane, and of all lanes.
#[derive(Clone, Copy)]
pub struct OpenBytes {
    own: usize,
    total: usize,
}

impl OpenBytes {
    pub fn measure(store: &Store, context: &Context) -> Self {
        Self {
            own: store.get_lane(context.config.index).map_or(0, Lane::sum_open_bytes),
            total: store.iter_lanes().map(|(_, lane)| lane.sum_open_bytes()).sum(),
        }
    }
}

#[derive(Default)]
pub struct Backlog {
    /// What final blocks have settled within the horizon.
    own_settled_bytes: RecentBytes,
    total_settled_bytes: RecentBytes,
    /// The monotonic time until which the bound applies.
    bounded_until_us: u64,
}

/// The time from a batch to its final block at which the rate is steady: 2,100 ms.
fn get_horizon_us(context: &Context) -> u64 {
    context.timeouts.inclusion_us + context.timeouts.block_interval_us
}

fn has_late_batch(source: ValidatorIndex, store: &Store, context: &Context) -> bool {
    let oldest = store
        .get_lane(source)
        .and_then(|lane| store.get_batch(BatchId { source, sequence: lane.first_open }));
    oldest.is_some_and(|batch| batch.progress_at_us + get_horizon_us(context) <= context.now.monotonic_us)
}

impl Backlog {
    /// Takes the open bytes from `before` a final block, whose batches `store` has settled.
    pub fn record_final(&mut self, before: OpenBytes, store: &Store, context: &Context) {
        let (after, horizon_us) = (OpenBytes::measure(store, context), get_horizon_us(context));
        self.own_settled_bytes.add_bytes(before.own - after.own, horizon_us, context);
        self.total_settled_bytes.add_bytes(before.total - after.total, horizon_us, context);
    }

    /// Whether this validator's lane must wait for a final block. The open batches of a faulty source never make it so.
    pub fn is_full(&mut self, store: &Store, context: &Context) -> bool {
        let is_late = has_late_batch(context.config.index, store, context);
        if !is_late && self.bounded_until_us <= context.now.monotonic_us {
            return false;
        }
        let (open, lane_count) = (
            OpenBytes::measure(store, context),
            store.iter_lanes().filter(|(_, lane)| lane.has_open_batch()).count(),
        );
        let max_bytes = self.total_settled_bytes.sum_bytes(context).max(MIN_OPEN_BYTES);
        let is_full = open.own >= self.own_settled_bytes.sum_bytes(context)
            && open.own * lane_count >= max_bytes
            && open.total >= max_bytes;
        if is_late || is_full {
            self.bounded_until_us = context.get_deadline_us(2 * get_horizon_us(context));
        }
        is_full
    }
}
