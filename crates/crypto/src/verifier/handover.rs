//! Following handovers. Only the signatures of t vote keys of an epoch install the next one.

use std::sync::Arc;

use parking_lot::Mutex;
use tiercert_types::{
    Aggregate, Epoch, EpochProof, EpochStart, HandoverEvidence, Hash, Level, encode_forced_handover,
};

use super::{Verifier, check_quorum, epochs::EpochTable};
use crate::{
    Error, VerifyError,
    curve::{decode_key, decode_signature},
    epoch_keys::EpochKeys,
    equation::verify_equations,
    message::{Domain, hash_message},
};

fn verify_approvals(keys: &EpochKeys, message: &[u8], approvals: &Aggregate) -> Result<(), VerifyError> {
    let has_quorum = check_quorum(keys, Level::Preliminary, &approvals.signers).is_ok();
    let equation = decode_signature(&approvals.signature).and_then(|signature| {
        keys.build_vote_equation(&approvals.signers, hash_message(Domain::Vote, message), signature)
    });
    let is_valid = has_quorum && equation.is_some_and(|equation| verify_equations(&[equation]));
    is_valid.then_some(()).ok_or(VerifyError::InvalidApprovals)
}

impl Verifier {
    /// Creates a verifier that trusts `start`, and knows no earlier epoch.
    pub fn from_epoch_start(chain_id: Hash, start: &EpochStart) -> Result<Self, Error> {
        let EpochProof { epoch, group_key, vote_keys, .. } = start.to_proof();
        let keys = EpochKeys::new(chain_id, epoch, &group_key, vote_keys)?;
        let epochs = Mutex::new(EpochTable::new(chain_id, epoch, start.get_first_height().0, keys));
        Ok(Self { chain_id, are_root_keys_checked: true, epochs })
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
        let previous_keys = self.get_epoch(header.get_epoch())?.keys;
        let mut verified_proof = proof.clone();
        verified_proof.finality.saved = None;
        let mut level = Level::Full;
        match &proof.handover {
            HandoverEvidence::Regular { .. } if proof.is_committed_by_header() => {}
            HandoverEvidence::Regular { .. } => return Err(VerifyError::UncommittedEpoch),
            HandoverEvidence::Forced { reports_hash, approvals } => {
                let message =
                    encode_forced_handover(&self.chain_id, header, &proof.compute_epoch_hash(), reports_hash);
                verify_approvals(&previous_keys, &message, approvals)?;
                if decode_key(&proof.group_key) != Some(previous_keys.group_key) {
                    self.check_key_replacement(header.get_epoch())?;
                    // The previous group secret may be lost.
                    (verified_proof.finality.full, level) = (None, Level::Preliminary);
                }
            }
        }
        self.verify_finality(&verified_proof.finality, level)?;
        self.epochs.lock().insert_proof(verified_proof)
    }

    /// The vote keys of `epoch` alone may replace the group key only if the chain id or a full certificate covers them.
    /// Otherwise whoever supplies a compact genesis could forge level full.
    fn check_key_replacement(&self, epoch: Epoch) -> Result<(), VerifyError> {
        let is_regular = |proof: &Arc<EpochProof>| matches!(proof.handover, HandoverEvidence::Regular { .. });
        let is_covered =
            self.are_root_keys_checked || self.epochs.lock().get_proofs(epoch).iter().any(is_regular);
        is_covered.then_some(()).ok_or(VerifyError::ReplacementRequiresCompleteGenesis)
    }
}
