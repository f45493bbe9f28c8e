//! The summary and the check, on a really certified history that each test doctors.

mod answers;
mod availability;
mod changes;
mod clock_steps;
mod disks;
mod epochs;
mod exemptions;
mod files;
mod limits;
mod outcomes;
mod refusals;
mod support;
mod transaction_steps;

use std::path::Path;

use support::{FIRST_SLOT, Run, SLOT_US};
use tiercert_bench::{
    Host, format_summary,
    history::{Event, HostUsage, Outcome, ValidatorUsage},
    scenario::Scenario,
};
use tiercert_report::results::Summary;
use tiercert_types::{Bitmap, Hash, Level};

#[test]
fn clean_run_reports_the_slowest_observer() {
    let summary = Run::new().summarize();
    assert_eq!(summary.violations, []);
    assert_eq!((summary.rounds.scheduled, summary.rounds.completed, summary.saved_disk_count), (4, 4, 4));
    assert_eq!(Level::ALL.map(|level| summary.latency_ms.get(level).p99), [101.0, 201.0, 301.0].map(Some));
    assert_eq!(summary.transactions.completed, summary.transactions.scheduled);
    assert_eq!(summary.transactions.latency_ms.max, Some(500.0));
}

#[test]
fn missed_slot_takes_the_latency_of_the_next_block() {
    let mut run = Run::with_slots(&[0, 2, 3]);
    run.history.header.scenario.expect.no_missed_slot_after_s = Some(0.25);
    run.history.header.scenario.expect.max_round_ms = Some(701.0);
    run.history.header.scenario.expect.max_recovery_s = Some(100.0);
    let summary = run.summarize();
    let round = summary.round_rows[1];
    assert_eq!((round.is_missed, round.height, round.latency_ms.full), (true, Some(2), Some(701.0)));
    let outcomes: Vec<_> = summary.expectations.iter().map(|entry| (entry.measured, entry.is_met)).collect();
    assert_eq!(outcomes, [(Some(701.0), true), (Some(0.5), false), (None, false)]);
}

#[test]
fn round_that_one_observer_misses_or_sees_late_is_a_timeout() {
    let mut run = Run::new();
    run.remove_observations(|other| other.observer == 1 && other.finality.header.height == 4);
    run.get_observation(Level::Full, 3).time_us = 2 * SLOT_US + 11_000_000;
    let summary = run.summarize();
    assert_eq!((summary.rounds.completed, summary.rounds.timed_out), (3, 1));
    assert_eq!((summary.latency_ms.full.p99, summary.p99_without_timeouts_ms.full), (None, Some(201.0)));
    let round = summary.round_rows[2];
    assert_eq!((round.latency_ms.full, round.late_full_ms), (None, Some(11_000.0)));
}

#[test]
fn transactions_and_observations_of_a_missing_host_are_timeouts() {
    let mut run = Run::new();
    let host = Host { address: "localhost".into(), region: "a".into(), clients: true, base_port: 8000 };
    run.history.header.hosts = vec![host; 2];
    run.remove_observations(|other| other.observer == 1);
    let Summary { rounds, transactions, violations, incomplete_hosts, .. } = run.summarize();
    assert_eq!((rounds.timed_out, violations, incomplete_hosts), (4, vec![], vec![1]));
    assert!(transactions.completed > 0 && transactions.timed_out > 0, "{transactions:?}");
}

#[test]
fn two_certified_blocks_at_one_height_break_p1() {
    let mut run = Run::new();
    let fork = run.chain.build_finality(&run.chain.build_final_block(None, FIRST_SLOT - 1, &[]));
    run.get_observation(Level::Preliminary, 1).finality = fork;
    run.assert_violation("P1", "height 1 has different blocks");
}

#[test]
fn other_block_in_a_proof_or_on_a_disk_breaks_p1() {
    let block_hash = Hash::compute(&[b"fork"]);
    for event in [
        Event::ProvenBlock(2, block_hash),
        Event::Disk { validator: 0, height: 2, block_hash },
        Event::DiskAtKill { validator: 0, time_us: 0, height: 2, block_hash },
    ] {
        let mut run = Run::new();
        run.add_event(event);
        run.assert_violation("P1", "height 2 has different blocks");
    }
}

#[test]
fn errors_that_clients_reported_are_violations() {
    let mut run = Run::new();
    run.add_event(Event::ParentMismatch("wrong parent".into()));
    run.add_event(Event::InvalidResponse("wrong signature".into()));
    run.assert_violation("P1", "wrong parent");
    run.assert_violation("P2", "wrong signature");
}

#[test]
fn full_certificate_with_another_signature_or_too_few_shares_breaks_p2() {
    let mut run = Run::new();
    run.get_observation(Level::Full, 2).finality.full =
        run.get_observation(Level::Full, 1).finality.full.clone();
    run.assert_violation("P2", "height 2");
    let full = run.get_observation(Level::Full, 3).finality.full.as_mut().unwrap();
    full.contributors = Bitmap::from_indices(4, [0, 1]);
    run.assert_violation("P2", "height 3");
}

