//! Checks that an epoch ends with its last block, and passes the chain so far to the checker of the next epoch.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::{
    Block, BlockKind, DurableState, Hash, Header, Height, Statement, ValidatorIndex, Vote, VoteKind,
};

use super::{Checker, Property};

#[derive(Default)]
pub(super) struct Boundaries {
    /// When each candidate for the last block was first logged.
    logged_at_us: BTreeMap<Hash, u64>,
    /// That time for the last block of the previous epoch. No earlier process can have voted in this epoch.
    pub previous_end_us: u64,
    /// The validators whose running processes have logged a report for a forced handover.
    pub reporters: BTreeSet<ValidatorIndex>,
}

impl Boundaries {
    pub fn record_block(&mut self, block: &Block, now_us: u64) {
        if let BlockKind::Last { .. } = block.commitments.kind {
            self.logged_at_us.entry(block.hash).or_insert(now_us);
        }
    }
}

impl Checker {
    /// `find_index` maps an index of the `previous` epoch, which ends with `last_header`, to one of this epoch.
    pub fn continue_from(
        &mut self,
        previous: &mut Self,
        last_header: &Header,
        find_index: impl Fn(ValidatorIndex) -> Option<ValidatorIndex>,
    ) {
        let next_epoch_hash = self.keys.info.compute_hash();
        if previous.chain.last().is_none_or(|last| {
            (&last.header, last.commitments.kind) != (last_header, BlockKind::Last { next_epoch_hash })
        }) {
            previous.report(
                Property::P1,
                format!("an epoch starts after {last_header:?}, which does not install it"),
            );
        }
        (self.chain, self.blocks) = (previous.chain.clone(), previous.blocks.clone());
        self.transaction_heights.clone_from(&previous.transaction_heights);
        self.final_hashes.clone_from(&previous.final_hashes);
        self.first_deliveries.clone_from(&previous.first_deliveries);
        (self.highest_view, self.last_quorum_us) = (last_header.get_view(), previous.last_quorum_us);
        self.memory_budget.continue_from(&previous.memory_budget);
        self.boundaries.previous_end_us =
            previous.boundaries.logged_at_us.get(&last_header.compute_hash()).copied().unwrap_or(0);
        for (&index, restoration) in &previous.restorations {
            self.restorations.extend(find_index(index).map(|index| (index, restoration.enter_epoch())));
        }
    }

    /// P1 across the handover: the heights after a last block belong to the next epoch.
    pub(super) fn check_final_height(&mut self, height: Height, hash: &Hash) {
        let parent = self.blocks.get(hash).and_then(|block| self.blocks.get(&block.header.parent_hash));
        if parent.is_some_and(|parent| {
            parent.header.get_epoch() == self.keys.info.epoch && parent.commitments.kind != BlockKind::Regular
        }) {
            self.report(
                Property::P1,
                format!("{hash:?} is final at height {height}, after the last block of its epoch"),
            );
        }
    }

    /// After its report, a validator votes only by rule 5.
    pub(super) fn check_reporter_vote(&mut self, voter: ValidatorIndex, vote: Vote) {
        let is_final = matches!(vote.kind, VoteKind::Commit(hash) if self.final_hashes.values().any(|other| *other == hash));
        if !is_final && !self.byzantine.contains(voter) {
            self.report_rule(
                Property::VotingRules,
                format!("validator {voter} cast {vote:?} after its report"),
            );
        }
    }

    pub(super) fn check_approval(&mut self, voter: ValidatorIndex, log: &DurableState, statement: Statement) {
        if log.report.and_then(|report| report.approval).map(|approval| approval.to_statement())
            != Some(statement)
        {
            self.report_rule(
                Property::VotingRules,
                format!("validator {voter} sent {statement:?} before it was durable"),
            );
        }
    }

    pub(super) fn check_epoch(&mut self, block: &Block) {
        if block.header.get_epoch() != self.keys.info.epoch {
            self.report(Property::Validity, format!("{:?} is certified by another epoch", block.header));
        }
    }
}
