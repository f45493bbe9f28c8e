//! The messages of the lanes, and the cut that replaces the body of a proposal.

use std::{io, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Bytes, BytesMut};
use tiercert_consensus::BlockId;
use tiercert_types::{
    Bitmap, Epoch, Hash, MAX_PAYLOAD_BYTES, Transaction, TransportSignature, ValidatorIndex, View,
};

use crate::coding::{StripeLayout, StripeSet};

/// Numbers the batches of one source consecutively.
pub type Sequence = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchId {
    pub source: ValidatorIndex,
    pub sequence: Sequence,
}

/// What a source signs for one batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    pub id: BatchId,
    /// Selects the roles.
    pub view: View,
    /// No transaction of this or a later batch must wait for those of the batches before `first_open`.
    pub first_open: Sequence,
    /// Whether a proposer must wait until a quorum has acknowledged this batch and the earlier ones.
    pub is_limited: bool,
    pub layout: StripeLayout,
    /// The `via` and the `destination` of each [`Transit`](crate::Transit).
    pub transits: Vec<[u32; 2]>,
    pub absent: Option<Bitmap>,
}

impl BatchHeader {
    pub fn compute_digest(&self, chain_id: &Hash, epoch: Epoch) -> Hash {
        let signed = borsh::to_vec(&(epoch, self)).expect("encoding into a vector cannot fail");
        Hash::compute(&[b"tiercert/v5/batch", &chain_id.0, &signed])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBatchHeader {
    pub header: BatchHeader,
    pub signature: TransportSignature,
}

impl SignedBatchHeader {
    /// Tells the batch from one that a faulty proposer invents.
    pub fn get_fingerprint(&self) -> u32 {
        u32::from_be_bytes(
            self.header
                .layout
                .hashes
                .first()
                .and_then(|hash| hash.0.first_chunk().copied())
                .unwrap_or_default(),
        )
    }
}

/// As [`Message::Stripes`](crate::Message::Stripes).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchStripes {
    pub batch: Arc<SignedBatchHeader>,
    pub stripes: Vec<(u8, Bytes)>,
    pub announced: StripeSet,
    pub is_repair: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneEntry {
    pub transaction: Transaction,
    /// The `gas_wanted` that its entry validator claims.
    pub gas: u64,
}

/// A part of a *stream*: all that its sender holds and no final block or base has, in the order of each client.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub stream_id: u64,
    /// The number of entries in the earlier segments.
    pub offset: u64,
    #[borsh(deserialize_with = "decode_entries")]
    pub entries: Vec<LaneEntry>,
}

impl Segment {
    /// The id of an offer's stream: the low 48 bits of `secret`, and then the index of its `origin`.
    pub fn build_stream_id(secret: u64, origin: ValidatorIndex) -> u64 {
        secret << u16::BITS | u64::from(origin.0 as u16)
    }

