//! The payloads whose signatures CheckTx has verified, so that a recheck and FinalizeBlock need not do it again.
//!
//! A hit and a miss give the same result, so nodes with different caches agree.

use std::{collections::HashSet, mem};

use parking_lot::RwLock;
use tiercert_types::Hash;

use crate::transfer::{Rejection, Transfer};

/// Four seconds at 25,000 transfers a second, in 4 MB.
const GENERATION_SIZE: usize = 100_000;

#[derive(Default)]
struct Generations {
    current: HashSet<Hash>,
    previous: HashSet<Hash>,
}

#[derive(Default)]
pub(crate) struct SignatureCache(RwLock<Generations>);

fn compute_digest(payload: &[u8], chain_id: &Hash) -> Hash {
    Hash::compute(&[&chain_id.0, payload])
}

impl SignatureCache {
    /// As [`Transfer::verify`].
    pub fn verify_transfer(&self, payload: &[u8], chain_id: &Hash) -> Result<Transfer, Rejection> {
        if self.contains(&compute_digest(payload, chain_id)) {
            return Transfer::decode_unverified(payload).map(|(transfer, _)| transfer);
        }
        Transfer::verify(payload, chain_id)
    }

    /// Also adds a valid `payload` to the cache.
    pub fn verify_and_cache_transfer(&self, payload: &[u8], chain_id: &Hash) -> Result<Transfer, Rejection> {
        let transfer = self.verify_transfer(payload, chain_id)?;
        let (digest, mut generations) = (compute_digest(payload, chain_id), self.0.write());
        if generations.current.len() == GENERATION_SIZE {
            generations.previous = mem::take(&mut generations.current);
        }
        generations.current.insert(digest);
        Ok(transfer)
    }

    fn contains(&self, digest: &Hash) -> bool {
        let generations = self.0.read();
        generations.current.contains(digest) || generations.previous.contains(digest)
    }
}
