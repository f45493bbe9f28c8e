//! Checks threshold shares against the share keys of an epoch.
//!
//! Each point of each validator has its own secret 128-bit coefficient, so errors cancel neither within a share
//! nor across shares. A sender learns only whether its share passed, so the coefficients are kept for the life
//! of the process, and with them each validator's folded key: the sum of its share keys times the coefficients.

use std::sync::{Arc, OnceLock};

use blstrs::{G1Affine, G2Affine, G2Projective};
use parking_lot::Mutex;
use tiercert_types::{Bitmap, EpochInfo, ValidatorIndex};

use super::{
    bulk::{decode_trusted_keys, multiply_rows},
    search::{Batch, SearchMethod, Weights},
};
use crate::{
    curve::{BulkPoint, Scalars},
    serial::verify_each_point,
};

/// The number of recent shares over which the invalid fraction is averaged.
const AVERAGING_WINDOW: f64 = 64.0;
/// The invalid fractions from which the next search method needs fewer pairing checks.
const MIN_FRACTION_FOR_DIVISION: f64 = 0.2;
const MIN_FRACTION_FOR_ONE_BY_ONE: f64 = 0.4;

/// A share of a validator of the epoch, whose `share_width` points have passed the subgroup check.
pub struct DecodedShare {
    pub validator: ValidatorIndex,
    pub points: Vec<G1Affine>,
}

struct FoldedKey {
    coefficients: Vec<u128>,
    key: G2Projective,
}

#[derive(Default)]
struct ValidatorKeys {
    decoded: OnceLock<Option<Vec<G2Affine>>>,
    folded: OnceLock<Box<FoldedKey>>,
}

pub struct ShareChecker {
    info: Arc<EpochInfo>,
    keys: Vec<ValidatorKeys>,
    /// A moving average. It selects the search method, and so affects only the cost.
    invalid_fraction: Mutex<f64>,
}

impl ShareChecker {
    pub fn new(info: Arc<EpochInfo>) -> Self {
        let keys = info.members.iter().map(|_| ValidatorKeys::default()).collect();
        Self { info, keys, invalid_fraction: Mutex::new(0.0) }
    }

    /// Returns `None` if `validator` is out of range or one of its keys does not decode.
    pub fn get_share_keys(&self, validator: ValidatorIndex) -> Option<&[G2Affine]> {
        let encoded = &self.info.members.get(validator.as_usize())?.share_keys;
        self.keys[validator].decoded.get_or_init(|| decode_trusted_keys(encoded)).as_deref()
    }

    fn get_decoded_keys(&self, validator: ValidatorIndex) -> &[G2Affine] {
        self.get_share_keys(validator).expect("the validator of a decoded share has share keys")
    }

    fn get_folded_key(&self, validator: ValidatorIndex) -> &FoldedKey {
        self.keys[validator].folded.get_or_init(|| {
            let keys = self.get_decoded_keys(validator);
            let coefficients: Vec<u128> = keys.iter().map(|_| rand::random()).collect();
            let key = G2Affine::multiply_all(keys, &Scalars::from_coefficients(coefficients.iter().copied()));
            Box::new(FoldedKey { coefficients, key })
        })
    }

    /// Each `check` method returns whether each of `shares` is valid.
    pub fn check_individually(&self, message: &G1Affine, shares: &[&DecodedShare]) -> Vec<bool> {
        shares
            .iter()
            .map(|share| verify_each_point(&share.points, message, self.get_decoded_keys(share.validator)))
            .collect()
    }

    /// Without a `method`, the search follows the fraction of invalid shares in the recent batches.
    pub fn check_batch(
        &self,
        message: &G1Affine,
        shares: &[&DecodedShare],
        method: Option<SearchMethod>,
    ) -> Vec<bool> {
        let method = method.unwrap_or_else(|| match *self.invalid_fraction.lock() {
            MIN_FRACTION_FOR_ONE_BY_ONE.. => SearchMethod::OneByOne,
            MIN_FRACTION_FOR_DIVISION.. => SearchMethod::Division,
            _ => SearchMethod::Exponent,
        });
        let verdicts = if self.has_repeated_validator(shares) {
            self.check_individually(message, shares)
        } else {
            // A share of one point that is checked alone needs no coefficient.
            let is_unfolded =
                self.info.share_width == 1 && (method == SearchMethod::OneByOne || shares.len() == 1);
            let batch = if is_unfolded {
                self.copy_shares(message, shares)
            } else {
                self.fold_shares(message, shares)
            };
            let invalid = batch.find_invalid(method);
            (0..shares.len()).map(|index| invalid.binary_search(&index).is_err()).collect()
        };
        let mut fraction = self.invalid_fraction.lock();
        for &is_valid in &verdicts {
            *fraction += (f64::from(!is_valid) - *fraction) / AVERAGING_WINDOW;
        }
        verdicts
    }

    /// The `naive_retry` baseline.
    pub fn check_with_naive_retry(&self, message: &G1Affine, shares: &[&DecodedShare]) -> Vec<bool> {
        let is_valid_without = |omitted: Option<usize>| {
            let mut remaining = shares.to_vec();
            omitted.map(|index| remaining.remove(index));
            self.fold_shares(message, &remaining)
                .compute_residual(0..remaining.len(), Weights::Equal)
                .is_one()
        };
        let mut attempts = [None].into_iter().chain((0..shares.len()).map(Some));
        if !self.has_repeated_validator(shares)
            && let Some(omitted) = attempts.find(|&omitted| is_valid_without(omitted))
        {
            return (0..shares.len()).map(|index| Some(index) != omitted).collect();
        }
        self.check_individually(message, shares)
    }

    /// Two shares of one validator have the same coefficients, so their errors could cancel in a batch.
    fn has_repeated_validator(&self, shares: &[&DecodedShare]) -> bool {
        Bitmap::from_indices(self.keys.len(), shares.iter().map(|share| share.validator)).count()
            < shares.len()
    }

    fn fold_shares(&self, message: &G1Affine, shares: &[&DecodedShare]) -> Batch {
        let keys: Vec<_> = shares.iter().map(|share| self.get_folded_key(share.validator)).collect();
        let points: Vec<_> = shares.iter().flat_map(|share| &share.points).copied().collect();
        let coefficients = Scalars::from_coefficients(keys.iter().flat_map(|key| &key.coefficients).copied());
        Batch {
            message: *message,
            signatures: multiply_rows(&points, &coefficients, self.info.share_width),
            keys: keys.iter().map(|folded| folded.key).collect(),
            has_secret_coefficients: true,
        }
    }

    /// For shares of width 1.
    fn copy_shares(&self, message: &G1Affine, shares: &[&DecodedShare]) -> Batch {
        Batch {
            message: *message,
            signatures: shares.iter().map(|share| share.points[0].into()).collect(),
            keys: shares.iter().map(|share| self.get_decoded_keys(share.validator)[0].into()).collect(),
            has_secret_coefficients: false,
        }
    }
}
