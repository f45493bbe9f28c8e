//! How the figures were measured, and how much of them is due to shared machines.

use std::time::{Duration, UNIX_EPOCH};

use maud::{Markup, html};
use serde_json::Value;

use super::components::{describe_point, render_table};
use crate::{
    confidence::MIN_ROUND_COUNT,
    contention::find_cpu_utilization,
    format::{
        format_count, format_latency, format_machine_count, format_number, format_percent, format_range,
        get_mode_name,
    },
    group::{Group, Point, describe_machines},
    network::get_network_kind,
    results::{HostSummary, NetworkKind, Summary},
};

/// The prepare vote and the commit vote are each synced before a full certificate can exist.
const SYNCS_BEFORE_FULL: f64 = 2.0;

pub fn describe_faults(run: &Summary) -> String {
    let describe_target = |(key, value): (&String, &Value)| match (key.as_str(), value) {
        (_, Value::Null) => None,
        ("fraction", _) => Some(format!("{} of the validators", format_percent(value.as_f64()?))),
        (_, Value::String(text)) => Some(format!("{key} {text}")),
        _ => Some(format!("{key} {value}")),
    };
    let describe_fault = |fault: &Value| {
        let mut details =
            Vec::from_iter(fault["target"].as_object().into_iter().flatten().filter_map(describe_target));
        details.extend(fault["probability"].as_f64().map(|chance| format!("probability {chance}")));
        details.extend(fault["at_s"].as_f64().map(|at_s| format!("at {at_s} s")));
        details.extend(fault["duration_s"].as_f64().map(|duration_s| format!("for {duration_s} s")));
        format!("{} ({})", fault["kind"].as_str().unwrap_or_default(), details.join(", "))
    };
    let faults = Vec::from_iter(run.scenario["faults"].as_array().into_iter().flatten().map(describe_fault));
    if faults.is_empty() { "no faults".into() } else { faults.join("; ") }
}

fn describe_delays(run: &Summary) -> String {
    let layout = &run.layout;
    let links = layout
        .links
        .iter()
        .map(|(from, to, delay_ms)| format!("{from}–{to} {} ms", format_number(*delay_ms)));
    format!(
        "One-way delays {}: {}. Delay within a region: {}. Bandwidth cap for each validator: {}.",
        match get_network_kind(run) {
            NetworkKind::Injected => "injected by the validators",
            NetworkKind::Emulated => "applied to each packet by the emulator",
            NetworkKind::Real => "as the scenario states them, left to the network",
        },
        if layout.links.is_empty() { "none".into() } else { Vec::from_iter(links).join(", ") },
        layout.local_delay_ms.map_or("not set".into(), format_latency),
        layout.validator_mbit_s.map_or("not set".into(), |cap| format_number(cap) + " Mbit/s")
    )
}

/// Returns the days in UTC on which the runs began. The id of a history is its Unix time in microseconds.
pub fn describe_dates(group: &Group) -> String {
    /// A later date has no RFC 3339 form.
    const YEAR_10000_US: u64 = 253_402_300_800_000_000;
    let times_us = Vec::from_iter(
        group
            .iter_runs()
            .filter_map(|run| run.history_ids.iter().copied().min())
            .filter(|&time_us| time_us < YEAR_10000_US),
    );
    let format_date = |&time_us: &u64| {
        format!("{:.10}", humantime::format_rfc3339(UNIX_EPOCH + Duration::from_micros(time_us)).to_string())
    };
    match times_us.iter().min().map(format_date).zip(times_us.iter().max().map(format_date)) {
        Some((first, last)) if first == last => format!("on {first}"),
        Some((first, last)) => format!("from {first} to {last}"),
        None => "on a date that is not recorded".into(),
    }
}

