//! The event loop of a validator: it feeds the protocol and executes its outputs.

use std::{
    task::{self, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::StreamExt;
use tiercert_api::Command;
use tiercert_faults::FaultInjector;
use tiercert_network::{Event, Priority};
use tiercert_protocol::{Envelope, Input, Message, Output, Retention, Supervisor, SyncId, Validator};
use tiercert_types::{
    PeerId, Record,
    development::{Diagnostics, Faults, PeerPath, TransportStatistics},
};
use tokio::sync::mpsc;

use crate::{
    application::watch_reports,
    ceremony::NodeCondition,
    completion::Completion,
    control::{ControlCommand, Reply, Request},
    force::ForceRequests,
    node::{Channels, Node},
    peer_service::PeerService,
    submissions::SubmissionRequests,
    worker::Worker,
};

/// The most network events, and the most items of each channel, that are handled before the protocol advances.
const MAX_BATCH_LENGTH: usize = 64;
/// A batch also ends after this time, so that costly messages and commands cannot hold back a vote.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(5);

pub struct Driver<'a> {
    pub node: &'a mut Node,
    pub supervisor: Supervisor,
    pub service: &'a mut PeerService,
    /// The last sync of an earlier role. The supervisor numbers its own from 1.
    pub sync_offset: SyncId,
    /// Present only on a development network.
    pub faults: Option<FaultInjector>,
    pub worker: Worker,
    pub force_requests: ForceRequests,
    pub submission_requests: SubmissionRequests,
    /// See [`Completion::EpochEnded`].
    pub has_epoch_ended: bool,
    /// The one that the protocol knows.
    pub retention: Retention,
}

#[derive(PartialEq)]
pub enum Exit {
    /// By a signal.
    Stopped,
    /// The node continues as a follower. The full height of its ledger is the tip of its log.
    Left,
}

/// Handles one batch, and leaves a notification if more may be queued. Returns `None` if `channel` is closed.
fn poll_channel<T>(
    channel: &mut mpsc::Receiver<T>,
    context: &mut task::Context,
    mut handle_item: impl FnMut(T),
) -> Option<()> {
    let mut batch_end = None;
    for _ in 0..MAX_BATCH_LENGTH {
        let Poll::Ready(item) = channel.poll_recv(context) else { return Some(()) };
        let batch_end = *batch_end.get_or_insert_with(|| Instant::now() + MAX_BATCH_DURATION);
        handle_item(item?);
        if Instant::now() >= batch_end {
            break;
        }
    }
    context.waker().wake_by_ref();
    Some(())
}

/// Calls `handle_next` until it returns `None` or the batch reaches a limit, and at least once.
fn handle_batch(mut handle_next: impl FnMut() -> Option<()>) {
    let batch_end = Instant::now() + MAX_BATCH_DURATION;
    for _ in 0..MAX_BATCH_LENGTH {
        if handle_next().is_none() || Instant::now() >= batch_end {
            return;
        }
    }
}

impl Driver<'_> {
    /// The thread blocks in the network's own `epoll`. See `journal/cpu-roofline.md` for the cost of a runtime.
    pub fn run(
        &mut self,
        channels: &mut Channels,
        first_inputs: impl Iterator<Item = Input<PeerId>>,
    ) -> Result<Exit> {
        self.apply_epoch();
        if let Some(validator) = self.supervisor.get_validator_mut() {
            validator.restore_process_state(std::mem::take(&mut self.node.process_state));
        }
        first_inputs.for_each(|input| self.handle_input(input));
        let notifier = self.node.notifier.clone();
        notifier.set_waker(self.service.network.get_waker());
        let waker = Waker::from(notifier.clone());
        let mut context = task::Context::from_waker(&waker);
        // The first poll registers the waker with each channel.
        waker.wake_by_ref();
        if self.sync_offset > 0 {
            // The follower has taken the reports of earlier damage.
            self.handle_input(Input::DamagedHeights(self.node.reader.get_damaged_heights()));
        }
        let mut is_stopping = false;
        let mut reports = watch_reports(self.node.application.as_deref());
        loop {
            self.advance();
            let validator = self.supervisor.get_validator();
            self.force_requests.send_replies(validator);
            if let Some(validator) = validator
                && self.node.drain_requests.poll_result(validator.get_drain_status(), Reply::Done)
            {
                self.handle_input(Input::UndoDrain);
                continue;
            }
            if validator.is_none() || self.has_epoch_ended {
                return Ok(if is_stopping { Exit::Stopped } else { Exit::Left });
            }
            if validator.is_some_and(Validator::is_shutdown_complete) {
                return Ok(Exit::Stopped);
            }
            self.service
                .network
                .wait_for_work(self.node.clock.get_wake_instant(self.supervisor.get_deadline_us()));
            if notifier.take_notification() {
                let [is_interrupted, is_terminated] =
                    channels.stop_signals.each_mut().map(|signal| signal.poll_recv(&mut context).is_ready());
                if is_interrupted || (is_terminated && std::mem::replace(&mut is_stopping, true)) {
                    return Ok(Exit::Stopped);
                }
                if is_terminated {
                    tracing::info!(
                        "releasing roles and turns before the exit: SIGINT or a second SIGTERM ends that"
                    );
                    self.node.ledger.begin_shutdown();
                    self.handle_input(Input::Shutdown);
                    // Only a poll that is pending registers the waker again.
                    waker.wake_by_ref();
                }
                if let Some(sync_id) =
                    self.node.log.take_completed_sync()?.filter(|&id| id > self.sync_offset)
                {
                    // The vote that waits for it leaves before any message is verified.
                    self.handle_input(Input::Synced(sync_id - self.sync_offset));
                    self.advance();
                }
                while let Poll::Ready(Some(report)) = reports.poll_next_unpin(&mut context) {
                    self.handle_input(Input::Application(report));
                }
                poll_channel(&mut channels.completions, &mut context, |item| self.handle_completion(item));
                poll_channel(&mut channels.control_commands, &mut context, |command| {
                    self.handle_control_command(command)
                });
                if let Some(update) = self.node.ceremony.take_update() {
                    self.handle_input(Input::Ceremony(update));
                }
                if let Some(next) = self.service.poll_change() {
                    self.handle_input(Input::NextEpoch(next));
                }
                poll_channel(&mut channels.commands, &mut context, |command| self.handle_command(command))
                    .context("the HTTP server stopped")?;
            }
            handle_batch(|| self.service.network.try_next_event().map(|event| self.handle_event(event)));
        }
    }

    /// Ends the role. The submissions that still wait for admission are refused.
    pub fn return_process_state(mut self) {
        if let Some(mut validator) = self.supervisor.take_last_validator() {
            self.submission_requests.send_replies(&mut validator);
            self.node.process_state = validator.take_process_state();
        }
    }

    fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::JobFinished { first_epoch, result } if first_epoch == self.worker.first_epoch => {
                self.handle_input(Input::JobFinished(result))
            }
            Completion::Packet { recipient, bytes, priority } => {
                self.service.network.send(recipient, bytes, priority)
            }
            Completion::Repair(record @ Record::EpochStart(_)) => self.node.log.append(record),
            // The validator verifies it again, as it does a peer's copy.
            Completion::Repair(Record::Final(block)) => {
                let bytes = borsh::to_vec(&block).and_then(|encoded| Message::encode_stored(&encoded));
                self.handle_completion(Completion::ReadableBlock(bytes.expect("a block has a header")))
            }
            Completion::Stall { is_stalled } => self.service.update_guests(is_stalled),
            Completion::EpochEnded(epoch) => {
                self.has_epoch_ended |= epoch == self.supervisor.get_epoch_info().epoch
            }
            // These are left from an earlier role.
            Completion::JobFinished { .. } | Completion::Repair(_) => {}
            Completion::ReadableBlock(bytes) => {
                self.supervisor.handle_loopback(bytes, self.node.clock.read());
                self.execute_outputs()
            }
            Completion::FinalBlock { recipient, epoch, bytes } => {
                self.handle_input(Input::FinalBlockSent { recipient, epoch, byte_count: bytes.len() });
                self.service.network.send(recipient, bytes, Priority::Stored)
            }
        }
    }

    fn advance(&mut self) {
        // Every store vote is cast and released below, so it follows all damage that any thread has found.
        if let Some(input) = self.node.damage.take_input() {
            self.handle_input(input);
        }
        let retention = self.node.damage.get_retention();
        if std::mem::replace(&mut self.retention, retention) != retention {
            self.handle_input(Input::Retention(retention));
        }
        while self.supervisor.advance(self.node.clock.read()) {
            self.execute_outputs();
        }
        self.node.log.flush();
        let Some(validator) = self.supervisor.get_validator_mut() else { return };
        while let Some(batch) = validator.take_completed_batch() {
            self.node.log.write_batch_ahead(batch);
        }
        self.submission_requests.send_replies(validator);
        self.node.nonce_requests.send_replies(|| validator.take_nonce_receipt());
        self.node.publish_health(validator.get_health(), validator.get_ready_until_us());
    }

    /// Adapts the network, the API and the fault injector to the supervisor's epoch.
    fn apply_epoch(&mut self) {
        let (info, genesis) = (self.supervisor.get_epoch_info().clone(), self.node.genesis.clone());
        let identity = self.supervisor.get_validator().map(|validator| validator.get_identity().clone());
        self.node.ledger.set_validator_index(identity.as_ref().map(|identity| identity.index));
        self.service.enter_epoch(info.clone());
        let identity = identity.filter(|_| genesis.development);
        self.faults =
            identity.map(|identity| FaultInjector::new((&*genesis).into(), info, identity, rand::random()));
        self.set_faults(self.service.faults.clone());
        // The change of this epoch may be ready already.
        self.node.notifier.wake_by_ref();
    }

    fn handle_input(&mut self, input: Input<PeerId>) {
        self.supervisor.handle(input, self.node.clock.read());
        self.execute_outputs();
    }

    fn handle_event(&mut self, event: Event) {
        let Some(event) = self.service.filter_event(event) else { return };
        let input = match event {
            Event::Message { from: sender, bytes } => {
                if let Some(injector) = &mut self.faults
                    && let Some(envelope) = Envelope::decode(&bytes)
                    && envelope.epoch == self.supervisor.get_epoch_info().epoch
                {
                    injector.observe_message(&envelope.payload);
                }
                Input::Message { sender, bytes }
            }
            Event::Unreachable(peer) => Input::Reachability { peer, is_reachable: false },
            Event::Reachable(peer) => Input::Reachability { peer, is_reachable: true },
        };
        self.handle_input(input);
    }

    /// A reply fails only if the operator's command has ended.
    fn handle_control_command(&mut self, ControlCommand { request, reply }: ControlCommand) {
        match request {
            Request::Drain if let Err(error) = self.node.ceremony.check_replay() => {
                let _ = reply.send(Err(error.to_string()));
            }
            Request::Drain => {
                let status = self.supervisor.get_validator().map(Validator::get_drain_status);
                self.node.drain_requests.await_result(reply, status.unwrap_or_default());
                self.handle_input(Input::Drain);
            }
            Request::UndoDrain => {
                let _ = reply.send(Ok(Reply::Done));
                self.handle_input(Input::UndoDrain);
            }
            Request::PeerEpoch => drop(reply.send(Ok(Reply::PeerEpoch(self.service.find_peer_epoch())))),
            Request::Approve(approved) => self.node.ceremony.submit_approval(approved, reply),
            Request::Force(request) => {
                self.force_requests.execute_request(request, reply, self.supervisor.get_validator_mut());
                self.execute_outputs();
            }
        }
    }

    /// A reply fails only when the client has gone, which needs no handling.
    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Submit { submissions, client, arrival_time, reply, .. } => {
                self.submission_requests.submit_transactions(
                    submissions,
                    (client, arrival_time),
                    reply,
                    self.supervisor.get_validator_mut(),
                )
            }
            Command::RelayNonce { nonce, reply } => {
                let Some(validator) = self.supervisor.get_validator_mut() else { return };
                validator.relay_nonce(nonce, self.node.clock.read());
                self.node.nonce_requests.insert(nonce, reply, &self.node.ledger.get_epoch_info().parameters);
            }
            Command::Evict(id) => self.handle_input(Input::Evict(id)),
            Command::RelayChunks { batch, client } => {
                self.handle_input(Input::RelayedChunks { client, batch })
            }
            Command::SetFaults(faults) => self.set_faults(faults),
            Command::ResetMaxima => self.handle_input(Input::ResetMaxima),
            Command::GetDiagnostics { reply } => drop(reply.send(self.get_diagnostics())),
        }
    }

    fn set_faults(&mut self, faults: Faults) {
        self.node.set_clock_offset_us(faults.clock_offset_us);
        self.service.set_faults(faults.clone());
        if let Some(injector) = &mut self.faults {
            injector.set_faults(faults);
        }
    }

    fn get_diagnostics(&mut self) -> Diagnostics {
        let (mut diagnostics, network) = (
            self.supervisor.get_validator().map(Validator::get_diagnostics).unwrap_or_default(),
            self.service.network.get_statistics(),
        );
        let statistics = &mut diagnostics.statistics;
        statistics.connections = network.connections;
        statistics.handshakes = network.handshakes;
        statistics.messages_sent = network.messages_sent;
        statistics.bytes_sent = network.bytes_sent;
        statistics.cross_region_bytes_sent = network.cross_region_bytes_sent;
        statistics.foreign_chain_handshakes = network.foreign_chain_handshakes;
        statistics.other_version_handshakes = network.other_version_handshakes;
        statistics.duplicate_key_validators =
            self.service.directory.list_indices(&network.duplicate_key_peers);
        let paths = self.service.network.list_peer_transports().into_iter().filter_map(|path| {
            Some(PeerPath {
                peer: self.service.directory.find_index(path.peer)?.0,
                uses_datagrams: path.uses_datagrams,
                round_trip_us: path.round_trip.as_micros() as u64,
            })
        });
        statistics.transport = TransportStatistics {
            paths: paths.collect(),
            fallback_validators: self.service.directory.list_indices(&network.fallback_peers),
            other_parameter_validators: self.service.directory.list_indices(&network.other_parameter_peers),
            datagram_fallbacks: network.datagram_fallbacks,
            datagram_repairs: network.datagram_repairs,
            pacing_bytes_per_second: network.pacing_bytes_per_second,
        };
        statistics.bad_shares_sent = self.faults.as_ref().map_or(0, FaultInjector::get_bad_share_count);
        statistics.combine_cpu_us = self.worker.get_combine_cpu_us();
        self.node.log.fill_statistics(statistics);
        diagnostics
    }

    fn take_output(&mut self) -> Option<Output<PeerId>> {
        self.supervisor.take_output(|validator| match &mut self.faults {
            Some(injector) => injector.take_output(validator),
            None => validator.take_output(),
        })
    }

    fn execute_outputs(&mut self) {
        while let Some(output) = self.take_output() {
            match output {
                Output::Send { recipients, bytes, is_bulk } => {
                    self.service.enqueue_message(recipients, &bytes, is_bulk)
                }
                Output::Loopback(bytes) => self.supervisor.handle_loopback(bytes, self.node.clock.read()),
                Output::Append(record) => self.node.log.append(record),
                Output::Sync(sync_id) => self.node.log.request_sync(sync_id + self.sync_offset),
                Output::Job(job) => {
                    let validator = self.supervisor.get_validator().expect("only a member has jobs");
                    self.worker.submit(job, validator.get_identity().scheme.clone())
                }
                Output::SendFinalBlocks { recipient, epoch, from_height, block_count } => {
                    self.service.history.request_blocks(recipient, epoch, from_height, block_count);
                }
                Output::DropBulkBacklog(peer) => self.service.network.drop_bulk_backlog(peer),
                Output::Peers(peers) => self.service.set_protocol_peers(peers),
                Output::EpochEntered(start) => {
                    let index =
                        self.supervisor.get_validator().map(|validator| validator.get_identity().index);
                    self.node.ledger.publish_epoch_with_index(start, index);
                    self.apply_epoch();
                }
                Output::Preliminary { block, aggregate } => {
                    let health =
                        self.supervisor.get_validator().expect("only a member has blocks").get_health();
                    self.node.ceremony.publish_block(&block, NodeCondition::from(health));
                    self.node.ledger.publish_preliminary(block, aggregate)
                }
                Output::Full { height, certificate } => self.node.ledger.publish_full(height, certificate),
                Output::Saved(certificate) => self.node.ledger.publish_saved(certificate),
            }
        }
        self.service.network.flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sleep may take longer, so only the upper limits are exact.
    #[test]
    fn batch_of_costly_events_ends_after_5_ms() {
        for (cost_ms, max_count) in [(0, 64), (1, 5), (5, 1)] {
            let mut event_count = 0;
            handle_batch(|| {
                std::thread::sleep(Duration::from_millis(cost_ms));
                event_count += 1;
                Some(())
            });
            assert!((1..=max_count).contains(&event_count), "{event_count} events of {cost_ms} ms");
        }
    }
}
