//! Timeouts, eviction and removal of connections.
//!
//! A graceful close loses no message: each side stops writing at its `close_notify`, reads until the other's,
//! and sends what is still queued on another connection.

use std::{
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use super::{Connection, Engine, SocketId, Stage, Timer, diagnosis::FailureCause};
use crate::{limits::Timeouts, socket};

/// The least time between two sweeps, so that nearby timeouts share a wake-up.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

impl Connection {
    /// Whether it is open, and neither side has asked to keep it so.
    fn is_on_demand(&self) -> bool {
        self.stage == Stage::Open
            && self.announced_keep_open != Some(true)
            && self.session.as_ref().is_some_and(|session| !session.is_kept_by_peer)
    }

    /// In TLS 1.3 the dialler finishes first. Only the acceptor's hello shows that it admits the dialler's key.
    fn is_refused(&self, error: &io::Error) -> bool {
        let is_closed_by_peer = matches!(
            error.kind(),
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe
        );
        is_closed_by_peer && self.is_dialed && self.stage == Stage::Open && self.instance.id.is_none()
    }

    fn get_deadline(&self, timeouts: &Timeouts) -> Option<Instant> {
        let is_within_frame = self.session.as_ref().is_some_and(|session| session.get_buffered_bytes() > 0);
        let timeout = match self.stage {
            Stage::Connecting => timeouts.connect,
            Stage::Handshaking => timeouts.handshake,
            Stage::Unlisted => timeouts.unlisted,
            Stage::Open if !self.is_on_demand() => return None,
            Stage::Open if is_within_frame => return Some(self.stream_active_at + timeouts.transfer),
            Stage::Open if self.is_recurring => timeouts.recurring_idle,
            Stage::Open => timeouts.idle,
            Stage::Closing => return Some(self.active_at.max(self.stream_active_at) + timeouts.close),
        };
        Some(self.active_at + timeout)
    }

    /// Returns when a sweep must examine it.
    fn get_sweep_time(&self, timeouts: &Timeouts) -> Option<Instant> {
        let check_at = self.unconfirmed_since.map(|time| time + timeouts.acknowledgement);
        self.get_deadline(timeouts).into_iter().chain(check_at).min()
    }

    /// Returns whether the peer's kernel has stopped answering. `TCP_USER_TIMEOUT` would also count a closed window,
    /// which only shows a slow or paused process.
    fn detect_silence(&mut self, timeouts: &Timeouts, now: Instant) -> bool {
        let Some(since) = self.unconfirmed_since.take() else { return false };
        let Some(state) = socket::read_tcp_state(&self.stream).filter(|state| state.has_unacknowledged_data)
        else {
            return false;
        };
        let silence = state.time_since_acknowledgement.min(now - since);
        self.unconfirmed_since = Some(now - silence);
        let is_transfer = self.transfer_at.is_some_and(|time| now - time < timeouts.transfer);
        silence >= timeouts.acknowledgement && state.retransmission_count >= 2 && !is_transfer
    }
}

impl Engine {
    /// Ensures that a sweep runs at the connection's deadline.
    pub(super) fn schedule_timeout(&mut self, id: SocketId) {
        if let Some(deadline) = self.connections[id].get_sweep_time(&self.timeouts) {
            self.schedule_sweep(deadline);
        }
    }

    pub(super) fn schedule_sweep(&mut self, time: Instant) {
        if self.sweep_at.is_none_or(|sweep_at| time + SWEEP_INTERVAL < sweep_at) {
            if let Some(sweep_at) = self.sweep_at.replace(time) {
                self.timers.remove(&(sweep_at, Timer::Sweep));
            }
            self.timers.insert((time, Timer::Sweep));
        }
    }

    pub(super) fn sweep_connections(&mut self) {
        // After this process was descheduled, what arrived in the meantime must prevent the timeout.
        self.poll_sockets();
        let now = Instant::now();
        let connections = self.connections.iter_mut();
        let silent = connections
            .filter_map(|(id, connection)| connection.detect_silence(&self.timeouts, now).then_some(id));
        for id in Vec::from_iter(silent) {
            socket::discard_unsent_data(&self.connections[id].stream);
            self.remove_connection(id, Some(io::Error::other("the peer acknowledges no data")));
        }
        let is_expired = |(_, connection): &(_, &Connection)| {
            connection.get_deadline(&self.timeouts).is_some_and(|time| time <= now)
        };
        let expired: Vec<_> = self.connections.iter().filter(is_expired).map(|(id, _)| id).collect();
        for id in expired {
            match self.connections[id].stage {
                _ if self.has_pending_work(id) => {}
                Stage::Open => self.close_connection(id),
                stage => {
                    self.remove_connection(id, Some(io::Error::other(format!("timeout in stage {stage:?}"))))
                }
            }
        }
        self.sweep_at = None;
        if let Some(deadline) = self
            .connections
            .iter()
            .filter_map(|(_, connection)| connection.get_sweep_time(&self.timeouts))
            .min()
        {
            self.schedule_sweep(deadline.max(now + SWEEP_INTERVAL));
        }
    }

    fn has_pending_work(&self, id: SocketId) -> bool {
        let connection = &self.connections[id];
        let has_output = |peer| !self.queues.is_empty(peer) && self.find_primary(peer) == Some(id);
        connection.is_in_ready_queue
            || connection.peer.is_some_and(has_output)
            || self.datagrams.has_batches(id)
    }

    /// Starts a graceful close.
    pub(super) fn close_connection(&mut self, id: SocketId) {
        if let Connection {
            stage: stage @ Stage::Open,
            session: Some(session),
            peer: Some(peer),
            active_at,
            ..
        } = &mut self.connections[id]
        {
            session.tls.send_close_notify();
            (*stage, *active_at) = (Stage::Closing, Instant::now());
            let peer = *peer;
            self.peers[peer].closed_at = Some(*active_at);
            self.datagrams.abandon_batches(id);
            self.schedule_write(peer);
        }
    }

    fn find_longest_idle(&self) -> Option<SocketId> {
        let idle = self
            .connections
            .iter()
            .filter(|&(id, connection)| connection.is_on_demand() && !self.has_pending_work(id));
        idle.min_by_key(|(_, connection)| connection.active_at).map(|(id, _)| id)
    }

    /// Closes the longest idle on-demand connections, until their number is within the limit.
    pub(super) fn close_excess_connections(&mut self) {
        let limit = self.limits.connection_count;
        while self.connections.len() > limit
            && self.connections.iter().filter(|(_, connection)| connection.is_on_demand()).count() > limit
            && let Some(id) = self.find_longest_idle()
        {
            self.close_connection(id);
        }
    }

    /// Reacts to descriptor exhaustion, and returns whether a descriptor is free at once.
    pub(super) fn release_descriptor(&mut self) -> bool {
        if let Some(id) = self.find_stalled_handshake() {
            self.remove_connection(id, Some(io::Error::other("no descriptor is left")));
            return true;
        }
        if let Some(id) = self.find_longest_idle() {
            self.close_connection(id);
        }
        false
    }

    /// Completes a graceful close once both directions are finished.
    pub(super) fn remove_if_closed(&mut self, id: SocketId) {
        let connection = &self.connections[id];
        if connection.stage == Stage::Closing
            && !connection.is_in_ready_queue
            && connection
                .session
                .as_ref()
                .is_some_and(|session| session.is_closed_by_peer && !session.tls.wants_write())
        {
            self.remove_connection(id, None);
        }
    }

    /// Closes the socket at once. `error` is `None` if that says nothing about the peer's reachability.
    pub(super) fn remove_connection(&mut self, id: SocketId, error: Option<io::Error>) {
        let mut connection = self.connections.remove(id);
        self.datagrams.remove_path(id);
        if connection.is_in_ready_queue {
            self.ready.retain(|&other| other != id);
        }
        if let Some(session) = &mut connection.session {
            self.receive_buffer_bytes -= session.get_buffered_bytes();
            if connection.stage == Stage::Handshaking && session.tls.is_handshaking() {
                // A pending alert tells the peer the reason. The socket is closed whether or not it is written.
                let _ = session.write_socket(&mut connection.stream);
            }
        }
        let mut cause = FailureCause::Connect;
        if let Some(error) = &error {
            let peer = connection.peer.map(|peer| &self.peers[peer].info.name);
            tracing::trace!(peer, stage = ?connection.stage, %error, "connection failed");
            if connection.stage == Stage::Handshaking {
                cause = self.diagnose_handshake(&connection, error);
            }
        }
        let Some(peer) = connection.peer else {
            return self.unauthenticated.retain(|&other| other != id);
        };
        let state = &mut self.peers[peer];
        if matches!(connection.stage, Stage::Connecting | Stage::Handshaking) {
            state.attempts.retain(|&other| other != id);
            if let Some(error) = &error {
                self.handle_attempt_failure(peer, connection.active_at, cause, error);
            }
        } else {
            state.connections.retain(|&other| other != id);
            self.statistics.connections -= 1;
            let was_in_use = connection.stage == Stage::Open && connection.has_carried_message;
            if let Some(error) = error.as_ref().filter(|error| connection.is_refused(error)) {
                self.handle_dial_failure(peer, FailureCause::RefusedKey, error);
            } else if error.is_some() && was_in_use && self.find_primary(peer).is_none() {
                self.peers[peer].needs_probe = true;
            }
        }
        self.schedule_write(peer);
    }
}
