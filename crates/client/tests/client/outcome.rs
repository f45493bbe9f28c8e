use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use serde_json::json;
use tiercert_client::{
    Client, Error, Header, Level, Options, Outcome, Start, Transaction, create_transaction,
    testing::{Behavior, GENESIS_TIME_MS, MockChain},
};
use tiercert_crypto::testing::TestChain;
use tiercert_types::merkle;

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, get_options, start_endpoints, tamper_with};

/// The time of slot 1,000. The window of this expiry is the slots 750 to 1,000.
const EXPIRES_AT_MS: u64 = GENESIS_TIME_MS + 500_000;

fn build_transaction(text: &'static str) -> Transaction {
    Transaction { payload: text.into(), expires_at_ms: EXPIRES_AT_MS }
}

/// Height h is in slot 10 h, so the window is the heights 75 to 100.
static CHAIN: LazyLock<Arc<MockChain>> = LazyLock::new(|| {
    let build_content = |height: u64| match height {
        75 => (750, vec![build_transaction("other"), build_transaction("earliest")]),
        100 => (1000, vec![build_transaction("latest")]),
        _ => (10 * height, vec![]),
    };
    MockChain::new(TestChain::new(4, 1), (1..=200).map(build_content))
});

async fn get_outcome(client: &Client, text: &'static str) -> Result<Outcome, Error> {
    client.get_outcome(&build_transaction(text).compute_id(), EXPIRES_AT_MS, Level::Saved).await
}

fn get_inclusion(text: &'static str) -> Outcome {
    Outcome::Included {
        proof: CHAIN.find_proof(&build_transaction(text).compute_id(), Level::Saved).unwrap().into(),
    }
}

#[tokio::test]
async fn finds_a_transaction_at_either_end_of_its_window_despite_a_404() {
    for behavior in [Behavior::Honest, Behavior::HidingProofs] {
        let (client, _endpoints) = start_endpoints(&CHAIN, [behavior], get_options());
        for text in ["earliest", "latest"] {
            assert_eq!(get_outcome(&client, text).await.unwrap(), get_inclusion(text));
        }
    }
}

#[tokio::test]
async fn never_included_needs_a_header_after_the_expiry() {
    let (client, [endpoint]) = start_endpoints(&CHAIN, [Behavior::HidingProofs], get_options());
    for (tip_height, expected) in [
        (1, Outcome::Pending { height: 1 }),
        (100, Outcome::Pending { height: 100 }),
        (101, Outcome::NeverIncluded { height: 101 }),
        (200, Outcome::NeverIncluded { height: 101 }),
    ] {
        endpoint.set_tip_height(tip_height);
        endpoint.state.requests.lock().clear();
        assert_eq!(get_outcome(&client, "absent").await.unwrap(), expected);
        assert!(endpoint.state.requests.lock().len() < 70, "it reads more than the window and a bisection");
    }
    endpoint.set_tip_height(80);
    assert_eq!(get_outcome(&client, "earliest").await.unwrap(), get_inclusion("earliest"));
}

#[tokio::test]
async fn an_expiry_before_the_first_block_is_never_included() {
    let (client, _endpoints) = start_endpoints(&CHAIN, [Behavior::Honest], get_options());
    let outcome = client.get_outcome(&Default::default(), 5, Level::Full).await.unwrap();
    assert_eq!(outcome, Outcome::NeverIncluded { height: 1 });
}

#[tokio::test]
async fn a_stale_endpoint_does_not_keep_the_outcome_pending() {
    let (client, endpoints) = start_endpoints(&CHAIN, [Behavior::Honest, Behavior::NoQuorum], get_options());
    endpoints[0].set_tip_height(90);
    assert_eq!(get_outcome(&client, "absent").await.unwrap(), Outcome::NeverIncluded { height: 101 });
}

