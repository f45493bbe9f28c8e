//! The event loop of a follower: it feeds the state machine, and sends its requests to the upstreams.

mod chunks;
mod forwarding;
mod repair;

use std::{future::poll_fn, pin::pin, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::LocalBoxFuture,
    stream::{self, BoxStream, FuturesUnordered},
};
use tiercert_api::Command;
use tiercert_client::{Endpoints, Failure};
use tiercert_protocol::{
    follower::{Follower, FollowerInput, FollowerOutput, FollowerSetup},
    get_nonce_wait_us,
};
use tiercert_types::{Health, PeerId, Record, Refusal, development::Diagnostics};
use tokio::{runtime::Builder, sync::mpsc, time::sleep_until};

use self::{
    chunks::{ChunkSender, post_batch},
    forwarding::{Forward, MAX_FORWARD_COUNT},
    repair::Repairer,
};
use crate::{
    ceremony::NodeCondition,
    history::find_latest_epoch_start,
    node::{Channels, Node},
};

/// Follows `upstreams` until SIGINT, SIGTERM or a storage failure, and then returns `None`.
///
/// If an epoch lists `own_id`, this stops at that epoch's start, and returns the state machine. All that it appended is then
/// synced, and the preliminary and full heights of `node.ledger` are the tip of `node.log`.
pub fn run_follower(
    node: &mut Node,
    channels: &mut Channels,
    upstreams: &Endpoints,
    own_id: Option<PeerId>,
) -> Result<Option<Follower>> {
    let durable_state = node.log.get_state();
    let setup = FollowerSetup {
        genesis: node.genesis.clone(),
        epoch_start: find_latest_epoch_start(&node.reader)?,
        tip: durable_state.tip.clone(),
        saved: durable_state.saved.clone(),
        transaction_index: node.transaction_index.clone(),
        upstream_count: upstreams.get_count(),
        last_sync_id: node.log.get_last_sync_id(),
        own_id,
        nonce_secret: rand::random(),
    };
    let follower = Follower::new(setup, node.clock.read())?;
    let runtime = Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let mut driver = Driver {
        node,
        follower,
        upstreams,
        stream: stream::pending().boxed(),
        nonce_answers: FuturesUnordered::new(),
        forwards: FuturesUnordered::new(),
        chunk_sender: ChunkSender::default(),
        own_id,
    };
    let result = runtime.block_on(driver.run(channels));
    // A name resolution in progress must not delay the exit.
    runtime.shutdown_background();
    Ok(result?.then_some(driver.follower))
}

struct Driver<'a> {
    node: &'a mut Node,
    follower: Follower,
    upstreams: &'a Endpoints,
    stream: BoxStream<'a, Result<Bytes, Failure>>,
    /// The rate of nonces and their timeout bound these.
    nonce_answers: FuturesUnordered<LocalBoxFuture<'a, FollowerInput>>,
    forwards: FuturesUnordered<LocalBoxFuture<'a, ()>>,
    chunk_sender: ChunkSender,
    own_id: Option<PeerId>,
}

