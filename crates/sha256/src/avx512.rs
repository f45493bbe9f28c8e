//! The compression function of FIPS 180-4, with one message in each 32-bit lane.

use std::{arch::x86_64::*, mem::transmute};

use crate::padding::{Block, INITIAL_STATE, ROUND_CONSTANTS, count_blocks};

pub const LANE_COUNT: usize = 16;

/// A group that fills fewer lanes on average is left to the SHA instructions.
pub const MIN_USED_LANES: usize = 8;

/// The last vector of a message may extend this far beyond its blocks.
const SPARE_BLOCK_COUNT: usize = 1;

/// The truth tables of the ternary logic instruction.
const PARITY: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Exists only if the processor has the instructions.
pub struct LaneHasher {
    /// The padded messages of a group, each in as many blocks as the longest needs. Other bytes are arbitrary.
    blocks: Vec<Block>,
}

impl LaneHasher {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw"))
            .then_some(Self { blocks: Vec::new() })
    }

    /// Returns the digests of up to 16 messages, or `None` if too many lanes would be idle.
    pub fn hash_group<'a, const PART_COUNT: usize>(
        &mut self,
        group: impl Iterator<Item = &'a [&'a [u8]; PART_COUNT]> + Clone,
    ) -> Option<[[u8; 32]; LANE_COUNT]> {
        let mut block_counts = [0; LANE_COUNT];
        for (count, parts) in block_counts.iter_mut().zip(group.clone()) {
            *count = count_blocks(parts) as u32;
        }
        let max_count = block_counts.into_iter().fold(1, u32::max) as usize;
        if block_counts.iter().map(|&count| count as usize).sum::<usize>() < MIN_USED_LANES * max_count {
            return None;
        }
        let stride = max_count + SPARE_BLOCK_COUNT;
        if self.blocks.len() < LANE_COUNT * stride {
            self.blocks.resize(LANE_COUNT * stride, [0; _]);
        }
        // SAFETY: `self` proves that the processor has the target features.
        unsafe {
            write_padded_group(group, &mut self.blocks, stride);
            Some(hash_padded(&self.blocks, stride, max_count, &block_counts))
        }
    }

    /// Returns the digests of 16 padded `messages`.
    pub fn hash_blocks<const COUNT: usize>(
        &self,
        messages: &[[Block; COUNT]; LANE_COUNT],
    ) -> [[u8; 32]; LANE_COUNT] {
        // SAFETY: `self` proves that the processor has the target features.
        unsafe { hash_padded(messages.as_flattened(), COUNT, COUNT, &[COUNT as u32; LANE_COUNT]) }
    }
}

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn store_vector(vector: __m512i, bytes: &mut [u8], offset: usize) {
    // SAFETY: both types are 64 bytes of plain integers.
    bytes[offset..][..size_of::<Block>()].copy_from_slice(&unsafe { transmute::<__m512i, Block>(vector) });
}

/// Writes each message with its padding into `stride` blocks. Whole vectors cost less than calls of `memcpy` and `memset`.
#[target_feature(enable = "avx512f,avx512bw")]
fn write_padded_group<'a, const PART_COUNT: usize>(
    group: impl Iterator<Item = &'a [&'a [u8]; PART_COUNT]>,
    blocks: &mut [Block],
    stride: usize,
) {
    for (blocks, parts) in blocks.chunks_exact_mut(stride).zip(group) {
        let (bytes, mut length) = (blocks.as_flattened_mut(), 0);
        for part in parts {
            let (whole_blocks, tail) = part.as_chunks::<{ size_of::<Block>() }>();
            for block in whole_blocks {
                // SAFETY: `block` has the 64 bytes that are read.
                store_vector(unsafe { _mm512_loadu_si512(block.as_ptr().cast()) }, bytes, length);
                length += block.len();
            }
            if !tail.is_empty() {
                // SAFETY: the mask selects the bytes of `tail`, and no others are accessed.
                let vector = unsafe { _mm512_maskz_loadu_epi8((1 << tail.len()) - 1, tail.as_ptr().cast()) };
                store_vector(vector, bytes, length);
                length += tail.len();
            }
        }
        // The padding has at most 64 bytes before the length.
        store_vector(_mm512_maskz_set1_epi8(1, i8::MIN), bytes, length);
        let end = count_blocks(parts) * size_of::<Block>();
        bytes[end - size_of::<u64>()..end].copy_from_slice(&(length as u64 * 8).to_be_bytes());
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
    use _mm512_add_epi32 as add;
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

/// The message of lane k is `block_counts[k]` blocks from index `k * stride`, and at most `max_count`.
#[target_feature(enable = "avx512f,avx512bw")]
fn hash_padded(
    blocks: &[Block],
    stride: usize,
    max_count: usize,
    block_counts: &[u32; LANE_COUNT],
) -> [[u8; 32]; LANE_COUNT] {
    // SAFETY: both types are 64 bytes of plain integers.
    let block_counts = unsafe { transmute::<[u32; LANE_COUNT], __m512i>(*block_counts) };
    let (mut rows, mut state) = ([_mm512_setzero_si512(); LANE_COUNT], [_mm512_setzero_si512(); 8]);
    for (vector, word) in state.iter_mut().zip(INITIAL_STATE) {
        *vector = _mm512_set1_epi32(word.cast_signed());
    }
    for index in 0..max_count {
        for (lane, row) in rows.iter_mut().enumerate() {
            // SAFETY: both types are 64 bytes of plain integers.
            *row = unsafe { transmute::<Block, __m512i>(blocks[lane * stride + index]) };
        }
        let active_lanes = _mm512_cmpgt_epu32_mask(block_counts, _mm512_set1_epi32(index as i32));
        let variables = run_rounds(state, transpose_big_endian(rows));
        for (word, variable) in state.iter_mut().zip(variables) {
            *word = _mm512_mask_add_epi32(*word, active_lanes, *word, variable);
        }
    }
    rows[..state.len()].copy_from_slice(&state);
    let mut digests = [[0; 32]; LANE_COUNT];
    for (digest, row) in digests.iter_mut().zip(transpose_big_endian(rows)) {
        // SAFETY: both types are 32 bytes of plain integers.
        *digest = unsafe { transmute::<__m256i, [u8; 32]>(_mm512_castsi512_si256(row)) };
    }
    digests
}
