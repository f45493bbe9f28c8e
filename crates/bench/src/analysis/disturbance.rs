//! Compares the rounds under a fault or burst with the rounds of the same run before it.

use tiercert_report::results::{Disturbance, Percentiles, Round};

use super::ranking::find_slowest;
use crate::scenario::Scenario;

/// A round is normal if it has a block, and takes at most this multiple of the p99 before the disturbance.
const MAX_NORMAL_RATIO: f64 = 1.25;

fn compute_full_p99_ms(rounds: &[Round]) -> Option<f64> {
    Percentiles::compute(rounds.iter().map(|round| round.latency_ms.full)).p99
}

pub(super) fn summarize_disturbance(scenario: &Scenario, rounds: &[Round]) -> Option<Disturbance> {
    let (start_s, interval_s) =
        (scenario.find_first_disturbance_s()?, scenario.block_interval_ms as f64 / 1e3);
    let find_index = |time_s: f64| rounds.partition_point(|round| round.time_s < time_s);
    // The last round before the start may still be in progress at it.
    let (before, after) = rounds.split_at(find_index(start_s - interval_s));
    let full_p99_before_ms = compute_full_p99_ms(before);
    let faults = scenario.faults.iter().filter_map(|fault| Some((fault.at_s?, fault.duration_s)));
    let bursts = scenario.load.bursts.iter().map(|burst| (burst.at_s, None));
    let times_to_normal = faults.chain(bursts).filter(|(at_s, _)| *at_s > 0.0).map(|(at_s, duration_s)| {
        let max_normal_ms = MAX_NORMAL_RATIO * full_p99_before_ms?;
        let is_normal =
            |round: &Round| !round.is_missed && round.latency_ms.full.is_some_and(|ms| ms <= max_normal_ms);
        let affected = &rounds[find_index(at_s)..find_index(at_s + duration_s.unwrap_or(f64::INFINITY))];
        let normal_index = affected.iter().rposition(|round| !is_normal(round)).map_or(0, |index| index + 1);
        Some(affected.get(normal_index)?.time_s - at_s)
    });
    Some(Disturbance {
        start_s,
        full_p99_before_ms,
        full_p99_after_ms: compute_full_p99_ms(after),
        time_to_normal_s: find_slowest(times_to_normal),
    })
}
