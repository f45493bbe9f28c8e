//! The verified certificates and the blocks above the stored tip.
//!
//! Three positions advance in order: a height is *final* once it or a descendant has a preliminary
//! certificate, the *anchor* is the last block delivered at the preliminary level, and the *tip* the last
//! delivered at the full level.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use parking_lot::RwLock;
use tiercert_types::{
    Aggregate, Block, Certificate, EPOCH, FinalBlock, FullCertificate, Genesis, Hash, Header, Height,
    MAX_BLOCK_EXPIRY_MS, SavedCertificate, Statement, TransactionIndex, ValidatorIndex, View,
};

use crate::{context::Context, overlay::topology::Topology, schedule::Metadata};

/// A block or the genesis, as the parent of later blocks.
pub struct Link {
    pub hash: Hash,
    pub header: Header,
    pub metadata: Metadata,
}

impl Link {
    pub fn for_genesis(genesis: &Genesis) -> Arc<Self> {
        let metadata = Metadata::for_genesis(genesis.validators.len());
        Arc::new(Self { hash: genesis.chain_id, header: Header::default(), metadata })
    }

    pub fn for_block(block: &Block, genesis: &Genesis) -> Option<Arc<Self>> {
        let metadata = Metadata::decode(&block.metadata, genesis)?;
        Some(Arc::new(Self { hash: block.hash, header: block.header.clone(), metadata }))
    }

    /// The proposer of a child in `view`.
    pub fn get_proposer(&self, topology: &Topology, view: View) -> ValidatorIndex {
        self.metadata
            .get_child_cursor(topology, view.distance_from(self.header.get_view()))
            .get_proposer(topology)
    }
}

pub struct PendingBlock {
    pub block: Arc<Block>,
    pub link: Arc<Link>,
    /// Whether it arrived as a proposal that is signed by its proposer and not yet found invalid.
    pub is_candidate: bool,
    pub is_logged: bool,
}

/// What a validator must obtain before it can judge or build a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    Proof(View),
    Block(Hash),
}

pub enum Verdict {
    Valid,
    Invalid,
    Unknown(Missing),
}

pub struct Chain {
    pub tip: Option<FinalBlock>,
    pub anchor: Arc<Link>,
    pub blocks: BTreeMap<Hash, PendingBlock>,
    pub prepared: BTreeMap<View, (Hash, Aggregate)>,
    pub skipped: BTreeMap<View, Aggregate>,
    pub final_hashes: BTreeMap<Height, Hash>,
    pub preliminary: BTreeMap<Height, Aggregate>,
    pub full: BTreeMap<Height, (Hash, FullCertificate)>,
    /// The highest verified saved certificate. It may be above the tip.
    pub saved: Option<SavedCertificate>,
    /// The height of the saved certificate whose verification is deferred, if any.
    pub claimed_saved_height: Height,
    /// The highest view that is proved prepared or skipped.
    pub highest_view: View,
    /// The highest heights of any verified preliminary and full certificate.
    pub highest_preliminary: Height,
    pub highest_full: Height,
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
}

impl Chain {
    pub fn new(
        genesis: &Genesis,
        tip: Option<FinalBlock>,
        saved: Option<SavedCertificate>,
        transaction_index: Arc<RwLock<TransactionIndex>>,
    ) -> Self {
        let anchor = tip.as_ref().map_or_else(
            || Link::for_genesis(genesis),
            |tip| Link::for_block(&tip.block, genesis).expect("a final block has valid metadata"),
        );
        Self {
            highest_view: anchor.header.get_view(),
            highest_preliminary: anchor.header.get_height(),
            highest_full: anchor.header.get_height(),
            tip,
            anchor,
            blocks: BTreeMap::new(),
            prepared: BTreeMap::new(),
            skipped: BTreeMap::new(),
            final_hashes: BTreeMap::new(),
            preliminary: BTreeMap::new(),
            full: BTreeMap::new(),
            saved,
            claimed_saved_height: Height::ZERO,
            transaction_index,
        }
    }

    /// The view that the validator is in.
    pub fn get_view(&self) -> View {
        self.highest_view + 1
    }

    pub fn get_tip_height(&self) -> Height {
        self.tip.as_ref().map_or(Height::ZERO, |tip| tip.block.header.get_height())
    }

    pub fn get_saved_height(&self) -> Height {
        self.saved.as_ref().map_or(Height::ZERO, |saved| saved.get_height())
    }

    /// The number of heights that are preliminary but not yet full.
    pub fn get_backlog(&self) -> u64 {
        self.anchor.header.get_height().distance_from(self.get_tip_height())
    }

    /// Adds `block` unless it is too old or malformed, and returns its entry.
    pub fn insert_block(&mut self, genesis: &Genesis, block: Arc<Block>) -> Option<&mut PendingBlock> {
        if block.header.get_height() <= self.get_tip_height()
            || block.body.len() > genesis.parameters.max_block_bytes
        {
            return None;
        }
        let link = Link::for_block(&block, genesis)?;
        let pending = PendingBlock { block, link, is_candidate: false, is_logged: false };
        Some(self.blocks.entry(pending.block.hash).or_insert(pending))
    }

