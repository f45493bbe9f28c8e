//! A validator's state as clients see it.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum State {
    Ready,
    Syncing,
    NoQuorum,
}

/// The response of `GET /v1/status`. It is the only response that a client cannot verify.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Status {
    pub index: u32,
    pub version: String,
    pub state: State,
    pub voting: bool,
    pub preliminary_height: u64,
    pub full_height: u64,
    pub saved_height: u64,
}

/// Why a validator does not accept a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the validator is overloaded: its transaction pool or the combine backlog is full")]
    Overloaded,
    #[error("the validator cannot reach a quorum")]
    NoQuorum,
    #[error("the validator is catching up")]
    Syncing,
}
