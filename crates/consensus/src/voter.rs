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
//! A voter serves one epoch. For a closing block, rule 3 casts a close vote, which names the epoch's last block. So a
//! closing block is never final, and its height is left to the next epoch.
//!
//! A report for a forced handover ends rules 1 to 4 in the epoch. The validator can then approve one last block that
//! its operator has endorsed, with a close vote that belongs to no view.
//!
//! A vote is durable before it is permitted, with the blocks and proofs that allowed it. A store vote is permitted
//! once the blocks up to its height are durable.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use tiercert_types::{
    Block, BlockKind, DurableState, FinalBlock, ForceApproval, Hash, Header, Height, Record, Statement, View,
    Vote, VoteKind,
};

use crate::{
    block_tree::{BlockId, BlockTree},
    metadata::MetadataVersion,
    permit::{ProposalPermit, ReportPermit, SharePermit, VotePermit},
    recovery::{Phase, Recovery, RecoveryEvent},
    validity::{ValidBlock, find_parent},
};

/// Bounds the memory of a validator that follows the chain and never gets enough answers.
const MAX_RETAINED_VOTES: usize = 1024;
/// How far above its tip the first release voted.
const FIRST_RELEASE_WINDOW: u64 = 32;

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
    /// Must occur at least once for each root, which shows the heights that a recorded floor covers.
    RootChanged,
    Recovery(RecoveryEvent),
    /// This validator's signature on the statement has been verified: a commit vote within a certificate, any
    /// other also within a smaller aggregate.
    OwnVote(Statement),
    /// The operator stops rules 1 to 4 for a forced handover. The nonce must be new.
    Report(Hash),
    /// The operator chooses a last block, which is given if no validator has proposed it.
    Endorsement(ForceApproval, Option<Arc<Block>>),
    /// The validator votes for the endorsed block. The caller chooses the time.
    Approval,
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
    Report,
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
    /// Once the log is found old: how many entries at the front of `unsynced` precede that discovery.
    revoked_count: Option<usize>,
    proposed_view: View,
    /// A bound on the store votes that the log accounts for.
    stored_height: Height,
    /// An upper bound on the heights of the views up to the recorded floor, at which the log may lack votes.
    floor_height: Height,
    /// The highest commit or store vote of this validator that a peer has shown and that the log lacks.
    unlogged_height: Height,
    /// The log may lack the votes of rule 5 up to this height, because the first release wrote it.
    first_release_height: Height,
}

impl Voter {
    /// Also returns the permits of the logged votes, which may never have arrived. A vote that can conflict gets none
    /// if the log may be old, or if it was before its floor: that vote may have been withheld.
    pub fn restore(threshold: usize, log: &DurableState, tree: &BlockTree) -> (Self, Vec<Action>) {
        let voter = Self {
            recovery: Recovery::new(threshold, log),
            votes: log.votes.clone(),
            horizon: (tree.get_root().header.get_view(), tree.get_root_height()),
            unsynced: VecDeque::new(),
            revoked_count: None,
            proposed_view: View::ZERO,
            stored_height: log.get_tip_height(),
            floor_height: bound_height(log.floor, &tree.get_root().header),
            unlogged_height: Height::ZERO,
            first_release_height: match &log.tip {
                Some(tip) if is_first_release(tip) => log.get_tip_height() + FIRST_RELEASE_WINDOW,
                _ => Height::ZERO,
            },
        };
        let is_trusted = voter.recovery.can_resume();
        let statements = log.votes.iter().filter_map(|&vote| {
            get_statement(vote, tree)
                .filter(|statement| (is_trusted && vote.view > log.floor) || !can_conflict(statement, tree))
        });
        let approval = log.report.and_then(|report| report.approval).map(ForceApproval::to_statement);
        (voter, statements.chain(approval).flat_map(permit_vote).collect())
    }

    /// Starts an epoch without the restart rule. The caller guarantees that no earlier process of this validator has
    /// voted in it, as when a final block of an earlier epoch covers a nonce of this process.
    pub fn enter_epoch(threshold: usize, log: &DurableState, tree: &BlockTree) -> (Self, Vec<Action>) {
        let (mut voter, floor) = (Self::restore(threshold, log, tree).0, tree.get_root().header.get_view());
        voter.recovery.confirm_entry(floor);
        let action = voter.persist(vec![Record::Floor(floor)], Unsynced::Floor);
        (voter, vec![action])
    }

    pub fn get_recovery(&self) -> &Recovery {
        &self.recovery
    }

    /// Whether the log has been found old since the start, which happens at most once. That revokes the earlier permits
    /// for which [`can_conflict`] holds.
    pub fn has_revoked_permits(&self) -> bool {
        self.revoked_count.is_some()
    }

