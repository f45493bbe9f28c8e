//! The mark of a data directory that keeps every block, and on which nodes that prune rely.

use std::path::Path;

use tiercert_types::{Hash, Height};

use crate::{
    directory::{ACTIVE_NAME, ARCHIVE_NAME, Directory, NEXT_NAME},
    error::{Error, Result},
    format::Identity,
    owner::Owner,
    sealed::{find_newest_segment, find_segment},
};

/// Durably forbids the log in `data_directory` to prune. The log need not exist yet. Fails if it has pruned already.
pub fn mark_archive(data_directory: &Path, chain_id: Hash, owner: impl Into<Owner>) -> Result<()> {
    let (directory, identity) =
        (Directory::lock(data_directory)?, Identity { chain_id, owner: owner.into() });
    let segments = [
        find_segment(&directory.path, ACTIVE_NAME, identity)?,
        find_segment(&directory.path, NEXT_NAME, identity)?,
        find_newest_segment(&directory, identity, 0)?,
    ];
    let pruned_height =
        segments.iter().flatten().map(|(_, header)| header.pruned_height).max().unwrap_or_default();
    if pruned_height > Height::ZERO {
        return Err(Error::Pruned { height: Height(1), earliest_height: pruned_height + 1 });
    }
    directory.create_marker(ARCHIVE_NAME)
}
