//! The Miller loop over the lines of `blst`, with one Fp4 value in the four lanes.
//!
//! Fp4 is Fp2[s] / (s^2 - xi) with xi = 1 + i, and Fp12 is Fp4[w] / (w^3 - s). The lanes hold the coefficients of 1, i, s
//! and i s. Factors in Fp2 do not change a pairing, so no value is converted between the two Montgomery forms.

use std::{arch::x86_64::*, mem::swap};

use blst::{blst_fp, blst_fp2, blst_fp6, blst_fp12};
use blstrs::G1Affine;

use super::field::{Element, LANE_COUNT, Term};
use crate::curve::CURVE_PARAMETER;

/// The product with a normalized line adds about p to the bound of a value, and only the other products reduce it. If
/// only this many pairs count as normalized, values stay within 11 p.
const MAX_NORMALIZED_PAIRS: usize = 4;

/// An Fp4 value times 1, i, s and i s, with weights 1, 1, 2 and 2.
type Multiples = [Element; LANE_COUNT];

/// The coefficients of 1, w and w^2.
struct Value([Multiples; 3]);

/// Two consecutive lines, in two lanes each: their coefficients of 1, w^2 and s.
type LineBatch = [Element; 3];

#[target_feature(enable = "avx2")]
fn load_pair(element: &mut Element, low: &blst_fp2, high: &blst_fp2) {
    element.load_scaled([&low.fp[0], &low.fp[1], &high.fp[0], &high.fp[1]]);
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn double_element(element: &Element) -> Element {
    let mut doubled = Element::ZERO;
    for (sum, vector) in doubled.get_vectors_mut().iter_mut().zip(element.get_vectors()) {
        *sum = _mm256_add_epi32(*vector, *vector);
    }
    doubled
}

/// Returns the terms of an Fp4 product.
#[inline(always)]
fn expand_product<'a>(left: &'a Element, right: &'a Multiples) -> [Term<'a>; LANE_COUNT] {
    [(left, 0, &right[0]), (left, 1, &right[1]), (left, 2, &right[2]), (left, 3, &right[3])]
}

impl Value {
    const ZERO: Self = Self([[Element::ZERO; _]; _]);

    #[target_feature(enable = "avx2")]
    fn load_scaled(value: &blst_fp12) -> Self {
        let (mut result, get_coefficient) = (Self::ZERO, |power: usize| &value.fp6[power % 2].fp2[power / 2]);
        for (power, [element, ..]) in result.0.iter_mut().enumerate() {
            load_pair(element, get_coefficient(power), get_coefficient(power + 3));
        }
        result.update_multiples();
        result
    }

    #[target_feature(enable = "avx2")]
    fn store_scaled(&self) -> blst_fp12 {
        let mut value = blst_fp12::default();
        for (power, [element, ..]) in self.0.iter().enumerate() {
            for (power, parts) in [power, power + 3].into_iter().zip(element.store_scaled().as_chunks().0) {
                value.fp6[power % 2].fp2[power / 2].fp = *parts;
            }
        }
        value
    }

    /// Derives the other [`Multiples`] of each coefficient from the first.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn update_multiples(&mut self) {
        let signs = _mm256_setr_epi64x(-1, 1, -1, 1);
        let multiply_by_i = |vector| _mm256_sign_epi32(_mm256_shuffle_epi32::<0b0100_1110>(vector), signs);
        for [element, times_i, times_s, times_i_s] in &mut self.0 {
            for (index, &vector) in element.get_vectors().iter().enumerate() {
                let times_xi = _mm256_add_epi32(vector, multiply_by_i(vector));
                let rotated = _mm256_permute2x128_si256::<0x21>(times_xi, vector);
                times_i.get_vectors_mut()[index] = multiply_by_i(vector);
                times_s.get_vectors_mut()[index] = rotated;
                times_i_s.get_vectors_mut()[index] = multiply_by_i(rotated);
            }
        }
    }

    /// The weights of a coefficient's terms sum to at most 30.
    #[target_feature(enable = "avx2")]
    fn set_product(&mut self, left: &Self, right: &Self) {
        for (power, [element, ..]) in self.0.iter_mut().enumerate() {
            let products = [0, 1, 2].map(|index| {
                let [factor, _, times_s, _] = &left.0[index];
                expand_product(
                    if index > power { times_s } else { factor },
                    &right.0[(power + 3 - index) % 3],
                )
            });
            element.set_sum(products.as_flattened(), None);
        }
        self.update_multiples();
    }

    /// The weights of a coefficient's terms sum to at most 30.
    #[target_feature(enable = "avx2")]
    fn set_square(&mut self, Self([a, b, c]): &Self) {
        let (doubled_a, doubled_s_c) = (&double_element(&a[0]), &double_element(&c[2]));
        let sums =
            [[(&a[0], a), (doubled_s_c, b)], [(&c[2], c), (doubled_a, b)], [(&b[0], b), (doubled_a, c)]];
        for ([element, ..], [first, second]) in self.0.iter_mut().zip(sums) {
            let products = [expand_product(first.0, first.1), expand_product(second.0, second.1)];
            element.set_sum(products.as_flattened(), None);
        }
        self.update_multiples();
    }

    /// Multiplies `value` by the line that starts at `lane`.
    #[target_feature(enable = "avx2")]
    fn set_line_product(&mut self, value: &Self, lines: &LineBatch, lane: usize, is_normalized: bool) {
        let ([constant, quadratic, cubic], [a, b, c]) = (lines, &value.0);
        let times_w_squared = [&b[2..], &c[2..], &a[..2]];
        for (power, [element, ..]) in self.0.iter_mut().enumerate() {
            let (plain, times_s) = value.0[power].split_at(2);
            let terms = [
                (constant, lane, &plain[0]),
                (constant, lane + 1, &plain[1]),
                (quadratic, lane, &times_w_squared[power][0]),
                (quadratic, lane + 1, &times_w_squared[power][1]),
                (cubic, lane, &times_s[0]),
                (cubic, lane + 1, &times_s[1]),
            ];
            match is_normalized {
                true => element.set_sum(&terms[2..], Some(&plain[0])),
                false => element.set_sum(&terms, None),
            }
        }
        self.update_multiples();
    }
}

