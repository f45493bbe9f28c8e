//! A slow chain multiplies neither submissions nor reconnections, and reorders no transactions.

use std::{array, slice, time::Duration};

use futures::future::join_all;
use tiercert_client::{
    Error, Failure, Level, Options, Start, create_transaction,
    testing::{Behavior, build_chain, build_transaction},
};
use tokio::time::{Instant, timeout};

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, get_options, liveness::count_requests, start_endpoints};

const SUBMISSION_COUNT: usize = 200;

/// The budget's capacity, and its refill by the submissions and by the time since `start`.
fn compute_max_extra_count(start: Instant) -> usize {
    32 + SUBMISSION_COUNT / 8 + start.elapsed().as_secs() as usize + 1
}

#[tokio::test]
async fn endpoint_with_pending_transactions_is_left_only_if_it_fails() {
    let options = Options { hedge_delay: SHORT_TIMEOUT, ..get_options() };
    let behaviors = [Behavior::Honest, Behavior::Refusing(503, "syncing")];
    let (client, [first, second]) = start_endpoints(&build_chain(1), behaviors, options);
    let transaction = create_transaction("pending", 2 * LONG_TIMEOUT);
    let batch = slice::from_ref(&transaction);
    client.submit_batch(batch).await.unwrap();
    second.set_behavior(Behavior::Honest);
    first.set_behavior(Behavior::Refusing(429, "overloaded"));
    // It makes the second endpoint the preferred one.
    client.get_finality(1, Level::Full).await.unwrap();
    client.submit_batch(batch).await.unwrap_err();
    client.submit(&transaction).await.unwrap_err();
    first.set_behavior(Behavior::Delayed(3 * SHORT_TIMEOUT));
    assert_eq!(client.submit_batch(batch).await.unwrap().endpoint_index, 0);
    assert_eq!(*second.state.submissions.lock(), []);
    first.set_behavior(Behavior::Refusing(503, "syncing"));
    assert_eq!(client.submit_batch(batch).await.unwrap().endpoint_index, 1);
}

#[tokio::test]
async fn late_refusal_ends_the_submission_and_moves_the_next_one() {
    let behaviors = [Behavior::RefusingAfter(Duration::from_millis(500)), Behavior::Honest];
    let (client, _endpoints) = start_endpoints(&build_chain(1), behaviors, get_options());
    let transaction = build_transaction(1, 0);
    client.try_submit_and_wait(&transaction, Level::Full).await.unwrap_err();
    assert_eq!(client.try_submit_and_wait(&transaction, Level::Full).await.unwrap().endpoint_index, 1);
}

#[tokio::test]
async fn flood_at_an_endpoint_that_refuses_is_refused_without_requests() {
    let options = Options { http2_prior_knowledge: true, ..get_options() };
    let (client, endpoints) =
        start_endpoints(&build_chain(1), [Behavior::Refusing(429, "overloaded")], options);
    let transaction = build_transaction(1, 0);
    client.try_submit_and_wait(&transaction, Level::Full).await.unwrap_err();
    let submit_all =
        || join_all((0..SUBMISSION_COUNT).map(|_| client.try_submit_and_wait(&transaction, Level::Full)));
    for result in submit_all().await {
        assert!(
            matches!(result, Err(Error::Endpoints(errors)) if errors[0].failure.get_code() == Some("overloaded"))
        );
    }
    assert!((65..SUBMISSION_COUNT).contains(&count_requests(&endpoints, "/v1/transactions")));
    // Each success raises the limit.
    endpoints[0].set_behavior(Behavior::Honest);
    submit_all().await;
    assert!(submit_all().await.iter().filter(|result| result.is_ok()).count() > 64);
}

