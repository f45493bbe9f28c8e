//! Confirms that the *gap*, the heights below a log's earliest one, follows the rules.
//!
//! It need not: a follower without keys may skip blocks that no archive holds and take its checkpoint from any endpoint,
//! a validator may start on its directory, and `sync-state` of release 0.5.0 did both on validators. A file records that
//! the gap is confirmed, so that a later outage of the archives stops no store vote.

use std::{fs, io, path::Path};

use anyhow::{Context, Result, ensure};
use tiercert_client::Endpoints;
use tiercert_config::replace_public_file;
use tiercert_storage::Reader;
use tiercert_types::{Genesis, Height};

use super::{
    archives::{ACCEPT_NO_LOSS, ArchiveHeights, NO_HEIGHTS, find_archived_height},
    checkpoints::{fetch_agreed_checkpoint, merge_checkpoints},
};
use crate::ceremony::{CeremonyFiles, read_epoch};

/// From its creation on, only the rules widen the gap.
///
/// Invariant: only an operator creates an empty one, which confirms that blocks are lost.
const FILE_NAME: &str = "gap.confirmed";
/// A file with any content describes one log, and is obsolete once that is lost.
const NODE_CONTENT: &[u8] = b"written by the node for its present log\n";

pub fn is_gap_confirmed(directory: &Path, reader: &Reader) -> bool {
    reader.get_earliest_height() == Height(1) || has_gap_confirmation(directory)
}

pub fn has_gap_confirmation(directory: &Path) -> bool {
    directory.join(FILE_NAME).exists()
}

fn has_node_confirmation(directory: &Path) -> bool {
    fs::metadata(directory.join(FILE_NAME)).is_ok_and(|metadata| metadata.len() > 0)
}

/// Also replaces an operator's file, so that it applies to no later log.
pub fn record_confirmed_gap(directory: &Path) -> Result<()> {
    if !has_node_confirmation(directory) {
        replace_public_file(&directory.join(FILE_NAME), NODE_CONTENT)?;
    }
    Ok(())
}

/// Removes the file of a lost log, so that a file beside an empty log is an operator's.
pub fn remove_obsolete_confirmation(directory: &Path, reader: &Reader) -> Result<()> {
    if reader.get_tip_height() == Height::ZERO && has_node_confirmation(directory) {
        forget_confirmed_gap(directory)?;
    }
    Ok(())
}

/// The skip that follows syncs the directory.
pub fn forget_confirmed_gap(directory: &Path) -> Result<()> {
    let path = directory.join(FILE_NAME);
    match fs::remove_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Returns the first height that `archives` lack.
pub async fn find_unarchived_height(archives: Option<&Endpoints>, genesis: &Genesis) -> Result<Height> {
    let archived_height =
        find_archived_height(archives, &genesis.chain_id, NO_HEIGHTS, ACCEPT_NO_LOSS).await?;
    Ok(archived_height.min(Height::MAX - 1) + 1)
}

/// Fails unless the gap is confirmed, or the `archives` that answer hold it. Returns whether they are enough to confirm it.
///
/// So the node votes while one of two archives is down, since the other has a copy of every block.
pub async fn confirm_gap(
    genesis: &Genesis,
    reader: &Reader,
    files: &CeremonyFiles,
    archives: Option<&Endpoints>,
) -> Result<bool> {
    let (directory, earliest_height) = (&files.config.data_dir, reader.get_earliest_height());
    if is_gap_confirmed(directory, reader) {
        return Ok(true);
    }
    let check = async {
        let archive_heights =
            ArchiveHeights::fetch(archives, &genesis.chain_id, NO_HEIGHTS, ACCEPT_NO_LOSS).await?;
        let unarchived_height = archive_heights.get_answered_height()?.min(earliest_height) + 1;
        ensure!(
            unarchived_height >= earliest_height,
            "the archives lack those from height {unarchived_height} on"
        );
        let (info, first_height) = read_epoch(genesis, reader, reader.get_epoch())?;
        if let Some(archives) = archives.filter(|_| first_height < earliest_height) {
            let heights = first_height..=reader.get_tip_height() + 1;
            let is_plausible = async |height| heights.contains(&height);
            let expected =
                fetch_agreed_checkpoint(archives, (&genesis.chain_id, &info), is_plausible).await?;
            let stored =
                files.read_checkpoint(info.epoch)?.filter(|stored| heights.contains(&stored.next_height));
            ensure!(
                stored.and_then(|stored| merge_checkpoints(stored, expected)).is_some(),
                "its checkpoint of epoch {} differs from that of the archives",
                info.epoch
            );
        }
        anyhow::Ok(archive_heights.get_archived_height().is_ok())
    };
    check.await.with_context(|| format!("this node has no blocks below height {earliest_height}"))
}