    pub fn get_link(&self, hash: &Hash) -> Option<&Arc<Link>> {
        if *hash == self.anchor.hash {
            Some(&self.anchor)
        } else {
            self.blocks.get(hash).map(|pending| &pending.link)
        }
    }

    /// Whether a certificate for `statement` would add nothing.
    pub fn is_certified(&self, statement: &Statement) -> bool {
        match *statement {
            Statement::Prepare { view, .. } => {
                view <= self.anchor.header.get_view() || self.prepared.contains_key(&view)
            }
            Statement::Skip { view } => {
                view <= self.anchor.header.get_view() || self.skipped.contains_key(&view)
            }
            Statement::Commit { height, .. } => {
                height <= self.get_tip_height() || self.preliminary.contains_key(&height)
            }
            Statement::Store { height } => height <= self.get_saved_height(),
        }
    }

    /// Stores a verified certificate.
    pub fn insert_certificate(&mut self, Certificate { statement, aggregate }: Certificate) {
        self.highest_view = self.highest_view.max(statement.get_view().unwrap_or(View::ZERO));
        match statement {
            Statement::Prepare { view, block_hash } => {
                drop(self.prepared.insert(view, (block_hash, aggregate)))
            }
            Statement::Skip { view } => drop(self.skipped.insert(view, aggregate)),
            Statement::Commit { height, block_hash } => {
                self.highest_preliminary = self.highest_preliminary.max(height);
                self.mark_final(height, block_hash);
                self.preliminary.insert(height, aggregate);
            }
            Statement::Store { height } => {
                self.highest_full = self.highest_full.max(height);
                self.saved = Some(SavedCertificate {
                    height: height.0,
                    signers: aggregate.signers,
                    signature: aggregate.signature,
                });
            }
        }
    }

    /// Panics on two final blocks at one height, which takes more than f faulty validators.
    pub fn mark_final(&mut self, height: Height, block_hash: Hash) {
        let previous = *self.final_hashes.entry(height).or_insert(block_hash);
        assert!(
            previous == block_hash,
            "blocks {previous} and {block_hash} are both final at height {height}"
        );
    }

