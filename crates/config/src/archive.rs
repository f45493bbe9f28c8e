//! An archive has two marks: in its data directory, which outlasts a slip in the configuration, and in its
//! configuration, which outlasts the loss of that directory.

use std::path::Path;

use tiercert_storage::{Owner, Reader};
use tiercert_types::Height;

use crate::{
    Error, NodeConfig, NodeKeys, Result,
    file::{SECRET_MODE, parse_toml, read_toml_text, replace_file},
    read_genesis,
};

/// Durably forbids the node at `config_path` to prune.
pub fn mark_archive(config_path: &Path) -> Result<()> {
    let config = NodeConfig::read(config_path)?;
    let genesis = read_genesis(&config.genesis)?;
    let owner = NodeKeys::read(&config)?
        .map_or(Owner::Follower, |keys| Owner::from_vote_key(&genesis, &keys.vote_key));
    tiercert_storage::mark_archive(&config.data_dir, config.chain_id, owner)?;
    if config.archive {
        return Ok(());
    }
    let text = read_toml_text(config_path)?;
    // The owner of the directory may have replaced the file with a link to one that only root can read.
    parse_toml::<NodeConfig>(config_path, &text)?;
    let text = format!("# Other nodes rely on this one to keep every block.\narchive = true\n\n{text}");
    replace_file(config_path, &text, SECRET_MODE)
}

/// Refuses an archive that would prune, or that has.
pub fn check_archive(config: &NodeConfig, reader: &Reader) -> Result<()> {
    let earliest_height = reader.get_earliest_height();
    let cause = if !config.archive && !reader.is_archive() {
        return Ok(());
    } else if earliest_height > Height(1) {
        format!(
            "it is marked as an archive, but is pruned below height {earliest_height}. Give an archive an empty data_dir, \
             and another archive as an upstream"
        )
    } else if !config.archives.is_empty() {
        "it is marked as an archive, which never prunes: remove `archives` from the configuration".into()
    } else {
        return Ok(());
    };
    Err(Error::reject_file(&config.data_dir, cause))
}
