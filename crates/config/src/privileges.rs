//! Keeps root from writing on behalf of the user who owns a node's directory.
//!
//! That user controls every link there, and every path in the configuration. No check of a path can exclude a race with
//! it, so the kernel checks instead: root gives up all rights to write that the owner lacks.

use std::{io, os::unix::fs::MetadataExt, path::Path};

use rustix::{
    process::{Gid, Uid, geteuid, parent_process_death_signal, set_parent_process_death_signal},
    thread::{
        CapabilitySet, CapabilitySets, capabilities, set_capabilities, set_keep_capabilities,
        set_thread_groups, set_thread_res_gid, set_thread_res_uid,
    },
};

use crate::{Error, NodeConfig, Result, file::list_paths};

/// Replaces the group root, which may write more than the owner can.
const NOBODY_GROUP_ID: u32 = 65_534;

/// If root runs this process and another user owns `directory` or the link to it, the process becomes that user. It can
/// still read all files, such as the operator's arguments. A missing `directory` has no effect.
///
/// Call it before the first thread starts: only later threads inherit the user.
pub fn switch_to_directory_owner(directory: &Path) -> Result<()> {
    // A trailing slash or dot would make `symlink_metadata` follow a link.
    let path = std::path::PathBuf::from_iter(Path::new(".").join(directory).components());
    let mut entries = [path.symlink_metadata(), path.metadata()].into_iter().flatten();
    let Some(owned) = entries.find(|metadata| metadata.uid() != 0 && geteuid().is_root()) else {
        return Ok(());
    };
    let (user_id, group_id) = (owned.uid(), if owned.gid() == 0 { NOBODY_GROUP_ID } else { owned.gid() });
    tracing::info!("running as user {user_id}, who owns {}", directory.display());
    switch_user(Uid::from_raw(user_id), Gid::from_raw(group_id)).map_err(|cause| {
        Error::reject_file(directory, format!("cannot switch to its owner, user {user_id}: {cause}"))
    })
}

/// As [`switch_to_directory_owner`], for the directory of `config_path`. If that is root's, a command that `writes_data`
/// becomes the owner of the data directory. Root keeps a node whose configuration, data directory and log are its own.
/// The log alone shows nothing, since the owner of a directory can rename root's files in it.
pub fn switch_to_node_owner(config_path: &Path, writes_data: bool) -> Result<()> {
    let belongs_to_root = |path: &Path| {
        path.symlink_metadata().is_ok_and(|metadata| !metadata.is_symlink() && metadata.uid() == 0)
    };
    // The command reports an invalid configuration, and must be the first to read a pipe.
    let config =
        (geteuid().is_root() && config_path.is_file()).then(|| NodeConfig::read(config_path).ok()).flatten();
    let has_data_of_root = |NodeConfig { data_dir, .. }: &NodeConfig| {
        let mut log_paths = list_paths(data_dir, |name| name.ends_with(".log")).into_iter().flatten();
        belongs_to_root(&std::path::PathBuf::from_iter(data_dir.components()))
            && log_paths.any(|path| belongs_to_root(&path))
    };
    if belongs_to_root(config_path) && config.as_ref().is_some_and(has_data_of_root) {
        return Ok(());
    }
    config_path.parent().map_or(Ok(()), switch_to_directory_owner)?;
    config.filter(|_| writes_data).map_or(Ok(()), |config| switch_to_directory_owner(&config.data_dir))
}

fn switch_user(user_id: Uid, group_id: Gid) -> io::Result<()> {
    let retained = capabilities(None)?.permitted & CapabilitySet::DAC_READ_SEARCH;
    // A change of the user clears it.
    let death_signal = parent_process_death_signal()?;
    set_keep_capabilities(true)?;
    set_thread_groups(&[])?;
    set_thread_res_gid(group_id, group_id, group_id)?;
    set_thread_res_uid(user_id, user_id, user_id)?;
    let inheritable = CapabilitySet::empty();
    set_capabilities(None, CapabilitySets { effective: retained, permitted: retained, inheritable })?;
    Ok(set_parent_process_death_signal(death_signal)?)
}
