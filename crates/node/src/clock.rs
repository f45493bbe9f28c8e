//! The time that the protocol is given.

use std::{
    cell::Cell,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use tiercert_api::SteadyInstant;
use tiercert_protocol::Time;

/// Bounds a sleep, so that a jump of the wall clock is noticed.
const MAX_SLEEP: Duration = Duration::from_secs(1);
/// Deadlines are rounded up to a multiple of this, so that near ones share a wake-up, and so that a slot's deadline
/// does not move with each reading of the two clocks.
const TIMER_RESOLUTION_US: u64 = 250;

/// One deadline on the protocol's clock, and on that of the kernel's timers.
#[derive(Clone, Copy)]
struct WakeTime {
    monotonic_us: u64,
    instant: Instant,
}

pub struct Clock {
    origin: SteadyInstant,
    /// Converting an unchanged deadline again would give another `Instant`, and cost a system call to move the timer.
    wake_time: Cell<Option<WakeTime>>,
    /// An injected fault, or the harness's correction of the host's clock.
    pub offset_us: i64,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: SteadyInstant::now(), wake_time: Cell::new(None), offset_us: 0 }
    }

    pub fn read(&self) -> Time {
        let wall_us = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        Time {
            monotonic_us: self.origin.elapsed().as_micros() as u64,
            wall_us: wall_us.saturating_add_signed(self.offset_us),
        }
    }

    pub fn get_instant(&self, monotonic_us: u64) -> SteadyInstant {
        self.origin + Duration::from_micros(monotonic_us)
    }

    /// Returns the instant until which to sleep for a deadline at `monotonic_us`.
    pub fn get_wake_instant(&self, monotonic_us: u64) -> Instant {
        let (now, timer_now) = (self.origin.elapsed(), Instant::now());
        if monotonic_us <= now.as_micros() as u64 {
            return timer_now;
        }
        let wake_us =
            monotonic_us.min((now + MAX_SLEEP).as_micros() as u64).next_multiple_of(TIMER_RESOLUTION_US);
        let pending =
            self.wake_time.get().filter(|time| time.monotonic_us == wake_us && time.instant > timer_now);
        let instant = pending.map_or(timer_now + (Duration::from_micros(wake_us) - now), |time| time.instant);
        self.wake_time.set(Some(WakeTime { monotonic_us: wake_us, instant }));
        instant
    }
}
