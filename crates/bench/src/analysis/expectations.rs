//! Compares a summary with the limits in the scenario's `[expect]` table.

use tiercert_report::results::{Expectation, Summary, Transactions};

use super::{faults::compute_catch_up_rate, ranking::find_slowest};
use crate::recording::Recording;

/// A limit on something that never happened, such as a recovery, is missed.
pub(super) fn evaluate_expectations(recording: &Recording, summary: &Summary) -> Vec<Expectation> {
    let expect = &recording.plan.scenario.expect;
    let last_miss_s =
        summary.round_rows.iter().rfind(|round| round.is_missed).map_or(0.0, |round| round.time_s);
    let recoveries = summary.outages.iter().map(|outage| outage.recovery_s);
    let faults = recording.get_faults().iter().map(|(_, fault)| fault).zip(&summary.faults);
    let catch_ups =
        faults.filter(|(fault, _)| fault.has_catch_up).map(|(fault, outcome)| (fault, outcome.catch_up_s));
    let measurements = [
        ("max_round_ms", expect.max_round_ms, summary.latency_ms.full.max),
        ("max_full_p99_ms", expect.max_full_p99_ms, summary.latency_ms.full.p99),
        ("max_timeouts", expect.max_timeouts, Some(summary.rounds.timed_out as f64)),
        ("no_missed_slot_after_s", expect.no_missed_slot_after_s, Some(last_miss_s)),
        ("max_recovery_s", expect.max_recovery_s, find_slowest(recoveries)),
        ("max_catch_up_s", expect.max_catch_up_s, find_slowest(catch_ups.clone().map(|(_, time_s)| time_s))),
        ("max_backlog", expect.max_backlog, Some(summary.combine.max_backlog as f64)),
        ("max_honest_blamed", expect.max_honest_blamed, Some(summary.combine.honest_blamed.len() as f64)),
        ("max_transaction_p99_ms", expect.max_transaction_p99_ms, summary.transactions.latency_ms.p99),
    ];
    let Transactions { scheduled, completed, .. } = summary.transactions;
    let rates =
        catch_ups.map(|(fault, catch_up_s)| Some(compute_catch_up_rate(recording, fault, catch_up_s?)));
    let lowest_rate = rates.collect::<Option<Vec<_>>>().and_then(|rates| rates.into_iter().reduce(f64::min));
    let lower_bounds = [
        (
            "min_completed_transaction_fraction",
            expect.min_completed_transaction_fraction.filter(|_| scheduled > 0),
            Some(completed as f64 / scheduled as f64),
        ),
        ("min_catch_up_rate", expect.min_catch_up_rate, lowest_rate),
    ];
    let expectations = measurements.into_iter().chain(lower_bounds).filter_map(|(key, limit, measured)| {
        let limit = limit?;
        let is_met = measured
            .is_some_and(|value| if key.starts_with("min_") { value >= limit } else { value <= limit });
        Some(Expectation { key: key.into(), limit, measured, is_met })
    });
    expectations.collect()
}
