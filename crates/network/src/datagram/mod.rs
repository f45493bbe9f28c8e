//! Paced, erasure-coded QUIC datagrams to peers in other regions.
//!
//! A path is a QUIC connection that belongs to one open TCP connection, and ends with it. Its handshake starts
//! with a token that both sides export from that connection's TLS session, and no other handshake is answered.
//!
//! Messages travel in batches. A batch that its parity does not save has its lost fragments sent once more, and
//! then goes over TCP. The receiver delivers each batch once, whichever way it arrives.

mod batch;
mod coding;
mod congestion;
mod flight;
mod outgoing;
mod quic;
mod reassembly;
mod receiving;
mod sending;
mod socket;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    io,
    net::SocketAddr,
    os::fd::RawFd,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use quinn_proto::{ConnectionHandle, ConnectionId, EndpointEvent, Incoming};
use tiercert_types::ValidatorIndex;

pub use self::batch::decode_batch;
use self::{
    coding::Codecs,
    congestion::{CircuitBreaker, Pacer, TrainMeter},
    flight::Flight,
    outgoing::{OutgoingBatch, QueueKey},
    quic::Quic,
    reassembly::Reassembly,
};
use crate::{Priority, limits::Limits, tls::TlsContext};

/// The key of the TCP connection to which a path belongs.
pub type PathId = usize;
pub type Token = [u8; 16];

/// The deadlines of paths are rounded up to this, so that they share wake-ups.
const TIMER_RESOLUTION_US: u64 = 5000;

pub enum Output {
    Message {
        path_id: PathId,
        from: ValidatorIndex,
        bytes: Bytes,
    },
    /// A batch that must go over TCP, as a batch frame.
    Fallback {
        peer: ValidatorIndex,
        priority: Priority,
        due: Instant,
        bytes: Bytes,
    },
    /// The path has had no answer for `silence_timeout`.
    Silence {
        peer: ValidatorIndex,
    },
}

/// A time without an answer: the handshake, or since a batch got no acknowledgement.
struct Silence {
    started_at: Instant,
    probed_at: Instant,
}

struct Path {
    peer: ValidatorIndex,
    token: ConnectionId,
    /// `None` until the peer's first packet, and after a failure.
    connection: Option<(ConnectionHandle, Box<quinn_proto::Connection>)>,
    is_authenticated: bool,
    silence: Option<Silence>,
    breaker: CircuitBreaker,
    /// By sequence number.
    batches: BTreeMap<u64, OutgoingBatch>,
    batch_bytes: usize,
    flight: Flight,
    meter: TrainMeter,
    /// The peer may report once for each train, so that it cannot crowd out the reports of others.
    expected_report_count: usize,
    /// When the received datagrams are acknowledged, unless a packet leaves before.
    acknowledge_at: Option<Instant>,
    timer: Option<Instant>,
}

pub struct DatagramTransport {
    quic: Quic,
    tls: Arc<TlsContext>,
    instance_id: u64,
    limits: Limits,
    silence_timeout: Duration,
    paths: HashMap<PathId, Path>,
    path_ids: HashMap<ConnectionHandle, PathId>,
    /// The paths that wait for the peer's first packet.
    awaited_tokens: HashMap<ConnectionId, PathId>,
    /// First packets with an unknown token, oldest first. One can overtake the end of its TCP handshake.
    early_handshakes: VecDeque<Incoming>,
    next_sequences: HashMap<ValidatorIndex, u64>,
    /// The batches with unsent fragments, for control and for bulk.
    queues: [BTreeMap<QueueKey, (PathId, u64)>; 2],
    batch_count: u64,
    batch_bytes: usize,
    pacer: Pacer,
    /// When `transmit_batches` has something to do.
    transmit_at: Option<Instant>,
    codecs: Codecs,
    reassembly: Reassembly,
    timers: BTreeSet<(Instant, PathId)>,
    origin: Instant,
    read_scratch: Vec<u8>,
    outputs: VecDeque<Output>,
    /// Messages that arrived as datagrams.
    pub received_count: u64,
    /// Batches that were left to TCP.
    pub fallback_count: u64,
}

impl DatagramTransport {
    pub fn bind(
        address: SocketAddr,
        tls: Arc<TlsContext>,
        instance_id: u64,
        limits: Limits,
        max_delay: Duration,
        silence_timeout: Duration,
    ) -> io::Result<Self> {
        let now = Instant::now();
        Ok(Self {
            quic: Quic::bind(address, &tls, max_delay)?,
            tls,
            instance_id,
            limits,
            silence_timeout,
            paths: HashMap::new(),
            path_ids: HashMap::new(),
            awaited_tokens: HashMap::new(),
            early_handshakes: VecDeque::new(),
            next_sequences: HashMap::new(),
            queues: Default::default(),
            batch_count: 0,
            batch_bytes: 0,
            pacer: Pacer::new(now),
            transmit_at: None,
            codecs: Codecs::default(),
            reassembly: Reassembly::new(2 * limits.lane_bytes, limits.datagram_bytes),
            timers: BTreeSet::new(),
            origin: now,
            read_scratch: Vec::new(),
            outputs: VecDeque::new(),
            received_count: 0,
            fallback_count: 0,
        })
    }

