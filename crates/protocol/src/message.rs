//! The messages between validators. The wire encoding is Borsh.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_crypto::{CheckedShare, Share};
use tiercert_types::{
    Aggregate, Bitmap, Block, Certificate, FinalBlock, FullCertificate, Genesis, Hash, Header, Height,
    Signature, Statement, Transaction, TransportSignature, ValidatorIndex, View,
};

/// The block on which threshold shares are signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Subject {
    pub height: Height,
    pub block_hash: Hash,
}

impl Subject {
    pub fn new(block: &Block) -> Self {
        Self { height: block.header.get_height(), block_hash: block.hash }
    }

    pub fn to_statement(self) -> Statement {
        Statement::Commit { height: self.height, block_hash: self.block_hash }
    }
}

/// The part of a proposal that accompanies each stripe of its body.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub header: Header,
    pub metadata: Bytes,
    pub stripe_hashes: Vec<Hash>,
    pub signature: TransportSignature,
    /// The most recent proofs that justify the parent. They prove themselves, so they are not signed.
    pub proofs: Vec<Certificate>,
}

impl Proposal {
    /// Returns the digest that the proposer signs.
    pub fn compute_digest(&self, chain_id: &Hash) -> Hash {
        let block_hash = self.header.compute_hash();
        let mut parts: Vec<&[u8]> = vec![b"tiercert/v1/proposal", &chain_id.0, &block_hash.0];
        parts.extend(self.stripe_hashes.iter().map(|hash| &hash.0[..]));
        Hash::compute(&parts)
    }
}

/// The level of the overlay at which the recipient acts on a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Hop {
    /// The recipient is the destination, and passes nothing on.
    Direct,
    /// The recipient acts for its shard.
    Shard,
    /// The recipient acts for its region.
    Region,
    /// As `Region`, and the recipient also passes the message to third regions.
    Transit,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MergeRequest {
    pub subject: Subject,
    pub attempt: u32,
    pub contributors: Bitmap,
    /// The contributors whose shares the recipient merges.
    pub part: Bitmap,
    /// Whether the recipient must verify its inputs first.
    pub recheck: bool,
}

/// How far the sender has come. The recipient answers with whatever it has beyond that.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub view: View,
    pub has_proposal: bool,
    /// The highest view below `view` whose proof the sender needs and lacks.
    pub missing_proof: Option<View>,
    pub preliminary_height: Height,
    pub full_height: Height,
    pub saved_height: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Condition {
    Running,
    /// Voting, but without a recent certificate.
    Stalled,
    Recovering,
}

/// What a starting validator needs to know of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    pub condition: Condition,
    /// The highest view that the peer knows to be prepared or skipped.
    pub highest_view: View,
}

impl Answer {
    /// Returns the digest that the peer signs. `challenge` commits to the requesters' nonces.
    pub fn compute_digest(&self, chain_id: &Hash, challenge: &Hash) -> Hash {
        let view = self.highest_view.0.to_be_bytes();
        Hash::compute(&[b"tiercert/v1/answer", &chain_id.0, &challenge.0, &[self.condition as u8], &view])
    }
}

/// An answer that is signed by a transport key, so that a delegate can pass it on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub answer: Answer,
    pub signature: TransportSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryResponse {
    pub nonce: u64,
    pub answer: Answer,
    pub highest_proof: Option<Certificate>,
    /// The highest preliminary certificate, which stands for the proofs that were pruned below it.
    pub highest_final: Option<(Header, Aggregate)>,
    /// The latest prepare or skip aggregate that lists the requester.
    pub evidence: Option<Certificate>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// First, so that its tag is [`Message::FINAL_TAG`].
    Final(FinalBlock),
    FinalRequest {
        from_height: Height,
        block_count: u32,
    },
    Block(Arc<Block>),
    BlockRequest {
        block_hash: Hash,
    },
    Stripe {
        proposal: Arc<Proposal>,
        index: u8,
        bytes: Bytes,
        hop: Hop,
    },
    StripeRequest {
        view: View,
        proposer: ValidatorIndex,
        indices: Vec<u8>,
    },
    /// To a combiner, or with `is_direct` to a collector.
    Vote {
        statement: Statement,
        signature: Signature,
        attempt: u32,
        is_direct: bool,
    },
    /// The sender rejected the recipient's vote or share, and needs it to reach the threshold.
    ResendRequest {
        statement: Statement,
        is_share: bool,
    },
    /// The aggregate of one shard, from one of its members or relayed by an aggregator.
    ShardVotes {
        votes: Certificate,
        is_relayed: bool,
    },
    Certificate(Certificate),
    /// Validators that voted recently.
    Activity {
        voters: Bitmap,
        hop: Hop,
    },
    /// To a checker, or with `is_direct` to a fallback merger that checks it too.
    Share {
        subject: Subject,
        share: Share,
        attempt: u32,
        is_direct: bool,
    },
    CheckedShares {
        subject: Subject,
        shares: Vec<(ValidatorIndex, CheckedShare)>,
    },
    /// The validators whose shares the sender can merge.
    Holdings {
        subject: Subject,
        owners: Bitmap,
    },
    MergeRequest(MergeRequest),
    /// `sum` is `None` if the sender no longer holds all shares of its part.
    PartialSum {
        subject: Subject,
        attempt: u32,
        sum: Option<Signature>,
    },
    Full {
        subject: Subject,
        certificate: FullCertificate,
    },
    Transactions {
        transactions: Vec<Transaction>,
        attempt: u32,
        hop: Hop,
    },
    Progress(Progress),
    /// With `is_delegated`, the recipient also gathers the attestations of its shard.
    RecoveryRequest {
        nonce: u64,
        is_delegated: bool,
    },
    RecoveryResponse(Box<RecoveryResponse>),
    AttestationRequest {
        challenge: Hash,
    },
    Attestation {
        challenge: Hash,
        attestation: Attestation,
    },
    Attestations {
        nonces: Vec<u64>,
        attestations: Vec<(ValidatorIndex, Attestation)>,
    },
}

impl Message {
    /// Precedes an encoded `FinalBlock`, so that stored blocks are served without being decoded.
    pub const FINAL_TAG: u8 = 0;

    /// The size of the largest message that a correct validator sends.
    pub fn get_max_size(genesis: &Genesis) -> usize {
        genesis.parameters.max_block_bytes + (256 << 10)
    }

    pub fn encode(&self) -> Bytes {
        borsh::to_vec(self).expect("encoding into a vector cannot fail").into()
    }

    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(bytes)
    }

    /// Whether the message carries transactions, and may be overtaken by votes and certificates.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Final(_) | Self::Block(_) | Self::Stripe { .. } | Self::Transactions { .. })
    }
}
