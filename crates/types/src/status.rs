//! A validator's state as clients see it.

use serde::{Deserialize, Serialize};

use crate::{DrainState, Hash, ValidatorIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum State {
    Ready,
    Syncing,
    NoQuorum,
}

/// Why a validator is not [`State::Ready`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum NotReadyReason {
    #[error("the validator is waiting for the genesis time")]
    BeforeGenesis,
    #[error("the validator is recovering: it does not vote until enough peers have answered it")]
    Recovering,
    #[error("the validator is catching up")]
    CatchingUp,
    #[error("recent blocks of the validator are damaged on disk, and await repair from peers")]
    DamagedBlocks,
    #[error("the validator's clock differs from the chain's time")]
    WrongClock,
    #[error("the validator cannot reach a quorum")]
    NoQuorum,
    #[error("the validator's final heights have stopped advancing")]
    FinalityStalled,
    #[error("the validator is drained, and about to be stopped")]
    Drained,
}

impl NotReadyReason {
    pub const ALL: [Self; 8] = [
        Self::BeforeGenesis,
        Self::Recovering,
        Self::CatchingUp,
        Self::DamagedBlocks,
        Self::WrongClock,
        Self::NoQuorum,
        Self::FinalityStalled,
        Self::Drained,
    ];

    pub fn get_state(self) -> State {
        if self == Self::NoQuorum { State::NoQuorum } else { State::Syncing }
    }
}

/// What a validator knows of its vote log. Unless that is `confirmed`, a restored validator counts among the f.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum VoteLogState {
    /// Since this start, the validator has synced the proofs and blocks that make up for any earlier loss.
    Confirmed,
    /// Nothing shows that the log is old, and a rollback of the disk would not show.
    #[default]
    Unconfirmed,
    /// The log was copied or marked as restored.
    Copy,
    /// The log is missing or damaged, or lacks a vote that a peer has shown.
    Lost,
}

/// The protocol's assessment of its validator and of the others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Health {
    /// `None` if the validator is ready.
    pub not_ready_reason: Option<NotReadyReason>,
    pub is_voting: bool,
    pub vote_log: VoteLogState,
    pub drain: Option<DrainState>,
    pub down_validators: Vec<ValidatorIndex>,
    /// The number of validators that can cast a prepare vote, minus t, or less if links between them have failed.
    /// It is negative without a quorum.
    pub quorum_margin: i64,
    /// Positive if the local clock is ahead, and 0 within the tolerance.
    pub clock_error_ms: i64,
    /// The most by which the local clock can be behind the chain, by the age of a nonce that a block covers, or by a survey.
    pub max_clock_lag_ms: u64,
    /// Whether the backlog of full certificates is at its bound, so that proposers hold back.
    pub is_backlog_full: bool,
}

impl Health {
    /// Whether the validator is not ready only because the merges are behind. A submission is then overload.
    pub fn is_stalled_by_backlog(&self) -> bool {
        self.is_backlog_full && self.not_ready_reason == Some(NotReadyReason::FinalityStalled)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[default]
    Validator,
    Follower,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum ApplicationState {
    #[error("is ready")]
    Ready,
    /// The application is behind the stored blocks, or ahead of the certified ones at its handshake.
    #[error("is replaying blocks")]
    Replaying,
    #[error("is disconnected")]
    Disconnected,
    #[error("has diverged from the certified results")]
    Diverged,
}

impl ApplicationState {
    pub const ALL: [Self; 4] = [Self::Ready, Self::Replaying, Self::Disconnected, Self::Diverged];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ApplicationStatus {
    pub state: ApplicationState,
    /// The last block that this node's application has committed.
    pub app_height: u64,
    /// The last block whose results a full block certifies.
    pub certified_app_height: u64,
}

/// The response of `GET /v1/status`. It is the only response that a client cannot verify.
///
/// Older validators omit the fields from `chain_id` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Status {
    /// The validator's index in `epoch`. A follower has 4294967295, because earlier clients require a number.
    pub index: u32,
    #[serde(default)]
    pub role: Role,
    /// The latest epoch that the node has entered.
    #[serde(default)]
    pub epoch: u64,
    pub version: String,
    pub state: State,
    pub voting: bool,
    pub preliminary_height: u64,
    pub full_height: u64,
    pub saved_height: u64,
    /// The node has pruned the blocks below it. Releases that never prune omit it, which reads as 0.
    #[serde(default)]
    pub earliest_height: u64,
    /// Whether its data directory is marked to keep every block.
    #[serde(default)]
    pub archive: bool,
    /// On an archive: every block up to it is saved, synced and not known to be damaged. Otherwise 0.
    #[serde(default)]
    pub archived_height: u64,
    /// On an archive: a random value of its process, which shows that two URLs name one node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_process_id: Option<Hash>,
    pub chain_id: Option<Hash>,
    /// Null if `state` is `ready`, and while the validator shuts down.
    pub not_ready_reason: Option<NotReadyReason>,
    /// The indices of the validators that this one considers down.
    #[serde(default)]
    pub down_validators: Vec<u32>,
    /// The number of validators that can cast a prepare vote, minus t, or less if links between them have failed.
    /// It is negative without a quorum.
    pub quorum_margin: Option<i64>,
    /// Positive if the validator's clock is ahead, and 0 within the tolerance.
    #[serde(default)]
    pub clock_error_ms: i64,
    /// The next validator may be restored only once this is `confirmed`.
    pub vote_log: Option<VoteLogState>,
    /// Null unless `tiercert drain` is running or has succeeded.
    pub drain: Option<DrainState>,
    /// Absent on a chain without an application.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub application: Option<ApplicationStatus>,
}

/// Why a validator does not accept a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the validator is overloaded: its transaction pool, the combine backlog or the execution backlog is full"
    )]
    Overloaded,
    #[error("the validator cannot reach a quorum")]
    NoQuorum,
    #[error("the validator is catching up")]
    Syncing,
    #[error("no upstream of this follower has accepted the transaction")]
    NoUpstream,
    /// Only for a follower's batch, whose sender decides whether to skip the transaction.
    #[error("the upstreams of this follower have rejected the transaction")]
    Rejected,
}
