//! The data directory: its lock, its file names and durable renames.

use std::{
    fs::{self, File, TryLockError},
    path::{Path, PathBuf},
};

use crate::error::{Error, IoContext, Result, tolerate_corruption};

/// The segment that receives appends. Its fixed name makes its absence detectable.
pub const ACTIVE_NAME: &str = "active.log";
/// A new segment, until it is complete and durable.
pub const NEXT_NAME: &str = "next.tmp";
pub const INDEX_NAME: &str = "heights.index";
pub const REBUILT_INDEX_NAME: &str = "heights.tmp";

pub fn get_sealed_name(segment: u32) -> String {
    format!("{segment:010}.log")
}

/// An exclusively locked data directory.
pub struct Directory {
    pub path: PathBuf,
    handle: File,
}

/// Creates `path` and its missing ancestors durably.
fn create_directory(path: &Path) -> Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    fs::create_dir_all(path).add_context("create the directory", path)?;
    File::open(parent).and_then(|handle| handle.sync_all()).add_context("sync", parent)
}

impl Directory {
    /// Locks the directory at `path`, creating it if it is missing.
    pub fn lock(path: &Path) -> Result<Self> {
        let path = std::path::absolute(path).add_context("resolve", path)?;
        create_directory(&path)?;
        let handle = File::open(&path).add_context("open", &path)?;
        match handle.try_lock() {
            Ok(()) => Ok(Self { path, handle }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked { path }),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", &path),
        }
    }

    /// A name whose inode is corrupt is present.
    pub fn contains(&self, name: &str) -> Result<bool> {
        let path = self.path.join(name);
        Ok(tolerate_corruption(path.try_exists().add_context("inspect", &path))?.unwrap_or(true))
    }

    pub fn sync(&self) -> Result<()> {
        self.handle.sync_all().add_context("sync", &self.path)
    }

    /// Renames a file durably, replacing any file named `new_name`.
    pub fn rename(&self, old_name: &str, new_name: &str) -> Result<()> {
        let old_path = self.path.join(old_name);
        fs::rename(&old_path, self.path.join(new_name)).add_context("rename", &old_path)?;
        self.sync()
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        fs::remove_file(&path).add_context("remove", &path)
    }

    /// Returns the numbers of the sealed segments, ascending. Its cost grows with history.
    pub fn list_sealed_segments(&self) -> Result<Vec<u32>> {
        let mut segments = Vec::new();
        for entry in fs::read_dir(&self.path).add_context("list", &self.path)? {
            let name = entry.add_context("list", &self.path)?.file_name();
            segments.extend(name.to_str().and_then(|name| name.strip_suffix(".log")?.parse::<u32>().ok()));
        }
        segments.sort_unstable();
        Ok(segments)
    }
}

impl Drop for Directory {
    /// Unlocks explicitly, because a forked child shares the lock until it calls `exec`.
    fn drop(&mut self) {
        let _ = self.handle.unlock();
    }
}
