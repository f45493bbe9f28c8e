//! Ties the datagram paths to the TCP connections, and chooses between the two for each message.

use std::{
    io,
    time::{Duration, Instant},
};

use bytes::Bytes;
use mio::{Interest, Token, unix::SourceFd};
use tiercert_types::ValidatorIndex;

use super::{DATAGRAMS, Engine, SocketId};
use crate::{
    Event, Priority,
    datagram::{DatagramTransport, Output, decode_batch},
    session::Payload,
};

const TOKEN_LABEL: &[u8] = b"EXPORTER-tiercert-datagram-path";

impl Engine {
    /// Opens the UDP port with the number of the listener, if any peer can use it.
    pub(super) fn bind_datagrams(&mut self) -> io::Result<()> {
        if self.shaper.has_region_delays() || !self.peers.iter().any(|peer| peer.is_cross_region) {
            return Ok(());
        }
        let address = self.listener.local_addr()?;
        let max_delay = Duration::from_millis(self.genesis.parameters.max_delay_ms);
        let (tls, instance_id) = (self.tls.clone(), self.hello.instance_id);
        match DatagramTransport::bind(
            address,
            tls,
            instance_id,
            self.limits,
            max_delay,
            self.timeouts.silence,
        ) {
            Ok(datagrams) => {
                let source = &mut SourceFd(&datagrams.get_descriptor());
                self.poll.registry().register(source, Token(DATAGRAMS), Interest::READABLE)?;
                self.datagrams = Some(Box::new(datagrams));
            }
            Err(error) => tracing::warn!(
                "cannot bind UDP {address}: {error}. Messages to other regions go over TCP, which is slower"
            ),
        }
        Ok(())
    }

    pub(super) fn open_path(&mut self, id: SocketId, peer: ValidatorIndex) {
        let connection = &self.connections[id];
        if let Some(datagrams) = self.datagrams.as_mut().filter(|_| self.peers[peer].is_cross_region)
            && let Some(session) = &connection.session
            && let Ok(token) = session.tls.export_keying_material([0; _], TOKEN_LABEL, None)
        {
            datagrams.add_path(id, peer, token, connection.is_dialed.then_some(connection.remote_address));
        }
    }

    /// Returns the connection whose datagram path can take the message.
    pub(super) fn select_path(
        &mut self,
        peer: ValidatorIndex,
        priority: Priority,
        message_bytes: usize,
        now: Instant,
    ) -> Option<SocketId> {
        let id = self.peers[peer].is_cross_region.then(|| self.find_primary(peer))??;
        self.datagrams.as_mut()?.check_path(id, priority, message_bytes, now).then_some(id)
    }

    /// Keeps a connection open while its path is in use.
    pub(super) fn record_path_activity(&mut self, id: SocketId, now: Instant) {
        let connection = &mut self.connections[id];
        (connection.has_carried_message, connection.active_at) = (true, now);
        // One lost keepalive probe would reset the connection, and the path with it. A frame is retransmitted.
        if now - connection.stream_active_at >= self.timeouts.keepalive / 2
            && let Some(peer) = connection.peer
        {
            (connection.announced_keep_open, connection.stream_active_at) = (None, now);
            self.schedule_write(peer);
        }
    }

    pub(super) fn schedule_datagrams(&mut self) {
        if !std::mem::replace(&mut self.is_datagram_socket_scheduled, true) {
            self.ready.push_back(DATAGRAMS);
        }
    }

    pub(super) fn serve_datagrams(&mut self) {
        self.is_datagram_socket_scheduled = false;
        if self.datagrams.as_mut().is_some_and(|datagrams| datagrams.serve_socket()) {
            self.schedule_datagrams();
        }
        self.handle_datagram_outputs();
    }

    /// Sends what is due, and gives the socket a turn if a timer has expired.
    pub(super) fn flush_datagrams(&mut self) {
        let Some(datagrams) = &mut self.datagrams else { return };
        let now = Instant::now();
        datagrams.transmit_batches(now);
        if datagrams.get_timer().is_some_and(|time| time <= now) {
            self.schedule_datagrams();
        }
        self.handle_datagram_outputs();
    }

    pub(super) fn deliver_batch(&mut self, from: ValidatorIndex, bytes: Bytes) {
        let Some((id, messages)) = decode_batch(bytes) else { return };
        if self.datagrams.as_mut().is_none_or(|datagrams| datagrams.finish_batch(from, id)) {
            self.events.extend(messages.map(|bytes| Event::Message { from, bytes }));
        }
    }

    fn handle_datagram_outputs(&mut self) {
        while let Some(output) = self.datagrams.as_mut().and_then(|datagrams| datagrams.take_output()) {
            match output {
                Output::Message { path_id, from, bytes } => {
                    self.record_path_activity(path_id, Instant::now());
                    self.events.push_back(Event::Message { from, bytes });
                }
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
                Output::Silence { peer } => {
                    if !std::mem::replace(&mut self.peers[peer].is_silence_logged, true) {
                        tracing::warn!(
                            "validator {peer} at {} answers no datagrams, so messages to it go over TCP, which is \
                             slower: open the peer port for UDP on both sides, with an MTU of at least 1408",
                            self.genesis.validators[peer].address
                        );
                    }
                }
            }
        }
    }
}
