//! Measures the rate at which this validator's disk syncs blocks.
//!
//! A voter syncs each block before it votes. The time of that shows in no spacing of stripes, and no peer can affect it.
//!
//! In a small set, all validators are connected and report their rates to each other. A report counts only if no quorum
//! is left without its sender and the slower ones, so f faulty validators alone lower no limit.

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{FinalBlock, Hash, Record, ValidatorIndex};

use crate::{
    interface::{Output, SyncId},
    message::Message,
    overlay::{context::Context, links::Links, outbox::Outbox},
};

const SAMPLE_COUNT: usize = 32;
/// This many of the largest syncs are compared with as many of the smallest.
const COMPARED_COUNT: usize = 4;
/// A smaller difference between their durations may be jitter.
const MIN_TRANSFER_US: u64 = 20_000;
/// A smaller body does not explain a slow sync.
const MIN_BODY_BYTES: u64 = 64 << 10;
/// Reports are this many block intervals apart, and at least `MIN_REPORT_PERIOD_US`.
const REPORT_PERIOD_SLOTS: u64 = 4;
const MIN_REPORT_PERIOD_US: u64 = 2_000_000;
const REPORT_LIFETIME_PERIODS: u64 = 3;
/// The report of a validator that cannot vote, and so replaces no slow disk in the quorum.
const NOT_VOTING: u32 = 0;

fn get_report_period_us(context: &Context) -> u64 {
    (REPORT_PERIOD_SLOTS * context.timeouts.block_interval_us).max(MIN_REPORT_PERIOD_US)
}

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
pub struct DiskRate {
    /// The bytes of the bodies since the last request for a sync.
    appended_bytes: u64,
    /// The latest blocks of the log, which writes each body only once.
    appended_hashes: VecDeque<Hash>,
    pending_syncs: VecDeque<PendingSync>,
    synced_at_us: u64,
    /// The latest first.
    samples: VecDeque<Sample>,
    bytes_per_ms: Option<u64>,
    /// The latest rate of each peer, and the monotonic time at which it expires.
    reports: BTreeMap<ValidatorIndex, (u32, u64)>,
    next_report_at_us: u64,
    /// The lowest reported rate in the fastest quorum.
    quorum_bytes_per_ms: Option<u64>,
}

impl DiskRate {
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
        self.bytes_per_ms = self.compute_bytes_per_ms();
    }

    /// The lower of this validator's rate and the quorum's. `None` unless the size of the bodies explains the duration of
    /// the syncs.
    pub fn get_bytes_per_ms(&self) -> Option<u64> {
        self.bytes_per_ms.into_iter().chain(self.quorum_bytes_per_ms).min()
    }

    /// The higher rate of the last two large syncs, beyond the fastest of the last small ones. One sample is enough, since the
    /// next block may be far larger.
    pub fn get_latest_bytes_per_ms(&self) -> Option<u64> {
        let is_large = |sample: &&Sample| sample.body_bytes >= MIN_BODY_BYTES / 2;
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

    pub fn record_report(&mut self, sender: ValidatorIndex, bytes_per_ms: u32, context: &Context) {
        let expires_at_us = context.get_deadline_us(REPORT_LIFETIME_PERIODS * get_report_period_us(context));
        self.reports.insert(sender, (bytes_per_ms, expires_at_us));
    }

    /// Sends this validator's report if it is due, and updates the quorum's rate.
    pub fn poll(&mut self, is_voter: bool, links: &Links, context: &Context, outbox: &mut Outbox) {
        let now_us = context.now.monotonic_us;
        self.reports.retain(|_, (_, expires_at_us)| now_us < *expires_at_us);
        self.quorum_bytes_per_ms = None;
        if self.bytes_per_ms.is_none() && self.reports.values().all(|&(rate, _)| rate == NOT_VOTING) {
            return;
        }
        let mut peers = links.list_reached_peers(context);
        peers.retain(|&peer| !context.failures.is_unreachable(peer));
        let own_rate = self.bytes_per_ms.map(|rate| rate.clamp(1, u32::MAX.into()) as u32);
        // A disk with a rate votes again once the blocks are smaller.
        let own_report = own_rate.or((!is_voter).then_some(NOT_VOTING));
        if let Some(bytes_per_ms) =
            own_report.filter(|_| !peers.is_empty() && self.next_report_at_us <= now_us)
        {
            self.next_report_at_us = now_us + get_report_period_us(context);
            outbox.send(peers.iter().copied(), Message::DiskRate { bytes_per_ms });
        }
        peers.retain(|peer| self.reports.get(peer).is_none_or(|&(rate, _)| rate != NOT_VOTING));
        let reported =
            peers.iter().filter_map(|peer| self.reports.get(peer)).map(|&(rate, _)| u64::from(rate));
        let mut rates = Vec::from_iter(reported.chain(self.bytes_per_ms));
        rates.sort_unstable();
        let spare_count = (peers.len() + 1).saturating_sub(context.config.threshold);
        self.quorum_bytes_per_ms = rates.get(spare_count).copied();
    }

    /// The highest rate that a large sync shows beyond the slowest small one. Smaller blocks would not shorten a latency
    /// that all syncs have.
    fn compute_bytes_per_ms(&self) -> Option<u64> {
        let mut samples = Vec::from(self.samples.clone());
        samples.sort_by_key(|sample| sample.body_bytes);
        let (smallest, others) = samples.split_first_chunk::<COMPARED_COUNT>()?;
        let latency_us = smallest.iter().map(|sample| sample.duration_us).max()?;
        others.last_chunk::<COMPARED_COUNT>()?.iter().try_fold(0, |highest: u64, sample| {
            let transfer_us = sample.duration_us.saturating_sub(latency_us);
            (transfer_us >= MIN_TRANSFER_US && sample.body_bytes >= MIN_BODY_BYTES)
                .then(|| highest.max(sample.body_bytes * 1000 / transfer_us))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Small and large syncs alternate.
    fn measure_rate(disk: &mut DiskRate, small_us: u64, large_us: u64) -> Option<u64> {
        for _ in 0..SAMPLE_COUNT / 2 {
            disk.record_sample(Sample { body_bytes: 0, duration_us: small_us });
            disk.record_sample(Sample { body_bytes: 1_000_000, duration_us: large_us });
        }
        disk.get_bytes_per_ms()
    }

    #[test]
    fn only_the_time_that_depends_on_the_size_shows_a_rate() {
        let mut disk = DiskRate::default();
        assert_eq!(measure_rate(&mut disk, 300_000, 310_000), None);
        assert_eq!(measure_rate(&mut disk, 300_000, 800_000), Some(2000));
        assert_eq!(measure_rate(&mut disk, 1000, 2000), None);
    }

    #[test]
    fn slow_syncs_of_empty_blocks_show_no_rate() {
        let mut disk = DiskRate::default();
        for duration_us in [[300_000; COMPARED_COUNT], [1000; COMPARED_COUNT]].concat() {
            disk.record_sample(Sample { body_bytes: 0, duration_us });
        }
        assert_eq!(disk.get_bytes_per_ms(), None);
    }
}
