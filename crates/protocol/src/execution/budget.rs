//! Limits blocks to the chain's gas, and to what this node's application executes within a slot.
//!
//! Neither is a rule of validity: only the application knows the gas of a transaction, and speeds differ.

use std::{iter::Sum, ops::Add};

use crate::{interface::ExecutionCost, timeouts::Timeouts};

/// The part of the block interval for one execution: 400 ms of 500. The rest is for checks, and for catching up.
const EXECUTION_PERCENT: u64 = 80;
/// Submissions are refused while this many full blocks wait. The latest two are usually ordered, and not yet final.
const BACKLOG_BLOCK_COUNT: u64 = 5;

/// What a group of transactions takes of a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub transaction_count: u64,
    pub gas: u64,
}

impl Work {
    pub const UNLIMITED: Self = Self { transaction_count: u64::MAX, gas: u64::MAX };

    /// Whether `self`, as a backlog, leaves room for a submission if a block takes `limit`. A client without a pending
    /// transaction gets twice the room, so that a heavy one cannot keep it out.
    pub fn has_room(self, limit: Self, is_client_idle: bool) -> bool {
        let block_count = BACKLOG_BLOCK_COUNT << u32::from(is_client_idle);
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
    /// The duration of the latest block that had at most one transaction.
    overhead_us: u64,
}

impl Throughput {
    pub fn get_max_transaction_count(&self) -> u64 {
        self.max_transaction_count.unwrap_or(u64::MAX)
    }

    /// One slow block may have met a slow sync, so only two lower the limit. Any block that shows more raises it.
    pub fn record_cost(&mut self, cost: ExecutionCost, timeouts: &Timeouts) {
        if cost.transaction_count <= 1 {
            self.overhead_us = cost.duration_us;
        }
        if cost.transaction_count == 0 {
            return;
        }
        // Smaller blocks would not help an application whose empty blocks are slow.
        let target_us = (timeouts.block_interval_us * EXECUTION_PERCENT / 100).max(2 * self.overhead_us);
        let estimate = (u64::from(cost.transaction_count) * target_us / cost.duration_us.max(1)).max(1);
        let slow_estimate = (cost.duration_us > target_us).then_some(estimate);
        self.max_transaction_count =
            match std::mem::replace(&mut self.slow_estimate, slow_estimate).zip(slow_estimate) {
                Some((previous, latest)) => Some(previous.max(latest)),
                None => self.max_transaction_count.map(|count| count.max(estimate)),
            };
    }
}
