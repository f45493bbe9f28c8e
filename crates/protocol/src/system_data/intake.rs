//! Holds received chunks until they can be verified, and spreads the verification over time and over the senders.

use std::collections::{BTreeMap, VecDeque};

use tiercert_dkg::{Chunk, ChunkBatch, ChunkKind};
use tiercert_types::Height;

use crate::time::Timers;

/// Twice the dealings that the ceremony requests at a time.
const MAX_BYTES: usize = 32 << 20;
/// The memory of a queued chunk beyond its encoding.
const OVERHEAD_BYTES: usize = 512;
/// The estimated CPU time of one verification.
const SIGNATURE_US: u64 = 600;
const FRAGMENT_US: u64 = 40;
/// Verification pauses after this much work, so that it delays a vote by no more.
const MAX_BURST_US: u64 = 1200;
/// The work and the pause after it take this many times the work.
const PAUSE_FACTOR: u64 = 3;

struct Item<T> {
    /// The filter must have reached this height. An earlier one may not need the chunk yet.
    height: Height,
    chunk: Chunk,
    tag: T,
}

struct Queue<T> {
    items: VecDeque<Item<T>>,
    byte_count: usize,
}

/// Each chunk keeps the `T` with which it was inserted.
pub struct Intake<T> {
    /// By sender. None is empty.
    queues: BTreeMap<u64, Queue<T>>,
    byte_count: usize,
    next_sender: u64,
    burst_us: u64,
    paused_until_us: u64,
}

fn get_size(chunk: &Chunk) -> usize {
    chunk.get_encoded_size() + OVERHEAD_BYTES
}

impl<T: Copy> Intake<T> {
    pub fn new() -> Self {
        Self { queues: BTreeMap::new(), byte_count: 0, next_sender: 0, burst_us: 0, paused_until_us: 0 }
    }

    /// Beyond the capacity, the sender with the most bytes loses its newest chunks.
    pub fn insert_batch(&mut self, sender: u64, ChunkBatch { height, chunks }: ChunkBatch, tag: T) {
        for chunk in chunks {
            let queue = self.queues.entry(sender).or_insert(Queue { items: VecDeque::new(), byte_count: 0 });
            queue.byte_count += get_size(&chunk);
            self.byte_count += get_size(&chunk);
            queue.items.push_back(Item { height, chunk, tag });
        }
        while self.byte_count > MAX_BYTES {
            let (&sender, queue) =
                self.queues.iter().max_by_key(|(_, queue)| queue.byte_count).expect("byte_count > 0");
            for _ in 0..queue.items.len().div_ceil(2) {
                self.remove_item(sender, VecDeque::pop_back);
            }
        }
    }

    /// Returns the next chunk in turn that a filter at `height` can judge, unless verification is paused.
    pub fn take_chunk(&mut self, height: Height, timers: &mut Timers) -> Option<(Chunk, T)> {
        let mut queues = self.queues.range(self.next_sender..).chain(self.queues.range(..self.next_sender));
        let (&sender, _) = queues.find(|(_, queue)| queue.items[0].height <= height)?;
        timers.poll(self.paused_until_us).then(|| {
            self.next_sender = sender.wrapping_add(1);
            let Item { chunk, tag, .. } = self.remove_item(sender, VecDeque::pop_front);
            (chunk, tag)
        })
    }

    pub fn record_verification(&mut self, kind: ChunkKind, now_us: u64) {
        self.burst_us +=
            if matches!(kind, ChunkKind::Content | ChunkKind::Fragment) { FRAGMENT_US } else { SIGNATURE_US };
        if self.burst_us >= MAX_BURST_US {
            self.paused_until_us = now_us + PAUSE_FACTOR * std::mem::take(&mut self.burst_us);
        }
    }

    fn remove_item(
        &mut self,
        sender: u64,
        pop_item: fn(&mut VecDeque<Item<T>>) -> Option<Item<T>>,
    ) -> Item<T> {
        let queue = self.queues.get_mut(&sender).expect("the sender has a queue");
        let item = pop_item(&mut queue.items).expect("no queue is empty");
        queue.byte_count -= get_size(&item.chunk);
        self.byte_count -= get_size(&item.chunk);
        if queue.items.is_empty() {
            self.queues.remove(&sender);
        }
        item
    }
}

#[cfg(test)]
mod tests {
    use tiercert_dkg::testing::Cluster;

    use super::*;
    use crate::Time;

    fn create_batch(height: u64, chunk_count: usize) -> ChunkBatch {
        let cluster = Cluster::new(4, 1, 4);
        let submission = cluster.get_forger(0).approve_unchecked(&cluster.create_change(0..4));
        ChunkBatch {
            height: Height(height),
            chunks: vec![submission.collect_chunks(&cluster.ceremony).remove(0); chunk_count],
        }
    }

    fn verify_burst(intake: &mut Intake<char>, height: u64, monotonic_us: u64) -> String {
        let mut timers = Timers::new(Time { monotonic_us, wall_us: 0 });
        String::from_iter(std::iter::from_fn(|| {
            let (chunk, tag) = intake.take_chunk(Height(height), &mut timers)?;
            intake.record_verification(chunk.get_id().kind, monotonic_us);
            Some(tag)
        }))
    }

    #[test]
    fn a_flood_takes_bounded_memory_and_time_and_displaces_no_other_sender() {
        let mut intake = Intake::new();
        intake.insert_batch(0, create_batch(1, 200_000), 'f');
        intake.insert_batch(1, create_batch(2, 2), 'c');
        assert!(intake.byte_count <= MAX_BYTES);
        let bursts = [(1, 0), (2, 3599), (2, 3600), (2, 7200), (2, 10_800)];
        assert_eq!(
            bursts.map(|(height, time_us)| verify_burst(&mut intake, height, time_us)),
            ["ff", "", "cf", "cf", "ff"]
        );
    }
}
