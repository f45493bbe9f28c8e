//! Estimates the largest block that the network delivers within a view.
//!
//! The model is `duration = delay + body_bytes / rate`. The delay is that from the proposer and of a round of votes,
//! and each block yields a sample of the rate. The estimate affects only what this validator proposes, forwards and
//! admits.

use std::collections::VecDeque;

use super::{
    disk_rate::DiskRate,
    feedback::{compute_next_limit, scale_block},
};
use crate::{config::Config, time::scale_value, timeouts::Timeouts};

/// The least limit. A block below half of it is no sample, since its headers outweigh its body.
const MIN_BYTES: u64 = 8 << 10;
/// The rate that is assumed while no block has measured it. Links of 10 Mbit/s reach it.
const INITIAL_BYTES_PER_MS: u64 = 216;
/// A sample is extrapolated to at most this multiple of its block's size, and at least this fraction.
const MAX_GROWTH: u64 = 16;
const MAX_REDUCTION: u64 = 4;
/// Divides the limit while a stalled block may still fill the links.
const STALL_DIVISOR: usize = 16;
/// The transfer to a quorum takes at most this multiple of the dispersion at one validator. The rest of a duration is
/// delay, whatever its cause: a late proposer, a wrong clock, or a slow disk or processor.
const MAX_DISPERSION_FACTOR: u64 = 8;
/// A sample exceeds this percentage of its block's size only as if the transfer took the next one of the steady dispersion.
const MAX_UNCONFIRMED_GROWTH_PERCENT: u64 = 150;
const STEADY_TRANSFER_PERCENT: u64 = 170;
/// The link limit of a fast link, in multiples of the initial limit. On a slower one, blocks have too few stripes for a
/// precise steady dispersion.
const FAST_LINK_FACTOR: u64 = 12;
/// The part of a slot that the transfer of a full block may take.
const TRANSFER_PERCENT: u64 = 60;
/// The part of a view that the sync of a full block may take.
const SYNC_PERCENT: u64 = 40;
/// A measured transfer includes sealing, hashing and storing the body, at about this rate. The links are then idle.
const PROCESSED_BYTES_PER_US: u64 = 100;
/// What this many of the latest blocks prove counts in full, and then halves with each block.
const RECENT_COUNT: usize = 3;
/// Each sample multiplies the weights of the earlier ones by this.
const WEIGHT_DECAY: f64 = 0.7;
const SAMPLE_COUNT: usize = 12;
const LINK_LIMIT_COUNT: usize = 9;
const OWN_LIMIT_BLOCK_COUNT: usize = 256;
/// A timely block of this validator raises `own_limit` to at most this multiple of its size.
const MAX_OWN_GROWTH: u64 = 4;

/// How one block reached this validator.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub body_bytes: u64,
    /// From the time at which it was due, until it was complete and its view had ended.
    pub duration_us: u64,
    /// The time that the body took at the spacing of its stripes, if it came in several.
    pub dispersion_us: Option<u64>,
    /// The same without the longest gap.
    pub steady_dispersion_us: Option<u64>,
    /// The one-way delay from its proposer, at most `max_delay_ms`.
    pub delay_us: u64,
    /// Likewise from the farthest region of the nearest quorum.
    pub quorum_delay_us: u64,
    pub is_own: bool,
    pub is_skipped: bool,
    /// Whether one of the views just before it has stalled.
    pub follows_stall: bool,
}

impl Delivery {
    /// The size at which the view would have taken `target_us`, or the transfer `max_transfer_us`. The dispersion
    /// alone raises it to at most `max_inferred_bytes`.
    fn compute_capacity_bytes(
        &self,
        vote_round_us: u64,
        (target_us, max_transfer_us): (u64, u64),
        max_inferred_bytes: u64,
    ) -> u64 {
        // The block of a near proposer must still reach a quorum. Short rounds of votes show that this is compact.
        let round_trip_us = self.quorum_delay_us + self.quorum_delay_us.min(2 * vote_round_us);
        let delay_us = (self.delay_us + vote_round_us).max(round_trip_us);
        let scale_body = |transfer_us: u64| {
            (self.body_bytes * (target_us - delay_us).min(max_transfer_us) / transfer_us.max(1))
                .clamp(self.body_bytes / MAX_REDUCTION, self.body_bytes * MAX_GROWTH)
        };
        let excess_us = self.duration_us.saturating_sub(delay_us);
        let Some(dispersion_us) = self.dispersion_us else { return scale_body(excess_us) };
        // The excess of a small block is within the error of `delay_us`.
        let max_bytes = scale_body(self.steady_dispersion_us.unwrap_or(0) * STEADY_TRANSFER_PERCENT / 100)
            .max(self.body_bytes * MAX_UNCONFIRMED_GROWTH_PERCENT / 100);
        // Only half of the dispersion is measured.
        scale_body(excess_us.max((dispersion_us / 2).min(self.duration_us)))
            .min(max_bytes)
            .max(scale_body(MAX_DISPERSION_FACTOR * dispersion_us).min(max_inferred_bytes))
    }
}

