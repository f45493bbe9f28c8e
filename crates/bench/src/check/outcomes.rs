//! Whatever a scenario schedules has an outcome. A fault, a catch-up, a change or a result without one is unverified,
//! since a record that ends cannot tell "never" from "later".

use std::collections::{BTreeMap, HashSet};

use tiercert_report::results::Violation;
use tiercert_types::{Epoch, Level, MAX_UNCERTIFIED_COUNT};

use super::{answers::get_staleness_limit_us, availability::get_stall_limit_us, violations::format_time};
use crate::{
    history::{Event, Outcome, Request},
    outages::{Phases, Span},
    plan::PlannedFault,
    recording::Recording,
};

const MAX_LISTED_NODE_COUNT: usize = 10;

pub(super) fn iter_missing_outcomes(recording: &Recording) -> impl Iterator<Item = Violation> {
    let messages = (iter_unapplied_faults(recording))
        .chain(list_missing_catch_ups(recording))
        .chain(iter_unfinished_changes(recording))
        .chain(find_missing_results(recording).or_else(|| find_stalled_results(recording)));
    messages.map(|message| Violation { promise: "availability".into(), message })
}

fn format_nodes(nodes: &[u32]) -> String {
    match nodes.len() {
        ..=MAX_LISTED_NODE_COUNT => format!("nodes {nodes:?}"),
        count => format!("{count} nodes, the first being {:?},", &nodes[..MAX_LISTED_NODE_COUNT]),
    }
}

fn describe_fault(recording: &Recording, fault: &PlannedFault) -> String {
    format!("the {} at {}", fault.spec.kind, format_time(fault.start_us.unwrap_or(recording.get_start_us())))
}

/// Describes each fault that did not start, or whose `role` had no holder, or whose `fraction` selected no node. A
/// fraction of the whole run, such as 2% offline, describes the cluster, and a sweep may round it to 0 at a small size.
fn iter_unapplied_faults(recording: &Recording) -> impl Iterator<Item = String> {
    recording.plan.faults.iter().enumerate().filter_map(|(index, planned)| {
        let target = &planned.spec.target;
        let needs_targets = !planned.targets.is_empty()
            || (target.fraction > Some(0.0) && planned.start_us.or(planned.end_us).is_some())
            || (target.role.is_some()
                && target.get_size(0, recording.plan.rosters.get_reference_size(target)) > 0);
        let is_applied =
            recording.get_faults().iter().any(|(other, fault)| *other == index && !fault.targets.is_empty());
        (needs_targets && !is_applied)
            .then(|| format!("{} was applied to no node", describe_fault(recording, planned)))
    })
}

/// A target is exempt if the faults keep it from a quorum at the end, and never left it more time than a halt lasts.
fn list_missing_catch_ups(recording: &Recording) -> Vec<String> {
    let (phases, mut messages) = (Phases::from_service_faults(recording), Vec::new());
    for (index, fault) in recording.get_faults().iter().filter(|(_, fault)| fault.has_catch_up) {
        let Some(end_us) = fault.end_us else { continue };
        let allows_catch_up = |span: &Span| {
            span.end_us.is_none_or(|last_us| {
                last_us.saturating_sub(span.start_us.max(end_us)) > get_stall_limit_us(recording)
            })
        };
        let mut nodes = list_lagging_targets(recording, *index, &fault.targets);
        if !nodes.is_empty() {
            let serving_nodes = list_serving_nodes(recording, end_us);
            nodes.retain(|node| !serving_nodes.contains(node));
        }
        nodes.retain(|&node| phases.list_quorum_side_spans(node).iter().any(allows_catch_up));
        if !nodes.is_empty() {
            let (nodes, fault, end) =
                (format_nodes(&nodes), describe_fault(recording, fault), format_time(end_us));
            messages.push(format!("{nodes} were not seen to catch up after {fault}, which ended at {end}"));
        }
    }
    messages
}

