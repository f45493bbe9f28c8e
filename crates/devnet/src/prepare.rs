//! Writes the files of a development cluster:
//!
//! ```text
//! genesis.json, app.json, joiners.json
//! validators/INDEX/{config.toml, vote.key, transport.key, share.key, roster-entry.toml, node.log, data/}
//! followers/INDEX/{config.toml, node.log, data/}
//! ```
//!
//! A joiner is among the validators, and has no `share.key`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    num::NonZero,
    path::{Path, PathBuf},
    thread,
};

use rayon::prelude::*;
use tiercert_config::{
    APPLICATION_GENESIS_FILE, ApiConfig, CONFIG_FILE, ChainSettings, DATA_DIRECTORY, DevelopmentConfig,
    GENESIS_FILE, NodeConfig, RosterEntry, create_genesis, install_follower, install_joiner,
    install_roster_entry, install_validator, mark_archive, read_genesis, read_json, replace_json,
    replace_public_file, write_with_one_sync,
};
use tiercert_types::{Genesis, GenesisValidator, Limits};

use crate::{ApplicationSpec, ClusterSpec, Error, Result, spec::format_api_url};

pub(crate) const MANIFEST_FILE: &str = "cluster.json";
pub(crate) const VALIDATORS_DIRECTORY: &str = "validators";
pub(crate) const FOLLOWERS_DIRECTORY: &str = "followers";
const JOINERS_FILE: &str = "joiners.json";
/// More validators share one sync of the file system, which also waits for the writes of other programs.
const MAX_SINGLY_SYNCED_COUNT: usize = 64;

/// The genesis of a prepared cluster, and the absolute paths of its local validators.
#[derive(Clone, Debug)]
pub struct Layout {
    pub directory: PathBuf,
    pub genesis: Genesis,
    /// The signed entries of all joiners, local or not, by index.
    pub joiners: BTreeMap<u32, RosterEntry>,
    pub validators: BTreeMap<u32, LocalNode>,
    pub followers: BTreeMap<u32, LocalNode>,
}

#[derive(Clone, Debug)]
pub struct LocalNode {
    pub region: String,
    pub api_url: String,
    pub config: PathBuf,
    pub data_dir: PathBuf,
    pub log: PathBuf,
}

