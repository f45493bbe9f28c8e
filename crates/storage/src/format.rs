//! The on-disk format. All values are borsh-encoded. Version 2 only extends version 1, whose zero padding
//! decodes as the first value of each new field. Version 3 adds [fragments](crate::fragments): wherever a payload is said
//! to be a `Block`, it may be a map of those.
//!
//! A segment is two copies of its [`SegmentHeader`], then frames. A frame is a [`FrameHeader`] of
//! [`FRAME_HEADER_BYTES`] and a payload, padded to a multiple of that size, so that no frame header spans
//! two sectors. Everything that safety depends on is in frame headers, never in payloads.
//!
//! Integers are little-endian, and checksums are CRC-32. That of a frame header is seeded with the segment's salt and the
//! frame's offset, so transactions cannot imitate one. A frame counts as torn only if no later frame shows that it was
//! synced, and its end marker is zero, its payload has gained at least two zero words, or its payload is damaged and no
//! frame follows. A flipped bit therefore never cuts off a vote.

use std::{io, path::Path};

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::{Aggregate, Epoch, ForceApproval, FullCertificate, Hash, Header, Height, View, Vote};

use crate::{
    FORMAT_VERSION, MAX_PAYLOAD_BYTES,
    error::{Error, Result},
    file::NamedFile,
    origin::Origin,
    owner::Owner,
};

pub const FRAME_HEADER_BYTES: usize = 64;
pub const FIRST_FRAME_OFFSET: u32 = 2 * SEGMENT_HEADER_BYTES as u32;

/// More than a century of the shortest block interval. A header with a greater height is damaged.
const MAX_HEIGHT: Height = Height(1 << 39);
const MAGIC: [u8; 8] = *b"tiercert";
const SEGMENT_HEADER_BYTES: usize = 512;
/// The last bytes of every header. A bit flip cannot zero them, whereas an incomplete write does.
const END_MARKER: [u8; 2] = [0xA5; 2];
const CHECKSUM_BYTES: usize = 4;
/// A whole number of the words that [`count_zero_words`] counts.
const CHECKED_PART_BYTES: usize = 16 << 10;

fn compute_checksum(seed: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(bytes);
    hasher.finalize()
}

/// Returns `value | zero padding | checksum | END_MARKER`.
fn encode_header<const N: usize>(value: &impl BorshSerialize, seed: u32) -> [u8; N] {
    let mut bytes = [0; N];
    let (content, trailer) = bytes.split_at_mut(N - CHECKSUM_BYTES - END_MARKER.len());
    value.serialize(&mut &mut *content).expect("every header fits its fixed size");
    trailer[..CHECKSUM_BYTES].copy_from_slice(&compute_checksum(seed, content).to_le_bytes());
    trailer[CHECKSUM_BYTES..].copy_from_slice(&END_MARKER);
    bytes
}

fn decode_header<T: BorshDeserialize>(bytes: &[u8], seed: u32) -> Option<T> {
    let (mut content, checksum) = bytes[..bytes.len() - END_MARKER.len()].split_last_chunk()?;
    (compute_checksum(seed, content) == u32::from_le_bytes(*checksum)).then_some(())?;
    T::deserialize(&mut content).ok()
}

/// Whether the write of the frame header in `bytes` did not reach its end.
pub fn is_unwritten(bytes: &[u8]) -> bool {
    bytes.ends_with(&[0; END_MARKER.len()])
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub chain_id: Hash,
    pub owner: Owner,
}

