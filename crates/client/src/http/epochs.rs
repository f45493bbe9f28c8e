//! Downloads the keys that a response needs, from the endpoint that sent it: the proofs of epochs, and the complete genesis.
//!
//! All waiting requests meet a new epoch at once, so they share one download for each endpoint. They share none between
//! endpoints, because a faulty one could claim an epoch and then stall everybody.
//!
//! A distant epoch takes one round trip while the group key is unchanged, together with the first eight. Otherwise a search
//! finds each handover that has replaced that key.

use std::{sync::atomic::AtomicUsize, time::Duration};

use futures::{FutureExt, future::join_all};
use tiercert_crypto::{Verifier, VerifyError};
use tiercert_types::{Epoch, EpochProof, Finality, Level};
use tokio::time::sleep;

use super::{Client, Error, Failure, transport::fetch_large_json};

/// The proof of an epoch with 4,000 validators has 790 KB.
const MAX_EPOCH_PROOF_BYTES: usize = 1 << 20;
/// The most epochs that one level of the search requests.
const MAX_REQUEST_COUNT: u64 = 8;

/// Returns up to [`MAX_REQUEST_COUNT`] evenly spaced epochs above `known_epoch`, ascending. The last is `last_epoch`.
fn select_epochs(known_epoch: Epoch, last_epoch: Epoch) -> Vec<Epoch> {
    let distance = last_epoch.0.saturating_sub(known_epoch.0);
    let count = distance.min(MAX_REQUEST_COUNT);
    (0..count).rev().map(|index| Epoch(last_epoch.0 - index * (distance / count))).collect()
}

/// `add_epoch` ignores the votes of a handover that it may skip to. Another verifier may need them, so they are checked if possible.
fn add_download(verifier: &Verifier, proof: &EpochProof) -> Result<(), VerifyError> {
    if proof.epoch > Verifier::LAST_SEQUENTIAL_EPOCH
        && verifier.has_epoch(proof.epoch - 1)
        && proof.finality.header.get_epoch() == proof.epoch - 1
    {
        verifier.verify_finality(&Finality { saved: None, ..proof.finality.clone() }, Level::Full)?;
    }
    verifier.add_epoch(proof)
}

impl Client {
    /// Verifies every handover up to `epoch`. All other methods load only the epochs that they need.
    pub async fn load_epochs(&self, epoch: Epoch) -> Result<(), Error> {
        let fetch_all = |index| async move {
            for next_epoch in (1..=epoch.0).map(Epoch) {
                // Each download also installs the epochs between the nearest known one and its own.
                let batch_end = epoch.min(Epoch(next_epoch.0.saturating_add(MAX_REQUEST_COUNT - 1)));
                if !self.get_verifier().has_epoch(next_epoch) {
                    self.fetch_epochs(index, batch_end).await?;
                    self.fetch_epochs(index, next_epoch).await?;
                }
            }
            Ok(())
        };
        self.endpoints.request_any(fetch_all).await.map(drop)
    }

    /// Waits for `timeout`, or by default until a whole default timeout has passed without a newly verified handover.
    pub(super) async fn wait_for_timeout(&self, timeout: Option<Duration>) {
        loop {
            let handover_count = self.get_verifier().get_handover_count();
            sleep(timeout.unwrap_or(self.endpoints.timing.get_default_wait_timeout())).await;
            if timeout.is_some() || self.get_verifier().get_handover_count() == handover_count {
                return;
            }
        }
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
        let header_epoch = finality.header.get_epoch();
        self.fetch_epochs(index, header_epoch).await?;
        self.fetch_epochs(index, finality.saved.as_ref().map_or(header_epoch, |saved| saved.epoch)).await
    }

    async fn check_vote_keys(self, index: usize) -> Result<(), Failure> {
        let (chain_id, total_bytes) = (self.get_genesis().chain_id, AtomicUsize::new(0));
        let complete = self.endpoints.fetch_genesis(index, &chain_id, &total_bytes).await?;
        self.get_verifier().check_vote_keys(&complete).map_err(Failure::from_invalid)
    }

    /// Installs `epoch`, and the earlier ones that this needs. Cancel-safe: the verifier keeps each epoch as it arrives.
    pub(super) async fn fetch_epochs(&self, index: usize, epoch: Epoch) -> Result<(), Failure> {
        if self.get_verifier().has_epoch(epoch) {
            return Ok(());
        }
        let start = || self.clone().search_epochs(index, epoch).boxed();
        self.endpoints.list[index].epoch_download.join_or_start(epoch, start).await
    }

    /// A handover that does not verify with the nearest known epoch waits for epochs between the two. Each level of that
    /// search divides the distance by about [`MAX_REQUEST_COUNT`], which bounds the stack.
    async fn search_epochs(self, index: usize, last_epoch: Epoch) -> Result<(), Failure> {
        let verifier = self.get_verifier();
        if verifier.requires_complete_genesis() {
            self.clone().check_vote_keys(index).await?;
        }
        let known_epoch = verifier.find_known_epoch(last_epoch);
        // The lowest epoch is on top.
        let mut stack = match last_epoch.0 - known_epoch.0 {
            2..=MAX_REQUEST_COUNT => {
                self.prefetch_epochs(index, select_epochs(known_epoch, last_epoch)).await
            }
            distance if distance > 1 && known_epoch < Verifier::LAST_SEQUENTIAL_EPOCH => {
                let first_epochs = select_epochs(known_epoch, Verifier::LAST_SEQUENTIAL_EPOCH);
                self.prefetch_epochs(index, [first_epochs, vec![last_epoch]].concat()).await
            }
            _ => vec![(last_epoch, None)],
        };
        while let Some((epoch, proof)) = stack.pop() {
            let proof = match proof {
                // The search of another endpoint may have passed it.
                _ if epoch <= verifier.find_known_epoch(last_epoch) => continue,
                Some(proof) => proof,
                None => self.fetch_epoch(index, epoch).await?,
            };
            match add_download(verifier, &proof) {
                Err(VerifyError::UnknownEpoch(_)) => {
                    let epochs = select_epochs(verifier.find_known_epoch(epoch - 1), epoch - 1);
                    stack.push((epoch, Some(proof)));
                    stack.extend(self.prefetch_epochs(index, epochs).await);
                }
                result => result.map_err(|error| Failure::Invalid(format!("epoch {epoch}: {error}")))?,
            }
        }
        Ok(())
    }

    /// Returns `epochs` in reverse order, without the proofs that have failed: on a slow link they may succeed singly.
    async fn prefetch_epochs(&self, index: usize, epochs: Vec<Epoch>) -> Vec<(Epoch, Option<EpochProof>)> {
        let proofs = join_all(epochs.iter().map(|&epoch| self.fetch_epoch(index, epoch))).await;
        epochs.into_iter().zip(proofs.into_iter().map(Result::ok)).rev().collect()
    }

    async fn fetch_epoch(&self, index: usize, epoch: Epoch) -> Result<EpochProof, Failure> {
        let request = self.endpoints.list[index].get(&format!("/v1/epochs/{epoch}"));
        let timeout = self.endpoints.get_request_timeout();
        let proof: EpochProof =
            fetch_large_json(request, timeout, MAX_EPOCH_PROOF_BYTES, &AtomicUsize::new(0)).await?;
        if proof.epoch != epoch {
            return Err(Failure::Invalid(format!("expected epoch {epoch}, received epoch {}", proof.epoch)));
        }
        Ok(proof)
    }
}
