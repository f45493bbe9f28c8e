use std::{ops::RangeInclusive, time::Duration};

use serde_json::json;
use tiercert_client::{
    Error, Failure, FollowEvent, Follower, Height, Level, Options, Start,
    testing::{Behavior, MockChain, MockEndpoint, build_chain},
};
use tiercert_crypto::testing::TestChain;
use tokio::time::timeout;

use crate::{LONG_TIMEOUT, SHORT_TIMEOUT, get_options, start_endpoints, tamper_with};

/// Asserts that the follower delivers exactly `heights`. Returns the failures on the way, and the last endpoint.
async fn read_heights(follower: &mut Follower, heights: RangeInclusive<Height>) -> (Vec<Failure>, usize) {
    let (mut failures, mut endpoint_index) = (Vec::new(), 0);
    let read_all = async {
        for height in heights {
            let finality = loop {
                match follower.next_event().await.unwrap() {
                    FollowEvent::Finality(finality) => break finality,
                    FollowEvent::Failover(error) => failures.push(error.failure),
                }
            };
            assert_eq!(finality.value.header.height, height);
            endpoint_index = finality.endpoint_index;
        }
    };
    timeout(LONG_TIMEOUT / 2, read_all).await.expect("the follower is stuck");
    (failures, endpoint_index)
}

/// Follows heights 1 to 3 on one endpoint, applies `inject_fault` to it, and expects 4 to 6 from another.
/// Returns the failure that caused the failover.
async fn run_failover(
    options: Options,
    inject_fault: impl FnOnce(MockEndpoint) -> Option<MockEndpoint>,
) -> Failure {
    let (client, [first, second]) =
        start_endpoints(&build_chain(6), [Behavior::Honest, Behavior::Honest], options);
    first.set_tip_height(3);
    second.set_tip_height(3);
    let mut follower = client.follow(Level::Full, Start::Height(1));
    read_heights(&mut follower, 1..=3).await;
    let _first = inject_fault(first);
    second.set_tip_height(6);
    let (mut failures, endpoint_index) = read_heights(&mut follower, 4..=6).await;
    assert_eq!(endpoint_index, 1);
    failures.remove(0)
}

fn switch_to(behavior: Behavior) -> impl FnOnce(MockEndpoint) -> Option<MockEndpoint> {
    |endpoint| {
        endpoint.set_behavior(behavior);
        endpoint.set_tip_height(6);
        Some(endpoint)
    }
}

#[tokio::test]
async fn leaves_a_dead_endpoint() {
    assert!(matches!(run_failover(get_options(), |_| None).await, Failure::Connection(_)));
}

#[tokio::test]
async fn leaves_an_endpoint_that_misses_its_heartbeats() {
    let options = Options { heartbeat_timeout: Duration::from_secs(2), ..get_options() };
    assert_eq!(run_failover(options, switch_to(Behavior::Silent)).await, Failure::Timeout);
}

#[tokio::test]
async fn leaves_an_endpoint_that_sends_only_heartbeats() {
    let options = Options { max_stream_lag: SHORT_TIMEOUT, ..get_options() };
    assert_eq!(run_failover(options, Some).await, Failure::Stalled);
}

#[tokio::test]
async fn leaves_an_endpoint_that_ends_its_stream_with_an_error() {
    let failure = run_failover(get_options(), switch_to(Behavior::Refusing(503, "no_quorum"))).await;
    assert_eq!(failure.get_code(), Some("no_quorum"));
}

#[tokio::test]
async fn leaves_an_endpoint_that_forges_skips_repeats_or_downgrades() {
    let chain = build_chain(6);
    let mut forged = chain.get_finality(4, Level::Full);
    forged.full = chain.get_finality(5, Level::Full).full;
    for (finality, expected_text) in [
        (forged, "signature"),
        (chain.get_finality(5, Level::Full), "expected height 4"),
        (chain.get_finality(3, Level::Full), "expected height 4"),
        (chain.get_finality(4, Level::Preliminary), "level"),
    ] {
        let behavior = tamper_with(move |_, value| *value = json!(finality));
        let failure = run_failover(get_options(), switch_to(behavior)).await;
        assert!(matches!(&failure, Failure::Invalid(text) if text.contains(expected_text)), "{failure}");
    }
}

#[tokio::test]
async fn leaves_an_endpoint_that_delivers_overdue_blocks_slowly() {
    // No gap between events reaches max_stream_lag.
    let behaviors = [Behavior::Slow(Duration::from_secs(1)), Behavior::Honest];
    let chain = build_chain(10).edit_genesis(|genesis| genesis.genesis_time_ms = 0);
    let (client, _endpoints) = start_endpoints(&chain, behaviors, get_options());
    let mut follower = client.follow(Level::Full, Start::Height(1));
    assert_eq!(read_heights(&mut follower, 1..=10).await, (vec![Failure::Stalled], 1));
}

