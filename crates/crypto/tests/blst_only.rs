//! This executable uses every secret key and every verifier. It must use nothing else of `Scheme`.

#[path = "support/linkage.rs"]
mod linkage;

use tiercert_crypto::{GroupVerifier, Scheme, Verifier, deal, testing::TestChain, verify_possession};
use tiercert_types::{Hash, Height, Level, Statement, Transaction, TransactionProof, ValidatorIndex};

#[test]
fn dealing_signing_and_the_verifiers_cannot_reach_the_vector_arithmetic() {
    let (chain, index) = (TestChain::new(4, 4), ValidatorIndex(0));
    assert_ne!(deal(4, 4).group_key, chain.genesis.group_key);
    let (scheme, statement) = (chain.get_scheme(index), Statement::Store { height: Height(1) });
    assert_eq!(scheme.sign_share(&statement), chain.sign_share(&statement, index));
    assert_eq!(scheme.sign_vote(&statement), chain.sign_aggregate(&statement, [index]).signature);
    assert!(scheme.verify_digest(index, &Hash::default(), &scheme.sign_digest(&Hash::default())));
    let secret = &chain.vote_secrets[index];
    assert_eq!(verify_possession(&[(secret.get_public_key(), secret.prove_possession())]), Ok(()));

    let transaction = Transaction { payload: vec![1].into(), expires_at_ms: 1 };
    let (id, block) = (transaction.compute_id(), chain.build_final_block(None, 1, &[transaction]));
    let proof = TransactionProof { id, index: 0, path: Vec::new(), finality: chain.build_finality(&block) };
    let verifier = Verifier::new(&chain.genesis).unwrap();
    assert_eq!(verifier.verify_transaction(&proof, Level::Saved), Ok(Level::Saved));
    let group_verifier = GroupVerifier::new(chain.genesis.group_key, chain.genesis.chain_id).unwrap();
    assert_eq!(group_verifier.verify_transaction(&proof, Level::Full), Ok(Level::Full));

    assert!(!linkage::is_ifma_linked());
}
