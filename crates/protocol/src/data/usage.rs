//! How the latest prepared blocks were filled, and how fast they followed each other.

use std::collections::VecDeque;

use tiercert_types::Slot;

use crate::timeouts::Timeouts;

const BLOCK_COUNT: usize = 6;
/// Blocks with less than this in all say nothing about this validator's part of a full one.
const IDLE_BYTES: usize = 16 << 10;
/// While blocks are full, the inclusion clock runs this many times slower.
const FULL_BLOCK_SLOWDOWN: u64 = 4;

#[derive(Default)]
pub struct BlockUsage {
    pub slot: Slot,
    pub body_bytes: usize,
    /// The part that this validator's clients submitted.
    pub local_bytes: usize,
    /// The part that this validator offered to proposers.
    pub offered_bytes: usize,
}

pub struct Usage {
    timeouts: Timeouts,
    /// The latest first.
    blocks: VecDeque<BlockUsage>,
    /// The monotonic time at which the latest block was recorded, and the inclusion clock at that time.
    recorded_at_us: (u64, u64),
    /// The size of a full block at that time.
    latest_limit: usize,
}

impl Usage {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, blocks: VecDeque::new(), recorded_at_us: (0, 0), latest_limit: usize::MAX }
    }

    pub fn is_new(&self, slot: Slot) -> bool {
        self.blocks.front().map_or(0, |block| block.slot) < slot
    }

    /// A full block has `limit` bytes.
    pub fn record_block(&mut self, block: BlockUsage, limit: usize, now_us: u64) {
        self.recorded_at_us = (now_us, self.get_inclusion_clock_us(now_us));
        self.blocks.truncate(BLOCK_COUNT - 1);
        self.latest_limit = limit;
        self.blocks.push_front(block);
    }

    /// The time in which blocks could have taken a transaction. This clock stops while the next block is overdue, so
    /// no timeout on it expires because the whole cluster is slow.
    pub fn get_inclusion_clock_us(&self, now_us: u64) -> u64 {
        let view_us = self.timeouts.block_interval_us.max(3 * self.timeouts.delay_us);
        let elapsed_us = (now_us - self.recorded_at_us.0).min(view_us);
        let is_full = self.blocks.front().is_some_and(|block| block.body_bytes >= self.latest_limit / 2);
        self.recorded_at_us.1 + elapsed_us / if is_full { FULL_BLOCK_SLOWDOWN } else { 1 }
    }

    /// The expected time between two blocks.
    pub fn get_period_us(&self) -> u64 {
        let pairs = self.blocks.iter().zip(self.blocks.iter().skip(1));
        let slot_count = pairs.map(|(later, earlier)| later.slot.saturating_sub(earlier.slot)).min();
        slot_count.unwrap_or(1).max(1) * self.timeouts.block_interval_us
    }

    /// The maximum of `get_bytes` over the latest blocks. A single block may be empty although transactions wait.
    pub fn get_peak_bytes(&self, get_bytes: impl Fn(&BlockUsage) -> usize) -> usize {
        self.blocks.iter().take(BLOCK_COUNT / 2).map(get_bytes).max().unwrap_or(0)
    }

    /// The highest load of one period in the `announced` block and the latest ones. A block that follows missed slots
    /// holds the load of them all, unless it is full.
    pub fn get_peak_load_bytes(&self, announced: (Slot, usize)) -> usize {
        let recorded = self.blocks.iter().map(|block| (block.slot, block.body_bytes));
        let period_slots = self.get_period_us() / self.timeouts.block_interval_us;
        let compute_load = |(slot, body_bytes): (Slot, usize)| {
            let parent = self.blocks.iter().find(|block| block.slot < slot && body_bytes < self.latest_limit);
            let slot_count = parent.map_or(0, |parent| slot - parent.slot).max(period_slots);
            (body_bytes as u64 * period_slots / slot_count) as usize
        };
        recorded.take(BLOCK_COUNT / 2).chain([announced]).map(compute_load).max().unwrap_or(0)
    }

    /// The bytes that this validator's clients can expect in a block of `limit` bytes.
    pub fn scale_local_part(&self, limit: usize) -> usize {
        limit * self.sum_local_bytes() / self.sum_body_bytes().max(IDLE_BYTES)
    }

    /// The bytes of this validator's clients that blocks take within `duration_us`, at the rate of the latest ones.
    /// Blocks hold whole transactions, so one of `size` bytes in each is within the error of that measurement.
    pub fn predict_local_bytes(&self, duration_us: u64, size: usize) -> usize {
        let (Some(latest), Some(oldest)) = (self.blocks.front(), self.blocks.back()) else { return 0 };
        let elapsed_us = (latest.slot - oldest.slot) * self.timeouts.block_interval_us + self.get_period_us();
        (self.sum_local_bytes().saturating_sub(BLOCK_COUNT * size) as u64 * duration_us / elapsed_us) as usize
    }

    /// The part of such a block about which the latest ones say nothing.
    pub fn scale_idle_part(&self, limit: usize) -> usize {
        limit * IDLE_BYTES.saturating_sub(self.sum_body_bytes()) / IDLE_BYTES
    }

    /// The mean size of the latest blocks, if they were nearly full. None can hold more than `max_bytes`.
    pub fn get_saturated_bytes(&self, max_bytes: usize) -> Option<usize> {
        Some(self.sum_body_bytes() / BLOCK_COUNT)
            .filter(|&mean_bytes| mean_bytes >= self.latest_limit.min(max_bytes) / 4 * 3)
    }

    fn sum_local_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.local_bytes).sum()
    }

    fn sum_body_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.body_bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    #[test]
    fn blocks_with_one_transaction_each_show_no_rate_for_that_size() {
        let mut usage = Usage::new(Timeouts::new(&Config::for_test(4)));
        for slot in 1..=6 {
            usage.record_block(
                BlockUsage { slot, body_bytes: 1000, local_bytes: 1000, offered_bytes: 0 },
                1000,
                0,
            );
        }
        assert_eq!([1000, 100].map(|size| usage.predict_local_bytes(6_000_000, size)), [0, 10_800]);
    }

    #[test]
    fn block_after_missed_slots_counts_in_full_only_if_it_is_full() {
        let mut usage = Usage::new(Timeouts::new(&Config::for_test(4)));
        for (slot, body_bytes) in [(1, 100), (2, 100), (6, 440)] {
            usage.record_block(BlockUsage { slot, body_bytes, ..Default::default() }, 500, 0);
        }
        let loads =
            [(6, 440), (7, 300), (9, 450), (9, 500)].map(|announced| usage.get_peak_load_bytes(announced));
        assert_eq!(loads, [110, 300, 150, 500]);
    }
}
