//! The summary of a run as text.

use tiercert_report::results::{Footprint, Percentiles, Summary, TransactionTrace};
use tiercert_types::Level;

const LAST_ROUND_COUNT: usize = 10;
const MAX_LISTED_EXITS: usize = 3;

fn format_value(value: Option<f64>, placeholder: &str) -> String {
    value.map_or(placeholder.into(), |value| format!("{value:.1}"))
}

fn format_percentiles(name: &str, percentiles: &Percentiles, p99_without_timeouts: Option<f64>) -> String {
    let [p50, p99, max] =
        [percentiles.p50, percentiles.p99, percentiles.max].map(|ms| format_value(ms, "timeout"));
    let comparison = p99_without_timeouts.filter(|_| percentiles.p99.is_none());
    let comparison = comparison.map(|ms| format!(" (a harness that drops timeouts would print p99 {ms:.1})"));
    format!("{name:<12} p50 {p50:>7}  p99 {p99:>7}  max {max:>7} ms{}", comparison.unwrap_or_default())
}

/// Returns a few lines with the main results. The verdict is last, so that it ends a log.
pub fn format_summary(summary: &Summary) -> String {
    let mut lines = Vec::new();
    for exit in summary.unexpected_exits.iter().take(MAX_LISTED_EXITS) {
        let (validator, time_s) = (exit.validator, exit.time_s);
        lines.push(format!(
            "validator {validator} exited at {time_s:.1} s ({}):\n{}",
            exit.status, exit.log_tail
        ));
    }
    lines.push(format!(
        "{}: {} validators, {} mode, share width {} ({:.1} ms), floor {:.0} ms",
        summary.name,
        summary.validators,
        tiercert_report::get_mode_name(summary.mode),
        summary.share_width,
        summary.serial_share_cost_ms,
        summary.floor_ms
    ));
    lines.extend(summary.build.as_ref().map(|build| format!("build: {build}")));
    lines.extend(summary.startup.map(|startup| {
        format!(
            "startup: first saved block {:.1} s after the launch; {} validators not ready after {:.1} s",
            startup.first_saved_block_s, startup.unready_count, startup.ready_s
        )
    }));
    lines.extend(list_latency_lines(summary));
    lines.extend(list_load_lines(summary));
    lines.extend(list_network_lines(summary));
    lines.extend(list_resource_lines(summary));
    lines.extend(format_footprints("a validator", &summary.resources.validator_footprints));
    lines.extend(format_footprints("an archive", &summary.resources.archive_footprints));
    lines.extend(summary.hosts.iter().filter(|host| !host.is_synchronized()).map(|host| {
        format!(
            "host {} is UNSYNCHRONIZED: it never had the time of host 0, so the latencies do not count for a \
             verdict. Open base_port for UDP between the hosts",
            host.index
        )
    }));
    lines.extend(list_epoch_lines(summary));
    lines.extend(list_fault_lines(summary));
    lines.join("\n")
}

