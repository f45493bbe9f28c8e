//! Joins the nonces of a node's followers with its own, and finds their paths in final blocks.
//!
//! A nonce is in every tree until a block covers it, so one lost vote or request does not lose it.

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{Hash, Height, NoncePath, NonceTree, replication::NonceReceipt};

/// The API passes on at most 50 roots a second, so these last as long as a follower waits by default.
const MAX_NONCE_COUNT: usize = 256;
/// A follower builds at most 20 trees a second, and a validator about 5 for each block.
const MAX_TREE_COUNT: usize = 128;
/// A combiner sends a tree to up to 4 proposers. With a limit for each sender, a faulty one displaces only its own paths.
const MAX_PATHS_PER_SENDER: usize = 4;
const MAX_PATHS_PER_TREE: usize = 32;
/// A path may arrive this many blocks after its block.
const MAX_BLOCK_COUNT: usize = 256;

struct ReturnedPath {
    sender: usize,
    root: Hash,
    path: NoncePath,
}

struct SentTree {
    tree: NonceTree,
    built_at_us: u64,
    paths: Vec<ReturnedPath>,
}

pub struct NonceRelay {
    pub lifetime_us: u64,
    /// The nonces that no final block is known to cover, with their times of arrival.
    nonces: BTreeMap<Hash, u64>,
    /// In both queues, the latest is first.
    trees: VecDeque<SentTree>,
    final_roots: VecDeque<(Height, Hash)>,
    receipts: VecDeque<(Hash, NonceReceipt)>,
}

impl NonceRelay {
    /// A nonce is dropped `lifetime_us` after its arrival.
    pub fn new(lifetime_us: u64) -> Self {
        let (nonces, trees, final_roots, receipts) = Default::default();
        Self { lifetime_us, nonces, trees, final_roots, receipts }
    }

    /// At the limit, `nonce` replaces the oldest one.
    pub fn insert_nonce(&mut self, nonce: Hash, now_us: u64) {
        self.nonces.insert(nonce, now_us);
        if self.nonces.len() > MAX_NONCE_COUNT
            && let Some((&oldest, _)) = self.nonces.iter().min_by_key(|(_, time_us)| **time_us)
        {
            self.nonces.remove(&oldest);
        }
    }

    /// Returns the value to send in place of `own_nonce`.
    pub fn join_nonces(&mut self, own_nonce: Hash, now_us: u64) -> Hash {
        self.nonces.retain(|_, arrived_at_us| now_us < *arrived_at_us + self.lifetime_us);
        self.trees.retain(|sent| now_us < sent.built_at_us + self.lifetime_us);
        if self.nonces.is_empty() {
            return own_nonce;
        }
        let tree = NonceTree::new(self.nonces.keys().copied(), own_nonce);
        let root = tree.get_root();
        if self.trees.front().is_none_or(|latest| latest.tree.get_root() != root) {
            self.trees.truncate(MAX_TREE_COUNT - 1);
            self.trees.push_front(SentTree { tree, built_at_us: now_us, paths: Vec::new() });
        }
        root
    }

    /// Takes an unverified `path`. If it starts at a result of [`Self::join_nonces`], returns the `own_nonce` of that
    /// call, and otherwise `path.nonce`.
    pub fn insert_path(&mut self, sender: usize, path: &NoncePath) -> Hash {
        let Some(sent) = self.trees.iter_mut().find(|sent| sent.tree.get_root() == path.nonce) else {
            return path.nonce;
        };
        let (own_nonce, root) = (sent.tree.get_salt(), path.compute_root());
        let sender_count = sent.paths.iter().filter(|returned| returned.sender == sender).count();
        if sender_count < MAX_PATHS_PER_SENDER && sent.paths.len() < MAX_PATHS_PER_TREE {
            sent.paths.push(ReturnedPath { sender, root, path: path.clone() });
        }
        if let Some(&(height, _)) = self.final_roots.iter().find(|(_, final_root)| *final_root == root) {
            self.issue_receipts(height, root);
        }
        own_nonce
    }

    pub fn record_final(&mut self, height: Height, nonce_root: Hash) {
        self.final_roots.truncate(if self.trees.is_empty() { 0 } else { MAX_BLOCK_COUNT - 1 });
        self.final_roots.push_front((height, nonce_root));
        self.issue_receipts(height, nonce_root);
    }

    fn issue_receipts(&mut self, height: Height, nonce_root: Hash) {
        for SentTree { tree, paths, .. } in &self.trees {
            let Some(upper) = paths.iter().find(|returned| returned.root == nonce_root) else { continue };
            for (index, nonce) in tree.get_nonces().iter().enumerate() {
                if self.receipts.len() < MAX_NONCE_COUNT && self.nonces.remove(nonce).is_some() {
                    let path = tree.build_path(index, &upper.path).siblings;
                    self.receipts.push_back((*nonce, NonceReceipt { height, path }));
                }
            }
        }
    }

    /// Returns an inserted nonce that a final block covers, once.
    pub fn take_receipt(&mut self) -> Option<(Hash, NonceReceipt)> {
        self.receipts.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_nonce(number: usize) -> Hash {
        Hash::compute(&[&number.to_be_bytes()])
    }

    #[test]
    fn nonce_survives_a_lost_tree_and_false_paths_in_either_order_of_path_and_block() {
        for is_block_first in [false, true] {
            let (mut relay, nonce) = (NonceRelay::new(1000), create_nonce(0));
            relay.insert_nonce(nonce, 0);
            relay.join_nonces(create_nonce(1), 1);
            let root = relay.join_nonces(create_nonce(2), 2);
            let build_path = |number| NoncePath { nonce: root, siblings: vec![create_nonce(number)] };
            (10..100).for_each(|number| _ = relay.insert_path(0, &build_path(number)));
            let nonce_root = build_path(3).compute_root();
            if is_block_first {
                relay.record_final(Height(7), nonce_root);
            }
            assert_eq!(relay.insert_path(1, &build_path(3)), create_nonce(2));
            if !is_block_first {
                assert_eq!(relay.take_receipt(), None);
                relay.record_final(Height(7), nonce_root);
            }
            let (actual, NonceReceipt { height, path: siblings }) = relay.take_receipt().unwrap();
            assert_eq!((actual, height), (nonce, Height(7)));
            assert_eq!(NoncePath { nonce, siblings }.compute_root(), nonce_root);
            assert_eq!(relay.join_nonces(create_nonce(4), 3), create_nonce(4));
        }
    }

    #[test]
    fn flood_of_nonces_is_bounded_and_expires() {
        let mut relay = NonceRelay::new(10_000);
        for number in 0..1000 {
            relay.insert_nonce(create_nonce(number), number as u64);
            relay.join_nonces(Hash::default(), number as u64);
        }
        assert_eq!((relay.nonces.len(), relay.trees.len()), (MAX_NONCE_COUNT, MAX_TREE_COUNT));
        assert_eq!(relay.join_nonces(Hash::default(), 11_000), Hash::default());
        assert!(relay.trees.is_empty());
    }
}
