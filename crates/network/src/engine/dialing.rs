//! When and how peers are dialled, and whether they count as reachable.
//!
//! A dial connects to all addresses of the peer, and the first to answer wins. While no address answers, a
//! further dial overlaps the last one, after half of the connect timeout, so that SYNs keep leaving in a partition.
//!
//! A fallback address is dialled in turn, and never together with the listed one: another process may answer there.

use std::{
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};

use foldhash::HashSet;
use tiercert_types::PeerId;

use super::{
    Engine, SocketId, Stage, Timer,
    diagnosis::{FailureCause, Warning},
};
use crate::{
    Event, peer_slot::PeerSlot, resolver::Resolution, session::Session, shaping::SETUP_FLIGHTS, socket,
};

/// The backoff is the least time between the starts of two dials.
const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(750);
/// The upper bound for the first failed dials, which cover the 10 s in which a restarted peer usually returns.
const RESTART_BACKOFF: Duration = Duration::from_millis(300);
const RESTART_RETRY_COUNT: u32 = 36;
/// The backoff starts anew after this long without a dial. Success alone does not reset it, or a peer that
/// closes every connection would be redialled in a tight loop.
const BACKOFF_RESET_TIME: Duration = Duration::from_secs(2);
/// Without a message to send, the lower id waits this long, because the higher one may dial too.
const DIAL_STAGGER: Duration = Duration::from_millis(50);

fn warn_if_only_ipv6(own_address: &str, addresses: &[SocketAddr]) {
    if !addresses.is_empty() && addresses.iter().all(SocketAddr::is_ipv6) {
        tracing::warn!(
            "this validator's address, {own_address}, has only IPv6 addresses, and listen_address is an IPv4 one: \
             set its host to [::], or peers cannot connect"
        );
    }
}

impl Engine {
    pub fn set_persistent_peers(&mut self, ids: &[PeerId]) {
        let listed = HashSet::from_iter(ids.iter().filter_map(|id| self.slots.get(id)).copied());
        let changed =
            self.iter_peers().filter(|peer| self.peers[*peer].is_persistent != listed.contains(peer));
        for peer in Vec::from_iter(changed) {
            self.peers[peer].is_persistent = listed.contains(&peer);
            self.schedule_write(peer);
        }
        self.flush();
    }

    /// Discards what is known of the previous address of `peer`. An open connection sends until a dial succeeds.
    pub(super) fn dial_new_address(&mut self, peer: PeerSlot) {
        self.peers[peer].attempts.clone().into_iter().for_each(|id| self.remove_connection(id, None));
        let state = &mut self.peers[peer];
        state.addresses.clear();
        (state.uses_fallback_address, state.is_dial_unanswered) = (false, false);
        state.last_address = state.info.address.parse().ok();
        (state.resolving_since, state.last_dial_at) = (None, None);
        (state.dial_failure, state.listed_instance_id) = (None, None);
        state.needs_probe |= state.is_unreachable || !state.connections.is_empty();
        self.schedule_write(peer);
    }

    fn needs_dial(&self, peer: PeerSlot) -> bool {
        let state = &self.peers[peer];
        let is_needed = state.is_persistent || !self.queues.is_empty(peer);
        (state.needs_probe || (is_needed && self.find_primary(peer).is_none()))
            && state.attempts.iter().all(|&id| self.connections[id].stage == Stage::Connecting)
    }

    /// Schedules a dial at the earliest permitted time, if one is needed.
    pub(super) fn schedule_dial(&mut self, peer: PeerSlot) {
        if !self.needs_dial(peer) {
            return;
        }
        let state = &self.peers[peer];
        let mut time = Instant::now() + state.injected_delay * SETUP_FLIGHTS;
        if self.id < state.info.id && self.queues.is_empty(peer) {
            time += DIAL_STAGGER;
        }
        if let Some(last_dial_at) = state.last_dial_at {
            let is_in_progress =
                !state.attempts.is_empty() || (state.resolving_since.is_some() && state.addresses.is_empty());
            time = time
                .max(last_dial_at + if is_in_progress { self.timeouts.connect / 2 } else { state.backoff });
        }
        if state.next_dial_at.is_none_or(|next_dial_at| time < next_dial_at) {
            self.cancel_dial_timer(peer);
            self.peers[peer].next_dial_at = Some(time);
            self.timers.insert((time, Timer::Dial(peer)));
        }
    }

