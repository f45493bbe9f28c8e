use std::thread;

use tiercert_client::{
    CachingVerifier, Level, Verifier,
    testing::{build_chain, build_transaction},
};

#[test]
fn concurrent_proofs_of_one_block_cost_one_verification() {
    let chain = build_chain(1);
    let verifier = CachingVerifier::new(Verifier::new(&chain.keys.genesis).unwrap());
    let verify_proofs = || {
        for index in 0..500 {
            let id = build_transaction(1, index % 3).compute_id();
            let proof = chain.find_proof(&id, Level::Full).unwrap();
            assert_eq!(verifier.verify_inclusion(&proof, &id, Level::Full).unwrap(), Level::Full);
        }
    };
    thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(verify_proofs))));
    assert_eq!(verifier.get_miss_count(), 1);
}

#[test]
fn a_cached_block_vouches_for_no_other_certificate_level_or_path() {
    let chain = build_chain(2);
    let verifier = CachingVerifier::new(Verifier::new(&chain.keys.genesis).unwrap());
    let id = build_transaction(1, 0).compute_id();
    let proof = chain.find_proof(&id, Level::Full).unwrap();
    verifier.verify_inclusion(&proof, &id, Level::Full).unwrap();
    assert!(verifier.verify_inclusion(&proof, &id, Level::Saved).is_err());

    let mut forgeries = [proof.clone(), proof.clone(), proof.clone(), proof];
    forgeries[0].index = 1;
    forgeries[1].finality.header.slot += 1;
    forgeries[2].finality.full = chain.get_finality(2, Level::Full).full;
    forgeries[3].finality.preliminary = chain.get_finality(2, Level::Full).preliminary;
    for forgery in forgeries.iter().chain(&forgeries) {
        assert!(verifier.verify_inclusion(forgery, &id, Level::Full).is_err(), "{forgery:?}");
    }
}
