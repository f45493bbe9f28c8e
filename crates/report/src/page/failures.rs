//! Three known failures of such a system, each beside its cure from the same setup.

use maud::{Markup, html};
use tiercert_types::development::CombineMode;

use super::{
    components::{
        FAILURE_COLOR, NORMAL_COLOR, describe_point, get_mode_color, render_charts, render_contention,
        render_missing, render_table, render_wide_chart,
    },
    latency::{build_timeline, get_full_ms, trace_rounds},
};
use crate::{
    bad_shares::{Comparison, Sample, Source},
    chart::{Chart, Origin, Series, Stroke},
    format::{
        format_count, format_latency, format_machine_count, format_number, format_percent, format_ratio,
        get_mode_name,
    },
    group::{Group, Point, count_hosts},
};

fn get_series_label(mode: CombineMode, failing_mode: CombineMode) -> String {
    let role = match mode {
        _ if mode == failing_mode => "failure",
        _ if mode.is_baseline() => "for comparison",
        _ => "cure",
    };
    format!("{role}: {}", get_mode_name(mode))
}

fn format_timeouts(point: &Point) -> String {
    format!("{} of {}", format_count(point.latency_ms.full.timeout_count), format_count(point.round_count))
}

/// Returns the longest time that a round took to become full, in time or not.
fn find_slowest_ms(point: &Point) -> Option<f64> {
    let rounds = point.runs.iter().flat_map(|run| &run.round_rows);
    rounds.filter_map(get_full_ms).reduce(f64::max)
}

fn count_unfinished_rounds(point: &Point) -> usize {
    point.runs.iter().flat_map(|run| &run.round_rows).filter(|round| get_full_ms(round).is_none()).count()
}

/// Shows the `serial` runs with the longest lag for which the same setup has a cure.
pub fn render_backlog(groups: &[Group]) -> Markup {
    let candidates = groups.iter().flat_map(|group| {
        group.points.iter().filter(|point| point.mode == CombineMode::Serial).filter_map(move |failure| {
            let is_cure =
                |point: &&Point| point.validators == failure.validators && !point.mode.is_baseline();
            let lag_ms = find_slowest_ms(failure).unwrap_or(failure.runs[0].layout.deadline_ms as f64);
            Some((lag_ms, group, failure, group.points.iter().find(is_cure)?))
        })
    });
    let Some((_, group, failure, cure)) = candidates.max_by(|left, right| left.0.total_cmp(&right.0)) else {
        return render_missing(
            "No setup has a run in serial mode and one in batch or individual mode, at one size.",
        );
    };
    let runs = [failure, cure].map(Point::find_slowest_run);
    let series = runs.map(|run| {
        let rounds = trace_rounds(run, &run.round_rows, get_full_ms);
        Series::new(
            get_series_label(run.mode, failure.mode),
            get_mode_color(run.mode),
            Stroke::Primary,
            rounds,
        )
    });
    let title = format!("{} validators, setup {}", format_count(failure.validators), group.number);
    let format_slowest = |point: &Point| {
        let bound = if count_unfinished_rounds(point) > 0 { "at least " } else { "" };
        find_slowest_ms(point).map_or("no block".into(), |ms| format!("{bound}{}", format_latency(ms)))
    };
    let (unfinished_count, slowest_ms) = (count_unfinished_rounds(failure), find_slowest_ms(failure));
    let rows = [failure, cure].map(|point| {
        let backlog = format_number(point.find_maximum(|run| run.combine.max_backlog as f64));
        vec![
            get_series_label(point.mode, failure.mode),
            format_slowest(point),
            backlog,
            format_timeouts(point),
        ]
    });
    html! {
        p.conclusion {
            "With " (format_count(failure.validators)) " validators, one combiner made blocks wait "
            @if slowest_ms.is_none() { "until the run ended" } @else { @if unfinished_count == 0 { "up to " } (format_slowest(failure)) }
            " for finality, against " (format_slowest(cure)) " with the work spread out."
            @if unfinished_count > 0 {
                " That is a lower bound: " (format_count(unfinished_count)) " of " (format_count(failure.round_count))
                " rounds were not final when the run ended."
            }
        }
        p {
            "In serial mode one validator checks and merges every signature share. Once that takes longer than "
            "the time between blocks, each block waits for all earlier ones. The cure divides the shares among "
            "many validators, and holds back new blocks if they ever lag."
        }
        (render_wide_chart(build_timeline(title, series.into(), &runs)))
        (render_table(&["Mode", "Longest wait seen", "Most blocks waiting", "Timeouts"], rows))
        (render_contention(&[&failure.runs[..], &cure.runs].concat()))
    }
}

