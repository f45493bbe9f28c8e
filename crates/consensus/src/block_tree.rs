//! The blocks and verified certificates above the root, the last block with a preliminary certificate.
//!
//! Invariants:
//! - Every block is *proven* (prepared, final or an ancestor of such a block), or the voter found it valid. So
//!   a faulty validator cannot make the tree grow.
//! - A block is final only if it or a descendant has a preliminary certificate or t close votes: evidence of t vote keys.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::{Block, BlockKind, Certificate, Hash, Header, Height, Record, Statement, View};

use crate::verified::Verified;

/// The views whose proofs [`BlockTree::discard_history`] keeps.
const RECENT_VIEW_COUNT: u64 = 64;

/// A block as commit votes and threshold shares name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlockId {
    pub height: Height,
    pub block_hash: Hash,
}

impl BlockId {
    pub fn new(block: &Block) -> Self {
        Self { height: block.header.get_height(), block_hash: block.hash }
    }

    /// Returns `None` unless `statement` is a commit statement.
    pub fn from_statement(statement: &Statement) -> Option<Self> {
        let Statement::Commit { height, block_hash } = *statement else { return None };
        Some(Self { height, block_hash })
    }

    pub fn to_statement(self) -> Statement {
        Statement::Commit { height: self.height, block_hash: self.block_hash }
    }
}

/// What a validator must obtain before it can judge or build a block. A missing block is always proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    Proof(View),
    Block(Hash),
}

#[derive(Clone, Debug)]
pub struct BlockTree {
    root: Arc<Block>,
    blocks: BTreeMap<Hash, Arc<Block>>,
    /// The root's own proof stays, to accompany the next proposal.
    prepared: BTreeMap<View, Verified<Certificate>>,
    skipped: BTreeMap<View, Verified<Certificate>>,
    committed: BTreeMap<Height, Verified<Certificate>>,
    /// The close votes that made the last block of the epoch final.
    closed: Option<Verified<Certificate>>,
    final_hashes: BTreeMap<Height, Hash>,
    highest_view: View,
    unlogged_certificates: BTreeSet<Statement>,
    unlogged_blocks: BTreeSet<Hash>,
    /// What was unlogged of the blocks that have become the root and are not stored yet, by height.
    unlogged_below_root: Vec<(Height, Record)>,
}

fn get_block_hash(certificate: &Certificate) -> Option<Hash> {
    match certificate.statement {
        Statement::Prepare { block_hash, .. }
        | Statement::Commit { block_hash, .. }
        | Statement::Close { block_hash, .. } => Some(block_hash),
        Statement::Skip { .. } | Statement::Store { .. } => None,
    }
}

impl BlockTree {
    /// `root` is the stored tip or the genesis. `blocks` and `certificates` are those of the validator's log.
    pub fn restore(
        root: Arc<Block>,
        blocks: impl IntoIterator<Item = Arc<Block>>,
        certificates: impl IntoIterator<Item = Verified<Certificate>>,
    ) -> Self {
        let mut tree = Self {
            highest_view: root.header.get_view(),
            root,
            blocks: BTreeMap::new(),
            prepared: BTreeMap::new(),
            skipped: BTreeMap::new(),
            committed: BTreeMap::new(),
            closed: None,
            final_hashes: BTreeMap::new(),
            unlogged_certificates: BTreeSet::new(),
            unlogged_blocks: BTreeSet::new(),
            unlogged_below_root: Vec::new(),
        };
        blocks.into_iter().for_each(|block| tree.insert_block(block));
        certificates.into_iter().for_each(|certificate| tree.insert_certificate(certificate));
        tree.unlogged_certificates.clear();
        tree.unlogged_blocks.clear();
        tree
    }

    pub fn get_root(&self) -> &Arc<Block> {
        &self.root
    }

    pub fn get_root_height(&self) -> Height {
        self.root.header.get_height()
    }

    /// The highest view that is proved prepared or skipped.
    pub fn get_highest_view(&self) -> View {
        self.highest_view
    }

    /// The view that the validator is in.
    pub fn get_view(&self) -> View {
        self.highest_view + 1
    }

    /// The highest height that is known to be final.
    pub fn get_final_height(&self) -> Height {
        self.final_hashes.last_key_value().map_or(self.get_root_height(), |(&height, _)| height)
    }

