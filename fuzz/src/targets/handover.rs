//! Epoch proofs in JSON, and the system data of a forced last block. A verifier must install only the real successor of an
//! epoch, and that data must not change a key.

use tiercert_crypto::{Verifier, testing::TestChain};
use tiercert_types::{
    Block, BlockKind, Commitments, Epoch, EpochProof, EpochStart, ForceData, ForceReport, Header,
};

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

    fn check_system_data(&self, input: &[u8]) -> bool {
        let metadata = Commitments::new(BlockKind::Regular, input).encode_metadata(&());
        let block = Block::seal_runs(Header::default(), metadata, &[], input);
        let Some(data) = ForceData::decode(&block) else { return false };
        let current = self.chain.get_epoch_info();
        let next = data.build_next_epoch(&current);
        assert!(
            next.members
                .iter()
                .map(|member| member.vote_key)
                .eq(current.members.iter().map(|member| member.vote_key))
        );
        true
    }
}

impl Target for HandoverTarget {
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let data = ForceData::new(&[ForceReport::default()], &self.chain.get_epoch_info());
        vec![serde_json::to_vec(&self.proof).unwrap(), data.encode()]
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let Ok(proof) = serde_json::from_slice::<EpochProof>(input) else {
            return self.check_system_data(input);
        };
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
