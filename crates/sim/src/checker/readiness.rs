//! Checks what the HTTP API takes for granted while a validator is `ready`.

use tiercert_types::{Health, Height, Level, NotReadyReason, TransactionIndex};

use super::{Checker, Property};
use crate::{MILLISECOND, ProcessId, SECOND};

/// For this long after its expiry, a final transaction gets its proof instead of an error.
const RETENTION_MS: u64 = 60_000;
/// The most by which the clock may be behind the slot of the validator's latest block.
const MAX_CLOCK_LAG_US: u64 = SECOND;
/// The most by which the chain's time can be ahead of the true time in a simulation.
const MAX_CHAIN_LEAD_US: u64 = SECOND;

/// A clock that is closer to the true time is correct.
const MAX_CLOCK_ERROR_US: u64 = 50 * MILLISECOND;

/// What a `ready` validator shows to its clients.
pub struct ReadyState {
    pub process: ProcessId,
    pub heights: [Height; 3],
    pub wall_us: u64,
    pub started_at_us: u64,
}

impl Checker {
    /// How long a validator may stay `ready` without a quorum or a new height: 3 s at the default parameters.
    fn get_grace_period_us(&self) -> u64 {
        let genesis = &self.keys.genesis;
        (genesis.block_interval_ms.max(500) + (8 * genesis.parameters.max_delay_ms + 1300).max(2500))
            * MILLISECOND
    }

    /// Records that a correct validator delivered `height` at `level`.
    pub fn record_delivery(&mut self, level: Level, height: Height) {
        let deliveries = &mut self.first_deliveries[level as usize];
        if deliveries.last().is_none_or(|&(_, highest)| height > highest) {
            deliveries.push((self.now_us, height));
            if let Some(block) = self.chain.get(height.0 as usize - 1).filter(|_| level == Level::Full) {
                self.memory_budget.record_full_block(block);
            }
        }
    }

    /// No delay, load or faulty peer may make a validator blame its clock while all correct clocks have been right.
    pub fn check_clock_error(&mut self, process: ProcessId, wall_us: u64, health: &Health) {
        let true_time_us = self.keys.genesis.genesis_time_ms * MILLISECOND + self.now_us;
        self.has_wrong_clocks |= wall_us.abs_diff(true_time_us) > MAX_CLOCK_ERROR_US;
        let is_blamed =
            health.not_ready_reason == Some(NotReadyReason::WrongClock) || health.clock_error_ms != 0;
        if is_blamed && !self.has_wrong_clocks {
            self.report(
                Property::Clock,
                format!("process {process} has a correct clock, and reports {health:?}"),
            );
        }
    }

    pub fn check_ready_state(&mut self, ReadyState { process, heights, wall_us, started_at_us }: ReadyState) {
        let (genesis, grace_us) = (self.keys.genesis.clone(), self.get_grace_period_us());
        let latest = self.chain[..heights[Level::Preliminary as usize].0 as usize].last();
        let slot_time_us =
            genesis.get_slot_time_ms(latest.map_or(0, |block| block.header.slot)) * MILLISECOND;
        let true_time_us = genesis.genesis_time_ms * MILLISECOND + self.now_us;
        if wall_us + MAX_CLOCK_LAG_US < slot_time_us || wall_us > true_time_us + MAX_CHAIN_LEAD_US + grace_us
        {
            let detail = format!(
                "process {process} is ready with the clock at {wall_us} us, and a slot at {slot_time_us} us"
            );
            self.report(Property::Clock, detail);
        }
        let earliest_us = self.now_us.saturating_sub(grace_us);
        if self.last_quorum_us < earliest_us {
            let detail =
                format!("process {process} is ready, and the last quorum was at {} us", self.last_quorum_us);
            self.report(Property::P5, detail);
        }
        for level in Level::ALL {
            let (deliveries, height) = (&self.first_deliveries[level as usize], heights[level as usize]);
            // The two higher levels may take several delays longer.
            let delay_count = if level == Level::Preliminary { 0 } else { 8 };
            let earliest_us = earliest_us
                .saturating_sub(delay_count * genesis.parameters.max_delay_ms * MILLISECOND)
                .max(started_at_us);
            let next = deliveries.get(deliveries.partition_point(|&(_, delivered)| delivered <= height));
            if let Some(&(time_us, next_height)) = next.filter(|&&(time_us, _)| time_us < earliest_us) {
                let detail = format!(
                    "process {process} is ready at {level} height {height}, and {next_height} was delivered at {time_us} us"
                );
                self.report(Property::Freshness, detail);
            }
        }
    }

    /// Checks that `index` has every recent transaction up to the preliminary `height`.
    pub fn check_transaction_index(&mut self, process: ProcessId, height: Height, index: &TransactionIndex) {
        let blocks = &self.chain[..self.chain.len().min(height.0 as usize)];
        let Some(latest) = blocks.last() else { return };
        let oldest_expiry_ms = self.keys.genesis.get_slot_time_ms(latest.header.slot) - RETENTION_MS;
        let incomplete = blocks.iter().find(|block| {
            block.iter_expiries().any(|(id, expires_at_ms)| {
                expires_at_ms >= oldest_expiry_ms
                    && index.get_height(id, expires_at_ms) != Some(block.header.get_height())
            })
        });
        if let Some(block) = incomplete {
            let detail =
                format!("process {process} is ready, and its index lacks a transaction of {block:?}");
            self.report(Property::TransactionIndex, detail);
        }
    }
}
