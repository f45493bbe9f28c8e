//! The colors, tables, charts and document frame that all sections share.

use maud::{DOCTYPE, Markup, PreEscaped, html};
use tiercert_types::{Level, development::CombineMode};

use crate::{
    chart::{Chart, Series},
    confidence::MIN_ROUND_COUNT,
    contention::describe_contention,
    format::{format_count, format_latency, format_number, get_mode_name},
    group::{Point, convert_latency},
    results::{Percentiles, Summary},
};

pub(super) const NEUTRAL_COLOR: &str = "#7d8590";
pub(super) const TARGET_COLOR: &str = "#1a9850";
pub(super) const NORMAL_COLOR: &str = "#2b7bd6";
pub(super) const FAILURE_COLOR: &str = "#d6405c";

/// A heading, its anchor and its content. A section without content is left out.
pub(super) type Section = (&'static str, &'static str, Markup);

pub(super) fn render_document(title: &str, header: Markup, sections: &[Section]) -> String {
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

pub(super) fn get_mode_color(mode: CombineMode) -> &'static str {
    match mode {
        CombineMode::Batch => NORMAL_COLOR,
        CombineMode::Individual => "#d97a00",
        CombineMode::Serial => FAILURE_COLOR,
        CombineMode::NaiveRetry => "#9467d6",
    }
}

/// Returns the cells that name a point in a table: its mode and its size.
pub(super) fn describe_point(point: &Point) -> Vec<String> {
    vec![get_mode_name(point.mode).into(), format_count(point.validators)]
}

/// Marks a p99 from contended hosts with a double dagger, and one that rests on few rounds with a dagger.
pub(super) fn format_p99(point: &Point, level: Level) -> String {
    format_latency(point.latency_ms.get(level).p99)
        + &format_marks(point.is_contended(), point.has_few_rounds())
}

/// A transaction's p99 follows from the slowest rounds, so it has their marks.
pub(super) fn format_transaction_p99(point: &Point) -> String {
    format_latency(point.find_transaction_ms(|times| times.p99))
        + &format_marks(point.is_contended(), point.has_few_rounds())
}

pub(super) fn format_marks(is_contended: bool, has_few_rounds: bool) -> String {
    String::from_iter(
        [(is_contended, " ‡"), (has_few_rounds, " †")].map(|(is_set, mark)| if is_set { mark } else { "" }),
    )
}

/// Renders nothing unless `has_few_rounds`.
pub(super) fn render_sample_note(has_few_rounds: bool) -> Markup {
    html! {
        @if has_few_rounds {
            p.note { "† This p99 rests on fewer than " (MIN_ROUND_COUNT) " rounds, and another run may give a very different one." }
        }
    }
}

/// Explains the marks of the figures of `points`.
pub(super) fn render_marks(points: &[&Point]) -> Markup {
    let runs = Vec::from_iter(points.iter().flat_map(|point| point.runs.iter().copied()));
    html! { (render_contention(&runs)) (render_sample_note(points.iter().any(|point| point.has_few_rounds()))) }
}

pub(super) fn format_percentiles(latency: Percentiles) -> [String; 3] {
    [latency.p50, latency.p99, latency.max].map(|latency_ms| format_latency(convert_latency(latency_ms)))
}

pub(super) fn format_time(time_s: Option<f64>, placeholder: &str) -> String {
    time_s.map_or(placeholder.into(), |time_s| format_number(time_s) + " s")
}

/// Says that a section lacks runs, and which would fill it.
pub(super) fn render_missing(text: &str) -> Markup {
    html! { p.missing { strong { "Not measured. " } (text) } }
}

/// Renders nothing unless a host was contended in one of `runs`.
pub(super) fn render_contention(runs: &[&Summary]) -> Markup {
    html! {
        @if let Some(text) = describe_contention(runs) {
            p.note { "‡ A host was contended here (" (text) "), so these times include waits for its cores." }
        }
    }
}

/// Renders a table whose first column holds the rows' names, or nothing if there is no row. On a narrow screen,
/// the cells of each row wrap, with `data-label` as their headings.
pub(super) fn render_table(
    columns: &[impl AsRef<str>],
    rows: impl IntoIterator<Item = Vec<String>>,
) -> Markup {
    let rows = Vec::from_iter(rows);
    let is_alert = |cell: &str| cell.starts_with("timeout") || cell.starts_with("halts") || cell == "missed";
    html! {
        @if !rows.is_empty() {
            div.table tabindex="0" { table {
                thead { tr { @for column in columns { th scope="col" { (column.as_ref()) } } } }
                tbody { @for row in &rows { tr {
                    th scope="row" data-label=(columns[0].as_ref()) { (row[0]) }
                    @for (cell, column) in row.iter().zip(columns).skip(1) {
                        td class=[is_alert(cell).then_some("alert")] data-label=(column.as_ref()) { (cell) }
                    }
                } } }
            } }
        }
    }
}

/// Returns the first series with each label.
pub(super) fn list_legend(charts: &[Chart]) -> Vec<&Series> {
    let mut entries: Vec<&Series> = Vec::new();
    for series in charts.iter().flat_map(|chart| &chart.series).filter(|series| !series.label.is_empty()) {
        if entries.iter().all(|entry| entry.label != series.label) {
            entries.push(series);
        }
    }
    entries
}

/// Renders `charts` side by side, above one legend.
pub(super) fn render_charts(charts: &[Chart]) -> Markup {
    html! {
        @if !charts.is_empty() {
            div.charts { @for chart in charts { figure {
                figcaption { (chart.title) }
                svg.plot viewBox="0 0 360 270" role="img" aria-label=(chart.title) {
                    (chart.render_plot(360.0, 270.0))
                }
            } } }
            (render_legend(charts))
        }
    }
}

/// Renders `chart` across the page. Text scales with its `svg` element, so a narrow screen has its own.
pub(super) fn render_wide_chart(chart: Chart) -> Markup {
    html! {
        figure.wide {
            figcaption { (chart.title) }
            @for (class, width) in [("plot for-wide", 900.0), ("plot for-narrow", 360.0)] {
                svg class=(class) viewBox={ "0 0 " (width) " 270" } role="img" aria-label=(chart.title) {
                    (chart.render_plot(width, 270.0))
                }
            }
        }
        (render_legend(&[chart]))
    }
}

fn render_legend(charts: &[Chart]) -> Markup {
    html! {
        ul.legend { @for series in list_legend(charts) {
            li { svg width="22" height="12" aria-hidden="true" { (series.render_key()) } (series.label) }
        } }
    }
}

pub(super) fn render_tile(label: &str, value: &str, detail: &str) -> Markup {
    html! { div.tile { span { (label) } strong { (value) } small { (detail) } } }
}
