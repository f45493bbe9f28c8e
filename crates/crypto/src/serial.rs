//! The steps of the serial cost of a share, as plain `blst` calls for each point.

use blstrs::{G1Affine, G1Projective, G2Affine, Scalar};
use tiercert_types::Signature;

use crate::{
    curve::decode_signature,
    equation::{Equation, verify_equations},
};

/// Decompression and a subgroup check.
pub fn decode_each_point(points: &[Signature]) -> Vec<Option<G1Affine>> {
    points.iter().map(decode_signature).collect()
}

/// A pairing check, with nothing precomputed and no early exit.
pub fn verify_each_point(points: &[G1Affine], message: &G1Affine, keys: &[G2Affine]) -> bool {
    let equations =
        points.iter().zip(keys).map(|(&signature, &key)| Equation { signature, message: *message, key });
    equations.filter(|&equation| verify_equations(&[equation])).count() == points.len()
}

/// A scalar multiplication.
pub fn multiply_each_point(points: &[G1Affine], scalars: &[Scalar]) -> G1Projective {
    points.iter().zip(scalars).map(|(point, scalar)| point * scalar).sum()
}
