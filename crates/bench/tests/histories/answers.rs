//! Stale and wrong negative answers. Clients first see height 4 at 1.6, 1.7 and 1.8 s, by level.

use tiercert_bench::history::{Answer, Event, FinalTransaction, Outcome, Refusal, Request};
use tiercert_types::{Hash, Level};

use crate::support::Run;

const TRANSACTION: FinalTransaction = FinalTransaction { height: 4, expires_us: 2_000_000 };

fn add_refused_probe(run: &mut Run, sent_us: i64, request: Request, reason: &str) {
    run.add_request(sent_us, request, Answer::Refused).reason = Some(reason.into());
}

/// Adds the refusal, at 10 s, of a transaction that expires at `expires_us`.
fn add_refusal(run: &mut Run, ordinal: u64, expires_us: i64, reasons: &[&str]) {
    let reasons = reasons.iter().map(|reason| (2, reason.to_string())).collect();
    let refusal = Refusal { ordinal, is_duplicate: false, time_us: 10_000_000, expires_us, reasons };
    run.add_event(Event::Refusal(Box::new(refusal)));
}

#[test]
fn latest_that_was_superseded_longer_than_the_limit_of_its_level_is_a_violation() {
    for (level, limit_us) in Level::ALL.into_iter().zip([4_600_000, 5_900_000, 6_000_000]) {
        let mut run = Run::new();
        let block = Some((3, run.get_observation(level, 3).finality.block_hash));
        run.add_request(limit_us, Request::Latest(level), Answer::Served).block = block;
        run.assert_no_violation();
        run.add_request(limit_us + 1000, Request::Latest(level), Answer::Served).block = block;
        run.assert_violation("answers", &format!("served height 3 as the latest at level {level}"));
    }
}

#[test]
fn not_found_for_what_clients_saw_longer_than_the_limit_ago_is_a_violation() {
    for request in [Request::Finality(Level::Saved, 4), Request::Lookup(TRANSACTION)] {
        let mut run = Run::new();
        add_refused_probe(&mut run, 5_900_000, request, "not_found");
        add_refused_probe(&mut run, 9_000_000, request, "syncing");
        add_refused_probe(&mut run, 9_000_000, Request::Finality(Level::Full, 5), "not_found");
        add_refused_probe(&mut run, 62_000_000, Request::Lookup(TRANSACTION), "not_found");
        run.assert_no_violation();
        add_refused_probe(&mut run, 6_100_000, request, "not_found");
        run.assert_violation("answers", "answered `not_found` at 6.100 s");
    }
}

#[test]
fn expired_for_a_final_transaction_is_a_violation() {
    let mut run = Run::new();
    add_refused_probe(&mut run, 2_100_000, Request::Resubmission(TRANSACTION), "expired");
    run.assert_violation("answers", "answered `expired` at 2.100 s for a final transaction");

    let mut run = Run::new();
    run.refuse_transactions_from(3);
    add_refusal(&mut run, 3, 9_000_000, &["expired"]);
    run.assert_no_violation();
    run.add_event(Event::Duplicate(3, Outcome::Proven(1, 1, 3)));
    run.assert_violation("answers", "for a transaction that has a proof");
}

#[test]
fn validator_with_a_wrong_clock_may_refuse_but_not_reject_a_valid_transaction() {
    for code in ["expired", "invalid_request"] {
        let create_run = |skew_start_us, reason| {
            let mut run = Run::new();
            let fault = r#"{ kind = "clock_skew", target.count = 0, offset_ms = -3600000 }"#;
            run.inject_fault(fault, &[2], skew_start_us, None);
            run.refuse_transactions_from(3);
            add_refusal(&mut run, 3, 25_000_000, &[reason]);
            add_refused_probe(&mut run, 10_000_000, Request::Latest(Level::Full), "syncing");
            run
        };
        create_run(0, "syncing").assert_no_violation();
        create_run(8_000_000, code).assert_no_violation();
        create_run(0, code)
            .assert_violation("answers", &format!("validator 2 answered `{code}` at 10.000 s"));
        let mut run = Run::new();
        add_refused_probe(&mut run, 1_000_000, Request::Submission, code);
        run.assert_violation("answers", &format!("answered `{code}` at 1.001 s"));
    }
}

#[test]
fn probe_that_names_another_block_or_height_is_a_violation() {
    let mut run = Run::new();
    run.add_request(0, Request::Lookup(TRANSACTION), Answer::Served).block = Some((3, Hash::default()));
    run.assert_violation("P1", "height 3 has different blocks");
    run.assert_violation("transactions", "proved a transaction of height 4 at height 3");
}

#[test]
fn refusals_are_counted_by_the_last_reason_that_a_validator_gave() {
    let mut run = Run::new();
    run.refuse_transactions_from(0);
    add_refusal(&mut run, 0, 0, &["syncing", "overloaded", "unreachable"]);
    add_refusal(&mut run, 1, 0, &["unreachable"]);
    let transactions = run.summarize().transactions;
    let expected = [("overloaded", 1), ("unreachable", 1), ("unrecorded", transactions.refused - 2)];
    assert_eq!(transactions.refusal_reasons, expected.map(|(reason, count)| (reason.into(), count)).into());
}

#[test]
fn request_for_a_height_that_gets_another_real_block_is_a_violation() {
    let mut run = Run::new();
    let block = Some((3, run.get_observation(Level::Full, 3).finality.block_hash));
    run.add_request(0, Request::Finality(Level::Full, 3), Answer::Served).block = block;
    run.assert_no_violation();
    run.add_request(0, Request::Finality(Level::Full, 2), Answer::Served).block = block;
    run.assert_violation("answers", "a request for height 2 with height 3");
}
