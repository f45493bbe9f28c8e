//! Reading blocks and finality objects, and the error form.

use std::{sync::Arc, time::Duration};

use serde_json::{Value, json};
use tiercert_api::SteadyInstant;
use tiercert_crypto::testing::TestChain;
use tiercert_types::{
    FinalBlock, Finality, Genesis, Health, Level, NotReadyReason, Record, State, Status, TransactionProof,
    ValidatorIndex,
};

use crate::{
    client::{build_get, build_request, build_submission, wait_until},
    validator::{Validator, build_health, build_transactions},
};

#[tokio::test]
async fn a_height_is_served_at_exactly_the_levels_that_it_has_reached() {
    let mut validator = Validator::start();
    validator.get("/v1/finality/latest").await.assert_error(404, "not_found");
    let block = validator.seal_block(None, &[]);
    for reached in Level::ALL {
        validator.publish_level(&block, reached);
        for (level, segment) in Level::ALL.into_iter().flat_map(|level| [(level, "1"), (level, "latest")]) {
            let reply = validator.get(&format!("/v1/finality/{segment}?level={level}")).await;
            if level <= reached {
                assert_eq!(validator.verifier.verify_finality(&reply.parse(200), level).unwrap(), level);
            } else {
                reply.assert_error(404, "not_found");
            }
        }
    }
    let finality: Finality = validator.get("/v1/finality/1").await.parse(200);
    assert_eq!((finality.full, finality.saved), (Some(block.full), None));
}

#[tokio::test]
async fn stored_heights_are_served_in_every_state_and_leave_memory() {
    let mut validator = Validator::start();
    let transactions = build_transactions(1500, 20);
    let FinalBlock { block, .. } = validator.save_block(None, &transactions);
    validator.save_empty_blocks(40);
    assert_eq!(Arc::strong_count(&block), 1);
    for state in [State::Ready, State::NoQuorum, State::Syncing] {
        validator.set_state(state);
        let expected =
            json!({"header": block.header, "block_hash": block.hash, "transactions": transactions});
        assert_eq!(validator.get("/v1/blocks/1").await.parse::<Value>(200), expected);
        let path = format!("/v1/blocks/1/transactions/{}?level=saved", block.transaction_ids[777]);
        let proof: TransactionProof = validator.get(&path).await.parse(200);
        validator.verifier.verify_transaction(&proof, Level::Saved).unwrap();
        assert_eq!((proof.index, proof.finality.saved.unwrap().height), (777, 41));
    }
    for path in ["/v1/finality/latest", "/v1/finality/42", "/v1/blocks/42", "/health/ready"] {
        validator.get(path).await.assert_error(503, "syncing");
    }
}

#[tokio::test]
async fn heights_stay_in_memory_until_storage_has_them() {
    let mut validator = Validator::start();
    for _ in 0..40 {
        let block = validator.seal_block(None, &[]);
        validator.publish_level(&block, Level::Preliminary);
        validator.publish_level(&block, Level::Full);
    }
    assert_eq!(validator.get("/v1/finality/1").await.parse::<Finality>(200).header.height, 1);
    assert_eq!(validator.get("/v1/blocks/1").await.parse::<Value>(200)["header"]["height"], 1);
}

#[tokio::test]
async fn a_damaged_height_is_refused_until_its_repair_and_never_skipped() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(2);
    let block = validator.save_block(None, &[]);
    validator.save_empty_blocks(30);
    validator.damage_storage(&block.full.signature.0);
    for path in ["/v1/finality/3", "/v1/blocks/3"] {
        assert!(validator.get(path).await.assert_error(503, "syncing").contains("height 3"));
    }
    assert_eq!(validator.get_metric("tiercert_damaged_heights").await, Some(1.0));
    let mut stream = validator.open_stream(build_get("/v1/finality/stream?from_height=1")).await;
    stream.expect_height(1).await;
    stream.expect_height(2).await;
    stream.expect_error("syncing").await;
    validator.writer.append(&[Record::Final(block.clone())]).unwrap();
    assert_eq!(validator.get("/v1/finality/3").await.parse::<Finality>(200).block_hash, block.block.hash);
}

