//! One pairing product, with the six coefficients of an Fp12 value in six lanes.
//!
//! Fp12 is Fp2[w] / (w^6 - xi), with xi = 1 + i. Lane k holds the coefficient of w^k, and lanes 6 and 7 are unused.
//! A product is a sum of lane-wise Fp2 products of permuted factors, with a single reduction at the end.

use std::arch::x86_64::*;

use blst::{blst_fp, blst_fp12};
use blstrs::G1Affine;

use super::{
    field::{Element, LANE_COUNT, Operand, Product, create_vector},
    lines::{LineBatch, Lines},
};
use crate::curve::{CURVE_PARAMETER, apply_frobenius, conjugate, invert};

const DEGREE: usize = 6;
const EVEN_LANES: u8 = 0b0101_0101;
/// A cyclotomic squaring doubles the bound of its input, so the value is reduced after this many.
const MAX_UNREDUCED_SQUARINGS: u32 = 6;

type Indices = [u64; LANE_COUNT];

/// Fp2 values in lanes.
#[derive(Clone, Copy)]
struct Complex {
    real: Element,
    imaginary: Element,
}

/// The real part, the imaginary part and their sum: the operands of a Karatsuba multiplication.
type Factor = [Operand; 3];

/// The lane indices that multiply by w^power. Indices from 8 on select from the factor times xi.
const fn get_rotation(power: usize) -> Indices {
    let (mut indices, mut lane) = ([0; LANE_COUNT], 0);
    while lane < DEGREE {
        indices[lane] = if lane >= power { lane - power } else { LANE_COUNT + DEGREE + lane - power } as u64;
        lane += 1;
    }
    indices
}

impl Complex {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn load(value: &blst_fp12) -> Self {
        let get_parts =
            |part: usize| (0..DEGREE).map(move |power| value.fp6[power % 2].fp2[power / 2].fp[part]);
        Self { real: Element::load(get_parts(0)), imaginary: Element::load(get_parts(1)) }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn store(&self) -> blst_fp12 {
        let (real, imaginary, mut value) = (self.real.store(), self.imaginary.store(), blst_fp12::default());
        for power in 0..DEGREE {
            value.fp6[power % 2].fp2[power / 2].fp = [real[power], imaginary[power]];
        }
        value
    }

    /// In the cyclotomic subgroup, the conjugate is the inverse.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn conjugate(&self) -> Self {
        Self { real: self.real.negate(!EVEN_LANES), imaginary: self.imaginary.negate(!EVEN_LANES) }
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn to_factor(self) -> Factor {
        [self.real.carry(), self.imaginary.carry(), self.real.add(&self.imaginary).carry()]
    }

    /// Adds the lane-wise products of `terms`. Each is a left factor with the indices that permute it, and the
    /// indices that select the right factor from `self` and `self` times xi. The first `doubled_count` terms count twice.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add_products(&self, terms: &[(Option<&Factor>, Indices, Indices)], doubled_count: usize) -> Self {
        let factor = self.to_factor();
        let (difference, doubled) =
            (self.real.subtract(&self.imaginary).carry(), self.real.shift_left::<1>().carry());
        let factor_times_xi = [&difference, &factor[2], &doubled];
        let add_terms = |part: usize| {
            let mut product = Product::ZERO;
            for (index, (left, left_indices, right_indices)) in terms.iter().enumerate() {
                let left = &left.unwrap_or(&factor)[part];
                let right = factor[part].permute(factor_times_xi[part], create_vector(*right_indices));
                product.accumulate(&left.permute(left, create_vector(*left_indices)), &right);
                if index + 1 == doubled_count {
                    product = product.double();
                }
            }
            product
        };
        // An array that a loop fills would first be cleared, which costs 5% of a pairing.
        let (reals, imaginaries, sums) = (&add_terms(0), &add_terms(1), &add_terms(2));
        Self {
            real: reals.subtract(imaginaries).reduce(),
            imaginary: sums.subtract(reals).subtract(imaginaries).reduce(),
        }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply(&self, other: &Factor) -> Self {
        let terms: [_; DEGREE] =
            std::array::from_fn(|power| (Some(other), [power as u64; _], get_rotation(power)));
        self.add_products(&terms, 0)
    }

    /// Needs four terms instead of six, as the product of two different coefficients occurs twice.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn square(&self) -> Self {
        const XI: u64 = LANE_COUNT as u64;
        self.add_products(
            &[
                (None, [1, 0, 0, 1, 0, 0, 0, 0], [XI + 5, 1, 2, 2, 4, 5, 0, 0]),
                (None, [2, 3, 3, 4, 1, 2, 0, 0], [XI + 4, XI + 4, XI + 5, XI + 5, 3, 3, 0, 0]),
                (None, [0, 2, 1, 0, 2, 1, 0, 0], [0, XI + 5, 1, 3, 2, 4, 0, 0]),
                (None, [3, 2, 4, 0, 5, 1, 0, 0], [XI + 3, XI + 5, XI + 4, 3, XI + 5, 4, 0, 0]),
            ],
            2,
        )
    }

