//! The authenticated, best-effort transport between validators: length-prefixed frames over mutual TLS 1.3,
//! and between regions paced, erasure-coded datagrams.
//!
//! # The caller drives it
//!
//! [`Network`] spawns no task. It is one `epoll` state machine, which accepts, dials, reads and releases
//! delayed messages only inside [`Network::try_next_event`]. Alternate that with [`Network::wait_for_work`], or
//! await [`Network::next_event`] to drive several networks on one thread. A caller that stops applies backpressure
//! to every peer.
//!
//! [`Network::send`] encrypts and writes before it returns. To coalesce several messages for one peer into one
//! write, call [`Network::enqueue`] for each, then [`Network::flush`].
//!
//! # Guarantees
//!
//! - Every event names a peer of the present set, and a message comes from the holder of that transport key.
//! - A message arrives at most once while its sender stays in the receiver's set.
//! - Messages of one priority to one peer arrive in order over TCP, except while one connection replaces
//!   another. Datagrams keep no order.
//! - A message is lost only if a queue is full, a connection breaks, a dial fails or a peer is removed.
//! - A peer is dialled only while it is persistent or has queued messages. So [`Event::Reachable`] follows
//!   [`Event::Unreachable`] only then, or when the peer dials.

mod alpn;
mod control;
mod datagram;
mod engine;
mod fan_out;
mod interface;
mod limits;
mod peer_slot;
mod resolver;
mod send_queue;
mod session;
mod settings;
mod shaping;
mod socket;
#[cfg(feature = "testing")]
pub mod testing;
mod tls;
mod udp;

