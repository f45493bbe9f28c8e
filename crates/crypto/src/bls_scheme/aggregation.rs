//! Adds vote signatures, and traces an invalid sum to its parts.
//!
//! The parts carry no random coefficients: errors that cancel leave a valid sum, which is all that is claimed.
//! For the same reason only the sum gets a subgroup check, unless it fails that check.

use blstrs::G1Affine;
use group::CurveAffine;
use tiercert_types::{Aggregate, Bitmap};

use super::{
    bulk::decompress_points,
    search::{Batch, SearchMethod, Weights},
};
use crate::{
    Aggregation,
    curve::{encode_signature, is_valid_signature},
    vote_keys::VoteKeys,
};

/// The parts that are still in the sum, and the index of each among all parts.
struct PartBatch {
    items: Batch,
    part_indices: Vec<usize>,
    invalid_parts: Vec<usize>,
}

impl PartBatch {
    fn reject_items(&mut self, ascending_indices: &[usize]) {
        for &index in ascending_indices.iter().rev() {
            self.invalid_parts.push(self.part_indices.remove(index));
            self.items.signatures.remove(index);
            self.items.keys.remove(index);
        }
    }

    /// Rejects the parts that spoil the pairing check. Returns the remaining sum if it is a valid signature.
    fn compute_valid_sum(&mut self, method: SearchMethod) -> Option<G1Affine> {
        self.reject_items(&self.items.find_invalid(method));
        Some(Weights::Equal.add_points(&self.items.signatures).into()).filter(is_valid_signature)
    }
}

/// A part that overlaps an earlier one is neither added nor listed, so no signer ever counts twice.
pub fn aggregate_parts(
    vote_keys: &VoteKeys,
    message: G1Affine,
    parts: &[&Aggregate],
    method: SearchMethod,
) -> Aggregation {
    let items = Batch { message, signatures: vec![], keys: vec![], has_secret_coefficients: false };
    let mut batch = PartBatch { items, part_indices: vec![], invalid_parts: vec![] };
    let mut signers = Bitmap::new(vote_keys.get_count());
    let signatures = decompress_points(&parts.iter().map(|part| part.signature).collect::<Vec<_>>());
    for (index, (part, signature)) in parts.iter().zip(signatures).enumerate() {
        let signature = signature.filter(|point| bool::from(!point.is_identity()));
        match signature.zip(vote_keys.add_keys(&part.signers)) {
            None => batch.invalid_parts.push(index),
            Some((signature, key)) if part.signers.is_disjoint(&signers) => {
                signers.union_with(&part.signers);
                batch.part_indices.push(index);
                batch.items.signatures.push(signature.into());
                batch.items.keys.push(key);
            }
            Some(_) => {}
        }
    }
    let sum = batch.compute_valid_sum(method).or_else(|| {
        let is_outside_subgroup = |&index: &usize| !is_valid_signature(&batch.items.signatures[index].into());
        let indices: Vec<usize> = (0..batch.part_indices.len()).filter(is_outside_subgroup).collect();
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