impl Identity {
    /// Fails unless this node may use the file at `path`, which has the identity `found`.
    pub fn check_file(self, path: &Path, found: Self) -> Result<()> {
        let path = path.to_owned();
        if found.chain_id != self.chain_id {
            return Err(Error::WrongChain { path, found: found.chain_id, expected: self.chain_id });
        }
        if found.owner != self.owner && found.owner != Owner::Follower {
            return Err(Error::WrongValidator { path, found: found.owner, expected: self.owner });
        }
        Ok(())
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct SegmentHeader {
    pub version: u32,
    pub identity: Identity,
    pub number: u32,
    /// A random seed of the frame checksums, so that a transaction cannot imitate a frame header.
    pub salt: u32,
    /// The frames before this offset restate the `DurableState` at the creation of the segment.
    pub checkpoint_end: u32,
    /// The tip at the creation of the segment. The index file covers every height up to it.
    pub tip_height: Height,
    pub tip_view: View,
    pub origin: Origin,
    /// The length of the previous segment's file when it was sealed, or 0 if unknown, as before release 0.4.0.
    pub previous_length: u64,
    /// The epoch of every vote, proof and floor in the segment.
    pub epoch: Epoch,
    /// The last height of the previous epoch, or 0.
    pub handover_height: Height,
    /// The heights up to this one are pruned, whether or not their segments are deleted yet.
    pub pruned_height: Height,
    /// Whether an earlier segment is known to have held a vote or a floor above 0.
    pub has_voted: bool,
}

impl SegmentHeader {
    /// Returns both copies. Every format version must begin each with the magic and the version.
    pub fn encode(&self) -> Vec<u8> {
        encode_header::<SEGMENT_HEADER_BYTES>(&(MAGIC, self), 0).repeat(2)
    }

    /// Replaces the header of an existing segment.
    pub fn write_durably(&self, file: &NamedFile) -> Result<()> {
        file.write_at(0, &self.encode())?;
        file.sync()
    }

    /// Returns `None` if both copies are damaged, and an error if the segment is not for `expected`.
    pub fn read(file: &NamedFile, expected: Identity) -> Result<Option<Self>> {
        let bytes = file.read_at(0, FIRST_FRAME_OFFSET as usize)?;
        let copies: [_; 2] = bytes.split_at(SEGMENT_HEADER_BYTES).into();
        let path = file.path.clone();
        let decoded = copies.iter().find_map(|copy| decode_header::<([u8; 8], Self)>(copy, 0));
        let Some((MAGIC, header @ Self { version: 1..=FORMAT_VERSION, .. })) = decoded else {
            return match <([u8; 8], u32)>::deserialize(&mut &bytes[..]) {
                Ok((MAGIC, found)) if found > FORMAT_VERSION => Err(Error::NewerFormat { path, found }),
                _ => Ok(None),
            };
        };
        expected.check_file(&path, header.identity)?;
        Ok(Some(header).filter(|header| {
            header.tip_height <= MAX_HEIGHT
                && header.epoch.0 <= MAX_HEIGHT.0
                && header.pruned_height <= header.tip_height.saturating_sub(1)
        }))
    }
}

/// What a frame means, with all that a replay needs in order to skip its payload.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    Vote(Vote),
    Floor(View),
    StateLost,
    /// The payload is a `Certificate`.
    Proof,
    /// The payload is a `SavedCertificate` without its `epoch`.
    Saved {
        epoch: Epoch,
    },
    /// The payload is a `Block` that is not yet final.
    Block {
        view: View,
    },
    /// The payload is the `Extent` of such a block in an earlier segment.
    BlockReference {
        view: View,
    },
    /// The payload is a `Block` that only a later `Final` frame refers to.
    FinalBody,
    /// The payload is a [`FinalPayload`].
    Final {
        height: Height,
        view: View,
    },
    Report(Option<Hash>),
    Approval(ForceApproval),
    Endorsement(ForceApproval),
    /// The payload has bytes of which later blocks in this segment may consist.
    Fragment,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FinalPayload {
    pub header: Header,
    pub block: Extent,
    pub preliminary: Aggregate,
    pub full: FullCertificate,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct FrameHeader {
    /// The segment was durable up to this offset when the frame was appended.
    pub synced_offset: u32,
    pub payload_length: u32,
    pub payload_checksum: u32,
    /// The result of [`count_zero_words`] for the payload, which an incomplete write increases.
    pub zero_word_count: u32,
    pub entry: Entry,
}

pub fn count_zero_words(payload: &[u8]) -> u32 {
    payload.as_chunks::<8>().0.iter().map(|word| u32::from(*word == [0; 8])).sum()
}

/// Copies a payload, and checks each part while the processor's cache still holds it.
struct PayloadWriter<'a> {
    buffer: &'a mut [u8],
    length: usize,
    /// A multiple of [`CHECKED_PART_BYTES`], until the payload ends.
    checked_length: usize,
    hasher: crc32fast::Hasher,
    zero_word_count: u32,
}

impl PayloadWriter<'_> {
    fn check_written_bytes(&mut self) {
        let part = &self.buffer[std::mem::replace(&mut self.checked_length, self.length)..self.length];
        self.hasher.update(part);
        self.zero_word_count += count_zero_words(part);
    }
}

impl io::Write for PayloadWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let part_end = self.checked_length + CHECKED_PART_BYTES;
        let byte_count = bytes.len().min(part_end - self.length);
        self.buffer[self.length..][..byte_count].copy_from_slice(&bytes[..byte_count]);
        self.length += byte_count;
        if self.length == part_end {
            self.check_written_bytes();
        }
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl FrameHeader {
    /// Fills `buffer` with `payload` and then with zeros, and returns the header of that frame. Panics if it is too short.
    pub fn write_payload(
        entry: Entry,
        payload: &impl BorshSerialize,
        buffer: &mut [u8],
        synced_offset: u32,
    ) -> Self {
        let mut writer = PayloadWriter {
            buffer,
            length: 0,
            checked_length: 0,
            hasher: Default::default(),
            zero_word_count: 0,
        };
        payload.serialize(&mut writer).expect("writing into memory cannot fail");
        writer.check_written_bytes();
        writer.buffer[writer.length..].fill(0);
        Self {
            synced_offset,
            payload_length: writer.length as u32,
            payload_checksum: writer.hasher.finalize(),
            zero_word_count: writer.zero_word_count,
            entry,
        }
    }

    /// The checksum binds the header to its segment and its `offset`.
    pub fn encode(&self, segment: &SegmentHeader, offset: u32) -> [u8; FRAME_HEADER_BYTES] {
        encode_header(self, segment.salt ^ offset)
    }

    pub fn decode(bytes: &[u8], segment: &SegmentHeader, offset: u32) -> Option<Self> {
        (!is_unwritten(bytes)).then_some(())?;
        decode_header::<Self>(bytes, segment.salt ^ offset)
            .filter(|header| header.payload_length as usize <= MAX_PAYLOAD_BYTES)
            .filter(|header| match header.entry {
                Entry::Final { height, .. } => (Height(1)..=MAX_HEIGHT).contains(&height),
                _ => true,
            })
    }

    /// The size of the frame, with its header and padding.
    pub fn get_frame_length(&self) -> u32 {
        (FRAME_HEADER_BYTES as u32 + self.payload_length).next_multiple_of(FRAME_HEADER_BYTES as u32)
    }

    pub fn get_payload_extent(&self, segment: &SegmentHeader, offset: u32) -> Extent {
        Extent {
            segment: segment.number,
            offset: offset + FRAME_HEADER_BYTES as u32,
            length: self.payload_length,
            checksum: self.payload_checksum,
        }
    }
}

/// The location of a payload. It carries the checksum, so a wrong extent never yields data.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub segment: u32,
    pub offset: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    /// Reads the payload from the `file` of its segment, or returns `None` if it is damaged.
    pub fn read(&self, file: &NamedFile) -> Result<Option<Vec<u8>>> {
        if self.length as usize > MAX_PAYLOAD_BYTES {
            return Ok(None);
        }
        let payload = file.read_at(self.offset.into(), self.length as usize)?;
        Ok(Some(payload).filter(|payload| crc32fast::hash(payload) == self.checksum))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_describes_a_payload_of_several_parts() {
        let bytes = Vec::from_iter((0..3 * CHECKED_PART_BYTES + 5).map(|offset| u8::from(offset % 29 == 0)));
        let payload = (7_u8, &bytes, 0_u64, &bytes);
        let encoded = borsh::to_vec(&payload).unwrap();
        let mut buffer = vec![0xff; encoded.len() + 3];
        let header = FrameHeader::write_payload(Entry::FinalBody, &payload, &mut buffer, 0);
        assert_eq!(buffer, [&encoded[..], &[0; 3]].concat());
        assert_eq!(
            (header.payload_length as usize, header.payload_checksum, header.zero_word_count),
            (encoded.len(), crc32fast::hash(&encoded), count_zero_words(&encoded))
        );
    }
}
