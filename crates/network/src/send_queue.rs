//! The bounded queues of outgoing messages.
//!
//! A message stays queued, and is charged to the limits, until its last byte is encrypted. If its connection
//! is replaced before that, the next connection sends it from the start.

use std::{
    collections::{HashMap, VecDeque},
    time::Instant,
};

use bytes::Bytes;
use tiercert_types::ValidatorIndex;

use crate::Priority;

/// The memory of a queued message besides its payload: queue entry, timer and reference count.
const MESSAGE_OVERHEAD_BYTES: usize = 128;
/// A payload of at least this size is charged to the total once, however many peers it is queued for.
const MIN_SHARED_BYTES: usize = 4096;
/// An empty lane keeps an allocation for this many messages.
const IDLE_LANE_CAPACITY: usize = 4;

/// The messages of one priority for one peer, each with its due time.
#[derive(Default)]
struct Lane {
    messages: VecDeque<(Instant, Bytes)>,
    byte_count: usize,
}

#[derive(Default)]
struct PeerQueue {
    /// In order of priority.
    lanes: [Lane; 2],
    /// The lane whose first message is being written.
    current_lane: Option<usize>,
}

pub struct SendQueues {
    peers: Vec<PeerQueue>,
    /// The number of queue entries for each large payload, by address and length.
    reference_counts: HashMap<(usize, usize), usize>,
    byte_count: usize,
    max_lane_bytes: usize,
}

impl SendQueues {
    pub fn new(peer_count: usize, max_lane_bytes: usize) -> Self {
        let peers = (0..peer_count).map(|_| PeerQueue::default()).collect();
        Self { peers, reference_counts: HashMap::new(), byte_count: 0, max_lane_bytes }
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self, peer: ValidatorIndex) -> bool {
        self.peers[peer].lanes.iter().all(|lane| lane.messages.is_empty())
    }

    pub fn has_capacity(&self, peer: ValidatorIndex, priority: Priority, payload_bytes: usize) -> bool {
        let lane = &self.peers[peer].lanes[priority as usize];
        lane.byte_count + payload_bytes + MESSAGE_OVERHEAD_BYTES <= self.max_lane_bytes
    }

    /// Returns the peer with the most queued bytes.
    pub fn find_longest(&self) -> ValidatorIndex {
        let count_bytes = |queue: &PeerQueue| queue.lanes.iter().map(|lane| lane.byte_count).sum::<usize>();
        (0..)
            .map(ValidatorIndex)
            .zip(&self.peers)
            .max_by_key(|(_, queue)| count_bytes(queue))
            .map_or(ValidatorIndex(0), |(peer, _)| peer)
    }

    pub fn push_message(&mut self, peer: ValidatorIndex, priority: Priority, due: Instant, bytes: Bytes) {
        let is_first_reference = get_sharing_key(&bytes).is_none_or(|key| {
            let reference_count = self.reference_counts.entry(key).or_default();
            *reference_count += 1;
            *reference_count == 1
        });
        self.byte_count += MESSAGE_OVERHEAD_BYTES + if is_first_reference { bytes.len() } else { 0 };
        let lane = &mut self.peers[peer].lanes[priority as usize];
        lane.byte_count += MESSAGE_OVERHEAD_BYTES + bytes.len();
        lane.messages.push_back((due, bytes));
    }

    /// Returns the message to write next, and the same one again until `finish_message`.
    pub fn select_message(&mut self, peer: ValidatorIndex, now: Instant) -> Option<&Bytes> {
        let PeerQueue { lanes, current_lane } = &mut self.peers[peer];
        let is_due = |lane: &Lane| lane.messages.front().is_some_and(|(due, _)| *due <= now);
        *current_lane = current_lane.or_else(|| lanes.iter().position(is_due));
        lanes[(*current_lane)?].messages.front().map(|(_, bytes)| bytes)
    }

    pub fn finish_message(&mut self, peer: ValidatorIndex) {
        if let Some(lane_index) = self.peers[peer].current_lane.take() {
            self.remove_first(peer, lane_index);
        }
    }

    /// Drops the messages of `peer`, and returns their number.
    pub fn clear_peer(&mut self, peer: ValidatorIndex) -> u64 {
        self.peers[peer].current_lane = None;
        let mut message_count = 0;
        for priority in [Priority::Control, Priority::Bulk] {
            while self.remove_first(peer, priority as usize) {
                message_count += 1;
            }
        }
        message_count
    }

    fn remove_first(&mut self, peer: ValidatorIndex, lane_index: usize) -> bool {
        let lane = &mut self.peers[peer].lanes[lane_index];
        let Some((_, bytes)) = lane.messages.pop_front() else { return false };
        lane.byte_count -= MESSAGE_OVERHEAD_BYTES + bytes.len();
        if lane.messages.is_empty() {
            lane.messages.shrink_to(IDLE_LANE_CAPACITY);
        }
        let is_last_reference = get_sharing_key(&bytes).is_none_or(|key| {
            let reference_count = self.reference_counts.get_mut(&key).expect("push_message counted it");
            *reference_count -= 1;
            *reference_count == 0 && self.reference_counts.remove(&key).is_some()
        });
        self.byte_count -= MESSAGE_OVERHEAD_BYTES + if is_last_reference { bytes.len() } else { 0 };
        true
    }
}

fn get_sharing_key(bytes: &Bytes) -> Option<(usize, usize)> {
    (bytes.len() >= MIN_SHARED_BYTES).then(|| (bytes.as_ptr().addr(), bytes.len()))
}