#[derive(Clone)]
struct Sample {
    delivery: Delivery,
    /// The size at which the block would have been just in time.
    capacity_bytes: u64,
}

impl Sample {
    /// Whether the block was large enough to show a bound of the capacity.
    fn is_bounded(&self) -> bool {
        self.capacity_bytes < self.delivery.body_bytes * MAX_GROWTH
    }
}

/// Just under a slot, and under the timeout of a body.
fn get_max_view_us(timeouts: &Timeouts) -> u64 {
    let Timeouts { block_interval_us, delay_us, body_us, .. } = *timeouts;
    (block_interval_us * 19 / 20).min(body_us * 4 / 5).max(delay_us * 5 / 2)
}

/// The duration of a view with a full block, which grows once votes alone are slow. Readiness expires
/// [`Timeouts::get_vote_age_us`] after the slot, and must outlast a block of twice the capacity.
fn get_target_us(timeouts: &Timeouts, vote_round_us: u64) -> u64 {
    let slow_us = (4 * vote_round_us).saturating_sub(2 * timeouts.delay_us);
    get_max_view_us(timeouts).min(timeouts.get_vote_age_us() / 2).max(slow_us)
}

/// The least of `values` that has the fraction `numerator / denominator` of them before it.
fn find_quantile(values: impl Iterator<Item = u64>, (numerator, denominator): (usize, usize)) -> Option<u64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() * numerator / denominator).copied()
}

pub struct Capacity {
    /// Whether feedback sets `estimate_bytes`.
    uses_feedback: bool,
    timeouts: Timeouts,
    /// The size of a full block while the rate is unknown.
    initial_bytes: u64,
    max_block_bytes: u64,
    /// The latest first.
    samples: VecDeque<Sample>,
    /// For each of the latest blocks, the size whose steady dispersion is a third of a view.
    link_limits: VecDeque<u64>,
    estimate_bytes: u64,
    /// The limit whatever the estimate is. It starts at the initial one, and falls only while most views are late,
    /// because the samples of small blocks are imprecise.
    min_bytes: u64,
    /// What this validator's own uplink has carried, if that is slower than the others', and for how many more
    /// blocks that applies.
    own_limit: (u64, usize),
    pub disk_rate: DiskRate,
}

impl Capacity {
    pub fn new(config: &Config) -> Self {
        let timeouts = Timeouts::new(config);
        let initial_bytes = get_max_view_us(&timeouts) * INITIAL_BYTES_PER_MS / 1000;
        Self {
            uses_feedback: false,
            timeouts,
            initial_bytes,
            max_block_bytes: config.parameters.max_block_bytes as u64,
            samples: VecDeque::new(),
            link_limits: VecDeque::new(),
            estimate_bytes: 0,
            min_bytes: initial_bytes,
            own_limit: (0, 0),
            disk_rate: DiskRate::default(),
        }
    }

    /// Takes over the measurements of the `previous` epoch, whose links mostly stay.
    pub fn continue_from(&mut self, previous: &Self) {
        if self.uses_feedback == previous.uses_feedback {
            (self.samples, self.link_limits) = (previous.samples.clone(), previous.link_limits.clone());
            self.estimate_bytes = previous.estimate_bytes.min(self.max_block_bytes);
            (self.min_bytes, self.own_limit) =
                (previous.min_bytes.min(self.initial_bytes), previous.own_limit);
        }
    }

    /// The size of a full block of any validator.
    pub fn get_limit(&self) -> usize {
        self.estimate_bytes.max(self.min_bytes).min(self.get_max_bytes()) as usize
    }

    /// The largest block that the genesis and this validator's disk allow.
    fn get_max_bytes(&self) -> u64 {
        let sync_ms = get_target_us(&self.timeouts, 0) / 1000 * SYNC_PERCENT / 100;
        let disk_bytes = self
            .disk_rate
            .get_bytes_per_ms()
            .filter(|_| !self.uses_feedback)
            .map_or(u64::MAX, |rate| rate * sync_ms);
        disk_bytes.max(self.get_min_region_limit() as u64).min(self.max_block_bytes)
    }