fn get_cost_ms(sample: &Sample) -> f64 {
    sample.point.compute_mean(|run| run.combine.cpu_ms_per_block)
}

fn get_source_name(source: Source) -> &'static str {
    match source {
        Source::None => "–",
        Source::Fixed => "fixed",
        Source::Changing => "changing",
    }
}

fn build_cost_chart(comparison: &Comparison, source: Source) -> Option<Chart> {
    let samples =
        Vec::from_iter(comparison.0.iter().filter(|sample| [source, Source::None].contains(&sample.source)));
    let series = samples.chunk_by(|left, right| left.point.mode == right.point.mode).map(|samples| {
        let (mode, points) =
            (samples[0].point.mode, samples.iter().map(|sample| (sample.rate * 100.0, get_cost_ms(sample))));
        // A run in which no block became full has no cost for each block.
        let points = points.filter(|point| point.1 > 0.0);
        Series::new(
            get_series_label(mode, CombineMode::NaiveRetry),
            get_mode_color(mode),
            Stroke::Primary,
            points,
        )
    });
    let title = format!("From {} validators", get_source_name(source));
    let chart = Chart::new(title, "bad shares, %", "CPU ms a block", series.collect());
    samples.iter().any(|sample| sample.source == source).then_some(chart)
}

/// Compares the failure with the cure at the lowest rate at which both have a cost, preferably from changing senders.
fn describe_cost_growth(comparison: &Comparison) -> Option<String> {
    let iter_samples = |mode| {
        comparison
            .0
            .iter()
            .filter(move |own| own.point.mode == mode && own.rate > 0.0 && get_cost_ms(own) > 0.0)
    };
    let pairs = iter_samples(CombineMode::NaiveRetry).filter_map(|failure| {
        let is_alike = |cure: &&Sample| (cure.rate, cure.source) == (failure.rate, failure.source);
        Some((failure, iter_samples(CombineMode::Batch).find(is_alike)?))
    });
    let (failure, cure) = pairs.min_by_key(|(failure, _)| failure.source != Source::Changing)?;
    let format_growth = |own: &Sample| {
        let (clean_ms, cost_ms) = (comparison.find_clean_cost_ms(own.point.mode)?, get_cost_ms(own));
        Some(format!(
            "from {} to {} ms, or {}",
            format_number(clean_ms),
            format_number(cost_ms),
            format_ratio(cost_ms, clean_ms)
        ))
    };
    Some(format!(
        "With {} bad shares from {} validators, the CPU time for a block went {}, with retries, and {}, with \
         the cure.",
        format_percent(failure.rate),
        get_source_name(failure.source),
        format_growth(failure)?,
        format_growth(cure)?
    ))
}

fn render_comparison(comparison: &Comparison) -> Markup {
    let sources = [Source::Changing, Source::Fixed].into_iter();
    let mut charts = Vec::from_iter(sources.filter_map(|source| build_cost_chart(comparison, source)));
    Chart::share_axes(&mut charts, Origin::Zero);
    let describe_row = |sample: &Sample| {
        let (point, cost_ms) = (sample.point, get_cost_ms(sample));
        let growth = format_ratio(cost_ms, comparison.find_clean_cost_ms(point.mode).unwrap_or(0.0));
        let [cost, growth] = if cost_ms > 0.0 {
            [format_number(cost_ms), growth]
        } else {
            ["no block", "–"].map(String::from)
        };
        vec![
            get_series_label(point.mode, CombineMode::NaiveRetry),
            format_percent(sample.rate),
            get_source_name(sample.source).into(),
            cost,
            growth,
            format_latency(point.latency_ms.full.p50),
            format_count(point.compute_sum(|run| run.combine.bad_shares_rejected)),
            format_count(point.compute_sum(|run| run.combine.honest_blamed.len() as u64)),
        ]
    };
    let columns = [
        "Mode",
        "Bad shares",
        "Senders",
        "CPU ms a block",
        "Against a clean run",
        "Finality p50",
        "Shares rejected",
        "Honest blamed",
    ];
    let run = comparison.0[0].point.runs[0];
    html! {
        h3 { (format_count(run.validators)) " validators on " (format_machine_count(count_hosts(run))) }
        (render_charts(&charts))
        details {
            summary { "Costs and rejections" } (render_table(&columns, comparison.0.iter().map(describe_row)))
        }
        (render_contention(&Vec::from_iter(comparison.0.iter().flat_map(|sample| sample.point.runs.clone()))))
    }
}

