//! Transactions in the encoding of a block body, with all that sealing a block needs to know of each.

use std::ops::Range;

use bytes::{Buf, Bytes};

use crate::{
    ENTRY_HEADER_BYTES, Hash, MAX_PAYLOAD_BYTES, Transaction, merkle::compute_leaves,
    transaction::encode_id_message,
};

/// Splits the first transaction off `body`, as its payload and its big-endian `expires_at_ms`. An error leaves `body`
/// unchanged.
#[inline]
pub(crate) fn take_entry<'a>(body: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8; 8])> {
    let (expiry, mut remaining) = body.split_first_chunk()?;
    let length = remaining.try_get_u32().ok().filter(|&length| length as usize <= MAX_PAYLOAD_BYTES)?;
    let payload = remaining.split_off(..length as usize)?;
    *body = remaining;
    Some((payload, expiry))
}

/// Reads one byte of each cache line at the start of `bytes`, and returns the rest. These loads overlap, whereas each of a
/// walk over the entries waits for the previous one.
fn load_into_cache(bytes: &[u8]) -> &[u8] {
    const LINE_BYTES: usize = 64;
    let (loaded, rest) = bytes.split_at(bytes.len().min(512 * LINE_BYTES));
    std::hint::black_box(loaded.as_chunks::<LINE_BYTES>().0.iter().fold(0, |sum, line| sum ^ line[0]));
    rest
}

/// It has no object for each transaction, so a block takes any range of it with a few copies.
pub struct EntryList {
    bytes: Bytes,
    /// The start of each entry in `bytes`, and the end of the last.
    offsets: Vec<u32>,
    ids: Vec<Hash>,
    leaves: Vec<Hash>,
    expiries_ms: Vec<u64>,
}

/// Consecutive entries of an [`EntryList`].
#[derive(Clone, Copy)]
pub struct EntryRun<'a> {
    /// The whole allocation of `bytes`.
    pub(crate) buffer: &'a Bytes,
    pub(crate) bytes: &'a [u8],
    pub(crate) ids: &'a [Hash],
    pub(crate) leaves: &'a [Hash],
    pub(crate) expiries_ms: &'a [u64],
}

impl EntryList {
    /// Hashes the entries of `bytes` up to the first one that is incomplete or oversized. Panics from 4 GiB on.
    pub fn decode(bytes: Bytes) -> Self {
        Self::decode_from(bytes, 0)
    }

    /// Likewise for the entries from `offset` on.
    pub fn decode_from(bytes: Bytes, offset: usize) -> Self {
        let total_length = u32::try_from(bytes.len()).expect("a run of entries has less than 4 GiB");
        let (mut remaining, mut offsets, mut expiries_ms) =
            (&bytes[offset..], vec![offset as u32], Vec::new());
        let mut unloaded = remaining;
        let mut ids = Hash::compute_all(std::iter::from_fn(|| {
            if unloaded.len() >= remaining.len() {
                unloaded = load_into_cache(remaining);
            }
            let (payload, expiry) = take_entry(&mut remaining)?;
            offsets.push(total_length - remaining.len() as u32);
            expiries_ms.push(u64::from_be_bytes(*expiry));
            Some(encode_id_message(payload, expiry))
        }));
        ids.shrink_to_fit();
        Self { bytes, offsets, leaves: compute_leaves(&ids), ids, expiries_ms }
    }

    /// Returns the memory that a block shares if it takes the entries from `first_index` on.
    pub fn slice_buffer(&self, first_index: usize) -> Bytes {
        self.bytes.slice(self.offsets[first_index] as usize..)
    }

    pub fn get_ids(&self) -> &[Hash] {
        &self.ids
    }

    pub fn get_expiries_ms(&self) -> &[u64] {
        &self.expiries_ms
    }

    /// As [`Transaction::get_encoded_size`], for the entry at `index`.
    #[inline]
    pub fn get_encoded_size(&self, index: usize) -> usize {
        (self.offsets[index + 1] - self.offsets[index]) as usize
    }

    pub fn get_transaction(&self, index: usize) -> Transaction {
        let (start, end) = (self.offsets[index] as usize, self.offsets[index + 1] as usize);
        Transaction {
            payload: self.bytes.slice(start + ENTRY_HEADER_BYTES..end),
            expires_at_ms: self.expiries_ms[index],
        }
    }

    /// Returns `None` if `indices` is reversed or extends beyond the last entry.
    pub fn get_run(&self, indices: Range<usize>) -> Option<EntryRun<'_>> {
        let ids = self.ids.get(indices.clone())?;
        Some(EntryRun {
            buffer: &self.bytes,
            bytes: &self.bytes[self.offsets[indices.start] as usize..self.offsets[indices.end] as usize],
            ids,
            leaves: &self.leaves[indices.clone()],
            expiries_ms: &self.expiries_ms[indices],
        })
    }

    pub fn as_run(&self) -> EntryRun<'_> {
        self.get_run(0..self.ids.len()).expect("the range ends at the last entry")
    }
}

impl EntryRun<'_> {
    /// The number of bytes that the entries occupy in a block body.
    pub fn get_encoded_size(&self) -> usize {
        self.bytes.len()
    }
}
