//! How long the cluster took to refuse, to recover and to catch up around each fault.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_report::results::{FaultOutcome, Outage};
use tiercert_types::Level;

use super::{find_slowest, latency::Streams};
use crate::{
    Recording, convert_to_seconds,
    history::{Answer, Event},
    plan::PlannedFault,
    recording::OutageSpan,
};

fn compute_elapsed_s(start_us: Option<i64>, end_us: Option<i64>) -> Option<f64> {
    Some(convert_to_seconds(end_us?.saturating_sub(start_us?)))
}

pub(super) fn summarize_faults(recording: &Recording) -> Vec<FaultOutcome> {
    let describe_fault = |(index, actual): (usize, PlannedFault)| {
        let find_catch_up_us = |target_host| {
            recording.iter_events().find_map(|(host, event)| match *event {
                Event::CaughtUp { fault, time_us } if (fault, host) == (index, target_host) => Some(time_us),
                _ => None,
            })
        };
        let hosts: BTreeSet<usize> =
            actual.targets.iter().map(|&target| recording.plan.get_placement(target).host).collect();
        FaultOutcome {
            kind: recording.plan.scenario.faults[index].kind.to_string(),
            target_count: actual.targets.len(),
            start_s: actual.start_us.map(convert_to_seconds),
            end_s: actual.end_us.map(convert_to_seconds),
            catch_up_s: compute_elapsed_s(
                actual.end_us,
                find_slowest(hosts.into_iter().map(find_catch_up_us)),
            ),
        }
    };
    recording.list_faults().into_iter().map(describe_fault).collect()
}

pub(super) fn summarize_outages(recording: &Recording, streams: &Streams) -> Vec<Outage> {
    let describe_outage = |outage: OutageSpan| {
        // For each probed validator, the start of the refusals that lasted until the end of the outage.
        let mut refusal_times = BTreeMap::new();
        for (_, event) in recording.iter_events() {
            if let Event::Probe(probe) = event
                && outage.is_in_force_at(probe.ended_us)
            {
                let time_us: &mut Option<i64> = refusal_times.entry(probe.validator).or_default();
                *time_us = time_us.or(Some(probe.ended_us)).filter(|_| probe.answer == Answer::Refused);
            }
        }
        let recovery_us =
            streams.find_finality_time_us(Level::Full, |time_us| !outage.precedes_slot(time_us));
        Outage {
            start_s: convert_to_seconds(outage.start_us),
            end_s: outage.end_us.map(convert_to_seconds),
            refusal_s: compute_elapsed_s(Some(outage.start_us), find_slowest(refusal_times.into_values())),
            recovery_s: compute_elapsed_s(outage.end_us, recovery_us),
        }
    };
    recording.list_outages().into_iter().map(describe_outage).collect()
}
