//! One turn of the UDP socket: its packets, then the timers of the paths.

use std::time::{Duration, Instant};

use quinn_proto::{ConnectionEvent, DatagramEvent, Event, Incoming};
use quinn_udp::RecvMeta;
use rustls::pki_types::CertificateDer;
use tiercert_types::ValidatorIndex;

use super::{
    DatagramTransport, Output, PathId,
    batch::{self, BatchId},
    coding::{Datagram, PACKET_BYTES},
    get_path,
    socket::READS_PER_CALL,
};

/// One turn reads about as many packets as a default socket buffer holds.
const MAX_TURN_PACKETS: usize = 256;
/// One acknowledgement covers what arrives within this time.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(15);
const MAX_EARLY_HANDSHAKES: usize = 128;

impl DatagramTransport {
    /// Returns whether the socket may hold more packets.
    pub fn serve_socket(&mut self) -> bool {
        // Only what was due before the read may expire, or a pause of this process would count as loss.
        let start = Instant::now();
        let mut scratch = std::mem::take(&mut self.read_scratch);
        let (mut packet_count, mut is_readable) = (0, true);
        while is_readable && packet_count < MAX_TURN_PACKETS {
            let reads = self.quic.socket.read_packets(&mut scratch);
            is_readable = reads.len() == READS_PER_CALL;
            for (metadata, bytes) in reads {
                let packets = bytes.chunks(metadata.stride.max(1));
                packet_count += packets.len().max(1);
                for packet in packets.filter(|packet| packet.len() <= PACKET_BYTES) {
                    self.handle_packet(&metadata, packet);
                }
            }
        }
        self.read_scratch = scratch;
        while let Some(&(time, path_id)) = self.timers.first()
            && time <= start
        {
            let now = Instant::now();
            if let Some((_, connection)) = &mut get_path(&mut self.paths, path_id).connection {
                connection.handle_timeout(now);
            }
            self.resolve_fragments(path_id, Some(start), now);
            self.advance_path(path_id, now);
        }
        if self.quic.socket.has_pending_writes() {
            self.transmit_at = Some(start);
        }
        is_readable
    }

    /// Records a batch that arrived over TCP, and returns whether this is its first delivery.
    pub fn finish_batch(&mut self, peer: ValidatorIndex, id: BatchId) -> bool {
        self.reassembly.finish_batch(peer, id)
    }

    fn handle_packet(&mut self, metadata: &RecvMeta, packet: &[u8]) {
        let now = Instant::now();
        match self.quic.endpoint.handle(
            now,
            metadata.addr,
            metadata.dst_ip,
            None,
            packet.into(),
            &mut Vec::new(),
        ) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(&path_id) = self.path_ids.get(&handle) {
                    self.handle_connection_event(path_id, event, packet.len(), metadata.timestamp, now);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => self.handle_handshake(incoming, now),
            // An unauthenticated packet gets no answer.
            Some(DatagramEvent::Response(_)) | None => {}
        }
    }

    pub(super) fn handle_handshake(&mut self, incoming: Incoming, now: Instant) {
        if let Some(&path_id) = self.awaited_tokens.get(incoming.orig_dst_cid()) {
            let connection = self.quic.endpoint.accept(incoming, now, &mut Vec::new(), None).ok();
            return self.attach_connection(path_id, connection, now);
        }
        self.early_handshakes.push_back(incoming);
        if self.early_handshakes.len() > MAX_EARLY_HANDSHAKES {
            self.quic.endpoint.ignore(self.early_handshakes.pop_front().expect("the queue is full"));
        }
    }

    fn handle_connection_event(
        &mut self,
        path_id: PathId,
        event: ConnectionEvent,
        packet_bytes: usize,
        arrival: Option<Duration>,
        now: Instant,
    ) {
        let path = get_path(&mut self.paths, path_id);
        let (_, connection) = path.connection.as_mut().expect("path_ids holds only attached connections");
        connection.handle_event(event);
        let acknowledgements = self.quic.take_acknowledgements();
        if !path.is_authenticated && !connection.is_handshaking() && !connection.is_closed() {
            let identity = connection.crypto_session().peer_identity();
            let keys = identity.and_then(|identity| identity.downcast::<Vec<CertificateDer>>().ok());
            if keys.and_then(|keys| self.tls.identify_key(keys.first()).ok()) != Some(path.peer) {
                return self.drop_connection(path_id);
            }
            (path.is_authenticated, path.silence) = (true, None);
        }
        for sent_at in acknowledgements.into_iter().filter(|_| path.is_authenticated) {
            path.flight.acknowledge_packet(sent_at, connection.min_rtt(), now);
            path.silence = None;
        }
        while path.is_authenticated
            && let Some(bytes) = connection.datagrams().recv()
        {
            path.acknowledge_at.get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
            match Datagram::decode(bytes) {
                Some(Datagram::Fragment(fragment)) => {
                    if let Some(arrival) = arrival {
                        path.meter.record_fragment(fragment.id, fragment.index, packet_bytes, arrival);
                    }
                    let body = self.reassembly.add_fragment(path.peer, fragment, &mut self.codecs);
                    for bytes in body.into_iter().flat_map(batch::split_messages) {
                        self.outputs.push_back(Output::Message { path_id, from: path.peer, bytes });
                        self.received_count += 1;
                    }
                }
                Some(Datagram::Report { bytes_per_second }) => {
                    if let Some(count) = path.expected_report_count.checked_sub(1) {
                        path.expected_report_count = count;
                        self.pacer.record_report(path.peer, bytes_per_second, now);
                    }
                }
                None => tracing::debug!(peer = %path.peer, "dropped a malformed datagram"),
            }
        }
        self.resolve_fragments(path_id, None, now);
        self.advance_path(path_id, now);
    }

    /// Handles the events of the path's connection, and transmits its packets unless an acknowledgement waits.
    pub(super) fn advance_path(&mut self, path_id: PathId, now: Instant) {
        let path = get_path(&mut self.paths, path_id);
        let Some((handle, connection)) = &mut path.connection else { return };
        while let Some(event) = connection.poll() {
            if let Event::ConnectionLost { reason } = event {
                tracing::debug!(peer = %path.peer, %reason, "the QUIC connection failed");
            }
        }
        if connection.is_closed() {
            return self.drop_connection(path_id);
        }
        while let Some(event) = connection.poll_endpoint_events() {
            if let Some(event) = self.quic.endpoint.handle_event(*handle, event) {
                connection.handle_event(event);
            }
        }
        if path.acknowledge_at.take_if(|time| *time <= now).is_some()
            && let Some(bytes_per_second) = path.meter.take_rate()
        {
            // A peer that accepts no datagrams gets no reports.
            let _ = connection.datagrams().send(Datagram::Report { bytes_per_second }.encode(), true);
        }
        if path.acknowledge_at.is_none() {
            self.quic.transmit_packets(connection, now);
        }
        self.update_timer(path_id);
    }
}
