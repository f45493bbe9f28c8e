//! The datagram transports of several nodes on the emulator's links, on virtual time.
//!
//! TCP is only a delay here. A batch that is left to it comes out as [`Arrival::Fallback`], so that the caller can
//! charge it to its own model of TCP.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::StdRng};
pub use tiercert_emulator::{ExcessPolicy, Path, Topology};
use tiercert_emulator::{Links, Stage, Transit};
use tiercert_types::ValidatorIndex;

use crate::{Network, NetworkStatistics, Priority};
pub use crate::{
    datagram::{DatagramTransport, Output, Route},
    limits::Limits,
};

const IP_HEADER_BYTES: usize = 48;
const MESSAGE_BYTES: usize = 8 << 20;

impl Network {
    /// Replaces the idle timeout of connections that were persistent or reopened.
    pub fn set_recurring_idle_timeout(&self, timeout: Duration) {
        self.engine.borrow_mut().timeouts.recurring_idle = timeout;
    }
}

pub enum Arrival {
    Datagram(Bytes),
    Fallback(Bytes),
}

enum Event {
    Packet { transit: Transit, ports: [u16; 2], bytes: Vec<u8> },
    StreamProbe { from: usize, to: usize, race_id: u64 },
    StreamReply { from: usize, to: usize, race_id: u64 },
}

pub struct VirtualNode {
    transport: DatagramTransport,
    /// The UDP port that others see. Changing it is a NAT rebinding.
    pub port: u16,
    /// Until then, its process handles nothing.
    pub paused_until: Duration,
}

pub struct VirtualNetwork {
    pub links: Links,
    pub nodes: Vec<VirtualNode>,
    /// With the time, the sender and the recipient.
    pub arrivals: Vec<(Duration, usize, usize, Arrival)>,
    pub packet_count: usize,
    pub drop_count: usize,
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
            port: 1,
            paused_until: Duration::ZERO,
        };
        let mut nodes = Vec::from_iter(regions.iter().map(create_node));
        for acceptor in 0..nodes.len() {
            for dialer in (0..acceptor).filter(|&dialer| regions[dialer] != regions[acceptor]) {
                let secret = random.random();
                for (node, peer) in [(dialer, acceptor), (acceptor, dialer)] {
                    let route = Route { local: get_address(node, 1).ip(), remote: get_address(peer, 1) };
                    nodes[node].transport.add_path(
                        peer,
                        ValidatorIndex(peer as u32),
                        &secret,
                        route,
                        node == dialer,
                        now,
                    );
                }
            }
        }
        let (links, arrivals, events) = (Links::new(topology), Vec::new(), BTreeMap::new());
        Self {
            links,
            nodes,
            arrivals,
            packet_count: 0,
            drop_count: 0,
            events,
            event_count: 0,
            random,
            origin: now,
            now,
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

    /// Returns `false` if the message must go over TCP instead.
    pub fn try_send(&mut self, from: usize, to: usize, message: &[u8], priority: Priority) -> bool {
        let transport = &mut self.nodes[from].transport;
        let is_accepted = transport.accepts_message(to, priority, message.len(), self.now);
        if is_accepted {
            transport.enqueue(to, message, priority, self.now, self.now);
        }
        is_accepted
    }

    /// Returns the time of the next event.
    pub fn get_deadline(&self) -> Option<Duration> {
        let timers = self.nodes.iter().filter_map(|node| {
            Some(node.transport.get_deadline(self.now)?.max(self.origin + node.paused_until))
        });
        let time = timers.chain(self.events.keys().next().map(|&(time, _)| time)).min()?;
        Some(time.max(self.now) - self.origin)
    }

    pub fn run_until(&mut self, end: Duration) {
        while let Some(time) = self.get_deadline().filter(|&time| time <= end) {
            self.now = self.origin + time;
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let event = entry.remove();
                self.handle_event(event);
            }
            (0..self.nodes.len()).for_each(|node| self.run_node(node));
        }
        self.now = self.now.max(self.origin + end);
    }

    fn schedule_event(&mut self, time: Instant, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn send_on_stream(&mut self, from: usize, to: usize, event: Event) {
        let Topology { paths, node_regions, .. } = &self.links.topology;
        let arrival = self.now + paths[node_regions[from]][node_regions[to]].delay;
        self.schedule_event(arrival.max(self.origin + self.nodes[to].paused_until), event);
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.now;
        match event {
            Event::Packet { mut transit, ports, mut bytes } => {
                let node = &mut self.nodes[transit.destination];
                let resumed_at = self.origin + node.paused_until;
                if transit.stage != Stage::Destination {
                    match self.links.pass_stage(&mut transit, now, &mut self.random) {
                        Ok(time) => self.schedule_event(time, Event::Packet { transit, ports, bytes }),
                        Err(_) => self.drop_count += 1,
                    }
                } else if now < resumed_at {
                    self.schedule_event(resumed_at, Event::Packet { transit, ports, bytes });
                } else if ports[1] == node.port {
                    node.transport.handle_packet(get_address(transit.source, ports[0]), &mut bytes, now, now);
                }
            }
            Event::StreamProbe { from, to, race_id } => {
                self.nodes[to].transport.handle_stream_probe(from, now);
                self.send_on_stream(to, from, Event::StreamReply { from: to, to: from, race_id });
            }
            Event::StreamReply { from, to, race_id } => {
                self.nodes[to].transport.handle_stream_reply(from, race_id, now)
            }
        }
    }

    fn run_node(&mut self, node: usize) {
        let (now, time) = (self.now, self.get_time());
        if time < self.nodes[node].paused_until {
            return;
        }
        self.nodes[node].transport.run_timers(now, now);
        while let Some(transmit) = self.nodes[node].transport.take_transmit(now) {
            let SocketAddr::V4(remote) = transmit.route.remote else { unreachable!("all routes are IPv4") };
            let (destination, ports) =
                (remote.ip().to_bits() as usize, [self.nodes[node].port, remote.port()]);
            for bytes in transmit.bytes.chunks(transmit.packet_bytes).map(<[u8]>::to_vec) {
                let byte_count = IP_HEADER_BYTES + bytes.len();
                let transit =
                    Transit { stage: Stage::Uplink, source: node, destination, byte_count, is_udp: true };
                self.packet_count += 1;
                self.handle_event(Event::Packet { transit, ports, bytes });
            }
        }
        while let Some(output) = self.nodes[node].transport.take_output() {
            match output {
                Output::Message { from, bytes, .. } => {
                    self.arrivals.push((time, from.as_usize(), node, Arrival::Datagram(bytes)))
                }
                Output::Fallback { peer, bytes, .. } => {
                    let messages =
                        self.nodes[peer].transport.handle_stream_batch(ValidatorIndex(node as u32), bytes);
                    self.arrivals.extend(
                        messages.map(|bytes| (time, node, peer.as_usize(), Arrival::Fallback(bytes))),
                    );
                }
                Output::StreamProbe { path_id: to, race_id } => {
                    self.send_on_stream(node, to, Event::StreamProbe { from: node, to, race_id })
                }
                Output::PathFailed { .. } => {}
            }
        }
    }
}
