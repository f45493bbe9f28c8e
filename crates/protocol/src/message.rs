//! The messages between validators. The wire encoding is Borsh. A certificate may be followed by a [`Hint`].
//!
//! ```text
//! bytes --decode--> Message --ingress--> VerifiedMessage --encode--> bytes
//! ```
//!
//! The parts of a validator receive and send only [`VerifiedMessage`], so none can trust or relay a
//! certificate or a block that was not verified.

mod lanes;
mod survey;

use std::{
    io,
    sync::{Arc, LazyLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tiercert_consensus::{BlockId, Verified};
use tiercert_crypto::{CheckedShare, Hint, Share};
use tiercert_dkg::ChunkBatch;
use tiercert_types::{
    Aggregate, Bitmap, Block, Certificate, Epoch, ExecutionVote, FinalBlock, FullCertificate, Hash, Header,
    Height, MAX_BLOCK_BYTES, Signature, Statement, TransportSignature, ValidatorIndex, View,
};

pub use self::lanes::{
    Acknowledgement, BatchHeader, BatchId, BatchStripes, Cut, CutPart, LaneEntry, LaneMessage, Segment,
    Sequence, SignedBatchHeader,
};
pub use self::survey::{
    AnswerGroup, Condition, Fact, MAX_GROUPS_PER_KIND, NoncePath, RequestKind, Scope, SurveyOptions,
    SurveyStep,
};
use crate::coding::{MAX_COPIED_BYTES, StripeLayout, StripeSet};

/// An answer with blocks ends once it has reached this size, so that it fits into the peer's send queue.
pub const MAX_ANSWER_BYTES: usize = 3 << 20;
/// The most blocks in one answer.
pub const MAX_ANSWER_BLOCKS: u32 = 64;
/// The stripes of a body up to this size are no bulk messages. It covers the longest cut, with the inline transactions that
/// a block has beside a limited lane.
const MAX_URGENT_BODY_BYTES: usize = 32 << 10;
/// The size of any message apart from the block body or the stripe in it.
pub(crate) const MAX_OVERHEAD_BYTES: usize = 256 << 10;

/// A block whose body has not been checked against its header. It is encoded like a [`Block`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockParts {
    pub header: Header,
    pub metadata: Vec<u8>,
    pub body: Vec<u8>,
}

impl From<&Block> for BlockParts {
    fn from(block: &Block) -> Self {
        Self {
            header: block.header.clone(),
            metadata: block.metadata.to_vec(),
            body: block.body.to_bytes().into(),
        }
    }
}

/// Both certificates of a block. A full one never travels alone, because it does not show vote keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullProof {
    pub preliminary: Aggregate,
    pub full: FullCertificate,
    pub block_id: BlockId,
}

impl From<&FinalBlock> for FullProof {
    fn from(FinalBlock { block, preliminary, full }: &FinalBlock) -> Self {
        Self { preliminary: preliminary.clone(), full: full.clone(), block_id: BlockId::new(block) }
    }
}

/// The relays of region `via` pass a proposal on to region `destination`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transit {
    pub via: u32,
    pub destination: u32,
}

/// The part of a proposal that accompanies each stripe of its body.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal<C = Certificate> {
    pub header: Header,
    pub metadata: Bytes,
    pub layout: StripeLayout,
    pub transits: Vec<Transit>,
    /// The validators that the stripes avoid as relays.
    pub absent: Option<Bitmap>,
    /// Recent votes of the validators that the metadata makes active. Voters verify them, and relays do not.
    pub evidence: Vec<Certificate>,
    /// One for each execution in the metadata. Likewise, only voters verify them.
    pub execution_certificates: Vec<Aggregate>,
    pub signature: TransportSignature,
    /// The most recent proofs that justify the parent. They are not signed: each relay answers for them.
    pub proofs: Vec<C>,
}

/// What shows that `proposer` signed some proposal for `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalSignature {
    pub view: View,
    pub proposer: ValidatorIndex,
    pub content_hash: Hash,
    pub signature: TransportSignature,
}