#[tokio::test]
async fn an_endpoint_that_censors_a_block_never_yields_never_included() {
    let empty_header = Header {
        transaction_count: 0,
        transactions_root: merkle::compute_root(&[]),
        ..CHAIN.get_finality(75, Level::Full).header
    };
    let forged_blocks = [
        json!({ "header": CHAIN.get_finality(75, Level::Full).header, "transactions": [] }),
        json!({ "header": empty_header, "transactions": [] }),
        json!({ "header": CHAIN.get_finality(74, Level::Full).header, "transactions": [] }),
    ];
    for forged_block in forged_blocks {
        let censor = tamper_with(move |path, value| match path {
            "/v1/blocks/75" => *value = forged_block.clone(),
            _ if path.starts_with("/v1/transactions") => *value = json!(null),
            _ => {}
        });
        let (client, endpoints) = start_endpoints(&CHAIN, [censor, Behavior::HidingProofs], get_options());
        assert_eq!(get_outcome(&client, "earliest").await.unwrap(), get_inclusion("earliest"));
        let censored_client = client.with_endpoints([&endpoints[0].url]).unwrap();
        assert!(matches!(get_outcome(&censored_client, "earliest").await, Err(Error::Endpoints(_))));
    }
}

#[tokio::test]
async fn a_resent_payment_gets_its_proof_despite_expired_and_a_silent_endpoint() {
    let (client, _endpoints) =
        start_endpoints(&CHAIN, [Behavior::ClaimingExpiry, Behavior::Silent], get_options());
    let [included, absent] = ["earliest", "absent"].map(build_transaction);
    let proof = client.submit_and_wait(&included, Level::Saved, LONG_TIMEOUT / 2).await.unwrap().value;
    assert_eq!(Outcome::Included { proof: proof.into() }, get_inclusion("earliest"));
    let result = client.submit_and_wait(&absent, Level::Saved, LONG_TIMEOUT / 2).await;
    assert!(matches!(result, Err(Error::NeverIncluded { height: 101 })), "{result:?}");
}

#[tokio::test]
async fn a_resent_payment_gets_its_proof_without_a_quorum() {
    let payment = Transaction { payload: "old".into(), expires_at_ms: 1000 };
    let chain = MockChain::new(TestChain::new(4, 1), [(1, vec![payment.clone()]), (3, vec![])]);
    let chain = chain.edit_genesis(|genesis| genesis.genesis_time_ms = 0);
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::NoQuorum], get_options());
    let proof = client.submit_and_wait(&payment, Level::Full, LONG_TIMEOUT / 2).await.unwrap().value;
    assert_eq!(proof.id, payment.compute_id());
}

#[tokio::test]
async fn an_expired_that_no_certificate_supports_is_retried_and_causes_no_download() {
    let (client, [endpoint]) = start_endpoints(&CHAIN, [Behavior::ClaimingExpiry], get_options());
    endpoint.set_tip_height(70);
    let submission = tokio::spawn(async move {
        client.submit_and_wait(&build_transaction("earliest"), Level::Saved, LONG_TIMEOUT).await
    });
    let count_requests = |prefix| {
        endpoint.state.requests.lock().iter().filter(|(_, path, _)| path.starts_with(prefix)).count()
    };
    while count_requests("/v1/finality/latest") < 3 && !submission.is_finished() {
        tokio::time::sleep(SHORT_TIMEOUT).await;
    }
    assert_eq!(count_requests("/v1/blocks"), 0);
    endpoint.set_tip_height(200);
    assert_eq!(submission.await.unwrap().unwrap().value.finality.header.height, 75);
}

#[tokio::test]
async fn a_search_outlasts_an_overloaded_endpoint() {
    let (client, _endpoints) = start_endpoints(&CHAIN, [Behavior::Overloaded], get_options());
    assert_eq!(get_outcome(&client, "absent").await.unwrap(), Outcome::NeverIncluded { height: 101 });
}

#[tokio::test]
async fn the_longest_durations_cause_no_overflow() {
    let options = Options {
        request_timeout: Duration::MAX,
        hedge_delay: Duration::MAX,
        probe_delay: Duration::MAX,
        heartbeat_timeout: Duration::MAX,
        max_stream_lag: Duration::MAX,
        ..get_options()
    };
    let (client, [_, endpoint]) =
        &start_endpoints(&CHAIN, [Behavior::Refusing(503, "syncing"), Behavior::Honest], options);
    endpoint.set_tip_height(80);
    assert_eq!(get_outcome(client, "absent").await.unwrap(), Outcome::Pending { height: 80 });
    client.submit_and_wait(&build_transaction("earliest"), Level::Full, Duration::MAX).await.unwrap();
    client.follow(Level::Full, Start::Latest).next_finality().await.unwrap();
    assert_eq!(create_transaction("", Duration::MAX).expires_at_ms, u64::MAX);
}

