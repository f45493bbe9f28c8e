//! The messages of [`DataPath::Lanes`](tiercert_types::DataPath::Lanes), and the cut that replaces the body of a proposal.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_types::{Bitmap, Epoch, Hash, Transaction, TransportSignature, ValidatorIndex, View};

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
    /// All transactions of earlier batches are final or expired.
    pub first_open: Sequence,
    /// Whether a proposer must wait until a quorum has acknowledged this batch.
    pub is_limited: bool,
    pub needs_acknowledgement: bool,
    /// The entry validators whose transactions still wait at the source.
    pub waiting_entry_count: u32,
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

/// As [`Message::Stripes`](crate::Message::Stripes).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchStripes {
    pub batch: Arc<SignedBatchHeader>,
    pub stripes: Vec<(u8, Bytes)>,
    pub announced: StripeSet,
    pub is_repair: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LaneMessage {
    /// From an entry validator to its source. If it `is_blocked`, it sends more only after the next batch.
    Transactions {
        transactions: Vec<Transaction>,
        /// The `gas_wanted` of each. A missing one is 0.
        gas_amounts: Vec<u64>,
        is_blocked: bool,
    },
    Stripes(BatchStripes),
    /// As [`Message::StripeRequest`](crate::Message::StripeRequest).
    StripeRequest {
        id: BatchId,
        stripes: StripeSet,
        is_query: bool,
    },
    /// To a source: the sender holds its open batches through this one.
    Acknowledgement(Sequence),
    /// From a source to the next proposers: a quorum holds its batches through this one.
    Tip(Sequence),
}

/// Consecutive transactions of one batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutPart {
    pub id: BatchId,
    pub indices: Range<u32>,
}

/// A block body, as references to batches. It needs no trust, since the header commits to the resulting body.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    pub parts: Vec<CutPart>,
    pub system_data: Bytes,
}

impl Cut {
    /// No block body starts with this, since it would be the header of an oversized transaction.
    const MARKER: [u8; 12] = [0xfe; 12];
    /// Bounds the requests that one proposal causes.
    pub const MAX_PART_COUNT: usize = 256;

    pub fn has_marker(bytes: &[u8]) -> bool {
        bytes.starts_with(&Self::MARKER)
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(&(Self::MARKER, self)).expect("encoding into a vector cannot fail").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let cut: Self = borsh::from_slice(bytes.strip_prefix(&Self::MARKER)?).ok()?;
        (cut.parts.len() <= Self::MAX_PART_COUNT).then_some(cut)
    }
}
