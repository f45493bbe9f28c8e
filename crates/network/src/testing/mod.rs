//! The datagram transports of several nodes on the emulator's links, on virtual time.
//!
//! Whatever they leave to TCP passes the same links, under a model of TCP's congestion control. Its acknowledgements
//! take only the path's delay.

mod fan_out;
mod stream;

use std::{
    collections::{BTreeMap, VecDeque},
    net::{Ipv4Addr, SocketAddr},
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
pub use tiercert_emulator::{ExcessPolicy, Links, Path, Topology};
use tiercert_emulator::{Stage, Transit};

use self::stream::{Frame, MIN_RETRANSMISSION_TIMEOUT, Segment, Stream};
use crate::{Network, NetworkStatistics, Priority, fan_out::FanOuts};
pub use crate::{
    datagram::{DatagramTransport, Output, Route},
    limits::Limits,
    peer_slot::PeerSlot,
};

/// Both include the header of IPv6.
const UDP_HEADER_BYTES: usize = 48;
const TCP_HEADER_BYTES: usize = 72;
/// TCP detects a first loss this long after a round trip.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(5);
/// A validator's value for the default `max_block_bytes`.
const MESSAGE_BYTES: usize = (8 << 20) + (256 << 10);

impl Network {
    /// Replaces the idle timeout of connections that were persistent or reopened.
    pub fn set_recurring_idle_timeout(&self, timeout: Duration) {
        self.engine.borrow_mut().timeouts.recurring_idle = timeout;
    }

    /// Replaces the time for which dials fail before their cause is logged.
    pub fn set_dial_warning_timeout(&self, timeout: Duration) {
        self.engine.borrow_mut().timeouts.dial_warning = timeout;
    }
}

pub enum Arrival {
    Datagram(Bytes),
    Stream(Bytes),
}

enum Payload {
    Datagram { ports: [u16; 2], bytes: Vec<u8> },
    Segment(Segment),
}

/// What a node's process handles.
enum Input {
    Send { to: usize, message: Bytes, priority: Priority },
    Packet { source: SocketAddr, bytes: Vec<u8>, arrival: Instant },
    Frame { from: usize, frame: Frame },
    Wake,
}

enum Event {
    Transit(Transit, Payload),
    Feedback { from: usize, to: usize, segment: Segment, is_lost: bool },
    Input(usize, Input),
}

pub struct VirtualNode {
    transport: DatagramTransport,
    /// By recipient.
    streams: BTreeMap<usize, Stream>,
    fan_outs: FanOuts,
    /// By recipient and priority, the frames that wait for a turn, with their times.
    held_frames: BTreeMap<(usize, usize), VecDeque<(Instant, Frame)>>,
    wake_at: Option<Instant>,
    /// The UDP port that others see. Changing it is a NAT rebinding.
    pub port: u16,
    /// Until then, its process handles nothing.
    pub paused_until: Duration,
}

pub struct VirtualNetwork {
    pub links: Links,
    /// If set, UDP packets pass these links instead, as with a rate limit for UDP only.
    pub datagram_links: Option<Links>,
    pub nodes: Vec<VirtualNode>,
    /// With the time, the sender and the recipient.
    pub arrivals: Vec<(Duration, usize, usize, Arrival)>,
    /// The UDP packets that were sent, and those of them that were dropped.
    pub packet_count: usize,
    pub drop_count: usize,
    pub segment_drop_count: usize,
    events: BTreeMap<(Instant, u64), Event>,
    event_count: u64,
    random: StdRng,
    origin: Instant,
    now: Instant,
}

/// The IPv4 address is the node's index.
fn get_address(node: usize, port: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(node as u32), port).into()
}

impl VirtualNetwork {
    /// Each node dials the nodes of other regions that have a higher index.
    pub fn new(topology: Topology, seed: u64) -> Self {
        let (now, mut random, regions) =
            (Instant::now(), StdRng::seed_from_u64(seed), &topology.node_regions);
        let limits = Limits::new(MESSAGE_BYTES, MESSAGE_BYTES);
        let create_node = |_| VirtualNode {
            transport: DatagramTransport::new(0, limits, now),
            streams: BTreeMap::new(),
            fan_outs: FanOuts::new(now),
            held_frames: BTreeMap::new(),
            wake_at: None,
            port: 1,
            paused_until: Duration::ZERO,
        };
        let mut nodes = Vec::from_iter(regions.iter().map(create_node));
        for acceptor in 0..nodes.len() {
            for dialer in (0..acceptor).filter(|&dialer| regions[dialer] != regions[acceptor]) {
                let secret = random.random();
                for (node, peer) in [(dialer, acceptor), (acceptor, dialer)] {
                    let route = Route { local: get_address(node, 1).ip(), remote: get_address(peer, 1) };
                    nodes[node].transport.add_path(peer, PeerSlot(peer), &secret, route, node == dialer, now);
                }
            }
        }
        let (links, arrivals, events) = (Links::new(topology), Vec::new(), BTreeMap::new());
        let mut network = Self {
            links,
            datagram_links: None,
            nodes,
            arrivals,
            packet_count: 0,
            drop_count: 0,
            segment_drop_count: 0,
            events,
            event_count: 0,
            random,
            origin: now,
            now,
        };
        (0..network.nodes.len()).for_each(|node| network.schedule_wake(node));
        network
    }

