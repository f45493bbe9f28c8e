//! What passes between the network and its caller.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use tiercert_types::{Genesis, ValidatorIndex, development::Shaping};

pub struct NetworkConfig {
    pub genesis: Arc<Genesis>,
    pub index: ValidatorIndex,
    /// The Ed25519 seed of this validator's `transport_key`.
    pub transport_seed: [u8; 32],
    pub listen_address: SocketAddr,
    /// The peer protocol versions that the caller can speak. A connection has the highest common one.
    pub protocol_versions: Vec<u32>,
    /// A longer message is dropped by the sender, and makes the receiver close the connection.
    pub max_message_bytes: usize,
    /// The size of the largest messages under the present parameters. It sizes the queues, which have
    /// additional space for a few messages of up to `max_message_bytes`.
    pub usual_message_bytes: usize,
    pub shaping: Shaping,
    /// Whether messages to other regions may travel as datagrams. With injected region delays they never do.
    pub use_datagrams: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Overtakes the queued `Bulk` messages to the same peer, and has its own queue limit.
    Control,
    Bulk,
    /// Stored blocks for a peer that catches up. They yield to `Bulk` likewise, and keep no order as datagrams.
    /// `Bulk` messages to another region that overtake them for 1 s without a pause are dropped.
    Stored,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Message {
        from: ValidatorIndex,
        bytes: Bytes,
    },
    /// A dial failed, and the peer's queued messages were dropped. Reported once until `Reachable`.
    Unreachable(ValidatorIndex),
    /// A peer that was reported as unreachable is connected again.
    Reachable(ValidatorIndex),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NetworkStatistics {
    /// Authenticated connections at present.
    pub connections: u64,
    /// Handshakes completed since the start.
    pub handshakes: u64,
    /// Messages given to `send` or `enqueue`, whether or not they arrived.
    pub messages_sent: u64,
    /// Bytes written to sockets, encryption overhead included.
    pub bytes_sent: u64,
    pub cross_region_bytes_sent: u64,
    /// Datagram paths that are open and answer at present.
    pub datagram_paths: u64,
    /// Messages that arrived as datagrams.
    pub datagram_messages_received: u64,
    /// Batches of messages whose lost packets were sent again.
    pub datagram_repairs: u64,
    /// The present rate limit of all datagrams, or 0 without a path.
    pub pacing_bytes_per_second: u64,
    /// The validators in other regions whose path has settled on TCP, ascending.
    pub fallback_validators: Vec<ValidatorIndex>,
    /// The connected validators with other genesis `parameters`, ascending.
    pub other_parameter_validators: Vec<ValidatorIndex>,
    /// Batches of messages that were queued as datagrams, and then left to TCP.
    pub datagram_fallbacks: u64,
    /// Memory held by send queues and receive buffers at present.
    pub buffered_bytes: u64,
    /// Messages dropped because of their size, a full queue or a failed dial.
    pub dropped_messages: u64,
    /// Handshakes, in either direction, that failed because the other side runs another genesis.
    pub foreign_chain_handshakes: u64,
    /// Handshakes, in either direction, that failed because the two sides have no protocol version in common.
    pub other_version_handshakes: u64,
    /// The validators of which two running processes are connected at present, ascending.
    pub duplicate_key_validators: Vec<ValidatorIndex>,
}

/// How messages to one connected validator travel at present.
#[derive(Clone, Copy, Debug)]
pub struct PeerTransport {
    pub peer: ValidatorIndex,
    pub uses_datagrams: bool,
    pub round_trip: Duration,
}

/// The peer protocol versions of one connected peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerVersions {
    /// The highest version that both sides support.
    pub negotiated: u32,
    /// The highest version that the peer supports.
    pub latest: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid network configuration: {0}")]
    InvalidConfig(String),
    #[error("cannot listen for peers on {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot create the network's event loop: {0}")]
    Io(#[from] io::Error),
}
