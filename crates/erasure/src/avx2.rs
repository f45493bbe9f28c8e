//! Multiplies 32 bytes at once, with one table lookup for each half of a byte.

use std::{arch::x86_64::*, mem::transmute};

use reed_solomon_erasure::galois_8::MUL_TABLE;

const VECTOR_BYTES: usize = 32;

/// As `multiply_slice`, for the whole vectors of `input`. Returns the number of bytes, which is 0 without AVX2.
pub fn multiply_prefix<const ACCUMULATES: bool>(factor: u8, input: &[u8], output: &mut [u8]) -> usize {
    if !is_x86_feature_detected!("avx2") {
        return 0;
    }
    let (input, output) = (input.as_chunks().0, output.as_chunks_mut().0);
    // SAFETY: the processor has AVX2.
    unsafe { multiply_vectors::<ACCUMULATES>(&MUL_TABLE[usize::from(factor)], input, output) };
    input.len() * VECTOR_BYTES
}

fn load_vector(bytes: [u8; VECTOR_BYTES]) -> __m256i {
    // SAFETY: both types are 32 bytes of plain integers.
    unsafe { transmute(bytes) }
}

#[target_feature(enable = "avx2")]
fn multiply_vectors<const ACCUMULATES: bool>(
    products: &[u8; 256],
    input: &[[u8; VECTOR_BYTES]],
    output: &mut [[u8; VECTOR_BYTES]],
) {
    let low_table = load_vector(std::array::from_fn(|index| products[index % 16]));
    let high_table = load_vector(std::array::from_fn(|index| products[index % 16 * 16]));
    let mask = _mm256_set1_epi8(0x0f);
    for (input, output) in input.iter().zip(output) {
        let bytes = load_vector(*input);
        let mut product = _mm256_xor_si256(
            _mm256_shuffle_epi8(low_table, _mm256_and_si256(bytes, mask)),
            _mm256_shuffle_epi8(high_table, _mm256_and_si256(_mm256_srli_epi64::<4>(bytes), mask)),
        );
        if ACCUMULATES {
            product = _mm256_xor_si256(product, load_vector(*output));
        }
        // SAFETY: both types are 32 bytes of plain integers.
        *output = unsafe { transmute::<__m256i, [u8; VECTOR_BYTES]>(product) };
    }
}
