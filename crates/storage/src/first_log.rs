//! The first log of a validator, which states that it has never voted.
//!
//! It has a name of its own until the first start. So a backup from before that start, unpacked over the data
//! directory, overwrites no vote.

use std::{fs::File, path::Path};

use tiercert_types::{Hash, Height};

use crate::{
    checkpoint::Checkpoint,
    directory::{ACTIVE_NAME, Directory, INDEX_NAME, NEXT_NAME, get_quarantine_name},
    error::{Error, IoContext, Result},
    file::NamedFile,
    format::Identity,
    owner::Owner,
    sealed::find_segment,
};

const FIRST_NAME: &str = "first.log";
/// The first log, until it is complete and durable.
const INCOMPLETE_NAME: &str = "first.tmp";

/// Writes the first log of a new validator, unless an interrupted call has. Fails if `data_directory` holds any part of
/// another log.
pub fn initialize(data_directory: &Path, chain_id: Hash, owner: impl Into<Owner>) -> Result<()> {
    let (directory, identity) =
        (Directory::lock(data_directory)?, Identity { chain_id, owner: owner.into() });
    let refusal = Err(Error::AlreadyInitialized { path: directory.path.clone() });
    if has_started(&directory)? {
        return refusal;
    }
    match find_segment(&directory.path, FIRST_NAME, identity) {
        Err(Error::WrongChain { .. } | Error::WrongValidator { .. }) => refusal,
        Err(error) => Err(error),
        Ok(Some(_)) => directory.sync(),
        Ok(None) => {
            let file = NamedFile::create(directory.path.join(INCOMPLETE_NAME))?;
            Checkpoint::default().write_segment(file, identity, 1, 0, Height::ZERO, None)?.sync()?;
            directory.rename(INCOMPLETE_NAME, FIRST_NAME)
        }
    }
}

/// Creates `data_directory`, and fails unless it is writable and holds no log, so that [`initialize`] can succeed.
pub fn check_initializable(data_directory: &Path) -> Result<()> {
    let directory = Directory::lock(data_directory)?;
    if has_started(&directory)? || directory.contains(FIRST_NAME)? {
        return Err(Error::AlreadyInitialized { path: directory.path.clone() });
    }
    let path = directory.path.join(INCOMPLETE_NAME);
    NamedFile::create(path.clone())?;
    std::fs::remove_file(&path).add_context("remove", &path)
}

/// As [`initialize`], in a `data_directory` that must not exist. The caller syncs the file system before the validator
/// starts.
pub fn initialize_without_sync(data_directory: &Path, chain_id: Hash, owner: impl Into<Owner>) -> Result<()> {
    std::fs::create_dir(data_directory).add_context("create the directory", data_directory)?;
    NamedFile::create(data_directory.join(INDEX_NAME))?;
    let file = NamedFile::create(data_directory.join(FIRST_NAME))?;
    Checkpoint::default()
        .write_segment(file, Identity { chain_id, owner: owner.into() }, 1, 0, Height::ZERO, None)
        .map(drop)
}

/// Makes the first log the active segment, or sets it aside if the validator has started before.
pub fn activate_first_log(directory: &Directory, identity: Identity) -> Result<()> {
    if !directory.contains(FIRST_NAME)? {
        return Ok(());
    }
    if has_started(directory)? || find_segment(&directory.path, FIRST_NAME, identity)?.is_none() {
        return directory.quarantine_file(FIRST_NAME);
    }
    directory.rename(FIRST_NAME, ACTIVE_NAME)
}

/// Whether the directory holds any file that only a start writes.
fn has_started(directory: &Directory) -> Result<bool> {
    for name in [ACTIVE_NAME, NEXT_NAME, &get_quarantine_name(ACTIVE_NAME, 1)] {
        if directory.contains(name)? {
            return Ok(true);
        }
    }
    let index_path = directory.path.join(INDEX_NAME);
    let has_index = directory.contains(INDEX_NAME)?
        && NamedFile::open(index_path, File::options().read(true))?.get_length()? > 0;
    Ok(has_index || !directory.list_sealed_segments()?.is_empty())
}
