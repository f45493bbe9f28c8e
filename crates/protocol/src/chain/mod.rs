//! The certified chain: the block tree, and the three levels that are delivered from it. It needs no keys.
//!
//! ```text
//! saved height <= full height <= preliminary height (the tree's root) <= final height
//! ```

mod damage;
mod retention;
mod windows;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::{RwLock, RwLockReadGuard};
use tiercert_consensus::{
    BlockId, BlockTree, Missing, ProposalError, Verified, find_parent, get_pending_depth,
};
use tiercert_types::{
    APPROVAL_VIEW, Bitmap, Block, BlockKind, Certificate, DurableState, EpochInfo, EpochStart, FinalBlock,
    ForceData, Hash, Header, Height, Record, SavedCertificate, Statement, TransactionIndex, ValidatorIndex,
    View,
};

pub use self::{
    damage::Damage,
    retention::get_memory_size,
    windows::{VIEW_WINDOW, Windows},
};
use crate::{
    config::Config,
    interface::{Output, SyncId},
    keys::{LoggedCertificates, get_preliminary},
    log::Log,
    message::{FullProof, Message, Progress, VerifiedMessage},
    next_epoch::NextEpoch,
    schedule::{CONNECT_AHEAD_VIEWS, Parent, build_epoch_root},
    time::Timers,
    timeouts::Timeouts,
};

const RECENT_HEADER_COUNT: usize = 64;
/// The most certificates of one level in one answer.
const MAX_ANSWER_COUNT: usize = 16;
/// The most saved certificates that await a sync. A later one is appended when the first is durable.
const MAX_UNSYNCED_SAVED_COUNT: usize = 4;

pub struct Chain {
    config: Arc<Config>,
    tree: BlockTree,
    /// The latest prepared block that is held. The roles derive from it.
    latest: Parent,
    /// The root of the tree. The proposers derive from it.
    root: Parent,
    /// The blocks that are preliminary but not yet full, in order.
    backlog: VecDeque<(Arc<Block>, Verified<Certificate>)>,
    full_proofs: BTreeMap<Height, Verified<FullProof>>,
    /// The last full block.
    tip: Option<(Arc<Block>, Verified<FullProof>)>,
    /// The headers of the latest full heights.
    recent_headers: BTreeMap<Height, Header>,
    /// The highest saved certificate. It may be above the tip.
    saved: Option<Verified<Certificate>>,
    /// The appended saved certificates, each with the sync that it awaits. The oldest is first.
    unsynced_saved: VecDeque<(SavedCertificate, SyncId)>,
    /// Until then they get no sync of their own, behind which the next prepare vote would wait.
    saved_sync_at_us: u64,
    delivered_saved_height: Height,
    transaction_index: Arc<RwLock<TransactionIndex>>,
    pub damage: Damage,
    pub next_epoch: Option<NextEpoch>,
    /// The size of the catch-up's reorder buffer, which shares its bound with the saved blocks in the tree.
    fetched_bytes: usize,
    /// What keeps a proposal of the current view from being built.
    missing: Option<Missing>,
    revision: u64,
    outputs: VecDeque<Output>,
}

fn build_final_block(block: Arc<Block>, proof: &FullProof) -> FinalBlock {
    FinalBlock { block, preliminary: proof.preliminary.clone(), full: proof.full.clone() }
}

impl Chain {
    pub fn restore(
        config: Arc<Config>,
        state: &DurableState,
        transaction_index: Arc<RwLock<TransactionIndex>>,
        damage: Damage,
    ) -> Self {
        let LoggedCertificates { pending, tip, saved } = state.into();
        let root = match state.tip.as_ref().map(|tip| &tip.block) {
            Some(block) if block.header.get_epoch() == config.epoch => block.clone(),
            last_block => build_epoch_root(last_block.map(Arc::as_ref), &config),
        };
        let mut chain = Self {
            tree: BlockTree::restore(root.clone(), state.blocks.values().cloned(), pending),
            latest: Parent::new(&root, &config),
            root: Parent::new(&root, &config),
            backlog: VecDeque::new(),
            full_proofs: BTreeMap::new(),
            recent_headers: BTreeMap::from([(root.header.get_height(), root.header.clone())]),
            tip: tip.map(|proof| (root, proof)),
            saved,
            unsynced_saved: VecDeque::new(),
            saved_sync_at_us: 0,
            delivered_saved_height: state.saved.as_ref().map_or(Height::ZERO, SavedCertificate::get_height),
            transaction_index,
            damage,
            next_epoch: None,
            fetched_bytes: 0,
            missing: None,
            revision: 0,
            outputs: VecDeque::new(),
            config,
        };
        chain.refresh();
        chain
    }

