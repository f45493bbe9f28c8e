//! The streams of one client address and hop count, which count as one for the memory and the turns at the connections.
//!
//! A follower forwards for many *senders*, between which no order exists. In one stream they would all wait for each
//! rejection of any, so they get separate streams while connections are spare.
//!
//! Invariant: a sender changes its stream only when that has none of its entries left.

use std::{
    collections::{BTreeMap, HashMap},
    ops::RangeInclusive,
};

use tiercert_application::SenderId;
use tiercert_types::batch::MAX_BATCH_BYTES;

use super::stream::{Context, EntryId, Stream};

/// The memory of one element of `assignments`.
const ASSIGNMENT_BYTES: usize = 64;

pub type StreamIndex = u8;

#[derive(Default)]
pub struct StreamGroup {
    pub streams: BTreeMap<StreamIndex, Stream>,
    /// Each sender's stream, and a range that contains all its entries there.
    assignments: HashMap<SenderId, (StreamIndex, RangeInclusive<EntryId>)>,
    /// The stream whose batch was the last to start.
    last_index: StreamIndex,
}

impl StreamGroup {
    pub fn get_memory_bytes(&self) -> usize {
        let stream_bytes: usize = self.streams.values().map(Stream::get_memory_bytes).sum();
        stream_bytes + self.assignments.len() * ASSIGNMENT_BYTES
    }

    /// Returns the stream that may have entries of `sender`.
    pub fn find_assigned_index(&self, sender: SenderId) -> Option<StreamIndex> {
        let (index, entry_ids) = self.assignments.get(&sender)?;
        self.streams.get(index)?.has_entry_in(entry_ids).then_some(*index)
    }

    /// Returns the stream for a sender without entries. It is a new one if `can_add_stream`, or if there is none.
    pub fn select_index(&self, can_add_stream: bool, has_spare_connections: bool) -> StreamIndex {
        let mut indices = self.streams.keys().copied();
        let index = match (has_spare_connections, can_add_stream) {
            // The other streams then finish, and all senders share a batch.
            (false, _) => indices.next(),
            (true, false) => indices.min_by_key(|index| self.streams[index].get_backlog()),
            (true, true) => (0..=StreamIndex::MAX).find(|index| !self.streams.contains_key(index)),
        };
        index.unwrap_or_default()
    }

    /// Records that a request of `sender` lists `entry_ids` of `stream`.
    pub fn assign_entries(
        &mut self,
        sender: SenderId,
        (index, stream): (StreamIndex, &Stream),
        entry_ids: &[EntryId],
    ) {
        let earlier = self
            .assignments
            .get(&sender)
            .filter(|(old_index, range)| *old_index == index && stream.has_entry_in(range));
        let bounds = earlier.into_iter().flat_map(|(_, range)| [range.start(), range.end()]).chain(entry_ids);
        if let (Some(&first), Some(&last)) = (bounds.clone().min(), bounds.max()) {
            self.assignments.insert(sender, (index, first..=last));
        }
    }

    pub fn remove_unused_assignments(&mut self) {
        self.assignments.retain(|_, (index, entry_ids)| {
            self.streams.get(index).is_some_and(|stream| stream.has_entry_in(entry_ids))
        });
        self.assignments.shrink_to_fit();
    }

    /// Returns the stream whose batch is next. Beside an open batch, it needs a spare connection, and the open batches
    /// must be smaller than a full one, so that the streams get no larger share of an upstream.
    pub fn find_sendable_index(&self, has_spare_connections: bool, context: Context) -> Option<StreamIndex> {
        let open_bytes: usize = self.streams.values().map(|stream| stream.open_bytes).sum();
        let max_bytes = if has_spare_connections { MAX_BATCH_BYTES.min(context.max_block_bytes) } else { 1 };
        let sendable =
            self.streams.iter().filter(|(_, stream)| open_bytes < max_bytes && stream.is_sendable());
        sendable.map(|(&index, _)| index).min_by_key(|&index| (index <= self.last_index, index))
    }

    /// Returns the stream of [`Self::find_sendable_index`], and passes the turn on.
    pub fn take_turn(
        &mut self,
        has_spare_connections: bool,
        context: Context,
    ) -> Option<(StreamIndex, &mut Stream)> {
        self.last_index = self.find_sendable_index(has_spare_connections, context)?;
        Some((self.last_index, self.streams.get_mut(&self.last_index)?))
    }
}
