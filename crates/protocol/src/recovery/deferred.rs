//! Spreads the verification of a periodic survey's result over time.
//!
//! The result reaches all validators at once. On a shared host, their checks would delay the votes of that moment.
//! See `journal/bug-slow-rounds-at-1000-validators.md`.

use tiercert_types::Hash;

use super::tree::get_period_us;
use crate::{message::AnswerGroup, overlay::context::Context, time::Timers};

/// The most results that are deferred in half a period. Nobody is charged for their checks.
const MAX_RESULT_COUNT: usize = 3;
/// This many validators verify at one time, and the next ones `STAGGER_US` later. So all finish within half a period.
const BATCH_SIZE: u32 = 32;
const STAGGER_US: u64 = 80_000;

/// The root of a survey and the issue time of this validator's nonce in it, with the unverified groups.
pub type SurveyResult = ((Hash, u64), Vec<AnswerGroup>);

#[derive(Default)]
pub struct DeferredResults {
    results: Vec<SurveyResult>,
    /// The arrival of the first of `results`.
    first_at_us: u64,
    /// The earliest time at which an empty `results` accepts another.
    next_at_us: u64,
}

fn get_delay_us(context: &Context) -> u64 {
    u64::from(context.config.index.0 / BATCH_SIZE) * STAGGER_US
}

impl DeferredResults {
    /// Returns `result` if it must be verified now.
    pub fn defer_result(&mut self, result: SurveyResult, context: &Context) -> Option<SurveyResult> {
        let now_us = context.now.monotonic_us;
        if get_delay_us(context) == 0
            || self.results.len() == MAX_RESULT_COUNT
            || (self.results.is_empty() && now_us < self.next_at_us)
        {
            return Some(result);
        }
        if self.results.is_empty() {
            (self.first_at_us, self.next_at_us) = (now_us, now_us + get_period_us(context) / 2);
        }
        self.results.push(result);
        None
    }

    /// Returns the results if their delay has passed, or if the validator cannot wait for that.
    pub fn poll(&mut self, can_wait: bool, context: &Context, timers: &mut Timers) -> Vec<SurveyResult> {
        let due_at_us = self.first_at_us + get_delay_us(context);
        if self.results.is_empty() || (can_wait && !timers.poll(due_at_us)) {
            return Vec::new();
        }
        std::mem::take(&mut self.results)
    }
}