    /// Takes over from the chain of the `previous` epoch, whose tip is this one's root.
    pub fn continue_from(&mut self, previous: Self) {
        debug_assert!(!previous.has_output(), "the previous epoch has undelivered certificates");
        (self.damage, self.unsynced_saved) = (previous.damage, previous.unsynced_saved);
        self.delivered_saved_height = previous.delivered_saved_height;
        self.revision += previous.revision;
    }

    /// Whether `block` is the result of [`build_epoch_root`].
    pub fn is_epoch_root(&self, block: &Block) -> bool {
        block.header.height == 0 || block.header.get_epoch() != self.config.epoch
    }

    /// The last full block, if it is of this epoch.
    pub fn get_tip(&self) -> Option<FinalBlock> {
        self.tip.as_ref().map(|(block, proof)| build_final_block(block.clone(), proof))
    }

    /// The `next_epoch_hash` of the tip, if that is the last block of the epoch.
    pub fn get_final_next_epoch_hash(&self) -> Option<Hash> {
        self.tip.as_ref()?.0.commitments.get_next_epoch_hash()
    }

    /// Returns the start of the epoch after `current`, if the tip commits to the ready change or is a forced last block.
    pub fn find_next_start(&self, current: &EpochInfo) -> Option<EpochStart> {
        let (hash, tip) = (self.get_final_next_epoch_hash()?, self.get_tip()?);
        let info = match &self.next_epoch {
            Some(next) if next.get_hash() == hash => next.get_info().clone(),
            _ => Arc::new(ForceData::decode(&tip.block)?.build_next_epoch(current)),
        };
        (info.compute_hash() == hash).then(|| EpochStart::new(info, &tip))
    }

    /// Must follow each change of the proven blocks or the certificates in the tree.
    pub fn refresh(&mut self) {
        self.revision += 1;
        if self.tree.get_latest_block().hash != self.latest.block.hash {
            self.latest = Parent::new(self.tree.get_latest_block(), &self.config);
        }
        self.missing = match find_parent(&self.tree, self.tree.get_view(), None) {
            Err(ProposalError::Missing(missing)) => Some(missing),
            _ => None,
        };
    }

