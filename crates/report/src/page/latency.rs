//! Latency over time, by stage and for transactions, and the effect of timeouts on the p99.

use maud::{Markup, html};

use super::components::{
    NEUTRAL_COLOR, describe_point, format_marks, format_transaction_p99, get_mode_color, render_charts,
    render_marks, render_table, render_wide_chart,
};
use crate::{
    chart::{Chart, Origin, Series, Stroke},
    contention::is_contended,
    format::{format_count, format_latency, get_mode_name},
    group::{Group, Point, compute_median, convert_latency},
    results::{Percentiles, Round, Stage, Summary},
};

/// A timeline with more rounds shows the slowest of each sequence of rounds, which bounds the size of the page.
const MAX_TIMELINE_POINTS: usize = 2400;
/// The name in `summary.json`, the label and the color of each stage.
const STAGES: [(&str, &str, &str); 8] = [
    ("received", "Proposal arrives", "#9dc3ec"),
    ("prepare_sent", "Prepare vote synced", "#b9bfc7"),
    ("prepared", "Prepare quorum", "#5b9be0"),
    ("commit_sent", "Commit vote synced", "#8f97a1"),
    ("preliminary", "Preliminary certificate", "#2563b0"),
    ("full", "Shares combined", "#d97a00"),
    ("store_sent", "Block synced", "#636c76"),
    ("saved", "Store quorum", "#4daf7c"),
];

/// Returns the time and the latency of each of `rounds`, which are part of `run`. In a long run, a point is the
/// slowest of [`count_rounds_per_point`] consecutive ones.
pub fn trace_rounds(
    run: &Summary,
    rounds: &[Round],
    get_latency_ms: impl Fn(&Round) -> Option<f64>,
) -> Vec<(f64, f64)> {
    let trace_chunk = |rounds: &[Round]| {
        let latencies = rounds.iter().map(|round| convert_latency(get_latency_ms(round)));
        (rounds[0].time_s, latencies.fold(f64::NEG_INFINITY, f64::max))
    };
    rounds.chunks(count_rounds_per_point(run)).map(trace_chunk).collect()
}

fn count_rounds_per_point(run: &Summary) -> usize {
    run.round_rows.len().div_ceil(MAX_TIMELINE_POINTS).max(1)
}

/// Returns the time to the full certificate, also if that came after the deadline.
pub fn get_full_ms(round: &Round) -> Option<f64> {
    round.latency_ms.full.or(round.late_full_ms)
}

/// Charts `series`, which trace `runs`. It adds the deadline if a round passed it.
pub fn build_timeline(mut title: String, mut series: Vec<Series>, runs: &[&Summary]) -> Chart {
    let deadline_ms = runs[0].layout.deadline_ms as f64;
    if series.iter().flat_map(Series::iter_values).any(|latency_ms| latency_ms > deadline_ms) {
        let end_s = series.iter().flat_map(|series| &series.points).map(|point| point.0).fold(0.0, f64::max);
        series.push(Series::new(
            "deadline",
            NEUTRAL_COLOR,
            Stroke::Reference,
            [(0.0, deadline_ms), (end_s, deadline_ms)],
        ));
    }
    if let Some(round_count @ 2..) = runs.iter().map(|run| count_rounds_per_point(run)).max() {
        title += &format!(" (a point is the slowest of up to {round_count} rounds)");
    }
    Chart::new(title, "seconds after the warm-up", "ms after the slot", series)
}

/// Charts the slowest repeat of each mode at each of `sizes`. A baseline would flatten the lines of the other modes,
/// so it appears only without them.
pub fn list_timelines(group: &Group, sizes: &[usize]) -> Vec<Chart> {
    let build_chart = |&size: &usize| {
        let mut points = Vec::from_iter(group.points.iter().filter(|point| point.validators == size));
        if points.iter().any(|point| !point.mode.is_baseline()) {
            points.retain(|point| !point.mode.is_baseline());
        }
        let runs = Vec::from_iter(points.iter().map(|point| point.find_slowest_run()));
        let series = runs.iter().map(|run| {
            let rounds = trace_rounds(run, &run.round_rows, get_full_ms);
            Series::new(get_mode_name(run.mode), get_mode_color(run.mode), Stroke::Primary, rounds)
        });
        let mark = format_marks(runs.iter().any(|run| is_contended(run)), false);
        let title = format!("{} validators, setup {}{mark}", format_count(size), group.number);
        build_timeline(title, series.collect(), &runs)
    };
    let mut charts = Vec::from_iter(sizes.iter().map(build_chart));
    Chart::share_axes(&mut charts, Origin::Zero);
    charts
}

pub fn render_timelines(group: &Group, sizes: &[usize]) -> Markup {
    html! {
        p {
            "The time to finality for each round, in the repeat with the highest p99. A flat line keeps up with "
            "the blocks, and a rising one falls further behind with each. A round above the deadline counts as "
            "a timeout, and a cross is a round that was still not final when the run ended."
        }
        @for chart in list_timelines(group, sizes) { (render_wide_chart(chart)) }
    }
}

/// Whether the run's traces describe what its clients saw. They do not if the traced validators had the median
/// block saved only after the clients had verified the slowest one.
fn has_consistent_stages(run: &Summary) -> bool {
    let saved = run.stages.iter().find(|stage| stage.name == "saved");
    let saved_ms = saved.and_then(|stage| stage.since_slot_ms.p50);
    saved_ms.zip(run.latency_ms.saved.max).is_none_or(|(stage_ms, slowest_ms)| stage_ms <= slowest_ms)
}

