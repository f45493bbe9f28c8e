//! The monotonic clock on which the bounds of P5 are measured. See `journal/bug-slewed-clock-prolongs-readiness.md`.
//!
//! `std::time::Instant` reads `CLOCK_MONOTONIC`, which a time daemon slews by up to 10%, and which stops during a suspend.
//! No single clock of Linux avoids both, so this one adds the suspended time to `CLOCK_MONOTONIC_RAW`.

use std::{
    ops::Add,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use nix::{sys::time::TimeValLike, time::ClockId};

/// The highest measured lead of `CLOCK_BOOTTIME` over `CLOCK_MONOTONIC`. Only a suspend changes the true one.
static SUSPENDED_NS: AtomicI64 = AtomicI64::new(i64::MIN);

/// A reading of a monotonic clock that is never slewed, and that counts the time of a suspend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SteadyInstant {
    time_ns: i64,
}

fn read_clock_ns(clock_id: ClockId) -> i64 {
    clock_id.now().expect("Linux supports clock_id").num_nanoseconds()
}

impl SteadyInstant {
    pub fn now() -> Self {
        // In this order, a delay between the two readings only lowers the difference.
        let lead_ns = read_clock_ns(ClockId::CLOCK_BOOTTIME) - read_clock_ns(ClockId::CLOCK_MONOTONIC);
        let suspended_ns = SUSPENDED_NS.fetch_max(lead_ns, Relaxed).max(lead_ns);
        Self { time_ns: read_clock_ns(ClockId::CLOCK_MONOTONIC_RAW) + suspended_ns }
    }

    /// Returns zero if `earlier` is later.
    pub fn duration_since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.time_ns.saturating_sub(earlier.time_ns).max(0) as u64)
    }

    pub fn elapsed(self) -> Duration {
        Self::now().duration_since(self)
    }
}

impl Add<Duration> for SteadyInstant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self { time_ns: self.time_ns.saturating_add(duration.as_nanos().try_into().unwrap_or(i64::MAX)) }
    }
}
