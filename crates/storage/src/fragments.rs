//! Stores a block as ranges of *fragments*, most of which were written before the block existed. The sync of a prepare
//! vote then has little left to write. See `journal/batches-written-ahead.md`.
//!
//! A fragment means nothing by itself, and a replay ignores it. Three invariants make a [`FragmentMap`] as durable as a
//! whole block:
//!
//! - Its fragments precede it in the same segment. So one sync covers them, and a torn tail that cuts one also cuts the map.
//! - It holds the checksum of each fragment.
//! - A part of a body is taken from a fragment only if it is the same immutable memory.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_types::Block;

use crate::{
    MAX_PAYLOAD_BYTES,
    appender::Appender,
    error::{Error, Result},
    file::NamedFile,
    format::{Entry, Extent},
};

/// Precedes an encoded [`FragmentMap`]. An encoded `Block` begins with its epoch, which never has this value.
const MAP_MARKER: [u8; 8] = [0xff; 8];

#[derive(BorshSerialize, BorshDeserialize)]
struct FragmentRange {
    fragment_index: u32,
    offset: u32,
    length: u32,
}

/// The concatenation of its `ranges` is the encoding of a `Block`. Its own encoding is shorter than that block's body.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct FragmentMap {
    fragments: Vec<Extent>,
    ranges: Vec<FragmentRange>,
}

impl FragmentMap {
    /// Returns `None` if `payload` is a whole block.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let map: Self = borsh::from_slice(payload.strip_prefix(&MAP_MARKER)?).ok()?;
        (map.get_block_length() <= MAX_PAYLOAD_BYTES).then_some(map)
    }

    pub fn get_block_length(&self) -> usize {
        self.ranges.iter().map(|range| range.length as usize).sum()
    }

    fn push_range(&mut self, fragment_index: usize, offset: usize, length: usize) {
        let [fragment_index, offset, length] = [fragment_index, offset, length].map(|value| value as u32);
        match self.ranges.last_mut() {
            Some(last) if last.fragment_index == fragment_index && last.offset + last.length == offset => {
                last.length += length
            }
            _ => self.ranges.push(FragmentRange { fragment_index, offset, length }),
        }
    }

    /// Reads the encoded block from the `file` of its segment, or returns `None` if a fragment is damaged.
    fn read_block(&self, file: &NamedFile) -> Result<Option<Vec<u8>>> {
        let mut bytes = Vec::with_capacity(self.get_block_length());
        for group in self.ranges.chunk_by(|first, second| first.fragment_index == second.fragment_index) {
            let Some(extent) = self.fragments.get(group[0].fragment_index as usize) else { return Ok(None) };
            let Some(fragment) = extent.read(file)? else { return Ok(None) };
            for &FragmentRange { offset, length, .. } in group {
                let Some(part) = fragment.get(offset as usize..offset as usize + length as usize) else {
                    return Ok(None);
                };
                bytes.extend_from_slice(part);
            }
        }
        Ok(Some(bytes))
    }

    /// Reads `block_range` of the encoded block, and verifies no checksum.
    pub fn read_unverified_range(&self, file: &NamedFile, block_range: Range<usize>) -> Option<Vec<u8>> {
        let (mut bytes, mut position) = (Vec::with_capacity(block_range.len()), 0);
        for range in &self.ranges {
            let [start, end] = [block_range.start, block_range.end]
                .map(|bound| bound.saturating_sub(position).min(range.length as usize));
            position += range.length as usize;
            if start < end {
                let fragment = self.fragments.get(range.fragment_index as usize)?;
                let offset = u64::from(fragment.offset) + u64::from(range.offset) + start as u64;
                bytes.extend(file.read_at(offset, end - start).ok()?);
            }
        }
        Some(bytes)
    }
}

/// Reads the encoding of the block at `extent` of `file`, whole or from its fragments. Returns `None` if it is damaged.
pub fn read_encoded_block(extent: Extent, file: &NamedFile) -> Result<Option<Vec<u8>>> {
    let payload = extent.read(file)?;
    payload.as_deref().and_then(FragmentMap::decode).map_or(Ok(payload), |map| map.read_block(file))
}

