//! Products of pairings: one Miller loop for all pairs, over precomputed lines, and one final exponentiation.

use std::{
    borrow::Cow,
    ops::{Div, Mul},
    sync::{LazyLock, OnceLock},
};

use blst::{blst_fp, blst_fp6, blst_fp12};
use blstrs::{G1Affine, G2Affine};
use group::CurveAffine;

use super::{
    avx2::Avx2,
    bulk::multiply_rows,
    ifma::{Ifma, Lines},
};
use crate::{
    curve::{CURVE_PARAMETER, apply_frobenius, conjugate},
    equation::{Equation, fold_equations},
};

const LINE_COUNT: usize = 68;

static NEGATED_GENERATOR: LazyLock<Key> = LazyLock::new(|| Key::new_fixed(-G2Affine::generator()));

/// Returns the line coefficients of the Miller loop of `key`, which is not the identity.
pub fn compute_lines_portably(key: &G2Affine) -> Vec<blst_fp6> {
    let mut lines = vec![blst_fp6::default(); LINE_COUNT];
    // SAFETY: `lines` has the 68 elements that the function writes.
    unsafe { blst::blst_precompute_lines(lines.as_mut_ptr(), key.as_ref()) };
    lines
}

/// A G2 point, which keeps its lines (19 or 27 KiB) from their first use on.
#[derive(Clone)]
struct Key {
    point: G2Affine,
    /// Whether the lines are used again and again.
    is_fixed: bool,
    portable_lines: OnceLock<Vec<blst_fp6>>,
    vector_lines: OnceLock<Lines>,
}

impl Key {
    fn new(point: G2Affine) -> Self {
        Self { point, is_fixed: false, portable_lines: OnceLock::new(), vector_lines: OnceLock::new() }
    }

    fn new_fixed(point: G2Affine) -> Self {
        Self { is_fixed: true, ..Self::new(point) }
    }

    fn get_portable_lines(&self) -> &[blst_fp6] {
        self.portable_lines.get_or_init(|| {
            let mut lines = compute_lines_portably(&self.point);
            if let Some(avx2) = Avx2::detect().filter(|_| self.is_fixed) {
                avx2.normalize_lines(&mut lines);
            }
            lines
        })
    }

    fn get_vector_lines(&self, ifma: Ifma) -> &Lines {
        self.vector_lines.get_or_init(|| ifma.compute_lines(&self.point))
    }
}

/// Returns the Miller value of `pairs` times `root^(-z)`. The conjugation for the negative z is omitted, which inverts
/// the product of the pairings.
pub fn run_miller_loop_portably(pairs: &[(G1Affine, &[blst_fp6])], root: Option<&blst_fp12>) -> blst_fp12 {
    // The lines of `blst` are evaluated at (-2x, 2y).
    let scale_point = |point: &G1Affine| [-(point.x() + point.x()), point.y() + point.y()].map(blst_fp::from);
    let pairs: Vec<_> = pairs.iter().map(|(point, lines)| (scale_point(point), lines)).collect();
    let (mut product, mut line_index) = (root.copied().unwrap_or_default(), 0);
    let product_pointer = &raw mut product;
    for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
        // SAFETY: the pointers are valid, and `blst` allows the output to alias an input.
        unsafe { blst::blst_fp12_sqr(product_pointer, product_pointer) };
        if let Some(root) = root.filter(|_| CURVE_PARAMETER >> bit & 1 == 1) {
            // SAFETY: as above.
            unsafe { blst::blst_fp12_mul(product_pointer, product_pointer, root) };
        }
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
    product
}

/// Returns the Miller value of `pairs`, times `root^(p - z)` if there is one.
fn run_miller_loop(pairs: &[(G1Affine, &Key)], root: Option<&blst_fp12>) -> blst_fp12 {
    let pairs = pairs.iter().filter(|(point, key)| (!point.is_identity() & !key.point.is_identity()).into());
    let value = match Ifma::detect() {
        Some(ifma) => ifma.run_miller_loop(
            &Vec::from_iter(pairs.map(|(point, key)| (*point, key.get_vector_lines(ifma)))),
            root,
        ),
        None => {
            let pairs = Vec::from_iter(pairs.map(|(point, key)| (*point, key.get_portable_lines())));
            match Avx2::detect() {
                Some(avx2) => avx2.run_miller_loop(&pairs, root),
                None => run_miller_loop_portably(&pairs, root),
            }
        }
    };
    root.map_or(value, |root| value * apply_frobenius(root, 1))
}

/// The quotient `e(message, key) / e(signature, generator)`, in the target group. It is one exactly if the
/// signature equation holds, and the residual of a sum is the product of the residuals of its terms.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Residual(blst_fp12);

impl Residual {
    pub fn compute(signature: &G1Affine, message: &G1Affine, key: &G2Affine) -> Self {
        Self::multiply_pairings(&[(*signature, &*NEGATED_GENERATOR), (*message, &Key::new(*key))])
    }

    fn multiply_pairings(pairs: &[(G1Affine, &Key)]) -> Self {
        Self::from_miller_value(run_miller_loop(pairs, None))
    }

    pub fn from_miller_value(value: blst_fp12) -> Self {
        Self(Ifma::detect().map_or_else(|| value.final_exp(), |ifma| ifma.exponentiate_finally(value)))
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

/// Verifies equations with the lines of the generator and of the group key precomputed.
pub struct EquationChecker {
    group_key: Key,
}

impl EquationChecker {
    pub fn new(group_key: G2Affine) -> Self {
        Self { group_key: Key::new_fixed(group_key) }
    }

    fn get_key(&self, point: G2Affine) -> Cow<'_, Key> {
        let fixed_key = [&self.group_key, &*NEGATED_GENERATOR].into_iter().find(|key| key.point == point);
        fixed_key.map_or_else(|| Cow::Owned(Key::new(point)), Cow::Borrowed)
    }

    /// Returns the Miller value of `equation`, times `root^(p - z)` if there is one.
    pub fn run_miller_loop(&self, equation: &Equation, root: Option<&blst_fp12>) -> blst_fp12 {
        let key = self.get_key(equation.key);
        run_miller_loop(&[(equation.signature, &NEGATED_GENERATOR), (equation.message, &key)], root)
    }

    /// Has the result of [`crate::equation::verify_equations`].
    pub fn verify_equations(&self, equations: &[Equation]) -> bool {
        let pairs = fold_equations(equations, |points, weights| multiply_rows(points, weights, 1));
        let keys: Vec<_> = pairs.iter().map(|(_, key)| self.get_key(*key)).collect();
        let pairs: Vec<_> = pairs.iter().zip(&keys).map(|((point, _), key)| (*point, &**key)).collect();
        Residual::multiply_pairings(&pairs).is_one()
    }
}
