//! The process of a validator or a follower: its state machine, connected to sockets, a disk and a clock.
//!
//! | Thread | Work |
//! |---|---|
//! | main | the network and the protocol, so that a vote crosses no thread on its way. On a follower, the upstreams |
//! | `log` | appends and syncs |
//! | `history` | reads stored blocks for peers |
//! | `scrub` | looks for damage |
//! | `watchdog` | reports a hung disk, and bounds the time of the exit |
//! | `combine` | checks and merges threshold shares |
//! | `ceremony` | evaluates changes of the validator set, and takes part in them |
//! | `http` | the client API and the operator's [`control`] socket |
//! | `application`, `results` | execute blocks in the application, and store its results |
//! | `allocator` | returns freed memory to the kernel |

#[cfg(target_env = "gnu")]
mod allocator;
mod application;
mod ceremony;
mod clock;
mod completion;
pub mod control;
mod drain;
mod driver;
mod epochs;
mod follower;
mod force;
mod history;
mod log_writer;
mod node;
mod nonce_requests;
mod notifier;
mod peers;
mod scrub;
mod threads;
mod ticker;
mod watchdog;
mod worker;

use std::{net::TcpListener, path::Path, sync::Arc};

use anyhow::{Context, Result};
use tiercert_client::{Endpoints, Options};
use tiercert_config::{FollowerSetup, NodeConfig, NodeSetup, ValidatorSetup, load_node, read_keys};
use tiercert_network::{EpochSettings, Network, NetworkConfig, SUPPORTED_PROTOCOL_VERSIONS};
use tiercert_protocol::{Envelope, Message, Setup, Start, Supervisor};
use tiercert_storage::Owner;
use tiercert_types::{Genesis, PeerId, ValidatorIndex};
use tokio::signal::unix::Signal;

use crate::{
    drain::DrainRequests,
    driver::Driver,
    follower::run_follower,
    node::{Channels, Node, Store},
    peers::PeerDirectory,
    watchdog::Watchdog,
};

/// With the value 1, all peer traffic goes over TCP: for networks that block UDP, and for comparisons.
const DISABLE_DATAGRAMS_VARIABLE: &str = "TIERCERT_DISABLE_DATAGRAMS";

/// Runs the node of the configuration at `config_path` until SIGINT, SIGTERM or a storage failure.
pub fn run(config_path: &Path) -> Result<()> {
    #[cfg(target_env = "gnu")]
    allocator::configure_allocator()?;
    let (watchdog, stop_signals) = Watchdog::start()?;
    match load_node(config_path)? {
        NodeSetup::Validator(setup) => start_as_validator(*setup, watchdog, stop_signals),
        NodeSetup::Follower(setup) => start_as_follower(*setup, watchdog, stop_signals),
    }
}

fn bind_api(config: &NodeConfig) -> Result<TcpListener> {
    TcpListener::bind(config.api.address)
        .with_context(|| format!("cannot listen for clients on {}", config.api.address))
}

fn start_as_follower(setup: FollowerSetup, watchdog: Watchdog, stop_signals: [Signal; 2]) -> Result<()> {
    let FollowerSetup { config, genesis, keys } = setup;
    let upstreams = Endpoints::new(&config.upstreams, Options::default()).context("upstreams is invalid")?;
    let vote_key = keys.as_ref().map(|keys| keys.vote_secret.get_public_key());
    let owner = vote_key.map_or(Owner::Follower, |vote_key| Owner::from_vote_key(&genesis, &vote_key));
    let (mut writer, reader, mut durable_state) =
        tiercert_storage::open(&config.data_dir, genesis.chain_id, owner)?;
    if keys.is_some() {
        durable_state.is_copy |= writer.attach_floor_file(config.get_floor_path())? || writer.is_restored();
    }
    let (mut store, api_listener) = (Store { writer, reader, durable_state }, bind_api(&config)?);
    let own_id = keys.map(|keys| PeerId(keys.transport_secret.get_public_key()));
    if history::find_latest_epoch_start(&store.reader)?
        .zip(own_id)
        .is_some_and(|(start, id)| start.info.find_index(id).is_some())
    {
        prepare_for_votes(&mut store)?;
    }
    let (mut node, mut channels) = Node::start(config, genesis, store, api_listener, stop_signals)?;
    watchdog.watch_disk(node.log.get_activity());
    let urls = Vec::from_iter((0..upstreams.get_count()).map(|index| upstreams.get_url(index)));
    tracing::info!(height = node.reader.get_tip_height().0, api = %node.config.api.address, upstreams = ?urls, "follower started");
    node.set_clock_offset_us(node.config.development.faults.clock_offset_us);
    let result = run_roles(&mut node, &mut channels, &upstreams, own_id);
    drop(channels);
    node.stop(result, watchdog)
}

