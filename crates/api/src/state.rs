//! What the connections and routes of one server share.

use std::{sync::Arc, time::SystemTime};

use prometheus_client::metrics::counter::Counter;
use tiercert_types::Limits;
use tokio::sync::{Notify, mpsc};

use crate::{
    application::ApplicationHost,
    budget::Budget,
    client_budget::ClientBudget,
    command::{Command, CommandSender},
    documents::Documents,
    error::{ErrorCode, Result},
    history::History,
    jobs::JobQueue,
    ledger::Ledger,
    memory::ConnectionMemory,
    nonces::NonceBatcher,
    open_submissions::OpenSubmissions,
    replay::Replays,
    replication_frames::Replication,
    responses::UnreadResponses,
    uploads::Uploads,
    waits::Waits,
};

/// Requests in progress beyond the limits on streams and waits. An unread response counts as in progress.
const MAX_SHORT_REQUESTS: usize = 4096;
/// Half of the connections above the limit, so that scrapes of a blocked protocol thread leave some for `/health/live`.
const MAX_OVERFLOW_SCRAPES: usize = 16;
/// Light clients may exceed `max_waits` and `max_streams` by this fraction.
const RESERVE_DIVISOR: usize = 16;
/// Replay batches get this part of `max_response_bytes`, and documents the rest.
const REPLAY_BYTES_DIVISOR: usize = 8;

pub(crate) struct ApiState {
    /// The value of [`tiercert_types::batch::PROCESS_HEADER`].
    pub process_id: u64,
    pub ledger: Arc<Ledger>,
    pub application: Option<Arc<ApplicationHost>>,
    pub unread_responses: Arc<UnreadResponses>,
    pub result_list_jobs: JobQueue,
    pub limits: Limits,
    pub commands: CommandSender,
    pub open_submissions: Arc<OpenSubmissions>,
    pub history: History,
    pub documents: Arc<Documents>,
    pub waits: Waits,
    pub uploads: Uploads,
    pub connections: Arc<Budget>,
    pub connection_memory: Arc<ConnectionMemory>,
    pub requests: Arc<Budget>,
    /// Asks the accept loop to end the stalled transfers.
    pub requests_exhausted: Notify,
    /// Requests that wait for `requests`, and responses to those that `connections` or `requests` refused.
    pub refusals: Arc<Budget>,
    /// Requests for the metrics that are served although `connections` or `requests` refused them.
    pub overflow_scrapes: Arc<Budget>,
    pub streams: Arc<ClientBudget>,
    pub open_waits: Arc<ClientBudget>,
    pub replays: Arc<Replays>,
    pub replication: Replication,
    pub nonces: NonceBatcher,
    /// Indexed by [`ErrorCode`].
    pub error_counts: [Counter; ErrorCode::TABLE.len()],
    pub eviction_count: Counter,
    /// The Unix time at which the server started.
    pub start_time_s: f64,
}

impl ApiState {
    pub fn new(
        ledger: Arc<Ledger>,
        application: Option<Arc<ApplicationHost>>,
        commands: mpsc::Sender<Command>,
        limits: Limits,
        connection_limit: usize,
    ) -> Self {
        let [open_waits, streams] =
            [("waits", limits.max_waits), ("streams", limits.max_streams)].map(|(unit, limit)| {
                let reserve = limit / RESERVE_DIVISOR;
                ClientBudget::new(unit, limit.saturating_add(reserve), reserve)
            });
        let request_limit = streams
            .get_capacity()
            .saturating_add(open_waits.get_capacity())
            .saturating_add(MAX_SHORT_REQUESTS);
        let max_replay_bytes = limits.max_response_bytes / REPLAY_BYTES_DIVISOR;
        Self {
            process_id: rand::random(),
            start_time_s: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            application,
            unread_responses: UnreadResponses::new(limits.max_response_bytes),
            result_list_jobs: JobQueue::new("result lists"),
            commands: CommandSender(commands),
            open_submissions: Arc::default(),
            history: History::new(ledger.clone()),
            documents: Documents::new(ledger.clone(), limits.max_response_bytes - max_replay_bytes),
            uploads: Uploads::new(&limits),
            waits: Waits::new(ledger.clone()),
            connections: Budget::new("connections", connection_limit),
            connection_memory: ConnectionMemory::new(limits.max_connection_bytes),
            requests: Budget::new("requests in progress", request_limit),
            requests_exhausted: Notify::new(),
            refusals: Budget::new("unread refusals", MAX_SHORT_REQUESTS),
            overflow_scrapes: Budget::new("scrapes above the limits", MAX_OVERFLOW_SCRAPES),
            streams,
            open_waits,
            replays: Replays::new(ledger.clone(), max_replay_bytes),
            replication: Replication::new(limits.max_connection_bytes),
            nonces: NonceBatcher::default(),
            error_counts: Default::default(),
            eviction_count: Counter::default(),
            ledger,
            limits,
        }
    }

    pub fn get_application(&self) -> Result<&ApplicationHost> {
        self.application.as_deref().ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message("this chain has no application, and so no results")
        })
    }
}
