//! The safety rules, numbered as in `docs/protocol.md`.
//!
//! A validator enters view v+1 when it holds proof that v is prepared or skipped, and votes only in views that
//! it has entered. Rules 2 to 4 apply only above the floor of the restart rule, in `recovery.rs`.
//!
//! 1. A block of view v extends a prepared block, and every view between the two is proved skipped.
//! 2. A validator casts at most one prepare vote in a view, for a valid block whose slot has come.
//! 3. When that view is prepared, it casts its commit vote, unless it has voted to skip the view.
//! 4. On a timeout it votes to skip the view, unless it has cast a commit vote in it.
//! 5. A validator that knows a block to be final casts the commit vote for it, whatever it did in that view.
//!
//! A vote is durable before it is permitted, with the blocks and proofs that allowed it. A store vote is permitted
//! once the blocks up to its height are durable.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    sync::Arc,
};

use tiercert_types::{
    Block, DurableState, Epoch, Hash, Header, Height, IdHasher, MAX_BLOCK_EXPIRY_MS, Record, Slot, Statement,
    TransactionIndex, View, Vote, VoteKind,
};

use crate::{
    block_tree::{BlockId, BlockTree, Missing},
    permit::{ProposalPermit, SharePermit, VotePermit},
    recovery::{Phase, Recovery, RecoveryEvent},
    slots::SlotSchedule,
};

/// Bounds the memory of a validator that follows the chain and never gets enough answers.
const MAX_RETAINED_VOTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalError {
    Invalid,
    /// The block's slot has not come.
    Early,
    Missing(Missing),
}

impl From<Missing> for ProposalError {
    fn from(missing: Missing) -> Self {
        Self::Missing(missing)
    }
}

/// Rule 1: returns the parent of a block of `view`, which must be `expected_hash` if that is given.
///
/// The result is held with all its ancestors. A hash that no proof names is never reported as missing.
pub fn find_parent(
    tree: &BlockTree,
    view: View,
    expected_hash: Option<Hash>,
) -> Result<&Arc<Block>, ProposalError> {
    let root_view = tree.get_root().header.get_view();
    if view <= root_view {
        return Err(ProposalError::Invalid);
    }
    for earlier_view in root_view.iter_through(view - 1).rev() {
        let prepared_hash = tree.get_prepared_hash(earlier_view);
        if let Some(hash) =
            prepared_hash.filter(|&hash| expected_hash.is_none_or(|expected| expected == hash))
        {
            let is_descendant = tree.is_descendant(hash)?;
            return tree.get_block(&hash).filter(|_| is_descendant).ok_or(ProposalError::Invalid);
        }
        if earlier_view > root_view && tree.get_skip_proof(earlier_view).is_none() {
            return Err(Missing::Proof(earlier_view).into());
        }
    }
    Err(ProposalError::Invalid)
}

/// The expiry rule for a transaction in a block with `slot_time_ms`.
pub fn is_includable(expires_at_ms: u64, slot_time_ms: u64) -> bool {
    (slot_time_ms..=slot_time_ms.saturating_add(MAX_BLOCK_EXPIRY_MS)).contains(&expires_at_ms)
}

/// A block that may get a prepare vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidBlock(Arc<Block>);

impl ValidBlock {
    pub fn get_block(&self) -> &Arc<Block> {
        &self.0
    }
}

