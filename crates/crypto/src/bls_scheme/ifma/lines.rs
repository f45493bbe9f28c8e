//! The lines of the Miller loop of one G2 point.
//!
//! Each step depends on the one before, so the lanes hold the independent products of one step: four Fp2 products,
//! whose real and imaginary parts are each a sum of two Fp products. Between the products, a value is one vector of limbs.

use std::arch::x86_64::*;

use blst::blst_fp2;
use blstrs::G2Affine;

use super::field::{Element, LANE_COUNT, add_products, create_vector};
use crate::curve::CURVE_PARAMETER;

/// The limbs of a real and an imaginary part, within the bounds of an [`Element`].
#[derive(Clone, Copy)]
struct Value([__m512i; 2]);

/// For each part of a result, the factors `[a, b, c, d]` of `a * b + c * d`.
type Terms = [[__m512i; 4]; 2];

/// The coefficients of 1, w^2 and w^3, to be evaluated at (-2x, 2y) like those of `blst`.
type Line = [Value; 3];

/// Up to eight consecutive lines, one per lane: the real and the imaginary part of each coefficient.
pub type LineBatch = [[Element; 2]; 3];

#[derive(Clone)]
pub struct Lines(pub(super) Vec<LineBatch>);

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn negate_limbs(limbs: __m512i) -> __m512i {
    _mm512_sub_epi64(_mm512_setzero_si512(), limbs)
}

