//! What the connections and routes of one server share.

use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use tiercert_types::Limits;
use tokio::sync::mpsc;

use crate::{
    Command, Ledger, budget::Budget, command::CommandSender, error::ErrorCode, history::History, waits::Waits,
};

/// File descriptors that clients leave to peers and storage, unless that is more than half of the limit.
const RESERVED_DESCRIPTOR_COUNT: u64 = 1200;
/// Requests in progress beyond the limits on streams and waits. An unread response counts as in progress.
const MAX_SHORT_REQUESTS: usize = 4096;

pub(crate) struct ApiState {
    pub ledger: Arc<Ledger>,
    pub limits: Limits,
    pub commands: CommandSender,
    pub history: History,
    pub waits: Waits,
    pub connections: Arc<Budget>,
    pub requests: Arc<Budget>,
    /// Responses to requests that `connections` or `requests` refused.
    pub refusals: Arc<Budget>,
    pub streams: Arc<Budget>,
    pub open_waits: Arc<Budget>,
    pub request_bytes: Arc<Budget>,
    pub response_bytes: Arc<Budget>,
    /// Indexed by [`ErrorCode`].
    pub error_counts: [Counter; ErrorCode::TABLE.len()],
    pub eviction_count: Counter,
}

fn compute_connection_limit(max_connections: usize, descriptor_limit: u64) -> usize {
    let available = descriptor_limit - RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 2);
    max_connections.min(available.try_into().unwrap_or(usize::MAX))
}

impl ApiState {
    pub fn new(ledger: Arc<Ledger>, commands: mpsc::Sender<Command>, limits: Limits) -> Self {
        let descriptor_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let connection_limit =
            compute_connection_limit(limits.max_connections, descriptor_limit.unwrap_or(u64::MAX));
        let request_limit =
            limits.max_streams.saturating_add(limits.max_waits).saturating_add(MAX_SHORT_REQUESTS);
        let response_bytes = Budget::new("bytes of unread responses", limits.max_response_bytes);
        Self {
            commands: CommandSender(commands),
            history: History::new(ledger.clone(), response_bytes.clone()),
            waits: Waits::new(ledger.clone()),
            connections: Budget::new("connections", connection_limit),
            requests: Budget::new("requests in progress", request_limit),
            refusals: Budget::new("unread refusals", MAX_SHORT_REQUESTS),
            streams: Budget::new("streams", limits.max_streams),
            open_waits: Budget::new("waits", limits.max_waits),
            request_bytes: Budget::new("bytes of request bodies", limits.max_request_bytes),
            response_bytes,
            error_counts: Default::default(),
            eviction_count: Counter::default(),
            ledger,
            limits,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connection_limit_leaves_descriptors_for_peers() {
        assert_eq!(compute_connection_limit(16_384, 1024), 512);
        assert_eq!(compute_connection_limit(16_384, 4096), 2896);
        assert_eq!(compute_connection_limit(16_384, u64::MAX), 16_384);
    }
}
