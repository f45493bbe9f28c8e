//! Answers that carry no proof: `latest` is recent, and 404 and `expired` are true.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tiercert_client::Height;
use tiercert_report::results::PerLevel;
use tiercert_types::{Level, MAX_SUBMISSION_EXPIRY_MS, development::CombineMode};

use super::violations::{Violations, format_time};
use crate::{
    history::{Event, FinalTransaction, Outcome, Probe, Request},
    recording::Recording,
    scenario::{FaultKind, Scenario},
};

/// The clock error with which a validator may still be ready, with some slack.
const CLOCK_TOLERANCE_US: i64 = 3_000_000;

/// In `serial` mode, the levels above preliminary fall behind by design.
pub(crate) fn is_level_bounded(scenario: &Scenario, level: Level) -> bool {
    level == Level::Preliminary || scenario.combine.mode != CombineMode::Serial
}

/// Returns how long a ready validator may lack a certificate at `level` that a client has, as `docs/promises.md`
/// defines it: by default 3 s at level preliminary, and 4.2 s at the others.
pub(super) fn get_staleness_limit_us(scenario: &Scenario, level: Level) -> i64 {
    if is_level_bounded(scenario, level) { scenario.compute_staleness_bound_us(level) } else { i64::MAX }
}

/// Returns that limit for `node` at `time_us`. One that is or has just been a follower has that of level saved.
pub(super) fn get_node_limit_us(recording: &Recording, node: u32, level: Level, time_us: i64) -> i64 {
    let scenario = &recording.plan.scenario;
    let follower_limit_us = scenario.compute_staleness_bound_us(Level::Saved);
    let is_member = recording.is_member_during(node, &(time_us.saturating_sub(follower_limit_us)..time_us));
    let limit_us = get_staleness_limit_us(scenario, level);
    let limit_us = if is_member { limit_us } else { limit_us.max(follower_limit_us) };
    limit_us.saturating_add(recording.time_error_us)
}

/// For each level and height, when the first observer saw it.
struct FirstObservations<'a> {
    recording: &'a Recording,
    times_us: PerLevel<BTreeMap<Height, i64>>,
}

impl<'a> FirstObservations<'a> {
    fn new(recording: &'a Recording) -> Self {
        let times_us = PerLevel::from_fn(|level| {
            let mut times_us = BTreeMap::new();
            for observation in recording.iter_observations().filter(|observation| observation.level == level)
            {
                let first_us = times_us.entry(observation.finality.header.height).or_insert(i64::MAX);
                *first_us = observation.time_us.min(*first_us);
            }
            times_us
        });
        Self { recording, times_us }
    }

    /// Returns when a client first saw `height` at `level`, if a ready `node` must have it by `time_us`.
    fn find_overdue_us(&self, node: u32, level: Level, height: Height, time_us: i64) -> Option<i64> {
        let first_us = *self.times_us.get(level).get(&height)?;
        (time_us.saturating_sub(first_us) > get_node_limit_us(self.recording, node, level, time_us))
            .then_some(first_us)
    }
}

/// No `latest` was superseded more than the staleness limit before the request. Each validator is reported once.
pub(super) fn check_latest(recording: &Recording, violations: &mut Violations) {
    let (observations, mut reported) = (FirstObservations::new(recording), BTreeSet::new());
    for &Probe { validator, sent_us, request, block, .. } in recording.iter_probes() {
        if let (Request::Latest(level), Some((height, _))) = (request, block)
            && let Some(first_us) =
                observations.find_overdue_us(validator, level, height.saturating_add(1), sent_us)
            && reported.insert(validator)
        {
            let [time, first] = [sent_us, first_us].map(format_time);
            let message = format!(
                "validator {validator} served height {height} as the latest at level {level} at {time}, but a \
                 client had the next one at {first}"
            );
            violations.add("answers", message);
        }
    }
}

/// A request for a height is answered with that height.
pub(super) fn check_requested_heights(recording: &Recording, violations: &mut Violations) {
    for &Probe { validator, sent_us, request, block, .. } in recording.iter_probes() {
        if let (Request::Finality(_, requested), Some((height, _))) = (request, block)
            && height != requested
        {
            let time = format_time(sent_us);
            let message = format!(
                "validator {validator} answered a request for height {requested} with height {height} at {time}"
            );
            violations.add("answers", message);
        }
    }
}

