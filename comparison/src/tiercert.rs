//! The work of a tiercert cluster on one thread: checks in groups of 16, and a merge in 12 parts.

use tiercert_crypto::{BlsScheme, CheckMethod, Claim, Scheme, Share, testing::TestChain};
use tiercert_types::{Bitmap, Hash, Height, Statement, ValidatorIndex};

use crate::{ForgedPoints, VALIDATOR_COUNT};

const GROUP_SIZE: usize = 16;
const MERGER_COUNT: usize = 12;

pub struct Combiner {
    chain: TestChain,
    scheme: BlsScheme,
}

fn create_statement(height: u64) -> Statement {
    Statement::Commit { height: Height(height), block_hash: Hash::default() }
}

impl Combiner {
    pub fn new(share_width: usize) -> Self {
        let chain = TestChain::from_seed(VALIDATOR_COUNT, share_width, rand::random());
        Self { scheme: chain.get_scheme(ValidatorIndex(0)), chain }
    }

    pub fn sign_shares(&self, height: u64, forged: &ForgedPoints) -> Vec<(ValidatorIndex, Share)> {
        let sign_share = |index| (index, self.chain.sign_share(&create_statement(height), index));
        let mut shares: Vec<_> = ValidatorIndex::iter_all(VALIDATOR_COUNT).map(sign_share).collect();
        let width = self.chain.genesis.share_width;
        for &point in forged {
            shares[point / width].1.0[point % width] =
                self.chain.sign_as_group(&create_statement(rand::random()));
        }
        shares
    }

    pub fn combine_shares(&self, height: u64, shares: &[(ValidatorIndex, Share)], forged: &ForgedPoints) {
        let (scheme, genesis, statement) = (&self.scheme, &self.chain.genesis, create_statement(height));
        let results = shares
            .chunks(GROUP_SIZE)
            .flat_map(|group| scheme.check_shares(&statement, group, CheckMethod::Batch));
        let (mut valid, mut rejected) = (Vec::new(), Vec::new());
        for (index, result) in results.enumerate() {
            match result {
                Some(share) => valid.push((ValidatorIndex::from_usize(index), share)),
                None => rejected.push(index),
            }
        }
        assert_eq!(rejected, Vec::from_iter(forged.iter().map(|point| point / genesis.share_width)));
        valid.truncate(genesis.threshold);
        let contributors = Bitmap::from_indices(VALIDATOR_COUNT, valid.iter().map(|(index, _)| *index));
        let parts = valid.chunks(genesis.threshold.div_ceil(MERGER_COUNT));
        let sums: Vec<_> = parts.map(|part| scheme.merge_shares(&contributors, part).unwrap()).collect();
        assert!(scheme.verify(&[Claim::Group(&statement, &scheme.add_signatures(&sums).unwrap())]));
    }
}
