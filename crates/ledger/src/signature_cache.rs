//! The payloads whose signatures CheckTx has verified, so that a recheck and FinalizeBlock need not do it again.
//!
//! A hit and a miss give the same result, so nodes with different caches agree.

use std::{collections::HashSet, mem};

use parking_lot::RwLock;
use rayon::prelude::*;
use tiercert_types::Hash;

use crate::transfer::{Rejection, Transfer};

/// Four seconds at 25,000 transfers a second, in 4 MB.
const GENERATION_SIZE: usize = 100_000;
/// The signatures in one equation, and the unit of a thread's work: about 1 ms. With longer batches, a block of 500
/// gives each of 8 threads only one, and waits twice as long if the node occupies a core.
const BATCH_LENGTH: usize = 32;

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
    /// As [`Transfer::verify_payloads`], in parallel. With `should_cache`, it adds the valid payloads to the cache.
    pub fn verify_payloads(
        &self,
        payloads: &[&[u8]],
        chain_id: &Hash,
        should_cache: bool,
    ) -> Vec<Result<Transfer, Rejection>> {
        let digests = Vec::from_iter(payloads.iter().map(|payload| compute_digest(payload, chain_id)));
        let hits = self.find_digests(&digests);
        let misses = Vec::from_iter(
            payloads.iter().zip(&hits).filter_map(|(&payload, is_hit)| (!is_hit).then_some(payload)),
        );
        // One batch stays on this thread. In the thread pool, a check would wait for the signatures of a block.
        let verified: Vec<_> = misses
            .par_chunks(BATCH_LENGTH)
            .flat_map_iter(|batch| Transfer::verify_payloads(batch, chain_id))
            .collect();
        if should_cache {
            let missed_digests = digests.into_iter().zip(&hits).filter(|(_, is_hit)| !**is_hit);
            let valid = missed_digests.zip(&verified).filter(|(_, outcome)| outcome.is_ok());
            self.insert_digests(valid.map(|((digest, _), _)| digest));
        }
        let mut verified = verified.into_iter();
        let outcomes = payloads.iter().zip(hits).map(|(payload, is_hit)| match is_hit {
            true => Transfer::decode_unverified(payload).map(|(transfer, _)| transfer),
            false => verified.next().expect("each miss has an outcome"),
        });
        outcomes.collect()
    }

    fn find_digests(&self, digests: &[Hash]) -> Vec<bool> {
        let Generations { current, previous } = &*self.0.read();
        digests.iter().map(|digest| current.contains(digest) || previous.contains(digest)).collect()
    }

    fn insert_digests(&self, digests: impl Iterator<Item = Hash>) {
        let mut generations = self.0.write();
        for digest in digests {
            if generations.current.len() == GENERATION_SIZE {
                generations.previous = mem::take(&mut generations.current);
            }
            generations.current.insert(digest);
        }
    }
}
