//! Tells a segment from its copies. A copy may be old, so its validator must not resume voting from it.

use std::{os::unix::fs::MetadataExt, time::SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::DurableState;

use crate::{
    error::{IoContext, Result},
    file::NamedFile,
};

/// What a segment header records about the file that it was written to.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Origin {
    /// The zero padding of a header from before release 0.4.0.
    Unknown,
    /// Renames, a change of owner and reboots keep both values. The device number can change in a reboot.
    File { inode: u64, birth_time_ns: Option<u128> },
    /// The segment continues a copy.
    Copy,
    /// The segment continues a log that its operator has marked as restored.
    Restored,
}

impl Origin {
    /// Returns the origin of a new segment in `file`, whose checkpoint is `state`.
    pub fn read(file: &NamedFile, state: &DurableState, is_restored: bool) -> Result<Self> {
        if state.is_copy {
            return Ok(if is_restored { Self::Restored } else { Self::Copy });
        }
        let (inode, birth_time_ns) = read_file_identity(file)?;
        Ok(Self::File { inode, birth_time_ns })
    }

    /// Whether the segment in `file`, which has this origin and yields `state`, may be a copy.
    pub fn is_copy(self, file: &NamedFile, state: &DurableState) -> Result<bool> {
        Ok(match self {
            // The backup of the keys of an earlier release holds such a log.
            Self::Unknown => *state == DurableState::default(),
            Self::File { inode, birth_time_ns } => {
                let (actual_inode, actual_time_ns) = read_file_identity(file)?;
                inode != actual_inode
                    || birth_time_ns.zip(actual_time_ns).is_some_and(|(expected, actual)| expected != actual)
            }
            Self::Copy | Self::Restored => true,
        })
    }
}

/// Returns the inode number, and the birth time if the file system has one.
fn read_file_identity(file: &NamedFile) -> Result<(u64, Option<u128>)> {
    let metadata = file.file.metadata().add_context("inspect", &file.path)?;
    let birth_time =
        metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
    Ok((metadata.ino(), birth_time.map(|time| time.as_nanos())))
}
