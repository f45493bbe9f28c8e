//! Finality against validator count.

use std::{collections::BTreeMap, slice};

use maud::{Markup, html};
use tiercert_types::{Level, development::CombineMode};

use super::components::{
    NEUTRAL_COLOR, TARGET_COLOR, describe_point, format_p99, get_mode_color, list_legend, render_charts,
    render_missing, render_table,
};
use crate::{
    Criteria,
    chart::{Chart, Origin, Series, Stroke},
    confidence::MIN_ROUND_COUNT,
    contention::{MAX_STEAL_FRACTION, describe_contention},
    format::{
        format_count, format_latency, format_percent, format_range, get_mode_name, replace_control_characters,
    },
    group::{Group, Point, describe_machines},
    verdict::REQUIRED_MODES,
};

/// The number of characters that fit on a caption line of the standalone curve.
const MAX_CAPTION_LENGTH: usize = 115;
const MAX_NETWORK_LINE_LENGTH: usize = 110;
const MAX_NETWORK_LINE_COUNT: usize = 4;
/// A chart has the target only if some p99 reaches this part of it.
const MIN_TARGET_FRACTION: f64 = 0.7;

pub fn get_level_title(level: Level) -> &'static str {
    match level {
        Level::Preliminary => "Preliminary certificate",
        Level::Full => "Full certificate (finality)",
        Level::Saved => "Saved on over a third of the disks",
    }
}

fn trace_p99(curve: &[Point], level: Level) -> Series {
    let latencies = curve.iter().map(|point| (point.validators as f64, point.latency_ms.get(level)));
    let list_sizes = |is_selected: fn(&Point) -> bool| {
        curve.iter().filter(|point| is_selected(point)).map(|point| point.validators as f64).collect()
    };
    let (label, color) = (format!("{} p99", get_mode_name(curve[0].mode)), get_mode_color(curve[0].mode));
    Series {
        ranges: latencies.clone().map(|(size, latency)| (size, latency.p99_range)).collect(),
        uncertain_xs: list_sizes(|point| point.has_few_rounds()),
        marked_xs: list_sizes(|point| point.is_contended()),
        ..Series::new(label, color, Stroke::Primary, latencies.map(|(size, latency)| (size, latency.p99)))
    }
}

fn trace_p50(curve: &[Point], level: Level) -> Series {
    let (label, color) = (format!("{} p50", get_mode_name(curve[0].mode)), get_mode_color(curve[0].mode));
    let latencies = curve.iter().map(|point| (point.validators as f64, point.latency_ms.get(level).p50));
    Series::new(label, color, Stroke::Secondary, latencies)
}

/// Returns the network floor and, at level full, the target, unless that would flatten the lines of `curves`.
fn trace_references(curves: &[&[Point]], level: Level, criteria: Criteria) -> Vec<Series> {
    let iter_points = || curves.iter().copied().flatten();
    let floors = BTreeMap::from_iter(iter_points().map(|point| (point.validators, point.runs[0].floor_ms)));
    let floors = floors.iter().map(|(&size, &floor_ms)| (size as f64, floor_ms));
    let mut series = vec![Series::new("network floor", NEUTRAL_COLOR, Stroke::Reference, floors.clone())];
    let is_near_target =
        |point: &Point| point.latency_ms.full.p99_range[1] >= MIN_TARGET_FRACTION * criteria.target_p99_ms;
    if level == Level::Full && iter_points().any(is_near_target) {
        let targets = floors.map(|(size, _)| (size, criteria.target_p99_ms));
        series.push(Series::new("target", TARGET_COLOR, Stroke::Reference, targets));
    }
    series
}

/// Returns the curves of the modes that a network would use, and those of the baselines.
fn partition_curves<'a>(group: &'a Group) -> (Vec<&'a [Point<'a>]>, Vec<&'a [Point<'a>]>) {
    group.iter_curves().partition(|curve| !curve[0].mode.is_baseline())
}

/// Returns one chart for each mode. The baselines have their own axes.
fn build_charts(group: &Group, level: Level, criteria: Criteria) -> Vec<Chart> {
    let build_alike = |curves: Vec<&[Point]>| {
        let mut charts = Vec::from_iter(curves.iter().map(|curve| {
            let mut series = vec![trace_p99(curve, level), trace_p50(curve, level)];
            series.extend(trace_references(&curves, level, criteria));
            Chart::new(
                format!("{} mode", get_mode_name(curve[0].mode)),
                "validators",
                "ms after the slot",
                series,
            )
        }));
        Chart::share_axes(&mut charts, Origin::LeastValue);
        charts
    };
    <[_; 2]>::from(partition_curves(group)).into_iter().flat_map(build_alike).collect()
}

