//! The unit of coding, repair and deduplication: one or more messages to one peer.
//!
//! A batch is its [`BatchId`], then its body: each message after a big-endian `u32` length.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};

pub const ID_BYTES: usize = 16;
pub const LENGTH_BYTES: usize = 4;
/// A larger message goes over TCP, unless it is a stored block.
pub const MAX_BODY_BYTES: usize = (2 << 20) + (256 << 10);
/// A stored block is one message, whereas a live one is cut into stripes.
pub const MAX_STORED_BODY_BYTES: usize = (16 << 20) + (256 << 10);
pub const MAX_MESSAGE_COUNT: usize = 256;
/// Control messages share a batch up to this size.
pub const MAX_SHARED_BYTES: usize = 16 << 10;
/// The processes of one validator whose batches are remembered.
const MAX_INSTANCES: usize = 4;
/// Beyond this many gaps in the sequence numbers, the oldest counts as delivered.
const MAX_GAPS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    /// Random for each process of the sender, and changed when that removes the receiver from its peers.
    pub instance_id: u64,
    /// Counts the batches with that `instance_id` to one peer.
    pub sequence: u64,
}

impl BatchId {
    pub fn encode(self, output: &mut Vec<u8>) {
        output.put_u64(self.instance_id);
        output.put_u64(self.sequence);
    }

    pub fn decode(input: &mut Bytes) -> Option<Self> {
        Some(Self { instance_id: input.try_get_u64().ok()?, sequence: input.try_get_u64().ok()? })
    }
}

pub fn append_message(body: &mut Vec<u8>, message: &[u8]) {
    body.put_u32(message.len() as u32);
    body.put_slice(message);
}

/// The messages of a body. It ends at a malformed length.
#[derive(Default)]
pub struct Messages {
    remainder: Bytes,
    body_bytes: usize,
    remaining_count: usize,
}

impl Messages {
    pub fn new(body: Bytes) -> Self {
        let remaining_count = if body.len() > MAX_SHARED_BYTES { 1 } else { MAX_MESSAGE_COUNT };
        Self { body_bytes: body.len(), remainder: body, remaining_count }
    }

    pub fn is_empty(&self) -> bool {
        self.remainder.is_empty()
    }
}

impl Iterator for Messages {
    type Item = Bytes;

    /// A small message is copied, so that it does not retain a much larger body.
    fn next(&mut self) -> Option<Bytes> {
        let mut remainder = std::mem::take(&mut self.remainder);
        let length = remainder.try_get_u32().ok()? as usize;
        let message = (length <= remainder.len()).then(|| remainder.split_to(length))?;
        self.remaining_count -= 1;
        if self.remaining_count > 0 && !remainder.is_empty() {
            self.remainder = remainder;
        }
        Some(if 2 * length < self.body_bytes { Bytes::copy_from_slice(&message) } else { message })
    }
}

/// The batches of one peer that were delivered, by datagrams or over TCP.
#[derive(Default)]
pub struct DeliveredBatches {
    /// For each process, least recently used first: the sequence numbers not yet delivered, ascending.
    instances: Vec<(u64, Vec<Range<u64>>)>,
}

impl DeliveredBatches {
    pub fn contains(&self, id: BatchId) -> bool {
        let instance = self.instances.iter().find(|(instance_id, _)| *instance_id == id.instance_id);
        instance.is_some_and(|(_, gaps)| find_gap(gaps, id.sequence).is_none())
    }

    /// Returns whether `id` is new.
    pub fn insert(&mut self, id: BatchId) -> bool {
        match self.instances.iter().position(|(instance_id, _)| *instance_id == id.instance_id) {
            Some(index) => self.instances[index..].rotate_left(1),
            None => self.instances.push((id.instance_id, vec![Range { start: 0, end: u64::MAX }])),
        }
        if self.instances.len() > MAX_INSTANCES {
            self.instances.remove(0);
        }
        let (_, gaps) = self.instances.last_mut().expect("the instance was just moved to the end");
        let Some(index) = find_gap(gaps, id.sequence) else { return false };
        let parts = [gaps[index].start..id.sequence, id.sequence + 1..gaps[index].end];
        gaps.splice(index..=index, parts.into_iter().filter(|part| !part.is_empty()));
        if gaps.len() > MAX_GAPS {
            gaps.remove(0);
        }
        true
    }
}

fn find_gap(gaps: &[Range<u64>], sequence: u64) -> Option<usize> {
    let index = gaps.partition_point(|gap| gap.end <= sequence);
    gaps.get(index)?.contains(&sequence).then_some(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_new_once_in_any_order_and_for_each_process() {
        let mut delivered = DeliveredBatches::default();
        for expected in [true, false] {
            for sequence in (0..200).map(|index| index * 77 % 200) {
                for id in [1, 2].map(|instance_id| BatchId { instance_id, sequence }) {
                    assert_eq!((!delivered.contains(id), delivered.insert(id)), (expected, expected));
                }
            }
        }
    }

    #[test]
    fn gaps_and_processes_are_bounded_without_a_second_delivery() {
        let mut delivered = DeliveredBatches::default();
        for instance_id in 0..10 {
            for expected in [true, false] {
                for sequence in (1..2000).step_by(2).chain([u64::MAX - 1]) {
                    assert_eq!(delivered.insert(BatchId { instance_id, sequence }), expected);
                }
            }
            assert!(!delivered.insert(BatchId { instance_id, sequence: u64::MAX }));
        }
        assert_eq!(
            Vec::from_iter(delivered.instances.iter().map(|(_, gaps)| gaps.len())),
            [MAX_GAPS; MAX_INSTANCES]
        );
    }

    #[test]
    fn a_body_yields_a_bounded_number_of_messages_up_to_a_malformed_length() {
        assert_eq!(Messages::new(vec![0; MAX_SHARED_BYTES].into()).count(), MAX_MESSAGE_COUNT);
        assert_eq!(Messages::new(vec![0; 1 << 20].into()).count(), 1);
        assert_eq!(Vec::from_iter(Messages::new(Bytes::from_static(b"\0\0\0\x01a\0\0\0\x02b"))), ["a"]);
    }
}
