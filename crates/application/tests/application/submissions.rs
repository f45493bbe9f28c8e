//! The check state follows the pool's outcomes, and clients share the checks: rule 6.

use std::{sync::mpsc, thread, time::Duration};

use tiercert_application::{
    CheckError, Origin, RequestError, STRICT_TOKEN, SenderId, SubmissionResult,
    testing::{BLOCK_INTERVAL_MS, GENESIS_TIME_MS, PoolRequest, TestNode, create_transaction, run_future},
};
use tiercert_types::{
    Outcome::{self, Accepted, Refused, Unknown},
    Refusal, Submission, Transaction,
};
use tokio::sync::oneshot::{Receiver, Sender};

use crate::mock::{Fault, Fixture, start_node, start_node_with, start_node_with_block_interval, store_block};

const REFUSED: Outcome = Refused(Refusal::Overloaded);
const OVERLOADED: SubmissionResult = Err(CheckError::Request(RequestError::Overloaded));

/// A pool whose outcomes the test chooses.
struct Pool(mpsc::Receiver<PoolRequest>);

impl Pool {
    fn attach(node: &TestNode) -> Self {
        let (sender, requests) = mpsc::channel();
        *node.chain.pool.lock() = Some(sender);
        Self(requests)
    }

    fn expect_part(&self, payloads: &[&str]) -> Sender<Vec<Outcome>> {
        let (submissions, reply) = self.0.recv_timeout(Duration::from_secs(60)).unwrap();
        assert_eq!(Vec::from_iter(submissions.iter().map(|own| &own.transaction.payload)), payloads);
        reply
    }

    fn answer_part(&self, payloads: &[&str], outcomes: &[Outcome]) {
        self.expect_part(payloads).send(outcomes.to_vec()).unwrap();
    }
}

fn start_request(node: &TestNode, client: u64, payloads: &[&str]) -> Receiver<Vec<SubmissionResult>> {
    node.start_request(client, &Vec::from_iter(payloads.iter().map(create_transaction)), 0)
}

fn wait_for_results(request: Receiver<Vec<SubmissionResult>>) -> Vec<SubmissionResult> {
    run_future(request).unwrap()
}

fn submit_payloads(node: &TestNode, pool: &Pool, payloads: &[&str], outcomes: &[Outcome]) {
    let request = start_request(node, 0, payloads);
    pool.answer_part(payloads, outcomes);
    assert_eq!(wait_for_results(request), Vec::from_iter(outcomes.iter().copied().map(Ok)));
}

/// Commits an empty block, and returns the payloads that are rechecked after it.
fn list_rechecks(node: &TestNode, mock: &Fixture) -> Vec<String> {
    mock.take_calls();
    store_block(node, &[]);
    node.wait_until_executed();
    // A new check follows every recheck.
    assert!(wait_for_results(start_request(node, 9, &["invalid"]))[0].is_err());
    mock.take_calls().iter().filter_map(|call| Some(call.strip_prefix("Recheck ")?.to_owned())).collect()
}

fn build_free_transactions(prefix: &str, count: usize) -> Vec<Transaction> {
    (0..count).map(|index| create_transaction(format!("free {prefix} {index}"))).collect()
}

#[test]
fn only_the_refused_transactions_of_a_client_that_has_gone_are_withdrawn() {
    let (node, mock) = start_node();
    let pool = Pool::attach(&node);
    drop(start_request(&node, 0, &["0", "1", "2", "3"]));
    pool.answer_part(&["0", "1", "2", "3"], &[Accepted, Unknown, REFUSED, REFUSED]);
    // Its reply follows the previous one.
    let request = start_request(&node, 1, &["free"]);
    pool.answer_part(&["free"], &[REFUSED]);
    wait_for_results(request);
    assert_eq!(list_rechecks(&node, &mock), ["0", "1"]);
}

