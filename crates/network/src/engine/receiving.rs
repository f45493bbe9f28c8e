//! One turn of a ready connection: progress of its handshake, or at most one read and one message.

use std::{io, time::Instant};

use tiercert_types::ValidatorIndex;

use super::{Engine, SocketId, Stage};
use crate::{
    Event,
    control::Control,
    session::{Frame, Payload},
};

/// The most authenticated connections of one peer. Twins that dial simultaneously with this validator use 3.
const MAX_PEER_CONNECTIONS: usize = 4;

impl Engine {
    pub(super) fn serve_connection(&mut self, id: SocketId) {
        self.connections[id].is_in_ready_queue = false;
        match self.advance_connection(id) {
            Err(error) => self.remove_connection(id, Some(error)),
            Ok(false) => self.remove_if_closed(id),
            Ok(true) => {
                self.connections[id].is_in_ready_queue = true;
                self.ready.push_back(id);
            }
        }
        self.enforce_receive_limit();
    }

    /// Returns whether the connection needs another turn.
    fn advance_connection(&mut self, id: SocketId) -> io::Result<bool> {
        let connection = &self.connections[id];
        match (connection.stage, connection.peer) {
            (Stage::Open | Stage::Closing, Some(peer)) => return self.receive_message(id, peer),
            (Stage::Connecting, Some(peer)) => self.finish_connect(id, peer)?,
            _ => self.read_connection(id)?,
        }
        let connection = &self.connections[id];
        let Some(session) = connection.session.as_ref().filter(|session| !session.tls.is_handshaking())
        else {
            self.write_records(id)?;
            return Ok(self.connections[id].is_readable);
        };
        let peer = self.tls.identify_peer(&session.tls)?;
        if let Some(expected) = connection.peer.filter(|&expected| expected != peer) {
            return Err(io::Error::other(format!(
                "validator {peer} answers at the address of validator {expected}"
            )));
        }
        self.open_connection(id, peer);
        Ok(true)
    }

    fn open_connection(&mut self, id: SocketId, peer: ValidatorIndex) {
        if self.peers[peer].connections.len() >= MAX_PEER_CONNECTIONS {
            self.remove_connection(self.peers[peer].connections[0], None);
        }
        self.unauthenticated.retain(|&other| other != id);
        let state = &mut self.peers[peer];
        state.attempts.retain(|&other| other != id);
        state.last_address = Some(self.connections[id].remote_address);
        for &older in &state.connections {
            // If the peer has restarted or timed out, this write draws the reset that removes the connection.
            self.connections[older].announced_keep_open = None;
        }
        state.connections.push(id);
        state.needs_probe = false;
        if std::mem::take(&mut state.is_unreachable) {
            self.events.push_back(Event::Reachable(peer));
        }
        let connection = &mut self.connections[id];
        (connection.stage, connection.peer, connection.active_at) = (Stage::Open, Some(peer), Instant::now());
        connection.is_recurring =
            state.closed_at.is_some_and(|time| time.elapsed() < self.timeouts.recurring_idle);
        self.statistics.connections += 1;
        self.statistics.handshakes += 1;
        self.open_path(id, peer);
        self.cancel_other_attempts(id, peer);
        self.close_duplicates(peer);
        self.close_excess_connections();
        self.schedule_write(peer);
    }

    fn receive_message(&mut self, id: SocketId, peer: ValidatorIndex) -> io::Result<bool> {
        let mut has_message = self.deliver_message(id, peer)?;
        if !has_message {
            self.read_connection(id)?;
            has_message = self.deliver_message(id, peer)?;
        }
        let connection = &mut self.connections[id];
        let session = connection.session.as_ref().expect("an open connection has a session");
        let has_input = (has_message && (session.get_buffered_bytes() > 0 || !connection.batch.is_empty()))
            || (connection.is_readable && !session.is_closed_by_peer);
        if session.is_closed_by_peer {
            self.close_connection(id);
        } else if session.tls.wants_write() {
            self.schedule_write(peer);
        }
        if self.connections[id].stage == Stage::Closing {
            self.write_records(id)?;
        }
        self.schedule_timeout(id);
        Ok(has_input)
    }

