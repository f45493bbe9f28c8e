//! The voting rules.
//!
//! A validator enters view v+1 when it holds proof that v is prepared or skipped, and votes only in views
//! that it has entered.
//!
//! 1. The proposer of view v extends a prepared block, and every view between the two is proved skipped.
//! 2. A validator casts at most one prepare vote in a view, for a valid block whose slot has come, and only
//!    if it holds those proofs and the block's ancestors.
//! 3. When the block is prepared, it casts its commit vote, unless it has voted to skip v.
//! 4. On a timeout it votes to skip v, unless it has cast a commit vote in v.
//! 5. A validator that knows a block to be final casts the commit vote for it, whatever it did in that view.
//!
//! A vote of rules 2 to 4 is durable before it is sent, with the blocks and proofs that allowed it.

use std::collections::BTreeSet;

use tiercert_types::{Hash, Record, Statement, TransactionIndex, View, Vote, VoteKind};

use crate::{
    Subject, SyncId, Validator,
    chain::{Missing, PendingBlock, Verdict},
    overlay::stripes::Arrival,
    timeouts::{Backoff, CLOCK_SKEW_US},
};

#[derive(Default)]
pub struct Consensus {
    /// The view for which the entry actions have run.
    pub view: View,
    pub entered_at_us: u64,
    /// This validator's votes above the anchor.
    pub votes: BTreeSet<Vote>,
    logged_proofs: BTreeSet<Statement>,
    /// What keeps a proposal of the current view from being judged.
    pub missing: Option<Missing>,
    pub backoff: Backoff,
}

impl Consensus {
    pub fn has_voted(&self, view: View, matches_kind: impl Fn(VoteKind) -> bool) -> bool {
        let first = Vote { view, kind: VoteKind::Prepare(Hash::default()) };
        self.votes.range(first..=Vote { view, kind: VoteKind::Skip }).any(|vote| matches_kind(vote.kind))
    }

    /// Rules 3 and 4 exclude each other, and each applies once.
    fn has_decided(&self, view: View) -> bool {
        self.has_voted(view, |kind| matches!(kind, VoteKind::Commit(_) | VoteKind::Skip))
    }
}

impl Validator {
    /// Whether rules 2 to 4 apply in `view`. Votes up to the anchor's view are pruned, so none is cast there.
    fn can_vote(&self, view: View) -> bool {
        view > self.chain.anchor.header.get_view() && self.recovery.allows_vote(view)
    }

    pub(crate) fn enter_view(&mut self) {
        let view = self.chain.get_view();
        self.context.roles.update(view, self.chain.get_latest_link().metadata.get_active());
        if view == self.consensus.view {
            return;
        }
        (self.consensus.view, self.consensus.entered_at_us) = (view, self.context.now.monotonic_us);
        self.consensus.missing = None;
        self.context.statistics.view = view.0;
        let anchor_view = self.chain.anchor.header.get_view();
        self.consensus.votes.retain(|vote| vote.view > anchor_view);
        let tip_height = self.chain.get_tip_height();
        self.consensus.logged_proofs.retain(|statement| match statement {
            Statement::Commit { height, .. } => *height > tip_height,
            _ => statement.get_view() >= Some(anchor_view),
        });
        self.needs_view_upkeep = true;
    }

    /// The monotonic time from which a proposal for the current view is expected.
    pub(crate) fn get_view_start_us(&self) -> u64 {
        let next_slot = self.chain.get_latest_link().header.slot + 1;
        // The cap keeps a clock that is far behind from postponing timeouts and pulls.
        let latest_us = self.consensus.entered_at_us + self.context.genesis.block_interval_ms * 1000;
        let slot_us = self.context.get_slot_deadline_us(next_slot);
        let slot_us = if next_slot == 1 { slot_us } else { slot_us.min(latest_us) };
        slot_us.max(self.consensus.entered_at_us).max(self.recovery.finished_at_us)
    }

    /// Rule 2.
    pub(crate) fn try_prepare(&mut self) {
        let view = self.consensus.view;
        if !self.can_vote(view) || self.consensus.has_voted(view, |kind| matches!(kind, VoteKind::Prepare(_)))
        {
            return;
        }
        // A damaged recent block leaves the transaction index incomplete.
        let first_indexed =
            TransactionIndex::get_first_height(&self.context.genesis, self.chain.get_tip_height());
        if self.pull.damaged_heights.last().is_some_and(|&height| height >= first_indexed) {
            return;
        }
        let candidates = self
            .chain
            .blocks
            .values()
            .filter(|pending| pending.is_candidate && pending.block.header.get_view() == view);
        for (hash, slot) in
            candidates.map(|pending| (pending.block.hash, pending.block.header.slot)).collect::<Vec<_>>()
        {
            if !self.context.is_due(self.context.get_slot_deadline_us(slot).saturating_sub(CLOCK_SKEW_US)) {
                continue;
            }
            match self.chain.validate(&self.context, &self.chain.blocks[&hash]) {
                Verdict::Valid => {
                    self.consensus.missing = None;
                    return self.cast_vote(Vote { view, kind: VoteKind::Prepare(hash) });
                }
                Verdict::Invalid => {
                    self.chain.blocks.entry(hash).and_modify(|pending| pending.is_candidate = false);
                }
                Verdict::Unknown(missing) => self.consensus.missing = Some(missing),
            }
        }
    }

