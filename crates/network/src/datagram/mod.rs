//! Paced, erasure-coded, encrypted datagrams to peers in other regions, free of I/O and of the clock.
//!
//! A path belongs to one open TCP connection, takes its keys from that connection's TLS session, and ends with it.
//!
//! Messages travel in batches. A batch that its parity does not save has its lost fragments sent once more, and
//! then goes over TCP. The receiver delivers each batch once, whichever way it arrives.
//!
//! The caller passes in messages, packets and the time, and takes out each message, [`Transmit`] and [`Output`].

mod acknowledgement;
mod batch;
mod coding;
mod congestion;
#[cfg(test)]
mod faulty_peer_tests;
mod flight;
mod meter;
mod outgoing;
mod packet;
mod path_rate;
mod reassembly;
mod receiving;
mod selection;
mod sending;
mod slow_receiver;
mod stored_pacer;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{IpAddr, SocketAddr},
    time::{Duration, Instant},
};

use bytes::Bytes;
use foldhash::HashMap;

use self::{
    acknowledgement::{Acknowledgement, ReceiveWindow},
    batch::BatchId,
    coding::Codecs,
    congestion::{MAX_BACKLOG_TIME, Pacer},
    flight::Flight,
    meter::TrainMeter,
    outgoing::{BatchQueue, OutgoingBatch},
    packet::{Cipher, PathTag},
    reassembly::Reassembly,
    selection::Selector,
    slow_receiver::SlowReceiver,
    stored_pacer::StoredPacer,
};
pub use self::{batch::Messages, packet::PathSecret};
use crate::{NetworkStatistics, Priority, limits::Limits, peer_slot::PeerSlot};

/// The key of the TCP connection to which a path belongs.
pub type PathId = usize;

/// The deadlines of paths are rounded up to this, so that they share wake-ups.
const TIMER_RESOLUTION_US: u64 = 5000;
/// The dialler renews its NAT mapping after this long without a packet, rounded up so that all paths share one
/// wake-up. The sum is below the usual NAT timeout of 30 s. The other side's port is public, and needs no renewal.
const MIN_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
const KEEPALIVE_RESOLUTION_US: u64 = 12_500_000;

#[derive(Clone, Copy)]
pub struct Route {
    pub local: IpAddr,
    /// The acceptor's port follows the dialler's packets. The host stays that of the TCP connection, so that a peer cannot
    /// direct packets to a third party.
    pub remote: SocketAddr,
}

/// Packets of equal size for one peer, which leave back to back.
pub struct Transmit {
    pub route: Route,
    pub packet_bytes: usize,
    pub bytes: Vec<u8>,
}

pub enum Output {
    /// A batch that must go over TCP, to the peer's `handle_stream_batch`.
    Fallback { peer: PeerSlot, priority: Priority, due: Instant, bytes: Bytes },
    /// A probe that must go over the path's TCP connection, to the peer's `handle_stream_probe`. The peer's reply
    /// goes to `handle_stream_reply`.
    StreamProbe { path_id: PathId, race_id: u64 },
    /// Stored blocks wait on a throttled path. If TCP has nothing queued for `peer`, call `offload_stored_blocks`.
    StoredBacklog { path_id: PathId, peer: PeerSlot },
    /// The path has settled on TCP, though this side has sent packets.
    PathFailed { peer: PeerSlot },
}

/// What a path sends without pacing. Each kind also serves as the ones before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum UrgentPacket {
    /// An empty packet, as a keepalive, if nothing awaits one.
    Acknowledgement,
    /// An acknowledgement in two copies, because its loss would decide a race.
    ProbeReply,
    Probes {
        race_id: u64,
    },
}

