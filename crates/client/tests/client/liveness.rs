//! Frozen endpoints are left long before any timeout, and slow ones cause no further submissions.

use std::{array, time::Duration};

use futures::future::try_join_all;
use tiercert_client::{
    Level, Options, Outcome, Start,
    testing::{Behavior, MockEndpoint, build_chain, build_transaction},
};
use tokio::time::{Instant, sleep, timeout};

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, get_options, start_endpoints};

fn get_probing_options() -> Options {
    Options { probe_delay: Options::default().probe_delay, ..get_options() }
}

pub fn count_requests(endpoints: &[MockEndpoint], expected_path: &str) -> usize {
    let requests = endpoints.iter().flat_map(|endpoint| endpoint.state.requests.lock().clone());
    requests.filter(|(_, path, _)| path == expected_path).count()
}

#[tokio::test]
async fn submissions_skip_frozen_endpoints_and_share_their_probes() {
    let behaviors: [_; 8] =
        array::from_fn(|index| if index < 7 { Behavior::Silent } else { Behavior::Honest });
    let (client, endpoints) = start_endpoints(&build_chain(1), behaviors, get_probing_options());
    let transaction = build_transaction(1, 0);
    let submissions = (0..20).map(|_| client.submit_and_wait(&transaction, Level::Full, LONG_TIMEOUT / 2));
    assert!(try_join_all(submissions).await.unwrap().iter().all(|served| served.endpoint_index == 7));
    assert_eq!(count_requests(&endpoints[1..], "/v1/transactions"), 20);
    assert!(count_requests(&endpoints[..7], "/v1/status") <= 7);
}

#[tokio::test]
async fn equally_slow_endpoints_get_each_submission_once() {
    let delay = Duration::from_millis(1500);
    let behaviors: [_; 4] = array::from_fn(|_| Behavior::Delayed(delay));
    let (client, endpoints) = start_endpoints(&build_chain(1), behaviors, get_probing_options());
    let (transaction, start) = (build_transaction(1, 0), Instant::now());
    try_join_all((0..20).map(|_| client.try_submit_and_wait(&transaction, Level::Full))).await.unwrap();
    assert_eq!(count_requests(&endpoints, "/v1/transactions"), 20);
    let probe_count = count_requests(&endpoints, "/v1/status");
    assert!(probe_count <= 4 * start.elapsed().div_duration_f64(delay).ceil() as usize, "{probe_count}");
}

#[tokio::test]
async fn a_follower_skips_frozen_endpoints() {
    let behaviors: [_; 20] = array::from_fn(|_| Behavior::Honest);
    let (client, endpoints) = start_endpoints(&build_chain(2), behaviors, get_probing_options());
    endpoints[0].set_tip_height(1);
    endpoints[1..].iter().for_each(|endpoint| endpoint.set_behavior(Behavior::Silent));
    endpoints[19].set_behavior(Behavior::Honest);
    let mut follower = client.follow(Level::Full, Start::Height(1));
    follower.next_finality().await.unwrap();
    endpoints[0].set_behavior(Behavior::Silent);
    let served = timeout(LONG_TIMEOUT / 2, follower.next_finality()).await.unwrap().unwrap();
    assert_eq!((served.value.header.height, served.endpoint_index), (2, 19));
    assert_eq!(count_requests(&endpoints, "/v1/finality/stream"), 2);
}

#[tokio::test]
async fn a_frozen_endpoint_delays_no_retry_of_a_submission() {
    let behaviors = [Behavior::NoQuorum, Behavior::Silent];
    let (client, endpoints) = start_endpoints(&build_chain(1), behaviors, get_probing_options());
    let submission = tokio::spawn(async move {
        client.submit_and_wait(&build_transaction(1, 0), Level::Full, LONG_TIMEOUT / 2).await
    });
    while count_requests(&endpoints[..1], "/v1/transactions") < 3 && !submission.is_finished() {
        sleep(SHORT_TIMEOUT).await;
    }
    endpoints[0].set_behavior(Behavior::Honest);
    assert_eq!(submission.await.unwrap().unwrap().endpoint_index, 0);
    assert_eq!(count_requests(&endpoints[1..], "/v1/transactions"), 1);
}

#[tokio::test]
async fn refused_submissions_go_only_to_endpoints_that_were_not_overloaded() {
    let behaviors: [_; 6] = array::from_fn(|_| Behavior::Refusing(429, "overloaded"));
    let (client, endpoints) = start_endpoints(&build_chain(1), behaviors, get_options());
    let transaction = build_transaction(1, 0);
    for _ in 0..5 {
        client.try_submit_and_wait(&transaction, Level::Full).await.unwrap_err();
        client.submit(&transaction).await.unwrap_err();
    }
    assert_eq!(
        count_requests(&endpoints, "/v1/transactions"),
        10 + 5,
        "each endpoint after the first gets one"
    );
    // The first endpoint cannot keep a submission from the others for long.
    endpoints[5].set_behavior(Behavior::Honest);
    let served = client.submit_and_wait(&transaction, Level::Full, LONG_TIMEOUT).await.unwrap();
    assert_eq!(served.endpoint_index, 5);
}

#[tokio::test]
async fn a_frozen_endpoint_delays_no_retry_of_a_block() {
    let (chain, behaviors) = (build_chain(1), [Behavior::Overloaded, Behavior::Silent]);
    let (client, _endpoints) = start_endpoints(&chain, behaviors, get_probing_options());
    let finality = chain.get_finality(1, Level::Full);
    timeout(LONG_TIMEOUT / 2, client.get_block(&finality)).await.unwrap().unwrap();
}

#[tokio::test]
async fn frozen_endpoints_do_not_hold_up_the_outcome() {
    // The one endpoint that answers is beyond the first 16 in every order.
    let behaviors: [_; 20] =
        array::from_fn(|index| if index < 19 { Behavior::Silent } else { Behavior::HidingProofs });
    let (client, _endpoints) = start_endpoints(&build_chain(4), behaviors, get_probing_options());
    let (id, expires_at_ms) = (Default::default(), build_transaction(1, 0).expires_at_ms);
    let outcome = timeout(LONG_TIMEOUT / 2, client.get_outcome(&id, expires_at_ms, Level::Full)).await;
    assert_eq!(outcome.unwrap().unwrap(), Outcome::NeverIncluded { height: 4 });
}

#[tokio::test]
async fn a_download_that_is_slower_than_the_chain_moves_the_next_one() {
    let (chain, behaviors) =
        (build_chain(1), [Behavior::Throttled(Duration::from_secs(2)), Behavior::Honest]);
    let options = Options { probe_delay: Duration::from_millis(1800), ..get_options() };
    let (client, _endpoints) = start_endpoints(&chain, behaviors, options);
    let finality = chain.get_finality(1, Level::Full);
    client.get_block(&finality).await.unwrap();
    assert_eq!(client.get_block(&finality).await.unwrap().endpoint_index, 1);
}
