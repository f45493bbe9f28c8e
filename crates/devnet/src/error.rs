//! Why a cluster cannot be prepared or run.

use std::{fmt, io, os::unix::process::ExitStatusExt, path::PathBuf, process::ExitStatus, time::Duration};

use rustix::process::Signal;

pub type Result<T> = std::result::Result<T, Error>;

/// The end of a process that [`Cluster`](crate::Cluster) did not request.
#[derive(Clone, Debug)]
pub struct Exit {
    pub index: u32,
    pub status: ExitStatus,
    pub log: PathBuf,
    pub last_log_line: String,
}

impl Exit {
    /// Whether the process ended as SIGTERM requests. Until it has installed its handler, the signal itself ends it.
    pub fn is_orderly(&self) -> bool {
        self.status.success() || self.status.signal() == Some(Signal::TERM.as_raw())
    }
}

impl fmt::Display for Exit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { index, status, log, last_log_line } = self;
        write!(formatter, "validator {index} exited ({status}); {} ends with: {last_log_line}", log.display())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The request is wrong on any machine.
    #[error("{0}")]
    BadInput(String),
    /// This machine lacks a resource. The message says what to change.
    #[error("{0}")]
    Resource(String),
    #[error(transparent)]
    Config(#[from] tiercert_config::Error),
    #[error("cannot {action} {}", path.display())]
    Io { action: &'static str, path: PathBuf, source: io::Error },
    #[error("{0}")]
    Exited(Exit),
    #[error("no new block was saved within {timeout:?}; see the logs, such as {}", log.display())]
    Timeout { timeout: Duration, log: PathBuf },
    #[error("interrupted")]
    Interrupted,
}

impl Error {
    /// Whether the cause is in the caller's arguments or files.
    pub fn is_bad_input(&self) -> bool {
        match self {
            Self::BadInput(_) => true,
            Self::Config(error) => error.is_bad_input(),
            _ => false,
        }
    }

    /// Returns a converter, for `map_err`, of the error from performing `action` on `path`.
    pub(crate) fn describe_io(
        action: &'static str,
        path: impl Into<PathBuf>,
    ) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { action, path: path.into(), source }
    }
}