impl ProposalSignature {
    /// The first views of an epoch repeat the numbers of the closing views before it.
    pub fn compute_digest(&self, chain_id: &Hash, epoch: Epoch) -> Hash {
        Hash::compute(&[
            b"tiercert/v5/proposal",
            &chain_id.0,
            &encode(&(epoch, self.view, self.content_hash)),
        ])
    }
}

impl<C> Proposal<C> {
    /// The most views whose proofs accompany a proposal. Older proofs are pulled.
    pub const MAX_ATTACHED_VIEWS: usize = 8;

    /// Returns an unsigned proposal whose only stripe is the body of `block`.
    pub fn for_whole_block(block: &Block, proofs: Vec<C>) -> Self {
        let body = block.body.to_bytes();
        Self {
            header: block.header.clone(),
            metadata: block.metadata.clone(),
            layout: StripeLayout::new(&body, 1, std::slice::from_ref(&body)),
            transits: Vec::new(),
            absent: None,
            evidence: Vec::new(),
            execution_certificates: Vec::new(),
            signature: Default::default(),
            proofs,
        }
    }

    /// Returns the digest that the proposer signs.
    pub fn compute_digest(&self, chain_id: &Hash) -> Hash {
        self.get_signature().compute_digest(chain_id, self.header.get_epoch())
    }

    pub fn get_signature(&self) -> ProposalSignature {
        let signed = (
            self.header.compute_hash(),
            &self.layout,
            &self.transits,
            &self.absent,
            &self.evidence,
            &self.execution_certificates,
        );
        let (view, proposer) = (self.header.get_view(), self.header.get_proposer());
        ProposalSignature {
            view,
            proposer,
            content_hash: Hash::compute(&[&encode(&signed)]),
            signature: self.signature,
        }
    }

    /// Returns the region that passes the proposal on to `region`.
    pub(crate) fn find_transit(&self, region: usize) -> Option<usize> {
        self.transits
            .iter()
            .find(|transit| transit.destination as usize == region)
            .map(|transit| transit.via as usize)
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
}

/// The vote of one validator on an execution, the sum of a shard's votes, or a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedExecution {
    pub vote: ExecutionVote,
    pub aggregate: Aggregate,
}

/// How checked shares came to a merger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ShareRoute {
    /// From their checker.
    Regular,
    /// From a merger of another region, which has not checked them.
    Relayed,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MergeRequest {
    pub attempt: u32,
    pub contributors: Bitmap,
    /// The contributors whose shares the recipient merges.
    pub part: Bitmap,
    /// Whether the recipient must verify its inputs first.
    pub recheck: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum QueryReason {
    Repair,
    /// The sender is behind. It asks its `parent` on the same host to announce each new block.
    CatchUp {
        parent: Option<ValidatorIndex>,
    },
}

impl QueryReason {
    pub fn get_parent(self) -> Option<ValidatorIndex> {
        match self {
            Self::Repair => None,
            Self::CatchUp { parent } => parent,
        }
    }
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

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryResponse<C = Certificate> {
    pub nonce: u64,
    /// The highest proof, preliminary certificate and saved certificate.
    pub certificates: Vec<C>,
    /// The latest aggregates of each kind that list the requester. Those of a view may lack a quorum.
    pub evidence: Vec<Certificate>,
}

/// A [`Message::RecoveryRequest`] that passes one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EvidenceRequest {
    pub requester: ValidatorIndex,
    pub witness: ValidatorIndex,
    pub nonce: u64,
}

/// Answers an [`EvidenceRequest`]. The relay verifies only `signature`, and `witness` answers for `response`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedEvidence {
    pub requester: ValidatorIndex,
    pub witness: ValidatorIndex,
    pub response: RecoveryResponse,
    pub signature: TransportSignature,
}

impl SignedEvidence {
    /// Returns the digest that the witness signs.
    pub fn compute_digest(&self, chain_id: &Hash, epoch: Epoch) -> Hash {
        let signed = encode(&(epoch, self.requester, self.witness, &self.response));
        Hash::compute(&[b"tiercert/v5/evidence", &chain_id.0, &signed])
    }
}

/// The sender passes a [`RoutedMessage`] for `destination` on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    pub destination: ValidatorIndex,
    /// A recent one of `destination`.
    pub nonce: Hash,
    /// The validators from the sender through `destination`.
    pub path: Bitmap,
}