#[tokio::test]
async fn every_bad_request_gets_the_json_error_form_with_its_cause() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(1);
    let absent_id_path = format!("/v1/blocks/1/transactions/{}", "ab".repeat(32));
    for (method, path, body, status, code, cause) in [
        ("GET", "/v2/status", "", 404, "not_found", "/v2/status"),
        ("GET", "/v1/blocks/0", "", 404, "not_found", "height 0"),
        ("GET", "/v1/blocks/18446744073709551615", "", 404, "not_found", "preliminary height 1"),
        ("GET", &absent_id_path, "", 404, "not_found", "abab"),
        ("DELETE", "/v1/status", "", 405, "method_not_allowed", "DELETE"),
        ("GET", "/v1/transactions", "", 405, "method_not_allowed", "GET"),
        ("GET", "/v1/blocks/-1", "", 400, "invalid_request", "-1"),
        ("GET", "/v1/blocks/%ff", "", 400, "invalid_request", "height"),
        ("GET", "/v1/transactions/abc", "", 400, "invalid_request", "64 hexadecimal digits"),
        ("GET", "/v1/finality/1?level=final", "", 400, "invalid_request", "final"),
        ("GET", "/v1/finality/1?levl=saved", "", 400, "invalid_request", "levl"),
        ("GET", "/v1/finality/stream?from_height=x", "", 400, "invalid_request", "from_height"),
        ("POST", "/v1/transactions?wait=true", "{}", 400, "invalid_request", "wait"),
        ("POST", "/v1/transactions", "", 400, "invalid_request", "JSON"),
        ("POST", "/v1/transactions", r#"{"payload": "00"}"#, 400, "invalid_request", "expires_at_ms"),
        (
            "POST",
            "/v1/transactions",
            r#"{"payload": "0g", "expires_at_ms": 1}"#,
            400,
            "invalid_request",
            "payload",
        ),
        ("PUT", "/v1/development/faults", r#"{"delay": 1}"#, 400, "invalid_request", "delay"),
        ("PUT", "/v1/development/faults", r#"{"blocked_peers": [4]}"#, 400, "invalid_request", "index 4"),
        (
            "PUT",
            "/v1/development/faults",
            r#"{"forge_probability": 2}"#,
            400,
            "invalid_request",
            "forge_probability",
        ),
    ] {
        let message = validator.send(build_request(method, path, body)).await.assert_error(status, code);
        assert!(message.contains(cause), "{method} {path}: {message}");
    }
    assert_eq!(validator.send(build_request("DELETE", "/v1/status", "")).await.headers["allow"], "GET,HEAD");
}

#[tokio::test]
async fn status_and_genesis_describe_the_validator() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(2);
    let block = validator.seal_block(None, &[]);
    validator.publish_level(&block, Level::Preliminary);
    let expected = json!({"index": 2, "version": env!("CARGO_PKG_VERSION"), "state": "ready", "voting": true,
        "preliminary_height": 3, "full_height": 2, "saved_height": 2,
        "chain_id": validator.chain.genesis.chain_id, "not_ready_reason": null, "down_validators": [],
        "quorum_margin": 1, "clock_error_ms": 0, "vote_log": "unconfirmed", "drain": null, "role": "validator",
        "epoch": 0, "earliest_height": 1, "archive": false, "archived_height": 0});
    assert_eq!(validator.get("/v1/status").await.parse::<Value>(200), expected);
    assert_eq!(validator.get("/v1/genesis").await.parse::<Genesis>(200), *validator.chain.genesis);
    let compact_genesis = validator.get("/v1/genesis/compact").await.parse::<Genesis>(200);
    assert_eq!(compact_genesis, validator.chain.genesis.to_compact());
}

#[tokio::test]
async fn the_status_and_refusals_name_the_reason_and_the_validators_that_are_down() {
    let validator = Validator::start();
    for reason in NotReadyReason::ALL {
        validator.set_health(&Health {
            not_ready_reason: Some(reason),
            is_voting: false,
            down_validators: vec![ValidatorIndex(0), ValidatorIndex(3)],
            quorum_margin: -1,
            clock_error_ms: -4000,
            ..Health::default()
        });
        let status: Status = validator.get("/health/live").await.parse(200);
        let code = if reason == NotReadyReason::NoQuorum { "no_quorum" } else { "syncing" };
        assert_eq!((json!(status.state), status.not_ready_reason), (json!(code), Some(reason)));
        assert_eq!((status.voting, status.down_validators), (false, vec![0, 3]));
        assert_eq!((status.quorum_margin, status.clock_error_ms), (Some(-1), -4000));
        assert_eq!(validator.get("/health/ready").await.assert_error(503, code), reason.to_string());
    }
}

#[test]
fn the_status_of_an_older_validator_is_parsed() {
    let json = json!({"index": 2, "version": "0.1.0", "state": "ready", "voting": true,
        "preliminary_height": 3, "full_height": 2, "saved_height": 2});
    let status: Status = serde_json::from_value(json).unwrap();
    assert_eq!((status.chain_id, status.quorum_margin, status.down_validators), (None, None, vec![]));
}

#[tokio::test]
async fn faults_reach_the_protocol_and_shift_the_clock_only_on_a_development_network() {
    let build_faults =
        || build_request("PUT", "/v1/development/faults", r#"{"clock_offset_us": -3600000000}"#);
    let validator = Validator::start();
    assert_eq!(validator.send(build_faults()).await.status, 200);
    wait_until("the faults", async || validator.protocol.lock().faults.is_some()).await;
    let submission = build_submission("", &build_transactions(1, 8)[0]);
    validator.send(submission).await.assert_error(400, "invalid_request");

    let mut chain = TestChain::new(4, 1);
    Arc::make_mut(&mut chain.genesis).development = false;
    let validator = Validator::start_on_chain(chain, Default::default());
    validator.send(build_faults()).await.assert_error(404, "not_found");
    validator.get("/v1/development/diagnostics").await.assert_error(404, "not_found");
    assert!(!validator.get("/v1/openapi.json").await.text.contains("/v1/development"));
}

/// A hung disk blocks the protocol thread, which then reports no further failure.
#[tokio::test]
async fn the_quorum_margin_expires_without_the_protocol_thread() {
    let validator = Validator::start();
    validator.ledger.set_health(&build_health(None), SteadyInstant::now());
    assert_eq!(validator.ledger.get_status().quorum_margin, Some(1));
    tokio::time::sleep(Duration::from_millis(10_100)).await;
    assert_eq!(validator.ledger.get_status().quorum_margin, Some(-1));
    validator.set_state(State::Ready);
    assert_eq!(validator.ledger.get_status().quorum_margin, Some(1));
}

#[tokio::test]
async fn the_down_validators_expire_without_the_protocol_thread() {
    let validator = Validator::start();
    validator.ledger.set_health(&build_health(None), SteadyInstant::now());
    tokio::time::sleep(Duration::from_millis(10_100)).await;
    assert!(!validator.ledger.get_status().down_validators.is_empty(), "every validator still counts");
}

#[tokio::test]
async fn a_protocol_thread_that_is_blocked_for_2_s_allows_no_further_failure() {
    let [ready, unready] = [(); 2].map(|()| Validator::start());
    ready.set_state(State::Ready);
    unready.ledger.set_health(&build_health(None), SteadyInstant::now());
    tokio::time::sleep(Duration::from_millis(2100)).await;
    assert_eq!(ready.ledger.get_status().quorum_margin, Some(0));
    let Status { quorum_margin, down_validators, voting, .. } = unready.ledger.get_status();
    assert_eq!((quorum_margin, down_validators, voting), (Some(-1), vec![0, 1, 2, 3], false));
}

#[tokio::test]
async fn the_reason_the_clock_error_and_the_overload_expire_without_the_protocol_thread() {
    let validator = Validator::start();
    let reason = Some(NotReadyReason::FinalityStalled);
    let health = Health { clock_error_ms: 700, is_backlog_full: true, ..build_health(reason) };
    validator.ledger.set_health(&health, SteadyInstant::now());
    tokio::time::sleep(Duration::from_millis(10_100)).await;
    let status = validator.ledger.get_status();
    assert_eq!((status.not_ready_reason, status.clock_error_ms), (Some(NotReadyReason::NoQuorum), 0));
    let submission = build_submission("", &build_transactions(1, 8)[0]);
    validator.send(submission).await.assert_error(503, "no_quorum");
}

#[tokio::test]
async fn a_promoted_follower_has_no_vote_log_until_the_validator_reports_one() {
    let validator = Validator::start();
    validator.ledger.set_validator_index(None);
    validator.set_state(State::Ready);
    validator.ledger.set_validator_index(Some(ValidatorIndex(0)));
    assert_eq!(validator.ledger.get_status().vote_log, None);
    validator.set_state(State::Ready);
    validator.ledger.set_validator_index(Some(ValidatorIndex(1)));
    assert!(validator.ledger.get_status().vote_log.is_some());
}

#[tokio::test]
async fn the_status_of_a_new_epoch_counts_no_vote_of_the_previous_one() {
    let mut validator = Validator::start();
    let health = Health { quorum_margin: 1, ..build_health(None) };
    validator.ledger.set_health(&health, SteadyInstant::now() + Duration::from_secs(600));
    validator.enter_next_epoch();
    let status = validator.ledger.get_status();
    assert_eq!((status.epoch, status.down_validators), (1, Vec::from_iter(0..7)));
    assert!(status.quorum_margin <= Some(0));
}

#[tokio::test]
async fn the_status_has_no_vote_log_and_no_quorum_before_the_protocol_thread_has_run() {
    let (chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
    let (_writer, reader, _) =
        tiercert_storage::open(directory.path(), chain.genesis.chain_id, ValidatorIndex(0)).unwrap();
    let ledger =
        tiercert_api::Ledger::new(chain.genesis, ValidatorIndex(0), reader, Default::default(), None);
    let status = ledger.get_status();
    assert_eq!((status.vote_log, status.quorum_margin), (None, Some(-1)));
}