    /// Whether the offer with `stream_id` is that of `validator` itself. The ids of version 0.5.0 name no origin.
    pub fn is_origin(stream_id: u64, validator: ValidatorIndex) -> bool {
        stream_id as u16 == validator.0 as u16
    }
}

/// The payloads of a segment share allocations of up to this size, which is also the most that a small one retains.
const SHARED_BUFFER_BYTES: usize = 4096;

/// As the derived decoding, which would allocate for each payload. It refuses one above [`MAX_PAYLOAD_BYTES`].
fn decode_entries(reader: &mut impl io::Read) -> io::Result<Vec<LaneEntry>> {
    let (mut entries, mut buffer) = (Vec::new(), BytesMut::new());
    for remaining_count in (1..=u32::deserialize_reader(reader)? as usize).rev() {
        let length = u32::deserialize_reader(reader)? as usize;
        if length > MAX_PAYLOAD_BYTES {
            let message = format!("a payload has {length} bytes, and the limit is {MAX_PAYLOAD_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        if buffer.capacity() < length {
            buffer =
                BytesMut::with_capacity(length * remaining_count.min(SHARED_BUFFER_BYTES / length).max(1));
        }
        buffer.resize(length, 0);
        reader.read_exact(&mut buffer)?;
        let (expires_at_ms, gas) = BorshDeserialize::deserialize_reader(reader)?;
        entries.push(LaneEntry {
            transaction: Transaction { payload: buffer.split().freeze(), expires_at_ms },
            gas,
        });
    }
    Ok(entries)
}

/// `validator` holds the open batches of a lane through `id`. It is unsigned, and affects only timing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    pub validator: ValidatorIndex,
    pub id: BatchId,
    /// For how long its latest batches have waited for repairs, while its link was idle.
    pub repair_wait_us: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LaneMessage {
    /// From an entry validator to its source.
    Transactions {
        segment: Segment,
        needs_receipt: bool,
    },
    /// Repeats `needs_receipt`, and overtakes the bulk messages.
    ReceiptRequest {
        stream_id: u64,
    },
    /// From a source: this many entries of the stream have left its queue.
    Receipt {
        stream_id: u64,
        taken_count: u64,
        is_limited: bool,
    },
    /// To the proposer of `view`, or to a source that passes it on to that `destination`.
    Offer {
        segment: Segment,
        view: View,
        /// The stream omits the entries that this block and its ancestors hold, so only a descendant may take it.
        base: Option<BlockId>,
        destination: Option<ValidatorIndex>,
    },
    Stripes(BatchStripes),
    /// As [`Message::StripeRequest`](crate::Message::StripeRequest).
    StripeRequest {
        id: BatchId,
        stripes: StripeSet,
        is_query: bool,
    },
    /// To a source, in a large set through the sender's combiners.
    Acknowledgements(Vec<Acknowledgement>),
    /// From a source to the next proposers: a quorum holds its batches through `quorum_tip`. Those through
    /// `limited_tip` must wait for that.
    Tip {
        quorum_tip: Sequence,
        limited_tip: Sequence,
    },
    /// Two batches with one id.
    Equivocation([Arc<SignedBatchHeader>; 2]),
}

impl LaneMessage {
    pub fn get_offer_stream_id(&self) -> Option<u64> {
        match self {
            Self::Offer { segment, .. } => Some(segment.stream_id),
            _ => None,
        }
    }
}

/// The transactions that a block takes from one batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutPart {
    pub id: BatchId,
    pub fingerprint: u32,
    pub indices: Range<u32>,
    /// The duplicates and final transactions within `indices`, from their start on. Each gap is a number of entries to
    /// take and then a number to skip. All after the last gap are taken.
    pub gaps: Vec<[u8; 2]>,
}

impl CutPart {
    /// Takes the entries at `indices`, which must ascend. Returns `None` if there is none.
    pub fn new(id: BatchId, fingerprint: u32, mut indices: impl Iterator<Item = u32>) -> Option<Self> {
        let start = indices.next()?;
        let (mut gaps, mut run) = (Vec::new(), start..start + 1);
        for index in indices {
            if index > run.end {
                let (mut taken_count, mut skipped_count) = (run.end - run.start, index - run.end);
                while skipped_count > 0 {
                    let taken = taken_count.min(u8::MAX.into());
                    let skipped = if taken == taken_count { skipped_count.min(u8::MAX.into()) } else { 0 };
                    gaps.push([taken as u8, skipped as u8]);
                    (taken_count, skipped_count) = (taken_count - taken, skipped_count - skipped);
                }
                run.start = index;
            }
            run.end = index + 1;
        }
        Some(Self { id, fingerprint, indices: start..run.end, gaps })
    }

    fn is_well_formed(&self) -> bool {
        let gap_length: u64 = self.gaps.as_flattened().iter().map(|&count| u64::from(count)).sum();
        u64::from(self.indices.start) + gap_length < self.indices.end.into()
    }

