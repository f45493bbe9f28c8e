//! The data directory: its lock, its file names and durable renames.

use std::{
    fmt::Display,
    fs::{self, File, TryLockError},
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    str::FromStr,
};

use crate::{
    error::{Error, IoContext, Result},
    file::{NO_FOLLOW, NamedFile, is_detached},
};

/// The segment that receives appends. Its fixed name makes its absence detectable.
pub const ACTIVE_NAME: &str = "active.log";
/// A new segment, until it is complete and durable.
pub const NEXT_NAME: &str = "next.tmp";
pub const INDEX_NAME: &str = "heights.index";
pub const REBUILT_INDEX_NAME: &str = "heights.tmp";
/// An empty file that exists while the index lacks entries that were unreadable or absent when it was replaced.
pub const INCOMPLETE_INDEX_NAME: &str = "heights.incomplete";
/// An empty file that forbids pruning.
pub const ARCHIVE_NAME: &str = "archive";
/// Network file systems pass the lock of a regular file to their server, but not that of a directory.
const LOCK_NAME: &str = "lock";

/// The name that the file `name` gets when it is set aside. No start reads such a file.
pub fn get_quarantine_name(name: &str, number: u32) -> String {
    format!("{name}.quarantine-{number}")
}

pub fn get_sealed_name(segment: u32) -> String {
    format!("{segment:010}.log")
}

/// An exclusively locked data directory.
pub struct Directory {
    pub path: PathBuf,
    handle: File,
    lock_file: File,
}

/// Creates `path` and its missing ancestors durably.
pub fn create_directory(path: &Path) -> Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    fs::create_dir_all(path).add_context("create the directory", path)?;
    sync_parent(path)
}

/// Makes the directory entry of `path` durable.
pub fn sync_parent(path: &Path) -> Result<()> {
    let path = path.canonicalize().add_context("resolve", path)?;
    let parent = path.parent().unwrap_or(&path);
    File::open(parent).and_then(|handle| handle.sync_all()).add_context("sync", parent)
}

fn lock_exclusively(file: &File, directory: &Path) -> Result<()> {
    match file.try_lock() {
        Ok(()) => Ok(()),
        Err(TryLockError::WouldBlock) => Err(Error::Locked { path: directory.to_owned() }),
        Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", directory),
    }
}

/// Whether a process of any release has the log in `directory` open.
pub fn is_directory_locked(directory: &Path) -> bool {
    File::open(directory.join(LOCK_NAME))
        .is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)))
}

impl Directory {
    /// Locks the directory at `path`, creating it if it is missing.
    pub fn lock(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path).add_context("resolve", path)?;
        create_directory(&path)?;
        let handle = File::open(&path).add_context("open", &path)?;
        // The lock of the directory itself still holds after the lock file is deleted.
        lock_exclusively(&handle, &path)?;
        let lock_file = NamedFile::open(
            path.join(LOCK_NAME),
            File::options().write(true).create(true).custom_flags(NO_FOLLOW),
        )?
        .file;
        lock_exclusively(&lock_file, &path)?;
        Ok(Self { path, handle, lock_file })
    }

    /// A symbolic link is present even if its target is not.
    pub fn contains(&self, name: &str) -> Result<bool> {
        let path = self.path.join(name);
        match path.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            result => result.map(|_| true).add_context("inspect", &path),
        }
    }

    pub fn sync(&self) -> Result<()> {
        self.handle.sync_all().add_context("sync", &self.path)
    }

    /// Creates the empty file `name` durably.
    pub fn create_marker(&self, name: &str) -> Result<()> {
        NamedFile::create(self.path.join(name))?.sync()?;
        self.sync()
    }

    /// Makes the entries that lead to the directory durable, since a restore may have created them.
    pub fn sync_ancestors(&self) -> Result<()> {
        let path = self.path.canonicalize().add_context("resolve", &self.path)?;
        let device = self.handle.metadata().add_context("inspect", &path)?.dev();
        for ancestor in path.ancestors().skip(1) {
            if ancestor.metadata().add_context("inspect", ancestor)?.dev() != device {
                break;
            }
            match File::open(ancestor) {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => return self.sync_file_system(),
                result => result.and_then(|handle| handle.sync_all()).add_context("sync", ancestor)?,
            }
        }
        Ok(())
    }

    /// It also waits for the writes of other programs.
    pub fn sync_file_system(&self) -> Result<()> {
        rustix::fs::syncfs(&self.handle)
            .map_err(Into::into)
            .add_context("sync the file system of", &self.path)
    }

    /// Renames a file durably, after it sets aside any file named `new_name`.
    pub fn rename(&self, old_name: &str, new_name: &str) -> Result<()> {
        self.quarantine_file(new_name)?;
        self.replace(old_name, new_name)
    }

    /// Renames a file durably, and deletes any file named `new_name`. It is only for derived data.
    pub fn replace(&self, old_name: &str, new_name: &str) -> Result<()> {
        let old_path = self.path.join(old_name);
        fs::rename(&old_path, self.path.join(new_name)).add_context("rename", &old_path)?;
        self.sync()
    }

    /// Gives the file `name`, if it exists, the first free name of [`get_quarantine_name`].
    pub fn quarantine_file(&self, name: &str) -> Result<()> {
        if !self.contains(name)? {
            return Ok(());
        }
        let mut number = 1;
        while self.contains(&get_quarantine_name(name, number))? {
            number += 1;
        }
        let new_name = get_quarantine_name(name, number);
        tracing::warn!("{} is not usable: it is kept as {new_name}", self.path.join(name).display());
        self.replace(name, &new_name)
    }

    /// Frees the name [`NEXT_NAME`]. An empty file is deleted, or each start on a full disk would add one.
    pub fn clear_next_segment(&self) -> Result<()> {
        let path = self.path.join(NEXT_NAME);
        if path.symlink_metadata().is_ok_and(|metadata| metadata.len() == 0) {
            return fs::remove_file(&path).add_context("remove", &path);
        }
        self.quarantine_file(NEXT_NAME)
    }

    pub fn list_sealed_segments(&self) -> Result<Vec<u32>> {
        list_sealed_segments(&self.path)
    }

    /// Fails if `path` has come to name another directory than the locked one, or none.
    pub fn ensure_attached(&self) -> Result<()> {
        if is_detached(&self.handle, &self.path)? {
            return Err(Error::DirectoryReplaced { path: self.path.clone() });
        }
        Ok(())
    }
}

/// Returns the numbers in the names that [`get_sealed_name`] can give, ascending. Its cost grows with history.
pub fn list_sealed_segments(directory: &Path) -> Result<Vec<u32>> {
    list_numbered_files(directory, "log")
}

/// Returns the numbers of the files whose name is a number, padded to ten digits, and `extension`, ascending.
pub fn list_numbered_files<T: FromStr + Display + Ord>(directory: &Path, extension: &str) -> Result<Vec<T>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        let name = entry.add_context("list", directory)?.file_name();
        let number = name.to_str().and_then(|name| name.split_once('.')?.0.parse::<T>().ok());
        numbers.extend(number.filter(|number| name == *format!("{number:010}.{extension}")));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

impl Drop for Directory {
    /// Unlocks explicitly, because a forked child shares the lock until it calls `exec`.
    fn drop(&mut self) {
        let _ = self.lock_file.unlock();
        let _ = self.handle.unlock();
    }
}
