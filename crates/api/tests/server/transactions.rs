//! Submissions, retries and waits.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, json};
use tiercert_api::{Limits, SteadyInstant};
use tiercert_types::{
    Health, Level, MAX_PAYLOAD_BYTES, NotReadyReason, Refusal, State, Transaction, TransactionProof,
};

use crate::{
    client::{Reply, build_get, build_request, build_submission, connect_http2},
    validator::{Validator, build_health, build_transactions, get_time_ms},
};

const WAITS: &str = "tiercert_http_waits";

#[tokio::test]
async fn a_submission_accepts_upper_case_hex_a_prefix_and_a_byte_order_mark() {
    let validator = Validator::start();
    let transaction =
        Transaction { payload: vec![0xab, 0xcd].into(), expires_at_ms: get_time_ms() + 100_000 };
    let body = format!(
        "\u{feff}{{\"payload\": \"0xABcd\",\r\n\"expires_at_ms\": {}}}\r\n",
        transaction.expires_at_ms
    );
    let reply = validator.send(build_request("POST", "/v1/transactions", body)).await;
    assert_eq!(reply.parse::<Value>(202), json!({"id": transaction.compute_id()}));
    assert_eq!(validator.protocol.lock().submitted_ids, [transaction.compute_id()]);
}

#[tokio::test]
async fn size_and_expiry_limits_are_checked_before_the_protocol_sees_a_transaction() {
    let validator = Validator::start();
    for payload_bytes in [MAX_PAYLOAD_BYTES + 1, 3 << 20] {
        let submission = build_submission("", &build_transactions(1, payload_bytes)[0]);
        validator.send(submission).await.assert_error(413, "too_large");
    }
    for expires_at_ms in [get_time_ms() + 200_000, u64::MAX] {
        let submission = build_submission("", &json!({"payload": "", "expires_at_ms": expires_at_ms}));
        validator.send(submission).await.assert_error(400, "invalid_request");
    }
    let submission = build_submission("?timeout_ms=10", &json!({"payload": "", "expires_at_ms": 0}));
    validator.send(submission).await.assert_error(400, "expired");
    assert_eq!(validator.protocol.lock().submitted_ids, []);
    let largest = build_submission("", &build_transactions(1, MAX_PAYLOAD_BYTES)[0]);
    assert_eq!(validator.send(largest).await.status, 202);
}

#[tokio::test]
async fn a_submission_for_another_chain_goes_no_further_in_any_state() {
    let mut validator = Validator::start();
    let transactions = build_transactions(2, 8);
    validator.save_block(None, &transactions[..1]);
    let (own_id, other_id) = (validator.chain.genesis.chain_id.to_string(), "ab".repeat(32));
    let build = |index: usize, query_id: &str, body_id: Option<&str>| {
        let mut body = json!(transactions[index]);
        body["chain_id"] = json!(body_id);
        build_submission(
            &if query_id.is_empty() { String::new() } else { format!("?chain_id={query_id}") },
            &body,
        )
    };
    for (state, index) in [(State::Syncing, 1), (State::Ready, 0), (State::Ready, 1)] {
        validator.set_state(state);
        for (query_id, body_id) in [
            ("", Some(&*other_id)),
            (&other_id, None),
            (&other_id, Some(&own_id)),
            (&own_id, Some(&other_id)),
        ] {
            let message =
                validator.send(build(index, query_id, body_id)).await.assert_error(400, "wrong_chain");
            assert!(message.contains(&own_id) && message.contains(&other_id), "{message}");
        }
    }
    assert!(
        validator
            .send(build(1, "", Some("ab")))
            .await
            .assert_error(400, "invalid_request")
            .contains("chain_id")
    );
    assert_eq!(validator.protocol.lock().submitted_ids, []);
    assert_eq!(validator.send(build(1, &own_id, Some(&own_id))).await.status, 202);
}

/// The protocol thread may be paused, or blocked by a hung disk, so nothing signals the expiry.
#[tokio::test]
async fn waits_end_when_readiness_expires_without_the_protocol_thread() {
    let mut validator = Validator::start();
    let transactions = build_transactions(2, 8);
    let block = validator.seal_block(None, &transactions[..1]);
    validator.publish_level(&block, Level::Preliminary);
    let spawn =
        |transaction| validator.spawn_request(build_submission("?wait=full&timeout_ms=20000", transaction));
    let requests: Vec<_> = transactions.iter().map(spawn).collect();
    validator.wait_for_metric(WAITS, 2.0).await;
    validator.ledger.set_health(&build_health(None), SteadyInstant::now() + Duration::from_millis(200));
    for request in requests {
        assert!(request.await.unwrap().assert_error(504, "timeout").contains("cannot reach a quorum"));
    }
}

