//! How far ahead of or behind the harness's clock a correct cluster may finalize a block.

use std::cmp::Reverse;

use tiercert_report::results::Violation;
use tiercert_types::Epoch;

use super::violations::format_time;
use crate::{
    connectivity::MAX_CLOCK_ERROR_US, history::Observation, plan::PlannedFault, recording::Recording,
    scenario::FaultKind,
};

/// A voter accepts a slot that is this far ahead of its clock.
pub(super) const SLOT_TOLERANCE_US: i64 = 25_000;
/// The time from the recorded end of a fault until its targets have learned of that.
const MAX_UNDO_US: i64 = 5_000_000;

/// Returns the injected clock error by which t voters may have been ahead when they voted for the observed block.
pub(super) fn compute_quorum_lead_us(recording: &Recording, observation: &Observation) -> i64 {
    let get_lead_us = |fault: &PlannedFault| fault.spec.offset_ms.unwrap_or(0).max(0) * 1000;
    let total_lead_us: i64 = recording.get_faults().iter().map(|(_, fault)| get_lead_us(fault)).sum();
    let slot_time_us = recording.get_slot_time_us(observation.finality.header.slot);
    let earliest_vote_us = slot_time_us.saturating_sub(total_lead_us);
    let mut leads_us = vec![0_i64; recording.plan.get_node_count()];
    for (index, fault) in recording.get_fault_parts() {
        // The recorded start follows the actual one, and the planned start precedes it.
        let has_started = recording.plan.faults[*index].start_us <= Some(observation.time_us);
        if has_started
            && fault.end_us.is_none_or(|end_us| earliest_vote_us <= end_us.saturating_add(MAX_UNDO_US))
        {
            // An equivocating validator votes for any slot.
            let lead_us =
                if fault.spec.kind == FaultKind::Equivocate { total_lead_us } else { get_lead_us(fault) };
            for &target in &fault.targets {
                leads_us[target as usize] = leads_us[target as usize].saturating_add(lead_us);
            }
        }
    }
    let set = recording.get_set(Epoch(observation.finality.header.epoch));
    let mut voter_leads_us = Vec::from_iter(set.iter_nodes().map(|node| leads_us[node as usize]));
    *voter_leads_us.select_nth_unstable_by_key(set.get_threshold() - 1, |&lead_us| Reverse(lead_us)).1
}

/// Returns the greatest injected clock error by which a validator may have been behind.
pub(super) fn compute_max_lag_us(recording: &Recording) -> i64 {
    recording.get_faults().iter().map(|(_, fault)| -fault.spec.offset_ms.unwrap_or(0).min(0) * 1000).sum()
}

/// Returns the least time that an event after a step of a host's clock can have. Every lower time precedes all steps.
pub(super) fn find_valid_end_us(recording: &Recording) -> Option<i64> {
    recording.iter_clock_steps().map(|(_, time_us, step_us)| time_us.saturating_add(step_us.min(0))).min()
}

/// Whether the steps of the hosts' clocks are so small that every validator must serve in spite of them.
pub(super) fn has_usable_times(recording: &Recording) -> bool {
    recording.time_error_us <= MAX_CLOCK_ERROR_US
}

/// Returns P5 if steps of the hosts' clocks have ended the checks that compare times.
pub(super) fn find_unverified_times(recording: &Recording) -> Option<Violation> {
    let steps = recording.iter_clock_steps().filter(|_| !has_usable_times(recording));
    let (host, time_us, step_us) = steps.max_by_key(|(_, _, step_us)| step_us.unsigned_abs())?;
    let [time, step, end] = [time_us, step_us, find_valid_end_us(recording)?].map(format_time);
    Some(Violation {
        promise: "P5".into(),
        message: format!(
            "the clock of host {host} was stepped by {step} at {time}, so refusals, halts, slot times and \
             stale answers were not judged from {end} on"
        ),
    })
}
