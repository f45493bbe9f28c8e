//! Secret polynomials, and their evaluation at consecutive integers.

use blstrs::Scalar;
use ff::Field;
use rand::CryptoRng;
use zeroize::{DefaultIsZeroes, Zeroizing};

/// A power of two.
const BLOCK_LENGTH: usize = 16;

#[derive(Clone, Copy, Default)]
pub struct Coefficient(pub Scalar);

impl DefaultIsZeroes for Coefficient {}

pub fn draw_polynomial(
    coefficient_count: usize,
    generator: &mut impl CryptoRng,
) -> Zeroizing<Vec<Coefficient>> {
    Zeroizing::new((0..coefficient_count).map(|_| Coefficient(Scalar::random(generator))).collect())
}

fn evaluate_at<'a>(
    coefficients: impl DoubleEndedIterator<Item = &'a Coefficient>,
    abscissa: Scalar,
) -> Scalar {
    let mut value = Scalar::ZERO;
    for coefficient in coefficients.rev() {
        value *= &abscissa;
        value += &coefficient.0;
    }
    value
}

/// Iterates over the values of `polynomial` at the integers from `first_abscissa` on.
///
/// Each block of coefficients is a polynomial of its own, which forward differences advance by additions alone.
/// Horner's rule then needs one multiplication for each block.
pub fn iter_values(polynomial: &[Coefficient], first_abscissa: u64) -> impl Iterator<Item = Scalar> {
    let mut differences = Zeroizing::new(polynomial.to_vec());
    for (block, table) in polynomial.chunks(BLOCK_LENGTH).zip(differences.chunks_mut(BLOCK_LENGTH)) {
        for (value, abscissa) in table.iter_mut().zip(first_abscissa..) {
            value.0 = evaluate_at(block.iter(), abscissa.into());
        }
        for order in 1..table.len() {
            for index in (order..table.len()).rev() {
                let previous = table[index - 1].0;
                table[index].0 -= &previous;
            }
        }
    }
    (first_abscissa..).map(move |abscissa| {
        let power = (0..BLOCK_LENGTH.ilog2()).fold(Scalar::from(abscissa), |power, _| power.square());
        let value = evaluate_at(differences.iter().step_by(BLOCK_LENGTH), power);
        for mut table in differences.chunks_mut(BLOCK_LENGTH) {
            while let [lower, higher @ ..] = table
                && let Some(next) = higher.first()
            {
                lower.0 += &next.0;
                table = higher;
            }
        }
        value
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::secret::derive_generator;

    #[test]
    fn forward_differences_match_horners_rule() {
        let mut generator = derive_generator("test", &[0; 32]);
        for length in [1, 2, BLOCK_LENGTH, BLOCK_LENGTH + 1, 3 * BLOCK_LENGTH - 1] {
            let polynomial = Vec::from_iter((0..length).map(|_| Coefficient(Scalar::random(&mut generator))));
            for (value, abscissa) in iter_values(&polynomial, 1000).zip(1000..1100) {
                assert_eq!(value, evaluate_at(polynomial.iter(), abscissa.into()), "length {length}");
            }
        }
    }
}
