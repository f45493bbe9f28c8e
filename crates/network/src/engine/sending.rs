//! The path of a message from `enqueue` to the socket.

use std::{
    io::{self, Write},
    time::Instant,
};

use bytes::Bytes;
use tiercert_types::PeerId;

use super::{Connection, Engine, SocketId, Stage, Timer};
use crate::{Priority, control::Control, fan_out::MIN_COUNTED_BYTES, peer_slot::PeerSlot, session::Payload};

/// A write to a peer with this many queued bytes is part of a large transfer.
const MIN_TRANSFER_BYTES: usize = 1 << 20;

impl Engine {
    pub fn enqueue(&mut self, to: PeerId, bytes: Bytes, priority: Priority) {
        self.statistics.messages_sent += 1;
        let Some(&peer) = self.slots.get(&to).filter(|_| bytes.len() <= self.limits.message_bytes) else {
            tracing::warn!(%to, length = bytes.len(), "dropped a message with an invalid destination or length");
            self.statistics.dropped_messages += 1;
            return;
        };
        if self.shaper.is_blocked(to) {
            return;
        }
        let now = Instant::now();
        let path_id = self.select_path(peer, priority, bytes.len(), now);
        if path_id.is_none() && !self.queues.has_capacity(peer, priority, bytes.len()) {
            self.statistics.dropped_messages += 1;
            return;
        }
        let is_unreachable = self.peers[peer].is_unreachable;
        let departure =
            if is_unreachable { now } else { self.shaper.reserve_uplink(bytes.len(), priority, now) };
        let due = self.shaper.draw_due_time(self.peers[peer].injected_delay, departure, now);
        if let Some(id) = path_id {
            self.datagrams.enqueue(id, &bytes, priority, due, now);
            return self.record_path_activity(id, now);
        }
        self.queue_payload(peer, Payload { bytes, is_batch: false }, priority, due, now);
    }

    /// Queues `payload` for TCP. Requires that its lane has capacity.
    pub(super) fn queue_payload(
        &mut self,
        peer: PeerSlot,
        payload: Payload,
        priority: Priority,
        due: Instant,
        now: Instant,
    ) {
        self.queues.push_message(peer, priority, due, payload);
        if due > now {
            self.timers.insert((due, Timer::Release(peer)));
            self.schedule_dial(peer);
        } else {
            self.schedule_write(peer);
        }
        while self.queues.get_byte_count() > self.limits.send_bytes {
            self.drop_queue(self.queues.find_longest());
        }
    }

    pub fn drop_bulk_backlog(&mut self, peer: PeerId) {
        if let Some(&peer) = self.slots.get(&peer) {
            self.queues.report_starvation(peer, Instant::now());
        }
    }

    pub(super) fn drop_queue(&mut self, peer: PeerSlot) {
        self.statistics.dropped_messages += self.queues.clear_peer(peer);
        if let Some(id) = self.find_primary(peer) {
            self.close_if_writing_frame(id);
        }
    }

    /// Closes a connection whose incomplete frame it can no longer finish. The receiver discards that frame.
    fn close_if_writing_frame(&mut self, id: SocketId) {
        if self.connections[id].session.as_ref().is_some_and(|session| session.is_writing_frame()) {
            self.close_connection(id);
        }
    }

    pub(super) fn schedule_write(&mut self, peer: PeerSlot) {
        if !std::mem::replace(&mut self.peers[peer].needs_write, true) {
            self.peers_to_write.push_back(peer);
        }
    }

    /// Writes to all connections of `peer`, and dials it if none is open.
    pub(super) fn write_to_peer(&mut self, peer: PeerSlot) {
        let primary = self.find_primary(peer);
        // In reverse, because a failure removes the connection from the list.
        for index in (0..self.peers[peer].connections.len()).rev() {
            let id = self.peers[peer].connections[index];
            if primary != Some(id) {
                self.close_if_writing_frame(id);
            }
            match self.write_frames(id, peer, primary == Some(id)) {
                Ok(()) => {
                    self.schedule_timeout(id);
                    self.remove_if_closed(id);
                }
                Err(error) => self.remove_connection(id, Some(error)),
            }
        }
        self.schedule_dial(peer);
    }

    fn write_frames(&mut self, id: SocketId, peer: PeerSlot, is_primary: bool) -> io::Result<()> {
        let is_kept = is_primary && self.peers[peer].is_persistent;
        let now = Instant::now();
        self.record_transfer(id, peer, now);
        while self.write_records(id)? && self.connections[id].stage == Stage::Open {
            let turn = if is_primary { self.acquire_fan_out_turn(peer, now) } else { Priority::Control };
            let mut paced_bytes = 0;
            let connection = &mut self.connections[id];
            let session = connection.session.as_mut().expect("an open connection has a session");
            let batch = &mut self.write_scratch;
            batch.clear();
            if !session.is_writing_frame() {
                connection.pending_controls.drain(..).for_each(|control| control.encode(batch));
                if connection.announced_keep_open.replace(is_kept) != Some(is_kept) {
                    Control::KeepOpen(is_kept).encode(batch);
                    connection.is_recurring |= is_kept;
                    connection.active_at = now;
                }
            }
            while is_primary
                && let turn = if paced_bytes < MIN_COUNTED_BYTES { turn } else { Priority::Control }
                && let Some((message, is_paced)) = self.queues.select_message(peer, turn, now)
            {
                let previous_length = batch.len();
                let is_complete = session.append_message(batch, message);
                paced_bytes += if is_paced { batch.len() - previous_length } else { 0 };
                if !is_complete {
                    break;
                }
                self.queues.finish_message(peer);
                if self.peers[peer].is_cross_region {
                    self.statistics.dropped_messages += self.queues.drop_starving_messages(peer, now);
                }
                (connection.has_carried_message, connection.active_at) = (true, now);
            }
            if batch.is_empty() {
                break;
            }
            session.tls.writer().write_all(batch)?;
            connection.stream_active_at = now;
            connection.unconfirmed_since.get_or_insert(now);
            if !self.peers[peer].is_cross_region {
                self.fan_outs.get_mut(turn).record_write(id, paced_bytes, &mut self.datagrams, now);
            }
        }
        Ok(())
    }

    fn record_transfer(&mut self, id: SocketId, peer: PeerSlot, now: Instant) {
        let Connection { session, transfer_at, .. } = &mut self.connections[id];
        let is_blocked = session.as_ref().is_some_and(|session| session.tls.wants_write());
        if self.queues.get_peer_byte_count(peer) >= MIN_TRANSFER_BYTES
            || (is_blocked && transfer_at.is_some())
        {
            *transfer_at = Some(now);
        }
        transfer_at.take_if(|time| now - *time >= self.timeouts.transfer);
    }

    /// Writes the connection's encrypted records, and returns whether the socket took all of them.
    pub(super) fn write_records(&mut self, id: SocketId) -> io::Result<bool> {
        let connection = &mut self.connections[id];
        let session = connection.session.as_mut().expect("a connected socket has a session");
        let byte_count = session.write_socket(&mut connection.stream)? as u64;
        self.statistics.bytes_sent += byte_count;
        if connection.peer.is_some_and(|peer| self.peers[peer].is_cross_region) {
            self.statistics.cross_region_bytes_sent += byte_count;
        }
        Ok(!session.tls.wants_write())
    }
}
