//! How much of its time the protocol thread waits for a core.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

/// A whole block interval, so that a sample does not depend on where in the round it falls.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

pub struct Contention {
    /// Absent on a kernel without scheduler statistics, where only late certificates show an overload.
    statistics: Option<File>,
    sampled_at: Instant,
    wait_ns: u64,
}

impl Contention {
    /// Must be called on the thread that is observed.
    pub fn new() -> Self {
        Self {
            statistics: File::open("/proc/thread-self/schedstat").ok(),
            sampled_at: Instant::now(),
            wait_ns: 0,
        }
    }

    /// Returns the fraction of the time since the last sample spent in the run queue, if a sample is due.
    pub fn take_sample(&mut self) -> Option<f64> {
        let elapsed = Some(self.sampled_at.elapsed()).filter(|elapsed| *elapsed >= SAMPLE_INTERVAL)?;
        self.sampled_at += elapsed;
        let mut buffer = [0; 64];
        let length = self.statistics.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let wait_ns: u64 = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((wait_ns - std::mem::replace(&mut self.wait_ns, wait_ns)) as f64 / elapsed.as_nanos() as f64)
    }
}
