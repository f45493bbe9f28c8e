//! The directory of the `devnet` command: one process at a time, resumable, and never left unusable.
//!
//! A setup writes its spec to `devnet.partial.json` first, and renames that to `devnet.json` last. The
//! files of an interrupted setup are set aside and not deleted, since a user may have run or replaced them.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use tiercert_config::GENESIS_FILE;

use crate::{
    ClusterSpec, Error, Layout, Result, prepare,
    prepare::{FOLLOWERS_DIRECTORY, MANIFEST_FILE, VALIDATORS_DIRECTORY},
};

const SPEC_FILE: &str = "devnet.json";
const PARTIAL_SPEC_FILE: &str = "devnet.partial.json";

/// Holds the lock on the directory. `cluster.json` exists only while the lock is held, or after a crash.
pub struct DevnetDirectory {
    path: PathBuf,
    lock: File,
}

impl DevnetDirectory {
    /// Creates and locks `path`, deletes a stale `cluster.json`, and sets aside the files of an interrupted setup.
    pub fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path).map_err(Error::describe_io("create the directory", path))?;
        let lock = File::open(path).map_err(Error::describe_io("open", path))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Resource(format!(
                "another devnet is running in {}: stop it, or pass another --dir",
                path.display()
            )),
            TryLockError::Error(source) => Error::describe_io("lock", path)(source),
        })?;
        let generated_names = [MANIFEST_FILE, GENESIS_FILE, VALIDATORS_DIRECTORY, FOLLOWERS_DIRECTORY];
        if path.join(SPEC_FILE).exists() {
            remove_entry(&path.join(MANIFEST_FILE))?;
        } else if path.join(PARTIAL_SPEC_FILE).exists() {
            quarantine_entries(path, &generated_names)?;
        } else if let Some(name) = generated_names.iter().find(|name| path.join(name).exists()) {
            return Err(Error::BadInput(format!(
                "{} contains {name} but no {SPEC_FILE}, so it is not a devnet directory: pass another --dir",
                path.display()
            )));
        }
        Ok(Self { path: path.to_owned(), lock })
    }

    /// Returns the spec of the chain in the directory, or `None` if there is none yet.
    pub fn read_spec(&self) -> Result<Option<ClusterSpec>> {
        let path = self.path.join(SPEC_FILE);
        Ok(path.exists().then(|| tiercert_config::read_json(&path)).transpose()?)
    }

    /// Sets up a new chain, with every validator local.
    pub fn create_chain(&self, spec: &ClusterSpec) -> Result<Layout> {
        let partial_path = self.path.join(PARTIAL_SPEC_FILE);
        tiercert_config::replace_json(&partial_path, spec)?;
        let layout = prepare(&self.path, spec, &spec.get_indices())?;
        fs::rename(&partial_path, self.path.join(SPEC_FILE))
            .and_then(|()| self.lock.sync_all())
            .map_err(Error::describe_io("rename", partial_path))?;
        Ok(layout)
    }
}

impl Drop for DevnetDirectory {
    fn drop(&mut self) {
        // The listed pids may soon belong to other processes. After a failure, `open` tries again.
        let _ = remove_entry(&self.path.join(MANIFEST_FILE));
        // Closing is not enough while a concurrent fork holds a copy of the descriptor.
        let _ = self.lock.unlock();
    }
}

/// Moves those of `names` that exist in `directory` to a new subdirectory.
fn quarantine_entries(directory: &Path, names: &[&str]) -> Result<()> {
    let mut targets = (1_u32..).map(|number| directory.join(format!("quarantine-{number}")));
    let target = targets.find(|target| target.symlink_metadata().is_err()).expect("a number is free");
    for name in names.iter().filter(|name| directory.join(name).symlink_metadata().is_ok()) {
        let path = directory.join(name);
        tracing::warn!("moving {} of an interrupted setup to {}", path.display(), target.display());
        fs::create_dir_all(&target)
            .and_then(|()| fs::rename(&path, target.join(name)))
            .map_err(Error::describe_io("move", path))?;
    }
    Ok(())
}

fn remove_entry(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(Error::describe_io("delete", path)),
    }
}