/// Multiplies by `2^bit_count`.
fn shift_left(value: blst_fp, bit_count: usize) -> blst_fp {
    let mut shifted = blst_fp::default();
    // SAFETY: the pointers are valid.
    unsafe { blst::blst_fp_lshift(&mut shifted, &value, bit_count) };
    shifted
}

/// Returns the constant coefficient of a normalized line, which is loaded as one.
fn get_unit() -> blst_fp2 {
    blst_fp2 { fp: blst_fp12::default().fp6[0].fp2[0].fp.map(|part| shift_left(part, 8)) }
}

/// Scales each of `lines` by a factor in Fp2, after which a product with it needs four terms instead of six.
pub fn normalize_lines(lines: &mut [blst_fp6]) {
    for line in lines.iter_mut().filter(|line| line.fp2[0] != blst_fp2::default()) {
        let [mut inverse, mut factor] = [blst_fp2::default(); 2];
        // SAFETY: the pointers are valid, and `blst` allows the output to alias an input.
        unsafe {
            blst::blst_fp2_inverse(&mut inverse, &line.fp2[0]);
            blst::blst_fp2_mul(&mut factor, &inverse, &get_unit());
            for coefficient in line.fp2.each_mut().map(std::ptr::from_mut) {
                blst::blst_fp2_mul(coefficient, coefficient, &factor);
            }
        }
    }
}

/// Evaluates two `lines` at the coordinates in the first two lanes of `point`.
#[target_feature(enable = "avx2")]
fn evaluate_lines([constant, others @ ..]: &mut LineBatch, lines: &[blst_fp6], point: &Element) {
    for (lane, element) in others.iter_mut().enumerate() {
        load_pair(constant, &lines[0].fp2[lane + 1], &lines[1].fp2[lane + 1]);
        element.set_sum(&[(point, lane, constant)], None);
    }
    load_pair(constant, &lines[0].fp2[0], &lines[1].fp2[0]);
}

#[target_feature(enable = "avx2")]
pub fn run_miller_loop(pairs: &[(G1Affine, &[blst_fp6])], root: Option<&blst_fp12>) -> blst_fp12 {
    let mut states = vec![(Element::ZERO, [Element::ZERO; 3]); pairs.len()];
    for ((point, _), (coordinates, _)) in pairs.iter().zip(&mut states) {
        // The lines are evaluated at (-2x, 2y), and the loading divides by 2^8.
        let [x, y] = [-point.x(), point.y()].map(|coordinate| shift_left(coordinate.into(), 9));
        coordinates.load_scaled([&x, &y, &x, &y]);
    }
    let (mut product, mut next) =
        (&mut Value::load_scaled(&root.copied().unwrap_or_default()), &mut { Value::ZERO });
    let (root, unit, mut line_index) = (root.map(|root| Value::load_scaled(root)), get_unit(), 0);
    for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
        next.set_square(product);
        swap(&mut product, &mut next);
        if let Some(root) = root.as_ref().filter(|_| CURVE_PARAMETER >> bit & 1 == 1) {
            next.set_product(root, product);
            swap(&mut product, &mut next);
        }
        for _ in 0..=CURVE_PARAMETER >> bit & 1 {
            for (pair_index, ((_, lines), (point, batch))) in pairs.iter().zip(&mut states).enumerate() {
                if line_index % 2 == 0 {
                    evaluate_lines(batch, &lines[line_index..], point);
                }
                let is_normalized = pair_index < MAX_NORMALIZED_PAIRS && lines[line_index].fp2[0] == unit;
                next.set_line_product(product, batch, line_index % 2 * 2, is_normalized);
                swap(&mut product, &mut next);
            }
            line_index += 1;
        }
    }
    product.store_scaled()
}