impl Driver<'_> {
    /// Returns `false` after a signal.
    async fn run(&mut self, channels: &mut Channels) -> Result<bool> {
        let (records, mut repairs) = mpsc::channel(1);
        let (genesis, reader) = (self.node.genesis.clone(), self.node.reader.clone());
        let mut repairer =
            pin!(Repairer { genesis, reader, upstreams: self.upstreams.clone(), records }.repair_forever());
        let [interrupt, terminate] = &mut channels.stop_signals;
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
                    Some(Err(failure)) => FollowerInput::StreamClosed(failure.to_string()),
                    None => FollowerInput::StreamClosed("it ended the stream".into()),
                }),
                Some(input) = self.nonce_answers.next() => self.handle_input(input),
                Some(()) = self.forwards.next() => {}
                () = poll_fn(|context| self.node.notifier.poll_notification(context)) => {
                    if let Some(sync_id) = self.node.log.take_completed_sync()? {
                        self.handle_input(FollowerInput::Synced(sync_id));
                    }
                    self.post_own_chunks();
                }
                command = channels.commands.recv() => self.handle_command(command.context("the HTTP server stopped")?),
                Some(command) = channels.control_commands.recv() => {
                    let _ = command.reply.send(Err("this node is a follower, so it casts no votes".into()));
                }
                // The upstreams also replace the blocks that the scrub finds readable again.
                Some(_) = channels.completions.recv() => {}
                Some(record) = repairs.recv() => self.append_repair(record),
                never = &mut repairer => match never {},
                () = sleep_until(wake_instant) => {}
            }
        }
    }

    fn handle_input(&mut self, input: FollowerInput) {
        self.follower.handle(input, self.node.clock.read());
    }

    fn post_own_chunks(&mut self) {
        let Some(update) = self.node.ceremony.take_update() else { return };
        for batch in self.chunk_sender.select_batches(*update) {
            let upstream = self.follower.get_statistics().current_upstream + self.chunk_sender.timeout_count;
            self.forwards.push(post_batch(self.upstreams, upstream, batch).boxed_local());
        }
    }

    /// Returns the time of the next call.
    fn advance(&mut self) -> tokio::time::Instant {
        // This stores and logs new damage. The repairer reads it from storage.
        self.node.damage.take_input();
        let deadline_us = self.follower.advance(self.node.clock.read());
        while let Some(output) = self.follower.take_output() {
            self.execute_output(output);
        }
        let Self { node, follower, .. } = self;
        // A block of an epoch without this node covers its nonce, so no earlier process has voted in a later epoch.
        if (node.log.get_state().is_lost || node.log.get_state().is_copy)
            && follower.get_first_covered_epoch().is_some()
            && self.own_id.is_some_and(|id| follower.get_epoch_info().find_index(id).is_none())
        {
            node.log.append(Record::Floor(tiercert_types::View::ZERO));
        }
        node.log.flush();
        node.nonce_requests.send_replies(|| follower.take_nonce_receipt());
        let health = Health { not_ready_reason: follower.get_not_ready_reason(), ..Health::default() };
        node.ledger.set_health(&health, node.clock.get_instant(follower.get_ready_until_us()));
        node.clock.get_wake_instant(deadline_us).into()
    }

    fn execute_output(&mut self, output: FollowerOutput) {
        let (Node { log, ledger, ceremony, .. }, upstreams) = (&mut *self.node, self.upstreams);
        match output {
            FollowerOutput::OpenStream { upstream, request } => {
                self.stream = upstreams.open_replication_stream(upstream, request)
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
            FollowerOutput::Preliminary { block, aggregate } => {
                let (is_synced, state) = (self.follower.get_not_ready_reason().is_none(), log.get_state());
                ceremony.publish_block(
                    &block,
                    NodeCondition { is_synced, has_current_log: !state.is_lost && !state.is_copy },
                );
                ledger.publish_preliminary(block, aggregate)
            }
            FollowerOutput::Full { height, certificate } => ledger.publish_full(height, certificate),
            FollowerOutput::Saved(certificate) => ledger.publish_saved(certificate),
            FollowerOutput::EpochStart(start) => ledger.publish_epoch(start),
        }
    }

    /// A reply fails only when the client has gone, which needs no handling.
    fn handle_command(&mut self, command: Command) {
        let Self { node, follower, upstreams, forwards, .. } = self;
        match command {
            Command::Submit { submissions, reply, .. } if forwards.len() >= MAX_FORWARD_COUNT => {
                let _ = reply.send(vec![Err(Refusal::Overloaded); submissions.len()]);
            }
            Command::Submit { submissions, client, request_body, reply } => {
                let forward = Forward { chain_id: node.genesis.chain_id, submissions, client };
                let (upstreams, upstream) = (*upstreams, follower.get_statistics().current_upstream);
                forwards.push(Box::pin(async move {
                    let _ = reply.send(forward.send_to_upstreams(upstreams, upstream).await);
                    drop(request_body);
                }));
            }
            // The joiner repeats what is dropped.
            Command::RelayChunks { .. } if forwards.len() >= MAX_FORWARD_COUNT / 2 => {}
            Command::RelayChunks { batch, .. } => forwards
                .push(post_batch(upstreams, follower.get_statistics().current_upstream, batch).boxed_local()),
            Command::RelayNonce { nonce, reply } => {
                follower.relay_nonce(nonce, node.clock.read());
                node.nonce_requests.insert(nonce, reply, &follower.get_epoch_info().parameters);
            }
            Command::SetFaults(faults) => {
                node.set_clock_offset_us(faults.clock_offset_us);
                // The others apply once this node is a validator.
                node.config.development.faults = faults;
            }
            Command::ResetMaxima | Command::Evict(_) => {}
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
