//! The trusted dealer of the threshold key.
//!
//! With width w, validator i holds the values at `w*i + 1 ..= w*i + w` of one random polynomial of degree
//! `w*t - 1`. The group secret is the value at 0. It is never returned. The polynomial, and the stack of each
//! thread that used it, are overwritten after the dealing.

use rand::CryptoRng;
use tiercert_types::{PublicKey, get_threshold, rules::MAX_SHARE_WIDTH};

use crate::{
    ShareSecret,
    curve::compute_public_key,
    erasure::run_and_erase_stack,
    lagrange::get_abscissas,
    parallel::map_ranges,
    polynomial::{draw_polynomial, iter_values},
    secret::{SecretScalar, derive_generator, get_system_generator},
};

/// The lists are indexed by validator.
#[derive(Debug)]
pub struct Dealing {
    pub group_key: PublicKey,
    pub share_secrets: Vec<ShareSecret>,
    pub share_keys: Vec<Vec<PublicKey>>,
}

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
    let polynomial = draw_polynomial(share_width * get_threshold(validator_count), generator);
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