/// Judges `block` for rule 2. `included` must hold every unexpired transaction up to the root of `tree`.
pub fn validate_block(
    block: &Arc<Block>,
    tree: &BlockTree,
    included: &TransactionIndex,
    (epoch, slots, current_slot): (Epoch, &SlotSchedule, Slot),
) -> Result<ValidBlock, ProposalError> {
    let header = &block.header;
    let Header { height, slot, .. } = find_parent(tree, header.get_view(), Some(header.parent_hash))?.header;
    if header.get_epoch() != epoch || header.height != height + 1 || header.slot <= slot {
        return Err(ProposalError::Invalid);
    }
    if header.slot > current_slot {
        return Err(ProposalError::Early);
    }
    let mut ids: HashSet<_, IdHasher> =
        tree.iter_branch(header.parent_hash).flat_map(|ancestor| &ancestor.transaction_ids).collect();
    ids.reserve(block.transaction_ids.len());
    let is_valid = block.iter_expiries().all(|(id, expires_at_ms)| {
        is_includable(expires_at_ms, slots.get_time_ms(header.slot))
            && ids.insert(id)
            && included.get_height(id, expires_at_ms).is_none()
    });
    if is_valid { Ok(ValidBlock(block.clone())) } else { Err(ProposalError::Invalid) }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Rule 1: this validator is the proposer of the current view, and its slot has come.
    ProposerTurn,
    /// Rule 2. The block enters the tree even if it gets no vote.
    Proposal(ValidBlock),
    /// Rule 3.
    Prepared(View),
    /// Rule 4. The caller chooses the duration.
    Timeout(View),
    /// Rule 5: the block at this height lacks its full certificate.
    Final(Height),
    /// Every block up to this height has been appended with both certificates, and none is known to be damaged.
    Stored(Height),
    /// The records of the oldest outstanding [`Action::Persist`], and all records before them, are durable.
    Synced,
    Recovery(RecoveryEvent),
    /// This validator's signature on the statement has been verified: a commit vote within a certificate, any
    /// other also within a smaller aggregate.
    OwnVote(Statement),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    /// Append the records, sync the log, and answer with [`Event::Synced`].
    Persist(Vec<Record>),
    Propose(ProposalPermit),
    SignVote(VotePermit),
    SignShare(SharePermit),
}

/// What waits for a sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Unsynced {
    Vote(Statement),
    Floor,
    Loss,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Voter {
    recovery: Recovery,
    /// The logged votes above the view of `horizon`.
    votes: BTreeSet<Vote>,
    /// The view and the height of the root, or of an earlier one while the log is trusted. Otherwise catching up
    /// would erase the evidence that a slower peer still brings.
    horizon: (View, Height),
    unsynced: VecDeque<Unsynced>,
    proposed_view: View,
    /// A bound on this validator's store votes, unless the log is known to have lost blocks.
    stored_height: Option<Height>,
}

impl Voter {
    /// Also returns the permits of the logged votes, which may never have arrived.
    pub fn restore(threshold: usize, log: &DurableState, tree: &BlockTree) -> (Self, Vec<Action>) {
        let voter = Self {
            recovery: Recovery::new(threshold, log.floor, log.is_lost),
            votes: log.votes.clone(),
            horizon: (tree.get_root().header.get_view(), tree.get_root_height()),
            unsynced: VecDeque::new(),
            proposed_view: View::ZERO,
            stored_height: (log.floor <= tree.get_root().header.get_view()).then(|| log.get_tip_height()),
        };
        let statements = log.votes.iter().filter_map(|&vote| get_statement(vote, tree));
        (voter, statements.flat_map(permit_vote).collect())
    }

    pub fn get_recovery(&self) -> &Recovery {
        &self.recovery
    }

    pub fn handle(&mut self, event: Event, tree: &mut BlockTree) -> Vec<Action> {
        self.prune_votes(tree);
        match event {
            Event::ProposerTurn => self.propose(tree).into_iter().collect(),
            Event::Proposal(block) => self.prepare(block, tree).into_iter().collect(),
            Event::Prepared(view) => self.commit(view, tree).into_iter().collect(),
            Event::Timeout(view) => self.skip(view, tree).into_iter().collect(),
            Event::Final(height) => self.commit_final(height, tree),
            Event::Stored(height) => self.store(height, tree).into_iter().collect(),
            Event::Synced => self.release(),
            Event::Recovery(event) => self.recover(event, tree).into_iter().collect(),
            Event::OwnVote(statement) => self.check_log(&statement, tree).into_iter().collect(),
        }
    }

    fn prune_votes(&mut self, tree: &BlockTree) {
        let root_view = tree.get_root().header.get_view();
        if !self.recovery.is_trusting_log(root_view)
            || self.horizon.0 < self.recovery.get_recorded_floor()
            || self.votes.len() > MAX_RETAINED_VOTES
        {
            self.horizon = (root_view, tree.get_root_height());
            self.votes.extract_if(..=Vote { view: root_view, kind: VoteKind::Skip }, |_| true).for_each(drop);
        }
    }

    /// Rule 1.
    fn propose(&mut self, tree: &BlockTree) -> Option<Action> {
        let view = tree.get_view();
        let parent = find_parent(tree, view, None).ok().filter(|_| self.can_propose(view))?.clone();
        self.proposed_view = view;
        Some(Action::Propose(ProposalPermit { view, parent }))
    }

