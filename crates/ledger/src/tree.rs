//! The accounts, as an immutable sparse Merkle tree.
//!
//! The bits of the SHA-256 of a key are its *path* from the root. A subtree with one account is that account's leaf, so
//! the depth is about log2 of the number of accounts, and the root depends only on the content. An update returns a new
//! tree that shares the unchanged nodes. Queries, checks and snapshots therefore read the old one without a lock.

use std::{collections::HashMap, iter::Peekable, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tiercert_types::Hash;

use crate::transfer::{Account, AccountKey};

const PATH_BITS: usize = 256;
/// Fewer changes take under a millisecond, which is not worth waking another thread.
const MIN_PARALLEL_CHANGES: usize = 100;

pub(crate) type Accounts = HashMap<AccountKey, Account>;

#[derive(Clone, Default)]
pub(crate) enum Tree {
    #[default]
    Empty,
    Leaf(Arc<Leaf>),
    Branch(Arc<Branch>),
}

pub(crate) struct Leaf {
    key: AccountKey,
    account: Account,
    hash: Hash,
}

pub(crate) struct Branch {
    children: [Tree; 2],
    hash: Hash,
}

#[derive(Clone)]
struct Change {
    path: Hash,
    leaf: Arc<Leaf>,
}

pub(crate) fn compute_path(key: &AccountKey) -> Hash {
    Hash::compute(&[&key.0])
}

/// Returns the index of the child that `path` selects at `depth`.
fn get_bit(path: &Hash, depth: usize) -> usize {
    usize::from(path.0[depth / 8] >> (7 - depth % 8) & 1)
}

fn hash_leaf(key: &AccountKey, account: &Account) -> Hash {
    Hash::compute(&[&[0], &key.0, &account.balance.to_le_bytes(), &account.nonce.to_le_bytes()])
}

fn hash_branch(left: &Hash, right: &Hash) -> Hash {
    Hash::compute(&[&[1], &left.0, &right.0])
}

/// Returns the root of the tree of `accounts`, without building it. Their paths must strictly ascend.
pub(crate) fn compute_sorted_root(accounts: impl Iterator<Item = (AccountKey, Account)>) -> Hash {
    let mut leaves =
        accounts.map(|(key, account)| (compute_path(&key), hash_leaf(&key, &account))).peekable();
    leaves.next().map_or(Hash::default(), |first| fold_subtree(first, &mut leaves, 0))
}

/// Takes the other leaves of the subtree at `depth` whose first leaf has `path` and `leaf_hash`, and returns its hash.
fn fold_subtree(
    (path, leaf_hash): (Hash, Hash),
    leaves: &mut Peekable<impl Iterator<Item = (Hash, Hash)>>,
    depth: usize,
) -> Hash {
    let is_inside =
        |(other, _): &(Hash, Hash)| (0..depth).all(|bit| get_bit(other, bit) == get_bit(&path, bit));
    if !leaves.peek().is_some_and(is_inside) {
        return leaf_hash;
    }
    let mut children = [Hash::default(); 2];
    children[get_bit(&path, depth)] = fold_subtree((path, leaf_hash), leaves, depth + 1);
    if let Some(first) = leaves.next_if(is_inside) {
        children[1] = fold_subtree(first, leaves, depth + 1);
    }
    hash_branch(&children[0], &children[1])
}

impl Tree {
    pub fn get_hash(&self) -> Hash {
        match self {
            Self::Empty => Hash::default(),
            Self::Leaf(leaf) => leaf.hash,
            Self::Branch(branch) => branch.hash,
        }
    }

    pub fn get_account(&self, key: &AccountKey) -> Account {
        self.follow_path(key, |_| {})
            .filter(|leaf| leaf.key == *key)
            .map(|leaf| leaf.account)
            .unwrap_or_default()
    }

    pub fn build_proof(&self, key: &AccountKey) -> TreeProof {
        let mut siblings = Vec::new();
        let leaf = self.follow_path(key, |sibling| siblings.push(sibling.get_hash()));
        TreeProof { leaf: leaf.map(|leaf| (leaf.key, leaf.account)), siblings }
    }

    /// Returns the leaf at which the path of `key` ends. It may have another key.
    fn follow_path(&self, key: &AccountKey, mut visit_sibling: impl FnMut(&Self)) -> Option<&Leaf> {
        let (path, mut node, mut depth) = (compute_path(key), self, 0);
        while let Self::Branch(branch) = node {
            let bit = get_bit(&path, depth);
            visit_sibling(&branch.children[1 - bit]);
            node = &branch.children[bit];
            depth += 1;
        }
        if let Self::Leaf(leaf) = node { Some(leaf) } else { None }
    }

    /// Iterates in the order of the paths, which is the same on every node.
    pub fn iter_accounts(&self) -> impl Iterator<Item = (AccountKey, Account)> {
        let mut stack = vec![self];
        std::iter::from_fn(move || {
            loop {
                match stack.pop()? {
                    Self::Empty => {}
                    Self::Leaf(leaf) => return Some((leaf.key, leaf.account)),
                    Self::Branch(branch) => stack.extend(branch.children.iter().rev()),
                }
            }
        })
    }

    /// Returns the tree in which `accounts` are added or replaced.
    pub fn insert_accounts(&self, accounts: &Accounts) -> Self {
        let create_change = |(&key, &account): (&AccountKey, &Account)| Change {
            path: compute_path(&key),
            leaf: Arc::new(Leaf { key, account, hash: hash_leaf(&key, &account) }),
        };
        let mut changes: Vec<Change> = Vec::from_iter(accounts)
            .into_par_iter()
            .with_min_len(MIN_PARALLEL_CHANGES)
            .map(create_change)
            .collect();
        changes.par_sort_unstable_by_key(|change| change.path);
        self.apply_changes(&changes, 0)
    }

    /// `changes` are sorted by their distinct paths, whose first `depth` bits lead to this node.
    fn apply_changes(&self, changes: &[Change], depth: usize) -> Self {
        let mut children = [&Self::Empty, &Self::Empty];
        match (self, changes) {
            (_, []) => return self.clone(),
            (Self::Empty, [change]) => return Self::Leaf(change.leaf.clone()),
            (Self::Leaf(leaf), [change]) if leaf.key == change.leaf.key => {
                return Self::Leaf(change.leaf.clone());
            }
            (Self::Empty, _) => {}
            (Self::Leaf(leaf), _) => children[get_bit(&compute_path(&leaf.key), depth)] = self,
            (Self::Branch(branch), _) => children = branch.children.each_ref(),
        }
        let (left_changes, right_changes) =
            changes.split_at(changes.partition_point(|change| get_bit(&change.path, depth) == 0));
        let update_left = || children[0].apply_changes(left_changes, depth + 1);
        let update_right = || children[1].apply_changes(right_changes, depth + 1);
        let (left, right) = if changes.len() < MIN_PARALLEL_CHANGES {
            (update_left(), update_right())
        } else {
            rayon::join(update_left, update_right)
        };
        Self::Branch(Arc::new(Branch {
            hash: hash_branch(&left.get_hash(), &right.get_hash()),
            children: [left, right],
        }))
    }
}

/// The end of a key's path. An empty subtree or the leaf of another key there shows that the account is unused.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct TreeProof {
    leaf: Option<(AccountKey, Account)>,
    /// From the root downwards.
    siblings: Vec<Hash>,
}

