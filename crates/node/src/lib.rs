//! The process of a validator or a follower: its state machine, connected to sockets, a disk and a clock.
//!
//! | Thread | Work |
//! |---|---|
//! | main | the network and the protocol, so that a vote crosses no thread on its way. On a follower, the upstreams |
//! | `log` | appends and syncs |
//! | `history` | reads stored blocks for peers |
//! | `scrub` | looks for damage |
//! | `pruning` | decides which blocks the scrub deletes, if the configuration lists `archives` |
//! | `watchdog` | reports a hung disk, and bounds the time of the exit |
//! | `combine` | checks and merges threshold shares |
//! | `ceremony` | evaluates changes of the validator set, and takes part in them |
//! | `keys` | decodes the keys of the next epoch, once, or waits for a missing share |
//! | `http` | the client API, the operator's [`control`] socket and the gateway |
//! | `application`, `results` | execute blocks in the application, and store its results |
//! | `results-repair` | fetches lost results from other nodes |
//! | `allocator` | returns freed memory to the kernel |

#[cfg(target_env = "gnu")]
mod allocator;
mod application;
mod batch_queue;
mod ceremony;
mod clock;
mod completion;
pub mod control;
mod drain;
mod driver;
mod epochs;
mod follower;
mod force;
mod gateway;
mod genesis_keys;
mod history;
mod log_writer;
mod next_peers;
mod node;
mod nonce_requests;
mod notifier;
mod other_peers;
mod peer_addresses;
mod peer_epochs;
mod peer_service;
mod peers;
mod pruning;
mod record_stream;
mod results_repair;
mod roles;
mod scrub;
mod state_sync;
mod store;
mod submissions;
mod threads;
mod ticker;
mod upstreams;
mod watchdog;
mod worker;

use std::{net::TcpListener, path::Path};

use anyhow::{Context, Result};
use tiercert_config::{NodeConfig, NodeKeys, NodeSetup, load_node};
use tiercert_crypto::ShareSecret;
pub use tiercert_protocol::get_survey_period_us;
use tiercert_types::EpochInfo;

use crate::{
    ceremony::CeremonyFiles,
    epochs::StoredEpochs,
    follower::run_follower,
    genesis_keys::check_genesis_keys,
    node::Node,
    peer_service::{PeerService, start_network},
    results_repair::start_results_repair,
    roles::run_roles,
    store::open_store,
    upstreams::Upstreams,
    watchdog::Watchdog,
};
pub use crate::{
    peer_epochs::fetch_peer_epoch,
    state_sync::{SyncSummary, sync_state},
};

/// Runs the node of the configuration at `config_path` until SIGINT, SIGTERM or a storage failure.
pub fn run(config_path: &Path) -> Result<()> {
    #[cfg(target_env = "gnu")]
    allocator::configure_allocator()?;
    let (watchdog, stop_signals) = Watchdog::start()?;
    let NodeSetup { config, genesis, keys, genesis_key_error } = load_node(config_path)?;
    let upstreams = Upstreams::new(&config, None)?.list_urls();
    let (identity, secrets) = keys.map(|keys| ((keys.vote_key, keys.transport_secret), keys.secrets)).unzip();
    let vote_key = identity.as_ref().map(|(vote_key, _)| *vote_key);
    let mut store = open_store(&config, &genesis, vote_key)?;
    check_genesis_keys(&config, &store.durable_state, genesis_key_error)?;
    let api_listener = TcpListener::bind(config.api.address)
        .with_context(|| format!("cannot listen for clients on {}", config.api.address))?;
    let network =
        identity.as_ref().map(|(_, secret)| start_network(&config, &genesis, secret)).transpose()?;
    store.writer.check_floor_file()?;
    let keys = (vote_key, secrets.flatten());
    let (mut node, mut channels) = Node::start(config, genesis, keys, store, api_listener, stop_signals)?;
    watchdog.watch_disk(node.log.get_activity());
    node.set_clock_offset_us(node.config.development.faults.clock_offset_us);
    let (height, api) = (node.reader.get_tip_height().0, node.config.api.address);
    let result = match identity.zip(network) {
        Some(((vote_key, transport_secret), network)) => {
            let (genesis, reader, ceremony) =
                (node.genesis.clone(), node.reader.clone(), node.ceremony.clone());
            let epochs = StoredEpochs {
                genesis,
                reader,
                vote_key,
                transport_secret,
                ceremony,
                prepared_scheme: None.into(),
            };
            let index = epochs.find_own_index(&node.ledger.get_epoch_info());
            node.ledger.set_validator_index(index);
            match index {
                Some(index) => tracing::info!(%index, height, %api, "validator started"),
                None => tracing::info!(height, %api, ?upstreams, "follower started"),
            }
            PeerService::start(&node, network, epochs).and_then(|mut service| {
                start_results_repair(&node, Some(service.gateway.clone()))?;
                run_roles(&mut node, &mut channels, &mut service)
            })
        }
        None => {
            tracing::info!(height, %api, ?upstreams, "follower started");
            start_results_repair(&node, None)
                .and_then(|()| run_follower(&mut node, &mut channels, None).map(drop))
        }
    };
    drop(channels);
    node.stop(result, watchdog)
}

/// Returns the share that the node of `config` has stored for the epoch `info`.
pub fn read_share(config: &NodeConfig, info: &EpochInfo) -> Result<Option<ShareSecret>> {
    let (vote_key, secrets) = NodeKeys::read(config)?.map(|keys| (keys.vote_key, keys.secrets)).unzip();
    Ok(CeremonyFiles { config: config.clone(), vote_key, secrets: secrets.flatten().into() }.read_share(info))
}

/// Returns the checkpoint of the ceremony in `epoch` that the node of `config` has stored.
pub fn read_checkpoint(
    config: &NodeConfig,
    epoch: tiercert_types::Epoch,
) -> Result<Option<tiercert_dkg::Checkpoint>> {
    CeremonyFiles { config: config.clone(), vote_key: None, secrets: None.into() }.read_checkpoint(epoch)
}