/// Encodes as the concatenation of its slices, without any length.
struct Concatenation<'a>(&'a [&'a [u8]]);

impl BorshSerialize for Concatenation<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0.iter().try_for_each(|slice| writer.write_all(slice))
    }
}

/// Returns the offset of `part` in `buffer`, if it is a slice of the same memory.
fn find_offset(buffer: &[u8], part: &[u8]) -> Option<usize> {
    let offset = part.as_ptr().addr().checked_sub(buffer.as_ptr().addr())?;
    (offset + part.len() <= buffer.len()).then_some(offset)
}

/// Whether the body of `block` has a slice of `batch`.
pub fn shares_memory(block: &Block, batch: &[u8]) -> bool {
    block.body.get_parts().iter().any(|part| find_offset(batch, part).is_some())
}

/// The batches in the active segment that no block has used yet.
#[derive(Default)]
pub struct PendingFragments {
    /// Each buffer is retained, so that no other content can get its address.
    batches: Vec<(Bytes, Extent)>,
    /// The bytes of all batches in the segment, less those that blocks have used.
    unused_bytes: usize,
}

impl PendingFragments {
    pub fn get_unused_bytes(&self) -> usize {
        self.unused_bytes
    }

    pub fn push_batch(&mut self, appender: &mut Appender, batch: Bytes) -> Result<()> {
        let extent = appender.push(Entry::Fragment, &Concatenation(&[&batch]))?;
        self.unused_bytes += batch.len();
        self.batches.push((batch, extent));
        Ok(())
    }

    /// Frees the batches that nobody else holds, and that therefore no block can share.
    pub fn release_dropped_batches(&mut self) {
        self.batches.retain(|(batch, _)| !batch.is_unique());
    }

    /// Buffers `block` as a frame with `entry`, which is a [`FragmentMap`] if that saves bytes. Returns its extent.
    pub fn push_block(&mut self, appender: &mut Appender, entry: Entry, block: &Block) -> Result<Extent> {
        // The first fragment is written now, and has all that no batch has.
        let prefix = block.encode_prefix();
        let (mut remainder, mut remainder_bytes) = (vec![&prefix[..]], prefix.len());
        let (mut map, mut used_indices) = (FragmentMap::default(), Vec::new());
        map.push_range(0, 0, prefix.len());
        for part in block.body.get_parts() {
            let mut batches = self.batches.iter().enumerate();
            match batches.find_map(|(index, (batch, _))| Some((index, find_offset(batch, part)?))) {
                Some((index, offset)) => {
                    let position = used_indices.iter().position(|&used| used == index).unwrap_or_else(|| {
                        used_indices.push(index);
                        used_indices.len() - 1
                    });
                    map.push_range(1 + position, offset, part.len());
                }
                None => {
                    map.push_range(0, remainder_bytes, part.len());
                    remainder.push(part);
                    remainder_bytes += part.len();
                }
            }
        }
        map.fragments.push(Extent::default());
        map.fragments.extend(used_indices.iter().map(|&index| self.batches[index].1));
        let (length, map_bytes) = (map.get_block_length(), borsh::object_length(&(MAP_MARKER, &map)));
        if length > MAX_PAYLOAD_BYTES {
            return Err(Error::RecordTooLarge { length });
        }
        let shared_bytes = length - remainder_bytes;
        if !map_bytes.is_ok_and(|map_bytes| map_bytes < shared_bytes) {
            return appender.push(entry, block);
        }
        map.fragments[0] = appender.push(Entry::Fragment, &Concatenation(&remainder))?;
        assert!(
            map.fragments.iter().all(|fragment| fragment.segment == appender.header.number),
            "the fragments of a block must be in the active segment"
        );
        self.unused_bytes = self.unused_bytes.saturating_sub(shared_bytes);
        self.batches.retain(|(batch, _)| !shares_memory(block, batch));
        appender.push(entry, &(MAP_MARKER, map))
    }
}
