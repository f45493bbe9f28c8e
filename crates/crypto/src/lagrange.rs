//! Lagrange coefficients at 0, from factorial tables.
//!
//! The abscissas are consecutive integers, so a product over a run of consecutive contributors is a quotient
//! of two factorials. Such a coefficient costs two multiplications per run. The coefficient of the next abscissa
//! differs by a quotient of small integers, which are multiplied in machine words, at a sixth of that cost.

use std::ops::Range;

use blstrs::Scalar;
use ff::{BatchInvert, Field};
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

/// Returns the product of `factors`, each below `2^factor_bits`, times a constant that depends only on their number
/// and on `factor_bits`: the words are taken as the Montgomery form of a scalar.
fn multiply_small_factors(factors: &[u64], factor_bits: u32) -> Scalar {
    // Three words are always below the group order.
    const WORD_COUNT: usize = 3;
    let factors_per_word = (u64::BITS / factor_bits) as usize;
    let multiply_chunk = |chunk: &[u64]| {
        let mut words = [1, 0, 0, 0];
        for group in chunk.chunks(factors_per_word) {
            let (multiplier, mut carry) = (u128::from(group.iter().product::<u64>()), 0);
            for word in &mut words[..WORD_COUNT] {
                let product = u128::from(*word) * multiplier + carry;
                (*word, carry) = (product as u64, product >> u64::BITS);
            }
        }
        Scalar::from(blst::blst_fr { l: words })
    };
    factors.chunks(WORD_COUNT * factors_per_word).map(multiply_chunk).product()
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

    /// Iterates over (-1)^x / (x! (N - x)!) for x from 0 to the last abscissa N. Under these weights, the values of
    /// a polynomial add up to zero if its degree is below N.
    pub fn iter_difference_weights(&self) -> impl Iterator<Item = Scalar> {
        let pairs = self.inverse_factorials.iter().zip(self.inverse_factorials.iter().rev());
        pairs.enumerate().map(|(x, (left, right))| if x % 2 == 0 { left * right } else { -(left * right) })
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
        let abscissas: Vec<_> = members.flat_map(|index| get_abscissas(index.as_usize(), width)).collect();
        let factor_bits = self.factorials.len().ilog2() + 1;
        let (mut numerators, mut denominators) = (Vec::<Scalar>::new(), Vec::<Scalar>::new());
        let mut factors = Vec::with_capacity(runs.len() + 1);
        for (index, &x) in abscissas.iter().enumerate() {
            let (numerator, denominator) = if index > 0 && abscissas[index - 1] + 1 == x {
                // From x - 1 to x, the coefficient gains (x - 1) / x, and (last - x + 1) / (first - x) for each run.
                // Only the quotient of the run that holds x is negative.
                let mut multiply_distances = |origin: usize, get_bound: fn(&(usize, usize)) -> usize| {
                    factors.clear();
                    factors.push(origin as u64);
                    factors.extend(runs.iter().map(|run| get_bound(run).abs_diff(origin) as u64));
                    multiply_small_factors(&factors, factor_bits)
                };
                (
                    -numerators[index - 1] * multiply_distances(x - 1, |run| run.1),
                    denominators[index - 1] * multiply_distances(x, |run| run.0),
                )
            } else {
                (compute_coefficient(x), Scalar::ONE)
            };
            numerators.push(numerator);
            denominators.push(denominator);
        }
        denominators.iter_mut().batch_invert();
        numerators.iter().zip(denominators).map(|(numerator, inverse)| numerator * inverse).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn coefficients_match_their_definition() {
        let mut generator = ChaCha8Rng::seed_from_u64(1);
        for (validator_count, width) in [(1, 1), (4, 1), (7, 1), (15, 17), (64, 4), (1000, 6), (2000, 33)] {
            let interpolator = Interpolator::new(validator_count, width);
            for density in [0.1, 0.67, 1.0] {
                let all = ValidatorIndex::iter_all(validator_count);
                let contributors = Vec::from_iter(all.filter(|_| generator.random_bool(density)));
                let list_abscissas = |indices: &[ValidatorIndex]| {
                    let abscissas = indices.iter().flat_map(|index| get_abscissas(index.as_usize(), width));
                    Vec::from_iter(abscissas.map(|x| Scalar::from(x as u64)))
                };
                let count = contributors.len();
                let members =
                    [&contributors[count.saturating_sub(2)..], &contributors[..count.min(2)]].concat();
                let abscissas = list_abscissas(&contributors);
                let compute_expected = |x: Scalar| {
                    let others = abscissas.iter().filter(|&&other| other != x);
                    let denominator: Scalar = others.clone().map(|other| other - x).product();
                    others.product::<Scalar>() * denominator.invert().unwrap()
                };
                let contributors = Bitmap::from_indices(validator_count, contributors);
                assert_eq!(
                    interpolator.compute_coefficients(&contributors, members.iter().copied()),
                    Vec::from_iter(list_abscissas(&members).into_iter().map(compute_expected))
                );
            }
        }
    }
}
