//! Compares a summary with the limits in the scenario's `[expect]` table.

use tiercert_report::results::{Expectation, Summary, Transactions};

use super::find_slowest;
use crate::{Recording, scenario::Expect};

/// A limit on something that never happened, such as a recovery, is missed.
pub(super) fn evaluate_expectations(recording: &Recording, summary: &Summary) -> Vec<Expectation> {
    let (plan, expect) = (&recording.plan, &recording.plan.scenario.expect);
    let last_miss_s =
        summary.round_rows.iter().rfind(|round| round.is_missed).map_or(0.0, |round| round.time_s);
    let recoveries = summary.outages.iter().map(|outage| outage.recovery_s);
    let faults = recording.list_faults().into_iter().zip(&summary.faults);
    let catch_ups = faults
        .filter(|((index, _), _)| plan.scenario.faults[*index].kind.requires_catch_up())
        .filter(|((index, _), _)| plan.faults[*index].end_us.is_some())
        .map(|(_, outcome)| outcome.catch_up_s);
    let measurements = [
        ("max_round_ms", expect.max_round_ms, summary.latency_ms.full.max),
        ("max_full_p99_ms", expect.max_full_p99_ms, summary.latency_ms.full.p99),
        ("max_timeouts", expect.max_timeouts, Some(summary.rounds.timed_out as f64)),
        ("no_missed_slot_after_s", expect.no_missed_slot_after_s, Some(last_miss_s)),
        ("max_recovery_s", expect.max_recovery_s, find_slowest(recoveries)),
        ("max_catch_up_s", expect.max_catch_up_s, find_slowest(catch_ups)),
        ("max_backlog", expect.max_backlog, Some(summary.combine.max_backlog as f64)),
        ("max_honest_blamed", expect.max_honest_blamed, Some(summary.combine.honest_blamed.len() as f64)),
        ("max_transaction_p99_ms", expect.max_transaction_p99_ms, summary.transactions.latency_ms.p99),
    ];
    let expectations = measurements.into_iter().filter_map(|(key, limit, measured)| {
        let limit = limit?;
        Some(Expectation {
            key: key.into(),
            limit,
            measured,
            is_met: measured.is_some_and(|value| value <= limit),
        })
    });
    expectations.chain(evaluate_completed_fraction(expect, &summary.transactions)).collect()
}

fn evaluate_completed_fraction(expect: &Expect, transactions: &Transactions) -> Option<Expectation> {
    let limit = expect.min_completed_transaction_fraction.filter(|_| transactions.scheduled > 0)?;
    let fraction = transactions.completed as f64 / transactions.scheduled as f64;
    Some(Expectation {
        key: "min_completed_transaction_fraction".into(),
        limit,
        measured: Some(fraction),
        is_met: fraction >= limit,
    })
}