fn list_latency_lines(summary: &Summary) -> Vec<String> {
    let (rounds, transactions) = (&summary.rounds, &summary.transactions);
    let mut lines = Vec::from(Level::ALL.map(|level| {
        format_percentiles(
            level.as_str(),
            summary.latency_ms.get(level),
            *summary.p99_without_timeouts_ms.get(level),
        )
    }));
    if transactions.scheduled > 0 {
        lines.push(format_percentiles(
            "transaction",
            &transactions.latency_ms,
            transactions.p99_without_timeouts_ms,
        ));
    }
    lines.extend(summary.executions.map(|own| format_percentiles("success", &own.latency_ms, None)));
    lines.extend(summary.batches.iter().map(|own| format_percentiles("batched", &own.latency_ms, None)));
    let subscribers = &summary.subscribers;
    lines.extend(subscribers.rounds.map(|rounds| format_percentiles("subscriber", &rounds.latency_ms, None)));
    let late_ms = summary.round_rows.iter().filter_map(|round| round.late_full_ms).reduce(f64::max);
    lines.push(format!(
        "rounds: {} scheduled, {} completed, {} timed out, {} missed slots{}",
        rounds.scheduled,
        rounds.completed,
        rounds.timed_out,
        rounds.missed_slots,
        late_ms.map(|ms| format!(", full up to {:.1} s late", ms / 1e3)).unwrap_or_default()
    ));
    lines.push(format!(
        "transactions: {} scheduled, {} completed, {} refused, {} timed out",
        transactions.scheduled, transactions.completed, transactions.refused, transactions.timed_out
    ));
    lines.extend(summary.probe_request_count.map(|count| {
        format!(
            "the harness added {count} requests and {} transactions as probes",
            summary.probe_transaction_count
        )
    }));
    lines.extend(summary.executions.map(|own| {
        let missing_count = transactions.completed.saturating_sub(own.succeeded + own.failed);
        format!("results: {} succeeded, {} failed, {missing_count} timed out", own.succeeded, own.failed)
    }));
    lines.extend(subscribers.rounds.map(|rounds| {
        format!(
            "{} subscribers: {} rounds scheduled, {} timed out, {} reconnections",
            subscribers.count, rounds.scheduled, rounds.timed_out, subscribers.reconnections
        )
    }));
    if !transactions.refusal_reasons.is_empty() {
        let counts = transactions.refusal_reasons.iter().map(|(reason, count)| format!("{count} {reason}"));
        let p99 = format_value(transactions.refusal_ms.p99, "unrecorded");
        lines.push(format!("refusals: {}; p99 time to refusal {p99} ms", Vec::from_iter(counts).join(", ")));
    }
    let stages = summary.stages.iter().filter_map(|stage| {
        Some(format!("{} {:.0}/{:.0}", stage.name, stage.since_slot_ms.p50?, stage.since_slot_ms.p99?))
    });
    lines.push(format!("stages (p50/p99 ms since the slot): {}", stages.collect::<Vec<_>>().join(", ")));
    lines.extend(summary.transaction_trace.as_ref().map(format_transaction_trace));
    lines
}

fn format_transaction_trace(TransactionTrace { typical, slowest, .. }: &TransactionTrace) -> String {
    let steps = [
        ("next slot", typical.next_slot_ms, slowest.next_slot_ms),
        ("later slots", typical.later_slots_ms, slowest.later_slots_ms),
        ("round", typical.round_ms, slowest.round_ms),
        ("proof", typical.proof_ms, slowest.proof_ms),
    ];
    let steps = steps.map(|(name, typical_ms, slowest_ms)| format!("{name} {typical_ms:.0}/{slowest_ms:.0}"));
    format!("a proven transaction (typical/slowest 1%, ms): {}", steps.join(", "))
}

fn list_load_lines(summary: &Summary) -> Vec<String> {
    let mut lines = Vec::new();
    if let Some(mbit_s) =
        summary.transactions.throughput_mbit_s.filter(|_| summary.transactions.scheduled > 0)
    {
        let best = summary.transactions.best_warmup_throughput_mbit_s;
        let best = best.map(|mbit_s| format!(", at best {mbit_s:.2} in the warm-up")).unwrap_or_default();
        lines.push(format!("throughput: {mbit_s:.2} Mbit/s of payload{best}"));
    }
    lines.extend(summary.batches.iter().map(|own| {
        format!(
            "batched: {} scheduled, {} completed, {} refused, {} timed out; {:.0} final a second; answers p99 {} ms",
            own.scheduled,
            own.completed,
            own.refused,
            own.timed_out,
            own.final_per_second,
            format_value(own.answer_ms.p99, "timeout")
        )
    }));
    lines.extend(summary.named_senders.iter().map(|(name, own)| {
        let p99 = format_value(own.latency_ms.p99, "timeout");
        format!(
            "sender {name}: {} of {} completed, {} refused, p99 {p99} ms",
            own.completed, own.scheduled, own.refused
        )
    }));
    lines.extend(summary.disturbance.map(|disturbance| {
        format!(
            "full p99 {} ms before {} s and {} ms after; {}",
            format_value(disturbance.full_p99_before_ms, "timeout"),
            disturbance.start_s,
            format_value(disturbance.full_p99_after_ms, "timeout"),
            (disturbance.time_to_normal_s).map_or_else(
                || describe_last_rounds(summary),
                |time_s| format!("normal again within {time_s:.1} s")
            )
        )
    }));
    lines
}

