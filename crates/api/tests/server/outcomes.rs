//! A submission gets 429 or 503 only if it was passed on to nobody, and no client takes the resources of the others.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tiercert_api::{Command, Limits, Outcome};
use tiercert_types::{
    Block, Refusal, State, Transaction,
    batch::{MAX_BATCH_LENGTH, PROCESS_HEADER},
};
use tokio::time::sleep;

use crate::{
    batches::{build_binary_request, format_id, parse_results, submit_batch},
    client::{TestRequest, build_request, build_submission, wait_until},
    retries::start_with_history,
    validator::{Validator, build_transaction, build_transactions, get_time_ms},
};

fn start_without_replies() -> Validator {
    let validator = Validator::start();
    validator.protocol.lock().held_commands = Some(Vec::new());
    validator
}

fn count_held_commands(validator: &Validator) -> usize {
    validator.protocol.lock().held_commands.as_ref().unwrap().len()
}

async fn take_command(validator: &Validator) -> Command {
    wait_until("a submission", async || count_held_commands(validator) > 0).await;
    validator.protocol.lock().held_commands.as_mut().unwrap().remove(0)
}

fn send_outcomes(command: Command, outcomes: &[Outcome]) {
    let Command::Submit { reply, .. } = command else { unreachable!("only submissions are held") };
    let _ = reply.send(outcomes.to_vec());
}

pub fn set_client(mut request: TestRequest, client: u8) -> TestRequest {
    request.headers_mut().insert("x-forwarded-for", format!("192.0.2.{client}").parse().unwrap());
    request
}

#[tokio::test]
async fn loss_of_readiness_refuses_nothing_that_the_protocol_thread_has() {
    let (validator, transactions) = (start_without_replies(), build_transactions(2, 8));
    let requests = [build_submission("/batch", &transactions), build_submission("", &transactions[0])];
    let [batch, single] = requests.map(|request| validator.spawn_request(request));
    let _commands = [take_command(&validator).await, take_command(&validator).await];
    validator.set_state(State::NoQuorum);
    assert_eq!(parse_results(&batch.await.unwrap()), ["timeout"; 2]);
    single.await.unwrap().assert_error(504, "timeout");
}

#[tokio::test]
async fn each_outcome_has_its_code_and_a_dropped_reply_is_unknown() {
    let (validator, transactions) = (start_without_replies(), build_transactions(3, 8));
    let batch = validator.spawn_request(build_submission("/batch", &transactions));
    let outcomes = [Outcome::Accepted, Outcome::Unknown, Outcome::Refused(Refusal::Syncing)];
    send_outcomes(take_command(&validator).await, &outcomes);
    assert_eq!(parse_results(&batch.await.unwrap()), [&format_id(&transactions[0]), "timeout", "syncing"]);
    let single = validator.spawn_request(build_submission("", &transactions[0]));
    drop(take_command(&validator).await);
    single.await.unwrap().assert_error(504, "timeout");
}

#[tokio::test]
async fn refused_copy_shares_the_outcome_of_a_waiting_original_whose_client_has_gone() {
    let (validator, transactions) = (start_without_replies(), build_transactions(3, 8));
    let refusal = Outcome::Refused(Refusal::Overloaded);
    let original = validator.spawn_request(build_submission("/batch", &transactions));
    let original_command = take_command(&validator).await;
    original.abort();
    let mut copies = Vec::new();
    for _ in 0..2 {
        copies.push(validator.spawn_request(build_submission("/batch", &transactions)));
        send_outcomes(take_command(&validator).await, &[refusal; 3]);
    }
    // Followers that list each other would otherwise wait for themselves.
    let mut request = build_submission("/batch", &transactions);
    request.headers_mut().insert("tiercert-via", "1".parse().unwrap());
    let forwarded = validator.spawn_request(request);
    send_outcomes(take_command(&validator).await, &[refusal; 3]);
    forwarded.await.unwrap().assert_error(429, "overloaded");
    send_outcomes(original_command, &[Outcome::Accepted, Outcome::Unknown, refusal]);
    for copy in copies {
        assert_eq!(
            parse_results(&copy.await.unwrap()),
            [&format_id(&transactions[0]), "timeout", "overloaded"]
        );
    }
}

