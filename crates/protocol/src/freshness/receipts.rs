//! Matches the paths of this validator's nonces with the blocks that hold their roots.

use std::collections::{BTreeMap, VecDeque};

use tiercert_types::{Block, BlockKind, Hash, Height, ValidatorIndex, View};

use crate::{chain::Chain, overlay::context::Context};

/// The most roots that are kept of each sender, so that a faulty one displaces only its own.
const MAX_ROOT_COUNT: usize = 32;
/// The most final blocks that are kept, and how many of them below the saved height.
const MAX_BLOCK_COUNT: usize = 256;
const SAVED_BLOCK_COUNT: u64 = 8;
/// A prepared block with more descendants is too old to matter.
const MAX_CHILD_DEPTH: usize = 16;

#[derive(Clone, Copy)]
struct BlockAge {
    height: Height,
    view: View,
    nonce_root: Hash,
    /// The issue time of the latest own nonce that this block or an ancestor covers. For a final block, it may
    /// also be a time that a survey shows to precede its prepare proof, and so all its commit votes.
    built_after_us: Option<u64>,
}

#[derive(Default)]
pub struct Receipts {
    /// The roots to which each sender's paths lead, with the issue times of their nonces. The latest is first.
    roots: BTreeMap<ValidatorIndex, VecDeque<(Hash, u64)>>,
    /// By ascending height.
    final_blocks: VecDeque<BlockAge>,
    /// The prepared child of the last final block, and the revision of the chain in which it was found.
    child: Option<BlockAge>,
    revision: u64,
    /// Unlike `built_after_us`, no survey sets this.
    pub is_own_nonce_final: bool,
}

impl Receipts {
    /// Notes that `root` was computed after `issued_at_us`.
    pub fn insert(&mut self, sender: ValidatorIndex, root: Hash, issued_at_us: u64, context: &Context) {
        self.is_own_nonce_final |= self.final_blocks.iter().any(|block| block.nonce_root == root);
        let mut inherited_us = None;
        for block in self.final_blocks.iter_mut().chain(&mut self.child) {
            inherited_us = inherited_us.or((block.nonce_root == root).then_some(issued_at_us));
            block.built_after_us = block.built_after_us.max(inherited_us);
        }
        let roots = self.roots.entry(sender).or_default();
        roots.retain(|&(_, time_us)| context.now.monotonic_us < time_us + context.timeouts.staleness_us);
        roots.truncate(MAX_ROOT_COUNT - 1);
        roots.push_front((root, issued_at_us));
    }

    /// Notes that no block of `view` or a later one was prepared before `time_us`.
    pub fn record_recent_view(&mut self, view: View, time_us: u64) {
        for block in self.final_blocks.iter_mut().rev().take_while(|block| block.view >= view) {
            block.built_after_us = block.built_after_us.max(Some(time_us));
        }
    }

    /// `block` is a child of the last final block.
    fn find_age(&self, block: &Block, context: &Context) -> Option<BlockAge> {
        let nonce_root = context.config.schedule.decode_metadata(&block.metadata)?.nonce_root;
        let own_us = self.roots.values().flatten().filter(|(root, _)| *root == nonce_root);
        let parent_us = self.final_blocks.back().and_then(|parent| parent.built_after_us);
        let built_after_us = own_us.map(|&(_, time_us)| time_us).max().max(parent_us);
        Some(BlockAge {
            height: block.header.get_height(),
            view: block.header.get_view(),
            nonce_root,
            built_after_us,
        })
    }

    pub fn record_final(&mut self, block: &Block, chain: &Chain, context: &Context) {
        let age = self.find_age(block, context);
        self.is_own_nonce_final = self.is_own_nonce_final
            || age.is_some_and(|age| self.roots.values().flatten().any(|(root, _)| *root == age.nonce_root));
        self.final_blocks.extend(age);
        self.child = None;
        while self.final_blocks.len() > MAX_BLOCK_COUNT
            || (self.final_blocks.len() > 1
                && self.final_blocks[0].height + SAVED_BLOCK_COUNT < chain.get_saved_height())
        {
            self.final_blocks.pop_front();
        }
        let (now_us, lifetime_us) = (context.now.monotonic_us, context.timeouts.staleness_us);
        self.roots.retain(|_, roots| roots.iter().any(|&(_, time_us)| now_us < time_us + lifetime_us));
    }

    pub fn update_child(&mut self, chain: &Chain, context: &Context) {
        if std::mem::replace(&mut self.revision, chain.get_revision()) != self.revision {
            let tree = chain.get_tree();
            let mut branch = tree.iter_branch(tree.get_latest_block().hash).take(MAX_CHILD_DEPTH);
            let child = branch.find(|block| block.header.parent_hash == tree.get_root().hash);
            // A quorum for a closing block does not exclude final blocks of the next epoch.
            self.child = child
                .filter(|child| child.commitments.kind != BlockKind::Closing)
                .and_then(|child| self.find_age(child, context));
        }
    }

    /// The issue time of the latest own nonce in the latest prepared block or an ancestor, whether or not those are final.
    pub fn find_covered_time_us(&self, chain: &Chain, context: &Context) -> Option<u64> {
        let tree = chain.get_tree();
        let branch = tree.iter_branch(tree.get_latest_block().hash).take(MAX_CHILD_DEPTH);
        let times_us = branch.filter_map(|block| self.find_age(block, context)?.built_after_us);
        times_us.max().max(self.final_blocks.back().and_then(|block| block.built_after_us))
    }

    /// A monotonic time before which no block above `height` became final, and after which t validators voted.
    ///
    /// A prepared child counts too. Any quorum of a later view includes a correct validator that prepared the child
    /// first, and no earlier view has another final block at its height.
    pub fn get_fresh_time_us(&self, height: Height, chain: &Chain) -> Option<u64> {
        let child = self.child.filter(|_| self.revision == chain.get_revision());
        let mut blocks = self.final_blocks.iter().chain(&child);
        blocks.rfind(|block| block.height <= height + 1)?.built_after_us
    }
}
