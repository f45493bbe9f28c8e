//! Products of pairings: one Miller loop for all pairs, over precomputed lines, and one final exponentiation.

use std::{
    ops::{Div, Mul},
    sync::LazyLock,
};

use blst::{blst_fp6, blst_fp12};
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

use crate::curve::{BulkPoint, Scalars};

const LINE_COUNT: usize = 68;
/// The absolute value of the curve parameter z.
const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;

static NEGATED_GENERATOR: LazyLock<KeyLines> = LazyLock::new(|| KeyLines::new(&-G2Affine::generator()));

/// The line coefficients of the Miller loop of one G2 point (19 KiB). The identity has none.
#[derive(Clone)]
pub struct KeyLines(Vec<blst_fp6>);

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

/// The quotient `e(message, key) / e(signature, generator)`, in the target group. It is one exactly if the
/// signature equation holds, and the residual of a sum is the product of the residuals of its terms.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Residual(blst_fp12);

impl Residual {
    pub fn compute(signature: &G1Affine, message: &G1Affine, key: &G2Affine) -> Self {
        Self::multiply_pairings(&[(*signature, &NEGATED_GENERATOR), (*message, &KeyLines::new(key))])
    }

    fn multiply_pairings(pairs: &[(G1Affine, &KeyLines)]) -> Self {
        // The lines of `blst` are evaluated at (-2x, 2y).
        let pairs: Vec<_> = pairs
            .iter()
            .filter(|(point, lines)| !lines.0.is_empty() && bool::from(!point.is_identity()))
            .map(|(point, lines)| ((-(point.x() + point.x())).into(), (point.y() + point.y()).into(), lines))
            .collect();
        let mut product = blst_fp12::default();
        let product_pointer = &raw mut product;
        let mut line_index = 0;
        let mut multiply_by_next_lines = || {
            for (x, y, lines) in &pairs {
                let mut line = lines.0[line_index];
                let [_, x_term, y_term] = &mut line.fp2;
                for (term, coordinate) in [(x_term, x), (y_term, y)] {
                    for component in &mut term.fp {
                        let component = &raw mut *component;
                        // SAFETY: the pointers are valid, and `blst` allows the output to alias an input.
                        unsafe { blst::blst_fp_mul(component, component, coordinate) };
                    }
                }
                // SAFETY: as above.
                unsafe { blst::blst_fp12_mul_by_xy00z0(product_pointer, product_pointer, &line) };
            }
            line_index += 1;
        };
        for bit in (0..63).rev() {
            // SAFETY: as above.
            unsafe { blst::blst_fp12_sqr(product_pointer, product_pointer) };
            multiply_by_next_lines();
            if CURVE_PARAMETER >> bit & 1 == 1 {
                multiply_by_next_lines();
            }
        }
        // The conjugation for the negative z is omitted: it would invert every residual alike.
        Self(product.final_exp())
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

    fn div(self, mut divisor: Self) -> Self {
        // SAFETY: the pointer is valid. In the target group, the conjugate is the inverse.
        unsafe { blst::blst_fp12_conjugate(&mut divisor.0) };
        self.mul(divisor)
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
    let mut pairs = vec![(first.signature, &*NEGATED_GENERATOR), (first.message, &*first.key)];
    if !others.is_empty() {
        let weights: Vec<u128> = others.iter().map(|_| rand::random()).collect();
        let signatures = others.iter().map(|equation| &equation.signature);
        let sum = G1Affine::multiply_all(signatures, &Scalars::from_coefficients(weights.iter().copied()));
        pairs[0].0 = (sum + first.signature).into();
        pairs.extend(others.iter().zip(weights).map(|(equation, weight)| {
            let message = G1Affine::multiply_all([&equation.message], &Scalars::from_coefficients([weight]));
            (message.into(), &*equation.key)
        }));
    }
    Residual::multiply_pairings(&pairs).is_one()
}