impl Value {
    const ZERO: Self = Self([create_vector([0; _]); 2]);

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn load(value: &blst_fp2) -> Self {
        let [real, imaginary, ..] = Element::load(value.fp).transpose();
        Self([real, imaginary])
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(self, other: Self) -> Self {
        Self([_mm512_add_epi64(self.0[0], other.0[0]), _mm512_add_epi64(self.0[1], other.0[1])])
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn subtract(self, other: Self) -> Self {
        Self([_mm512_sub_epi64(self.0[0], other.0[0]), _mm512_sub_epi64(self.0[1], other.0[1])])
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double(self) -> Self {
        self.add(self)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn triple(self) -> Self {
        self.double().add(self)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_by_12(self) -> Self {
        self.triple().double().double()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_by_xi(self) -> Self {
        let [real, imaginary] = self.0;
        Self([_mm512_sub_epi64(real, imaginary), _mm512_add_epi64(real, imaginary)])
    }
}

/// The terms of `left * right`.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn expand_product(Value([a, b]): Value, Value([c, d]): Value) -> Terms {
    [[a, c, negate_limbs(b), d], [a, d, b, c]]
}

/// The terms of `left^2 - 12 right^2`.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn expand_squares(left: Value, right: Value) -> Terms {
    let scaled = Value::ZERO.subtract(right.multiply_by_12());
    let ([difference, sum], [scaled_difference, _], [_, right_sum]) =
        (left.multiply_by_xi().0, scaled.multiply_by_xi().0, right.multiply_by_xi().0);
    [
        [difference, sum, scaled_difference, right_sum],
        [left.double().0[0], left.0[1], scaled.double().0[0], right.0[1]],
    ]
}

/// Computes up to four results at once.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn compute_products<const COUNT: usize>(terms: [Terms; COUNT]) -> [Value; COUNT] {
    let gather_factor = |factor: usize| {
        let mut lanes = [create_vector([0; _]); LANE_COUNT];
        for (limbs, factors) in lanes.iter_mut().zip(terms.as_flattened()) {
            *limbs = factors[factor];
        }
        Element::from_transposed(lanes).carry()
    };
    let lanes =
        add_products(&gather_factor(0), &gather_factor(1), &gather_factor(2), &gather_factor(3)).transpose();
    std::array::from_fn(|index| Value([lanes[2 * index], lanes[2 * index + 1]]))
}

/// A point of `y^2 = x^3 + 4 xi` in homogeneous coordinates. Each is at most twice the result of a reduction.
///
/// The formulas are those of Costello, Lange and Naehrig. The multiples in a Miller loop are below the group order,
/// so they meet no exceptional case.
struct TwistPoint {
    x: Value,
    y: Value,
    z: Value,
}

impl TwistPoint {
    /// Returns the tangent.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double(&mut self) -> Line {
        let Self { x, y, z } = *self;
        let [yy, zz, xy, yz] = compute_products([
            expand_product(y, y),
            expand_product(z, z),
            expand_product(x, y),
            expand_product(y, z),
        ]);
        // At most 24 times the result of a reduction, so no factor exceeds 576 times.
        let bzz = zz.multiply_by_xi().multiply_by_12();
        let [x, y, z, xx] = compute_products([
            expand_product(xy.double(), yy.subtract(bzz.triple())),
            expand_squares(yy.add(bzz.triple()), bzz),
            expand_product(yy.double().double(), yz.double()),
            expand_product(x, x),
        ]);
        *self = Self { x, y, z };
        [yy.subtract(bzz).double(), xx.triple(), yz.double()]
    }

    /// Returns the chord.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add_affine(&mut self, other_x: Value, other_y: Value) -> Line {
        let Self { x, y, z } = *self;
        let [scaled_x, scaled_y] = compute_products([expand_product(other_x, z), expand_product(other_y, z)]);
        let (dx, dy) = (x.subtract(scaled_x), y.subtract(scaled_y));
        let [dx2, dy2, x_dy, y_dx] = compute_products([
            expand_product(dx, dx),
            expand_product(dy, dy),
            expand_product(other_x, dy),
            expand_product(other_y, dx),
        ]);
        let [dx3, z_dy2, x_dx2] =
            compute_products([expand_product(dx, dx2), expand_product(z, dy2), expand_product(x, dx2)]);
        let sum = dx3.add(z_dy2).subtract(x_dx2.double());
        let [x, minuend, subtrahend, z] = compute_products([
            expand_product(dx, sum),
            expand_product(dy, x_dx2.subtract(sum)),
            expand_product(y, dx3),
            expand_product(z, dx3),
        ]);
        *self = Self { x, y: minuend.subtract(subtrahend), z };
        [x_dy.subtract(y_dx).double(), dy, dx]
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn transpose_lines(lines: &[Line; LANE_COUNT]) -> LineBatch {
    let gather_part = |coefficient: usize, part: usize| {
        Element::from_transposed(std::array::from_fn(|lane| lines[lane][coefficient].0[part]))
    };
    [
        [gather_part(0, 0), gather_part(0, 1)],
        [gather_part(1, 0), gather_part(1, 1)],
        [gather_part(2, 0), gather_part(2, 1)],
    ]
}

impl Lines {
    /// Each line differs from that of `blst` by a factor in Fp2. `key` is in the subgroup and is not the identity.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub(super) fn new(key: &G2Affine) -> Self {
        const BATCH_COUNT: usize =
            ((CURVE_PARAMETER.ilog2() + CURVE_PARAMETER.count_ones() - 1) as usize).div_ceil(LANE_COUNT);
        let (x, y) = (Value::load(&key.as_ref().x), Value::load(&key.as_ref().y));
        let mut point = TwistPoint { x, y, z: Value([Element::get_one().transpose()[0], Value::ZERO.0[1]]) };
        let (mut batches, mut lines) = (Vec::with_capacity(BATCH_COUNT), [[Value::ZERO; 3]; LANE_COUNT]);
        let mut line_count = 0;
        for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
            for step in 0..=CURVE_PARAMETER >> bit & 1 {
                lines[line_count % LANE_COUNT] =
                    if step == 0 { point.double() } else { point.add_affine(x, y) };
                line_count += 1;
                if line_count % LANE_COUNT == 0 {
                    batches.push(transpose_lines(&lines));
                }
            }
        }
        batches.push(transpose_lines(&lines));
        Self(batches)
    }

    /// Scales each of the `lines` of `blst` by a constant of Fp.
    #[cfg(test)]
    pub(super) fn load(lines: &[blst::blst_fp6]) -> Self {
        let load_batch = |lines: &[blst::blst_fp6]| {
            [0, 1, 2].map(|coefficient| {
                [0, 1]
                    .map(|part| Element::load_scaled(lines.iter().map(|line| line.fp2[coefficient].fp[part])))
            })
        };
        Self(lines.chunks(LANE_COUNT).map(load_batch).collect())
    }
}
