//! What passes between a validator and its driver.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tiercert_dkg::{Chunk, ChunkBatch, ChunkFilter};
use tiercert_types::{
    Aggregate, Block, ClientId, DurableState, Epoch, EpochInfo, EpochStart, ExecutionVote, FullCertificate,
    Hash, Height, PeerId, Record, SavedCertificate, TransactionIndex, ValidatorIndex,
};

use crate::{
    identity::{ChainIdentity, EpochSource},
    job::{Job, JobResult},
    next_epoch::NextEpoch,
};

/// Numbers the syncs of one process in ascending order.
pub type SyncId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// The log may be old, so the restart rule applies.
    Restart,
    /// A final block of an earlier epoch covers a nonce of this process, which has not voted in this epoch yet. So no
    /// process of this validator has, and it votes at once.
    FirstProcess,
}

pub struct Setup {
    pub chain: ChainIdentity,
    /// That of `durable_state.epoch`.
    pub info: Arc<EpochInfo>,
    pub epochs: Arc<dyn EpochSource>,
    pub start: Start,
    pub durable_state: DurableState,
    /// Holds the stored blocks from `TransactionIndex::get_first_height` on. The validator adds to it.
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
    /// The heights that `transaction_index` should hold and lacks, because they are damaged.
    pub unindexed_heights: Vec<Height>,
    /// Must differ at every start, because the nonces of the recovery requests derive from it.
    pub seed: u64,
}

/// The state of this node's application.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ApplicationReport {
    /// Whether it can check transactions.
    pub is_ready: bool,
    /// The results that it has committed and that no stored block certifies. They must be of final blocks.
    pub votes: Vec<ExecutionVote>,
    pub last_cost: Option<ExecutionCost>,
    pub max_block_gas: Option<u64>,
}

/// What the execution of one block took.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutionCost {
    pub app_height: u64,
    pub transaction_count: u32,
    pub duration_us: u64,
}

/// The state of the ceremony after a final block.
pub struct CeremonyUpdate {
    pub filter: ChunkFilter,
    /// All chunks of this node that the ceremony needs.
    pub own_chunks: Vec<Chunk>,
    /// The members of the next set that this node dials, and is not connected to.
    pub unreachable_peers: Vec<PeerId>,
}

impl std::fmt::Debug for CeremonyUpdate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} chunks at height {}", self.own_chunks.len(), self.filter.get_height())
    }
}

/// `Peer` is an index for a [`Validator`](crate::Validator), and a `PeerId` for a [`Supervisor`](crate::Supervisor).
#[derive(Debug)]
pub enum Input<Peer = ValidatorIndex> {
    /// What `sender` claims to be an encoded [`Message`](crate::Message).
    Message {
        sender: Peer,
        bytes: Bytes,
    },
    /// This sync and all earlier ones have completed.
    Synced(SyncId),
    JobFinished(JobResult),
    /// A routing hint from the transport. It need not be complete.
    Reachability {
        peer: Peer,
        is_reachable: bool,
    },
    /// Further stored heights that are unreadable. They are fetched again, and store votes pause meanwhile.
    DamagedHeights(Vec<Height>),
    /// It replaces the previous one, which is the default at the start of a process.
    Retention(Retention),
    /// One block of an [`Output::SendFinalBlocks`] was sent. It counts against the budget of `recipient`.
    FinalBlockSent {
        recipient: Peer,
        epoch: Epoch,
        byte_count: usize,
    },
    /// A change is ready. It is ignored unless it is for the epoch after the present one.
    NextEpoch(NextEpoch),
    /// Replaces the previous report.
    Application(ApplicationReport),
    /// The application now rejects this transaction of a client, so it is no longer forwarded.
    Evict(Hash),
    /// It is ignored unless it is for the present epoch.
    Ceremony(Box<CeremonyUpdate>),
    /// Chunks that a follower has posted, not yet verified.
    RelayedChunks {
        client: ClientId,
        batch: ChunkBatch,
    },
    /// Sets the maxima of the statistics to zero.
    ResetMaxima,
    /// The process will exit once [`Validator::is_shutdown_complete`](crate::Validator::is_shutdown_complete).
    Shutdown,
    /// Starts the trial whose end [`Validator::get_drain_result`](crate::Validator::get_drain_result) shows.
    Drain,
    /// Has a validator that is draining or drained vote again.
    UndoDrain,
}