#[test]
fn transaction_without_a_reply_stays_in_the_check_state() {
    let (node, mock) = start_node();
    let (pool, request) = (Pool::attach(&node), start_request(&node, 0, &["0"]));
    drop(pool.expect_part(&["0"]));
    assert_eq!(wait_for_results(request), [Ok(Unknown)]);
    assert_eq!(list_rechecks(&node, &mock), ["0"]);
}

#[test]
fn refused_copy_withdraws_neither_an_accepted_transaction_nor_a_waiting_one() {
    let (node, mock) = start_node();
    let pool = Pool::attach(&node);
    submit_payloads(&node, &pool, &["0"], &[Accepted]);
    let _request = start_request(&node, 1, &["1"]);
    let _reply = pool.expect_part(&["1"]);
    submit_payloads(&node, &pool, &["0", "1"], &[REFUSED, REFUSED]);
    assert_eq!(list_rechecks(&node, &mock), ["0", "1"]);
    assert_eq!(*node.chain.evicted_ids.lock(), []);
}

#[test]
fn withdrawn_transaction_is_not_rechecked_unless_it_is_sent_again() {
    let (node, mock) = start_node();
    let pool = Pool::attach(&node);
    submit_payloads(&node, &pool, &["0", "1"], &[REFUSED, REFUSED]);
    submit_payloads(&node, &pool, &["0"], &[Accepted]);
    assert_eq!(mock.take_calls()[2..], ["New 0", "New 1"]);
    assert_eq!(list_rechecks(&node, &mock), ["0"]);
}

#[test]
fn nonce_of_a_refused_transaction_is_not_reported_as_used() {
    let (node, mock) = start_node();
    let pool = Pool::attach(&node);
    submit_payloads(&node, &pool, &["0"], &[REFUSED]);
    mock.take_calls();
    let request =
        node.start_request(0, &[Transaction { expires_at_ms: u64::MAX - 1, ..create_transaction("0") }], 0);
    mock.wait_for_call("New 0");
    store_block(&node, &[]);
    pool.answer_part(&["0"], &[Accepted]);
    assert_eq!(wait_for_results(request), [Ok(Accepted)]);
}

#[test]
fn successor_of_a_transaction_with_too_much_gas_is_checked_without_it() {
    let genesis = r#"{"chain_id": "test", "consensus_params": {"block": {"max_gas": "100"}}}"#;
    let (node, mock) = start_node_with(genesis, |_, _| {});
    mock.process.lock().expensive_payloads = vec!["1"];
    let request = start_request(&node, 0, &["0", "1", "2"]);
    mock.wait_for_call("New 2");
    store_block(&node, &[]);
    let results = wait_for_results(request);
    let is_expected = matches!(
        results[..],
        [Ok(Accepted), Err(CheckError::TooMuchGas { .. }), Err(CheckError::Rejected { .. })]
    );
    assert!(is_expected, "{results:?}");
}

#[test]
fn transactions_with_too_much_gas_in_one_batch_of_checks_share_one_pause() {
    let genesis = r#"{"chain_id": "test", "consensus_params": {"block": {"max_gas": "100"}}}"#;
    let (node, mock) = start_node_with(genesis, |_, _| {});
    mock.process.lock().expensive_payloads = vec!["1", "2", "3", "4"];
    let request = start_request(&node, 0, &["0", "1", "2", "3", "4"]);
    mock.wait_for_call("New 4");
    store_block(&node, &[]);
    let results = wait_for_results(request);
    assert!(
        results[1..].iter().all(|result| matches!(result, Err(CheckError::TooMuchGas { .. }))),
        "{results:?}"
    );
}

