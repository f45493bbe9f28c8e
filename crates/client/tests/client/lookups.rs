//! Ranges of blocks, and proofs by id and expiry.

use serde_json::{Value, json};
use tiercert_client::{
    BlockReader, Error, Outcome,
    testing::{Behavior, MockChain, build_chain, build_epoch_chain, build_transaction},
};
use tiercert_crypto::testing::TestChain;
use tiercert_types::Level;

use crate::{assert_invalid, get_options, start_endpoints, tamper_with};

#[tokio::test]
async fn a_range_spans_epochs_and_takes_one_certificate() {
    let (chain, behaviors) = (build_epoch_chain(), [Behavior::Pruned(5), Behavior::Honest]);
    let (client, [_pruned, archive]) = start_endpoints(&chain, behaviors, get_options());
    let range = client.get_blocks(2, 7, Level::Full).await.unwrap().value;
    assert!(range.blocks.iter().map(|block| block.header.height).eq(2..=8));
    assert_eq!(range.blocks[3].transactions, [build_transaction(5, 0)]);
    assert_eq!(range.finality, chain.get_finality(8, Level::Full));
    let requests = archive.state.requests.lock().clone();
    assert_eq!(requests.iter().filter(|(_, path, _)| !path.contains("epochs")).count(), 2);

    let (client, _endpoints) = start_endpoints(&chain, [Behavior::Pruned(5)], get_options());
    assert!(matches!(client.get_blocks(2, 7, Level::Full).await, Err(Error::Pruned { earliest_height: 5 })));
}

#[tokio::test]
async fn a_range_with_a_gap_or_a_forged_block_is_invalid() {
    type Edit = fn(&mut Vec<Value>);
    let cases: [(Edit, &str); 6] = [
        (Vec::clear, "expected 1 to 3 blocks"),
        (|blocks| blocks.push(blocks[2].clone()), "expected 1 to 3 blocks"),
        (|blocks| drop(blocks.remove(0)), "does not have block_hash"),
        (|blocks| drop(blocks.remove(1)), "does not have block_hash"),
        (|blocks| blocks[0]["header"]["slot"] = json!(99), "block 2 does not have block_hash"),
        (|blocks| blocks[1]["transactions"][0]["payload"] = json!("00"), "block 3 do not match"),
    ];
    let chain = build_chain(5);
    for (edit, expected_text) in cases {
        let behavior = tamper_with(move |_, value| value.as_array_mut().into_iter().for_each(edit));
        let (client, _endpoints) = start_endpoints(&chain, [behavior], get_options());
        assert_invalid(client.get_blocks(2, 3, Level::Full).await, expected_text);
    }
}

#[tokio::test]
async fn the_outcome_of_an_old_transaction_takes_one_request() {
    let (client, [endpoint]) = start_endpoints(&build_chain(5), [Behavior::ForgettingIds], get_options());
    let transaction = build_transaction(2, 1);
    let outcome = client.get_outcome(&transaction.compute_id(), transaction.expires_at_ms, Level::Full).await;
    assert!(matches!(outcome, Ok(Outcome::Included { .. })), "{outcome:?}");
    assert_eq!(endpoint.state.requests.lock().len(), 1);
}

#[tokio::test]
async fn old_blocks_are_read_in_growing_ranges_or_singly_if_those_fail() {
    let contents = (1..=15).map(|height| (height, vec![build_transaction(height, 0)]));
    let chain =
        MockChain::with_genesis(TestChain::new(4, 1), |genesis| genesis.genesis_time_ms = 0, contents);
    let drop_ranges = tamper_with(|_, value| value.as_array_mut().into_iter().for_each(Vec::clear));
    for (behavior, expected_counts) in [(Behavior::Honest, [3, 1]), (drop_ranges, [1, 15])] {
        let (client, [endpoint]) = start_endpoints(&chain, [behavior], get_options());
        let mut reader = BlockReader::new(client, Level::Full);
        for height in 1..=15 {
            let block = reader.get_block(&chain.get_finality(height, Level::Full)).await.unwrap();
            assert_eq!(block.transactions[0], build_transaction(height, 0));
        }
        let requests = endpoint.state.requests.lock();
        let count_requests = |is_range| {
            requests
                .iter()
                .filter(|(_, path, _)| path.starts_with("/v1/blocks") && (path == "/v1/blocks") == is_range)
                .count()
        };
        assert_eq!([true, false].map(count_requests), expected_counts);
    }
}
