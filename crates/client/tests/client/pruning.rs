//! Endpoints that have pruned their old blocks.

use tiercert_client::{
    Error, Level, Outcome, Start,
    testing::{Behavior, MockChain, build_chain, build_transaction},
};
use tiercert_crypto::testing::TestChain;
use tokio::time::timeout;

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, get_options, start_endpoints};

#[tokio::test]
async fn every_operation_on_a_pruned_height_ends_with_the_lowest_retained_one() {
    let (chain, payment) = (build_chain(20), build_transaction(5, 0));
    let (client, _endpoints) =
        start_endpoints(&chain, [Behavior::Pruned(12), Behavior::Pruned(6)], get_options());
    let mut follower = client.follow(Level::Full, Start::Height(5));
    for error in [
        client.get_finality(5, Level::Full).await.unwrap_err(),
        client.get_block(&chain.get_finality(5, Level::Full)).await.unwrap_err(),
        client.get_outcome(&payment.compute_id(), payment.expires_at_ms, Level::Full).await.unwrap_err(),
        client.submit(&payment).await.unwrap_err(),
        client.submit_and_wait(&payment, Level::Full, LONG_TIMEOUT).await.unwrap_err(),
        timeout(LONG_TIMEOUT, follower.next_finality()).await.unwrap().unwrap_err(),
    ] {
        assert!(matches!(error, Error::Pruned { earliest_height: 6 }), "{error}");
    }
}

#[tokio::test]
async fn a_pruned_endpoint_does_not_end_the_wait_for_an_archive() {
    let behaviors = [Behavior::Pruned(12), Behavior::Refusing(503, "syncing")];
    let (client, [_pruned, archive]) = start_endpoints(&build_chain(20), behaviors, get_options());
    let mut follower = client.follow(Level::Full, Start::Height(5));
    assert!(timeout(3 * SHORT_TIMEOUT, follower.next_finality()).await.is_err());
    archive.set_behavior(Behavior::HidingProofs);
    assert_eq!(follower.next_finality().await.unwrap().endpoint_index, 1);
    let payment = build_transaction(5, 0);
    let outcome = client.get_outcome(&payment.compute_id(), payment.expires_at_ms, Level::Full).await;
    assert!(matches!(outcome, Ok(Outcome::Included { .. })), "{outcome:?}");
}

#[tokio::test]
async fn the_bisection_continues_above_the_pruned_heights() {
    // Height h is in slot 100 h, so the window has the heights 28 to 30, and the bisection starts at height 20.
    let chain = MockChain::new(TestChain::new(4, 1), (1..=40).map(|height| (100 * height, vec![])));
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::Pruned(27)], get_options());
    let absent = build_transaction(3000, 0);
    let outcome = client.get_outcome(&absent.compute_id(), absent.expires_at_ms, Level::Full).await;
    assert_eq!(outcome.unwrap(), Outcome::NeverIncluded { height: 31 });
}
