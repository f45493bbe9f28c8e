//! The batches that the `log` thread writes ahead of their blocks, while it has no record to write.
//!
//! A batch may be dropped at any time, since its block then writes the bytes itself.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;

/// A smaller batch would cost a write, and save less than that.
const MIN_BATCH_BYTES: usize = 32 << 10;
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// The lanes take their pace from the syncs of whole blocks. So nothing is written ahead unless the disk has lately made
/// bytes durable at this rate, which exceeds full blocks of the default size and interval.
const MIN_BYTES_PER_SECOND: f64 = 20e6;
/// The weight that the earlier syncs keep in that rate at each new one. It covers about two views.
const RATE_DECAY_FACTOR: f64 = 0.875;
/// The writes take at most this fraction of the time, so that the disk is mostly free for commit votes.
const TIME_DIVISOR: u32 = 4;
/// The writes of one burst may take this long.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);

pub struct BatchQueue {
    batches: VecDeque<Bytes>,
    /// The time at which all earlier writes are within [`TIME_DIVISOR`].
    paid_until: Instant,
    /// Decaying sums of the synced bytes, and of the time of all writes and syncs. A write alone may only fill a cache.
    synced_bytes: f64,
    disk_time: Duration,
}

impl BatchQueue {
    pub fn new(now: Instant) -> Self {
        Self { batches: VecDeque::new(), paid_until: now, synced_bytes: 0.0, disk_time: Duration::ZERO }
    }

    /// Returns whether `batch` has become the only one, so that the `log` thread may be asleep.
    pub fn push_batch(&mut self, batch: Bytes, now: Instant) -> bool {
        let queued_bytes: usize = self.batches.iter().map(Bytes::len).sum();
        let is_accepted = batch.len() >= MIN_BATCH_BYTES
            && queued_bytes + batch.len() <= MAX_QUEUED_BYTES
            && self.has_time(now);
        self.batches.extend(is_accepted.then_some(batch));
        is_accepted && self.batches.len() == 1
    }

    fn has_time(&self, now: Instant) -> bool {
        self.synced_bytes > MIN_BYTES_PER_SECOND * self.disk_time.as_secs_f64()
            && self.paid_until <= now + TIME_DIVISOR * MAX_BURST_DURATION
    }

    pub fn pop_batch(&mut self, now: Instant) -> Option<Bytes> {
        if !self.has_time(now) {
            self.batches.clear();
        }
        self.batches.pop_front()
    }

    pub fn record_write(&mut self, start: Instant, duration: Duration) {
        self.paid_until = self.paid_until.max(start) + TIME_DIVISOR * duration;
        self.disk_time += duration;
    }

    /// Takes the `duration` of an append, with its sync if that has covered `synced_bytes`.
    pub fn record_append(&mut self, duration: Duration, synced_bytes: Option<u64>) {
        if let Some(byte_count) = synced_bytes {
            self.synced_bytes = RATE_DECAY_FACTOR * self.synced_bytes + byte_count as f64;
            self.disk_time = self.disk_time.mul_f64(RATE_DECAY_FACTOR);
        }
        self.disk_time += duration;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue_of_fast_disk(now: Instant) -> BatchQueue {
        let mut queue = BatchQueue::new(now);
        queue.record_append(Duration::ZERO, Some(u64::MAX));
        queue
    }

    #[test]
    fn disk_that_pays_for_its_writes_at_the_syncs_gets_batches_only_while_it_is_fast() {
        let (now, batch) = (Instant::now(), Bytes::from(vec![0; 1 << 20]));
        let mut queue = BatchQueue::new(now);
        assert!(!queue.push_batch(batch.clone(), now), "the rate is unknown");
        for (megabytes_per_second, sync_count) in [(4, 1), (100, 30), (4, 3), (1, 1), (10, 30)] {
            for _ in 0..sync_count {
                queue.record_write(now, Duration::ZERO);
                queue.record_append(Duration::from_secs(1) / megabytes_per_second, Some(1_000_000));
            }
            queue.push_batch(batch.clone(), now);
            assert_eq!(queue.pop_batch(now).is_some(), megabytes_per_second == 100, "{megabytes_per_second}");
        }
    }

    /// Returns the share of a minute that the writes take, in percent, if a batch arrives every 100 ms.
    fn measure_busy_percent(write_duration: Duration) -> u128 {
        let (start, batch) = (Instant::now(), Bytes::from(vec![0; MIN_BATCH_BYTES]));
        let (mut queue, mut free_at, mut busy_time) =
            (create_queue_of_fast_disk(start), start, Duration::ZERO);
        for now in (0..600).map(|index| start + index * Duration::from_millis(100)) {
            queue.push_batch(batch.clone(), now);
            if free_at <= now && queue.pop_batch(now).is_some() {
                queue.record_write(now, write_duration);
                (free_at, busy_time) = (now + write_duration, busy_time + write_duration);
            }
        }
        busy_time.as_millis() / 600
    }

    #[test]
    fn writes_take_at_most_a_quarter_of_the_time() {
        let percentages = [10, 90, 500].map(Duration::from_millis).map(measure_busy_percent);
        assert_eq!(percentages, [10, 25, 25]);
    }

    #[test]
    fn queue_is_bounded_and_omits_small_batches() {
        let now = Instant::now();
        let mut queue = create_queue_of_fast_disk(now);
        assert!(!queue.push_batch(vec![0; MIN_BATCH_BYTES - 1].into(), now));
        let wake_count = (0..20).filter(|_| queue.push_batch(vec![0; 1 << 20].into(), now)).count();
        assert_eq!((wake_count, std::iter::from_fn(|| queue.pop_batch(now)).count()), (1, 8));
    }
}
