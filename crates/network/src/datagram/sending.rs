//! The path of a message from `enqueue` to its acknowledgement or its fallback to TCP.

use std::time::{Duration, Instant};

use super::{
    DatagramTransport, Output, PathId, Silence,
    batch::{BatchId, ID_BYTES, LENGTH_BYTES, MAX_BODY_BYTES},
    coding::Datagram,
    coding::PACKET_BYTES,
    get_path,
    outgoing::{BATCH_OVERHEAD_BYTES, OutgoingBatch},
};
use crate::Priority;

/// `transmit_batches` returns after this long, so that a long burst does not keep the process from reading.
const MAX_TRANSMIT_TIME: Duration = Duration::from_millis(2);
/// The least sleep of the pacer, and the pause after a full socket.
const MIN_PAUSE: Duration = Duration::from_micros(500);
/// A silent path that has messages is probed after a quarter of its silence so far, within these bounds.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(60);

const MAX_EXPECTED_REPORT_COUNT: usize = 8;

impl DatagramTransport {
    /// Returns whether the path can take a message of `message_bytes` now. Probes a silent path.
    pub fn check_path(
        &mut self,
        path_id: PathId,
        priority: Priority,
        message_bytes: usize,
        now: Instant,
    ) -> bool {
        let Some(path) = self.paths.get_mut(&path_id) else { return false };
        if let Some(Silence { started_at, probed_at }) = &mut path.silence {
            if now - *probed_at >= ((now - *started_at) / 4).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL) {
                *probed_at = now;
                if now - *started_at >= self.silence_timeout {
                    self.outputs.push_back(Output::Silence { peer: path.peer });
                }
                if let Some((_, connection)) = &mut path.connection {
                    connection.ping();
                    self.advance_path(path_id, now);
                    self.transmit_at = Some(now);
                }
            }
            return false;
        }
        let body_bytes = LENGTH_BYTES + message_bytes;
        // Bulk messages leave an eighth of each limit to control messages.
        let is_within = |used_bytes: usize, max_bytes: usize| {
            let reserved_bytes = if priority == Priority::Control { 0 } else { max_bytes / 8 };
            used_bytes + BATCH_OVERHEAD_BYTES + ID_BYTES + body_bytes + reserved_bytes <= max_bytes
        };
        self.pacer.admits_priority(priority, self.batch_bytes, now)
            && !path.breaker.is_open(now)
            && body_bytes <= MAX_BODY_BYTES
            && ID_BYTES + body_bytes <= self.limits.message_bytes
            && is_within(path.batch_bytes, self.limits.lane_bytes)
            && is_within(self.batch_bytes, self.limits.datagram_bytes)
    }

    /// Requires `check_path`.
    pub fn enqueue(
        &mut self,
        path_id: PathId,
        message: &[u8],
        priority: Priority,
        due: Instant,
        now: Instant,
    ) {
        let path = get_path(&mut self.paths, path_id);
        let is_appended = priority == Priority::Control
            && path.batches.values_mut().next_back().is_some_and(|batch| {
                batch.queue_key.0.max(now) == due && batch.try_append(message, self.limits.message_bytes)
            });
        let mut cost_bytes = LENGTH_BYTES + message.len();
        if !is_appended {
            let sequence = self.next_sequences.entry(path.peer).or_default();
            let id = BatchId { instance_id: self.instance_id, sequence: *sequence };
            *sequence += 1;
            self.batch_count += 1;
            let batch = OutgoingBatch::new(id, priority, (due, self.batch_count), message);
            cost_bytes = batch.get_cost_bytes();
            self.queues[priority as usize].insert(batch.queue_key, (path_id, id.sequence));
            path.batches.insert(id.sequence, batch);
        }
        path.batch_bytes += cost_bytes;
        self.batch_bytes += cost_bytes;
        self.transmit_at = Some(now);
    }

    /// Sends the trains that are due, as far as the pacer and the socket allow.
    pub fn transmit_batches(&mut self, start: Instant) {
        if self.transmit_at.is_none_or(|time| time > start) {
            return;
        }
        self.transmit_at = loop {
            let is_flushed = self.quic.socket.flush();
            let now = Instant::now();
            if !is_flushed {
                break Some(now + MIN_PAUSE);
            }
            let heads = [Priority::Control, Priority::Bulk].into_iter().filter_map(|priority| {
                let (&(due, _), &batch) = self.queues[priority as usize].first_key_value()?;
                let send_time = self.pacer.get_send_time(priority == Priority::Control, now);
                let send_time = if send_time <= now { now } else { send_time.max(now + MIN_PAUSE) };
                Some((due.max(send_time), batch))
            });
            match heads.min_by_key(|&(time, _)| time) {
                Some((time, (path_id, sequence))) if time <= now && now - start < MAX_TRANSMIT_TIME => {
                    self.transmit_train(path_id, sequence, now);
                }
                head => break head.map(|(time, _)| time),
            }
        };
    }

    fn transmit_train(&mut self, path_id: PathId, sequence: u64, now: Instant) {
        let path = get_path(&mut self.paths, path_id);
        let (_, connection) = path.connection.as_mut().expect("a path with batches has a connection");
        let batch = path.batches.get_mut(&sequence).expect("a queued batch exists");
        let previous_bytes = self.quic.bytes_sent;
        for fragment in batch.take_train(&mut self.codecs, self.pacer.has_recent_loss(), now) {
            let index = fragment.index;
            // This fails only if the peer does not accept datagrams of this size.
            if connection.datagrams().send(Datagram::Fragment(fragment).encode(), false).is_err() {
                return self.drop_connection(path_id);
            }
            path.flight.push_fragment(self.quic.transmit_packets(connection, now), sequence, index);
        }
        if !batch.has_unsent_fragments() {
            self.queues[batch.priority as usize].remove(&batch.queue_key);
        }
        let train_bytes = (self.quic.bytes_sent - previous_bytes) as usize;
        if train_bytes > 2 * PACKET_BYTES {
            path.expected_report_count = (path.expected_report_count + 1).min(MAX_EXPECTED_REPORT_COUNT);
        }
        self.pacer.charge_bytes(train_bytes, now);
        self.update_timer(path_id);
    }

    /// Handles the fragments that are acknowledged, and those whose deadline is not after `expiry`.
    pub(super) fn resolve_fragments(&mut self, path_id: PathId, expiry: Option<Instant>, now: Instant) {
        loop {
            let path = get_path(&mut self.paths, path_id);
            let Some((_, connection)) = &path.connection else { return };
            let Some(fragment) = path.flight.take_resolved(connection.rtt(), expiry) else { return };
            self.pacer.record_outcome(path.peer, fragment.outcome, fragment.sent_at, now);
            path.breaker.record_outcome(fragment.outcome, now);
            let Some(batch) = path.batches.get_mut(&fragment.sequence) else { continue };
            let has_unsent_fragments = batch.has_unsent_fragments();
            let transmission = batch.transmission.as_mut().expect("a fragment of the batch was sent");
            transmission.in_flight_count -= 1;
            if fragment.outcome.is_acknowledged() {
                transmission.acknowledge_fragment(fragment.index);
            }
            if transmission.is_delivered() {
                self.remove_batch(path_id, fragment.sequence);
            } else if transmission.in_flight_count > 0 || has_unsent_fragments {
                continue;
            } else if !transmission.is_repeated
                && self.pacer.admits_priority(batch.priority, self.batch_bytes, now)
            {
                transmission.repeat_lost_fragments();
                self.queues[batch.priority as usize].insert(batch.queue_key, (path_id, fragment.sequence));
                self.transmit_at = Some(now);
            } else if !transmission.is_repeated
                || path.flight.has_acknowledgement_since(transmission.started_at)
            {
                self.abandon_batch(path_id, fragment.sequence);
            } else {
                path.silence = Some(Silence { started_at: now, probed_at: now });
                self.abandon_batches(path_id);
            }
        }
    }

    /// Leaves all batches of a path to TCP, which does not stop it from receiving.
    pub fn abandon_batches(&mut self, path_id: PathId) {
        while let Some(&sequence) = self.paths.get(&path_id).and_then(|path| path.batches.keys().next()) {
            self.abandon_batch(path_id, sequence);
        }
    }

    fn abandon_batch(&mut self, path_id: PathId, sequence: u64) {
        let OutgoingBatch { priority, queue_key: (due, _), bytes, .. } = self.remove_batch(path_id, sequence);
        let peer = self.paths[&path_id].peer;
        self.outputs.push_back(Output::Fallback { peer, priority, due, bytes: bytes.into() });
        self.fallback_count += 1;
    }

    fn remove_batch(&mut self, path_id: PathId, sequence: u64) -> OutgoingBatch {
        let path = get_path(&mut self.paths, path_id);
        let batch = path.batches.remove(&sequence).expect("the caller found the batch");
        self.queues[batch.priority as usize].remove(&batch.queue_key);
        path.batch_bytes -= batch.get_cost_bytes();
        self.batch_bytes -= batch.get_cost_bytes();
        batch
    }
}