    pub fn handle(&mut self, event: Event, tree: &mut BlockTree) -> Vec<Action> {
        self.prune_votes(tree);
        let mut actions = Vec::from_iter(self.check_unlogged_height(tree));
        actions.extend(match event {
            Event::ProposerTurn => self.propose(tree).into_iter().collect(),
            Event::Proposal(block) => self.prepare(block, tree).into_iter().collect(),
            Event::Prepared(view) => self.commit(view, tree).into_iter().collect(),
            Event::Timeout(view) => self.skip(view, tree).into_iter().collect(),
            Event::Final(height) => self.commit_final(height, tree),
            Event::Stored(height) => self.store(height, tree).into_iter().collect(),
            Event::Synced => self.release(tree),
            Event::RootChanged => Vec::new(),
            Event::Recovery(event) => self.recover(event, tree).into_iter().collect(),
            Event::OwnVote(statement) => self.check_log(&statement, tree).into_iter().collect(),
            Event::Report(nonce) => {
                let record = Record::Report(Some(self.recovery.record_report(nonce)));
                vec![self.persist(vec![record], Unsynced::Report)]
            }
            Event::Endorsement(id, block) => self.endorse(id, block, tree).into_iter().collect(),
            Event::Approval => self.approve().into_iter().collect(),
        });
        actions
    }

    fn prune_votes(&mut self, tree: &BlockTree) {
        let root_view = tree.get_root().header.get_view();
        if !self.recovery.is_trusting_log(root_view) || self.votes.len() > MAX_RETAINED_VOTES {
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
        // The current log may still be put back, and a certificate with this vote would then show it to be old.
        let may_be_replaced = self.recovery.get_phase() == Phase::Querying
            && !self.recovery.can_resume()
            && self.recovery.get_report().is_none();
        let Some(block) = tree.get_block(&block_hash).filter(|_| !may_be_replaced) else { return actions };
        let vote = Vote { view: block.header.get_view(), kind: VoteKind::Commit(block_hash) };
        let statement = id.to_statement();
        if !self.votes.contains(&vote) {
            actions.extend(self.cast(vote, tree));
        } else if !tree.is_certified(&statement) && !self.unsynced.contains(&Unsynced::Vote(statement)) {
            actions.push(Action::SignVote(VotePermit(statement)));
        }
        actions
    }

    fn endorse(
        &mut self,
        id: ForceApproval,
        block: Option<Arc<Block>>,
        tree: &mut BlockTree,
    ) -> Option<Action> {
        self.recovery.record_endorsement(id).then(|| {
            block.into_iter().for_each(|block| tree.insert_block(block));
            let mut records = tree.take_unlogged_records(id.block_hash);
            records.push(Record::Endorsement(id));
            self.persist(records, Unsynced::Report)
        })
    }

    fn approve(&mut self) -> Option<Action> {
        let approval = self.recovery.record_approval()?;
        Some(self.persist(vec![Record::Approval(approval)], Unsynced::Vote(approval.to_statement())))
    }

    /// Whether the validator has reported, and that and any endorsement and approval are durable.
    pub fn is_report_durable(&self) -> bool {
        self.recovery.get_report().is_some_and(|report| {
            let approval = report.approval.map(|approval| Unsynced::Vote(approval.to_statement()));
            self.unsynced.iter().all(|&entry| entry != Unsynced::Report && Some(entry) != approval)
        })
    }

    /// Permits a report that names a certified block of `view`. Damage can remove a block that has this validator's commit
    /// vote, so the log counts as current only if all later views with such a vote, or up to the floor, are skipped.
    pub fn permit_report(&self, view: View, tree: &BlockTree) -> Option<ReportPermit> {
        let nonce = self.recovery.get_report()?.nonce.filter(|_| self.is_report_durable())?;
        let commit = self.votes.iter().rfind(|vote| matches!(vote.kind, VoteKind::Commit(_)));
        let last_view = self.recovery.get_recorded_floor().max(commit.map_or(View::ZERO, |vote| vote.view));
        let is_complete = (view + 1).iter_through(last_view).all(|view| tree.get_skip_proof(view).is_some());
        Some(ReportPermit { nonce, has_current_log: is_complete && self.recovery.can_resume() })
    }

    fn store(&mut self, height: Height, tree: &BlockTree) -> Option<Action> {
        (height <= tree.get_root_height() && self.can_store())
            .then(|| self.persist(Vec::new(), Unsynced::Vote(Statement::Store { height })))
    }

    /// Until the peers have answered, a store vote for a new height would hide an earlier one that the log lacks. If
    /// the log is lost, it would be missing from the current one, which its operator may still put back.
    pub fn can_store(&self) -> bool {
        self.recovery.get_phase() != Phase::Querying
    }

    /// Whether rules 2 to 4 apply in `view`. Votes up to the root's view are pruned, so none is cast there.
    fn can_vote(&self, view: View, tree: &BlockTree) -> bool {
        view > tree.get_root().header.get_view() && self.recovery.allows_vote(view)
    }

    /// Whether [`Event::ProposerTurn`] is still of use in `view`.
    pub fn can_propose(&self, view: View) -> bool {
        view > self.proposed_view
            && self.recovery.get_report().is_none()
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

    fn release(&mut self, tree: &BlockTree) -> Vec<Action> {
        let is_revoked = self.revoked_count > Some(0);
        self.revoked_count = self.revoked_count.map(|count| count.saturating_sub(1));
        match self.unsynced.pop_front() {
            // The log that allowed it was found old during its sync.
            Some(Unsynced::Vote(statement)) if is_revoked && can_conflict(&statement, tree) => {}
            Some(Unsynced::Vote(statement)) => {
                if let Statement::Store { height } = statement {
                    self.stored_height = self.stored_height.max(height);
                }
                return permit_vote(statement).collect();
            }
            Some(Unsynced::Floor) => self.recovery.finish_recording(),
            Some(Unsynced::Loss | Unsynced::Report) | None => {}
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
            RecoveryEvent::TreeChanged => {
                let floor =
                    self.recovery.find_passed_floor(highest_view, tree.get_root().header.get_view())?;
                let parent = find_parent(tree, tree.get_view(), None).ok()?;
                // The next epoch may have begun. A floor would clear the mark of a log that lacks its votes there.
                let parent_hash = (parent.commitments.kind == BlockKind::Regular).then_some(parent.hash)?;
                self.recovery.start_recording(floor);
                let mut records = tree.take_unlogged_records(parent_hash);
                records.push(Record::Floor(floor));
                return Some(self.persist(records, Unsynced::Floor));
            }
        }
        None
    }

    /// Whether this validator's signature on `statement` would show that its log is old. For a vote at a height,
    /// that holds only once the height turns out to lie above the recorded floor.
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
                        && height > self.first_release_height
                        && (self.votes.iter().all(|vote| vote.kind != VoteKind::Commit(block_hash))
                            // Catch-up repeats such votes. This run has not sent one that is not synced.
                            || self.unsynced.contains(&Unsynced::Vote(*statement)))
                }
                Statement::Store { height } => height > self.stored_height,
                Statement::Close { view, .. } => {
                    view > pruned_view.max(floor)
                        && !self.has_voted(view, |kind| matches!(kind, VoteKind::Commit(_)))
                }
            }
    }

    fn check_log(&mut self, statement: &Statement, tree: &BlockTree) -> Option<Action> {
        match *statement {
            _ if !self.lacks_vote(statement, tree) => None,
            Statement::Prepare { .. } | Statement::Skip { .. } | Statement::Close { .. } => {
                Some(self.record_loss())
            }
            Statement::Commit { height, .. } | Statement::Store { height } => {
                self.unlogged_height = self.unlogged_height.max(height);
                self.check_unlogged_height(tree)
            }
        }
    }

    /// The floor is a view, so only the blocks tell whether it explains a missing vote at a height.
    fn check_unlogged_height(&mut self, tree: &BlockTree) -> Option<Action> {
        let root = &tree.get_root().header;
        self.floor_height = self.floor_height.min(bound_height(self.recovery.get_recorded_floor(), root));
        (self.unlogged_height > self.floor_height && self.recovery.is_trusting_log(root.get_view()))
            .then(|| self.record_loss())
    }

    fn record_loss(&mut self) -> Action {
        self.recovery.mark_log_lost();
        self.revoked_count = Some(self.unsynced.len());
        self.persist(vec![Record::StateLost], Unsynced::Loss)
    }
}

