//! Epoch proofs in JSON. A verifier must install only the real successor of an epoch.

use tiercert_crypto::{Verifier, testing::TestChain};
use tiercert_types::{Epoch, EpochProof, EpochStart};

use super::Target;

pub struct HandoverTarget {
    chain: TestChain,
    proof: EpochProof,
}

impl HandoverTarget {
    pub fn new() -> Self {
        let chain = TestChain::new(4, 1);
        let next = chain.create_successor(5);
        let block = chain.build_last_block(None, 1, &[], &next);
        Self { chain, proof: EpochStart::new(next.get_epoch_info(), &block).to_proof() }
    }
}

impl Target for HandoverTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        vec![serde_json::to_vec(&self.proof).unwrap()]
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let Ok(proof) = serde_json::from_slice::<EpochProof>(input) else { return false };
        let verifier = Verifier::new(&self.chain.genesis).unwrap();
        let is_accepted = verifier.add_epoch(&proof).is_ok();
        let installed = verifier.get_epoch_proofs(Epoch(u64::MAX));
        assert_eq!(installed.len(), usize::from(is_accepted));
        let get_claim = |proof: &EpochProof| {
            (proof.epoch, proof.group_key, proof.vote_keys.clone(), proof.finality.header.clone())
        };
        assert!(installed.iter().all(|proof| get_claim(proof) == get_claim(&self.proof)));
        is_accepted
    }
}
