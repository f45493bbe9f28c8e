//! The HTML pages. They have no script and load nothing, and `maud` escapes every interpolated text.

mod components;
mod cost;
mod failures;
mod finality;
mod latency;
mod limits;
mod loads;
mod method;
mod quorum;
mod run;
mod run_list;
mod transitions;
mod verdict;

use maud::{Markup, html};

use self::components::{render_charts, render_document};
use crate::{
    bad_shares::find_comparisons,
    format::format_count,
    group::{Group, describe_machines},
    results::Failure,
    verdict::{Criteria, Verdict, judge_group},
};
pub use finality::render_curve;
pub use run::render_run;

pub fn render_report(groups: &[Group], failures: &[Failure], verdict: &Verdict) -> String {
    let (group, criteria) = (&groups[0], verdict.criteria);
    let sizes = group.select_sizes(criteria.current_validators);
    let all_points = Vec::from_iter(groups.iter().flat_map(|group| &group.points));
    let header = html! {
        (verdict::render_verdict(groups, failures, verdict))
        (verdict::render_problems(&all_points, failures))
    };
    let sections = [
        (
            "Finality against validator count",
            "finality",
            html! { (finality::render_missing_modes(group)) (finality::render_finality(group, criteria)) },
        ),
        ("The doubling itself", "changes", transitions::render_all_changes(groups)),
        (
            "Payment latency",
            "transactions",
            html! { (latency::render_transactions(group)) (loads::render_loads(groups, criteria)) },
        ),
        ("What doubling costs", "cost", cost::render_usage(group, &sizes)),
        ("The peak load", "peak", transitions::render_all_peaks(groups)),
        ("The loss of a region", "region-loss", transitions::render_all_region_losses(groups)),
        ("Which regions can be lost", "quorum", quorum::render_quorum(group, &sizes)),
        ("Failure and cure: the combiner's backlog", "backlog", failures::render_backlog(groups)),
        (
            "Failure and cure: bad shares",
            "bad-shares",
            failures::render_bad_shares(&find_comparisons(groups)),
        ),
        ("Failure and cure: dropped timeouts", "timeouts", failures::render_dropped_timeouts(groups)),
        ("Latency over time", "time", latency::render_timelines(group, &sizes)),
        ("Where the time goes", "stages", latency::render_stages(group, &sizes)),
        ("Other setups", "setups", render_other_groups(&groups[1..], criteria)),
        ("Every run", "runs", run_list::render_run_list(groups, failures)),
        ("Method", "method", html! { (method::render_method(group)) (method::render_queueing(groups)) }),
    ];
    render_document(&verdict.format_question(), header, &sections)
}

fn render_other_groups(groups: &[Group], criteria: Criteria) -> Markup {
    let mut curves = Vec::new();
    for group in groups.iter().filter(|group| group.list_sizes().len() > 1) {
        let mut chart = finality::build_overview(group, criteria);
        chart.title = format!("Full certificate, setup {}: {}", group.number, group.get_label());
        curves.push(chart);
    }
    html! {
        @if !groups.is_empty() {
            p {
                "These runs differ from setup 1 in build, hardware, network or scenario, so each has its "
                "own figures."
            }
        }
        (render_charts(&curves))
        @for group in groups {
            @let sizes = group.select_sizes(criteria.current_validators);
            details.setup {
                summary {
                    strong { "Setup " (group.number) ": " } (group.get_label())
                    small {
                        (describe_machines(group.get_first_run())) "; a block every "
                        (format_count(group.get_first_run().layout.block_interval_ms)) " ms; "
                        (method::describe_faults(group.get_first_run()))
                    }
                }
                @if group.list_sizes().contains(&criteria.get_doubled_size()) {
                    @let (answer, reasons) = judge_group(group, criteria);
                    p {
                        "By itself, this setup would answer " strong { (answer.as_str()) } ". "
                        (reasons.join(" "))
                    }
                }
                (finality::render_finality(group, criteria))
                (render_charts(&latency::list_timelines(group, &sizes)))
                (latency::render_stages(group, &sizes))
                (latency::render_transactions(group))
                h3 { "Resources" } (cost::render_usage(group, &sizes))
                h3 { "Which regions can be lost" } (quorum::render_quorum(group, &sizes))
                h3 { "Method" } (method::render_method(group)) (method::render_waits(group))
            }
        }
    }
}
