//! Finality objects and transaction proofs in JSON. Whatever a verifier accepts must be true of the real chain.

use tiercert_crypto::{GroupVerifier, Verifier, VerifyError, testing::TestChain};
use tiercert_types::{Finality, Level, Transaction, TransactionProof, merkle};

use super::Target;

pub struct ProofTarget {
    verifier: Verifier,
    group_verifier: GroupVerifier,
    /// The proof of each transaction of the chain, at level saved.
    proofs: Vec<TransactionProof>,
}

impl ProofTarget {
    pub fn new() -> Self {
        let (chain, mut proofs, mut parent) = (TestChain::new(13, 1), Vec::new(), None);
        for transaction_count in [1, 2, 5] {
            let create_transaction = |byte| Transaction { payload: vec![byte].into(), expires_at_ms: 1 };
            let transactions = Vec::from_iter((0..transaction_count).map(create_transaction));
            let block = chain.build_final_block(parent.as_ref(), transaction_count.into(), &transactions);
            let (ids, finality) = (&block.block.transaction_ids, chain.build_finality(&block));
            for (index, &id) in (0..).zip(ids) {
                let path = merkle::Tree::new(ids).get_path(index as usize);
                proofs.push(TransactionProof { id, index, path, finality: finality.clone() });
            }
            parent = Some(block);
        }
        let group_verifier = GroupVerifier::new(chain.genesis.group_key, chain.genesis.chain_id).unwrap();
        Self { verifier: Verifier::new(&chain.genesis).unwrap(), group_verifier, proofs }
    }

    /// `results` are those of `Verifier` and of `GroupVerifier`. Returns whether the first accepted `finality`.
    fn check_results(&self, finality: &Finality, results: [Result<Level, VerifyError>; 2]) -> bool {
        if results.iter().all(Result::is_err) {
            return false;
        }
        let real = || self.proofs.iter().map(|proof| &proof.finality);
        let block = real().find(|real| real.block_hash == finality.block_hash).expect("the block exists");
        assert_eq!(finality.header, block.header);
        let get_group_signature = |finality: &Finality| finality.full.as_ref().map(|full| full.signature);
        let is_full = get_group_signature(finality) == get_group_signature(block);
        assert_eq!(results[1].is_ok(), is_full);
        let Ok(level) = results[0] else { return false };
        assert_eq!(finality.preliminary, block.preliminary);
        assert_eq!(level >= Level::Full, is_full);
        let is_saved =
            real().any(|real| real.saved == finality.saved && real.header.height >= block.header.height);
        assert_eq!(level == Level::Saved, is_saved);
        true
    }
}

impl Target for ProofTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let saved = self.proofs[0].finality.clone();
        let full = Finality { saved: None, ..saved.clone() };
        let finalities = [Finality { full: None, ..full.clone() }, full, saved];
        let seeds =
            self.proofs.iter().map(serde_json::to_vec).chain(finalities.iter().map(serde_json::to_vec));
        seeds.map(Result::unwrap).collect()
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let (verifier, group_verifier, least) = (&self.verifier, &self.group_verifier, Level::Preliminary);
        if let Ok(proof) = serde_json::from_slice::<TransactionProof>(input) {
            let results = [
                verifier.verify_transaction(&proof, least),
                group_verifier.verify_transaction(&proof, least),
            ];
            let get_claim = |proof: &TransactionProof| (proof.id, proof.index, proof.finality.block_hash);
            let is_included = self.proofs.iter().any(|real| get_claim(real) == get_claim(&proof));
            assert!(is_included || results.iter().all(Result::is_err));
            return self.check_results(&proof.finality, results);
        }
        serde_json::from_slice(input).is_ok_and(|finality| {
            let results = [
                verifier.verify_finality(&finality, least),
                group_verifier.verify_finality(&finality, least),
            ];
            self.check_results(&finality, results)
        })
    }
}
