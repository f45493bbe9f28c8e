//! The `--out` directory of a command: it has one writer at a time, and earlier results in it are set aside.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use tiercert_report::{REPLACED_RUN_PREFIX, RUN_FILES};
use tiercert_types::Hash;

use crate::{
    error::InputError,
    history::{is_history_name, read_header},
};

/// A regular file, since a network file system does not forward the lock on a directory.
const LOCK_FILE: &str = "bench.lock";

/// The right to write to a directory, until it is dropped. Only the hosts of one run or sweep can share it.
pub struct OutputDirectory {
    /// Each writer holds a shared lock on it. Its content is their `writer_id`.
    lock_file: File,
    lock_path: PathBuf,
}

impl OutputDirectory {
    /// Creates and locks `directory` for this process alone.
    pub fn lock(directory: &Path) -> anyhow::Result<Self> {
        Self::lock_shared(directory, rand::random(), || Ok(()))
    }

    /// Locks `directory` for the processes with `writer_id`, and sets aside its results and the histories of chains
    /// other than `chain_id`.
    pub(crate) fn lock_for_run(directory: &Path, writer_id: u64, chain_id: Hash) -> anyhow::Result<Self> {
        Self::lock_shared(directory, writer_id, || set_aside_results(directory, chain_id))
    }

    /// Locks `directory` for the processes with `writer_id`. `prepare` runs only if no other process has it.
    pub(crate) fn lock_shared(
        directory: &Path,
        writer_id: u64,
        prepare: impl Fn() -> io::Result<()>,
    ) -> anyhow::Result<Self> {
        let (lock_path, expected_content) = (directory.join(LOCK_FILE), format!("{writer_id:016x}\n"));
        let acquire_lock = || loop {
            fs::create_dir_all(directory)?;
            let file =
                File::options().read(true).write(true).create(true).truncate(false).open(&lock_path)?;
            match file.try_lock() {
                Ok(()) if !is_linked(&file, &lock_path)? => continue,
                Ok(()) => {
                    file.write_all_at(expected_content.as_bytes(), 0).and_then(|()| prepare())?;
                    file.unlock()?;
                }
                Err(TryLockError::WouldBlock) => {}
                Err(TryLockError::Error(error)) => return Err(error),
            }
            file.lock_shared()?;
            if is_linked(&file, &lock_path)? {
                let mut content = Vec::new();
                (&file).take(expected_content.len() as u64).read_to_end(&mut content)?;
                return Ok((file, content));
            }
        };
        let (lock_file, content) =
            acquire_lock().with_context(|| format!("cannot write to {}", directory.display()))?;
        ensure!(
            content == expected_content.as_bytes(),
            InputError(format!(
                "another `tiercert bench` command is writing to {}: choose another --out",
                directory.display()
            ))
        );
        Ok(Self { lock_file, lock_path })
    }
}

impl Drop for OutputDirectory {
    fn drop(&mut self) {
        let is_last_writer = self.lock_file.unlock().is_ok() && self.lock_file.try_lock().is_ok();
        if is_last_writer && is_linked(&self.lock_file, &self.lock_path).unwrap_or(false) {
            // A remaining file blocks nobody.
            let _ = fs::remove_file(&self.lock_path);
        }
    }
}

/// Whether `path` still names `file`. The last writer deletes the lock file, possibly after another has opened it.
fn is_linked(file: &File, path: &Path) -> io::Result<bool> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        metadata => Ok(metadata?.ino() == file.metadata()?.ino()),
    }
}

/// Moves the result files, and each history that is not known to be of `chain_id`, to a new subdirectory.
fn set_aside_results(directory: &Path, chain_id: Hash) -> io::Result<()> {
    let is_replaced = |name: &str| match is_history_name(name) {
        true => !read_header(&directory.join(name)).is_ok_and(|header| header.genesis.chain_id == chain_id),
        false => RUN_FILES.contains(&name),
    };
    let mut names = Vec::new();
    for entry in fs::read_dir(directory)? {
        names.extend(entry?.file_name().into_string().ok().filter(|name| is_replaced(name)));
    }
    if names.is_empty() {
        return Ok(());
    }
    let mut destinations = (1..).map(|number| directory.join(format!("{REPLACED_RUN_PREFIX}{number}")));
    let destination =
        destinations.find(|path| path.symlink_metadata().is_err()).expect("the range is endless");
    fs::create_dir(&destination)?;
    names.iter().try_for_each(|name| fs::rename(directory.join(name), destination.join(name)))?;
    tracing::info!("moved the earlier results to {}", destination.display());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writers_with_one_id_share_a_directory_and_only_the_first_prepares_it() {
        let directory = tempfile::tempdir().unwrap();
        let lock = |writer_id| OutputDirectory::lock_for_run(directory.path(), writer_id, Hash::default());
        let first = lock(1).unwrap();
        let history_path = directory.path().join("history-0-0.jsonl.gz");
        fs::write(&history_path, "").unwrap();
        let second = lock(1).unwrap();
        drop(first);
        assert!(lock(2).err().unwrap().to_string().contains("choose another --out") && history_path.exists());
        drop(second);
        drop(lock(2).unwrap());
        let names = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(Vec::from_iter(names), ["replaced-run-1"]);
        assert!(directory.path().join("replaced-run-1/history-0-0.jsonl.gz").exists());
    }
}
