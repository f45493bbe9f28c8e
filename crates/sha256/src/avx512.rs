//! The compression function of FIPS 180-4, with one message in each 32-bit lane.

use std::{arch::x86_64::*, mem::transmute};

pub const LANE_COUNT: usize = 16;

const BLOCK_BYTES: usize = 64;
/// The byte 0x80 and the 64-bit length.
const MIN_PADDING_BYTES: usize = 9;
/// A group that fills fewer lanes on average is left to the SHA instructions.
const MIN_USED_LANES: usize = 8;

const INITIAL_STATE: [u32; 8] =
    [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a, 0x510e_527f, 0x9b05_688c, 0x1f83_d9ab, 0x5be0_cd19];
#[rustfmt::skip]
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a_2f98, 0x7137_4491, 0xb5c0_fbcf, 0xe9b5_dba5, 0x3956_c25b, 0x59f1_11f1, 0x923f_82a4, 0xab1c_5ed5,
    0xd807_aa98, 0x1283_5b01, 0x2431_85be, 0x550c_7dc3, 0x72be_5d74, 0x80de_b1fe, 0x9bdc_06a7, 0xc19b_f174,
    0xe49b_69c1, 0xefbe_4786, 0x0fc1_9dc6, 0x240c_a1cc, 0x2de9_2c6f, 0x4a74_84aa, 0x5cb0_a9dc, 0x76f9_88da,
    0x983e_5152, 0xa831_c66d, 0xb003_27c8, 0xbf59_7fc7, 0xc6e0_0bf3, 0xd5a7_9147, 0x06ca_6351, 0x1429_2967,
    0x27b7_0a85, 0x2e1b_2138, 0x4d2c_6dfc, 0x5338_0d13, 0x650a_7354, 0x766a_0abb, 0x81c2_c92e, 0x9272_2c85,
    0xa2bf_e8a1, 0xa81a_664b, 0xc24b_8b70, 0xc76c_51a3, 0xd192_e819, 0xd699_0624, 0xf40e_3585, 0x106a_a070,
    0x19a4_c116, 0x1e37_6c08, 0x2748_774c, 0x34b0_bcb5, 0x391c_0cb3, 0x4ed8_aa4a, 0x5b9c_ca4f, 0x682e_6ff3,
    0x748f_82ee, 0x78a5_636f, 0x84c8_7814, 0x8cc7_0208, 0x90be_fffa, 0xa450_6ceb, 0xbef9_a3f7, 0xc671_78f2,
];

/// The truth tables of the ternary logic instruction.
const PARITY: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

type Block = [u8; BLOCK_BYTES];

/// Exists only if the processor has the instructions.
pub struct LaneHasher {
    /// The padded messages of a group, each in as many blocks as the longest needs.
    blocks: Vec<Block>,
}

impl LaneHasher {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"))
            .then_some(Self { blocks: Vec::new() })
    }

    /// Returns the digests of up to 16 messages, or `None` if too many lanes would be idle.
    pub fn hash_group<const PART_COUNT: usize>(
        &mut self,
        group: &[[&[u8]; PART_COUNT]],
    ) -> Option<[[u8; 32]; LANE_COUNT]> {
        let mut block_counts = [0; LANE_COUNT];
        for (count, parts) in block_counts.iter_mut().zip(group) {
            *count = (parts.iter().map(|part| part.len()).sum::<usize>() + MIN_PADDING_BYTES)
                .div_ceil(BLOCK_BYTES);
        }
        let stride = block_counts.into_iter().fold(1, usize::max);
        if block_counts.iter().sum::<usize>() < MIN_USED_LANES * stride {
            return None;
        }
        self.blocks.clear();
        self.blocks.resize(LANE_COUNT * stride, [0; _]);
        for ((blocks, parts), count) in self.blocks.chunks_mut(stride).zip(group).zip(block_counts) {
            let (bytes, mut length) = (blocks[..count].as_flattened_mut(), 0);
            for part in parts {
                bytes[length..][..part.len()].copy_from_slice(part);
                length += part.len();
            }
            bytes[length] = 0x80;
            bytes[count * BLOCK_BYTES - 8..].copy_from_slice(&(length as u64 * 8).to_be_bytes());
        }
        // SAFETY: `self` proves that the processor has the target features.
        Some(unsafe { hash_padded(&self.blocks, stride, &block_counts) })
    }
}

