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
/// The limit before any block has shown more. Blocks are final before they execute, so a first burst must not exceed what a
/// slow application executes in a few slots. A fast one raises it with the first block.
const INITIAL_TRANSACTION_COUNT: u64 = 64;
/// Until the limit first falls, a block raises it by its cost beyond the overhead, up to this multiple of its count.
const MAX_GROWTH_FACTOR: u64 = 64;
/// A block of this many transactions measures the application. In a smaller one, the noise of the overhead dominates.
const MEASURED_TRANSACTION_COUNT: u64 = INITIAL_TRANSACTION_COUNT / 2;
/// From this block interval on, the first measurement takes longer than a submission waits for admission.
const LONG_INTERVAL_US: u64 = 1_000_000;
/// The latest blocks with transactions, from which their fixed cost is estimated.
const COST_SAMPLE_COUNT: usize = 32;

/// What a group of transactions takes of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub transaction_count: u64,
    pub gas: u64,
}

impl Work {
    pub const UNLIMITED: Self = Self { transaction_count: u64::MAX, gas: u64::MAX };

    /// The part of `unit` that `self` takes, if `limit` takes all of it. Faulty validators can claim any gas, so the
    /// result has a bound that no sum over lanes or entries overflows.
    pub fn scale_to_limit(self, limit: Self, unit: usize) -> usize {
        let scale = |amount: u64, limit: u64| match limit {
            u64::MAX => 0,
            _ => u128::from(amount) * unit as u128 / u128::from(limit.max(1)),
        };
        let part = scale(self.transaction_count, limit.transaction_count).max(scale(self.gas, limit.gas));
        part.min(u32::MAX.into()) as usize
    }

    /// No claim reaches an unlimited `gas`.
    pub fn has_reached(self, limit: Self) -> bool {
        self.transaction_count >= limit.transaction_count
            || (limit.gas < u64::MAX && self.gas >= limit.gas.max(1))
    }

    /// What a transaction with `gas` takes of `block_bytes` by that, if a block takes `self`.
    pub fn convert_gas_to_bytes(self, gas: u64, block_bytes: usize) -> usize {
        Self { transaction_count: 0, gas }.scale_to_limit(self, block_bytes)
    }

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

/// What one block takes. The three differ only until blocks have measured the application.
#[derive(Clone, Copy)]
pub struct WorkLimits {
    /// The limit of this validator's proposals.
    pub proposed: Work,
    /// What the lanes and the credit count with. The excess waits for admission.
    pub paced: Work,
    /// What the next blocks may take if the application is fast. Only this may cause a refusal.
    pub expected: Work,
}

impl WorkLimits {
    pub const UNLIMITED: Self =
        Self { proposed: Work::UNLIMITED, paced: Work::UNLIMITED, expected: Work::UNLIMITED };
}

/// Finds the number of transactions that the application executes in time.
pub(super) struct Throughput {
    max_transaction_count: u64,
    /// `MAX_GROWTH_FACTOR`, or 0 once the limit has fallen.
    growth_factor: u64,
    /// Whether a block of `MEASURED_TRANSACTION_COUNT` has executed.
    is_measured: bool,
    /// Whether a block has taken half of its time. Until then `max_transaction_count` is only a lower bound.
    is_confirmed: bool,
    /// The count that the previous block with transactions suggests, if that block was too slow.
    slow_estimate: Option<u64>,
    /// The durations of the latest blocks that had at most one transaction, the latest first.
    overheads_us: VecDeque<u64>,
    /// The count and the duration of the latest blocks with transactions.
    samples: VecDeque<(u64, u64)>,
    /// What `samples` show of the time that a block with transactions takes, whatever their number.
    fixed_cost_us: u64,
}

impl Default for Throughput {
    fn default() -> Self {
        let (slow_estimate, overheads_us, samples, fixed_cost_us) = Default::default();
        Self {
            max_transaction_count: INITIAL_TRANSACTION_COUNT,
            growth_factor: MAX_GROWTH_FACTOR,
            is_measured: false,
            is_confirmed: false,
            slow_estimate,
            overheads_us,
            samples,
            fixed_cost_us,
        }
    }
}

impl Throughput {
    pub fn get_limits(&self, gas: u64, block_interval_us: u64) -> WorkLimits {
        let min_count = if self.is_confirmed { 0 } else { INITIAL_TRANSACTION_COUNT * MAX_GROWTH_FACTOR };
        let [proposed, expected] = [self.max_transaction_count, self.max_transaction_count.max(min_count)]
            .map(|transaction_count| Work { transaction_count, gas });
        let paced =
            if self.is_measured || block_interval_us < LONG_INTERVAL_US { proposed } else { expected };
        WorkLimits { proposed, paced, expected }
    }

