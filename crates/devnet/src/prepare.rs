//! Writes the files of a development cluster:
//!
//! ```text
//! genesis.json
//! validators/INDEX/{config.toml, vote.key, transport.key, share.key, node.log, data/}
//! ```

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use rayon::prelude::*;
use tiercert_config::{
    ApiConfig, CONFIG_FILE, ChainSettings, DATA_DIRECTORY, DevelopmentConfig, GENESIS_FILE, Keys, NodeConfig,
    create_genesis, install_validator, read_genesis, replace_json, write_with_one_sync,
};
use tiercert_types::{Genesis, Hash};

use crate::{ClusterSpec, Error, Result};

pub(crate) const MANIFEST_FILE: &str = "cluster.json";
pub(crate) const VALIDATORS_DIRECTORY: &str = "validators";
/// More validators share one sync of the file system, which also waits for the writes of other programs.
const MAX_SINGLY_SYNCED_COUNT: usize = 64;

/// The genesis of a prepared cluster, and the absolute paths of its local validators.
#[derive(Clone, Debug)]
pub struct Layout {
    pub directory: PathBuf,
    pub genesis: Genesis,
    pub validators: BTreeMap<u32, LocalValidator>,
}

#[derive(Clone, Debug)]
pub struct LocalValidator {
    pub region: String,
    pub api_url: String,
    pub config: PathBuf,
    pub data_dir: PathBuf,
    pub log: PathBuf,
}

/// Writes the development genesis of `spec` into `directory`, and sets up the validators in `local_indices`.
/// Fails if `directory` holds a genesis already.
pub fn prepare(directory: &Path, spec: &ClusterSpec, local_indices: &[u32]) -> Result<Layout> {
    let derive_seed = |purpose: &[u8]| spec.seed.map(|seed| Hash::compute(&[&seed.to_be_bytes(), purpose]).0);
    let (keys, roster): (Vec<_>, Vec<_>) = (spec.validators.par_iter().enumerate())
        .map(|(index, validator)| {
            let seed = derive_seed(&(index as u64).to_be_bytes());
            let keys = seed.map_or_else(Keys::generate, |seed| Keys::from_seed(&seed));
            let entry = keys.create_roster_entry(&validator.region, &validator.peer_address);
            (keys, entry)
        })
        .unzip();
    let settings = ChainSettings {
        genesis_time_ms: spec.genesis_time_ms,
        block_interval_ms: spec.block_interval_ms,
        share_width: spec.share_width,
        development: true,
        parameters: spec.parameters.clone(),
    };
    let (genesis, shares) = create_genesis(roster, settings, derive_seed(b"dealing").as_ref())?;
    let layout = Layout::new(directory, spec, genesis, local_indices)?;
    if layout.get_genesis_path().exists() {
        return Err(tiercert_config::Error::Exists { path: layout.get_genesis_path() }.into());
    }
    replace_json(&layout.get_genesis_path(), &layout.genesis)?;
    let install_local = |(&index, local): (&u32, &LocalValidator)| {
        let validator = &spec.validators[index as usize];
        let config = NodeConfig {
            genesis: Path::new("../..").join(GENESIS_FILE),
            api: ApiConfig { address: validator.api_address, limits: spec.api_limits.clone() },
            development: DevelopmentConfig {
                first_peer_ip: spec
                    .network
                    .has_emulator
                    .then(|| tiercert_emulator::get_peer_address(index as usize, 0)),
                shaping: spec.network.get_shaping(&validator.region),
                faults: validator.faults.clone(),
            },
            ..NodeConfig::new(index, layout.genesis.chain_id, validator.listen_address)
        };
        let (keys, share) = (&keys[index as usize], shares[index as usize].clone());
        install_validator(&local.config.with_file_name(""), &config, &layout.genesis, keys, share)
    };
    let (path, install_all) = (layout.directory.join(VALIDATORS_DIRECTORY), || {
        layout.validators.par_iter().try_for_each(install_local)
    });
    if (1..=MAX_SINGLY_SYNCED_COUNT).contains(&local_indices.len()) {
        install_all()?;
        sync_tree(&path)
            .and_then(|()| File::open(&layout.directory)?.sync_all())
            .map_err(Error::describe_io("sync", path))?;
    } else {
        write_with_one_sync(&path, install_all)?;
    }
    Ok(layout)
}

fn sync_tree(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        fs::read_dir(path)?.par_bridge().try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

impl Layout {
    /// Returns the layout that an earlier [`prepare`] with the same arguments wrote.
    pub fn read(directory: &Path, spec: &ClusterSpec, local_indices: &[u32]) -> Result<Self> {
        Self::new(directory, spec, read_genesis(&directory.join(GENESIS_FILE))?, local_indices)
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE)
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.directory.join(MANIFEST_FILE)
    }

    fn new(directory: &Path, spec: &ClusterSpec, genesis: Genesis, local_indices: &[u32]) -> Result<Self> {
        let directory = std::path::absolute(directory).map_err(Error::describe_io("resolve", directory))?;
        if directory.to_str().is_none() {
            return Err(Error::BadInput(format!("the path {} is not UTF-8", directory.display())));
        }
        let describe_validator = |&index: &u32| {
            let validator = spec.validators.get(index as usize);
            let validator =
                validator.ok_or_else(|| Error::BadInput(format!("the spec has no validator {index}")))?;
            let path = directory.join(VALIDATORS_DIRECTORY).join(index.to_string());
            let mut api_address = validator.api_address;
            if api_address.ip().is_unspecified() {
                api_address.set_ip(std::net::Ipv4Addr::LOCALHOST.into());
            }
            let local = LocalValidator {
                region: validator.region.clone(),
                api_url: format!("http://{api_address}"),
                config: path.join(CONFIG_FILE),
                data_dir: path.join(DATA_DIRECTORY),
                log: path.join("node.log"),
            };
            Ok((index, local))
        };
        let validators = local_indices.iter().map(describe_validator).collect::<Result<_>>()?;
        Ok(Self { directory, genesis, validators })
    }
}