    fn cancel_dial_timer(&mut self, peer: PeerSlot) {
        if let Some(time) = self.peers[peer].next_dial_at.take() {
            self.timers.remove(&(time, Timer::Dial(peer)));
        }
    }

    pub(super) fn dial_peer(&mut self, peer: PeerSlot) {
        self.peers[peer].next_dial_at = None;
        if !self.needs_dial(peer) {
            return;
        }
        self.select_address(peer);
        let state = &mut self.peers[peer];
        let now = Instant::now();
        let is_retry = state.last_dial_at.replace(now).is_some_and(|time| now - time < BACKOFF_RESET_TIME);
        state.retry_count = if is_retry { state.retry_count.saturating_add(1) } else { 0 };
        let may_be_restarting = state.is_unreachable && state.retry_count < RESTART_RETRY_COUNT;
        let max_backoff = if may_be_restarting { RESTART_BACKOFF } else { MAX_BACKOFF };
        state.backoff = if is_retry { (state.backoff * 2).min(max_backoff) } else { MIN_BACKOFF };
        match state.get_dialed_address().parse() {
            Ok(address) => state.addresses = vec![address],
            // The last known addresses are dialled while the name is resolved again.
            Err(_) => self.resolve_peer(peer),
        }
        self.connect_to_addresses(peer);
    }

    /// Switches between the two addresses after an unanswered dial. A probe of a connected peer tests the listed one.
    fn select_address(&mut self, peer: PeerSlot) {
        let is_connected = self.find_primary(peer).is_some();
        let state = &mut self.peers[peer];
        let is_resolving = state.addresses.is_empty()
            && state.resolving_since.is_some_and(|time| time.elapsed() < self.timeouts.handshake);
        let is_unanswered = std::mem::replace(&mut state.is_dial_unanswered, true) && !is_resolving;
        let uses_fallback_address = state.info.fallback_address.is_some()
            && !is_connected
            && state.uses_fallback_address != is_unanswered;
        if std::mem::replace(&mut state.uses_fallback_address, uses_fallback_address) != uses_fallback_address
        {
            state.addresses.clear();
            state.resolving_since = None;
        }
    }

    /// Takes the hello on a dialled connection.
    pub(super) fn record_answered_dial(&mut self, peer: PeerSlot) {
        let state = &mut self.peers[peer];
        state.is_dial_unanswered = false;
        if state.uses_fallback_address && self.warnings.acquire_permit(Warning::PreviousAddress) {
            tracing::warn!(
                "{} answers at its previous address {}, and did not at {}: if that persists, move it or run `set-address`",
                state.info.name,
                state.get_dialed_address(),
                state.info.address
            );
        }
    }

    fn resolve_peer(&mut self, peer: PeerSlot) {
        let state = &mut self.peers[peer];
        match state.resolving_since {
            None => match self.resolver.request_addresses(state.info.id, state.get_dialed_address()) {
                Ok(()) => state.resolving_since = Some(Instant::now()),
                Err(error) if state.addresses.is_empty() => {
                    self.handle_dial_failure(peer, FailureCause::Lookup, &error)
                }
                Err(error) => {
                    tracing::debug!(peer = state.info.name, %error, "cannot start a lookup of the peer's address")
                }
            },
            Some(time) if state.addresses.is_empty() && time.elapsed() >= self.timeouts.handshake => {
                self.handle_dial_failure(
                    peer,
                    FailureCause::Lookup,
                    &io::Error::other("timeout in the lookup of the address"),
                );
            }
            Some(_) => {}
        }
    }

    /// Starts the check that peers can reach an IPv4 listener at `own_address`.
    pub(super) fn check_own_address(&mut self, own_address: &str) {
        match own_address.parse() {
            _ if self.listen_address.is_ipv6() => {}
            Ok(address) => warn_if_only_ipv6(own_address, &[address]),
            // Without a thread, only the warning is lost.
            Err(_) => drop(self.resolver.request_addresses(self.id, own_address)),
        }
    }

