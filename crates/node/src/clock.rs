//! The time that the protocol is given.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tiercert_protocol::Time;

/// Bounds a sleep, so that a jump of the wall clock is noticed.
const MAX_SLEEP: Duration = Duration::from_secs(1);
/// Deadlines are rounded up to a multiple of this, so that near ones share a wake-up, and so that a slot's deadline
/// does not move with each reading of the two clocks.
const TIMER_RESOLUTION_US: u64 = 250;

pub struct Clock {
    origin: Instant,
    /// An injected fault, or the harness's correction of the host's clock.
    pub offset_us: i64,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), offset_us: 0 }
    }

    pub fn read(&self) -> Time {
        let wall_us = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        Time {
            monotonic_us: self.origin.elapsed().as_micros() as u64,
            wall_us: wall_us.saturating_add_signed(self.offset_us),
        }
    }

    pub fn get_instant(&self, monotonic_us: u64) -> Instant {
        self.origin + Duration::from_micros(monotonic_us)
    }

    /// Returns the instant until which to sleep for a deadline at `monotonic_us`.
    pub fn get_wake_instant(&self, monotonic_us: u64) -> Instant {
        let now = self.origin.elapsed();
        if monotonic_us <= now.as_micros() as u64 {
            return self.origin + now;
        }
        let wake_us = monotonic_us.min((now + MAX_SLEEP).as_micros() as u64);
        self.get_instant(wake_us.next_multiple_of(TIMER_RESOLUTION_US))
    }
}