pub fn render_bad_shares(comparisons: &[Comparison]) -> Markup {
    html! {
        @if let Some(conclusion) = comparisons.iter().rev().find_map(describe_cost_growth) {
            p.conclusion { (conclusion) }
        } @else {
            (render_missing("No like runs compare naive_retry mode and batch mode, with and without bad shares."))
        }
        @if !comparisons.is_empty() {
            p {
                "Signature shares are cheapest to check in a batch, which one bad share spoils. In naive_retry "
                "mode a large batch is then repeated without one share at a time. The cure uses small batches, "
                "and locates the bad shares in them. The charts show the whole cluster's CPU time for one "
                "block's shares. Fixed senders can be set apart, and changing ones cannot."
            }
        }
        @for comparison in comparisons { (render_comparison(comparison)) }
    }
}

pub fn render_dropped_timeouts(groups: &[Group]) -> Markup {
    let mut points = groups.iter().flat_map(|group| &group.points);
    html! {
        @if points.all(|point| find_misleading_p99_ms(point).is_none()) {
            (render_missing("No run has both completed rounds and a p99 that is a timeout."))
        }
        (render_timeouts(groups))
    }
}

/// Returns the p99 without timeouts, if the true one is a timeout.
fn find_misleading_p99_ms(point: &Point) -> Option<f64> {
    point.latency_ms.full.p99_without_timeouts.filter(|_| point.latency_ms.full.p99.is_infinite())
}

/// Lists the points with timeouts, and charts the one whose p99 would look best without them.
pub fn render_timeouts(groups: &[Group]) -> Markup {
    let points = groups.iter().flat_map(|group| group.points.iter().map(move |point| (group, point)));
    let points = Vec::from_iter(points.filter(|(_, point)| point.latency_ms.full.timeout_count > 0));
    let rows = points.iter().map(|(group, point)| {
        let latency = point.latency_ms.full;
        let cells = vec![
            group.number.to_string(),
            latency.p99_without_timeouts.map_or("no sample".into(), format_latency),
            format_latency(latency.p99),
            format_timeouts(point),
        ];
        [describe_point(point), cells].concat()
    });
    let columns = [
        "Mode",
        "Validators",
        "Setup",
        "Failure: p99 without timeouts",
        "Cure: p99 of all rounds",
        "Timeouts",
    ];
    let examples =
        points.iter().filter_map(|&(group, point)| Some((find_misleading_p99_ms(point)?, group, point)));
    let example = examples.min_by(|left, right| left.0.total_cmp(&right.0));
    let chart = example.map(|(misleading_ms, group, point)| {
        let run = point.find_slowest_run();
        let rounds = trace_rounds(run, &run.round_rows, |round| round.latency_ms.full);
        let level =
            [rounds.first(), rounds.last()].into_iter().flatten().map(|&(time_s, _)| (time_s, misleading_ms));
        let series = vec![
            Series::new("failure: the p99 without timeouts", FAILURE_COLOR, Stroke::Reference, level),
            Series::new("cure: every scheduled round", NORMAL_COLOR, Stroke::Primary, rounds),
        ];
        let title = format!("{} validators, setup {}", describe_point(point).join(", "), group.number);
        render_wide_chart(Chart::new(title, "seconds after the warm-up", "ms after the slot", series))
    });
    html! {
        @if let Some((misleading_ms, _, point)) = example {
            p.conclusion {
                "A benchmark that drops timeouts would report a p99 of " (format_latency(misleading_ms)) " for runs "
                "in which " (format_timeouts(point)) " rounds timed out."
            }
        }
        @if !points.is_empty() {
            p {
                "The cure is to count every scheduled round, and to rank one without a result as the slowest. "
                "Every other p99 on this page does that."
            }
        }
        (chart.unwrap_or_default())
        (render_table(&columns, rows))
        @if let Some((.., point)) = example { (render_contention(&point.runs)) }
    }
}
