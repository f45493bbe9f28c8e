//! The client downloads the epochs that it meets.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tiercert_client::{
    Epoch, FollowEvent, Level, Options, Outcome, Start,
    testing::{Behavior, MockEndpoint, build_epoch_chain, build_epoch_chain_at, build_transaction},
};
use tokio::time::{sleep, timeout};

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, assert_invalid, get_options, start_endpoints, tamper_with};

fn count_epoch_requests(endpoint: &MockEndpoint) -> usize {
    endpoint.state.requests.lock().iter().filter(|(_, path, _)| path.starts_with("/v1/epochs/")).count()
}

#[tokio::test]
async fn a_stream_continues_through_every_handover_without_a_failover() {
    let chain = build_epoch_chain();
    for level in Level::ALL {
        let (client, _endpoints) = start_endpoints(&chain, [Behavior::Honest], get_options());
        let mut follower = client.follow(level, Start::Height(1));
        for height in 1..=12 {
            let event = follower.next_event().await.unwrap();
            assert!(
                matches!(&event, FollowEvent::Finality(served) if served.value == chain.get_finality(height, level)),
                "{event:?}"
            );
        }
    }
}

#[tokio::test]
async fn concurrent_submissions_download_each_epoch_once() {
    let (client, [endpoint]) = start_endpoints(&build_epoch_chain(), [Behavior::Honest], get_options());
    let payment = build_transaction(11, 0);
    for result in
        join_all((0..20).map(|_| client.submit_and_wait(&payment, Level::Saved, LONG_TIMEOUT))).await
    {
        assert_eq!(result.unwrap().value.finality.header.epoch, 3);
    }
    assert_eq!(count_epoch_requests(&endpoint), 3);
}

#[tokio::test]
async fn an_outcome_search_crosses_handovers() {
    let (client, _endpoints) = start_endpoints(&build_epoch_chain(), [Behavior::HidingProofs], get_options());
    let [payment, absent] = [build_transaction(3, 0), build_transaction(8, 1)];
    let outcome = client.get_outcome(&absent.compute_id(), absent.expires_at_ms, Level::Saved).await;
    assert_eq!(outcome.unwrap(), Outcome::NeverIncluded { height: 11 });
    let outcome = client.get_outcome(&payment.compute_id(), payment.expires_at_ms, Level::Saved).await;
    assert!(matches!(outcome, Ok(Outcome::Included { .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_forged_or_repeated_handover_is_an_invalid_response() {
    let chain = build_epoch_chain();
    let mut forged = chain.epochs[0].proof.clone();
    forged.vote_keys.swap(0, 1);
    for (proof, expected) in
        [(forged, "does not commit"), (chain.epochs[0].proof.clone(), "expected epoch 2")]
    {
        let behavior = tamper_with(move |path, value| {
            if path.starts_with("/v1/epochs/") {
                *value = json!(proof);
            }
        });
        let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
        assert_invalid(client.get_latest_finality(Level::Full).await, expected);
    }
}

#[tokio::test]
async fn an_endpoint_that_withholds_an_epoch_delays_no_other() {
    let options = Options { hedge_delay: SHORT_TIMEOUT, ..get_options() };
    let behaviors = [Behavior::DelayingEpochs(LONG_TIMEOUT), Behavior::Honest];
    let (client, _endpoints) = start_endpoints(&build_epoch_chain(), behaviors, options);
    let served = timeout(LONG_TIMEOUT / 2, client.get_latest_finality(Level::Full)).await.unwrap().unwrap();
    assert_eq!(served.endpoint_index, 1);
}

#[tokio::test]
async fn a_follower_that_is_not_polled_blocks_no_download() {
    let behaviors = [Behavior::DelayingEpochs(SHORT_TIMEOUT)];
    let (client, [endpoint]) = start_endpoints(&build_epoch_chain(), behaviors, get_options());
    let mut follower = client.follow(Level::Full, Start::Height(10));
    let wait_for_download = async {
        while count_epoch_requests(&endpoint) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        event = follower.next_event() => panic!("{event:?}"),
        () = wait_for_download => {}
    }
    timeout(LONG_TIMEOUT / 2, client.load_epochs(Epoch(3))).await.unwrap().unwrap();
    assert_eq!(follower.next_finality().await.unwrap().value.header.height, 10);
}

#[tokio::test]
async fn a_stale_endpoint_does_not_win_while_the_handovers_of_a_current_one_arrive() {
    let options = Options { hedge_delay: SHORT_TIMEOUT, ..get_options() };
    let behaviors = [Behavior::NoQuorum, Behavior::DelayingEpochs(5 * SHORT_TIMEOUT)];
    let (client, [stale, _current]) = start_endpoints(&build_epoch_chain_at(0), behaviors, options);
    stale.set_tip_height(2);
    let outcome = client.get_outcome(&Default::default(), 5200, Level::Full).await;
    assert_eq!(outcome.unwrap(), Outcome::NeverIncluded { height: 11 });
}
