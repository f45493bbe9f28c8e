//! Erases the copies of secrets that an interrupted `keygen`, `init` or `dkg` has left in a key directory.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use zeroize::Zeroizing;

use crate::{
    Error, Result, erase_file,
    file::{MAX_SECRET_BYTES, TEMPORARY_PREFIX, list_paths},
    read_text,
};

/// The directory of a setup chain has this prefix, and then this many hex digits of the chain's id.
pub(crate) const SETUP_PREFIX: &str = "setup-";
pub(crate) const SETUP_ID_LENGTH: usize = 8;

/// Tries every item, and returns the first error.
pub(crate) fn try_all<T>(
    items: impl IntoIterator<Item = T>,
    operation: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    items.into_iter().map(operation).fold(Ok(()), Result::and)
}

/// Erases the temporary files with a vote key or a share in `directory`, and the directories of its setup chains.
pub(crate) fn erase_leftovers(directory: &Path) -> Result<()> {
    let is_setup_name = |name: &str| {
        name.strip_prefix(SETUP_PREFIX)
            .is_some_and(|id| id.len() == SETUP_ID_LENGTH && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
    };
    let setup_result = try_all(list_paths(directory, is_setup_name)?, |path| {
        // Release 0.5.0 passed the share to `init` in this file.
        erase_file(&path.join("result.share"))?;
        erase_temporary_secrets(&path)?;
        fs::remove_dir_all(&path).map_err(|cause| Error::Write { path, cause })
    });
    setup_result.and(erase_temporary_secrets(directory))
}

fn erase_temporary_secrets(directory: &Path) -> Result<()> {
    try_all(list_paths(directory, |name| name.starts_with(TEMPORARY_PREFIX))?, |path| {
        // Another command may be writing a public file.
        let Some(metadata) = path.symlink_metadata().ok().filter(fs::Metadata::is_file) else {
            return Ok(());
        };
        let text = match read_text(&path, MAX_SECRET_BYTES) {
            Err(Error::Invalid(_)) => return Ok(()),
            result => Zeroizing::new(result?),
        };
        match ["\"vote_secret\"", "\"share_secret\""].iter().any(|key| text.contains(key)) {
            false => Ok(()),
            // The command was interrupted between `link` and `unlink`, so the content is that of the installed key.
            true if metadata.nlink() > 1 => {
                fs::remove_file(&path).map_err(|cause| Error::Write { path, cause })
            }
            true => erase_file(&path),
        }
    })
}
