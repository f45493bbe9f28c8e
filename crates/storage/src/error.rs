//! The errors of this crate.

use std::{
    io,
    path::{Path, PathBuf},
};

use rustix::io::Errno;
use tiercert_types::{Epoch, Hash, Height};

use crate::{FORMAT_VERSION, MAX_PAYLOAD_BYTES, owner::Owner};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error(
        "cannot read {path}: {cause}. Start again once the disk works. Only if the error is permanent, move the file \
         out of the data directory, on at most f validators at a time: peers then replace its content"
    )]
    UnreadableSegment { path: PathBuf, cause: io::Error },
    #[error("{path} is not a floor file, and would be overwritten: set `floor_file` to another path")]
    ForeignFloorFile { path: PathBuf },
    #[error(
        "{path} is the floor file of {found}, expected {expected}: set `floor_file` to a path of its own"
    )]
    WrongFloorFileOwner { path: PathBuf, found: Owner, expected: Owner },
    #[error(
        "{cause}. If the error is permanent, set `floor_file` to another path, and run `tiercert mark-restored` unless the \
         data directory is known to be current"
    )]
    UnreadableFloorFile { cause: String },
    #[error(
        "{cause}. The vote log was missing, damaged or copied, and without that file an earlier one could later pass for \
         current. If the data disk is not mounted, mount it. Otherwise make that file writable, as deploy/tiercert.service \
         does, or set `floor_file` to a writable path outside the data disk. Under systemd, `ReadWritePaths=` or \
         `StateDirectory=` must name its directory"
    )]
    UnwritableFloorFile { cause: String },
    #[error("the data directory {path} is locked by another process")]
    Locked { path: PathBuf },
    #[error("the data directory {path} was deleted, moved or replaced while it was in use")]
    DirectoryReplaced { path: PathBuf },
    #[error("the data directory {path} already holds a log")]
    AlreadyInitialized { path: PathBuf },
    #[error("{path} belongs to another chain: its chain id is {found}, expected {expected}")]
    WrongChain { path: PathBuf, found: Hash, expected: Hash },
    #[error("{path} belongs to {found}, expected {expected}")]
    WrongValidator { path: PathBuf, found: Owner, expected: Owner },
    #[error("{path} has the newer format version {found}; this release supports version {FORMAT_VERSION}")]
    NewerFormat { path: PathBuf, found: u32 },
    #[error("the stored block at height {height} is damaged or missing")]
    Damaged { height: Height },
    #[error("height {height} is pruned: the earliest stored height is {earliest_height}")]
    Pruned { height: Height, earliest_height: Height },
    #[error("{path} is marked as an archive, which keeps every block from height 1")]
    Archive { path: PathBuf },
    #[error(
        "{path} is pruned below height {earliest_height}, and has no readable block from there on. Put its segments back, \
         or use an empty data directory"
    )]
    NoRetainedBlock { path: PathBuf, earliest_height: Height },
    #[error("the stored start of epoch {epoch} is damaged or missing")]
    DamagedEpoch { epoch: Epoch },
    #[error(
        "cannot continue in epoch {epoch} at height {height}: the log is in epoch {log_epoch}, at height {tip_height}"
    )]
    EpochGap { epoch: Epoch, height: Height, log_epoch: Epoch, tip_height: Height },
    #[error("cannot append a final block at height {height}: the tip is at height {tip_height}")]
    HeightGap { height: Height, tip_height: Height },
    #[error("a record of {length} bytes exceeds the limit of {MAX_PAYLOAD_BYTES} bytes")]
    RecordTooLarge { length: usize },
    #[error("the log refuses writes after an earlier failure: {cause}")]
    Poisoned { cause: String },
}

impl Error {
    /// Whether the disk or the file system reports the accessed bytes as corrupt. Btrfs and ZFS report a wrong
    /// checksum of data as EIO, and ext4 and XFS one of metadata as EBADMSG or EUCLEAN. Other errors, such as a
    /// lack of memory or of permission, say nothing about the data.
    pub(crate) fn is_corruption(&self) -> bool {
        let Self::Io { cause, .. } = self else { return false };
        matches!(Errno::from_io_error(cause), Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
    }

    /// Whether the process lacks descriptors or memory, so that the same access can succeed a moment later.
    pub(crate) fn is_resource_shortage(&self) -> bool {
        let Self::Io { cause, .. } = self else { return false };
        matches!(Errno::from_io_error(cause), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN))
    }

    /// Adds the operator's options to a read error that ends a start.
    pub(crate) fn explain_read_error(self) -> Self {
        match (self.is_corruption(), self) {
            (true, Self::Io { operation: "read" | "open", path, cause }) => {
                Self::UnreadableSegment { path, cause }
            }
            (_, error) => error,
        }
    }
}

/// Turns corruption into `None`.
pub(crate) fn tolerate_corruption<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_corruption() => Ok(None),
        result => result.map(Some),
    }
}

/// Turns every error into `None` that can be a defect of the file, which a shortage of resources cannot.
pub(crate) fn tolerate_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_resource_shortage() => Err(error),
        result => Ok(result.ok()),
    }
}

pub(crate) trait IoContext<T> {
    /// Names the failed `operation` and its `path`.
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::Io { operation, path: path.to_owned(), cause })
    }
}
