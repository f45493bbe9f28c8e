//! The epochs that a verifier knows. They need not be consecutive.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc};

use tiercert_types::{Epoch, EpochProof, Hash};

use crate::{VerifyError, epoch_keys::EpochKeys};

/// Decoded keys take five times the memory of encoded ones. One finality object needs those of two epochs at most.
const MAX_DECODED_EPOCH_COUNT: usize = 8;

pub struct KnownEpoch {
    pub keys: Arc<EpochKeys>,
    /// They end before the next known epoch, or at `u64::MAX`.
    pub heights: RangeInclusive<u64>,
}

pub struct EpochTable {
    pub chain_id: Hash,
    /// The trusted epoch, with its first height and its keys.
    root_epoch: Epoch,
    root_height: u64,
    root_keys: Arc<EpochKeys>,
    /// The verified proofs of epochs after the root, ascending.
    proofs: Vec<Arc<EpochProof>>,
    /// The most recently used come first.
    decoded_keys: VecDeque<(Epoch, Arc<EpochKeys>)>,
}

impl EpochTable {
    pub fn new(chain_id: Hash, root_epoch: Epoch, root_height: u64, root_keys: EpochKeys) -> Self {
        let (proofs, decoded_keys) = Default::default();
        Self { chain_id, root_epoch, root_height, root_keys: Arc::new(root_keys), proofs, decoded_keys }
    }

    pub fn get_latest_epoch(&self) -> Epoch {
        self.proofs.last().map_or(self.root_epoch, |proof| proof.epoch)
    }

    /// Returns the proofs that lead from the root to `epoch`, or to the latest epoch if that is lower.
    pub fn get_proofs(&self, epoch: Epoch) -> &[Arc<EpochProof>] {
        &self.proofs[..self.proofs.partition_point(|proof| proof.epoch <= epoch)]
    }

    /// Returns the highest known epoch up to `epoch`, or the root if that is higher.
    pub fn find_known_epoch(&self, epoch: Epoch) -> Epoch {
        self.get_proofs(epoch).last().map_or(self.root_epoch, |proof| proof.epoch)
    }

    /// Whether the highest known epoch up to `epoch` has the group key of the root.
    pub fn has_root_group_key(&self, epoch: Epoch) -> bool {
        let root_key = self.root_keys.group_key.to_compressed();
        self.get_proofs(epoch).last().is_none_or(|proof| proof.group_key.0 == root_key)
    }

    pub fn get_epoch(&mut self, epoch: Epoch) -> Result<KnownEpoch, VerifyError> {
        if self.find_known_epoch(epoch) != epoch {
            return Err(VerifyError::UnknownEpoch(epoch.0));
        }
        let proofs = self.get_proofs(epoch);
        let last_height = self.proofs.get(proofs.len()).map_or(u64::MAX, |next| next.finality.header.height);
        Ok(match proofs.last().cloned() {
            None => KnownEpoch { keys: self.root_keys.clone(), heights: self.root_height..=last_height },
            Some(proof) => KnownEpoch {
                keys: self.load_keys(&proof)?,
                heights: proof.finality.header.height.saturating_add(1)..=last_height,
            },
        })
    }

    /// `proof` must have been verified against an earlier epoch.
    pub fn insert_proof(&mut self, proof: EpochProof) -> Result<(), VerifyError> {
        if let Some(known) = self.get_proofs(proof.epoch).last().filter(|known| known.epoch == proof.epoch) {
            let is_same = known.finality.block_hash == proof.finality.block_hash
                && known.compute_epoch_hash() == proof.compute_epoch_hash();
            return is_same.then_some(()).ok_or(VerifyError::ConflictingEpoch(proof.epoch.0));
        }
        self.load_keys(&proof)?;
        let index = self.get_proofs(proof.epoch).len();
        self.proofs.insert(index, Arc::new(proof));
        Ok(())
    }

    fn load_keys(&mut self, proof: &EpochProof) -> Result<Arc<EpochKeys>, VerifyError> {
        let index = self.decoded_keys.iter().position(|(epoch, _)| *epoch == proof.epoch);
        let keys = match index.and_then(|index| self.decoded_keys.remove(index)) {
            Some((_, keys)) => keys,
            None => EpochKeys::new(self.chain_id, proof.epoch, &proof.group_key, proof.vote_keys.clone())
                .map_err(VerifyError::InvalidEpochKeys)?
                .into(),
        };
        self.decoded_keys.truncate(MAX_DECODED_EPOCH_COUNT - 1);
        self.decoded_keys.push_front((proof.epoch, keys.clone()));
        Ok(keys)
    }
}
