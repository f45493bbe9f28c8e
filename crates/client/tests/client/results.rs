//! Result proofs and queries. The proofs are also published as vectors, which the TypeScript tests read.

use serde_json::{Map, Value, json};
use tiercert_client::{
    Error, GroupVerifier, Hash, Level, Query, ResultVerifier, Verifier, VerifyError,
    testing::{Behavior, MockChain, build_application_chain, build_chain, build_transaction},
};
use tokio::time::{sleep, timeout};

use crate::{
    LONG_TIMEOUT, SHORT_TIMEOUT, assert_fixture, assert_invalid, get_options, start_endpoints, tamper_with,
};

/// Returns the first proof with each verified field changed in turn, by the JSON pointer of that field.
fn list_forgeries(chain: &MockChain) -> Map<String, Value> {
    let hash = json!(Hash::compute(&[]));
    let edits = [
        ("/id", hash.clone()),
        ("/code", json!(1)),
        ("/gas_wanted", json!("1")),
        ("/gas_used", json!((i64::MAX - 1).to_string())),
        ("/data", json!("")),
        ("/index", json!(1)),
        ("/path/0", hash.clone()),
        ("/execution/app_height", json!(2)),
        ("/execution/height", json!(2)),
        ("/execution/transaction_count", json!(499)),
        ("/execution/app_hash", json!("00")),
        ("/execution/protocol_hash", hash.clone()),
        ("/execution/next_epoch_hash", hash.clone()),
        ("/execution/execution_hashes/0", hash),
        ("/execution/finality", json!(chain.get_finality(1, Level::Saved))),
        ("/execution/finality/full", json!(chain.get_finality(1, Level::Full).full)),
    ];
    let apply_edit = |(pointer, value): (&str, Value)| {
        let mut proof = json!(chain.results[0]);
        *proof.pointer_mut(pointer).unwrap() = value;
        (pointer.to_owned(), proof)
    };
    edits.into_iter().map(apply_edit).collect()
}

#[test]
fn the_published_vectors_are_these_proofs() {
    let chain = build_application_chain();
    let build_case = |index: u32| json!({ "transaction": build_transaction(1, index), "proof": chain.results[index as usize] });
    let vectors = json!({
        "genesis": chain.keys.genesis.to_compact(), "epochs": [chain.epochs[0].proof],
        "success": build_case(0), "failure": build_case(1), "forgeries": list_forgeries(&chain),
    });
    assert_fixture("../crypto/tests/result-vectors.json", &vectors);
}

#[test]
fn only_code_0_of_the_same_transaction_is_a_success() {
    let (chain, [payment, failed_payment]) =
        (build_application_chain(), [0, 1].map(|index| build_transaction(1, index)));
    let verifier = Verifier::new(&chain.keys.genesis).unwrap();
    verifier.add_epoch(&chain.epochs[0].proof).unwrap();
    let group_verifier =
        GroupVerifier::new(chain.keys.genesis.group_key, chain.keys.genesis.chain_id).unwrap();
    for verifier in [&verifier as &dyn ResultVerifier, &group_verifier] {
        assert!(verifier.verify_success(&chain.results[0], &payment, Level::Full).is_ok());
        assert!(verifier.verify_success(&chain.results[0], &failed_payment, Level::Full).is_err());
        let result = verifier.verify_success(&chain.results[1], &failed_payment, Level::Full);
        assert_eq!(result, Err(VerifyError::ExecutionFailed(1)));
        for (pointer, proof) in list_forgeries(&chain) {
            let proof = serde_json::from_value(proof).unwrap();
            let result = verifier.verify_success(&proof, &payment, Level::Full);
            assert!(!matches!(result, Ok(_) | Err(VerifyError::ExecutionFailed(_))), "{pointer}");
            let result = verifier.verify_execution(&proof.execution, Level::Full);
            assert_eq!(result.is_err(), pointer.starts_with("/execution"), "{pointer}");
        }
    }
}

#[tokio::test]
async fn a_submission_returns_a_success_at_any_age_and_any_other_code_as_an_error() {
    let chain = build_application_chain();
    for behavior in [Behavior::Honest, Behavior::ClaimingExpiry] {
        let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
        let served = client.submit_and_execute(&build_transaction(1, 0), Level::Saved, LONG_TIMEOUT).await;
        assert_eq!(served.unwrap().value, chain.results[0]);
        let result = client.submit_and_execute(&build_transaction(1, 1), Level::Saved, LONG_TIMEOUT).await;
        assert!(matches!(result, Err(Error::ExecutionFailed { proof, .. }) if *proof == chain.results[1]));
    }
}

#[tokio::test]
async fn the_wait_for_a_result_outlasts_a_forged_code_and_a_late_certificate() {
    let (chain, id) = (build_application_chain(), build_transaction(1, 1).compute_id());
    let behaviors = [tamper_with(|_, value| value["code"] = json!(0)), Behavior::Honest];
    let (client, [_liar, honest]) = start_endpoints(&chain, behaviors, get_options());
    honest.set_tip_height(1);
    let result = client.wait_for_result(&id, 1, Level::Full, SHORT_TIMEOUT).await;
    assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}");
    let wait = tokio::spawn(async move { client.wait_for_result(&id, 1, Level::Full, LONG_TIMEOUT).await });
    sleep(SHORT_TIMEOUT).await;
    honest.set_tip_height(2);
    assert_eq!(wait.await.unwrap().unwrap().value.result.code, 1);
}

#[tokio::test]
async fn a_chain_without_an_application_gets_no_submission_for_a_result() {
    let (client, [endpoint]) = start_endpoints(&build_chain(1), [Behavior::Honest], get_options());
    let result =
        timeout(LONG_TIMEOUT, client.submit_and_execute(&build_transaction(1, 0), Level::Full, None)).await;
    assert!(matches!(result, Ok(Err(Error::NoApplication))), "{result:?}");
    assert!(endpoint.state.requests.lock().is_empty());
}

#[tokio::test]
async fn a_proved_query_has_the_verified_execution_of_its_height() {
    let (chain, query) = (build_application_chain(), Query { prove: true, ..Query::default() });
    let (client, [endpoint]) = start_endpoints(&chain, [Behavior::Honest], get_options());
    let response = client.query_application(&query).await.unwrap().value;
    assert_eq!(response.execution.as_ref(), Some(&chain.results[0].execution));
    let older_query = Query { app_height: Some(6), ..query.clone() };
    assert_invalid(client.query_application(&older_query).await, "expected app_height 6");
    for (pointer, forged_value, expected) in [
        ("/execution", Value::Null, "is missing"),
        ("/app_height", json!(8), "received app_height 8"),
        ("/execution/app_hash", json!("00"), "execution_hashes lacks"),
        ("/execution/finality/header/slot", json!(99), "block_hash"),
    ] {
        endpoint.set_behavior(tamper_with(move |_, value| {
            *value.pointer_mut(pointer).unwrap() = forged_value.clone()
        }));
        assert_invalid(client.query_application(&query).await, expected);
    }
}

#[tokio::test]
async fn only_hexadecimal_data_may_take_a_response_above_a_mebibyte() {
    let behavior = tamper_with(|_, value| value["value"] = json!("ab".repeat(2 << 20)));
    let (client, [endpoint]) = start_endpoints(&build_application_chain(), [behavior], get_options());
    assert_eq!(client.query_application(&Query::default()).await.unwrap().value.value.len(), 2 << 20);
    endpoint.set_behavior(tamper_with(|_, value| value["log"] = json!("x".repeat(2 << 20))));
    assert_invalid(client.query_application(&Query::default()).await, "not hexadecimal");
}
