//! Sums of vote keys. A key is decoded on first use.

use std::{ops::Range, sync::OnceLock};

use blstrs::{G2Affine, G2Projective};
use group::Group;
use tiercert_types::{Bitmap, PublicKey};

use crate::{
    curve::{BulkPoint, decode_trusted_key, normalize_keys},
    lagrange::find_runs,
};

/// Smaller sets are added key by key, so that they never cause the decoding of all keys.
const MIN_SIGNERS_FOR_PREFIX_SUMS: usize = 8;

pub struct VoteKeys {
    keys: Vec<(PublicKey, OnceLock<Option<G2Affine>>)>,
    /// Element i is the sum of the first i keys and an offset, which keeps it from being the identity.
    prefix_sums: OnceLock<Option<Vec<G2Affine>>>,
}

impl VoteKeys {
    pub fn new(keys: impl Iterator<Item = PublicKey>) -> Self {
        Self { keys: keys.map(|key| (key, OnceLock::new())).collect(), prefix_sums: OnceLock::new() }
    }

    pub fn get_count(&self) -> usize {
        self.keys.len()
    }

    fn get_key(&self, index: usize) -> Option<&G2Affine> {
        let (encoded, decoded) = &self.keys[index];
        decoded.get_or_init(|| decode_trusted_key(encoded)).as_ref()
    }

    fn compute_prefix_sums(&self) -> Option<Vec<G2Affine>> {
        let mut sums = vec![G2Projective::random(&mut rand::rng())];
        for index in 0..self.keys.len() {
            sums.push(sums[index] + self.get_key(index)?);
        }
        Some(normalize_keys(&sums))
    }

    /// Returns the sum of the keys of `signers`, at no more than two additions per run of signers.
    /// Returns `None` if the set is empty or malformed, or if a key does not decode.
    pub fn add_keys(&self, signers: &Bitmap) -> Option<G2Projective> {
        if !signers.is_valid_for(self.keys.len()) || signers.is_empty() {
            return None;
        }
        if signers.count() < MIN_SIGNERS_FOR_PREFIX_SUMS {
            let keys: Option<Vec<_>> =
                signers.iter_validators().map(|index| self.get_key(index.as_usize())).collect();
            return Some(G2Affine::add_all(keys?));
        }
        let prefix_sums = self.prefix_sums.get_or_init(|| self.compute_prefix_sums()).as_ref()?;
        let mut terms = Vec::new();
        let mut runs = find_runs(signers).into_iter().peekable();
        while let Some(Range { start, mut end }) = runs.next() {
            // A gap of one validator costs one subtraction, where a new run would cost two additions.
            while let Some(next_run) = runs.next_if(|run| run.start == end + 1) {
                terms.push(-self.get_key(end)?);
                end = next_run.end;
            }
            terms.extend([prefix_sums[end], -prefix_sums[start]]);
        }
        Some(G2Affine::add_all(&terms))
    }
}
