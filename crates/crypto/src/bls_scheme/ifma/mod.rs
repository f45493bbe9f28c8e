//! Arithmetic on eight field elements at once, with the 52-bit multiply-add instructions of AVX-512 IFMA.
//!
//! Each operation has a counterpart in `blst` with the same result, which runs on all other processors and against
//! which the tests compare it. `journal/vector-arithmetic.md` has the gain of each.

mod buckets;
mod field;
mod keys;
mod lines;
mod pairing;
mod point;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use blst::blst_fp12;
use blstrs::{G1Affine, G1Projective, G2Affine};
use tiercert_types::{PublicKey, Signature};

use super::vector::is_vector_arithmetic_enabled;
use crate::curve::Scalars;

pub use self::{field::LANE_COUNT, lines::Lines};

/// Proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub struct Ifma(());

impl Ifma {
    /// Returns `None` if the instructions are missing, if vector arithmetic is disabled, or if `TIERCERT_AVX2_ONLY` is set.
    /// That variable only costs time. Set it to test or to time the code of a processor without AVX-512.
    pub fn detect() -> Option<Self> {
        static IS_ENABLED: LazyLock<bool> = LazyLock::new(|| {
            is_x86_feature_detected!("avx512f")
                && is_x86_feature_detected!("avx512ifma")
                && is_vector_arithmetic_enabled()
                && std::env::var_os("TIERCERT_AVX2_ONLY").is_none_or(|value| value.is_empty())
        });
        IS_ENABLED.then_some(Self(()))
    }

    pub fn decompress_points(self, signatures: &[Signature]) -> Vec<Option<G1Affine>> {
        // SAFETY: `self` proves that the processor has the target features.
        signatures.chunks(LANE_COUNT).flat_map(|chunk| unsafe { point::decompress_points(chunk) }).collect()
    }

    /// See [`keys::decode_keys`].
    pub fn decode_keys(self, keys: &[PublicKey]) -> Vec<Option<G2Affine>> {
        // SAFETY: as above.
        keys.chunks(LANE_COUNT).flat_map(|chunk| unsafe { keys::decode_keys(chunk) }).collect()
    }

    /// Returns whether each of `points` is in the subgroup and is not the identity.
    pub fn check_subgroup(self, points: &[G1Affine]) -> Vec<bool> {
        // SAFETY: as above.
        points.chunks(LANE_COUNT).flat_map(|chunk| unsafe { point::check_subgroup(chunk) }).collect()
    }

    /// See [`super::bulk::multiply_rows`].
    pub fn multiply_rows(
        self,
        points: &[G1Affine],
        scalars: &Scalars,
        row_length: usize,
    ) -> Vec<G1Projective> {
        let terms: Vec<_> = points.iter().zip(scalars.iter()).collect();
        let rows: Vec<_> = terms.chunks(row_length).collect();
        // SAFETY: as above.
        rows.chunks(LANE_COUNT)
            .flat_map(|rows| unsafe { point::multiply_rows(rows, scalars.bit_count) })
            .collect()
    }

    /// Returns the sum of all products, in a time that depends on the `scalars`.
    pub fn multiply_in_buckets(self, points: &[G1Affine], scalars: &Scalars) -> G1Projective {
        // SAFETY: as above.
        unsafe { buckets::multiply_points(points, scalars) }
    }

    /// `key` is in the subgroup and is not the identity.
    pub fn compute_lines(self, key: &G2Affine) -> Lines {
        // SAFETY: as above.
        unsafe { Lines::new(key) }
    }

    /// See [`super::pairing::run_miller_loop_portably`]. The results differ by a factor in Fp2.
    pub fn run_miller_loop(self, pairs: &[(G1Affine, &Lines)], root: Option<&blst_fp12>) -> blst_fp12 {
        // SAFETY: as above.
        unsafe { pairing::run_miller_loop(pairs, root) }
    }

    pub fn exponentiate_finally(self, value: blst_fp12) -> blst_fp12 {
        // SAFETY: as above.
        unsafe { pairing::exponentiate_finally(value) }
    }

    /// See [`super::hint::multiply_powers_portably`].
    pub fn multiply_powers(self, table: &[blst_fp12], digits: &[usize]) -> blst_fp12 {
        // SAFETY: as above.
        unsafe { pairing::multiply_powers(table, digits) }
    }
}
