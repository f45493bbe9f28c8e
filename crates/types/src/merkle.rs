//! The Merkle tree of RFC 6962, with transaction ids as leaves.

use crate::Hash;

fn encode_leaf(id: &Hash) -> [&[u8]; 2] {
    [&[0], &id.0]
}

fn encode_children<'a>(left: &'a Hash, right: &'a Hash) -> [&'a [u8]; 3] {
    [&[1], &left.0, &right.0]
}

/// Hashes adjacent pairs. An unpaired last node moves up unchanged, which yields the tree of RFC 6962.
fn compute_parent_level(level: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired) = level.as_chunks();
    let mut parents = Hash::compute_all(pairs.iter().map(|[left, right]| encode_children(left, right)));
    parents.extend(unpaired);
    parents
}

/// All levels of a tree, from which any number of audit paths can be read without hashing.
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(ids: &[Hash]) -> Self {
        let mut levels: Vec<Vec<Hash>> = vec![Hash::compute_all(ids.iter().map(encode_leaf))];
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
