//! The resource limits of a validator's HTTP API.

use serde::{Deserialize, Serialize};

/// At a `max_` count or size, stalled clients are displaced. Otherwise a request is refused with 429 `overloaded`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open client connections. The server lowers it as needed to leave file descriptors for peers.
    pub max_connections: usize,
    /// Threads that serve connections. The server lowers it to half of the cores, and uses at least one.
    pub max_threads: usize,
    /// Open finality streams.
    pub max_streams: usize,
    /// Requests that wait for a transaction.
    pub max_waits: usize,
    /// Bytes of request bodies in memory, over all connections.
    pub max_request_bytes: usize,
    /// Bytes of the blocks and replay batches that clients are reading. It refuses no request.
    pub max_response_bytes: usize,
    /// Bytes of request headers, unread responses and HTTP/2 streams. Above it, the largest connections are closed.
    pub max_connection_bytes: usize,
    /// The value to which a larger `timeout_ms` is lowered.
    pub max_wait_timeout_ms: u64,
    /// The time for a client to send a request's header or body, and to read 16 KiB of a response.
    pub io_timeout_ms: u64,
    /// The time after which a connection without a request is closed.
    pub idle_timeout_ms: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 16_384,
            max_threads: 4,
            max_streams: 12_000,
            max_waits: 8192,
            max_request_bytes: 8 << 20,
            max_response_bytes: 12 << 20,
            max_connection_bytes: 256 << 20,
            max_wait_timeout_ms: 130_000,
            io_timeout_ms: 10_000,
            idle_timeout_ms: 120_000,
        }
    }
}