struct Path {
    peer: PeerSlot,
    route: Route,
    /// The side that accepted the connection learns the peer's UDP port from its first packet.
    is_port_known: bool,
    is_dialer: bool,
    sent_at: Instant,
    urgent_packet: Option<UrgentPacket>,
    cipher: Cipher,
    selector: Selector,
    is_failure_reported: bool,
    /// By sequence number.
    batches: BTreeMap<u64, OutgoingBatch>,
    batch_bytes: usize,
    /// The part of `batch_bytes` in stored blocks, which have a limit of their own.
    stored_bytes: usize,
    slow_receiver: SlowReceiver,
    stored_pacer: StoredPacer,
    flight: Flight,
    window: ReceiveWindow,
    received_at: Instant,
    meter: TrainMeter,
    /// The peer may report once for each train, so that it cannot crowd out the reports of others.
    expected_report_count: usize,
    timer: Option<Instant>,
}

impl Path {
    fn is_usable(&self, now: Instant) -> bool {
        self.selector.prefers_datagrams && !self.flight.is_silent(now)
    }

    /// Stored blocks cannot return from TCP, where they are slow and wait behind every live block. So they stay during a
    /// brief outage, and during the loss that suspends other messages, since they have their own congestion control.
    fn carries_priority(&self, priority: Priority, now: Instant) -> bool {
        match priority {
            Priority::Control | Priority::Bulk => self.is_usable(now),
            // No race shows that a suspended path has failed.
            Priority::Stored if self.selector.is_suspended => !self.flight.is_silent(now),
            Priority::Stored => self.selector.has_won_recently(),
        }
    }

    /// The path's own rate for `priority`, if it has one, and when its next train may leave.
    fn get_pacing(&self, priority: Priority, now: Instant) -> Option<(f64, Instant)> {
        match priority {
            Priority::Control => None,
            Priority::Bulk => Some((self.slow_receiver.get_rate(now)?, self.slow_receiver.idle_at)),
            Priority::Stored => Some((self.stored_pacer.get_rate(), self.stored_pacer.idle_at)),
        }
    }

    /// Whether the bulk messages that wait for a slow receiver leave in time.
    fn admits_bulk(&self, now: Instant) -> bool {
        self.slow_receiver.get_rate(now).is_none_or(|rate| {
            let waiting = self
                .batches
                .values()
                .filter(|batch| batch.priority == Priority::Bulk && batch.has_unsent_fragments());
            waiting.map(|batch| batch.bytes.len()).sum::<usize>() as f64
                <= rate * MAX_BACKLOG_TIME.as_secs_f64()
        })
    }

    fn take_acknowledgement(&mut self, now: Instant) -> Option<Acknowledgement> {
        self.window.take_acknowledgement(self.meter.take_rate(), now)
    }
}

pub struct DatagramTransport {
    /// The `instance_id` of the batches to each peer that has had none yet.
    instance_id: u64,
    limits: Limits,
    paths: HashMap<PathId, Box<Path>>,
    path_ids: HashMap<PathTag, PathId>,
    /// Packets with an unknown tag, with source and arrival time, oldest first. A path's first probes can overtake
    /// the end of its TLS handshake.
    early_packets: VecDeque<(SocketAddr, Vec<u8>, Instant)>,
    next_batch_ids: HashMap<PeerSlot, BatchId>,
    queue: BatchQueue,
    /// The paths that have an `urgent_packet`.
    urgent_paths: VecDeque<PathId>,
    batch_count: u64,
    batch_bytes: usize,
    pacer: Pacer,
    codecs: Codecs,
    reassembly: Reassembly,
    timers: BTreeSet<(Instant, PathId)>,
    origin: Instant,
    outputs: VecDeque<Output>,
    sent_bytes: u64,
    received_count: u64,
    repair_count: u64,
    fallback_count: u64,
}

impl DatagramTransport {
    pub fn new(instance_id: u64, limits: Limits, now: Instant) -> Self {
        Self {
            instance_id,
            limits,
            paths: HashMap::default(),
            path_ids: HashMap::default(),
            early_packets: VecDeque::new(),
            next_batch_ids: HashMap::default(),
            queue: BatchQueue::default(),
            urgent_paths: VecDeque::new(),
            batch_count: 0,
            batch_bytes: 0,
            pacer: Pacer::new(now),
            codecs: Codecs::default(),
            reassembly: Reassembly::new(limits.datagram_bytes),
            timers: BTreeSet::new(),
            origin: now,
            outputs: VecDeque::new(),
            sent_bytes: 0,
            received_count: 0,
            repair_count: 0,
            fallback_count: 0,
        }
    }

