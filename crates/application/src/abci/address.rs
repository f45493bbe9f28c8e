//! The socket address of an application.

use std::{
    fmt, fs, io,
    os::unix::{fs::FileTypeExt, net::SocketAddr},
    path::{Path, PathBuf},
    str::FromStr,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// An IPv6 `host` has its brackets.
    Tcp {
        host: String,
        port: u16,
    },
    Unix(PathBuf),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("the application address is {0:?}, expected tcp://HOST:PORT or unix://PATH")]
    Malformed(String),
    #[error("the socket path {0:?} has a zero byte or more than 107 bytes")]
    InvalidPath(String),
}

impl Address {
    /// Returns where the link at `path` points while a confined application listens in a directory of its own.
    pub(crate) fn get_link_text(path: &Path) -> PathBuf {
        let mut text = path.file_name().unwrap_or_default().to_owned();
        text.push(".d/s");
        text.into()
    }

    /// Removes the socket file that an earlier process has left, on which no other could listen.
    pub fn remove_socket_file(&self) -> io::Result<()> {
        let Self::Unix(path) = self else { return Ok(()) };
        match path.symlink_metadata() {
            Ok(metadata) if metadata.file_type().is_socket() => fs::remove_file(path),
            Ok(_) if path.read_link().is_ok_and(|text| text == Self::get_link_text(path)) => {
                fs::remove_file(path)
            }
            Ok(_) => Err(io::Error::other("the file is not a socket")),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error),
        }
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        if let Some(path) = text.strip_prefix("unix://").filter(|path| !path.is_empty()) {
            SocketAddr::from_pathname(path).map_err(|_| AddressError::InvalidPath(path.into()))?;
            return Ok(Self::Unix(path.into()));
        }
        let parts = text.strip_prefix("tcp://").and_then(|authority| authority.rsplit_once(':'));
        match parts.map(|(host, port)| (host, port.parse())) {
            Some((host, Ok(port @ 1..))) if !host.is_empty() => Ok(Self::Tcp { host: host.into(), port }),
            _ => Err(AddressError::Malformed(text.into())),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp { host, port } => write!(formatter, "tcp://{host}:{port}"),
            Self::Unix(path) => write!(formatter, "unix://{}", path.display()),
        }
    }
}