#[tokio::test]
async fn refusals_of_the_protocol_reach_the_client() {
    let validator = Validator::start();
    for (refusal, status, code) in [
        (Refusal::Overloaded, 429, "overloaded"),
        (Refusal::NoQuorum, 503, "no_quorum"),
        (Refusal::Syncing, 503, "syncing"),
    ] {
        validator.protocol.lock().refusal = Some(refusal);
        let reply = validator.send(build_submission("?wait=full", &build_transactions(1, 8)[0])).await;
        reply.assert_error(status, code);
        assert_eq!(reply.headers["retry-after"], "1");
    }
}

#[tokio::test]
async fn each_wait_ends_at_its_own_level() {
    let mut validator = Validator::start();
    let transactions = build_transactions(5, 8);
    let id = transactions[3].compute_id();
    let requests = Level::ALL.map(|level| {
        let submission = build_submission(&format!("?wait={level}&timeout_ms=60000"), &transactions[3]);
        let lookup = build_get(&format!("/v1/transactions/{id}?level={level}&wait=true&timeout_ms=60000"));
        [submission, lookup].map(|request| validator.spawn_request(request))
    });
    validator.wait_for_metric(WAITS, 6.0).await;
    validator.save_empty_blocks(2);
    let block = validator.seal_block(None, &transactions);
    for (level, requests) in Level::ALL.into_iter().zip(requests) {
        let path = format!("/v1/transactions/{id}?level={level}");
        validator.get(&path).await.assert_error(404, "not_found");
        assert!(!requests.iter().any(|request| request.is_finished()));
        validator.publish_level(&block, level);
        for request in requests {
            let proof: TransactionProof = request.await.unwrap().parse(200);
            assert_eq!(validator.verifier.verify_transaction(&proof, level).unwrap(), level);
            assert_eq!(validator.get(&path).await.parse::<TransactionProof>(200), proof);
            assert_eq!((proof.id, proof.index), (id, 3));
        }
    }
}

#[tokio::test]
async fn waits_are_answered_when_blocks_are_published_faster_than_they_are_scanned() {
    let mut validator = Validator::start();
    let transactions = build_transactions(50, 8);
    let spawn =
        |transaction| validator.spawn_request(build_submission("?wait=full&timeout_ms=60000", transaction));
    let requests: Vec<_> = transactions.iter().map(spawn).collect();
    validator.wait_for_metric(WAITS, 50.0).await;
    let blocks: Vec<_> = transactions.chunks(1).map(|chunk| validator.seal_block(None, chunk)).collect();
    let records: Vec<_> = blocks.iter().cloned().map(tiercert_types::Record::Final).collect();
    validator.writer.append(&records).unwrap();
    for block in &blocks {
        validator.publish_level(block, Level::Preliminary);
        validator.publish_level(block, Level::Full);
    }
    for (height, request) in (1..).zip(requests) {
        assert_eq!(request.await.unwrap().parse::<TransactionProof>(200).finality.header.height, height);
    }
}

#[tokio::test]
async fn one_http2_connection_carries_thousands_of_waits() {
    let mut validator = Validator::start();
    let (transactions, sender) =
        (build_transactions(3000, 32), connect_http2(validator.address, 65_535).await);
    let spawn_wait = |transaction: &Transaction| {
        let (mut sender, transaction) = (sender.clone(), transaction.clone());
        tokio::spawn(async move {
            loop {
                let submission = build_submission("?wait=full&timeout_ms=60000", &transaction);
                let start = std::time::Instant::now();
                let reply = Reply::read(sender.send_request(submission).await.unwrap()).await;
                // A server that has had no CPU time for a second refuses what has waited in its socket.
                if reply.status != 429 || !reply.assert_error(429, "overloaded").contains("behind others") {
                    return reply;
                }
                // That second is the sum of two durations, which both lie within the request's.
                assert!(start.elapsed() >= Duration::from_millis(500), "refused after {:?}", start.elapsed());
            }
        })
    };
    let mut waits = Vec::new();
    for batch in transactions.chunks(250) {
        waits.extend(batch.iter().map(spawn_wait));
        validator.wait_for_submissions(waits.len()).await;
    }
    let header = validator.save_block(None, &transactions).block.header.clone();
    for (reply, transaction) in join_all(waits).await.into_iter().zip(&transactions) {
        let TransactionProof { id, index, path, finality } = reply.unwrap().parse(200);
        assert_eq!((id, &finality.header), (transaction.compute_id(), &header));
        assert!(tiercert_types::merkle::verify_path(&id, index, 3000, &path, &header.transactions_root));
    }
}