    /// Removes every datagram path, so that all messages go over TCP.
    pub fn block_datagrams(&mut self) {
        for node in &mut self.nodes {
            node.transport = DatagramTransport::new(0, Limits::new(MESSAGE_BYTES, MESSAGE_BYTES), self.now);
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now - self.origin
    }

    pub fn get_statistics(&self, node: usize) -> NetworkStatistics {
        let mut statistics = NetworkStatistics::default();
        self.nodes[node].transport.add_statistics(&mut statistics, self.now);
        statistics
    }

    /// Returns the number of paths of `node` that have settled on TCP.
    pub fn count_fallback_paths(&self, node: usize) -> usize {
        self.nodes[node].transport.iter_fallback_peers().count()
    }

    /// Sends `message` as datagrams, and returns whether the path took it.
    pub fn try_send(&mut self, from: usize, to: usize, message: &[u8], priority: Priority) -> bool {
        let transport = &mut self.nodes[from].transport;
        let is_accepted = transport.accepts_message(to, priority, message.len(), self.now);
        if is_accepted {
            transport.enqueue(to, message, priority, self.now, self.now);
            self.schedule_wake(from);
        }
        is_accepted
    }

    /// Sends `message` at `time`: as datagrams if the path takes it, else over TCP.
    pub fn send_message(
        &mut self,
        time: Duration,
        (from, to): (usize, usize),
        message: Bytes,
        priority: Priority,
    ) {
        self.schedule_event(self.origin + time, Event::Input(from, Input::Send { to, message, priority }));
    }

    /// As [`Network::drop_bulk_backlog`].
    pub fn drop_bulk_backlog(&mut self, from: usize, to: usize) {
        self.get_stream(from, to).report_starvation();
    }

    /// Handles the next event, and returns `false` if there is none until `end`.
    pub fn run_step(&mut self, end: Duration) -> bool {
        let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 - self.origin <= end) else {
            return false;
        };
        let ((time, _), event) = entry.remove_entry();
        self.now = self.now.max(time);
        match event {
            Event::Transit(transit, payload) => self.forward_packet(transit, payload),
            Event::Feedback { from, to, segment, is_lost } => {
                self.get_stream(from, to).handle_feedback(segment, is_lost, time);
                self.send_segments(from, to);
            }
            Event::Input(node, input) => self.handle_input(node, input),
        }
        true
    }

    pub fn run_until(&mut self, end: Duration) {
        while self.run_step(end) {}
        self.now = self.now.max(self.origin + end);
    }

