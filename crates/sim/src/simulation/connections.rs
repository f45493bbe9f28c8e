//! The set-up of connections, with [`Config::models_connections`](crate::Config::models_connections).
//!
//! The server does its part of a handshake three one-way delays after the dial, and the client one delay later. So the
//! first message arrives after 2.5 round trips, and later if either side waits for a core. Drop rules do not affect dials.

use std::rc::Rc;

use super::{Event, Scheduled, Simulation};
use crate::{Counters, MILLISECOND, ProcessId, costs, network::Packet};

pub(super) struct Connection {
    /// Those of both ends. A restart of either ends the connection.
    instance_ids: [u64; 2],
    active_at_us: u64,
    /// During the handshake: the packets that wait for it, each with its sender and its recipient.
    waiting: Option<Vec<(ProcessId, ProcessId, Rc<Packet>)>>,
}

fn sort_ends(process: ProcessId, peer: ProcessId) -> [ProcessId; 2] {
    [process.min(peer), process.max(peer)]
}

impl Simulation {
    /// Returns `None` if one of `ends` is down.
    fn get_instance_ids(&self, ends: [ProcessId; 2]) -> Option<[u64; 2]> {
        let [first, second] = ends.map(|end| self.processes[end].instance.as_ref());
        Some([first?.id, second?.id])
    }

    /// Whether `process` is running and keeps its connection to `peer` open.
    pub(crate) fn has_persistent_peer(&self, process: ProcessId, peer: ProcessId) -> bool {
        let instance = self.processes[process].instance.as_ref();
        instance.is_some_and(|instance| instance.peers.contains(&self.processes[peer].node))
    }

    /// Starts a handshake, unless `peer` is down or the connection exists. Returns whether it did.
    pub(crate) fn dial_peer(&mut self, process: ProcessId, peer: ProcessId) -> bool {
        if !self.config.models_connections || process == peer {
            return false;
        }
        let ends = sort_ends(process, peer);
        let Some(instance_ids) = self.get_instance_ids(ends) else { return false };
        let idle_timeout_us =
            (3000 + 16 * self.genesis.parameters.max_delay_ms.saturating_sub(150)) * MILLISECOND;
        let is_connected = self.connections.get(&ends).is_some_and(|connection| {
            connection.instance_ids == instance_ids
                && (connection.waiting.is_some()
                    || self.now_us < connection.active_at_us + idle_timeout_us
                    || self.has_persistent_peer(process, peer)
                    || self.has_persistent_peer(peer, process))
        });
        if !is_connected {
            self.connections
                .insert(ends, Connection { instance_ids, active_at_us: 0, waiting: Some(Vec::new()) });
            let event = Event::Handshake { peer: process, instance_ids, is_server: true };
            self.schedule(self.now_us + 3 * self.network.get_delay_us(process, peer), peer, event);
        }
        !is_connected
    }

    pub(super) fn handle_handshake(
        &mut self,
        (process, peer): (ProcessId, ProcessId),
        instance_ids: [u64; 2],
        is_server: bool,
    ) {
        self.charge_work(process, Counters { handshakes: 1, ..Counters::from_cpu_us(costs::HANDSHAKE_US) });
        let ends = sort_ends(process, peer);
        if self.get_instance_ids(ends) != Some(instance_ids) {
            return;
        }
        if is_server {
            let event = Event::Handshake { peer: process, instance_ids, is_server: false };
            return self.schedule(self.now_us + self.network.get_delay_us(process, peer), peer, event);
        }
        let connection = self.connections.get_mut(&ends).expect("dial_peer inserted the connection");
        connection.active_at_us = self.now_us;
        for (sender, recipient, packet) in connection.waiting.take().into_iter().flatten() {
            self.transmit_packet(sender, recipient, &packet);
        }
    }

    /// Transmits `packet` as soon as the connection to `peer` is open.
    pub(super) fn send_packet(&mut self, process: ProcessId, peer: ProcessId, packet: &Rc<Packet>) {
        if self.dial_peer(process, peer) {
            let work = Counters { handshakes: 2, ..Counters::from_cpu_us(2 * costs::HANDSHAKE_US) };
            self.usage.add_to_kind(packet.get_kind(), work);
        }
        if self.config.models_connections {
            let connection = self.connections.get_mut(&sort_ends(process, peer));
            let Some(connection) = connection.filter(|_| self.processes[peer].instance.is_some()) else {
                return;
            };
            connection.active_at_us = self.now_us;
            if let Some(waiting) = &mut connection.waiting {
                return waiting.push((process, peer, packet.clone()));
            }
        }
        self.transmit_packet(process, peer, packet);
    }

    fn transmit_packet(&mut self, process: ProcessId, peer: ProcessId, packet: &Rc<Packet>) {
        let (sender, delay_ms) = (self.processes[process].node, self.processes[process].faults.delay_ms);
        let hosts = self.find_limited_hosts([process, peer], packet);
        let sent_at_us =
            hosts.map_or(self.now_us, |[host, _]| self.hosts[host].reserve_link(self.now_us, packet, false));
        let arrivals = self.network.draw_arrivals(&mut self.rng, sent_at_us, (process, peer), packet);
        for arrival_us in arrivals.into_iter().flatten() {
            let (arrival_us, packet) = (arrival_us + delay_ms * MILLISECOND, packet.clone());
            match hosts {
                Some([_, host]) => self.push_scheduled(
                    arrival_us,
                    Scheduled::InboundLink { host, sender, recipient: peer, packet },
                ),
                None => self.schedule(arrival_us, peer, Event::Message { sender, packet }),
            }
        }
    }
}