#[tokio::test]
async fn a_retry_of_a_final_transaction_succeeds_after_its_expiry_and_without_a_quorum() {
    let mut validator = Validator::start();
    let transaction = Transaction { payload: "retry".into(), expires_at_ms: get_time_ms() - 5000 };
    validator.save_block(Some(transaction.expires_at_ms), std::slice::from_ref(&transaction));
    validator.save_block(Some(transaction.expires_at_ms + 60_000), &[]);
    for state in [State::Ready, State::NoQuorum] {
        validator.set_state(state);
        assert_eq!(validator.send(build_submission("", &transaction)).await.status, 202);
        let reply = validator.send(build_submission("?wait=saved&timeout_ms=0", &transaction)).await;
        validator.verifier.verify_transaction(&reply.parse(200), Level::Saved).unwrap();
    }
    assert_eq!(validator.protocol.lock().submitted_ids, []);
}

#[tokio::test]
async fn a_retry_just_after_the_expiry_awaits_the_block_that_is_still_in_progress() {
    let mut validator = Validator::start();
    let transaction = Transaction { payload: "late".into(), expires_at_ms: get_time_ms() - 10 };
    let request = validator.spawn_request(build_submission("?wait=full", &transaction));
    validator.wait_for_metric(WAITS, 1.0).await;
    validator.save_block(Some(transaction.expires_at_ms), &[transaction]);
    validator.verifier.verify_transaction(&request.await.unwrap().parse(200), Level::Full).unwrap();
}

#[tokio::test]
async fn a_validator_whose_clock_is_far_ahead_refuses_instead_of_reporting_an_expiry() {
    let mut validator = Validator::start();
    validator.save_block(Some(get_time_ms()), &[]);
    validator.ledger.set_clock_offset_us(3 * 3_600_000_000);
    validator.send(build_submission("", &build_transactions(1, 8)[0])).await.assert_error(503, "syncing");
}

#[tokio::test]
async fn an_expiry_is_not_reported_while_a_pending_block_may_hold_the_transaction() {
    let validator = Validator::start();
    let transaction = Transaction { payload: "late".into(), expires_at_ms: get_time_ms() - 10 };
    validator.send(build_submission("?timeout_ms=10", &transaction)).await.assert_error(504, "timeout");
}

#[tokio::test]
async fn a_wait_ends_with_expired_once_no_later_slot_can_include_the_transaction() {
    let mut validator = Validator::start();
    let transaction = &build_transactions(1, 8)[0];
    let request = validator.spawn_request(build_submission("?wait=full&timeout_ms=60000", transaction));
    validator.wait_for_metric(WAITS, 1.0).await;
    validator.save_block(Some(transaction.expires_at_ms - 500), &[]);
    assert_eq!(validator.get_metric(WAITS).await, Some(1.0));
    validator.save_empty_blocks(1);
    request.await.unwrap().assert_error(400, "expired");
}

#[tokio::test]
async fn waits_end_and_submissions_are_refused_when_the_state_leaves_ready() {
    let mut validator = Validator::start();
    for (state, code) in [(State::NoQuorum, "no_quorum"), (State::Syncing, "syncing")] {
        validator.set_state(State::Ready);
        let transactions = build_transactions(2, code.len());
        let block = validator.seal_block(None, &transactions[..1]);
        validator.publish_level(&block, Level::Preliminary);
        let requests = [0, 1].map(|index| {
            validator.spawn_request(build_submission("?wait=full&timeout_ms=60000", &transactions[index]))
        });
        validator.wait_for_metric(WAITS, 2.0).await;
        validator.set_state(state);
        let cause = validator.send(build_submission("", &transactions[1])).await.assert_error(503, code);
        for request in requests {
            assert!(request.await.unwrap().assert_error(504, "timeout").starts_with(&cause));
        }
    }
}

