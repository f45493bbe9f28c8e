//! The Reed-Solomon code of `reed-solomon-erasure` over GF(2^8), with AVX2 where the processor has it.
//!
//! The library's own vector code is selected at compile time, so its executable would not run on other processors.

#[cfg(target_arch = "x86_64")]
mod avx2;

use reed_solomon_erasure::galois_8;

pub type ReedSolomon = reed_solomon_erasure::ReedSolomon<Field>;

/// The same field as [`galois_8::Field`].
#[derive(Clone, Copy, Debug)]
pub struct Field;

/// Writes the product of `factor` and `input` to `output`, or adds it if `ACCUMULATES`.
fn multiply_slice<const ACCUMULATES: bool>(factor: u8, input: &[u8], output: &mut [u8]) {
    assert_eq!(input.len(), output.len(), "input and output must have the same length");
    #[cfg(target_arch = "x86_64")]
    let offset = avx2::multiply_prefix::<ACCUMULATES>(factor, input, output);
    #[cfg(not(target_arch = "x86_64"))]
    let offset = 0;
    let multiply = if ACCUMULATES { galois_8::mul_slice_xor } else { galois_8::mul_slice };
    multiply(factor, &input[offset..], &mut output[offset..]);
}

impl reed_solomon_erasure::Field for Field {
    const ORDER: usize = 256;
    type Elem = u8;

    fn add(left: u8, right: u8) -> u8 {
        galois_8::add(left, right)
    }

    fn mul(left: u8, right: u8) -> u8 {
        galois_8::mul(left, right)
    }

    fn div(dividend: u8, divisor: u8) -> u8 {
        galois_8::div(dividend, divisor)
    }

    fn exp(base: u8, exponent: usize) -> u8 {
        galois_8::exp(base, exponent)
    }

    fn zero() -> u8 {
        0
    }

    fn one() -> u8 {
        1
    }

    fn nth_internal(index: usize) -> u8 {
        index as u8
    }

    fn mul_slice(factor: u8, input: &[u8], output: &mut [u8]) {
        multiply_slice::<false>(factor, input, output);
    }

    fn mul_slice_add(factor: u8, input: &[u8], output: &mut [u8]) {
        multiply_slice::<true>(factor, input, output);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_match_single_products_for_all_factors_and_remainders() {
        let bytes = Vec::from_iter((0..=255).cycle().take(400));
        for (factor, length) in
            (0..=255).flat_map(|factor| [0, 1, 31, 32, 33, 300].map(|length| (factor, length)))
        {
            let (input, initial) = (&bytes[1..][..length], &bytes[70..][..length]);
            let (mut products, mut sums) = (initial.to_vec(), initial.to_vec());
            multiply_slice::<false>(factor, input, &mut products);
            multiply_slice::<true>(factor, input, &mut sums);
            for index in 0..length {
                let expected = galois_8::mul(factor, input[index]);
                assert_eq!((products[index], sums[index]), (expected, expected ^ initial[index]));
            }
        }
    }
}