/// The encoded message `payload`, on its way through other validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoutedMessage {
    pub origin: ValidatorIndex,
    pub destination: ValidatorIndex,
    /// That of the [`Route`]. With `sequence`, it prevents replays.
    pub nonce: Hash,
    pub sequence: u64,
    pub is_bulk: bool,
    pub payload: Bytes,
    pub signature: TransportSignature,
    /// The relays so far. It is not signed, and ends a loop.
    pub hop_count: u16,
}

impl RoutedMessage {
    /// Returns the digest that the origin signs.
    pub fn compute_digest(&self, chain_id: &Hash, epoch: Epoch) -> Hash {
        let header = encode(&(epoch, self.origin, self.destination, self.nonce, self.sequence, self.is_bulk));
        Hash::compute(&[b"tiercert/v5/routed", &chain_id.0, &header, &self.payload])
    }
}

/// `C` is a certificate, `F` a [`FullProof`] and `B` a block. The defaults are their unverified forms.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message<C: Clone = Certificate, F = FullProof, B = BlockParts> {
    // Only the first three kinds, `Routed` and `Lane` may be large.
    Final {
        block: B,
        proof: F,
    },
    Block(B),
    Stripes {
        proposal: Arc<Proposal<C>>,
        /// By ascending index. An announcement may have none.
        stripes: Vec<(u8, Bytes)>,
        /// The stripes that the recipient may request from the sender.
        announced: StripeSet,
        /// Whether a stripe was requested or restored on its way, so that its time says nothing of the links.
        is_repair: bool,
    },
    FinalRequest {
        from_height: Height,
        block_count: u32,
    },
    /// For a block that is not yet stored, and as many of its ancestors.
    BlockRequest {
        block_hash: Hash,
        ancestor_count: u32,
    },
    StripeRequest {
        view: View,
        proposer: ValidatorIndex,
        stripes: StripeSet,
        /// Asks only for an announcement.
        is_query: bool,
    },
    /// To a combiner, or with `is_direct` to a collector.
    Vote {
        statement: Statement,
        signature: Signature,
        attempt: u32,
        is_direct: bool,
        /// For the `nonce_root` of the next block.
        nonce: Option<Hash>,
    },
    /// The sender rejected the recipient's vote or share, and needs it to reach the threshold.
    ResendRequest {
        statement: Statement,
        is_share: bool,
    },
    /// The votes of a shard from its combiner, or those of a region from an aggregator. The sender has verified them.
    Votes(Certificate),
    Certificate(C),
    /// Answers a vote for another block of the view, or is one half of a proof of equivocation.
    ProposalSignature(ProposalSignature),
    /// The commit votes of its region that reached an aggregator in time, or a store vote from an inactive region.
    Activity(Certificate),
    Probe {
        sent_at_us: u64,
    },
    /// Also has the responder's delay to each region, and in a small set the peers that do not answer its probes.
    ProbeReply {
        sent_at_us: u64,
        delays_us: Vec<u32>,
        unreached_peers: Vec<ValidatorIndex>,
    },
    /// To a checker, or with `is_direct` to a fallback merger that checks it too.
    Share {
        block_id: BlockId,
        share: Share,
        attempt: u32,
        is_direct: bool,
    },
    CheckedShares {
        block_id: BlockId,
        shares: Vec<(ValidatorIndex, CheckedShare)>,
        route: ShareRoute,
    },
    /// The validators whose shares the sender can merge.
    HeldShares {
        block_id: BlockId,
        owners: Bitmap,
    },
    /// The preliminary certificate names the block, and shows that its merge may start.
    MergeRequest {
        preliminary: C,
        request: MergeRequest,
    },
    /// `sum` is `None` if the sender no longer holds all shares of its part.
    PartialSum {
        block_id: BlockId,
        attempt: u32,
        sum: Option<Signature>,
    },
    Full(F),
    Progress(Progress),
    /// Asks for the latest votes of the sender, which is starting.
    RecoveryRequest {
        nonce: u64,
    },
    RecoveryResponse(RecoveryResponse<C>),
    /// `certificates` are the sender's latest, which prove the views in the answers.
    Survey {
        step: SurveyStep,
        certificates: Vec<C>,
    },
    ClockRequest {
        nonce: Hash,
    },
    ClockResponse {
        nonce: Hash,
        wall_us: u64,
    },
    /// Precedes the blocks that answer a `FinalRequest`, so that a slow answer differs from a lost request.
    FinalAcknowledgement {
        from_height: Height,
    },
    /// Asks for `StoredHeights`, if the recipient stores `height`.
    HeightQuery {
        height: Height,
        reason: QueryReason,
    },
    /// The sender would serve the blocks from `first` through `last`.
    StoredHeights {
        first: Height,
        last: Height,
    },
    /// For the `nonce_root` of the next block: from a shard member, or with [`Hop::Direct`] the root of a shard.
    Nonce {
        nonce: Hash,
        hop: Hop,
    },
    /// Leads from a nonce or root of the recipient to the `nonce_root` of a block.
    NoncePath(NoncePath),
    /// The proposer of this block has received its prepare proof.
    ProposalConfirmation {
        header: Header,
        /// `None` if the sender is a relay, and not the proposer.
        proof: Option<Aggregate>,
    },
    /// To a proposer: the sender is about to exit, and must not be reported as active.
    Shutdown,
    /// From its requester to a relay, and from that to its witness.
    EvidenceRequest(EvidenceRequest),
    /// Returns through the same relay.
    SignedEvidence(SignedEvidence),
    RouteQuery {
        nonce: Hash,
    },
    /// Answers the query with `nonce`.
    Routes {
        nonce: Hash,
        is_voting: bool,
        routes: Vec<Route>,
    },
    Routed(RoutedMessage),
    /// Shows that the sender has reached the recipient since this block was proposed. With `is_query`, it requests the same.
    BlockEcho {
        block_hash: Hash,
        is_query: bool,
    },
    Lane(LaneMessage),
    /// To a combiner, or with [`Hop::Direct`] to a proposer or collector. The sender has verified the signatures.
    ExecutionVotes {
        votes: Vec<SignedExecution>,
        hop: Hop,
    },
    /// Chunks of a key ceremony, for a proposer at [`Hop::Direct`], and otherwise for a forwarder.
    Chunks {
        batch: ChunkBatch,
        hop: Hop,
    },
    /// The sender has begun the trial of a drain.
    DrainAnnouncement,
    /// To a draining validator: the sender has begun to refuse its clients.
    DrainObjection,
    /// The sender's operator has chosen this last block for a forced handover.
    Endorsement {
        block_hash: Hash,
    },
    /// Begins or ends a time in which the sender fetches stored blocks, and needs no stripes.
    StripePause {
        is_paused: bool,
    },
    /// To a draining validator: no survey reaches the sender, so no quorum should depend on it.
    MissingSurveys,
}