    fn schedule_event(&mut self, time: Instant, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn schedule_wake(&mut self, node: usize) {
        let VirtualNode { transport, fan_outs, wake_at, .. } = &mut self.nodes[node];
        let deadline = transport.get_deadline(self.now).into_iter().chain(fan_outs.get_deadline()).min();
        if let Some(time) = deadline.filter(|&time| wake_at.is_none_or(|other| time < other)) {
            *wake_at = Some(time);
            self.schedule_event(time, Event::Input(node, Input::Wake));
        }
    }

    fn get_stream(&mut self, from: usize, to: usize) -> &mut Stream {
        let regions = &self.links.topology.node_regions;
        self.nodes[from].streams.entry(to).or_insert_with(|| Stream::new(regions[from] != regions[to]))
    }

    fn get_delay(&self, from: usize, to: usize) -> Duration {
        let Topology { paths, node_regions, .. } = &self.links.topology;
        paths[node_regions[from]][node_regions[to]].delay
    }

    fn send_frame(&mut self, from: usize, to: usize, frame: Frame, priority: Priority) {
        let now = self.now;
        self.get_stream(from, to).push_frame(frame, priority, now);
        self.send_segments(from, to);
    }

    fn send_segments(&mut self, from: usize, to: usize) {
        let (max_bytes, now) = (usize::from(self.links.topology.mtu) - TCP_HEADER_BYTES, self.now);
        while let Some(segment) = self.get_stream(from, to).take_segment(max_bytes, now) {
            self.send_packet(from, to, Payload::Segment(segment));
        }
    }

    fn send_packet(&mut self, source: usize, destination: usize, payload: Payload) {
        let (byte_count, is_udp) = match &payload {
            Payload::Datagram { bytes, .. } => (UDP_HEADER_BYTES + bytes.len(), true),
            Payload::Segment(segment) => (TCP_HEADER_BYTES + segment.byte_count, false),
        };
        self.packet_count += usize::from(is_udp);
        self.forward_packet(
            Transit { stage: Stage::Uplink, source, destination, byte_count, is_udp },
            payload,
        );
    }

    fn forward_packet(&mut self, mut transit: Transit, payload: Payload) {
        let (from, to, now) = (transit.source, transit.destination, self.now);
        if transit.stage == Stage::Destination {
            return self.receive_packet(from, to, payload);
        }
        let links = self.datagram_links.as_ref().filter(|_| transit.is_udp).unwrap_or(&self.links);
        match (links.pass_stage(&mut transit, now, &mut self.random), payload) {
            (Ok(time), payload) => self.schedule_event(time, Event::Transit(transit, payload)),
            (Err(_), Payload::Datagram { .. }) => self.drop_count += 1,
            (Err(_), Payload::Segment(segment)) => {
                self.segment_drop_count += 1;
                let delay =
                    if segment.is_retransmission { MIN_RETRANSMISSION_TIMEOUT } else { LOSS_DETECTION_DELAY };
                let time = now + self.get_delay(from, to) + self.get_delay(to, from) + delay;
                self.schedule_event(time, Event::Feedback { from, to, segment, is_lost: true });
            }
        }
    }

    fn receive_packet(&mut self, from: usize, to: usize, payload: Payload) {
        match payload {
            Payload::Datagram { ports, bytes } if ports[1] == self.nodes[to].port => self.handle_input(
                to,
                Input::Packet { source: get_address(from, ports[0]), bytes, arrival: self.now },
            ),
            Payload::Datagram { .. } => {}
            Payload::Segment(segment) => {
                let feedback = Event::Feedback { from, to, segment, is_lost: false };
                self.schedule_event(self.now + self.get_delay(to, from), feedback);
                for frame in self.get_stream(from, to).receive_segment(segment) {
                    self.handle_input(to, Input::Frame { from, frame });
                }
            }
        }
    }

    fn handle_input(&mut self, node: usize, input: Input) {
        let (now, resumed_at) = (self.now, self.origin + self.nodes[node].paused_until);
        if now < resumed_at {
            return self.schedule_event(resumed_at, Event::Input(node, input));
        }
        match input {
            Input::Send { to, message, priority } => {
                if !self.try_send(node, to, &message, priority) {
                    self.send_over_stream(node, to, message, priority);
                }
            }
            Input::Packet { source, mut bytes, arrival } => {
                self.nodes[node].transport.handle_packet(source, &mut bytes, arrival, now)
            }
            Input::Frame { from, frame } => self.handle_frame(from, node, frame),
            Input::Wake => {
                if self.nodes[node].wake_at.take_if(|time| *time <= now).is_some() {
                    self.run_node(node);
                }
            }
        }
        self.schedule_wake(node);
    }

    fn handle_frame(&mut self, from: usize, to: usize, frame: Frame) {
        let (time, transport) = (self.get_time(), &mut self.nodes[to].transport);
        match frame {
            Frame::Message(bytes) | Frame::Part { message: Some(bytes), .. } => {
                self.arrivals.push((time, from, to, Arrival::Stream(bytes)))
            }
            Frame::Part { message: None, .. } => {}
            Frame::Batch(bytes) => {
                let messages = transport.handle_stream_batch(PeerSlot(from), bytes);
                self.arrivals.extend(messages.map(|bytes| (time, from, to, Arrival::Stream(bytes))));
            }
            Frame::Probe { race_id } => {
                transport.handle_stream_probe(from, self.now);
                self.send_frame(to, from, Frame::ProbeReply { race_id }, Priority::Control);
            }
            Frame::ProbeReply { race_id } => transport.handle_stream_reply(from, race_id, self.now),
        }
    }

    fn run_node(&mut self, node: usize) {
        let (now, time) = (self.now, self.get_time());
        self.nodes[node].transport.run_timers(now, now);
        while let Some(transmit) = self.nodes[node].transport.take_transmit(now) {
            let SocketAddr::V4(remote) = transmit.route.remote else { unreachable!("all routes are IPv4") };
            let ports = [self.nodes[node].port, remote.port()];
            for bytes in transmit.bytes.chunks(transmit.packet_bytes).map(<[u8]>::to_vec) {
                self.send_packet(node, remote.ip().to_bits() as usize, Payload::Datagram { ports, bytes });
            }
        }
        for (from, bytes) in self.nodes[node].transport.take_messages() {
            self.arrivals.push((time, from.0, node, Arrival::Datagram(bytes)));
        }
        self.resume_fan_out(node);
        while let Some(output) = self.nodes[node].transport.take_output() {
            match output {
                Output::Fallback { peer, bytes, priority, .. } => {
                    self.send_frame(node, peer.0, Frame::Batch(bytes), priority)
                }
                Output::StreamProbe { path_id, race_id } => {
                    self.send_frame(node, path_id, Frame::Probe { race_id }, Priority::Control)
                }
                Output::StoredBacklog { path_id, .. } => {
                    if self.get_stream(node, path_id).is_queue_empty() {
                        self.nodes[node].transport.offload_stored_blocks(path_id);
                    }
                }
                Output::PathFailed { .. } => {}
            }
        }
    }
}
