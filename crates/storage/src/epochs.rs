//! Keeps each [`EpochStart`] in a file of its own, which no pruning deletes.
//!
//! The file is durable before the first segment of its epoch becomes the active one. A file above the log's epoch is
//! therefore what an interrupted entry has left, and is not served.

use std::path::Path;

use rangemap::RangeSet;
use tiercert_types::{Epoch, EpochStart, Hash};

use crate::{
    directory::{Directory, list_numbered_files},
    error::{Error, Result, tolerate_corruption, tolerate_damage},
    file::NamedFile,
    value_file::{read_value, write_value_file},
};

const EXTENSION: &str = "epoch";
const INCOMPLETE_NAME: &str = "epoch.tmp";
/// With more files, a start syncs the whole file system instead of each, which bounds its duration.
const MAX_SYNCED_FILE_COUNT: usize = 256;

fn get_file_name(epoch: Epoch) -> String {
    format!("{epoch:010}.{EXTENSION}")
}

/// Makes the next read of the file of `epoch` come from the disk. It is only a hint.
pub fn evict_epoch_file(directory: &Path, epoch: Epoch) {
    if let Ok(Some(file)) = NamedFile::find(directory.join(get_file_name(epoch))) {
        file.evict_cache();
    }
}

/// Returns `None` if the file is missing, unreadable or damaged, or is for another chain or epoch.
pub fn read_epoch_file(directory: &Path, chain_id: Hash, epoch: Epoch) -> Result<Option<EpochStart>> {
    let result = NamedFile::find(directory.join(get_file_name(epoch)))
        .and_then(|file| file.map_or(Ok(None), |file| read_value::<(Hash, EpochStart)>(&file)));
    let Some((found_chain_id, start)) = tolerate_damage(result)?.flatten() else { return Ok(None) };
    Ok((found_chain_id == chain_id && start.info.epoch == epoch).then_some(start))
}

/// Returns the start in the highest epoch file, or `None` without one. It takes no lock, so the node may be running.
pub fn read_latest_epoch_start(directory: &Path, chain_id: Hash) -> Result<Option<EpochStart>> {
    let epochs = if directory.exists() {
        list_numbered_files::<u64>(directory, EXTENSION)?
    } else {
        Default::default()
    };
    let Some(epoch) = epochs.into_iter().max().map(Epoch) else { return Ok(None) };
    read_epoch_file(directory, chain_id, epoch)?.map(Some).ok_or(Error::DamagedEpoch { epoch })
}

/// Stores `start` durably, and sets aside a file of its epoch with any other content.
pub fn write_epoch_file(directory: &Directory, chain_id: Hash, start: &EpochStart) -> Result<()> {
    directory.ensure_attached()?;
    write_value_file(directory.path.join(INCOMPLETE_NAME), &(chain_id, start))?.sync()?;
    let name = get_file_name(start.info.epoch);
    if read_epoch_file(&directory.path, chain_id, start.info.epoch)?.as_ref() != Some(start) {
        directory.quarantine_file(&name)?;
    }
    directory.replace(INCOMPLETE_NAME, &name)
}

/// Makes the files durable, since a restored copy may exist only in the page cache. Returns the epochs from 1 to
/// `last_epoch` that have no file.
pub fn sync_epoch_files(directory: &Directory, last_epoch: Epoch) -> Result<RangeSet<u64>> {
    let epochs = list_numbered_files::<u64>(&directory.path, EXTENSION)?;
    if epochs.len() > MAX_SYNCED_FILE_COUNT {
        directory.sync_file_system()?;
    } else {
        for &epoch in &epochs {
            let file =
                tolerate_corruption(NamedFile::find(directory.path.join(get_file_name(Epoch(epoch)))))?;
            file.flatten().as_ref().map_or(Ok(()), NamedFile::sync)?;
        }
    }
    let all_epochs = 1..last_epoch.0.saturating_add(1);
    let present = epochs.into_iter().filter(|epoch| all_epochs.contains(epoch)).map(|epoch| epoch..epoch + 1);
    Ok(RangeSet::from_iter(present).gaps(&all_epochs).collect())
}
