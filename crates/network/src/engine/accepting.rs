//! Admission of unauthenticated connections.
//!
//! Their number is capped. At the cap, a connection that has not sent a ClientHello is closed first. One that
//! has is closed only after a grace period, and until then new connections wait in the kernel's backlog.
//! A source with more handshakes than the validators of one host can have gets no grace period, so it cannot
//! keep others in that backlog. Nor does a source that is not known to be a validator's.
//!
//! A node may dial just before this one learns that it is a peer. So a connection from an unlisted key waits, unread,
//! for a change of the peer set. It counts as unauthenticated, and has no grace period.

use std::{
    collections::{HashMap, HashSet},
    io::{self, ErrorKind},
    net::{IpAddr, Ipv6Addr, SocketAddr},
    time::{Duration, Instant},
};

use tiercert_types::PeerId;

use super::{Connection, Engine, LISTENER, SocketId, Stage, Timer};
use crate::{PeerInfo, socket};

const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// A dial may reach a listener at two addresses at once.
const HANDSHAKES_PER_VALIDATOR: usize = 2;
/// These are accepted even if the peers use every socket.
const MIN_HANDSHAKE_COUNT: usize = 4;
/// Bounds the kernel memory of an unlisted connection. An epoch's first messages to one peer are smaller.
const MAX_UNLISTED_BYTES: u64 = 128 << 10;

/// Returns the number of unfinished handshakes that the host with the most validators can have.
pub(super) fn compute_source_limit<'a>(peers: impl IntoIterator<Item = &'a PeerInfo>) -> usize {
    let mut counts = HashMap::<_, usize>::new();
    peers.into_iter().for_each(|peer| *counts.entry(peer.get_host()).or_default() += 1);
    HANDSHAKES_PER_VALIDATOR * counts.into_values().max().unwrap_or(1)
}

/// One IPv6 host usually has a whole /64.
fn get_source(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

impl Engine {
    pub(super) fn accept_connection(&mut self) {
        let is_at_limit =
            self.unauthenticated.len() >= self.limits.connection_count || self.is_out_of_sockets();
        let evicted = is_at_limit.then(|| {
            self.find_stalled_handshake()
                .or_else(|| self.find_excess_handshake())
                .or_else(|| self.find_foreign_handshake())
        });
        if evicted == Some(None) {
            return self.pause_accepting();
        }
        match self.listener.accept().and_then(|(stream, address)| self.add_connection(stream, address, None))
        {
            Ok(id) => {
                if let Some(evicted) = evicted.flatten() {
                    self.remove_connection(evicted, Some(io::Error::other("too many pending handshakes")));
                }
                self.unauthenticated.push_back(id);
                self.serve_connection(id);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_listener_scheduled = false;
                return;
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::debug!(%error, "cannot accept a peer connection");
                if !(socket::is_descriptor_exhaustion(&error) && self.release_descriptor()) {
                    return self.pause_accepting();
                }
            }
        }
        self.ready.push_back(LISTENER);
    }

    fn is_out_of_sockets(&self) -> bool {
        self.connections.len() >= self.socket_limit && self.unauthenticated.len() >= MIN_HANDSHAKE_COUNT
    }

    /// Closes unauthenticated connections until a dial fits into `socket_limit`.
    pub(super) fn reclaim_socket(&mut self) {
        while self.is_out_of_sockets() {
            let id = self.find_stalled_handshake().unwrap_or(self.unauthenticated[0]);
            self.remove_connection(id, Some(io::Error::other("a dial needs the descriptor")));
        }
    }

    /// Returns an error if an unlisted connection cannot wait any longer.
    pub(super) fn check_unlisted_connection(&self, id: SocketId) -> io::Result<()> {
        let connection = &self.connections[id];
        if connection.has_hangup || rustix::io::ioctl_fionread(&connection.stream)? > MAX_UNLISTED_BYTES {
            return Err(io::Error::other("the key is not in the peer set"));
        }
        Ok(())
    }

    pub fn list_unlisted_callers(&self) -> Vec<(PeerId, SocketAddr)> {
        let connections = self.unauthenticated.iter().map(|&id| &self.connections[id]);
        let identify_caller = |connection: &Connection| {
            Some((self.tls.identify_peer(&connection.session.as_ref()?.tls).ok()?, connection.remote_address))
        };
        connections
            .filter(|connection| connection.stage == Stage::Unlisted)
            .filter_map(identify_caller)
            .collect()
    }

    /// Opens the unlisted connections whose keys are now in the peer set.
    pub(super) fn admit_listed_connections(&mut self) {
        for id in self.unauthenticated.clone() {
            let connection = &mut self.connections[id];
            if connection.stage == Stage::Unlisted
                && let Some(session) = &connection.session
                && let Ok(key) = self.tls.identify_peer(&session.tls)
                && let Some(&peer) = self.slots.get(&key)
            {
                if !std::mem::replace(&mut connection.is_in_ready_queue, true) {
                    self.ready.push_back(id);
                }
                self.open_connection(id, peer);
            }
        }
    }

    fn pause_accepting(&mut self) {
        self.timers.insert((Instant::now() + ACCEPT_PAUSE, Timer::ResumeAccepting));
    }

    /// Returns the oldest handshake of the source that has the most, if those exceed `source_handshake_limit`.
    fn find_excess_handshake(&self) -> Option<SocketId> {
        let mut sources = HashMap::new();
        for &id in &self.unauthenticated {
            sources.entry(get_source(self.connections[id].remote_address.ip())).or_insert((0, id)).0 += 1;
        }
        let (count, oldest_id) = sources.into_values().max()?;
        (count > self.source_handshake_limit).then_some(oldest_id)
    }

    /// Returns the oldest handshake from a source at which no validator is known.
    fn find_foreign_handshake(&self) -> Option<SocketId> {
        let addresses =
            self.peers.iter().flat_map(|(_, peer)| peer.addresses.iter().chain(&peer.last_address));
        let sources: HashSet<_> = addresses.map(|address| get_source(address.ip().to_canonical())).collect();
        let is_foreign =
            |&id: &SocketId| !sources.contains(&get_source(self.connections[id].remote_address.ip()));
        self.unauthenticated.iter().copied().find(is_foreign)
    }

    pub(super) fn find_stalled_handshake(&self) -> Option<SocketId> {
        let now = Instant::now();
        self.unauthenticated.iter().copied().find(|&id| {
            let connection = &self.connections[id];
            let has_hello =
                connection.session.as_ref().is_some_and(|session| session.tls.alpn_protocol().is_some());
            !has_hello
                || connection.stage == Stage::Unlisted
                || (!connection.is_readable && now - connection.active_at >= self.timeouts.handshake_grace)
        })
    }
}
