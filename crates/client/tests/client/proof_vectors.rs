//! The cases of `vectors.json` on a chain whose genesis can be checked, for the commands and for other clients.

use serde_json::{Value, json};
use tiercert_client::{
    Level, TransactionProof, Verifier,
    testing::{MockChain, build_transaction},
};
use tiercert_crypto::testing::TestChain;

use crate::assert_fixture;

#[test]
fn the_published_vectors_are_these_proofs() {
    let transactions = Vec::from_iter((0..5).map(|index| build_transaction(60, index)));
    let ids = Vec::from_iter(transactions.iter().map(|transaction| transaction.compute_id()));
    let chain = MockChain::new(TestChain::new(10, 1), [(3, transactions.clone())]);
    let proof = json!(chain.find_proof(&ids[2], Level::Saved).unwrap());
    let [preliminary, full, saved] = Level::ALL.map(|level| json!(chain.get_finality(1, level)));
    let edit = |original: &Value, pointer: &str, value: Value| {
        let mut edited = original.clone();
        *edited.pointer_mut(pointer).unwrap() = value;
        edited
    };
    let identity = format!("c0{}", "00".repeat(47));
    let invalid = json!({
        "header_changed": edit(&saved, "/header/slot", json!(4)),
        "too_few_signers": edit(&full, "/preliminary/signers", json!("3f00")),
        "signer_listed_but_absent": edit(&full, "/preliminary/signers", json!("ff03")),
        "signer_out_of_range": edit(&full, "/preliminary/signers", json!("7f04")),
        "identity_signature": edit(&full, "/full/signature", json!(identity)),
        "wrong_group_key": edit(&full, "/full/signature", full["preliminary"]["signature"].clone()),
        "too_few_contributors": edit(&full, "/full/contributors", json!("3f00")),
        "too_few_store_votes": edit(&saved, "/saved/signers", json!("0700")),
        "receipt_below_height": edit(&saved, "/saved/height", json!(0)),
        "full_without_preliminary": edit(&full, "/preliminary", Value::Null),
        "transaction_wrong_index": edit(&proof, "/index", json!(3)),
    });
    let verifier = Verifier::new(&chain.keys.genesis).unwrap();
    let is_valid = |proof: Value| {
        serde_json::from_value::<TransactionProof>(proof)
            .is_ok_and(|proof| verifier.verify_transaction(&proof, Level::Preliminary).is_ok())
    };
    assert!(is_valid(proof.clone()));
    for (name, case) in invalid.as_object().unwrap() {
        let case =
            if case.get("path").is_some() { case.clone() } else { edit(&proof, "/finality", case.clone()) };
        assert!(!is_valid(case), "{name}");
    }
    let vectors = json!({
        "genesis": chain.keys.genesis, "transactions": transactions, "transaction_ids": ids, "invalid": invalid,
        "valid": { "preliminary": preliminary, "full": full, "saved": saved, "transaction": proof },
    });
    assert_fixture("../crypto/tests/proof-vectors.json", &vectors);
}
