//! Finds steps of this host's wall clock, by comparing it with the monotonic clock. A slew changes both alike.
//! It also finds steps of the correction to host 0.

use std::time::{Duration, Instant, SystemTime};

use super::context::Context;
use crate::{coordination::Clock, history::Event};

/// Well below the tolerance of the check for a block that is final before its slot.
const MIN_STEP_US: i64 = 10_000;
/// A longer reading of both clocks was preempted, and is repeated.
const MAX_READING_DURATION: Duration = Duration::from_millis(1);

pub(super) struct StepDetector {
    origin: Instant,
    /// The wall clock minus the monotonic time since `origin`, at the last poll.
    difference_us: i64,
    /// The corrected Unix time before that poll.
    polled_at_us: i64,
    correction: Correction,
}

/// The correction to host 0 after the corrected Unix time `time_us`. Without a sample, it is exactly 0.
#[derive(Clone, Copy)]
struct Correction {
    time_us: i64,
    offset_us: i64,
    max_error_us: i64,
    has_initial_samples: bool,
}

impl Correction {
    fn read_from(clock: &Clock) -> Self {
        let (time_us, has_initial_samples) = (clock.get_unix_time_us(), clock.has_initial_samples());
        let (offset_us, max_error_us) =
            clock.get_sample().map_or((0, 0), |sample| (sample.offset_us, sample.round_trip_us / 2));
        Self { time_us, offset_us, max_error_us, has_initial_samples }
    }

    /// Returns `(time_us, step_us)` if `next` differs by more than both errors. The first samples are compared with the
    /// reading at the launch, since all times before them were as wrong.
    fn detect_step(&mut self, next: Self) -> Option<(i64, i64)> {
        let step_us = next.offset_us.saturating_sub(self.offset_us);
        let is_step = step_us.saturating_abs() - self.max_error_us - next.max_error_us >= MIN_STEP_US;
        let step = is_step.then_some((self.time_us, step_us));
        if is_step || next.has_initial_samples {
            *self = next;
        }
        step
    }
}

fn read_difference_us(origin: Instant) -> i64 {
    loop {
        let (time, wall_time) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        if time.elapsed() <= MAX_READING_DURATION {
            return wall_time.as_micros() as i64 - (time - origin).as_micros() as i64;
        }
    }
}

impl StepDetector {
    pub fn new(clock: &Clock) -> Self {
        let (origin, polled_at_us) = (Instant::now(), clock.get_unix_time_us());
        Self {
            origin,
            difference_us: read_difference_us(origin),
            polled_at_us,
            correction: Correction::read_from(clock),
        }
    }

    /// Records a step since the last poll, and returns its size in microseconds.
    pub fn poll(&mut self, context: &Context) -> Option<i64> {
        let (polled_at_us, difference_us) =
            (context.clock.get_unix_time_us(), read_difference_us(self.origin));
        let local_step = Some((self.polled_at_us, difference_us - self.difference_us))
            .filter(|(_, step_us)| step_us.abs() >= MIN_STEP_US);
        (self.polled_at_us, self.difference_us) = (polled_at_us, difference_us);
        let (time_us, step_us) =
            local_step.or_else(|| self.correction.detect_step(Correction::read_from(&context.clock)))?;
        context.recorder.record(Event::ClockStep { time_us: time_us - context.origin_us, step_us });
        Some(step_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading is `(offset_us, max_error_us, has_initial_samples)`, and its index is its time.
    fn list_steps(readings: &[(i64, i64, bool)]) -> Vec<(i64, i64)> {
        let mut corrections =
            readings.iter().zip(0..).map(|(&(offset_us, max_error_us, has_initial_samples), time_us)| {
                Correction { time_us, offset_us, max_error_us, has_initial_samples }
            });
        let mut correction = corrections.next().unwrap();
        corrections.filter_map(|next| correction.detect_step(next)).collect()
    }

    #[test]
    fn change_of_the_correction_is_a_step_only_beyond_its_errors() {
        let readings =
            [(900_000, 40_000, true), (930_000, 100, true), (-70_000, 100, true), (-70_000, 100, true)];
        assert_eq!(list_steps(&readings), [(1, -1_000_000)]);
    }

    #[test]
    fn late_correction_is_a_step_at_the_launch_even_after_an_inexact_first_sample() {
        for (offset_us, expected_steps) in [(150_000, &[(0, 150_000)][..]), (2000, &[])] {
            let readings = [(0, 0, false), (0, 0, false), (80_000, 90_000, false), (offset_us, 100, true)];
            assert_eq!(list_steps(&readings), expected_steps);
        }
    }
}
