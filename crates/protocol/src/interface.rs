//! What passes between a validator and its driver.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tiercert_types::{
    Aggregate, Block, DurableState, FullCertificate, Height, Record, SavedCertificate, TransactionIndex,
    ValidatorIndex,
};

use crate::{
    identity::{ChainIdentity, NodeIdentity, ValidatorSet},
    job::{Job, JobResult},
};

/// Numbers the syncs of one process in ascending order.
pub type SyncId = u64;

pub struct Setup {
    pub chain: ChainIdentity,
    pub validators: ValidatorSet,
    pub node: NodeIdentity,
    pub durable_state: DurableState,
    /// Holds the stored blocks from `TransactionIndex::get_first_height` on. The validator adds to it.
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
    /// The heights that `transaction_index` should hold and lacks, because they are damaged.
    pub unindexed_heights: Vec<Height>,
    /// Must differ at every start, because the nonces of the recovery requests derive from it.
    pub seed: u64,
}

#[derive(Debug)]
pub enum Input {
    /// What `sender` claims to be an encoded [`Message`](crate::Message).
    Message {
        sender: ValidatorIndex,
        bytes: Bytes,
    },
    /// This sync and all earlier ones have completed.
    Synced(SyncId),
    JobFinished(JobResult),
    /// A routing hint from the transport. It need not be complete.
    Reachability {
        peer: ValidatorIndex,
        is_reachable: bool,
    },
    /// Further stored heights that are unreadable. They are fetched again, and store votes pause meanwhile.
    DamagedHeights(Vec<Height>),
    /// One block of an [`Output::SendFinalBlocks`] was sent. It counts against the budget of `recipient`.
    FinalBlockSent {
        recipient: ValidatorIndex,
        byte_count: usize,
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

#[derive(Debug)]
pub enum Output {
    /// An encoded [`Message`](crate::Message). One that `is_bulk` may be overtaken by the others.
    Send {
        recipients: Vec<ValidatorIndex>,
        bytes: Bytes,
        is_bulk: bool,
    },
    /// A message to this validator in another role. Pass it back at once as an [`Input::Message`] from itself.
    Loopback(Bytes),
    Append(Record),
    Sync(SyncId),
    /// Run on another thread, and answer with [`Input::JobFinished`]. At most one job is outstanding.
    Job(Job),
    /// Send the stored blocks from `from_height` on with [`Message::encode_stored`](crate::Message::encode_stored),
    /// as far as they exist, and stop once their encodings have reached [`MAX_ANSWER_BYTES`](crate::MAX_ANSWER_BYTES).
    SendFinalBlocks {
        recipient: ValidatorIndex,
        from_height: Height,
        block_count: u32,
    },
    /// The peers to which connections should be kept open.
    Peers(Vec<ValidatorIndex>),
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
}
