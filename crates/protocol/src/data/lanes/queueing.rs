//! Measures the queueing of batches from the stripes that arrive late.
//!
//! Late relays delay stripes too. But then the repairs, which pass the same links, are answered at once.

use std::collections::VecDeque;

use tiercert_types::ValidatorIndex;

use super::recent_delay::{MAX_DELAY_US, RecentDelay};
use crate::{data::pulls::Scope, overlay::context::Context};

/// A stripe that trails the first of its batch by this much counts even if no repair has overtaken it.
const MIN_LATE_US: u64 = 400_000;
/// What two late relays in a row add. A validator that is later still has its views skipped, and loses its roles.
const MAX_RELAY_DELAY_US: u64 = 700_000;
/// Answers within this time show idle links.
const MAX_IDLE_ANSWER_US: u64 = 9_000;
/// Only slow answers raise the delay above `MAX_DELAY_US`: to the next multiple of their own, and at most to this.
const MAX_CONFIRMED_DELAY_US: u64 = 3_000_000;
const ANSWER_FACTOR: u64 = 8;
/// The median of this many answers counts, since the late relays answer some requests.
const ANSWER_COUNT: usize = 5;
const MAX_ANSWER_AGE_US: u64 = 4_000_000;

struct Answer {
    /// The time from the request, beyond the round trip of idle links.
    delay_us: u64,
    arrived_at_us: u64,
}

#[derive(Default)]
pub struct Queueing {
    stripe_age: RecentDelay,
    /// By `Scope`, with the latest first.
    answers: [VecDeque<Answer>; 2],
}

/// The round trip to `peer` over idle links.
pub fn compute_round_trip_us(peer: ValidatorIndex, context: &Context) -> u64 {
    let (own_region, region) = (context.config.region, context.config.topology.get_region(peer));
    let delay_us = if region == own_region { 0 } else { context.delays.get_delay_us(own_region, region) };
    2 * delay_us.min(context.timeouts.delay_us)
}

impl Queueing {
    pub fn record_answer(&mut self, sender: ValidatorIndex, elapsed_us: u64, context: &Context) {
        let answers = &mut self.answers[Scope::from_peer(sender, context) as usize];
        let delay_us = elapsed_us.saturating_sub(compute_round_trip_us(sender, context));
        answers.truncate(ANSWER_COUNT - 1);
        answers.push_front(Answer { delay_us, arrived_at_us: context.now.monotonic_us });
    }

    /// The median delay of the recent answers, in the `Scope` in which it is longer.
    fn compute_answer_delay_us(&self, now_us: u64) -> Option<u64> {
        let compute_median_us = |answers: &VecDeque<Answer>| {
            let recent = answers.iter().filter(|answer| now_us < answer.arrived_at_us + MAX_ANSWER_AGE_US);
            let mut delays_us = Vec::from_iter(recent.map(|answer| answer.delay_us));
            delays_us.sort_unstable();
            Some(delays_us[delays_us.len().checked_sub(1)? / 2])
        };
        self.answers.iter().filter_map(compute_median_us).max()
    }

    /// Takes a stripe that came along its tree, `age_us` after the first of its batch.
    pub fn record_stripe(&mut self, age_us: u64, is_duplicate: bool, now_us: u64) {
        if !is_duplicate && age_us < MIN_LATE_US {
            return;
        }
        let answer_us = self.compute_answer_delay_us(now_us);
        if age_us > MAX_RELAY_DELAY_US || answer_us.is_none_or(|delay_us| delay_us > MAX_IDLE_ANSWER_US) {
            let max_us = (ANSWER_FACTOR * answer_us.unwrap_or(0)).clamp(MAX_DELAY_US, MAX_CONFIRMED_DELAY_US);
            self.stripe_age.record_sample(age_us.min(max_us), now_us);
        }
    }

    pub fn get_delay_us(&self, now_us: u64) -> u64 {
        self.stripe_age.get_delay_us(now_us)
    }
}
