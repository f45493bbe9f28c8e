//! The top of a page: the answer, and whatever went wrong.

use maud::{Markup, html};
use tiercert_types::Level;

use super::{
    components::{format_marks, format_p99, format_transaction_p99, render_tile},
    limits::describe_missed_limits,
    method::describe_dates,
    quorum::describe_region_loss,
    run_list::describe_runs,
    transitions::{describe_changes, describe_load, describe_other_width, find_section_id},
};
use crate::{
    Criteria, Failure, Verdict,
    confidence::{MIN_ROUND_COUNT, compute_rate_bound},
    contention::is_contended,
    format::{format_count, format_latency, format_number, format_range, get_mode_name},
    group::{Group, Point, convert_latency},
    load::{count_failed, count_scheduled, get_transaction_rate},
    results::Summary,
    verdict::REQUIRED_MODES,
};

const MAX_LISTED_PROBLEMS: usize = 20;
const MAX_LISTED_MISSES: usize = 5;

pub fn render_verdict(groups: &[Group], failures: &[Failure], verdict: &Verdict) -> Markup {
    let group = &groups[0];
    let sizes = group.select_sizes(verdict.criteria.current_validators);
    let doubled_size = verdict.criteria.get_doubled_size();
    let size = if group.list_sizes().contains(&doubled_size) { doubled_size } else { sizes[sizes.len() - 1] };
    let points = Vec::from_iter(REQUIRED_MODES.iter().filter_map(|&mode| group.find_point(mode, size)));
    let share_costs = group.iter_runs().map(|run| run.serial_share_cost_ms);
    html! {
        div id="verdict" class=(verdict.answer.as_str()) {
            div {
                p.answer { (verdict.answer.as_str()) }
                @if let Some(qualifier) = verdict.answer.get_qualifier() { p.qualifier { (qualifier) } }
            }
            ul {
                @for reason in &verdict.reasons { li { (reason) } }
                li { "Network: " (verdict.network) }
            }
        }
        (render_tiles(group, &points))
        dl id="facts" {
            dt { "Terms" } dd {
                "A " dfn { "round" } " is one scheduled block. It reaches " dfn { "finality" } " once clients in "
                "every region have verified the validators' joint signature on it. The " dfn { "p99" } " is the "
                "time that 99 of 100 stay within. In " dfn { "batch" } " mode the validators' shares of that "
                "signature are checked together. In " dfn { "individual" } " mode each costs the whole "
                (format_range(share_costs, format_number)) " ms. A yes needs both."
            }
            @if !points.is_empty() {
                dt { "How sure" } dd id="confidence" { (describe_confidence(&points, verdict.criteria.target_p99_ms)) }
            }
            @if let Some(rate) = get_transaction_rate(group.get_first_run()) {
                dt { "Load" } dd {
                    "The runs offered " (format_number(rate)) " transactions a second."
                    @for point in &points {
                        " In " (get_mode_name(point.mode)) " mode, " (format_count(point.compute_sum(count_failed)))
                        " of " (format_count(point.compute_sum(count_scheduled))) " failed."
                    }
                }
            }
            (render_missed_limits(groups))
            dt { "Getting there" } dd { (render_procedure(groups, verdict.criteria)) }
            @if let Some(run) = group.iter_runs().find(|run| run.validators == size) {
                dt { "Losing a region" } dd { a href="#quorum" { (describe_region_loss(run)) } }
            }
            dt { "Runs" } dd { (describe_runs(groups, failures)) " " a href="#runs" { "All are listed" } "." }
            dt { "Measured" } dd { "Setup 1: " (verdict.setup) ", with " (verdict.build) ", " (describe_dates(group)) "." }
        }
    }
}

/// Names the runs that missed a limit of their scenario, which the answer does not depend on.
fn render_missed_limits(groups: &[Group]) -> Markup {
    let describe_run = |run: &Summary| {
        let mark = format_marks(is_contended(run), false);
        html! {
            a href={ "#" (find_section_id(run)) } { (run.name) (mark) } " missed its limits on " (describe_missed_limits(run)) ". "
            (describe_load(run)) (describe_other_width(run, groups))
        }
    };
    let runs = groups.iter().flat_map(Group::iter_runs);
    let runs = Vec::from_iter(runs.filter(|run| run.expectations.iter().any(|limit| !limit.is_met)));
    html! {
        @if !runs.is_empty() {
            dt { "Missed limits" } dd {
                @for run in runs.iter().take(MAX_LISTED_MISSES) { div { (describe_run(run)) } }
                @if runs.len() > MAX_LISTED_MISSES { "Further runs: " (runs.len() - MAX_LISTED_MISSES) "." }
            }
        }
    }
}

/// Says what the doubling takes, and how the slowest one that was measured went.
fn render_procedure(groups: &[Group], criteria: Criteria) -> Markup {
    let is_doubling = |run: &&Summary| {
        let is_doubled = run.epochs.iter().any(|epoch| epoch.validators == criteria.get_doubled_size());
        run.validators == criteria.current_validators && (is_doubled || run.pending_change_time_s.is_some())
    };
    let get_key = |run: &&Summary| {
        let has_halted = run.epochs.iter().any(|epoch| epoch.activation_s.is_none());
        (has_halted, run.pending_change_time_s.is_some(), convert_latency(run.latency_ms.full.max))
    };
    let doublings = groups.iter().flat_map(Group::iter_runs).filter(is_doubling);
    let slowest = doublings.reduce(|left, right| if get_key(&right) > get_key(&left) { right } else { left });
    html! {
        @if let Some((run, outcome)) = slowest.zip(slowest.and_then(describe_changes)) {
            "Over two thirds of the operators must approve the new set. " a href="#changes" { (outcome) }
            " " (describe_load(run)) (describe_other_width(run, groups))
        } @else if groups[0].get_first_run().epochs.is_empty() {
            "The measured version cannot change its validator set, so doubling it takes a new chain."
        } @else {
            "Over two thirds of the operators must approve the new set. No run measured that change at this size."
        }
    }
}

