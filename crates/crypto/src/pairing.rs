//! Products of pairings: one Miller loop for all pairs, over precomputed lines, and one final exponentiation.

use std::{
    ops::{Div, Mul},
    sync::LazyLock,
};

use blst::{blst_fp, blst_fp6, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Affine};
use group::CurveAffine;

use crate::{bulk::multiply_rows, curve::Scalars, ifma::Ifma};

const LINE_COUNT: usize = 68;
/// The absolute value of the curve parameter z.
pub const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;

static NEGATED_GENERATOR: LazyLock<KeyLines> = LazyLock::new(|| KeyLines::new(&-G2Affine::generator()));

/// The line coefficients of the Miller loop of one G2 point (19 KiB). The identity has none.
#[derive(Clone)]
pub struct KeyLines(pub Vec<blst_fp6>);

impl KeyLines {
    pub fn new(key: &G2Affine) -> Self {
        if key.is_identity().into() {
            return Self(Vec::new());
        }
        let mut lines = vec![blst_fp6::default(); LINE_COUNT];
        // SAFETY: `lines` has the 68 elements that the function writes.
        unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), key.as_ref()) };
        Self(lines)
    }
}

/// In the target group, the conjugate is the inverse.
pub fn conjugate(mut value: blst_fp12) -> blst_fp12 {
    // SAFETY: the pointer is valid.
    unsafe { blst::blst_fp12_conjugate(&mut value) };
    value
}

/// Returns the inverse of the product of the pairings: the conjugation for the negative z is omitted.
pub fn multiply_pairings_portably(pairs: &[(G1Affine, &[blst_fp6])]) -> blst_fp12 {
    // The lines of `blst` are evaluated at (-2x, 2y).
    let scale_point = |point: &G1Affine| [-(point.x() + point.x()), point.y() + point.y()].map(blst_fp::from);
    let pairs: Vec<_> = pairs.iter().map(|(point, lines)| (scale_point(point), lines)).collect();
    let (mut product, mut line_index) = (blst_fp12::default(), 0);
    let product_pointer = &raw mut product;
    for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
        // SAFETY: the pointers are valid, and `blst` allows the output to alias an input.
        unsafe { blst::blst_fp12_sqr(product_pointer, product_pointer) };
        for _ in 0..=CURVE_PARAMETER >> bit & 1 {
            for (coordinates, lines) in &pairs {
                let mut line = lines[line_index];
                for (term, coordinate) in line.fp2[1..].iter_mut().zip(coordinates) {
                    for part in term.fp.each_mut().map(std::ptr::from_mut) {
                        // SAFETY: as above.
                        unsafe { blst::blst_fp_mul(part, part, coordinate) };
                    }
                }
                // SAFETY: as above.
                unsafe { blst::blst_fp12_mul_by_xy00z0(product_pointer, product_pointer, &line) };
            }
            line_index += 1;
        }
    }
    product.final_exp()
}

/// One pairing check as `blst` performs it, with nothing precomputed. It defines the serial cost of a point.
pub fn verify_with_reference_pairing(signature: &G1Affine, message: &G1Affine, key: &G2Affine) -> bool {
    let keys = [*(-G2Affine::generator()).as_ref(), *key.as_ref()];
    Residual(blst_fp12::miller_loop_n(&keys, &[*signature.as_ref(), *message.as_ref()]).final_exp()).is_one()
}

/// The quotient `e(message, key) / e(signature, generator)`, in the target group. It is one exactly if the
/// signature equation holds, and the residual of a sum is the product of the residuals of its terms.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Residual(blst_fp12);

impl Residual {
    pub fn compute(signature: &G1Affine, message: &G1Affine, key: &G2Affine) -> Self {
        Self::multiply_pairings(&[(*signature, &NEGATED_GENERATOR), (*message, &KeyLines::new(key))])
    }

    fn multiply_pairings(pairs: &[(G1Affine, &KeyLines)]) -> Self {
        let mut pairs: Vec<_> = pairs.iter().map(|(point, lines)| (*point, &lines.0[..])).collect();
        pairs.retain(|(point, lines)| !lines.is_empty() && bool::from(!point.is_identity()));
        Self(match Ifma::detect() {
            Some(ifma) => ifma.multiply_pairings(&pairs),
            None => multiply_pairings_portably(&pairs),
        })
    }

    pub fn is_one(&self) -> bool {
        *self == Self::default()
    }

    /// Iterates over `self`, `self^2`, `self^3` and so on.
    pub fn iter_powers(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), move |power| Some(*power * self))
    }
}

impl Mul for Residual {
    type Output = Self;

    fn mul(self, factor: Self) -> Self {
        Self(self.0 * factor.0)
    }
}

impl Div for Residual {
    type Output = Self;

    fn div(self, divisor: Self) -> Self {
        self.mul(Self(conjugate(divisor.0)))
    }
}

/// The equation `e(signature, generator) = e(message, key)`. `signature` has passed the subgroup check, and
/// neither it nor `message` is the identity.
pub struct Equation<'a> {
    pub signature: G1Affine,
    pub message: G1Affine,
    pub key: std::borrow::Cow<'a, KeyLines>,
}

/// Whether all `equations` hold. All but the first get a fresh 128-bit weight, so errors cannot cancel.
pub fn verify_equations(equations: &[Equation<'_>]) -> bool {
    let Some((first, others)) = equations.split_first() else { return true };
    let points: Vec<_> = others.iter().flat_map(|equation| [equation.signature, equation.message]).collect();
    let weights = Scalars::from_coefficients(others.iter().flat_map(|_| [rand::random(); 2]));
    let mut signature = G1Projective::from(first.signature);
    let mut pairs = vec![(first.message, &*first.key)];
    for (equation, weighted) in others.iter().zip(multiply_rows(&points, &weights, 1).chunks(2)) {
        signature += weighted[0];
        pairs.push((weighted[1].into(), &*equation.key));
    }
    pairs.push((signature.into(), &*NEGATED_GENERATOR));
    Residual::multiply_pairings(&pairs).is_one()
}