    /// Multiplies by the line in `lane` of `coefficients`, which are those of 1, w^2 and w^3.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_by_line(&self, coefficients: &[Factor; 3], lane: usize) -> Self {
        let [constant, quadratic, cubic] = coefficients.each_ref().map(Some);
        let lane = [lane as u64; _];
        self.add_products(
            &[
                (constant, lane, get_rotation(0)),
                (quadratic, lane, get_rotation(2)),
                (cubic, lane, get_rotation(3)),
            ],
            0,
        )
    }

    /// The squaring of Granger and Scott, for values in the cyclotomic subgroup:
    ///
    /// ```text
    /// c0 = 3 (a0 a0 + xi a3 a3) - 2 a0    c1 = 3 (2 xi a2 a5) + 2 a1    c2 = 3 (a1 a1 + xi a4 a4) - 2 a2
    /// c3 = 3 (2 a0 a3) + 2 a3             c4 = 3 (a2 a2 + xi a5 a5) - 2 a4    c5 = 3 (2 a1 a4) + 2 a5
    /// ```
    ///
    /// With `2 a b = (a + b)^2 - a^2 - b^2`, these are nine Fp2 squarings, which fit in three lane-wise Fp products.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn square_cyclotomic(&self) -> Self {
        const UPPER_HALF: u8 = 0b0011_1000;
        const LANE_OF_C1: u8 = 0b10;
        let Self { real, imaginary } = self;
        let opposite = create_vector([3, 4, 5, 0, 1, 2, 0, 0]);
        let (real_sum, imaginary_sum) =
            (real.add(&real.permute(opposite)), imaginary.add(&imaginary.permute(opposite)));
        // The real parts of the squares, their imaginary parts, and both parts of the squares of the three sums.
        let factors = [
            (real.add(imaginary).carry(), real.subtract(imaginary).carry()),
            (real.shift_left::<1>().carry(), imaginary.carry()),
            (
                real_sum.add(&imaginary_sum.blend(UPPER_HALF, &real_sum)).carry(),
                real_sum.subtract(&imaginary_sum).blend(UPPER_HALF, &imaginary_sum).carry(),
            ),
        ];
        let multiply = |(left, right): &(Operand, Operand)| {
            let mut product = Product::ZERO;
            product.accumulate(left, right);
            product
        };
        let products = [multiply(&factors[0]), multiply(&factors[1]), multiply(&factors[2])];
        let [real, imaginary] = Product::combine_columns(&products, |[reals, imaginaries, sums]| {
            let select_pair = |column| {
                let select = |indices| _mm512_permutexvar_epi64(create_vector(indices), column);
                (select([0, 2, 1, 0, 2, 1, 0, 0]), select([3, 5, 4, 3, 5, 4, 3, 3]))
            };
            let ((low_real, high_real), (low_imaginary, high_imaginary)) =
                (select_pair(reals), select_pair(imaginaries));
            let (sum_real, sum_imaginary) = select_pair(sums);
            let (reals, imaginaries) =
                (_mm512_add_epi64(low_real, high_real), _mm512_add_epi64(low_imaginary, high_imaginary));
            let (cross_real, cross_imaginary) =
                (_mm512_sub_epi64(sum_real, reals), _mm512_sub_epi64(sum_imaginary, imaginaries));
            let odd_real = _mm512_mask_sub_epi64(cross_real, LANE_OF_C1, cross_real, cross_imaginary);
            let odd_imaginary =
                _mm512_mask_add_epi64(cross_imaginary, LANE_OF_C1, cross_real, cross_imaginary);
            [
                _mm512_mask_sub_epi64(odd_real, EVEN_LANES, reals, high_imaginary),
                _mm512_mask_add_epi64(odd_imaginary, EVEN_LANES, imaginaries, high_real),
            ]
        });
        let quadratic = Self { real: real.reduce(), imaginary: imaginary.reduce() };
        let combine = |quadratic: &Element, linear: &Element| {
            quadratic.triple().add(&linear.shift_left::<1>().negate(EVEN_LANES))
        };
        Self {
            real: combine(&quadratic.real, &self.real),
            imaginary: combine(&quadratic.imaginary, &self.imaginary),
        }
    }
}