/// `Peer` is as in [`Input`].
#[derive(Debug)]
pub enum Output<Peer = ValidatorIndex> {
    /// An encoded [`Message`](crate::Message). One that `is_bulk` may be overtaken by the others.
    Send {
        recipients: Vec<Peer>,
        bytes: Bytes,
        is_bulk: bool,
    },
    /// A message to this validator in another role. Pass it back at once with
    /// [`Supervisor::handle_loopback`](crate::Supervisor::handle_loopback).
    Loopback(Bytes),
    Append(Record),
    Sync(SyncId),
    /// Run on another thread, and answer with [`Input::JobFinished`]. At most one job is outstanding.
    Job(Job),
    /// Send the stored blocks from `from_height` on with [`Message::encode_stored`](crate::Message::encode_stored),
    /// as far as they exist, and stop once their encodings have reached [`MAX_ANSWER_BYTES`](crate::MAX_ANSWER_BYTES).
    /// Each goes into an [`Envelope`](crate::Envelope) of `epoch`.
    SendFinalBlocks {
        recipient: Peer,
        epoch: Epoch,
        from_height: Height,
        block_count: u32,
    },
    /// The peer has no use for the bulk messages that are still queued for it.
    DropBulkBacklog(Peer),
    /// The peers to which connections should be kept open.
    Peers(Vec<Peer>),
    /// Emitted at consecutive heights after the stored tip.
    Preliminary {
        block: Arc<Block>,
        aggregate: Aggregate,
    },
    /// Emitted at consecutive heights, each after its `Preliminary`.
    Full {
        height: Height,
        certificate: FullCertificate,
    },
    /// Emitted at increasing heights, never above the last `Full`.
    Saved(SavedCertificate),
    /// Precedes every output of the new epoch. The transport must admit the members of that epoch and of the previous one.
    EpochEntered(Arc<EpochStart>),
}

impl<Peer> Input<Peer> {
    /// Returns `None` if `convert` does.
    pub(crate) fn map_peer<T>(self, convert: impl FnOnce(Peer) -> Option<T>) -> Option<Input<T>> {
        Some(match self {
            Self::Message { sender, bytes } => Input::Message { sender: convert(sender)?, bytes },
            Self::Reachability { peer, is_reachable } => {
                Input::Reachability { peer: convert(peer)?, is_reachable }
            }
            Self::FinalBlockSent { recipient, epoch, byte_count } => {
                Input::FinalBlockSent { recipient: convert(recipient)?, epoch, byte_count }
            }
            Self::Synced(sync_id) => Input::Synced(sync_id),
            Self::JobFinished(result) => Input::JobFinished(result),
            Self::DamagedHeights(heights) => Input::DamagedHeights(heights),
            Self::Retention(retention) => Input::Retention(retention),
            Self::NextEpoch(next_epoch) => Input::NextEpoch(next_epoch),
            Self::Application(report) => Input::Application(report),
            Self::Evict(id) => Input::Evict(id),
            Self::Ceremony(update) => Input::Ceremony(update),
            Self::RelayedChunks { client, batch } => Input::RelayedChunks { client, batch },
            Self::ResetMaxima => Input::ResetMaxima,
            Self::Shutdown => Input::Shutdown,
            Self::Drain => Input::Drain,
            Self::UndoDrain => Input::UndoDrain,
        })
    }
}

impl<Peer> Output<Peer> {
    pub(crate) fn map_peers<T>(self, convert: impl Fn(Peer) -> T) -> Output<T> {
        match self {
            Self::Send { recipients, bytes, is_bulk } => {
                Output::Send { recipients: recipients.into_iter().map(convert).collect(), bytes, is_bulk }
            }
            Self::SendFinalBlocks { recipient, epoch, from_height, block_count } => {
                Output::SendFinalBlocks { recipient: convert(recipient), epoch, from_height, block_count }
            }
            Self::DropBulkBacklog(peer) => Output::DropBulkBacklog(convert(peer)),
            Self::Peers(peers) => Output::Peers(peers.into_iter().map(convert).collect()),
            Self::Loopback(bytes) => Output::Loopback(bytes),
            Self::Append(record) => Output::Append(record),
            Self::Sync(sync_id) => Output::Sync(sync_id),
            Self::Job(job) => Output::Job(job),
            Self::Preliminary { block, aggregate } => Output::Preliminary { block, aggregate },
            Self::Full { height, certificate } => Output::Full { height, certificate },
            Self::Saved(certificate) => Output::Saved(certificate),
            Self::EpochEntered(start) => Output::EpochEntered(start),
        }
    }
}

/// Identifies a submission to the driver, which chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub request_id: u64,
    pub index: usize,
    /// How long it has already waited at this node, as for CheckTx. Its wait for admission is that much shorter.
    pub waited_us: u64,
}

/// The result of a submission that is not refused at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Accepted,
    /// It waits for credit. [`Validator::take_decision`](crate::Validator::take_decision) returns its result within 2 s.
    Deferred,
}

/// The state of the data directory, apart from its damaged heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// The lower heights are pruned, so they need no repair.
    pub earliest_height: Height,
    /// Whether it lacks the start of an epoch, or a part of a ceremony whose blocks are pruned.
    pub has_damaged_files: bool,
}

impl Default for Retention {
    fn default() -> Self {
        Self { earliest_height: Height(1), has_damaged_files: false }
    }
}
