//! Finality against validator count.

use std::collections::BTreeMap;

use maud::{Markup, html};
use tiercert_types::Level;

use super::components::{
    NEUTRAL_COLOR, TARGET_COLOR, describe_point, format_p99, get_mode_color, list_legend, render_charts,
    render_table,
};
use crate::{
    Criteria,
    chart::{Chart, Series, Stroke},
    confidence::MIN_ROUND_COUNT,
    format::{format_count, format_latency, format_range, get_mode_name, replace_control_characters},
    group::{Group, Point, describe_machines},
};

/// The number of characters that fit on a caption line of the standalone curve.
const MAX_CAPTION_LENGTH: usize = 115;
const MAX_NETWORK_LINE_LENGTH: usize = 110;
const MAX_NETWORK_LINE_COUNT: usize = 4;

pub fn get_level_title(level: Level) -> &'static str {
    match level {
        Level::Preliminary => "Preliminary certificate",
        Level::Full => "Full certificate (finality)",
        Level::Saved => "Saved on over a third of the disks",
    }
}

pub fn build_chart(group: &Group, level: Level, criteria: Criteria) -> Chart {
    let mut series = Vec::new();
    for curve in group.iter_curves() {
        let (name, color) = (get_mode_name(curve[0].mode), get_mode_color(curve[0].mode));
        let latencies = curve.iter().map(|point| (point.validators as f64, point.latency_ms.get(level)));
        let p99s = latencies.clone().map(|(size, latency)| (size, latency.p99));
        let ranges = latencies.clone().map(|(size, latency)| (size, latency.p99_range)).collect();
        let uncertain_xs = curve
            .iter()
            .filter(|point| point.has_few_rounds())
            .map(|point| point.validators as f64)
            .collect();
        series.push(Series {
            ranges,
            uncertain_xs,
            ..Series::new(format!("{name} p99"), color, Stroke::Primary, p99s)
        });
        let p50s = latencies.map(|(size, latency)| (size, latency.p50));
        series.push(Series::new(format!("{name} p50"), color, Stroke::Secondary, p50s));
    }
    let floors = BTreeMap::from_iter(group.iter_runs().map(|run| (run.validators, run.floor_ms)));
    let floors = floors.iter().map(|(&size, &floor_ms)| (size as f64, floor_ms));
    series.push(Series::new("network floor", NEUTRAL_COLOR, Stroke::Reference, floors.clone()));
    if level == Level::Full {
        let targets = floors.map(|(size, _)| (size, criteria.target_p99_ms));
        series.push(Series::new("target", TARGET_COLOR, Stroke::Reference, targets));
    }
    Chart::new(get_level_title(level), "validators", "ms after the slot", series)
}

fn render_level_table(group: &Group, level: Level) -> Markup {
    let describe_row = |point: &Point| {
        let latency = point.latency_ms.get(level);
        let cells = [
            format_latency(latency.p50),
            format_p99(point, level),
            format_range(latency.p99_range, format_latency),
            format_latency(latency.max),
            format_count(latency.timeout_count),
            format_count(point.round_count),
            point.runs.len().to_string(),
            if point.is_saturated() { "yes" } else { "no" }.into(),
        ];
        [describe_point(point), cells.into()].concat()
    };
    let columns = [
        "Mode",
        "Validators",
        "p50",
        "p99",
        "p99 of each repeat",
        "Slowest",
        "Timeouts",
        "Rounds",
        "Repeats",
        "Saturated",
    ];
    render_table(&columns, group.points.iter().map(describe_row))
}

