//! The parts of a process that both roles use, and that outlast a change of the role.

use std::{
    io,
    net::{SocketAddr, TcpListener},
    sync::Arc,
    thread::JoinHandle,
};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use tiercert_api::{ApplicationHost, Command, Descriptors, Ledger};
use tiercert_config::{CeremonyKeys, NodeConfig};
use tiercert_protocol::ProcessState;
use tiercert_storage::Reader;
use tiercert_types::{Genesis, Health, Height, PublicKey, TransactionIndex, ValidatorIndex};
use tokio::{
    runtime::Handle,
    signal::unix::Signal,
    sync::{mpsc, oneshot},
};

use crate::{
    application::start_application,
    ceremony::{CeremonyFiles, CeremonyThread, Resources},
    clock::Clock,
    completion::Completion,
    control::{ControlCommand, ControlServer},
    drain::DrainRequests,
    history::{find_latest_epoch_start, rebuild_transaction_index},
    log_writer::LogWriter,
    nonce_requests::NonceRequests,
    notifier::Notifier,
    pruning::{archives::connect_archives, start_pruning, warn_while_past_retention},
    scrub::{DamageMonitor, start_scrub},
    store::Store,
    threads::spawn_thread,
    watchdog::Watchdog,
};

const COMMAND_QUEUE_LENGTH: usize = 1024;
const COMPLETION_QUEUE_LENGTH: usize = 16;

/// What the other threads send to the event loop.
pub struct Channels {
    pub commands: mpsc::Receiver<Command>,
    pub control_commands: mpsc::Receiver<ControlCommand>,
    pub completions: mpsc::Receiver<Completion>,
    /// SIGINT and SIGTERM. The runtime of the `watchdog` thread delivers them.
    pub stop_signals: [Signal; 2],
}

pub struct Node {
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub reader: Reader,
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
    /// The heights that `transaction_index` should hold and lacks, because they are damaged.
    pub unindexed_heights: Vec<Height>,
    pub ledger: Arc<Ledger>,
    pub application: Option<Arc<ApplicationHost>>,
    pub log: LogWriter,
    pub damage: DamageMonitor,
    pub ceremony: CeremonyThread,
    pub clock: Clock,
    pub notifier: Arc<Notifier>,
    pub completion_sender: mpsc::Sender<Completion>,
    pub nonce_requests: NonceRequests,
    pub drain_requests: DrainRequests,
    /// A role takes it at its start, and returns it at its end.
    pub process_state: ProcessState,
    pub descriptors: Arc<Descriptors>,
    pub api_address: SocketAddr,
    /// That of the `http` thread.
    pub http_runtime: Handle,
    api_stop: oneshot::Sender<()>,
    api_thread: JoinHandle<io::Result<()>>,
}

impl Node {
    /// Starts the `log`, `scrub` and `http` threads.
    pub fn start(
        config: NodeConfig,
        genesis: Arc<Genesis>,
        (vote_key, secrets): (Option<PublicKey>, Option<CeremonyKeys>),
        store: Store,
        api_listener: TcpListener,
        stop_signals: [Signal; 2],
    ) -> Result<(Self, Channels)> {
        let Store { writer, reader, durable_state } = store;
        let archives = connect_archives(&config)?;
        let (transaction_index, unindexed_heights) = rebuild_transaction_index(&genesis, &reader)?;
        let transaction_index = Arc::new(RwLock::new(transaction_index));
        let (index, saved) = (config.index.map(ValidatorIndex), durable_state.saved.clone());
        let ledger = Ledger::new(genesis.clone(), index, reader.clone(), transaction_index.clone(), saved);
        if let Some(start) = find_latest_epoch_start(&reader)? {
            ledger.publish_epoch(start);
        }
        let (completion_sender, completions) = mpsc::channel(COMPLETION_QUEUE_LENGTH);
        let progress_file = start_scrub(reader.clone(), completion_sender.clone())?;
        let notifier = Arc::new(Notifier::default());
        let log = LogWriter::start(writer, durable_state, notifier.clone().into())?;
        let files =
            Arc::new(CeremonyFiles { config: config.clone(), vote_key, secrets: RwLock::new(secrets) });
        ledger.attach_ceremony_store(files.clone());
        let resources =
            Resources { genesis: genesis.clone(), reader: reader.clone(), ledger: ledger.clone(), files };
        let ceremony = CeremonyThread::start(resources.clone(), notifier.clone().into())?;

        let api_address = api_listener.local_addr().context("cannot read the address of the API")?;
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let application =
            start_application(&config, &genesis, log.get_state().tip.as_ref(), &ledger, &command_sender)?;
        start_pruning(resources.clone(), &ceremony, archives, application.as_ref())?;
        let ((api_stop, api_stopped), api_config) = (oneshot::channel::<()>(), config.api.clone());
        let descriptors =
            Descriptors::new(api_config.limits.max_connections, ledger.get_epoch_info().members.len());
        let api = tiercert_api::serve(
            (api_listener, descriptors.clone()),
            ledger.clone(),
            application.clone(),
            command_sender,
            api_config.limits,
            api_config.trusted_proxies,
            api_stopped,
        );
        let api_runtime = tiercert_api::build_runtime().context("cannot create a runtime")?;
        api_runtime.spawn(warn_while_past_retention(resources));
        let (control_sender, control_commands) = mpsc::channel(1);
        api_runtime.spawn(ControlServer::bind(&config.data_dir)?.serve_requests(control_sender));
        let node = Self {
            descriptors,
            api_address,
            http_runtime: api_runtime.handle().clone(),
            api_thread: spawn_thread("http", move || {
                let result = api_runtime.block_on(api);
                // A name resolution in progress must not delay the exit.
                api_runtime.shutdown_background();
                result
            })?,
            damage: DamageMonitor::new(reader.clone(), progress_file, ledger.clone()),
            ceremony,
            clock: Clock::new(),
            nonce_requests: NonceRequests::default(),
            drain_requests: DrainRequests::default(),
            process_state: ProcessState::default(),
            config,
            genesis,
            reader,
            transaction_index,
            unindexed_heights,
            ledger,
            application,
            log,
            notifier,
            completion_sender,
            api_stop,
        };
        Ok((node, Channels { commands, control_commands, completions, stop_signals }))
    }

    pub fn publish_health(&self, health: &Health, ready_until_us: u64) {
        self.ledger.set_health(health, self.clock.get_instant(ready_until_us));
    }

    pub fn set_clock_offset_us(&mut self, offset_us: i64) {
        self.clock.offset_us = offset_us;
        self.ledger.set_clock_offset_us(offset_us);
    }

    /// Ends the threads. `result` is that of the last role, and is returned unless the log has failed.
    pub fn stop(self, result: Result<()>, watchdog: Watchdog) -> Result<()> {
        drop((self.api_stop, watchdog));
        // After a storage error, the directory may be another one.
        if result.is_ok() {
            self.damage.store_before_exit();
        }
        let log_result = self.log.close();
        self.api_thread.join().expect("a panic aborts the process").context("the HTTP server failed")?;
        log_result.and(result)
    }
}
