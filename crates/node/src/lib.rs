//! One validator process: the protocol state machine, connected to sockets, a disk and a clock.
//!
//! | Thread | Work |
//! |---|---|
//! | main | the network and the protocol, so that a vote crosses no thread on its way |
//! | `log` | appends and syncs |
//! | `history` | reads stored blocks for peers |
//! | `scrub` | looks for damage |
//! | `watchdog` | reports a hung disk, and bounds the time of the exit |
//! | `combine` | checks and merges threshold shares |
//! | `http` | the client API and the operator's [`control`] socket |
//! | `allocator` | returns freed memory to the kernel |

#[cfg(target_env = "gnu")]
mod allocator;
mod clock;
mod completion;
pub mod control;
mod drain;
mod driver;
mod history;
mod log_writer;
mod notifier;
mod peers;
mod scrub;
mod threads;
mod ticker;
mod watchdog;
mod worker;

use std::{net::TcpListener, path::Path, sync::Arc};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use tiercert_api::Ledger;
use tiercert_config::{ValidatorSetup, load_validator};
use tiercert_faults::FaultInjector;
use tiercert_network::{EpochSettings, Network, NetworkConfig, PeerInfo, SUPPORTED_PROTOCOL_VERSIONS};
use tiercert_protocol::{Message, NodeIdentity, Setup, Validator};
use tiercert_types::{EpochInfo, ValidatorIndex};
use tokio::{
    runtime::Builder,
    sync::{mpsc, oneshot},
};

use crate::{
    clock::Clock,
    control::ControlServer,
    drain::DrainRequests,
    driver::{Channels, Driver},
    log_writer::LogWriter,
    notifier::Notifier,
    peers::PeerDirectory,
    scrub::DamageMonitor,
    threads::spawn_thread,
    watchdog::Watchdog,
};

/// With the value 1, all peer traffic goes over TCP: for networks that block UDP, and for comparisons.
const DISABLE_DATAGRAMS_VARIABLE: &str = "TIERCERT_DISABLE_DATAGRAMS";
const COMMAND_QUEUE_LENGTH: usize = 1024;
const COMPLETION_QUEUE_LENGTH: usize = 16;

/// Runs the validator of the configuration at `config_path` until SIGINT, SIGTERM or a storage failure.
pub fn run(config_path: &Path) -> Result<()> {
    #[cfg(target_env = "gnu")]
    allocator::configure_allocator()?;
    let (watchdog, stop_signals) = Watchdog::start()?;
    let ValidatorSetup { config, genesis, scheme, transport_seed } = load_validator(config_path)?;
    let (index, scheme) = (ValidatorIndex(config.index), Arc::new(scheme));
    let (mut writer, reader, mut durable_state) =
        tiercert_storage::open(&config.data_dir, genesis.chain_id, index)?;
    if writer.attach_floor_file(config.get_floor_path())? {
        durable_state.is_copy = true;
        tracing::warn!(
            "{} shows that this validator has since used a later vote log: it votes once t running peers have answered",
            config.get_floor_path().display()
        );
    } else if durable_state.is_lost {
        tracing::warn!(
            "the vote log is missing or damaged: this validator votes once t running peers have answered"
        );
    } else if durable_state.is_copy || writer.is_restored() {
        durable_state.is_copy = true;
        tracing::warn!("the vote log is a copy: this validator votes once t running peers have answered");
    }
    let (transaction_index, unindexed_heights) = history::rebuild_transaction_index(&genesis, &reader)?;
    let transaction_index = Arc::new(RwLock::new(transaction_index));
    let saved = durable_state.saved.clone();
    let ledger = Ledger::new(genesis.clone(), index, reader.clone(), transaction_index.clone(), saved);
    let api_listener = TcpListener::bind(config.api.address)
        .with_context(|| format!("cannot listen for clients on {}", config.api.address))?;

    let epoch = EpochInfo::from(&*genesis);
    let mut network = Network::start(NetworkConfig {
        chain_id: genesis.chain_id,
        transport_seed,
        listen_address: config.listen_address,
        protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.into(),
        max_message_bytes: Message::MAX_SIZE,
        settings: EpochSettings::new(&epoch, Message::get_max_size(epoch.parameters.max_block_bytes)),
        shaping: config.development.shaping,
        use_datagrams: std::env::var_os(DISABLE_DATAGRAMS_VARIABLE).is_none_or(|value| value != "1"),
    })?;
    network.set_peers(&PeerInfo::list_members(&epoch));
    writer.check_floor_file()?;
    // No backup from before the next vote can pass for the new file. A lost or copied log needs none: its backup is never
    // resumed, and a later segment would outdate a repeated copy of the original.
    if !durable_state.is_lost && !durable_state.is_copy {
        writer.request_segment();
    }
    let (completion_sender, completions) = mpsc::channel(COMPLETION_QUEUE_LENGTH);
    let progress_file = scrub::start_scrub(reader.clone(), index, completion_sender.clone())?;
    let notifier = Notifier::new(network.get_waker());
    let log = LogWriter::start(writer, notifier.clone().into())?;
    watchdog.watch_disk(log.get_activity());
    tracing::info!(%index, height = reader.get_tip_height().0, api = %config.api.address, "validator started");

    let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
    let (api_stop, api_stopped) = oneshot::channel::<()>();
    let api =
        tiercert_api::serve(api_listener, ledger.clone(), command_sender, config.api.limits, api_stopped);
    let api_runtime =
        Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let (control_sender, control_commands) = mpsc::channel(1);
    api_runtime.spawn(ControlServer::bind(&config.data_dir)?.serve_requests(control_sender));
    let api_thread = spawn_thread("http", move || api_runtime.block_on(api))?;

    let clock = Clock::new();
    let setup = Setup {
        chain: (&*genesis).into(),
        validators: (&*genesis).into(),
        node: NodeIdentity { index, scheme: scheme.clone() },
        durable_state,
        transaction_index,
        unindexed_heights,
        seed: rand::random(),
    };
    let validator = Validator::new(setup, clock.read());
    let mut driver = Driver {
        index,
        validator,
        network,
        peers: PeerDirectory::new(&epoch),
        ledger,
        clock,
        faults: genesis
            .development
            .then(|| FaultInjector::new(genesis.clone(), index, scheme.clone(), rand::random())),
        log,
        drain_requests: DrainRequests::default(),
        worker: worker::Worker::start(scheme, completion_sender.clone())?,
        damage: DamageMonitor::new(reader.clone(), progress_file),
        history: history::History::start(reader, completion_sender)?,
    };
    driver.set_faults(config.development.faults);

    let result = driver.run(Channels { commands, control_commands, completions, stop_signals }, notifier);
    drop((api_stop, watchdog));
    // After a storage error, the directory may be another one.
    if result.is_ok() {
        driver.damage.store_before_exit();
    }
    let log_result = driver.log.close();
    api_thread.join().expect("a panic aborts the process").context("the HTTP server failed")?;
    log_result.and(result)
}
