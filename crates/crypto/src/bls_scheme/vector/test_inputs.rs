//! Field elements, encodings, points and scalars at the edges of the arithmetic.

use blst::blst_fp;
use blstrs::{G1Affine, G1Projective, Scalar};
use ff::{Field, PrimeField};
use group::Group;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_types::{ByteArray, Signature};

use super::MODULUS;
use crate::curve::{decompress_point, encode_signature};

const FLAG_BITS: u8 = 0xe0;
const COFACTOR_PRIMES: [u64; 5] = [3, 11, 10_177, 859_267, 52_437_899];

/// Double-and-add, which unlike the multiplication of `blst` is also right outside the subgroup.
pub fn multiply_by_bytes(point: G1Projective, little_endian: &[u8]) -> G1Projective {
    let bits = little_endian.iter().rev().flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1 == 1));
    bits.fold(G1Projective::identity(), |sum, bit| if bit { sum.double() + point } else { sum.double() })
}

/// Returns a value next to 0 or to the modulus, or one whose bits form long runs, which maximizes carries.
pub fn create_edge_element(generator: &mut ChaCha8Rng) -> blst_fp {
    let mut words = [0; 6];
    match generator.random_range(0..20) {
        0 => words[0] = generator.random_range(0..3),
        1 => {
            words = MODULUS;
            words[0] -= generator.random_range(1..4);
        }
        _ => {
            let (mut start, mut is_set) = (0, generator.random::<bool>());
            while start < 381 {
                let end = start + [1, 12, 51, 52, 53, 64, 104, 200].choose(generator).unwrap();
                (start..end.min(381)).for_each(|bit| words[bit / 64] |= u64::from(is_set) << (bit % 64));
                (start, is_set) = (end, !is_set);
            }
            words[5] = words[5].min(MODULUS[5] - 1);
        }
    }
    blst_fp { l: words }
}

fn encode_words(words: [u64; 6]) -> Signature {
    ByteArray(std::array::from_fn(|index| words[5 - index / 8].to_be_bytes()[index % 8]))
}

/// Returns the abscissa whose Montgomery form is `element`.
fn encode_element(element: &blst_fp) -> Signature {
    let mut bytes = [0; 48];
    // SAFETY: `bytes` has the 48 elements that the function writes.
    unsafe { blst::blst_bendian_from_fp(bytes.as_mut_ptr(), element) };
    ByteArray(bytes)
}

fn set_flags(mut encoding: Signature, flags: u8) -> Signature {
    encoding.0[0] = encoding.0[0] & !FLAG_BITS | flags << 5;
    encoding
}

/// Returns the abscissa of `encoding` plus the modulus, if that fits below the flags.
fn add_modulus(encoding: Signature) -> Option<Signature> {
    let (mut sum, mut carry) = (set_flags(encoding, 0), false);
    for (byte, addend) in sum.0.iter_mut().zip(encode_words(MODULUS).0).rev() {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    (sum.0[0] & FLAG_BITS == 0).then_some(sum)
}

/// Returns the identity, points of each prime order that divides the cofactor, points of the subgroup, their sums,
/// and the negations of all.
pub fn create_edge_points(generator: &mut ChaCha8Rng) -> Vec<G1Affine> {
    let mut points = vec![G1Projective::identity(), G1Projective::generator()];
    while points.len() < 250 {
        let encoding = set_flags(encode_element(&create_edge_element(generator)), 0b100);
        let Some(point) = decompress_point(&encoding).map(G1Projective::from) else { continue };
        let (torsion, valid) = (multiply_by_bytes(point, &Scalar::char()), G1Projective::random(generator));
        points.extend([point, torsion, valid]);
        for prime in COFACTOR_PRIMES {
            let others: u64 = COFACTOR_PRIMES.iter().filter(|&&other| other != prime).product();
            let small = multiply_by_bytes(torsion, &others.to_le_bytes());
            assert!(bool::from(multiply_by_bytes(small, &prime.to_le_bytes()).is_identity()));
            points.extend([small, valid + small]);
        }
    }
    points.iter().flat_map(|point| [*point, -point]).map(G1Affine::from).collect()
}

/// Returns random, boundary and unreduced abscissas, and those of edge points, under every combination of flags.
pub fn create_encodings(generator: &mut ChaCha8Rng) -> Vec<Signature> {
    let mut abscissas = Vec::from_iter(create_edge_points(generator).into_iter().map(encode_signature));
    for (mut words, offset) in (0..8).flat_map(|offset| [([0; 6], offset), (MODULUS, offset)]) {
        words[0] = words[0].saturating_sub(4) + offset;
        abscissas.push(encode_words(words));
    }
    for _ in 0..500 {
        let element = create_edge_element(generator);
        abscissas.extend([encode_element(&element), encode_words(element.l), ByteArray(generator.random())]);
        abscissas.extend(add_modulus(encode_signature(G1Projective::random(generator))));
    }
    abscissas.into_iter().flat_map(|abscissa| (0..8).map(move |flags| set_flags(abscissa, flags))).collect()
}

/// Returns `count` of `points`, with many repetitions of one point and of its negation.
pub fn draw_colliding_points(generator: &mut ChaCha8Rng, points: &[G1Affine], count: usize) -> Vec<G1Affine> {
    let base = *points.choose(generator).unwrap();
    (0..count)
        .map(|_| [base, -base, *points.choose(generator).unwrap()][generator.random_range(0..3)])
        .collect()
}

/// Returns a weight that is small, a power of two, random, or made of the digits at which the recoding carries.
pub fn create_edge_weight(generator: &mut ChaCha8Rng) -> u128 {
    match generator.random_range(0..4) {
        0 => u128::from_le_bytes(
            [*[0, 0x77, 0x88, 0x89, 0x98, 0x99, 0xf8, 0xff].choose(generator).unwrap(); 16],
        ),
        1 => generator.random_range(0..13),
        2 => 1 << generator.random_range(0..128),
        _ => generator.random(),
    }
}

/// Returns a scalar of one or two edge weights, or its negation.
pub fn create_edge_scalar(generator: &mut ChaCha8Rng) -> Scalar {
    let high = if generator.random() { create_edge_weight(generator) >> 2 } else { 0 };
    let scalar = Scalar::from_u128(high) * Scalar::from_u128(1 << 64).square()
        + Scalar::from_u128(create_edge_weight(generator));
    if generator.random() { -scalar } else { scalar }
}