#[tokio::test]
async fn leaves_an_endpoint_whose_event_never_ends() {
    let (client, _endpoints) =
        start_endpoints(&build_chain(1), [Behavior::Endless, Behavior::Honest], get_options());
    let (failures, _) = read_heights(&mut client.follow(Level::Saved, Start::Latest), 1..=1).await;
    assert_eq!(failures, [Failure::Invalid("an event exceeds 65536 bytes".into())]);
}

#[tokio::test]
async fn a_halted_chain_causes_no_failover_and_cancellation_loses_nothing() {
    let options = Options { max_stream_lag: Duration::ZERO, ..get_options() };
    let (client, endpoints) = start_endpoints(&build_chain(4), [Behavior::Honest, Behavior::Honest], options);
    endpoints.iter().for_each(|endpoint| endpoint.set_tip_height(2));
    let mut follower = client.follow(Level::Preliminary, Start::Latest);
    read_heights(&mut follower, 2..=2).await;
    while endpoints[1].state.requests.lock().len() < 3 {
        assert!(timeout(SHORT_TIMEOUT, follower.next_event()).await.is_err());
    }
    endpoints[0].set_tip_height(4);
    assert_eq!(read_heights(&mut follower, 3..=4).await.0, []);
}

#[tokio::test]
async fn resumes_after_a_checkpoint_and_rejects_a_wrong_one() {
    let chain = build_chain(4);
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::Honest], get_options());
    let block_hash = chain.get_finality(2, Level::Full).block_hash;
    read_heights(&mut client.follow(Level::Full, Start::After { height: 2, block_hash }), 3..=4).await;
    let result = client.follow(Level::Full, Start::After { height: 1, block_hash }).next_finality().await;
    assert!(matches!(result, Err(Error::ParentMismatch { height: 2, .. })), "{result:?}");
}

#[tokio::test]
async fn reports_a_certified_fork_instead_of_following_it() {
    let fork = MockChain::new(TestChain::new(4, 1), [(1, vec![]), (2, vec![])]);
    let behavior = tamper_with(move |_, value| {
        if value["header"]["height"] == 2 {
            *value = json!(fork.get_finality(2, Level::Full));
        }
    });
    let (client, _endpoints) = start_endpoints(&build_chain(2), [behavior], get_options());
    let mut follower = client.follow(Level::Full, Start::Height(1));
    read_heights(&mut follower, 1..=1).await;
    assert!(matches!(follower.next_finality().await, Err(Error::ParentMismatch { height: 2, .. })));
}

#[tokio::test]
async fn leaves_an_endpoint_that_falls_behind_within_the_grace_period_of_each_block() {
    let behaviors = [Behavior::Slow(Duration::from_millis(200)), Behavior::Honest];
    let chain = build_chain(60)
        .edit_genesis(|genesis| (genesis.genesis_time_ms, genesis.block_interval_ms) = (0, 100));
    let options = Options { max_stream_lag: Duration::from_secs(1), ..get_options() };
    let (client, _endpoints) = start_endpoints(&chain, behaviors, options);
    let (failures, _) = read_heights(&mut client.follow(Level::Full, Start::Height(1)), 1..=60).await;
    assert_eq!(failures.first(), Some(&Failure::Stalled));
}

#[tokio::test]
async fn does_not_alternate_between_a_refusing_and_a_frozen_endpoint() {
    let distant = Behavior::Delayed(Duration::from_millis(300));
    let behaviors = [Behavior::NoQuorum, Behavior::Silent, distant];
    let options = Options { probe_delay: SHORT_TIMEOUT, ..get_options() };
    let (client, _endpoints) = start_endpoints(&build_chain(1), behaviors, options);
    assert_eq!(read_heights(&mut client.follow(Level::Full, Start::Height(1)), 1..=1).await.1, 2);
}

#[tokio::test]
async fn opening_a_stream_may_outlast_the_heartbeat_timeout() {
    let options = Options { heartbeat_timeout: Duration::from_secs(1), ..get_options() };
    let (client, _endpoints) =
        start_endpoints(&build_chain(1), [Behavior::Delayed(Duration::from_secs(2))], options);
    read_heights(&mut client.follow(Level::Full, Start::Height(1)), 1..=1).await;
}

#[tokio::test]
async fn idle_followers_do_not_block_their_http2_connection() {
    let padding = tamper_with(|_, value| value["padding"] = json!(" ".repeat(60_000)));
    let (client, _endpoints) = start_endpoints(
        &build_chain(60),
        [padding],
        Options { http2_prior_knowledge: true, ..get_options() },
    );
    let mut followers = Level::ALL.map(|level| client.follow(level, Start::Height(1)));
    for follower in &mut followers {
        read_heights(follower, 1..=1).await;
    }
    for _ in 0..10 {
        tokio::time::sleep(SHORT_TIMEOUT).await;
        timeout(LONG_TIMEOUT / 2, client.get_latest_finality(Level::Full)).await.unwrap().unwrap();
    }
}
