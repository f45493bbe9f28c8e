//! Decides when a block is requested from two endpoints at once, to find a faster one.
//!
//! An endpoint that takes almost a block interval for each body keeps up with the chain, but a reader that is behind
//! barely catches up there. Only a race for the same block shows whether another is faster.
//! See `journal/bug-downloads-stay-in-slow-start.md`.

use std::time::Duration;

/// The consecutive slow downloads before the first race.
const FIRST_RACE_PERIOD: u32 = 8;
/// Each race that changes nothing doubles the period, up to this many times. All endpoints may be equally distant.
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct RaceSchedule {
    slow_count: u32,
    doubling_count: u32,
    race_count: usize,
}

impl RaceSchedule {
    /// A download is slow if it allows less than twice the chain's rate.
    pub fn record_download(&mut self, duration: Duration, block_interval: Duration) {
        self.slow_count = if duration > block_interval / 2 { self.slow_count.saturating_add(1) } else { 0 };
    }

    /// If a race is due, returns the position of the second endpoint after the preferred one.
    pub fn start_race(&mut self, endpoint_count: usize) -> Option<usize> {
        if endpoint_count == 1 || self.slow_count < FIRST_RACE_PERIOD << self.doubling_count {
            return None;
        }
        let position = 1 + self.race_count % (endpoint_count - 1);
        let doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
        *self = Self { slow_count: 0, doubling_count, race_count: self.race_count + 1 };
        Some(position)
    }

    pub fn record_change(&mut self) {
        self.doubling_count = 0;
    }
}
