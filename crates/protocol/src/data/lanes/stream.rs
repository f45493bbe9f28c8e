//! Passes transactions over one hop without a gap, also if messages are lost or overtake each other.
//!
//! A stream starts with the oldest transaction that is not final. So any merge of prefixes of streams keeps the order of
//! each client. Nothing is retransmitted: a timeout or the next view starts another stream.

use std::collections::BTreeMap;

use crate::{
    budget::get_transaction_cost_us,
    message::{LaneEntry, Segment},
};

/// The time between two messages of a stream is half of what remains until the last useful one, within these bounds.
pub const MIN_INTERVAL_US: u64 = 4_000;
pub const MAX_INTERVAL_US: u64 = 100_000;
const MAX_MESSAGE_BYTES: usize = 32 << 10;
/// The memory of a held entry beyond its encoding.
pub const ENTRY_OVERHEAD_BYTES: usize = 80;

pub fn get_memory_bytes(entry: &LaneEntry) -> usize {
    entry.transaction.get_encoded_size() + ENTRY_OVERHEAD_BYTES
}

/// The price of receiving `entries`.
pub fn sum_cost_us(entries: &[LaneEntry]) -> u64 {
    entries.iter().map(|entry| get_transaction_cost_us(&entry.transaction)).sum()
}

#[derive(Default)]
pub struct StreamSender {
    pub stream_id: u64,
    sent_count: u64,
}

impl StreamSender {
    pub fn new(stream_id: u64) -> Self {
        Self { stream_id, sent_count: 0 }
    }

    /// Divides the next `entries` of the stream into segments of one message each.
    pub fn build_segments(&mut self, entries: impl Iterator<Item = LaneEntry>) -> Vec<Segment> {
        let (mut segments, mut last_bytes) = (Vec::<Segment>::new(), MAX_MESSAGE_BYTES);
        for entry in entries {
            if last_bytes >= MAX_MESSAGE_BYTES {
                segments.push(Segment {
                    stream_id: self.stream_id,
                    offset: self.sent_count,
                    entries: Vec::new(),
                });
                last_bytes = 0;
            }
            last_bytes += entry.transaction.get_encoded_size();
            self.sent_count += 1;
            segments.last_mut().expect("a segment was added").entries.push(entry);
        }
        segments
    }
}

#[derive(Default)]
pub struct StreamReceiver {
    next_offset: u64,
    /// The segments that wait for an earlier one, by offset.
    early_segments: BTreeMap<u64, Vec<LaneEntry>>,
    early_bytes: usize,
    is_closed: bool,
}

impl StreamReceiver {
    pub fn is_next(&self, segment: &Segment) -> bool {
        segment.offset == self.next_offset
    }

    /// Drops all further segments.
    pub fn close(&mut self) {
        *self = Self { is_closed: true, ..Self::default() };
    }

    /// Returns the entries that `segment` adds to the stream. Those after the first `room_bytes` of memory are
    /// dropped, which ends the stream. The price of what is dropped is added to `waste_us`.
    pub fn insert_segment(
        &mut self,
        segment: Segment,
        room_bytes: usize,
        waste_us: &mut u64,
    ) -> Vec<LaneEntry> {
        let Segment { offset, mut entries, .. } = segment;
        if self.is_closed || offset < self.next_offset || self.early_segments.contains_key(&offset) {
            *waste_us += sum_cost_us(&entries);
            return Vec::new();
        }
        let other_bytes = if offset == self.next_offset { 0 } else { self.early_bytes };
        let mut used_bytes = 0;
        entries.retain(|entry| {
            let has_room = other_bytes + used_bytes < room_bytes;
            match has_room {
                true => used_bytes += get_memory_bytes(entry),
                false => *waste_us += get_transaction_cost_us(&entry.transaction),
            }
            has_room
        });
        if !entries.is_empty() {
            entries.shrink_to_fit();
            self.early_segments.insert(offset, entries);
            self.early_bytes += used_bytes;
        }
        // ORDER: only the segment at `next_offset` continues the stream.
        let mut ordered = Vec::new();
        while let Some(entries) = self.early_segments.remove(&self.next_offset) {
            self.next_offset += entries.len() as u64;
            self.early_bytes -= entries.iter().map(get_memory_bytes).sum::<usize>();
            ordered.extend(entries);
        }
        ordered
    }
}

#[cfg(test)]
mod tests {
    use tiercert_types::Transaction;

    use super::*;

    /// Three segments of two entries each, numbered by their `gas`.
    fn build_three_segments() -> [Segment; 3] {
        let transaction = Transaction { payload: vec![0; MAX_MESSAGE_BYTES / 2].into(), expires_at_ms: 0 };
        let entries = (0..6).map(|gas| LaneEntry { transaction: transaction.clone(), gas });
        StreamSender::new(1).build_segments(entries).try_into().unwrap()
    }

    fn receive_numbers(receiver: &mut StreamReceiver, segment: &Segment, room_bytes: usize) -> Vec<u64> {
        receiver.insert_segment(segment.clone(), room_bytes, &mut 0).iter().map(|entry| entry.gas).collect()
    }

    #[test]
    fn reordered_and_duplicated_segments_yield_each_entry_once_and_in_order() {
        let ([first, second, third], mut receiver) = (build_three_segments(), StreamReceiver::default());
        let numbers = [&third, &first, &third, &first, &second]
            .map(|segment| receive_numbers(&mut receiver, segment, usize::MAX));
        assert_eq!(numbers, [vec![], vec![0, 1], vec![], vec![], vec![2, 3, 4, 5]]);
    }

    #[test]
    fn no_entry_follows_a_dropped_one() {
        let ([first, second, _], mut receiver) = (build_three_segments(), StreamReceiver::default());
        assert_eq!(receive_numbers(&mut receiver, &first, 1), [0]);
        assert!(receive_numbers(&mut receiver, &second, usize::MAX).is_empty());
    }
}
