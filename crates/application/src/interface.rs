//! What a node gives to the application's thread.

use std::{path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use tiercert_types::{
    ApplicationCounters, Block, ClientId, Execution, GenesisApplication, Hash, Outcome, Submission,
    TransportKey,
};
use tokio::sync::oneshot;

use crate::{abci::Address, genesis::ApplicationGenesis, process::ApplicationCommand};

#[derive(Clone)]
pub struct Options {
    pub chain_id: Hash,
    pub genesis_time_ms: u64,
    /// The `application` object of the chain's genesis.
    pub settings: GenesisApplication,
    pub genesis: ApplicationGenesis,
    pub address: Address,
    /// Without a command, a supervisor must restart the application whenever the node exits or reports a failure of it.
    pub command: Option<ApplicationCommand>,
    /// The directory of the results log. It is created if it is missing.
    pub results_directory: PathBuf,
    /// The most CheckTx requests in flight. The default is what the application declares in its response to Info.
    pub max_pending_checks: Option<usize>,
    /// How long a Commit waits for the checks in flight before the application counts as failed. A slower Info is reported.
    pub response_timeout: Duration,
}

impl Options {
    pub const MAX_PENDING_CHECKS: usize = 65_536;
    /// For an application that declares nothing. tower-abci's example disconnects above 10 pipelined checks.
    pub const DEFAULT_MAX_PENDING_CHECKS: usize = 8;
    /// A server with one lock for all connections answers a check only after a slow query.
    pub const DEFAULT_RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
}

/// The application heights of a node's stored blocks. Before the first block, both are `initial_height` - 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub stored_app_height: u64,
    pub certified_app_height: u64,
}

impl From<ApplicationCounters> for Progress {
    fn from(counters: ApplicationCounters) -> Self {
        Self { stored_app_height: counters.app_height, certified_app_height: counters.certified_app_height }
    }
}

#[derive(Clone, Debug)]
pub struct ApplicationBlock {
    pub block: Arc<Block>,
    pub slot_time_ms: u64,
    pub proposer_key: TransportKey,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The read is repeated, since a node repairs a damaged block.
    #[error("the block cannot be read: {0}")]
    Unavailable(String),
    #[error("the block is pruned")]
    Pruned,
}

/// The request that a submission belongs to.
#[derive(Clone, Debug, Default)]
pub struct Origin {
    pub client: ClientId,
    /// The request's `tiercert-via` header, or empty.
    pub via: Bytes,
    /// A browser may repeat the request without the knowledge of its page.
    pub is_from_browser: bool,
    /// Its part of `max_request_bytes` accounts for the request's transactions, also if the client has gone.
    pub request_body: Bytes,
    /// When the request began to wait for CheckTx, if it has.
    pub queued_at: Option<std::time::Instant>,
}

/// A validator or follower. The reads may block, and ask only for heights within the reported [`Progress`].
pub trait Node: Send + Sync + 'static {
    fn read_block(&self, app_height: u64) -> Result<ApplicationBlock, ReadError>;

    fn read_certified_execution(&self, app_height: u64) -> Result<Execution, ReadError>;

    fn get_block_interval(&self) -> Duration;

    /// Passes `submissions` to the pool in order, and refuses all after a refused one. It must not block.
    ///
    /// If the sender is dropped, their outcomes are unknown.
    fn submit_transactions(
        &self,
        submissions: Vec<Submission>,
        origin: Origin,
    ) -> oneshot::Receiver<Vec<Outcome>>;

    /// The transaction `id` has failed a recheck, so the node stops forwarding it. It must not block.
    fn evict_transaction(&self, id: Hash);
}

/// In `tiercert-via`, it marks a batch whose order needs each of its transactions, so a rejection refuses the rest.
pub const STRICT_TOKEN: &str = "strict";

pub fn is_strict_batch(via: &[u8]) -> bool {
    via.split(|&byte| byte == b',').any(|token| token.trim_ascii() == STRICT_TOKEN.as_bytes())
}

const SENDER_PREFIX: &str = "sender=";

/// In `tiercert-via`, it names the stream of a follower that a batch belongs to. An upstream need not keep the order between
/// the senders of one client. A client can forge it, so it must give no capacity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SenderId(pub u64);

impl SenderId {
    /// Returns the default if `via` has no valid token.
    pub fn parse_header(via: &[u8]) -> Self {
        let parse_token = |token: &[u8]| {
            let digits = str::from_utf8(token.trim_ascii()).ok()?.strip_prefix(SENDER_PREFIX)?;
            u64::from_str_radix(digits, 16).ok()
        };
        Self(via.split(|&byte| byte == b',').find_map(parse_token).unwrap_or_default())
    }

    pub fn format_token(self) -> String {
        format!("{SENDER_PREFIX}{:x}", self.0)
    }
}
