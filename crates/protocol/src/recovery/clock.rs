//! Bounds on the cluster's time, which show the error of this validator's wall clock.
//!
//! A peer reads its clock after the nonce of the request was issued. Its clock is therefore at most that reading
//! plus the monotonic time since then, however the messages were delayed, until it is set forward. The upper bound
//! is that of most signers of a survey, and at least f+1. A final block's slot is a lower bound, and a ping gives an estimate
//! between the two. Delays only move the bounds apart, so they cause no clock error. See `journal/readiness.md`.

use tiercert_types::Bitmap;

use crate::{
    config::Config,
    message::{AnswerGroup, Fact},
    time::{DRIFT_DIVISOR, Time},
};

/// Clocks that differ by less agree.
const TOLERANCE_US: i64 = 150_000;
/// A ping may be a lie, so it adds at most this to the error that a survey has shown.
const MAX_UNPROVEN_ERROR_US: i64 = 1_000_000;

/// A clock that showed `wall_us` at the monotonic time `at_us`.
#[derive(Clone, Copy)]
pub struct Reading {
    pub wall_us: u64,
    pub at_us: u64,
}

impl Reading {
    /// The most by which that clock is ahead of the wall clock of `now`.
    fn get_lead_us(self, now: Time) -> i64 {
        let elapsed_us = now.monotonic_us as i64 - self.at_us as i64;
        self.wall_us.min(1 << 62) as i64 + elapsed_us + elapsed_us / DRIFT_DIVISOR - now.get_age_us(0)
    }
}

pub struct ClusterClock {
    /// Without peers, the wall clock is the cluster's time.
    is_alone: bool,
    /// The lowest bound of any survey since `refuted_at_us`.
    survey: Option<Reading>,
    refuted_at_us: u64,
    ping: Option<Reading>,
    /// The slot of the latest preliminary block, at its delivery.
    slot: Option<Reading>,
}

impl ClusterClock {
    pub fn new(config: &Config) -> Self {
        Self { is_alone: config.validator_count == 1, survey: None, refuted_at_us: 0, ping: None, slot: None }
    }

    /// Whether `reading` would lower the bound of the surveys.
    pub fn is_improved_by(&self, reading: Reading, now: Time) -> bool {
        reading.at_us >= self.refuted_at_us
            && self.survey.is_none_or(|known| reading.get_lead_us(now) < known.get_lead_us(now))
    }

    /// Takes a reading that the clocks of f+1 peers did not exceed.
    pub fn record_survey(&mut self, reading: Reading, now: Time) {
        if self.is_improved_by(reading, now) {
            self.survey = Some(reading);
        }
    }

    /// Drops the bound if t of the `clocks` of a later survey exceed it. Proposers follow the bound, so no slot would
    /// show that those clocks were set forward. Fewer than t could not prepare a block of their time.
    pub fn check_quorum(
        &mut self,
        (clocks, issued_at_us): (&[AnswerGroup], u64),
        are_valid: impl Fn(&[AnswerGroup]) -> bool,
        config: &Config,
        now: Time,
    ) {
        // `clocks` ascend, and `TOLERANCE_US` covers their rounding.
        let is_within_bound = |group: &AnswerGroup| matches!(group.fact, Fact::Clock { wall_us } if self.is_plausible(wall_us, now));
        let later_groups = &clocks[clocks.partition_point(is_within_bound)..];
        let mut signers = Bitmap::new(config.validator_count);
        later_groups.iter().for_each(|group| signers.union_with(&group.aggregate.signers));
        if signers.count() >= config.threshold
            && self.survey.is_some_and(|known| known.at_us < issued_at_us)
            && are_valid(later_groups)
        {
            (self.survey, self.refuted_at_us) = (None, issued_at_us);
        }
    }

    /// Whether a clock can have shown `wall_us` before `now` without exceeding the bound of the surveys.
    fn is_plausible(&self, wall_us: u64, now: Time) -> bool {
        let min_lead_us = Reading { wall_us, at_us: now.monotonic_us }.get_lead_us(now);
        self.survey.is_none_or(|survey| min_lead_us <= survey.get_lead_us(now) + TOLERANCE_US)
    }

    /// Returns whether to use the response `wall_us` to a ping. One beyond the bound of the surveys is ignored, so
    /// that the next witness is asked. If `has_asked_many` of them in vain, that bound is dropped instead.
    pub fn check_ping(&mut self, wall_us: u64, has_asked_many: bool, now: Time) -> bool {
        if has_asked_many {
            self.check_survey(wall_us, now);
        }
        self.is_plausible(wall_us, now)
    }

