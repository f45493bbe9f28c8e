//! How long the cluster took to refuse, to recover and to catch up around each fault.

use std::collections::BTreeMap;

use tiercert_report::results::{FaultOutcome, Outage};
use tiercert_types::{Epoch, Level};

use super::{latency::Streams, ranking::find_slowest};
use crate::{
    history::{Answer, Request},
    outages::{Phases, Span},
    plan::PlannedFault,
    recording::Recording,
    scenario::FaultKind,
    time::convert_to_seconds,
};

fn compute_elapsed_s(start_us: Option<i64>, end_us: Option<i64>) -> Option<f64> {
    Some(convert_to_seconds(end_us?.saturating_sub(start_us?)))
}

pub(super) fn summarize_faults(recording: &Recording) -> Vec<FaultOutcome> {
    let genesis_set = recording.get_set(Epoch::ZERO);
    let describe_fault = |(index, actual): &(usize, PlannedFault)| FaultOutcome {
        kind: actual.spec.kind.to_string(),
        target_count: actual.targets.len(),
        genesis_target_count: Some(actual.targets.iter().filter(|&&node| genesis_set.contains(node)).count()),
        start_s: actual.start_us.map(convert_to_seconds),
        end_s: actual.end_us.map(convert_to_seconds),
        expects_catch_up: actual.has_catch_up && actual.end_us.is_some() && !actual.targets.is_empty(),
        catch_up_s: find_slowest(
            (recording.get_fault_parts().iter().filter(|(other, _)| other == index)).map(|(_, part)| {
                compute_elapsed_s(part.end_us, recording.find_catch_up_us(*index, &part.targets))
            }),
        ),
    };
    recording.get_faults().iter().map(describe_fault).collect()
}

/// Returns the blocks that became full while the targets of `fault` were away, or all blocks for an empty
/// disk, for each slot that passed until they had caught up.
pub(super) fn compute_catch_up_rate(recording: &Recording, fault: &PlannedFault, catch_up_s: f64) -> f64 {
    let find_height = |time_us: Option<i64>| {
        let full = recording.iter_observations().filter(|observation| observation.level == Level::Full);
        let earlier = full.filter(|observation| Some(observation.time_us) <= time_us);
        earlier.map(|observation| observation.finality.header.height).max().unwrap_or(0)
    };
    let kept_until_us = fault.start_us.filter(|_| fault.spec.kind != FaultKind::WipeDisk);
    let block_count = find_height(fault.end_us).saturating_sub(find_height(kept_until_us));
    block_count as f64 * recording.plan.scenario.block_interval_ms as f64 / (catch_up_s * 1e3).max(1.0)
}

pub(super) fn summarize_outages(recording: &Recording, streams: &Streams) -> Vec<Outage> {
    let describe_outage = |outage: Span| {
        // For each probed validator, the start of the refusals that lasted until the end of the outage.
        let mut refusal_times = BTreeMap::new();
        for probe in recording.iter_probes().filter(|probe| matches!(probe.request, Request::Latest(_))) {
            // A follower has a longer limit, which the check of P5 applies.
            let is_follower = !recording.get_set_at(outage.start_us).contains(probe.validator);
            if !is_follower && outage.contains(probe.sent_us) && outage.contains(probe.ended_us) {
                let time_us: &mut Option<i64> = refusal_times.entry(probe.validator).or_default();
                *time_us = time_us.or(Some(probe.ended_us)).filter(|_| probe.answer == Answer::Refused);
            }
        }
        let recovery_us =
            streams.find_finality_time_us(Level::Full, |time_us| !outage.precedes_slot(time_us));
        // Fast clocks may have finalized that slot before the outage.
        let recovery_us = recovery_us.filter(|&time_us| time_us > outage.start_us);
        Outage {
            start_s: convert_to_seconds(outage.start_us),
            end_s: outage.end_us.map(convert_to_seconds),
            refusal_s: compute_elapsed_s(Some(outage.start_us), find_slowest(refusal_times.into_values())),
            recovery_s: compute_elapsed_s(outage.end_us, recovery_us),
        }
    };
    Phases::from_certain_faults(recording).list_outages().into_iter().map(describe_outage).collect()
}
