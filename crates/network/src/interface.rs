//! What passes between the network and its caller.

use std::{io, net::SocketAddr, time::Duration};

use bytes::Bytes;
use tiercert_types::{EpochInfo, Hash, PeerId, development::Shaping};

use crate::settings::EpochSettings;

pub struct NetworkConfig {
    pub chain_id: Hash,
    /// The Ed25519 seed of this node's transport key, which is its `PeerId`.
    pub transport_seed: [u8; 32],
    pub listen_address: SocketAddr,
    /// The peer protocol versions that the caller can speak. A connection has the highest common one.
    pub protocol_versions: Vec<u32>,
    /// A longer message is dropped by the sender, and makes the receiver close the connection.
    pub max_message_bytes: usize,
    pub settings: EpochSettings,
    pub shaping: Shaping,
    /// Whether messages to other regions may travel as datagrams. With injected region delays they never do.
    pub use_datagrams: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerInfo {
    pub id: PeerId,
    /// How log lines refer to the peer, such as `validator 3`.
    pub name: String,
    /// `host:port` of the peer's listener.
    pub address: String,
    /// Dialled in turn with `address`, while neither answers.
    pub fallback_address: Option<String>,
    pub region: String,
}

impl PeerInfo {
    /// Returns an entry for each member, by validator index.
    pub fn list_members(info: &EpochInfo) -> Vec<Self> {
        let entries = info.members.iter().enumerate().map(|(index, member)| Self {
            id: member.get_peer_id(),
            name: format!("validator {index}"),
            address: member.address.clone(),
            fallback_address: None,
            region: member.region.clone(),
        });
        entries.collect()
    }

    pub(crate) fn get_host(&self) -> &str {
        self.address.rsplit_once(':').map_or("", |(host, _)| host)
    }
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
        from: PeerId,
        bytes: Bytes,
    },
    /// A dial failed, and the peer's queued messages were dropped. Reported once until `Reachable`.
    Unreachable(PeerId),
    /// A peer that was reported as unreachable is connected again.
    Reachable(PeerId),
}

impl Event {
    pub fn get_peer(&self) -> PeerId {
        let (Self::Message { from: peer, .. } | Self::Unreachable(peer) | Self::Reachable(peer)) = self;
        *peer
    }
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
    /// The peers in other regions whose path has settled on TCP, ascending.
    pub fallback_peers: Vec<PeerId>,
    /// The connected peers with other `parameters` for the same epoch, ascending.
    pub other_parameter_peers: Vec<PeerId>,
    /// Batches of messages that were queued as datagrams, and then left to TCP.
    pub datagram_fallbacks: u64,
    /// Memory held by send queues and receive buffers at present.
    pub buffered_bytes: u64,
    /// Messages dropped because of their size, an unknown recipient, a full queue or a failed dial.
    pub dropped_messages: u64,
    /// Handshakes, in either direction, that failed because the other side runs another genesis.
    pub foreign_chain_handshakes: u64,
    /// Handshakes, in either direction, that failed because the two sides have no protocol version in common.
    pub other_version_handshakes: u64,
    /// The peers of which two running processes are connected at present, ascending.
    pub duplicate_key_peers: Vec<PeerId>,
}

/// How messages to one connected peer travel at present.
#[derive(Clone, Copy, Debug)]
pub struct PeerTransport {
    pub peer: PeerId,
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