/// Returns one chart of the p99 at level full. It has the baselines only if `group` has no other mode.
pub fn build_overview(group: &Group, criteria: Criteria) -> Chart {
    let (curves, baselines) = partition_curves(group);
    let curves = if curves.is_empty() { baselines } else { curves };
    let mut series = Vec::from_iter(curves.iter().map(|curve| trace_p99(curve, Level::Full)));
    series.extend(trace_references(&curves, Level::Full, criteria));
    let mut chart = Chart::new(get_level_title(Level::Full), "validators", "ms after the slot", series);
    Chart::share_axes(slice::from_mut(&mut chart), Origin::LeastValue);
    chart
}

/// Names the modes of a default sweep that `group` has at fewer than two sizes.
pub fn render_missing_modes(group: &Group) -> Markup {
    let modes = REQUIRED_MODES.into_iter().chain([CombineMode::Serial]);
    let missing = modes.filter(|&mode| group.points.iter().filter(|point| point.mode == mode).count() < 2);
    let names = Vec::from_iter(missing.map(get_mode_name));
    html! {
        @if !names.is_empty() { (render_missing(&format!("Setup 1 has no curve in {} mode.", names.join(" or ")))) }
    }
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
            describe_contention(&point.runs).unwrap_or("none".into()),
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
        "Contention",
    ];
    render_table(&columns, group.points.iter().map(describe_row))
}

pub fn render_finality(group: &Group, criteria: Criteria) -> Markup {
    let has_curve = group.list_sizes().len() > 1;
    html! {
        @if has_curve {
            p {
                "A block gets three certificates: the validators' votes (preliminary), one short signature of the "
                "whole set that any wallet can check (full), and proof that enough disks hold it (saved). Each is "
                "timed from the block's slot, its scheduled time, until the slowest region has verified it."
            }
            p.note {
                "Percentiles are taken over the rounds of all repeats, with timeouts ranked last. A vertical "
                "bar spans the p99 of the single repeats, and a cross is a p99 that falls on a timeout. The "
                "network floor is for the worst-placed proposer, so a p50 can lie below it. The axes of time need not "
                "start at 0, and show the target of " (format_latency(criteria.target_p99_ms)) " only if a p99 is "
                "near it."
                @if group.points.iter().any(|point| point.mode.is_baseline()) {
                    " Serial and naive_retry are the known slow ways to combine, for comparison only."
                }
            }
        }
        @if group.points.iter().any(Point::is_contended) {
            p.note {
                "‡ or a square: in at least one repeat, a host was saturated or lost over "
                (format_percent(MAX_STEAL_FRACTION)) " of its CPU time to the hypervisor."
            }
        }
        @if group.points.iter().any(Point::has_few_rounds) {
            p.note {
                "† or a hollow marker: this p99 rests on fewer than " (MIN_ROUND_COUNT) " rounds. It is one of "
                "the three slowest, and another run may give a very different one."
            }
        }
        @for level in [Level::Full, Level::Preliminary, Level::Saved] {
            details open[level == Level::Full] {
                summary { (get_level_title(level)) }
                @if has_curve { (render_charts(&build_charts(group, level, criteria))) }
                (render_level_table(group, level))
            }
        }
    }
}

/// Returns the curve of the full certificate as an SVG document. It has its own background, so it is legible on
/// any page.
pub fn render_curve(group: &Group, criteria: Criteria) -> String {
    let charts = [build_overview(group, criteria)];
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
    let marks = [
        Some(format!("The target is {}", format_latency(criteria.target_p99_ms))),
        group
            .points
            .iter()
            .any(Point::has_few_rounds)
            .then(|| format!("Hollow: under {MIN_ROUND_COUNT} rounds")),
        group.points.iter().any(Point::is_contended).then(|| {
            format!(
                "Square: a host was saturated, or had over {} steal time",
                format_percent(MAX_STEAL_FRACTION)
            )
        }),
    ];
    let captions = [
        Vec::from_iter(marks.into_iter().flatten()).join(". "),
        group.get_label(),
        format!("Measured with {}", group.describe_build()),
        describe_machines(group.get_first_run()),
        format!("Rounds that timed out: {}", Vec::from_iter(counts).join(", ")),
    ];
    let network = format!("Network: {}", group.describe_network());
    let mut network_lines = textwrap::wrap(&network, MAX_NETWORK_LINE_LENGTH);
    network_lines.truncate(MAX_NETWORK_LINE_COUNT);
    let offset = 16 * network_lines.len() + 6;
    let height = 472 + offset;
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
