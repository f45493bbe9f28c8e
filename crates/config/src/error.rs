//! The errors of this crate. None of them quotes a secret.

use std::{
    fmt::Display,
    io,
    path::{Path, PathBuf},
};

/// A parser's error quotes its input, so a longer cause is cut to its start and its end.
const MAX_CAUSE_BYTES: usize = 1000;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// An argument or the content of a file is wrong.
    #[error("{0}")]
    Invalid(String),
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("{path} already exists, and is never overwritten")]
    Exists { path: PathBuf },
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Storage(#[from] tiercert_storage::Error),
}

impl Error {
    /// Whether the cause is in the user's arguments or files, and not a failure of the machine.
    pub fn is_bad_input(&self) -> bool {
        match self {
            Self::Invalid(_) | Self::Exists { .. } => true,
            Self::Read { cause, .. } => !matches!(
                cause.raw_os_error(),
                Some(libc::EIO | libc::ENOMEM | libc::EMFILE | libc::ENFILE | libc::ESTALE | libc::ETIMEDOUT)
            ),
            Self::Write { .. } => false,
            Self::Storage(error) => matches!(error, tiercert_storage::Error::AlreadyInitialized { .. }),
        }
    }

    pub(crate) fn reject_file(path: &Path, cause: impl Display) -> Self {
        let mut cause = cause.to_string();
        if cause.len() > MAX_CAUSE_BYTES {
            let [start, end] = [MAX_CAUSE_BYTES / 2, cause.len() - MAX_CAUSE_BYTES / 2];
            cause.replace_range(cause.floor_char_boundary(start)..cause.floor_char_boundary(end), " [...] ");
        }
        Self::Invalid(format!("{}: {cause}", path.display()))
    }
}