pub type VerifiedProposal = Proposal<Verified<Certificate>>;

/// The only type that the outbox sends.
///
/// ```
/// # use {tiercert_consensus::Verified, tiercert_protocol::{Message, VerifiedMessage}, tiercert_types::Certificate};
/// let relay = |proof: Verified<Certificate>| -> VerifiedMessage { Message::Certificate(proof) };
/// ```
///
/// Relaying an unverified proof does not compile:
///
/// ```compile_fail,E0308
/// # use {tiercert_protocol::{Message, VerifiedMessage}, tiercert_types::Certificate};
/// let relay = |proof: Certificate| -> VerifiedMessage { Message::Certificate(proof) };
/// ```
pub type VerifiedMessage = Message<Verified<Certificate>, Verified<FullProof>, Arc<Block>>;

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    // A vector that grows would copy the earlier stripes again.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("encoding into a vector cannot fail");
    bytes
}

impl<C: Clone + BorshSerialize, F: BorshSerialize, B: BorshSerialize> Message<C, F, B> {
    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }

    /// Ignores `hint` unless the message is a [`Message::Certificate`] or a [`Message::Full`].
    pub fn encode_with_hint(&self, hint: Option<&Hint>) -> Bytes {
        match (self, hint) {
            (Self::Certificate(_) | Self::Full(_), Some(hint)) => encode(&(self, hint)).into(),
            _ => self.encode(),
        }
    }

    /// Whether [`Message::StripePause`] withholds it. A copied proposal is too small to matter.
    pub fn has_pausable_stripes(&self) -> bool {
        match self {
            Self::Stripes { proposal, stripes, .. } => !stripes.is_empty() && !proposal.layout.is_copied(),
            Self::Lane(LaneMessage::Stripes(message)) => !message.stripes.is_empty(),
            _ => false,
        }
    }

    /// Whether the message carries transactions, and may be overtaken by votes and certificates.
    pub fn is_bulk(&self) -> bool {
        // The round waits for a cut or a small body, which must not queue behind the batches of later blocks.
        if let Self::Stripes { proposal, stripes, .. } = self {
            let (body_bytes, is_copied) = (proposal.layout.body_bytes as usize, proposal.layout.is_copied());
            return body_bytes > if is_copied { MAX_COPIED_BYTES } else { MAX_URGENT_BODY_BYTES }
                && !(is_copied && stripes.first().is_some_and(|(_, bytes)| Cut::has_marker(bytes)));
        }
        matches!(
            self,
            Self::Final { .. }
                | Self::Block(_)
                | Self::Lane(
                    LaneMessage::Transactions { .. } | LaneMessage::Offer { .. } | LaneMessage::Stripes(_)
                )
                | Self::Chunks { .. }
                | Self::Routed(RoutedMessage { is_bulk: true, .. })
        )
    }
}

