//! Multi-scalar multiplication by the bucket method of Pippenger, with one window of the scalars in each lane.
//!
//! The digits index memory, so the scalars must be public.

use std::arch::x86_64::__m512i;

use blstrs::{G1Affine, G1Projective};
use group::Group;

use super::{
    field::{Element, LANE_COUNT, create_vector},
    point::Points,
};
use crate::curve::Scalars;

/// The buckets of each lane, by the absolute value of the digit. Bucket 0 is never read back. A coordinate is one
/// vector of limbs.
struct Buckets(Vec<[[__m512i; 3]; LANE_COUNT]>);

type Indices = [usize; LANE_COUNT];

impl Buckets {
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn new(max_digit: usize) -> Self {
        let mut buckets = Self(vec![[[create_vector([0; _]); 3]; _]]);
        buckets.scatter(&[0; _], &Points::get_identity());
        buckets.0.resize(max_digit + 1, buckets.0[0]);
        buckets
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn gather(&self, indices: &Indices) -> Points {
        let gather_coordinate = |coordinate: usize| {
            let mut lanes = [create_vector([0; _]); _];
            for (lane, limbs) in lanes.iter_mut().enumerate() {
                *limbs = self.0[indices[lane]][lane][coordinate];
            }
            Element::from_transposed(lanes)
        };
        Points { x: gather_coordinate(0), y: gather_coordinate(1), z: gather_coordinate(2) }
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn scatter(&mut self, indices: &Indices, points: &Points) {
        for (coordinate, element) in [&points.x, &points.y, &points.z].into_iter().enumerate() {
            for (lane, limbs) in element.transpose().iter().enumerate() {
                self.0[indices[lane]][lane][coordinate] = *limbs;
            }
        }
    }

    /// Returns the sum of each bucket times its index.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn compute_weighted_sum(&self) -> Points {
        let (mut suffix_sum, mut sum) = (Points::get_identity(), Points::get_identity());
        for index in (1..self.0.len()).rev() {
            suffix_sum = suffix_sum.add(&self.gather(&[index; _]));
            sum = sum.add(&suffix_sum);
        }
        sum
    }
}

/// Returns the signed digit of the little-endian `scalar` in `window`, by the recoding of Booth. Its absolute value is
/// at most `2^(window_bits - 1)`, and `window_bits` is at most 8.
fn get_digit(scalar: &[u8], window: usize, window_bits: usize) -> i32 {
    // Bit 8 is the lowest of the scalar, so that the first window has a zero below it.
    let start = 7 + window * window_bits;
    let get_byte = |index: usize| scalar.get(index.wrapping_sub(1)).map_or(0, |&byte| i32::from(byte));
    let bits = (get_byte(start / 8) | get_byte(start / 8 + 1) << 8) >> (start % 8) & ((2 << window_bits) - 1);
    ((bits + 1) >> 1) - (bits >> window_bits << window_bits)
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn multiply_points(points: &[G1Affine], scalars: &Scalars) -> G1Projective {
    let count_passes = |window_bits: usize| (scalars.bit_count / window_bits + 1).div_ceil(LANE_COUNT);
    let count_additions =
        |&window_bits: &usize| count_passes(window_bits) * (points.len() + (1 << window_bits));
    let window_bits = (4..=8).min_by_key(count_additions).expect("the range is not empty");
    let loaded: Vec<_> = points.chunks(LANE_COUNT).map(|chunk| Points::load(chunk.iter().copied())).collect();
    let mut total = G1Projective::identity();
    for pass in (0..count_passes(window_bits)).rev() {
        let mut buckets = Buckets::new(1 << (window_bits - 1));
        for (index, scalar) in scalars.iter().enumerate() {
            let (mut indices, mut sign_mask) = ([0; LANE_COUNT], 0);
            for (lane, bucket_index) in indices.iter_mut().enumerate() {
                let digit = get_digit(scalar, pass * LANE_COUNT + lane, window_bits);
                *bucket_index = digit.unsigned_abs() as usize;
                sign_mask |= u8::from(digit < 0) << lane;
            }
            let (Points { x, y, z }, lane) =
                (&loaded[index / LANE_COUNT], create_vector([(index % LANE_COUNT) as u64; _]));
            let term =
                Points { x: x.permute(lane), y: y.permute(lane).negate(sign_mask), z: z.permute(lane) };
            buckets.scatter(&indices, &buckets.gather(&indices).add(&term));
        }
        for window_sum in buckets.compute_weighted_sum().store(LANE_COUNT).iter().rev() {
            total = (0..window_bits).fold(total, |total, _| total.double()) + window_sum;
        }
    }
    total
}
