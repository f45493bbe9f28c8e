//! A batch from its first message until enough of its fragments are acknowledged.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Instant,
};

use bytes::Bytes;

use super::{
    batch::{self, BatchId, ID_BYTES, LENGTH_BYTES, MAX_MESSAGE_COUNT, MAX_SHARED_BYTES},
    coding::{Codecs, Fragment, Layout},
    congestion::TRAIN_LENGTH,
};
use crate::Priority;

/// The memory of a batch besides its bytes.
pub const BATCH_OVERHEAD_BYTES: usize = 512;

/// The position of a batch in the send order: its due time, then a counter.
pub type QueueKey = (Instant, u64);

/// The batches with unsent fragments.
#[derive(Default)]
pub struct BatchQueue {
    /// For each priority, the path id and the sequence number of each batch.
    lanes: [BTreeMap<QueueKey, (usize, u64)>; 3],
    pub bulk_bytes: usize,
}

impl BatchQueue {
    pub fn insert_batch(&mut self, path_id: usize, batch: &OutgoingBatch) {
        self.lanes[batch.priority as usize].insert(batch.queue_key, (path_id, batch.id.sequence));
        if batch.priority == Priority::Bulk {
            self.bulk_bytes += batch.bytes.len();
        }
    }

    pub fn remove_batch(&mut self, batch: &OutgoingBatch) {
        if self.lanes[batch.priority as usize].remove(&batch.queue_key).is_some()
            && batch.priority == Priority::Bulk
        {
            self.bulk_bytes -= batch.bytes.len();
        }
    }

    /// Returns the due time, the path id and the sequence number of the first batch with `priority`.
    pub fn get_first(&self, priority: Priority) -> Option<(Instant, (usize, u64))> {
        self.lanes[priority as usize].first_key_value().map(|(&(due, _), &batch)| (due, batch))
    }
}

pub struct OutgoingBatch {
    pub id: BatchId,
    pub priority: Priority,
    pub queue_key: QueueKey,
    /// The id, then the body.
    pub bytes: Vec<u8>,
    message_count: usize,
    /// Whether TCP has a copy.
    pub is_offloaded: bool,
    /// `None` until the first fragment leaves.
    pub transmission: Option<Transmission>,
}

pub struct Transmission {
    layout: Layout,
    defers_parity: bool,
    unsent: VecDeque<usize>,
    /// The index and the shards of the group that was encoded last.
    encoded_group: Option<(usize, Vec<Bytes>)>,
    /// For each group, a bit for each acknowledged fragment.
    acknowledged: Vec<u64>,
    pub in_flight_count: usize,
    pub is_repeated: bool,
    pub started_at: Instant,
}

impl OutgoingBatch {
    pub fn new(id: BatchId, priority: Priority, queue_key: QueueKey, message: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(ID_BYTES + LENGTH_BYTES + message.len());
        id.encode(&mut bytes);
        batch::append_message(&mut bytes, message);
        Self { id, priority, queue_key, bytes, message_count: 1, is_offloaded: false, transmission: None }
    }

    pub fn get_cost_bytes(&self) -> usize {
        BATCH_OVERHEAD_BYTES + self.bytes.len()
    }

    /// Appends a control message if the batch can still take it, and returns whether it did.
    pub fn try_append(&mut self, message: &[u8], max_bytes: usize) -> bool {
        let has_space = self.priority == Priority::Control
            && self.transmission.is_none()
            && self.message_count < MAX_MESSAGE_COUNT
            && self.bytes.len() + LENGTH_BYTES + message.len() <= max_bytes.min(MAX_SHARED_BYTES);
        if has_space {
            batch::append_message(&mut self.bytes, message);
            self.message_count += 1;
        }
        has_space
    }

    /// Returns up to `max_count` unsent fragments of the next train, which then count as in flight. The first call decides
    /// whether the batch `defers_parity` until fragments are lost.
    pub fn take_train(
        &mut self,
        max_count: usize,
        defers_parity: bool,
        codecs: &mut Codecs,
        now: Instant,
    ) -> Vec<Fragment> {
        let body = &self.bytes[ID_BYTES..];
        let transmission = self.transmission.get_or_insert_with(|| {
            let layout = Layout::choose(body.len());
            let is_sent =
                |index: &usize| !defers_parity || index % layout.get_group_length() < layout.data_count;
            Transmission {
                layout,
                defers_parity,
                unsent: (0..layout.get_fragment_count()).filter(is_sent).collect(),
                encoded_group: None,
                acknowledged: vec![0; layout.group_count],
                in_flight_count: 0,
                is_repeated: false,
                started_at: now,
            }
        });
        let Transmission { layout, unsent, encoded_group, in_flight_count, .. } = transmission;
        let train_index = unsent.front().map(|index| index / TRAIN_LENGTH);
        let mut train = Vec::new();
        while train.len() < max_count
            && let Some(index) = unsent.pop_front_if(|index| Some(*index / TRAIN_LENGTH) == train_index)
        {
            let group_index = index / layout.get_group_length();
            encoded_group.take_if(|(encoded_index, _)| *encoded_index != group_index);
            let (_, shards) = encoded_group
                .get_or_insert_with(|| (group_index, codecs.encode_group(*layout, body, group_index)));
            let shard = shards[index % layout.get_group_length()].clone();
            train.push(Fragment { id: self.id, layout: *layout, index, shard });
        }
        if unsent.is_empty() {
            *encoded_group = None;
        }
        *in_flight_count += train.len();
        train
    }

    /// The part of `bytes` that corresponds to the unsent fragments.
    pub fn count_unsent_bytes(&self) -> usize {
        self.transmission.as_ref().map_or(self.bytes.len(), |Transmission { unsent, layout, .. }| {
            self.bytes.len() * unsent.len() / layout.get_fragment_count()
        })
    }

    pub fn has_unsent_fragments(&self) -> bool {
        self.transmission.as_ref().is_none_or(|transmission| !transmission.unsent.is_empty())
    }
}

impl Transmission {
    pub fn acknowledge_fragment(&mut self, index: usize) {
        let group_length = self.layout.get_group_length();
        self.acknowledged[index / group_length] |= 1 << (index % group_length);
    }

    fn is_group_delivered(&self, bits: u64) -> bool {
        bits.count_ones() as usize >= self.layout.data_count
    }

    /// Whether the receiver has acknowledged a fragment, and so has memory for all.
    pub fn is_admitted(&self) -> bool {
        self.acknowledged.iter().any(|&bits| bits != 0)
    }

    pub fn is_delivered(&self) -> bool {
        self.acknowledged.iter().all(|&bits| self.is_group_delivered(bits))
    }

    /// Queues the unacknowledged fragments of the incomplete groups. That is again `parity_count` more than each needs.
    /// With `defers_parity` it is none more the first time, and one later.
    pub fn repeat_lost_fragments(&mut self) {
        let (group_length, data_count) = (self.layout.get_group_length(), self.layout.data_count);
        let max_count =
            if self.defers_parity { data_count + usize::from(self.is_repeated) } else { group_length };
        let groups =
            self.acknowledged.iter().enumerate().filter(|&(_, &bits)| !self.is_group_delivered(bits));
        let indices = groups.flat_map(|(group_index, &bits)| {
            let positions = (0..group_length).filter(move |position| bits & (1 << position) == 0);
            let needed = positions.take(max_count - bits.count_ones() as usize);
            needed.map(move |position| group_index * group_length + position)
        });
        self.unsent = indices.collect();
        self.is_repeated = true;
    }
}