impl Message {
    const FINAL_TAG: u8 = 0;
    const STRIPE_TAG: u8 = 2;
    const ROUTED_TAG: u8 = 37;

    pub fn from_stripe(proposal: Arc<Proposal>, index: u8, bytes: Bytes) -> Self {
        Self::Stripes {
            proposal,
            stripes: vec![(index, bytes)],
            announced: StripeSet::default(),
            is_repair: false,
        }
    }

    /// The size of the largest message. A stored block may exceed the present `max_block_bytes`.
    pub const MAX_SIZE: usize = Self::get_max_size(MAX_BLOCK_BYTES);

    /// The size of the largest message while no block exceeds `max_block_bytes`.
    pub const fn get_max_size(max_block_bytes: usize) -> usize {
        max_block_bytes + MAX_OVERHEAD_BYTES
    }

    /// Whether the tag of the encoded message `bytes` is that of [`Message::Final`].
    pub fn has_final_tag(bytes: &[u8]) -> bool {
        bytes.first() == Some(&Self::FINAL_TAG)
    }

    /// Returns `None` unless `bytes` start like a [`LaneMessage::Transactions`] or a [`LaneMessage::Offer`], and for the
    /// latter the id of its stream.
    pub fn peek_transactions(bytes: &[u8]) -> Option<Option<u64>> {
        static TAGS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
            let segment = Segment { stream_id: 0, offset: 0, entries: Vec::new() };
            let offer = LaneMessage::Offer {
                segment: segment.clone(),
                view: View::ZERO,
                base: None,
                destination: None,
            };
            [offer, LaneMessage::Transactions { segment, needs_receipt: false }]
                .map(|message| encode(&<Message>::Lane(message))[..2].to_vec())
        });
        match bytes.strip_prefix(&TAGS[0][..]) {
            Some(mut segment) => Some(u64::deserialize(&mut segment).ok()),
            None => bytes.starts_with(&TAGS[1]).then_some(None),
        }
    }

    /// Takes time linear in the length of `bytes`, which is limited for each kind, and hashes nothing.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        Self::decode_with_hint(bytes).map(|(message, _)| message)
    }

    /// The signature whose hint may follow the message.
    pub fn get_hinted_signature(&self) -> Option<Signature> {
        match self {
            Self::Certificate(certificate) => Some(certificate.aggregate.signature),
            Self::Full(proof) => Some(proof.full.signature),
            _ => None,
        }
    }

    pub fn decode_with_hint(mut bytes: &[u8]) -> io::Result<(Self, Option<Hint>)> {
        static LANE_TAG: LazyLock<u8> =
            LazyLock::new(|| encode(&<Message>::Lane(LaneMessage::ReceiptRequest { stream_id: 0 }))[0]);
        let is_large = bytes
            .first()
            .is_some_and(|tag| *tag <= Self::STRIPE_TAG || [Self::ROUTED_TAG, *LANE_TAG].contains(tag));
        let max_size = if is_large { Self::MAX_SIZE } else { MAX_OVERHEAD_BYTES };
        if bytes.len() > max_size {
            let message =
                format!("the message has {} bytes, and the limit of its kind is {max_size}", bytes.len());
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let message = Self::deserialize(&mut bytes)?;
        match message.get_hinted_signature() {
            Some(_) if !bytes.is_empty() => Ok((message, Some(borsh::from_slice(bytes)?))),
            _ => borsh::from_slice(bytes).map(|()| (message, None)),
        }
    }

    /// Turns an encoded [`FinalBlock`] into an encoded [`Message::Final`], without decoding its body.
    pub fn encode_stored(final_block: &[u8]) -> io::Result<Bytes> {
        Self::encode_stored_after(&[], final_block)
    }

    pub(crate) fn encode_stored_after(prefix: &[u8], final_block: &[u8]) -> io::Result<Bytes> {
        let header = Header::deserialize(&mut &final_block[..])?;
        let block_id = BlockId { height: header.get_height(), block_hash: header.compute_hash() };
        Ok([prefix, &[Self::FINAL_TAG], final_block, &encode(&block_id)].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use tiercert_types::{ByteArray, Transaction};

    use super::*;

    #[test]
    fn stored_block_is_served_as_a_final_message() {
        let transaction = Transaction { payload: vec![7; 100].into(), expires_at_ms: 5 };
        let stored = FinalBlock {
            block: Arc::new(Block::seal(
                Header { height: 3, ..Header::default() },
                Bytes::new(),
                [&transaction],
            )),
            preliminary: Aggregate { signers: Bitmap::full(4), signature: Default::default() },
            full: FullCertificate { contributors: Bitmap::full(3), signature: Default::default() },
        };
        let expected =
            Message::Final { block: BlockParts::from(&*stored.block), proof: FullProof::from(&stored) };
        assert_eq!(Message::decode(&Message::encode_stored(&encode(&stored)).unwrap()).unwrap(), expected);
    }

    #[test]
    fn only_a_certificate_may_be_followed_by_a_hint() {
        let hint = Hint { preimage: ByteArray([1; _]), root: ByteArray([2; _]) };
        let aggregate = Aggregate { signers: Bitmap::full(4), signature: Default::default() };
        let votes = Certificate { statement: Statement::Skip { view: View(1) }, aggregate };
        let (certificate, activity): (Message, Message) =
            (Message::Certificate(votes.clone()), Message::Activity(votes));
        let bytes = certificate.encode_with_hint(Some(&hint));
        assert_eq!(Message::decode_with_hint(&bytes).unwrap(), (certificate, Some(hint)));
        for invalid in
            [bytes[..bytes.len() - 1].to_vec(), [&bytes[..], &[0]].concat(), encode(&(activity, hint))]
        {
            assert!(Message::decode(&invalid).is_err());
        }
    }

    #[test]
    fn routed_message_may_be_large() {
        let message = Message::Routed(RoutedMessage {
            origin: ValidatorIndex(0),
            destination: ValidatorIndex(1),
            nonce: Hash::default(),
            sequence: 0,
            is_bulk: true,
            payload: vec![0; MAX_BLOCK_BYTES].into(),
            signature: Default::default(),
            hop_count: 0,
        });
        assert!(Message::decode(&message.encode()).is_ok_and(|decoded| decoded == message));
    }

    #[test]
    fn only_blocks_and_stripes_may_be_large() {
        let bytes = vec![0; MAX_OVERHEAD_BYTES];
        let proposal = Arc::new(Proposal::for_whole_block(
            &Block::seal(Header::default(), Bytes::new(), []),
            Vec::new(),
        ));
        let stripe = Message::from_stripe(proposal, 0, bytes.into());
        let reply: Message = Message::ProbeReply {
            sent_at_us: 0,
            delays_us: vec![0; MAX_OVERHEAD_BYTES / 4],
            unreached_peers: Vec::new(),
        };
        assert!(Message::decode(&stripe.encode()).is_ok() && Message::decode(&reply.encode()).is_err());
    }
}
