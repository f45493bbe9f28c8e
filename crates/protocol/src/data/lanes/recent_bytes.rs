//! The bytes that have passed a stage lately. A window of that size bounds the wait for the stage, at any rate.

use std::collections::VecDeque;

pub struct RecentBytes {
    pub horizon_us: u64,
    /// The monotonic time and the size of each addition.
    additions: VecDeque<(u64, usize)>,
    total_bytes: usize,
}

impl RecentBytes {
    pub fn new(horizon_us: u64) -> Self {
        Self { horizon_us, additions: VecDeque::new(), total_bytes: 0 }
    }

    pub fn add_bytes(&mut self, byte_count: usize, now_us: u64) {
        self.total_bytes = self.sum_bytes(now_us) + byte_count;
        self.additions.extend((byte_count > 0).then_some((now_us, byte_count)));
    }

    /// Returns the bytes of the last `horizon_us`.
    pub fn sum_bytes(&mut self, now_us: u64) -> usize {
        let horizon_us = self.horizon_us;
        while let Some((_, byte_count)) =
            self.additions.pop_front_if(|(time_us, _)| *time_us + horizon_us <= now_us)
        {
            self.total_bytes -= byte_count;
        }
        self.total_bytes
    }
}
