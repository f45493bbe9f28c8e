//! An upper bound on the cluster's time that does not depend on this validator's wall clock.
//!
//! A peer reads its clock after the nonce of the request was drawn. Its clock is therefore at most that reading
//! plus the monotonic time since the draw, however the messages were delayed. See `journal/readiness.md`.

use tiercert_types::ValidatorIndex;

use crate::{
    config::Config,
    time::{Time, Timers},
    timeouts::Timeouts,
};

/// The monotonic clock loses at most 1 us in this many: 100 ppm.
const DRIFT_DIVISOR: u64 = 10_000;
/// Between two measurements while the bound agrees with the wall clock. The validator's index adds up to as much
/// again, so that validators that started together do not measure together.
const REFRESH_INTERVAL_US: u64 = 900_000_000;

/// The monotonic time, advanced by the most that it can have lost.
fn add_max_drift(monotonic_us: u64) -> i64 {
    (monotonic_us + monotonic_us / DRIFT_DIVISOR) as i64
}

pub struct ClusterClock {
    /// The most by which each peer's clock is ahead of [`add_max_drift`].
    peer_offsets_us: Vec<Option<i64>>,
    /// More than f peers include one with a correct clock.
    witness_count: usize,
    /// The lowest offset that `witness_count` peers do not exceed.
    offset_us: Option<i64>,
    has_new_readings: bool,
    refresh_interval_us: u64,
    measured_at_us: u64,
    /// The measurements since the bound last agreed with the wall clock.
    attempt_count: u32,
}

impl ClusterClock {
    pub fn new(config: &Config) -> Self {
        let stagger_us = REFRESH_INTERVAL_US * u64::from(config.index.0) / config.validator_count as u64;
        Self {
            peer_offsets_us: vec![None; config.validator_count],
            witness_count: (config.get_fault_bound() + 1).min(config.threshold - 1),
            offset_us: None,
            has_new_readings: false,
            refresh_interval_us: REFRESH_INTERVAL_US + stagger_us,
            measured_at_us: 0,
            attempt_count: 0,
        }
    }

    /// Notes that the clock of `peer` showed `wall_us` between the monotonic times `asked_at_us` and `now_us`.
    pub fn record_reading(&mut self, peer: ValidatorIndex, wall_us: u64, (asked_at_us, now_us): (u64, u64)) {
        let get_offset_us = |monotonic_us| wall_us.min(1 << 62) as i64 - add_max_drift(monotonic_us);
        let (min_us, max_us) = (get_offset_us(now_us), get_offset_us(asked_at_us));
        // A slow answer does not loosen the bound, unless it shows that the peer's clock has stepped.
        let known_us = self.peer_offsets_us[peer].filter(|known_us| (min_us..max_us).contains(known_us));
        (self.peer_offsets_us[peer], self.has_new_readings) = (known_us.or(Some(max_us)), true);
    }

    /// Derives the bound from the readings so far.
    pub fn update_bound(&mut self) {
        if std::mem::take(&mut self.has_new_readings) {
            let mut offsets_us: Vec<_> = self.peer_offsets_us.iter().flatten().copied().collect();
            offsets_us.sort_unstable();
            self.offset_us = offsets_us.get(self.witness_count.saturating_sub(1)).copied();
        }
    }

    /// The most by which the cluster's time is ahead of the wall clock. `None` until enough peers have answered.
    pub fn get_lead_us(&self, now: Time) -> Option<i64> {
        if self.witness_count == 0 {
            return Some(0);
        }
        Some(self.offset_us? + add_max_drift(now.monotonic_us) - now.get_age_us(0))
    }

    pub fn finish_measurement(&mut self, now_us: u64) {
        (self.measured_at_us, self.attempt_count) = (now_us, self.attempt_count.saturating_add(1));
    }

    /// A bound that differs from the wall clock may come from slow answers, so it is measured again: with a
    /// backoff, or without one if it `is_urgent`.
    pub fn is_measurement_due(&mut self, is_urgent: bool, timeouts: &Timeouts, timers: &mut Timers) -> bool {
        let agrees = self.get_lead_us(timers.now).is_some_and(|us| us.unsigned_abs() <= timeouts.hedge_us);
        let interval_us = if agrees {
            self.attempt_count = 0;
            self.refresh_interval_us
        } else if is_urgent {
            timeouts.pull_us
        } else {
            (timeouts.pull_us << (2 * self.attempt_count.min(8))).min(self.refresh_interval_us)
        };
        self.witness_count > 0 && timers.poll(self.measured_at_us + interval_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    fn compute_lead_ms(clock: &mut ClusterClock, monotonic_s: u64, wall_s: u64) -> Option<i64> {
        clock.update_bound();
        let now = Time { monotonic_us: monotonic_s * SECOND, wall_us: wall_s * SECOND };
        Some(clock.get_lead_us(now)? / 1000)
    }

    #[test]
    fn f_peers_can_neither_lower_nor_raise_the_bound() {
        for faulty_wall_us in [0, u64::MAX] {
            let mut clock = ClusterClock::new(&Config::for_test(4));
            clock.record_reading(ValidatorIndex(1), faulty_wall_us, (0, 0));
            assert_eq!(compute_lead_ms(&mut clock, 0, 95), None);
            clock.record_reading(ValidatorIndex(2), 100 * SECOND, (0, 0));
            clock.record_reading(ValidatorIndex(3), 100 * SECOND, (0, 0));
            assert_eq!(compute_lead_ms(&mut clock, 0, 95), Some(5000));
        }
    }

    #[test]
    fn bound_grows_with_drift_and_steps_but_not_with_slow_answers() {
        let mut clock = ClusterClock::new(&Config::for_test(2));
        clock.record_reading(ValidatorIndex(1), 100 * SECOND, (0, 0));
        assert_eq!(compute_lead_ms(&mut clock, 1000, 1100), Some(100));
        clock.record_reading(ValidatorIndex(1), 1105 * SECOND, (1000 * SECOND, 1010 * SECOND));
        assert_eq!(compute_lead_ms(&mut clock, 1010, 1110), Some(101));
        clock.record_reading(ValidatorIndex(1), 1170 * SECOND, (1010 * SECOND, 1010 * SECOND));
        assert_eq!(compute_lead_ms(&mut clock, 1010, 1110), Some(60_000));
    }
}
