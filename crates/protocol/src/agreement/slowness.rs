//! Measures by how much the cluster is slower than `max_delay_ms` allows for.
//!
//! A sample is the time from the start of a view until a block of that view or a later one is final. The slack follows
//! the latest samples, up and down. Faulty proposers choose the samples of their own views, and no validator can tell
//! those from a slow network. So the slack is *confirmed* only as far as nearly all recent views were slow, some of which
//! have correct proposers. The rest is paid from a budget of one view timeout, which only a final block renews.

use std::{collections::VecDeque, ops::Range};

use tiercert_types::View;

use crate::timeouts::Timeouts;

/// The second lowest of this many samples is confirmed, of which the latest is not final yet. With f faulty validators,
/// 7 of the other 8 turns are theirs once in 400.
const WINDOW_SAMPLE_COUNT: usize = 9;
/// The highest of this many samples counts before it is confirmed. They span the views that finality lags behind.
const LATEST_SAMPLE_COUNT: usize = 3;
const MIN_SAMPLE_COUNT: usize = 4;
const MAX_SAMPLE_COUNT: usize = 48;
/// Covers the distance from the low quantile to the slowest views.
const EXCESS_FACTOR: u64 = 2;
/// The slack adds at most this multiple to a timeout.
const MAX_SLACK_FACTOR: u64 = 8;
/// A round trip adds at most this multiple of the longest timeout. Its probes may also be lost.
const MAX_LINK_SLACK_FACTOR: u64 = 2;

struct Sample {
    view: View,
    start_us: u64,
    /// `u64::MAX` while the root is below `view`.
    latency_us: u64,
    /// Whether a failed proposer explains why the view was skipped.
    has_proposer_failed: bool,
    /// Whether the view ended within the expected time. Its block may then lack only the confirmation of a failed proposer.
    is_prompt: bool,
}

impl Sample {
    fn shows_slowness(&self) -> bool {
        !self.has_proposer_failed && (!self.is_prompt || self.latency_us != u64::MAX)
    }
}

#[derive(Default)]
pub struct Slowness {
    /// The latest first.
    samples: VecDeque<Sample>,
    confirmed_us: u64,
    /// The unconfirmed slack that views have used since a sample last became final.
    spent_us: u64,
}

/// The slack for views that become final after `latency_us`.
fn compute_slack_us(latency_us: u64, timeouts: &Timeouts) -> u64 {
    EXCESS_FACTOR * latency_us.saturating_sub(3 * timeouts.delay_us)
}

/// The slack while the quickest peer answers after `round_trip_us`. No proposer can forge that, so it needs no budget.
pub fn compute_link_slack_us(round_trip_us: u64, timeouts: &Timeouts) -> u64 {
    compute_slack_us(round_trip_us, timeouts).min(MAX_LINK_SLACK_FACTOR * timeouts.view_us)
}

impl Slowness {
    /// What nearly all recent views justify adding to `timeout_us`.
    pub fn get_confirmed_slack_us(&self, timeout_us: u64) -> u64 {
        self.confirmed_us.min(MAX_SLACK_FACTOR * timeout_us)
    }

    /// The time to finality of the slowest of the latest views, or its age while it is not final.
    pub fn get_latest_latency_us(&self, now_us: u64) -> u64 {
        let latest = self.samples.iter().take(LATEST_SAMPLE_COUNT).filter(|sample| sample.shows_slowness());
        latest.map(|sample| sample.latency_us.min(now_us.saturating_sub(sample.start_us))).max().unwrap_or(0)
    }

    /// What an unconfirmed `latency_us` justifies adding to `timeout_us`, as far as the budget allows.
    pub fn get_slack_us(&self, timeout_us: u64, latency_us: u64, timeouts: &Timeouts) -> u64 {
        let confirmed_us = self.get_confirmed_slack_us(timeout_us);
        let budget_us = timeouts.view_us.saturating_sub(self.spent_us);
        compute_slack_us(latency_us, timeouts).clamp(confirmed_us, confirmed_us + budget_us)
    }

    /// Charges the budget for a view in which the validator withheld its skip vote for `waited_us`, of which
    /// `timeout_us` needed no slack.
    pub fn record_wait(&mut self, waited_us: u64, timeout_us: u64) {
        self.spent_us += waited_us.saturating_sub(timeout_us + self.get_confirmed_slack_us(timeout_us));
    }