    fn check_survey(&mut self, wall_us: u64, now: Time) {
        if !self.is_plausible(wall_us, now) {
            (self.survey, self.refuted_at_us) = (None, now.monotonic_us);
        }
    }

    pub fn record_ping(&mut self, reading: Reading) {
        self.ping = Some(reading);
    }

    /// A slot beyond the bound of the surveys shows that the clocks were set, so that bound is dropped.
    pub fn record_slot(&mut self, slot_time_ms: u64, now: Time) {
        let reading = Reading { wall_us: slot_time_ms.saturating_mul(1000), at_us: now.monotonic_us };
        if self.slot.is_none_or(|known| known.wall_us != reading.wall_us) {
            self.slot = Some(reading);
            self.check_survey(reading.wall_us, now);
        }
    }

    pub fn has_bound(&self) -> bool {
        self.is_alone || self.survey.is_some()
    }

    /// The time on the clock of the latest peer that responded, or else on the wall clock.
    pub fn get_peer_time_us(&self, now: Time) -> u64 {
        now.wall_us.saturating_add_signed(self.ping.map_or(0, |ping| ping.get_lead_us(now)))
    }

    /// The least by which the wall clock is behind the chain.
    pub fn get_min_lag_us(&self, now: Time) -> i64 {
        // The drift would turn a long stall into a lag.
        self.slot.map_or(i64::MIN, |slot| {
            slot.get_lead_us(now) - 2 * (now.monotonic_us - slot.at_us) as i64 / DRIFT_DIVISOR
        })
    }

    /// The most by which the wall clock is behind the cluster's time. It grows with the age of the best survey.
    pub fn get_max_lag_ms(&self, now: Time) -> u64 {
        self.survey.map_or(u64::MAX, |survey| (survey.get_lead_us(now).max(0) as u64).div_ceil(1000))
    }

    /// By how much the wall clock is ahead of the cluster's time. It is 0 unless the clock is outside the bounds.
    pub fn get_error_us(&self, now: Time) -> i64 {
        let ping_lead_us = self.ping.map(|ping| ping.get_lead_us(now));
        let min_lead_us = self.get_min_lag_us(now);
        let max_lead_us = self.survey.map_or(i64::MAX, |survey| survey.get_lead_us(now)).max(min_lead_us);
        if min_lead_us <= TOLERANCE_US && max_lead_us >= -TOLERANCE_US {
            return 0;
        }
        -ping_lead_us
            .unwrap_or(0)
            .max(max_lead_us.min(0) - MAX_UNPROVEN_ERROR_US)
            .clamp(min_lead_us, max_lead_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    fn build_time(monotonic_s: u64, wall_s: u64) -> Time {
        Time { monotonic_us: monotonic_s * SECOND, wall_us: wall_s * SECOND }
    }

    fn build_reading(monotonic_s: u64, wall_s: u64) -> Reading {
        Reading { at_us: monotonic_s * SECOND, wall_us: wall_s * SECOND }
    }

    fn build_clock() -> ClusterClock {
        let mut clock = ClusterClock::new(&Config::for_test(4));
        clock.record_survey(build_reading(0, 100), build_time(1, 101));
        clock
    }

    /// Proposers wait for their slot on the corrected clock. Before the first block, no slot bounds the error.
    #[test]
    fn faulty_ping_adds_at_most_1_s_to_the_error() {
        let mut clock = build_clock();
        clock.record_ping(build_reading(0, 0));
        assert_eq!(clock.get_error_us(build_time(0, 101)), 2_000_000);
    }

    /// No time daemon corrects the rate of the monotonic clock.
    #[test]
    fn oscillator_error_of_500_ppm_is_no_clock_error() {
        for monotonic_s in [9995, 10_005] {
            let mut clock = build_clock();
            clock.record_slot(100_000, build_time(0, 100));
            assert_eq!(clock.get_error_us(build_time(monotonic_s, 10_100)), 0, "monotonic_s {monotonic_s}");
        }
    }

    #[test]
    fn later_slot_refutes_the_bound_and_every_earlier_survey() {
        let mut clock = build_clock();
        let now = build_time(10, 110);
        clock.record_slot(110_000, now);
        assert_eq!((clock.has_bound(), clock.get_error_us(now)), (true, 0));
        clock.record_slot(118_000, now);
        clock.record_survey(build_reading(9, 109), now);
        assert_eq!((clock.has_bound(), clock.get_error_us(now)), (false, -8_000_000));
    }
}
