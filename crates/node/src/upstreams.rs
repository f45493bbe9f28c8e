//! The nodes that a follower can ask: the URLs of its configuration, and after those the gateways of its peers.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream::BoxStream;
use tiercert_client::{Endpoints, Failure, ForwardError, Options};
use tiercert_config::NodeConfig;
use tiercert_dkg::ChunkBatch;
use tiercert_types::{
    ClientId, Hash, Transaction,
    replication::{NonceReceipt, StreamRequest},
};

use crate::gateway::GatewayClient;

/// The API gives the protocol thread 2 s for a reply, so a working upstream answers within this time.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(3);

/// It serves one runtime, on which its connections depend. Each method takes its index modulo [`Self::get_count`].
#[derive(Clone)]
pub struct Upstreams {
    chain_id: Hash,
    endpoints: Option<Endpoints>,
    gateway: Option<Arc<GatewayClient>>,
}

enum Upstream<'a> {
    Url(&'a Endpoints, usize),
    Peer(&'a GatewayClient, usize),
}

impl Upstreams {
    /// A node without `gateway` has no keys, and so its configuration lists a URL.
    pub fn new(config: &NodeConfig, gateway: Option<Arc<GatewayClient>>) -> Result<Self> {
        let endpoints =
            (!config.upstreams.is_empty()).then(|| Endpoints::new(&config.upstreams, Options::default()));
        Ok(Self {
            chain_id: config.chain_id,
            endpoints: endpoints.transpose().context("upstreams is invalid")?,
            gateway,
        })
    }

    /// It grows with the validator set, and never falls, so that every index stays valid.
    pub fn get_count(&self) -> usize {
        // One index stays for the peers that a stalled node finds later.
        let peer_count = self.gateway.as_ref().map_or(0, |gateway| gateway.get_max_peer_count().max(1));
        (self.get_url_count() + peer_count).max(1)
    }

    /// The URLs are without their passwords.
    pub fn list_urls(&self) -> Vec<String> {
        let list_urls = |list: &Endpoints| {
            Vec::from_iter((0..list.get_count()).map(|index| list.get_url(index).to_string()))
        };
        self.endpoints.as_ref().map(list_urls).unwrap_or_default()
    }

    pub fn get_url_count(&self) -> usize {
        self.endpoints.as_ref().map_or(0, Endpoints::get_count)
    }

    /// Counts the URLs and the guests, which have the first indices.
    pub fn count_non_members(&self) -> usize {
        self.get_url_count() + self.gateway.as_ref().map_or(0, |gateway| gateway.get_guest_count())
    }

    fn select_upstream(&self, index: usize) -> Upstream<'_> {
        let (index, url_count) = (index % self.get_count(), self.get_url_count());
        let has_peers = self.gateway.as_ref().is_some_and(|gateway| gateway.get_peer_count() > 0);
        match &self.endpoints {
            Some(endpoints) if index < url_count || !has_peers => Upstream::Url(endpoints, index % url_count),
            _ => Upstream::Peer(
                self.gateway.as_ref().expect("only a gateway adds to the URLs"),
                index - url_count,
            ),
        }
    }

    pub fn open_stream(&self, index: usize, request: StreamRequest) -> BoxStream<'_, Result<Bytes, Failure>> {
        match self.select_upstream(index) {
            Upstream::Url(endpoints, index) => endpoints.open_replication_stream(index, request),
            Upstream::Peer(gateway, index) => gateway.open_stream(index, request),
        }
    }

    pub fn open_results_page(
        &self,
        index: usize,
        app_heights: &[u64],
    ) -> BoxStream<'_, Result<Bytes, Failure>> {
        match self.select_upstream(index) {
            Upstream::Url(endpoints, index) => endpoints.open_results_page(index, app_heights),
            Upstream::Peer(gateway, index) => gateway.open_results_page(index, app_heights),
        }
    }

    pub async fn post_nonce(
        &self,
        index: usize,
        nonce: Hash,
        timeout: Duration,
    ) -> Result<NonceReceipt, Failure> {
        match self.select_upstream(index) {
            Upstream::Url(endpoints, index) => endpoints.post_nonce(index, nonce, timeout).await,
            Upstream::Peer(gateway, index) => gateway.post_nonce(index, nonce, timeout).await,
        }
    }

    pub async fn post_chunks(
        &self,
        index: usize,
        batch: &ChunkBatch,
        timeout: Duration,
    ) -> Result<(), Failure> {
        let bytes = borsh::to_vec(batch).expect("encoding into a vector cannot fail");
        match self.select_upstream(index) {
            Upstream::Url(endpoints, index) => {
                endpoints.post_chunks(index, &const_hex::encode(bytes), timeout).await
            }
            Upstream::Peer(gateway, index) => gateway.post_chunks(index, bytes, timeout).await,
        }
    }

    /// Submits one batch without waiting for finality. Returns the upstream's answer for each transaction, and the id of
    /// its process, which a peer and release 0.5.0 do not report.
    pub async fn forward_batch(
        &self,
        (index, expected_process_id): (usize, Option<u64>),
        transactions: &[Transaction],
        (client, via): (ClientId, &str),
    ) -> (Result<Vec<Result<(), Failure>>, ForwardError>, Option<u64>) {
        match self.select_upstream(index) {
            Upstream::Url(endpoints, index) => {
                let (target, origin) = ((index, expected_process_id), (client.into(), via));
                let (results, process_id) = endpoints
                    .forward_batch(target, &self.chain_id, transactions, origin, FORWARD_TIMEOUT)
                    .await;
                (
                    results.map(|results| results.into_iter().map(|result| result.map(drop)).collect()),
                    process_id,
                )
            }
            Upstream::Peer(gateway, index) => {
                (gateway.forward_batch(index, transactions, FORWARD_TIMEOUT).await, None)
            }
        }
    }
}