/// Returns the nodes that served as `latest` a block with a slot after `time_us`. They have caught up, even if the whole
/// chain is too slow for the time of that to be measured.
fn list_serving_nodes(recording: &Recording, time_us: i64) -> HashSet<u32> {
    let headers = recording.iter_observations().map(|observation| &observation.finality.header);
    let later_headers = headers.filter(|header| recording.get_slot_time_us(header.slot) >= time_us);
    let first_height = later_headers.map(|header| header.height).min().unwrap_or(u64::MAX);
    let probes = recording.iter_probes().filter(|probe| {
        matches!(probe.request, Request::Latest(_))
            && probe.sent_us >= time_us
            && probe.block.is_some_and(|(height, _)| height >= first_height)
    });
    probes.map(|probe| probe.validator).collect()
}

/// Without a record of single nodes, it returns all targets on each host that recorded no catch-up.
fn list_lagging_targets(recording: &Recording, index: usize, targets: &[u32]) -> Vec<u32> {
    let mut lagging = targets.to_vec();
    for (host, event) in recording.iter_events() {
        let pending_nodes = match event {
            Event::CaughtUp { fault, .. } if *fault == index => &[][..],
            Event::PendingCatchUp { fault, nodes } if *fault == index => nodes,
            _ => continue,
        };
        lagging
            .retain(|&node| recording.plan.get_placement(node).host != host || pending_nodes.contains(&node));
    }
    lagging
}

/// Describes each change of whose epoch no observer has seen a block.
fn iter_unfinished_changes(recording: &Recording) -> impl Iterator<Item = String> {
    let epochs = recording.iter_observations().map(|observation| observation.finality.header.get_epoch());
    let latest_epoch = epochs.max().unwrap_or(Epoch::ZERO);
    let changes = recording.plan.scenario.changes.iter().enumerate().skip(latest_epoch.0 as usize);
    changes.map(|(index, change)| {
        format!(
            "no block of epoch {} was observed, so the change to {} validators is unfinished",
            index + 1,
            change.validators
        )
    })
}

fn find_missing_results(recording: &Recording) -> Option<String> {
    recording.plan.scenario.application.as_ref()?;
    let (mut nodes, mut proof_count, mut has_result) = (Vec::new(), 0_u64, false);
    for (_, event) in recording.iter_events() {
        match event {
            Event::PendingResults(pending_nodes) => nodes.extend(pending_nodes),
            Event::Transaction(_, Outcome::Proven(..)) => proof_count += 1,
            Event::Executed(..) => has_result = true,
            _ => {}
        }
    }
    if !nodes.is_empty() {
        let nodes = format_nodes(&nodes);
        return Some(format!(
            "the applications of {nodes} were not seen to agree with a certified result for the last measured block"
        ));
    }
    (proof_count > 0 && !has_result).then(|| {
        format!("none of {proof_count} final transactions got a certified result before its deadline")
    })
}

/// Describes a last certified result that [`MAX_UNCERTIFIED_COUNT`] saved blocks followed. Those show that a quorum ran, so
/// no fault at the end of the run excuses it.
fn find_stalled_results(recording: &Recording) -> Option<String> {
    let readings = Vec::from_iter(recording.iter_events().filter_map(|(_, event)| match *event {
        Event::CertifiedResult { app_height, sent_us, ended_us } => Some((app_height, sent_us, ended_us)),
        _ => None,
    }));
    let (app_height, end_us, _) = *readings.iter().max()?;
    let start_us =
        readings.iter().filter(|reading| reading.0 == app_height).map(|reading| reading.2).min()?;
    let mut saved_times_us = BTreeMap::new();
    for observation in recording.iter_observations().filter(|observation| observation.level == Level::Saved) {
        let first_us = saved_times_us.entry(observation.finality.header.height).or_insert(i64::MAX);
        *first_us = observation.time_us.min(*first_us);
    }
    saved_times_us.retain(|_, time_us| (start_us..end_us).contains(time_us));
    let (block_count, last_us) = (saved_times_us.len() as u64, *saved_times_us.values().max()?);
    // With a short interval, a result may take that many blocks.
    let min_duration_us = get_staleness_limit_us(&recording.plan.scenario, Level::Preliminary);
    (block_count >= MAX_UNCERTIFIED_COUNT && last_us.saturating_sub(start_us) > min_duration_us).then(|| {
        let [start, end] = [start_us, last_us].map(format_time);
        format!(
            "no result after app_height {app_height} was certified, although {block_count} blocks were saved from \
             {start} to {end}, so the applications were not seen to agree"
        )
    })
}
