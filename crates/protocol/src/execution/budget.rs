//! Limits blocks to the chain's gas, and to what this node's application executes within a slot.
//!
//! Neither is a rule of validity: only the application knows the gas of a transaction, and speeds differ.

use std::{iter::Sum, ops::Add};

use super::overhead::Overhead;
use crate::interface::ExecutionCost;

/// The part of the block interval for one execution: 400 ms of 500. The rest is for checks, and for catching up.
const EXECUTION_PERCENT: u64 = 80;
/// With an overhead of this part of the block interval, an application cannot keep that interval under any load.
const MAX_OVERHEAD_PERCENT: u64 = 95;
/// Submissions are refused while this many full blocks wait. The latest two are usually ordered, and not yet final.
const BACKLOG_BLOCK_COUNT: u64 = 5;
/// The limit before any block has shown more. Blocks are final before they execute, so a first burst must not exceed what a
/// slow application executes in a few slots. A fast one raises it with the first block.
const INITIAL_TRANSACTION_COUNT: u64 = 64;
/// Until the limit first falls, a block raises it by its cost beyond the overhead, up to this multiple of its count.
const MAX_GROWTH_FACTOR: u64 = 64;
/// The same multiple afterwards, if the target is within the interval: it may then be only a few percent above the overhead.
const STEADY_GROWTH_FACTOR: u64 = 2;
/// A block of this many transactions measures the application. In a smaller one, the noise of the overhead dominates.
const MEASURED_TRANSACTION_COUNT: u64 = INITIAL_TRANSACTION_COUNT / 2;
/// From this block interval on, the first measurement takes longer than a submission waits for admission.
const LONG_INTERVAL_US: u64 = 1_000_000;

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
    has_fallen: bool,
    /// Whether a block of `MEASURED_TRANSACTION_COUNT` has executed.
    is_measured: bool,
    /// Whether a block has taken half of its time. Until then `max_transaction_count` is only a lower bound.
    is_confirmed: bool,
    /// The count that the previous block with transactions suggests, if that block was too slow.
    slow_estimate: Option<u64>,
    overhead: Overhead,
}

impl Default for Throughput {
    fn default() -> Self {
        Self {
            max_transaction_count: INITIAL_TRANSACTION_COUNT,
            has_fallen: false,
            is_measured: false,
            is_confirmed: false,
            slow_estimate: None,
            overhead: Overhead::default(),
        }
    }
}

/// The duration of a full block. It exceeds `overhead_us`, and is below `block_interval_us` wherever that leaves time for
/// transactions: longer blocks fill the window of uncertified ones, which refuses every client.
fn compute_target_us(overhead_us: u64, block_interval_us: u64) -> u64 {
    if overhead_us >= block_interval_us * MAX_OVERHEAD_PERCENT / 100 {
        return 2 * overhead_us;
    }
    (block_interval_us * EXECUTION_PERCENT / 100).max(overhead_us.midpoint(block_interval_us))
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

    /// One slow block may have met a slow sync, so only two lower the limit. Any block that shows more raises it.
    pub fn record_cost(&mut self, cost: ExecutionCost, block_interval_us: u64) {
        let (count, duration_us) = (u64::from(cost.transaction_count), cost.duration_us.max(1));
        let previous_target_us = compute_target_us(self.overhead.estimate_us(), block_interval_us);
        let may_be_stall = count > 1 && duration_us > previous_target_us && self.slow_estimate.is_none();
        if !may_be_stall {
            self.overhead.record_block(count, duration_us);
        }
        if count == 0 {
            return;
        }
        let overhead_us = self.overhead.estimate_us();
        let target_us = compute_target_us(overhead_us, block_interval_us);
        let growth_factor = match self.has_fallen {
            false => MAX_GROWTH_FACTOR,
            true if target_us <= block_interval_us => STEADY_GROWTH_FACTOR,
            true => 0,
        };
        let marginal_estimate =
            count * (target_us - overhead_us) / duration_us.saturating_sub(overhead_us).max(1);
        let estimate =
            (count * target_us / duration_us).max(marginal_estimate.min(growth_factor * count)).max(1);
        let slow_estimate = (duration_us > target_us).then_some(estimate);
        self.max_transaction_count =
            match std::mem::replace(&mut self.slow_estimate, slow_estimate).zip(slow_estimate) {
                Some((previous, latest)) => {
                    self.has_fallen = true;
                    previous.max(latest)
                }
                None => self.max_transaction_count.max(estimate),
            };
        self.is_measured |= count >= MEASURED_TRANSACTION_COUNT;
        self.is_confirmed |= self.has_fallen || (self.is_measured && 2 * duration_us >= target_us);
    }
}

#[cfg(test)]
mod tests {
    use super::{super::overhead::OVERHEAD_SAMPLE_COUNT, *};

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
    fn full_blocks_take_less_than_the_interval_if_the_fixed_cost_does() {
        for fixed_cost_us in [260_000, 340_000, 400_000, 460_000] {
            let limits = list_limits(200, |_, count| fixed_cost_us + 200 * count);
            let is_in_time = |limit: &u64| *limit >= 90 && fixed_cost_us + 200 * limit < 500_000;
            assert!(limits[20..].iter().all(is_in_time), "fixed_cost_us={fixed_cost_us}: {limits:?}");
        }
    }

    /// Returns the limits from block 40 on, under a load of 90 to 110 transactions a block.
    fn list_limits_under_load(compute_duration_us: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut throughput = Throughput::default();
        let execute_block = |index: u64| {
            let transaction_count = throughput.max_transaction_count.min(90 + index * 7 % 21) as u32;
            let duration_us = compute_duration_us(index);
            throughput.record_cost(ExecutionCost { app_height: 1, transaction_count, duration_us }, 500_000);
            throughput.max_transaction_count
        };
        Vec::from_iter((0..200).map(execute_block)).split_off(40)
    }

    #[test]
    fn stalls_do_not_erase_a_fixed_cost() {
        for (fixed_cost_us, stall_count, min_limit) in
            [(460_000, 1, 100), (460_000, 2, 50), (700_000, 1, 100)]
        {
            let limits = list_limits_under_load(|index| {
                fixed_cost_us + if index % 19 < stall_count { 300_000 } else { 0 }
            });
            let is_recovered = |pair: &[u64]| pair[0] >= min_limit && pair[0].max(pair[1]) >= 100;
            assert!(
                limits.windows(2).all(is_recovered),
                "fixed_cost_us={fixed_cost_us}, stall_count={stall_count}: {limits:?}"
            );
        }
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
