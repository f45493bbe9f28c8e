//! Admission of unauthenticated connections.
//!
//! Their number is capped. At the cap, a connection that has not sent a ClientHello is closed first. One that
//! has is closed only after a grace period, and until then new connections wait in the kernel's backlog.

use std::{
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use super::{Engine, LISTENER, SocketId, Timer};
use crate::socket;

const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

impl Engine {
    pub(super) fn accept_connection(&mut self) {
        let is_at_limit = self.unauthenticated.len() >= self.limits.connection_count;
        let evicted = is_at_limit.then(|| self.find_stalled_handshake());
        if evicted == Some(None) {
            return self.pause_accepting();
        }
        match self.listener.accept().and_then(|(stream, address)| self.add_connection(stream, address, None))
        {
            Ok(id) => {
                if let Some(evicted) = evicted.flatten() {
                    self.remove_connection(evicted, Some(io::Error::other("too many pending handshakes")));
                }
                self.unauthenticated.push_back(id);
                self.serve_connection(id);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_listener_scheduled = false;
                return;
            }
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::debug!(%error, "cannot accept a peer connection");
                if !(socket::is_descriptor_exhaustion(&error) && self.release_descriptor()) {
                    return self.pause_accepting();
                }
            }
        }
        self.ready.push_back(LISTENER);
    }

    fn pause_accepting(&mut self) {
        self.timers.insert((Instant::now() + ACCEPT_PAUSE, Timer::ResumeAccepting));
    }

    pub(super) fn find_stalled_handshake(&self) -> Option<SocketId> {
        let now = Instant::now();
        self.unauthenticated.iter().copied().find(|&id| {
            let connection = &self.connections[id];
            let has_hello =
                connection.session.as_ref().is_some_and(|session| session.tls.alpn_protocol().is_some());
            !has_hello
                || (!connection.is_readable && now - connection.active_at >= self.timeouts.handshake_grace)
        })
    }
}
