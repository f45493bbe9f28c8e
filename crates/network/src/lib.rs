//! The authenticated, best-effort transport between validators: length-prefixed frames over mutual TLS 1.3.
//!
//! # The caller drives it
//!
//! [`Network`] spawns no task. It is one `epoll` state machine, which accepts, dials, reads and releases
//! delayed messages only inside [`Network::next_event`] and [`Network::try_next_event`]. Keep `next_event` as
//! a branch of the main `select!`. A caller that stops calling it applies backpressure to every peer.
//!
//! [`Network::send`] encrypts and writes before it returns. To coalesce several messages for one peer into one
//! write, call [`Network::enqueue`] for each, then [`Network::flush`].
//!
//! # Guarantees
//!
//! - A message arrives at most once, and from the holder of the sender's genesis transport key.
//! - Messages of one priority to one peer arrive in order, except while one connection replaces another.
//! - A message is lost only if a queue is full, a connection breaks or a dial fails.
//! - A peer is dialled only while it is persistent or has queued messages. So [`Event::Reachable`] follows
//!   [`Event::Unreachable`] only then, or when the peer dials.

mod alpn;
mod control;
mod engine;
mod limits;
mod resolver;
mod send_queue;
mod session;
mod shaping;
mod socket;
mod tls;

use std::{
    cell::RefCell,
    io,
    net::SocketAddr,
    os::fd::RawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tiercert_types::{
    Genesis, ValidatorIndex,
    development::{Faults, Shaping},
};
use tokio::io::{Interest, unix::AsyncFd};

use crate::engine::Engine;

/// The longest time for which `next_event` keeps returning events without yielding to the runtime.
const YIELD_INTERVAL: Duration = Duration::from_millis(2);

pub struct NetworkConfig {
    pub genesis: Arc<Genesis>,
    pub index: ValidatorIndex,
    /// The Ed25519 seed of this validator's `transport_key`.
    pub transport_seed: [u8; 32],
    pub listen_address: SocketAddr,
    /// A longer message is dropped by the sender, and makes the receiver close the connection.
    pub max_message_bytes: usize,
    /// The size of the largest messages under the present parameters. It sizes the queues, which have
    /// additional space for a few messages of up to `max_message_bytes`.
    pub usual_message_bytes: usize,
    pub shaping: Shaping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Overtakes the queued `Bulk` messages to the same peer, and has its own queue limit.
    Control,
    Bulk,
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
    /// Bytes written to sockets, TLS overhead included.
    pub bytes_sent: u64,
    pub cross_region_bytes_sent: u64,
    /// Memory held by send queues and receive buffers at present.
    pub buffered_bytes: u64,
    /// Messages dropped because of their size, a full queue or a failed dial.
    pub dropped_messages: u64,
    /// Handshakes, in either direction, that failed because the other side runs another genesis.
    pub foreign_chain_handshakes: u64,
    /// Handshakes, in either direction, that failed because the other side has another protocol version.
    pub other_version_handshakes: u64,
    /// The validators of which two running processes are connected at present, ascending.
    pub duplicate_key_validators: Vec<ValidatorIndex>,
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

pub struct Network {
    /// The engine's `epoll` descriptor. Declared first, so that it is deregistered before it is closed.
    readiness: AsyncFd<RawFd>,
    engine: RefCell<Engine>,
    last_yield: Instant,
}

impl Network {
    /// Binds the listener. Must be called inside a tokio runtime that has I/O enabled.
    pub fn start(config: NetworkConfig) -> Result<Self, Error> {
        let engine = Engine::new(config)?;
        // SAFETY: the engine keeps the descriptor open until it is dropped, which happens after `readiness`.
        let readiness =
            unsafe { AsyncFd::register_with_interest(engine.get_descriptor(), Interest::READABLE) };
        let readiness = readiness.map_err(io::Error::from)?;
        Ok(Self { readiness, engine: RefCell::new(engine), last_yield: Instant::now() })
    }

    /// Sends `bytes` without blocking, and dials `to` if necessary. A message to the validator's own index or
    /// to an index outside the genesis is dropped.
    pub fn send(&self, to: ValidatorIndex, bytes: Bytes, priority: Priority) {
        self.enqueue(to, bytes, priority);
        self.flush();
    }

    /// Like [`Self::send`], but defers the write until the next `flush`, `send` or request for an event.
    pub fn enqueue(&self, to: ValidatorIndex, bytes: Bytes, priority: Priority) {
        self.engine.borrow_mut().enqueue(to, bytes, priority);
    }

    /// Writes all queued messages that are due, as far as the sockets accept them.
    pub fn flush(&self) {
        self.engine.borrow_mut().flush();
    }

    /// Drives the network until it has an event. Cancel-safe.
    pub async fn next_event(&mut self) -> Event {
        let engine = self.engine.get_mut();
        loop {
            if self.last_yield.elapsed() >= YIELD_INTERVAL {
                engine.flush();
                self.last_yield = Instant::now();
                tokio::task::yield_now().await;
            }
            if let Some(event) = engine.poll_event() {
                return event;
            }
            if engine.prepare_to_sleep() {
                self.readiness.readable().await.expect("the runtime outlives the network").clear_ready();
                self.last_yield = Instant::now();
                engine.poll_sockets();
            }
        }
    }

    /// Drives the network for at most about 1 ms, without waiting.
    pub fn try_next_event(&mut self) -> Option<Event> {
        self.engine.get_mut().poll_event()
    }

    /// Replaces the set of peers to which a connection is opened ahead of use and kept open.
    pub fn set_persistent_peers(&self, peers: &[ValidatorIndex]) {
        self.engine.borrow_mut().set_persistent_peers(peers);
    }

    /// Applies `blocked_peers` and `delay_ms` to the messages sent from now on.
    pub fn set_faults(&self, faults: &Faults) {
        self.engine.borrow_mut().shaper.set_faults(faults);
    }

    pub fn get_statistics(&self) -> NetworkStatistics {
        self.engine.borrow().get_statistics()
    }
}
