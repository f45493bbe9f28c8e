//! Adds vote signatures, and traces an invalid sum to its parts.
//!
//! The parts carry no random coefficients: errors that cancel leave a valid sum, which is all that is claimed.
//! For the same reason only the sum gets a subgroup check, unless it fails that check.

use blstrs::{G1Affine, G2Projective};
use group::{CurveAffine, Group};
use tiercert_types::{Aggregate, Bitmap};

use super::{
    bulk::decompress_points,
    pairing::Residual,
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

    /// Returns the sum if it is in the subgroup and is not the identity.
    fn compute_sum(&self) -> Option<G1Affine> {
        Some(Weights::Equal.add_points(&self.items.signatures).into()).filter(is_valid_signature)
    }

    /// Rejects the invalid parts, and returns the sum of the others. `residual` is that of all parts, if it is known.
    fn remove_invalid(&mut self, method: SearchMethod, residual: Option<Residual>) -> Option<G1Affine> {
        self.reject_items(&match residual {
            Some(residual) => self.items.search_items(method, residual),
            None => self.items.find_invalid(method),
        });
        self.compute_sum().or_else(|| {
            let is_outside_subgroup =
                |&index: &usize| !is_valid_signature(&self.items.signatures[index].into());
            let indices: Vec<usize> = (0..self.part_indices.len()).filter(is_outside_subgroup).collect();
            self.reject_items(&indices);
            self.reject_items(&self.items.find_invalid(method));
            self.compute_sum()
        })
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
        let is_well_formed = part.signers.is_valid_for(vote_keys.get_count()) && !part.signers.is_empty();
        match signature.filter(|_| is_well_formed) {
            None => batch.invalid_parts.push(index),
            Some(signature) if part.signers.is_disjoint(&signers) => {
                signers.union_with(&part.signers);
                batch.part_indices.push(index);
                batch.items.signatures.push(signature.into());
            }
            Some(_) => {}
        }
    }
    // The key of all signers costs far less than the key of each part, which only a search needs.
    let key = vote_keys.add_keys(&signers).filter(|_| method != SearchMethod::OneByOne);
    let total = G1Affine::from(Weights::Equal.add_points(&batch.items.signatures));
    let residual = key.map(|key| Residual::compute(&total, &message, &key.into()));
    let sum = Some(total)
        .filter(|total| residual.is_some_and(|residual| residual.is_one()) && is_valid_signature(total));
    let sum = sum.or_else(|| {
        let keys =
            Vec::from_iter(batch.part_indices.iter().map(|&index| vote_keys.add_keys(&parts[index].signers)));
        batch.items.keys = keys.iter().map(|key| key.unwrap_or(G2Projective::identity())).collect();
        // If a key of the genesis does not decode, `residual` is unknown too.
        batch.reject_items(&Vec::from_iter((0..keys.len()).filter(|&index| keys[index].is_none())));
        batch.remove_invalid(method, residual)
    });
    let aggregate = sum.map(|sum| {
        let mut signers = Bitmap::new(vote_keys.get_count());
        batch.part_indices.iter().for_each(|&index| signers.union_with(&parts[index].signers));
        Aggregate { signers, signature: encode_signature(sum) }
    });
    batch.invalid_parts.sort_unstable();
    Aggregation { aggregate, invalid_parts: batch.invalid_parts }
}