    /// Rule 2.
    fn prepare(&mut self, ValidBlock(block): ValidBlock, tree: &mut BlockTree) -> Option<Action> {
        let (view, hash) = (block.header.get_view(), block.hash);
        tree.insert_block(block);
        let has_prepared = self.has_voted(view, |kind| matches!(kind, VoteKind::Prepare(_)));
        let is_allowed = view == tree.get_view() && self.can_vote(view, tree) && !has_prepared;
        is_allowed.then(|| self.cast(Vote { view, kind: VoteKind::Prepare(hash) }, tree))?
    }

    /// Rule 3.
    fn commit(&mut self, view: View, tree: &mut BlockTree) -> Option<Action> {
        let Statement::Prepare { block_hash, .. } = tree.get_prepare_proof(view)?.statement else {
            return None;
        };
        let is_allowed = self.can_vote(view, tree) && !self.has_decided(view);
        is_allowed.then(|| self.cast(Vote { view, kind: VoteKind::Commit(block_hash) }, tree))?
    }

    /// Rule 4.
    fn skip(&mut self, view: View, tree: &mut BlockTree) -> Option<Action> {
        (view == tree.get_view() && self.can_skip(tree))
            .then(|| self.cast(Vote { view, kind: VoteKind::Skip }, tree))?
    }

    /// Rule 5. The vote cannot conflict with another, and is logged only so that [`Voter::lacks_vote`] is exact.
    fn commit_final(&mut self, height: Height, tree: &mut BlockTree) -> Vec<Action> {
        let Some(block_hash) = tree.get_final_hash(height) else { return Vec::new() };
        let id = BlockId { height, block_hash };
        let mut actions = vec![Action::SignShare(SharePermit(id))];
        let Some(block) = tree.get_block(&block_hash) else { return actions };
        let vote = Vote { view: block.header.get_view(), kind: VoteKind::Commit(block_hash) };
        let statement = id.to_statement();
        if !self.votes.contains(&vote) {
            actions.extend(self.cast(vote, tree));
        } else if !tree.is_certified(&statement) && !self.unsynced.contains(&Unsynced::Vote(statement)) {
            actions.push(Action::SignVote(VotePermit(statement)));
        }
        actions
    }

    fn store(&mut self, height: Height, tree: &BlockTree) -> Option<Action> {
        (height <= tree.get_root_height() && self.can_store()).then(|| {
            self.stored_height = self.stored_height.map(|stored_height| stored_height.max(height));
            self.persist(Vec::new(), Unsynced::Vote(Statement::Store { height }))
        })
    }

    /// Until the peers have answered, a store vote for a new height would hide an earlier one that the log lacks.
    pub fn can_store(&self) -> bool {
        self.recovery.get_phase() != Phase::Querying || self.recovery.is_log_lost()
    }

    /// Whether rules 2 to 4 apply in `view`. Votes up to the root's view are pruned, so none is cast there.
    fn can_vote(&self, view: View, tree: &BlockTree) -> bool {
        view > tree.get_root().header.get_view() && self.recovery.allows_vote(view)
    }

    /// Whether [`Event::ProposerTurn`] is still of use in `view`.
    pub fn can_propose(&self, view: View) -> bool {
        view > self.proposed_view
            && !self.has_voted(view, |_| true)
            && self.recovery.get_phase() != Phase::Querying
    }

    /// Whether a timeout of the current view leads to a skip vote.
    pub fn can_skip(&self, tree: &BlockTree) -> bool {
        self.can_vote(tree.get_view(), tree) && !self.has_decided(tree.get_view())
    }

    /// Rules 3 and 4 exclude each other, and each applies once.
    fn has_decided(&self, view: View) -> bool {
        self.has_voted(view, |kind| matches!(kind, VoteKind::Commit(_) | VoteKind::Skip))
    }

    fn has_voted(&self, view: View, matches_kind: impl Fn(VoteKind) -> bool) -> bool {
        let first = Vote { view, kind: VoteKind::Prepare(Hash::default()) };
        self.votes.range(first..=Vote { view, kind: VoteKind::Skip }).any(|vote| matches_kind(vote.kind))
    }

