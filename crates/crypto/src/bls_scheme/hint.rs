//! Hints, with which the recipients of a certificate verify it at about half the cost.
//!
//! A hint is untrusted. It can only shorten the check of a valid signature: if it does not fit, the plain check decides.
//!
//! | Part | The verifier checks | It replaces |
//! |---|---|---|
//! | A curve point Q | `(1 - z) Q` encodes to the signature | The square root and the subgroup check, as `1 - z` clears the cofactor (RFC 9380, 8.8.1) |
//! | A non-zero d of Fp12 | `(f d^(p - z))^E = 1`, for the Miller value f and `E = (p^6 - 1) (p^2 + 1)` | The final exponentiation |
//!
//! The second is the residue witness of Novakovic and Eagen ("On Proving Pairings"). The final exponent F is
//! `(p^12 - 1) / r`, a multiple of E. And r divides `p - z`, so `d^((p - z) F) = 1` for any d, which leaves `f^F = 1`.
//! The power `d^(-z)` shares the squarings of the Miller loop.

use blst::{blst_fp6, blst_fp12};
use blstrs::{G1Affine, G1Projective, Scalar};
use ff::Field;
use group::{CurveAffine, Group};
use tiercert_types::{ByteArray, Signature};

use super::ifma::Ifma;
use crate::{
    Hint,
    curve::{CURVE_PARAMETER, apply_frobenius, conjugate, decode_uncompressed, encode_signature, invert},
};

const FIELD_BYTES: usize = 48;

/// The digits in base p of `-1 / ((p - z) E)` modulo `(p^4 - p^2 + 1) / r`. An error here could only make hints useless.
const ROOT_EXPONENT: [[u64; 6]; 4] = [
    [
        0x102e_bbf8_4072_87f4,
        0x12df_7980_6a76_a947,
        0xbaaa_e50d_a4ba_d32e,
        0x3df2_13ee_b929_a9dd,
        0x7404_d8b2_a2d7_166e,
        0x067c_134c_76cd_5b09,
    ],
    [
        0xeddf_0b48_c8c2_24dd,
        0xf79c_da91_72fc_59f6,
        0x6dbd_e098_dee6_b448,
        0x8a90_19a1_b2f7_8204,
        0x988f_8f5f_7c09_c92d,
        0x0c42_7e20_f01e_877a,
    ],
    [
        0x4b8d_4db4_048c_ba80,
        0xf93d_5482_12d7_9769,
        0x90b2_ab36_f418_c8f8,
        0xdb18_c849_0d5a_146b,
        0x440d_7532_9731_630f,
        0x07fa_f468_dfc7_4717,
    ],
    [
        0x518d_fe91_348d_c78a,
        0x07d5_bdfb_bf1f_628f,
        0x0000_0000_0000_0000,
        0x0000_0000_0000_0000,
        0x0000_0000_0000_0000,
        0x0000_0000_0000_0000,
    ],
];

/// Returns the point that `signature` encodes, if `hint` shows that it is in the subgroup and is not the identity.
pub fn decode_signature(signature: &Signature, hint: &Hint) -> Option<G1Affine> {
    let preimage = decode_uncompressed(&hint.preimage)?;
    let mut product = G1Projective::from(preimage);
    for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
        product = product.double();
        if (CURVE_PARAMETER + 1) >> bit & 1 == 1 {
            product += preimage;
        }
    }
    Some(G1Affine::from(product))
        .filter(|point| bool::from(!point.is_identity()) && encode_signature(*point) == *signature)
}

/// Returns `a + w` for the a of Fp6 in `hint`, which is never zero.
pub fn decode_root(hint: &Hint) -> blst_fp12 {
    let mut root = blst_fp12 { fp6: [blst_fp12::default().fp6[0]; 2] };
    let parts = root.fp6[0].fp2.iter_mut().flat_map(|term| &mut term.fp);
    for (part, mut bytes) in parts.zip(hint.root.0.as_chunks::<FIELD_BYTES>().0.iter().copied()) {
        // Below 2^381, like the abscissas that `blst` converts.
        bytes[0] &= 0x1f;
        // SAFETY: `bytes` has the 48 elements that the function reads.
        unsafe { blst::blst_fp_from_bendian(part, bytes.as_ptr()) };
    }
    root
}

/// Whether `value^E` is one, which means that `value^(p^2 + 1)` is a non-zero element of Fp6.
pub fn is_trivial(value: &blst_fp12) -> bool {
    let [even, odd] = (apply_frobenius(value, 2) * *value).fp6;
    odd == blst_fp6::default() && even != blst_fp6::default()
}

