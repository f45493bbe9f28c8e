//! Measures the rate at which this validator's disk syncs blocks.
//!
//! A voter syncs each block before it votes. The time of that shows in no spacing of stripes, and no peer can affect it.

use std::collections::VecDeque;

use tiercert_types::{FinalBlock, Hash, Record};

use crate::interface::{Output, SyncId};

const SAMPLE_COUNT: usize = 32;
/// Large syncs are compared with this many small ones.
const COMPARED_COUNT: usize = 4;
/// A smaller difference between their durations may be jitter.
const MIN_TRANSFER_US: u64 = 20_000;
/// A smaller body does not explain a slow sync.
const MIN_BODY_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy)]
struct Sample {
    body_bytes: u64,
    duration_us: u64,
}

struct PendingSync {
    id: SyncId,
    body_bytes: u64,
    requested_at_us: u64,
}

#[derive(Default)]
pub struct SyncRate {
    /// The bytes of the bodies since the last request for a sync.
    appended_bytes: u64,
    /// The latest blocks of the log, which writes each body only once.
    appended_hashes: VecDeque<Hash>,
    pending_syncs: VecDeque<PendingSync>,
    synced_at_us: u64,
    /// The latest first.
    samples: VecDeque<Sample>,
}

impl SyncRate {
    /// Takes each `output` of the log.
    pub fn record_output(&mut self, output: &Output, now_us: u64) {
        match output {
            Output::Append(Record::Block(block) | Record::Final(FinalBlock { block, .. }))
                if !self.appended_hashes.contains(&block.hash) =>
            {
                self.appended_hashes.truncate(SAMPLE_COUNT - 1);
                self.appended_hashes.push_front(block.hash);
                self.appended_bytes += block.body.len() as u64
            }
            &Output::Sync(id) => {
                let body_bytes = std::mem::take(&mut self.appended_bytes);
                self.pending_syncs.push_back(PendingSync { id, body_bytes, requested_at_us: now_us });
            }
            _ => {}
        }
    }

    /// Takes the completion of all syncs through `sync_id`.
    pub fn record_synced(&mut self, sync_id: SyncId, now_us: u64) {
        let completed_count = self.pending_syncs.partition_point(|sync| sync.id <= sync_id);
        let Some(first) = self.pending_syncs.front().filter(|_| completed_count > 0) else { return };
        let duration_us = now_us - first.requested_at_us.max(self.synced_at_us);
        let body_bytes = self.pending_syncs.drain(..completed_count).map(|sync| sync.body_bytes).sum();
        self.synced_at_us = now_us;
        self.record_sample(Sample { body_bytes, duration_us });
    }

    fn record_sample(&mut self, sample: Sample) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
    }

    /// The higher rate of the last two large syncs, beyond the fastest of the last small ones. One sample is enough, since the
    /// next block may be far larger.
    pub fn get_bytes_per_ms(&self) -> Option<u64> {
        let is_large = |sample: &&Sample| sample.body_bytes >= MIN_BODY_BYTES;
        let small = self.samples.iter().filter(|sample| !is_large(sample)).take(COMPARED_COUNT);
        let latency_us = small.map(|sample| sample.duration_us).min()?;
        let rates = self.samples.iter().filter(is_large).take(2).map(|sample| {
            let transfer_us = sample.duration_us.saturating_sub(latency_us);
            if transfer_us < MIN_TRANSFER_US.max(latency_us / 2) {
                u64::MAX
            } else {
                sample.body_bytes * 1000 / transfer_us
            }
        });
        rates.max().filter(|&rate| rate < u64::MAX).map(|rate| rate.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Small and large syncs alternate.
    fn measure_rate(disk: &mut SyncRate, small_us: u64, large_us: u64) -> Option<u64> {
        for _ in 0..SAMPLE_COUNT / 2 {
            disk.record_sample(Sample { body_bytes: 0, duration_us: small_us });
            disk.record_sample(Sample { body_bytes: 1_000_000, duration_us: large_us });
        }
        disk.get_bytes_per_ms()
    }

    #[test]
    fn only_the_time_that_depends_on_the_size_shows_a_rate() {
        let mut disk = SyncRate::default();
        assert_eq!(measure_rate(&mut disk, 300_000, 310_000), None);
        assert_eq!(measure_rate(&mut disk, 300_000, 800_000), Some(2000));
        assert_eq!(measure_rate(&mut disk, 1000, 2000), None);
    }

    #[test]
    fn slow_syncs_of_empty_blocks_show_no_rate() {
        let mut disk = SyncRate::default();
        for duration_us in [[300_000; COMPARED_COUNT], [1000; COMPARED_COUNT]].concat() {
            disk.record_sample(Sample { body_bytes: 0, duration_us });
        }
        assert_eq!(disk.get_bytes_per_ms(), None);
    }
}
