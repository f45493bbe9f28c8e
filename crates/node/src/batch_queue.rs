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
/// The writes take at most this fraction of the time. So a slow disk is mostly free for commit votes, and still shows in
/// the syncs of blocks, from which the lanes take their pace.
const TIME_DIVISOR: u32 = 4;
/// The writes of one burst may take this long.
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);

pub struct BatchQueue {
    batches: VecDeque<Bytes>,
    /// The time at which all earlier writes are within [`TIME_DIVISOR`].
    paid_until: Instant,
}

impl BatchQueue {
    pub fn new(now: Instant) -> Self {
        Self { batches: VecDeque::new(), paid_until: now }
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
        self.paid_until <= now + TIME_DIVISOR * MAX_BURST_DURATION
    }

    pub fn pop_batch(&mut self, now: Instant) -> Option<Bytes> {
        if !self.has_time(now) {
            self.batches.clear();
        }
        self.batches.pop_front()
    }

    pub fn record_write(&mut self, start: Instant, duration: Duration) {
        self.paid_until = self.paid_until.max(start) + TIME_DIVISOR * duration;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of a minute that the writes take, in percent, if a batch arrives every 100 ms.
    fn measure_busy_percent(write_duration: Duration) -> u128 {
        let (start, batch) = (Instant::now(), Bytes::from(vec![0; MIN_BATCH_BYTES]));
        let (mut queue, mut free_at, mut busy_time) = (BatchQueue::new(start), start, Duration::ZERO);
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
    fn fast_disk_gets_every_batch_and_a_slow_one_stays_mostly_free() {
        let percentages = [10, 90, 500].map(Duration::from_millis).map(measure_busy_percent);
        assert_eq!(percentages, [10, 25, 25]);
    }

    #[test]
    fn queue_is_bounded_and_omits_small_batches() {
        let now = Instant::now();
        let mut queue = BatchQueue::new(now);
        assert!(!queue.push_batch(vec![0; MIN_BATCH_BYTES - 1].into(), now));
        let wake_count = (0..20).filter(|_| queue.push_batch(vec![0; 1 << 20].into(), now)).count();
        assert_eq!((wake_count, std::iter::from_fn(|| queue.pop_batch(now)).count()), (1, 8));
    }
}
