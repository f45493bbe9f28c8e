//! Compares each operation with `blst`, or with double-and-add.

use blst::{blst_fp, blst_fp6, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective};
use group::{CurveAffine, Group};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_types::ByteArray;

use super::{Ifma, LANE_COUNT, Lines, field::Element};
use crate::{
    Hint,
    bls_scheme::hint::{decode_root, decode_signature, multiply_powers_portably},
    bls_scheme::pairing::{compute_lines_portably, run_miller_loop_portably},
    bls_scheme::vector::{MODULUS, report_skip, test_inputs::*},
    curve::{
        BulkPoint, CURVE_PARAMETER, Scalars, conjugate, decompress_point, encode_signature,
        is_valid_signature,
    },
};

fn detect_or_report_skip() -> Option<Ifma> {
    Ifma::detect().or_else(|| report_skip("AVX-512 IFMA"))
}

#[test]
fn field_multiplication_matches_blst_at_the_stated_bounds() {
    let Some(_) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let mut largest = MODULUS;
    largest[0] -= 1;
    let all_ones = [u64::MAX, u64::MAX, u64::MAX, u64::MAX, u64::MAX, MODULUS[5] - 1];
    let bounds =
        std::array::from_fn(|lane| blst_fp { l: [largest, all_ones, [0; 6], [1, 0, 0, 0, 0, 0]][lane / 2] });
    let mut create_lanes = || std::array::from_fn(|_| create_edge_element(&mut generator));
    let random_pairs = (0..20_000).map(|_| [create_lanes(), create_lanes()]);
    for [left, right] in random_pairs.chain([[bounds; 2]]) {
        let [left_signs, right_signs] = [0x55, 0x33];
        // SAFETY: the processor has the target features, and the pointers are valid.
        unsafe {
            assert_eq!(Element::load(left).store(), left);
            // The loading divides by 2^32, so the shifts by 10 and the final 44 leave the plain product.
            let load = |values: [blst_fp; LANE_COUNT], signs| {
                Element::load_scaled(values).shift_left::<10>().negate(signs).carry()
            };
            let (multiplicand, multiplier) = (load(left, left_signs), load(right, right_signs));
            for (products, factors, signs) in [
                (multiplicand.multiply(&multiplier).store(), right, left_signs ^ right_signs),
                (multiplicand.square().store(), left, 0),
            ] {
                for lane in 0..LANE_COUNT {
                    let [mut actual, mut product, mut expected] = [blst_fp::default(); 3];
                    blst::blst_fp_lshift(&mut actual, &products[lane], 44);
                    blst::blst_fp_mul(&mut product, &left[lane], &factors[lane]);
                    blst::blst_fp_cneg(&mut expected, &product, signs >> lane & 1 == 1);
                    assert_eq!(actual, expected, "{:?} times {:?}", left[lane], factors[lane]);
                }
            }
        }
    }
}

#[test]
fn decompression_matches_blst() {
    let Some(ifma) = detect_or_report_skip() else { return };
    for encodings in create_encodings(&mut ChaCha8Rng::seed_from_u64(2)).chunks(11) {
        assert_eq!(ifma.decompress_points(encodings), Vec::from_iter(encodings.iter().map(decompress_point)));
    }
}

#[test]
fn the_subgroup_check_matches_blst_for_every_prime_factor_of_the_cofactor() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(3);
    let mut points = create_edge_points(&mut generator);
    points.extend(create_encodings(&mut generator).iter().filter_map(decompress_point));
    for points in points.chunks(11) {
        assert_eq!(ifma.check_subgroup(points), Vec::from_iter(points.iter().map(is_valid_signature)));
    }
}

fn multiply_by_scalars(points: &[G1Affine], scalars: &Scalars) -> Vec<G1Projective> {
    points.iter().zip(scalars.iter()).map(|(point, scalar)| multiply_by_bytes(point.into(), scalar)).collect()
}

#[test]
fn row_multiplication_matches_blst() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(4);
    let edge_points = create_edge_points(&mut generator);
    for (iteration, count) in (1..70).chain([150, 150]).enumerate() {
        let points = draw_colliding_points(&mut generator, &edge_points, count);
        let scalars = match iteration % 2 {
            0 => Scalars::from_coefficients((0..count).map(|_| create_edge_weight(&mut generator))),
            _ => Scalars::from_field((0..count).map(|_| create_edge_scalar(&mut generator))),
        };
        let products = multiply_by_scalars(&points, &scalars);
        for row_length in [1, 2 + iteration % 3, 17, count] {
            let expected: Vec<G1Projective> =
                products.chunks(row_length).map(|row| row.iter().sum()).collect();
            assert_eq!(ifma.multiply_rows(&points, &scalars, row_length), expected);
        }
    }
}

#[test]
fn bucket_multiplication_matches_blst() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(7);
    let edge_points = create_edge_points(&mut generator);
    for count in (0..20).chain([128, 255, 336, 900]) {
        let points = draw_colliding_points(&mut generator, &edge_points, count);
        for scalars in [
            Scalars::from_coefficients((0..count).map(|_| create_edge_weight(&mut generator))),
            Scalars::from_field((0..count).map(|_| create_edge_scalar(&mut generator))),
        ] {
            let expected: G1Projective = multiply_by_scalars(&points, &scalars).iter().sum();
            assert_eq!(ifma.multiply_in_buckets(&points, &scalars), expected);
        }
    }
}

