//! The report's figures as JSON and CSV. A timeout is `null` in JSON and `timeout` in CSV.

use serde_json::{Value, json};
use tiercert_types::Level;

use crate::{
    Failure, Verdict,
    contention::{find_cpu_utilization, find_steal_fraction},
    format::get_mode_name,
    group::{Group, Point, convert_latency, count_hosts, describe_machines},
    load::{count_failed, count_scheduled},
    results::Summary,
    verdict::judge_group,
};

type Row = Vec<(String, String)>;

pub fn format_json(groups: &[Group], failures: &[Failure], verdict: &Verdict) -> anyhow::Result<String> {
    let describe_point = |point: &Point| {
        json!({
            "validators": point.validators,
            "mode": point.mode,
            "repeats": point.runs.len(),
            "rounds": point.round_count,
            "has_few_rounds": point.has_few_rounds(),
            "floor_ms": point.runs[0].floor_ms,
            "host_saturated": point.is_saturated(),
            "host_contended": point.is_contended(),
            "latency_ms": point.latency_ms,
            "scheduled_transactions": point.compute_sum(count_scheduled),
            "failed_transactions": point.compute_sum(count_failed),
            "combine_cpu_ms_per_block": point.compute_mean(|run| run.combine.cpu_ms_per_block),
            "violations": Vec::from_iter(point.runs.iter().flat_map(|run| &run.violations)),
        })
    };
    let describe_group = |group: &Group| {
        json!({
            "number": group.number,
            "label": group.get_label(),
            "answer": judge_group(group, verdict.criteria).0,
            "build": group.get_first_run().build,
            "hosts": group.count_hosts(),
            "machines": describe_machines(group.get_first_run()),
            "share_width": group.get_first_run().share_width,
            "points": Value::from_iter(group.points.iter().map(describe_point)),
        })
    };
    let setups = Value::from_iter(groups.iter().map(describe_group));
    Ok(serde_json::to_string_pretty(&json!({ "verdict": verdict, "setups": setups, "failures": failures }))?
        + "\n")
}

/// Returns one row for each group, mode and size.
pub fn format_points(groups: &[Group]) -> anyhow::Result<Vec<u8>> {
    format_rows(groups.iter().flat_map(|group| group.points.iter().map(|point| describe_point(group, point))))
}

/// Returns one row for each run.
pub fn format_runs(groups: &[Group]) -> anyhow::Result<Vec<u8>> {
    format_rows(groups.iter().flat_map(|group| group.iter_runs().map(|run| describe_run(group, run))))
}

fn format_rows(rows: impl Iterator<Item = Row>) -> anyhow::Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for (index, row) in rows.enumerate() {
        if index == 0 {
            writer.write_record(row.iter().map(|(column, _)| column))?;
        }
        writer.write_record(row.iter().map(|(_, cell)| cell))?;
    }
    Ok(writer.into_inner()?)
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
fn escape_formula(text: &str) -> String {
    let is_formula =
        text.starts_with(['\t', '\r', '\n']) || text.trim_start().starts_with(['=', '+', '-', '@']);
    format!("{}{text}", if is_formula { "'" } else { "" })
}

fn format_cell(value: f64) -> String {
    if value.is_infinite() { "timeout".into() } else { ((value * 1e4).round() / 1e4).to_string() }
}

fn describe_point(group: &Group, point: &Point) -> Row {
    let cells = [
        ("setup", group.number.to_string()),
        ("scenario", escape_formula(&point.runs[0].name)),
        ("hosts", count_hosts(point.runs[0]).to_string()),
        ("mode", get_mode_name(point.mode).into()),
        ("validators", point.validators.to_string()),
        ("repeats", point.runs.len().to_string()),
        ("rounds", point.round_count.to_string()),
        ("host_saturated", point.is_saturated().to_string()),
        ("floor_ms", format_cell(point.runs[0].floor_ms)),
    ];
    let mut row = Vec::from(cells.map(|(column, cell)| (column.to_owned(), cell)));
    for level in Level::ALL {
        let latency = point.latency_ms.get(level);
        let values = [
            ("p50_ms", latency.p50),
            ("p99_ms", latency.p99),
            ("max_ms", latency.max),
            ("least_repeat_p99_ms", latency.p99_range[0]),
            ("greatest_repeat_p99_ms", latency.p99_range[1]),
            ("timeouts", latency.timeout_count as f64),
        ];
        row.extend(values.map(|(column, value)| (format!("{level}_{column}"), format_cell(value))));
    }
    row
}

fn describe_run(group: &Group, run: &Summary) -> Row {
    let (transactions, usage) = (&run.transactions, &run.resources.per_validator);
    let format_transaction_latency = |latency_ms| {
        if transactions.scheduled == 0 { String::new() } else { format_cell(convert_latency(latency_ms)) }
    };
    let cells = [
        ("seed", run.scenario["seed"].as_u64().map(|seed| seed.to_string()).unwrap_or_default()),
        ("share_width", run.share_width.to_string()),
        ("serial_share_cost_ms", format_cell(run.serial_share_cost_ms)),
        ("transactions", transactions.scheduled.to_string()),
        ("transactions_refused", transactions.refused.to_string()),
        ("transactions_timed_out", transactions.timed_out.to_string()),
        ("transaction_p50_ms", format_transaction_latency(transactions.latency_ms.p50)),
        ("transaction_p99_ms", format_transaction_latency(transactions.latency_ms.p99)),
        ("combine_cpu_ms_per_block", format_cell(run.combine.cpu_ms_per_block)),
        ("max_backlog", run.combine.max_backlog.to_string()),
        ("validator_cpu_cores", format_cell(usage.cpu_cores.mean)),
        ("validator_rss_mb", format_cell(usage.rss_mb.mean)),
        ("validator_sent_mbit_s", format_cell(usage.sent_mbit_s.mean)),
        ("validator_disk_mb_s", format_cell(usage.disk_mb_s.mean)),
        ("violations", run.violations.len().to_string()),
        ("max_cpu_utilization", format_cell(find_cpu_utilization(run))),
        ("max_steal_fraction", find_steal_fraction(run).map(format_cell).unwrap_or_default()),
        ("all_transactions", count_scheduled(run).to_string()),
        ("all_transactions_failed", count_failed(run).to_string()),
    ];
    let mut row = describe_point(group, &Point::new(vec![run]));
    row.retain(|(column, _)| !column.contains("repeat"));
    row.extend(cells.map(|(column, cell)| (column.to_owned(), cell)));
    row
}