    /// Returns the root or a block above it.
    pub fn get_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        if *hash == self.root.hash { Some(&self.root) } else { self.blocks.get(hash) }
    }

    /// Iterates over the blocks above the root.
    pub fn iter_blocks(&self) -> impl Iterator<Item = &Arc<Block>> {
        self.blocks.values()
    }

    pub fn get_prepare_proof(&self, view: View) -> Option<&Verified<Certificate>> {
        self.prepared.get(&view)
    }

    pub fn get_skip_proof(&self, view: View) -> Option<&Verified<Certificate>> {
        self.skipped.get(&view)
    }

    pub fn get_close_certificate(&self) -> Option<&Verified<Certificate>> {
        self.closed.as_ref()
    }

    /// Returns the last block from which the closing block with `hash` descends, if all blocks between them are held.
    pub fn find_last_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        std::iter::successors(self.get_block(hash), |block| self.get_block(&block.header.parent_hash))
            .find(|block| block.commitments.kind != BlockKind::Closing)
    }

    /// Returns the statement of rule 3 for the held block with `hash`: for a closing block, that of a close vote.
    pub fn find_commit_statement(&self, hash: &Hash) -> Option<Statement> {
        let block = self.get_block(hash)?;
        if block.commitments.kind != BlockKind::Closing {
            return Some(BlockId::new(block).to_statement());
        }
        let BlockId { height, block_hash } = BlockId::new(self.find_last_block(hash)?);
        Some(Statement::Close { view: block.header.get_view(), height, block_hash })
    }

    /// Returns the certificate that the tree holds for exactly `statement`.
    pub fn get_certificate(&self, statement: &Statement) -> Option<&Verified<Certificate>> {
        let certificate = match statement {
            Statement::Prepare { view, .. } => self.prepared.get(view),
            Statement::Skip { view } => self.skipped.get(view),
            Statement::Commit { height, .. } => self.committed.get(height),
            Statement::Close { .. } => self.closed.as_ref(),
            Statement::Store { .. } => None,
        };
        certificate.filter(|certificate| certificate.statement == *statement)
    }

    /// Whether a certificate for `statement` would add nothing to the tree.
    pub fn is_certified(&self, statement: &Statement) -> bool {
        let root_view = self.root.header.get_view();
        match *statement {
            Statement::Prepare { view, .. } => view <= root_view || self.prepared.contains_key(&view),
            Statement::Skip { view } => view <= root_view || self.skipped.contains_key(&view),
            Statement::Commit { height, .. } => {
                height <= self.get_root_height() || self.committed.contains_key(&height)
            }
            Statement::Close { height, block_hash, .. } => {
                height <= self.get_root_height() || self.get_final_hash(height) == Some(block_hash)
            }
            Statement::Store { .. } => true,
        }
    }

    /// Iterates over the prepare proofs and then the skip proofs, each by ascending view.
    pub fn iter_proofs(&self) -> impl DoubleEndedIterator<Item = &Verified<Certificate>> {
        self.prepared.values().chain(self.skipped.values())
    }

    /// Iterates over the preliminary certificates above the root, by ascending height.
    pub fn iter_preliminary(&self) -> impl DoubleEndedIterator<Item = (Height, &Verified<Certificate>)> {
        self.committed.iter().map(|(&height, certificate)| (height, certificate))
    }

    /// Iterates over the prepared views in ascending order, each with its block's hash.
    pub fn iter_prepared(&self) -> impl DoubleEndedIterator<Item = (View, Hash)> {
        self.prepared.iter().filter_map(|(&view, proof)| Some((view, get_block_hash(proof)?)))
    }

    /// Iterates over the final blocks above the root, held or not, by ascending height.
    pub fn iter_final(&self) -> impl DoubleEndedIterator<Item = BlockId> {
        self.final_hashes.iter().map(|(&height, &block_hash)| BlockId { height, block_hash })
    }

    /// Returns the final block at a `height` above the root.
    pub fn get_final_hash(&self, height: Height) -> Option<Hash> {
        self.final_hashes.get(&height).copied()
    }

    /// Returns the hash of the block of `view`, if that is the root, prepared, or final and held.
    pub fn get_prepared_hash(&self, view: View) -> Option<Hash> {
        if view == self.root.header.get_view() {
            return Some(self.root.hash);
        }
        let find_final = || {
            let blocks = self.final_hashes.values().rev().filter_map(|hash| self.blocks.get(hash));
            let block = blocks.into_iter().find(|block| block.header.get_view() <= view)?;
            (block.header.get_view() == view).then_some(block.hash)
        };
        self.prepared.get(&view).and_then(|proof| get_block_hash(proof)).or_else(find_final)
    }

    /// The latest prepared block that is held, or the root.
    pub fn get_latest_block(&self) -> &Arc<Block> {
        let latest = self.iter_prepared().rev().find_map(|(_, hash)| self.blocks.get(&hash));
        latest.unwrap_or(&self.root)
    }

    /// Iterates from the block with `hash` towards the root, which is excluded, as far as the blocks are held.
    pub fn iter_branch(&self, hash: Hash) -> impl Iterator<Item = &Arc<Block>> {
        std::iter::successors(self.blocks.get(&hash), |block| self.blocks.get(&block.header.parent_hash))
    }

    /// Whether the proven block with `hash` descends from the root.
    pub fn is_descendant(&self, hash: Hash) -> Result<bool, Missing> {
        let lowest = self.iter_branch(hash).last().map(|block| &block.header);
        let next_hash = lowest.map_or(hash, |header| header.parent_hash);
        if next_hash == self.root.hash {
            Ok(true)
        } else if lowest.is_some_and(|header| header.get_height() <= self.get_root_height() + 1) {
            Ok(false)
        } else {
            Err(Missing::Block(next_hash))
        }
    }

    /// Whether the block with `header` and `hash` is proven, above the root and not yet held.
    pub fn lacks_proven_block(&self, header: &Header, hash: Hash) -> bool {
        let is_proven = || {
            self.get_final_hash(header.get_height()) == Some(hash)
                || self
                    .prepared
                    .get(&header.get_view())
                    .is_some_and(|proof| get_block_hash(proof) == Some(hash))
                || self.blocks.values().any(|child| child.header.parent_hash == hash)
        };
        self.is_above_root(header) && !self.blocks.contains_key(&hash) && is_proven()
    }

    fn is_above_root(&self, header: &Header) -> bool {
        header.height > self.root.header.height && header.view > self.root.header.view
    }

    /// Adds `block` if it is proven, and returns whether it is new.
    pub fn insert_proven_block(&mut self, block: &Arc<Block>) -> bool {
        let is_new = self.lacks_proven_block(&block.header, block.hash);
        if is_new {
            self.insert_block(block.clone());
        }
        is_new
    }

    pub(crate) fn insert_block(&mut self, block: Arc<Block>) {
        let id = BlockId::new(&block);
        if self.is_above_root(&block.header) && self.blocks.insert(block.hash, block).is_none() {
            self.unlogged_blocks.insert(id.block_hash);
            if self.get_final_hash(id.height) == Some(id.block_hash) {
                self.mark_final(id);
            }
        }
    }

    /// Panics on two final blocks at one height, which takes more than f faulty vote keys.
    ///
    /// ```
    /// # use {tiercert_consensus::{BlockTree, Verified}, tiercert_types::Certificate};
    /// let trust = |tree: &mut BlockTree, proof: Verified<Certificate>| tree.insert_certificate(proof);
    /// ```
    ///
    /// Trusting an unverified proof does not compile:
    ///
    /// ```compile_fail,E0308
    /// # use {tiercert_consensus::BlockTree, tiercert_types::Certificate};
    /// let trust = |tree: &mut BlockTree, proof: Certificate| tree.insert_certificate(proof);
    /// ```
    pub fn insert_certificate(&mut self, certificate: Verified<Certificate>) {
        let statement = certificate.statement;
        if self.is_certified(&statement) {
            return;
        }
        self.unlogged_certificates.insert(statement);
        self.highest_view = self.highest_view.max(statement.get_view().unwrap_or(View::ZERO));
        match statement {
            Statement::Prepare { view, .. } => drop(self.prepared.insert(view, certificate)),
            Statement::Skip { view } => drop(self.skipped.insert(view, certificate)),
            Statement::Commit { height, block_hash } => {
                self.committed.insert(height, certificate);
                self.mark_final(BlockId { height, block_hash });
            }
            Statement::Close { height, block_hash, .. } => {
                self.closed = Some(certificate);
                self.mark_final(BlockId { height, block_hash });
            }
            Statement::Store { .. } => {}
        }
    }

    /// Marks the block `id` and its ancestors as final, as far as they are held and not yet marked.
    fn mark_final(&mut self, id: BlockId) {
        let BlockId { mut height, mut block_hash } = id;
        while height > self.get_root_height() {
            let previous = self.final_hashes.insert(height, block_hash);
            assert!(
                previous.is_none_or(|previous| previous == block_hash),
                "blocks {previous:?} and {block_hash} are both final at height {height}"
            );
            let Some(block) =
                self.blocks.get(&block_hash).filter(|_| previous.is_none() || height == id.height)
            else {
                return;
            };
            if self.committed.contains_key(&height) {
                self.highest_view = self.highest_view.max(block.header.get_view());
            }
            (height, block_hash) = (height - 1, block.header.parent_hash);
        }
        assert_eq!(block_hash, self.root.hash, "the final chain forks at height {height}");
    }

    /// Makes the root's child the root if it is held with its preliminary certificate, and returns both.
    pub fn advance_root(&mut self) -> Option<(Arc<Block>, Verified<Certificate>)> {
        let height = self.get_root_height() + 1;
        let block = self.blocks.get(&self.get_final_hash(height)?)?.clone();
        let certificate = self.committed.remove(&height)?;
        let view = block.header.get_view();
        if self.unlogged_certificates.contains(&certificate.statement) {
            self.unlogged_below_root.push((height, Record::Proof(Certificate::clone(&certificate))));
        }
        if self.unlogged_blocks.contains(&block.hash) {
            self.unlogged_below_root.push((height, Record::Block(block.clone())));
        }
        self.root = block.clone();
        self.final_hashes.remove(&height);
        self.prepared = self.prepared.split_off(&view);
        self.skipped = self.skipped.split_off(&(view + 1));
        self.retain_blocks(|header| header.get_height() > height && header.get_view() > view);
        Some((block, certificate))
    }

    /// Notes that the blocks up to `height` have been appended to the log with their certificates.
    pub fn mark_stored(&mut self, height: Height) {
        self.unlogged_below_root.retain(|(other, _)| *other > height);
    }

    /// Drops what lies between the root and `saved_height`, which bounds the tree while the validator catches
    /// up. A saved certificate shows that peers serve those blocks with their certificates.
    pub fn discard_history(&mut self, saved_height: Height) {
        // This block may be the only proof of the current view.
        let latest = self.blocks.values().find(|block| block.header.get_view() == self.highest_view);
        let first_height = latest.map_or(saved_height, |block| block.header.get_height().min(saved_height));
        let first_view = self.highest_view.saturating_sub(RECENT_VIEW_COUNT);
        self.final_hashes = self.final_hashes.split_off(&first_height);
        self.committed = self.committed.split_off(&first_height);
        self.prepared = self.prepared.split_off(&first_view);
        self.skipped = self.skipped.split_off(&first_view);
        self.retain_blocks(|header| header.get_height() >= first_height);
    }

    fn retain_blocks(&mut self, is_kept: impl Fn(&Header) -> bool) {
        self.blocks.retain(|_, block| is_kept(&block.header));
        self.unlogged_blocks.retain(|hash| self.blocks.contains_key(hash));
        let mut unlogged = std::mem::take(&mut self.unlogged_certificates);
        unlogged.retain(|statement| self.get_certificate(statement).is_some());
        self.unlogged_certificates = unlogged;
    }

    /// Returns the records after which the log holds every certificate of the tree, the branch that ends at
    /// `block_hash`, and that of the highest certified block, which may be the only proof of the current view.
    pub(crate) fn take_unlogged_records(&mut self, block_hash: Hash) -> Vec<Record> {
        let statements = std::mem::take(&mut self.unlogged_certificates);
        let certificates = statements.iter().filter_map(|statement| self.get_certificate(statement));
        let proofs: Vec<_> = certificates.map(|proof| Record::Proof(Certificate::clone(proof))).collect();
        let mut records: Vec<_> =
            self.unlogged_below_root.drain(..).map(|(_, record)| record).chain(proofs).collect();
        let mut certified =
            self.committed.values().rev().filter_map(|certificate| get_block_hash(certificate));
        let highest_certified = certified.find(|hash| self.blocks.contains_key(hash));
        let mut unlogged = std::mem::take(&mut self.unlogged_blocks);
        for hash in highest_certified.into_iter().chain([block_hash]) {
            if !unlogged.is_empty() {
                let blocks = self.iter_branch(hash).filter(|block| unlogged.remove(&block.hash));
                records.extend(blocks.cloned().map(Record::Block));
            }
        }
        self.unlogged_blocks = unlogged;
        records
    }
}