/// `points` are those of the required modes at one size.
fn render_tiles(group: &Group, points: &[&Point]) -> Markup {
    let Some(&first) = points.first() else { return html! {} };
    let describe_change = |point: &Point| match group.find_point(point.mode, point.validators / 2) {
        Some(half) => format!("{} with {}", format_p99(half, Level::Full), format_count(half.validators)),
        None => format!("p50 {}", format_latency(point.latency_ms.full.p50)),
    };
    let get_label = |subject, point: &Point| {
        format!("{subject} p99 at {}, {}", format_count(point.validators), get_mode_name(point.mode))
    };
    let scheduled_count = first.compute_sum(count_scheduled);
    let failure_count = first.compute_sum(count_failed);
    let payment_p99 = format_transaction_p99(first);
    let payment_detail = format!(
        "until its proof; {} of {} failed",
        format_count(failure_count),
        format_count(scheduled_count)
    );
    html! {
        div.tiles {
            @for point in points {
                (render_tile(&get_label("Finality", point), &format_p99(point, Level::Full), &describe_change(point)))
            }
            @if first.runs[0].transactions.scheduled > 0 { (render_tile(&get_label("Payment", first), &payment_p99, &payment_detail)) }
            (render_tile("Network floor", &format_latency(first.runs[0].floor_ms), "finality's delay from distance alone"))
        }
    }
}

/// Says how many rounds of each of `points` missed `target_ms`, and how often that may happen in the long run.
fn describe_confidence(points: &[&Point], target_ms: f64) -> String {
    let count_slow = |point: &Point| {
        let rounds = point.runs.iter().flat_map(|run| &run.round_rows);
        rounds.filter(|round| round.latency_ms.full.is_none_or(|latency_ms| latency_ms > target_ms)).count()
    };
    let counts = points.iter().map(|point| {
        let runs =
            if point.runs.len() == 1 { "one run".into() } else { format!("{} runs", point.runs.len()) };
        let [slow_count, round_count] = [count_slow(point), point.round_count].map(format_count);
        format!("{slow_count} of {round_count} rounds in {} mode ({runs})", get_mode_name(point.mode))
    });
    let bounds = points.iter().map(|point| compute_rate_bound(count_slow(point), point.round_count));
    let bound_percent = format_number((bounds.fold(0.0, f64::max) * 1e3).ceil() / 10.0);
    let caveat = (points.iter().any(|point| point.has_few_rounds()))
        .then(|| format!(" † marks a p99 from fewer than {MIN_ROUND_COUNT} rounds."));
    format!(
        "The target was missed in {}. If rounds are independent, then with 95% confidence at most {bound_percent}% \
         miss it in the long run. A p99 allows 1%.{}",
        Vec::from_iter(counts).join(" and "),
        caveat.unwrap_or_default()
    )
}

/// Lists the broken promises, the crashes, the missing records and the failed runs.
pub fn render_problems(points: &[&Point], failures: &[Failure]) -> Markup {
    let describe_run =
        |name, validators, mode| format!("{name}, {validators} validators, {}", get_mode_name(mode));
    let runs = Vec::from_iter(points.iter().flat_map(|point| &point.runs));
    let mut problems = Vec::new();
    for run in runs {
        let violations =
            run.violations.iter().map(|entry| format!("{} is broken: {}", entry.promise, entry.message));
        let unverified =
            run.unverified.iter().map(|entry| format!("{} is unverified: {}", entry.promise, entry.message));
        let exits = run
            .unexpected_exits
            .iter()
            .map(|exit| format!("validator {} exited ({})", exit.validator, exit.status));
        let hosts =
            run.incomplete_hosts.iter().map(|host| format!("the record of host {host} is incomplete"));
        let blamed =
            run.combine.honest_blamed.iter().map(|index| format!("honest validator {index} was blamed"));
        let label = describe_run(&run.name, run.validators, run.mode);
        problems.extend(
            violations
                .chain(unverified)
                .chain(exits)
                .chain(hosts)
                .chain(blamed)
                .map(|problem| format!("{label}: {problem}")),
        );
    }
    for Failure { name, validators, mode, message, violations, .. } in failures {
        let label = describe_run(name, *validators, *mode);
        let violations =
            violations.iter().map(|entry| format!("{label}: {} is broken: {}", entry.promise, entry.message));
        problems.splice(0..0, [format!("{label}: the run failed: {message}")].into_iter().chain(violations));
    }
    html! {
        @if !problems.is_empty() {
            div id="problems" {
                strong { "Problems in the runs" }
                ul {
                    @for problem in problems.iter().take(MAX_LISTED_PROBLEMS) { li { (problem) } }
                    @if problems.len() > MAX_LISTED_PROBLEMS {
                        li {
                            (problems.len() - MAX_LISTED_PROBLEMS) " more are in the runs' summary.json "
                            "files."
                        }
                    }
                }
            }
        }
    }
}
