//! The state of `tiercert drain`, and why it fails.

use serde::{Deserialize, Serialize};

use crate::ValidatorIndex;

/// How far a validator has been taken out of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum DrainState {
    /// The trial is running, so the validator may still be needed.
    Draining,
    /// The validator contributes nothing, and may be stopped.
    Drained,
}

/// Why a validator has resumed voting before it was drained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DrainError {
    #[error("the validator sees no recent saved block, so it cannot test whether the chain needs it")]
    NoRecentBlock,
    #[error("without the validator, a proof or a saved certificate took longer than {timeout_ms} ms")]
    Overdue { timeout_ms: u64 },
    #[error("without the validator, finality was so slow that requests were about to be refused")]
    ReadinessAtRisk,
    #[error("without the validator, validator {peer} reported that it refused requests")]
    PeerNotReady { peer: ValidatorIndex },
    #[error("without the validator, {block_count} blocks were saved, and at least {min_count} were expected")]
    LowRate { block_count: u64, min_count: u64 },
    #[error(
        "without the validator, {block_count} blocks awaited their certified results: too few other applications run, \
         agree and keep up"
    )]
    ResultsOverdue { block_count: u64 },
    #[error(
        "without the validator, the quorum needed validator {peer}, which reported that no survey reaches it"
    )]
    UnreliablePeer { peer: ValidatorIndex },
    #[error(
        "a running change has this validator's attestation, and could begin the next epoch with {running_count} running \
         validators, where finality needs {threshold}: start the stopped ones, repair any application that is not \
         ready, upgrade any joiner of release 0.5.0, or finish or replace the change"
    )]
    NextQuorumAtRisk { running_count: usize, threshold: usize },
    #[error(
        "a running change has this follower's attestation, and could begin an epoch that needs its votes: finish or \
         replace the change"
    )]
    AttestedFollower,
    #[error(
        "the node has evaluated no recent block since its start, so a running change may have its attestation: let it catch up, and repair what its log names"
    )]
    CeremonyReplay,
    #[error(
        "the follower is not ready, so it cannot show that its clients' transactions are saved and that no epoch lists it"
    )]
    FollowerNotReady,
    #[error("the drain was cancelled")]
    Cancelled,
    #[error("the validator set changed during the trial")]
    EpochEnded,
}
