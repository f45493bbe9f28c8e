//! The congestion window of a lane. In each round trip it is scaled by the target time over the time that a quorum took
//! to acknowledge, as in FAST TCP.
//!
//! That bounds the queues in links, processors and disks at any rate, without an estimate of it.

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{ValidatorIndex, development::LaneStatistics};

use super::recent_delay::MAX_DELAY_US;
use crate::{
    message::{Acknowledgement, Sequence},
    overlay::context::Context,
    time::Timers,
    timeouts::FAILURE_US,
};

/// The first window of all lanes together. Links of 5 Mbit/s carry it within a second.
const INITIAL_BYTES: usize = 384 << 10;
/// What the windows of all lanes gain in each round trip. It evens out their rates.
const INCREASE_BYTES: usize = 30 << 10;
/// The queueing at which a limited lane's window is steady.
const TARGET_QUEUEING_US: u64 = 200_000;
/// A lane scales [`TARGET_QUEUEING_US`] by the square root of the mean load over its own, within these bounds.
const MIN_TARGET_FACTOR: f64 = 0.6;
const MAX_TARGET_FACTOR: f64 = 2.5;
/// After this much queueing an acknowledgement is late. Until then, the window doubles in each round trip.
const LATE_QUEUEING_US: u64 = 120_000;
/// A lane stays limited for this long after an acknowledgement was late, or the blocks fell behind.
pub const LIMITED_US: u64 = 1_000_000;

/// A region keeps up if a third of its validators have acknowledged a batch of this age.
const REGION_CHECK_US: u64 = 600_000;
/// A region that was inactive may have saturated links. It counts as lagging for a further `FAILURE_US`, which doubles
/// with each new inactivity up to this bound.
const MAX_SUSPICION_US: u64 = 64 * FAILURE_US;
/// An idle lane forgets half of what its links have carried in this time.
const PROVEN_HALF_LIFE_US: u64 = 30_000_000;

/// The window of a limited lane holds this many full batches, so that acknowledgements return while others are under way.
/// That of an unlimited lane holds `BATCH_COUNT - 1` larger ones.
const BATCH_COUNT: usize = 3;
/// A small window holds fewer, since on slow links and hosts the messages of a smaller batch cost more than its payload.
const MIN_BATCH_BYTES: usize = 32_000;

struct SentBatch {
    sequence: Sequence,
    body_bytes: usize,
    /// The window at that time, as far as it was in use.
    used_bytes: usize,
    in_flight_bytes: usize,
    sent_at_us: u64,
}

#[derive(Default)]
pub struct Window {
    window_bytes: usize,
    /// The batches that no quorum has acknowledged.
    in_flight: VecDeque<SentBatch>,
    acknowledgements: BTreeMap<ValidatorIndex, Acknowledgement>,
    /// The last batch that a quorum holds.
    pub quorum_tip: Sequence,
    /// Its round trip without queueing. That includes the repairs after failed relays, which no window shortens.
    base_us: Option<u64>,
    /// The target of this lane.
    queueing_us: u64,
    limited_until_us: u64,
    /// The most bytes in flight that a quorum has acknowledged since the lane was last limited.
    proven_bytes: usize,
    last_sequence: Sequence,
    /// The batch that the next check of the regions is for, with its monotonic sending time.
    checked_batch: Option<(Sequence, u64)>,
    /// The result of the last check of the regions.
    pub do_regions_keep_up: bool,
    /// For how long after its last inactivity a region counts as lagging, and the monotonic end of that.
    suspicion_us: u64,
    suspect_until_us: u64,
    released_at_us: Option<u64>,
    /// The round trip of the latest released batch.
    round_trip_us: u64,
}

/// The time from sending a batch to `acknowledgement` over idle links.
fn compute_base_us(acknowledgement: &Acknowledgement, context: &Context) -> u64 {
    let (own_region, region) =
        (context.config.region, context.config.topology.get_region(acknowledgement.validator));
    let delay_us = if region == own_region { 0 } else { context.delays.get_delay_us(own_region, region) };
    2 * delay_us.min(context.timeouts.delay_us) + MAX_DELAY_US.min(acknowledgement.repair_wait_us.into())
}

/// Whether `predicate` holds for a third of each region.
fn holds_in_each_region(predicate: impl Fn(ValidatorIndex) -> bool, context: &Context) -> bool {
    let mut regions = context.config.topology.regions.iter();
    regions.all(|members| 3 * members.iter().filter(|&&member| predicate(member)).count() >= members.len())
}