    pub fn add_statistics(&self, statistics: &mut NetworkStatistics, now: Instant) {
        statistics.bytes_sent += self.sent_bytes;
        statistics.cross_region_bytes_sent += self.sent_bytes;
        statistics.buffered_bytes += (self.batch_bytes + self.reassembly.get_byte_count()) as u64;
        statistics.datagram_paths = self.paths.values().filter(|path| path.is_usable(now)).count() as u64;
        statistics.datagram_messages_received = self.received_count;
        statistics.datagram_repairs = self.repair_count;
        statistics.datagram_fallbacks = self.fallback_count;
        statistics.pacing_bytes_per_second =
            if self.paths.is_empty() { 0 } else { self.pacer.get_rate(now) as u64 };
    }

    /// Returns the peer of each path that has settled on TCP.
    pub fn iter_fallback_peers(&self) -> impl Iterator<Item = PeerSlot> {
        self.paths.values().filter(|path| path.selector.has_fallen_back()).map(|path| path.peer)
    }

    pub fn set_limits(&mut self, limits: Limits) {
        self.limits = limits;
        self.reassembly.max_bytes = limits.datagram_bytes;
    }

    /// Requires that the paths of `peer` are removed.
    pub fn remove_peer(&mut self, peer: PeerSlot) {
        self.next_batch_ids.remove(&peer);
        // If the peer returns, its sequence numbers start again, and it may remember the earlier ones as delivered.
        self.instance_id = self.instance_id.wrapping_add(1);
        self.reassembly.remove_peer(peer);
        self.outputs.retain(|output| match *output {
            Output::Fallback { peer: other, .. }
            | Output::StoredBacklog { peer: other, .. }
            | Output::PathFailed { peer: other } => other != peer,
            Output::StreamProbe { .. } => true,
        });
    }

    /// Returns `None` unless the path carries messages at present.
    pub fn get_round_trip(&self, path_id: PathId, now: Instant) -> Option<Duration> {
        self.paths.get(&path_id).filter(|path| path.is_usable(now)).map(|path| path.flight.round_trip)
    }

    pub fn has_batches(&self, path_id: PathId) -> bool {
        self.paths.get(&path_id).is_some_and(|path| !path.batches.is_empty())
    }

