//! The file in the data directory that names the control socket, and authenticates its two sides.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::{
        linux::net::SocketAddrExt,
        unix::{
            fs::{MetadataExt, OpenOptionsExt},
            net::SocketAddr,
        },
    },
    path::Path,
};

use serde::{Deserialize, Serialize};
use tiercert_types::{ByteArray, Hash};

pub const TOKEN_FILE: &str = "control.token";

/// Valid for one process.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tokens {
    /// Random, so that no other user can take the name of the socket first.
    socket_id: u64,
    pub request: Hash,
    /// Another user can take the name after a crash. That user then learns `request`, but not this token.
    pub response: Hash,
}

impl Tokens {
    pub fn generate() -> Self {
        Self {
            socket_id: rand::random(),
            request: ByteArray(rand::random()),
            response: ByteArray(rand::random()),
        }
    }

    pub fn read_file(data_directory: &Path) -> io::Result<Self> {
        Ok(serde_json::from_slice(&fs::read(data_directory.join(TOKEN_FILE))?)?)
    }

    /// The caller holds the lock of `data_directory`. A restored file may have any mode, so it is not reused.
    pub fn write_file(&self, data_directory: &Path) -> io::Result<()> {
        let path = data_directory.join(TOKEN_FILE);
        match fs::remove_file(&path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?
            .write_all(&serde_json::to_vec(self)?)
    }

    /// The name includes the inode of `data_directory`, so a copy of that directory does not lead to the original's validator.
    pub fn compute_socket_address(&self, data_directory: &Path) -> io::Result<SocketAddr> {
        let directory = fs::metadata(data_directory)?;
        SocketAddr::from_abstract_name(format!(
            "tiercert/{:x}/{:x}/{:x}",
            directory.dev(),
            directory.ino(),
            self.socket_id
        ))
    }
}