#[test]
fn transactions_with_too_much_gas_and_one_nonce_delay_a_request_by_two_blocks() {
    let genesis = r#"{"chain_id": "test", "consensus_params": {"block": {"max_gas": "100"}}}"#;
    let (node, mock) = start_node_with(genesis, |_, _| {});
    mock.process.lock().expensive_payloads = vec!["0"];
    let copies =
        (0..5).map(|offset| Transaction { expires_at_ms: u64::MAX - offset, ..create_transaction("0") });
    let request = node.start_request(0, &Vec::from_iter(copies.chain([create_transaction("free")])), 0);
    for _ in 0..2 {
        mock.wait_for_call("New free");
        mock.take_calls();
        store_block(&node, &[]);
    }
    assert_eq!(wait_for_results(request)[5], Ok(Accepted));
}

#[test]
fn successor_of_any_number_of_transactions_with_too_much_gas_is_not_accepted() {
    let genesis = r#"{"chain_id": "test", "consensus_params": {"block": {"max_gas": "100"}}}"#;
    let (node, mock) = start_node_with(genesis, |_, _| {});
    mock.process.lock().expensive_payloads = vec!["0"];
    let copies =
        (0..20).map(|offset| Transaction { expires_at_ms: u64::MAX - offset, ..create_transaction("0") });
    let request =
        node.start_request(0, &Vec::from_iter(copies.chain(["1", "free"].map(create_transaction))), 0);
    for _ in 0..2 {
        mock.wait_for_call("New free");
        mock.take_calls();
        store_block(&node, &[]);
    }
    let results = wait_for_results(request);
    assert!(matches!(results[20..], [Err(CheckError::Rejected { .. }), Ok(Accepted)]), "{results:?}");
    // The rejections of the others were for a nonce that no transaction has used.
    assert_eq!(results[2..20], [OVERLOADED; 18]);
}

#[test]
fn successor_in_a_later_request_is_checked_without_the_transaction_with_too_much_gas() {
    let genesis = r#"{"chain_id": "test", "consensus_params": {"block": {"max_gas": "100"}}}"#;
    let (node, mock) = start_node_with(genesis, |_, _| {});
    mock.process.lock().expensive_payloads = vec!["0"];
    assert!(wait_for_results(start_request(&node, 0, &["0"]))[0].is_err());
    let request = start_request(&node, 0, &["1"]);
    mock.wait_for_call("New 1");
    store_block(&node, &[]);
    assert!(matches!(wait_for_results(request)[..], [Err(CheckError::Rejected { .. })]));
}

#[test]
fn strict_batch_ends_at_a_rejection_and_at_too_much_gas() {
    let genesis = r#"{"chain_id": "test", "consensus_params": {"block": {"max_gas": "100"}}}"#;
    for payload in ["invalid", "free expensive"] {
        let (node, mock) = start_node_with(genesis, |_, _| {});
        mock.process.lock().expensive_payloads = vec!["free expensive"];
        let submissions = ["0", payload, "free"].map(create_transaction).map(|transaction| Submission {
            id: transaction.compute_id(),
            transaction,
            gas_wanted: 0,
        });
        let origin = Origin { via: STRICT_TOKEN.into(), ..Origin::default() };
        let request = node.application.submit_transactions(submissions.into(), origin, 0);
        mock.wait_for_call("New free");
        store_block(&node, &[]);
        let results = wait_for_results(request);
        let is_expected =
            matches!(results[..], [Ok(Accepted), Err(_), Err(CheckError::Request(RequestError::NotReady))]);
        assert!(is_expected, "{results:?}");
    }
}