impl Window {
    pub fn fill_statistics(&self, statistics: &mut LaneStatistics, context: &Context) {
        statistics.is_limited = self.is_limited(context);
        (statistics.window_bytes, statistics.round_trip_us) = (self.window_bytes as u64, self.round_trip_us);
    }

    /// Starts a lane that has been idle at its part of the chain's rate. Unless it `is_limited`, since the links are slow or
    /// busy, it gets at least its part of `INITIAL_BYTES` and what remains of `proven_bytes`.
    /// Half of the `offered_bytes`, which proposers have just taken inline, is safe even then.
    pub fn restart_if_idle(
        &mut self,
        chain_bytes_per_second: u64,
        offered_bytes: usize,
        is_limited: bool,
        context: &Context,
    ) {
        let is_idle = self
            .released_at_us
            .is_none_or(|time_us| time_us + context.timeouts.inclusion_us <= context.now.monotonic_us);
        if !is_idle || !self.in_flight.is_empty() {
            return;
        }
        let rate_bytes =
            (chain_bytes_per_second * self.get_base_us(context).max(TARGET_QUEUEING_US) / 1_000_000) as usize;
        let lane_count = context.config.topology.region_count;
        let min_bytes = if is_limited {
            (offered_bytes / 2 * lane_count).clamp(INITIAL_BYTES / 4, INITIAL_BYTES)
        } else {
            INITIAL_BYTES
        };
        let idle_us = context.now.monotonic_us - self.released_at_us.unwrap_or(0);
        let proven_bytes = self.proven_bytes.unbounded_shr((idle_us / PROVEN_HALF_LIFE_US) as u32);
        self.window_bytes =
            (rate_bytes.max(min_bytes) / lane_count).max(if is_limited { 0 } else { proven_bytes });
        if is_limited {
            self.limit_lane(context);
        }
    }

    /// Lanes see different queues. So one that has lately sent less than the mean tolerates a longer one, as in Swift.
    pub fn set_target(&mut self, own_bytes: usize, mean_bytes: usize) {
        let factor = (mean_bytes.max(1) as f64 / own_bytes.max(1) as f64)
            .sqrt()
            .clamp(MIN_TARGET_FACTOR, MAX_TARGET_FACTOR);
        self.queueing_us = (TARGET_QUEUEING_US as f64 * factor) as u64;
    }

    pub fn get_full_batch_bytes(&self, context: &Context) -> usize {
        let max_count = BATCH_COUNT - usize::from(!self.is_limited(context));
        self.window_bytes / (self.window_bytes / MIN_BATCH_BYTES).clamp(1, max_count)
    }

    /// Nothing leaves behind a batch that is far overdue, since the links may have lost their capacity.
    pub fn has_room_for(&self, batch_bytes: usize, context: &Context) -> bool {
        let max_age_us = self.get_target_us(context) + TARGET_QUEUEING_US / 2;
        self.sum_in_flight_bytes() + batch_bytes <= self.window_bytes
            && self
                .get_oldest()
                .is_none_or(|(_, sent_at_us)| context.now.monotonic_us < sent_at_us + max_age_us)
    }

    fn sum_in_flight_bytes(&self) -> usize {
        self.in_flight.iter().map(|batch| batch.body_bytes).sum()
    }

    pub fn record_batch(&mut self, sequence: Sequence, body_bytes: usize, context: &Context) {
        self.last_sequence = sequence;
        self.check_regions(context);
        let in_flight_bytes = self.sum_in_flight_bytes() + body_bytes;
        let used_bytes = self.window_bytes.min(BATCH_COUNT * in_flight_bytes);
        self.in_flight.push_back(SentBatch {
            sequence,
            body_bytes,
            used_bytes,
            in_flight_bytes,
            sent_at_us: context.now.monotonic_us,
        });
    }

    fn check_regions(&mut self, context: &Context) {
        let now_us = context.now.monotonic_us;
        let (sequence, sent_at_us) = *self.checked_batch.get_or_insert((self.last_sequence, now_us));
        if sent_at_us + REGION_CHECK_US <= now_us {
            // One that catches up acknowledges batches too, but is not active.
            let roles = context.get_current_roles();
            if !holds_in_each_region(|member| roles.active.contains(member), context) {
                if self.suspect_until_us <= now_us {
                    self.suspicion_us = (2 * self.suspicion_us).clamp(FAILURE_US, MAX_SUSPICION_US);
                }
                self.suspect_until_us = now_us + self.suspicion_us;
            }
            self.do_regions_keep_up = self.suspect_until_us <= now_us
                && holds_in_each_region(|member| self.has_acknowledged(member, sequence), context);
            self.checked_batch = Some((self.last_sequence, now_us));
        }
    }

