//! CheckTx, its lock and the recheck: rule 4.

use std::{sync::mpsc, thread, time::Duration};

use tiercert_application::{
    CheckError, RequestError,
    testing::{BLOCK_INTERVAL_MS, GENESIS_TIME_MS, PoolRequest, TestNode, create_transaction, run_future},
};
use tiercert_types::{Outcome, Transaction};

use crate::mock::{Fault, start_node, start_node_with, store_block, wait_for_problem};

fn check_payload(node: &TestNode, payload: &str) -> Result<u64, CheckError> {
    node.check_transaction(&create_transaction(payload))
}

#[test]
fn outcome_has_the_gas_or_the_reason() {
    let (node, mock) = start_node_with(
        r#"{"chain_id": "test", "consensus_params": {"block": {"max_gas": "1"}}}"#,
        |_, _| {},
    );
    let outcomes = ["0", "0", "7", "0", "1"].map(|payload| node.start_check(&create_transaction(payload)));
    let rejected = CheckError::Rejected { code: 1, codespace: "mock".into(), log: "log".into() };
    let too_much_gas = CheckError::TooMuchGas { gas_wanted: 2, max_block_gas: 1 };
    assert_eq!(outcomes.map(|outcome| outcome()), [Ok(1), Ok(1), Err(rejected), Ok(1), Err(too_much_gas)]);
    assert_eq!(mock.take_calls()[2..], ["New 0", "New 7", "New 1"]);
}

#[test]
fn transactions_are_rechecked_until_they_are_executed_expired_or_rejected() {
    let (node, mock) = start_node();
    let expiring =
        Transaction { expires_at_ms: GENESIS_TIME_MS + BLOCK_INTERVAL_MS, ..create_transaction("2") };
    for transaction in [create_transaction("0"), create_transaction("1"), expiring, create_transaction("3")] {
        node.check_transaction(&transaction).unwrap();
    }
    mock.take_calls();
    store_block(&node, &["0"]);
    node.wait_until_executed();
    check_payload(&node, "2").unwrap();
    assert_eq!(mock.take_calls(), ["FinalizeBlock 1", "Commit", "Recheck 1", "Recheck 3", "New 2"]);
    assert_eq!(*node.chain.evicted_ids.lock(), [create_transaction("3").compute_id()]);

    mock.restart();
    node.wait_until(|status| status.failure_count == 1 && status.is_ready());
    store_block(&node, &[]);
    mock.wait_for_call("Recheck 1");
    check_payload(&node, "3").unwrap();
    assert_eq!(mock.take_calls(), ["Info", "FinalizeBlock 2", "Commit", "Recheck 1", "Recheck 2", "New 3"]);
}

#[test]
fn transaction_that_the_pool_has_dropped_is_not_rechecked() {
    let (node, mock) = start_node();
    ["0", "1"].iter().for_each(|payload| assert!(check_payload(&node, payload).is_ok()));
    let mut ids = [create_transaction("1").compute_id()].into();
    node.application.withdraw_transactions(&mut ids);
    assert!(ids.is_empty());
    mock.take_calls();
    store_block(&node, &[]);
    node.wait_until_executed();
    check_payload(&node, "1").unwrap();
    assert_eq!(mock.take_calls(), ["FinalizeBlock 1", "Commit", "Recheck 0", "New 1"]);
}

#[test]
fn commit_waits_for_a_late_recheck_whose_response_affects_no_other_transaction() {
    let (node, mock) =
        start_node_with(r#"{"chain_id": "test"}"#, |options, _| options.max_pending_checks = Some(2));
    ["0", "1", "2"].iter().for_each(|payload| assert!(check_payload(&node, payload).is_ok()));
    mock.inject_fault("Recheck 1", Fault::Block);
    store_block(&node, &[]);
    mock.wait_for_call("Recheck 1");
    mock.take_calls();
    let outcome = node.start_check(&create_transaction("3"));
    store_block(&node, &["0"]);
    mock.wait_for_call("FinalizeBlock 2");
    thread::sleep(Duration::from_millis(200));
    assert_eq!(mock.take_calls(), ["FinalizeBlock 2"]);
    mock.resume();
    assert_eq!(outcome(), Ok(4));
    node.wait_until_executed();
    assert_eq!(check_payload(&node, "4"), Ok(5));
    assert_eq!(*node.chain.evicted_ids.lock(), []);
}

#[test]
fn recheck_without_a_response_does_not_stop_the_execution() {
    let (node, mock) = start_node_with(r#"{"chain_id": "test"}"#, |options, _| {
        options.response_timeout = Duration::from_millis(200)
    });
    check_payload(&node, "0").unwrap();
    mock.inject_fault("Recheck 0", Fault::Block);
    store_block(&node, &[]);
    mock.wait_for_call("Recheck 0");
    let outcome = node.start_check(&create_transaction("1"));
    store_block(&node, &[]);
    wait_for_problem(&node, "CheckTx has no response after 200ms");
    assert_eq!(outcome(), Err(RequestError::NotReady.into()));

    mock.take_calls();
    mock.inject_fault("Recheck 0", Fault::Block);
    mock.restart();
    mock.wait_for_call("Recheck 0");
    assert_eq!(mock.take_calls(), ["Info", "FinalizeBlock 2", "Commit", "Recheck 0"]);
}

#[test]
fn consecutive_nonces_are_accepted_in_order_across_commits() {
    let (node, mock) = start_node();
    let transactions = Vec::from_iter((0..2000).map(|nonce| create_transaction(nonce.to_string())));
    let (pool, parts) = mpsc::channel::<PoolRequest>();
    *node.chain.pool.lock() = Some(pool);
    let (sender, accepted) = mpsc::channel();
    thread::spawn(move || {
        for (submissions, reply) in parts {
            let outcomes = vec![Outcome::Accepted; submissions.len()];
            submissions.into_iter().for_each(|submission| sender.send(submission.transaction).unwrap());
            drop(reply.send(outcomes));
        }
    });
    thread::scope(|scope| {
        scope.spawn(|| {
            // On a slow machine the last ones time out, and are sent again.
            let mut unsent = &transactions[..];
            while !unsent.is_empty() {
                let requests = Vec::from_iter(unsent.chunks(1).map(|own| node.start_request(0, own, 0)));
                let results = run_future(async {
                    let mut results = Vec::new();
                    for request in requests {
                        results.extend(request.await.unwrap());
                    }
                    results
                });
                let accepted_count = results.iter().take_while(|result| result.is_ok()).count();
                assert!(
                    results[accepted_count..]
                        .iter()
                        .all(|result| *result == Err(RequestError::Overloaded.into()))
                );
                unsent = &unsent[accepted_count..];
            }
        });
        for expected in transactions.chunks(100) {
            let receive = |_| accepted.recv_timeout(Duration::from_secs(60)).unwrap();
            assert_eq!(Vec::from_iter((0..100).map(receive)), expected);
            node.store_block(expected);
            node.certify_blocks();
        }
    });
    assert_eq!(mock.get_state().counter, 2000);
}
