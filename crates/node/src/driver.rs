//! The event loop that feeds the protocol and executes its outputs.

use anyhow::{Context, Result, bail};

use tiercert_api::{Command, Ledger};
use tiercert_faults::FaultInjector;
use tiercert_network::{Event, Network, Priority};
use tiercert_protocol::{Input, Output, Validator};
use tiercert_types::{
    ValidatorIndex,
    development::{Diagnostics, Faults},
};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc,
};

use crate::{clock::Clock, completion::Completion, history::History, log_writer::LogWriter, worker::Worker};

/// The most network events, and the most commands, that are handled before the protocol advances.
const MAX_BATCH_LENGTH: usize = 64;

pub struct Driver {
    pub index: ValidatorIndex,
    pub validator: Validator,
    pub network: Network,
    pub ledger: std::sync::Arc<Ledger>,
    pub clock: Clock,
    /// Present only on a development network.
    pub faults: Option<FaultInjector>,
    pub log: LogWriter,
    pub worker: Worker,
    pub history: History,
}

impl Driver {
    pub async fn run(
        &mut self,
        mut commands: mpsc::Receiver<Command>,
        mut completions: mpsc::Receiver<Completion>,
    ) -> Result<()> {
        let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
        let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
        let timer = tokio::time::sleep(std::time::Duration::ZERO);
        tokio::pin!(timer);
        loop {
            self.advance();
            let wake_instant = self.clock.get_wake_instant(self.validator.get_deadline_us()).into();
            timer.as_mut().reset(wake_instant);
            tokio::select! {
                sync_id = self.log.wait_for_sync() => match sync_id {
                    Some(sync_id) => self.handle_input(Input::Synced(sync_id)),
                    None => bail!("the log thread stopped"),
                },
                Some(completion) = completions.recv() => match completion {
                    Completion::Input(input) => self.handle_input(input),
                    Completion::FinalBlock { recipient, bytes } => self.network.send(recipient, bytes, Priority::Stored),
                },
                event = self.network.next_event() => {
                    self.handle_event(event);
                    for _ in 1..MAX_BATCH_LENGTH {
                        let Some(event) = self.network.try_next_event() else { break };
                        self.handle_event(event);
                    }
                }
                command = commands.recv() => {
                    self.handle_command(command.context("the HTTP server stopped")?);
                    for _ in 1..MAX_BATCH_LENGTH {
                        let Ok(command) = commands.try_recv() else { break };
                        self.handle_command(command);
                    }
                }
                () = &mut timer => {}
                _ = interrupt.recv() => return Ok(()),
                _ = terminate.recv() => return Ok(()),
            }
        }
    }

    fn advance(&mut self) {
        while self.validator.advance(self.clock.read()) {
            self.execute_outputs();
        }
        self.log.flush();
        let ready_until = self.clock.get_instant(self.validator.get_ready_until_us());
        self.ledger.set_health(self.validator.get_health(), ready_until);
    }

    fn handle_input(&mut self, input: Input) {
        self.validator.handle(input, self.clock.read());
        self.execute_outputs();
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Message { from: sender, bytes } => {
                if let Some(injector) = &mut self.faults {
                    injector.observe_message(&bytes);
                }
                self.handle_input(Input::Message { sender, bytes })
            }
            Event::Unreachable(peer) => self.handle_input(Input::Reachability { peer, is_reachable: false }),
            Event::Reachable(peer) => self.handle_input(Input::Reachability { peer, is_reachable: true }),
        }
    }

    /// A reply fails only when the client has gone, which needs no handling.
    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Submit { id, transaction, client, reply } => {
                let _ = reply.send(self.validator.submit(id, transaction, client));
            }
            Command::SetFaults(faults) => self.set_faults(faults),
            Command::ResetMaxima => self.handle_input(Input::ResetMaxima),
            Command::GetDiagnostics { reply } => drop(reply.send(self.get_diagnostics())),
        }
    }

    pub fn set_faults(&mut self, faults: Faults) {
        self.clock.offset_us = faults.clock_offset_us;
        self.ledger.set_clock_offset_us(faults.clock_offset_us);
        self.network.set_faults(&faults);
        if let Some(injector) = &mut self.faults {
            injector.set_faults(faults);
        }
    }

    fn get_diagnostics(&self) -> Diagnostics {
        let (mut diagnostics, network) = (self.validator.get_diagnostics(), self.network.get_statistics());
        let statistics = &mut diagnostics.statistics;
        statistics.connections = network.connections;
        statistics.bytes_sent = network.bytes_sent;
        statistics.cross_region_bytes_sent = network.cross_region_bytes_sent;
        statistics.foreign_chain_handshakes = network.foreign_chain_handshakes;
        statistics.other_version_handshakes = network.other_version_handshakes;
        statistics.duplicate_key_validators =
            network.duplicate_key_validators.iter().map(|index| index.0).collect();
        statistics.bad_shares_sent = self.faults.as_ref().map_or(0, FaultInjector::get_bad_share_count);
        statistics.combine_cpu_us = self.worker.get_combine_cpu_us();
        self.log.fill_statistics(statistics);
        diagnostics
    }

    fn take_output(&mut self) -> Option<Output> {
        match &mut self.faults {
            Some(injector) => injector.take_output(&mut self.validator),
            None => self.validator.take_output(),
        }
    }

    fn execute_outputs(&mut self) {
        while let Some(output) = self.take_output() {
            match output {
                Output::Send { recipients, bytes, is_bulk } => {
                    let priority = if is_bulk { Priority::Bulk } else { Priority::Control };
                    recipients
                        .into_iter()
                        .for_each(|recipient| self.network.enqueue(recipient, bytes.clone(), priority));
                }
                Output::Loopback(bytes) => {
                    self.validator.handle(Input::Message { sender: self.index, bytes }, self.clock.read())
                }
                Output::Append(record) => self.log.append(record),
                Output::Sync(sync_id) => self.log.request_sync(sync_id),
                Output::Job(job) => self.worker.submit(job),
                Output::SendFinalBlocks { recipient, from_height, block_count } => {
                    self.history.request_blocks(recipient, from_height, block_count);
                }
                Output::Peers(peers) => self.network.set_persistent_peers(&peers),
                Output::Preliminary { block, aggregate } => self.ledger.publish_preliminary(block, aggregate),
                Output::Full { height, certificate } => self.ledger.publish_full(height, certificate),
                Output::Saved(certificate) => self.ledger.publish_saved(certificate),
            }
        }
        self.network.flush();
    }
}
