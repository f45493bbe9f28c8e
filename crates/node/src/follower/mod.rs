//! The event loop of a follower: it feeds the state machine, and sends its requests to the upstreams.

mod chunks;
mod drain;
mod forwarding;
mod repair;
mod standby;

use std::{
    future::poll_fn,
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::LocalBoxFuture,
    stream::{self, BoxStream, FuturesUnordered},
};
use tiercert_api::{Command, Outcome};
use tiercert_application::is_strict_batch;
use tiercert_client::Failure;
use tiercert_protocol::{
    DrainStatus, Entry, ProcessState, Start,
    follower::{Follower, FollowerInput, FollowerOutput, FollowerSetup},
    get_nonce_wait_us,
};
use tiercert_types::{
    DrainError, DrainState, Health, Height, NotReadyReason, PeerId, Record, Refusal, View,
    development::Diagnostics,
};
use tokio::{
    runtime::{Builder, Handle},
    time::{MissedTickBehavior, interval, sleep_until},
};

pub use self::repair::Repairer;
use self::{
    chunks::{ChunkSender, post_batch},
    drain::{DrainCondition, advance_drain},
    forwarding::{Answer, Batch, Forwarder, StreamKey, convert_response},
    standby::StandbyDriver,
};
use crate::{
    ceremony::NodeCondition,
    completion::Completion,
    control::{ControlCommand, Reply, Request},
    node::{Channels, Node},
    peer_service::PeerService,
    upstreams::Upstreams,
};

const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The bounds of the limit on batches in progress, of transactions and of chunks. Each holds one connection to an upstream.
const MIN_FORWARD_COUNT: usize = 4;
const MAX_FORWARD_COUNT: usize = 1024;
/// By how much an upstream's clock may be ahead of this node's when it calls a transaction expired.
const MAX_CLOCK_LEAD_MS: u64 = 2500;

/// What a follower passes to the validator that replaces it.
pub struct Promotion {
    pub start: Start,
    pub early_messages: Vec<(PeerId, Bytes)>,
}

/// Follows the upstreams until SIGINT, SIGTERM or a storage failure, and then returns `None`.
///
/// With the `service` of a node with keys, this stops at the start of the next epoch that lists its transport key. All that
/// it appended is then synced, and the preliminary and full heights of `node.ledger` are the tip of `node.log`.
pub fn run_follower(
    node: &mut Node,
    channels: &mut Channels,
    mut service: Option<&mut PeerService>,
) -> Result<Option<Promotion>> {
    let upstreams = &Upstreams::new(&node.config, service.as_ref().map(|service| service.gateway.clone()))?;
    let epoch_start = node.ledger.get_epoch_start();
    let setup = FollowerSetup {
        genesis: node.genesis.clone(),
        epoch_start: epoch_start.clone(),
        tip: node.log.get_state().tip.clone(),
        saved: node.ledger.get_saved(),
        transaction_index: node.transaction_index.clone(),
        upstream_count: upstreams.get_count(),
        last_sync_id: node.log.get_last_sync_id(),
        own_id: service.as_ref().map(|service| service.epochs.get_own_id()),
        nonce_secret: rand::random(),
    };
    let mut follower = Follower::new(setup, node.clock.read())?;
    let ProcessState { drain, pool, readiness } = std::mem::take(&mut node.process_state);
    follower.inherit_readiness(readiness);
    let inherited_height = Height(node.ledger.get_status().preliminary_height);
    let forwarder =
        Forwarder::new(rand::random(), pool, build_context(&follower, upstreams, inherited_height));
    let runtime = Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let mut driver = Driver {
        preliminary_height: inherited_height,
        forward_limit: compute_forward_limit(node, upstreams),
        forwarder,
        drain,
        node,
        follower,
        upstreams,
        stream: stream::pending().boxed(),
        nonce_answers: FuturesUnordered::new(),
        forward_answers: FuturesUnordered::new(),
        chunk_posts: FuturesUnordered::new(),
        chunk_sender: ChunkSender::default(),
        standby: service.as_deref_mut().map(|service| StandbyDriver::new(service, epoch_start.as_ref())),
    };
    let result = runtime.block_on(driver.run(channels));
    let (start, standby) = (driver.select_start(), driver.standby.take());
    let early_messages = standby.map(StandbyDriver::into_early_messages).unwrap_or_default();
    runtime.block_on(async { driver.return_process_state() });
    service.into_iter().for_each(|service| service.network.leave_runtime());
    // A name resolution in progress must not delay the exit.
    runtime.shutdown_background();
    Ok(result?.then_some(Promotion { start, early_messages }))
}

