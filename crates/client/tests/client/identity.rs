//! The chain id of a submission, and the credentials of a URL.

use serde_json::{Value, json};
use tiercert_client::{
    Client, Endpoints, Error, Level, Options,
    testing::{Behavior, MockChain, MockEndpoint, build_chain, build_transaction},
};
use tiercert_crypto::testing::TestChain;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    net::TcpListener,
};

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, get_options, start_endpoints};

#[tokio::test]
async fn a_transaction_reaches_only_its_own_chain_on_current_and_older_validators() {
    let (chain, transaction) = (build_chain(1), build_transaction(1, 0));
    let other_chain = MockChain::new(TestChain::from_seed(4, 1, 1), [(1, vec![])]);
    let [chain_id, other_chain_id] = [&chain, &other_chain].map(|chain| chain.keys.genesis.chain_id);
    for behavior in [Behavior::Honest, Behavior::IgnoringChainId] {
        let [wrong, right] = [&other_chain, &chain].map(|chain| MockEndpoint::start(chain, behavior.clone()));
        let client = Client::new(chain.keys.genesis.clone(), [&wrong.url], get_options()).unwrap();
        let connect_both = || client.with_endpoints([&wrong.url, &right.url]).unwrap();
        assert_eq!(connect_both().submit(&transaction).await.unwrap().endpoint_index, 1);
        let served = connect_both().submit_and_wait(&transaction, Level::Full, LONG_TIMEOUT).await.unwrap();
        assert_eq!(served.endpoint_index, 1);
        assert_eq!(*wrong.state.submissions.lock(), []);
        for (_, _, body) in right.state.requests.lock().iter().filter(|(_, _, body)| !body.is_empty()) {
            assert_eq!(serde_json::from_slice::<Value>(body).unwrap()["chain_id"], json!(chain_id));
        }

        let result = client.submit_and_wait(&transaction, Level::Full, LONG_TIMEOUT).await;
        let Err(Error::Endpoints(errors)) = result else { panic!("expected a rejection, got {result:?}") };
        assert_eq!(errors[0].failure.get_code(), Some("wrong_chain"));
        if matches!(behavior, Behavior::IgnoringChainId) {
            assert!(
                [chain_id, other_chain_id].iter().all(|id| errors[0].to_string().contains(&id.to_string()))
            );
        }
    }
}

#[tokio::test]
async fn a_rejection_does_not_end_a_submission_that_an_earlier_attempt_may_have_passed_on() {
    let (client, [endpoint]) =
        start_endpoints(&build_chain(1), [Behavior::Refusing(504, "timeout")], get_options());
    let submission = tokio::spawn(async move {
        client.submit_and_wait(&build_transaction(1, 0), Level::Full, LONG_TIMEOUT).await
    });
    let count_submissions =
        || endpoint.state.requests.lock().iter().filter(|(_, path, _)| path == "/v1/transactions").count();
    for behavior in [Behavior::Refusing(400, "invalid_request"), Behavior::Honest] {
        let expected_count = count_submissions() + 2;
        while count_submissions() < expected_count && !submission.is_finished() {
            tokio::time::sleep(SHORT_TIMEOUT).await;
        }
        endpoint.set_behavior(behavior);
    }
    submission.await.unwrap().unwrap();
}

#[tokio::test]
async fn one_rejection_does_not_end_the_retries_at_an_endpoint_that_is_slow() {
    for code in ["wrong_chain", "invalid_request"] {
        let options = Options { request_timeout: SHORT_TIMEOUT, ..get_options() };
        let (client, endpoints) =
            start_endpoints(&build_chain(1), [Behavior::Refusing(400, code), Behavior::Silent], options);
        let submission = tokio::spawn(async move {
            client.submit_and_wait(&build_transaction(1, 0), Level::Full, LONG_TIMEOUT).await
        });
        while endpoints[1].state.requests.lock().len() < 2 && !submission.is_finished() {
            tokio::time::sleep(SHORT_TIMEOUT).await;
        }
        endpoints[1].set_behavior(Behavior::Honest);
        assert_eq!(submission.await.unwrap().unwrap().endpoint_index, 1);
    }
}

#[test]
fn the_error_of_a_malformed_url_omits_its_password() {
    for url in [
        "http://user:hunter2@127.0.0.1:99999",
        "ftp://user:hunter2@127.0.0.1",
        "user:hunter2@127.0.0.1/?a",
        "http://user:hunter2#@127.0.0.1",
        "http://user:1/hunter2@127.0.0.1",
        "http://user:hunter2",
    ] {
        let Err(error) = Endpoints::new([url], get_options()) else { panic!("{url} is accepted") };
        assert!(!format!("{error} {error:?}").contains("hunter2"), "{error}");
    }
}

#[tokio::test]
async fn one_rejection_does_not_end_the_retries_at_an_endpoint_whose_answer_is_invalid() {
    let behaviors = [Behavior::Refusing(400, "invalid_request"), Behavior::Endless];
    let (client, endpoints) = start_endpoints(&build_chain(1), behaviors, get_options());
    let submission = tokio::spawn(async move {
        client.submit_and_wait(&build_transaction(1, 0), Level::Full, LONG_TIMEOUT).await
    });
    while endpoints[1].state.requests.lock().len() < 2 && !submission.is_finished() {
        tokio::time::sleep(SHORT_TIMEOUT).await;
    }
    endpoints[1].set_behavior(Behavior::Honest);
    assert_eq!(submission.await.unwrap().unwrap().endpoint_index, 1);
}

#[tokio::test]
async fn one_rejection_does_not_end_the_retries_at_an_endpoint_that_resets_its_connections() {
    let chain = build_chain(1);
    let liar = MockEndpoint::start(&chain, Behavior::Refusing(400, "invalid_request"));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [liar.url.clone(), listener.local_addr().unwrap().to_string()];
    let client = Client::new(chain.keys.genesis.clone(), urls, get_options()).unwrap();
    let transaction = build_transaction(1, 0);
    tokio::select! {
        result = client.submit_and_wait(&transaction, Level::Full, LONG_TIMEOUT) => panic!("{result:?}"),
        () = async { for _ in 0..3 { listener.accept().await.unwrap(); } } => {}
    }
}

#[tokio::test]
async fn credentials_are_sent_as_basic_authentication_of_their_bytes() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://andr%E9:hunter2%40@{}", listener.local_addr().unwrap());
    let endpoints = Endpoints::new([url], get_options()).unwrap();
    let read_authorization = async {
        let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
        while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
            if let Some(value) = line.strip_prefix("authorization: ") {
                return Some(value.to_owned());
            }
        }
        None
    };
    let (_, authorization) = tokio::join!(endpoints.get_status(), read_authorization);
    assert_eq!(authorization.as_deref(), Some("Basic YW5kcuk6aHVudGVyMkA="));
}
