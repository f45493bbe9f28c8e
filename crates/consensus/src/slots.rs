//! The scheduled block times.

use tiercert_types::Slot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotSchedule {
    /// The time of slot 0, in milliseconds since the Unix epoch.
    pub origin_ms: u64,
    pub interval_ms: u64,
}

impl SlotSchedule {
    /// Saturates at `u64::MAX`.
    pub fn get_time_ms(&self, slot: Slot) -> u64 {
        slot.saturating_mul(self.interval_ms).saturating_add(self.origin_ms)
    }

    /// The most transactions in a block under the parameter `max_transactions_per_second`.
    pub fn get_max_transaction_count(&self, max_transactions_per_second: u64) -> usize {
        (self.interval_ms.saturating_mul(max_transactions_per_second) / 1000) as usize
    }

    /// Returns the last slot at or before `time_ms`, or 0 before the origin.
    pub fn get_slot_at(&self, time_ms: u64) -> Slot {
        time_ms.saturating_sub(self.origin_ms) / self.interval_ms
    }
}
