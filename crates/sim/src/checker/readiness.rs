//! Checks what the HTTP API takes for granted while a validator is `ready`.

use tiercert_types::{Height, Level, TransactionIndex};

use super::{Checker, Property};
use crate::{MILLISECOND, ProcessId, SECOND};

/// For this long after its expiry, a final transaction gets its proof instead of an error.
const RETENTION_MS: u64 = 60_000;
/// A clock that is further from the chain's time than this and the grace period is wrong.
const MAX_CLOCK_ERROR_US: u64 = 2 * SECOND;

/// What a `ready` validator shows to its clients.
pub struct ReadyState {
    pub process: ProcessId,
    pub heights: [Height; 3],
    pub clock_offset_us: i64,
    /// Since when `clock_offset_us` has had this value.
    pub clock_set_at_us: u64,
}

impl Checker {
    /// How long a validator may stay `ready` without a quorum or a new height: 3 s at the default parameters.
    fn get_grace_period_us(&self) -> u64 {
        let genesis = &self.keys.genesis;
        let view_ms = genesis.block_interval_ms + 8 * genesis.parameters.max_delay_ms;
        (view_ms + 1300).max(3000) * MILLISECOND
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

    pub fn check_ready_state(
        &mut self,
        ReadyState { process, heights, clock_offset_us, clock_set_at_us }: ReadyState,
    ) {
        let grace_us = self.get_grace_period_us();
        let Some(earliest_us) = self.now_us.checked_sub(grace_us) else { return };
        if clock_offset_us.unsigned_abs() > MAX_CLOCK_ERROR_US + grace_us && clock_set_at_us < earliest_us {
            let detail = format!("process {process} is ready with a clock offset of {clock_offset_us} us");
            self.report(Property::Clock, detail);
        }
        if self.last_quorum_us < earliest_us {
            let detail =
                format!("process {process} is ready, and the last quorum was at {} us", self.last_quorum_us);
            self.report(Property::P5, detail);
        }
        for level in Level::ALL {
            let (deliveries, height) = (&self.first_deliveries[level as usize], heights[level as usize]);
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
