//! Asks a node's peers and upstreams for their epoch. No file of the node shows a change that it has missed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use tiercert_client::{Endpoints, Options};
use tiercert_config::{MovedAddresses, NodeConfig, NodeKeys};
use tiercert_network::{Network, PeerInfo};
use tiercert_types::{Epoch, EpochInfo, Genesis};

use crate::{
    control::{Reply, Request, send_request},
    peer_service::start_network,
};

/// For each of the running node, the peers and the upstreams.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// With f validators down, a sample of this size has only those with a probability of 3^-32.
const MAX_PEER_COUNT: usize = 32;

/// Returns the latest epoch that a peer or an upstream claims, or `None` if none answers. `stored` is the node's latest.
pub fn fetch_peer_epoch(config: &NodeConfig, genesis: &Genesis, stored: &EpochInfo) -> Result<Option<Epoch>> {
    let peer_epoch = match send_request(&config.data_dir, &Request::PeerEpoch, ANSWER_TIMEOUT) {
        Ok(Ok(Reply::PeerEpoch(epoch))) => epoch,
        // Peers would report a second process with the transport key of the running node.
        _ if tiercert_storage::is_directory_locked(&config.data_dir) => None,
        _ => dial_peers(config, genesis, stored)?,
    };
    Ok(peer_epoch.max(fetch_upstream_epoch(config)?))
}

/// Each connection begins with the epochs of both ends.
fn dial_peers(config: &NodeConfig, genesis: &Genesis, stored: &EpochInfo) -> Result<Option<Epoch>> {
    // The keys may not be restored yet.
    let Ok(Some(NodeKeys { transport_secret, .. })) = NodeKeys::read(config) else { return Ok(None) };
    let mut moved = MovedAddresses::read(config)?;
    moved.enter_epoch(stored);
    let members = PeerInfo::list_members(stored).into_iter().zip(&stored.members);
    let mut peers = Vec::from_iter(members.map(|(peer, member)| {
        let address = moved.get_address(member).to_owned();
        PeerInfo {
            fallback_address: (address != peer.address).then(|| peer.address.clone()),
            address,
            ..peer
        }
    }));
    peers.retain(|peer| peer.id.0 != transport_secret.get_public_key());
    let (peers, _) = peers.partial_shuffle(&mut rand::rng(), MAX_PEER_COUNT);
    // The configured listener may be of the host from which the validator moves.
    let listen_address = config.listen_address.map(|address| match address.is_ipv4() {
        true => (std::net::Ipv4Addr::UNSPECIFIED, 0).into(),
        false => (std::net::Ipv6Addr::UNSPECIFIED, 0).into(),
    });
    let mut network =
        start_network(&NodeConfig { listen_address, ..config.clone() }, genesis, &transport_secret)?;
    network.set_peers(peers);
    network.set_persistent_peers(&Vec::from_iter(peers.iter().map(|peer| peer.id)));
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    while Instant::now() < deadline && !has_answers(&network, peers, stored.epoch) {
        network.wait_for_work(Instant::now() + POLL_INTERVAL);
        network.try_next_event();
    }
    Ok(network.list_peer_epochs().into_values().max())
}

/// Whether a peer has shown an epoch after `stored_epoch`, or each of `peers` has answered or failed.
fn has_answers(network: &Network, peers: &[PeerInfo], stored_epoch: Epoch) -> bool {
    let (epochs, unreachable_peers) = (network.list_peer_epochs(), network.list_unreachable_peers());
    epochs.values().any(|&epoch| epoch > stored_epoch)
        || peers.iter().all(|peer| epochs.contains_key(&peer.id) || unreachable_peers.contains(&peer.id))
}

fn fetch_upstream_epoch(config: &NodeConfig) -> Result<Option<Epoch>> {
    if config.upstreams.is_empty() {
        return Ok(None);
    }
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .context("cannot create a runtime")?;
    let endpoints = Endpoints::new(&config.upstreams, Options::default()).context("upstreams is invalid")?;
    let fetch_epoch = async |index| {
        let status =
            tokio::time::timeout(ANSWER_TIMEOUT, endpoints.get_endpoint_status(index)).await.ok()?.ok()?;
        (status.chain_id == Some(config.chain_id)).then_some(Epoch(status.epoch))
    };
    let epochs = runtime.block_on(futures::future::join_all((0..endpoints.get_count()).map(fetch_epoch)));
    Ok(epochs.into_iter().flatten().max())
}
