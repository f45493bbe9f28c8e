//! Sets a validator up once, and loads it at every start.
//!
//! A first vote log tells a validator that it has never voted, so writing a second one could let it vote
//! twice. The log is written before the share is marked as initialized and the configuration exists, so a
//! validator that can start has had its first log, and a marked share never gets another.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use tiercert_crypto::{BlsScheme, ShareSecret, run_and_erase_stack};
use tiercert_types::{Genesis, GenesisValidator, ValidatorIndex};

use crate::{
    ApplicationConfig, CONFIG_FILE, DATA_DIRECTORY, Error, Keys, NodeConfig, NodeKeys, Result,
    address::derive_listen_address,
    file::{PUBLIC_MODE, SECRET_MODE, create_file, create_unsynced_files, encode_json},
    genesis::{check_chain_id, check_possession, check_public_keys},
    keys::{SHARE_KEY_FILE, ShareFile, encode_secret},
    node::read_config_and_genesis,
    read_genesis,
};

/// All that a validator needs to start, checked against the genesis.
pub struct ValidatorSetup {
    /// Its paths are resolved.
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub index: ValidatorIndex,
    pub scheme: BlsScheme,
    pub transport_seed: [u8; 32],
}

/// All that a node needs to start in any role.
pub struct NodeSetup {
    /// Its paths are resolved.
    pub config: NodeConfig,
    pub genesis: Arc<Genesis>,
    pub keys: Option<NodeKeys>,
    /// Why the share or the transport key of a validator of the genesis cannot serve in epoch 0. A later epoch may have
    /// replaced either.
    pub genesis_key_error: Option<Error>,
}

#[derive(Clone, Debug)]
pub struct InitOptions {
    /// Holds the output of `generate_keys`, and receives the other files.
    pub directory: PathBuf,
    pub genesis: PathBuf,
    pub share: PathBuf,
    pub data_dir: Option<PathBuf>,
    /// The default is the port of the validator's genesis address, on all interfaces unless that is a loopback one.
    pub listen_address: Option<SocketAddr>,
    pub api_address: Option<SocketAddr>,
    /// Its `genesis` is the file to copy.
    pub application: Option<ApplicationConfig>,
}

#[derive(Debug)]
pub struct Initialization {
    /// Its paths are resolved.
    pub config: NodeConfig,
    pub index: u32,
    /// False if the share was initialized before, so that only the lost configuration was written.
    pub is_first_log_written: bool,
}

/// Reads a node's configuration, genesis and secrets. The pinned `chain_id` stands in for a repeated check
/// of the proofs of possession, and no other validator's key is decoded.
pub fn load_node(config_path: &Path) -> Result<NodeSetup> {
    let (config, genesis) = read_translated_genesis(config_path)?;
    let keys = NodeKeys::read(&config)?;
    let mut genesis_key_error = None;
    if let Some((index, keys)) = config.index.zip(keys.as_ref().filter(|keys| keys.secrets.is_some())) {
        genesis_key_error =
            run_and_erase_stack(|| read_share_and_load_secrets(config.clone(), genesis.clone()).err());
        if let Some(error) =
            genesis_key_error.take_if(|_| genesis.validators[index as usize].vote_key != keys.vote_key)
        {
            return Err(error);
        }
    }
    Ok(NodeSetup { config, genesis, keys, genesis_key_error })
}

/// As [`load_node`], for a validator of the genesis in epoch 0.
pub fn load_validator(config_path: &Path) -> Result<ValidatorSetup> {
    let (config, genesis) = read_translated_genesis(config_path)?;
    if config.index.is_none() {
        return Err(Error::reject_file(config_path, "this is the configuration of a follower"));
    }
    read_share_and_load_secrets(config, genesis)
}

fn read_translated_genesis(config_path: &Path) -> Result<(NodeConfig, Arc<Genesis>)> {
    let (config, mut genesis) = read_config_and_genesis(config_path)?;
    for entry in &mut genesis.validators {
        entry.address = config.development.translate_address(&entry.address, entry.index);
    }
    Ok((config, Arc::new(genesis)))
}

fn read_share_and_load_secrets(config: NodeConfig, genesis: Arc<Genesis>) -> Result<ValidatorSetup> {
    let share =
        ShareFile::read(config.share_key.as_ref().expect("a configuration with index has share_key"))?;
    load_secrets(config, genesis, share.share_secret)
}