#[tokio::test]
async fn refused_copy_of_another_clients_accepted_transaction_is_unknown() {
    let (validator, transaction) = (start_without_replies(), &build_transactions(1, 8)[0]);
    let original = validator.spawn_request(set_client(build_submission("", transaction), 1));
    let original_command = take_command(&validator).await;
    let copy = validator.spawn_request(set_client(build_submission("", transaction), 2));
    send_outcomes(take_command(&validator).await, &[Outcome::Refused(Refusal::Overloaded)]);
    send_outcomes(original_command, &[Outcome::Accepted]);
    assert_eq!(original.await.unwrap().status, 202);
    copy.await.unwrap().assert_error(504, "timeout");
}

#[tokio::test]
async fn strict_batch_ends_at_an_expiry_that_is_too_distant() {
    let (validator, now_ms) = (Validator::start(), get_time_ms());
    let transactions =
        [build_transaction("distant", now_ms + 600_000), build_transaction("new", now_ms + 60_000)];
    let mut request = build_submission("/batch", &transactions);
    request.headers_mut().insert("tiercert-via", "1,strict".parse().unwrap());
    assert_eq!(parse_results(&validator.send(request).await), ["invalid_request", "syncing"]);
    assert_eq!(validator.protocol.lock().submitted_ids, []);
}

#[tokio::test]
async fn batch_for_another_process_is_refused() {
    let (validators, transactions) = ([Validator::start(), Validator::start()], build_transactions(2, 8));
    let first_response = validators[0].send(build_submission("/batch", &[&transactions[0]])).await;
    let process_id = &first_response.headers[PROCESS_HEADER];
    let [same, other] = validators.each_ref().map(|validator| {
        let mut request = build_submission("/batch", &[&transactions[1]]);
        request.headers_mut().insert(PROCESS_HEADER, process_id.clone());
        validator.send(request)
    });
    assert_eq!(parse_results(&same.await), [format_id(&transactions[1])]);
    let refusal = other.await;
    refusal.assert_error(503, "syncing");
    assert_ne!(refusal.headers[PROCESS_HEADER], process_id);
    assert_eq!(validators[1].protocol.lock().submitted_ids, []);
}

#[tokio::test]
async fn wait_outlasts_an_unknown_outcome_and_ends_without_a_refusal() {
    let (mut validator, transactions) = (start_without_replies(), build_transactions(3, 8));
    let mut requests = Vec::new();
    for transaction in &transactions[..2] {
        requests.push(validator.spawn_request(build_submission("?wait=full&timeout_ms=60000", transaction)));
        send_outcomes(take_command(&validator).await, &[Outcome::Unknown]);
    }
    validator.save_block(None, &transactions[..1]);
    assert_eq!(requests.remove(0).await.unwrap().status, 200);
    validator.set_state(State::NoQuorum);
    assert!(requests.remove(0).await.unwrap().assert_error(504, "timeout").contains("cannot reach a quorum"));
    validator.send(build_submission("?wait=full", &transactions[2])).await.assert_error(503, "no_quorum");
}

