//! Limits blocks to the chain's gas, and to what this node's application executes within a slot.
//!
//! Neither is a rule of validity: only the application knows the gas of a transaction, and speeds differ.

use std::{collections::VecDeque, iter::Sum, ops::Add};

use crate::interface::ExecutionCost;

/// The part of the block interval for one execution: 400 ms of 500. The rest is for checks, and for catching up.
const EXECUTION_PERCENT: u64 = 80;
/// Submissions are refused while this many full blocks wait. The latest two are usually ordered, and not yet final.
const BACKLOG_BLOCK_COUNT: u64 = 5;
/// The overhead is the least of this many samples, because a stall of the disk can slow two blocks in a row. With more, an
/// application that has just become slow would keep its old overhead under load, which has no empty blocks.
const OVERHEAD_SAMPLE_COUNT: usize = 3;

/// What a group of transactions takes of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub transaction_count: u64,
    pub gas: u64,
}

impl Work {
    pub const UNLIMITED: Self = Self { transaction_count: u64::MAX, gas: u64::MAX };

    /// Whether `self`, as a backlog, leaves room for a submission if a block takes `limit`. A light client
    /// gets twice the room, so that a heavy one cannot keep it out.
    pub fn has_room(self, limit: Self, is_client_light: bool) -> bool {
        let block_count = BACKLOG_BLOCK_COUNT << u32::from(is_client_light);
        self.transaction_count / block_count < limit.transaction_count
            && self.gas / block_count < limit.gas.max(1)
    }
}

impl Add for Work {
    type Output = Self;

    /// Faulty validators can claim any gas.
    fn add(self, other: Self) -> Self {
        Self {
            transaction_count: self.transaction_count + other.transaction_count,
            gas: self.gas.saturating_add(other.gas),
        }
    }
}

impl Sum for Work {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

/// Finds the number of transactions that the application executes in time.
#[derive(Default)]
pub(super) struct Throughput {
    /// `None` until two blocks in a row have been too slow.
    max_transaction_count: Option<u64>,
    /// The count that the previous block with transactions suggests, if that block was too slow.
    slow_estimate: Option<u64>,
    /// The durations of the latest blocks that had at most one transaction, the latest first.
    overheads_us: VecDeque<u64>,
}

impl Throughput {
    pub fn get_max_transaction_count(&self) -> u64 {
        self.max_transaction_count.unwrap_or(u64::MAX)
    }

    /// One slow block may have met a slow sync, so only two lower the limit. Any block that shows more raises it.
    pub fn record_cost(&mut self, cost: ExecutionCost, block_interval_us: u64) {
        if cost.transaction_count <= 1 {
            self.overheads_us.truncate(OVERHEAD_SAMPLE_COUNT - 1);
            self.overheads_us.push_front(cost.duration_us);
        }
        if cost.transaction_count == 0 {
            return;
        }
        // Smaller blocks would not help an application whose empty blocks are slow.
        let overhead_us = self.overheads_us.iter().min().unwrap_or(&0);
        let target_us = (block_interval_us * EXECUTION_PERCENT / 100).max(2 * overhead_us);
        let estimate = (u64::from(cost.transaction_count) * target_us / cost.duration_us.max(1)).max(1);
        let slow_estimate = (cost.duration_us > target_us).then_some(estimate);
        self.max_transaction_count =
            match std::mem::replace(&mut self.slow_estimate, slow_estimate).zip(slow_estimate) {
                Some((previous, latest)) => Some(previous.max(latest)),
                None => self.max_transaction_count.map(|count| count.max(estimate)),
            };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known issue: only blocks of at most one transaction measure the fixed cost.
    #[test]
    #[should_panic(expected = "the limit is below the load")]
    fn fixed_cost_of_blocks_with_transactions_keeps_the_limit_above_the_load() {
        let mut throughput = Throughput::default();
        throughput
            .record_cost(ExecutionCost { app_height: 1, transaction_count: 0, duration_us: 1000 }, 500_000);
        for _ in 0..40 {
            let transaction_count = throughput.get_max_transaction_count().min(50) as u32;
            throughput.record_cost(
                ExecutionCost { app_height: 1, transaction_count, duration_us: 420_000 },
                500_000,
            );
        }
        assert!(throughput.get_max_transaction_count() >= 25, "the limit is below the load");
    }

    #[test]
    fn only_constantly_slow_empty_blocks_raise_the_limit() {
        let mut throughput = Throughput::default();
        let mut record_blocks = |block_count, transaction_count, duration_ms: u64| {
            let cost = ExecutionCost { app_height: 1, transaction_count, duration_us: duration_ms * 1000 };
            (0..block_count).for_each(|_| throughput.record_cost(cost, 500_000));
            throughput.get_max_transaction_count()
        };
        record_blocks(1, 0, 5);
        assert_eq!(record_blocks(2, 100, 1000), 40);
        record_blocks(2, 0, 2000);
        assert_eq!(record_blocks(1, 40, 400), 40);
        record_blocks(OVERHEAD_SAMPLE_COUNT, 0, 2000);
        assert_eq!(record_blocks(1, 40, 2400), 66);
    }
}
