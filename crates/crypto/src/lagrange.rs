//! Lagrange coefficients at 0, from factorial tables.
//!
//! The abscissas are consecutive integers, so a product over a run of consecutive contributors is a quotient
//! of two factorials. A coefficient costs two multiplications per run, and no inversion.

use std::ops::Range;

use blstrs::Scalar;
use ff::Field;
use tiercert_types::{Bitmap, ValidatorIndex};

/// Returns the abscissas of the share of the validator at `index`.
pub fn get_abscissas(index: usize, share_width: usize) -> Range<usize> {
    index * share_width + 1..(index + 1) * share_width + 1
}

/// Returns the maximal ranges of consecutive members of `set`, in ascending order.
pub fn find_runs(set: &Bitmap) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    for index in set.iter().map(|index| index as usize) {
        match runs.last_mut() {
            Some(run) if run.end == index => run.end += 1,
            _ => runs.push(index..index + 1),
        }
    }
    runs
}

pub struct Interpolator {
    share_width: usize,
    factorials: Vec<Scalar>,
    inverse_factorials: Vec<Scalar>,
}

impl Interpolator {
    pub fn new(validator_count: usize, share_width: usize) -> Self {
        let max_abscissa = validator_count * share_width;
        let mut factorials = vec![Scalar::ONE; max_abscissa + 1];
        for value in 1..=max_abscissa {
            factorials[value] = factorials[value - 1] * Scalar::from(value as u64);
        }
        let last_inverse = factorials[max_abscissa].invert().expect("the factors are below the group order");
        let mut inverse_factorials = vec![last_inverse; max_abscissa + 1];
        for value in (1..=max_abscissa).rev() {
            inverse_factorials[value - 1] = inverse_factorials[value] * Scalar::from(value as u64);
        }
        Self { share_width, factorials, inverse_factorials }
    }

    /// Multiplies `product` by `numerator! / denominator!`.
    fn multiply_by_quotient(&self, product: &mut Scalar, numerator: usize, denominator: usize) {
        *product *= &self.factorials[numerator];
        *product *= &self.inverse_factorials[denominator];
    }

    /// Returns the `share_width` coefficients of each of `members`, which must be among `contributors`.
    pub fn compute_coefficients(
        &self,
        contributors: &Bitmap,
        members: impl Iterator<Item = ValidatorIndex>,
    ) -> Vec<Scalar> {
        let width = self.share_width;
        let runs: Vec<(usize, usize)> =
            find_runs(contributors).iter().map(|run| (run.start * width + 1, run.end * width)).collect();
        let mut abscissa_product = Scalar::ONE;
        for &(first, last) in &runs {
            self.multiply_by_quotient(&mut abscissa_product, last, first - 1);
        }
        // The coefficient of x is the product of m / (m - x) over all other abscissas m.
        let compute_coefficient = |x: usize| {
            let (mut coefficient, mut negative_factor_count) = (abscissa_product, 0);
            self.multiply_by_quotient(&mut coefficient, x - 1, x);
            for &(first, last) in &runs {
                if last > x {
                    self.multiply_by_quotient(&mut coefficient, first.max(x + 1) - x - 1, last - x);
                }
                if first < x {
                    self.multiply_by_quotient(&mut coefficient, x - last.min(x - 1) - 1, x - first);
                    negative_factor_count += last.min(x - 1) - first + 1;
                }
            }
            if negative_factor_count % 2 == 1 { -coefficient } else { coefficient }
        };
        members.flat_map(|index| get_abscissas(index.as_usize(), width)).map(compute_coefficient).collect()
    }
}
