//! Sums of vote keys. The keys are decoded on first use.

use std::{ops::Range, sync::OnceLock};

use blstrs::{G2Affine, G2Projective};
use group::Group;
use tiercert_types::{Bitmap, PublicKey};

use crate::{
    curve::{BulkPoint, decode_trusted_key, normalize_keys},
    lagrange::find_runs,
};

struct DecodedKeys {
    points: Vec<G2Affine>,
    /// Element i is the sum of the first i keys and an offset, which keeps it from being the identity.
    prefix_sums: Vec<G2Affine>,
}

pub struct VoteKeys {
    keys: Vec<PublicKey>,
    decoded: OnceLock<Option<DecodedKeys>>,
}

impl VoteKeys {
    pub fn new(keys: impl Iterator<Item = PublicKey>) -> Self {
        Self { keys: keys.collect(), decoded: OnceLock::new() }
    }

    pub fn get_count(&self) -> usize {
        self.keys.len()
    }

    /// Decodes the keys with `decode_keys` instead of `blst`, unless they are decoded already.
    pub fn decode_with(&self, decode_keys: impl FnOnce(&[PublicKey]) -> Option<Vec<G2Affine>>) {
        self.decoded.get_or_init(|| {
            let (points, mut sums) = (decode_keys(&self.keys)?, vec![G2Projective::random(&mut rand::rng())]);
            for (index, point) in points.iter().enumerate() {
                sums.push(sums[index] + point);
            }
            Some(DecodedKeys { points, prefix_sums: normalize_keys(&sums) })
        });
    }

    /// Returns the sum of the keys of `signers`, at no more than two additions per run of signers.
    /// Returns `None` if the set is empty or malformed, or if a key does not decode.
    pub fn add_keys(&self, signers: &Bitmap) -> Option<G2Projective> {
        if !signers.is_valid_for(self.keys.len()) || signers.is_empty() {
            return None;
        }
        self.decode_with(|keys| keys.iter().map(decode_trusted_key).collect());
        let DecodedKeys { points, prefix_sums } = self.decoded.get()?.as_ref()?;
        let mut terms = Vec::new();
        let mut runs = find_runs(signers).into_iter().peekable();
        while let Some(Range { start, mut end }) = runs.next() {
            // A gap of one validator costs one subtraction, where a new run would cost two additions.
            while let Some(next_run) = runs.next_if(|run| run.start == end + 1) {
                terms.push(-points[end]);
                end = next_run.end;
            }
            match end - start {
                1 => terms.push(points[start]),
                _ => terms.extend([prefix_sums[end], -prefix_sums[start]]),
            }
        }
        Some(G2Affine::add_all(&terms))
    }
}