#[test]
fn failure_at_the_upstreams_refuses_only_the_waiting_requests_of_the_same_sender() {
    for refusal in [Refusal::Rejected, Refusal::NoUpstream] {
        let (node, mock) = start_node();
        let pool = Pool::attach(&node);
        let start_sender_request = |sender, payload| {
            let transaction = create_transaction(payload);
            let submission = Submission { id: transaction.compute_id(), transaction, gas_wanted: 0 };
            let origin = Origin { via: SenderId(sender).format_token().into(), ..Origin::default() };
            node.application.submit_transactions(
                vec![submission],
                origin,
                GENESIS_TIME_MS + BLOCK_INTERVAL_MS,
            )
        };
        let first = start_sender_request(1, "free first");
        let reply = pool.expect_part(&["free first"]);
        // The rejection of this nonce pauses the client until the next block.
        let second = start_sender_request(1, "7");
        mock.wait_for_call("New 7");
        let other = start_sender_request(2, "free other");
        reply.send(vec![Refused(refusal)]).unwrap();
        assert_eq!(wait_for_results(first), [Ok(Refused(refusal))]);
        assert_eq!(wait_for_results(second), [Ok(Refused(Refusal::NoUpstream))]);
        store_block(&node, &[]);
        pool.answer_part(&["free other"], &[Accepted]);
        assert_eq!(wait_for_results(other), [Ok(Accepted)]);
    }
}

#[test]
fn transaction_that_expires_before_the_next_slot_frees_its_nonce() {
    let (node, mock) = start_node_with_block_interval();
    let next_slot_time_ms = GENESIS_TIME_MS + 2 * BLOCK_INTERVAL_MS;
    for (payload, expires_at_ms) in [("0", next_slot_time_ms), ("1", next_slot_time_ms - 1)] {
        node.check_transaction(&Transaction { expires_at_ms, ..create_transaction(payload) }).unwrap();
    }
    assert_eq!(list_rechecks(&node, &mock), ["0"]);
    assert_eq!(node.check_transaction(&create_transaction("1")), Ok(2));
}

#[test]
fn rejection_waits_for_the_blocks_that_could_be_final_and_keeps_the_order() {
    let (node, mock) = start_node();
    let pool = Pool::attach(&node);
    let transactions = ["1", "free", "7"].map(create_transaction);
    let request = node.start_request(0, &transactions, GENESIS_TIME_MS + 2 * BLOCK_INTERVAL_MS);
    for block in [&[][..], &["0"]] {
        mock.wait_for_call("New 7");
        mock.take_calls();
        // Another client does not wait.
        let other_request = start_request(&node, 1, &["free of another client"]);
        pool.answer_part(&["free of another client"], &[Accepted]);
        assert_eq!(wait_for_results(other_request), [Ok(Accepted)]);
        store_block(&node, block);
    }
    pool.answer_part(&["1", "free"], &[Accepted, Accepted]);
    let results = wait_for_results(request);
    assert!(
        matches!(results[..], [Ok(Accepted), Ok(Accepted), Err(CheckError::Rejected { .. })]),
        "{results:?}"
    );
}

#[test]
fn reconnection_to_the_same_process_evicts_nothing() {
    let (node, mock) = start_node();
    assert_eq!(wait_for_results(start_request(&node, 0, &["0", "1"])), [Ok(Accepted), Ok(Accepted)]);
    mock.disconnect();
    node.wait_until(|status| status.failure_count == 1 && status.is_ready());
    let request = start_request(&node, 0, &["2"]);
    thread::sleep(Duration::from_millis(100));
    store_block(&node, &[]);
    assert_eq!(wait_for_results(request), [Ok(Accepted)]);
    assert_eq!(*node.chain.evicted_ids.lock(), []);
}