#[tokio::test]
async fn browsers_copy_is_not_refused_after_the_original_has_ended() {
    let (validator, transactions) = (start_without_replies(), build_transactions(3, 8));
    let set_origin = |mut request: TestRequest| {
        request.headers_mut().insert("origin", "https://wallet.example".parse().unwrap());
        request
    };
    let (build_batch, refusal) =
        (|| set_origin(build_submission("/batch", &transactions)), Outcome::Refused(Refusal::Overloaded));
    let original = validator.spawn_request(build_batch());
    send_outcomes(take_command(&validator).await, &[Outcome::Accepted, Outcome::Unknown, refusal]);
    original.await.unwrap();
    let copy = validator.spawn_request(build_batch());
    send_outcomes(take_command(&validator).await, &[refusal; 3]);
    assert_eq!(parse_results(&copy.await.unwrap()), ["timeout", "timeout", "overloaded"]);
    validator.set_state(State::Syncing);
    validator.send(build_batch()).await.assert_error(504, "timeout");
    validator
        .send(set_origin(build_submission("/batch", &[&transactions[2]])))
        .await
        .assert_error(503, "syncing");
    for (index, status, code) in [(0, 504, "timeout"), (2, 503, "syncing")] {
        validator
            .send(set_origin(build_submission("", &transactions[index])))
            .await
            .assert_error(status, code);
    }
}

#[tokio::test]
async fn refused_transaction_that_has_become_final_gets_its_id() {
    let (mut validator, transactions) = (start_without_replies(), build_transactions(2, 8));
    let batch = validator.spawn_request(build_submission("/batch", &transactions));
    let command = take_command(&validator).await;
    validator.save_block(None, &transactions[1..]);
    send_outcomes(command, &[Outcome::Refused(Refusal::Syncing); 2]);
    assert_eq!(parse_results(&batch.await.unwrap()), ["syncing", &format_id(&transactions[1])]);
}

#[tokio::test]
async fn late_transaction_in_the_pool_gets_no_refusal() {
    let (validator, now_ms) = (Validator::start(), get_time_ms());
    let transactions = [build_transaction("late", now_ms - 100), build_transaction("new", now_ms + 60_000)];
    let requests = [build_submission("/batch", &transactions), build_submission("", &transactions[0])];
    let [batch, single] = requests.map(|request| validator.spawn_request(request));
    validator.wait_for_submissions(3).await;
    validator.set_state(State::NoQuorum);
    assert_eq!(parse_results(&batch.await.unwrap()), ["timeout", &format_id(&transactions[1])]);
    single.await.unwrap().assert_error(504, "timeout");
}

#[tokio::test]
async fn old_transactions_of_a_batch_need_no_waits_and_each_gets_its_own_answer() {
    let mut validator = Validator::start_with_limits(Limits { max_waits: 0, ..Limits::default() });
    let now_ms = get_time_ms();
    let build_old = |index: u64| build_transaction(&format!("old {index}"), now_ms - 900_000 + 150 * index);
    let mut transactions = Vec::from_iter((0..4000).map(build_old));
    for included in transactions.iter().step_by(1000) {
        validator.save_block(Some(included.expires_at_ms - 1000), std::slice::from_ref(included));
    }
    validator.save_block(Some(now_ms - 1000), &[]);
    transactions.push(build_transaction("new", now_ms + 60_000));
    let get_expected =
        |(index, transaction)| if index % 1000 == 0 { format_id(transaction) } else { "expired".into() };
    let expected = Vec::from_iter(transactions.iter().enumerate().map(get_expected));
    assert_eq!(submit_batch(&validator, build_submission("/batch", &transactions)).await, expected);
}

#[tokio::test]
async fn damaged_block_leaves_unknown_only_the_old_transactions_that_it_could_hold() {
    let (mut validator, blocks) = start_with_history(&[0]);
    validator.save_block(Some(get_time_ms() - 1000), &[]);
    validator.damage_storage(&blocks[40][0].payload);
    let build_absent = |index: usize| build_transaction("absent", blocks[index][0].expires_at_ms);
    let transactions = [
        build_absent(39),
        build_absent(41),
        blocks[42][0].clone(),
        build_transaction("new", get_time_ms() + 60_000),
        build_absent(43),
    ];
    let results = submit_batch(&validator, build_submission("/batch", &transactions)).await;
    assert_eq!(
        results,
        ["expired", "timeout", &format_id(&transactions[2]), &format_id(&transactions[3]), "syncing"]
    );
}

