//! Following handovers. Only the signatures of t vote keys of an epoch install the next one.

use std::sync::Arc;

use tiercert_types::{Epoch, EpochProof, EpochStart, Hash, Level};

use super::{Verifier, epochs::EpochTable};
use crate::{Error, VerifyError, epoch_keys::EpochKeys};

impl Verifier {
    /// Creates a verifier that trusts `start`, and knows no earlier epoch.
    pub fn from_epoch_start(chain_id: Hash, start: &EpochStart) -> Result<Self, Error> {
        let EpochProof { epoch, group_key, vote_keys, .. } = start.to_proof();
        let keys = EpochKeys::new(chain_id, epoch, &group_key, vote_keys)?;
        Ok(Self::from_table(EpochTable::new(chain_id, epoch, start.get_first_height().0, keys)))
    }

    pub fn get_latest_epoch(&self) -> Epoch {
        self.epochs.lock().get_latest_epoch()
    }

    /// Returns the verified proofs of the epochs up to `epoch`, with which another verifier reaches it.
    pub fn get_epoch_proofs(&self, epoch: Epoch) -> Vec<Arc<EpochProof>> {
        self.epochs.lock().get_proofs(epoch).to_vec()
    }

    /// Verifies the handover to `proof.epoch`, and installs its keys. The previous epoch must be known. Adding the
    /// same handover again has no effect.
    pub fn add_epoch(&self, proof: &EpochProof) -> Result<(), VerifyError> {
        let header = &proof.finality.header;
        if header.epoch.checked_add(1) != Some(proof.epoch.0) {
            return Err(VerifyError::NonConsecutiveEpoch {
                epoch: proof.epoch.0,
                header_epoch: header.epoch,
            });
        }
        if !proof.is_committed_by_header() {
            return Err(VerifyError::UncommittedEpoch);
        }
        let mut verified_proof = proof.clone();
        verified_proof.finality.saved = None;
        self.verify_finality(&verified_proof.finality, Level::Full)?;
        self.epochs.lock().insert_proof(verified_proof)
    }
}
