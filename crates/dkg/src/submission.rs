//! Publishes an operator's approval, and the change itself once t validators have approved it.

use crate::{
    approval::{Approval, ApprovedChange},
    ceremony::Ceremony,
    change::{ChangeError, compute_change_id},
    chunk::{Body, Chunk},
    filter::ChunkFilter,
    fragments::Fragments,
};

/// Until the change starts, the chain holds only its id. So a node stores each [`ApprovedChange`] until its
/// submission is finished, and submits it again after a restart.
pub struct Submission {
    pub(crate) approval: Approval,
    pub(crate) content: Fragments,
}

impl Submission {
    /// Fails if the approval is not authentic, or if it cannot count. An approval that is final already is accepted.
    pub fn new(approved: &ApprovedChange, ceremony: &Ceremony) -> Result<Self, ChangeError> {
        let submission =
            Self { approval: approved.approval.clone(), content: approved.change.to_fragments() };
        submission.check_authenticity(&ceremony.state).map_err(ChangeError)?;
        submission.check_sequence(&ceremony.state).map_err(ChangeError)?;
        Ok(submission)
    }

    pub fn get_approval(&self) -> &Approval {
        &self.approval
    }

    /// Returns the chunks that the ceremony still needs.
    pub fn collect_chunks(&self, ceremony: &Ceremony) -> Vec<Chunk> {
        let (change_id, hashes) = (self.approval.change_id, &self.content.hashes);
        let content = self.content.iter().map(|(index, bytes)| Body::Content {
            change_id,
            hashes: hashes.clone(),
            index,
            bytes,
        });
        let content = content.take(if self.is_content_due(ceremony) { usize::MAX } else { 0 });
        let chunks = [Body::Approval(self.approval.clone())].into_iter().chain(content).map(Chunk::from);
        chunks.filter(|chunk| ceremony.state.is_needed(chunk)).collect()
    }

    /// Whether the content is final, or the approval can no longer count.
    pub fn is_finished(&self, ceremony: &Ceremony) -> bool {
        let state = &ceremony.state;
        let has_started = state.approvals.started_sequence >= self.approval.sequence;
        self.approval.epoch != state.current.epoch
            || self.check_sequence(state).is_err()
            || (has_started && state.content.is_none())
    }

    /// All approvers have the content, and one copy suffices. The latest two begin, and their number then doubles.
    fn is_content_due(&self, ceremony: &Ceremony) -> bool {
        /// About twice the blocks from sending a chunk to applying it.
        const BLOCKS_PER_DOUBLING: u64 = 6;
        ceremony.get_started_proposal().is_some_and(|proposal| {
            let rank = proposal
                .approvers
                .iter()
                .rev()
                .take_while(|&&approver| approver != self.approval.validator)
                .count();
            let block_count = ceremony.get_next_height().distance_from(ceremony.get_checkpoint().next_height);
            block_count >= u64::from(rank.max(1).ilog2()) * BLOCKS_PER_DOUBLING
        })
    }

    fn check_authenticity(&self, ChunkFilter { chain_id, current, .. }: &ChunkFilter) -> Result<(), String> {
        let Approval { epoch, change_id, validator, .. } = self.approval;
        if epoch != current.epoch {
            Err(format!("the approval is for epoch {epoch}, but this node is in epoch {}", current.epoch))
        } else if change_id != compute_change_id(&self.content.hashes) {
            Err("the change_id of the approval is not the digest of the change".into())
        } else if !self.approval.verify_signature(chain_id, current) {
            Err(format!("the approval has no valid signature of validator {validator} for chain {chain_id}"))
        } else {
            Ok(())
        }
    }

    fn check_sequence(&self, state: &ChunkFilter) -> Result<(), String> {
        let Approval { sequence, change_id, validator, .. } = self.approval;
        let known_ids = [
            state.approvals.find_proposal(validator).map(|proposal| proposal.change_id),
            state.content.as_ref().map(|content| content.change_id),
            state.progress.as_ref().map(|progress| progress.plan.change_id),
        ];
        if known_ids.contains(&Some(change_id))
            || state.is_needed(&Body::Approval(self.approval.clone()).into())
        {
            Ok(())
        } else if state.is_ready() {
            Err(format!("another change is ready, and ends epoch {}", state.current.epoch))
        } else {
            let next_sequence = state.approvals.get_next_sequence(state.current.get_fault_bound());
            Err(format!(
                "sequence is {sequence}, but the next change needs {next_sequence}: propose it again"
            ))
        }
    }
}
