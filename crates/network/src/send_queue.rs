//! The bounded queues of outgoing messages.
//!
//! A message stays queued, and is charged to the limits, until its last byte is encrypted. If its connection
//! is replaced before that, the next connection sends it from the start.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;

use crate::{Priority, peer_slot::PeerSlot, session::Payload};

/// The memory of a queued message besides its payload: queue entry, timer and reference count.
const MESSAGE_OVERHEAD_BYTES: usize = 128;
/// A payload of at least this size is charged to the total once, however many peers it is queued for.
const MIN_SHARED_BYTES: usize = 4096;
/// A message is large if it exceeds this fraction of a lane's limit.
const LARGE_MESSAGE_DIVISOR: usize = 8;
/// An empty lane keeps an allocation for this many messages.
const IDLE_LANE_CAPACITY: usize = 4;
/// How long bulk messages to another region may overtake a stored block without a pause.
const MAX_STARVATION_DURATION: Duration = Duration::from_secs(1);

/// Detects a TCP connection that carries less than the live blocks. Its peer can use none of them before it has the stored
/// ones, which would never be sent.
#[derive(Clone, Copy, Default)]
pub enum Starvation {
    #[default]
    Absent,
    Since(Instant),
    /// Lasts until no stored block is queued.
    Detected,
    /// The peer itself has no use for the backlog. It is dropped once, after the message that is being written.
    Reported,
}

impl Starvation {
    /// Call it between messages, with the lanes that are not empty. Returns whether to drop the bulk messages.
    pub fn record_lanes(&mut self, has_bulk: bool, has_stored: bool, now: Instant) -> bool {
        *self = match *self {
            Self::Reported => Self::Detected,
            Self::Detected if has_stored => Self::Detected,
            _ if !(has_bulk && has_stored) => Self::Absent,
            Self::Since(start) if now - start > MAX_STARVATION_DURATION => Self::Detected,
            Self::Since(start) => Self::Since(start),
            _ => Self::Since(now),
        };
        matches!(self, Self::Detected)
    }
}

struct QueuedMessage {
    due: Instant,
    payload: Payload,
    is_overflow: bool,
}

/// The messages of one priority for one peer.
#[derive(Default)]
struct Lane {
    messages: VecDeque<QueuedMessage>,
    byte_count: usize,
    /// The part of `byte_count` that the limit does not cover: one large message that did not fit, or 0.
    overflow_bytes: usize,
}

impl Lane {
    fn get_due_message(&self, now: Instant) -> Option<&QueuedMessage> {
        self.messages.front().filter(|message| message.due <= now)
    }

    fn has_space(&self, payload_bytes: usize, max_bytes: usize) -> bool {
        self.byte_count - self.overflow_bytes + payload_bytes + MESSAGE_OVERHEAD_BYTES <= max_bytes
    }
}

#[derive(Default)]
struct PeerQueue {
    /// In order of priority.
    lanes: [Lane; 3],
    /// The lane whose first message is being written.
    current_lane: Option<usize>,
    starvation: Starvation,
}

pub struct SendQueues {
    peers: Vec<PeerQueue>,
    /// The number of queue entries for each large payload, by address and length.
    reference_counts: HashMap<(usize, usize), usize>,
    byte_count: usize,
    pub max_lane_bytes: usize,
}

impl SendQueues {
    pub fn new(max_lane_bytes: usize) -> Self {
        Self { peers: Vec::new(), reference_counts: HashMap::new(), byte_count: 0, max_lane_bytes }
    }