    /// Grows with every change of the certificates, the proven blocks or the levels.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn get_tree(&self) -> &BlockTree {
        &self.tree
    }

    /// For the voter, which adds only unproven blocks.
    pub fn get_tree_mut(&mut self) -> &mut BlockTree {
        &mut self.tree
    }

    pub fn get_view(&self) -> View {
        self.tree.get_view()
    }

    pub fn get_latest(&self) -> &Parent {
        &self.latest
    }

    /// The proposer of the current view, or the expected one of a later `view`.
    pub fn get_proposer(&self, view: View) -> ValidatorIndex {
        let Parent { block, metadata } = &self.root;
        self.config.schedule.predict_proposer(view, self.get_view(), block.header.get_view(), metadata)
    }

    /// Whether `header` names the proposer that its view has by the present root.
    pub fn is_scheduled(&self, header: &Header) -> bool {
        let Parent { block, metadata } = &self.root;
        header.get_proposer()
            == self.config.schedule.get_proposer(header.get_view(), block.header.get_view(), metadata)
    }

    /// Whether the root is outdated, and `header` names the proposer that its view has by the latest block. Otherwise a
    /// validator that is behind would reject the block of every substitute.
    pub fn is_scheduled_by_latest(&self, header: &Header) -> bool {
        let Parent { block, metadata } = &self.latest;
        self.tree.get_final_height() > self.get_preliminary_height() + 1
            && header.get_proposer()
                == self.config.schedule.get_proposer(header.get_view(), block.header.get_view(), metadata)
    }

    /// Whether `validator` may have to propose in the next views, by the reports or by the plain rotation.
    pub fn is_turn_near(&self, validator: ValidatorIndex) -> bool {
        self.get_view().iter_through(self.get_view() + CONNECT_AHEAD_VIEWS).any(|view| {
            self.get_proposer(view) == validator
                || self.config.schedule.iter_candidates(view).next() == Some(validator)
        })
    }

    /// The kind of this validator's proposal that extends `parent`.
    pub fn select_kind(&self, parent: &Block) -> BlockKind {
        match (parent.commitments.kind, &self.next_epoch) {
            (BlockKind::Last { .. } | BlockKind::Closing, _) => BlockKind::Closing,
            (_, Some(next)) if next.is_due(self.get_preliminary_height(), parent.header.get_height() + 1) => {
                BlockKind::Last { next_epoch_hash: next.get_hash() }
            }
            _ => BlockKind::Regular,
        }
    }

    pub fn get_missing(&self) -> Option<Missing> {
        self.missing
    }

    pub fn get_preliminary_height(&self) -> Height {
        self.tree.get_root_height()
    }

    pub fn get_pending_depth(&self, header: &Header) -> u64 {
        get_pending_depth(header, &self.tree, self.config.validator_count)
    }

    pub fn get_full_height(&self) -> Height {
        self.get_preliminary_height() - self.backlog.len() as u64
    }

    pub fn get_saved_height(&self) -> Height {
        self.delivered_saved_height
    }

    /// The height of the highest saved certificate, which may not be delivered yet.
    pub fn get_highest_saved(&self) -> Height {
        match self.saved.as_ref().map(|saved| saved.statement) {
            Some(Statement::Store { height }) => height,
            _ => self.delivered_saved_height,
        }
    }

    /// The highest height that is known to have a full certificate.
    pub fn get_highest_full(&self) -> Height {
        let pending_height = self.full_proofs.keys().next_back().copied();
        pending_height.unwrap_or(self.get_full_height()).max(self.get_highest_saved())
    }

    pub fn has_full(&self, height: Height) -> bool {
        height <= self.get_full_height() || self.full_proofs.contains_key(&height)
    }

    /// Whether `height` is full, or will be as soon as all lower heights are.
    pub fn has_full_block(&self, height: Height) -> bool {
        let proof = self.full_proofs.get(&height);
        height <= self.get_full_height()
            || proof.is_some_and(|proof| {
                self.get_block(&proof.block_id.block_hash).is_some()
                    && self.get_certificate(&proof.block_id.to_statement()).is_some()
            })
    }

    pub fn get_saved_certificate(&self) -> Option<&Verified<Certificate>> {
        self.saved.as_ref()
    }

    /// The signers of the saved certificate, if it covers `height`. The correct ones store that block.
    pub fn get_holders(&self, height: Height) -> Option<&Bitmap> {
        let saved = self.saved.as_ref().filter(|_| height <= self.get_highest_saved())?;
        Some(&saved.aggregate.signers)
    }

    fn get_backlog_entry(&self, height: Height) -> Option<&(Arc<Block>, Verified<Certificate>)> {
        self.backlog.get(height.0.checked_sub(self.get_full_height().0 + 1)? as usize)
    }

    /// Returns the final block at a `height` above the full height.
    pub fn get_final_hash(&self, height: Height) -> Option<Hash> {
        self.get_backlog_entry(height).map(|(block, _)| block.hash).or(self.tree.get_final_hash(height))
    }

    /// Returns the held certificate for exactly `statement`, unless it is of a full height.
    pub fn get_certificate(&self, statement: &Statement) -> Option<&Verified<Certificate>> {
        let entry = BlockId::from_statement(statement).and_then(|id| self.get_backlog_entry(id.height));
        let delivered = entry.map(|(_, certificate)| certificate).filter(|held| held.statement == *statement);
        delivered.or(self.tree.get_certificate(statement))
    }

    /// Iterates over the preliminary certificates from the full height on, by ascending height.
    pub fn iter_preliminary(&self) -> impl DoubleEndedIterator<Item = Verified<Certificate>> {
        let delivered = self.backlog.iter().map(|(_, certificate)| certificate);
        let pending = delivered.chain(self.tree.iter_preliminary().map(|(_, certificate)| certificate));
        self.tip.iter().map(|(_, proof)| get_preliminary(proof)).chain(pending.cloned())
    }

    /// Iterates over the full certificates from the full height on, by ascending height.
    pub fn iter_full(&self) -> impl Iterator<Item = &Verified<FullProof>> {
        self.tip.iter().map(|(_, proof)| proof).chain(self.full_proofs.values())
    }

    /// Returns a block of the tree, of the backlog, or the last full one.
    pub fn get_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        let delivered = self.backlog.iter().rev().map(|(block, _)| block);
        let mut delivered = delivered.chain(self.tip.iter().map(|(block, _)| block));
        self.tree.get_block(hash).or_else(|| delivered.find(|block| block.hash == *hash))
    }

    /// Returns the header of a recent height up to the preliminary one.
    pub fn get_delivered_header(&self, height: Height) -> Option<&Header> {
        self.get_backlog_entry(height).map(|(block, _)| &block.header).or(self.recent_headers.get(&height))
    }

    /// The view whose roles carry the votes on `statement`.
    pub fn get_statement_view(&self, statement: &Statement) -> View {
        let header = match statement {
            Statement::Close { view: APPROVAL_VIEW, .. } => None,
            Statement::Prepare { view, .. } | Statement::Skip { view } | Statement::Close { view, .. } => {
                return *view;
            }
            Statement::Commit { height, block_hash } => self
                .tree
                .get_block(block_hash)
                .map(|block| &block.header)
                .or(self.get_delivered_header(*height)),
            Statement::Store { height } => self.get_delivered_header(*height),
        };
        header.map_or(self.get_view(), Header::get_view)
    }

    /// Whether a certificate for `statement` would add nothing.
    pub fn is_certified(&self, statement: &Statement) -> bool {
        match statement {
            Statement::Store { height } => *height <= self.get_highest_saved(),
            _ => self.tree.is_certified(statement),
        }
    }

    pub fn get_windows(&self) -> Windows<'_> {
        Windows {
            config: &self.config,
            tree: &self.tree,
            full_height: self.get_full_height(),
            highest_full: self.get_highest_full(),
            highest_saved: self.get_highest_saved(),
            latest_height: self.latest.block.header.get_height(),
        }
    }

    /// Whether `statement` names no block, or one that is valid or proven.
    pub fn is_known(&self, statement: &Statement) -> bool {
        match *statement {
            Statement::Prepare { view, block_hash } => {
                self.tree.get_block(&block_hash).is_some_and(|block| block.header.get_view() == view)
            }
            Statement::Commit { height, block_hash } | Statement::Close { height, block_hash, .. } => {
                self.get_final_hash(height) == Some(block_hash)
                    || self
                        .tree
                        .get_block(&block_hash)
                        .is_some_and(|block| block.header.get_height() == height)
            }
            Statement::Skip { .. } | Statement::Store { .. } => true,
        }
    }

    /// Whether votes on `statement` are collected.
    pub fn needs_votes(&self, statement: &Statement) -> bool {
        !self.is_certified(statement) && self.get_windows().is_open(statement) && self.is_plausible(statement)
    }

    /// Far below the top, correct validators sign only final blocks. A peer may learn of that finality first, but then
    /// this validator holds the block, and no store vote exists yet.
    fn is_plausible(&self, statement: &Statement) -> bool {
        match *statement {
            Statement::Commit { height, .. } | Statement::Close { view: APPROVAL_VIEW, height, .. } => {
                self.get_windows().is_near_top_height(height) || self.is_known(statement)
            }
            Statement::Store { height } => height <= self.tree.get_final_height() + VIEW_WINDOW,
            Statement::Prepare { .. } | Statement::Skip { .. } => true,
            Statement::Close { .. } => {
                self.next_epoch.is_some() || self.latest.block.commitments.kind != BlockKind::Regular
            }
        }
    }

    /// Whether a certificate for `statement` is worth verifying.
    pub fn needs_certificate(&self, statement: &Statement) -> bool {
        !self.is_certified(statement) && self.get_windows().is_kept(statement)
    }

    pub fn needs_full(&self, id: BlockId) -> bool {
        !self.has_full(id.height) && self.get_windows().is_block_kept(id)
    }

    /// Whether threshold shares for the block `id` are collected.
    pub fn needs_shares(&self, id: BlockId) -> bool {
        !self.has_full(id.height)
            && self.get_windows().is_height_open(id.height)
            && self.is_plausible(&id.to_statement())
            && self.get_final_hash(id.height).is_none_or(|hash| hash == id.block_hash)
    }

    /// Whether this validator's commit vote for the block `id` can still be of use. If not, rule 5 permits it
    /// again once the block is final.
    pub fn needs_own_commit(&self, id: BlockId) -> bool {
        self.needs_shares(id)
            && (self.get_final_hash(id.height).is_some() || self.get_windows().is_near_top_height(id.height))
    }

    pub fn share_transaction_index(&self) -> Arc<RwLock<TransactionIndex>> {
        self.transaction_index.clone()
    }

    pub fn read_transaction_index(&self) -> RwLockReadGuard<'_, TransactionIndex> {
        self.transaction_index.read()
    }

    /// Returns the proofs of at most `view_count` views from `view` downwards, up to the first prepared view.
    pub fn collect_proofs(&self, view: View, view_count: usize) -> Vec<Verified<Certificate>> {
        let mut proofs = Vec::new();
        for view in View::ZERO.iter_through(view).rev().take(view_count) {
            let (skipped, prepared) = (self.tree.get_skip_proof(view), self.tree.get_prepare_proof(view));
            proofs.extend(skipped.into_iter().chain(prepared).cloned());
            if prepared.is_some() || skipped.is_none() {
                break;
            }
        }
        proofs
    }

    /// Returns the certificates that lie beyond `progress`.
    pub fn collect_certificates(&self, progress: &Progress) -> Vec<VerifiedMessage> {
        let highest_view = Some(self.tree.get_highest_view()).filter(|&view| view >= progress.view);
        let views = highest_view.into_iter().chain(progress.missing_proof);
        let mut certificates: Vec<_> =
            views.flat_map(|view| self.collect_proofs(view, 4 * MAX_ANSWER_COUNT)).collect();
        let mut preliminary = self.iter_preliminary().filter(|certificate| {
            BlockId::from_statement(&certificate.statement)
                .is_some_and(|id| id.height > progress.preliminary_height)
        });
        certificates.extend(preliminary.by_ref().take(MAX_ANSWER_COUNT));
        certificates.extend(preliminary.next_back());
        certificates.extend(self.tree.get_close_certificate().cloned());
        certificates.extend(self.saved.clone().filter(|_| self.get_highest_saved() > progress.saved_height));
        let full = self.iter_full().filter(|proof| proof.block_id.height > progress.full_height);
        let full = full.take(MAX_ANSWER_COUNT).cloned().map(Message::Full);
        certificates.into_iter().map(Message::Certificate).chain(full).collect()
    }

    pub fn insert_certificate(&mut self, certificate: Verified<Certificate>) {
        match certificate.statement {
            _ if self.is_certified(&certificate.statement) => return,
            Statement::Store { .. } => {
                self.saved = Some(certificate);
                self.discard_saved_blocks();
            }
            _ => self.tree.insert_certificate(certificate),
        }
        self.refresh();
    }

    /// Takes the size of the catch-up's reorder buffer, and discards saved blocks if it leaves them too little space.
    pub fn set_fetched_bytes(&mut self, fetched_bytes: usize) {
        let previous_bytes = std::mem::replace(&mut self.fetched_bytes, fetched_bytes);
        if retention::get_max_bytes(fetched_bytes) < retention::get_max_bytes(previous_bytes) {
            self.discard_saved_blocks();
            self.refresh();
        }
    }

    /// Bounds the tree while the validator is far behind.
    fn discard_saved_blocks(&mut self) {
        if self.get_windows().is_far_behind() {
            let height =
                retention::find_first_height(&self.tree, self.get_highest_saved(), self.fetched_bytes);
            self.tree.discard_history(height);
            let preliminary_height = self.get_preliminary_height();
            self.full_proofs.retain(|&other, _| other <= preliminary_height || other >= height);
        }
    }

    pub fn insert_full(&mut self, proof: Verified<FullProof>) {
        self.insert_certificate(get_preliminary(&proof));
        if !self.has_full(proof.block_id.height) {
            self.full_proofs.insert(proof.block_id.height, proof);
            self.revision += 1;
        }
    }

    /// Adds `block` if it is proven, and returns whether it is new.
    pub fn insert_block(&mut self, block: &Arc<Block>) -> bool {
        let is_new = self.tree.insert_proven_block(block);
        if is_new {
            self.refresh();
        }
        is_new
    }

    /// Replaces a damaged block on the disk.
    pub fn repair_block(&mut self, block: Arc<Block>, proof: &Verified<FullProof>, log: &mut Log) {
        self.index_block(&block);
        self.damage.remove(block.header.get_height());
        log.append(Record::Final(build_final_block(block, proof)));
        self.revision += 1;
    }

    fn index_block(&self, block: &Block) {
        self.transaction_index.write().insert_block(block, self.config.slots.get_time_ms(block.header.slot));
    }

    /// The height that [`Chain::deliver_preliminary`] can deliver now.
    pub fn find_next_preliminary(&self) -> Option<Height> {
        let (height, certificate) = self.tree.iter_preliminary().next()?;
        let is_held = BlockId::from_statement(&certificate.statement)
            .is_some_and(|id| self.tree.get_block(&id.block_hash).is_some());
        (is_held
            && height == self.get_preliminary_height() + 1
            && self.get_windows().is_near_full_height(height))
        .then_some(height)
    }

    pub fn deliver_preliminary(&mut self) -> Option<Arc<Block>> {
        let (block, certificate) = self.tree.advance_root()?;
        self.root = Parent::new(&block, &self.config);
        self.index_block(&block);
        let aggregate = certificate.aggregate.clone();
        self.outputs.push_back(Output::Preliminary { block: block.clone(), aggregate });
        self.backlog.push_back((block.clone(), certificate));
        self.refresh();
        Some(block)
    }

    /// Delivers and appends the next full block, if it is complete.
    pub fn deliver_full(&mut self, log: &mut Log) -> Option<Height> {
        let height = self.backlog.front()?.0.header.get_height();
        let proof = self.full_proofs.remove(&height)?;
        let (block, _) = self.backlog.pop_front()?;
        assert_eq!(block.hash, proof.block_id.block_hash, "two blocks are final at height {height}");
        self.outputs.push_back(Output::Full { height, certificate: proof.full.clone() });
        log.append(Record::Final(build_final_block(block.clone(), &proof)));
        self.tree.mark_stored(height);
        self.recent_headers.insert(height, block.header.clone());
        if self.recent_headers.len() > RECENT_HEADER_COUNT {
            self.recent_headers.pop_first();
        }
        self.tip = Some((block, proof));
        self.revision += 1;
        Some(height)
    }

    /// Appends the highest saved certificate once its height is full, and delivers it once that record is durable.
    /// If the next slot is near, the record waits for the sync of a vote.
    pub fn deliver_saved(&mut self, log: &mut Log, timeouts: &Timeouts, timers: &mut Timers) {
        while let Some((saved, _)) = self.unsynced_saved.pop_front_if(|(_, sync_id)| log.is_synced(*sync_id))
        {
            self.delivered_saved_height = saved.get_height();
            self.outputs.push_back(Output::Saved(saved));
        }
        let height = self.get_highest_saved();
        let appended_height =
            self.unsynced_saved.back().map_or(self.delivered_saved_height, |(saved, _)| saved.get_height());
        if self.unsynced_saved.len() < MAX_UNSYNCED_SAVED_COUNT
            && let Some(certificate) = &self.saved
            && (appended_height + 1..=self.get_full_height()).contains(&height)
        {
            let (signers, signature) =
                (certificate.aggregate.signers.clone(), certificate.aggregate.signature);
            let saved = SavedCertificate { epoch: self.config.epoch, height: height.0, signers, signature };
            if self.unsynced_saved.is_empty() {
                let slot_ms = self.config.slots.get_time_ms(self.tree.get_root().header.slot + 1);
                let now_us = timers.now.monotonic_us;
                let is_vote_near =
                    timers.now.to_monotonic_us(slot_ms) <= now_us + timeouts.get_shared_sync_lead_us();
                self.saved_sync_at_us =
                    if is_vote_near { now_us + timeouts.get_shared_sync_wait_us() } else { 0 };
            }
            self.unsynced_saved.push_back((saved.clone(), log.get_next_sync()));
            log.append(Record::Saved(saved));
            // A sync that has not begun serves this request too, at no cost.
            if log.has_queued_sync() {
                log.request_sync();
            }
        }
        // On a busy disk the record shares the sync of a vote.
        if !self.unsynced_saved.is_empty() && !log.is_syncing() && timers.poll(self.saved_sync_at_us) {
            log.request_sync();
        }
    }

    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn take_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
