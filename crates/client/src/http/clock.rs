//! Measures how far the local clock is behind the chain. Validators certify no block before its slot.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

/// A lower bound of the Unix time: the slot time of a verified block, plus the monotonic time since its verification.
#[derive(Default)]
pub(super) struct ChainClock(Mutex<Option<(Duration, Instant)>>);

impl ChainClock {
    pub fn record_slot_time(&self, slot_time: Duration) {
        let mut sample = self.0.lock();
        if sample.is_none_or(|(time, verified_at)| time + verified_at.elapsed() < slot_time) {
            *sample = Some((slot_time, Instant::now()));
        }
    }

    pub fn get_local_lag(&self) -> Duration {
        let chain_time = self.0.lock().map(|(time, verified_at)| time + verified_at.elapsed());
        chain_time.unwrap_or_default().saturating_sub(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
    }
}
