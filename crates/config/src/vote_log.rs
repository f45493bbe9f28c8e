//! An operator's statement on the vote log of a stopped validator: that it is restored, or that it is current.

use std::{os::unix::fs::MetadataExt, path::Path};

use tiercert_storage::{Owner, Writer};
use tiercert_types::{DurableState, Height, ValidatorIndex};

use crate::{Error, NodeConfig, NodeKeys, Result, file::list_paths, read_genesis};

/// Marks the log as a copy, from which the validator never resumes. The floor file passes the mark on to any log
/// that replaces this one before it has recovered.
pub fn mark_log_restored(config_path: &Path) -> Result<()> {
    let config = NodeConfig::read(config_path)?;
    let cause = "there is no vote log to mark. If the disk is not mounted, mount it and repeat this command. A validator \
                 that starts with an empty data directory needs no mark";
    let (mut writer, state) =
        open_log(&config)?.ok_or_else(|| Error::reject_file(&config.data_dir, cause))?;
    // The mark adds a segment, which could hide that the log is behind. An unusable floor file must not prevent the mark.
    if let Err(error) = writer.attach_floor_file(config.get_floor_path()) {
        tracing::warn!("only this data directory is marked: {error}");
    }
    writer.set_restored(true)?;
    if state.is_lost {
        let cause = "the vote log is lost, as after a start on an empty directory. If the disk is not mounted, mount it \
                     and repeat this command. Otherwise start the validator: a lost log needs no mark";
        return Err(Error::reject_file(&config.data_dir, cause));
    }
    Ok(())
}

/// Removes the mark of a copy, and returns the stored height. `has_never_started` confirms a log without a vote, which
/// every backup of the keys may hold. `undoes_restored` confirms one that [`mark_log_restored`] has marked.
pub fn mark_log_current(
    config_path: &Path,
    has_never_started: bool,
    undoes_restored: bool,
) -> Result<Height> {
    let config = NodeConfig::read(config_path)?;
    let reject_log = |cause| Err(Error::reject_file(&config.data_dir, cause));
    let Some((mut writer, state)) = open_log(&config)?.filter(|(_, state)| !state.is_lost) else {
        return reject_log(
            "the vote log is missing, damaged or lacks a vote that a peer has shown, so it is not current",
        );
    };
    if writer.attach_floor_file(config.get_floor_path())? {
        let cause = format!(
            "{} shows that this validator has since used a later vote log, so this one is not current. Put that data \
             directory back: a mounted disk may hide it",
            config.get_floor_path().display()
        );
        return Err(Error::reject_file(&config.data_dir, cause));
    }
    if writer.is_restored() && !undoes_restored {
        return reject_log(
            "the vote log is marked as restored, or has replaced one that was, and has not recovered since, so it may \
             lack votes. Pass --undo-mark-restored only if it is the log with which this validator last voted, or a \
             backup that was taken after that",
        );
    }
    // A catch-up adds blocks and certificates to such a log, but neither a floor nor a vote.
    let is_copy = state.is_copy || writer.is_restored();
    if is_copy && !writer.has_voted() && !has_never_started {
        return reject_log(
            "the vote log holds no vote, like a backup from before the first start. Pass --never-started only if this \
             validator has never run on any other data directory",
        );
    }
    writer.set_restored(false)?;
    Ok(state.get_tip_height())
}

pub(crate) fn has_log(data_directory: &Path) -> Result<bool> {
    Ok(!list_paths(data_directory, |name| name.ends_with(".log"))?.is_empty())
}

/// Returns `None` if the data directory does not exist or holds no segment.
fn open_log(config: &NodeConfig) -> Result<Option<(Writer, DurableState)>> {
    let path = &config.data_dir;
    if !has_log(path)? {
        return Ok(None);
    }
    check_directory_owner(path)?;
    let log_owner = match config.index {
        Some(index) => ValidatorIndex(index).into(),
        None => {
            let keys = NodeKeys::read(config)?
                .ok_or_else(|| Error::reject_file(path, "a follower without keys has no vote log"))?;
            Owner::from_vote_key(&read_genesis(&config.genesis)?, &keys.vote_key)
        }
    };
    let (writer, _, state) = tiercert_storage::open(path, config.chain_id, log_owner)?;
    Ok(Some((writer, state)))
}

/// Refuses root in another user's directory. A directory that is missing or unreadable passes.
pub fn check_directory_owner(path: &Path) -> Result<()> {
    let owner = path.metadata().map_or(0, |metadata| metadata.uid());
    if owner != 0 && rustix::process::geteuid().is_root() {
        let cause = format!(
            "run this command as the directory's owner, user {owner}, who could not write a log of root"
        );
        return Err(Error::reject_file(path, cause));
    }
    Ok(())
}
