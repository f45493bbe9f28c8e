//! The inputs of the paths: packets, frames from their TCP connections, and the time.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;

use super::{
    DatagramTransport, PathId, UrgentPacket,
    batch::{BatchId, Messages},
    get_path,
    packet::{self, Content, PACKET_BYTES, Packet},
};
use crate::peer_slot::PeerSlot;

/// One acknowledgement covers what arrives within this time.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(15);
/// A batch of one packet needs no repair once it has arrived, so its acknowledgement can wait for a reply to carry it.
const SINGLE_PACKET_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(75);
/// The most packets of no known path that are kept. A peer may open its end of a path first.
const MAX_EARLY_PACKETS: usize = 256;

impl DatagramTransport {
    /// `arrival` is when the kernel received the packet. One that is not authentic gets no answer.
    pub fn handle_packet(&mut self, source: SocketAddr, bytes: &mut [u8], arrival: Instant, now: Instant) {
        let Some(tag) = packet::read_tag(bytes).filter(|_| bytes.len() <= PACKET_BYTES) else { return };
        let Some(&path_id) = self.path_ids.get(&tag) else {
            return self.store_early_packet(source, bytes, arrival);
        };
        let (path_count, path) = (self.paths.len(), get_path(&mut self.paths, path_id));
        let is_from_peer = source.ip().to_canonical() == path.route.remote.ip();
        let Some(Packet { number, acknowledgement, content }) =
            is_from_peer.then(|| path.cipher.open_packet(bytes)).flatten()
        else {
            return;
        };
        let is_refused = matches!(&content, Some(Content::Fragment(fragment))
            if !self.reassembly.admit_fragment(path.peer, fragment, path_count, now));
        if is_refused || !path.window.insert_number(number) {
            return;
        }
        path.received_at = now;
        if !path.is_dialer
            && path.window.is_highest(number)
            && !(path.is_port_known && source.port() == path.route.remote.port())
        {
            path.route.remote.set_port(source.port());
            path.is_port_known = true;
            path.selector.restart_race();
        }
        if let Some(acknowledgement) = acknowledgement {
            if let Some(race_id) = path.flight.handle_acknowledgement(&acknowledgement, arrival, now) {
                path.selector.record_datagram_reply(race_id);
            }
            path.selector.record_round_trip(path.flight.round_trip);
            if let Some(rate) = acknowledgement.bytes_per_second.filter(|_| path.expected_report_count > 0) {
                path.expected_report_count -= 1;
                path.slow_receiver.record_report(rate, now);
                // Trains that are cut to the rate of the path do not show the capacity of a link.
                if !path.stored_pacer.is_active(now) && path.slow_receiver.get_rate(now).is_none() {
                    self.pacer.record_report(path.peer, rate, now);
                }
            }
        }
        match content {
            Some(Content::Fragment(fragment)) => {
                let is_single = fragment.layout.data_count == 1;
                let delay =
                    if is_single { SINGLE_PACKET_ACKNOWLEDGEMENT_DELAY } else { ACKNOWLEDGEMENT_DELAY };
                // A process that was busy reads its whole backlog before it acknowledges.
                let deadline = (arrival + delay).max(now + Duration::from_millis(1));
                path.window.schedule_acknowledgement(number, arrival, deadline);
                if !is_single {
                    path.meter.record_fragment(fragment.id.sequence, fragment.index, bytes.len(), arrival);
                }
                self.reassembly.add_fragment(path.peer, fragment, &mut self.codecs, now);
            }
            Some(Content::Probe) => {
                path.window.schedule_acknowledgement(number, arrival, now);
                self.queue_urgent_packet(path_id, UrgentPacket::ProbeReply, now);
            }
            None => {}
        }
        self.resolve_packets(path_id, None, now);
        self.advance_path(path_id, now);
    }

    fn store_early_packet(&mut self, source: SocketAddr, bytes: &[u8], arrival: Instant) {
        if bytes.len() == PACKET_BYTES {
            if self.early_packets.len() == MAX_EARLY_PACKETS {
                self.early_packets.pop_front();
            }
            self.early_packets.push_back((source, bytes.to_vec(), arrival));
        }
    }

    pub fn has_messages(&self) -> bool {
        self.reassembly.count_ready_peers() > 0
    }

    /// Returns one message of each peer that has any, so that a flooding peer gets no more turns than another.
    pub fn take_messages(&mut self) -> Vec<(PeerSlot, Bytes)> {
        let messages = Vec::from_iter(
            (0..self.reassembly.count_ready_peers()).filter_map(|_| self.reassembly.take_message()),
        );
        self.received_count += messages.len() as u64;
        messages
    }

    /// Returns the messages of a batch that arrived over TCP, unless they were already delivered.
    pub fn handle_stream_batch(&mut self, peer: PeerSlot, mut bytes: Bytes) -> Messages {
        let is_new = BatchId::decode(&mut bytes).is_some_and(|id| self.reassembly.finish_batch(peer, id));
        Messages::new(if is_new { bytes } else { Bytes::new() })
    }

    /// If the peer's UDP probes have not arrived with this one, a packet to it renews this side's NAT mapping.
    pub fn handle_stream_probe(&mut self, path_id: PathId, now: Instant) {
        if self.paths.get(&path_id).is_some_and(|path| now - path.received_at > ACKNOWLEDGEMENT_DELAY) {
            self.queue_urgent_packet(path_id, UrgentPacket::Acknowledgement, now);
        }
    }

    pub fn handle_stream_reply(&mut self, path_id: PathId, race_id: u64, now: Instant) {
        if let Some(path) = self.paths.get_mut(&path_id) {
            path.selector.record_stream_reply(race_id, now);
            self.update_timer(path_id);
        }
    }

    /// Runs the timers up to `expiry`. The caller must first pass in the packets that arrived before `expiry`, or
    /// a pause of this process would count as loss.
    pub fn run_timers(&mut self, expiry: Instant, now: Instant) {
        while let Some(&(_, path_id)) = self.timers.first().filter(|(time, _)| *time <= expiry) {
            get_path(&mut self.paths, path_id).selector.expire_race(expiry);
            self.resolve_packets(path_id, Some(expiry), now);
            for packet in get_path(&mut self.paths, path_id).flight.take_timed_out(expiry) {
                self.handle_outcome(path_id, packet, now);
            }
            self.advance_path(path_id, now);
        }
    }

    /// Handles the packets that are acknowledged, and those that count as lost at `expiry`.
    fn resolve_packets(&mut self, path_id: PathId, expiry: Option<Instant>, now: Instant) {
        while let Some(packet) = get_path(&mut self.paths, path_id).flight.take_resolved(expiry) {
            self.handle_outcome(path_id, packet, now);
        }
    }
}