/// Nothing final is answered with 404 or `expired`. Each validator is reported once for each code.
pub(super) fn check_negative_answers(recording: &Recording, violations: &mut Violations) {
    let (observations, mut reported) = (FirstObservations::new(recording), BTreeSet::new());
    for &Probe { validator, sent_us, ended_us, request, ref reason, .. } in recording.iter_probes() {
        let Some(code @ ("not_found" | "expired")) = reason.as_deref() else { continue };
        let (description, level, height) = match request {
            Request::Latest(level) => ("`latest`, after", level, 1),
            Request::Finality(level, height) => ("the finality of", level, height),
            Request::Lookup(transaction) | Request::Resubmission(transaction)
                if transaction.is_retained_at(ended_us) =>
            {
                ("a final transaction of", Level::Full, transaction.height)
            }
            _ => continue,
        };
        let is_wrong =
            code == "expired" || observations.find_overdue_us(validator, level, height, sent_us).is_some();
        if is_wrong && reported.insert((validator, code)) {
            let time = format_time(sent_us);
            let message = format!(
                "validator {validator} answered `{code}` at {time} for {description} height {height} at level {level}"
            );
            violations.add("answers", message);
        }
    }
}

/// No valid submission is rejected as `invalid_request`, nor as `expired` while it is current or final.
pub(super) fn check_rejections(recording: &Recording, violations: &mut Violations) {
    let (scenario, faults) = (&recording.plan.scenario, recording.get_faults());
    let skews = Vec::from_iter(
        faults.iter().map(|(_, fault)| fault).filter(|fault| fault.spec.kind == FaultKind::ClockSkew),
    );
    // A validator needs time to notice a wrong clock, and more than f wrong clocks can mislead the others.
    let is_exempt = |validator: u32, time_us: i64| {
        skews.iter().any(|skew| {
            let start_us = skew.start_us.unwrap_or(recording.get_start_us());
            let age_us = time_us.saturating_sub(start_us);
            recording.membership.iter_sets().any(|(_, set)| {
                set.iter_nodes().filter(|node| skew.targets.binary_search(node).is_ok()).count()
                    > set.get_fault_bound()
            }) || (skew.targets.contains(&validator)
                && age_us <= get_staleness_limit_us(scenario, Level::Preliminary))
        })
    };
    let margin_us = CLOCK_TOLERANCE_US + scenario.block_interval_ms as i64 * 1000;
    let mut reported = BTreeSet::new();
    let mut judge_answer = |validator, code: &str, time_us: i64, expires_us: i64, height: Option<Height>| {
        let lifetime_us = expires_us.saturating_sub(time_us);
        let is_final =
            height.is_some_and(|height| FinalTransaction { height, expires_us }.is_retained_at(time_us));
        let description = match code {
            "expired" if is_final => "a transaction that has a proof",
            "expired" if lifetime_us > margin_us => "a transaction before its expiry",
            // An application rejects with the same code.
            "invalid_request"
                if scenario.application.is_none()
                    && lifetime_us < MAX_SUBMISSION_EXPIRY_MS as i64 * 1000 - margin_us =>
            {
                "a valid transaction"
            }
            _ => return,
        };
        if (is_final || !is_exempt(validator, time_us)) && reported.insert((validator, description)) {
            let time = format_time(time_us);
            violations.add(
                "answers",
                format!("validator {validator} answered `{code}` at {time} for {description}"),
            );
        }
    };
    let proven_heights = find_proven_heights(recording);
    for (host, event) in recording.iter_events() {
        match event {
            Event::Refusal(refusal) => {
                let height = proven_heights.get(&(host, refusal.ordinal)).copied();
                for (validator, code) in &refusal.reasons {
                    judge_answer(*validator, code, refusal.time_us, refusal.expires_us, height);
                }
            }
            Event::Probe(probe) if probe.request == Request::Submission => {
                let expires_us = probe.sent_us.saturating_add(Probe::SUBMISSION_LIFETIME_US);
                let code = probe.reason.as_deref().unwrap_or_default();
                judge_answer(probe.validator, code, probe.ended_us, expires_us, None);
            }
            _ => {}
        }
    }
}

/// Returns the height of each `(host, ordinal)` that one submission saw refused and another saw proven.
fn find_proven_heights(recording: &Recording) -> HashMap<(usize, u64), Height> {
    let refused = BTreeSet::from_iter(recording.iter_events().filter_map(|(host, event)| match event {
        Event::Refusal(refusal) => Some((host, refusal.ordinal)),
        _ => None,
    }));
    let proofs = recording.iter_events().filter_map(|(host, event)| match *event {
        Event::Transaction(ordinal, Outcome::Proven(_, height, _))
        | Event::Duplicate(ordinal, Outcome::Proven(_, height, _)) => Some(((host, ordinal), height)),
        _ => None,
    });
    proofs.filter(|(key, _)| refused.contains(key)).collect()
}