#[tokio::test]
async fn a_search_outlasts_the_rate_limit_of_a_proxy() {
    assert_search_outlasts_refusals(429, "http_429").await;
}

#[tokio::test]
async fn a_search_outlasts_a_lagging_validator_behind_a_load_balancer() {
    for (status, code) in [(404, "not_found"), (503, "syncing"), (503, "no_quorum")] {
        assert_search_outlasts_refusals(status, code).await;
    }
}

async fn assert_search_outlasts_refusals(status: u16, code: &'static str) {
    // The first limit hits the bisection, and the second the blocks.
    for last_path in ["/v1/finality/latest", "/v1/blocks/101"] {
        let (client, [endpoint]) = start_endpoints(&CHAIN, [Behavior::Honest], get_options());
        let state = endpoint.state.clone();
        endpoint.set_behavior(tamper_with(move |path, _| {
            if path == last_path {
                state.requests.lock().clear();
                *state.behavior.lock() = Behavior::Refusing(status, code);
            }
        }));
        let search = tokio::spawn(async move { get_outcome(&client, "absent").await });
        let is_limited = || matches!(*endpoint.state.behavior.lock(), Behavior::Refusing(..));
        while !(search.is_finished() || is_limited() && endpoint.state.requests.lock().len() >= 2) {
            tokio::time::sleep(SHORT_TIMEOUT).await;
        }
        endpoint.set_behavior(Behavior::Honest);
        assert_eq!(search.await.unwrap().unwrap(), Outcome::NeverIncluded { height: 101 });
    }
}

#[tokio::test]
async fn a_search_that_begins_during_a_rate_limit_outlasts_it() {
    assert_search_outlasts_initial_refusals(429, "http_429").await;
}

#[tokio::test]
async fn a_search_that_begins_at_a_cut_off_validator_behind_a_load_balancer_outlasts_it() {
    assert_search_outlasts_initial_refusals(503, "no_quorum").await;
}

async fn assert_search_outlasts_initial_refusals(status: u16, code: &'static str) {
    let (client, [endpoint]) = start_endpoints(&CHAIN, [Behavior::Refusing(status, code)], get_options());
    let search = tokio::spawn(async move { get_outcome(&client, "absent").await });
    while endpoint.state.requests.lock().len() < 6 && !search.is_finished() {
        tokio::time::sleep(SHORT_TIMEOUT).await;
    }
    endpoint.set_behavior(Behavior::Honest);
    assert_eq!(search.await.unwrap().unwrap(), Outcome::NeverIncluded { height: 101 });
}

/// The search reads 28 blocks. If it discarded each of its three batches, it would request 58.
#[tokio::test]
async fn a_batch_gets_more_time_after_a_timeout() {
    let options = Options { hedge_delay: Duration::from_millis(600), ..get_options() };
    let (client, [endpoint]) =
        start_endpoints(&CHAIN, [Behavior::DelayingBlocks(Duration::from_millis(700))], options);
    assert_eq!(get_outcome(&client, "absent").await.unwrap(), Outcome::NeverIncluded { height: 101 });
    let requests = endpoint.state.requests.lock();
    let block_count = requests.iter().filter(|(_, path, _)| path.starts_with("/v1/blocks/")).count();
    assert!(block_count < 58, "{block_count} blocks were requested");
}

fn count_block_requests(endpoint: &tiercert_client::testing::MockEndpoint) -> usize {
    endpoint.state.requests.lock().iter().filter(|(_, path, _)| path.starts_with("/v1/blocks/")).count()
}

