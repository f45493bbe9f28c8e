//! The scheduled block times.

use tiercert_types::Slot;

/// Bounds the transaction index, whose entries cost the same however small their transactions are.
const MAX_TRANSACTIONS_PER_MS: u64 = 64;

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

    /// The most transactions in a block that gets a prepare vote. Blocks that are final already may hold more.
    pub fn get_max_transaction_count(&self) -> usize {
        self.interval_ms.saturating_mul(MAX_TRANSACTIONS_PER_MS) as usize
    }

    /// Returns the last slot at or before `time_ms`, or 0 before the origin.
    pub fn get_slot_at(&self, time_ms: u64) -> Slot {
        time_ms.saturating_sub(self.origin_ms) / self.interval_ms
    }
}
