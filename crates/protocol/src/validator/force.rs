//! The operator's steps of a forced handover.

use tiercert_types::{ForceApproval, ForceReport, ForceStatement, ForceSummary, Signature};

use super::Validator;
use crate::forced_handover::{
    ForceContext, ForceError, ForcedEnd, compute_successor_hash, find_highest_branch,
};

/// A report cannot be taken back. This outlasts the timeouts of a view, and the second path of the restart rule.
const MIN_HALT_MS: u64 = 15_000;

impl Validator {
    /// Ends this validator's votes of rules 2 to 4 in this epoch. [`Self::build_report`] has a result once that is durable.
    pub fn stop_voting(&mut self) -> Result<(), ForceError> {
        let due_ms = self.config.slots.get_time_ms(self.chain.get_latest().block.header.slot + 1);
        let is_halted = self.is_halted()
            && self.surveys.lists_quorum()
            && self.context.now.wall_us / 1000 >= due_ms + MIN_HALT_MS;
        if !is_halted && !self.has_reported() {
            return Err(ForceError::NotHalted(MIN_HALT_MS / 1000));
        }
        tracing::warn!(epoch = %self.config.epoch, "this validator stops voting until a forced handover ends the epoch");
        let nonce = self.context.nonce_key.issue_nonce(self.context.now.monotonic_us);
        self.agreement.handle_report(nonce, &mut self.chain, &mut self.log);
        self.settled_at = None;
        Ok(())
    }

    pub fn has_reported(&self) -> bool {
        self.agreement.get_voter().get_recovery().get_report().is_some()
    }

    /// Whether the records of [`Self::stop_voting`] and [`Self::approve_statement`] are synced.
    pub fn is_report_durable(&self) -> bool {
        self.agreement.get_voter().is_report_durable()
    }

    pub fn build_report(&self) -> Option<ForceReport> {
        let (tree, branch) = (self.chain.get_tree(), find_highest_branch(&self.chain));
        let highest = branch.as_ref().map_or(&tree.get_root().header, |branch| branch.get_highest_header());
        let permit = self.agreement.get_voter().permit_report(highest.get_view(), tree)?;
        let mut report = ForceReport {
            chain_id: self.config.chain_id,
            epoch: self.config.epoch,
            validator: self.config.index,
            nonce: permit.nonce,
            has_current_log: permit.has_current_log,
            next_epoch_hash: compute_successor_hash(&self.info),
            branch,
            signature: Signature::default(),
        };
        self.signer.sign_report(permit, &mut report);
        Some(report)
    }

    fn evaluate_statement(&self, statement: &ForceStatement) -> Result<ForcedEnd, ForceError> {
        let Self { config, info, verifier, chain, .. } = self;
        ForceContext { config, info, verifier, chain }.evaluate_statement(statement)
    }

    pub fn check_statement(&self, statement: &ForceStatement) -> Result<ForceSummary, ForceError> {
        Ok(self.evaluate_statement(statement)?.summary)
    }

    /// Endorses the last block of `statement` in place of any other, also after a restart. That fails once a validator
    /// [may have voted](crate::endorsements) for another.
    pub fn approve_statement(&mut self, statement: &ForceStatement) -> Result<ForceSummary, ForceError> {
        let ForcedEnd { summary, new_block } = self.evaluate_statement(statement)?;
        let id = ForceApproval { height: summary.height, block_hash: summary.block_hash };
        if let Some(hash) =
            self.endorsements.find_confirmed_block(&self.context).filter(|&hash| hash != id.block_hash)
        {
            return Err(ForceError::OtherApproval(hash));
        }
        self.agreement.handle_endorsement(id, new_block, &mut self.chain, &mut self.log);
        self.settled_at = None;
        match self.agreement.get_voter().get_recovery().get_report().map(|report| report.approval) {
            Some(Some(approval)) if approval != id => Err(ForceError::OtherApproval(approval.block_hash)),
            Some(_) => Ok(summary),
            None => Err(ForceError::NotReported),
        }
    }

    pub(super) fn advance_endorsements(&mut self) {
        let report = self.agreement.get_voter().get_recovery().get_report();
        if report.is_none() && !self.is_halted() {
            return;
        }
        let chosen_hash = report.and_then(|report| report.endorsement).map(|id| id.block_hash);
        let voted_hash = report.and_then(|report| report.approval).map(|id| id.block_hash);
        if self.endorsements.poll(chosen_hash, voted_hash, &self.context, &mut self.outbox)
            && voted_hash.is_none()
        {
            self.agreement.handle_approval(&mut self.chain, &mut self.log);
        }
    }
}
