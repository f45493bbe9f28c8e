//! Decompression of eight G2 points at once.

use blst::{blst_fp, blst_fp2, blst_p2_affine};
use blstrs::G2Affine;
use group::CurveAffine;
use tiercert_types::PublicKey;

use super::{
    field::{Element, add_products},
    point::{compute_inverse_square_root, compute_square_root, parse_coordinate},
};

/// A candidate is accepted only if `blst` finds it on the curve and compresses it to the input again. The result
/// may be `None` for a valid key whose ordinate has a real square.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn decode_keys(keys: &[PublicKey]) -> Vec<Option<G2Affine>> {
    let parse_abscissa = |key: &PublicKey| [1, 0].map(|half| parse_coordinate(key.0.as_chunks().0[half]));
    let abscissas: Vec<[blst_fp; 2]> = keys.iter().map(parse_abscissa).collect();
    let [real, imaginary] = [0, 1].map(|half| Element::load(abscissas.iter().map(|x| x[half])).carry());
    let (real_square, imaginary_square) = (real.square(), imaginary.square());
    // a + b i = x^3 + 4 + 4 i.
    let four = Element::get_one().shift_left::<2>();
    let a = real.multiply(&real_square.subtract(&imaginary_square.triple()).carry()).add(&four);
    let b = imaginary.multiply(&real_square.triple().subtract(&imaginary_square).carry()).add(&four).carry();
    // With s = a + |a + b i|, the square of s + b i is 2 s (a + b i). Either 2 s or -2 s has a square root.
    let sum = a.add(&compute_square_root(&add_products(&a.carry(), &a.carry(), &b, &b)));
    let factor = compute_inverse_square_root(&sum.shift_left::<1>()).carry();
    let (first, second) = (sum.carry().multiply(&factor), b.multiply(&factor));
    let (first, second, negated_second) = (first.store(), second.store(), second.negate(u8::MAX).store());
    let select_root = |(lane, key): (usize, &PublicKey)| {
        let candidates = [[first[lane], second[lane]], [negated_second[lane], first[lane]]].map(|fp| {
            let mut point = G2Affine::identity();
            *point.as_mut() = blst_p2_affine { x: blst_fp2 { fp: abscissas[lane] }, y: blst_fp2 { fp } };
            point
        });
        let point = candidates.into_iter().find(|point| (point.is_on_curve() & !point.is_identity()).into());
        point.and_then(|point| [point, -point].into_iter().find(|point| point.to_compressed() == key.0))
    };
    keys.iter().enumerate().map(select_root).collect()
}
