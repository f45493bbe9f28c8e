//! A consistent snapshot of the heights and the state, from which every negative answer is derived.

use tiercert_types::{Hash, Height, Level, NotReadyReason, State};

use crate::{
    clock::ChainTime,
    error::{ApiError, ErrorCode, Result},
};

/// Take it before any lookup whose miss becomes an answer: the lookup then covers every height that it reports.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// Indexed by [`Level`].
    pub heights: [Height; 3],
    pub state: State,
    /// `None` if `state` is ready, and during the shutdown.
    pub not_ready_reason: Option<NotReadyReason>,
    pub is_stalled_by_backlog: bool,
    /// The time of the slot after the latest block's. No transaction that expires before it can be included.
    pub next_slot_time_ms: u64,
    /// `None` until this process has published a block.
    pub chain_time: Option<ChainTime>,
    pub max_clock_lag_ms: u64,
}

impl Progress {
    pub fn get_height(&self, level: Level) -> Height {
        self.heights[level as usize]
    }

    pub fn is_shutting_down(&self) -> bool {
        self.state != State::Ready && self.not_ready_reason.is_none()
    }

    pub fn ensure_ready(&self) -> Result<()> {
        match (self.state, self.not_ready_reason) {
            (State::Ready, _) => Ok(()),
            (_, Some(reason)) => Err(reason.into()),
            (_, None) => Err(ApiError::from_shutdown()),
        }
    }

    /// Returns `not_found`, or the refusal of a validator that is not ready and so may lack what others have.
    pub fn build_missing_error(&self, message: String) -> ApiError {
        self.ensure_ready().err().unwrap_or_else(|| ErrorCode::NotFound.with_message(message))
    }

    pub fn ensure_reached(&self, height: Height, level: Level) -> Result<()> {
        let latest = self.get_height(level);
        if height == Height::ZERO {
            Err(ErrorCode::NotFound.with_message("there is no block at height 0: heights start at 1"))
        } else if height > latest {
            Err(self.build_missing_error(format!("height {height} is above the {level} height {latest}")))
        } else {
            Ok(())
        }
    }

    /// For a transaction that is in no block up to the preliminary height: fails unless a later one can hold it.
    pub fn ensure_includable(&self, id: &Hash, expires_at_ms: Option<u64>) -> Result<()> {
        self.ensure_ready()?;
        let next_slot_time_ms = self.next_slot_time_ms;
        match expires_at_ms.filter(|&expires_at_ms| expires_at_ms < next_slot_time_ms) {
            None => Ok(()),
            Some(expires_at_ms) => Err(ErrorCode::Expired.with_message(format!(
                "transaction {id} is in no final block, and its expires_at_ms {expires_at_ms} is before the next slot at {next_slot_time_ms}"
            ))),
        }
    }
}
