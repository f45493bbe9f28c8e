//! Adds vote signatures, and traces an invalid sum to its parts.
//!
//! The parts carry no random coefficients: errors that cancel leave a valid sum, which is all that is claimed.
//! For the same reason only the sum gets a subgroup check, unless it fails that check.

use std::ops::Range;

use blstrs::{G1Affine, G1Projective, G2Projective};
use group::CurveAffine;
use tiercert_types::{Aggregate, Bitmap};

use crate::{
    Aggregation, SearchMethod,
    curve::{decompress_point, encode_signature, is_valid_signature},
    pairing::Residual,
    search::{Batch, Weights, find_invalid, remove_indices},
    vote_keys::VoteKeys,
};

/// The parts that are still in the sum. The three lists are parallel.
struct PartBatch {
    message: G1Affine,
    part_indices: Vec<usize>,
    signatures: Vec<G1Projective>,
    keys: Vec<G2Projective>,
    invalid_parts: Vec<usize>,
}

impl Batch for PartBatch {
    const HAS_SECRET_COEFFICIENTS: bool = false;

    fn get_item_count(&self) -> usize {
        self.part_indices.len()
    }

    fn compute_residual(&self, range: Range<usize>, weights: Weights) -> Residual {
        weights.compute_residual(&self.signatures[range.clone()], &self.message, &self.keys[range])
    }
}

impl PartBatch {
    fn reject_items(&mut self, indices: &[usize]) {
        self.invalid_parts.extend(indices.iter().map(|&index| self.part_indices[index]));
        remove_indices(&mut self.part_indices, indices);
        remove_indices(&mut self.signatures, indices);
        remove_indices(&mut self.keys, indices);
    }

    /// Rejects the parts that spoil the pairing check. Returns the remaining sum if it is a valid signature.
    fn compute_valid_sum(&mut self, method: SearchMethod) -> Option<G1Affine> {
        self.reject_items(&find_invalid(self, method));
        Some(Weights::Equal.add_points(&self.signatures).into()).filter(is_valid_signature)
    }
}

/// A part that overlaps an earlier one is neither added nor listed, so no signer ever counts twice.
pub fn aggregate_parts(
    vote_keys: &VoteKeys,
    message: G1Affine,
    parts: &[&Aggregate],
    method: SearchMethod,
) -> Aggregation {
    let mut batch =
        PartBatch { message, part_indices: vec![], signatures: vec![], keys: vec![], invalid_parts: vec![] };
    let mut signers = Bitmap::new(vote_keys.get_count());
    for (index, part) in parts.iter().enumerate() {
        let signature = decompress_point(&part.signature).filter(|point| bool::from(!point.is_identity()));
        match signature.zip(vote_keys.add_keys(&part.signers)) {
            None => batch.invalid_parts.push(index),
            Some((signature, key)) if part.signers.is_disjoint(&signers) => {
                signers.union_with(&part.signers);
                batch.part_indices.push(index);
                batch.signatures.push(signature.into());
                batch.keys.push(key);
            }
            Some(_) => {}
        }
    }
    let sum = batch.compute_valid_sum(method).or_else(|| {
        let is_outside_subgroup = |&index: &usize| !is_valid_signature(&batch.signatures[index].into());
        let indices: Vec<usize> = (0..batch.get_item_count()).filter(is_outside_subgroup).collect();
        batch.reject_items(&indices);
        batch.compute_valid_sum(method)
    });
    let aggregate = sum.map(|sum| {
        let mut signers = Bitmap::new(vote_keys.get_count());
        batch.part_indices.iter().for_each(|&index| signers.union_with(&parts[index].signers));
        Aggregate { signers, signature: encode_signature(sum) }
    });
    batch.invalid_parts.sort_unstable();
    Aggregation { aggregate, invalid_parts: batch.invalid_parts }
}
