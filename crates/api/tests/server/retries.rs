//! A transaction that is in the chain is never reported as expired or missing.

use serde_json::{Value, json};
use tiercert_types::{Level, Record, State, Transaction, TransactionProof};

use crate::{
    client::build_submission,
    validator::{Validator, build_transaction, build_transactions, get_time_ms},
};

/// A chain with a block every 5 s for 10 minutes, in which each block holds one transaction with each of `lifetimes_ms`.
pub fn start_with_history(lifetimes_ms: &[u64]) -> (Validator, Vec<Vec<Transaction>>) {
    let mut validator = Validator::start();
    let start_ms = validator.chain.genesis.genesis_time_ms + 1_000_000;
    let save_block = |time_ms: u64| {
        let build = |lifetime_ms| build_transaction(&format!("payment at {time_ms}"), time_ms + lifetime_ms);
        let transactions: Vec<_> = lifetimes_ms.iter().map(build).collect();
        validator.save_block(Some(time_ms), &transactions);
        transactions
    };
    let blocks = (start_ms..).step_by(5000).take(120).map(save_block).collect();
    (validator, blocks)
}

#[tokio::test]
async fn a_resent_final_transaction_of_any_age_gets_its_proof_in_every_state() {
    let (validator, blocks) = start_with_history(&[0, 60_001, 125_000]);
    for (height, transactions) in (1..).zip(&blocks) {
        validator.set_state([State::Ready, State::NoQuorum, State::Syncing][height as usize % 3]);
        for transaction in transactions {
            let reply = validator.send(build_submission("?wait=saved", transaction)).await;
            let proof: TransactionProof = reply.parse(200);
            assert_eq!((proof.id, proof.finality.header.height), (transaction.compute_id(), height));
            if height % 40 == 1 {
                validator.verifier.verify_transaction(&proof, Level::Saved).unwrap();
                let reply = validator.send(build_submission("", transaction)).await;
                assert_eq!(reply.parse::<Value>(202), json!({"id": proof.id}));
            }
        }
    }
    assert_eq!(validator.protocol.lock().submitted_ids, []);
}

#[tokio::test]
async fn an_old_transaction_that_is_in_no_block_is_expired_only_on_a_ready_validator() {
    let (validator, blocks) = start_with_history(&[60_000]);
    for expires_at_ms in [0, blocks[0][0].expires_at_ms - 70_000, blocks[40][0].expires_at_ms] {
        for query in ["", "?wait=full"] {
            let build_request = || build_submission(query, &build_transaction("absent", expires_at_ms));
            validator.set_state(State::Ready);
            validator.send(build_request()).await.assert_error(400, "expired");
            validator.set_state(State::Syncing);
            validator.send(build_request()).await.assert_error(503, "syncing");
        }
    }
}

#[tokio::test]
async fn an_old_transaction_is_not_expired_while_a_block_that_can_hold_it_is_damaged() {
    let (validator, blocks) = start_with_history(&[60_000]);
    validator.damage_storage(&blocks[40][0].payload);
    let reply = validator.send(build_submission("?wait=full", &blocks[40][0])).await;
    assert!(reply.assert_error(503, "syncing").contains("height 41"));
    assert_eq!(validator.send(build_submission("?wait=full", &blocks[41][0])).await.status, 200);
    let unaffected = build_transaction("absent", blocks[70][0].expires_at_ms);
    validator.send(build_submission("", &unaffected)).await.assert_error(400, "expired");
}

#[tokio::test]
async fn a_wait_gets_its_proof_when_a_later_block_evicts_the_transaction_at_once() {
    let mut validator = Validator::start();
    let transactions = build_transactions(1, 8);
    let request = validator.spawn_request(build_submission("?wait=full&timeout_ms=60000", &transactions[0]));
    validator.wait_for_submissions(1).await;
    // The first block after an outage of ten minutes becomes final together with its parent.
    let parent = validator.seal_block(Some(get_time_ms()), &transactions);
    let child = validator.seal_block(Some(get_time_ms() + 600_000), &[]);
    for block in [parent, child] {
        Level::ALL.into_iter().for_each(|level| validator.publish_level(&block, level));
    }
    validator.verifier.verify_transaction(&request.await.unwrap().parse(200), Level::Full).unwrap();
}

#[tokio::test]
async fn no_transaction_is_reported_missing_while_the_index_lacks_a_block() {
    // The first, an inner and the last block.
    for unindexed_height in 1..=3 {
        let mut validator = Validator::start();
        let start_ms = get_time_ms() - 10_000;
        let transaction = build_transaction("payment", start_ms + 3000);
        let mut damaged = None;
        for height in 1..=3 {
            let time_ms = Some(start_ms + 1000 * height);
            if height != unindexed_height {
                validator.save_block(time_ms, &[]);
                continue;
            }
            // As after a restart at which this block was unreadable.
            let block = validator.seal_unindexed_block(time_ms, std::slice::from_ref(&transaction));
            Level::ALL.into_iter().for_each(|level| validator.publish_level(&block, level));
            damaged = Some(block);
        }
        let path = format!("/v1/transactions/{}", transaction.compute_id());
        for path in [&path, &format!("{path}?wait=true")] {
            validator.get(path).await.assert_error(503, "syncing");
        }
        validator.send(build_submission("?wait=full", &transaction)).await.assert_error(503, "syncing");
        assert_eq!(validator.protocol.lock().submitted_ids, []);

        let repaired = damaged.unwrap();
        validator.index_block(&repaired);
        validator.writer.append(&[Record::Final(repaired)]).unwrap();
        assert_eq!(validator.get(&path).await.status, 200);
        validator.get(&format!("/v1/transactions/{}", "ab".repeat(32))).await.assert_error(404, "not_found");
    }
}

#[tokio::test]
async fn a_block_that_the_index_lacks_stops_mattering_once_its_transactions_are_past_retention() {
    let mut validator = Validator::start();
    let start_ms = validator.chain.genesis.genesis_time_ms + 1_000_000;
    validator.save_empty_blocks(1);
    let block = validator.seal_unindexed_block(Some(start_ms - 500), &[]);
    Level::ALL.into_iter().for_each(|level| validator.publish_level(&block, level));
    let path = format!("/v1/transactions/{}", "ab".repeat(32));
    for (elapsed_ms, status) in [(0, 503), (186_500, 503), (187_000, 404)] {
        validator.save_block(Some(start_ms + elapsed_ms), &[]);
        assert_eq!(validator.get(&path).await.status, status, "after {elapsed_ms} ms");
    }
}