    /// The sequence and the monotonic sending time of the oldest batch in flight.
    pub fn get_oldest(&self) -> Option<(Sequence, u64)> {
        self.in_flight.front().map(|batch| (batch.sequence, batch.sent_at_us))
    }

    pub fn has_acknowledged(&self, validator: ValidatorIndex, sequence: Sequence) -> bool {
        self.acknowledgements.get(&validator).is_some_and(|held| held.id.sequence >= sequence)
    }

    /// Whether the batch of `sequence` has been sent.
    pub fn is_sent(&self, sequence: Sequence) -> bool {
        sequence <= self.last_sequence
    }

    pub fn insert_acknowledgement(&mut self, acknowledgement: Acknowledgement) {
        if !self.has_acknowledged(acknowledgement.validator, acknowledgement.id.sequence) {
            self.acknowledgements.insert(acknowledgement.validator, acknowledgement);
        }
    }

    /// Returns whether a quorum has acknowledged further batches.
    pub fn release_acknowledged(&mut self, context: &Context) -> bool {
        let previous_tip = self.quorum_tip;
        while let Some((sequence, _)) = self.get_oldest() {
            let holders = self.acknowledgements.values().filter(|held| held.id.sequence >= sequence);
            if holders.clone().count() < context.config.threshold {
                break;
            }
            let mut bases_us = Vec::from_iter(holders.map(|held| compute_base_us(held, context)));
            self.base_us = Some(*bases_us.select_nth_unstable(context.config.threshold - 1).1);
            self.release_through(sequence, context);
        }
        self.quorum_tip != previous_tip
    }

    /// On busy hosts each hop waits for a core, which no window shortens either.
    fn get_base_us(&self, context: &Context) -> u64 {
        self.base_us.unwrap_or(2 * context.timeouts.delay_us) + context.timeouts.get_host_delay_us()
    }

    fn get_target_us(&self, context: &Context) -> u64 {
        self.get_base_us(context) + self.queueing_us
    }

    fn get_late_us(&self, context: &Context) -> u64 {
        self.get_base_us(context) + LATE_QUEUEING_US
    }

    pub fn release_through(&mut self, sequence: Sequence, context: &Context) {
        let (now_us, lane_count) = (context.now.monotonic_us, context.config.topology.region_count);
        let target_us = self.get_target_us(context);
        while let Some(SentBatch { sequence, used_bytes, in_flight_bytes, sent_at_us, .. }) =
            self.in_flight.pop_front_if(|batch| batch.sequence <= sequence)
        {
            let round_trip_us = (now_us - sent_at_us).max(1);
            if round_trip_us > self.get_late_us(context) {
                self.limit_lane(context);
            }
            self.proven_bytes =
                if self.is_limited(context) { 0 } else { self.proven_bytes.max(in_flight_bytes) };
            let increase_bytes = INCREASE_BYTES / lane_count;
            let scaled_bytes = match self.is_limited(context) {
                true => (used_bytes as u64 * target_us / round_trip_us).min(2 * used_bytes as u64) as usize,
                false => used_bytes * 2,
            } + increase_bytes;
            // A batch that left into a nearly empty window shows nothing about a full one, unless it is late.
            self.window_bytes =
                if round_trip_us > target_us { scaled_bytes } else { scaled_bytes.max(self.window_bytes) };
            (self.quorum_tip, self.released_at_us, self.round_trip_us) =
                (sequence, Some(now_us), round_trip_us);
        }
    }

    /// The monotonic time from which the oldest batch is late.
    fn get_late_at_us(&self, context: &Context) -> Option<u64> {
        self.get_oldest().map(|(_, sent_at_us)| sent_at_us + self.get_late_us(context))
    }

    /// Causes a pass when the lane becomes limited.
    pub fn detect_queueing(&self, context: &Context, timers: &mut Timers) {
        if let Some(late_at_us) = self.get_late_at_us(context) {
            timers.poll(late_at_us);
        }
    }

    pub fn limit_lane(&mut self, context: &Context) {
        self.limited_until_us = context.get_deadline_us(LIMITED_US);
    }

    /// A late batch limits the lane, but beyond its acknowledgement only if no repair explains the delay. A full window is no
    /// such sign, since bursts fill it on idle links.
    pub fn is_limited(&self, context: &Context) -> bool {
        let now_us = context.now.monotonic_us;
        now_us < self.limited_until_us
            || self.get_late_at_us(context).is_some_and(|time_us| time_us <= now_us)
    }
}
