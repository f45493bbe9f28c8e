//! The latest floor of a validator, kept outside its data directory.
//!
//! A validator that runs on another directory, such as the empty mount point of its disk, leaves no trace in the first
//! one. But it records a higher floor there before it votes, so a log whose floor is below that of this file is old.
//!
//! The file follows the log's sync. So an old, invalid or missing one only detects less, and never outdates a current log.

use std::path::PathBuf;

use tiercert_types::{Hash, ValidatorIndex, View};

use crate::{
    directory::sync_parent,
    error::Result,
    format::Identity,
    value_file::{read_value_file, write_value_file},
};

pub struct FloorFile {
    path: PathBuf,
    identity: Identity,
    /// The floor that was read, or whose write was last attempted.
    floor: Option<View>,
}

impl FloorFile {
    /// Ignores the file of another chain or validator.
    pub fn read(path: PathBuf, identity: Identity) -> Result<Self> {
        let floor = read_value_file::<((Hash, ValidatorIndex), View)>(path.clone())?
            .filter(|(owner, _)| *owner == (identity.chain_id, identity.validator_index))
            .map(|(_, floor)| floor);
        Ok(Self { path, identity, floor })
    }

    pub fn exceeds_floor(&self, floor: View) -> bool {
        self.floor > Some(floor)
    }

    /// Stores `floor`, which must be durable in the log. A failure is only logged, since the keys may be read-only.
    pub fn store_floor(&mut self, floor: View) {
        let previous_floor = self.floor.replace(floor);
        if previous_floor == Some(floor) {
            return;
        }
        let value = ((self.identity.chain_id, self.identity.validator_index), floor);
        let result = write_value_file(self.path.clone(), &value)
            .and_then(|file| file.sync())
            .and_then(|()| if previous_floor.is_none() { sync_parent(&self.path) } else { Ok(()) });
        if let Err(error) = result {
            tracing::warn!(
                "{error}. An earlier data directory of this validator can pass for the current one: set `floor_file` to a \
                 writable path outside the data disk"
            );
        }
    }
}
