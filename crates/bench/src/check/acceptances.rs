//! A transaction that a node has accepted reaches the chain while that node runs, even if it leaves the set.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::Range,
};

use tiercert_report::results::Violation;
use tiercert_types::Level;

use super::{
    answers::get_staleness_limit_us,
    violations::{Violations, format_time},
};
use crate::{
    history::{Acceptance, Event, OVERLOAD_REASON},
    outages::{Phases, Span},
    plan::PlannedFault,
    recording::Recording,
    scenario::{Direction, Scenario},
};

/// A host records the start of a fault up to this long after it has taken effect.
const FAULT_MARGIN_US: i64 = 1_000_000;
/// With long intervals an acceptance lasts for this many slots, but below the limit of the API.
const LIFETIME_SLOT_COUNT: u64 = 3;
const MAX_LIFETIME_MS: u64 = 115_000;
/// The audited time starts this many blocks after the last unread one.
const MARGIN_HEIGHT_COUNT: u64 = 3;

/// Returns the latest range of slot times in which the audits have read every block. Earlier ones may be pruned.
fn find_audited_times_us(recording: &Recording) -> Option<Range<i64>> {
    let heights = BTreeSet::from_iter(recording.iter_events().filter_map(|(_, event)| match *event {
        Event::StoredBlock(height, _) => Some(height),
        _ => None,
    }));
    let last_height = *heights.last()?;
    let unread_height = (1..last_height).rfind(|height| !heights.contains(height));
    let find_time_us = |max_height| {
        let headers = recording.iter_observations().map(|observation| &observation.finality.header);
        let slot = headers.filter(|header| header.height <= max_height).map(|header| header.slot).max()?;
        Some(recording.get_slot_time_us(slot))
    };
    // A late block can hold a transaction that was sent after its slot.
    let start_us = unread_height.and_then(|height| find_time_us(height + MARGIN_HEIGHT_COUNT));
    Some(start_us.unwrap_or(i64::MIN)..find_time_us(last_height)?)
}

/// Returns the time from the sending of an [`Acceptance`] to its expiry.
pub(crate) fn compute_acceptance_lifetime_us(scenario: &Scenario) -> i64 {
    let lifetime_ms = (LIFETIME_SLOT_COUNT * scenario.block_interval_ms).min(MAX_LIFETIME_MS);
    Acceptance::LIFETIME_US.max(lifetime_ms as i64 * 1000)
}

pub(super) fn find_unverified_acceptances(recording: &Recording) -> Option<Violation> {
    let start_us = find_audited_times_us(recording)?.start;
    let is_unread = |event: &Event| matches!(event, Event::Accepted(own) if own.sent_us < start_us);
    recording.iter_events().any(|(_, event)| is_unread(event)).then(|| Violation {
        promise: "transactions".into(),
        message: format!(
            "no audit has read the blocks before {}, so a loss of an accepted transaction would not show there",
            format_time(start_us)
        ),
    })
}

/// Whether `fault` may have destroyed or delayed a transaction of `node` in `lifetime_us`.
fn may_cause_loss(recording: &Recording, fault: &PlannedFault, node: u32, lifetime_us: &Range<i64>) -> bool {
    let (kind, span) =
        (fault.spec.kind, Span { start_us: fault.start_us.unwrap_or(i64::MIN), end_us: fault.end_us });
    let is_disruptive = kind.halts_process() || kind.is_partition() || fault.spec.may_prevent_votes();
    let is_one_way = fault.spec.direction.is_some_and(|direction| direction != Direction::Both);
    // A node outside the set passes the transaction to an upstream, which can be any target that still accepts it.
    let may_hit_upstream = || {
        let recent_us =
            lifetime_us.start.saturating_sub(get_staleness_limit_us(&recording.plan.scenario, Level::Saved));
        let may_accept = match kind {
            _ if kind.halts_process() => span.start_us >= lifetime_us.start,
            _ if kind.is_partition() => span.start_us >= recent_us,
            _ => true,
        };
        may_accept && !recording.is_member_during(node, &(recent_us..lifetime_us.end))
    };
    is_disruptive
        && span.overlaps(
            &(lifetime_us.start..lifetime_us.end.saturating_add(FAULT_MARGIN_US + recording.time_error_us)),
        )
        && (fault.targets.contains(&node) || is_one_way || may_hit_upstream())
}

/// Each node is reported once.
pub(super) fn check_acceptances(recording: &Recording, violations: &mut Violations) {
    let Some(audited_us) = find_audited_times_us(recording) else { return };
    let (mut stored_tokens, mut acceptances, mut overload_times_us) =
        (HashSet::<u64>::new(), Vec::new(), Vec::new());
    for (_, event) in recording.iter_events() {
        match event {
            Event::StoredTokens(tokens) => stored_tokens.extend(tokens),
            Event::Accepted(acceptance) => acceptances.push(*acceptance),
            Event::Refusal(refusal) if refusal.get_main_reason() == OVERLOAD_REASON => {
                overload_times_us.push(refusal.time_us)
            }
            _ => {}
        }
    }
    acceptances.retain(|acceptance| !stored_tokens.contains(&acceptance.token));
    if acceptances.is_empty() {
        return;
    }
    overload_times_us.sort_unstable();
    let (phases, mut losses) = (Phases::from_possible_faults(recording), BTreeMap::<u32, Vec<i64>>::new());
    for Acceptance { validator, sent_us, .. } in acceptances {
        let lifetime_us =
            sent_us..sent_us.saturating_add(compute_acceptance_lifetime_us(&recording.plan.scenario));
        let next_overload_us =
            overload_times_us.get(overload_times_us.partition_point(|&time_us| time_us < sent_us));
        let is_exempt = lifetime_us.end >= audited_us.end
            || sent_us < audited_us.start
            || next_overload_us.is_some_and(|time_us| lifetime_us.contains(time_us))
            || phases.list_disconnected_spans(validator).iter().any(|span| span.overlaps(&lifetime_us))
            || recording
                .get_fault_parts()
                .iter()
                .any(|(_, fault)| may_cause_loss(recording, fault, validator, &lifetime_us));
        if !is_exempt {
            losses.entry(validator).or_default().push(sent_us);
        }
    }
    for (validator, times_us) in losses {
        let (count, time) = (times_us.len(), format_time(times_us[0]));
        let message = format!(
            "validator {validator} accepted a transaction at {time} that expired outside the chain, although it \
             kept running ({count} in all)"
        );
        violations.add("transactions", message);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acceptance_outlasts_the_next_slot_at_any_interval() {
        for block_interval_ms in [10, 500, 10_000, 60_000] {
            let lifetime_us =
                compute_acceptance_lifetime_us(&Scenario { block_interval_ms, ..Scenario::default() });
            let expected_range = block_interval_ms * 1900..tiercert_types::MAX_SUBMISSION_EXPIRY_MS * 1000;
            assert!(
                expected_range.contains(&(lifetime_us as u64)),
                "{lifetime_us} µs at {block_interval_ms} ms"
            );
        }
    }
}
