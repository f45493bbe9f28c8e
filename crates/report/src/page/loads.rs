//! A transaction's latency at each load, with the doubled validator set.

use maud::{Markup, html};
use tiercert_types::{Level, development::CombineMode};

use super::components::{format_p99, format_transaction_p99, render_marks, render_table};
use crate::{
    Criteria,
    format::{format_count, format_latency, format_number},
    group::{Group, Point},
    load::{count_failed, count_scheduled, get_transaction_rate},
    results::Summary,
};

/// Whether `run` has a constant load, no timed fault or change, and the delays and the block interval of `reference`.
fn is_comparable(run: &Summary, reference: &Summary) -> bool {
    run.transactions.scheduled > 0
        && run.disturbance.is_none()
        && run.layout.links == reference.layout.links
        && run.layout.block_interval_ms == reference.layout.block_interval_ms
}

fn describe_row(rate: f64, group: &Group, point: &Point) -> Vec<String> {
    let [failed, scheduled] =
        [count_failed, count_scheduled].map(|count| format_count(point.compute_sum(count)));
    vec![
        format_number(rate),
        format_latency(point.find_transaction_ms(|times| times.p50)),
        format_transaction_p99(point),
        format!("{failed} of {scheduled}"),
        format_latency(point.latency_ms.full.p50),
        format_p99(point, Level::Full),
        group.number.to_string(),
    ]
}

/// Renders nothing unless the comparable runs have at least two rates.
pub fn render_loads(groups: &[Group], criteria: Criteria) -> Markup {
    let size = criteria.get_doubled_size();
    let mut samples = Vec::from_iter(groups.iter().filter_map(|group| {
        let point = group.find_point(CombineMode::Batch, size)?;
        let rate = get_transaction_rate(point.runs[0])?;
        point
            .runs
            .iter()
            .all(|run| is_comparable(run, groups[0].get_first_run()))
            .then_some((rate, group, point))
    }));
    samples.sort_by(|left, right| left.0.total_cmp(&right.0));
    let columns =
        ["Transactions a second", "Payment p50", "Payment p99", "Failed", "Round p50", "Round p99", "Setup"];
    html! {
        @if samples.iter().any(|sample| sample.0 != samples[0].0) {
            h3 id="loads" { "At each load, with " (format_count(size)) " validators in batch mode" }
            (render_table(&columns, samples.iter().map(|&(rate, group, point)| describe_row(rate, group, point))))
            p.note {
                "These runs have the delays and the block interval of setup 1. Their other settings and their machines "
                "are under " a href="#setups" { "other setups" } "."
            }
            (render_marks(&Vec::from_iter(samples.iter().map(|sample| sample.2))))
        }
    }
}