/// Evaluates `lines` at the point (-2x, 2y).
#[target_feature(enable = "avx512f,avx512ifma")]
fn evaluate_lines(
    [constant, quadratic, cubic]: &LineBatch,
    x: &Operand,
    y: &Operand,
    factors: &mut [Factor; 3],
) {
    factors[0] = Complex { real: constant[0], imaginary: constant[1] }.to_factor();
    for (factor, ([real, imaginary], coordinate)) in factors[1..].iter_mut().zip([(quadratic, x), (cubic, y)])
    {
        let (real, imaginary) = (real.carry().multiply(coordinate), imaginary.carry().multiply(coordinate));
        *factor = Complex { real, imaginary }.to_factor();
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn run_miller_loop(pairs: &[(G1Affine, &Lines)], root: Option<&blst_fp12>) -> blst_fp12 {
    let load_doubled = |coordinate: blst_fp| Element::load([coordinate; LANE_COUNT]).shift_left::<1>();
    let prepare_point = |point: &G1Affine| {
        (load_doubled(point.as_ref().x).negate(u8::MAX).carry(), load_doubled(point.as_ref().y).carry())
    };
    let points: Vec<_> = pairs.iter().map(|(point, _)| prepare_point(point)).collect();
    let mut evaluated = vec![[[Operand::ZERO; 3]; 3]; pairs.len()];
    let (mut product, mut line_index) = (Complex::load(&root.copied().unwrap_or_default()), 0);
    let root = root.map(|_| product.to_factor());
    for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
        product = product.square();
        if let Some(root) = root.as_ref().filter(|_| CURVE_PARAMETER >> bit & 1 == 1) {
            product = product.multiply(root);
        }
        for _ in 0..=CURVE_PARAMETER >> bit & 1 {
            for (((_, lines), (x, y)), evaluated) in pairs.iter().zip(&points).zip(&mut evaluated) {
                if line_index % LANE_COUNT == 0 {
                    evaluate_lines(&lines.0[line_index / LANE_COUNT], x, y, evaluated);
                }
                product = product.multiply_by_line(evaluated, line_index % LANE_COUNT);
            }
            line_index += 1;
        }
    }
    product.store()
}

/// For each of `factors`, squares `power` and multiplies it by the factor if there is one. All are in the cyclotomic
/// subgroup. Unless `power` comes from a reduction, the first factor must be present.
#[target_feature(enable = "avx512f,avx512ifma")]
fn square_and_multiply<'a>(mut power: Complex, factors: impl Iterator<Item = Option<&'a Factor>>) -> Complex {
    let mut unreduced_count = 0;
    for factor in factors {
        (power, unreduced_count) = (power.square_cyclotomic(), unreduced_count + 1);
        if let Some(factor) = factor {
            (power, unreduced_count) = (power.multiply(factor), 0);
        } else if unreduced_count == MAX_UNREDUCED_SQUARINGS {
            (power, unreduced_count) =
                (Complex { real: power.real.reduce(), imaginary: power.imaginary.reduce() }, 0);
        }
    }
    power
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiply_powers(table: &[blst_fp12], digits: &[usize]) -> blst_fp12 {
    let table = Vec::from_iter(table.iter().map(|entry| Complex::load(entry).to_factor()));
    let factors = digits.iter().map(|&digit| (digit != 0).then(|| &table[digit]));
    square_and_multiply(Complex::load(&blst_fp12::default()), factors).store()
}

/// Raises a value of the cyclotomic subgroup to the power z, which is negative.
#[target_feature(enable = "avx512f,avx512ifma")]
fn raise_to_curve_parameter(value: &Complex) -> Complex {
    let (base, bits) = (value.to_factor(), (0..CURVE_PARAMETER.ilog2()).rev());
    square_and_multiply(*value, bits.map(|bit| (CURVE_PARAMETER >> bit & 1 == 1).then_some(&base)))
        .conjugate()
}

/// Raises to the power `(p^6 - 1) (p^2 + 1) ((z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3)`, as `blst` does.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn exponentiate_finally(value: blst_fp12) -> blst_fp12 {
    let multiply = |left: &Complex, right: &Complex| left.multiply(&right.to_factor());
    let apply_frobenius = |value: &Complex, count| Complex::load(&apply_frobenius(&value.store(), count));
    let unitary = multiply(&Complex::load(&conjugate(value)), &Complex::load(&invert(&value)));
    let base = multiply(&apply_frobenius(&unitary, 2), &unitary);
    let mut power = base;
    for _ in 0..2 {
        power = multiply(&raise_to_curve_parameter(&power), &power.conjugate());
    }
    power = multiply(&raise_to_curve_parameter(&power), &apply_frobenius(&power, 1));
    power = multiply(
        &raise_to_curve_parameter(&raise_to_curve_parameter(&power)),
        &multiply(&apply_frobenius(&power, 2), &power.conjugate()),
    );
    multiply(&power, &multiply(&base.square_cyclotomic(), &base)).store()
}
