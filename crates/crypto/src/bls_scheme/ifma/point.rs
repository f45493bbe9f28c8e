//! Eight points of the G1 curve at once.
//!
//! The formulas are those of Renes, Costello and Batina for `y^2 = x^3 + 4` in homogeneous coordinates. The curve
//! has odd order, so they have no exceptional case, even for points outside the subgroup.

use std::sync::LazyLock;

use blst::{blst_fp, blst_p1_affine};
use blstrs::{G1Affine, G1Projective, Scalar};
use ff::Field;
use group::{CurveAffine, Group};
use tiercert_types::Signature;
use zeroize::Zeroizing;

use super::field::{Element, add_products};
use crate::{bls_scheme::vector::MODULUS, curve::CURVE_PARAMETER};

const ALL_LANES: u8 = u8::MAX;
const WINDOW_BITS: usize = 4;
const TABLE_SIZE: usize = 1 << (WINDOW_BITS - 1);
/// Longer rows are multiplied in pieces, which bounds the tables to 200 KB.
const MAX_TABLE_COUNT: usize = 16;

/// The cube root of unity for which `(x * root, -y)` is z^2 times `(x, y)` in the subgroup.
static CUBE_ROOT: LazyLock<blst_fp> = LazyLock::new(|| {
    let image = G1Affine::from(G1Affine::generator() * Scalar::from(CURVE_PARAMETER).square());
    (image.x() * G1Affine::generator().x().invert().expect("the generator's abscissa is not zero")).into()
});

/// Each coordinate is at most 8 times the result of a reduction, in absolute value.
#[derive(Clone, Copy)]
pub struct Points {
    pub x: Element,
    pub y: Element,
    pub z: Element,
}

/// Multiplies by 3b = 12.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply_by_3b(value: &Element) -> Element {
    value.triple().shift_left::<2>()
}

impl Points {
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn get_identity() -> Self {
        Self { x: Element::ZERO, y: Element::get_one(), z: Element::ZERO }
    }

    /// Missing lanes hold the identity.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn load(points: impl Iterator<Item = G1Affine> + Clone) -> Self {
        let is_finite = points.clone().map(|point| (!point.is_identity()).unwrap_u8());
        let finite_mask = is_finite.enumerate().fold(0, |mask, (lane, bit)| mask | bit << lane);
        let x = Element::load(points.clone().map(|point| point.as_ref().x));
        let y = Element::load(points.map(|point| point.as_ref().y));
        Self::get_identity().blend(finite_mask, &Self { x, y, z: Element::get_one() })
    }

    /// Converts the first `count` lanes to the Jacobian coordinates of `blst`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn store(&self, count: usize) -> Vec<G1Projective> {
        let z = self.z.carry();
        let (x, y) = (self.x.carry().multiply(&z), self.y.carry().multiply(&z.square().carry()));
        let (x, y, z) = (x.store(), y.store(), self.z.store());
        let convert =
            |lane: usize| G1Projective::from_raw_unchecked(x[lane].into(), y[lane].into(), z[lane].into());
        (0..count).map(convert).collect()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn blend(&self, mask: u8, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, &other.x),
            y: self.y.blend(mask, &other.y),
            z: self.z.blend(mask, &other.z),
        }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double(&self) -> Self {
        let (x, y, z) = (self.x.carry(), self.y.carry(), self.z.carry());
        let (yy, bzz) = (y.square(), multiply_by_3b(&z.square()));
        let (xy, yz) = (x.multiply(&y).carry(), y.multiply(&z).carry());
        let (difference, sum) = (yy.subtract(&bzz.triple()).carry(), yy.add(&bzz).carry());
        let yy8 = yy.shift_left::<3>().carry();
        Self {
            x: xy.multiply(&difference).shift_left::<1>(),
            y: add_products(&difference, &sum, &yy8, &bzz.carry()),
            z: yy8.multiply(&yz),
        }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let multiply = |left: &Element, right: &Element| left.carry().multiply(&right.carry());
        let (xx, yy, zz) =
            (multiply(&self.x, &other.x), multiply(&self.y, &other.y), multiply(&self.z, &other.z));
        let xy = multiply(&self.x.add(&self.y), &other.x.add(&other.y)).subtract(&xx.add(&yy)).carry();
        let yz = multiply(&self.y.add(&self.z), &other.y.add(&other.z)).subtract(&yy.add(&zz));
        let xz = multiply(&self.x.add(&self.z), &other.x.add(&other.z)).subtract(&xx.add(&zz));
        let (bzz, bxz, xx3) = (multiply_by_3b(&zz), multiply_by_3b(&xz).carry(), xx.triple().carry());
        let (difference, sum) = (yy.subtract(&bzz).carry(), yy.add(&bzz).carry());
        Self {
            x: add_products(&xy, &difference, &yz.negate(ALL_LANES).carry(), &bxz),
            y: add_products(&sum, &difference, &xx3, &bxz),
            z: add_products(&yz.carry(), &sum, &xx3, &xy),
        }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn multiply_by_curve_parameter(&self) -> Self {
        let mut product = *self;
        for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
            product = product.double();
            if CURVE_PARAMETER >> bit & 1 == 1 {
                product = product.add(self);
            }
        }
        product
    }

    /// Returns the multiples from 1 to `TABLE_SIZE`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn compute_table(&self) -> [Self; TABLE_SIZE] {
        let mut table = [*self; TABLE_SIZE];
        for index in 1..TABLE_SIZE {
            table[index] =
                if index % 2 == 1 { table[index / 2].double() } else { table[index - 1].add(self) };
        }
        table
    }
}