/// It needs no vector instructions: these are the operations that run without them.
#[test]
fn the_sums_of_blst_are_right_for_colliding_points() {
    let mut generator = ChaCha8Rng::seed_from_u64(5);
    // The batched addition of `blst` is wrong for the two points of order 3, which no encoding yields.
    let mut edge_points = create_edge_points(&mut generator);
    edge_points.retain(|point| decompress_point(&encode_signature(*point)).is_some());
    let valid_points = Vec::from_iter(edge_points.iter().copied().filter(is_valid_signature));
    for count in [0, 1, 2, 3, 8, 31, 32, 33, 100, 400] {
        let points = draw_colliding_points(&mut generator, &edge_points, count);
        assert_eq!(G1Affine::add_all(&points), points.iter().map(G1Projective::from).sum());
        let points = draw_colliding_points(&mut generator, &valid_points, count);
        for weight in [0, 1, u128::MAX, generator.random()] {
            let scalars = Scalars::from_coefficients(vec![weight; count]);
            let expected: G1Projective = multiply_by_scalars(&points, &scalars).iter().sum();
            assert_eq!(G1Affine::multiply_all(&points, &scalars), expected);
        }
    }
}

#[test]
fn the_pairing_product_matches_blst() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(6);
    let mut edge_points = create_edge_points(&mut generator);
    edge_points.retain(|point| (!point.is_identity()).into());
    let multiply_in_lanes = |pairs: &[(G1Affine, &Lines)], root: Option<&blst_fp12>| {
        ifma.exponentiate_finally(ifma.run_miller_loop(pairs, root))
    };
    let multiply_portably = |pairs: &[(G1Affine, &[blst_fp6])], root: Option<&blst_fp12>| {
        run_miller_loop_portably(pairs, root).final_exp()
    };
    assert_eq!(multiply_in_lanes(&[], None), blst_fp12::default());
    for pair_count in (1..=4).cycle().take(300) {
        let points = draw_colliding_points(&mut generator, &edge_points, pair_count);
        let candidates = [G2Affine::generator(), G2Projective::random(&mut generator).into()];
        let keys = Vec::from_iter(points.iter().map(|_| candidates[generator.random_range(0..2)]));
        let lines = Vec::from_iter(keys.iter().map(compute_lines_portably));
        let pairs = Vec::from_iter(points.iter().zip(&lines).map(|(point, lines)| (*point, &lines[..])));
        let vector_lines = Vec::from_iter(keys.iter().map(|key| ifma.compute_lines(key)));
        let vector_pairs = Vec::from_iter(points.iter().copied().zip(&vector_lines));
        let (raw_keys, raw_points): (Vec<_>, Vec<_>) =
            keys.iter().zip(&points).map(|(key, point)| (*key.as_ref(), *point.as_ref())).unzip();
        let expected = conjugate(blst_fp12::miller_loop_n(&raw_keys, &raw_points).final_exp());
        assert_eq!([multiply_in_lanes(&vector_pairs, None), multiply_portably(&pairs, None)], [expected; 2]);

        // No key has these lines, but they take the field operations to their bounds.
        let mut edge_lines = vec![blst_fp6::default(); lines[0].len()];
        for part in edge_lines.iter_mut().flat_map(|line| &mut line.fp2).flat_map(|term| &mut term.fp) {
            *part = create_edge_element(&mut generator);
        }
        let root = Some(blst_fp12 { fp6: [edge_lines[0], edge_lines[1]] }).filter(|_| generator.random());
        assert_eq!(
            multiply_in_lanes(&[(points[0], &Lines::load(&edge_lines))], root.as_ref()),
            multiply_portably(&[(points[0], &edge_lines)], root.as_ref())
        );
    }
}

#[test]
fn the_product_of_powers_matches_blst() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(8);
    let create_entry = |_| {
        decode_root(&Hint { preimage: ByteArray([0; _]), root: ByteArray(generator.random()) }).final_exp()
    };
    let table = Vec::from_iter((0..16).map(create_entry));
    for zero_fraction in [0.0, 0.5, 0.9, 0.99, 1.0] {
        let draw_digit =
            |_| if generator.random_bool(zero_fraction) { 0 } else { generator.random_range(1..16) };
        let digits = Vec::from_iter((0..384).map(draw_digit));
        assert_eq!(ifma.multiply_powers(&table, &digits), multiply_powers_portably(&table, &digits));
    }
}

/// It needs no vector instructions, but the edge points are here.
#[test]
fn required_a_hint_yields_only_points_of_the_subgroup() {
    for preimage in create_edge_points(&mut ChaCha8Rng::seed_from_u64(9)) {
        let hint = Hint { preimage: ByteArray(preimage.to_uncompressed()), root: ByteArray([0; _]) };
        let image = G1Affine::from(multiply_by_bytes(preimage.into(), &(CURVE_PARAMETER + 1).to_le_bytes()));
        assert!(bool::from(image.is_torsion_free()));
        assert_eq!(decode_signature(&encode_signature(image), &hint), Some(image).filter(is_valid_signature));
        assert_eq!(decode_signature(&encode_signature(preimage), &hint), None);
    }
}

#[test]
fn key_decoding_matches_blst() {
    let Some(ifma) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(9);
    let mut keys =
        vec![ByteArray(G2Affine::identity().to_compressed()), ByteArray([0; 96]), ByteArray([0x9f; 96])];
    for bit in 0..8 * 96 {
        let mut bytes = G2Projective::random(&mut generator).to_compressed();
        keys.push(ByteArray(bytes));
        bytes[bit / 8] ^= 1 << (bit % 8);
        keys.push(ByteArray(bytes));
    }
    assert_eq!(ifma.decode_keys(&keys), Vec::from_iter(keys.iter().map(crate::curve::decode_trusted_key)));
}
