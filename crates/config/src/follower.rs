//! Sets a follower up. It needs no vote log: with keys, its log starts as lost, since they may have voted before.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use tiercert_types::Genesis;

use crate::{
    ApplicationConfig, CONFIG_FILE, Error, NodeConfig, NodeKeys, ROSTER_ENTRY_FILE, Result,
    address::derive_listen_address,
    file::{SECRET_MODE, check_absent, create_file},
    genesis::{check_chain_id, check_possession},
    keys::{SHARE_KEY_FILE, TRANSPORT_KEY_FILE, VOTE_KEY_FILE},
    read_genesis, read_roster,
    secrets::find_erasure_record,
    setup::{install_genesis, set_data_directory},
};

#[derive(Clone, Debug)]
pub struct FollowerOptions {
    /// Receives the files. It may hold the output of `generate_keys`.
    pub directory: PathBuf,
    pub genesis: PathBuf,
    pub upstreams: Vec<String>,
    /// Accepts the keys of a validator of the genesis, which then votes without a share.
    pub is_without_share: bool,
    pub data_dir: Option<PathBuf>,
    /// Only for a follower with keys. The default derives from the address of its roster entry.
    pub listen_address: Option<SocketAddr>,
    pub api_address: Option<SocketAddr>,
    /// Its `genesis` is the file to copy.
    pub application: Option<ApplicationConfig>,
}

/// Checks the genesis and any keys, then writes a copy of the genesis and the configuration, which it returns.
pub fn initialize_follower(options: &FollowerOptions) -> Result<NodeConfig> {
    let directory = &options.directory;
    check_absent(&directory.join(CONFIG_FILE))?;
    let genesis = read_genesis(&options.genesis)?;
    check_chain_id(&genesis)
        .and_then(|()| check_possession(&genesis))
        .map_err(|cause| Error::reject_file(&options.genesis, cause))?;
    let mut config = NodeConfig::for_follower(genesis.chain_id, options.upstreams.clone());
    config.api.address = options.api_address.unwrap_or(config.api.address);
    config.listen_address = options.listen_address;
    config.application = options.application.clone();
    set_data_directory(&mut config, directory, options.data_dir.as_deref())?;
    add_keys(&mut config, options, &genesis)?;
    config.check(&genesis).map_err(Error::Invalid)?;
    config
        .application
        .iter_mut()
        .try_for_each(|application| application.install_genesis(directory, &genesis))?;
    install_genesis(&directory.join(&config.genesis), &genesis)?;
    // The service's user may not be able to create it, and `set-address` takes a validator's missing one for lost.
    if options.data_dir.is_some() || options.is_without_share {
        tiercert_storage::create_directory(&directory.join(&config.data_dir))?;
    }
    install_follower(directory, &config)?;
    Ok(config)
}

/// Adds the keys of the directory, if it has any. A leaver's erased vote key counts, since it owns the data directory.
fn add_keys(config: &mut NodeConfig, options: &FollowerOptions, genesis: &Genesis) -> Result<()> {
    let directory = &options.directory;
    let (vote_key, transport_key) = (Some(VOTE_KEY_FILE.into()), Some(TRANSPORT_KEY_FILE.into()));
    let with_keys = NodeConfig { vote_key, transport_key, ..config.clone() };
    let (resolved, vote_path) = (with_keys.clone().resolve_paths(directory), directory.join(VOTE_KEY_FILE));
    if !vote_path.try_exists().map_err(|cause| Error::Read { path: vote_path.clone(), cause })?
        && find_erasure_record(&resolved).is_none()
    {
        return Ok(());
    }
    let NodeKeys { vote_key, secrets, .. } = NodeKeys::read(&resolved)?.expect("`resolved` names both keys");
    *config = with_keys;
    // A validator that has run here, and has no share file, needs none after a change has dealt new shares.
    let has_lost_share =
        directory.join(config.get_floor_path()).exists() && !directory.join(SHARE_KEY_FILE).exists();
    if let Some(entry) = genesis.validators.iter().find(|entry| entry.vote_key == vote_key)
        && !(options.is_without_share || has_lost_share || secrets.is_none())
    {
        let cause = format!(
            "this is the key of validator {} of the genesis: pass --share, or --without-share if it has no \
             share.key, or use another directory for a follower",
            entry.index
        );
        return Err(Error::reject_file(&vote_path, cause));
    }
    if config.listen_address.is_none() {
        let entry_path = directory.join(ROSTER_ENTRY_FILE);
        if !entry_path.exists() {
            return Err(Error::reject_file(&entry_path, "the file is missing: pass --listen-address"));
        }
        let roster = read_roster(&[entry_path])?;
        config.listen_address = roster.first().map(|entry| derive_listen_address(&entry.address));
    }
    Ok(())
}

/// Creates `directory` with `config`. Only its owner can read the file, since an upstream's URL may hold a password.
pub fn install_follower(directory: &Path, config: &NodeConfig) -> Result<()> {
    create_file(&directory.join(CONFIG_FILE), &config.render_toml()?, SECRET_MODE)
}
