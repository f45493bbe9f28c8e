//! The system data of a block: a sequence of Borsh-encoded chunks.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_crypto::{
    VoteSecret,
    ceremony::{Complaint, DealingKeys, Mask, Proof},
};
use tiercert_types::{Hash, Height};

use crate::{approval::Approval, fragments::hash_value};

/// No larger chunk decodes. A proposer must have at least this capacity for system data.
pub const MAX_CHUNK_BYTES: usize = 40 << 10;

/// The position of a dealer in the order in which dealers are asked.
pub(crate) type Rank = u32;
/// The old validators by their index, and then the joiners in the order of the roster.
pub(crate) type PartyIndex = u32;

/// Announces a dealing, and authenticates its fragments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub keys: DealingKeys,
    pub fragment_hashes: Arc<[Hash]>,
}

impl Manifest {
    pub fn compute_digest(&self) -> Hash {
        hash_value("manifest", self)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Message {
    /// `attempt` counts the dealer's earlier manifests, which this one replaces.
    Manifest {
        attempt: u32,
        manifest: Box<Manifest>,
    } = 0,
    Complaint {
        dealer: Rank,
        complaint: Complaint,
    } = 1,
    /// Every remaining dealing matches. With `is_for_new_set`, the sender can also start the next epoch.
    Attestation {
        is_for_new_set: bool,
    } = 2,
    Mask(Mask) = 3,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Envelope {
    pub session_id: Hash,
    pub sender: PartyIndex,
    pub message: Message,
}

impl Envelope {
    pub fn compute_digest(&self) -> Hash {
        hash_value("message", self)
    }

    pub fn sign_with(self, vote_secret: &VoteSecret) -> Chunk {
        Body::Signed { signature: vote_secret.sign_digest(&self.compute_digest()), envelope: self }.into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Body {
    Approval(Approval) = 0,
    /// A fragment of the encoded change, whose id is the digest of `hashes`.
    Content {
        change_id: Hash,
        hashes: Arc<[Hash]>,
        index: u32,
        bytes: Bytes,
    } = 1,
    Signed {
        envelope: Envelope,
        signature: Proof,
    } = 2,
    /// A fragment of the dealing whose manifest has `manifest_digest`.
    Fragment {
        manifest_digest: Hash,
        dealer: Rank,
        index: u32,
        bytes: Bytes,
    } = 3,
}

/// One message of a change, not yet verified. A clone shares its memory.
#[derive(Clone, PartialEq, Eq, BorshSerialize)]
pub struct Chunk(pub(crate) Arc<Body>);

/// Chunks on their way to a proposer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkBatch {
    /// A filter below this height may not need the chunks yet.
    pub height: Height,
    pub chunks: Vec<Chunk>,
}

impl ChunkBatch {
    /// The limit of the encoding.
    pub const MAX_BYTES: usize = 48 << 10;
    pub(crate) const HEADER_BYTES: usize = size_of::<Height>() + size_of::<u32>();

    pub fn is_within_limit(&self) -> bool {
        borsh::object_length(self).is_ok_and(|length| length <= Self::MAX_BYTES)
    }
}

/// In descending order of priority. A complaint precedes the attestations that could end its step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ChunkKind {
    Approval,
    Complaint,
    Attestation,
    Mask,
    Manifest,
    Content,
    Fragment,
}

/// The ceremony needs at most one authentic chunk with each id. A proposer includes lower ids first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ChunkId {
    pub kind: ChunkKind,
    /// The number of its sender among those of this `kind`.
    pub sender: u32,
    number: u64,
    scope: Hash,
}

impl ChunkId {
    /// Whether both are approvals of one validator, and this one has the higher sequence number.
    pub fn replaces_approval(&self, other: &Self) -> bool {
        [self.kind, other.kind] == [ChunkKind::Approval; 2] && self.sender == other.sender && self > other
    }
}

impl Chunk {
    pub fn get_id(&self) -> ChunkId {
        let (kind, sender, number, scope) = match *self.0 {
            Body::Approval(Approval { validator, sequence, .. }) => {
                (ChunkKind::Approval, validator.0, sequence, Hash::default())
            }
            Body::Content { change_id, index, .. } => (ChunkKind::Content, 0, index.into(), change_id),
            Body::Fragment { manifest_digest, dealer, index, .. } => {
                (ChunkKind::Fragment, dealer, index.into(), manifest_digest)
            }
            Body::Signed { ref envelope, .. } => {
                let (kind, number) = match envelope.message {
                    Message::Manifest { attempt, .. } => (ChunkKind::Manifest, attempt),
                    Message::Complaint { dealer, .. } => (ChunkKind::Complaint, dealer),
                    Message::Attestation { is_for_new_set } => {
                        (ChunkKind::Attestation, is_for_new_set.into())
                    }
                    Message::Mask(_) => (ChunkKind::Mask, 0),
                };
                (kind, envelope.sender, number.into(), envelope.session_id)
            }
        };
        ChunkId { kind, sender, number, scope }
    }

    pub fn is_attestation_for_new_set(&self) -> bool {
        let attestation = Message::Attestation { is_for_new_set: true };
        matches!(&*self.0, Body::Signed { envelope, .. } if envelope.message == attestation)
    }

    pub fn get_encoded_size(&self) -> usize {
        borsh::object_length(self).expect("the size of a chunk fits in usize")
    }
}

impl std::fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_id().fmt(formatter)
    }
}

impl From<Body> for Chunk {
    fn from(body: Body) -> Self {
        Self(Arc::new(body))
    }
}

impl BorshDeserialize for Chunk {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Body::deserialize_reader(&mut io::Read::take(reader, MAX_CHUNK_BYTES as u64)).map(Self::from)
    }
}

/// Encodes those of `chunks` that fit in `max_bytes`, in order.
pub fn encode_system_data<'a>(chunks: impl IntoIterator<Item = &'a Chunk>, max_bytes: usize) -> Bytes {
    let mut bytes = Vec::new();
    for chunk in chunks {
        if bytes.len() + chunk.get_encoded_size() <= max_bytes {
            chunk.serialize(&mut bytes).expect("encoding into a vector cannot fail");
        }
    }
    bytes.into()
}

/// Iterates over the chunks of `system_data`, up to the first that does not decode.
pub fn decode_system_data(mut system_data: &[u8]) -> impl Iterator<Item = Chunk> {
    std::iter::from_fn(move || Chunk::deserialize(&mut system_data).ok()).fuse()
}