/// Applies the option `--data-dir` of a node in `directory`. `config` must have its application already.
pub(crate) fn set_data_directory(
    config: &mut NodeConfig,
    directory: &Path,
    data_dir: Option<&Path>,
) -> Result<()> {
    if let Some(path) = data_dir {
        config.data_dir = std::path::absolute(path).map_err(|cause| Error::reject_file(path, cause))?;
    }
    let directory = std::path::absolute(directory).map_err(|cause| Error::reject_file(directory, cause))?;
    if directory.starts_with(&config.data_dir) {
        return Err(Error::reject_file(&config.data_dir, "the data directory must not contain the keys"));
    }
    if let Some(application) = &mut config.application
        && directory.join(&config.data_dir) != directory.join(DATA_DIRECTORY)
    {
        application.use_data_disk(&directory, &config.data_dir);
    }
    Ok(())
}

/// Writes `genesis` to `path`, unless that holds it already.
pub(crate) fn install_genesis(path: &Path, genesis: &Genesis) -> Result<()> {
    if !path.exists() {
        create_file(path, &encode_json(genesis), PUBLIC_MODE)
    } else if read_genesis(path)? != *genesis {
        Err(Error::Exists { path: path.to_owned() })
    } else {
        Ok(())
    }
}

/// Checks the genesis and the secrets, then writes the first vote log, the share, a copy of the genesis and the
/// configuration.
pub fn initialize_validator(options: &InitOptions) -> Result<Initialization> {
    initialize_with_share(options, || ShareFile::read(&options.share))
}

/// As [`initialize_validator`], where `options.share` only names the result of `read_share` in errors.
pub(crate) fn initialize_with_share(
    options: &InitOptions,
    read_share: impl FnOnce() -> Result<ShareFile> + Send,
) -> Result<Initialization> {
    run_and_erase_stack(|| check_and_install(options, read_share))
}

/// Returns the checked configuration of validator `index`.
pub(crate) fn prepare_config(options: &InitOptions, genesis: &Genesis, index: u32) -> Result<NodeConfig> {
    let listen_address = options
        .listen_address
        .unwrap_or_else(|| derive_listen_address(&genesis.validators[index as usize].address));
    let mut config = NodeConfig::new(index, genesis.chain_id, listen_address);
    config.api.address = options.api_address.unwrap_or(config.api.address);
    config.application = options.application.clone();
    set_data_directory(&mut config, &options.directory, options.data_dir.as_deref())?;
    config.check(genesis).map_err(Error::Invalid)?;
    Ok(config)
}

fn check_and_install(
    options: &InitOptions,
    read_share: impl FnOnce() -> Result<ShareFile>,
) -> Result<Initialization> {
    let directory = &options.directory;
    let config_path = directory.join(CONFIG_FILE);
    if config_path.exists() {
        let cause = "this validator is already initialized. A lost data directory needs no `init`: start the \
                     validator, and it recovers from its peers";
        return Err(Error::reject_file(&config_path, cause));
    }
    let genesis = Arc::new(read_genesis(&options.genesis)?);
    let share = read_share()?;
    let entry = genesis.validators.get(share.index as usize).filter(|_| share.chain_id == genesis.chain_id);
    let Some(entry) = entry else {
        let cause = format!("the share is not of the chain of {}", options.genesis.display());
        return Err(Error::reject_file(&options.share, cause));
    };
    let mut config = prepare_config(options, &genesis, share.index)?;
    let resolved = config.clone().resolve_paths(directory);
    let source_config = NodeConfig {
        genesis: options.genesis.clone(),
        share_key: Some(options.share.clone()),
        ..resolved.clone()
    };
    if share.is_initialized && has_replaced_transport_key(&source_config, entry, &share.share_secret)? {
        tracing::warn!(
            "transport.key is not that of the genesis: this validator votes only in epochs that list it"
        );
    } else {
        load_secrets(source_config, genesis.clone(), share.share_secret.clone())?;
    }
    check_chain_id(&genesis)
        .and_then(|()| check_possession(&genesis))
        // A running chain with another validator's invalid key must not keep this one from its configuration.
        .and_then(|()| if share.is_initialized { Ok(()) } else { check_public_keys(&genesis) })
        .map_err(|cause| Error::reject_file(&options.genesis, cause))?;

    let share_path = directory.join(SHARE_KEY_FILE);
    let has_share =
        share_path.try_exists().map_err(|cause| Error::Read { path: share_path.clone(), cause })?;
    let installed_share = has_share.then(|| ShareFile::read(&share_path)).transpose()?;
    if installed_share
        .as_ref()
        .is_some_and(|other| (other.chain_id, other.index) != (share.chain_id, share.index))
    {
        return Err(Error::Exists { path: share_path });
    }
    config
        .application
        .iter_mut()
        .try_for_each(|application| application.install_genesis(directory, &genesis))?;
    install_genesis(&resolved.genesis, &genesis)?;
    let is_first = !share.is_initialized && !installed_share.is_some_and(|other| other.is_initialized);
    write_files(directory, &config, share, is_first)?;
    Ok(Initialization {
        config: config.resolve_paths(directory),
        index: entry.index,
        is_first_log_written: is_first,
    })
}