    pub fn observe_root(&mut self, root_view: View, now_us: u64) {
        let pending = self.samples.iter_mut().take_while(|sample| sample.latency_us == u64::MAX);
        for sample in pending.filter(|sample| sample.view <= root_view) {
            (sample.latency_us, self.spent_us) = (now_us.saturating_sub(sample.start_us), 0);
        }
    }

    /// Takes a `view` that lasted for `span_us`. Faulty proposers get further turns only by raising the schedule's
    /// `pass_count`, so the window grows with it.
    pub fn record_view(
        &mut self,
        (view, has_proposer_failed): (View, bool),
        span_us: Range<u64>,
        pass_count: u8,
        timeouts: &Timeouts,
    ) {
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(Sample {
            view,
            start_us: span_us.start,
            latency_us: u64::MAX,
            has_proposer_failed,
            is_prompt: span_us.end.saturating_sub(span_us.start) <= 3 * timeouts.delay_us,
        });
        if self.samples.len() < MIN_SAMPLE_COUNT {
            return;
        }
        let window = self.samples.iter().take(WINDOW_SAMPLE_COUNT + 2 * usize::from(pass_count));
        let mut latencies_us: Vec<_> = window.map(|sample| sample.latency_us).collect();
        latencies_us.sort_unstable();
        self.confirmed_us = match latencies_us[1] {
            // There is no latency to measure until the timeouts have grown enough for a block to become final.
            u64::MAX => {
                self.get_confirmed_slack_us(timeouts.view_us) + span_us.end.saturating_sub(span_us.start) / 2
            }
            low_us => compute_slack_us(low_us, timeouts),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    /// Records `view_count` views of 1 s that become final after `latency_ms`, and returns the confirmed slack in ms.
    fn record_views(
        slowness: &mut Slowness,
        view_count: usize,
        latency_ms: Option<u64>,
        pass_count: u8,
    ) -> u64 {
        let timeouts = Timeouts::new(&Config::for_test(4));
        for _ in 0..view_count {
            slowness.record_view((View(1), false), 0..1_000_000, pass_count, &timeouts);
            latency_ms.into_iter().for_each(|latency_ms| slowness.observe_root(View(1), latency_ms * 1000));
        }
        slowness.get_confirmed_slack_us(timeouts.view_us) / 1000
    }

    #[test]
    fn slack_rises_only_when_nearly_all_views_are_slow_and_ends_after_two_quick_ones() {
        let mut slowness = Slowness::default();
        for _ in 0..5 {
            assert_eq!(record_views(&mut slowness, 2, Some(350), 0), 0);
            assert_eq!(record_views(&mut slowness, 6, Some(1950), 0), 0);
        }
        assert_eq!(record_views(&mut slowness, 2, Some(1950), 0), 3000);
        assert_eq!(record_views(&mut slowness, 3, Some(350), 0), 0);
    }

    #[test]
    fn slack_grows_up_to_its_limit_while_no_block_becomes_final() {
        let mut slowness = Slowness::default();
        record_views(&mut slowness, 9, Some(350), 0);
        assert_eq!(
            [7, 1, 1, 100].map(|count| record_views(&mut slowness, count, None, 0)),
            [0, 500, 1000, 12_000]
        );
    }

    #[test]
    fn unconfirmed_slack_is_spent_once_between_final_blocks() {
        let (mut slowness, timeouts) = (Slowness::default(), Timeouts::new(&Config::for_test(4)));
        record_views(&mut slowness, 9, Some(350), 0);
        let get_slack_ms = |slowness: &Slowness| {
            slowness.get_slack_us(timeouts.view_us, slowness.get_latest_latency_us(5_000_000), &timeouts)
                / 1000
        };
        assert_eq!(get_slack_ms(&slowness), 0);
        for expected_ms in [1500, 500, 0] {
            record_views(&mut slowness, 1, None, 0);
            assert_eq!(get_slack_ms(&slowness), expected_ms);
            slowness.record_wait(timeouts.view_us + 1_000_000, timeouts.view_us);
        }
        slowness.observe_root(View(1), 1_000_000);
        assert_eq!(get_slack_ms(&slowness), 1100);
    }

    #[test]
    fn turns_that_were_taken_from_other_validators_do_not_raise_the_slack() {
        let mut slowness = Slowness::default();
        record_views(&mut slowness, 9, Some(350), 0);
        (1..=16).for_each(|pass_count| assert_eq!(record_views(&mut slowness, 2, Some(1950), pass_count), 0));
    }
}
