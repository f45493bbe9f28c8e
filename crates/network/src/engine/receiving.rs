//! One turn of a ready connection: progress of its handshake, or at most one read and one message.

use std::{io, time::Instant};

use super::{Engine, SocketId, Stage, diagnosis::FailureCause};
use crate::{
    Event,
    control::Control,
    peer_slot::PeerSlot,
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
            (Stage::Unlisted, _) => return self.check_unlisted_connection(id).map(|()| false),
            _ => self.read_connection(id)?,
        }
        let connection = &self.connections[id];
        let Some(session) = connection.session.as_ref().filter(|session| !session.tls.is_handshaking())
        else {
            self.write_records(id)?;
            return Ok(self.connections[id].is_readable);
        };
        let key = self.tls.identify_peer(&session.tls)?;
        let peer = self.slots.get(&key).copied();
        if connection.is_dialed && connection.peer != peer {
            return Err(io::Error::other(self.describe_key(key)));
        }
        match peer {
            Some(peer) => self.open_connection(id, peer),
            None => {
                let connection = &mut self.connections[id];
                (connection.stage, connection.active_at) = (Stage::Unlisted, Instant::now());
                self.schedule_timeout(id);
            }
        }
        Ok(true)
    }

    pub(super) fn open_connection(&mut self, id: SocketId, peer: PeerSlot) {
        let ids = &self.peers[peer].connections;
        if ids.len() >= MAX_PEER_CONNECTIONS {
            let excluded_id = ids.iter().find(|&&id| self.connections[id].instance.is_excluded);
            self.remove_connection(*excluded_id.unwrap_or(&ids[0]), None);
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
        let connection = &mut self.connections[id];
        (connection.stage, connection.peer, connection.active_at) = (Stage::Open, Some(peer), Instant::now());
        connection.is_recurring =
            state.closed_at.is_some_and(|time| time.elapsed() < self.timeouts.recurring_idle);
        // After a refusal, a dialled connection shows nothing until the peer's hello.
        let was_refused = state.dial_failure.is_some_and(|failure| failure.cause == FailureCause::RefusedKey);
        if !(connection.is_dialed && was_refused) {
            self.mark_reachable(peer);
        }
        self.statistics.connections += 1;
        self.statistics.handshakes += 1;
        self.open_path(id, peer);
        self.cancel_other_attempts(id, peer);
        self.close_excess_connections();
        self.schedule_write(peer);
    }

    fn receive_message(&mut self, id: SocketId, peer: PeerSlot) -> io::Result<bool> {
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
    fn deliver_message(&mut self, id: SocketId, from: PeerSlot) -> io::Result<bool> {
        let sender = self.peers[from].info.id;
        let create_event = |bytes| Event::Message { from: sender, bytes };
        if let Some(bytes) = self.connections[id].batch.next() {
            self.events.push_back(create_event(bytes));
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
                        self.events.extend(connection.batch.next().map(create_event));
                    } else {
                        self.events.push_back(create_event(bytes));
                    }
                    return Ok(true);
                }
                Some(Frame::Control(Control::KeepOpen(is_kept))) => {
                    session.is_kept_by_peer = is_kept;
                    connection.is_recurring |= is_kept;
                    connection.active_at = connection.stream_active_at;
                }
                Some(Frame::Control(Control::Hello(hello))) => self.handle_hello(id, from, hello)?,
                Some(Frame::Control(Control::Parameters(parameters))) => {
                    connection.instance.parameters = Some(parameters);
                    self.compare_parameters(id, from);
                }
                Some(Frame::Control(Control::DuplicateKey(report))) => {
                    self.warn_of_own_duplicate_key(from, report)
                }
                Some(Frame::Control(Control::Ping(number))) => self.handle_ping(id, from, number),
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

    /// Resets the connections whose buffers have been occupied longest, unlisted ones first. Pausing reads instead
    /// would let peers that never finish a frame block the large messages of all others.
    fn enforce_receive_limit(&mut self) {
        while self.receive_buffer_bytes > self.limits.receive_bytes {
            let holders = self.connections.iter().filter(|(_, connection)| {
                connection.session.as_ref().is_some_and(|session| session.get_buffered_bytes() > 0)
            });
            let (id, _) = holders
                .min_by_key(|(_, connection)| (connection.peer.is_some(), connection.drained_at))
                .expect("a buffer is in use");
            self.remove_connection(id, Some(io::Error::other("the receive buffers are full")));
        }
    }
}
