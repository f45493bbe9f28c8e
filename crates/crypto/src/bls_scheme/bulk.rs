//! Operations on many points, in vector lanes where the processor has them and with `blst` otherwise.

use blstrs::{G1Affine, G1Projective, G2Affine};
use group::CurveAffine;
use tiercert_types::{PublicKey, Signature};

use super::ifma::{Ifma, LANE_COUNT};
use crate::curve::{BulkPoint, Scalars, decode_trusted_key, decompress_point, is_valid_signature};

/// Below this, adding up the buckets costs more than a table for each point.
const MIN_POINTS_FOR_BUCKETS: usize = 128;

/// All lanes together take about as long as `blst` takes for one or two points.
fn select_ifma(point_count: usize) -> Option<Ifma> {
    Ifma::detect().filter(|_| point_count >= 2)
}

/// The results are on the curve, but may be the identity or outside the subgroup.
pub fn decompress_points(signatures: &[Signature]) -> Vec<Option<G1Affine>> {
    match select_ifma(signatures.len()) {
        Some(ifma) => ifma.decompress_points(signatures),
        None => signatures.iter().map(decompress_point).collect(),
    }
}

/// Returns [`decode_trusted_key`] of each of `keys`, or `None` if one does not decode.
pub fn decode_trusted_keys(keys: &[PublicKey]) -> Option<Vec<G2Affine>> {
    let points =
        select_ifma(keys.len()).map_or_else(|| vec![None; keys.len()], |ifma| ifma.decode_keys(keys));
    points.into_iter().zip(keys).map(|(point, key)| point.or_else(|| decode_trusted_key(key))).collect()
}

/// Replaces the identity and every point outside the subgroup by `None`.
pub fn keep_valid_signatures(points: Vec<Option<G1Affine>>) -> Vec<Option<G1Affine>> {
    let points: Vec<_> = points.into_iter().map(|point| point.unwrap_or(G1Affine::identity())).collect();
    let verdicts = match select_ifma(points.len()) {
        Some(ifma) => ifma.check_subgroup(&points),
        None => points.iter().map(is_valid_signature).collect(),
    };
    points.into_iter().zip(verdicts).map(|(point, is_valid)| is_valid.then_some(point)).collect()
}

pub fn decode_signatures(signatures: &[Signature]) -> Vec<Option<G1Affine>> {
    keep_valid_signatures(decompress_points(signatures))
}

/// Returns the sum of the products of `points` and `scalars` for each row of `row_length` terms. No point may be the
/// identity.
pub fn multiply_rows(points: &[G1Affine], scalars: &Scalars, row_length: usize) -> Vec<G1Projective> {
    if let Some(ifma) = select_ifma(points.len()) {
        return ifma.multiply_rows(points, scalars, row_length);
    }
    if row_length == 1 {
        return scalars.multiply_each(points);
    }
    let multiply_row = |(points, scalars): (&[G1Affine], Scalars)| G1Affine::multiply_all(points, &scalars);
    points.chunks(row_length).zip(scalars.split_rows(row_length)).map(multiply_row).collect()
}

/// Returns the sum of all products, in a time that depends on the `scalars`.
pub fn multiply_points(points: &[G1Affine], scalars: &Scalars) -> G1Projective {
    match select_ifma(points.len()) {
        Some(ifma) if points.len() >= MIN_POINTS_FOR_BUCKETS => ifma.multiply_in_buckets(points, scalars),
        Some(ifma) => ifma.multiply_rows(points, scalars, points.len().div_ceil(LANE_COUNT)).iter().sum(),
        None => G1Affine::multiply_all(points, scalars),
    }
}
