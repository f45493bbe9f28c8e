//! A wrong clock rejects no valid submission and records no latency, also before the protocol reports it.

use tiercert_types::{Level, State};

use crate::{
    client::build_submission,
    validator::{Validator, build_transaction, get_time_ms},
};

const HOUR_MS: i64 = 3_600_000;

#[tokio::test]
async fn a_clock_that_is_behind_accepts_the_longest_valid_expiry() {
    // The first case has only the local clock to judge by.
    for (has_block, offset_ms) in [(false, -1000), (true, -1000), (true, -1200), (true, -HOUR_MS)] {
        let (mut validator, time_ms) = (Validator::start(), get_time_ms());
        if has_block {
            validator.save_block(Some(time_ms), &[]);
        }
        validator.ledger.set_clock_offset_us(offset_ms * 1000);
        let submission = build_submission("", &build_transaction("payment", time_ms + 120_000));
        assert_eq!(validator.send(submission).await.status, 202, "offset {offset_ms} ms");
    }
}

#[tokio::test]
async fn only_a_ready_validator_with_a_plausible_clock_rejects_a_distant_expiry() {
    let mut validator = Validator::start();
    let build_request = || build_submission("", &build_transaction("payment", get_time_ms() + 200_000));
    validator.set_state(State::Syncing);
    validator.send(build_request()).await.assert_error(503, "syncing");
    validator.set_state(State::Ready);
    validator.save_block(Some(get_time_ms()), &[]);
    validator.send(build_request()).await.assert_error(400, "invalid_request");
    validator.ledger.set_clock_offset_us(-HOUR_MS * 1000);
    assert!(validator.send(build_request()).await.assert_error(503, "syncing").contains("clock"));
}

#[tokio::test]
async fn a_clock_that_is_two_seconds_ahead_pools_a_transaction_that_expires_sooner() {
    for (query, status) in [("?wait=full&timeout_ms=60000", 200), ("", 202)] {
        let mut validator = Validator::start();
        validator.save_block(Some(get_time_ms()), &[]);
        validator.ledger.set_clock_offset_us(2_000_000);
        let transaction = build_transaction("payment", get_time_ms() + 1500);
        let request = validator.spawn_request(build_submission(query, &transaction));
        validator.wait_for_submissions(1).await;
        validator.save_block(None, &[transaction]);
        assert_eq!(request.await.unwrap().status, status);
    }
}

#[tokio::test]
async fn no_latency_is_recorded_after_a_step_of_the_clock() {
    for offset_ms in [-HOUR_MS, -5000, 5000, HOUR_MS] {
        let mut validator = Validator::start();
        validator.save_block(Some(get_time_ms() + 600), &[]);
        validator.ledger.set_clock_offset_us(offset_ms * 1000);
        validator.save_empty_blocks(1);
        for level in Level::ALL {
            let series = format!("tiercert_finality_latency_seconds_count{{level=\"{level}\"}}");
            assert_eq!(validator.get_metric(&series).await, Some(1.0), "offset {offset_ms} ms");
        }
    }
}

#[tokio::test]
async fn no_latency_is_recorded_by_a_clock_that_was_wrong_from_the_start() {
    let mut validator = Validator::start();
    for offset_ms in [-HOUR_MS / 2, HOUR_MS] {
        validator.save_block(Some(get_time_ms().saturating_add_signed(offset_ms)), &[]);
    }
    let series = r#"tiercert_finality_latency_seconds_count{level="full"}"#;
    assert_eq!(validator.get_metric(series).await, Some(0.0));
}
