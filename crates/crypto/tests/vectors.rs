//! The published test vectors: encodings, the Merkle tree, and valid and invalid proofs.

use serde::de::DeserializeOwned;
use serde_json::Value;
use tiercert_crypto::{Error, GroupVerifier, Verifier, VerifyError, testing::TestChain};
use tiercert_types::{
    Block, ByteArray, Finality, Genesis, Hash, Level, Statement, Transaction, TransactionProof, merkle,
};

fn read_vector<T: DeserializeOwned>(pointer: &str) -> T {
    let vectors: Value = serde_json::from_str(include_str!("vectors.json")).unwrap();
    serde_json::from_value(vectors.pointer(pointer).unwrap().clone()).unwrap()
}

/// The genesis of these vectors has only the keys that verify certificates, so its `chain_id` cannot be checked.
fn create_verifier() -> Verifier {
    let genesis: Genesis = read_vector("/genesis");
    assert!(Verifier::new(&genesis).is_err());
    let vote_keys = genesis.validators.iter().map(|validator| validator.vote_key).collect();
    Verifier::from_trusted_keys(genesis.chain_id, &genesis.group_key, vote_keys).unwrap()
}

#[test]
fn encodings_match_the_vectors() {
    let transactions: Vec<Transaction> = read_vector("/transactions");
    let proof: TransactionProof = read_vector("/valid/transaction");
    let block = Block::seal(proof.finality.header.clone(), Default::default(), &transactions);
    assert_eq!(block.transaction_ids, read_vector::<Vec<Hash>>("/transaction_ids"));
    assert_eq!((&block.header, block.hash), (&proof.finality.header, proof.finality.block_hash));
    assert_eq!(merkle::Tree::new(&block.transaction_ids).get_path(proof.index as usize), proof.path);
    let statement = Statement::Commit { height: block.header.get_height(), block_hash: block.hash };
    let message = statement.encode(&read_vector("/genesis/chain_id"), block.header.get_epoch());
    assert_eq!(const_hex::encode(message), read_vector::<String>("/commit_message"));
    assert_eq!(serde_json::to_value(&proof).unwrap(), read_vector::<Value>("/valid/transaction"));
}

#[test]
fn valid_vectors_verify_up_to_their_level() {
    let verifier = create_verifier();
    for actual in Level::ALL {
        let finality: Finality = read_vector(&format!("/valid/{actual}"));
        for least in Level::ALL {
            let expected = if least <= actual {
                Ok(actual)
            } else {
                Err(VerifyError::InsufficientLevel { actual, least })
            };
            assert_eq!(verifier.verify_finality(&finality, least), expected);
        }
    }
    assert_eq!(
        verifier.verify_transaction(&read_vector("/valid/transaction"), Level::Saved),
        Ok(Level::Saved)
    );
}

#[test]
fn invalid_vectors_are_rejected_with_their_cause() {
    use {Level::*, VerifyError::*};
    let verifier = create_verifier();
    let cases = [
        ("header_changed", BlockHashMismatch),
        ("too_few_signers", TooFewSigners { level: Preliminary, count: 6, required: 7 }),
        ("signer_listed_but_absent", InvalidSignature(Preliminary)),
        ("signer_out_of_range", InvalidBitmap { level: Preliminary, validator_count: 10 }),
        ("identity_signature", InvalidSignature(Full)),
        ("wrong_group_key", InvalidSignature(Full)),
        ("too_few_contributors", TooFewSigners { level: Full, count: 6, required: 7 }),
        ("too_few_store_votes", TooFewSigners { level: Saved, count: 3, required: 4 }),
        ("receipt_below_height", SavedBelowHeight { saved_height: 0, height: 1 }),
    ];
    for (name, expected) in &cases {
        let finality = read_vector(&format!("/invalid/{name}"));
        assert_eq!(verifier.verify_finality(&finality, Preliminary).as_ref(), Err(expected), "{name}");
    }
    let proof = read_vector("/invalid/transaction_wrong_index");
    assert_eq!(verifier.verify_transaction(&proof, Preliminary), Err(InvalidAuditPath(3)));
    assert!(serde_json::from_value::<Finality>(read_vector("/invalid/full_without_preliminary")).is_err());
    assert_eq!(read_vector::<serde_json::Map<String, Value>>("/invalid").len(), cases.len() + 2);
}

#[test]
fn the_group_key_alone_verifies_the_threshold_signature() {
    let verifier =
        GroupVerifier::new(read_vector("/genesis/group_key"), read_vector("/genesis/chain_id")).unwrap();
    let verify = |pointer, least| verifier.verify_finality(&read_vector(pointer), least);
    assert_eq!(verify("/valid/saved", Level::Preliminary), Ok(Level::Full));
    assert_eq!(verify("/valid/saved", Level::Saved), Err(VerifyError::SavedRequiresGenesis));
    for pointer in [
        "/valid/preliminary",
        "/invalid/header_changed",
        "/invalid/identity_signature",
        "/invalid/wrong_group_key",
    ] {
        assert!(verify(pointer, Level::Preliminary).is_err(), "{pointer}");
    }
    let verify = |pointer| verifier.verify_transaction(&read_vector(pointer), Level::Full);
    assert_eq!(verify("/valid/transaction"), Ok(Level::Full));
    assert_eq!(verify("/invalid/transaction_wrong_index"), Err(VerifyError::InvalidAuditPath(3)));
}

#[test]
fn a_saved_certificate_without_a_full_certificate_is_rejected() {
    let finality = Finality { full: None, ..read_vector("/valid/saved") };
    assert_eq!(
        create_verifier().verify_finality(&finality, Level::Preliminary),
        Err(VerifyError::SavedWithoutFull)
    );
}

#[test]
fn a_malformed_genesis_is_rejected() {
    let get_error = |change: fn(&mut Genesis)| {
        let mut genesis = read_vector("/genesis");
        change(&mut genesis);
        Verifier::new(&genesis).err().unwrap()
    };
    assert!(get_error(|genesis| genesis.threshold = 6).to_string().contains("threshold is 6"));
    assert!(get_error(|genesis| genesis.version = 2).to_string().contains("version is 2"));
    assert!(get_error(|genesis| genesis.validators.swap(1, 2)).to_string().contains("validators[1]"));
    assert!(get_error(|genesis| genesis.validators.clear()).to_string().contains("empty"));
    assert_eq!(get_error(|genesis| genesis.group_key = ByteArray::default()), Error::InvalidGroupKey);
    assert_eq!(get_error(|genesis| genesis.validators[3].vote_key.0[0] = 0xc0), Error::InvalidVoteKey(3));
    let repeat_key = |genesis: &mut Genesis| genesis.validators[5].vote_key = genesis.validators[2].vote_key;
    assert_eq!(get_error(repeat_key), Error::DuplicateVoteKey(2, 5));
}

#[test]
fn certificates_verify_only_on_their_own_chain() {
    for (validator_count, share_width) in [(1, 1), (4, 2), (20, 3)] {
        let chain = TestChain::new(validator_count, share_width);
        let finality = chain.build_finality(&chain.build_final_block(None, 1, &[]));
        let verify =
            |genesis: &Genesis| Verifier::new(genesis).unwrap().verify_finality(&finality, Level::Saved);
        assert_eq!(verify(&chain.genesis), Ok(Level::Saved));
        let mut other_chain = chain.clone();
        other_chain.edit_genesis(|genesis| genesis.genesis_time_ms += 1);
        assert_eq!(verify(&other_chain.genesis), Err(VerifyError::InvalidSignature(Level::Preliminary)));
    }
}
