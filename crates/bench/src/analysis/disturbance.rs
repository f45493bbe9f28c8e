//! Compares the rounds under a fault or burst with the rounds of the same run before it.

use tiercert_report::results::{Disturbance, Percentiles, Round};

use super::ranking::find_slowest;
use crate::{plan::Plan, time::convert_to_seconds};

/// A round is normal if it has a block, and takes at most this multiple of the p99 before the disturbance.
const MAX_NORMAL_RATIO: f64 = 1.25;

fn compute_full_p99_ms(rounds: &[Round]) -> Option<f64> {
    Percentiles::compute(rounds.iter().map(|round| round.latency_ms.full)).p99
}

/// Returns `None` unless there are rounds on both sides of the first disturbance.
pub(super) fn summarize_disturbance(plan: &Plan, rounds: &[Round]) -> Option<Disturbance> {
    let scenario = &plan.scenario;
    let (start_s, interval_s) =
        (scenario.find_first_disturbance_s()?, scenario.block_interval_ms as f64 / 1e3);
    let find_index = |time_s: f64| rounds.partition_point(|round| round.time_s < time_s);
    // The last round before the start may still be in progress at it.
    let (before, after) = rounds.split_at(find_index(start_s - interval_s));
    if before.is_empty() || find_index(start_s) == rounds.len() {
        return None;
    }
    let full_p99_before_ms = compute_full_p99_ms(before);
    let faults = (plan.faults.iter()).filter_map(|fault| {
        Some((convert_to_seconds(fault.start_us?), fault.end_us.map(convert_to_seconds)))
    });
    let bursts = scenario.load.bursts.iter().map(|burst| (burst.at_s, None));
    let changes = scenario.changes.iter().map(|change| (change.at_s, None));
    let spans = Vec::from_iter(faults.chain(bursts).chain(changes).filter(|(at_s, _)| *at_s > 0.0));
    let times_to_normal = spans.iter().map(|&(at_s, end_s)| {
        let max_normal_ms = MAX_NORMAL_RATIO * full_p99_before_ms?;
        let is_normal =
            |round: &Round| !round.is_missed && round.latency_ms.full.is_some_and(|ms| ms <= max_normal_ms);
        let find_normal_time_s = |limit_s: f64| {
            let affected = &rounds[find_index(at_s)..find_index(limit_s)];
            let normal_index =
                affected.iter().rposition(|round| !is_normal(round)).map_or(0, |index| index + 1);
            Some(affected.get(normal_index)?.time_s - at_s)
        };
        // A fault such as a pause of all validators leaves no normal round while it lasts.
        let end_s = end_s.unwrap_or(f64::INFINITY);
        let later_starts = spans.iter().map(|span| span.0).filter(|&other_s| other_s > end_s);
        find_normal_time_s(end_s).or_else(|| find_normal_time_s(later_starts.fold(f64::INFINITY, f64::min)))
    });
    Some(Disturbance {
        start_s,
        full_p99_before_ms,
        full_p99_after_ms: compute_full_p99_ms(after),
        time_to_normal_s: find_slowest(times_to_normal),
    })
}
