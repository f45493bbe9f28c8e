//! Estimates the largest block that the network delivers within a view.
//!
//! The model is `duration = delay + body_bytes / rate`. The delay is that of a round of votes, and each block yields
//! a sample of the rate. The estimate affects only what this validator proposes, forwards and admits.

use std::collections::VecDeque;

use crate::{config::Config, timeouts::Timeouts};

/// The least limit. A block below half of it is no sample, since its headers outweigh its body.
const MIN_BYTES: u64 = 8 << 10;
/// The rate that is assumed while no block has measured it. Links of 10 Mbit/s reach it.
const INITIAL_BYTES_PER_MS: u64 = 216;
/// A sample is extrapolated to at most this multiple of its block's size.
const MAX_GROWTH: u64 = 16;
const MAX_REDUCTION: u64 = 4;
/// The transfer to a quorum takes at most this multiple of the dispersion at one validator. The rest of a duration is
/// delay, whatever its cause: a late proposer, a wrong clock, or a slow disk or processor.
const MAX_DISPERSION_FACTOR: u64 = 8;
/// This many of the latest samples count in full. Each older one counts half as much as the next.
const RECENT_COUNT: usize = 3;
const WEIGHT_DECAY: f64 = 0.7;
const SAMPLE_COUNT: usize = 12;

/// How one block reached this validator.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub body_bytes: u64,
    /// From the time at which it was due, until it was complete and its view had ended.
    pub duration_us: u64,
    /// The time that the body took at the spacing of its stripes, if it came in several.
    pub dispersion_us: Option<u64>,
    /// The one-way delay from its proposer, at most `max_delay_ms`.
    pub delay_us: u64,
    pub is_own: bool,
}

impl Delivery {
    fn get_transfer_us(&self, delay_us: u64) -> u64 {
        let excess_us = self.duration_us.saturating_sub(delay_us);
        self.dispersion_us.map_or(excess_us, |dispersion_us| {
            excess_us.clamp(dispersion_us, MAX_DISPERSION_FACTOR * dispersion_us)
        })
    }
}

struct Sample {
    delivery: Delivery,
    /// The size at which the block would have used exactly the transfer budget.
    capacity_bytes: u64,
}

pub struct Capacity {
    timeouts: Timeouts,
    max_block_bytes: u64,
    /// The latest first.
    samples: VecDeque<Sample>,
    estimate_bytes: u64,
    /// The blocks since the last one that used half of the capacity.
    unloaded_count: usize,
    /// What this validator's own uplink has carried, if that is slower than the others'.
    own_bytes: u64,
}

impl Capacity {
    pub fn new(config: &Config) -> Self {
        Self {
            timeouts: Timeouts::new(config),
            max_block_bytes: config.parameters.max_block_bytes as u64,
            samples: VecDeque::new(),
            estimate_bytes: 0,
            unloaded_count: SAMPLE_COUNT,
            own_bytes: u64::MAX,
        }
    }

    /// The duration of a view with a full block: just under a slot, and more once votes alone are slow.
    fn get_target_us(&self, vote_round_us: u64) -> u64 {
        let Timeouts { block_interval_us, delay_us, body_us, .. } = self.timeouts;
        let slow_us = (4 * vote_round_us).saturating_sub(2 * delay_us);
        (block_interval_us.min(body_us) * 19 / 20).max(delay_us * 5 / 2).max(slow_us)
    }

    /// The size of a full block while the rate is unknown.
    fn get_initial_limit(&self) -> usize {
        (self.get_target_us(0) * INITIAL_BYTES_PER_MS / 1000) as usize
    }

    /// The size of a full block of any validator.
    pub fn get_limit(&self) -> usize {
        let min_bytes =
            if self.unloaded_count < SAMPLE_COUNT { MIN_BYTES } else { self.get_initial_limit() as u64 };
        self.estimate_bytes.max(min_bytes).min(self.max_block_bytes) as usize
    }

    /// The limit that full blocks would reach, if the latest ones have up to `body_bytes`. Blocks far below the limit
    /// understate the rate.
    pub fn predict_limit(&self, body_bytes: usize) -> usize {
        let limit = self.get_limit();
        let is_tested = body_bytes >= limit / 4 && self.estimate_bytes.max(MIN_BYTES) >= limit as u64;
        let untested_limit = 2 * limit.max(2 * self.get_initial_limit());
        if is_tested { limit } else { untested_limit.min(self.max_block_bytes as usize) }
    }

    /// The size of a full block of this validator.
    pub fn get_own_limit(&self) -> usize {
        self.own_bytes.max(MIN_BYTES).min(self.get_limit() as u64) as usize
    }

    pub fn record_delivery(&mut self, delivery: Delivery, vote_round_us: u64) {
        let Delivery { body_bytes, duration_us, .. } = delivery;
        self.unloaded_count = self.unloaded_count.saturating_add(1);
        if body_bytes < MIN_BYTES / 2 {
            return;
        }
        let target_us = self.get_target_us(vote_round_us);
        if delivery.is_own {
            // Only the comparison with the blocks of others tells a slow uplink from a delay.
            let usual_us =
                self.samples.iter().map(|sample| sample.delivery.duration_us).fold(target_us, u64::max);
            let scaled_bytes = body_bytes * usual_us / duration_us.max(1);
            self.own_bytes =
                if duration_us > usual_us { scaled_bytes } else { self.own_bytes.max(scaled_bytes) };
            return;
        }
        let delay_us = delivery.delay_us + vote_round_us;
        // The links also carry the parity, the copies beyond a quorum and the next transactions.
        let budget_us = (target_us - delay_us).min(target_us.max(self.timeouts.block_interval_us) / 2);
        let capacity_bytes = (body_bytes * budget_us / delivery.get_transfer_us(delay_us).max(1))
            .clamp(body_bytes / MAX_REDUCTION, body_bytes * MAX_GROWTH);
        if capacity_bytes < 2 * body_bytes {
            self.unloaded_count = 0;
        }
        // No error of measurement explains a larger difference, so those blocks were slow for another reason.
        self.samples.retain(|sample| sample.capacity_bytes * MAX_DISPERSION_FACTOR > capacity_bytes);
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(Sample { delivery, capacity_bytes });
        self.estimate_bytes = self.compute_mean_bytes().max(self.compute_proven_bytes());
    }

    /// The harmonic mean, which is that of the time for each byte. As in a least-squares fit, a block's weight is the
    /// square of its size, so a small one has little effect however late it is.
    fn compute_mean_bytes(&self) -> u64 {
        let (limit, mut total_weight, mut total_cost) = (self.get_limit() as u64, 0.0, 0.0);
        for Sample { delivery, capacity_bytes } in self.samples.iter().rev() {
            let weight = (delivery.body_bytes * delivery.body_bytes.min(limit)) as f64;
            total_weight = total_weight * WEIGHT_DECAY + weight;
            total_cost = total_cost * WEIGHT_DECAY + weight / *capacity_bytes as f64;
        }
        (total_weight / total_cost) as u64
    }

    /// The size that a recent block has shown to be far within the capacity. The slow blocks of faulty proposers
    /// cannot disprove that.
    fn compute_proven_bytes(&self) -> u64 {
        let proven = self.samples.iter().zip(1usize..).map(|(sample, age)| {
            (sample.capacity_bytes / MAX_REDUCTION).min(2 * sample.delivery.body_bytes)
                >> age.saturating_sub(RECENT_COUNT)
        });
        proven.max().unwrap_or(0)
    }
}