    pub fn get_descriptor(&self) -> RawFd {
        self.quic.socket.get_descriptor()
    }

    pub fn get_bytes_sent(&self) -> u64 {
        self.quic.bytes_sent
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.batch_bytes + self.reassembly.get_byte_count()
    }

    pub fn count_usable_paths(&self) -> usize {
        self.paths.values().filter(|path| path.silence.is_none()).count()
    }

    pub fn has_batches(&self, path_id: PathId) -> bool {
        self.paths.get(&path_id).is_some_and(|path| !path.batches.is_empty())
    }

    pub fn take_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns when `serve_socket` has timers to run.
    pub fn get_timer(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    /// Returns when `serve_socket`, `transmit_batches` or `take_output` has work.
    pub fn get_deadline(&self) -> Option<Instant> {
        let output_at = (!self.outputs.is_empty()).then(Instant::now);
        [self.get_timer(), self.transmit_at, output_at].into_iter().flatten().min()
    }

    /// The side that dialled the TCP connection passes its address, and starts the handshake.
    pub fn add_path(
        &mut self,
        path_id: PathId,
        peer: ValidatorIndex,
        token: Token,
        address: Option<SocketAddr>,
    ) {
        let (token, now) = (ConnectionId::new(&token), Instant::now());
        let path = Path {
            peer,
            token,
            connection: None,
            is_authenticated: false,
            silence: Some(Silence { started_at: now, probed_at: now }),
            breaker: CircuitBreaker::new(now),
            batches: BTreeMap::new(),
            batch_bytes: 0,
            flight: Flight::default(),
            meter: TrainMeter::default(),
            expected_report_count: 0,
            acknowledge_at: None,
            timer: None,
        };
        self.paths.insert(path_id, path);
        if let Some(address) = address {
            let connection = self.quic.connect(address, token);
            return self.attach_connection(path_id, connection, now);
        }
        self.awaited_tokens.insert(token, path_id);
        let index = self.early_handshakes.iter().position(|incoming| *incoming.orig_dst_cid() == token);
        if let Some(incoming) = index.and_then(|index| self.early_handshakes.remove(index)) {
            self.handle_handshake(incoming, now);
        }
    }

    fn attach_connection(
        &mut self,
        path_id: PathId,
        connection: Option<(ConnectionHandle, quinn_proto::Connection)>,
        now: Instant,
    ) {
        let Some((handle, connection)) = connection else { return };
        let path = get_path(&mut self.paths, path_id);
        self.awaited_tokens.remove(&path.token);
        self.path_ids.insert(handle, path_id);
        path.connection = Some((handle, Box::new(connection)));
        self.advance_path(path_id, now);
        self.transmit_at = Some(now);
    }

    /// Leaves the path's batches to TCP. The peer's side ends with its TCP connection, so nothing is sent.
    pub fn remove_path(&mut self, path_id: PathId) {
        if !self.paths.contains_key(&path_id) {
            return;
        }
        self.drop_connection(path_id);
        let Path { peer, token, .. } = self.paths.remove(&path_id).expect("the path exists");
        self.awaited_tokens.remove(&token);
        if self.paths.values().all(|path| path.peer != peer) {
            self.reassembly.clear_peer(peer);
        }
    }

    fn drop_connection(&mut self, path_id: PathId) {
        self.abandon_batches(path_id);
        let path = get_path(&mut self.paths, path_id);
        let now = Instant::now();
        path.silence.get_or_insert(Silence { started_at: now, probed_at: now });
        if let Some((handle, _)) = path.connection.take() {
            self.path_ids.remove(&handle);
            self.quic.endpoint.handle_event(handle, EndpointEvent::drained());
        }
        self.update_timer(path_id);
    }

    fn update_timer(&mut self, path_id: PathId) {
        let path = get_path(&mut self.paths, path_id);
        let deadline = path.connection.as_mut().and_then(|(_, connection)| {
            let loss_deadline = path.flight.get_deadline(connection.rtt());
            [connection.poll_timeout(), path.acknowledge_at, loss_deadline].into_iter().flatten().min()
        });
        let timer = deadline.map(|time| {
            let offset_us = (time - self.origin).as_micros() as u64 + 1;
            self.origin + Duration::from_micros(offset_us.next_multiple_of(TIMER_RESOLUTION_US))
        });
        if path.timer != timer {
            if let Some(time) = std::mem::replace(&mut path.timer, timer) {
                self.timers.remove(&(time, path_id));
            }
            self.timers.extend(timer.map(|time| (time, path_id)));
        }
    }
}

impl Drop for DatagramTransport {
    /// quinn logs a warning for each handshake that is dropped without a decision.
    fn drop(&mut self) {
        self.early_handshakes.drain(..).for_each(|incoming| self.quic.endpoint.ignore(incoming));
    }
}

fn get_path(paths: &mut HashMap<PathId, Path>, path_id: PathId) -> &mut Path {
    paths.get_mut(&path_id).expect("a path's id is removed from all indices with it")
}