pub fn render_method(group: &Group) -> Markup {
    let run = group.get_first_run();
    let hosts = Vec::from_iter(group.iter_runs().flat_map(|run| &run.hosts));
    let format_hosts = |get_value: fn(&HostSummary) -> f64| {
        format_range(hosts.iter().map(|host| get_value(host)), format_number)
    };
    let find_maximum = |get_value: fn(&HostSummary) -> f64| {
        format_number(hosts.iter().map(|host| get_value(host)).fold(0.0, f64::max))
    };
    let unsynchronized_count = hosts.iter().filter(|host| !host.is_synchronized()).count();
    let get_setting =
        |pointer| run.scenario.pointer(pointer).and_then(Value::as_f64).map_or("–".into(), format_number);
    // A host without validators measures no share.
    let share_costs_ms = hosts.iter().map(|host| host.serial_share_cost_ms).filter(|&cost_ms| cost_ms > 0.0);
    let probe_counts = group.iter_runs().map(|run| run.probe_transaction_count as f64);
    let round_counts = group.points.iter().map(|point| point.round_count as f64);
    html! {
        dl {
            dt { "Setup" } dd {
                (group.get_label()) ". Every validator is a process with its own keys, connections and log."
            }
            dt { "Code" } dd { (group.describe_build()) ", run " (describe_dates(group)) }
            dt { "Hardware" } dd {
                (format_machine_count(group.count_hosts())) " (" (describe_machines(run)) "), with "
                (format_hosts(|host| host.hardware.memory_mb as f64 / 1e3)) " GB of memory. Validators on a "
                "host: " (format_hosts(|host| host.validator_count as f64)) ". The busiest host used "
                (find_maximum(|host| host.cpu_utilization * 100.0)) "% of its CPU time, and above 85% it "
                "counts as saturated."
            }
            dt { "Network" } dd { (describe_delays(run)) " " (group.describe_network()) }
            dt { "Load" } dd {
                "A block every " (format_count(run.layout.block_interval_ms)) " ms, "
                (get_setting("/load/transactions_per_second")) " transactions a second in an open loop, and "
                (get_setting("/load/subscribers")) " subscribers. "
                @if group.iter_runs().all(|run| run.probe_request_count.is_some()) {
                    "The harness added " (format_range(probe_counts, format_number)) " transactions to a run, as probes."
                } @else {
                    "The harness also sent transactions of its own, which its version did not count."
                }
            }
            dt { "Faults" } dd { (describe_faults(run)) }
            dt { "Calibration" } dd {
                "The share width is " (run.share_width) ". Checking and merging one share serially cost "
                (format_range(share_costs_ms, format_number)) " ms on these hosts, where the scenario "
                "states " (get_setting("/combine/share_cost_ms")) " ms."
            }
            dt { "Samples" } dd {
                "Runs: " (format_count(group.iter_runs().count())) ". Rounds for each size and mode: "
                (format_range(round_counts, format_number)) ", where a verdict needs " (MIN_ROUND_COUNT) ". "
                "Every slot after the warm-up is a round, with or without a block, and is a timeout after "
                (format_latency(run.layout.deadline_ms as f64)) ". Percentiles are nearest-rank."
            }
            dt { "Clocks" } dd {
                @if group.count_hosts() > 1 {
                    "Each host's clock is corrected to that of host 0. The largest offset was "
                    (find_maximum(|host| host.clock_offset_ms.abs())) " ms, the largest drift "
                    (find_maximum(|host| host.clock_drift_ms)) " ms, and half a round trip bounds the error "
                    "by " (find_maximum(|host| host.clock_round_trip_ms.unwrap_or(0.0) / 2.0)) " ms."
                    @if unsynchronized_count > 0 {
                        " Hosts that never reached host 0: " (unsynchronized_count) "."
                    }
                } @else {
                    "Validators and clients share one clock, so there is no offset."
                }
            }
        }
    }
}

/// Estimates how long a block waits for a core and for the disk on its way to the full certificate.
fn estimate_queueing_ms(point: &Point) -> [f64; 2] {
    let core_wait_ms = point.compute_mean(|run| run.resources.run_queue_wait_ms_per_validator_block);
    [core_wait_ms, SYNCS_BEFORE_FULL * point.compute_mean(|run| run.resources.sync_wait_ms)]
}

/// Compares the growth in latency from the smallest to the largest size with the growth of the waits.
fn describe_growth(group: &Group, curve: &[Point]) -> Option<Vec<String>> {
    let [smallest, .., largest] = curve else { return None };
    let growth_ms = largest.latency_ms.full.p50 - smallest.latency_ms.full.p50;
    let floor_ms = largest.runs[0].floor_ms - smallest.runs[0].floor_ms;
    let [before, after] = [smallest, largest].map(estimate_queueing_ms);
    let (core_ms, disk_ms) = (after[0] - before[0], after[1] - before[1]);
    let share = match (core_ms + disk_ms) / (growth_ms - floor_ms) {
        _ if growth_ms - floor_ms < 1.0 => "no growth".into(),
        share if share > 1.0 => "possibly all".into(),
        share => format!("about {:.0}%", 100.0 * share.max(0.0)),
    };
    let sizes = [smallest, largest].map(|point| format_count(point.validators)).join(" to ");
    let changes = [growth_ms, floor_ms, core_ms, disk_ms].map(|change_ms| format!("{change_ms:+.1} ms"));
    let names = vec![get_mode_name(smallest.mode).into(), group.number.to_string(), sizes];
    (growth_ms.is_finite() && !smallest.mode.is_baseline())
        .then(|| [names, changes.into(), vec![share]].concat())
}

pub fn render_waits(group: &Group) -> Markup {
    let describe_row = |point: &Point| {
        let utilization = point.find_maximum(find_cpu_utilization);
        let density = point
            .find_maximum(|run| run.hosts.iter().map(|host| host.validator_count as f64).fold(0.0, f64::max));
        let [core_ms, disk_ms] = estimate_queueing_ms(point);
        let latencies = [core_ms, disk_ms, point.latency_ms.full.p50].map(format_latency);
        [describe_point(point), vec![format_number(density), format_percent(utilization)], latencies.into()]
            .concat()
    };
    let columns = [
        "Mode",
        "Validators",
        "On one host",
        "Busiest host's CPU",
        "Wait for a core",
        "Wait for the disk",
        "Full p50",
    ];
    let table = render_table(&columns, group.points.iter().map(describe_row));
    html! { details open[group.points.len() == 1] { summary { "Waits in setup " (group.number) } (table) } }
}

pub fn render_queueing(groups: &[Group]) -> Markup {
    let growth_rows =
        groups.iter().flat_map(|group| group.iter_curves().filter_map(|curve| describe_growth(group, curve)));
    let growth_columns = [
        "Mode",
        "Setup",
        "Validators",
        "Full p50",
        "Network floor",
        "Wait for a core",
        "Wait for the disk",
        "Queueing's part of the growth above the floor",
    ];
    html! {
        h3 { "Queueing for a shared CPU or disk" }
        p {
            "Validators that share a machine wait for each other, which validators with their own would not. "
            "The wait for a core is the time that an average validator was runnable but not running, for "
            "each block. The wait for the disk is two mean syncs, one for each vote. This is an estimate: "
            "combiners can wait longer than the average validator, and not every wait delays a certificate."
        }
        (render_table(&growth_columns, growth_rows))
        (render_waits(&groups[0]))
    }
}