/// Describes the end of a run whose last round is not normal. With fewer validators the floor itself can be higher.
fn describe_last_rounds(summary: &Summary) -> String {
    let rounds = summary.round_rows.iter().rev().take(LAST_ROUND_COUNT);
    let Percentiles { p50, max, .. } =
        Percentiles::compute(rounds.clone().map(|round| round.latency_ms.full));
    let [p50, max] = [p50, max].map(|latency_ms| format_value(latency_ms, "timeout"));
    format!("slower than before at the end: the last {} rounds have p50 {p50}, max {max} ms", rounds.len())
}

fn list_network_lines(summary: &Summary) -> Vec<String> {
    let overflow_count = summary.network.as_ref().map_or(0, |network| network.udp_overflow_count);
    let mut lines = vec![format!("network: {}", tiercert_report::describe_network(&[summary]))];
    lines.extend(
        (overflow_count > 0).then(|| format!("{overflow_count} UDP datagrams overflowed a receive buffer")),
    );
    lines.extend(summary.get_emulator().map(|emulator| {
        let (duration_s, lateness) = (summary.layout.duration_s, emulator.lateness_ms);
        format!(
            "emulator: {:.0} packets/s, {:.0} Mbit/s; drops: {} random, {} by full queues, {} by overrun; \
             late p99 {} max {} ms{}",
            emulator.packet_count as f64 / duration_s,
            emulator.byte_count as f64 * 8e-6 / duration_s,
            emulator.random_drop_count,
            emulator.queue_drop_count,
            emulator.overrun_drop_count,
            format_value(lateness.p99, "none"),
            format_value(lateness.max, "none"),
            if emulator.is_bottleneck { " (BOTTLENECK)" } else { "" }
        )
    }));
    lines
}

fn list_resource_lines(summary: &Summary) -> [String; 4] {
    let (combine, resources) = (&summary.combine, &summary.resources);
    let busiest =
        summary.hosts.iter().max_by(|left, right| left.cpu_utilization.total_cmp(&right.cpu_utilization));
    let steal_fraction = summary.hosts.iter().filter_map(|host| host.steal_fraction).reduce(f64::max);
    let absence_reason = (resources.per_validator.validator_count == 0).then_some("no validator statistics");
    let per_block_absence_reason =
        absence_reason.or((resources.block_count == 0).then_some("no block in the measured window"));
    let format_measured = |absence_reason: Option<&str>, text: String| {
        absence_reason.map_or(text, |reason| format!("no value ({reason})"))
    };
    let combine_cost =
        format_measured(per_block_absence_reason, format!("{:.1} ms a block", combine.cpu_ms_per_block));
    let share_counts = format!(
        ", share fraction {:.2}, bad shares {} sent {} rejected, {} honest blamed",
        combine.max_share_fraction,
        combine.bad_shares_sent,
        combine.bad_shares_rejected,
        combine.honest_blamed.len()
    );
    let share_counts = if absence_reason.is_none() { &share_counts } else { "" };
    let validator_cost = format!(
        "CPU {:.2} ms ({:.2} without combining, the busiest {}), run queue {:.1} ms, {:.1} syncs of {:.1} ms",
        resources.cpu_ms_per_validator_block,
        resources.cpu_ms_per_validator_block_without_combine,
        format_value(resources.max_cpu_ms_per_validator_block_without_combine, "not measured"),
        resources.run_queue_wait_ms_per_validator_block,
        resources.syncs_per_validator_block,
        resources.sync_wait_ms
    );
    let cluster_usage = format!(
        "{:.1} cores, max RSS {:.0} MB, amplification {}, {} view timeouts, {} hedges",
        resources.cpu_cores,
        resources.max_validator_rss_mb,
        format_value(Some(resources.max_block_amplification).filter(|&ratio| ratio > 0.0), "not measured"),
        resources.view_timeouts,
        resources.hedges
    );
    [
        format!("combine: {combine_cost}, backlog {}{share_counts}", combine.max_backlog),
        format!("a validator and block: {}", format_measured(per_block_absence_reason, validator_cost)),
        format!("cluster: {}", format_measured(absence_reason, cluster_usage)),
        format!(
            "busiest host: {:.0}% CPU{}, harness {:.2} cores; largest clock offset {:.1} ms{}",
            busiest.map_or(0.0, |host| host.cpu_utilization * 100.0),
            if resources.host_saturated { " (saturated)" } else { "" },
            busiest.map_or(0.0, |host| host.harness_cpu_cores),
            summary.hosts.iter().map(|host| host.clock_offset_ms.abs()).fold(0.0, f64::max),
            steal_fraction.map_or(String::new(), |fraction| format!(", steal time {:.1}%", fraction * 100.0))
        ),
    ]
}