    /// Takes the least intercept of the lines through two samples whose counts differ by a third, so that neither a
    /// stall nor costlier transactions pass for a fixed cost. Without such a pair the estimate stays.
    fn update_fixed_cost(&mut self, sample: (u64, u64)) {
        self.samples.truncate(COST_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        let intercepts = self.samples.iter().flat_map(|&(count, duration_us)| {
            let larger = self.samples.iter().filter(move |(other_count, _)| 3 * other_count >= 4 * count);
            larger.map(move |&(other_count, other_us)| {
                duration_us
                    .saturating_sub(other_us.saturating_sub(duration_us) * count / (other_count - count))
            })
        });
        let durations_us = self.samples.iter().map(|&(_, duration_us)| duration_us);
        self.fixed_cost_us = durations_us.fold(intercepts.min().unwrap_or(self.fixed_cost_us), u64::min);
    }

    /// One slow block may have met a slow sync, so only two lower the limit. Any block that shows more raises it.
    pub fn record_cost(&mut self, cost: ExecutionCost, block_interval_us: u64) {
        let (count, duration_us) = (u64::from(cost.transaction_count), cost.duration_us.max(1));
        if count > 0 {
            self.update_fixed_cost((count, duration_us));
        }
        if count <= 1 {
            self.overheads_us.truncate(OVERHEAD_SAMPLE_COUNT - 1);
            self.overheads_us.push_front(duration_us);
        }
        if count == 0 {
            return;
        }
        // Smaller blocks would not shorten the overhead.
        let overhead_us = self.fixed_cost_us.max(*self.overheads_us.iter().min().unwrap_or(&0));
        let target_us = (block_interval_us * EXECUTION_PERCENT / 100).max(2 * overhead_us);
        let marginal_estimate =
            count * (target_us - overhead_us) / duration_us.saturating_sub(overhead_us).max(1);
        let estimate =
            (count * target_us / duration_us).max(marginal_estimate.min(self.growth_factor * count)).max(1);
        let slow_estimate = (duration_us > target_us).then_some(estimate);
        self.max_transaction_count =
            match std::mem::replace(&mut self.slow_estimate, slow_estimate).zip(slow_estimate) {
                Some((previous, latest)) => {
                    self.growth_factor = 0;
                    previous.max(latest)
                }
                None => self.max_transaction_count.max(estimate),
            };
        self.is_measured |= count >= MEASURED_TRANSACTION_COUNT;
        self.is_confirmed |= self.growth_factor == 0 || (self.is_measured && 2 * duration_us >= target_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Executes full blocks, and returns the limit after each.
    fn list_limits(block_count: u64, compute_duration_us: impl Fn(u64, u64) -> u64) -> Vec<u64> {
        let mut throughput = Throughput::default();
        throughput
            .record_cost(ExecutionCost { app_height: 1, transaction_count: 0, duration_us: 5000 }, 500_000);
        let execute_block = |index| {
            let count = throughput.max_transaction_count;
            let (transaction_count, duration_us) = (count as u32, compute_duration_us(index, count));
            throughput.record_cost(ExecutionCost { app_height: 1, transaction_count, duration_us }, 500_000);
            throughput.max_transaction_count
        };
        (0..block_count).map(execute_block).collect()
    }

    #[test]
    fn first_burst_is_limited_and_a_fast_application_reaches_its_rate_in_two_blocks() {
        assert_eq!(list_limits(2, |_, count| 5000 + 10_000 * count), [64, 39]);
        assert_eq!(list_limits(2, |_, count| 5000 + 10 * count), [4539, 39_500]);
    }

    #[test]
    fn stalls_and_costlier_transactions_are_no_fixed_cost() {
        let limits = list_limits(200, |index, count| {
            5000 + count * if index < 50 { 1000 } else { 4000 } + if index % 7 == 0 { 900_000 } else { 0 }
        });
        assert!(limits[55..].iter().all(|limit| (90..=100).contains(limit)), "{limits:?}");
    }

    #[test]
    fn fixed_cost_of_blocks_with_transactions_keeps_the_limit_above_the_load() {
        let mut throughput = Throughput::default();
        throughput
            .record_cost(ExecutionCost { app_height: 1, transaction_count: 0, duration_us: 1000 }, 500_000);
        for _ in 0..40 {
            let transaction_count = throughput.max_transaction_count.min(50) as u32;
            throughput.record_cost(
                ExecutionCost { app_height: 1, transaction_count, duration_us: 420_000 },
                500_000,
            );
        }
        assert!(throughput.max_transaction_count >= 25, "the limit is below the load");
    }

    #[test]
    fn only_constantly_slow_empty_blocks_raise_the_limit() {
        let mut throughput = Throughput::default();
        let mut record_blocks = |block_count, transaction_count, duration_ms: u64| {
            let cost = ExecutionCost { app_height: 1, transaction_count, duration_us: duration_ms * 1000 };
            (0..block_count).for_each(|_| throughput.record_cost(cost, 500_000));
            throughput.max_transaction_count
        };
        record_blocks(1, 0, 5);
        assert_eq!(record_blocks(2, 100, 1000), 40);
        record_blocks(2, 0, 2000);
        assert_eq!(record_blocks(1, 40, 400), 40);
        record_blocks(OVERHEAD_SAMPLE_COUNT, 0, 2000);
        assert_eq!(record_blocks(1, 40, 2400), 66);
    }
}
