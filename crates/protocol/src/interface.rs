//! What passes between a validator and its driver.

use std::sync::Arc;

use parking_lot::RwLock;
use tiercert_crypto::Scheme;
use tiercert_types::{
    Aggregate, Block, DurableState, FullCertificate, Genesis, Height, Record, SavedCertificate,
    TransactionIndex, ValidatorIndex, development::Faults,
};

use crate::{Job, JobResult, Message};

/// Numbers the syncs of one process in ascending order.
pub type SyncId = u64;

/// Timers follow `monotonic_us`. Only slots follow `wall_us`, which may be wrong and may jump.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    pub monotonic_us: u64,
    /// Microseconds since the Unix epoch.
    pub wall_us: u64,
}

pub struct Setup {
    pub genesis: Arc<Genesis>,
    pub index: ValidatorIndex,
    pub scheme: Arc<dyn Scheme>,
    pub durable_state: DurableState,
    /// Holds the stored blocks from `TransactionIndex::get_first_height` on. The validator adds to it.
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
    /// Must differ at every start, because the nonce of the recovery request derives from it.
    pub seed: u64,
}

#[derive(Debug)]
pub enum Input {
    Message {
        sender: ValidatorIndex,
        message: Message,
    },
    /// This sync and all earlier ones have completed.
    Synced(SyncId),
    JobFinished(JobResult),
    /// A routing hint from the transport. It need not be complete.
    Reachability {
        peer: ValidatorIndex,
        is_reachable: bool,
    },
    /// The stored heights that fail their checksum. They are fetched again, and store votes pause meanwhile.
    DamagedHeights(Vec<Height>),
    /// Whether clients are waiting for certificates, which is assumed at the start.
    Demand(bool),
    /// The fraction of the last moments for which the validator waited for a core. Optional.
    Contention(f64),
    Faults(Faults),
    /// Sets the maxima of the statistics to zero.
    ResetMaxima,
}

#[derive(Debug)]
pub enum Output {
    Send {
        recipients: Vec<ValidatorIndex>,
        message: Message,
    },
    Append(Record),
    Sync(SyncId),
    /// Run on another thread, and answer with [`Input::JobFinished`]. At most one job is outstanding.
    Job(Job),
    /// Send the stored blocks from `from_height` on as [`Message::Final`], as far as they exist.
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
