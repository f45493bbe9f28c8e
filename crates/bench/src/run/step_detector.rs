//! Finds steps of this host's wall clock, by comparing it with the monotonic clock. A slew changes both alike.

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
        Self { origin, difference_us: read_difference_us(origin), polled_at_us }
    }

    /// Records a step since the last poll, and returns its size in microseconds.
    pub fn poll(&mut self, context: &Context) -> Option<i64> {
        let (polled_at_us, difference_us) =
            (context.clock.get_unix_time_us(), read_difference_us(self.origin));
        let (time_us, step_us) = (self.polled_at_us - context.origin_us, difference_us - self.difference_us);
        (self.polled_at_us, self.difference_us) = (polled_at_us, difference_us);
        (step_us.abs() >= MIN_STEP_US).then(|| {
            context.recorder.record(Event::ClockStep { time_us, step_us });
            step_us
        })
    }
}
