//! Compares each operation with `blst`.

use std::arch::x86_64::{_mm256_mullo_epi32, _mm256_set1_epi32};

use blst::{blst_fp, blst_fp12};
use blstrs::{G1Affine, G1Projective, G2Projective};
use group::{CurveAffine, Group};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    Avx2,
    field::{Element, LANE_COUNT},
};
use crate::{
    bls_scheme::{
        pairing::{compute_lines_portably, run_miller_loop_portably},
        vector::{MODULUS, report_skip, test_inputs::*},
    },
    curve::invert,
};

fn detect_or_report_skip() -> Option<Avx2> {
    Avx2::detect().or_else(|| report_skip("AVX2"))
}

/// Returns a value near p, whose limbs but the last are all 2^27 - 1 or all -2^27.
fn create_extreme_element(is_negative: bool) -> blst_fp {
    let mut words = [u64::MAX; 6];
    (27..364).step_by(28).for_each(|bit| words[bit / 64] ^= 1 << (bit % 64));
    words[5] = words[5] % (1 << 44) + (((MODULUS[5] >> 44) - 1) << 44);
    words[0] += u64::from(is_negative);
    blst_fp { l: words }
}

/// Returns `values` times `weight`, as an element and as computed by `blst`.
#[target_feature(enable = "avx2")]
fn load_weighted(values: [blst_fp; LANE_COUNT], weight: i32) -> (Element, [blst_fp; LANE_COUNT]) {
    let (mut element, mut sums) = (Element::ZERO, [blst_fp::default(); LANE_COUNT]);
    element.load_scaled(values.each_ref());
    for vector in element.get_vectors_mut() {
        *vector = _mm256_mullo_epi32(*vector, _mm256_set1_epi32(weight));
    }
    let accumulate = if weight < 0 { blst::blst_fp_sub } else { blst::blst_fp_add };
    for (sum, value) in sums.each_mut().map(std::ptr::from_mut).into_iter().zip(values) {
        // SAFETY: the pointers are valid, and `blst` allows the output to alias an input.
        (0..weight.abs()).for_each(|_| unsafe { accumulate(sum, sum, &value) });
    }
    (element, sums)
}

#[test]
fn a_sum_of_products_matches_blst_at_the_stated_bounds() {
    let Some(_) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let weight_lists: [&[[i32; 2]]; 5] =
        [&[[1, 1]], &[[1, 1]; 32], &[[-1, 1]; 32], &[[7, 4], [2, 2]], &[[4, -7], [-4, 1]]];
    for (iteration, weights) in weight_lists.iter().cycle().take(5000).enumerate() {
        let mut create_factor = |weight| {
            let values = std::array::from_fn(|lane| match iteration < 100 {
                true => create_extreme_element(lane % 2 == 0),
                false => create_edge_element(&mut generator),
            });
            // SAFETY: the processor has the target feature.
            unsafe { load_weighted(values, weight) }
        };
        let factors = Vec::from_iter(weights.iter().map(|weights| weights.map(&mut create_factor)));
        let (addend, left_lane) = (create_factor(iteration as i32 % 3 - 1), iteration % LANE_COUNT);
        let terms = Vec::from_iter(factors.iter().map(|[left, right]| (&left.0, left_lane, &right.0)));
        let mut sum = Element::ZERO;
        // SAFETY: as above. The pointers are valid, and `blst` allows the output to alias an input.
        unsafe {
            sum.set_sum(&terms, Some(&addend.0));
            for (lane, stored) in sum.store_scaled().iter().enumerate() {
                let [mut actual, mut product, mut expected] = [blst_fp::default(); 3];
                // Each of the two reductions divides by 2^8 more than one of `blst`.
                blst::blst_fp_lshift(&mut actual, stored, 16);
                blst::blst_fp_lshift(&mut expected, &addend.1[lane], 8);
                for [left, right] in &factors {
                    blst::blst_fp_mul(&mut product, &left.1[left_lane], &right.1[lane]);
                    blst::blst_fp_add(&raw mut expected, &raw const expected, &product);
                }
                blst::blst_fp_mul(&raw mut expected, &raw const expected, &blst_fp { l: [1, 0, 0, 0, 0, 0] });
                assert_eq!(actual, expected, "iteration {iteration}, lane {lane}");
            }
        }
    }
}

#[test]
fn the_miller_loop_matches_blst_up_to_a_factor_in_the_base_field() {
    let Some(avx2) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(2);
    let mut edge_points = create_edge_points(&mut generator);
    edge_points.retain(|point| (!point.is_identity()).into());
    for (iteration, pair_count) in (0..=6).cycle().take(140).chain([300]).enumerate() {
        let mut create_lines = |_| {
            let mut lines = compute_lines_portably(&G2Projective::random(&mut generator).into());
            // No key has these lines, but they take the field operations to their bounds.
            for part in lines.iter_mut().flat_map(|line| &mut line.fp2).flat_map(|term| &mut term.fp) {
                match iteration % 3 {
                    0 => *part = create_edge_element(&mut generator),
                    1 => *part = create_extreme_element(generator.random()),
                    _ => {}
                }
            }
            if iteration % 2 == 0 || generator.random() {
                avx2.normalize_lines(&mut lines);
            }
            lines
        };
        let lines = Vec::from_iter((0..=pair_count).map(&mut create_lines));
        let root = Some(blst_fp12 { fp6: [lines[0][0], lines[0][1]] }).filter(|_| generator.random());
        let points = draw_colliding_points(&mut generator, &edge_points, pair_count);
        let pairs = Vec::from_iter(points.into_iter().zip(lines[1..].iter().map(Vec::as_slice)));
        let quotient = avx2.run_miller_loop(&pairs, root.as_ref())
            * invert(&run_miller_loop_portably(&pairs, root.as_ref()));
        let parts = quotient.fp6.iter().flat_map(|half| half.fp2).flat_map(|term| term.fp);
        let is_expected = |(index, part)| (part == blst_fp::default()) == (index > 0);
        assert!(parts.enumerate().all(is_expected), "iteration {iteration}: {quotient:?}");
    }
}

#[test]
fn the_pairing_over_normalized_lines_matches_blst() {
    let Some(avx2) = detect_or_report_skip() else { return };
    let mut generator = ChaCha8Rng::seed_from_u64(3);
    let point = G1Affine::from(G1Projective::random(&mut generator));
    let mut lines = compute_lines_portably(&G2Projective::random(&mut generator).into());
    // This line cannot be normalized.
    lines[5].fp2[0] = Default::default();
    let expected = run_miller_loop_portably(&[(point, &lines)], None).final_exp();
    avx2.normalize_lines(&mut lines);
    assert_eq!(lines.iter().filter(|line| line.fp2[0] != lines[0].fp2[0]).count(), 1);
    assert_eq!(avx2.run_miller_loop(&[(point, &lines)], None).final_exp(), expected);
}
