//! P5: without a quorum nothing becomes final, and validators refuse.

use std::collections::BTreeMap;

use tiercert_report::results::Violation;
use tiercert_types::Level;

use super::{
    answers::get_node_limit_us,
    availability::{get_stall_limit_us, list_block_gaps},
    clocks::compute_quorum_lead_us,
    violations::{Violations, describe_observation, format_time},
};
use crate::{
    history::{Answer, Probe, Request},
    outages::{Phases, Span},
    recording::Recording,
};

/// How long before the slot of the next block the quorum may have returned.
const RECOVERY_MARGIN_US: i64 = 5_000_000;

/// No block that is proposed in an outage becomes final in it.
pub(super) fn check_outages(recording: &Recording, violations: &mut Violations) {
    for outage in Phases::from_certain_faults(recording).list_outages() {
        for observation in recording.iter_observations() {
            let slot_time_us = recording.get_slot_time_us(observation.finality.header.slot);
            let lead_us =
                compute_quorum_lead_us(recording, observation).saturating_add(recording.time_error_us);
            if outage.shorten_end(recording.time_error_us).contains(observation.time_us)
                && outage.precedes_slot(slot_time_us.saturating_sub(lead_us))
            {
                let (block, start) = (describe_observation(observation), format_time(outage.start_us));
                violations.add("P5", format!("{block} became final without a quorum since {start}"));
            }
        }
    }
}

/// Each validator refuses within the staleness limit of being cut off from a quorum, and so does each follower
/// and leaver in an outage.
pub(super) fn check_cut_off_validators(recording: &Recording, violations: &mut Violations) {
    let phases = Phases::from_certain_faults(recording);
    for (validator, probes) in group_probes(recording) {
        for span in phases.list_cut_off_spans(validator) {
            let limit_us = get_node_limit_us(recording, validator, Level::Preliminary, span.start_us);
            let judged = Span {
                start_us: span.start_us.saturating_add(limit_us + 1),
                ..span.shorten_end(recording.time_error_us)
            };
            let late_probes = select_probes(&probes, judged);
            let cause = format!("without a quorum since {}", format_time(span.start_us));
            for defect in list_services(&late_probes).chain(find_silence(&late_probes)) {
                violations.add("P5", format!("validator {validator} {defect} {cause}"));
            }
        }
    }
}

/// A chain that stands still has no quorum, whether or not the harness knows the cause.
pub(super) fn check_unplanned_outages(recording: &Recording, violations: &mut Violations) {
    let (probes, phases) = (group_probes(recording), Phases::from_certain_faults(recording));
    for gap in list_block_gaps(recording, Level::Preliminary) {
        let judged = Span {
            start_us: gap.start.saturating_add(get_stall_limit_us(recording)),
            end_us: Some(gap.end.saturating_sub(RECOVERY_MARGIN_US)),
        };
        for (&validator, probes) in probes.iter().filter(|_| judged.contains(judged.start_us)) {
            let (mut late_probes, explained) =
                (select_probes(probes, judged), phases.list_cut_off_spans(validator));
            late_probes.retain(|probe| !explained.iter().any(|span| span.contains(probe.sent_us)));
            for defect in list_services(&late_probes) {
                let start = format_time(gap.start);
                violations
                    .add("P5", format!("validator {validator} {defect} without a new block since {start}"));
            }
        }
    }
}

fn group_probes(recording: &Recording) -> BTreeMap<u32, Vec<&Probe>> {
    let mut probes = BTreeMap::<_, Vec<_>>::new();
    recording.iter_probes().for_each(|probe| probes.entry(probe.validator).or_default().push(probe));
    probes
}

fn select_probes<'a>(probes: &[&'a Probe], span: Span) -> Vec<&'a Probe> {
    probes
        .iter()
        .copied()
        .filter(|probe| span.contains(probe.sent_us) && span.contains(probe.ended_us))
        .collect()
}

/// Describes the last request of each kind that only a validator with a quorum may serve.
fn list_services(probes: &[&Probe]) -> impl Iterator<Item = String> + use<> {
    let find_served = |is_kind: fn(&Request) -> bool, skipped_count| {
        let served = probes.iter().filter(|probe| probe.answer == Answer::Served && is_kind(&probe.request));
        Some(format_time(served.skip(skipped_count).last()?.sent_us))
    };
    let services = [
        find_served(|request| matches!(request, Request::Latest(_)), 0)
            .map(|time| format!("served a request at {time}")),
        find_served(|request| *request == Request::Submission, 0)
            .map(|time| format!("accepted a submission at {time}")),
        // After a pause of the harness, a stream's end may be read one probe late.
        find_served(|request| *request == Request::Stream, 1)
            .map(|time| format!("kept a stream open at {time}")),
    ];
    services.into_iter().flatten()
}

/// A single timeout may stem from a pause of the harness.
fn find_silence(probes: &[&Probe]) -> Option<String> {
    let is_silent = |is_kind: fn(&Request) -> bool| {
        let mut own = probes.iter().filter(|probe| is_kind(&probe.request));
        own.clone().count() > 1 && own.all(|probe| probe.answer == Answer::TimedOut)
    };
    (is_silent(|request| matches!(request, Request::Latest(_)))
        || is_silent(|request| *request == Request::Submission))
    .then(|| "was silent instead of refusing".into())
}

/// Returns P5 for each partition of which it is unknown whether it left a quorum.
pub(super) fn iter_unverified_partitions(recording: &Recording) -> impl Iterator<Item = Violation> {
    let faults =
        recording.get_faults().iter().filter(|(index, _)| recording.is_inconsistent_partition(*index));
    faults.map(|(_, fault)| Violation {
        promise: "P5".into(),
        message: format!(
            "the hosts found different targets for the partition at {}, so neither refusals nor halts were judged during it",
            format_time(fault.start_us.unwrap_or(recording.get_start_us()))
        ),
    })
}