/// Writes the development genesis of `spec` into `directory`, and sets up the validators in `local_indices`.
/// Fails if `directory` holds a genesis already.
pub fn prepare(directory: &Path, spec: &ClusterSpec, local_indices: &[u32]) -> Result<Layout> {
    let genesis_count = spec.count_genesis_validators();
    let (keys, roster): (Vec<_>, Vec<_>) = (spec.validators.par_iter().enumerate())
        .map(|(index, validator)| {
            let keys = spec.derive_keys(index);
            let entry = keys.create_roster_entry(&validator.region, &validator.peer_address);
            let entry = if index < genesis_count { entry } else { keys.sign_entry(entry) };
            (keys, entry)
        })
        .unzip();
    let application = spec.application.as_ref().map(ApplicationSpec::read_genesis).transpose()?;
    let settings = ChainSettings {
        application: application.as_ref().map(|file| file.build_settings()),
        retain_blocks: spec.retain_blocks,
        genesis_time_ms: spec.genesis_time_ms,
        block_interval_ms: spec.block_interval_ms,
        share_width: spec.share_width,
        development: true,
        parameters: (application.iter())
            .try_fold(spec.parameters.clone(), |parameters, file| file.limit_parameters(parameters))?,
    };
    let (genesis, shares) =
        create_genesis(roster[..genesis_count].to_vec(), settings, spec.derive_seed(b"dealing").as_ref())?;
    let joiners = (0..).zip(&roster).skip(genesis_count).map(|(index, entry)| (index, entry.clone()));
    let layout = Layout::new(directory, spec, genesis, joiners.collect(), local_indices)?;
    if layout.get_genesis_path().exists() {
        return Err(tiercert_config::Error::Exists { path: layout.get_genesis_path() }.into());
    }
    replace_json(&layout.get_genesis_path(), &layout.genesis)?;
    if !layout.joiners.is_empty() {
        replace_json(&layout.directory.join(JOINERS_FILE), &layout.joiners)?;
    }
    if let Some(file) = application {
        replace_public_file(&layout.directory.join(APPLICATION_GENESIS_FILE), file.text.as_bytes())?;
    }
    // The nodes of a host share its cores.
    let cores_per_node = thread::available_parallelism().map_or(1, NonZero::get) / local_indices.len().max(1);
    let max_threads = spec.api_limits.max_threads.min(cores_per_node / 2).max(1);
    let limits = Limits { max_threads, ..spec.api_limits.clone() };
    let build_application =
        |index| spec.application.as_ref().map(|application| application.build_config(index));
    let first_archive = spec.followers.len().saturating_sub(spec.archive_count);
    let archives =
        Vec::from_iter(spec.followers[first_archive..].iter().map(|archive| archive.api_url.clone()));
    let install_local = |(&index, local): (&u32, &LocalNode)| {
        let validator = &spec.validators[index as usize];
        let config = NodeConfig {
            genesis: Path::new("../..").join(GENESIS_FILE),
            api: ApiConfig { address: validator.api_address, limits: limits.clone(), ..ApiConfig::default() },
            development: DevelopmentConfig {
                first_peer_ip: spec
                    .network
                    .has_emulator
                    .then(|| tiercert_emulator::get_peer_address(index as usize, 0)),
                peer_ports: (spec.validators.iter().filter(|_| spec.network.has_emulator))
                    .map(|node| node.listen_address.port())
                    .collect(),
                shaping: spec.network.get_shaping(&validator.region),
                faults: validator.faults.clone(),
            },
            application: build_application(index),
            archives: spec.resolve_urls(&validator.region, &archives),
            ..NodeConfig::new(index, layout.genesis.chain_id, validator.listen_address)
        };
        let (keys, directory) = (&keys[index as usize], local.config.with_file_name(""));
        match shares.get(index as usize) {
            Some(share) => install_validator(&directory, &config, &layout.genesis, keys, share.clone())?,
            None => {
                let upstreams = spec.resolve_urls(&validator.region, &validator.upstreams);
                let config = NodeConfig { index: None, share_key: None, upstreams, ..config };
                install_joiner(&directory, &config, &layout.genesis, keys)?
            }
        }
        install_roster_entry(&directory, &roster[index as usize])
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
    for (&index, local) in &layout.followers {
        let offset = index as usize - spec.validators.len();
        let (follower, is_archive) = (&spec.followers[offset], offset >= first_archive);
        let config = NodeConfig {
            genesis: Path::new("../..").join(GENESIS_FILE),
            api: ApiConfig { address: follower.api_address, limits: limits.clone(), ..ApiConfig::default() },
            application: build_application(index),
            archives: if is_archive { Vec::new() } else { spec.resolve_urls(&follower.region, &archives) },
            ..NodeConfig::for_follower(
                layout.genesis.chain_id,
                spec.resolve_urls(&follower.region, &follower.upstreams),
            )
        };
        install_follower(&local.config.with_file_name(""), &config)?;
        if is_archive {
            mark_archive(&local.config)?;
        }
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
        let has_joiners = spec.count_genesis_validators() < spec.validators.len();
        let joiners = has_joiners.then(|| read_json(&directory.join(JOINERS_FILE))).transpose()?;
        let genesis = read_genesis(&directory.join(GENESIS_FILE))?;
        Self::new(directory, spec, genesis, joiners.unwrap_or_default(), local_indices)
    }

    /// Returns the local validator or follower with `index`.
    pub fn find_node(&self, index: u32) -> Option<&LocalNode> {
        self.validators.get(&index).or(self.followers.get(&index))
    }

    /// As [`Self::find_node`], and panics if there is none.
    pub fn get_node(&self, index: u32) -> &LocalNode {
        self.find_node(index).unwrap_or_else(|| panic!("node {index} is not local"))
    }

    /// Returns the indices of the local validators and followers.
    pub fn get_indices(&self) -> Vec<u32> {
        self.validators.keys().chain(self.followers.keys()).copied().collect()
    }

    /// Returns the roster entry of any validator or joiner of the cluster.
    pub fn get_roster_entry(&self, index: u32) -> RosterEntry {
        self.joiners.get(&index).cloned().unwrap_or_else(|| {
            let GenesisValidator { region, address, vote_key, transport_key, .. } =
                self.genesis.validators[index as usize].clone();
            let transport_key = transport_key.expect("a prepared genesis is complete");
            RosterEntry { region, address, vote_key, transport_key, ..RosterEntry::default() }
        })
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join(GENESIS_FILE)
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.directory.join(MANIFEST_FILE)
    }

    pub fn get_validator_directory(cluster_directory: &Path, index: u32) -> PathBuf {
        cluster_directory.join(VALIDATORS_DIRECTORY).join(index.to_string())
    }

    /// Reads and writes no file.
    pub fn new(
        directory: &Path,
        spec: &ClusterSpec,
        genesis: Genesis,
        joiners: BTreeMap<u32, RosterEntry>,
        local_indices: &[u32],
    ) -> Result<Self> {
        let directory = std::path::absolute(directory).map_err(Error::describe_io("resolve", directory))?;
        if directory.to_str().is_none() {
            return Err(Error::BadInput(format!("the path {} is not UTF-8", directory.display())));
        }
        let describe_node = |parent: &str, index: u32, region: &str, api_address| {
            let path = directory.join(parent).join(index.to_string());
            LocalNode {
                region: region.to_owned(),
                api_url: format_api_url(api_address),
                config: path.join(CONFIG_FILE),
                data_dir: path.join(DATA_DIRECTORY),
                log: path.join("node.log"),
            }
        };
        let (mut validators, mut followers) = (BTreeMap::new(), BTreeMap::new());
        for &index in local_indices {
            if let Some(node) = spec.validators.get(index as usize) {
                validators.insert(
                    index,
                    describe_node(VALIDATORS_DIRECTORY, index, &node.region, node.api_address),
                );
            } else if let Some(node) = spec.followers.get(index as usize - spec.validators.len()) {
                followers
                    .insert(index, describe_node(FOLLOWERS_DIRECTORY, index, &node.region, node.api_address));
            } else {
                return Err(Error::BadInput(format!("the spec has no validator {index}")));
            }
        }
        Ok(Self { directory, genesis, joiners, validators, followers })
    }
}
