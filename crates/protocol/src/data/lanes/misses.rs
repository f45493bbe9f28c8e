//! As a source, counts the transactions that arrived in time for a slot, and that its block lacks.

use tiercert_types::{Block, development::LaneStatistics};

use super::closing::find_path;
use crate::{data::recent_bytes::RecentBytes, overlay::context::Context};

/// A block that is final later than this after its slot is not judged.
const HISTORY_US: u64 = 4_000_000;

#[derive(Default)]
pub struct Misses {
    /// The number of entries that arrived within `HISTORY_US`.
    received_counts: RecentBytes,
    pub statistics: LaneStatistics,
}

impl Misses {
    pub fn record_received(&mut self, entry_count: usize, context: &Context) {
        self.received_counts.add_bytes(entry_count, HISTORY_US, context);
        self.statistics.received_transactions += entry_count as u64;
    }

    pub fn has_recent_entries(&self, context: &Context) -> bool {
        self.received_counts.sum_bytes_at(context.now.monotonic_us) > 0
    }

    /// After the final `block`, `pending_count` entries remain. Those that did not arrive too late for it have missed it.
    pub fn record_final(&mut self, block: &Block, pending_count: usize, context: &Context) {
        if pending_count == 0 {
            return;
        }
        let slot_us =
            context.get_cluster_time().to_monotonic_us(context.config.slots.get_time_ms(block.header.slot));
        let last_us = slot_us.saturating_sub(find_path(block.header.get_proposer(), context).fastest_us);
        if context.now.monotonic_us < last_us + HISTORY_US {
            let missed_count =
                pending_count.saturating_sub(self.received_counts.sum_bytes_at(last_us + HISTORY_US));
            self.statistics.missed_slots += u64::from(missed_count > 0);
            self.statistics.missed_transactions += missed_count as u64;
        }
    }
}
