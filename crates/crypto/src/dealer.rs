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
    let evaluate_at = |abscissa: usize| {
        let (abscissa, mut value) = (Scalar::from(abscissa as u64), Scalar::ZERO);
        for coefficient in polynomial.iter().rev() {
            value *= &abscissa;
            value += &coefficient.0;
        }
        SecretScalar::new(value)
    };
    let deal_share = |index: usize| {
        let secret = ShareSecret(get_abscissas(index, share_width).map(evaluate_at).collect());
        let keys = secret.get_public_keys();
        (secret, keys)
    };
    let shares = map_ranges(validator_count, |indices| indices.map(deal_share).collect::<Vec<_>>());
    let (share_secrets, share_keys) = shares.into_iter().flatten().unzip();
    Dealing { group_key: compute_public_key(&polynomial[0].0), share_secrets, share_keys }
}
