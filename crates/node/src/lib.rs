//! One validator process: the protocol state machine, connected to sockets, a disk and a clock.
//!
//! | Thread | Work |
//! |---|---|
//! | main | the network and the protocol, so that a vote crosses no thread on its way |
//! | `log` | appends and syncs |
//! | `history` | reads stored blocks for peers, and scrubs them |
//! | `combine` | checks and merges threshold shares |
//! | `http` | the client API |
//! | `allocator` | returns freed memory to the kernel |

#[cfg(target_env = "gnu")]
mod allocator;
mod clock;
mod contention;
mod driver;
mod history;
mod log_writer;
mod priority;
mod worker;

use std::{net::TcpListener, path::Path, sync::Arc, thread};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use tiercert_api::Ledger;
use tiercert_config::{ValidatorSetup, load_validator};
use tiercert_network::{Network, NetworkConfig};
use tiercert_protocol::{Input, Message, Setup, Validator};
use tiercert_types::ValidatorIndex;
use tokio::{
    runtime::{Builder, Runtime},
    sync::{mpsc, oneshot},
};

use crate::{clock::Clock, driver::Driver, log_writer::LogWriter};

const COMMAND_QUEUE_LENGTH: usize = 1024;
const COMPLETION_QUEUE_LENGTH: usize = 16;

fn build_runtime() -> Result<Runtime> {
    Builder::new_current_thread().enable_all().build().context("cannot create a runtime")
}

fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> Result<thread::JoinHandle<T>> {
    thread::Builder::new()
        .name(name.into())
        .spawn(body)
        .with_context(|| format!("cannot start the {name} thread"))
}

/// Runs the validator of the configuration at `config_path` until SIGINT, SIGTERM or a storage failure.
pub fn run(config_path: &Path) -> Result<()> {
    #[cfg(target_env = "gnu")]
    allocator::configure_allocator()?;
    let ValidatorSetup { config, genesis, scheme, transport_seed } = load_validator(config_path)?;
    let (index, scheme) = (config.index, Arc::new(scheme));
    let (writer, reader, durable_state) =
        tiercert_storage::open(&config.data_dir, genesis.chain_id, ValidatorIndex(index))?;
    if durable_state.is_lost {
        tracing::warn!(
            "the vote log is missing or damaged: this validator votes once t running peers have answered"
        );
    }
    let transaction_index = Arc::new(RwLock::new(history::rebuild_transaction_index(&genesis, &reader)?));
    let saved = durable_state.saved.clone();
    let ledger =
        Ledger::new(genesis.clone(), ValidatorIndex(index), reader.clone(), transaction_index.clone(), saved);
    let api_listener = TcpListener::bind(config.api.address)
        .with_context(|| format!("cannot listen for clients on {}", config.api.address))?;

    let runtime = build_runtime()?;
    let _guard = runtime.enter();
    let network = Network::start(NetworkConfig {
        genesis: genesis.clone(),
        index: ValidatorIndex(index),
        transport_seed,
        listen_address: config.listen_address,
        max_message_bytes: tiercert_types::MAX_BLOCK_BYTES + (256 << 10),
        usual_message_bytes: Message::get_max_size(&genesis),
        shaping: config.development.shaping,
    })?;
    tracing::info!(index, height = reader.get_tip_height().0, api = %config.api.address, "validator started");

    let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
    let (api_stop, api_stopped) = oneshot::channel::<()>();
    let api =
        tiercert_api::serve(api_listener, ledger.clone(), command_sender, config.api.limits, api_stopped);
    let api_runtime = build_runtime()?;
    let api_thread = spawn_thread("http", move || api_runtime.block_on(api))?;

    let (clock, priority) = (Clock::new(), priority::Priority::new(&genesis, ValidatorIndex(index)));
    let setup = Setup {
        genesis: genesis.clone(),
        index: ValidatorIndex(index),
        scheme: scheme.clone(),
        durable_state,
        transaction_index,
        seed: rand::random(),
    };
    let mut validator = Validator::new(setup, clock.read());
    validator.handle(Input::DamagedHeights(reader.get_damaged_heights()), clock.read());
    let (completion_sender, completions) = mpsc::channel(COMPLETION_QUEUE_LENGTH);
    let mut driver = Driver {
        validator,
        network,
        ledger,
        clock,
        priority: priority.clone(),
        contention: contention::Contention::new(),
        log: LogWriter::start(writer)?,
        worker: worker::Worker::start(genesis, scheme, priority, completion_sender.clone())?,
        history: history::History::start(reader, completion_sender)?,
    };
    driver.set_faults(config.development.faults);

    let result = runtime.block_on(driver.run(commands, completions));
    drop(api_stop);
    let log_result = driver.log.close();
    api_thread.join().expect("a panic aborts the process").context("the HTTP server failed")?;
    log_result.and(result)
}