/// Idle connections stay open, so each URL may hold this many at once.
fn compute_forward_limit(node: &Node, upstreams: &Upstreams) -> usize {
    let limit = node.descriptors.compute_budget().forward_count / upstreams.get_url_count().max(1);
    limit.clamp(MIN_FORWARD_COUNT, MAX_FORWARD_COUNT)
}

fn build_context(follower: &Follower, upstreams: &Upstreams, height: Height) -> forwarding::Context {
    forwarding::Context {
        now: Instant::now(),
        height,
        current_upstream: follower.get_statistics().current_upstream,
        upstream_count: upstreams.get_count(),
        max_block_bytes: follower.get_epoch_info().parameters.max_block_bytes,
    }
}

fn describe_stream_failure(failure: &Failure) -> String {
    match failure.get_code() {
        Some("pruned") => format!(
            "{failure}. Add an archive to `upstreams`, or stop this node and run `tiercert sync-state`"
        ),
        _ => failure.to_string(),
    }
}

/// The last field is the process id that the upstream has reported.
type BatchAnswers = (StreamKey, Vec<Answer>, Option<u64>);

struct Driver<'a> {
    node: &'a mut Node,
    follower: Follower,
    upstreams: &'a Upstreams,
    stream: BoxStream<'a, Result<Bytes, Failure>>,
    /// The rate of nonces and their timeout bound these.
    nonce_answers: FuturesUnordered<LocalBoxFuture<'a, FollowerInput>>,
    forwarder: Forwarder,
    forward_answers: FuturesUnordered<LocalBoxFuture<'a, BatchAnswers>>,
    chunk_posts: FuturesUnordered<LocalBoxFuture<'a, ()>>,
    /// For both together. Chunks get half of it at most.
    forward_limit: usize,
    chunk_sender: ChunkSender,
    /// That of the ledger. The validator of this process may have published more than `follower` has received.
    preliminary_height: Height,
    drain: DrainStatus,
    standby: Option<StandbyDriver<'a>>,
}

