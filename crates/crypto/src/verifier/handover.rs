//! Following handovers, in sequence by the vote keys of each epoch, or directly by an unchanged group key.
//!
//! The threshold signature of an epoch's last block takes t shares, so it authenticates the next epoch without the
//! epochs before. A dealer may know the secret of the genesis's group key, but no vote key.
//!
//! Invariant: that key alone authenticates a handover only if the first eight, verified in sequence, have kept it, and no
//! known one has replaced it. See `journal/skipping-handovers.md`.

use std::sync::{Arc, atomic::Ordering};

use tiercert_types::{Epoch, EpochProof, EpochStart, Finality, Hash, Level};

use super::{GroupVerifier, Verifier, epochs::EpochTable};
use crate::{Error, VerifyError, epoch_keys::EpochKeys};

/// Bounds the bitmaps of an epoch whose size is unknown.
const MAX_VALIDATOR_COUNT: usize = 1 << 16;

/// A skip cannot verify these parts, but they are exported, so every verifier must be able to read them.
fn check_unverified_parts(Finality { preliminary, full, .. }: &Finality) -> Result<(), VerifyError> {
    let contributors = full.iter().map(|full| (Level::Full, &full.contributors));
    for (level, bitmap) in contributors.chain([(Level::Preliminary, &preliminary.signers)]) {
        if bitmap.as_bytes().len() > MAX_VALIDATOR_COUNT / 8 {
            return Err(VerifyError::InvalidBitmap { level, validator_count: MAX_VALIDATOR_COUNT });
        }
    }
    Ok(())
}

impl Verifier {
    /// The handovers up to this epoch are verified in sequence before any later one, so no endpoint can hide a new group
    /// key among them.
    pub const LAST_SEQUENTIAL_EPOCH: Epoch = Epoch(8);

    /// Makes every handover need the vote keys of its previous epoch, which exposes a forgery with the group secret.
    /// It is not the default, because a first proof then needs every epoch. Call it first if epoch 8 still has the group
    /// key of a dealer that may have kept the secret. A compact genesis then needs [`Self::check_vote_keys`].
    pub fn require_every_handover(&self) {
        self.may_skip_handovers.store(false, Ordering::Relaxed);
    }

    /// Creates a verifier that trusts `start`, knows no earlier epoch, and requires every later handover.
    pub fn from_epoch_start(chain_id: Hash, start: &EpochStart) -> Result<Self, Error> {
        let EpochProof { epoch, group_key, vote_keys, .. } = start.to_proof();
        let keys = EpochKeys::new(chain_id, epoch, &group_key, vote_keys)?;
        Ok(Self::from_table(EpochTable::new(chain_id, epoch, start.get_first_height().0, keys)))
    }

    pub fn get_latest_epoch(&self) -> Epoch {
        self.epochs.lock().get_latest_epoch()
    }

    /// Returns the highest known epoch up to `epoch`.
    pub fn find_known_epoch(&self, epoch: Epoch) -> Epoch {
        self.epochs.lock().find_known_epoch(epoch)
    }

    pub fn has_epoch(&self, epoch: Epoch) -> bool {
        self.find_known_epoch(epoch) == epoch
    }

    /// Returns the number of verified handovers. It never decreases.
    pub fn get_handover_count(&self) -> usize {
        self.epochs.lock().get_proofs(Epoch::MAX).len()
    }

    /// Returns the verified proofs of the epochs up to `epoch`, with which another verifier reaches it.
    pub fn get_epoch_proofs(&self, epoch: Epoch) -> Vec<Arc<EpochProof>> {
        self.epochs.lock().get_proofs(epoch).to_vec()
    }

    /// Verifies the handover to `proof.epoch`, and installs its keys. Adding the same handover again has no effect.
    ///
    /// [`VerifyError::UnknownEpoch`] means that an earlier handover must be added first: one of the first eight, one
    /// that has replaced the group key, or the previous one. That is needed with [`Self::require_every_handover`], and
    /// under the genesis's group key once a later epoch is known to have another.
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
        if self.may_skip_to(header.get_epoch()) {
            check_unverified_parts(&verified_proof.finality)?;
            self.verify_threshold_signature(&verified_proof.finality)?;
        } else {
            self.verify_finality(&verified_proof.finality, Level::Full)?;
        }
        self.epochs.lock().insert_proof(verified_proof)
    }

    /// Whether the threshold signature alone authenticates the last block of `epoch`.
    fn may_skip_to(&self, epoch: Epoch) -> bool {
        let epochs = self.epochs.lock();
        let is_key_replaced = epochs.has_root_group_key(epoch) && !epochs.has_root_group_key(Epoch::MAX);
        // The proof of a known epoch is only compared.
        let is_known = epochs.find_known_epoch(epoch + 1) == epoch + 1;
        self.may_skip_handovers.load(Ordering::Relaxed)
            && epochs.find_known_epoch(epoch) >= Self::LAST_SEQUENTIAL_EPOCH
            && (is_known || !is_key_replaced)
    }

    /// Verifies `finality` with the group key of the highest known epoch up to its own.
    fn verify_threshold_signature(&self, finality: &Finality) -> Result<(), VerifyError> {
        let (height, epoch) = (finality.header.height, finality.header.get_epoch());
        let known_epoch = self.find_known_epoch(epoch);
        let chain_id = self.epochs.lock().chain_id;
        let known = self.get_epoch(known_epoch)?;
        match (GroupVerifier { chain_id, group_key: known.keys.group_key })
            .verify_finality(finality, Level::Full)
        {
            Err(VerifyError::InvalidSignature(_)) if known_epoch < epoch => {
                Err(VerifyError::UnknownEpoch(epoch.0))
            }
            Err(error) => Err(error),
            Ok(_) if known.heights.contains(&height) => Ok(()),
            Ok(_) => Err(VerifyError::HeightOutsideEpoch { height, epoch: epoch.0 }),
        }
    }
}
