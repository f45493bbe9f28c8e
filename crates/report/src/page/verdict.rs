//! The top of a page: the answer, and whatever went wrong.

use maud::{Markup, html};

use super::{components::render_tile, quorum::find_fatal_region};
use crate::{
    Failure, Verdict,
    format::{format_count, format_latency, format_number, format_range, get_mode_name},
    group::{Group, Point, describe_machines},
    verdict::REQUIRED_MODES,
};

const MAX_LISTED_PROBLEMS: usize = 20;

pub fn render_verdict(group: &Group, verdict: &Verdict) -> Markup {
    let sizes = group.select_sizes(verdict.criteria.current_validators);
    let doubled_size = verdict.criteria.get_doubled_size();
    let size = if group.list_sizes().contains(&doubled_size) { doubled_size } else { sizes[sizes.len() - 1] };
    let points = Vec::from_iter(REQUIRED_MODES.iter().filter_map(|&mode| group.find_point(mode, size)));
    let describe_change = |point: &Point| match group.find_point(point.mode, size / 2) {
        Some(half) => {
            format!("{} with {}", format_latency(half.latency_ms.full.p99), format_count(half.validators))
        }
        None => format!("p50 {}", format_latency(point.latency_ms.full.p50)),
    };
    let timeout_count: usize = points.iter().map(|point| point.latency_ms.full.timeout_count).sum();
    let round_count = format_count(points.iter().map(|point| point.round_count).sum::<usize>());
    let share_costs = group.iter_runs().map(|run| run.serial_share_cost_ms);
    html! {
        div id="verdict" class=(verdict.answer.as_str()) {
            div {
                p.answer { (verdict.answer.as_str()) }
                @if let Some(qualifier) = verdict.answer.get_qualifier() { p.qualifier { (qualifier) } }
            }
            ul {
                li { strong { "Network: " (verdict.network) } }
                @for reason in &verdict.reasons { li { (reason) } }
            }
        }
        @if let Some(first) = points.first() {
            div.tiles {
                @for point in &points {
                    @let mode = get_mode_name(point.mode);
                    @let label = format!("p99 at {}, {mode}", format_count(size));
                    (render_tile(&label, &format_latency(point.latency_ms.full.p99), &describe_change(point)))
                }
                (render_tile("Timeouts", &format_count(timeout_count), &format!("in {round_count} rounds")))
                (render_tile("Network floor", &format_latency(first.runs[0].floor_ms), "set by distance alone"))
            }
        }
        p.note {
            "The p99 is the time within which 99 of 100 scheduled blocks were verified by a client in every "
            "region. In batch mode, signature shares are checked together. In individual mode each pays the "
            "whole check, measured at " (format_range(share_costs, format_number)) " ms. A yes needs both "
            "modes to meet the target."
        }
        p.note {
            "The answer rests on the best-qualified runs, " strong { "setup 1: " (verdict.setup) }
            " (" (describe_machines(group.get_first_run())) ")."
            @if let Some(region) =
            group.iter_runs().max_by_key(|run| run.validators).and_then(find_fatal_region) {
                " Whatever the answer, " a href="#quorum" { "losing region “" (region) "” halts finality" }
                "."
            }
        }
    }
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
            violations.chain(exits).chain(hosts).chain(blamed).map(|problem| format!("{label}: {problem}")),
        );
    }
    for Failure { name, validators, mode, message } in failures {
        problems.insert(0, format!("{}: the run failed: {message}", describe_run(name, *validators, *mode)));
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
