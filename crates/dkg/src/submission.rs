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
        submission.check_sequence(ceremony)?;
        Ok(submission)
    }

    pub fn get_approval(&self) -> &Approval {
        &self.approval
    }

    /// Whether the approval can still count, and no final block has it.
    pub fn is_pending(&self, ceremony: &Ceremony) -> bool {
        ceremony.state.is_needed(&Body::Approval(self.approval.clone()).into())
    }

    /// Returns whether another approval of this validator may count until this one is final. `earlier` is the node's
    /// unfinished submission. Fails if the chain could keep that one instead.
    pub fn check_replacement(
        &self,
        earlier: Option<&Self>,
        ceremony: &Ceremony,
    ) -> Result<bool, ChangeError> {
        let (Approval { sequence, change_id, validator, .. }, approvals) =
            (&self.approval, &ceremony.state.approvals);
        let may_have_unfinalized_approval = match earlier.map(Self::get_approval) {
            None => false,
            // The first command for this change may have replaced one with a sequence number in between.
            Some(earlier) if earlier.change_id == *change_id => {
                *sequence > approvals.get_min_sequence(*validator)
            }
            Some(earlier) if earlier.sequence < *sequence => earlier.sequence > approvals.started_sequence,
            Some(earlier) => {
                return Err(ChangeError(format!(
                    "sequence is {sequence}, but this validator has approved change {} with sequence {}, which may \
                     still count: propose the change again, with this validator as --endpoint",
                    earlier.change_id, earlier.sequence
                )));
            }
        };
        Ok(self.is_pending(ceremony)
            && (may_have_unfinalized_approval || approvals.find_proposal(*validator).is_some()))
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
            || self.check_sequence(ceremony).is_err()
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

    /// Fails if the approval does not count and never will, and its change has not started.
    pub fn check_sequence(&self, ceremony: &Ceremony) -> Result<(), ChangeError> {
        let (Approval { sequence, change_id, validator, .. }, state) =
            (self.approval.clone(), &ceremony.state);
        let known_ids = [
            state.approvals.find_proposal(validator).map(|proposal| proposal.change_id),
            state.content.as_ref().map(|content| content.change_id),
            state.progress.as_ref().map(|progress| progress.plan.change_id),
        ];
        if known_ids.contains(&Some(change_id)) || self.is_pending(ceremony) {
            Ok(())
        } else if state.is_ready() {
            Err(ChangeError(format!("another change is ready, and ends epoch {}", state.current.epoch)))
        } else {
            let next_sequence = state.approvals.get_next_sequence(state.current.get_fault_bound());
            Err(ChangeError(format!(
                "sequence is {sequence}, but the next change needs {next_sequence}: propose it again"
            )))
        }
    }
}