impl TreeProof {
    /// Returns the account of `key` in the tree with the root [`Self::compute_root`].
    pub fn get_account(&self, key: &AccountKey) -> Account {
        self.leaf.filter(|(leaf_key, _)| leaf_key == key).map(|(_, account)| account).unwrap_or_default()
    }

    /// Returns `None` if the proof is longer than a path.
    pub fn compute_root(&self, key: &AccountKey) -> Option<Hash> {
        if self.siblings.len() > PATH_BITS {
            return None;
        }
        let path = compute_path(key);
        let mut hash = self.leaf.map(|(key, account)| hash_leaf(&key, &account)).unwrap_or_default();
        for (depth, sibling) in self.siblings.iter().enumerate().rev() {
            hash = if get_bit(&path, depth) == 0 {
                hash_branch(&hash, sibling)
            } else {
                hash_branch(sibling, &hash)
            };
        }
        Some(hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_of_sorted_accounts_is_that_of_their_tree() {
        for count in (0..40).chain([5000_u64]) {
            let create_account =
                |index: u64| (Hash::compute(&[&index.to_le_bytes()]), Account { balance: index, nonce: 1 });
            let tree = Tree::Empty.insert_accounts(&(0..count).map(create_account).collect());
            assert_eq!(compute_sorted_root(tree.iter_accounts()), tree.get_hash(), "{count}");
        }
    }
}
