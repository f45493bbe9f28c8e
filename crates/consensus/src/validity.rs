//! Every condition that a block must meet to get a prepare vote.

use std::{collections::HashSet, sync::Arc};

use tiercert_types::{
    Block, BlockKind, Certificate, Epoch, ExecutionVote, Hash, Header, IdHasher, MAX_BLOCK_EXPIRY_MS,
    Statement, TransactionIndex, View,
};

use crate::{
    block_tree::{BlockTree, Missing},
    execution::has_valid_executions,
    metadata::{Metadata, MetadataVersion},
    schedule::Schedule,
    slots::SlotSchedule,
};

/// The tolerated lead of a block's slot over the voter's clock.
pub const CLOCK_SKEW_MS: u64 = 25;
/// While more blocks than this are prepared but not final, a proposer adds only empty ones, and at twice as many
/// a voter prepares no other. Proposals cannot stop, since only a descendant may be able to finalize them.
pub const MAX_PENDING_DEPTH: u64 = 8;
/// The most views that do not count towards the pending depth. It bounds the blocks of skipped views for any n.
const MAX_UNCOUNTED_VIEWS: usize = 16;
/// The highest age, in views or heights, of the votes that may make a validator active.
const MAX_EVIDENCE_AGE: u64 = 8;

/// The condition that a block violates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// Its parent does not satisfy rule 1.
    Parent,
    /// Its epoch, height or slot does not follow its parent's.
    Position,
    /// It ends the epoch in favour of another set than the ready change, or breaks the rule for closing blocks.
    Kind,
    Transactions,
    Metadata,
    /// It breaks a rule for the results of an application.
    Executions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalError {
    Invalid(Violation),
    /// The block's slot has not come.
    Early,
    Missing(Missing),
    /// The block may become valid when the root advances, the transaction index is repaired, or a change is ready.
    Deferred,
}

impl From<Missing> for ProposalError {
    fn from(missing: Missing) -> Self {
        Self::Missing(missing)
    }
}

impl From<Violation> for ProposalError {
    fn from(violation: Violation) -> Self {
        Self::Invalid(violation)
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
        return Err(Violation::Parent.into());
    }
    for earlier_view in root_view.iter_through(view - 1).rev() {
        let prepared_hash = tree.get_prepared_hash(earlier_view);
        if let Some(hash) =
            prepared_hash.filter(|&hash| expected_hash.is_none_or(|expected| expected == hash))
        {
            let is_descendant = tree.is_descendant(hash)?;
            return tree.get_block(&hash).filter(|_| is_descendant).ok_or(Violation::Parent.into());
        }
        if earlier_view > root_view && tree.get_skip_proof(earlier_view).is_none() {
            return Err(Missing::Proof(earlier_view).into());
        }
    }
    Err(Violation::Parent.into())
}

/// The expiry rule for a transaction in a block with `slot_time_ms`.
pub fn is_includable(expires_at_ms: u64, slot_time_ms: u64) -> bool {
    (slot_time_ms..=slot_time_ms.saturating_add(MAX_BLOCK_EXPIRY_MS)).contains(&expires_at_ms)
}

/// A block that may get a prepare vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidBlock(pub(crate) Arc<Block>);

impl ValidBlock {
    pub fn get_block(&self) -> &Arc<Block> {
        &self.0
    }
}

/// The distance of `header` from the root in heights, or in views beyond a few failed ones if that is more.
/// Views count because a block with a prepare vote stays in the tree after its view is skipped. The held bytes
/// cannot count instead: a proposer does not know what its voters hold.
pub fn get_pending_depth(header: &Header, tree: &BlockTree, validator_count: usize) -> u64 {
    let root = &tree.get_root().header;
    let view_distance = header.view.saturating_sub(root.view);
    (header.height.saturating_sub(root.height))
        .max(view_distance.saturating_sub(validator_count.min(MAX_UNCOUNTED_VIEWS) as u64))
}

/// Whether `votes` show that their signers ran shortly before the block with `header`.
pub fn is_recent_evidence(votes: &Certificate, header: &Header) -> bool {
    let age = match votes.statement {
        Statement::Prepare { view, .. } | Statement::Skip { view } | Statement::Close { view, .. } => {
            header.get_view().distance_from(view)
        }
        Statement::Commit { height, .. } | Statement::Store { height } => {
            header.get_height().distance_from(height)
        }
    };
    age <= MAX_EVIDENCE_AGE
}

/// The state against which a block is validated.
pub struct Validation<'a> {
    pub epoch: Epoch,
    pub slots: SlotSchedule,
    /// The limit for a block that gets a prepare vote. Blocks that are final already may hold more.
    pub max_transaction_count: usize,
    pub schedule: &'a Schedule,
    pub tree: &'a BlockTree,
    /// Every unexpired transaction up to the root of `tree`, or `None` while some are unknown.
    pub included: Option<&'a TransactionIndex>,
    /// That of the change which the final blocks of this epoch show to be ready. An epoch has at most one.
    pub next_epoch_hash: Option<Hash>,
    /// The wall clock, in milliseconds since the Unix epoch.
    pub now_ms: u64,
    /// Verifies an aggregate of any number of signers.
    pub verify_votes: &'a dyn Fn(&Certificate) -> bool,
    /// Whether the proposal has the signatures of t validators for the execution at an index of the block.
    pub verify_execution: &'a dyn Fn(usize, &ExecutionVote) -> bool,
}

