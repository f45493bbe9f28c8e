//! A directory for the socket of a confined application.
//!
//! Landlock grants the creation of sockets for a whole subtree. Beside the keys, a socket could take the name of a file that
//! the node creates later. So the application listens in a directory of its own, and the configured address is a link.

use std::{
    fs, io,
    os::unix::{
        fs::{MetadataExt, symlink},
        net::SocketAddr,
    },
    path::{self, Path, PathBuf},
};

use rustix::process::geteuid;

use super::Confinement;
use crate::abci::Address;

/// Dropping it removes the link, in whose place an application of another configuration may have to listen.
pub struct SocketLink {
    path: PathBuf,
    pub target: Address,
}

impl SocketLink {
    /// Returns `None` if no protected path is below the directory of `path`, or the target is too long for a socket.
    pub fn create(path: &Path, confinement: &Confinement) -> io::Result<Option<Self>> {
        let (absolute_path, link_text) = (path::absolute(path)?, Address::get_link_text(path));
        let target = path.with_file_name(&link_text);
        let (Some(parent), Some(directory)) = (absolute_path.parent(), target.parent()) else {
            return Ok(None);
        };
        if SocketAddr::from_pathname(&target).is_err() || !confinement.has_protected_path_below(parent)? {
            return Ok(None);
        }
        fs::create_dir_all(directory)?;
        if !directory
            .symlink_metadata()
            .is_ok_and(|metadata| metadata.is_dir() && metadata.uid() == geteuid().as_raw())
        {
            return Err(io::Error::other(format!(
                "{} is not a directory of the node's user",
                directory.display()
            )));
        }
        fs::set_permissions(directory, parent.metadata()?.permissions())?;
        let target = Address::Unix(target);
        target.remove_socket_file()?;
        symlink(link_text, path)?;
        Ok(Some(Self { path: path.into(), target }))
    }
}

impl Drop for SocketLink {
    fn drop(&mut self) {
        // The next start removes a link that remains.
        let _ = fs::remove_file(&self.path);
    }
}