#[tokio::test]
async fn endpoint_that_is_known_to_be_frozen_gets_no_submission() {
    let options = Options { probe_delay: SHORT_TIMEOUT, ..get_options() };
    let (client, [first, second]) =
        start_endpoints(&build_chain(1), [Behavior::Silent, Behavior::Honest], options);
    let transaction = build_transaction(1, 0);
    assert_eq!(client.try_submit_and_wait(&transaction, Level::Full).await.unwrap().endpoint_index, 1);
    tokio::time::sleep(3 * SHORT_TIMEOUT).await;
    second.set_behavior(Behavior::Refusing(503, "syncing"));
    let result = client.try_submit_and_wait(&transaction, Level::Full).await;
    assert!(
        matches!(result, Err(Error::Endpoints(errors)) if errors.iter().all(|error| error.failure != Failure::Timeout))
    );
    assert_eq!(count_requests(slice::from_ref(&first), "/v1/transactions"), 1);
}

#[tokio::test]
async fn hedges_to_equally_slow_endpoints_stay_within_the_budget() {
    let options = Options { hedge_delay: SHORT_TIMEOUT, http2_prior_knowledge: true, ..get_options() };
    let (client, endpoints) = start_endpoints(&build_chain(1), [const { Behavior::Silent }; 4], options);
    let (transaction, start) = (build_transaction(1, 0), Instant::now());
    let submissions = join_all((0..SUBMISSION_COUNT).map(|_| client.submit(&transaction)));
    timeout(8 * SHORT_TIMEOUT, submissions).await.unwrap_err();
    assert!(count_requests(&endpoints[1..], "/v1/transactions") <= compute_max_extra_count(start));
}

#[tokio::test]
async fn all_submissions_leave_a_faulty_endpoint_although_they_exceed_the_budget() {
    for options in [
        Options { hedge_delay: SHORT_TIMEOUT, ..get_options() },
        Options { probe_delay: SHORT_TIMEOUT, ..get_options() },
    ] {
        let options = Options { http2_prior_knowledge: true, ..options };
        let (client, _endpoints) =
            start_endpoints(&build_chain(1), [Behavior::Silent, Behavior::Honest], options);
        let transaction = build_transaction(1, 0);
        let submissions = join_all((0..SUBMISSION_COUNT).map(|_| client.submit(&transaction)));
        assert!(timeout(LONG_TIMEOUT / 2, submissions).await.unwrap().iter().all(Result::is_ok));
    }
}

#[tokio::test]
async fn chain_without_a_quorum_gets_few_further_submissions() {
    check_further_submissions([const { Behavior::NoQuorum }; 4]).await;
}

#[tokio::test]
async fn waits_that_end_early_cause_few_further_submissions() {
    check_further_submissions([const { Behavior::Refusing(504, "timeout") }; 4]).await;
}

async fn check_further_submissions(behaviors: [Behavior; 4]) {
    let (client, endpoints) = start_endpoints(&build_chain(1), behaviors, get_options());
    let (transaction, start) = (build_transaction(1, 0), Instant::now());
    for _ in 0..SUBMISSION_COUNT {
        client.try_submit_and_wait(&transaction, Level::Full).await.unwrap_err();
    }
    // Each endpoint gets one a second without a token.
    let max_count =
        SUBMISSION_COUNT + compute_max_extra_count(start) + 4 * (start.elapsed().as_secs() as usize + 1);
    assert!(count_requests(&endpoints, "/v1/transactions") <= max_count);
}

#[tokio::test]
async fn refused_stream_reconnects_a_few_times_a_second() {
    let behaviors: [_; 12] = array::from_fn(|_| Behavior::NoQuorum);
    let (client, endpoints) = start_endpoints(&build_chain(1), behaviors, get_options());
    let (mut follower, start) = (client.follow(Level::Full, Start::Latest), Instant::now());
    timeout(Duration::from_secs(1), follower.next_finality()).await.unwrap_err();
    let request_count = count_requests(&endpoints, "/v1/finality/stream");
    assert!(request_count as f64 <= 7.0 + 6.0 * start.elapsed().as_secs_f64(), "{request_count}");
    endpoints[5].set_behavior(Behavior::Honest);
    assert_eq!(follower.next_finality().await.unwrap().endpoint_index, 5);
}
