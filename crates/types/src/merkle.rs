//! The Merkle tree of RFC 6962, with transaction ids as leaves.

use tiercert_sha256::hash_nodes;

use crate::{ByteArray, Hash};

const LEAF_PREFIX: u8 = 0;
const PARENT_PREFIX: u8 = 1;

fn encode_leaf(id: &Hash) -> [&[u8]; 2] {
    [&[LEAF_PREFIX], &id.0]
}

fn encode_children<'a>(left: &'a Hash, right: &'a Hash) -> [&'a [u8]; 3] {
    [&[PARENT_PREFIX], &left.0, &right.0]
}

pub(crate) fn compute_leaves(ids: &[Hash]) -> Vec<Hash> {
    hash_nodes(LEAF_PREFIX, ids.iter().map(|id| [&id.0])).into_iter().map(ByteArray).collect()
}

/// Hashes adjacent pairs. An unpaired last node moves up unchanged, which yields the tree of RFC 6962.
fn compute_parent_level(level: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired) = level.as_chunks();
    let digests = hash_nodes(PARENT_PREFIX, pairs.iter().map(|[left, right]| [&left.0, &right.0]));
    let mut parents = Vec::from_iter(digests.into_iter().map(ByteArray));
    parents.extend(unpaired);
    parents
}

/// All levels of a tree, from which any number of audit paths can be read without hashing.
#[derive(Clone, PartialEq, Eq)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(ids: &[Hash]) -> Self {
        Self::from_leaves(compute_leaves(ids))
    }

    fn from_leaves(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(compute_parent_level(level));
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Hash {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_else(|| Hash::compute(&[]))
    }

    /// Returns the audit path of the leaf at `index`.
    pub fn get_path(&self, index: usize) -> Vec<Hash> {
        let siblings = self.levels.iter().enumerate().map(|(depth, level)| level.get((index >> depth) ^ 1));
        siblings.flatten().copied().collect()
    }
}

/// The levels of a tree above its subtrees of [`SUBTREE_LEAF_COUNT`] leaves: 4 bytes for each leaf.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct UpperTree(Tree);

const SUBTREE_LEAF_COUNT: usize = 16;

impl UpperTree {
    pub fn new(ids: &[Hash]) -> Self {
        Self::from_leaves(compute_leaves(ids))
    }

    /// `leaves` are the result of [`compute_leaves`].
    pub fn from_leaves(leaves: Vec<Hash>) -> Self {
        let mut tree = Tree::from_leaves(leaves);
        tree.levels.drain(..(SUBTREE_LEAF_COUNT.ilog2() as usize).min(tree.levels.len() - 1));
        Self(tree)
    }

    pub fn get_root(&self) -> Hash {
        self.0.get_root()
    }

    /// Returns the index and the audit path of `id` among `ids`, from which this tree was built.
    pub fn find_path(&self, ids: &[Hash], id: &Hash) -> Option<(u32, Vec<Hash>)> {
        let index = ids.iter().position(|other| other == id)?;
        Some((index as u32, self.compute_path(ids, index)))
    }

    /// Returns the audit path of the leaf at `index` among `ids`, from which this tree was built.
    pub fn compute_path(&self, ids: &[Hash], index: usize) -> Vec<Hash> {
        let subtree = ids.chunks(SUBTREE_LEAF_COUNT).nth(index / SUBTREE_LEAF_COUNT).unwrap_or_default();
        [Tree::new(subtree).get_path(index % SUBTREE_LEAF_COUNT), self.0.get_path(index / SUBTREE_LEAF_COUNT)]
            .concat()
    }
}

pub fn compute_root(ids: &[Hash]) -> Hash {
    Tree::new(ids).get_root()
}

/// Whether `path` proves that `id` is leaf `index` of the `leaf_count` leaves under `root`.
pub fn verify_path(id: &Hash, index: u32, leaf_count: u32, path: &[Hash], root: &Hash) -> bool {
    if index >= leaf_count {
        return false;
    }
    let (mut index, mut width, mut node) = (index, leaf_count, Hash::compute(&encode_leaf(id)));
    let mut siblings = path.iter();
    while width > 1 {
        if index ^ 1 < width {
            let Some(sibling) = siblings.next() else { return false };
            let (left, right) = if index % 2 == 0 { (&node, sibling) } else { (sibling, &node) };
            node = Hash::compute(&encode_children(left, right));
        }
        (index, width) = (index / 2, width.div_ceil(2));
    }
    siblings.next().is_none() && node == *root
}
