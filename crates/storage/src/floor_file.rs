//! The latest floor of a validator and its segment number at that time, kept outside its data directory.
//!
//! A validator that runs on another directory, such as the empty mount point of its disk, leaves no trace in the first
//! one. But before it votes, a lost or copied log records a higher floor, and any other begins a segment. So a log whose
//! position is below that of this file is old.
//!
//! The file follows the log's sync. So an old, invalid or missing one only detects less, and never outdates a current log.

use std::path::PathBuf;

use tiercert_types::{Hash, ValidatorIndex, View};

use crate::{
    directory::sync_parent,
    error::{Error, Result},
    format::Identity,
    value_file::{read_value_file, write_value_file},
};

/// A checksum, the chain id, the validator index and a [`LogPosition`].
const FILE_BYTES: u64 = 52;

/// The floor of a log, and the number of its active segment. Numbers are comparable only at the same floor.
pub type LogPosition = (View, u32);

pub struct FloorFile {
    path: PathBuf,
    identity: Identity,
    /// The position that was read.
    position: Option<LogPosition>,
    /// The floor whose write this process has last attempted.
    written_floor: Option<View>,
}

impl FloorFile {
    /// Ignores the file of another chain or validator, and refuses a larger one, which a write would destroy.
    pub fn read(path: PathBuf, identity: Identity) -> Result<Self> {
        if path.metadata().is_ok_and(|metadata| metadata.len() > FILE_BYTES) {
            return Err(Error::ForeignFloorFile { path });
        }
        let position = read_value_file::<((Hash, ValidatorIndex), LogPosition)>(path.clone())
            .map_err(|cause| Error::UnreadableFloorFile { cause: cause.to_string() })?
            .filter(|(owner, _)| *owner == (identity.chain_id, identity.validator_index))
            .map(|(_, position)| position);
        Ok(Self { path, identity, position, written_floor: None })
    }

    pub fn exceeds_position(&self, position: LogPosition) -> bool {
        self.position > Some(position)
    }

    /// Stores `position`, which must be durable in the log, if it is the first of this process or has a new floor. A
    /// failure is only logged, since the keys may be read-only.
    pub fn store_position(&mut self, position: LogPosition) {
        let previous_floor = self.written_floor.replace(position.0);
        if previous_floor == Some(position.0) {
            return;
        }
        let is_new_file = self.position.is_none() && previous_floor.is_none();
        let value = ((self.identity.chain_id, self.identity.validator_index), position);
        let result = write_value_file(self.path.clone(), &value)
            .and_then(|file| file.sync())
            .and_then(|()| if is_new_file { sync_parent(&self.path) } else { Ok(()) });
        if let Err(error) = result {
            tracing::warn!(
                "{error}. An earlier data directory of this validator can pass for the current one: set `floor_file` to a \
                 writable path outside the data disk"
            );
        }
    }
}