    fn read_connection(&mut self, id: SocketId) -> io::Result<()> {
        let connection = &mut self.connections[id];
        let session = connection.session.as_mut().expect("a connected socket has a session");
        if !connection.is_readable || session.is_closed_by_peer {
            return Ok(());
        }
        let now = Instant::now();
        let previous_bytes = session.get_buffered_bytes();
        if previous_bytes == 0 {
            connection.drained_at = now;
        }
        connection.stream_active_at = now;
        let result = session.read_socket(&mut connection.stream, &mut self.read_scratch);
        self.receive_buffer_bytes += session.get_buffered_bytes() - previous_bytes;
        // A short read empties the socket, but no further edge reports a hangup that has already arrived.
        connection.is_readable = result? || connection.has_hangup;
        Ok(())
    }

    /// Handles the buffered control frames up to the next message, and returns whether there was a message.
    fn deliver_message(&mut self, id: SocketId, from: ValidatorIndex) -> io::Result<bool> {
        if let Some(bytes) = self.connections[id].batch.next() {
            self.events.push_back(Event::Message { from, bytes });
            return Ok(true);
        }
        loop {
            let connection = &mut self.connections[id];
            let session = connection.session.as_mut().expect("an open connection has a session");
            let previous_bytes = session.get_buffered_bytes();
            let frame = session.take_frame(self.limits.message_bytes)?;
            self.receive_buffer_bytes -= previous_bytes - session.get_buffered_bytes();
            match frame {
                None => return Ok(false),
                Some(Frame::Unknown) => {}
                Some(Frame::Payload(Payload { bytes, is_batch })) => {
                    connection.active_at = connection.stream_active_at;
                    (connection.has_carried_message, connection.drained_at) = (true, connection.active_at);
                    if is_batch {
                        connection.batch = self.datagrams.handle_stream_batch(from, bytes);
                        self.events
                            .extend(connection.batch.next().map(|bytes| Event::Message { from, bytes }));
                    } else {
                        self.events.push_back(Event::Message { from, bytes });
                    }
                    return Ok(true);
                }
                Some(Frame::Control(Control::KeepOpen(is_kept))) => {
                    session.is_kept_by_peer = is_kept;
                    connection.is_recurring |= is_kept;
                    connection.active_at = connection.stream_active_at;
                }
                Some(Frame::Control(Control::Hello(hello))) => self.handle_hello(id, from, hello)?,
                Some(Frame::Control(Control::Ping(number))) => {
                    connection.queue_control(Control::Pong(number));
                    self.schedule_write(from);
                }
                Some(Frame::Control(Control::Probe(race_id))) => {
                    connection.queue_control(Control::ProbeReply(race_id));
                    self.datagrams.handle_stream_probe(id, Instant::now());
                    self.schedule_write(from);
                }
                Some(Frame::Control(Control::ProbeReply(race_id))) => {
                    self.datagrams.handle_stream_reply(id, race_id, Instant::now())
                }
                Some(Frame::Control(Control::Pong(number))) => self.handle_pong(id, from, number),
            }
        }
    }

    /// Resets the connections whose buffers have been occupied longest. Pausing reads instead would let peers
    /// that never finish a frame block the large messages of all others.
    fn enforce_receive_limit(&mut self) {
        while self.receive_buffer_bytes > self.limits.receive_bytes {
            let holders = self.connections.iter().filter(|(_, connection)| {
                connection.session.as_ref().is_some_and(|session| session.get_buffered_bytes() > 0)
            });
            let (id, _) =
                holders.min_by_key(|(_, connection)| connection.drained_at).expect("a buffer is in use");
            self.remove_connection(id, Some(io::Error::other("the receive buffers are full")));
        }
    }
}
