//! The certificate to which a vote or a share contributes.

use tiercert_types::{Height, Statement};

use crate::message::{Message, VerifiedMessage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GoalKind {
    Proof,
    Preliminary,
    Full,
    Saved,
    Close,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Goal {
    pub kind: GoalKind,
    /// The view of a proof or of close votes, and otherwise the height.
    pub number: u64,
}

impl Goal {
    pub fn for_votes(statement: &Statement) -> Self {
        let (kind, number) = match *statement {
            Statement::Prepare { view, .. } | Statement::Skip { view } => (GoalKind::Proof, view.0),
            Statement::Commit { height, .. } => (GoalKind::Preliminary, height.0),
            Statement::Store { height } => (GoalKind::Saved, height.0),
            Statement::Close { view, .. } => (GoalKind::Close, view.0),
        };
        Self { kind, number }
    }

    pub fn for_shares(height: Height) -> Self {
        Self { kind: GoalKind::Full, number: height.0 }
    }

    /// Returns the goal to which `message` contributes.
    pub fn for_input(message: &VerifiedMessage) -> Option<Self> {
        match message {
            Message::Vote { statement, .. } => Some(Self::for_votes(statement)),
            Message::Votes(votes) => Some(Self::for_votes(&votes.statement)),
            Message::Share { block_id, .. }
            | Message::CheckedShares { block_id, .. }
            | Message::HeldShares { block_id, .. } => Some(Self::for_shares(block_id.height)),
            _ => None,
        }
    }

    /// Returns the goal that `message` claims to reach.
    pub fn for_result(message: &Message) -> Option<Self> {
        match message {
            Message::Certificate(certificate) => Some(Self::for_votes(&certificate.statement)),
            Message::Full(proof) => Some(Self::for_shares(proof.block_id.height)),
            _ => None,
        }
    }
}