/// Returns the median over the repeats of the time at which a stage ended, if any block reached it.
fn find_stage_end_ms(point: &Point, name: &str, select: fn(&Percentiles) -> Option<f64>) -> Option<f64> {
    let runs = point.runs.iter().filter(|run| has_consistent_stages(run));
    let stages = runs.flat_map(|run| &run.stages).filter(|stage| stage.name == name);
    let median_ms = compute_median(stages.filter_map(|stage: &Stage| select(&stage.since_slot_ms)));
    median_ms.is_finite().then_some(median_ms)
}

pub fn render_stages(group: &Group, sizes: &[usize]) -> Markup {
    let has_only_baselines = group.points.iter().all(|point| point.mode.is_baseline());
    let is_shown = |point: &&Point| {
        sizes.contains(&point.validators)
            && point.runs.iter().any(|run| has_consistent_stages(run))
            && (has_only_baselines || !point.mode.is_baseline())
    };
    let points = Vec::from_iter(group.points.iter().filter(is_shown));
    let list_ends = |point: &Point| {
        // A validator that catches up reaches a stage after the others have saved the block. The bar ends at its label.
        let saved_ms = find_stage_end_ms(point, "saved", |times| times.p50).unwrap_or(f64::INFINITY);
        let mut end_ms: f64 = 0.0;
        STAGES.map(|(name, ..)| {
            let start_ms = end_ms;
            end_ms = find_stage_end_ms(point, name, |times| times.p50)
                .filter(|&ms| ms <= saved_ms)
                .map_or(end_ms, |ms| ms.max(end_ms));
            (end_ms - start_ms, end_ms)
        })
    };
    let longest_ms =
        points.iter().flat_map(|point| list_ends(point)).map(|(_, end_ms)| end_ms).fold(0.0, f64::max);
    let labels = Vec::from_iter(points.iter().map(|point| describe_point(point).join(", ")));
    let rows = STAGES.map(|(name, label, _)| {
        let cells = points.iter().map(|point| {
            let selectors: [fn(&Percentiles) -> _; 2] = [|times| times.p50, |times| times.p99];
            selectors
                .map(|select| find_stage_end_ms(point, name, select).map_or("–".into(), format_latency))
                .join(" / ")
                + &format_marks(point.is_contended(), point.has_few_rounds())
        });
        std::iter::once(label.into()).chain(cells).collect()
    });
    html! {
        @if longest_ms > 0.0 {
            p {
                "Each bar follows the median block from its slot until it is saved, on the slowest of the "
                "observed validators. Only blocks that reached a stage count here, and the client's own "
                "verification comes on top."
            }
            div.bars { @for (point, label) in points.iter().zip(&labels) {
                @let ends = list_ends(point);
                span { (label) }
                div.bar { @for ((duration_ms, _), (_, stage, color)) in ends.into_iter().zip(STAGES) {
                    i style=(format!("width:{:.2}%;background:{color}", 100.0 * duration_ms / longest_ms))
                        title={ (stage) ": " (format_latency(duration_ms)) } {}
                } }
                @let saved_ms = find_stage_end_ms(point, "saved", |times| times.p50);
                span { (saved_ms.map_or("not saved".into(), format_latency)) }
            } }
            ul.legend {
                @for (_, label, color) in STAGES { li { i style={ "background:" (color) } {} (label) } }
            }
            (render_table(&[vec!["Time since the slot, p50 / p99".to_owned()], labels].concat(), rows))
            (render_marks(&points))
        }
    }
}

pub fn render_transactions(group: &Group) -> Markup {
    let describe_row = |point: &Point| {
        let counts = [
            point.compute_sum(|run| run.transactions.scheduled),
            point.compute_sum(|run| run.transactions.completed),
            point.compute_sum(|run| run.transactions.refused),
            point.compute_sum(|run| run.transactions.timed_out),
        ];
        let latencies =
            [format_latency(point.find_transaction_ms(|times| times.p50)), format_transaction_p99(point)];
        [describe_point(point), latencies.into(), counts.map(format_count).into()].concat()
    };
    let build_chart = |title: &str, select| {
        let series = group.iter_curves().map(|curve| {
            let points =
                curve.iter().map(|point| (point.validators as f64, point.find_transaction_ms(select)));
            Series::new(get_mode_name(curve[0].mode), get_mode_color(curve[0].mode), Stroke::Primary, points)
        });
        Chart::new(title, "validators", "ms after submission", series.collect())
    };
    let mut charts = [build_chart("p50", |times| times.p50), build_chart("p99", |times| times.p99)];
    Chart::share_axes(&mut charts, Origin::Zero);
    let columns = ["Mode", "Validators", "p50", "p99", "Scheduled", "Completed", "Refused", "Timed out"];
    let table = render_table(&columns, group.points.iter().map(describe_row));
    html! {
        @if group.iter_runs().all(|run| run.transactions.scheduled > 0) {
            p {
                "From a transaction's scheduled submission until its sender has verified the proof at level "
                "full. It includes the wait for the next slot. Refusals and timeouts rank last, and the "
                "slowest repeat is shown."
            }
            @if group.list_sizes().len() > 1 {
                (render_charts(&charts)) details { summary { "Latencies and counts" } (table) }
            } @else {
                (table)
            }
            (render_marks(&Vec::from_iter(&group.points)))
        }
    }
}