fn is_first_release(FinalBlock { block, preliminary, .. }: &FinalBlock) -> bool {
    MetadataVersion::detect(&block.metadata, preliminary.signers.as_bytes().len())
        == Some(MetadataVersion::V1)
}

/// Whether only one of rules 2 to 4 is known to allow a vote for `statement`. Below the root, the tree does not tell
/// which block is final.
pub fn can_conflict(statement: &Statement, tree: &BlockTree) -> bool {
    match *statement {
        Statement::Prepare { .. } | Statement::Skip { .. } | Statement::Close { .. } => true,
        Statement::Commit { height, block_hash } => {
            block_hash != tree.get_root().hash && tree.get_final_hash(height) != Some(block_hash)
        }
        Statement::Store { .. } => false,
    }
}

/// Returns an upper bound on the height of a final block of at most `view`, given the final block `root`.
fn bound_height(view: View, root: &Header) -> Height {
    match view.0.checked_sub(root.view) {
        Some(view_count) => root.get_height().saturating_add(view_count),
        None => root.get_height().saturating_sub(1),
    }
}

/// Returns `None` for a commit vote whose block is not held.
fn get_statement(Vote { view, kind }: Vote, tree: &BlockTree) -> Option<Statement> {
    Some(match kind {
        VoteKind::Prepare(block_hash) => Statement::Prepare { view, block_hash },
        VoteKind::Commit(hash) => tree.find_commit_statement(&hash)?,
        VoteKind::Skip => Statement::Skip { view },
    })
}

/// A commit vote consists of a vote-key signature and a threshold share.
fn permit_vote(statement: Statement) -> impl Iterator<Item = Action> {
    let share = BlockId::from_statement(&statement).map(SharePermit);
    [Action::SignVote(VotePermit(statement))].into_iter().chain(share.map(Action::SignShare))
}
