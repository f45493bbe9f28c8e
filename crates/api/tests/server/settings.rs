//! The routes at the ends of the ranges that a genesis allows.

use std::{sync::Arc, time::Duration};

use serde::Deserialize;
use tiercert_api::Limits;
use tiercert_crypto::testing::TestChain;
use tiercert_types::{Genesis, Level, Transaction};

use crate::{
    client::{build_get, build_submission, connect_http2},
    validator::{Validator, build_transaction, build_transactions, get_time_ms},
};

fn start_with_genesis(edit_genesis: impl FnOnce(&mut Genesis)) -> Validator {
    let mut chain = TestChain::new(4, 1);
    edit_genesis(Arc::make_mut(&mut chain.genesis));
    Validator::start_on_chain(chain, Limits::default())
}

#[tokio::test]
async fn a_block_of_16_mib_is_served_beside_stalled_readers_and_after_the_limit_was_lowered() {
    #[derive(Deserialize)]
    struct Block {
        transactions: Vec<Transaction>,
    }
    let mut validator = start_with_genesis(|genesis| genesis.parameters.max_block_bytes = 128 << 10);
    let transactions = build_transactions(256, (64 << 10) - 12);
    assert_eq!(validator.save_block(None, &transactions).block.body.len(), 16 << 20);
    validator.save_block(None, &build_transactions(1, 40_000));
    validator.save_empty_blocks(20);
    let mut sender = connect_http2(validator.address, 0).await;
    let _block = sender.send_request(build_get("/v1/blocks/2")).await.unwrap();
    let _replay = sender.send_request(build_get("/v1/finality/stream?from_height=1")).await.unwrap();
    assert!(validator.get("/v1/blocks/1").await.parse::<Block>(200).transactions == transactions);
    let path = format!("/v1/blocks/1/transactions/{}", transactions[255].compute_id());
    validator.verifier.verify_transaction(&validator.get(&path).await.parse(200), Level::Full).unwrap();
}

#[tokio::test]
async fn a_late_retry_awaits_a_block_that_takes_long_because_of_the_network_delay() {
    let mut validator = start_with_genesis(|genesis| genesis.parameters.max_delay_ms = 10_000);
    validator.save_block(Some(get_time_ms() - 30_000), &[]);
    let transaction = build_transaction("late", get_time_ms() - 10);
    let request = validator.spawn_request(build_submission("", &transaction));
    tokio::time::sleep(Duration::from_millis(3500)).await;
    validator.save_block(None, &[transaction]);
    assert_eq!(request.await.unwrap().status, 202);
}

#[tokio::test]
async fn an_old_transaction_is_found_at_the_shortest_and_the_longest_block_interval() {
    for block_interval_ms in [10, 60_000] {
        let mut validator = start_with_genesis(|genesis| genesis.block_interval_ms = block_interval_ms);
        validator.save_empty_blocks(20);
        let expires_at_ms = validator.chain.genesis.get_slot_time_ms(21);
        let transaction = build_transaction("payment", expires_at_ms);
        validator.save_block(None, std::slice::from_ref(&transaction));
        validator.save_empty_blocks(20);
        validator.save_block(Some(get_time_ms()), &[]);
        let reply = validator.send(build_submission("?wait=full", &transaction)).await;
        validator.verifier.verify_transaction(&reply.parse(200), Level::Full).unwrap();
    }
}
