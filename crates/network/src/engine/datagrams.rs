//! Ties the datagram paths to the TCP connections, and chooses between the two for each message.

use std::time::Instant;

use mio::Token;
use zeroize::Zeroizing;

use super::{DATAGRAMS, Engine, SocketId, diagnosis::Warning};
use crate::{
    Event, PeerTransport, Priority,
    control::Control,
    datagram::{Output, PathSecret, Route},
    peer_slot::PeerSlot,
    session::Payload,
    socket,
};

const SECRET_LABEL: &[u8] = b"EXPORTER-tiercert-datagram-path";

impl Engine {
    /// Opens the UDP port with the number of the listener, if any peer can use it.
    pub(super) fn bind_datagrams(&mut self) {
        if !(self.use_datagrams
            && self.udp.is_empty()
            && self.peers.iter().any(|(_, peer)| peer.is_cross_region))
        {
            return;
        }
        let address = self.listen_address;
        if let Err(error) = self.udp.bind_socket(address, self.poll.registry(), Token(DATAGRAMS)) {
            tracing::warn!(
                "cannot bind UDP {address}: {error}. Messages to other regions go over TCP, which is slower"
            );
        }
    }

    pub(super) fn open_path(&mut self, id: SocketId, peer: PeerSlot) {
        let connection = &self.connections[id];
        let (remote, mut secret) = (connection.remote_address, Zeroizing::<PathSecret>::new([0; _]));
        if self.peers[peer].is_cross_region
            && !self.udp.is_empty()
            && let Some(session) = &connection.session
            && session.tls.export_keying_material(&mut secret[..], SECRET_LABEL, None).is_ok()
            && let Ok(local) = connection.stream.local_addr()
            && self.udp.ensure_socket(remote.ip(), self.poll.registry(), Token(DATAGRAMS)).is_ok()
        {
            let route = Route { local: local.ip().to_canonical(), remote };
            self.datagrams.add_path(id, peer, &secret, route, connection.is_dialed, Instant::now());
        }
    }

    pub fn list_peer_transports(&self) -> Vec<PeerTransport> {
        let now = Instant::now();
        let describe_peer = |peer| {
            let id = self.find_primary(peer)?;
            let path_round_trip = self.datagrams.get_round_trip(id, now);
            let round_trip = path_round_trip
                .or_else(|| Some(socket::read_tcp_state(&self.connections[id].stream)?.round_trip))?;
            Some(PeerTransport {
                peer: self.peers[peer].info.id,
                uses_datagrams: path_round_trip.is_some(),
                round_trip,
            })
        };
        self.iter_peers().filter_map(describe_peer).collect()
    }

    /// Returns the connection whose datagram path can take the message.
    pub(super) fn select_path(
        &mut self,
        peer: PeerSlot,
        priority: Priority,
        message_bytes: usize,
        now: Instant,
    ) -> Option<SocketId> {
        let id = self.peers[peer].is_cross_region.then(|| self.find_primary(peer))??;
        self.datagrams.accepts_message(id, priority, message_bytes, now).then_some(id)
    }

    /// Keeps a connection open while its path is in use.
    pub(super) fn record_path_activity(&mut self, id: SocketId, now: Instant) {
        let connection = &mut self.connections[id];
        (connection.has_carried_message, connection.active_at) = (true, now);
    }

    pub(super) fn schedule_datagrams(&mut self) {
        if !std::mem::replace(&mut self.is_datagram_socket_scheduled, true) {
            self.ready.push_back(DATAGRAMS);
        }
    }

    pub(super) fn serve_datagrams(&mut self) {
        self.is_datagram_socket_scheduled = false;
        let has_later_timer = |time| self.timer_fired_for < Some(time) && time <= Instant::now();
        if self.is_udp_readable || self.datagrams.get_timer().is_some_and(has_later_timer) {
            self.is_udp_readable = self.udp.read_packets(&mut self.datagrams);
        } else if let Some(expiry) = self.timer_fired_for {
            self.datagrams.run_timers(expiry, Instant::now());
        }
        for (from, bytes) in self.datagrams.take_messages() {
            if let Some(id) = self.find_primary(from) {
                self.record_path_activity(id, self.polled_at);
            }
            self.events.push_back(Event::Message { from: self.peers[from].info.id, bytes });
        }
        if self.is_udp_readable || self.datagrams.has_messages() {
            self.schedule_datagrams();
        }
        self.handle_datagram_outputs();
    }

    /// Sends what is due, and gives the socket a turn if a message waits or a timer has expired.
    pub(super) fn flush_datagrams(&mut self) {
        if self.udp.is_empty() {
            return;
        }
        let now = Instant::now();
        self.udp.write_packets(&mut self.datagrams, now);
        if self.datagrams.has_messages() || self.datagrams.get_timer().is_some_and(|time| time <= now) {
            self.schedule_datagrams();
        }
        self.handle_datagram_outputs();
    }

    fn handle_datagram_outputs(&mut self) {
        while let Some(output) = self.datagrams.take_output() {
            match output {
                Output::Fallback { peer, priority, due, bytes } => {
                    if self.queues.has_capacity(peer, priority, bytes.len()) {
                        self.queue_payload(
                            peer,
                            Payload { bytes, is_batch: true },
                            priority,
                            due,
                            Instant::now(),
                        );
                    } else {
                        self.statistics.dropped_messages += 1;
                    }
                }
                Output::StreamProbe { path_id, race_id } => {
                    let connection = &mut self.connections[path_id];
                    connection.queue_control(Control::Probe(race_id));
                    let peer = connection.peer.expect("a path's connection is authenticated");
                    self.schedule_write(peer);
                }
                Output::StoredBacklog { path_id, peer } => {
                    if self.queues.is_empty(peer) {
                        self.datagrams.offload_stored_blocks(path_id);
                    }
                }
                Output::PathFailed { peer } => {
                    if self.warnings.acquire_permit(Warning::Fallback) {
                        tracing::warn!(
                            "{} at {} answers no datagrams in time, though it answers over TCP, which \
                             now carries its messages: open the peer port for UDP on both sides, with an MTU of at \
                             least 1280 and no rate limit",
                            self.peers[peer].info.name,
                            self.peers[peer].info.address
                        );
                    }
                }
            }
        }
    }
}
