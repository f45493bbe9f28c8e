use axum::http::Version;
use serde_json::json;
use tiercert_client::{
    Endpoints, Error, Level, Options, Transaction,
    testing::{Behavior, build_chain, build_transaction},
};

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, assert_invalid, get_options, start_endpoints, tamper_with};

#[tokio::test]
async fn submission_resends_the_same_bytes_past_silent_refusing_and_lying_endpoints() {
    let (chain, transaction) = (build_chain(2), build_transaction(2, 1));
    let tampering = tamper_with(|_, value| value["index"] = 0.into());
    let behaviors = [Behavior::Silent, Behavior::Refusing(400, "expired"), tampering, Behavior::Honest];
    let (client, endpoints) =
        start_endpoints(&chain, behaviors, Options { hedge_delay: SHORT_TIMEOUT, ..get_options() });
    let served = client.submit_and_wait(&transaction, Level::Saved, LONG_TIMEOUT).await.unwrap();
    assert_eq!(served.endpoint_index, 3);
    assert_eq!(Some(served.value), chain.find_proof(&transaction.compute_id(), Level::Saved));
    let requests = endpoints.iter().flat_map(|endpoint| endpoint.state.requests.lock().clone());
    for (_, _, body) in requests.filter(|(_, path, _)| path == "/v1/transactions") {
        assert_eq!(serde_json::from_slice::<Transaction>(&body).unwrap(), transaction);
    }
}

#[tokio::test]
async fn submission_rejects_a_valid_proof_of_another_transaction_or_a_lower_level() {
    let (chain, transaction) = (build_chain(1), build_transaction(1, 0));
    for (index, level, expected_text) in
        [(1, Level::Full, "is for transaction"), (0, Level::Preliminary, "level")]
    {
        let proof = chain.find_proof(&build_transaction(1, index).compute_id(), level);
        let behavior = tamper_with(move |_, value| *value = json!(proof));
        let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
        assert_invalid(client.try_submit_and_wait(&transaction, Level::Full).await, expected_text);
    }
}

#[tokio::test]
async fn submission_retries_a_refusal_but_not_a_rejection() {
    let (chain, transaction) = (build_chain(1), build_transaction(1, 0));
    let (client, [endpoint]) =
        start_endpoints(&chain, [Behavior::Refusing(400, "invalid_request")], get_options());
    let result = client.submit_and_wait(&transaction, Level::Full, LONG_TIMEOUT).await;
    assert!(
        matches!(result, Err(Error::Endpoints(errors)) if errors[0].failure.get_code() == Some("invalid_request"))
    );
    assert_eq!(endpoint.state.requests.lock().len(), 1);

    endpoint.set_behavior(Behavior::NoQuorum);
    assert!(matches!(
        client.submit_and_wait(&transaction, Level::Full, SHORT_TIMEOUT).await,
        Err(Error::Timeout(_))
    ));
    endpoint.state.requests.lock().clear();
    let submission =
        tokio::spawn(async move { client.submit_and_wait(&transaction, Level::Full, LONG_TIMEOUT).await });
    while endpoint.state.requests.lock().len() < 2 && !submission.is_finished() {
        tokio::time::sleep(SHORT_TIMEOUT).await;
    }
    endpoint.set_behavior(Behavior::Honest);
    assert_eq!(submission.await.unwrap().unwrap().value.index, 0);
}

#[tokio::test]
async fn an_oversized_payload_is_not_sent() {
    let (client, [endpoint]) = start_endpoints(&build_chain(1), [Behavior::Honest], get_options());
    let build = |byte_count| Transaction { payload: vec![0; byte_count].into(), expires_at_ms: 1 };
    assert!(matches!(client.submit(&build(65_537)).await, Err(Error::PayloadTooLarge(65_537))));
    assert!(endpoint.state.requests.lock().is_empty());
    assert_eq!(client.submit(&build(65_536)).await.unwrap().value, build(65_536).compute_id());
}

#[tokio::test]
async fn a_block_must_match_the_verified_header() {
    let chain = build_chain(2);
    let (client, [endpoint]) = start_endpoints(&chain, [Behavior::Honest], get_options());
    let finality = client.get_finality(2, Level::Full).await.unwrap().value;
    let block = client.get_block(&finality).await.unwrap().value;
    assert_eq!(block.transactions, [0, 1, 2].map(|index| build_transaction(2, index)));
    endpoint.set_behavior(tamper_with(|_, value| value["transactions"][1]["payload"] = "00".into()));
    assert_invalid(client.get_block(&finality).await, "do not match its header");
    endpoint.set_behavior(tamper_with(|_, value| value["header"]["slot"] = 9.into()));
    assert_invalid(client.get_block(&finality).await, "does not have block_hash");
}

#[tokio::test]
async fn an_endless_response_is_cut_off() {
    let chain = build_chain(1);
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::Endless], get_options());
    assert_invalid(client.get_latest_finality(Level::Full).await, "exceeds");
    assert_invalid(client.get_block(&chain.get_finality(1, Level::Full)).await, "exceeds");
}

#[tokio::test]
async fn an_endpoint_cannot_put_control_characters_in_an_error() {
    let (client, _endpoints) =
        start_endpoints(&build_chain(1), [Behavior::Refusing(500, "a\x1b[2J\nb")], get_options());
    assert!(client.get_latest_finality(Level::Full).await.unwrap_err().to_string().contains("a[2Jb"));
}

#[tokio::test]
async fn http2_is_spoken_only_on_request() {
    for (http2_prior_knowledge, version) in [(false, Version::HTTP_11), (true, Version::HTTP_2)] {
        let options = Options { http2_prior_knowledge, ..get_options() };
        let (client, [endpoint]) = start_endpoints(&build_chain(3), [Behavior::Honest], options);
        assert_eq!(client.get_endpoints().get_status().await.unwrap().value.full_height, 3);
        assert_eq!(endpoint.state.requests.lock()[0].0, version);
    }
}

#[test]
fn endpoint_urls_are_validated_and_shown_without_credentials() {
    let endpoints =
        Endpoints::new(["127.0.0.1:1", "http://user:secret@[::1]:2/prefix/"], get_options()).unwrap();
    assert_eq!([endpoints.get_url(0), endpoints.get_url(1)], ["http://127.0.0.1:1", "http://[::1]:2/***#1"]);
    for url in ["", "ftp://127.0.0.1", "http://127.0.0.1:99999", "http://127.0.0.1/?a=b"] {
        assert!(matches!(Endpoints::new([url], get_options()), Err(Error::InvalidEndpoint { .. })), "{url}");
    }
    assert!(matches!(Endpoints::new([""; 0], get_options()), Err(Error::NoEndpoint)));
}
