//! The errors of this crate. None of them quotes a secret.

use std::{
    fmt::Display,
    io,
    path::{Path, PathBuf},
};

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
            Self::Invalid(_) | Self::Read { .. } | Self::Exists { .. } => true,
            Self::Write { .. } => false,
            Self::Storage(error) => matches!(error, tiercert_storage::Error::AlreadyInitialized { .. }),
        }
    }

    pub(crate) fn reject_file(path: &Path, cause: impl Display) -> Self {
        Self::Invalid(format!("{}: {cause}", path.display()))
    }
}
