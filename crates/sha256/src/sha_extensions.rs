//! Two messages at once with the SHA instructions. Each round depends on the previous one, so a single message leaves
//! their unit idle half of the time.

use std::{arch::x86_64::*, array, mem::transmute};

use crate::padding::{Block, INITIAL_STATE, ROUND_CONSTANTS, count_blocks, write_padded};

/// The words A, B, E and F, and the words C, D, G and H, as the instructions take them.
type State = [__m128i; 2];

/// Exists only if the processor has the instructions.
pub struct PairHasher {
    /// The padded messages of a pair.
    blocks: [Vec<Block>; 2],
}

impl PairHasher {
    pub fn detect() -> Option<Self> {
        (is_x86_feature_detected!("sha") && is_x86_feature_detected!("sse4.1"))
            .then_some(Self { blocks: Default::default() })
    }

    pub fn hash_pair<const PART_COUNT: usize>(&mut self, pair: [&[&[u8]; PART_COUNT]; 2]) -> [[u8; 32]; 2] {
        for (blocks, parts) in self.blocks.iter_mut().zip(pair) {
            blocks.clear();
            blocks.resize(count_blocks(parts), [0; _]);
            write_padded(parts, blocks);
        }
        self.hash_blocks([&self.blocks[0], &self.blocks[1]])
    }

    /// Returns the digests of two padded `messages`.
    pub fn hash_blocks(&self, messages: [&[Block]; 2]) -> [[u8; 32]; 2] {
        // SAFETY: `self` proves that the processor has the target features.
        unsafe { hash_padded(messages) }
    }
}

#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn swap_word_bytes(words: __m128i) -> __m128i {
    _mm_shuffle_epi8(words, _mm_setr_epi32(0x0001_0203, 0x0405_0607, 0x0809_0a0b, 0x0c0d_0e0f))
}

/// Adds one block to each of `states`.
#[inline]
#[target_feature(enable = "sha,sse4.1")]
fn compress_blocks<const COUNT: usize>(states: [State; COUNT], blocks: [&Block; COUNT]) -> [State; COUNT] {
    let (mut variables, mut words) = (states, [[_mm_setzero_si128(); 4]; COUNT]);
    for (words, block) in words.iter_mut().zip(blocks) {
        // SAFETY: both types are 64 bytes of plain integers.
        *words = unsafe { transmute::<Block, [__m128i; 4]>(*block) };
        words.iter_mut().for_each(|quad| *quad = swap_word_bytes(*quad));
    }
    // SAFETY: both types are 256 bytes of plain integers.
    const CONSTANTS: [__m128i; 16] = unsafe { transmute(ROUND_CONSTANTS) };
    // Unrolled, so that the message schedule stays in registers. A step is four rounds.
    macro_rules! run_steps {
        ($($step:literal)*) => {$(
            for ([abef, cdgh], words) in variables.iter_mut().zip(&mut words) {
                if $step >= 4 {
                    let (older, newest) = (words[($step + 2) % 4], words[($step + 3) % 4]);
                    let partial = _mm_sha256msg1_epu32(words[$step % 4], words[($step + 1) % 4]);
                    let partial = _mm_add_epi32(partial, _mm_alignr_epi8::<4>(newest, older));
                    words[$step % 4] = _mm_sha256msg2_epu32(partial, newest);
                }
                let input = _mm_add_epi32(words[$step % 4], CONSTANTS[$step]);
                *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, input);
                *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(input));
            }
        )*};
    }
    run_steps!(0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15);
    for (variable, word) in variables.as_flattened_mut().iter_mut().zip(states.as_flattened()) {
        *variable = _mm_add_epi32(*variable, *word);
    }
    variables
}

#[target_feature(enable = "sha,sse4.1")]
fn hash_padded(messages: [&[Block]; 2]) -> [[u8; 32]; 2] {
    let [a, b, c, d, e, f, g, h] = INITIAL_STATE.map(u32::cast_signed);
    let mut states = [[_mm_set_epi32(a, b, e, f), _mm_set_epi32(c, d, g, h)]; 2];
    for (first, second) in messages[0].iter().zip(messages[1]) {
        states = compress_blocks(states, [first, second]);
    }
    let common_count = messages[0].len().min(messages[1].len());
    array::from_fn(|index| {
        let mut state = [states[index]];
        for block in &messages[index][common_count..] {
            state = compress_blocks(state, [block]);
        }
        let [abef, cdgh] = state[0].map(|words| _mm_shuffle_epi32::<0x1b>(words));
        let digest = [_mm_unpacklo_epi64(abef, cdgh), _mm_unpackhi_epi64(abef, cdgh)];
        // SAFETY: both types are 32 bytes of plain integers.
        unsafe { transmute::<[__m128i; 2], [u8; 32]>(digest.map(|words| swap_word_bytes(words))) }
    })
}
