//! Detects recurring slow syncs, for the quorum margin.
//!
//! The samples of [`Timeouts`] do not show those: two quick syncs erase them, and they omit the wait behind other syncs.

use crate::{
    interface::{Output, SyncId},
    timeouts::Timeouts,
};

/// A request may wait for the running sync and for its own.
const MAX_AWAITED_SYNC_COUNT: u64 = 2;

#[derive(Default)]
pub struct SyncLatency {
    /// The measured request, with its monotonic time. Only one is measured at a time, so that one stall counts once.
    request: Option<(SyncId, u64)>,
    /// When the last request with a latency of over 1,000 ms completed.
    slow_at_us: Option<u64>,
    slow_until_us: u64,
}

impl SyncLatency {
    pub fn record_output(&mut self, output: &Output, now_us: u64) {
        if let Output::Sync(sync_id) = *output {
            self.request.get_or_insert((sync_id, now_us));
        }
    }

    pub fn record_synced(&mut self, sync_id: SyncId, now_us: u64, timeouts: &Timeouts) {
        if let Some((_, requested_at_us)) = self.request.take_if(|(request_id, _)| *request_id <= sync_id)
            && now_us > requested_at_us + MAX_AWAITED_SYNC_COUNT * timeouts.get_max_sync_us()
            && let Some(previous_us) = self.slow_at_us.replace(now_us)
            && requested_at_us < previous_us + timeouts.staleness_us
        {
            self.slow_until_us = now_us + timeouts.staleness_us;
        }
    }

    /// Whether a slow request completed within `staleness_us`, and followed the previous one within that time too.
    pub fn has_repeated_slow_syncs(&self, now_us: u64) -> bool {
        now_us < self.slow_until_us
    }
}
