//! Batches of transactions.

use serde_json::{Value, json};
use tiercert_types::{
    Block, Hash, Refusal, State, Transaction,
    batch::{MAX_BATCH_LENGTH, MAX_BATCH_RESPONSE_BYTES},
};

use crate::{
    client::{Reply, TestRequest, build_request, build_submission},
    validator::{Validator, build_transaction, build_transactions, get_time_ms},
};

pub fn build_binary_request(body: impl Into<bytes::Bytes>) -> TestRequest {
    let mut request = build_request("POST", "/v1/transactions/batch", body);
    request.headers_mut().insert("content-type", "application/octet-stream".parse().unwrap());
    request
}

fn build_both_requests(transactions: &[Transaction]) -> [TestRequest; 2] {
    [
        build_submission("/batch", &transactions),
        build_binary_request(Block::encode_transactions(transactions)),
    ]
}

/// Returns the id or the error code of each transaction.
pub async fn submit_batch(validator: &Validator, request: TestRequest) -> Vec<String> {
    parse_results(&validator.send(request).await)
}

pub fn parse_results(reply: &Reply) -> Vec<String> {
    let results: Vec<Value> = reply.parse(200);
    let get_text =
        |result: &Value| result["id"].as_str().or(result["error"]["code"].as_str()).unwrap().to_owned();
    results.iter().map(get_text).collect()
}

pub fn format_id(transaction: &Transaction) -> String {
    transaction.compute_id().to_string()
}

fn take_submitted_ids(validator: &Validator) -> Vec<Hash> {
    std::mem::take(&mut validator.protocol.lock().submitted_ids)
}

#[tokio::test]
async fn the_longest_batch_reaches_the_pool_in_order_in_both_forms() {
    let (validator, transactions) = (Validator::start(), build_transactions(MAX_BATCH_LENGTH, 100));
    for request in build_both_requests(&transactions) {
        assert_eq!(
            submit_batch(&validator, request).await,
            Vec::from_iter(transactions.iter().map(format_id))
        );
        assert!(
            take_submitted_ids(&validator).into_iter().eq(transactions.iter().map(Transaction::compute_id))
        );
    }
    for request in build_both_requests(&[]) {
        assert_eq!(submit_batch(&validator, request).await, [""; 0]);
    }
}

#[tokio::test]
async fn each_transaction_gets_the_answer_of_a_single_submission() {
    let (mut validator, now_ms) = (Validator::start(), get_time_ms());
    let (old, recent) =
        (build_transaction("old", now_ms - 600_000), build_transaction("final", now_ms + 9000));
    validator.save_block(Some(now_ms - 610_000), std::slice::from_ref(&old));
    validator.save_block(Some(now_ms - 1000), std::slice::from_ref(&recent));
    let new = build_transaction("new", now_ms + 60_000);
    let cases = [
        (format_id(&old), old),
        ("expired".into(), build_transaction("never included", now_ms - 600_000)),
        ("expired".into(), build_transaction("late", now_ms - 5000)),
        ("invalid_request".into(), build_transaction("distant", now_ms + 600_000)),
        ("too_large".into(), build_transaction(&"x".repeat(65_537), now_ms + 60_000)),
        (format_id(&recent), recent),
        (format_id(&new), new.clone()),
    ];
    let (expected, transactions): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    for request in build_both_requests(&transactions) {
        assert_eq!(submit_batch(&validator, request).await, expected);
        assert_eq!(take_submitted_ids(&validator), [new.compute_id()]);
    }
    let other_chain = json!({"payload": "", "expires_at_ms": now_ms, "chain_id": Hash::default()});
    let body = format!("\u{feff}{}\r\n", json!([{"payload": "xy", "expires_at_ms": 1}, 7, other_chain, new]));
    assert_eq!(
        submit_batch(&validator, build_request("POST", "/v1/transactions/batch", body)).await,
        ["invalid_request", "invalid_request", "wrong_chain", &format_id(&new)]
    );
}

#[tokio::test]
async fn a_refusal_of_the_pool_is_the_answer_to_the_request_only_if_nothing_is_accepted() {
    let (mut validator, transactions) = (Validator::start(), build_transactions(4, 8));
    validator.protocol.lock().refusal = Some(Refusal::Overloaded);
    let reply = validator.send(build_submission("/batch", &transactions)).await;
    reply.assert_error(429, "overloaded");
    assert_eq!(reply.headers["retry-after"], "1");

    validator.save_block(None, &transactions[2..3]);
    validator.protocol.lock().first_refused_index = 1;
    let [first_id, final_id] = [0, 2].map(|index| format_id(&transactions[index]));
    let results = submit_batch(&validator, build_submission("/batch", &transactions)).await;
    assert_eq!(results, [&first_id, "overloaded", &final_id, "overloaded"]);
    assert_eq!(validator.get_metric("tiercert_http_errors_total{code=\"overloaded\"}").await, Some(3.0));

    validator.set_state(State::NoQuorum);
    take_submitted_ids(&validator);
    let results = submit_batch(&validator, build_submission("/batch", &transactions)).await;
    assert_eq!(results, ["no_quorum", "no_quorum", &final_id, "no_quorum"]);
    validator.send(build_submission("/batch", &&transactions[..2])).await.assert_error(503, "no_quorum");
    assert_eq!(take_submitted_ids(&validator), []);
}

#[tokio::test]
async fn a_malformed_or_oversized_batch_submits_nothing() {
    let (validator, transactions) = (Validator::start(), build_transactions(3, 8));
    let truncated = build_binary_request(Block::encode_transactions(&transactions).slice(..59));
    assert!(validator.send(truncated).await.assert_error(400, "invalid_request").contains("index 2"));
    validator.send(build_submission("/batch", &transactions[0])).await.assert_error(400, "invalid_request");
    let other_chain = build_submission(&format!("/batch?chain_id={}", Hash::default()), &transactions);
    validator.send(other_chain).await.assert_error(400, "wrong_chain");
    for (oversized, limit) in
        [(build_transactions(MAX_BATCH_LENGTH + 1, 8), "4096"), (build_transactions(17, 64 << 10), "1048576")]
    {
        for request in build_both_requests(&oversized) {
            assert!(validator.send(request).await.assert_error(413, "too_large").contains(limit));
        }
    }
    assert_eq!(take_submitted_ids(&validator), []);
}

#[tokio::test]
async fn long_errors_keep_the_response_within_its_limit() {
    // The message quotes the string, and escapes each of these characters in seven bytes.
    let elements = vec!["\u{7f}".repeat(200); MAX_BATCH_LENGTH];
    let reply = Validator::start().send(build_submission("/batch", &elements)).await;
    assert!(reply.text.len() <= MAX_BATCH_RESPONSE_BYTES, "{}", reply.text.len());
    let results: Vec<Value> = reply.parse(200);
    assert_eq!(results.iter().filter(|result| result["error"]["code"] == "invalid_request").count(), 4096);
}
