//! What a process has promised to its clients and its operator, and so takes into every epoch and role.
//!
//! A validator enters an epoch from its own previous instance, or from the role of a follower. Both move a
//! [`ProcessState`], and every receiver destructures it without `..`, so that no path can omit a field.

use tiercert_types::{DrainError, DrainState};

use crate::{data::Pool, staleness::ReadinessBound};

#[derive(Default)]
pub struct ProcessState {
    pub drain: DrainStatus,
    /// The transactions of this node's clients that were not refused, and are not final.
    pub pool: Pool,
    pub readiness: ReadinessBound,
}

#[derive(Clone, Copy, Default)]
pub struct DrainStatus {
    pub state: Option<DrainState>,
    /// Why the last drain ended.
    pub error: Option<DrainError>,
}

impl DrainStatus {
    /// `None` while a drain runs, and before the first one.
    pub fn get_result(&self) -> Option<Result<(), DrainError>> {
        match self.state {
            Some(DrainState::Drained) => Some(Ok(())),
            Some(DrainState::Draining) => None,
            None => self.error.map(Err),
        }
    }
}