#[tokio::test]
async fn a_drained_validator_refuses_submissions_and_completes_the_waits_for_accepted_ones() {
    let (mut validator, transactions) = (Validator::start(), build_transactions(2, 8));
    let request = validator.spawn_request(build_submission("?wait=full&timeout_ms=60000", &transactions[0]));
    validator.wait_for_submissions(1).await;
    validator.set_health(&build_health(Some(NotReadyReason::Drained)));
    validator.send(build_submission("", &transactions[1])).await.assert_error(503, "syncing");
    let block = validator.seal_block(None, &transactions[..1]);
    // The change of health wakes the wait while the block is indexed, but not yet published.
    validator.set_health(&build_health(Some(NotReadyReason::Drained)));
    for level in [Level::Preliminary, Level::Full] {
        validator.wait_for_metric(WAITS, 1.0).await;
        validator.publish_level(&block, level);
    }
    assert_eq!(request.await.unwrap().status, 200);
}

#[tokio::test]
async fn a_wait_times_out_at_the_capped_timeout() {
    let validator = Validator::start_with_limits(Limits { max_wait_timeout_ms: 50, ..Limits::default() });
    let query = format!("?wait=full&timeout_ms={}", u64::MAX);
    let reply = validator.send(build_submission(&query, &build_transactions(1, 8)[0])).await;
    assert!(reply.assert_error(504, "timeout").contains("50 ms"));
}

#[tokio::test]
async fn a_submission_is_charged_to_the_address_that_a_local_proxy_appended() {
    let validator = Validator::start();
    let cases = [
        ("", "127.0.0.1"),
        ("x-forwarded-for: unknown", "127.0.0.1"),
        ("x-forwarded-for: 192.0.2.1, 192.0.2.2", "192.0.2.2"),
        ("x-forwarded-for: \u{e9}, 192.0.2.2:4711", "192.0.2.2"),
        ("x-forwarded-for: ::ffff:192.0.2.3", "192.0.2.3"),
        ("x-forwarded-for: 2001:db8:0:1::5", "2001:db8:0:1::"),
        ("x-forwarded-for: [2001:db8:0:1::5]", "2001:db8:0:1::"),
        ("x-forwarded-for: [2001:db8:0:1::5]:4711", "2001:db8:0:1::"),
        ("x-forwarded-for: 192.0.2.2\nforwarded: for=192.0.2.1", "192.0.2.2"),
        ("forwarded: for=\"192.0.2.1, proto=https; For=192.0.2.3;by=192.0.2.1", "192.0.2.3"),
        ("forwarded: for=192.0.2.1\nforwarded: for=\"[2001:db8:0:1::5]:_port\"", "2001:db8:0:1::"),
        ("forwarded: for=192.0.2.1, for=_hidden", "127.0.0.1"),
    ];
    for ((headers, _), transaction) in cases.iter().zip(build_transactions(cases.len(), 16)) {
        let mut request = build_submission("", &transaction);
        for (name, value) in headers.lines().filter_map(|line| line.split_once(": ")) {
            request.headers_mut().append(name, value.as_bytes().try_into().unwrap());
        }
        assert_eq!(validator.send(request).await.status, 202);
    }
    let expected = cases
        .map(|(_, address)| tiercert_types::ClientId::from(address.parse::<std::net::IpAddr>().unwrap()));
    assert_eq!(validator.protocol.lock().clients, expected);
    assert_eq!(std::collections::BTreeSet::from(expected).len(), 4);
}

#[tokio::test]
async fn a_submission_is_overload_while_a_full_backlog_stalls_finality() {
    let validator = Validator::start();
    for (reason, is_backlog_full, status, code) in [
        (NotReadyReason::FinalityStalled, true, 429, "overloaded"),
        (NotReadyReason::FinalityStalled, false, 503, "syncing"),
        (NotReadyReason::NoQuorum, true, 503, "no_quorum"),
    ] {
        validator.set_health(&Health { is_backlog_full, ..build_health(Some(reason)) });
        validator.send(build_submission("", &build_transactions(1, 8)[0])).await.assert_error(status, code);
    }
}

#[tokio::test]
async fn proofs_in_a_block_that_has_just_left_memory_need_no_read_of_its_body() {
    let (mut validator, transactions) = (Validator::start(), build_transactions(40, 100));
    let block = validator.save_block(None, &transactions).block;
    validator.save_empty_blocks(5);
    validator.damage_storage(&transactions[7].payload);
    // The later ones of these requests share a tree.
    for id in &block.transaction_ids {
        let proof: TransactionProof =
            validator.get(&format!("/v1/blocks/1/transactions/{id}")).await.parse(200);
        assert_eq!(validator.verifier.verify_transaction(&proof, Level::Full).unwrap(), Level::Full);
    }
    assert_eq!(validator.get_metric("tiercert_damaged_heights").await, Some(0.0));
}
