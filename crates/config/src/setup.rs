//! Sets a validator up once, and loads it at every start.
//!
//! A first vote log tells a validator that it has never voted, so writing a second one could let it vote
//! twice. The log is written before the share is marked as initialized and the configuration exists, so a
//! validator that can start has had its first log, and a marked share never gets another.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use tiercert_crypto::{BlsScheme, ShareSecret};
use tiercert_types::rules::parse_port;
use tiercert_types::{Genesis, ValidatorIndex};

use crate::{
    CONFIG_FILE, Error, Keys, NodeConfig, Result,
    address::derive_listen_address,
    file::{PUBLIC_MODE, create_file, create_unsynced_files, encode_json},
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
    pub scheme: BlsScheme,
    pub transport_seed: [u8; 32],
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
}

#[derive(Debug)]
pub struct Initialization {
    /// Its paths are resolved.
    pub config: NodeConfig,
    /// False if the share was initialized before, so that only the lost configuration was written.
    pub is_first_log_written: bool,
}

/// Reads a validator's configuration, genesis and secrets. The pinned `chain_id` stands in for a repeated check
/// of the proofs of possession, and no other validator's key is decoded.
pub fn load_validator(config_path: &Path) -> Result<ValidatorSetup> {
    let (config, mut genesis) = read_config_and_genesis(config_path)?;
    if let Some(first_ip) = config.development.first_peer_ip {
        for entry in &mut genesis.validators {
            let port = parse_port(&entry.address).expect("read_genesis has checked the address");
            entry.address =
                format!("{}:{port}", Ipv4Addr::from_bits(first_ip.to_bits().wrapping_add(entry.index)));
        }
    }
    let share = ShareFile::read(&config.share_key)?;
    load_secrets(config, Arc::new(genesis), share.share_secret)
}

/// Checks the genesis and the secrets, then writes the first vote log, the share, a copy of the genesis and the
/// configuration.
pub fn initialize_validator(options: &InitOptions) -> Result<Initialization> {
    tiercert_crypto::run_and_erase_stack(|| check_and_install(options))
}

fn check_and_install(options: &InitOptions) -> Result<Initialization> {
    let directory = &options.directory;
    let config_path = directory.join(CONFIG_FILE);
    if config_path.exists() {
        let cause = "this validator is already initialized. A lost data directory needs no `init`: start the \
                     validator, and it recovers from its peers";
        return Err(Error::reject_file(&config_path, cause));
    }
    let genesis = Arc::new(read_genesis(&options.genesis)?);
    let share = ShareFile::read(&options.share)?;
    let entry = genesis.validators.get(share.index as usize).filter(|_| share.chain_id == genesis.chain_id);
    let Some(entry) = entry else {
        let cause = format!("the share is not of the chain of {}", options.genesis.display());
        return Err(Error::reject_file(&options.share, cause));
    };
    let listen_address = options.listen_address.unwrap_or_else(|| derive_listen_address(&entry.address));
    let mut config = NodeConfig::new(share.index, genesis.chain_id, listen_address);
    config.api.address = options.api_address.unwrap_or(config.api.address);
    if let Some(path) = &options.data_dir {
        config.data_dir = std::path::absolute(path).map_err(|cause| Error::reject_file(path, cause))?;
    }
    config.check(&genesis).map_err(Error::Invalid)?;
    let resolved = config.clone().resolve_paths(directory);
    if std::path::absolute(directory).is_ok_and(|directory| directory.starts_with(&config.data_dir)) {
        return Err(Error::reject_file(&config.data_dir, "the data directory must not contain the keys"));
    }
    let source_config =
        NodeConfig { genesis: options.genesis.clone(), share_key: options.share.clone(), ..resolved.clone() };
    load_secrets(source_config, genesis.clone(), share.share_secret.clone())?;
    check_chain_id(&genesis)
        .and_then(|()| check_possession(&genesis))
        // A running chain with another validator's invalid key must not keep this one from its configuration.
        .and_then(|()| if share.is_initialized { Ok(()) } else { check_public_keys(&genesis) })
        .map_err(|cause| Error::reject_file(&options.genesis, cause))?;

    let has_share = resolved
        .share_key
        .try_exists()
        .map_err(|cause| Error::Read { path: resolved.share_key.clone(), cause })?;
    let installed_share = has_share.then(|| ShareFile::read(&resolved.share_key)).transpose()?;
    if installed_share
        .as_ref()
        .is_some_and(|other| (other.chain_id, other.index) != (share.chain_id, share.index))
    {
        return Err(Error::Exists { path: resolved.share_key });
    }
    if !resolved.genesis.exists() {
        create_file(&resolved.genesis, &encode_json(&genesis), PUBLIC_MODE)?;
    } else if read_genesis(&resolved.genesis)? != *genesis {
        return Err(Error::Exists { path: resolved.genesis });
    }
    let is_first = !share.is_initialized && !installed_share.is_some_and(|other| other.is_initialized);
    write_files(directory, &config, share.share_secret, is_first)?;
    Ok(Initialization { config: resolved, is_first_log_written: is_first })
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
    let NodeConfig { chain_id, index, .. } = *config;
    let share = ShareFile { chain_id, index, is_initialized: true, share_secret };
    let files = [(SHARE_KEY_FILE, encode_secret(&share)), (CONFIG_FILE, config.render_toml()?.into())];
    create_unsynced_files(directory, files)?;
    let data_directory = directory.join(&config.data_dir);
    Ok(tiercert_storage::initialize_without_sync(&data_directory, chain_id, ValidatorIndex(index))?)
}

fn write_files(
    directory: &Path,
    config: &NodeConfig,
    share_secret: ShareSecret,
    is_first: bool,
) -> Result<()> {
    let (config_text, chain_id) = (config.render_toml()?, config.chain_id);
    if is_first {
        tiercert_storage::initialize(
            &directory.join(&config.data_dir),
            chain_id,
            ValidatorIndex(config.index),
        )?;
    }
    let share = ShareFile { chain_id, index: config.index, is_initialized: true, share_secret };
    share.write(&directory.join(SHARE_KEY_FILE))?;
    create_file(&directory.join(CONFIG_FILE), &config_text, PUBLIC_MODE)
}

fn load_secrets(
    config: NodeConfig,
    genesis: Arc<Genesis>,
    share_secret: ShareSecret,
) -> Result<ValidatorSetup> {
    let Keys { vote_secret, transport_secret } = Keys::read(&config.vote_key, &config.transport_key)?;
    let scheme = BlsScheme::new(
        genesis.chain_id,
        Arc::new((&*genesis).into()),
        ValidatorIndex(config.index),
        vote_secret,
        share_secret,
        &transport_secret,
    )
    .map_err(|error| {
        let path = match error {
            tiercert_crypto::Error::SecretMismatch { field: "vote_key", .. } => &config.vote_key,
            tiercert_crypto::Error::SecretMismatch { field: "transport_key", .. } => &config.transport_key,
            tiercert_crypto::Error::SecretMismatch { .. } => &config.share_key,
            _ => &config.genesis,
        };
        Error::reject_file(path, error)
    })?;
    Ok(ValidatorSetup { config, genesis, scheme, transport_seed: *transport_secret.as_bytes() })
}
