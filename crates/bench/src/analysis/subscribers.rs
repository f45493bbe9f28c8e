//! The latencies of the subscribers.
//!
//! Their rounds come from the scenario, so those of a stalled subscriber and of a host without a record are timeouts.

use std::collections::BTreeMap;

use tiercert_report::results::{Percentiles, SubscriberRounds, Subscribers};

use super::latency::has_fast_clocks;
use crate::{history::Event, recording::Recording};

pub(super) fn summarize_subscribers(recording: &Recording) -> Subscribers {
    let scenario = &recording.plan.scenario;
    let min_latency_ms = if has_fast_clocks(recording) { 0 } else { i64::MIN };
    let (mut summary, mut round_counts) = (Subscribers::default(), BTreeMap::<i64, u64>::new());
    let mut has_latencies = true;
    for (_, event) in recording.iter_events() {
        let Event::Subscribers(record) = event else { continue };
        summary.count = summary.count.saturating_add(record.count);
        summary.events = summary.events.saturating_add(record.events);
        summary.reconnections = summary.reconnections.saturating_add(record.reconnections);
        has_latencies &= record.round_counts.is_some();
        for (&latency_ms, &round_count) in record.round_counts.iter().flatten() {
            if (min_latency_ms..=scenario.deadline_ms as i64).contains(&latency_ms) {
                let total = round_counts.entry(latency_ms).or_default();
                *total = total.saturating_add(round_count);
            }
        }
    }
    let scheduled = scenario.load.subscribers as u64 * scenario.get_round_count();
    let find_percentile = |percent: u64| {
        let mut remaining_count = (scheduled * percent).div_ceil(100);
        round_counts.iter().find_map(|(&latency_ms, &round_count)| {
            remaining_count = remaining_count.saturating_sub(round_count);
            (remaining_count == 0).then_some(latency_ms as f64)
        })
    };
    summary.rounds = (has_latencies && scheduled > 0).then(|| SubscriberRounds {
        scheduled,
        timed_out: round_counts.values().copied().fold(scheduled, u64::saturating_sub),
        latency_ms: Percentiles {
            p50: find_percentile(50),
            p99: find_percentile(99),
            max: find_percentile(100),
        },
    });
    summary
}