fn open_vote_log(config: &NodeConfig, genesis: &Genesis, index: ValidatorIndex) -> Result<Store> {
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
    Ok(Store { writer, reader, durable_state })
}

fn start_as_validator(setup: ValidatorSetup, watchdog: Watchdog, stop_signals: [Signal; 2]) -> Result<()> {
    let ValidatorSetup { config, genesis, index, transport_seed, .. } = setup;
    let (mut store, api_listener) = (open_vote_log(&config, &genesis, index)?, bind_api(&config)?);
    let network = start_network(&config, &genesis, transport_seed)?;
    prepare_for_votes(&mut store)?;
    let (mut node, mut channels) = Node::start(config, genesis, store, api_listener, stop_signals)?;
    watchdog.watch_disk(node.log.get_activity());
    tracing::info!(%index, height = node.reader.get_tip_height().0, api = %node.config.api.address, "validator started");
    let result = run_validator(&mut node, &mut channels, Some(network), Start::Restart);
    drop(channels);
    node.stop(result, watchdog)
}

fn prepare_for_votes(store: &mut Store) -> Result<()> {
    store.writer.check_floor_file()?;
    // No backup from before the next vote can pass for the new file. A lost or copied log needs none: its backup is never
    // resumed, and a later segment would outdate a repeated copy of the original.
    if !store.durable_state.is_lost && !store.durable_state.is_copy {
        store.writer.request_segment();
    }
    Ok(())
}

/// The driver sets the peers and the settings of its epoch.
fn start_network(config: &NodeConfig, genesis: &Genesis, transport_seed: [u8; 32]) -> Result<Network> {
    Ok(Network::start(NetworkConfig {
        chain_id: genesis.chain_id,
        transport_seed,
        listen_address: config.listen_address.context("a validator needs listen_address")?,
        protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.into(),
        max_message_bytes: Envelope::HEADER_BYTES + Message::MAX_SIZE,
        settings: EpochSettings::new(
            &genesis.into(),
            Message::get_max_size(genesis.parameters.max_block_bytes),
        ),
        shaping: config.development.shaping.clone(),
        use_datagrams: std::env::var_os(DISABLE_DATAGRAMS_VARIABLE).is_none_or(|value| value != "1"),
    })?)
}

/// Follows the chain until an epoch lists `own_id`, and then runs as a validator.
fn run_roles(
    node: &mut Node,
    channels: &mut Channels,
    upstreams: &Endpoints,
    own_id: Option<PeerId>,
) -> Result<()> {
    let mut start = Start::Restart;
    if own_id.and_then(|id| node.ledger.get_epoch_info().find_index(id)).is_none() {
        let Some(follower) = run_follower(node, channels, upstreams, own_id)? else { return Ok(()) };
        if follower.get_first_covered_epoch().is_some_and(|epoch| epoch < follower.get_epoch_info().epoch) {
            start = Start::FirstProcess;
        }
    }
    run_validator(node, channels, None, start)
}

fn run_validator(
    node: &mut Node,
    channels: &mut Channels,
    network: Option<Network>,
    start: Start,
) -> Result<()> {
    let (genesis, faults) = (node.genesis.clone(), node.config.development.faults.clone());
    let keys = read_keys(&node.config)?.context("a validator needs vote_key and transport_key")?;
    let network = network
        .map_or_else(|| start_network(&node.config, &genesis, *keys.transport_secret.as_bytes()), Ok)?;
    let (reader, ceremony) = (node.reader.clone(), node.ceremony.clone());
    let epochs = Arc::new(epochs::StoredEpochs { genesis: genesis.clone(), reader, keys, ceremony });
    let setup = Setup {
        chain: (&*genesis).into(),
        info: node.ledger.get_epoch_info(),
        epochs: epochs.clone(),
        start,
        durable_state: node.log.get_state().clone(),
        transaction_index: node.transaction_index.clone(),
        unindexed_heights: node.unindexed_heights.clone(),
        seed: rand::random(),
    };
    let mut driver = Driver {
        supervisor: Supervisor::new(setup, node.clock.read()),
        epochs,
        sync_offset: node.log.get_last_sync_id(),
        network,
        peers: PeerDirectory::new(&node.ledger.get_epoch_info()),
        faults: None,
        fault_settings: faults,
        drain_requests: DrainRequests::default(),
        force_requests: Default::default(),
        worker: worker::Worker::start(node.completion_sender.clone())?,
        history: history::History::start(node.reader.clone(), node.completion_sender.clone())?,
        node,
    };
    driver.apply_epoch();
    driver.run(channels)
}
