//! Decides whether the validator set can double.
//!
//! A mode's result at the doubled size counts only if no condition disqualifies it. The answer is "no" if such a
//! result misses the target or any run broke a promise, "yes" if both required modes meet the target and no run
//! failed or left a promise unverified, and "inconclusive" otherwise. The group that decides is chosen by its evidence, never by its latency.

use std::{cmp::Reverse, fmt};

use serde::Serialize;
use tiercert_types::development::CombineMode;

use crate::{
    Failure,
    confidence::MIN_ROUND_COUNT,
    format::{format_count, format_latency, format_number, get_mode_name},
    group::{Group, Point, compute_median},
    load::{MIN_SUCCESS_FRACTION, count_failed, count_scheduled},
    results::{NetworkKind, Summary},
};

pub const REQUIRED_MODES: [CombineMode; 2] = [CombineMode::Batch, CombineMode::Individual];
/// The calibration accepts 90% of `combine.share_cost_ms`. This leaves room for the noise of a later measurement.
const MIN_SHARE_COST_FRACTION: f64 = 0.8;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Criteria {
    /// The size of the validator set before it doubles.
    pub current_validators: usize,
    /// The limit on the p99 time to the full certificate.
    pub target_p99_ms: f64,
}

impl Criteria {
    pub fn get_doubled_size(self) -> usize {
        2 * self.current_validators
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Yes,
    No,
    Inconclusive,
}

impl Answer {
    pub(crate) fn get_qualifier(self) -> Option<&'static str> {
        (self == Self::Yes).then_some("on this network only")
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Yes => "yes",
            Self::No => "no",
            Self::Inconclusive => "inconclusive",
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub answer: Answer,
    #[serde(flatten)]
    pub criteria: Criteria,
    /// The label of the group that the answer rests on.
    pub setup: String,
    /// The network of that group. The answer holds for no other.
    pub network: String,
    /// The code that ran in that group.
    pub build: String,
    /// Complete sentences.
    pub reasons: Vec<String>,
}

impl Verdict {
    pub(crate) fn format_question(&self) -> String {
        let [current, doubled] =
            [self.criteria.current_validators, self.criteria.get_doubled_size()].map(format_count);
        format!("Can the validator set double from {current} to {doubled}?")
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let qualifier = self.answer.get_qualifier().map(|text| format!(", {text}")).unwrap_or_default();
        writeln!(formatter, "{} {}{qualifier}", self.format_question(), self.answer.as_str())?;
        writeln!(formatter, "- Network: {}", self.network)?;
        self.reasons.iter().try_for_each(|reason| writeln!(formatter, "- {reason}"))?;
        write!(formatter, "The answer rests on: {}, with {}", self.setup, self.build)
    }
}

/// Whether blocks may have been final before their slots, from which the latencies count.
fn has_early_clocks(run: &Summary) -> bool {
    let skews = run.faults.iter().filter(|fault| fault.kind == "clock_skew");
    skews.map(|fault| fault.target_count).sum::<usize>() >= run.threshold
        || run.round_rows.iter().any(|round| round.latency_ms.full.is_some_and(|latency_ms| latency_ms < 0.0))
}

/// Whether the scenario left its delays to a real network that does not have them.
fn lacks_stated_delays(run: &Summary) -> bool {
    let is_real = run.network.as_ref().is_some_and(|network| network.kind == NetworkKind::Real);
    let is_below_floor = run.latency_ms.full.p50.is_some_and(|p50_ms| p50_ms < run.floor_ms);
    is_real && run.floor_ms > 0.0 && (run.hosts.len() == 1 || is_below_floor)
}

/// Whether a change of the set gave a measured round another number of validators than the genesis has.
fn has_rounds_of_another_size(run: &Summary) -> bool {
    run.round_rows.iter().filter_map(|round| round.height).any(|height| {
        let epoch = run.epochs.iter().rfind(|epoch| epoch.first_height <= height);
        epoch.is_some_and(|epoch| epoch.validators != run.validators)
    })
}

/// Returns what keeps the latency of `point` from counting as evidence.
fn list_disqualifications(point: &Point) -> Vec<String> {
    let share_cost_ms = compute_median(point.runs.iter().map(|run| run.serial_share_cost_ms));
    let stated_cost_ms = point.runs[0].scenario["combine"]["share_cost_ms"].as_f64().unwrap_or(0.0);
    let [measured, stated] = [share_cost_ms, stated_cost_ms].map(format_number);
    let iter_hosts = || point.runs.iter().flat_map(|run| &run.hosts);
    let disqualifications = [
        (
            point.has_few_rounds(),
            format!("{} rounds are too few (a p99 needs {MIN_ROUND_COUNT})", point.round_count),
        ),
        (
            point.runs.iter().any(|run| has_rounds_of_another_size(run)),
            "a change gave some rounds another number of validators".into(),
        ),
        (point.is_saturated(), "a host's CPU was saturated".into()),
        (point.is_emulator_bottleneck(), "the network emulator could not keep up".into()),
        (
            point.runs.iter().any(|run| !run.incomplete_hosts.is_empty()),
            "a host's record is incomplete".into(),
        ),
        (
            point.runs.iter().any(|run| has_early_clocks(run)),
            "wrong clocks may have shortened the latencies".into(),
        ),
        (iter_hosts().any(|host| !host.is_synchronized()), "a host never had the time of host 0".into()),
        (iter_hosts().any(|host| host.has_clock_step), "a host's clock was stepped".into()),
        (
            point.runs.iter().any(|run| lacks_stated_delays(run)),
            "the real network lacked the delays that the scenario states".into(),
        ),
        (
            share_cost_ms < MIN_SHARE_COST_FRACTION * stated_cost_ms,
            format!("a share cost {measured} ms, where the scenario states {stated} ms"),
        ),
    ];
    disqualifications
        .into_iter()
        .filter_map(|(applies, disqualification)| applies.then_some(disqualification))
        .collect()
}

fn judge_mode(group: &Group, mode: CombineMode, criteria: Criteria) -> (Answer, String) {
    let (name, size) = (get_mode_name(mode), format_count(criteria.get_doubled_size()));
    let Some(point) = group.find_point(mode, criteria.get_doubled_size()) else {
        return (Answer::Inconclusive, format!("There is no run in {name} mode with {size} validators."));
    };
    let (p99_ms, mut disqualifications) = (point.latency_ms.full.p99, list_disqualifications(point));
    if p99_ms.is_infinite() && (point.runs[0].layout.deadline_ms as f64) < criteria.target_p99_ms {
        disqualifications.push("rounds time out before they reach the target".into());
    }
    let is_met = p99_ms <= criteria.target_p99_ms;
    if is_met && point.runs.iter().any(|run| !run.unexpected_exits.is_empty()) {
        disqualifications.push("a validator exited by itself".into());
    }
    let [failed_count, scheduled_count] =
        [count_failed, count_scheduled].map(|count| point.compute_sum(count));
    if is_met && ((scheduled_count - failed_count) as f64) < MIN_SUCCESS_FRACTION * scheduled_count as f64 {
        let [failed, scheduled] = [failed_count, scheduled_count].map(format_count);
        disqualifications.push(format!("{failed} of {scheduled} transactions failed"));
    }
    let transaction_p99 = match point.runs[0].transactions.scheduled {
        0 => String::new(),
        _ => {
            format!(". A transaction's p99: {}", format_latency(point.find_transaction_ms(|times| times.p99)))
        }
    };
    let finding = format!(
        "In {name} mode with {size} validators, the p99 time to finality is {}{}, {} the target of {}{transaction_p99}",
        if p99_ms.is_infinite() { "a " } else { "" },
        format_latency(p99_ms),
        if is_met { "within" } else { "above" },
        format_latency(criteria.target_p99_ms)
    );
    match disqualifications.is_empty() {
        true => (if is_met { Answer::Yes } else { Answer::No }, finding + "."),
        false => (
            Answer::Inconclusive,
            format!("{finding}. That does not count: {}.", disqualifications.join("; ")),
        ),
    }
}

/// Returns the answer that the latencies of `group` give, and one reason for each required mode.
pub fn judge_group(group: &Group, criteria: Criteria) -> (Answer, Vec<String>) {
    let (answers, reasons): (Vec<_>, _) =
        REQUIRED_MODES.map(|mode| judge_mode(group, mode, criteria)).into_iter().unzip();
    let answer = [Answer::No, Answer::Inconclusive].into_iter().find(|answer| answers.contains(answer));
    (answer.unwrap_or(Answer::Yes), reasons)
}

/// Returns a key that is greater for better evidence.
fn rank_evidence(group: &Group, criteria: Criteria) -> impl Ord + use<> {
    let points = REQUIRED_MODES.map(|mode| group.find_point(mode, criteria.get_doubled_size()));
    let iter_points = || points.iter().flatten();
    let has_timed_fault =
        group.iter_runs().any(|run| run.faults.iter().any(|fault| run.is_timed_fault(fault)));
    (
        iter_points().filter(|point| list_disqualifications(point).is_empty()).count(),
        iter_points().count(),
        !has_timed_fault,
        group.count_hosts() > 1,
        group.list_sizes().len(),
        group.count_hosts(),
        group.points.iter().map(|point| point.round_count).sum::<usize>(),
    )
}

/// Orders and numbers `groups` by their evidence, and judges the first.
pub fn decide_verdict(groups: &mut [Group], failures: &[Failure], criteria: Criteria) -> Verdict {
    groups.sort_by_cached_key(|group| Reverse(rank_evidence(group, criteria)));
    groups.iter_mut().zip(1..).for_each(|(group, number)| group.number = number);
    let (mut answer, mut reasons) = judge_group(&groups[0], criteria);
    let is_required = |failure: &&Failure| {
        failure.validators == criteria.get_doubled_size() && REQUIRED_MODES.contains(&failure.mode)
    };
    if let Some(failure) = failures.iter().find(is_required).filter(|_| answer != Answer::No) {
        reasons.push(format!(
            "A run in {} mode at that size failed, and has no results.",
            get_mode_name(failure.mode)
        ));
    }
    if !failures.iter().all(|failure| is_required(&failure)) {
        reasons.push("A run of another size or mode failed, and has no results.".into());
    }
    let iter_runs = || groups.iter().flat_map(Group::iter_runs);
    let unverified = iter_runs().flat_map(|run| &run.unverified).next();
    reasons.extend(unverified.map(|entry| format!("A run left promise {} unverified.", entry.promise)));
    if answer == Answer::Yes && (!failures.is_empty() || unverified.is_some()) {
        answer = Answer::Inconclusive;
    }
    for group in groups.iter().skip(1).filter(|group| judge_group(group, criteria).0 == Answer::No) {
        reasons.push(format!("Setup {} ({}) misses the target.", group.number, group.get_label()));
    }
    let violations = iter_runs().flat_map(|run| &run.violations);
    if let Some(violation) = violations.chain(failures.iter().flat_map(|failure| &failure.violations)).next()
    {
        answer = Answer::No;
        reasons
            .insert(0, format!("A run broke promise {}, which no latency makes up for.", violation.promise));
    }
    Verdict {
        answer,
        criteria,
        setup: groups[0].get_label(),
        network: groups[0].describe_network(),
        build: groups[0].describe_build(),
        reasons,
    }
}