/// Raises to the power (p + 1) / 4, which yields a square root if there is one.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn compute_square_root(square: &Element) -> Element {
    compute_inverse_square_root(square).carry().multiply(&square.carry())
}

/// Raises to the power (p - 3) / 4, which yields the inverse of a square root of `square` or of `-square`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn compute_inverse_square_root(square: &Element) -> Element {
    let get_bit = |index: usize| (MODULUS[index / 64] >> (index % 64) & 1) as usize;
    let mut powers = [square.carry(); 16];
    for power in 2..16 {
        powers[power] = powers[power - 1].multiply(&powers[1]).carry();
    }
    let mut root = Element::get_one();
    for start in (2..381).step_by(4).rev() {
        for _ in 0..4 {
            root = root.carry().square();
        }
        let digit = (0..4).fold(0, |digit, offset| digit | get_bit(start + offset) << offset);
        if digit != 0 {
            root = root.carry().multiply(&powers[digit]);
        }
    }
    root
}

/// Ignores the flags of a compressed point.
pub fn parse_coordinate(mut bytes: [u8; 48]) -> blst_fp {
    const FLAG_BITS: u8 = 0xe0;
    let mut coordinate = blst_fp::default();
    bytes[0] &= !FLAG_BITS;
    // SAFETY: `bytes` has the 48 elements that the function reads.
    unsafe { blst::blst_fp_from_bendian(&mut coordinate, bytes.as_ptr()) };
    coordinate
}

/// A candidate is accepted only if `blst` finds it on the curve and compresses it to the input again.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn decompress_points(signatures: &[Signature]) -> Vec<Option<G1Affine>> {
    let abscissas: Vec<_> = signatures.iter().map(|signature| parse_coordinate(signature.0)).collect();
    let x = Element::load(abscissas.iter().copied()).carry();
    let square = x.square().carry().multiply(&x).add(&Element::get_one().shift_left::<2>());
    let select_root = |((signature, x), y): ((&Signature, blst_fp), blst_fp)| {
        let mut point = G1Affine::identity();
        if x != blst_fp::default() {
            *point.as_mut() = blst_p1_affine { x, y };
        }
        [point, -point]
            .into_iter()
            .find(|point| point.to_compressed() == signature.0 && point.is_on_curve().into())
    };
    signatures.iter().zip(abscissas).zip(compute_square_root(&square).store()).map(select_root).collect()
}

/// The test of Scott, as in `blst`: the endomorphism acts as -z^2 on the subgroup and on no other point.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn check_subgroup(points: &[G1Affine]) -> Vec<bool> {
    let products =
        Points::load(points.iter().copied()).multiply_by_curve_parameter().multiply_by_curve_parameter();
    let is_image = |(point, product): (&G1Affine, G1Projective)| {
        let mut image = -point;
        // SAFETY: the pointers are valid.
        unsafe { blst::blst_fp_mul(&mut image.as_mut().x, &point.as_ref().x, &*CUBE_ROOT) };
        bool::from(!product.is_identity()) && product == image.into()
    };
    points.iter().zip(products.store(points.len())).map(is_image).collect()
}

/// One signed digit of each lane, as masks: element k has the lanes whose absolute value is k + 1.
type DigitMasks = ([u8; TABLE_SIZE], u8);

/// Writes the digits, from -7 to 8, of the little-endian `scalar` into `lane`, without a branch on its value.
fn recode_scalar(scalar: &[u8], lane: usize, digits: &mut [DigitMasks]) {
    let mut carry = 0;
    for (window, (magnitude_masks, sign_mask)) in digits.iter_mut().enumerate() {
        let value = (scalar.get(window / 2).unwrap_or(&0) >> (window % 2 * WINDOW_BITS) & 0xf) + carry;
        carry = (value + 7) >> WINDOW_BITS;
        let magnitude = (value ^ carry.wrapping_neg()).wrapping_add(carry) & 0xf;
        *sign_mask |= carry << lane;
        for (mask, entry) in magnitude_masks.iter_mut().zip(1..) {
            *mask |= (magnitude ^ entry).wrapping_sub(1) >> 7 << lane;
        }
    }
}

/// Each lane adds the products of one row, by the method of Straus. Only the last row may be shorter.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiply_rows(rows: &[&[(&G1Affine, &[u8])]], bit_count: usize) -> Vec<G1Projective> {
    let (window_count, row_length, identity) =
        (bit_count / WINDOW_BITS + 1, rows[0].len(), Points::get_identity());
    let mut total = identity;
    for first_column in (0..row_length).step_by(MAX_TABLE_COUNT) {
        let mut columns = Vec::with_capacity(MAX_TABLE_COUNT.min(row_length));
        for column in (first_column..row_length).take(MAX_TABLE_COUNT) {
            let terms = rows.iter().filter_map(|row| row.get(column));
            let mut digits = Zeroizing::new(vec![DigitMasks::default(); window_count]);
            terms
                .clone()
                .enumerate()
                .for_each(|(lane, (_, scalar))| recode_scalar(scalar, lane, &mut digits));
            columns.push((Points::load(terms.map(|(point, _)| **point)).compute_table(), digits));
        }
        let mut sum = identity;
        for window in (0..window_count).rev() {
            for (table, digits) in &columns {
                let (magnitude_masks, sign_mask) = &digits[window];
                let mut term = identity;
                for (entry, &mask) in table.iter().zip(magnitude_masks) {
                    term = term.blend(mask, entry);
                }
                term.y = term.y.negate(*sign_mask);
                sum = sum.add(&term);
            }
            for _ in 0..if window > 0 { WINDOW_BITS } else { 0 } {
                sum = sum.double();
            }
        }
        total = total.add(&sum);
    }
    total.store(rows.len())
}
