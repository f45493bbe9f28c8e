//! Compares each operation with `blst`. On a processor without the instructions there is nothing to compare.

use blst::blst_fp;
use blstrs::{G1Affine, G1Projective, G2Projective, Scalar};
use ff::Field;
use group::{CurveAffine, Group};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_types::{ByteArray, Signature};

use super::{
    Ifma,
    field::{Element, MODULUS},
};
use crate::{
    curve::{Scalars, decompress_point, encode_signature, is_valid_signature},
    pairing::{KeyLines, multiply_pairings_portably},
};

/// Random bytes under every combination of flags, and the boundary abscissas.
fn create_encodings(generator: &mut ChaCha8Rng) -> Vec<Signature> {
    let mut encodings: Vec<Signature> = (0..1500).map(|_| ByteArray(generator.random())).collect();
    for (mut words, offset) in (0..8).flat_map(|offset| [([0; 6], offset), (MODULUS, offset)]) {
        words[0] = words[0].saturating_sub(4) + offset;
        let bytes: Vec<u8> = words.iter().rev().flat_map(|word| word.to_be_bytes()).collect();
        for flags in 0..8 {
            let mut encoding = ByteArray(bytes[..].try_into().unwrap());
            encoding.0[0] |= flags << 5;
            encodings.push(encoding);
        }
    }
    encodings
}

#[test]
fn decompression_matches_blst() {
    let Some(ifma) = Ifma::detect() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let mut encodings = create_encodings(&mut generator);
    encodings.extend((0..99).map(|_| encode_signature(G1Projective::random(&mut generator))));
    assert_eq!(ifma.decompress_points(&encodings), Vec::from_iter(encodings.iter().map(decompress_point)));
}

/// Double-and-add, which unlike the multiplication of `blst` is also right outside the subgroup.
fn multiply_by_bytes(point: G1Projective, big_endian: &[u8]) -> G1Projective {
    let bits = big_endian.iter().flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1 == 1));
    bits.fold(G1Projective::identity(), |sum, bit| if bit { sum.double() + point } else { sum.double() })
}

#[test]
fn the_subgroup_check_matches_blst_for_every_prime_factor_of_the_cofactor() {
    const COFACTOR_PRIMES: [u64; 5] = [3, 11, 10_177, 859_267, 52_437_899];
    let Some(ifma) = Ifma::detect() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(2);
    let mut points: Vec<_> = create_encodings(&mut generator).iter().filter_map(decompress_point).collect();
    let order: Vec<u8> = Scalar::char().into_iter().rev().collect();
    for point in points.clone().iter().take(20) {
        let torsion = multiply_by_bytes(point.into(), &order);
        for prime in COFACTOR_PRIMES {
            let others: u64 = COFACTOR_PRIMES.iter().filter(|&&other| other != prime).product();
            let (small, valid) =
                (multiply_by_bytes(torsion, &others.to_be_bytes()), G1Projective::random(&mut generator));
            assert!(bool::from(multiply_by_bytes(small, &prime.to_be_bytes()).is_identity()));
            points.extend([small, valid, valid + small].map(G1Affine::from));
        }
    }
    assert_eq!(ifma.check_subgroup(&points), Vec::from_iter(points.iter().map(is_valid_signature)));
}

#[test]
fn row_multiplication_matches_blst() {
    let Some(ifma) = Ifma::detect() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(3);
    let mut points: Vec<G1Affine> = (0..150).map(|_| G1Projective::random(&mut generator).into()).collect();
    let mut scalars: Vec<_> = (0..150).map(|_| Scalar::random(&mut generator)).collect();
    (points[1], points[3], points[4]) = (points[0], -points[2], G1Affine::identity());
    (scalars[1], scalars[3]) = (scalars[0], scalars[2]);
    scalars[5..10].copy_from_slice(&[
        Scalar::ZERO,
        Scalar::ONE,
        -Scalar::ONE,
        0x8888_8888.into(),
        u64::MAX.into(),
    ]);
    let products: Vec<_> = points.iter().zip(&scalars).map(|(point, scalar)| point * scalar).collect();
    for row_length in [1, 2, 4, 19, 150] {
        let expected: Vec<G1Projective> = products.chunks(row_length).map(|row| row.iter().sum()).collect();
        assert_eq!(
            ifma.multiply_rows(&points, &Scalars::from_field(scalars.iter().copied()), row_length),
            expected
        );
    }
    let expected = multiply_by_bytes(points[0].into(), &[0xff; 16]);
    assert_eq!(ifma.multiply_rows(&points[..1], &Scalars::from_coefficients([u128::MAX]), 1), [expected]);
}

#[test]
fn pairing_products_match_blst() {
    let Some(ifma) = Ifma::detect() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(4);
    for pair_count in (0..200).map(|iteration| iteration % 5) {
        let keys: Vec<_> =
            (0..pair_count).map(|_| KeyLines::new(&G2Projective::random(&mut generator).into())).collect();
        let pairs: Vec<_> =
            keys.iter().map(|key| (G1Projective::random(&mut generator).into(), &key.0[..])).collect();
        assert_eq!(ifma.multiply_pairings(&pairs), multiply_pairings_portably(&pairs));
    }
}

#[test]
fn field_multiplication_is_right_at_the_stated_bounds() {
    if Ifma::detect().is_none() {
        return;
    }
    let mut largest = MODULUS;
    largest[0] -= 1;
    let all_ones = [u64::MAX, u64::MAX, u64::MAX, u64::MAX, u64::MAX, MODULUS[5] - 1];
    let values = [largest, all_ones, [0; 6], [1, 0, 0, 0, 0, 0]].map(|l| blst_fp { l });
    // SAFETY: the processor has the target features, and the pointers are valid.
    unsafe {
        // The loading divides by 2^32, so the shifts by 10 and the final 44 leave the plain square.
        let extreme = Element::load_scaled(values).shift_left::<10>();
        for operand in [extreme.carry(), extreme.negate(u8::MAX).carry()] {
            for square in [operand.square(), operand.multiply(&operand)] {
                for (value, stored) in values.iter().zip(square.store()) {
                    let (mut actual, mut expected) = (blst_fp::default(), blst_fp::default());
                    blst::blst_fp_lshift(&mut actual, &stored, 44);
                    blst::blst_fp_sqr(&mut expected, value);
                    assert_eq!(actual, expected);
                }
            }
        }
    }
}
