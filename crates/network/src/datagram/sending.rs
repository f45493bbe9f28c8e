//! The path of a message from `enqueue` to its acknowledgement or its fallback to TCP.

use std::time::{Duration, Instant};

use super::{
    DatagramTransport, Output, PathId, Transmit, UrgentPacket,
    batch::{BatchId, ID_BYTES, LENGTH_BYTES, MAX_BODY_BYTES, MAX_STORED_BODY_BYTES},
    coding::MAX_SHARD_BYTES,
    congestion::{MAX_RATE, Outcome, TRAIN_LENGTH},
    flight::{SentContent, SentPacket},
    get_path,
    outgoing::{BATCH_OVERHEAD_BYTES, OutgoingBatch},
    packet::{Content, PACKET_BYTES},
    path_rate::get_train_length,
};
use crate::Priority;

/// The least sleep of the pacer.
const MIN_PAUSE_US: u64 = 500;
const MAX_EXPECTED_REPORT_COUNT: usize = 8;
/// TCP carries smaller stored blocks faster than any chain adds them, and without the parity of a short batch.
const MIN_STORED_BODY_BYTES: usize = 4 << 10;
/// A stored block goes over TCP if the peer acknowledges later packets, but none of its fragments of this duration.
const MAX_REFUSAL_TIME: Duration = Duration::from_secs(3);
/// Beside stored blocks, a bulk batch is repeated for this long. They cause its loss, and TCP would recover from that only
/// long after their end.
const MAX_BULK_REPAIR_TIME: Duration = Duration::from_secs(3);
/// A throttled path keeps the stored blocks that it sends within this time.
const MAX_STORED_BACKLOG_TIME: Duration = Duration::from_secs(1);
/// TCP takes no further block at once beyond this size.
const MAX_OFFLOADED_BYTES: usize = 64 << 10;

impl DatagramTransport {
    /// Returns whether the path can take a message of `message_bytes` now.
    pub fn accepts_message(
        &self,
        path_id: PathId,
        priority: Priority,
        message_bytes: usize,
        now: Instant,
    ) -> bool {
        let Some(path) = self.paths.get(&path_id).filter(|path| path.carries_priority(priority, now)) else {
            return false;
        };
        let body_bytes = LENGTH_BYTES + message_bytes;
        let occupied_bytes = match priority {
            Priority::Control => path.batch_bytes - path.stored_bytes,
            // Bulk messages leave an eighth of the limit to control messages.
            Priority::Bulk => path.batch_bytes - path.stored_bytes + self.limits.lane_bytes / 8,
            // Two full blocks fit, since the request for the next one can arrive before the last is known as delivered.
            Priority::Stored => path.stored_bytes,
        };
        let body_range = match priority {
            Priority::Control | Priority::Bulk => 0..=MAX_BODY_BYTES,
            // The receiver's share for one peer holds the fragments of half a lane.
            Priority::Stored => MIN_STORED_BODY_BYTES..=MAX_STORED_BODY_BYTES.min(self.limits.lane_bytes / 2),
        };
        self.pacer.admits_priority(priority, self.queue.bulk_bytes, now)
            && (priority != Priority::Bulk || path.admits_bulk(now))
            && body_range.contains(&body_bytes)
            && ID_BYTES + body_bytes <= self.limits.message_bytes
            && occupied_bytes + BATCH_OVERHEAD_BYTES + ID_BYTES + body_bytes <= self.limits.lane_bytes
    }

