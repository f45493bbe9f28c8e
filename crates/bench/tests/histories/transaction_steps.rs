//! The split of a transaction's latency into steps.

use tiercert_bench::{
    format_summary,
    history::{Event, Outcome},
};
use tiercert_report::results::TransactionSteps;

use crate::support::Run;

/// Returns a run in which only the first transaction completes, which is scheduled between slots 0 and 1.
fn create_run(latency_ms: u32, height: u64) -> Run {
    let mut run = Run::new();
    run.refuse_transactions_from(0);
    run.history.events.retain(|event| !matches!(event, Event::Transaction(0, _)));
    run.add_event(Event::Transaction(0, Outcome::Proven(latency_ms * 10, height, 0)));
    run
}

#[test]
fn steps_name_the_missed_slots_and_sum_to_the_latency() {
    let summary = create_run(1800, 4).summarize();
    let trace = summary.transaction_trace.unwrap();
    assert_eq!((trace.sample_count, trace.typical, trace.slowest), (1, trace.all, trace.all));
    let TransactionSteps { next_slot_ms, later_slots_ms, round_ms, proof_ms } = trace.all;
    assert!((0.0..=500.0).contains(&next_slot_ms), "{next_slot_ms}");
    assert_eq!((later_slots_ms, round_ms), (1000.0, 200.0));
    assert!((next_slot_ms + proof_ms - 600.0).abs() < 1e-6, "{trace:?}");
    assert!(format_summary(&summary).contains("later slots 1000/1000, round 200/200"));
}

#[test]
fn late_block_of_an_earlier_slot_has_no_negative_step() {
    let steps = create_run(10, 1).summarize().transaction_trace.unwrap().all;
    assert_eq!((steps.next_slot_ms, steps.later_slots_ms), (0.0, 0.0));
    assert!(steps.round_ms >= 0.0 && (steps.round_ms + steps.proof_ms - 10.0).abs() < 1e-6, "{steps:?}");
}

#[test]
fn run_without_a_completed_transaction_has_no_trace() {
    let mut run = Run::new();
    run.refuse_transactions_from(0);
    assert_eq!(run.summarize().transaction_trace, None);
}