    /// Iterates over the ranges of the taken entries, none of which is empty.
    pub fn iter_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let mut start = self.indices.start as usize;
        let ranges = self.gaps.iter().map(Some).chain([None]).map(move |gap| {
            let end = gap.map_or(self.indices.end as usize, |&[taken, _]| start + usize::from(taken));
            std::mem::replace(&mut start, end + gap.map_or(0, |&[_, skipped]| skipped.into()))..end
        });
        ranges.filter(|range| !range.is_empty())
    }
}

/// A block body, as references to batches. It needs no trust, since the header commits to the resulting body.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// In the order of their ids, and at most one for each batch.
    pub parts: Vec<CutPart>,
    /// The encoded transactions that follow those of `parts`.
    pub inline_entries: Bytes,
    pub system_data: Bytes,
}

impl Cut {
    /// No block body starts with this, since it would be the header of an oversized transaction.
    const MARKER: [u8; 12] = [0xfe; 12];
    /// Bounds the requests that one proposal causes.
    pub const MAX_PART_COUNT: usize = 256;

    pub fn iter_batch_ids(&self) -> impl Iterator<Item = BatchId> {
        self.parts.iter().map(|part| part.id)
    }

    pub fn has_marker(bytes: &[u8]) -> bool {
        bytes.starts_with(&Self::MARKER)
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(&(Self::MARKER, self)).expect("encoding into a vector cannot fail").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let cut: Self = borsh::from_slice(bytes.strip_prefix(&Self::MARKER)?).ok()?;
        let is_well_formed = cut.parts.len() <= Self::MAX_PART_COUNT
            && cut.parts.is_sorted_by(|first, second| first.id < second.id)
            && cut.parts.iter().all(CutPart::is_well_formed);
        is_well_formed.then_some(cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: BatchId = BatchId { source: ValidatorIndex(0), sequence: 1 };

    fn decode_parts(parts: &[CutPart]) -> Option<Vec<CutPart>> {
        Cut::decode(&Cut { parts: parts.to_vec(), ..Cut::default() }.encode()).map(|cut| cut.parts)
    }

    #[test]
    fn part_yields_its_indices_for_runs_and_gaps_of_any_length() {
        for taken_count in [1, 254, 255, 256, 510, 511] {
            for skipped_count in [0, 1, 255, 256, 511] {
                let period = taken_count + skipped_count;
                let indices =
                    Vec::from_iter((3..3 * period + 4).filter(|index| index % period < taken_count));
                let parts = decode_parts(&[CutPart::new(ID, 0, indices.iter().copied()).unwrap()]).unwrap();
                assert_eq!(
                    Vec::from_iter(parts[0].iter_ranges().flatten().map(|index| index as u32)),
                    indices
                );
            }
        }
    }

    #[test]
    fn segment_decodes_with_payloads_of_any_valid_size() {
        let build_segment = |lengths: &[usize]| {
            let entries = lengths.iter().map(|&length| LaneEntry {
                transaction: Transaction { payload: vec![length as u8; length].into(), expires_at_ms: 5 },
                gas: length as u64,
            });
            Segment { stream_id: 1, offset: 2, entries: entries.collect() }
        };
        let decode = |segment: &Segment| borsh::from_slice::<Segment>(&borsh::to_vec(segment).unwrap()).ok();
        let segment = build_segment(&[0, 300, 0, 299, 301, 4000, 1, MAX_PAYLOAD_BYTES, 7]);
        assert_eq!(decode(&segment), Some(segment));
        assert_eq!(decode(&build_segment(&[MAX_PAYLOAD_BYTES + 1])), None);
    }

    #[test]
    fn cut_with_a_repeated_batch_or_gaps_beyond_its_indices_is_malformed() {
        let part = CutPart::new(ID, 0, [4, 6].into_iter()).unwrap();
        assert!(decode_parts(&[part.clone(), part.clone()]).is_none());
        assert!(decode_parts(&[CutPart { gaps: vec![[1, 2]], ..part }]).is_none());
    }
}