/// Whether the transport key of `config` is the only secret that differs from `entry`, as after a change that replaced it.
fn has_replaced_transport_key(
    config: &NodeConfig,
    entry: &GenesisValidator,
    share: &ShareSecret,
) -> Result<bool> {
    let (vote_path, transport_path) =
        config.vote_key.as_ref().zip(config.transport_key.as_ref()).expect("a validator has keys");
    let Keys { vote_secret, transport_secret } = Keys::read(vote_path, transport_path)?;
    Ok(Some(transport_secret.get_public_key()) != entry.transport_key
        && vote_secret.get_public_key() == entry.vote_key
        && share.get_public_keys() == entry.share_keys)
}

/// Creates `directory` with all files of a validator of a development genesis that the caller has just created.
///
/// Nothing is synced, so that the caller can sync the file system once for all validators, before any starts.
pub fn install_validator(
    directory: &Path,
    config: &NodeConfig,
    genesis: &Genesis,
    keys: &Keys,
    share_secret: ShareSecret,
) -> Result<()> {
    create_unsynced_files(directory, keys.encode_files())?;
    config.check(genesis).map_err(Error::Invalid)?;
    let (chain_id, index) =
        (config.chain_id, config.index.expect("the caller passes a validator's configuration"));
    let share = ShareFile { chain_id, index, is_initialized: true, share_secret };
    let files = [(SHARE_KEY_FILE, encode_secret(&share)), (CONFIG_FILE, config.render_toml()?.into())];
    create_unsynced_files(directory, files)?;
    let data_directory = directory.join(&config.data_dir);
    Ok(tiercert_storage::initialize_without_sync(&data_directory, chain_id, ValidatorIndex(index))?)
}

pub(crate) fn write_files(
    directory: &Path,
    config: &NodeConfig,
    mut share: ShareFile,
    is_first: bool,
) -> Result<()> {
    let (config_text, chain_id) = (config.render_toml()?, config.chain_id);
    if is_first {
        tiercert_storage::initialize(
            &directory.join(&config.data_dir),
            chain_id,
            ValidatorIndex(share.index),
        )?;
    }
    share.is_initialized = true;
    share.write(&directory.join(SHARE_KEY_FILE))?;
    // The operator may add `upstreams` or `archives` with passwords.
    create_file(&directory.join(CONFIG_FILE), &config_text, SECRET_MODE)
}

fn load_secrets(
    config: NodeConfig,
    genesis: Arc<Genesis>,
    share_secret: ShareSecret,
) -> Result<ValidatorSetup> {
    let NodeConfig {
        index: Some(index),
        vote_key: Some(vote_path),
        transport_key: Some(transport_path),
        share_key: Some(share_path),
        ..
    } = &config
    else {
        unreachable!("a checked configuration with share_key has an index and all keys");
    };
    let index = ValidatorIndex(*index);
    let Keys { vote_secret, transport_secret } = Keys::read(vote_path, transport_path)?;
    let scheme = BlsScheme::new(
        genesis.chain_id,
        Arc::new((&*genesis).into()),
        index,
        vote_secret,
        share_secret,
        &transport_secret,
    )
    .map_err(|error| {
        let path = match error {
            tiercert_crypto::Error::SecretMismatch { field: "vote_key", .. } => vote_path,
            tiercert_crypto::Error::SecretMismatch { field: "transport_key", .. } => transport_path,
            tiercert_crypto::Error::SecretMismatch { .. } => share_path,
            _ => &config.genesis,
        };
        Error::reject_file(path, error)
    })?;
    Ok(ValidatorSetup { config, genesis, index, scheme, transport_seed: *transport_secret.as_bytes() })
}