    /// Logs `vote` with its justification, unless it is a commit vote for a block that is not held.
    fn cast(&mut self, vote: Vote, tree: &mut BlockTree) -> Option<Action> {
        let statement = get_statement(vote, tree)?;
        let mut records = tree.take_unlogged_records(match vote.kind {
            VoteKind::Prepare(hash) | VoteKind::Commit(hash) => hash,
            VoteKind::Skip => tree.get_latest_block().hash,
        });
        records.push(Record::Vote(vote));
        self.votes.insert(vote);
        Some(self.persist(records, Unsynced::Vote(statement)))
    }

    fn persist(&mut self, records: Vec<Record>, unsynced: Unsynced) -> Action {
        self.unsynced.push_back(unsynced);
        Action::Persist(records)
    }

    fn release(&mut self) -> Vec<Action> {
        match self.unsynced.pop_front() {
            Some(Unsynced::Vote(statement)) => return permit_vote(statement).collect(),
            Some(Unsynced::Floor) => self.recovery.finish_recording(),
            Some(Unsynced::Loss) | None => {}
        }
        Vec::new()
    }

    /// The restart rule. A validator catches up before it votes, on either path.
    fn recover(&mut self, event: RecoveryEvent, tree: &mut BlockTree) -> Option<Action> {
        let highest_view = tree.get_highest_view();
        match event {
            RecoveryEvent::VotersAnswered { peer_count } => self.recovery.set_floor(peer_count, highest_view),
            // The certificates of the heights that the log lacks may show that it is old.
            RecoveryEvent::Stalled { .. } if tree.get_final_height() > tree.get_root_height() => {}
            RecoveryEvent::Stalled { peer_count } => self.recovery.resume(peer_count, highest_view),
            // The log must justify a whole view, or disk faults in sequence could erase a proof from all disks.
            RecoveryEvent::TreeChanged if matches!(self.recovery.get_phase(), Phase::BelowFloor(_)) => {
                let parent_hash = find_parent(tree, tree.get_view(), None).ok()?.hash;
                let floor = self.recovery.pass_floor(highest_view)?;
                let mut records = tree.take_unlogged_records(parent_hash);
                records.push(Record::Floor(floor));
                return Some(self.persist(records, Unsynced::Floor));
            }
            RecoveryEvent::TreeChanged => {}
        }
        None
    }

    /// Whether this validator's signature on `statement` would show that its log is old.
    pub fn lacks_vote(&self, statement: &Statement, tree: &BlockTree) -> bool {
        let ((pruned_view, pruned_height), floor) = (self.horizon, self.recovery.get_recorded_floor());
        let is_unlogged = |vote: Vote| vote.view > pruned_view.max(floor) && !self.votes.contains(&vote);
        self.recovery.is_trusting_log(tree.get_root().header.get_view())
            && match *statement {
                Statement::Prepare { view, block_hash } => {
                    is_unlogged(Vote { view, kind: VoteKind::Prepare(block_hash) })
                }
                Statement::Skip { view } => is_unlogged(Vote { view, kind: VoteKind::Skip }),
                // A certified block above the horizon is of a later view than the horizon.
                Statement::Commit { height, block_hash } => {
                    height > pruned_height
                        && floor <= pruned_view
                        && self.votes.iter().all(|vote| vote.kind != VoteKind::Commit(block_hash))
                }
                Statement::Store { height } => self.stored_height.is_some_and(|stored| height > stored),
            }
    }

    fn check_log(&mut self, statement: &Statement, tree: &BlockTree) -> Option<Action> {
        self.lacks_vote(statement, tree).then(|| {
            self.recovery.mark_log_lost();
            self.persist(vec![Record::StateLost], Unsynced::Loss)
        })
    }
}

/// Returns `None` for a commit vote whose block is not held.
fn get_statement(Vote { view, kind }: Vote, tree: &BlockTree) -> Option<Statement> {
    Some(match kind {
        VoteKind::Prepare(block_hash) => Statement::Prepare { view, block_hash },
        VoteKind::Commit(block_hash) => BlockId::new(tree.get_block(&block_hash)?).to_statement(),
        VoteKind::Skip => Statement::Skip { view },
    })
}

/// A commit vote consists of a vote-key signature and a threshold share.
fn permit_vote(statement: Statement) -> impl Iterator<Item = Action> {
    let share = BlockId::from_statement(&statement).map(SharePermit);
    [Action::SignVote(VotePermit(statement))].into_iter().chain(share.map(Action::SignShare))
}