    /// The limit after the next block. It is higher while the latest one was far within the capacity.
    pub fn predict_next_limit(&self) -> usize {
        let is_rising = self
            .samples
            .front()
            .is_none_or(|sample| 4 * sample.capacity_bytes >= 7 * sample.delivery.body_bytes);
        let is_full = self
            .samples
            .front()
            .is_none_or(|sample| 3 * sample.delivery.body_bytes >= self.get_limit() as u64);
        (self.get_limit() * if is_rising && is_full { 3 } else { 2 } / 2).min(self.get_max_bytes() as usize)
    }

    /// The limit that full blocks would reach. Blocks far below the limit understate the rate, if they show no bound.
    pub fn predict_limit(&self) -> usize {
        let limit = self.get_limit() as u64;
        let tested_bytes = (limit / 4).max(limit.min(self.min_bytes) / 2);
        let is_tested =
            self.samples.iter().take(RECENT_COUNT).any(|sample| sample.delivery.body_bytes >= tested_bytes);
        let growth = if self.samples.front().is_some_and(Sample::is_bounded) { 1 } else { 2 };
        (if is_tested { limit } else { (growth * limit).max(4 * self.get_assumed_bytes()) })
            .min(self.get_max_bytes()) as usize
    }

    /// Likewise for a burst at many validators, where an overestimate costs more. It exceeds the limit only if the
    /// latest blocks were too small to show any bound.
    pub fn predict_shared_limit(&self) -> usize {
        let bounded_count =
            self.samples.iter().take(RECENT_COUNT).filter(|sample| sample.is_bounded()).count();
        if bounded_count == RECENT_COUNT { self.get_limit() } else { self.predict_limit() }
    }

    /// The initial limit, or down to half of it if most of many blocks have shown less. On a slow link, single small
    /// blocks overstate the rate severalfold.
    fn get_assumed_bytes(&self) -> u64 {
        let capacities = self.samples.iter().map(|sample| sample.capacity_bytes);
        let median_bytes =
            find_quantile(capacities, (1, 2)).filter(|_| self.samples.len() >= SAMPLE_COUNT / 2);
        median_bytes.unwrap_or(u64::MAX).clamp(self.initial_bytes / 2, self.initial_bytes)
    }

    /// The size of a full block while a stalled one is not final.
    pub fn get_stall_limit(&self) -> usize {
        (self.get_limit() / STALL_DIVISOR).max(self.initial_bytes as usize / 4)
    }

    /// The size of a full block of this validator.
    pub fn get_own_limit(&self) -> usize {
        self.get_limit().min(if self.own_limit.1 > 0 { self.own_limit.0 as usize } else { usize::MAX })
    }

    /// The largest blocks with which this validator's link keeps up. Two thirds of the latest blocks must show it, so that
    /// faulty proposers cannot.
    pub fn get_link_limit(&self) -> Option<usize> {
        find_quantile(self.link_limits.iter().copied(), (2, 3)).map(|limit| limit as usize)
    }

    /// The capacity that the steady dispersion of two thirds of the latest blocks shows. Late relays add the same gap to a
    /// block of any size, which its duration and its plain dispersion take for a transfer.
    ///
    /// It applies only to a `delivery` that was nearly in time, since stripes that a policer passes are not dispersed either.
    fn infer_link_bytes(&self, delivery: &Delivery, target_us: u64) -> u64 {
        let is_applicable = self.link_limits.len() >= RECENT_COUNT
            && !delivery.is_skipped
            && 5 * delivery.duration_us <= 8 * target_us;
        let link_bytes = find_quantile(self.link_limits.iter().copied(), (1, 3))
            .filter(|&bytes| is_applicable && bytes >= FAST_LINK_FACTOR * self.initial_bytes);
        // The links of the quorum may be slower than this validator's.
        (link_bytes.unwrap_or(0) / 2).min(4 * delivery.body_bytes)
    }

    /// No region lowers the limit further, which bounds the effect of false reports.
    pub fn get_min_region_limit(&self) -> usize {
        self.initial_bytes as usize * 4 / 3
    }

