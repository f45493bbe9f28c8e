//! Resource use, and the combine cost against the rate of bad shares.

use maud::{Markup, html};
use tiercert_types::development::CombineMode;

use super::components::{describe_point, get_mode_color, render_charts, render_table};
use crate::{
    bad_shares::{Comparison, Sample, Source},
    chart::{Chart, Series, Stroke},
    format::{
        format_count, format_latency, format_machine_count, format_number, format_percent, format_ratio,
        get_mode_name,
    },
    group::{Group, Point, count_hosts},
    results::{Resources, Summary, Usage},
};

type Metric<T, Value = f64> = (&'static str, fn(&T) -> Value);

const ROLES: [Metric<Resources, Usage>; 3] = [
    ("Validator", |resources| resources.per_validator),
    ("Combiner", |resources| resources.per_combiner),
    ("Aggregator", |resources| resources.per_aggregator),
];
const ROLE_METRICS: [Metric<Usage>; 4] = [
    ("CPU, % of a core", |usage| usage.cpu_cores.mean * 100.0),
    ("memory, MB", |usage| usage.rss_mb.mean),
    ("bandwidth sent, Mbit/s", |usage| usage.sent_mbit_s.mean),
    ("disk writes, MB/s", |usage| usage.disk_mb_s.mean),
];
const CLUSTER_METRICS: [Metric<Summary>; 7] = [
    ("Busiest validator's CPU, % of a core", |run| run.resources.per_validator.cpu_cores.max * 100.0),
    ("Busiest validator's bandwidth, Mbit/s", |run| run.resources.per_validator.sent_mbit_s.max),
    ("Largest validator's memory, MB", |run| run.resources.max_validator_rss_mb),
    ("Cluster CPU, cores", |run| run.resources.cpu_cores),
    ("Cluster combine CPU, ms a block", |run| run.combine.cpu_ms_per_block),
    ("Traffic between regions, MB a block", |run| run.resources.cross_region_bytes_per_block / 1e6),
    ("Largest combine backlog, heights", |run| run.combine.max_backlog as f64),
];

/// Compares the resource use at `sizes`, which holds one size or two.
pub fn render_usage(group: &Group, sizes: &[usize]) -> Markup {
    let is_complete = |curve: &Vec<&Point>| curve.len() == sizes.len();
    let curves = group
        .iter_curves()
        .map(|curve| curve.iter().filter(|point| sizes.contains(&point.validators)).collect());
    let mut curves: Vec<Vec<&Point>> = curves.filter(is_complete).collect();
    if curves.iter().any(|curve| !curve[0].mode.is_baseline()) {
        curves.retain(|curve| !curve[0].mode.is_baseline());
    }
    let mut columns = vec!["Resource".to_owned()];
    for curve in &curves {
        columns.extend(curve.iter().map(|point| describe_point(point).join(", ")));
        columns.extend((curve.len() == 2).then(|| "Change".into()));
    }
    let describe_row = |label: String, get_value: &dyn Fn(&Summary) -> f64| {
        let mut row = vec![label];
        for curve in &curves {
            let means = Vec::from_iter(curve.iter().map(|point| point.compute_mean(get_value)));
            row.extend(means.iter().copied().map(format_number));
            row.extend(means.get(1).map(|&larger| format_ratio(larger, means[0])));
        }
        row
    };
    let mut rows = Vec::new();
    for (role, get_usage) in ROLES {
        if curves
            .iter()
            .flatten()
            .flat_map(|point| &point.runs)
            .all(|run| get_usage(&run.resources).validator_count > 0)
        {
            rows.extend(ROLE_METRICS.map(|(label, get_value)| {
                describe_row(format!("{role} {label}"), &|run| get_value(&get_usage(&run.resources)))
            }));
        }
    }
    rows.extend(CLUSTER_METRICS.map(|(label, get_value)| describe_row(label.into(), &get_value)));
    html! {
        @if curves.is_empty() {
            p {
                "No mode was run at both " (Vec::from_iter(sizes.iter().map(format_count)).join(" and ")) " "
                "validators."
            }
        } @else {
            p {
                @if let [smaller, larger] = curves[0][..] {
                    @let compare_use = |get_value: fn(&Summary) -> f64| {
                        format_ratio(larger.compute_mean(get_value), smaller.compute_mean(get_value))
                    };
                    strong {
                        "From " (format_count(smaller.validators)) " to " (format_count(larger.validators))
                        " validators in " (get_mode_name(larger.mode)) " mode, each needs "
                        (compare_use(|run| run.resources.per_validator.cpu_cores.mean)) " the CPU, "
                        (compare_use(|run| run.resources.per_validator.rss_mb.mean)) " the memory and "
                        (compare_use(|run| run.resources.per_validator.sent_mbit_s.mean)) " the bandwidth. "
                    }
                }
                "The table holds means over the repeats. Combiners and aggregators are ordinary validators "
                "that hold the role in turn, so their rows include time outside it."
            }
            (render_table(&columns, rows))
        }
    }
}

fn get_cost_ms(sample: &Sample) -> f64 {
    sample.point.compute_mean(|run| run.combine.cpu_ms_per_block)
}

fn build_chart(comparison: &Comparison, source: Source, title: &str) -> Option<Chart> {
    let samples =
        Vec::from_iter(comparison.0.iter().filter(|sample| [source, Source::None].contains(&sample.source)));
    let series = samples.chunk_by(|left, right| left.point.mode == right.point.mode).map(|samples| {
        let (mode, points) =
            (samples[0].point.mode, samples.iter().map(|sample| (sample.rate * 100.0, get_cost_ms(sample))));
        // A run in which no block became full has no cost for each block.
        Series::new(
            get_mode_name(mode),
            get_mode_color(mode),
            Stroke::Primary,
            points.filter(|point| point.1 > 0.0),
        )
    });
    let chart = Chart::new(title, "bad shares, %", "CPU ms a block", series.collect());
    samples.iter().any(|sample| sample.source == source).then_some(chart)
}

fn render_comparison(comparison: &Comparison) -> Markup {
    let sources = [(Source::Fixed, "From fixed validators"), (Source::Changing, "From changing validators")];
    let mut charts = Vec::from_iter(
        sources.into_iter().filter_map(|(source, title)| build_chart(comparison, source, title)),
    );
    Chart::share_y_axis(&mut charts);
    let describe_row = |sample: &Sample| {
        let (point, cost_ms) = (sample.point, get_cost_ms(sample));
        let compare_cost = |mode| format_ratio(cost_ms, comparison.find_clean_cost_ms(mode).unwrap_or(0.0));
        let source = match sample.source {
            Source::None => "–",
            Source::Fixed => "fixed",
            Source::Changing => "changing",
        };
        let costs = [format_number(cost_ms), compare_cost(point.mode), compare_cost(CombineMode::Serial)];
        let results = [
            format_latency(point.latency_ms.full.p99),
            format_count(point.compute_sum(|run| run.combine.bad_shares_rejected)),
            format_count(point.compute_sum(|run| run.combine.honest_blamed.len() as u64)),
        ];
        let costs = if cost_ms > 0.0 { costs } else { ["no block", "–", "–"].map(String::from) };
        [[get_mode_name(point.mode).into(), format_percent(sample.rate), source.into()], costs, results]
            .concat()
    };
    let columns = [
        "Mode",
        "Bad shares",
        "Senders",
        "CPU ms a block",
        "Against a clean run",
        "Against a clean serial run",
        "Full p99",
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
    }
}

pub fn render_bad_shares(comparisons: &[Comparison]) -> Markup {
    html! {
        @if !comparisons.is_empty() {
            p {
                "The CPU time that the whole cluster spends on checking and merging one block's threshold "
                "shares, in runs that differ only in their bad shares. Fixed senders can be set apart. "
                "Changing ones cannot."
            }
        }
        @for comparison in comparisons { (render_comparison(comparison)) }
    }
}