#[tokio::test]
async fn a_frozen_endpoint_gets_no_batch_after_a_slow_one_is_left() {
    let options =
        Options { probe_delay: SHORT_TIMEOUT, hedge_delay: Duration::from_secs(10), ..get_options() };
    let behaviors = [Behavior::DelayingBlocks(Duration::from_millis(600)), Behavior::Silent];
    let (client, [_slow, frozen]) = start_endpoints(&CHAIN, behaviors, options);
    assert_eq!(get_outcome(&client, "absent").await.unwrap(), Outcome::NeverIncluded { height: 101 });
    assert!(count_block_requests(&frozen) < 10, "{} requests", count_block_requests(&frozen));
}

/// The first endpoint answers only the first request for block 95 with invalid data.
#[tokio::test]
async fn an_endpoint_that_fails_in_a_batch_is_left() {
    let has_failed = std::sync::atomic::AtomicBool::new(false);
    let failing = tamper_with(move |path, value| {
        if path == "/v1/blocks/95" && !has_failed.swap(true, std::sync::atomic::Ordering::Relaxed) {
            *value = json!(null);
        }
    });
    let (client, [_failing, healthy]) = start_endpoints(&CHAIN, [failing, Behavior::Honest], get_options());
    assert_eq!(get_outcome(&client, "absent").await.unwrap(), Outcome::NeverIncluded { height: 101 });
    assert!(count_block_requests(&healthy) > 0);
}

#[tokio::test]
async fn a_fast_endpoint_is_left_only_if_it_refuses_most_of_a_batch() {
    for (refused_heights, is_left) in [(95..=95, false), (1..=99, true)] {
        let behaviors = [Behavior::Overloaded, Behavior::Honest];
        let (client, [first, second]) = start_endpoints(&CHAIN, behaviors, get_options());
        // `Overloaded` refuses only a path without an earlier request.
        let served_heights = (1..=101).filter(|height| !refused_heights.contains(height));
        first.state.requests.lock().extend(
            served_heights
                .map(|height| (Default::default(), format!("/v1/blocks/{height}"), Default::default())),
        );
        assert_eq!(get_outcome(&client, "absent").await.unwrap(), Outcome::NeverIncluded { height: 101 });
        assert_eq!(count_block_requests(&second) > 0, is_left, "{refused_heights:?}");
    }
}

/// The first endpoint refuses 10 of 16 blocks once.
#[tokio::test]
async fn a_fast_endpoint_that_refuses_part_of_a_batch_is_not_left_for_a_slow_one() {
    // One block from the slow endpoint takes longer than the whole search does on any machine.
    let block_delay = LONG_TIMEOUT / 2;
    let behaviors = [Behavior::Overloaded, Behavior::DelayingBlocks(block_delay)];
    let options = Options { probe_delay: SHORT_TIMEOUT, ..get_options() };
    let (client, [fast, _slow]) = start_endpoints(&CHAIN, behaviors, options);
    // `Overloaded` refuses only a path without an earlier request.
    let served_heights = (1..=101).filter(|height| height % 16 < 6);
    fast.state.requests.lock().extend(
        served_heights.map(|height| (Default::default(), format!("/v1/blocks/{height}"), Default::default())),
    );
    let start = std::time::Instant::now();
    assert_eq!(get_outcome(&client, "absent").await.unwrap(), Outcome::NeverIncluded { height: 101 });
    assert!(start.elapsed() < block_delay, "the search waited for the slow endpoint: {:?}", start.elapsed());
}

#[tokio::test]
async fn the_default_lifetime_compensates_a_slow_local_clock() {
    let chain_time_ms = create_transaction("", Duration::from_secs(600)).expires_at_ms;
    let chain = MockChain::new(TestChain::new(4, 1), [(1, vec![])]);
    let chain = chain.edit_genesis(|genesis| genesis.genesis_time_ms = chain_time_ms);
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::ClaimingExpiry], get_options());
    let create_payment = || create_transaction("payment", client.get_default_lifetime());
    assert!(matches!(client.submit(&create_payment()).await, Err(Error::NeverIncluded { height: 1 })));
    let lifetime_ms = create_payment().expires_at_ms.saturating_sub(chain_time_ms);
    assert!((60_000..120_000).contains(&lifetime_ms), "{lifetime_ms}");
}
