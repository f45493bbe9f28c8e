//! The trusted dealer of the threshold key.
//!
//! With width w, validator i holds the values at `w*i + 1 ..= w*i + w` of one random polynomial of degree
//! `w*t - 1`. The group secret is the value at 0. It is never returned. The polynomial, and the stack of each
//! thread that used it, are overwritten after the dealing.

use blstrs::Scalar;
use ff::Field;
use rand::CryptoRng;
use tiercert_types::{PublicKey, get_threshold};
use zeroize::{DefaultIsZeroes, Zeroizing};

use crate::{
    ShareSecret,
    curve::compute_public_key,
    erasure::run_and_erase_stack,
    lagrange::get_abscissas,
    parallel::map_ranges,
    secret::{SecretScalar, derive_generator, get_system_generator},
};

pub const MAX_SHARE_WIDTH: usize = 256;
/// A power of two.
const BLOCK_LENGTH: usize = 16;

/// The lists are indexed by validator.
#[derive(Debug)]
pub struct Dealing {
    pub group_key: PublicKey,
    pub share_secrets: Vec<ShareSecret>,
    pub share_keys: Vec<Vec<PublicKey>>,
}

#[derive(Clone, Copy, Default)]
struct Coefficient(Scalar);

impl DefaultIsZeroes for Coefficient {}

/// Deals a new group key. Panics if `validator_count` is 0 or `share_width` is not in `1..=MAX_SHARE_WIDTH`.
pub fn deal(validator_count: usize, share_width: usize) -> Dealing {
    run_and_erase_stack(|| deal_with_generator(validator_count, share_width, &mut get_system_generator()))
}

/// As [`deal`], but deterministic, for development networks: `seed` determines the group secret.
pub fn deal_from_seed(validator_count: usize, share_width: usize, seed: &[u8; 32]) -> Dealing {
    deal_with_generator(validator_count, share_width, &mut derive_generator("dealing", seed))
}

fn deal_with_generator(
    validator_count: usize,
    share_width: usize,
    generator: &mut impl CryptoRng,
) -> Dealing {
    assert!(validator_count > 0, "validator_count must be at least 1");
    assert!((1..=MAX_SHARE_WIDTH).contains(&share_width), "share_width must be 1 to {MAX_SHARE_WIDTH}");
    let coefficient_count = share_width * get_threshold(validator_count);
    let polynomial: Zeroizing<Vec<_>> =
        Zeroizing::new((0..coefficient_count).map(|_| Coefficient(Scalar::random(generator))).collect());
    let shares = map_ranges(validator_count, |indices| {
        let mut values = iter_values(&polynomial, get_abscissas(indices.start, share_width).start as u64);
        let deal_share = |_| {
            // A vector that grows would leave a copy in the freed block.
            let mut secret = ShareSecret(Vec::with_capacity(share_width));
            secret.0.extend(values.by_ref().take(share_width).map(SecretScalar::new));
            let keys = secret.get_public_keys();
            (secret, keys)
        };
        Vec::from_iter(indices.map(deal_share))
    });
    let (share_secrets, share_keys) = shares.into_iter().flatten().unzip();
    Dealing { group_key: compute_public_key(&polynomial[0].0), share_secrets, share_keys }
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
fn iter_values(polynomial: &[Coefficient], first_abscissa: u64) -> impl Iterator<Item = Scalar> {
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
