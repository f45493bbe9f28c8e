//! The files with which a development cluster prepares a change. The caller syncs them.

use std::path::Path;

use tiercert_types::Genesis;

use crate::{
    CONFIG_FILE, Error, Keys, NodeConfig, ROSTER_ENTRY_FILE, Result, RosterEntry,
    file::create_unsynced_files, keys::encode_entry,
};

/// Creates `directory` with all files of a follower that has `keys`.
pub fn install_joiner(directory: &Path, config: &NodeConfig, genesis: &Genesis, keys: &Keys) -> Result<()> {
    config.check(genesis).map_err(Error::Invalid)?;
    create_unsynced_files(directory, keys.encode_files())?;
    create_unsynced_files(directory, [(CONFIG_FILE, config.render_toml()?)])
}

/// Writes `keys` where `keygen` would, without a sync.
pub fn install_keys(directory: &Path, keys: &Keys) -> Result<()> {
    create_unsynced_files(directory, keys.encode_files())
}

/// Writes `entry` where `keygen` would.
pub fn install_roster_entry(directory: &Path, entry: &RosterEntry) -> Result<()> {
    create_unsynced_files(directory, [(ROSTER_ENTRY_FILE, encode_entry(entry))])
}
