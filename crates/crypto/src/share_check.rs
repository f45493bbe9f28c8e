//! Checks threshold shares against the share keys of the genesis.
//!
//! Each point of each validator has its own secret 128-bit coefficient, so errors cancel neither within a share
//! nor across shares. A sender learns only whether its share passed, so the coefficients are kept for the life
//! of the process, and with them each validator's folded key: the sum of its share keys times the coefficients.

use std::{
    cell::OnceCell,
    ops::Range,
    sync::{Arc, OnceLock},
};

use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use ff::PrimeField;
use parking_lot::Mutex;
use tiercert_types::{Bitmap, Genesis, ValidatorIndex};

use crate::{
    SearchMethod,
    curve::{BulkPoint, Scalars, decode_trusted_key},
    pairing::Residual,
    search::{Batch, Weights, find_invalid},
};

/// The number of recent shares over which the invalid fraction is averaged.
const AVERAGING_WINDOW: f64 = 64.0;
/// The invalid fractions from which the next search method needs fewer pairing checks.
const MIN_FRACTION_FOR_DIVISION: f64 = 0.2;
const MIN_FRACTION_FOR_ONE_BY_ONE: f64 = 0.4;

/// A share of a validator in the genesis, whose `share_width` points have passed the subgroup check.
pub struct DecodedShare {
    pub validator: ValidatorIndex,
    pub points: Vec<G1Affine>,
}

/// The pairing checks of the serial cost: one for each point.
pub fn verify_each_point(points: &[G1Affine], message: &G1Affine, keys: &[G2Affine]) -> bool {
    let checks = points.iter().zip(keys).map(|(point, key)| Residual::compute(point, message, key));
    checks.filter(Residual::is_one).count() == points.len()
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
    genesis: Arc<Genesis>,
    keys: Vec<ValidatorKeys>,
    /// A moving average. It selects the search method, and so affects only the cost.
    invalid_fraction: Mutex<f64>,
}

impl ShareChecker {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let keys = genesis.validators.iter().map(|_| ValidatorKeys::default()).collect();
        Self { genesis, keys, invalid_fraction: Mutex::new(0.0) }
    }

    /// Returns `None` if `validator` is out of range or one of its keys does not decode.
    pub fn get_share_keys(&self, validator: ValidatorIndex) -> Option<&[G2Affine]> {
        let encoded = &self.genesis.validators.get(validator as usize)?.share_keys;
        let decode_keys = || encoded.iter().map(decode_trusted_key).collect();
        self.keys[validator as usize].decoded.get_or_init(decode_keys).as_deref()
    }

    fn get_folded_key(&self, validator: ValidatorIndex) -> &FoldedKey {
        self.keys[validator as usize].folded.get_or_init(|| {
            let keys = self.get_share_keys(validator).expect("a decoded share has share keys");
            let coefficients: Vec<u128> = keys.iter().map(|_| rand::random()).collect();
            let key = G2Affine::multiply_all(keys, &Scalars::from_coefficients(coefficients.iter().copied()));
            Box::new(FoldedKey { coefficients, key })
        })
    }

    fn is_valid_point_by_point(&self, message: &G1Affine, share: &DecodedShare) -> bool {
        self.get_share_keys(share.validator)
            .is_some_and(|keys| verify_each_point(&share.points, message, keys))
    }

    /// Each `check` method returns whether each of `shares` is valid.
    pub fn check_individually(&self, message: &G1Affine, shares: &[&DecodedShare]) -> Vec<bool> {
        shares.iter().map(|share| self.is_valid_point_by_point(message, share)).collect()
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
        // Folding gains nothing for a single point.
        let is_single_point =
            self.genesis.share_width == 1 && (method == SearchMethod::OneByOne || shares.len() == 1);
        let verdicts = if is_single_point || self.has_repeated_validator(shares) {
            self.check_individually(message, shares)
        } else {
            let invalid = find_invalid(&ShareBatch::new(self, message, shares), method);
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
            let batch = ShareBatch::new(self, message, &remaining);
            batch.compute_residual(0..remaining.len(), Weights::Equal).is_one()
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
}

struct ShareBatch<'a> {
    message: &'a G1Affine,
    shares: &'a [&'a DecodedShare],
    coefficients: Vec<&'a [u128]>,
    keys: Vec<G2Projective>,
    /// Each share's own fold, needed only when the batch is split.
    folded_shares: OnceCell<Vec<G1Projective>>,
}

impl<'a> ShareBatch<'a> {
    fn new(checker: &'a ShareChecker, message: &'a G1Affine, shares: &'a [&'a DecodedShare]) -> Self {
        let folded_keys = shares.iter().map(|share| checker.get_folded_key(share.validator));
        let (coefficients, keys) = folded_keys.map(|folded| (&folded.coefficients[..], folded.key)).unzip();
        Self { message, shares, coefficients, keys, folded_shares: OnceCell::new() }
    }

    /// Folds the shares of `range` with one multi-scalar multiplication.
    fn fold_range(&self, range: Range<usize>, weights: Weights) -> G1Projective {
        let coefficients = &self.coefficients[range.clone()];
        let scalars = match weights {
            Weights::Equal => Scalars::from_coefficients(coefficients.concat()),
            Weights::Ascending => {
                let products = coefficients.iter().zip(1u64..).flat_map(|(coefficients, weight)| {
                    coefficients.iter().map(move |&value| Scalar::from_u128(value) * Scalar::from(weight))
                });
                Scalars::from_field(products, 129 + range.len().ilog2() as usize)
            }
        };
        G1Affine::multiply_all(self.shares[range].iter().flat_map(|share| &share.points), &scalars)
    }
}

impl Batch for ShareBatch<'_> {
    const HAS_SECRET_COEFFICIENTS: bool = true;

    fn get_item_count(&self) -> usize {
        self.shares.len()
    }

    fn compute_residual(&self, range: Range<usize>, weights: Weights) -> Residual {
        let signature = if range.len() == self.shares.len() {
            self.fold_range(range.clone(), weights)
        } else {
            let fold_share = |index| self.fold_range(index..index + 1, Weights::Equal);
            let folded_shares =
                self.folded_shares.get_or_init(|| (0..self.shares.len()).map(fold_share).collect());
            weights.add_points(&folded_shares[range.clone()])
        };
        Residual::compute(&signature.into(), self.message, &weights.add_points(&self.keys[range]).into())
    }
}
