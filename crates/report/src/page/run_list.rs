//! One row for each run, with the state of its hosts.

use maud::{Markup, html};
use tiercert_types::Level;

use super::{
    components::{describe_point, format_p99, format_transaction_p99, render_table},
    limits::render_limits,
    transitions::find_section_id,
};
use crate::{
    contention::{MAX_STEAL_FRACTION, find_cpu_utilization, find_steal_fraction, is_contended},
    format::{format_count, format_percent},
    group::{Group, Point},
    results::{Failure, Summary},
};

/// Counts the runs, and those with a contended host.
pub fn describe_runs(groups: &[Group], failures: &[Failure]) -> String {
    let iter_runs = || groups.iter().flat_map(Group::iter_runs);
    format!(
        "With results: {}. Failed: {}. Marked ‡, since a host was saturated or lost over {} of its CPU time to the \
         hypervisor: {}.",
        format_count(iter_runs().count()),
        format_count(failures.len()),
        format_percent(MAX_STEAL_FRACTION),
        format_count(iter_runs().filter(|run| is_contended(run)).count())
    )
}

fn describe_row(group: &Group, run: &Summary) -> Vec<String> {
    let (point, transactions) = (Point::new(vec![run]), &run.transactions);
    let cells = vec![
        format_count(point.round_count),
        format_count(run.rounds.timed_out),
        format_p99(&point, Level::Full),
        match transactions.scheduled {
            0 => "–".into(),
            _ => format_transaction_p99(&point),
        },
        format_percent(find_cpu_utilization(run)),
        find_steal_fraction(run).map_or("–".into(), format_percent),
    ];
    [vec![group.number.to_string()], describe_point(&point), cells].concat()
}

pub fn render_run_list(groups: &[Group], failures: &[Failure]) -> Markup {
    let rows = groups.iter().flat_map(|group| group.iter_runs().map(move |run| describe_row(group, run)));
    let columns = [
        "Setup",
        "Mode",
        "Validators",
        "Rounds",
        "Timeouts",
        "Full p99",
        "Payment p99",
        "Busiest host's CPU",
        "Worst steal time",
    ];
    html! {
        p {
            (describe_runs(groups, failures)) " The latencies of a marked run include waits for a core. It stays in "
            "every figure on this page, but a saturated run cannot decide the answer."
        }
        (render_table(&columns, rows))
        @for group in groups { @for run in group.iter_runs() {
            @if find_section_id(run) == "runs" && run.expectations.iter().any(|limit| !limit.is_met) {
                h3 { "The limits of a run of setup " (group.number) ": " (describe_point(&Point::new(vec![run])).join(", ")) }
                (render_limits(run))
            }
        } }
    }
}
