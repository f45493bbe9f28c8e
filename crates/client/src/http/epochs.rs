//! Downloads the keys that a response needs, from the endpoint that sent it: the proofs of epochs, and the complete genesis.
//!
//! All waiting requests meet a new epoch at once, so they share one download for each endpoint. They share none between
//! endpoints, because a faulty one could claim an epoch and then stall everybody.

use std::sync::atomic::AtomicUsize;

use futures::FutureExt;
use tiercert_types::{Epoch, EpochProof, Finality, Level};

use super::{Client, Error, Failure, transport::fetch_large_json};

/// The proof of an epoch with 4,000 validators has 790 KB.
const MAX_EPOCH_PROOF_BYTES: usize = 1 << 20;

impl Client {
    /// Verifies every handover up to `epoch`. All other methods do that when they need it.
    pub async fn load_epochs(&self, epoch: Epoch) -> Result<(), Error> {
        self.endpoints.request_any(|index| self.fetch_epochs(index, epoch)).await.map(drop)
    }

    /// Downloads what the verifier lacks to prove `level` with `finality`. All other methods do that when they need it.
    pub async fn load_keys(&self, finality: &Finality, level: Level) -> Result<(), Error> {
        self.endpoints.request_any(|index| self.fetch_keys(index, finality, level)).await.map(drop)
    }

    /// Cancel-safe. `finality` is not verified yet.
    pub(super) async fn fetch_keys(
        &self,
        index: usize,
        finality: &Finality,
        level: Level,
    ) -> Result<(), Failure> {
        if self.get_verifier().needs_vote_key_check(finality, level) {
            let start = || self.clone().check_vote_keys(index).boxed();
            self.endpoints.list[index].epoch_download.join_or_start(Epoch::ZERO, start).await?;
        }
        self.fetch_epochs(index, finality.get_latest_epoch()).await
    }

    async fn check_vote_keys(self, index: usize) -> Result<(), Failure> {
        let (chain_id, total_bytes) = (self.get_genesis().chain_id, AtomicUsize::new(0));
        let complete = self.endpoints.fetch_genesis(index, &chain_id, &total_bytes).await?;
        self.get_verifier().check_vote_keys(&complete).map_err(Failure::from_invalid)
    }

    /// Cancel-safe: the verifier keeps each epoch as it arrives.
    pub(super) async fn fetch_epochs(&self, index: usize, last_epoch: Epoch) -> Result<(), Failure> {
        while let latest_epoch = self.get_verifier().get_latest_epoch()
            && latest_epoch < last_epoch
        {
            let epoch = Epoch(latest_epoch.0 + 1);
            let start = || self.clone().fetch_epoch(index, epoch).boxed();
            self.endpoints.list[index].epoch_download.join_or_start(epoch, start).await?;
        }
        Ok(())
    }

    async fn fetch_epoch(self, index: usize, epoch: Epoch) -> Result<(), Failure> {
        let request = self.endpoints.list[index].get(&format!("/v1/epochs/{epoch}"));
        let timeout = self.endpoints.get_request_timeout();
        let proof: EpochProof =
            fetch_large_json(request, timeout, MAX_EPOCH_PROOF_BYTES, &AtomicUsize::new(0)).await?;
        if proof.epoch != epoch {
            return Err(Failure::Invalid(format!("expected epoch {epoch}, received epoch {}", proof.epoch)));
        }
        (self.get_verifier().add_epoch(&proof))
            .map_err(|error| Failure::Invalid(format!("epoch {epoch}: {error}")))
    }
}
