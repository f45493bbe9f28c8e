//! Measures by how much the cluster is slower than `max_delay_ms` allows for.
//!
//! A faulty proposer can make its own view as long as the timeout, so a mean or a median would let faulty proposers
//! raise the timeout step by step. A low quantile rises only if nearly all recent views were slow, and some of those
//! have correct proposers. Views that time out count too, so the timeouts grow until blocks become final again.

use std::collections::VecDeque;

/// The second shortest of this many views counts. With f faulty validators, 7 of 8 turns are theirs once in 400.
const WINDOW_VIEW_COUNT: usize = 8;
const MIN_VIEW_COUNT: usize = 3;
const MAX_VIEW_COUNT: usize = 48;
/// Covers the distance from the low quantile to the slowest views.
const EXCESS_FACTOR: u64 = 3;

#[derive(Default)]
pub struct Slowness {
    /// The latest first.
    durations_us: VecDeque<u64>,
    slack_us: u64,
}

impl Slowness {
    /// What is added to each view timeout.
    pub fn get_slack_us(&self) -> u64 {
        self.slack_us
    }

    /// Takes a view of `duration_us` that should take at most `nominal_us`. Faulty proposers get more turns only by
    /// raising the schedule's `pass_count`, so the window grows with it.
    pub fn record_view(&mut self, duration_us: u64, nominal_us: u64, pass_count: u8) {
        self.durations_us.truncate(MAX_VIEW_COUNT - 1);
        self.durations_us.push_front(duration_us);
        let window_length = WINDOW_VIEW_COUNT + 2 * usize::from(pass_count);
        let mut window_us: Vec<_> = self.durations_us.iter().copied().take(window_length).collect();
        if window_us.len() >= MIN_VIEW_COUNT {
            window_us.sort_unstable();
            let low_us = window_us[usize::from(window_us.len() > MIN_VIEW_COUNT)];
            self.slack_us = (EXCESS_FACTOR * low_us.saturating_sub(nominal_us)).max(self.slack_us * 3 / 4);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_views(slowness: &mut Slowness, view_count: usize, duration_ms: u64, pass_count: u8) -> u64 {
        (0..view_count).for_each(|_| slowness.record_view(duration_ms * 1000, 300_000, pass_count));
        slowness.get_slack_us() / 1000
    }

    #[test]
    fn slack_rises_only_when_nearly_all_views_are_slow_and_then_decays() {
        let mut slowness = Slowness::default();
        for _ in 0..5 {
            assert_eq!(record_views(&mut slowness, 2, 200, 0), 0);
            assert_eq!(record_views(&mut slowness, 6, 1300, 0), 0);
        }
        assert_eq!(record_views(&mut slowness, 1, 1300, 0), 3000);
        assert!(record_views(&mut slowness, 20, 200, 0) < 20);
    }

    #[test]
    fn turns_that_were_taken_from_other_validators_do_not_raise_the_slack() {
        let mut slowness = Slowness::default();
        record_views(&mut slowness, 8, 200, 0);
        (1..=16).for_each(|pass_count| assert_eq!(record_views(&mut slowness, 2, 1300, pass_count), 0));
    }
}