    pub fn record_delivery(&mut self, delivery: Delivery, vote_round_us: u64) {
        let body_bytes = delivery.body_bytes;
        self.own_limit.1 = self.own_limit.1.saturating_sub(1);
        let raised_bytes = (2 * self.min_bytes).min(self.get_assumed_bytes());
        if body_bytes < MIN_BYTES / 2 {
            self.min_bytes = raised_bytes;
            return;
        }
        let target_us = get_target_us(&self.timeouts, vote_round_us);
        if self.uses_feedback {
            let capacity_bytes = scale_block(body_bytes, delivery.duration_us, target_us);
            self.estimate_bytes = compute_next_limit(self.get_limit() as u64, body_bytes, capacity_bytes);
            self.min_bytes = MIN_BYTES;
            self.samples.truncate(SAMPLE_COUNT - 1);
            return self.samples.push_front(Sample { delivery, capacity_bytes });
        }
        if delivery.is_own {
            return self.record_own_block(delivery, target_us, vote_round_us);
        }
        // The links also carry the parity, the copies beyond a quorum and the next transactions.
        let max_transfer_us = target_us.max(self.timeouts.block_interval_us) * TRANSFER_PERCENT / 100
            + body_bytes / PROCESSED_BYTES_PER_US;
        if let Some(dispersion_us) = delivery.steady_dispersion_us {
            self.link_limits.truncate(LINK_LIMIT_COUNT - 1);
            self.link_limits
                .push_front(body_bytes * (get_target_us(&self.timeouts, 0) / 3) / dispersion_us.max(1));
        }
        // A process that was stalled reads all stripes at once, so one short dispersion is no proof.
        let is_confirmed = self.samples.iter().take(2).any(|sample| {
            sample
                .delivery
                .dispersion_us
                .is_some_and(|dispersion_us| 2 * MAX_DISPERSION_FACTOR * dispersion_us < max_transfer_us)
        });
        let max_inferred_bytes =
            if is_confirmed { u64::MAX } else { 2 * body_bytes.max(self.get_limit() as u64) };
        let capacity_bytes = delivery
            .compute_capacity_bytes(vote_round_us, (target_us, max_transfer_us), max_inferred_bytes)
            .max(self.infer_link_bytes(&delivery, target_us));
        if capacity_bytes >= 2 * body_bytes {
            self.min_bytes = raised_bytes;
        } else if delivery.duration_us > target_us {
            // A nearly full block whose stripes alone took longer is precise enough.
            let is_disproved = 2 * body_bytes >= self.min_bytes && delivery.dispersion_us > Some(target_us);
            self.min_bytes = (self.min_bytes * if is_disproved { 1 } else { 2 } / 3).max(MIN_BYTES);
        }
        // A late block of another proposer confirms that the links have changed since the earlier samples.
        if delivery.follows_stall && capacity_bytes < body_bytes {
            self.samples.clear();
        }
        // No error of measurement explains a larger difference, so those blocks were slow for another reason.
        self.samples.retain(|sample| sample.capacity_bytes * MAX_DISPERSION_FACTOR > capacity_bytes);
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(Sample { delivery, capacity_bytes });
        self.estimate_bytes = self.compute_mean_bytes().max(self.compute_proven_bytes());
    }