    pub fn take_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Returns when `run_timers` has work.
    pub fn get_timer(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    /// Returns when `run_timers`, `take_transmit`, `take_messages` or `take_output` has work.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if !(self.outputs.is_empty() && self.urgent_paths.is_empty()) || self.has_messages() {
            return Some(now);
        }
        self.get_timer().into_iter().chain(self.find_next_train(now).map(|(time, _)| time)).min()
    }

    /// `route` has the addresses of the TCP connection.
    pub fn add_path(
        &mut self,
        path_id: PathId,
        peer: PeerSlot,
        secret: &PathSecret,
        route: Route,
        is_dialer: bool,
        now: Instant,
    ) {
        let path = Path {
            peer,
            route,
            is_port_known: is_dialer,
            is_dialer,
            sent_at: now,
            urgent_packet: None,
            cipher: Cipher::new(secret, is_dialer),
            selector: Selector::new(now),
            is_failure_reported: false,
            batches: BTreeMap::new(),
            batch_bytes: 0,
            stored_bytes: 0,
            slow_receiver: SlowReceiver::new(now),
            stored_pacer: StoredPacer::new(now),
            flight: Flight::default(),
            window: ReceiveWindow::default(),
            received_at: now,
            meter: TrainMeter::default(),
            expected_report_count: 0,
            timer: None,
        };
        let tag = path.cipher.receive_tag;
        self.path_ids.insert(tag, path_id);
        self.paths.insert(path_id, Box::new(path));
        self.pacer.path_count = self.paths.len();
        let has_tag = |(_, bytes, _): &(_, Vec<u8>, _)| packet::read_tag(bytes) == Some(tag);
        while let Some(index) = self.early_packets.iter().position(has_tag) {
            let (source, mut bytes, arrival) = self.early_packets.remove(index).expect("the index was found");
            self.handle_packet(source, &mut bytes, arrival, now);
        }
        self.advance_path(path_id, now);
    }

    /// Leaves the path's batches to TCP. The peer's side ends with its TCP connection, so nothing is sent.
    pub fn remove_path(&mut self, path_id: PathId) {
        self.abandon_batches(path_id);
        let Some(path) = self.paths.remove(&path_id) else { return };
        self.path_ids.remove(&path.cipher.receive_tag);
        self.urgent_paths.retain(|&other| other != path_id);
        self.pacer.path_count = self.paths.len();
        if let Some(time) = path.timer {
            self.timers.remove(&(time, path_id));
        }
        self.outputs
            .retain(|output| !matches!(output, Output::StreamProbe { path_id: id, .. } if *id == path_id));
        if self.paths.values().all(|other| other.peer != path.peer) {
            self.reassembly.clear_peer(path.peer);
        }
    }

    /// Applies the path's choice of transport, sends the probes and the acknowledgement that are due, and sets its timer.
    fn advance_path(&mut self, path_id: PathId, now: Instant) {
        let is_keepalive_due = self.get_keepalive_time(&self.paths[&path_id]).is_some_and(|time| time <= now);
        let path = get_path(&mut self.paths, path_id);
        let has_failed = path.is_port_known && path.selector.has_fallen_back();
        if !std::mem::replace(&mut path.is_failure_reported, has_failed) && has_failed {
            self.outputs.push_back(Output::PathFailed { peer: path.peer });
        }
        let race_id = path.selector.start_race(now);
        let is_acknowledgement_due = path.window.deadline.is_some_and(|time| time <= now);
        if !path.selector.prefers_datagrams && !path.batches.is_empty() {
            self.apply_fallback(path_id, now);
        }
        if is_acknowledgement_due || is_keepalive_due {
            self.queue_urgent_packet(path_id, UrgentPacket::Acknowledgement, now);
        }
        if let Some(race_id) = race_id {
            self.queue_urgent_packet(path_id, UrgentPacket::Probes { race_id }, now);
            self.outputs.push_back(Output::StreamProbe { path_id, race_id });
        }
        self.update_timer(path_id);
    }

    fn round_up_time(&self, time: Instant, resolution_us: u64) -> Instant {
        let offset_us = (time - self.origin).as_micros() as u64 + 1;
        self.origin + Duration::from_micros(offset_us.next_multiple_of(resolution_us))
    }

    fn get_keepalive_time(&self, path: &Path) -> Option<Instant> {
        path.is_dialer
            .then(|| self.round_up_time(path.sent_at + MIN_KEEPALIVE_INTERVAL, KEEPALIVE_RESOLUTION_US))
    }

    fn update_timer(&mut self, path_id: PathId) {
        let path = &self.paths[&path_id];
        let deadlines = [
            path.selector.get_deadline(),
            path.window.deadline.filter(|_| path.urgent_packet.is_none()),
            path.flight.get_deadline(),
            self.get_keepalive_time(path),
        ];
        let timer =
            deadlines.into_iter().flatten().min().map(|time| self.round_up_time(time, TIMER_RESOLUTION_US));
        let path = get_path(&mut self.paths, path_id);
        if path.timer != timer {
            if let Some(time) = std::mem::replace(&mut path.timer, timer) {
                self.timers.remove(&(time, path_id));
            }
            self.timers.extend(timer.map(|time| (time, path_id)));
        }
    }
}

fn get_path(paths: &mut HashMap<PathId, Box<Path>>, path_id: PathId) -> &mut Path {
    paths.get_mut(&path_id).expect("a path's id is removed from all indices with it")
}