/// Sends `requests`, each from its own client, and returns how many of them wait for the pool.
async fn count_waiting_requests(validator: &Validator, requests: impl Iterator<Item = TestRequest>) -> usize {
    let mut tasks = Vec::new();
    for (client, request) in (1..).zip(requests) {
        let (held_count, task) =
            (count_held_commands(validator), validator.spawn_request(set_client(request, client)));
        wait_until("the request", async || task.is_finished() || count_held_commands(validator) > held_count)
            .await;
        tasks.push(task);
    }
    // The submissions stay accounted for after their clients have gone.
    tasks.iter().for_each(|task| task.abort());
    join_all(tasks).await;
    sleep(Duration::from_millis(50)).await;
    count_held_commands(validator)
}

#[tokio::test]
async fn waiting_batches_count_by_their_entries_and_not_only_by_their_bytes() {
    let validator = start_without_replies();
    let build_batch = |transaction: &Transaction| {
        let body = format!("[{}{}]", "0,".repeat(MAX_BATCH_LENGTH - 1), json!(transaction));
        build_request("POST", "/v1/transactions/batch", body)
    };
    let waiting_count =
        count_waiting_requests(&validator, build_transactions(40, 8).iter().map(build_batch)).await;
    assert!((1..=24).contains(&waiting_count), "{waiting_count}");
}

#[tokio::test]
async fn waiting_batches_leave_request_memory_for_a_light_client() {
    let validator = start_without_replies();
    // Eight of these bodies have exactly the 8 MiB.
    let body = Block::encode_transactions(&build_transactions(MAX_BATCH_LENGTH, 244));
    count_waiting_requests(&validator, (0..10).map(|_| build_binary_request(body.clone()))).await;
    let _commands = validator.protocol.lock().held_commands.take();
    for payload_bytes in [250, 64 << 10] {
        let request = set_client(build_submission("", &build_transactions(1, payload_bytes)[0]), 99);
        assert_eq!(validator.send(request).await.status, 202);
    }
}

#[tokio::test]
async fn largest_batch_fits_a_request_limit_of_its_size() {
    let validator = Validator::start_with_limits(Limits { max_request_bytes: 1 << 20, ..Limits::default() });
    let body = Block::encode_transactions(&build_transactions(MAX_BATCH_LENGTH, 244));
    assert_eq!(validator.send(build_binary_request(body)).await.status, 200);
}

#[tokio::test]
async fn client_that_holds_all_waits_leaves_some_for_a_light_one() {
    let mut validator = Validator::start_with_limits(Limits { max_waits: 160, ..Limits::default() });
    let transactions = build_transactions(1, 8);
    let build_wait = || build_submission("?wait=full&timeout_ms=60000", &transactions[0]);
    let _requests = Vec::from_iter((0..160).map(|_| validator.spawn_request(build_wait())));
    validator.wait_for_submissions(160).await;
    validator.send(build_wait()).await.assert_error(429, "overloaded");
    let request = validator.spawn_request(set_client(build_wait(), 1));
    wait_until("the wait", async || {
        request.is_finished() || validator.protocol.lock().submitted_ids.len() > 160
    })
    .await;
    validator.save_block(None, &transactions);
    assert_eq!(request.await.unwrap().status, 200);
}

#[tokio::test]
async fn client_that_holds_all_streams_leaves_some_for_a_light_one() {
    let mut validator = Validator::start_with_limits(Limits { max_streams: 160, ..Limits::default() });
    let build_stream = || crate::client::build_get("/v1/finality/stream");
    let _streams = join_all((0..160).map(|_| validator.open_stream(build_stream()))).await;
    validator.send(build_stream()).await.assert_error(429, "overloaded");
    let mut stream = validator.open_stream(set_client(build_stream(), 1)).await;
    validator.save_empty_blocks(1);
    stream.expect_height(1).await;
}
