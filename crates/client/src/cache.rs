//! A verifier that verifies each distinct finality object once.
//!
//! The cache key covers every field of the object, so a hit never vouches for unverified bytes. It also covers the
//! number of handovers, because each invalidates the heights beyond it, and whether the vote keys are checked.

use std::{
    collections::{HashMap, VecDeque},
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use tiercert_crypto::{Verifier, VerifyError};
use tiercert_types::{Finality, Hash, Level, TransactionProof, merkle};

const MAX_ENTRY_COUNT: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Invalid(#[from] VerifyError),
    #[error("the proof is for transaction {actual}, not {expected}")]
    WrongTransaction { expected: Hash, actual: Hash },
}

/// The verified level of one object. Its lock makes concurrent callers wait for a single verification.
type Entry = Arc<Mutex<Option<Level>>>;

#[derive(Default)]
struct Entries {
    by_key: HashMap<Hash, Entry>,
    insertion_order: VecDeque<Hash>,
}

/// A [`Verifier`] with a bounded cache, so that all proofs of one block cost one signature verification.
pub struct CachingVerifier {
    verifier: Verifier,
    entries: Mutex<Entries>,
    miss_count: AtomicU64,
}

impl Deref for CachingVerifier {
    type Target = Verifier;

    fn deref(&self) -> &Verifier {
        &self.verifier
    }
}

impl CachingVerifier {
    pub fn new(verifier: Verifier) -> Self {
        Self { verifier, entries: Mutex::default(), miss_count: AtomicU64::new(0) }
    }

    /// Verifies every part of `finality`, and returns its level, which is at least `least`.
    pub fn verify_finality(&self, finality: &Finality, least: Level) -> Result<Level, VerifyError> {
        let entry = self.get_entry(finality);
        let mut verified_level = entry.lock();
        if let Some(level) = verified_level.filter(|&level| level >= least) {
            return Ok(level);
        }
        self.miss_count.fetch_add(1, Ordering::Relaxed);
        Ok(*verified_level.insert(self.verifier.verify_finality(finality, least)?))
    }

    /// Verifies that `proof` shows the transaction `id` in a block of level `least` or higher.
    pub fn verify_inclusion(
        &self,
        proof: &TransactionProof,
        id: &Hash,
        least: Level,
    ) -> Result<Level, ProofError> {
        if proof.id != *id {
            return Err(ProofError::WrongTransaction { expected: *id, actual: proof.id });
        }
        let header = &proof.finality.header;
        if !merkle::verify_path(
            id,
            proof.index,
            header.transaction_count,
            &proof.path,
            &header.transactions_root,
        ) {
            return Err(VerifyError::InvalidAuditPath(proof.index).into());
        }
        Ok(self.verify_finality(&proof.finality, least)?)
    }

    /// Returns how many calls had to verify signatures.
    pub fn get_miss_count(&self) -> u64 {
        self.miss_count.load(Ordering::Relaxed)
    }

    fn get_entry(&self, finality: &Finality) -> Entry {
        let Finality { header, block_hash, preliminary, full, saved } = finality;
        let state = (self.get_handover_count(), self.has_unchecked_vote_keys());
        let encoded = borsh::to_vec(&(state, header, block_hash, preliminary, full, saved));
        let key = Hash::compute(&[&encoded.expect("encoding into memory cannot fail")]);
        let Entries { by_key, insertion_order } = &mut *self.entries.lock();
        let entry = by_key.entry(key).or_insert_with(|| {
            insertion_order.push_back(key);
            Entry::default()
        });
        let entry = entry.clone();
        if insertion_order.len() > MAX_ENTRY_COUNT {
            insertion_order.pop_front().map(|oldest| by_key.remove(&oldest));
        }
        entry
    }
}
