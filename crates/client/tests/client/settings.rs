//! The extremes of the allowed genesis settings.

use std::{sync::Arc, time::Duration};

use tiercert_client::{
    FollowEvent, Genesis, Level, Options, Outcome, Start, Transaction,
    testing::{Behavior, MockChain, build_transaction},
};
use tiercert_crypto::testing::TestChain;
use tiercert_types::Slot;

use crate::{SHORT_TIMEOUT, get_options, start_endpoints};

fn build_edited_chain(
    edit: impl FnOnce(&mut Genesis),
    contents: impl IntoIterator<Item = (Slot, Vec<Transaction>)>,
) -> Arc<MockChain> {
    let mut keys = TestChain::new(4, 1);
    edit(Arc::make_mut(&mut keys.genesis));
    MockChain::new(keys, contents)
}

/// Returns transactions of `byte_count` bytes in all.
fn build_body(byte_count: u64) -> Vec<Transaction> {
    let first_expiry_ms = build_transaction(1, 0).expires_at_ms;
    let build =
        |index| Transaction { payload: vec![0; 65_524].into(), expires_at_ms: first_expiry_ms + index };
    (0..byte_count >> 16).map(build).collect()
}

#[tokio::test]
async fn a_block_of_16_mib_is_read_after_max_block_bytes_was_lowered() {
    let body = build_body(16 << 20);
    let contents = [(1, body.clone()), (2, vec![]), (9, vec![])];
    let chain = build_edited_chain(|genesis| genesis.parameters.max_block_bytes = 128 << 10, contents);
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::HidingProofs], get_options());
    assert!(client.get_block(&chain.get_finality(1, Level::Full)).await.unwrap().value.transactions == body);
    let outcome =
        client.get_outcome(&body[7].compute_id(), body[7].expires_at_ms, Level::Full).await.unwrap();
    assert!(matches!(outcome, Outcome::Included { proof } if proof.index == 7));
}

#[tokio::test]
async fn a_download_that_makes_progress_is_neither_aborted_nor_hedged() {
    let chain = build_edited_chain(|_| {}, [(1, build_body(4 << 20))]);
    let timeout = Duration::from_secs(3);
    let options = Options { request_timeout: timeout, hedge_delay: timeout, ..get_options() };
    let (client, endpoints) =
        start_endpoints(&chain, [Behavior::Throttled(timeout / 6), Behavior::Silent], options);
    client.get_block(&chain.get_finality(1, Level::Full)).await.unwrap();
    assert!(endpoints[1].state.requests.lock().is_empty());
}

#[tokio::test]
async fn the_wait_for_finality_and_the_lifetime_grow_on_a_slow_chain() {
    let edits: [fn(&mut Genesis); 2] =
        [|genesis| genesis.block_interval_ms = 60_000, |genesis| genesis.parameters.max_delay_ms = 10_000];
    for edit in edits {
        let transaction = build_transaction(1, 0);
        let chain = build_edited_chain(edit, [(1, vec![transaction.clone()])]);
        let options = Options { request_timeout: SHORT_TIMEOUT, hedge_delay: SHORT_TIMEOUT, ..get_options() };
        let (client, endpoints) =
            start_endpoints(&chain, [Behavior::Delayed(3 * SHORT_TIMEOUT), Behavior::Silent], options);
        client.try_submit_and_wait(&transaction, Level::Full).await.unwrap();
        assert!(endpoints[1].state.requests.lock().is_empty());
        assert_eq!(client.get_default_lifetime(), Duration::from_secs(115));
    }
}

#[tokio::test]
async fn requests_and_streams_succeed_across_a_long_max_delay() {
    let chain = build_edited_chain(|genesis| genesis.parameters.max_delay_ms = 10_000, [(1, vec![])]);
    let timeout = Duration::from_secs(1);
    let options = Options { request_timeout: timeout, heartbeat_timeout: timeout, ..get_options() };
    let (client, _endpoints) = start_endpoints(&chain, [Behavior::Delayed(timeout * 3 / 2)], options);
    let mut follower = client.follow(Level::Full, Start::Latest);
    let (finality, event) = tokio::join!(client.get_latest_finality(Level::Full), follower.next_event());
    finality.unwrap();
    assert!(matches!(event, Ok(FollowEvent::Finality(_))), "{event:?}");
}