pub fn render_finality(group: &Group, criteria: Criteria) -> Markup {
    let mut charts = Level::ALL.map(|level| build_chart(group, level, criteria));
    Chart::share_y_axis(&mut charts);
    html! {
        @if group.list_sizes().len() > 1 {
            p {
                "A block gets three certificates: the validators' votes (preliminary), one short signature of the "
                "whole set that any wallet can check (full), and proof that enough disks hold it (saved). Each is "
                "timed from the block's slot, its scheduled time, until the slowest region has verified it."
            }
            p.note {
                "Percentiles are taken over the rounds of all repeats, with timeouts ranked last. A vertical "
                "bar spans the p99 of the single repeats, and a cross is a p99 that falls on a timeout. The "
                "network floor is for the worst-placed proposer, so a p50 can lie below it."
                @if group.points.iter().any(|point| point.mode.is_baseline()) {
                    " Serial and naive_retry are the known slow ways to combine, for comparison only."
                }
            }
            (render_charts(&charts))
        }
        @if group.points.iter().any(Point::has_few_rounds) {
            p.note {
                "† or a hollow marker: this p99 rests on fewer than " (MIN_ROUND_COUNT) " rounds. It is one of "
                "the three slowest, and another run may give a very different one."
            }
        }
        @for level in [Level::Full, Level::Preliminary, Level::Saved] {
            details open[level == Level::Full] {
                summary { (get_level_title(level)) } (render_level_table(group, level))
            }
        }
    }
}

/// Returns the curve of the full certificate as an SVG document. It has its own background, so it is legible on
/// any page.
pub fn render_curve(group: &Group, criteria: Criteria) -> String {
    let charts = [build_chart(group, Level::Full, criteria)];
    let counts = group.iter_curves().map(|curve| {
        let timeout_count: usize = curve.iter().map(|point| point.latency_ms.full.timeout_count).sum();
        let round_count: usize = curve.iter().map(|point| point.round_count).sum();
        format!(
            "{} {} of {}",
            get_mode_name(curve[0].mode),
            format_count(timeout_count),
            format_count(round_count)
        )
    });
    let has_saturation = group.points.iter().any(Point::is_saturated);
    let captions = [
        group.get_label()
            + &match group.points.iter().any(Point::has_few_rounds) {
                true => format!(". Hollow markers: fewer than {MIN_ROUND_COUNT} rounds"),
                false => String::new(),
            },
        format!("Measured with {}", group.describe_build()),
        describe_machines(group.get_first_run())
            + if has_saturation { " (saturated in some runs)" } else { "" },
        format!("Rounds that timed out: {}", Vec::from_iter(counts).join(", ")),
    ];
    let network = format!("Network: {}", group.describe_network());
    let mut network_lines = textwrap::wrap(&network, MAX_NETWORK_LINE_LENGTH);
    network_lines.truncate(MAX_NETWORK_LINE_COUNT);
    let offset = 16 * network_lines.len() + 6;
    let height = 456 + offset;
    let title = "Time to a verified full certificate, slowest region";
    let document = html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox={ "0 0 800 " (height) } width="800" height=(height) role="img"
            font-family="system-ui, Helvetica, Arial, sans-serif" font-size="12" color="#424a53"
            fill="#424a53" {
            title { (title) }
            rect x="0.5" y="0.5" width="799" height=(height - 1) rx="8" fill="#fff" stroke="#d0d7de" {}
            text x="22" y="32" font-size="17" font-weight="600" fill="#1f2328" { (title) }
            @for (index, line) in network_lines.iter().enumerate() {
                text x="22" y=(54 + 16 * index) fill="#1f2328" { (line) }
            }
            g transform={ "translate(20 " (48 + offset) ")" } { (charts[0].render_plot(630.0, 325.0)) }
            @for (index, series) in list_legend(&charts).into_iter().enumerate() {
                g transform={ "translate(660 " (72 + offset + 22 * index) ")" } {
                    (series.render_key()) text x="28" y="10" { (series.label) }
                }
            }
            @for (index, caption) in captions.iter().enumerate() {
                text x="22" y=(394 + offset + 16 * index) font-size="11.5" {
                    (String::from_iter(replace_control_characters(caption).chars().take(MAX_CAPTION_LENGTH)))
                }
            }
        }
    };
    document.into_string() + "\n"
}