use std::{
    cell::RefCell,
    net::SocketAddr,
    os::fd::RawFd,
    task::Waker,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tiercert_types::PeerId;
use tokio::io::{Interest, unix::AsyncFd};

use crate::engine::Engine;
pub use crate::{
    alpn::{PROTOCOL_VERSION, SUPPORTED_PROTOCOL_VERSIONS},
    interface::{
        Error, Event, NetworkConfig, NetworkStatistics, PeerInfo, PeerTransport, PeerVersions, Priority,
    },
    settings::EpochSettings,
};

/// The longest time for which `next_event` keeps returning events without yielding to the runtime.
const YIELD_INTERVAL: Duration = Duration::from_millis(2);

pub struct Network {
    /// The engine's `epoll` descriptor, once `next_event` has registered it. Declared first, so that it is
    /// deregistered before it is closed.
    readiness: Option<AsyncFd<RawFd>>,
    engine: RefCell<Engine>,
    last_yield: Instant,
}

impl Network {
    /// Binds the listener. The network has no peers until [`Self::set_peers`].
    pub fn start(config: NetworkConfig) -> Result<Self, Error> {
        Ok(Self { readiness: None, engine: RefCell::new(Engine::new(config)?), last_yield: Instant::now() })
    }

    /// Replaces the set of nodes that may connect and can be dialled. Of two entries with one id, the later applies.
    /// An entry with this node's id gives its region, which stays if a later set omits the node.
    ///
    /// A peer that stays keeps its connections, queues and reachability, and stays persistent. A new address is dialled
    /// while the old connection still sends. A removed peer loses its connections, its queues and its pending events.
    pub fn set_peers(&mut self, peers: &[PeerInfo]) {
        self.engine.get_mut().set_peers(peers);
    }

    /// Applies the limits and timeouts of another epoch, also to open connections.
    pub fn set_settings(&mut self, settings: EpochSettings) {
        self.engine.get_mut().set_settings(settings);
    }

    /// Limits the TCP sockets, by closing and delaying unauthenticated connections. `socket_limit` must allow two for each peer.
    pub fn set_socket_limit(&mut self, socket_limit: usize) {
        self.engine.get_mut().socket_limit = socket_limit;
    }

    /// Returns the peers whose latest report, which may still be pending, is [`Event::Unreachable`], ascending.
    pub fn list_unreachable_peers(&self) -> Vec<PeerId> {
        self.engine.borrow().list_unreachable_peers()
    }

    /// Returns the nodes outside the peer set whose connections wait to be admitted, with their source addresses.
    pub fn list_unlisted_callers(&self) -> Vec<(PeerId, SocketAddr)> {
        self.engine.borrow().list_unlisted_callers()
    }

    /// Sends `bytes` without blocking, and dials `to` if necessary. A message to this node itself or to a node outside
    /// the peer set is dropped.
    pub fn send(&self, to: PeerId, bytes: Bytes, priority: Priority) {
        self.enqueue(to, bytes, priority);
        self.flush();
    }

    /// Like [`Self::send`], but defers the write until the next `flush`, `send` or request for an event.
    pub fn enqueue(&self, to: PeerId, bytes: Bytes, priority: Priority) {
        self.engine.borrow_mut().enqueue(to, bytes, priority);
    }

    /// Drops the bulk messages that wait for the TCP connection to `peer`, if that is in another region.
    pub fn drop_bulk_backlog(&self, peer: PeerId) {
        self.engine.borrow_mut().drop_bulk_backlog(peer);
    }

    /// Writes all queued messages that are due, as far as the sockets accept them.
    pub fn flush(&self) {
        self.engine.borrow_mut().flush();
    }

    /// Blocks until [`Self::try_next_event`] has an event, the waker is used, or `deadline` has passed.
    pub fn wait_for_work(&mut self, deadline: Instant) {
        self.engine.get_mut().wait_for_work(deadline);
    }

    /// Returns the waker that ends the present or the next [`Self::wait_for_work`], from any thread.
    pub fn get_waker(&self) -> Waker {
        self.engine.borrow().waker.clone()
    }

    /// Drives the network until it has an event. Cancel-safe. Requires a tokio runtime that has I/O enabled.
    pub async fn next_event(&mut self) -> Event {
        let engine = self.engine.get_mut();
        let readiness = self.readiness.get_or_insert_with(|| {
            // SAFETY: the engine keeps the descriptor open until it is dropped, which happens after `readiness`.
            unsafe { AsyncFd::register_with_interest(engine.get_descriptor(), Interest::READABLE) }
                .expect("the runtime accepts an epoll descriptor")
        });
        loop {
            if self.last_yield.elapsed() >= YIELD_INTERVAL {
                engine.flush();
                self.last_yield = Instant::now();
                tokio::task::yield_now().await;
            }
            if let Some(event) = engine.poll_event() {
                return event;
            }
            if engine.prepare_to_sleep(None) {
                readiness.readable().await.expect("the runtime outlives the network").clear_ready();
                self.last_yield = Instant::now();
                engine.poll_sockets();
            }
        }
    }

    /// Ends the registration that [`Self::next_event`] made, which would cost a wake-up for each packet.
    pub fn leave_runtime(&mut self) {
        self.readiness = None;
    }

    /// Drives the network for at most about 1 ms, without waiting.
    pub fn try_next_event(&mut self) -> Option<Event> {
        self.engine.get_mut().poll_event()
    }

    /// Replaces the set of peers to which a connection is opened ahead of use and kept open.
    pub fn set_persistent_peers(&self, peers: &[PeerId]) {
        self.engine.borrow_mut().set_persistent_peers(peers);
    }

    /// Drops the messages to `blocked_peers` that are sent from now on, and adds `delay_ms` to all others.
    pub fn set_faults(&self, blocked_peers: &[PeerId], delay_ms: u64) {
        self.engine.borrow_mut().shaper.set_faults(blocked_peers, delay_ms);
    }

    /// Makes one system call for each peer that uses TCP.
    pub fn list_peer_transports(&self) -> Vec<PeerTransport> {
        self.engine.borrow().list_peer_transports()
    }

    /// Returns `None` unless `peer` is connected.
    pub fn get_peer_versions(&self, peer: PeerId) -> Option<PeerVersions> {
        self.engine.borrow().get_peer_versions(peer)
    }

    /// Returns the epoch that each connected peer has announced last.
    pub fn list_peer_epochs(&self) -> std::collections::BTreeMap<PeerId, tiercert_types::Epoch> {
        self.engine.borrow().iter_peer_epochs().collect()
    }

    /// Sets whether this node answers [`Self::ping_peer`]. Initially it does not.
    pub fn set_availability(&self, is_available: bool) {
        self.engine.borrow_mut().is_available = is_available;
    }

    /// Asks the event loop of `peer` for an answer, if it is connected. The ping leaves with the next flush.
    pub fn ping_peer(&self, peer: PeerId) {
        self.engine.borrow_mut().ping_peer(peer)
    }

    /// Whether `peer` is connected, and has left no ping unanswered for `timeout`. The kernel of a frozen process keeps its
    /// connections open.
    pub fn is_responsive(&self, peer: PeerId, timeout: std::time::Duration) -> bool {
        self.engine.borrow().is_responsive(peer, timeout)
    }

    pub fn get_statistics(&self) -> NetworkStatistics {
        self.engine.borrow().get_statistics()
    }
}
