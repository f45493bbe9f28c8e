//! Ranges of blocks, and proofs by id and expiry.

use serde_json::Value;
use tiercert_types::{Level, State, TransactionProof};

use crate::{
    client::{build_get, connect_http2},
    validator::{Validator, build_transaction, build_transactions, get_time_ms},
};

async fn get_heights(validator: &Validator, query: &str) -> Vec<u64> {
    let blocks: Vec<Value> = validator.get(&format!("/v1/blocks?{query}")).await.parse(200);
    blocks.iter().map(|block| block["header"]["height"].as_u64().unwrap()).collect()
}

#[tokio::test]
async fn a_range_has_the_single_blocks_up_to_its_limit_and_its_level() {
    let mut validator = Validator::start();
    for count in [3, 0, 700, 1] {
        validator.save_block(None, &build_transactions(count, 100));
    }
    let block = validator.seal_block(None, &build_transactions(2, 9));
    validator.publish_level(&block, Level::Preliminary);
    let mut expected = Vec::new();
    for height in 1..=5 {
        expected.push(validator.get(&format!("/v1/blocks/{height}")).await.text);
    }
    let reply = validator.get("/v1/blocks").await;
    assert_eq!(reply.text, format!("[{}]", expected.join(",")));
    assert_eq!(reply.headers["cache-control"], "no-store");
    assert_eq!(get_heights(&validator, "from_height=2&limit=2").await, [2, 3]);
    assert_eq!(
        get_heights(&validator, &format!("from_height=3&level=full&limit={}", u64::MAX)).await,
        [3, 4]
    );
    for query in ["from_height=0", "from_height=6", "from_height=5&level=full"] {
        validator.get(&format!("/v1/blocks?{query}")).await.assert_error(404, "not_found");
    }
    assert!(validator.get("/v1/blocks?limit=0").await.assert_error(400, "invalid_request").contains("limit"));
    validator.set_state(State::NoQuorum);
    assert_eq!(get_heights(&validator, "from_height=4").await, [4, 5]);
    validator.get("/v1/blocks?from_height=6").await.assert_error(503, "no_quorum");
}

#[tokio::test]
async fn the_client_reads_stored_and_recent_blocks_from_a_binary_range() {
    let mut validator = Validator::start();
    let expected = [3, 0, 700, 1].map(|count| build_transactions(count, 100 + count));
    expected.iter().for_each(|transactions| drop(validator.save_block(None, transactions)));
    let endpoints = [validator.address.to_string()];
    let client =
        tiercert_client::Client::new(validator.chain.genesis.clone(), endpoints, Default::default()).unwrap();
    let range = client.get_blocks(1, 9, Level::Full).await.unwrap().value;
    assert!(range.blocks.into_iter().map(|block| block.transactions).eq(expected));
}

#[tokio::test]
async fn a_range_ends_before_8_mib_and_before_a_damaged_block() {
    let mut validator = Validator::start();
    for count in [30, 30, 30, 70, 1] {
        validator.save_block(None, &build_transactions(count, 64_000 - validator.tip.iter().count()));
    }
    validator.save_block(None, &[build_transaction("gets damaged", get_time_ms())]);
    validator.save_empty_blocks(2);
    validator.damage_storage(b"gets damaged");
    for (from_height, expected) in [(1, &[1, 2][..]), (3, &[3]), (4, &[4]), (5, &[5]), (7, &[7, 8])] {
        assert_eq!(get_heights(&validator, &format!("from_height={from_height}")).await, expected);
    }
    validator.get("/v1/blocks?from_height=6").await.assert_error(503, "syncing");
}

#[tokio::test]
async fn stalled_readers_of_ranges_block_no_other_read() {
    let mut validator = Validator::start();
    (100..120)
        .for_each(|payload_bytes| drop(validator.save_block(None, &build_transactions(200, payload_bytes))));
    let (mut sender, mut responses) = (connect_http2(validator.address, 60_000).await, Vec::new());
    for height in 1..=10 {
        responses
            .push(sender.send_request(build_get(&format!("/v1/blocks?from_height={height}"))).await.unwrap());
    }
    assert!(get_heights(&validator, "").await.into_iter().eq(1..=20));
}

#[tokio::test]
async fn a_transaction_is_found_by_its_expiry_at_any_age() {
    let (mut validator, now_ms) = (Validator::start(), get_time_ms());
    let (old, recent) =
        (build_transaction("an old one", now_ms - 600_000), build_transaction("new", now_ms + 9000));
    validator.save_block(Some(now_ms - 700_000), &[build_transaction("same expiry", old.expires_at_ms)]);
    validator.save_block(Some(now_ms - 650_000), std::slice::from_ref(&old));
    validator.save_block(Some(now_ms - 2000), std::slice::from_ref(&recent));
    let format_path =
        |id, expires_at_ms| format!("/v1/transactions/{id}?level=saved&expires_at_ms={expires_at_ms}");
    for (transaction, suffix) in [(&old, ""), (&old, "&wait=true"), (&recent, ""), (&recent, "&wait=true")] {
        let id = transaction.compute_id();
        let proof: TransactionProof =
            validator.get(&(format_path(id, transaction.expires_at_ms) + suffix)).await.parse(200);
        assert_eq!(proof.id, id);
        validator.verifier.verify_transaction(&proof, Level::Saved).unwrap();
    }
    let (id, path) = (old.compute_id(), format_path(old.compute_id(), old.expires_at_ms));
    validator.get(&format!("/v1/transactions/{id}")).await.assert_error(404, "not_found");
    // A wrong expiry must not yield `expired`, which denies an inclusion.
    for (expires_at_ms, suffix) in [(0, ""), (u64::MAX, ""), (old.expires_at_ms + 1, "&wait=true")] {
        validator.get(&(format_path(id, expires_at_ms) + suffix)).await.assert_error(404, "not_found");
    }
    validator.set_state(State::NoQuorum);
    assert_eq!(validator.get(&path).await.status, 200);
    validator.get(&format_path(id, old.expires_at_ms + 1)).await.assert_error(503, "no_quorum");
}

#[tokio::test]
async fn a_lookup_in_a_damaged_block_is_not_a_miss() {
    let (mut validator, now_ms) = (Validator::start(), get_time_ms());
    let old = build_transaction("an old one", now_ms - 600_000);
    validator.save_block(Some(now_ms - 650_000), std::slice::from_ref(&old));
    validator.save_block(Some(now_ms - 2000), &[]);
    validator.damage_storage(b"an old one");
    let path = format!("/v1/transactions/{}?expires_at_ms={}", old.compute_id(), old.expires_at_ms);
    validator.get(&path).await.assert_error(503, "syncing");
}