impl Validation<'_> {
    /// Validates `block` for rule 2. `evidence` has recent votes of the validators that `block` makes active.
    pub fn validate_block(
        &self,
        block: &Arc<Block>,
        evidence: &[Certificate],
    ) -> Result<ValidBlock, ProposalError> {
        let (Self { tree, schedule, .. }, header) = (self, &block.header);
        let (parent, root) =
            (find_parent(tree, header.get_view(), Some(header.parent_hash))?, tree.get_root());
        let Header { height, slot, .. } = parent.header;
        if header.get_epoch() != self.epoch || header.height != height + 1 || header.slot <= slot {
            return Err(Violation::Position.into());
        }
        self.check_kind(block, parent)?;
        let current_slot = self.slots.get_slot_at(self.now_ms + CLOCK_SKEW_MS);
        if header.slot > current_slot {
            return Err(ProposalError::Early);
        }
        let proposer =
            schedule.get_proposer(header.get_view(), root.header.get_view(), &self.decode_metadata(root)?);
        let depth = get_pending_depth(header, tree, schedule.get_validator_count());
        if header.get_proposer() != proposer || (!block.body.is_empty() && depth > 2 * MAX_PENDING_DEPTH) {
            return Err(ProposalError::Deferred);
        }
        let included = self.included.ok_or(ProposalError::Deferred)?;
        if block.transaction_ids.len() > self.max_transaction_count
            || !self.has_valid_transactions(block, included)
        {
            return Err(Violation::Transactions.into());
        }
        if !self.has_valid_metadata(block, &self.decode_metadata(parent)?, evidence) {
            return Err(Violation::Metadata.into());
        }
        if !has_valid_executions(block, parent, self.verify_execution) {
            return Err(Violation::Executions.into());
        }
        Ok(ValidBlock(block.clone()))
    }

    /// Only the ready change ends an epoch, and all descendants of its last block are empty closing blocks.
    fn check_kind(&self, block: &Block, parent: &Block) -> Result<(), ProposalError> {
        let is_allowed = match (parent.commitments.kind, block.commitments.kind) {
            (BlockKind::Regular, BlockKind::Regular) => true,
            (BlockKind::Regular, BlockKind::Last { next_epoch_hash }) => {
                next_epoch_hash == self.next_epoch_hash.ok_or(ProposalError::Deferred)?
            }
            (BlockKind::Regular, BlockKind::Closing) => false,
            (BlockKind::Last { .. } | BlockKind::Closing, kind) => {
                kind == BlockKind::Closing && block.body.is_empty()
            }
        };
        if is_allowed { Ok(()) } else { Err(Violation::Kind.into()) }
    }

    fn decode_metadata(&self, block: &Block) -> Result<Metadata, ProposalError> {
        self.schedule.decode_metadata(&block.metadata).ok_or(Violation::Metadata.into())
    }

    fn has_valid_transactions(&self, block: &Block, included: &TransactionIndex) -> bool {
        let slot_time_ms = self.slots.get_time_ms(block.header.slot);
        let mut ids = HashSet::with_capacity_and_hasher(block.transaction_ids.len(), IdHasher::default());
        let mut ancestors = self.tree.iter_branch(block.header.parent_hash);
        block.transaction_ids.iter().all(|id| ids.insert(id))
            && ancestors.all(|ancestor| ancestor.transaction_ids.iter().all(|id| !ids.contains(id)))
            && block.iter_expiries().all(|(id, expires_at_ms)| {
                is_includable(expires_at_ms, slot_time_ms) && included.get_height(id, expires_at_ms).is_none()
            })
    }

    /// Whether the metadata has the current version, continues `parent`, and makes only signers of `evidence` active.
    fn has_valid_metadata(&self, block: &Block, parent: &Metadata, evidence: &[Certificate]) -> bool {
        let mut proven = parent.get_active();
        let recent = evidence.iter().filter(|votes| is_recent_evidence(votes, &block.header));
        recent.for_each(|votes| proven.union_with(&votes.aggregate.signers));
        MetadataVersion::detect(&block.metadata, proven.as_bytes().len()) == Some(MetadataVersion::V5)
            && self.decode_metadata(block).is_ok_and(|metadata| {
                let expected = self.schedule.build_metadata(parent, &block.header, metadata.report.clone());
                metadata.report.is_subset(&proven)
                    && metadata == Metadata { nonce_root: metadata.nonce_root, ..expected }
            })
            && evidence.iter().all(self.verify_votes)
    }
}
