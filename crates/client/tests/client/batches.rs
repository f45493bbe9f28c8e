//! Batches of transactions.

use serde_json::json;
use tiercert_client::{
    Error, Options, split_batches,
    testing::{Behavior, build_chain},
};
use tiercert_types::Transaction;

use crate::{SHORT_TIMEOUT, assert_invalid, get_options, start_endpoints, tamper_with};

fn build_transactions(count: u64, payload_bytes: usize) -> Vec<Transaction> {
    let build = |expires_at_ms| Transaction { payload: vec![1; payload_bytes].into(), expires_at_ms };
    (0..count).map(build).collect()
}

#[tokio::test]
async fn a_batch_fails_over_and_has_a_result_for_each_transaction() {
    let refusing =
        tamper_with(|_, value| value[2] = json!({"error": {"code": "overloaded", "message": "full"}}));
    let behaviors = [Behavior::Refusing(503, "syncing"), refusing];
    let (client, [_first, second]) = start_endpoints(&build_chain(1), behaviors, get_options());
    let transactions = build_transactions(3, 5);
    let served = client.submit_batch(&transactions).await.unwrap();
    assert_eq!(served.endpoint_index, 1);
    assert_eq!(served.value[..2], [0, 1].map(|index| Ok(transactions[index].compute_id())));
    assert_eq!(served.value[2].as_ref().unwrap_err().get_code(), Some("overloaded"));
    assert_eq!(*second.state.submissions.lock(), transactions);
}

#[tokio::test]
async fn a_refusal_is_unknown_if_another_endpoint_may_have_accepted_the_transaction() {
    for first_behavior in [Behavior::Refusing(504, "timeout"), Behavior::Silent, Behavior::Endless] {
        let refusing = tamper_with(|path, value| {
            if path.ends_with("batch") {
                value[1] = json!({"error": {"code": "overloaded", "message": "full"}})
            }
        });
        let options = Options { hedge_delay: SHORT_TIMEOUT, ..get_options() };
        let (client, _endpoints) = start_endpoints(&build_chain(1), [first_behavior, refusing], options);
        let results = client.submit_batch(&build_transactions(2, 5)).await.unwrap().value;
        assert!(results[0].is_ok());
        assert_eq!(results[1].as_ref().unwrap_err().get_code(), Some("timeout"));
    }
}

#[tokio::test]
async fn results_that_do_not_match_the_batch_are_invalid() {
    for (behavior, expected_text) in [
        (tamper_with(|_, value| value.as_array_mut().unwrap().swap(0, 1)), "expected id"),
        (tamper_with(|_, value| drop(value.as_array_mut().unwrap().pop())), "expected 2 results"),
        (tamper_with(|_, value| value[1] = json!({})), "neither id nor error"),
        (Behavior::Endless, "exceeds"),
    ] {
        let (client, _endpoints) = start_endpoints(&build_chain(1), [behavior], get_options());
        assert_invalid(client.submit_batch(&build_transactions(2, 5)).await, expected_text);
    }
}

#[tokio::test]
async fn a_batch_above_a_limit_is_not_sent_but_its_parts_are() {
    let (client, [endpoint]) = start_endpoints(&build_chain(1), [Behavior::Honest], get_options());
    for (transactions, expected_lengths) in
        [(build_transactions(4097, 0), [4096, 1]), (build_transactions(17, (64 << 10) - 12), [16, 1])]
    {
        endpoint.state.requests.lock().clear();
        assert!(matches!(client.submit_batch(&transactions).await, Err(Error::BatchTooLarge)));
        assert!(endpoint.state.requests.lock().is_empty());
        let mut lengths = Vec::new();
        for batch in split_batches(&transactions) {
            lengths.push(client.submit_batch(batch).await.unwrap().value.iter().flatten().count());
        }
        assert_eq!(lengths, expected_lengths);
    }
}
