//! Finds the invalid items of a batch with few pairing checks.
//!
//! Every method lists only items whose own residual is not one, and the residual of the items that it does not
//! list is one. With secret coefficients, that means that each of those items is valid.

use std::ops::Range;

use blstrs::{G1Affine, G1Projective, G2Projective};
use group::Group;

use super::pairing::Residual;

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
}

/// Signatures on one message, with their keys.
pub struct Batch {
    pub message: G1Affine,
    pub signatures: Vec<G1Projective>,
    pub keys: Vec<G2Projective>,
    /// Without secret coefficients, the errors may have been chosen to imitate a single error at another index, so
    /// an item that the weighted check locates must be confirmed by a check of its own.
    pub has_secret_coefficients: bool,
}

impl Batch {
    pub fn compute_residual(&self, range: Range<usize>, weights: Weights) -> Residual {
        let signature = weights.add_points(&self.signatures[range.clone()]);
        Residual::compute(&signature.into(), &self.message, &weights.add_points(&self.keys[range]).into())
    }

    /// Returns the indices of the invalid items, in ascending order.
    pub fn find_invalid(&self, method: SearchMethod) -> Vec<usize> {
        let all = 0..self.signatures.len();
        if method == SearchMethod::OneByOne || all.is_empty() {
            return all
                .filter(|&index| !self.compute_residual(index..index + 1, Weights::Equal).is_one())
                .collect();
        }
        self.search_items(method, self.compute_residual(all, Weights::Equal))
    }

    /// As [`Batch::find_invalid`], given the `residual` of all items.
    pub fn search_items(&self, method: SearchMethod, residual: Residual) -> Vec<usize> {
        let mut search = Search { batch: self, method, invalid: Vec::new() };
        search.search_range(0..self.signatures.len(), residual, None);
        search.invalid
    }
}

struct Search<'a> {
    batch: &'a Batch,
    method: SearchMethod,
    invalid: Vec<usize>,
}

impl Search<'_> {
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
        // In a shorter range, halving needs no more checks than the weighted check and its confirmation.
        let min_length = if self.batch.has_secret_coefficients { 4 } else { 8 };
        if self.method == SearchMethod::Exponent && range.len() >= min_length {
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
        let is_confirmed = self.batch.has_secret_coefficients
            || self.batch.compute_residual(index..index + 1, Weights::Equal) == residual;
        is_confirmed.then_some(index)
    }
}
