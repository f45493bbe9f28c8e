//! Permissions to sign. Only the voter creates them, and the holder of the keys releases no signature without one.

use std::sync::Arc;

use tiercert_types::{Block, Hash, Statement, View};

use crate::block_tree::BlockId;

/// Permits a vote-key signature, which may be sent any number of times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VotePermit(pub(crate) Statement);

impl VotePermit {
    pub fn get_statement(self) -> Statement {
        self.0
    }
}

/// Permits the threshold share of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SharePermit(pub(crate) BlockId);

impl SharePermit {
    pub fn get_block(self) -> BlockId {
        self.0
    }
}

/// Permits a report for a forced handover.
#[derive(Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ReportPermit {
    pub nonce: Hash,
    pub has_current_log: bool,
}

/// Permits one proposal.
#[derive(Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ProposalPermit {
    pub view: View,
    pub parent: Arc<Block>,
}
