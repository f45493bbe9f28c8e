//! The time that the driver supplies, and the deadline that it gets back.

/// The monotonic clock gains or loses at most 1 us in this many: 500 ppm, the largest oscillator error that NTP corrects.
pub const DRIFT_DIVISOR: i64 = 2000;

/// Timers follow `monotonic_us`, which must not be slewed or stop during a suspend.
/// Only slots follow `wall_us`, which may be wrong and may jump.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    pub monotonic_us: u64,
    /// Microseconds since the Unix epoch.
    pub wall_us: u64,
}

impl Time {
    /// How long ago the wall clock showed `time_ms`. Negative for a future time.
    pub fn get_age_us(self, time_ms: u64) -> i64 {
        let to_signed = |time_us: u64| time_us.min(1 << 62) as i64;
        to_signed(self.wall_us) - to_signed(time_ms.saturating_mul(1000))
    }

    /// How far the wall clock has jumped, in either direction, since `earlier`.
    pub fn get_jump_us(self, earlier: Self) -> u64 {
        let elapsed_us = self.monotonic_us.saturating_sub(earlier.monotonic_us);
        self.wall_us.abs_diff(earlier.wall_us.saturating_add(elapsed_us))
    }

    /// The most by which the wall clock is behind a chain that had not reached `slot_time_ms` at the monotonic `fresh_at_us`.
    pub fn compute_max_lag_ms(self, slot_time_ms: u64, fresh_at_us: u64) -> u64 {
        let elapsed_us = self.monotonic_us.saturating_sub(fresh_at_us);
        elapsed_us.saturating_add_signed(-self.get_age_us(slot_time_ms)).div_ceil(1000)
    }

    /// The monotonic time at which the wall clock shows `time_ms`, or 0 if that is earlier.
    pub fn to_monotonic_us(self, time_ms: u64) -> u64 {
        self.monotonic_us.saturating_add_signed(-self.get_age_us(time_ms))
    }
}

/// Collects the earliest deadline of one pass over the parts.
pub struct Timers {
    pub now: Time,
    deadline_us: u64,
}

impl Timers {
    pub fn new(now: Time) -> Self {
        Self { now, deadline_us: u64::MAX }
    }

    pub fn get_deadline_us(&self) -> u64 {
        self.deadline_us
    }

    /// Requests another pass at `deadline_us`.
    pub fn wake_at(&mut self, deadline_us: u64) {
        self.deadline_us = self.deadline_us.min(deadline_us);
    }

    /// Like `Future::poll`: returns whether `deadline_us` has passed, and otherwise requests a pass at that time.
    pub fn poll(&mut self, deadline_us: u64) -> bool {
        let has_passed = deadline_us <= self.now.monotonic_us;
        if !has_passed {
            self.wake_at(deadline_us);
        }
        has_passed
    }

    /// Requests a pass `delay_us` from now, and returns that time.
    pub fn start(&mut self, delay_us: u64) -> u64 {
        let deadline_us = self.now.monotonic_us + delay_us;
        self.wake_at(deadline_us);
        deadline_us
    }
}