fn format_footprints(name: &str, footprints: &[Footprint]) -> Option<String> {
    let format_series = |get_mb: fn(&Footprint) -> f64| {
        Vec::from_iter(footprints.iter().map(|own| format!("{:.0}", get_mb(own)))).join(" ")
    };
    let (disk, rss) = (format_series(|own| own.disk_mb), format_series(|own| own.rss_mb));
    (!footprints.is_empty()).then(|| format!("{name} over time: disk {disk} MB, RSS {rss} MB"))
}

fn list_epoch_lines(summary: &Summary) -> Vec<String> {
    let phases = tiercert_report::list_phases(summary).into_iter().map(|phase| {
        let name = format!(
            "{}: {} rounds, {} missed slots, full",
            phase.label,
            phase.rounds.len(),
            phase.count_missed_slots()
        );
        format_percentiles(&name, &phase.compute_full_latency_ms(), None)
    });
    let epochs = summary.epochs.iter().skip(1).map(|epoch| {
        let activation = epoch
            .activation_s
            .map_or("no block was observed".into(), |time_s| format!("{time_s:.1} s after the approvals"));
        format!("epoch {} starts at height {}: {activation}", epoch.epoch, epoch.first_height)
    });
    let pending = (summary.pending_change_time_s)
        .map(|time_s| format!("the change that was approved at {time_s:.1} s is UNFINISHED"));
    phases.chain(epochs).chain(pending).collect()
}

fn list_fault_lines(summary: &Summary) -> Vec<String> {
    let format_time =
        |time_s: Option<f64>| time_s.map_or("not observed".into(), |time_s| format!("{time_s:.2} s"));
    let mut lines = Vec::new();
    for fault in summary.faults.iter().filter(|fault| fault.expects_catch_up || fault.catch_up_s.is_some()) {
        let (kind, count) = (&fault.kind, fault.target_count);
        lines.push(format!("{kind} of {count} validators: catch-up {}", format_time(fault.catch_up_s)));
    }
    for outage in &summary.outages {
        let (refusal, recovery) = (format_time(outage.refusal_s), format_time(outage.recovery_s));
        lines.push(format!("no quorum at {:.1} s: refusal {refusal}, recovery {recovery}", outage.start_s));
    }
    for expectation in &summary.expectations {
        let (verdict, measured) = (if expectation.is_met { "met" } else { "MISSED" }, expectation.measured);
        let (key, limit) = (&expectation.key, expectation.limit);
        let precision = if key.contains("_fraction") || key.ends_with("_ratio") { 3 } else { 1 };
        let measured = measured.map_or("a timeout or nothing".into(), |value| format!("{value:.precision$}"));
        lines.push(format!("expect.{key} = {limit}: {verdict}, measured {measured}"));
    }
    lines.extend(
        summary.violations.iter().map(|entry| format!("VIOLATION of {}: {}", entry.promise, entry.message)),
    );
    lines.extend(
        summary.unverified.iter().map(|entry| format!("UNVERIFIED {}: {}", entry.promise, entry.message)),
    );
    lines.push(format!(
        "{} violations, {} unexpected exits, {} incomplete hosts; {}",
        summary.violations.len(),
        summary.unexpected_exits.len(),
        summary.incomplete_hosts.len(),
        match summary.saved_disk_count {
            0 => "no disk was found to hold a last saved block".into(),
            disk_count => format!("the last saved block is on {disk_count} disks"),
        }
    ));
    lines
}