/// Squares and multiplies by `table[digit]` for each of `digits`. The `table` is in the cyclotomic subgroup.
pub fn multiply_powers_portably(table: &[blst_fp12], digits: &[usize]) -> blst_fp12 {
    digits.iter().fold(blst_fp12::default(), |power, &digit| {
        let mut square = power;
        // SAFETY: the pointers are valid.
        unsafe { blst::blst_fp12_cyclotomic_sqr(&mut square, &power) };
        if digit == 0 { square } else { square * table[digit] }
    })
}

/// Returns the d for `miller_value`, if that is of a valid signature.
fn compute_root(miller_value: &blst_fp12) -> blst_fp12 {
    let unitary = conjugate(*miller_value) * invert(miller_value);
    let (mut base, mut table) = (apply_frobenius(&unitary, 2) * unitary, vec![blst_fp12::default()]);
    for _ in ROOT_EXPONENT {
        let products = Vec::from_iter(table[1..].iter().map(|entry| *entry * base));
        table.extend([base].into_iter().chain(products));
        base = apply_frobenius(&base, 1);
    }
    let gather_bits = |bit: usize| {
        ROOT_EXPONENT.iter().rfold(0, |bits, words| 2 * bits + (words[bit / 64] >> (bit % 64) & 1) as usize)
    };
    let digits = Vec::from_iter((0..8 * FIELD_BYTES).rev().map(gather_bits));
    match Ifma::detect() {
        Some(ifma) => ifma.multiply_powers(&table, &digits),
        None => multiply_powers_portably(&table, &digits),
    }
}

/// `miller_value` is that of the equation of `signature`.
pub fn compute_hint(signature: &G1Affine, miller_value: &blst_fp12) -> Hint {
    let inverse = Scalar::from(CURVE_PARAMETER + 1).invert().expect("1 - z is below the group order");
    // The power E removes any factor in Fp6, so d is divided by its coefficient of w.
    let [even, odd] =
        compute_root(miller_value).fp6.map(|half| blst_fp12 { fp6: [half, blst_fp6::default()] });
    let (quotient, mut root) = ((even * invert(&odd)).fp6[0], ByteArray([0; _]));
    let parts = quotient.fp2.iter().flat_map(|term| &term.fp);
    for (part, bytes) in parts.zip(root.0.as_chunks_mut::<FIELD_BYTES>().0) {
        // SAFETY: `bytes` has the 48 elements that the function writes.
        unsafe { blst::blst_bendian_from_fp(bytes.as_mut_ptr(), part) };
    }
    Hint { preimage: ByteArray(G1Affine::from(signature * inverse).to_uncompressed()), root }
}

#[cfg(test)]
mod tests {
    use blstrs::G2Affine;

    use super::*;
    use crate::{
        bls_scheme::pairing::{EquationChecker, compute_lines_portably, run_miller_loop_portably},
        equation::Equation,
    };

    /// The tests of the scheme cannot see this, because the plain check has the same result.
    #[test]
    fn a_computed_hint_suffices_exactly_for_a_valid_signature() {
        let checker = EquationChecker::new(G2Affine::generator());
        for error in [0, 0, 0, 1, 2] {
            let (secret, message) =
                (Scalar::random(&mut rand::rng()), G1Projective::random(&mut rand::rng()));
            let signature = G1Affine::from(message * (secret + Scalar::from(error)));
            let equation =
                Equation { signature, message: message.into(), key: (G2Affine::generator() * secret).into() };
            let hint = compute_hint(&signature, &checker.run_miller_loop(&equation, None));
            assert_eq!(decode_signature(&encode_signature(signature), &hint), Some(signature));
            assert_eq!(
                is_trivial(&checker.run_miller_loop(&equation, Some(&decode_root(&hint)))),
                error == 0
            );
            // A sender with vector instructions and a recipient without, or the reverse.
            let lines = [-G2Affine::generator(), equation.key].map(|key| compute_lines_portably(&key));
            let (pairs, root) =
                ([(signature, &lines[0][..]), (equation.message, &lines[1][..])], decode_root(&hint));
            let value = run_miller_loop_portably(&pairs, Some(&root)) * apply_frobenius(&root, 1);
            assert_eq!(is_trivial(&value), error == 0);
            let portable_hint = compute_hint(&signature, &run_miller_loop_portably(&pairs, None));
            assert_eq!(portable_hint, hint);
        }
    }

    #[test]
    fn required_zero_is_not_trivial() {
        assert!(is_trivial(&blst_fp12::default()) && !is_trivial(&blst_fp12 { fp6: Default::default() }));
    }
}
