//! The contract's gas test reads certificates of 10 and 1,000 validators from a file. This test keeps that file
//! equal to what the real dealing produces. Run it with `UPDATE_FIXTURES=1` to rewrite the file.

use serde_json::{Value, json};
use tiercert_client::{
    Level, Verifier,
    testing::{MockChain, build_transaction},
};
use tiercert_crypto::testing::TestChain;

use crate::assert_fixture;

fn build_case(validator_count: usize) -> Value {
    let transactions: Vec<_> = (0..500).map(|index| build_transaction(1, index)).collect();
    let transaction = transactions[123].clone();
    let chain =
        MockChain::new(TestChain::from_seed(validator_count, 4, validator_count as u64), [(1, transactions)]);
    let (genesis, proof) =
        (&chain.keys.genesis, chain.find_proof(&transaction.compute_id(), Level::Full).unwrap());
    Verifier::new(genesis).unwrap().verify_transaction(&proof, Level::Full).unwrap();
    json!({
        "validator_count": validator_count, "chain_id": genesis.chain_id, "group_key": genesis.group_key,
        "transaction": transaction, "proof": proof,
    })
}

#[test]
fn the_contract_fixture_holds_real_certificates() {
    assert_fixture("tests/client/certificates.json", &json!([10, 1000].map(build_case)));
}
