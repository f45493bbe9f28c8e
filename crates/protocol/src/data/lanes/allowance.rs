//! The backlog that an entry validator accepts: what its lane has lately taken from it, and a share of a burst.
//!
//! The first part bounds the wait at any rate. The second is a guess, and vanishes while the lane is limited.

use super::recent_bytes::RecentBytes;
use crate::{
    data::admission::{Claims, Window},
    overlay::context::Context,
};

/// Under overload, an accepted transaction is final after about this time, or 1.5 times `inclusion_us` if that is longer.
const BACKLOG_US: u64 = 3_000_000;
/// That wait is at most this fraction of the transaction's lifetime.
const LIFETIME_DIVISOR: u64 = 3;
/// What the entry validators of a lane accept together before its rate is known.
const BURST_BYTES: usize = 3_300_000;
/// What those of all lanes accept in any case. It outlasts a stall of 2 s at the ordinary load.
const MIN_BURST_BYTES: usize = 500_000;
/// The burst falls to its minimum in this time while the lane is limited, and otherwise recovers in the next one.
const DECAY_US: u64 = 1_250_000;
const RECOVERY_US: u64 = 10_000_000;
/// With this lifetime or more, a client below an equal part of the backlog may exceed the window by half.
const LONG_LIFETIME_US: u64 = 60_000_000;

#[derive(Default)]
pub struct Allowance {
    /// What the lane has taken from this validator, and from all.
    own_bytes: RecentBytes,
    lane_bytes: RecentBytes,
    /// From 0, with the whole burst, to `DECAY_US`.
    limited_us: u64,
    updated_at_us: u64,
}

fn get_horizon_us(context: &Context) -> u64 {
    BACKLOG_US.max(context.timeouts.inclusion_us * 3 / 2)
}

impl Allowance {
    pub fn record_own_bytes(&mut self, byte_count: usize, context: &Context) {
        self.own_bytes.add_bytes(byte_count, get_horizon_us(context), context);
    }

    pub fn record_lane_bytes(&mut self, byte_count: usize, context: &Context) {
        self.lane_bytes.add_bytes(byte_count, get_horizon_us(context), context);
    }

    pub fn update_burst(&mut self, is_limited: bool, context: &Context) {
        let now_us = context.now.monotonic_us;
        let elapsed_us = now_us - std::mem::replace(&mut self.updated_at_us, now_us);
        self.limited_us = match is_limited {
            true => (self.limited_us + elapsed_us).min(DECAY_US),
            false => self.limited_us.saturating_sub(elapsed_us / (RECOVERY_US / DECAY_US)),
        };
    }

    /// For a transaction of `size` bytes that expires after `lifetime_us`.
    pub fn compute_window(
        &mut self,
        size: usize,
        lifetime_us: u64,
        claims: &Claims,
        context: &Context,
    ) -> Window {
        let (config, horizon_us) = (&context.config, get_horizon_us(context));
        let (lane_count, region_size) =
            (config.topology.region_count, config.topology.regions[config.region].len());
        let max_wait_us = lifetime_us / LIFETIME_DIVISOR;
        let rate_bytes =
            self.own_bytes.sum_bytes(context).max(self.lane_bytes.sum_bytes(context) / region_size);
        let measured_bytes = (rate_bytes as u64 * horizon_us.min(max_wait_us) / horizon_us) as usize;

        // A block holds whole transactions.
        let count_per_block =
            config.get_max_transaction_count().min(config.parameters.max_block_bytes / size);
        let block_count = (max_wait_us / context.timeouts.block_interval_us).max(1) as usize;
        let max_burst_bytes = (count_per_block * size).saturating_mul(block_count) * 3 / 4 / lane_count;
        let full_burst_bytes = BURST_BYTES.min(max_burst_bytes);
        let burst_bytes = (full_burst_bytes as u64 * (DECAY_US - self.limited_us) / DECAY_US) as usize;
        let min_bytes = (MIN_BURST_BYTES / lane_count).min(max_burst_bytes / 2);
        let compute_bytes = |claimant_count: usize| {
            (measured_bytes + burst_bytes / claimant_count)
                .clamp(min_bytes / claimant_count, max_burst_bytes / claimant_count)
                .max(measured_bytes)
        };
        let total_bytes = compute_bytes(claims.estimate_claimant_count_among(region_size, context).max(1));
        let extra_bytes = total_bytes as u64 / 2 * lifetime_us.min(LONG_LIFETIME_US) / LONG_LIFETIME_US;
        Window {
            total_bytes,
            unclaimed_bytes: compute_bytes(region_size),
            drained_bytes: total_bytes + extra_bytes as usize,
        }
    }
}
