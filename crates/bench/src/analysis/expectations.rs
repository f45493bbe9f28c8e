//! Compares a summary with the limits in the scenario's `[expect]` table.

use tiercert_report::results::{Expectation, Footprint, Percentiles, Summary, Transactions};

use super::{faults::compute_catch_up_rate, ranking::find_slowest, transactions::TransactionAnalysis};
use crate::{history::OVERLOAD_REASON, recording::Recording, scenario::Settled};

fn compute_completed_fraction(transactions: &Transactions) -> Option<f64> {
    (transactions.scheduled > 0).then(|| transactions.completed as f64 / transactions.scheduled as f64)
}

/// Returns the key, the limit and the measured value of each limit in `settled`.
fn measure_settled(
    settled: &Settled,
    analysis: &TransactionAnalysis,
    summary: &Summary,
) -> [(&'static str, Option<f64>, Option<f64>); 3] {
    let rounds = summary.round_rows.iter().filter(|round| round.time_s >= settled.from_s);
    let latency_ms = Percentiles::compute(rounds.map(|round| round.latency_ms.full));
    let completed_fraction = compute_completed_fraction(&analysis.summarize_from(settled.from_s));
    [
        ("settled.max_full_p50_ms", settled.max_full_p50_ms, latency_ms.p50),
        ("settled.max_round_ms", settled.max_round_ms, latency_ms.max),
        (
            "settled.min_completed_transaction_fraction",
            settled.min_completed_transaction_fraction,
            completed_fraction,
        ),
    ]
}

/// A limit on something that never happened, such as a recovery, is missed.
pub(super) fn evaluate_expectations(
    recording: &Recording,
    analysis: &TransactionAnalysis,
    summary: &Summary,
) -> Vec<Expectation> {
    let expect = &recording.plan.scenario.expect;
    let last_miss_s =
        summary.round_rows.iter().rfind(|round| round.is_missed).map_or(0.0, |round| round.time_s);
    let recoveries = summary.outages.iter().map(|outage| outage.recovery_s);
    let faults = recording.get_faults().iter().map(|(_, fault)| fault).zip(&summary.faults);
    let catch_ups =
        faults.filter(|(fault, _)| fault.has_catch_up).map(|(fault, outcome)| (fault, outcome.catch_up_s));
    let (rounds, transactions) = (&summary.rounds, &summary.transactions);
    let disturbance = summary
        .disturbance
        .filter(|_| summary.faults.iter().all(|fault| fault.target_count > 0 || fault.start_s.is_none()));
    let p99_ratio = disturbance.and_then(|own| Some(own.full_p99_after_ms? / own.full_p99_before_ms?));
    let overload_count = transactions.refusal_reasons.get(OVERLOAD_REASON).unwrap_or(&0);
    let failure_count = transactions.scheduled - transactions.completed - overload_count;
    let has_block = summary.round_rows.iter().any(|round| round.height.is_some());
    let has_statistics = summary.resources.per_validator.validator_count > 0;
    let missed_fraction = rounds.missed_slots as f64 / rounds.scheduled as f64;
    let busiest_cpu_ms = summary.resources.max_cpu_ms_per_validator_block_without_combine;
    let subscriber_rounds = summary.subscribers.rounds;
    let activations =
        (1..=recording.plan.scenario.changes.len()).map(|epoch| summary.epochs.get(epoch)?.activation_s);
    let footprints = &summary.resources.validator_footprints;
    let compute_growth =
        |get_mb: fn(&Footprint) -> f64| Some(get_mb(footprints.last()?) / get_mb(footprints.get(1)?));
    let measurements = [
        ("max_round_ms", expect.max_round_ms, summary.latency_ms.full.max),
        ("max_full_p99_ms", expect.max_full_p99_ms, summary.latency_ms.full.p99),
        ("max_timeouts", expect.max_timeouts, Some(summary.rounds.timed_out as f64)),
        (
            "max_subscriber_p99_ms",
            expect.max_subscriber_p99_ms,
            subscriber_rounds.and_then(|own| own.latency_ms.p99),
        ),
        (
            "max_subscriber_timeouts",
            expect.max_subscriber_timeouts,
            subscriber_rounds.map(|own| own.timed_out as f64),
        ),
        ("no_missed_slot_after_s", expect.no_missed_slot_after_s, Some(last_miss_s)),
        ("max_recovery_s", expect.max_recovery_s, find_slowest(recoveries)),
        ("max_catch_up_s", expect.max_catch_up_s, find_slowest(catch_ups.clone().map(|(_, time_s)| time_s))),
        ("max_backlog", expect.max_backlog, has_block.then_some(summary.combine.max_backlog as f64)),
        (
            "max_honest_blamed",
            expect.max_honest_blamed,
            has_statistics.then_some(summary.combine.honest_blamed.len() as f64),
        ),
        ("max_transaction_p99_ms", expect.max_transaction_p99_ms, transactions.latency_ms.p99),
        (
            "max_batch_p99_ms",
            expect.max_batch_p99_ms,
            summary.batches.as_ref().and_then(|own| own.latency_ms.p99),
        ),
        ("max_missed_slot_fraction", expect.max_missed_slot_fraction, Some(missed_fraction)),
        (
            "max_success_p99_ms",
            expect.max_success_p99_ms,
            summary.executions.and_then(|own| own.latency_ms.p99),
        ),
        ("max_missed_slots", expect.max_missed_slots, Some(rounds.missed_slots as f64)),
        ("max_activation_s", expect.max_activation_s, find_slowest(activations)),
        (
            "max_validator_rss_mb",
            expect.max_validator_rss_mb,
            has_statistics.then_some(summary.resources.max_validator_rss_mb),
        ),
        ("max_disk_growth_ratio", expect.max_disk_growth_ratio, compute_growth(|own| own.disk_mb)),
        ("max_rss_growth_ratio", expect.max_rss_growth_ratio, compute_growth(|own| own.rss_mb)),
        ("max_p99_ratio", expect.max_p99_ratio, p99_ratio),
        (
            "max_time_to_normal_s",
            expect.max_time_to_normal_s,
            disturbance.and_then(|own| own.time_to_normal_s),
        ),
        ("max_failed_transactions", expect.max_failed_transactions, Some(failure_count as f64)),
        ("max_refusal_p99_ms", expect.max_refusal_p99_ms, analysis.compute_refusal_p99_ms()),
        (
            "max_first_saved_block_s",
            expect.max_first_saved_block_s,
            summary.startup.map(|startup| startup.first_saved_block_s),
        ),
        (
            "max_mean_cpu_ms_per_block",
            expect.max_mean_cpu_ms_per_block,
            busiest_cpu_ms.and(Some(summary.resources.cpu_ms_per_validator_block_without_combine)),
        ),
        ("max_busiest_cpu_ms_per_block", expect.max_busiest_cpu_ms_per_block, busiest_cpu_ms),
        (
            "max_messages_per_block",
            expect.max_messages_per_block,
            summary.resources.messages_per_validator_block,
        ),
        (
            "max_handshakes_per_block",
            expect.max_handshakes_per_block,
            summary.resources.handshakes_per_validator_block,
        ),
        (
            "max_signature_checks_per_block",
            expect.max_signature_checks_per_block,
            summary.resources.signature_checks_per_validator_block,
        ),
    ];
    let best_mbit_s = transactions.best_warmup_throughput_mbit_s.filter(|&best_mbit_s| best_mbit_s > 0.0);
    let throughput_fraction = transactions.throughput_mbit_s.zip(best_mbit_s).map(|(own, best)| own / best);
    let rates =
        catch_ups.map(|(fault, catch_up_s)| Some(compute_catch_up_rate(recording, fault, catch_up_s?)));
    let lowest_rate = rates.collect::<Option<Vec<_>>>().and_then(|rates| rates.into_iter().reduce(f64::min));
    let batches = summary.batches.as_ref().filter(|own| own.scheduled > 0);
    let batch_fraction = batches.map(|own| own.completed as f64 / own.scheduled as f64);
    let lower_bounds = [
        (
            "min_completed_transaction_fraction",
            expect.min_completed_transaction_fraction,
            compute_completed_fraction(transactions),
        ),
        ("min_completed_batch_fraction", expect.min_completed_batch_fraction, batch_fraction),
        ("min_catch_up_rate", expect.min_catch_up_rate, lowest_rate),
        ("min_throughput_mbit_s", expect.min_throughput_mbit_s, transactions.throughput_mbit_s),
        ("min_throughput_fraction", expect.min_throughput_fraction, throughput_fraction),
    ];
    let sender_bounds = expect.min_completed_sender_fraction.iter().map(|(name, &limit)| {
        let measured = summary.named_senders.get(name).and_then(compute_completed_fraction);
        (format!("min_completed_sender_fraction.{name}"), Some(limit), measured)
    });
    let limits = measurements
        .into_iter()
        .chain(lower_bounds)
        .chain(expect.settled.iter().flat_map(|settled| measure_settled(settled, analysis, summary)))
        .map(|(key, limit, value)| (key.to_owned(), limit, value));
    // A step of a clock changes the latencies, the load and the measured window.
    let has_valid_times = recording.iter_clock_steps().next().is_none();
    let expectations = limits.chain(sender_bounds).filter_map(|(key, limit, measured)| {
        let (limit, measured) = (limit?, measured.filter(|_| has_valid_times));
        let is_met = measured.is_some_and(|value| {
            if key.trim_start_matches("settled.").starts_with("min_") {
                value >= limit
            } else {
                value <= limit
            }
        });
        Some(Expectation { key, limit, measured, is_met })
    });
    expectations.collect()
}