    pub fn iter_proofs(&self) -> impl Iterator<Item = Certificate> + '_ {
        let prepared = self.prepared.keys().map(|&view| self.get_prepared_proof(view));
        prepared.chain(self.skipped.keys().map(|&view| self.get_skip_proof(view))).flatten()
    }

    pub fn get_prepared_proof(&self, view: View) -> Option<Certificate> {
        let (block_hash, aggregate) = self.prepared.get(&view)?.clone();
        Some(Certificate { statement: Statement::Prepare { view, block_hash }, aggregate })
    }

    pub fn get_skip_proof(&self, view: View) -> Option<Certificate> {
        Some(Certificate { statement: Statement::Skip { view }, aggregate: self.skipped.get(&view)?.clone() })
    }

    pub fn get_preliminary_certificate(&self, height: Height) -> Option<Certificate> {
        let (block_hash, aggregate) =
            match self.tip.as_ref().filter(|tip| tip.block.header.get_height() == height) {
                Some(tip) => (tip.block.hash, tip.preliminary.clone()),
                None => (*self.final_hashes.get(&height)?, self.preliminary.get(&height)?.clone()),
            };
        Some(Certificate { statement: Statement::Commit { height, block_hash }, aggregate })
    }

    /// The highest block above the tip that is held together with its preliminary certificate.
    pub fn get_highest_final(&self) -> Option<(&Arc<Link>, &Aggregate)> {
        self.preliminary
            .iter()
            .rev()
            .find_map(|(height, aggregate)| Some((self.get_link(self.final_hashes.get(height)?)?, aggregate)))
    }

    /// Returns the proofs of the views up to `view`, the latest first, down to the first prepared view.
    pub fn collect_proofs(&self, view: View, max_count: usize) -> Vec<Certificate> {
        let mut proofs = Vec::new();
        for view in View::ZERO.iter_through(view).rev().take(max_count) {
            proofs.extend(self.get_skip_proof(view));
            proofs.extend(self.get_prepared_proof(view));
            if self.prepared.contains_key(&view) || !self.skipped.contains_key(&view) {
                break;
            }
        }
        proofs
    }

    fn is_prepared(&self, link: &Link) -> bool {
        link.hash == self.anchor.hash
            || self.prepared.get(&link.header.get_view()).is_some_and(|(hash, _)| *hash == link.hash)
            || self.final_hashes.get(&link.header.get_height()) == Some(&link.hash)
    }

    /// The latest prepared block that is held. Roles and upcoming proposers derive from it.
    pub fn get_latest_link(&self) -> &Arc<Link> {
        let mut links = self.prepared.values().rev().filter_map(|(hash, _)| self.get_link(hash));
        links
            .next()
            .filter(|link| link.header.get_view() > self.anchor.header.get_view())
            .unwrap_or(&self.anchor)
    }

    /// Returns the block that a proposal in the current view extends (rule 1).
    pub fn find_parent(&self) -> Result<&Arc<Link>, Missing> {
        for view in (self.anchor.header.get_view() + 1).iter_through(self.highest_view).rev() {
            let final_link = || {
                let links = self.final_hashes.values().filter_map(|hash| self.get_link(hash));
                links.rev().find(|link| link.header.get_view() == view)
            };
            match self.prepared.get(&view) {
                Some((hash, _)) => return self.get_link(hash).ok_or(Missing::Block(*hash)),
                None if self.skipped.contains_key(&view) => {}
                None => return final_link().ok_or(Missing::Proof(view)),
            }
        }
        Ok(&self.anchor)
    }

    /// Returns the blocks from `hash` down to the anchor, which is excluded, or `None` on another branch.
    pub fn collect_branch(&self, mut hash: Hash) -> Result<Option<Vec<&Arc<Block>>>, Missing> {
        let mut branch = Vec::new();
        while hash != self.anchor.hash {
            let block = &self.blocks.get(&hash).ok_or(Missing::Block(hash))?.block;
            branch.push(block);
            hash = block.header.parent_hash;
            if block.header.get_height() <= self.anchor.header.get_height() + 1 && hash != self.anchor.hash {
                return Ok(None);
            }
        }
        Ok(Some(branch))
    }

    /// Judges a proposed block by rule 2, except for the arrival of its slot.
    pub fn validate(&self, context: &Context, pending: &PendingBlock) -> Verdict {
        let (block, header) = (&pending.block, &pending.block.header);
        if header.get_height() <= self.anchor.header.get_height() {
            return Verdict::Invalid;
        }
        let branch = match self.collect_branch(block.hash) {
            Ok(Some(branch)) => branch,
            Ok(None) => return Verdict::Invalid,
            Err(missing) => return Verdict::Unknown(missing),
        };
        let parent = self.get_link(&header.parent_hash).expect("the branch is complete");
        let cursor = parent
            .metadata
            .get_child_cursor(&context.topology, header.get_view().distance_from(parent.header.get_view()));
        let is_well_formed = header.get_epoch() == EPOCH
            && header.get_height() == parent.header.get_height() + 1
            && header.get_view() > parent.header.get_view()
            && header.slot > parent.header.slot
            && header.get_proposer() == cursor.get_proposer(&context.topology)
            && pending.link.metadata.cursor == cursor
            && pending.link.metadata.parent_report == parent.metadata.report;
        if !is_well_formed {
            return Verdict::Invalid;
        }
        if let Some(view) = (parent.header.view + 1..header.view)
            .map(View)
            .rev()
            .find(|view| !self.skipped.contains_key(view))
        {
            return Verdict::Unknown(Missing::Proof(view));
        }
        if !self.is_prepared(parent) {
            return Verdict::Unknown(Missing::Proof(parent.header.get_view()));
        }

        let slot_time_ms = context.genesis.get_slot_time_ms(header.slot);
        let mut ids = collect_transaction_ids(&branch[1..]);
        ids.reserve(block.transaction_ids.len());
        let index = self.transaction_index.read();
        let is_valid = block.iter_expiries().all(|(id, expires_at_ms)| {
            is_includable(expires_at_ms, slot_time_ms)
                && ids.insert(id)
                && index.get_height(id, expires_at_ms).is_none()
        });
        if is_valid { Verdict::Valid } else { Verdict::Invalid }
    }

    /// Drops what the anchor and the tip have made obsolete.
    pub fn prune(&mut self) {
        let (tip_height, anchor) = (self.get_tip_height(), &self.anchor.header);
        self.final_hashes = self.final_hashes.split_off(&(tip_height + 1));
        self.preliminary = self.preliminary.split_off(&(tip_height + 1));
        self.full = self.full.split_off(&(tip_height + 1));
        // The anchor's own proof stays, to accompany the next proposal.
        self.prepared = self.prepared.split_off(&anchor.get_view());
        self.skipped = self.skipped.split_off(&(anchor.get_view() + 1));
        self.blocks.retain(|hash, PendingBlock { block, .. }| {
            self.final_hashes.get(&block.header.get_height()) == Some(hash)
                || (block.header.get_height() > Height(anchor.height)
                    && block.header.get_view() > View(anchor.view))
        });
    }
}

/// The expiry rule for a transaction in a block with `slot_time_ms`.
pub fn is_includable(expires_at_ms: u64, slot_time_ms: u64) -> bool {
    (slot_time_ms..=slot_time_ms.saturating_add(MAX_BLOCK_EXPIRY_MS)).contains(&expires_at_ms)
}

pub fn collect_transaction_ids<'a>(blocks: &[&'a Arc<Block>]) -> HashSet<&'a Hash> {
    blocks.iter().flat_map(|block| &block.transaction_ids).collect()
}