#[test]
fn full_certificate_without_a_valid_preliminary_one_breaks_p3() {
    let mut run = Run::new();
    run.get_observation(Level::Full, 2).finality.preliminary.signature = Default::default();
    run.assert_violation("P3", "does not verify");
}

#[test]
fn skipped_or_retracted_height_breaks_p3() {
    let mut run = Run::new();
    let repeated = run.get_observation(Level::Full, 3).clone();
    run.add_event(Event::Observation(Box::new(repeated)));
    run.assert_violation("P3", "follows height 4");
    run.remove_observations(|other| other.finality.header.height == 2);
    run.assert_violation("P3", "follows height 1");
}

#[test]
fn repeated_slot_or_finality_before_the_slot_breaks_p3() {
    let mut run = Run::with_slots(&[0, 1, 1, 3]);
    run.assert_violation("P3", "not after its parent's");
    run.get_observation(Level::Preliminary, 4).time_us = 3 * SLOT_US - 25_001;
    run.assert_violation("P3", "before its slot");
}

#[test]
fn transaction_with_no_outcome_or_two_breaks_p5() {
    let mut run = Run::new();
    run.add_event(Event::Transaction(3, Outcome::Refused));
    run.assert_violation("P5", "1 of host 0's");
    run.history.events.retain(|event| !matches!(event, Event::Transaction(5, _)));
    run.assert_violation("P5", "2 of host 0's");
}

#[test]
fn transaction_in_two_blocks_is_a_violation() {
    let mut run = Run::new();
    run.add_event(Event::Duplicate(3, Outcome::Proven(1, 1, 3)));
    assert_eq!(run.summarize().violations, []);
    run.add_event(Event::Duplicate(4, Outcome::Proven(1, 2, 0)));
    run.assert_violation("transactions", "[(1, 4), (2, 0)]");
    run.add_event(Event::RepeatedTransaction(Hash::default(), [1, 2]));
    run.assert_violation("transactions", "is in the blocks [1, 2]");
}

#[test]
fn two_transactions_at_one_position_are_a_violation() {
    let mut run = Run::new();
    run.add_event(Event::Transaction(1000, Outcome::Proven(1, 2, 3)));
    run.assert_no_violation();
    run.add_event(Event::Transaction(1001, Outcome::Proven(1, 1, 3)));
    run.assert_violation(
        "transactions",
        "transaction 1001 of host 0 both have a proof for index 3 of height 1",
    );
}

#[test]
fn completed_fraction_below_its_limit_is_missed() {
    let mut run = Run::new();
    run.history.header.scenario.expect.min_completed_transaction_fraction = Some(0.25);
    let required_count = run.summarize().transactions.scheduled.div_ceil(4);
    for (completed_count, is_met) in [(required_count, true), (required_count - 1, false)] {
        run.refuse_transactions_from(completed_count);
        assert_eq!(run.summarize().expectations[0].is_met, is_met, "{completed_count} completed");
    }
    run.history.header.scenario.load.transactions_per_second = 0.0;
    assert!(!run.summarize().expectations[0].is_met);
}

#[test]
fn refusal_of_every_transaction_fails_every_fault_scenario() {
    let mut run = Run::new();
    run.refuse_transactions_from(0);
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/faults");
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        run.history.header.scenario.expect = Scenario::read(&path, &[]).unwrap().expect;
        let text = format_summary(&run.summarize());
        let expected = "min_completed_transaction_fraction = 0.25: MISSED, measured 0.000";
        assert!(text.contains(expected), "{}: {text}", path.display());
    }
}

#[test]
fn costs_have_no_value_without_statistics_or_without_a_block() {
    let mut run = Run::new();
    let assert_costs = |run: &Run, combine_cost: &str, validator_cost: &str| {
        let text = format_summary(&run.summarize());
        assert!(text.contains(&format!("combine: {combine_cost}")), "{text}");
        assert!(text.contains(&format!("a validator and block: {validator_cost}")), "{text}");
    };
    assert_costs(&run, "no value (no validator statistics)", "no value (no validator statistics)");
    assert!(run.summarize().combine.cpu_ms_per_block.is_sign_positive());
    run.add_event(Event::HostUsage(HostUsage { span_s: 2.0, ..Default::default() }));
    let usage = ValidatorUsage { running_s: 2.0, cpu_us: 8000, ..Default::default() };
    run.add_event(Event::ValidatorUsage(Box::new(usage)));
    assert_costs(&run, "0.0 ms a block", "CPU 2.00 ms");
    run.remove_observations(|_| true);
    assert_costs(&run, "no value (no block", "no value (no block");
}