    /// Requires `accepts_message`. At the limit for all paths, the one that holds most leaves its batches to TCP.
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
            let first_id = BatchId { instance_id: self.instance_id, sequence: 0 };
            let next_id = self.next_batch_ids.entry(path.peer).or_insert(first_id);
            let id = *next_id;
            next_id.sequence += 1;
            self.batch_count += 1;
            let due = path.get_pacing(priority, now).map_or(due, |(_, idle_at)| due.max(idle_at));
            let batch = OutgoingBatch::new(id, priority, (due, self.batch_count), message);
            cost_bytes = batch.get_cost_bytes();
            self.queue.insert_batch(path_id, &batch);
            path.batches.insert(id.sequence, batch);
        }
        path.batch_bytes += cost_bytes;
        path.stored_bytes += if priority == Priority::Stored { cost_bytes } else { 0 };
        self.batch_bytes += cost_bytes;
        while self.batch_bytes > self.limits.datagram_bytes
            && let Some((_, largest_id)) = self.paths.iter().map(|(&id, path)| (path.batch_bytes, id)).max()
        {
            self.abandon_batches(largest_id);
        }
    }

    /// The rate at which peers receive this validator's trains, in bytes a second.
    pub fn get_capacity(&self) -> f64 {
        self.pacer.get_capacity()
    }

    /// The pacing rate in bytes a second, if congestion has lowered it.
    pub fn get_congested_rate(&self, now: Instant) -> Option<f64> {
        Some(self.pacer.get_rate(now)).filter(|&rate| rate < MAX_RATE)
    }

    /// Whether a bulk message that was due by `time` has not left yet.
    pub fn has_bulk_due_by(&self, time: Instant) -> bool {
        self.queue.get_first(Priority::Bulk).is_some_and(|(due, _)| due <= time)
    }

    /// Counts bytes that TCP has sent over the same link.
    pub fn charge_stream_bytes(&mut self, byte_count: usize, now: Instant) {
        self.pacer.charge_stream_bytes(byte_count, now);
    }

    /// Returns the next packets that are due, as far as the pacer allows: control, then urgent, then bulk, then stored.
    pub fn take_transmit(&mut self, now: Instant) -> Option<Transmit> {
        let train = self.find_next_train(now).filter(|&(time, _)| time <= now).map(|(_, batch)| batch);
        let is_control =
            |(path_id, sequence)| self.paths[&path_id].batches[&sequence].priority == Priority::Control;
        match train.filter(|&batch| self.urgent_paths.is_empty() || is_control(batch)) {
            Some((path_id, sequence)) => Some(self.seal_train(path_id, sequence, now)),
            None => self.urgent_paths.pop_front().map(|path_id| self.seal_urgent_packets(path_id, now)),
        }
    }

    /// Returns when the next train may leave, with its path id and sequence number.
    pub(super) fn find_next_train(&self, now: Instant) -> Option<(Instant, (PathId, u64))> {
        let heads =
            [Priority::Control, Priority::Bulk, Priority::Stored].into_iter().filter_map(|priority| {
                let (due, batch) = self.queue.get_first(priority)?;
                let send_time = self.pacer.get_send_time(priority == Priority::Control, now);
                Some((
                    due.max(if send_time <= now { now } else { self.round_up_time(send_time, MIN_PAUSE_US) }),
                    batch,
                ))
            });
        heads.min_by_key(|&(time, _)| time)
    }

    fn seal_train(&mut self, path_id: PathId, sequence: u64, now: Instant) -> Transmit {
        let path = get_path(&mut self.paths, path_id);
        let priority = path.batches[&sequence].priority;
        let rate = path.get_pacing(priority, now).map(|(rate, _)| rate);
        let batch = path.batches.get_mut(&sequence).expect("a queued batch exists");
        // Parity saves a round trip after a loss, and takes 14% of a saturated path.
        let defers_parity = priority == Priority::Stored && path.stored_pacer.is_saturated(now);
        let train = batch.take_train(
            rate.map_or(TRAIN_LENGTH, get_train_length),
            defers_parity,
            &mut self.codecs,
            now,
        );
        if !batch.has_unsent_fragments() {
            self.queue.remove_batch(batch);
        }
        let has_space = train[0].shard.len() + path.window.get_frame_bytes() <= MAX_SHARD_BYTES;
        let acknowledgement = has_space.then(|| path.take_acknowledgement(now)).flatten();
        let (packet_count, route) = (train.len(), path.route);
        let mut bytes = Vec::with_capacity(packet_count * PACKET_BYTES);
        for fragment in train {
            let content = SentContent::Fragment { sequence, index: fragment.index };
            let number = path.cipher.seal_packet(
                acknowledgement.as_ref(),
                Some(&Content::Fragment(fragment)),
                &mut bytes,
            );
            path.flight.push_packet(number, content, now);
        }
        path.sent_at = now;
        if packet_count > 2 {
            path.expected_report_count = (path.expected_report_count + 1).min(MAX_EXPECTED_REPORT_COUNT);
        }
        self.sent_bytes += bytes.len() as u64;
        self.pacer.charge_bytes(bytes.len(), now);
        if let Some(rate) = rate {
            match priority {
                Priority::Stored => path.stored_pacer.charge_bytes(bytes.len(), now),
                _ => path.slow_receiver.charge_bytes(bytes.len(), rate, now),
            }
            if priority == Priority::Stored && path.stored_pacer.is_throttled(now) {
                self.outputs.push_back(Output::StoredBacklog { path_id, peer: path.peer });
            }
            self.postpone_batches(path_id, priority, now);
        }
        self.update_timer(path_id);
        Transmit { route, packet_bytes: bytes.len() / packet_count, bytes }
    }

    /// Makes the queued batches of `priority` wait for the path's own rate.
    fn postpone_batches(&mut self, path_id: PathId, priority: Priority, now: Instant) {
        let path = get_path(&mut self.paths, path_id);
        let Some((_, idle_at)) = path.get_pacing(priority, now) else { return };
        for batch in path.batches.values_mut() {
            if batch.priority == priority && batch.has_unsent_fragments() {
                self.queue.remove_batch(batch);
                batch.queue_key.0 = batch.queue_key.0.max(idle_at);
                self.queue.insert_batch(path_id, batch);
            }
        }
    }

    pub(super) fn queue_urgent_packet(&mut self, path_id: PathId, packet: UrgentPacket, now: Instant) {
        let path = get_path(&mut self.paths, path_id);
        if path.is_port_known {
            if path.urgent_packet.is_none() {
                self.urgent_paths.push_back(path_id);
            }
            (path.urgent_packet, path.sent_at) = (path.urgent_packet.max(Some(packet)), now);
        }
    }

    fn seal_urgent_packets(&mut self, path_id: PathId, now: Instant) -> Transmit {
        let (path, mut bytes) = (get_path(&mut self.paths, path_id), Vec::with_capacity(128));
        let (packet_count, race_id) = match path.urgent_packet.take() {
            Some(UrgentPacket::Probes { race_id }) => (path.selector.get_probe_count(), Some(race_id)),
            Some(UrgentPacket::ProbeReply) => (2, None),
            _ => (1, None),
        };
        let (acknowledgement, route) = (path.take_acknowledgement(now), path.route);
        for _ in 0..packet_count {
            let number = path.cipher.seal_packet(
                acknowledgement.as_ref(),
                race_id.and(Some(&Content::Probe)),
                &mut bytes,
            );
            if let Some(race_id) = race_id {
                path.flight.push_packet(number, SentContent::Probe { race_id }, now);
            }
        }
        self.sent_bytes += bytes.len() as u64;
        self.update_timer(path_id);
        Transmit { route, packet_bytes: bytes.len() / packet_count, bytes }
    }

    pub(super) fn handle_outcome(&mut self, path_id: PathId, packet: SentPacket, now: Instant) {
        let SentContent::Fragment { sequence, index } = packet.content else { return };
        let path = get_path(&mut self.paths, path_id);
        let batch = path.batches.get(&sequence);
        let priority = batch.map(|batch| batch.priority);
        // The receiver may lack the memory for this block, which is no sign of congestion.
        let refused_since = batch
            .filter(|batch| batch.priority == Priority::Stored && !packet.outcome.is_acknowledged())
            .and_then(|batch| batch.transmission.as_ref())
            .and_then(|transmission| (!transmission.is_admitted()).then_some(transmission.started_at));
        match refused_since {
            Some(time) if packet.outcome == Outcome::Lost && packet.sent_at >= time + MAX_REFUSAL_TIME => {
                path.flight.remove_fragments(sequence);
                return self.abandon_batch(path_id, sequence);
            }
            Some(_) => {}
            None => {
                self.pacer.record_outcome(path.peer, packet.outcome, packet.sent_at, now);
                match priority {
                    Some(Priority::Stored) => path.stored_pacer.record_outcome(
                        packet.outcome,
                        packet.sent_at,
                        path.flight.round_trip,
                        now,
                    ),
                    _ => path.selector.record_outcome(packet.outcome, path.stored_pacer.is_active(now), now),
                }
            }
        }
        // A bottleneck at the sender can drop all of one burst to a peer, which then reports nothing.
        let has_evidence = path.slow_receiver.has_report() || path.selector.was_lossy();
        if priority == Some(Priority::Bulk) && path.selector.is_lossy() && has_evidence {
            path.slow_receiver.record_loss(self.pacer.get_median_report(), now);
        }
        if packet.outcome == Outcome::TimedOut {
            path.selector.record_overdue_batch();
        }
        let Some(batch) = path.batches.get_mut(&sequence) else { return };
        let has_unsent_fragments = batch.has_unsent_fragments();
        let transmission = batch.transmission.as_mut().expect("a fragment of the batch was sent");
        if packet.outcome.is_acknowledged() {
            transmission.acknowledge_fragment(index);
        }
        if transmission.is_delivered() {
            self.remove_batch(path_id, sequence);
            return;
        }
        transmission.in_flight_count -= usize::from(!packet.has_timed_out);
        if transmission.in_flight_count > 0 || has_unsent_fragments {
            return;
        }
        // TCP would send a whole stored block again, and slowly.
        let is_repeatable = match batch.priority {
            Priority::Control => false,
            Priority::Bulk => {
                path.stored_pacer.is_active(now) && now < transmission.started_at + MAX_BULK_REPAIR_TIME
            }
            Priority::Stored => true,
        };
        if (!transmission.is_repeated || is_repeatable)
            && self.pacer.admits_priority(batch.priority, self.queue.bulk_bytes, now)
        {
            transmission.repeat_lost_fragments();
            self.queue.insert_batch(path_id, batch);
            self.repair_count += 1;
        } else {
            path.selector.record_overdue_batch();
            self.abandon_batch(path_id, sequence);
        }
    }

    /// Gives TCP, which has nothing queued, the first stored blocks that exceed `MAX_STORED_BACKLOG_TIME` and are mostly
    /// unsent. It may be slower still, so they also stay at the end of the path's queue until the next call.
    pub fn offload_stored_blocks(&mut self, path_id: PathId) {
        let Some(path) = self.paths.get_mut(&path_id) else { return };
        let max_backlog_bytes = path.stored_pacer.get_rate() * MAX_STORED_BACKLOG_TIME.as_secs_f64();
        let (mut backlog_bytes, mut offloaded_bytes, mut written_sequences) = (0, 0, Vec::new());
        for batch in path.batches.values_mut().filter(|batch| batch.priority == Priority::Stored) {
            if batch.is_offloaded {
                written_sequences.push(batch.id.sequence);
                continue;
            }
            let unsent_bytes = batch.count_unsent_bytes();
            backlog_bytes += unsent_bytes;
            if backlog_bytes as f64 > max_backlog_bytes
                && 2 * unsent_bytes > batch.bytes.len()
                && offloaded_bytes < MAX_OFFLOADED_BYTES
            {
                offloaded_bytes += batch.bytes.len();
                self.batch_count += 1;
                self.queue.remove_batch(batch);
                (batch.is_offloaded, batch.queue_key.1) = (true, self.batch_count);
                self.queue.insert_batch(path_id, batch);
                // Before any other `StoredBacklog`, which would find the queue of TCP still empty.
                self.outputs.push_front(Output::Fallback {
                    peer: path.peer,
                    priority: batch.priority,
                    due: batch.queue_key.0,
                    bytes: batch.bytes.clone().into(),
                });
            }
        }
        written_sequences.into_iter().for_each(|sequence| self.abandon_batch(path_id, sequence));
    }

    /// Leaves all batches of a path to TCP, which does not stop it from receiving.
    pub fn abandon_batches(&mut self, path_id: PathId) {
        while let Some(&sequence) = self.paths.get(&path_id).and_then(|path| path.batches.keys().next()) {
            self.abandon_batch(path_id, sequence);
        }
    }

    /// Leaves to TCP what a path that does not prefer datagrams cannot carry.
    pub(super) fn apply_fallback(&mut self, path_id: PathId, now: Instant) {
        let path = &self.paths[&path_id];
        let batches = path.batches.iter().filter(|(_, batch)| !path.carries_priority(batch.priority, now));
        let sequences = Vec::from_iter(batches.map(|(&sequence, _)| sequence));
        if sequences.len() == path.batches.len() {
            get_path(&mut self.paths, path_id).flight.clear_packets();
        }
        sequences.into_iter().for_each(|sequence| self.abandon_batch(path_id, sequence));
    }

    fn abandon_batch(&mut self, path_id: PathId, sequence: u64) {
        let OutgoingBatch { priority, queue_key: (due, _), bytes, is_offloaded, .. } =
            self.remove_batch(path_id, sequence);
        let peer = self.paths[&path_id].peer;
        if !is_offloaded {
            self.outputs.push_back(Output::Fallback { peer, priority, due, bytes: bytes.into() });
        }
        self.fallback_count += 1;
    }

    fn remove_batch(&mut self, path_id: PathId, sequence: u64) -> OutgoingBatch {
        let path = get_path(&mut self.paths, path_id);
        let batch = path.batches.remove(&sequence).expect("the caller found the batch");
        self.queue.remove_batch(&batch);
        path.batch_bytes -= batch.get_cost_bytes();
        path.stored_bytes -= if batch.priority == Priority::Stored { batch.get_cost_bytes() } else { 0 };
        self.batch_bytes -= batch.get_cost_bytes();
        batch
    }
}
