//! The latest floor of a validator and its segment number at that time, kept outside its data directory.
//!
//! A validator that runs on another directory, such as the empty mount point of its disk, leaves no trace in the first
//! one. But before it votes, a lost or copied log records a higher floor, and any other begins a segment. So a log whose
//! position is below that of this file is old.
//!
//! The file follows the log's sync. So an old, invalid or missing one only detects less, and never outdates a current log.
//!
//! A log that replaces another must not vote before the file shows that. Any other log may, since the keys can be read-only.
//!
//! The file also repeats the mark of a restore until some log becomes current, since a mount can replace the marked log.

use std::path::PathBuf;

use tiercert_types::{Hash, ValidatorIndex, View};

use crate::{
    directory::sync_parent,
    error::{Error, Result},
    format::Identity,
    value_file::{read_value_file, write_value_file},
};

/// A checksum, the chain id, the validator index, a [`LogPosition`] and one byte of flags.
const FILE_BYTES: u64 = 53;
/// A lost or copied log may have become current without having stored its position.
const REPLACING_FLAG: u8 = 1;
/// The operator has marked a log as restored, and none has become current since.
const RESTORED_FLAG: u8 = 2;

/// The floor of a log, and the number of its active segment. Numbers are comparable only at the same floor.
pub type LogPosition = (View, u32);

pub struct FloorFile {
    path: PathBuf,
    identity: Identity,
    /// The position in the file.
    position: LogPosition,
    flags: u8,
    is_parent_synced: bool,
    /// The last position whose write has failed, which is not attempted again.
    failed_position: Option<LogPosition>,
}

impl FloorFile {
    /// Ignores the file of another chain or validator, and refuses a larger one, which a write would destroy.
    pub fn read(path: PathBuf, identity: Identity) -> Result<Self> {
        if path.metadata().is_ok_and(|metadata| metadata.len() > FILE_BYTES) {
            return Err(Error::ForeignFloorFile { path });
        }
        let (_, position, flags) = read_value_file::<((Hash, ValidatorIndex), LogPosition, u8)>(path.clone())
            .map_err(|cause| Error::UnreadableFloorFile { cause: cause.to_string() })?
            .filter(|(owner, ..)| *owner == (identity.chain_id, identity.validator_index))
            .unwrap_or_default();
        Ok(Self { path, identity, position, flags, is_parent_synced: false, failed_position: None })
    }

    pub fn exceeds_position(&self, position: LogPosition) -> bool {
        self.position > position
    }

    pub fn is_replacing(&self) -> bool {
        self.flags & REPLACING_FLAG != 0
    }

    pub fn is_restored(&self) -> bool {
        self.flags & RESTORED_FLAG != 0
    }

    /// Durably sets or clears the mark of a restore. The end of a replacement clears it too.
    pub fn set_restored(&mut self, is_restored: bool) -> Result<()> {
        if is_restored == self.is_restored() {
            return Ok(());
        }
        self.write_content(self.position, self.flags ^ RESTORED_FLAG).map_err(to_unwritable_error)
    }

    /// Must succeed before a lost or copied log becomes current. From then on, also in a later process, a failure of
    /// [`Self::store_position`] is an error, until it has succeeded once.
    pub fn begin_replacement(&mut self) -> Result<()> {
        self.write_content(self.position, self.flags | REPLACING_FLAG).map_err(to_unwritable_error)
    }

    /// Makes the file hold `position`, which must be durable in the log. Every sync calls it, and so precedes every vote.
    pub fn store_position(&mut self, position: LogPosition) -> Result<()> {
        if self.is_replacing() {
            return self.write_content(position, 0).map_err(to_unwritable_error);
        }
        if position != self.position
            && Some(position) != self.failed_position
            && let Err(error) = self.write_content(position, 0)
            && self.failed_position.replace(position).is_none()
        {
            tracing::warn!(
                "{error}. This validator will not start on an empty, damaged or copied data directory: set `floor_file` \
                 to a writable path outside the data disk"
            );
        }
        Ok(())
    }

    fn write_content(&mut self, position: LogPosition, flags: u8) -> Result<()> {
        let owner = (self.identity.chain_id, self.identity.validator_index);
        write_value_file(self.path.clone(), &(owner, position, flags))?.sync()?;
        if !self.is_parent_synced {
            sync_parent(&self.path)?;
        }
        (self.position, self.flags, self.is_parent_synced) = (position, flags, true);
        Ok(())
    }
}

fn to_unwritable_error(cause: Error) -> Error {
    Error::UnwritableFloorFile { cause: cause.to_string() }
}
