//! The client's state, and its reads of single certificates.

use std::{sync::Arc, time::Duration};

use tiercert_crypto::Verifier;
use tiercert_types::{Finality, Genesis, GenesisCoverage, Hash, Level, TransactionProof};

use super::{Endpoints, Error, Failure, Options, Served, clock::ChainClock, timing::Timing};
use crate::{CachingVerifier, Height};

/// A verifying client of one chain. Clones are cheap, and share the certificate cache and the connections.
#[derive(Clone)]
pub struct Client {
    genesis: Arc<Genesis>,
    coverage: GenesisCoverage,
    verifier: Arc<CachingVerifier>,
    clock: Arc<ChainClock>,
    pub(super) endpoints: Endpoints,
}

impl Client {
    /// Creates a client that tries `urls` in order. It opens no connection yet.
    ///
    /// Fails unless `genesis` matches its `chain_id`. With a compact one, the first proof of level preliminary or saved in
    /// epoch 0 downloads the complete genesis, which authenticates the vote keys.
    pub fn new(
        genesis: impl Into<Arc<Genesis>>,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
    ) -> Result<Self, Error> {
        let genesis = genesis.into();
        let verifier = Verifier::new(&genesis)?;
        let verifier = Arc::new(CachingVerifier::new(verifier));
        let coverage = genesis.check_chain_id().expect("Verifier::new has checked chain_id");
        let endpoints = Endpoints::from_pools(urls, options, Timing::new(&genesis)?, Arc::default())?
            .with_chain_id(genesis.chain_id);
        Ok(Self { genesis, coverage, verifier, clock: Arc::default(), endpoints })
    }

    /// As [`Endpoints::for_local_node`].
    pub fn for_local_node(
        genesis: impl Into<Arc<Genesis>>,
        address: std::net::SocketAddr,
    ) -> Result<Self, Error> {
        let mut client = Self::new(genesis, [address.to_string()], Options::default())?;
        client.endpoints.pools = Endpoints::for_local_node(address)?.pools;
        client.with_endpoints([address.to_string()])
    }

    /// Returns a client for other `urls` that shares this one's certificate cache and connections.
    pub fn with_endpoints(&self, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        let Endpoints { options, timing, pools, .. } = self.endpoints.clone();
        let endpoints =
            Endpoints::from_pools(urls, options, timing, pools)?.with_chain_id(self.genesis.chain_id);
        Ok(Self { endpoints, ..self.clone() })
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the part of the genesis that has been checked against its `chain_id`.
    pub fn get_genesis_coverage(&self) -> GenesisCoverage {
        self.coverage
    }

    pub fn get_verifier(&self) -> &CachingVerifier {
        &self.verifier
    }

    pub fn get_options(&self) -> &Options {
        &self.endpoints.options
    }

    /// Returns a lifetime for [`create_transaction`](super::create_transaction): 60 s, or up to 115 s on a slow chain.
    /// It adds [`Self::get_clock_lag`], so that a transaction does not expire because the local clock is slow.
    pub fn get_default_lifetime(&self) -> Duration {
        self.endpoints.timing.get_default_lifetime() + self.get_clock_lag()
    }

    /// Returns by how much the local clock is behind at least, according to the blocks that this client has verified.
    pub fn get_clock_lag(&self) -> Duration {
        self.clock.get_local_lag()
    }

    /// Returns the endpoints, for their URLs and their status.
    pub fn get_endpoints(&self) -> &Endpoints {
        &self.endpoints
    }

    /// Returns the finality object of `height`, at `level` or higher.
    pub async fn get_finality(&self, height: Height, level: Level) -> Result<Served<Finality>, Error> {
        self.endpoints.request_any(|index| self.fetch_finality(index, Some(height), level)).await
    }

    /// Returns an endpoint's latest finality object. It is valid, but nothing proves that none is newer.
    pub async fn get_latest_finality(&self, level: Level) -> Result<Served<Finality>, Error> {
        self.endpoints.request_any(|index| self.fetch_finality(index, None, level)).await
    }

    /// Returns the proof of a recent transaction. Validators forget an id a minute after its expiry.
    pub async fn get_proof(&self, id: &Hash, level: Level) -> Result<Served<TransactionProof>, Error> {
        self.fetch_proof(&format!("/v1/transactions/{id}?level={level}"), id, level).await
    }

    /// Returns the proof of a transaction of any age. No error shows its absence: only [`Self::get_outcome`] does.
    pub async fn find_proof(
        &self,
        id: &Hash,
        expires_at_ms: u64,
        level: Level,
    ) -> Result<Served<TransactionProof>, Error> {
        self.fetch_proof(
            &format!("/v1/transactions/{id}?level={level}&expires_at_ms={expires_at_ms}"),
            id,
            level,
        )
        .await
    }

    async fn fetch_proof(
        &self,
        path: &str,
        id: &Hash,
        level: Level,
    ) -> Result<Served<TransactionProof>, Error> {
        self.endpoints
            .request_any(|index| async move {
                self.check_proof(index, self.endpoints.fetch_path(index, path).await?, id, level).await
            })
            .await
    }

    /// Fetches and verifies the finality object of `height`, or the latest for `None`.
    pub(super) async fn fetch_finality(
        &self,
        index: usize,
        height: Option<Height>,
        level: Level,
    ) -> Result<Finality, Failure> {
        let finality = self.fetch_unverified_finality(index, height, level).await?;
        self.fetch_keys(index, &finality, level).await?;
        self.check_finality(finality, height, level)
    }

    pub(super) async fn fetch_unverified_finality(
        &self,
        index: usize,
        height: Option<Height>,
        level: Level,
    ) -> Result<Finality, Failure> {
        let segment = height.map_or("latest".to_owned(), |height| height.to_string());
        self.endpoints.fetch_path(index, &format!("/v1/finality/{segment}?level={level}")).await
    }

    pub(super) fn check_finality(
        &self,
        mut finality: Finality,
        expected_height: Option<Height>,
        level: Level,
    ) -> Result<Finality, Failure> {
        let height = finality.header.height;
        if let Some(expected) = expected_height.filter(|&expected| expected != height) {
            return Err(Failure::Invalid(format!("expected height {expected}, received height {height}")));
        }
        let proved = self.get_verifier().verify_finality(&finality, level).map_err(Failure::from_invalid)?;
        remove_unproved_parts(&mut finality, proved);
        self.clock
            .record_slot_time(Duration::from_millis(self.genesis.get_slot_time_ms(finality.header.slot)));
        Ok(finality)
    }

    pub(super) async fn check_proof(
        &self,
        index: usize,
        mut proof: TransactionProof,
        id: &Hash,
        level: Level,
    ) -> Result<TransactionProof, Failure> {
        self.fetch_keys(index, &proof.finality, level).await?;
        let proved =
            self.get_verifier().verify_inclusion(&proof, id, level).map_err(Failure::from_invalid)?;
        remove_unproved_parts(&mut proof.finality, proved);
        Ok(proof)
    }
}

/// A caller may take a present part for a proved one, but the store votes of a compact genesis prove nothing.
pub(super) fn remove_unproved_parts(finality: &mut Finality, proved: Level) {
    finality.saved.take_if(|_| proved < Level::Saved);
}