    pub(super) fn handle_resolutions(&mut self) {
        while let Some(Resolution { peer, name, result }) = self.resolver.take_resolution() {
            if peer == self.id {
                warn_if_only_ipv6(&name, &result.unwrap_or_default());
                continue;
            }
            let Some(&peer) =
                self.slots.get(&peer).filter(|&&peer| self.peers[peer].get_dialed_address() == name)
            else {
                continue;
            };
            let is_awaited = self.peers[peer].addresses.is_empty() && self.needs_dial(peer);
            self.peers[peer].resolving_since = None;
            match result {
                Ok(addresses) => self.peers[peer].addresses = addresses,
                Err(error) if is_awaited => self.handle_dial_failure(peer, FailureCause::Lookup, &error),
                Err(error) => tracing::debug!(name, %error, "cannot resolve the peer's address"),
            }
            if is_awaited {
                self.connect_to_addresses(peer);
            }
        }
    }

    fn connect_to_addresses(&mut self, peer: PeerSlot) {
        let mut last_error = None;
        let mut has_started = false;
        let source = self.listener.local_addr().ok();
        for address in self.peers[peer].addresses.clone() {
            self.reclaim_socket();
            let stream = socket::start_connect(source, address, &self.timeouts).or_else(|error| {
                let can_retry = socket::is_descriptor_exhaustion(&error) && self.release_descriptor();
                if can_retry { socket::start_connect(source, address, &self.timeouts) } else { Err(error) }
            });
            match stream.and_then(|stream| self.add_connection(stream, address, Some(peer))) {
                Ok(id) => {
                    self.peers[peer].attempts.push(id);
                    has_started = true;
                }
                Err(error) => last_error = Some(error),
            }
        }
        if let Some(error) = last_error.filter(|_| !has_started) {
            self.handle_dial_failure(peer, FailureCause::Connect, &error);
        }
        self.schedule_dial(peer);
    }

    /// Starts the handshake of a socket whose `connect` has finished.
    pub(super) fn finish_connect(&mut self, id: SocketId, peer: PeerSlot) -> io::Result<()> {
        let connection = &mut self.connections[id];
        if connection.has_hangup {
            return Err(connection.stream.take_error()?.unwrap_or(io::ErrorKind::ConnectionReset.into()));
        }
        connection.session = Some(Box::new(Session::new(self.tls.create_client()?)));
        connection.stage = Stage::Handshaking;
        connection.active_at = Instant::now();
        self.cancel_other_attempts(id, peer);
        Ok(())
    }

    /// Cancels the next dial, and every attempt but `id`. The peer has not seen those open, so it loses nothing.
    pub(super) fn cancel_other_attempts(&mut self, id: SocketId, peer: PeerSlot) {
        self.cancel_dial_timer(peer);
        for other in self.peers[peer].attempts.clone() {
            if other != id {
                self.remove_connection(other, None);
            }
        }
    }

    /// Handles the failure of one attempt, which started its last stage at `started_at`.
    pub(super) fn handle_attempt_failure(
        &mut self,
        peer: PeerSlot,
        started_at: Instant,
        cause: FailureCause,
        error: &io::Error,
    ) {
        let is_same_dial =
            |&id: &SocketId| self.connections[id].active_at < started_at + self.timeouts.connect / 4;
        if !self.peers[peer].attempts.iter().any(is_same_dial) {
            self.handle_dial_failure(peer, cause, error);
        }
    }

    pub(super) fn mark_reachable(&mut self, peer: PeerSlot) {
        let state = &mut self.peers[peer];
        if std::mem::take(&mut state.is_unreachable) {
            self.events.push_back(Event::Reachable(state.info.id));
        }
    }

    pub(super) fn handle_dial_failure(&mut self, peer: PeerSlot, cause: FailureCause, error: &io::Error) {
        self.peers[peer].needs_probe = false;
        if self.find_primary(peer).is_none() {
            self.select_oldest_instance(peer);
        }
        if self.find_primary(peer).is_some() {
            return;
        }
        self.diagnose_dial_failure(peer, cause, error);
        self.drop_queue(peer);
        let state = &mut self.peers[peer];
        if !std::mem::replace(&mut state.is_unreachable, true) {
            tracing::debug!(peer = state.info.name, %error, "peer is unreachable");
            self.events.push_back(Event::Unreachable(state.info.id));
        }
    }
}