#[test]
fn checked_part_of_a_request_is_forwarded_and_no_part_follows_a_refusal() {
    let (node, mock) =
        start_node_with(r#"{"chain_id": "test"}"#, |options, _| options.max_pending_checks = Some(2));
    let pool = Pool::attach(&node);
    mock.inject_fault("New 3", Fault::Block);
    let requests = [start_request(&node, 0, &["0", "1", "2", "3"]), start_request(&node, 0, &["4"])];
    let reply = pool.expect_part(&["0", "1"]);
    mock.wait_for_call("New 3");
    reply.send(vec![Accepted, REFUSED]).unwrap();
    let results = requests.map(wait_for_results).concat();
    assert_eq!(results, [Accepted, REFUSED, REFUSED, REFUSED, REFUSED].map(Ok));
    mock.resume();
    store_block(&node, &[]);
    node.wait_until_executed();
    assert!(wait_for_results(start_request(&node, 9, &["2"]))[0].is_err());
    assert!(pool.0.try_recv().is_err());
}

#[test]
fn light_client_passes_a_heavy_one_whose_excess_is_refused() {
    let (node, mock) = start_node_with_block_interval();
    mock.process.lock().check_delay = Duration::from_millis(1);
    let heavy_request = node.start_request(0, &build_free_transactions("heavy", 4096), 0);
    // No block ends the heavy client's entries, so its checks stop well within one interval of rechecks.
    let results = wait_for_results(heavy_request);
    let accepted_count = results.iter().take_while(|result| **result == Ok(Accepted)).count();
    assert!((1..BLOCK_INTERVAL_MS as usize).contains(&accepted_count), "{accepted_count}");
    assert!(results[accepted_count..].iter().all(|result| *result == OVERLOADED));
    let _heavy_request = node.start_request(0, &build_free_transactions("more", 4096), 0);
    assert_eq!(wait_for_results(start_request(&node, 1, &["free light"])), [Ok(Accepted)]);
}

#[test]
fn batch_of_slow_checks_is_shorter_than_max_pending_checks() {
    let (node, mock) =
        start_node_with(r#"{"chain_id": "test"}"#, |options, _| options.max_pending_checks = Some(512));
    mock.process.lock().check_delay = Duration::from_millis(3);
    mock.inject_fault("New free heavy 45", Fault::Block);
    let _heavy_request = node.start_request(0, &build_free_transactions("heavy", 4096), 0);
    mock.wait_for_call("New free heavy 45");
    mock.take_calls();
    let _light_request = start_request(&node, 1, &["0"]);
    mock.resume();
    mock.wait_for_call("New 0");
    assert!(mock.take_calls().iter().take(70).any(|call| call == "New 0"));
}

#[test]
fn clients_take_turns_at_the_checks() {
    let (node, mock) = start_node();
    mock.inject_fault("New 0", Fault::Block);
    let _request = start_request(&node, 0, &["0"]);
    mock.wait_for_call("New 0");
    mock.take_calls();
    let _requests = Vec::from_iter(
        build_free_transactions("heavy", 400).chunks(4).map(|own| node.start_request(0, own, 0)),
    );
    let request = start_request(&node, 1, &["1"]);
    mock.resume();
    assert_eq!(wait_for_results(request), [Ok(Accepted)]);
    assert!(mock.take_calls().iter().take(8).any(|call| call == "New 1"));
}

#[test]
fn transaction_that_is_executed_while_it_waits_is_accepted_without_a_check() {
    let (node, mock) = start_node();
    assert_eq!(wait_for_results(start_request(&node, 0, &["0"])), [Ok(Accepted)]);
    mock.disconnect();
    node.wait_until(|status| status.failure_count == 1 && status.is_ready());
    let request = start_request(&node, 0, &["1", "2"]);
    mock.take_calls();
    store_block(&node, &["0", "1"]);
    assert_eq!(wait_for_results(request), [Ok(Accepted), Ok(Accepted)]);
    assert_eq!(mock.take_calls(), ["FinalizeBlock 1", "Commit", "New 2"]);
}

#[test]
fn accepted_transactions_have_bounded_memory() {
    let (node, _mock) = start_node();
    let mut accepted_count = 0;
    for request_index in 0..1024 {
        let mut payload = format!("free {request_index}").into_bytes();
        payload.resize(1 << 20, b' ');
        let results = wait_for_results(node.start_request(0, &[create_transaction(payload)], 0));
        if results != [Ok(Accepted)] {
            assert_eq!(results, [OVERLOADED]);
            break;
        }
        accepted_count += 1;
    }
    assert!((1..64).contains(&accepted_count), "{accepted_count}");
    assert_eq!(wait_for_results(start_request(&node, 1, &["free light"])), [Ok(Accepted)]);
}
