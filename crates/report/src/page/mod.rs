//! The HTML pages. They have no script and load nothing, and `maud` escapes every interpolated text.

mod cost;
mod finality;
mod latency;
mod method;
mod quorum;
mod run;
mod verdict;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use tiercert_types::{Level, development::CombineMode};

use crate::{
    Failure, Verdict,
    bad_shares::find_comparisons,
    chart::{Chart, Series},
    format::{format_count, get_mode_name},
    group::{Group, Point, describe_machines},
    verdict::{Criteria, judge_group},
};
pub use finality::render_curve;
pub use run::render_run;

const NEUTRAL_COLOR: &str = "#7d8590";
const TARGET_COLOR: &str = "#1a9850";

/// A heading, its anchor and its content. A section without content is left out.
type Section = (&'static str, &'static str, Markup);

pub fn render_report(groups: &[Group], failures: &[Failure], verdict: &Verdict) -> String {
    let (group, criteria) = (&groups[0], verdict.criteria);
    let sizes = group.select_sizes(criteria.current_validators);
    let all_points = Vec::from_iter(groups.iter().flat_map(|group| &group.points));
    let header = html! {
        (verdict::render_verdict(group, verdict))
        (verdict::render_problems(&all_points, failures))
    };
    let sections = [
        ("Finality against validator count", "finality", finality::render_finality(group, criteria)),
        ("Latency over time", "time", latency::render_timelines(groups, &sizes)),
        ("Where the time goes", "stages", latency::render_stages(group, &sizes)),
        ("Transaction latency", "transactions", latency::render_transactions(group)),
        ("The cost of bad shares", "bad-shares", cost::render_bad_shares(&find_comparisons(groups))),
        ("What dropping timeouts would hide", "timeouts", latency::render_timeouts(groups)),
        ("What doubling costs", "cost", cost::render_usage(group, &sizes)),
        ("Losing a region", "quorum", quorum::render_quorum(group, &sizes)),
        ("Other setups", "setups", render_other_groups(&groups[1..], criteria)),
        ("Method", "method", html! { (method::render_method(group)) (method::render_queueing(groups)) }),
    ];
    render_document(&verdict.format_question(), header, &sections)
}

fn render_other_groups(groups: &[Group], criteria: Criteria) -> Markup {
    let mut curves = Vec::new();
    for group in groups.iter().filter(|group| group.list_sizes().len() > 1) {
        let mut chart = finality::build_chart(group, Level::Full, criteria);
        chart.title = format!("Full certificate, setup {}: {}", group.number, group.get_label());
        curves.push(chart);
    }
    html! {
        @if !groups.is_empty() {
            p {
                "These runs differ from setup 1 in hardware, network or scenario, so each has its own "
                "figures."
            }
        }
        (render_charts(&curves))
        @for group in groups {
            @let sizes = group.select_sizes(criteria.current_validators);
            details.setup {
                summary {
                    strong { "Setup " (group.number) ": " } (group.get_label())
                    small {
                        (describe_machines(group.get_first_run())) "; "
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
                h3 { "Losing a region" } (quorum::render_quorum(group, &sizes))
                h3 { "Method" } (method::render_method(group)) (method::render_waits(group))
            }
        }
    }
}

fn render_document(title: &str, header: Markup, sections: &[Section]) -> String {
    let sections = Vec::from_iter(sections.iter().filter(|(_, _, content)| !content.0.is_empty()));
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                link rel="icon" href="data:,";
                title { (title) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                header { p.kicker { "tiercert benchmark" } h1 { (title) } (header) }
                nav { @for (heading, anchor, _) in &sections { a href={ "#" (anchor) } { (heading) } } }
                main {
                    @for (heading, anchor, content) in &sections {
                        section id=(anchor) { h2 { (heading) } (content) }
                    }
                }
            }
        }
    };
    document.into_string() + "\n"
}

fn get_mode_color(mode: CombineMode) -> &'static str {
    match mode {
        CombineMode::Batch => "#2b7bd6",
        CombineMode::Individual => "#d97a00",
        CombineMode::Serial => "#d6405c",
        CombineMode::NaiveRetry => "#9467d6",
    }
}

/// Returns the cells that name a point in a table: its mode and its size.
fn describe_point(point: &Point) -> Vec<String> {
    vec![get_mode_name(point.mode).into(), format_count(point.validators)]
}

/// Renders a table whose first column holds the rows' names, or nothing if there is no row.
fn render_table(columns: &[impl AsRef<str>], rows: impl IntoIterator<Item = Vec<String>>) -> Markup {
    let rows = Vec::from_iter(rows);
    let is_alert = |cell: &str| cell.ends_with("timeout") || cell.starts_with("halts") || cell == "missed";
    html! {
        @if !rows.is_empty() {
            div.table tabindex="0" { table {
                thead { tr { @for column in columns { th scope="col" { (column.as_ref()) } } } }
                tbody { @for row in &rows { tr {
                    th scope="row" { (row[0]) }
                    @for cell in &row[1..] { td class=[is_alert(cell).then_some("alert")] { (cell) } }
                } } }
            } }
        }
    }
}

/// Returns the first series with each label.
fn list_legend(charts: &[Chart]) -> Vec<&Series> {
    let mut entries: Vec<&Series> = Vec::new();
    for series in charts.iter().flat_map(|chart| &chart.series).filter(|series| !series.label.is_empty()) {
        if entries.iter().all(|entry| entry.label != series.label) {
            entries.push(series);
        }
    }
    entries
}

/// Renders `charts` side by side, above one legend.
fn render_charts(charts: &[Chart]) -> Markup {
    html! {
        @if !charts.is_empty() {
            div.charts { @for chart in charts { figure {
                figcaption { (chart.title) }
                svg.plot viewBox="0 0 360 270" role="img" aria-label=(chart.title) {
                    (chart.render_plot(360.0, 270.0))
                }
            } } }
            ul.legend { @for series in list_legend(charts) {
                li { svg width="22" height="12" aria-hidden="true" { (series.render_key()) } (series.label) }
            } }
        }
    }
}

fn render_tile(label: &str, value: &str, detail: &str) -> Markup {
    html! { div.tile { span { (label) } strong { (value) } small { (detail) } } }
}