impl Driver<'_> {
    /// Returns `false` after a signal.
    async fn run(&mut self, channels: &mut Channels) -> Result<bool> {
        let gateway = self.standby.as_ref().map(|standby| standby.service.gateway.clone());
        let mut repairer = pin!(Repairer::new(self.node, gateway)?.repair_forever());
        let [interrupt, terminate] = &mut channels.stop_signals;
        let (mut stall_timer, mut previous_height) = (interval(STALL_CHECK_INTERVAL), None);
        stall_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let wake_instant = self.advance();
            if self.follower.has_joined() {
                return Ok(true);
            }
            tokio::select! {
                _ = interrupt.recv() => return Ok(false),
                _ = terminate.recv() => return Ok(false),
                chunk = self.stream.next() => self.handle_input(match chunk {
                    Some(Ok(bytes)) => FollowerInput::StreamBytes(bytes),
                    Some(Err(failure)) => FollowerInput::StreamClosed(describe_stream_failure(&failure)),
                    None => FollowerInput::StreamClosed("it ended the stream".into()),
                }),
                Some(input) = self.nonce_answers.next() => self.handle_input(input),
                Some((key, answers, process_id)) = self.forward_answers.next() => {
                    self.forwarder.finish_batch(key, &answers, process_id, self.build_context())
                }
                Some(()) = self.chunk_posts.next() => {}
                () = poll_fn(|context| self.node.notifier.poll_notification(context)) => {
                    if let Some(sync_id) = self.node.log.take_completed_sync()? {
                        self.handle_input(FollowerInput::Synced(sync_id));
                    }
                    self.post_own_chunks();
                    self.standby.iter_mut().for_each(|standby| drop(standby.service.poll_change()));
                }
                (standby, event) = StandbyDriver::wait_for_event(self.standby.as_mut()) => {
                    standby.handle_event(event, self.node.clock.read())
                }
                command = channels.commands.recv() => self.handle_command(command.context("the HTTP server stopped")?),
                Some(command) = channels.control_commands.recv() => self.handle_control_command(command),
                Some(completion) = channels.completions.recv() => self.handle_completion(completion),
                _ = stall_timer.tick(), if self.standby.is_some() => {
                    // The application can fail while no block arrives.
                    self.standby.iter_mut().for_each(|standby| drop(standby.service.poll_change()));
                    self.forward_limit = compute_forward_limit(self.node, self.upstreams);
                    let height = Some(self.node.reader.get_tip_height());
                    if std::mem::replace(&mut previous_height, height) == height
                        && self.follower.get_not_ready_reason().is_some()
                    {
                        self.standby.iter_mut().for_each(|standby| standby.service.select_callers());
                        self.forwarder.restart_streams(self.build_context());
                    }
                }
                never = &mut repairer => match never {},
                () = sleep_until(wake_instant) => {}
            }
        }
    }

    fn handle_input(&mut self, input: FollowerInput) {
        self.follower.handle(input, self.node.clock.read());
    }

    fn build_context(&self) -> forwarding::Context {
        build_context(&self.follower, self.upstreams, self.preliminary_height)
    }

    /// Ends the role, and with it the open batches.
    fn return_process_state(mut self) {
        debug_assert!(Handle::try_current().is_ok(), "a dropped HTTP request may spawn a task of its pool");
        if !self.follower.has_joined() {
            self.forwarder.end_all_requests();
        }
        let (pool, readiness) = (self.forwarder.into_pool(), self.follower.get_readiness_bound());
        self.node.process_state = ProcessState { drain: self.drain, pool, readiness };
    }

    fn select_start(&self) -> Start {
        let epoch = self.follower.get_epoch_info().epoch;
        match self.follower.get_first_covered_epoch() {
            Some(covered_epoch) if covered_epoch < epoch => Start::FirstProcess,
            _ => Start::Restart,
        }
    }

    /// The upstreams also replace the blocks that the scrub finds readable again.
    fn handle_completion(&mut self, completion: Completion) {
        match (completion, &mut self.standby) {
            (Completion::Repair(record), _) => self.append_repair(record),
            (completion, Some(standby)) => standby.handle_completion(completion, self.node.clock.read()),
            (_, None) => {}
        }
    }

    fn post_own_chunks(&mut self) {
        if self.drain.state.is_some() {
            return self.node.ceremony.discard_update();
        }
        let Some(update) = self.node.ceremony.take_update() else { return };
        for batch in self.chunk_sender.select_batches(*update) {
            let upstream = self.follower.get_statistics().current_upstream + self.chunk_sender.timeout_count;
            self.chunk_posts.push(post_batch(self.upstreams, upstream, batch).boxed_local());
        }
    }

    /// Returns the time of the next call.
    fn advance(&mut self) -> tokio::time::Instant {
        // This stores and logs new damage. The repairer reads it from storage.
        self.node.damage.take_input();
        self.follower.raise_upstream_count(self.upstreams.get_count());
        let deadline_us = self.follower.advance(self.node.clock.read());
        let mut last_slot = None;
        while let Some(output) = self.follower.take_output() {
            if let FollowerOutput::Preliminary { block, .. } = &output {
                last_slot = Some(block.header.slot);
            }
            self.execute_output(output);
        }
        let forward_instant = self.advance_forwarder(last_slot);
        self.update_drain();
        let Self { node, follower, .. } = self;
        // A block of an epoch without this node covers its nonce, so no earlier process has voted in a later epoch.
        if (node.log.get_state().is_lost || node.log.get_state().is_copy)
            && follower.get_first_covered_epoch().is_some()
            && let Some(vote_key) = self.standby.as_ref().map(|standby| standby.service.epochs.vote_key)
            && follower.get_epoch_info().members.iter().all(|member| member.vote_key != vote_key)
        {
            node.log.append(Record::Floor(View::ZERO));
        }
        node.log.flush();
        node.nonce_requests.send_replies(|| follower.take_nonce_receipt());
        let not_ready_reason =
            self.drain.state.map(|_| NotReadyReason::Drained).or(follower.get_not_ready_reason());
        let max_clock_lag_ms = follower.compute_max_clock_lag_ms(node.clock.read());
        let health =
            Health { not_ready_reason, max_clock_lag_ms, drain: self.drain.state, ..Health::default() };
        node.publish_health(&health, follower.get_ready_until_us());
        let wake_instant = node.clock.get_wake_instant(deadline_us);
        forward_instant.unwrap_or(wake_instant).min(wake_instant).into()
    }

    /// `last_slot` is that of the last new block, if there is one. Returns the time of the next call.
    fn advance_forwarder(&mut self, last_slot: Option<u64>) -> Option<Instant> {
        let (context, Node { genesis, transaction_index, .. }) = (self.build_context(), &*self.node);
        if let Some(slot) = last_slot {
            let index = transaction_index.read();
            let find_height = |entry: &Entry| index.get_height(&entry.id, entry.transaction.expires_at_ms);
            self.forwarder.remove_resolved(
                (genesis.get_slot_time_ms(slot), genesis.block_interval_ms),
                find_height,
                context,
            );
        }
        self.forwarder.poll_timers(context);
        self.forwarder.withdraw_dropped(context.now, |ids| match &self.node.application {
            Some(host) => host.get_application().withdraw_transactions(ids),
            None => ids.clear(),
        });
        let connection_limit = self.forward_limit - self.chunk_posts.len().min(self.forward_limit / 2);
        // The validator that replaces this follower sends the pool itself.
        while !self.follower.has_joined()
            && let Some(Batch { key, upstream, expected_process_id, transactions, via }) =
                self.forwarder.start_batch(connection_limit, context)
        {
            let max_expired_ms =
                self.node.clock.read().wall_us / 1000 + genesis.block_interval_ms + MAX_CLOCK_LEAD_MS;
            let upstreams = self.upstreams;
            self.forward_answers.push(Box::pin(async move {
                let (response, process_id) = upstreams
                    .forward_batch((upstream, expected_process_id), &transactions, (key.client, &via))
                    .await;
                if let Err(error) = &response {
                    tracing::debug!(upstream, %error, "an upstream did not accept a submission");
                }
                (key, convert_response(response, &transactions, max_expired_ms), process_id)
            }));
        }
        self.forwarder.get_deadline()
    }

    fn update_drain(&mut self) {
        if self.drain.state == Some(DrainState::Draining) {
            let info = self.follower.get_epoch_info();
            let epochs = self.standby.as_ref().map(|standby| &standby.service.epochs);
            self.drain = advance_drain(DrainCondition {
                is_member: epochs.is_some_and(|epochs| epochs.find_own_index(info).is_some()),
                is_epoch_known: epochs.is_none() || self.follower.is_ready_by_own_nonce(),
                ceremony_result: self.node.ceremony.check_follower_stop(),
                is_pool_settled: self.forwarder.is_settled(self.follower.get_saved_height()),
                not_ready_reason: self.follower.get_not_ready_reason(),
            });
        }
        if self.node.drain_requests.poll_result(self.drain, Reply::DrainedFollower) {
            self.drain = DrainStatus::default();
        }
    }

    /// A reply fails only if the operator's command has ended.
    fn handle_control_command(&mut self, ControlCommand { request, reply }: ControlCommand) {
        match request {
            Request::Drain => {
                self.node.drain_requests.await_result(reply, self.drain);
                self.drain = DrainStatus { state: Some(DrainState::Draining), error: None };
            }
            Request::UndoDrain => {
                self.drain = DrainStatus { state: None, error: Some(DrainError::Cancelled) };
                let _ = reply.send(Ok(Reply::Done));
            }
            Request::PeerEpoch => {
                let epoch = self.standby.as_ref().and_then(|standby| standby.service.find_peer_epoch());
                let _ = reply.send(Ok(Reply::PeerEpoch(epoch)));
            }
            Request::Approve(_) | Request::Force(_) => {
                let _ = reply.send(Err("this node is a follower, so it casts no votes".into()));
            }
        }
    }

    fn execute_output(&mut self, output: FollowerOutput) {
        let context = self.build_context();
        let (Node { log, ledger, ceremony, .. }, upstreams) = (&mut *self.node, self.upstreams);
        match output {
            FollowerOutput::OpenStream { upstream, request } => {
                self.stream = upstreams.open_stream(upstream, request);
                self.forwarder.restart_streams(context);
            }
            FollowerOutput::CloseStream => self.stream = stream::pending().boxed(),
            FollowerOutput::SendNonce { upstream, nonce } => {
                let timeout =
                    Duration::from_micros(get_nonce_wait_us(&self.follower.get_epoch_info().parameters));
                let build_input = move |result: Result<_, _>| FollowerInput::NonceAnswer {
                    upstream,
                    nonce,
                    receipt: result.ok(),
                };
                self.nonce_answers
                    .push(upstreams.post_nonce(upstream, nonce, timeout).map(build_input).boxed_local());
            }
            FollowerOutput::Append(record) => log.append(record),
            FollowerOutput::Sync(sync_id) => log.request_sync(sync_id),
            // The validator of this process has published it.
            FollowerOutput::Preliminary { block, .. }
                if block.header.get_height() <= self.preliminary_height => {}
            FollowerOutput::Preliminary { block, aggregate } => {
                self.preliminary_height = block.header.get_height();
                let (is_synced, state) = (self.follower.get_not_ready_reason().is_none(), log.get_state());
                ceremony.publish_block(
                    &block,
                    NodeCondition {
                        is_synced,
                        // The next epoch then has no vote of an earlier process, whatever the log lacks.
                        has_current_log: (!state.is_lost && !state.is_copy)
                            || self.follower.get_first_covered_epoch().is_some(),
                        is_follower: true,
                    },
                );
                ledger.publish_preliminary(block, aggregate)
            }
            FollowerOutput::Full { height, certificate } => ledger.publish_full(height, certificate),
            FollowerOutput::Saved(certificate) => ledger.publish_saved(certificate),
            FollowerOutput::EpochStart(start) => {
                self.standby.iter_mut().for_each(|standby| standby.enter_epoch(&start));
                self.forwarder.restart_streams(context);
                ledger.publish_epoch(start)
            }
        }
    }

    /// A reply fails only when the client has gone, which needs no handling.
    fn handle_command(&mut self, command: Command) {
        let context = self.build_context();
        let Self { node, follower, upstreams, forwarder, chunk_posts, standby, drain, .. } = self;
        match command {
            Command::Submit { submissions, reply, .. } if drain.state.is_some() => {
                let _ = reply.send(vec![Outcome::Refused(Refusal::Syncing); submissions.len()]);
            }
            Command::Submit { submissions, client, via, request_body, reply, .. } => {
                let reply = forwarding::Reply {
                    sender: reply,
                    submission_count: submissions.len(),
                    is_strict: is_strict_batch(&via),
                    _request_body: request_body,
                };
                forwarder.submit_transactions(submissions, (client, &via), reply, context);
            }
            Command::Evict(id) => forwarder.evict_transaction(id),
            // The joiner repeats what is dropped.
            Command::RelayChunks { .. } if chunk_posts.len() >= self.forward_limit / 2 => {}
            Command::RelayChunks { batch, .. } => {
                chunk_posts.push(post_batch(upstreams, context.current_upstream, batch).boxed_local())
            }
            Command::RelayNonce { nonce, reply } => {
                follower.relay_nonce(nonce, node.clock.read());
                node.nonce_requests.insert(nonce, reply, &follower.get_epoch_info().parameters);
            }
            Command::SetFaults(faults) => {
                node.set_clock_offset_us(faults.clock_offset_us);
                standby.iter_mut().for_each(|standby| standby.service.set_faults(faults.clone()));
            }
            Command::ResetMaxima => {}
            Command::GetDiagnostics { reply } => {
                let mut diagnostics = Diagnostics::default();
                diagnostics.statistics.follower = Some(follower.get_statistics().clone());
                node.log.fill_statistics(&mut diagnostics.statistics);
                let _ = reply.send(diagnostics);
            }
        }
    }

    fn append_repair(&mut self, record: Record) {
        let Node { genesis, transaction_index, unindexed_heights, log, .. } = &mut *self.node;
        if let Record::Final(repaired) = &record
            && let Ok(index) = unindexed_heights.binary_search(&repaired.block.header.get_height())
        {
            unindexed_heights.remove(index);
            transaction_index
                .write()
                .insert_block(&repaired.block, genesis.get_slot_time_ms(repaired.block.header.slot));
        }
        log.append(record);
    }
}