    /// Only the comparison with the blocks of others tells a slow uplink from a delay.
    fn record_own_block(
        &mut self,
        Delivery { body_bytes, duration_us, is_skipped, .. }: Delivery,
        target_us: u64,
        vote_round_us: u64,
    ) {
        // An outage of the quorum prolongs a view too, so each timely block raises the limit to the size that it shows.
        if !is_skipped && duration_us < target_us {
            let delay_us = vote_round_us.min(duration_us);
            let shown_bytes = scale_value(body_bytes, target_us - delay_us, duration_us - delay_us);
            let raised_bytes = shown_bytes.unwrap_or(u64::MAX).min(body_bytes * MAX_OWN_GROWTH);
            self.own_limit.0 = self.own_limit.0.max(raised_bytes);
        }
        let usual_us =
            self.samples.iter().map(|sample| sample.delivery.duration_us).fold(target_us, u64::max);
        let is_usual =
            self.samples.iter().take(RECENT_COUNT).all(|sample| sample.delivery.duration_us > target_us);
        let scaled_bytes = if is_skipped && !is_usual {
            body_bytes / MAX_REDUCTION
        } else {
            scale_value(body_bytes, usual_us, duration_us).unwrap_or(body_bytes)
        };
        if scaled_bytes < body_bytes * 3 / 4 {
            self.own_limit = (scaled_bytes.max(MIN_BYTES), OWN_LIMIT_BLOCK_COUNT);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    const VOTE_ROUND_US: u64 = 100_000;

    fn build_delivery(body_bytes: u64, transfer_us: u64, lateness_us: u64) -> Delivery {
        let delay_us = 100_000;
        Delivery {
            body_bytes,
            duration_us: delay_us + transfer_us + VOTE_ROUND_US + lateness_us,
            dispersion_us: Some(transfer_us / 2),
            steady_dispersion_us: None,
            delay_us,
            quorum_delay_us: delay_us,
            is_own: false,
            is_skipped: false,
            follows_stall: false,
        }
    }

    fn deliver_block(
        capacity: &mut Capacity,
        body_bytes: usize,
        bytes_per_us: u64,
        lateness_us: u64,
    ) -> usize {
        let body_bytes = body_bytes as u64;
        capacity.record_delivery(
            build_delivery(body_bytes, body_bytes / bytes_per_us, lateness_us),
            VOTE_ROUND_US,
        );
        capacity.get_limit()
    }

    fn deliver_full_blocks(
        capacity: &mut Capacity,
        count: usize,
        bytes_per_us: u64,
        lateness_us: u64,
    ) -> usize {
        (0..count)
            .fold(capacity.get_limit(), |limit, _| deliver_block(capacity, limit, bytes_per_us, lateness_us))
    }

    #[test]
    fn limit_follows_the_rate_in_both_directions() {
        let mut capacity = Capacity::new(&Config::for_test(4));
        for bytes_per_us in [10, 1, 4] {
            let (limit, expected) =
                (deliver_full_blocks(&mut capacity, 14, bytes_per_us, 0), 275_000 * bytes_per_us);
            assert!(expected.abs_diff(limit as u64) < expected / 20, "{limit} at {bytes_per_us} bytes/us");
        }
    }

    /// Returns the own limit after an outage and four full blocks on an uplink of `bytes_per_ms`.
    fn compute_own_limit_after_outage(bytes_per_ms: u64) -> usize {
        let mut capacity = Capacity::new(&Config::for_test(4));
        deliver_full_blocks(&mut capacity, 14, 10, 0);
        let outage = Delivery { is_own: true, ..build_delivery(50_000, 0, 5_000_000) };
        capacity.record_delivery(outage, VOTE_ROUND_US);
        assert_eq!(capacity.get_own_limit() as u64, MIN_BYTES);
        for _ in 0..4 {
            let body_bytes = capacity.get_own_limit() as u64;
            let duration_us = VOTE_ROUND_US + body_bytes * 1000 / bytes_per_ms;
            capacity.record_delivery(Delivery { body_bytes, duration_us, ..outage }, VOTE_ROUND_US);
        }
        capacity.get_own_limit()
    }

    #[test]
    fn timely_blocks_raise_the_own_limit_only_to_what_the_uplink_carries() {
        assert!((37_000..=37_500).contains(&compute_own_limit_after_outage(100)));
        assert!(compute_own_limit_after_outage(100_000) > 2_000_000);
    }

    #[test]
    fn lateness_without_dispersion_does_not_lower_the_limit() {
        let mut capacity = Capacity::new(&Config::for_test(4));
        assert!(deliver_full_blocks(&mut capacity, 10, 100, 2_000_000) > 6_000_000);
    }

    #[test]
    fn stripes_that_a_stalled_process_reads_at_once_do_not_multiply_the_limit() {
        let mut capacity = Capacity::new(&Config::for_test(4));
        let limit = deliver_full_blocks(&mut capacity, 14, 1, 0);
        assert!(deliver_block(&mut capacity, limit, 1000, 500_000) < limit * 5 / 4);
    }

    #[test]
    fn one_quick_block_does_not_restore_the_initial_limit_on_a_slow_link() {
        let mut capacity = Capacity::new(&Config::for_test(4));
        for _ in 0..SAMPLE_COUNT {
            capacity.record_delivery(build_delivery(20_000, 120_000, 0), VOTE_ROUND_US);
        }
        capacity.record_delivery(build_delivery(20_000, 40_000, 0), VOTE_ROUND_US);
        capacity.record_delivery(build_delivery(20_000, 120_000, 0), VOTE_ROUND_US);
        assert!(capacity.get_limit() < 60_000, "{}", capacity.get_limit());
    }

    #[test]
    fn gaps_of_late_relays_do_not_hold_down_the_limit() {
        let mut capacity = Capacity::new(&Config::for_test(4));
        for _ in 0..30 {
            let body_bytes = capacity.get_limit() as u64;
            let steady_dispersion_us = Some(body_bytes / 50);
            let delivery = Delivery { steady_dispersion_us, ..build_delivery(body_bytes, 300_000, 0) };
            capacity.record_delivery(delivery, VOTE_ROUND_US);
        }
        assert!(capacity.get_limit() > 1_300_000, "{}", capacity.get_limit());
    }

    #[test]
    fn small_slow_blocks_leave_the_limit_above_what_was_just_delivered() {
        let mut capacity = Capacity::new(&Config::for_test(4));
        deliver_block(&mut capacity, 1_300_000, 50, 0);
        assert!((0..6).all(|_| deliver_block(&mut capacity, 33_000, 1, 700_000) > 1_300_000));
    }
}