    /// Rule 3.
    pub(crate) fn try_commit(&mut self) {
        let prepared = self.chain.prepared.iter().rev().take(4).map(|(&view, (hash, _))| (view, *hash));
        for (view, hash) in prepared.collect::<Vec<_>>() {
            if self.can_vote(view)
                && !self.consensus.has_decided(view)
                && self.chain.blocks.contains_key(&hash)
            {
                self.cast_vote(Vote { view, kind: VoteKind::Commit(hash) });
            }
        }
    }

    /// Whether a proposal of `view` may still get this validator's vote: it is not invalid, and its slot is near.
    fn has_timely_candidate(&self, view: View) -> bool {
        let latest_us = self.context.now.monotonic_us + self.context.timeouts.proposal_us;
        self.chain.blocks.values().any(|PendingBlock { block, is_candidate, .. }| {
            *is_candidate
                && block.header.get_view() == view
                && self.context.get_slot_deadline_us(block.header.slot) <= latest_us
        })
    }

    /// Whether the previous view was skipped without the vote of the proposer of `view`.
    fn is_proposer_silent(&self, view: View) -> bool {
        self.chain.skipped.get(&(view - 1)).is_some_and(|proof| {
            !proof.signers.contains(self.chain.get_latest_link().get_proposer(&self.context.topology, view))
        })
    }

    /// Rule 4.
    pub(crate) fn try_skip(&mut self) {
        let (view, timeouts) = (self.consensus.view, self.context.timeouts);
        if !self.can_vote(view) || self.consensus.has_decided(view) {
            return;
        }
        let timeout_us = match self.stripes.get_arrival(view) {
            Arrival::Nothing if !timeouts.is_stretched() && self.is_proposer_silent(view) => {
                timeouts.silent_proposer_us
            }
            Arrival::Nothing => timeouts.proposal_us,
            Arrival::Partial => timeouts.body_us,
            Arrival::Complete if self.has_timely_candidate(view) => timeouts.view_us,
            Arrival::Complete => timeouts.proposal_us,
        };
        let timeout_us = self.consensus.backoff.scale(timeout_us).max(timeouts.scale_by_overload(timeout_us));
        if self.context.is_due(self.get_view_start_us() + timeout_us) {
            self.context.statistics.view_timeouts += 1;
            self.consensus.backoff.grow();
            self.cast_vote(Vote { view, kind: VoteKind::Skip });
        }
    }

    fn cast_vote(&mut self, vote: Vote) {
        self.log_justification(match vote.kind {
            VoteKind::Prepare(hash) | VoteKind::Commit(hash) => hash,
            VoteKind::Skip => self.chain.get_latest_link().hash,
        });
        self.context.append(Record::Vote(vote));
        let sync_id = self.context.request_sync();
        self.queue_vote(vote, sync_id);
    }

    /// Logs the unlogged certificates, the final blocks, and the branch that ends at `block_hash`.
    ///
    /// After the next sync, the log proves the current view to a recovering peer.
    pub(crate) fn log_justification(&mut self, block_hash: Hash) {
        let preliminary = self
            .chain
            .preliminary
            .keys()
            .filter_map(|&height| self.chain.get_preliminary_certificate(height));
        for proof in self.chain.iter_proofs().chain(preliminary) {
            if self.consensus.logged_proofs.insert(proof.statement) {
                self.context.append(Record::Proof(proof));
            }
        }
        // The highest final block that is held may be the only proof of the previous view.
        let highest_final = self.chain.get_highest_final().map(|(link, _)| link.hash);
        for mut hash in highest_final.into_iter().chain([block_hash]) {
            while let Some(pending) = self.chain.blocks.get_mut(&hash) {
                if !std::mem::replace(&mut pending.is_logged, true) {
                    self.context.append(Record::Block(pending.block.clone()));
                }
                hash = pending.block.header.parent_hash;
            }
        }
    }

    /// Remembers `vote`, and sends it once `sync_id` has completed.
    pub(crate) fn queue_vote(&mut self, vote: Vote, sync_id: SyncId) {
        let view = vote.view;
        self.consensus.votes.insert(vote);
        match vote.kind {
            VoteKind::Prepare(block_hash) => {
                self.ballots.insert(Statement::Prepare { view, block_hash }, view, sync_id)
            }
            VoteKind::Skip => self.ballots.insert(Statement::Skip { view }, view, sync_id),
            VoteKind::Commit(hash) => {
                if let Some(pending) = self.chain.blocks.get(&hash) {
                    self.queue_commit_vote(Subject::new(&pending.block), view, sync_id);
                }
            }
        }
    }

    /// A commit vote consists of a vote-key signature and a threshold share.
    pub(crate) fn queue_commit_vote(&mut self, subject: Subject, view: View, sync_id: SyncId) {
        if self.combine.own_shares.insert(subject, view, sync_id) {
            self.ballots.insert(subject.to_statement(), view, sync_id);
        }
    }
}
