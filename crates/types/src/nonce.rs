//! The Merkle tree that joins the nonces of a survey or a block.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Hash;

/// Between validators. Enough for three levels of 65,536 nonces.
const MAX_PATH_LENGTH: usize = 48;

/// The hashes that lead from `nonce` to the root of a survey or a block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoncePath {
    pub nonce: Hash,
    pub siblings: Vec<Hash>,
}

impl NoncePath {
    /// A path only shows that the root was computed after the nonce, so positions do not matter.
    fn hash_pair(first: &Hash, second: &Hash) -> Hash {
        Hash::compute(&[&first.min(second).0, &first.max(second).0])
    }

    pub fn is_well_formed(&self) -> bool {
        self.has_room(0)
    }

    /// Whether the path is still well-formed with `sibling_count` more siblings.
    pub fn has_room(&self, sibling_count: usize) -> bool {
        self.siblings.len() + sibling_count <= MAX_PATH_LENGTH
    }

    pub fn compute_root(&self) -> Hash {
        self.siblings.iter().fold(self.nonce, |node, sibling| Self::hash_pair(&node, sibling))
    }
}

pub struct NonceTree {
    /// From the nonces up to the root.
    levels: Vec<Vec<Hash>>,
}

impl NonceTree {
    /// The leaves are `nonces`, and then `salt`.
    pub fn new(nonces: impl IntoIterator<Item = Hash>, salt: Hash) -> Self {
        let mut levels = vec![Vec::from_iter(nonces.into_iter().chain([salt]))];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let join =
                |pair: &[Hash]| pair.get(1).map_or(pair[0], |second| NoncePath::hash_pair(&pair[0], second));
            levels.push(level.chunks(2).map(join).collect());
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Hash {
        self.levels[self.levels.len() - 1][0]
    }

    /// The leaves before the salt.
    pub fn get_nonces(&self) -> &[Hash] {
        &self.levels[0][..self.levels[0].len() - 1]
    }

    pub fn get_salt(&self) -> Hash {
        self.levels[0][self.levels[0].len() - 1]
    }

    /// Whether `upper` starts at this tree's root, and the recipients of the longer paths would accept them.
    pub fn can_continue(&self, upper: &NoncePath) -> bool {
        upper.nonce == self.get_root() && upper.has_room(self.levels.len() - 1)
    }

    /// Returns the path of the nonce at `index`, continued by `upper`, the path of this tree's root.
    pub fn build_path(&self, index: usize, upper: &NoncePath) -> NoncePath {
        let siblings =
            self.levels.iter().enumerate().filter_map(|(depth, level)| level.get((index >> depth) ^ 1));
        NoncePath {
            nonce: self.levels[0][index],
            siblings: siblings.chain(&upper.siblings).copied().collect(),
        }
    }
}