/// Transposes a matrix of 16 by 16 words, and reverses the bytes of each.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn transpose_big_endian(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let low_indices = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high_indices = _mm512_add_epi32(low_indices, _mm512_set1_epi32(8));
    for _ in 0..LANE_COUNT.ilog2() {
        let input = rows;
        for index in 0..LANE_COUNT / 2 {
            rows[2 * index] = _mm512_permutex2var_epi32(input[index], low_indices, input[index + 8]);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(input[index], high_indices, input[index + 8]);
        }
    }
    for row in &mut rows {
        *row =
            _mm512_shuffle_epi8(*row, _mm512_setr4_epi32(0x0001_0203, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f));
    }
    rows
}

/// The exclusive or of two rotations of a word and of a third rotation or shift.
macro_rules! compute_sigma {
    ($word:expr, $first:literal, $second:literal, $operation:ident, $third:literal) => {
        _mm512_ternarylogic_epi32::<PARITY>(
            _mm512_ror_epi32::<$first>($word),
            _mm512_ror_epi32::<$second>($word),
            $operation::<$third>($word),
        )
    };
}

/// Returns the working variables after the 64 rounds.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn run_rounds(mut variables: [__m512i; 8], mut words: [__m512i; 16]) -> [__m512i; 8] {
    let add = |left, right| _mm512_add_epi32(left, right);
    for (pass, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
        // Unrolled, so that the message schedule stays in registers.
        macro_rules! run_pass {
            ($($index:literal)*) => {$(
                if pass > 0 {
                    let sigma0 = compute_sigma!(words[($index + 1) % 16], 7, 18, _mm512_srli_epi32, 3);
                    let sigma1 = compute_sigma!(words[($index + 14) % 16], 17, 19, _mm512_srli_epi32, 10);
                    words[$index] = add(add(words[$index], sigma0), add(words[($index + 9) % 16], sigma1));
                }
                let [a, b, c, d, e, f, g, h] = variables;
                let input = add(h, add(words[$index], _mm512_set1_epi32(constants[$index].cast_signed())));
                let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
                let first = add(add(input, choice), compute_sigma!(e, 6, 11, _mm512_ror_epi32, 25));
                let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                let second = add(majority, compute_sigma!(a, 2, 13, _mm512_ror_epi32, 22));
                variables = [add(first, second), a, b, c, add(d, first), e, f, g];
            )*};
        }
        run_pass!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    }
    variables
}

/// The message of lane k is `block_counts[k]` blocks from index `k * stride`.
#[target_feature(enable = "avx512f,avx512bw")]
fn hash_padded(
    blocks: &[Block],
    stride: usize,
    block_counts: &[usize; LANE_COUNT],
) -> [[u8; 32]; LANE_COUNT] {
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    let mut state = INITIAL_STATE.map(|word| _mm512_set1_epi32(word.cast_signed()));
    for index in 0..stride {
        let mut active_lanes = 0;
        for (lane, row) in rows.iter_mut().enumerate() {
            // SAFETY: both types are 64 bytes of plain integers.
            *row = unsafe { transmute::<Block, __m512i>(blocks[lane * stride + index]) };
            active_lanes |= u16::from(index < block_counts[lane]) << lane;
        }
        let variables = run_rounds(state, transpose_big_endian(rows));
        for (word, variable) in state.iter_mut().zip(variables) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, variable);
        }
    }
    rows[..state.len()].copy_from_slice(&state);
    // SAFETY: both types are 32 bytes of plain integers.
    transpose_big_endian(rows)
        .map(|row| unsafe { transmute::<__m256i, [u8; 32]>(_mm512_castsi512_si256(row)) })
}
