//! The Miller loop for processors with AVX2 but without AVX-512 IFMA. `journal/cpu-roofline.md` has its gain.

mod field;
mod pairing;
#[cfg(test)]
mod tests;

use blst::{blst_fp6, blst_fp12};
use blstrs::G1Affine;

/// Proof that the processor has the instructions.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    /// Returns `None` if the instructions are missing, or if vector arithmetic is disabled.
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && super::vector::is_vector_arithmetic_enabled())
            .then_some(Self(()))
    }

    /// See [`pairing::normalize_lines`]. It pays off only for lines that are used many times.
    pub fn normalize_lines(self, lines: &mut [blst_fp6]) {
        pairing::normalize_lines(lines);
    }

    /// See [`super::pairing::run_miller_loop_portably`]. The results differ by a non-zero factor in Fp.
    pub fn run_miller_loop(self, pairs: &[(G1Affine, &[blst_fp6])], root: Option<&blst_fp12>) -> blst_fp12 {
        // SAFETY: `self` proves that the processor has the target feature.
        unsafe { pairing::run_miller_loop(pairs, root) }
    }
}
