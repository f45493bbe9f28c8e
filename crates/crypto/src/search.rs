//! Finds the invalid items of a batch with few pairing checks.
//!
//! Every method lists only items whose own residual is not one, and the residual of the items that it does not
//! list is one. With secret coefficients, that means that each of those items is valid.

use std::ops::Range;

use blstrs::{G1Affine, G1Projective, G2Projective};
use group::Group;

use crate::pairing::Residual;

/// How a failed batch is searched. `journal/share-checking.md` has the measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SearchMethod {
    /// As `Division`, but a second check with weights 1, 2, 3... locates a single invalid item directly
    /// (Law and Matt). It is the default.
    Exponent,
    /// Checks the left half of a failed range, and obtains the right half's residual by division. It saves the
    /// weighted checks, so it is selected when many items are invalid.
    Division,
    /// Checks both halves of a failed range. It gains nothing, and is selected only by benchmarks.
    Bisection,
    /// Checks each item, with no check of the batch. It is selected when most items are invalid.
    OneByOne,
}

/// How the items of a range are added.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Weights {
    Equal,
    /// The k-th item of the range has weight k, starting at 1.
    Ascending,
}

impl Weights {
    pub fn add_points<G: Group>(self, points: &[G]) -> G {
        let (mut sum, mut ascending_sum) = (G::identity(), G::identity());
        for point in points.iter().rev() {
            sum += point;
            if self == Self::Ascending {
                ascending_sum += sum;
            }
        }
        if self == Self::Ascending { ascending_sum } else { sum }
    }

    pub fn compute_residual(
        self,
        signatures: &[G1Projective],
        message: &G1Affine,
        keys: &[G2Projective],
    ) -> Residual {
        Residual::compute(&self.add_points(signatures).into(), message, &self.add_points(keys).into())
    }
}

pub trait Batch {
    /// Whether the items carry secret coefficients. Otherwise their errors may have been chosen to imitate a
    /// single error at another index, and a located item must be confirmed by a check of its own.
    const HAS_SECRET_COEFFICIENTS: bool;

    fn get_item_count(&self) -> usize;

    fn compute_residual(&self, range: Range<usize>, weights: Weights) -> Residual;
}

/// Returns the indices of the invalid items of `batch`, in ascending order.
pub fn find_invalid<B: Batch>(batch: &B, method: SearchMethod) -> Vec<usize> {
    let all = 0..batch.get_item_count();
    if method == SearchMethod::OneByOne || all.len() <= 1 {
        return all
            .filter(|&index| !batch.compute_residual(index..index + 1, Weights::Equal).is_one())
            .collect();
    }
    let mut search = Search { batch, method, invalid: Vec::new() };
    search.search_range(all.clone(), batch.compute_residual(all, Weights::Equal), None);
    search.invalid
}

struct Search<'a, B> {
    batch: &'a B,
    method: SearchMethod,
    invalid: Vec<usize>,
}

impl<B: Batch> Search<'_, B> {
    /// In a shorter range, halving needs no more checks than the weighted check and its confirmation.
    const MIN_EXPONENT_LENGTH: usize = if B::HAS_SECRET_COEFFICIENTS { 4 } else { 8 };

    /// Searches `range`, given its `residual` and possibly its `weighted` residual. Returns the latter if it
    /// is known afterwards, so that the caller can derive the sibling's by division.
    fn search_range(
        &mut self,
        range: Range<usize>,
        residual: Residual,
        mut weighted: Option<Residual>,
    ) -> Option<Residual> {
        if residual.is_one() {
            return Some(residual);
        }
        if range.len() == 1 {
            self.invalid.push(range.start);
            return Some(residual);
        }
        if self.method == SearchMethod::Exponent && range.len() >= Self::MIN_EXPONENT_LENGTH {
            weighted.get_or_insert_with(|| self.batch.compute_residual(range.clone(), Weights::Ascending));
        }
        if let Some(index) = weighted.and_then(|weighted| self.locate_single(&range, residual, weighted)) {
            self.invalid.push(index);
            return weighted;
        }
        let middle = range.start + range.len() / 2;
        let (left, right) = (range.start..middle, middle..range.end);
        let left_residual = self.batch.compute_residual(left.clone(), Weights::Equal);
        let right_residual = if self.method == SearchMethod::Bisection && !left_residual.is_one() {
            self.batch.compute_residual(right.clone(), Weights::Equal)
        } else {
            residual / left_residual
        };
        let left_weighted =
            self.search_range(left.clone(), left_residual, weighted.filter(|_| right_residual.is_one()));
        // In `range`, the weight of each item of `right` is higher by the length of `left`.
        let right_weighted = weighted.zip(left_weighted).and_then(|(weighted, left_weighted)| {
            Some(weighted / left_weighted / right_residual.iter_powers().nth(left.len() - 1)?)
        });
        self.search_range(right, right_residual, right_weighted);
        weighted
    }

    /// If only the k-th item of `range` is invalid, then `weighted` is `residual` to the power k.
    fn locate_single(&self, range: &Range<usize>, residual: Residual, weighted: Residual) -> Option<usize> {
        let (index, _) = range.clone().zip(residual.iter_powers()).find(|(_, power)| *power == weighted)?;
        let is_confirmed = B::HAS_SECRET_COEFFICIENTS
            || self.batch.compute_residual(index..index + 1, Weights::Equal) == residual;
        is_confirmed.then_some(index)
    }
}

/// Removes the elements at the ascending `indices` from `items`.
pub fn remove_indices<T>(items: &mut Vec<T>, indices: &[usize]) {
    for &index in indices.iter().rev() {
        items.remove(index);
    }
}
