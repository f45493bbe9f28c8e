//! Resource use, and how it grows with the validator set.

use maud::{Markup, html};

use super::components::{describe_point, render_contention, render_table};
use crate::{
    format::{format_count, format_number, format_range, format_ratio, get_mode_name},
    group::{Group, Point},
    results::Summary,
};

type Metric = (&'static str, fn(&Summary) -> f64);

/// Roles rotate and memory grows during a run, so runs whose lengths differ by more cannot be compared.
const MAX_LENGTH_RATIO: f64 = 1.25;
const METRICS: [Metric; 12] = [
    ("Mean validator's CPU, % of a core", |run| run.resources.per_validator.cpu_cores.mean * 100.0),
    ("Mean validator's memory, MB", |run| run.resources.per_validator.rss_mb.mean),
    ("Mean validator's bandwidth, Mbit/s", |run| run.resources.per_validator.sent_mbit_s.mean),
    ("Mean validator's disk writes, MB/s", |run| run.resources.per_validator.disk_mb_s.mean),
    ("Busiest validator's CPU, % of a core", |run| run.resources.per_validator.cpu_cores.max * 100.0),
    ("Busiest validator's memory, MB", |run| run.resources.max_validator_rss_mb),
    ("Busiest validator's bandwidth, Mbit/s", |run| run.resources.per_validator.sent_mbit_s.max),
    ("Whole cluster's CPU, cores", |run| run.resources.cpu_cores),
    ("Whole cluster's bandwidth, Mbit/s", compute_total_mbit_s),
    ("Whole cluster's combining, CPU ms a block", |run| run.combine.cpu_ms_per_block),
    ("Traffic between regions, MB a block", |run| run.resources.cross_region_bytes_per_block / 1e6),
    ("Largest combine backlog, blocks", |run| run.combine.max_backlog as f64),
];

fn compute_total_mbit_s(run: &Summary) -> f64 {
    run.resources.per_validator.sent_mbit_s.mean * run.resources.per_validator.validator_count as f64
}

/// Returns the runs of `curve` at each of `sizes` with the greatest length that all sizes have, within
/// [`MAX_LENGTH_RATIO`].
fn select_comparable_runs<'a>(curve: &[Point<'a>], sizes: &[usize]) -> Option<Vec<Point<'a>>> {
    let iter_runs = || curve.iter().flat_map(|point| point.runs.iter().copied());
    let select_runs = |size: usize, round_count: u64| {
        let lengths = round_count as f64..=MAX_LENGTH_RATIO * round_count as f64;
        iter_runs()
            .filter(move |run| run.validators == size && lengths.contains(&(run.rounds.scheduled as f64)))
    };
    let is_common =
        |&round_count: &u64| sizes.iter().all(|&size| select_runs(size, round_count).next().is_some());
    let round_count = iter_runs().map(|run| run.rounds.scheduled).filter(is_common).max()?;
    Some(sizes.iter().map(|&size| Point::new(select_runs(size, round_count).collect())).collect())
}

fn describe_lengths(curve: &[Point]) -> String {
    let round_counts = curve.iter().flat_map(|point| &point.runs).map(|run| run.rounds.scheduled as f64);
    format!("{} rounds in {} mode", format_range(round_counts, format_number), get_mode_name(curve[0].mode))
}

fn render_growth(smaller: &Point, larger: &Point) -> Markup {
    let compare_use = |get_value: fn(&Summary) -> f64| {
        format_ratio(larger.compute_mean(get_value), smaller.compute_mean(get_value))
    };
    html! {
        p.conclusion {
            "From " (format_count(smaller.validators)) " to " (format_count(larger.validators)) " validators in "
            (get_mode_name(larger.mode)) " mode, the whole cluster needs "
            (compare_use(|run| run.resources.cpu_cores)) " the CPU and " (compare_use(compute_total_mbit_s))
            " the bandwidth. The mean validator needs "
            (compare_use(|run| run.resources.per_validator.cpu_cores.mean)) " the CPU and "
            (compare_use(|run| run.resources.per_validator.rss_mb.mean)) " the memory. The busiest needs "
            (compare_use(|run| run.resources.per_validator.cpu_cores.max)) " the CPU and "
            (compare_use(|run| run.resources.per_validator.sent_mbit_s.max)) " the bandwidth."
        }
    }
}

/// Compares the resource use at `sizes`, which holds one size or two.
pub fn render_usage(group: &Group, sizes: &[usize]) -> Markup {
    let mut curves =
        Vec::from_iter(group.iter_curves().filter_map(|curve| select_comparable_runs(curve, sizes)));
    if curves.iter().any(|curve| !curve[0].mode.is_baseline()) {
        curves.retain(|curve| !curve[0].mode.is_baseline());
    }
    let modes = group.iter_curves().map(|curve| curve[0].mode);
    let omitted_modes =
        modes.filter(|&mode| !mode.is_baseline() && curves.iter().all(|curve| curve[0].mode != mode));
    let size_names = Vec::from_iter(sizes.iter().map(format_count)).join(" and ");
    let mut columns = vec!["Resource".to_owned()];
    for curve in &curves {
        columns.extend(curve.iter().map(|point| describe_point(point).join(", ")));
        columns.extend((curve.len() == 2).then(|| "Change".into()));
    }
    let rows = METRICS.map(|(label, get_value)| {
        let mut row = vec![label.to_owned()];
        for curve in &curves {
            let means = Vec::from_iter(curve.iter().map(|point| point.compute_mean(get_value)));
            row.extend(means.iter().copied().map(format_number));
            row.extend(means.get(1).map(|&larger| format_ratio(larger, means[0])));
        }
        row
    });
    html! {
        @match curves.first().map(Vec::as_slice) {
            None => p {
                "No mode has runs of similar length at " (size_names)
                " validators, and costs depend on a run's length."
            },
            Some([smaller, larger]) => {
                (render_growth(smaller, larger))
                p {
                    "Each change compares runs of similar length: "
                    (Vec::from_iter(curves.iter().map(|curve| describe_lengths(curve))).join(", and "))
                    ". Bandwidth is what validators send. Roles rotate, so size every machine for the busiest "
                    "validator."
                    @for mode in omitted_modes {
                        " " strong { "The table omits " (get_mode_name(mode)) " mode" }
                        ", which has no runs of similar length at " (size_names) " validators."
                    }
                }
                (render_table(&columns, rows))
            },
            Some(_) => (render_table(&columns, rows)),
        }
        (render_contention(&Vec::from_iter(curves.iter().flatten().flat_map(|point| point.runs.iter().copied()))))
    }
}
