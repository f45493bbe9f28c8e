//! What the application's thread reports to the node.

use std::{collections::VecDeque, time::Duration};

use tiercert_types::{ApplicationState, ExecutionVote, MAX_UNCERTIFIED_COUNT};

use crate::interface::Progress;

/// The chain has at most this many uncertified application blocks, so an application that lags more is behind a quorum.
const MAX_READY_LAG: u64 = MAX_UNCERTIFIED_COUNT;
/// An observer that lags by more blocks misses the older costs.
pub(crate) const RECENT_COST_COUNT: usize = 32;

/// What a block took, from the read of the block to the end of Commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutionCost {
    pub app_height: u64,
    pub transaction_count: u32,
    pub duration: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    #[default]
    Disconnected,
    Handshake,
    /// `replay_app_height` was the stored height at the handshake. No check is sent below it, so a transaction whose
    /// check crashes or blocks the application cannot stop the execution.
    Executing {
        replay_app_height: u64,
    },
    Diverged,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub(crate) phase: Phase,
    /// The height that has had its FinalizeBlock request, and no response to Commit.
    pub(crate) open_app_height: Option<u64>,
    /// Whether the next block has taken too long. The lag cannot show that if f+1 applications hang, since the chain then
    /// stops at [`MAX_READY_LAG`] uncertified blocks.
    pub(crate) is_stalled: bool,
    /// As the node last reported it.
    pub progress: Progress,
    /// The last height that the application is known to have committed.
    pub app_height: u64,
    /// The committed executions that are not yet compared with a certified one, the oldest first.
    pub votes: Vec<ExecutionVote>,
    /// The most CheckTx requests in flight, since the handshake.
    pub max_pending_checks: usize,
    /// From the last Commit. 0 asks the node to keep every block.
    pub retain_height: u64,
    /// The oldest first. An observer sees only the latest status, and may have missed some blocks.
    pub recent_costs: VecDeque<ExecutionCost>,
    /// Why the application does not execute, for the operator.
    pub problem: Option<String>,
    /// The failures since the node's start.
    pub failure_count: u64,
}

impl Status {
    pub fn get_state(&self) -> ApplicationState {
        match self.phase {
            Phase::Disconnected => ApplicationState::Disconnected,
            Phase::Diverged => ApplicationState::Diverged,
            Phase::Executing { replay_app_height }
                if !self.is_stalled
                    && self.app_height >= replay_app_height
                    && self.app_height + MAX_READY_LAG >= self.progress.stored_app_height =>
            {
                ApplicationState::Ready
            }
            Phase::Handshake | Phase::Executing { .. } => ApplicationState::Replaying,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.get_state() == ApplicationState::Ready
    }

    /// Whether the application has committed `app_height`, and its state there is the certified one.
    pub fn has_verified(&self, app_height: u64) -> bool {
        matches!(self.phase, Phase::Executing { .. })
            && app_height <= self.app_height - self.votes.len() as u64
    }
}
