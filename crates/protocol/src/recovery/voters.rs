//! The validators that have lately signed, in a survey, that they can cast a prepare vote.

use std::collections::VecDeque;

use tiercert_types::Bitmap;

use super::tree::get_period_us;
use crate::{overlay::context::Context, time::Timers};

/// An answer counts for this many periods, so that one failed survey drops nobody.
const LIFETIME_PERIOD_COUNT: u64 = 3;
/// Faulty origins can cause more results. Those are joined with later ones, and expire with the earlier of the two.
const MAX_RESULT_COUNT: usize = 16;

pub struct Voters {
    /// The signers of each result, with the monotonic time at which they stop counting. The earliest is first.
    results: VecDeque<(u64, Bitmap)>,
    signers: Bitmap,
    /// The issue time of the latest nonce that was answered.
    surveyed_at_us: Option<u64>,
}

impl Voters {
    pub fn new(validator_count: usize) -> Self {
        Self { results: VecDeque::new(), signers: Bitmap::new(validator_count), surveyed_at_us: None }
    }

    pub fn get_signers(&self) -> &Bitmap {
        &self.signers
    }

    /// Whether no result has a nonce of the last one and a half periods.
    pub fn is_overdue(&self, context: &Context) -> bool {
        self.surveyed_at_us
            .is_none_or(|time_us| time_us + get_period_us(context) * 3 / 2 < context.now.monotonic_us)
    }

    /// Takes the verified `signers` of a survey that covers this validator's nonce of `issued_at_us`.
    pub fn insert_result(&mut self, signers: &Bitmap, issued_at_us: u64, context: &Context) {
        let expires_at_us = issued_at_us + LIFETIME_PERIOD_COUNT * get_period_us(context);
        let index = self.results.partition_point(|&(time_us, _)| time_us <= expires_at_us);
        self.results.insert(index, (expires_at_us, signers.clone()));
        if self.results.len() > MAX_RESULT_COUNT {
            let closest = (1..self.results.len())
                .min_by_key(|&index| self.results[index].0 - self.results[index - 1].0);
            if let Some(index) = closest
                && let Some((_, later)) = self.results.remove(index)
            {
                self.results[index - 1].1.union_with(&later);
            }
        }
        self.signers.union_with(signers);
        self.surveyed_at_us = self.surveyed_at_us.max(Some(issued_at_us));
    }

    pub fn poll(&mut self, context: &Context, timers: &mut Timers) {
        while self.results.pop_front_if(|(expires_at_us, _)| timers.poll(*expires_at_us)).is_some() {
            self.signers = Bitmap::new(context.config.validator_count);
            self.results.iter().for_each(|(_, signers)| self.signers.union_with(signers));
        }
    }
}
