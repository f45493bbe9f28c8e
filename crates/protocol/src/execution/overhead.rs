//! Estimates the part of an execution's duration that smaller blocks would not shorten.
//!
//! The options that were tried are in `journal/bug-one-stall-collapses-block-limit.md`.

use std::collections::VecDeque;

/// A duration is the least of this many samples, because a stall of the disk can slow two blocks in a row. With more, an
/// application that has just become slow would keep its old overhead under load, which has no empty blocks.
pub const OVERHEAD_SAMPLE_COUNT: usize = 3;
/// The latest blocks with transactions, among which a new one finds a block of another size.
const COST_SAMPLE_COUNT: usize = 32;
/// The fixed cost is the median of this many intercepts.
const INTERCEPT_COUNT: usize = 7;

#[derive(Clone, Copy)]
struct Sample {
    transaction_count: u64,
    duration_us: u64,
}

/// Returns the duration at which the line through both samples has no transaction, if their counts differ by a third.
fn compute_intercept_us(first: Sample, second: Sample) -> Option<u64> {
    let (small, large) =
        if first.transaction_count < second.transaction_count { (first, second) } else { (second, first) };
    (3 * large.transaction_count >= 4 * small.transaction_count).then(|| {
        let marginal_us = large.duration_us.saturating_sub(small.duration_us) * small.transaction_count
            / (large.transaction_count - small.transaction_count);
        small.duration_us.min(large.duration_us).saturating_sub(marginal_us)
    })
}

fn push_bounded<T>(values: &mut VecDeque<T>, value: T, max_length: usize) {
    values.truncate(max_length - 1);
    values.push_front(value);
}

/// Each queue has the latest value first.
#[derive(Default)]
pub struct Overhead {
    /// The durations of the blocks that had at most one transaction.
    empty_durations_us: VecDeque<u64>,
    /// The blocks with transactions, which may have a fixed cost that empty ones lack.
    samples: VecDeque<Sample>,
    intercepts_us: VecDeque<u64>,
}

impl Overhead {
    /// Pairs the block with the latest one of another size. An older one may have had cheaper transactions, which would
    /// pass for a fixed cost.
    pub fn record_block(&mut self, transaction_count: u64, duration_us: u64) {
        if transaction_count <= 1 {
            push_bounded(&mut self.empty_durations_us, duration_us, OVERHEAD_SAMPLE_COUNT);
        }
        if transaction_count == 0 {
            return;
        }
        let sample = Sample { transaction_count, duration_us };
        if let Some(intercept_us) = self.samples.iter().find_map(|&other| compute_intercept_us(sample, other))
        {
            push_bounded(&mut self.intercepts_us, intercept_us, INTERCEPT_COUNT);
        }
        push_bounded(&mut self.samples, sample, COST_SAMPLE_COUNT);
    }

    pub fn estimate_us(&self) -> u64 {
        let mut intercepts_us = Vec::from_iter(self.intercepts_us.iter().copied());
        intercepts_us.sort_unstable();
        let median_us = intercepts_us.get(intercepts_us.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let durations_us = self.samples.iter().take(OVERHEAD_SAMPLE_COUNT).map(|sample| sample.duration_us);
        let fixed_cost_us = durations_us.fold(median_us, u64::min);
        fixed_cost_us.max(self.empty_durations_us.iter().copied().min().unwrap_or(0))
    }
}