    pub fn add_peer(&mut self, peer: PeerSlot) {
        self.peers.resize_with(self.peers.len().max(peer.0 + 1), PeerQueue::default);
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_peer_byte_count(&self, peer: PeerSlot) -> usize {
        self.peers[peer].lanes.iter().map(|lane| lane.byte_count).sum()
    }

    pub fn is_empty(&self, peer: PeerSlot) -> bool {
        self.peers[peer].lanes.iter().all(|lane| lane.messages.is_empty())
    }

    pub fn has_capacity(&self, peer: PeerSlot, priority: Priority, payload_bytes: usize) -> bool {
        let lane = &self.peers[peer].lanes[priority as usize];
        lane.has_space(payload_bytes, self.max_lane_bytes)
            || (lane.overflow_bytes == 0 && payload_bytes > self.max_lane_bytes / LARGE_MESSAGE_DIVISOR)
    }

    /// Returns the peer with the most queued bytes.
    pub fn find_longest(&self) -> PeerSlot {
        (0..self.peers.len())
            .map(PeerSlot)
            .max_by_key(|&peer| self.get_peer_byte_count(peer))
            .unwrap_or_default()
    }

    /// Requires `has_capacity`.
    pub fn push_message(&mut self, peer: PeerSlot, priority: Priority, due: Instant, payload: Payload) {
        let bytes = &payload.bytes;
        let is_first_reference = get_sharing_key(bytes).is_none_or(|key| {
            let reference_count = self.reference_counts.entry(key).or_default();
            *reference_count += 1;
            *reference_count == 1
        });
        self.byte_count += MESSAGE_OVERHEAD_BYTES + if is_first_reference { bytes.len() } else { 0 };
        let lane = &mut self.peers[peer].lanes[priority as usize];
        let is_overflow = !lane.has_space(bytes.len(), self.max_lane_bytes);
        if is_overflow {
            lane.overflow_bytes = MESSAGE_OVERHEAD_BYTES + bytes.len();
        }
        lane.byte_count += MESSAGE_OVERHEAD_BYTES + bytes.len();
        lane.messages.push_back(QueuedMessage { due, payload, is_overflow });
    }

    /// The priority, the due time and the size of the next message to `peer` that needs a turn. A bulk message needs one to
    /// begin, and a stored block one for each write. The latter counts as due `now`, so it overtakes no datagram.
    pub fn peek_paced_message(&self, peer: PeerSlot, now: Instant) -> Option<(Priority, Instant, usize)> {
        let PeerQueue { lanes: [_, bulk, stored], current_lane, .. } = &self.peers[peer];
        if *current_lane == Some(Priority::Bulk as usize) {
            return None;
        }
        match bulk.get_due_message(now).filter(|_| *current_lane != Some(Priority::Stored as usize)) {
            Some(message) => Some((Priority::Bulk, message.due, message.payload.bytes.len())),
            None => Some((Priority::Stored, now, stored.get_due_message(now)?.payload.bytes.len())),
        }
    }

    /// Has an effect only if a bulk message for `peer` is due.
    pub fn report_starvation(&mut self, peer: PeerSlot, now: Instant) {
        let PeerQueue { lanes: [_, bulk, _], starvation, .. } = &mut self.peers[peer];
        if bulk.get_due_message(now).is_some() {
            *starvation = Starvation::Reported;
        }
    }

    /// Drops the bulk messages of `peer` during a [`Starvation`], and returns their number.
    pub fn drop_starving_messages(&mut self, peer: PeerSlot, now: Instant) -> u64 {
        let PeerQueue { lanes: [_, bulk, stored], current_lane, starvation } = &mut self.peers[peer];
        let [has_bulk, has_stored] = [bulk, stored].map(|lane| lane.get_due_message(now).is_some());
        let is_starved = current_lane.is_none() && starvation.record_lanes(has_bulk, has_stored, now);
        let mut message_count = 0;
        while is_starved && self.remove_first(peer, Priority::Bulk as usize) {
            message_count += 1;
        }
        message_count
    }

    /// Returns the message to write next and whether it is paced, and the same one again until `finish_message`. A paced
    /// message is returned only if `turn` is its priority.
    pub fn select_message(
        &mut self,
        peer: PeerSlot,
        turn: Priority,
        now: Instant,
    ) -> Option<(&Payload, bool)> {
        let PeerQueue { lanes, current_lane, .. } = &mut self.peers[peer];
        let has_due_message = |lane: &Lane| lane.get_due_message(now).is_some();
        let lane_index = current_lane.or_else(|| lanes.iter().position(has_due_message))?;
        let is_paced = lane_index != Priority::Control as usize;
        if is_paced && lane_index != turn as usize {
            return None;
        }
        *current_lane = Some(lane_index);
        Some((&lanes[lane_index].messages.front()?.payload, is_paced))
    }

    pub fn finish_message(&mut self, peer: PeerSlot) {
        if let Some(lane_index) = self.peers[peer].current_lane.take() {
            self.remove_first(peer, lane_index);
        }
    }

    /// Drops the messages of `peer`, and returns their number.
    pub fn clear_peer(&mut self, peer: PeerSlot) -> u64 {
        self.peers[peer].current_lane = None;
        self.peers[peer].starvation = Starvation::Absent;
        let mut message_count = 0;
        for priority in [Priority::Control, Priority::Bulk, Priority::Stored] {
            while self.remove_first(peer, priority as usize) {
                message_count += 1;
            }
        }
        message_count
    }

    fn remove_first(&mut self, peer: PeerSlot, lane_index: usize) -> bool {
        let lane = &mut self.peers[peer].lanes[lane_index];
        let Some(QueuedMessage { payload: Payload { bytes, .. }, is_overflow, .. }) =
            lane.messages.pop_front()
        else {
            return false;
        };
        if is_overflow {
            lane.overflow_bytes = 0;
        }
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
