//! For each level, the histogram of the time from a block's slot to its publication.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::{family::Family, histogram::Histogram};
use tiercert_types::Level;

use crate::clock::{Clock, MAX_CLOCK_LAG_MS};

const BUCKETS_SECONDS: [f64; 20] = [
    0.05, 0.1, 0.2, 0.3, 0.35, 0.4, 0.45, 0.5, 0.6, 0.8, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0, 20.0, 40.0, 80.0,
    160.0,
];

/// One instant on the wall clock and on the monotonic clock.
struct Reading {
    time_ms: u64,
    instant: Instant,
    /// After a step of the wall clock, the end of the time in which the protocol can find it wrong.
    trusted_from: Instant,
}

pub(crate) struct Latencies {
    pub histograms: Family<[(&'static str, &'static str); 1], Histogram>,
    last_reading: Mutex<Reading>,
}

impl Latencies {
    pub fn new(clock: &Clock) -> Self {
        let histograms = Family::<_, Histogram>::new_with_constructor(|| Histogram::new(BUCKETS_SECONDS));
        Level::ALL.into_iter().for_each(|level| drop(histograms.get_or_create(&[("level", level.as_str())])));
        let instant = Instant::now();
        let last_reading =
            Mutex::new(Reading { time_ms: clock.get_time_ms(), instant, trusted_from: instant });
        Self { histograms, last_reading }
    }

    /// Records nothing shortly after a step of `clock`.
    pub fn record_latency(&self, clock: &Clock, level: Level, slot_time_ms: u64) {
        let (mut last, time_ms, instant) = (self.last_reading.lock(), clock.get_time_ms(), Instant::now());
        let expected_ms = last.time_ms + (instant - last.instant).as_millis() as u64;
        if time_ms.abs_diff(expected_ms) > MAX_CLOCK_LAG_MS {
            last.trusted_from = instant + Duration::from_millis(clock.get_inclusion_timeout_ms());
        }
        (last.time_ms, last.instant) = (time_ms, instant);
        if instant >= last.trusted_from {
            let seconds = time_ms.saturating_sub(slot_time_ms) as f64 / 1000.0;
            self.histograms.get_or_create(&[("level", level.as_str())]).observe(seconds);
        }
    }
}
