//! Measures by how much the cluster is slower than `max_delay_ms` allows for.
//!
//! A sample is the time from the start of a view until a block of that view or a later one is final. Faulty proposers
//! choose the samples of their own views, so a mean or a median would let them raise the timeouts step by step. A low
//! quantile rises only if nearly all recent views were slow, and some of those have correct proposers.

use std::collections::VecDeque;

use tiercert_types::View;

use crate::timeouts::Timeouts;

/// The second lowest of this many samples counts, of which the latest is not final yet. With f faulty validators,
/// 7 of the other 8 turns are theirs once in 400.
const WINDOW_SAMPLE_COUNT: usize = 9;
const MIN_SAMPLE_COUNT: usize = 4;
const MAX_SAMPLE_COUNT: usize = 48;
/// Covers the distance from the low quantile to the slowest views.
const EXCESS_FACTOR: u64 = 2;
/// The slack adds at most this multiple to a timeout.
const MAX_SLACK_FACTOR: u64 = 8;

struct Sample {
    view: View,
    start_us: u64,
    /// `u64::MAX` while the root is below `view`.
    latency_us: u64,
}

#[derive(Default)]
pub struct Slowness {
    /// The latest first.
    samples: VecDeque<Sample>,
    slack_us: u64,
}

impl Slowness {
    /// What is added to `timeout_us`.
    pub fn get_slack_us(&self, timeout_us: u64) -> u64 {
        self.slack_us.min(MAX_SLACK_FACTOR * timeout_us)
    }

    pub fn observe_root(&mut self, root_view: View, now_us: u64) {
        let pending = self.samples.iter_mut().take_while(|sample| sample.latency_us == u64::MAX);
        for sample in pending.filter(|sample| sample.view <= root_view) {
            sample.latency_us = now_us.saturating_sub(sample.start_us);
        }
    }

    /// Takes a `view` that has ended. Faulty proposers get further turns only by raising the schedule's `pass_count`,
    /// so the window grows with it.
    pub fn record_view(&mut self, view: View, start_us: u64, pass_count: u8, timeouts: &Timeouts) {
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(Sample { view, start_us, latency_us: u64::MAX });
        if self.samples.len() < MIN_SAMPLE_COUNT {
            return;
        }
        let window = self.samples.iter().take(WINDOW_SAMPLE_COUNT + 2 * usize::from(pass_count));
        let mut latencies_us: Vec<_> = window.map(|sample| sample.latency_us).collect();
        latencies_us.sort_unstable();
        let slack_us = self.get_slack_us(timeouts.view_us);
        self.slack_us = match latencies_us[1] {
            // There is nothing to measure until the timeouts have grown enough for a block to become final.
            u64::MAX => slack_us * 3 / 2 + 2 * timeouts.delay_us,
            low_us => (EXCESS_FACTOR * low_us.saturating_sub(3 * timeouts.delay_us)).max(slack_us * 3 / 4),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    /// Records `view_count` views that become final after `latency_ms`, and returns the slack in milliseconds.
    fn record_views(
        slowness: &mut Slowness,
        view_count: usize,
        latency_ms: Option<u64>,
        pass_count: u8,
    ) -> u64 {
        let timeouts = Timeouts::new(&Config::for_test(4));
        for _ in 0..view_count {
            slowness.record_view(View(1), 0, pass_count, &timeouts);
            latency_ms.into_iter().for_each(|latency_ms| slowness.observe_root(View(1), latency_ms * 1000));
        }
        slowness.get_slack_us(timeouts.view_us) / 1000
    }

    #[test]
    fn slack_rises_only_when_nearly_all_views_are_slow_and_then_decays() {
        let mut slowness = Slowness::default();
        for _ in 0..5 {
            assert_eq!(record_views(&mut slowness, 2, Some(350), 0), 0);
            assert_eq!(record_views(&mut slowness, 6, Some(1950), 0), 0);
        }
        assert_eq!(record_views(&mut slowness, 2, Some(1950), 0), 3000);
        assert!(record_views(&mut slowness, 22, Some(350), 0) < 20);
    }

    #[test]
    fn slack_grows_up_to_its_limit_while_no_block_becomes_final() {
        let mut slowness = Slowness::default();
        record_views(&mut slowness, 9, Some(350), 0);
        assert_eq!(
            [7, 1, 1, 100].map(|count| record_views(&mut slowness, count, None, 0)),
            [0, 300, 750, 12_000]
        );
    }

    #[test]
    fn turns_that_were_taken_from_other_validators_do_not_raise_the_slack() {
        let mut slowness = Slowness::default();
        record_views(&mut slowness, 9, Some(350), 0);
        (1..=16).for_each(|pass_count| assert_eq!(record_views(&mut slowness, 2, Some(1950), pass_count), 0));
    }
}
