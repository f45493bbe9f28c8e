//! The configuration file of a validator or a follower.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tiercert_types::rules::{Check, check_range, parse_port};
use tiercert_types::{
    Genesis, Hash, Limits,
    development::{Faults, Shaping},
};

use crate::{
    ApplicationConfig, Error, GENESIS_FILE, Result,
    genesis::check_chain_id,
    keys::{SHARE_KEY_FILE, TRANSPORT_KEY_FILE, VOTE_KEY_FILE},
    read_genesis, read_toml,
};

pub const CONFIG_FILE: &str = "config.toml";
/// The default `data_dir`.
pub const DATA_DIRECTORY: &str = "data";
const MAX_DELAY_MS: f64 = 600_000.0;

/// The comment above each line of the file that starts with the given text.
const COMMENTS: &[(&str, &str)] = &[
    ("index =", "This validator's index in the genesis. Relative paths are relative to this file."),
    ("genesis =", "The chain's genesis. Only its addresses and parameters may be edited, in epoch 0."),
    ("chain_id =", "The digest of the genesis whose proofs of possession `tiercert init` verified."),
    ("upstreams =", "The API URLs of the nodes to follow, the nearest first. None of them is trusted."),
    ("vote_key =", "The secrets. Back them up with this file, and never run two validators with them."),
    (
        "data_dir =",
        "Votes, blocks and certificates. If it is lost, start the validator: it recovers from peers.",
    ),
    (
        "listen_address =",
        "The peer listener, for this validator's address in the genesis. [::] accepts IPv6 and IPv4.",
    ),
    ("[api]", "The HTTP API, metrics and health checks. It has no authentication and no TLS."),
    ("[api.limits]", "A request past a limit is refused. The values in comments are the defaults."),
    ("[application]", "The ABCI application. Only this node may be able to reach its address."),
    ("[development.shaping]", "The emulated network. Only a development genesis allows it."),
    ("[development.faults]", "The faults injected at each start. Only a development genesis allows them."),
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The index in the genesis. A node without one starts as a follower.
    pub index: Option<u32>,
    pub genesis: PathBuf,
    pub chain_id: Hash,
    /// The API URLs from which a follower copies the chain.
    #[serde(default, skip_serializing_if = "is_default")]
    pub upstreams: Vec<String>,
    /// Marks `data_dir` to keep every block, also a new one after the loss of a disk.
    #[serde(default, skip_serializing_if = "is_default")]
    pub archive: bool,
    /// The API URLs of nodes that keep every block. With them, this node prunes down to the chain's `retain_blocks`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub archives: Vec<String>,
    /// A node with `vote_key` also has `transport_key` and `listen_address`. One with `index` also has `share_key`.
    pub vote_key: Option<PathBuf>,
    pub transport_key: Option<PathBuf>,
    pub share_key: Option<PathBuf>,
    pub data_dir: PathBuf,
    /// See [`Self::get_floor_path`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub floor_file: Option<PathBuf>,
    pub listen_address: Option<SocketAddr>,
    #[serde(default)]
    pub api: ApiConfig,
    /// Present exactly if the chain has an application.
    pub application: Option<ApplicationConfig>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub development: DevelopmentConfig,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    pub address: SocketAddr,
    /// The proxies and followers on other machines whose `X-Forwarded-For` names the client.
    #[serde(skip_serializing_if = "is_default")]
    pub trusted_proxies: Vec<IpAddr>,
    pub limits: Limits,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            address: ([127, 0, 0, 1], 8600).into(),
            trusted_proxies: Vec::new(),
            limits: Limits::default(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DevelopmentConfig {
    /// Replaces the host of each validator's address with this one plus its index, for the packet emulator.
    #[serde(skip_serializing_if = "is_default")]
    pub first_peer_ip: Option<Ipv4Addr>,
    /// The peer port of each of the emulator's nodes. A validator with one of these ports has that port's index for
    /// `first_peer_ip`, in every epoch.
    #[serde(skip_serializing_if = "is_default")]
    pub peer_ports: Vec<u16>,
    #[serde(skip_serializing_if = "is_default")]
    pub shaping: Shaping,
    #[serde(skip_serializing_if = "is_default")]
    pub faults: Faults,
}

impl DevelopmentConfig {
    /// Returns the address at which this node reaches the validator whose roster entry has `address`.
    pub fn translate_address(&self, address: &str, validator_index: u32) -> String {
        let (Some(first_ip), Some(port)) = (self.first_peer_ip, parse_port(address)) else {
            return address.to_owned();
        };
        let node_index = self.peer_ports.iter().position(|&other| other == port);
        let offset = node_index.map_or(validator_index, |index| index as u32);
        format!("{}:{port}", Ipv4Addr::from_bits(first_ip.to_bits().wrapping_add(offset)))
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Reads a configuration and its genesis, and checks each against the other.
pub(crate) fn read_config_and_genesis(config_path: &Path) -> Result<(NodeConfig, Genesis)> {
    let config = NodeConfig::read(config_path)?;
    let genesis = read_genesis(&config.genesis)?;
    config.check(&genesis).map_err(|cause| Error::reject_file(config_path, cause))?;
    check_chain_id(&genesis).map_err(|cause| Error::reject_file(&config.genesis, cause))?;
    if genesis.chain_id != config.chain_id {
        let (found, expected) = (genesis.chain_id, config.chain_id);
        let cause =
            format!("this is the genesis of another chain: its chain_id is {found}, expected {expected}");
        return Err(Error::reject_file(&config.genesis, cause));
    }
    Ok((config, genesis))
}

impl NodeConfig {
    /// Returns the configuration of a validator whose files all have their default names in one directory.
    pub fn new(index: u32, chain_id: Hash, listen_address: SocketAddr) -> Self {
        Self {
            index: Some(index),
            vote_key: Some(VOTE_KEY_FILE.into()),
            transport_key: Some(TRANSPORT_KEY_FILE.into()),
            share_key: Some(SHARE_KEY_FILE.into()),
            listen_address: Some(listen_address),
            ..Self::for_follower(chain_id, Vec::new())
        }
    }

    /// Returns the configuration of a follower without keys.
    pub fn for_follower(chain_id: Hash, upstreams: Vec<String>) -> Self {
        Self {
            index: None,
            genesis: GENESIS_FILE.into(),
            chain_id,
            upstreams,
            archive: false,
            archives: Vec::new(),
            vote_key: None,
            transport_key: None,
            share_key: None,
            data_dir: DATA_DIRECTORY.into(),
            floor_file: None,
            listen_address: None,
            api: ApiConfig::default(),
            application: None,
            development: DevelopmentConfig::default(),
        }
    }

    /// Returns the upstreams, and then the other archives.
    pub fn list_history_urls(&self) -> Vec<String> {
        let archives = self.archives.iter().filter(|url| !self.upstreams.contains(url));
        self.upstreams.iter().chain(archives).cloned().collect()
    }

    /// Reads the file at `path`, and resolves the relative paths in it.
    pub fn read(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        // A template renders an unset variable as an empty path, which would resolve to the file's own directory.
        if let Some((name, _)) = config.iter_paths_mut().find(|(_, path)| path.as_os_str().is_empty()) {
            return Err(Error::reject_file(path, format!("{name} must not be empty")));
        }
        config.check_role().map_err(|cause| Error::reject_file(path, cause))?;
        Ok(config.resolve_paths(path.parent().unwrap_or(Path::new(""))).protect_from_application(path))
    }

    /// `self` has resolved paths, and is the content of `config_path`, whose URLs may have passwords.
    fn protect_from_application(mut self, config_path: &Path) -> Self {
        let keys = [&self.vote_key, &self.transport_key, &self.share_key].into_iter().flatten().cloned();
        let private_paths = keys.chain([config_path.to_owned(), self.data_dir.clone()]).collect();
        let mut read_only_paths = vec![self.genesis.clone(), self.genesis.with_added_extension("addresses")];
        read_only_paths.extend(self.vote_key.is_some().then(|| self.get_floor_path()));
        if let Some(application) = &mut self.application {
            application.protect_paths(private_paths, read_only_paths);
        }
        self
    }

    /// The file that keeps the validator's latest floor outside the data directory. A node without keys uses none.
    pub fn get_floor_path(&self) -> PathBuf {
        let get_default = || self.vote_key.clone().unwrap_or_default().with_added_extension("floor");
        self.floor_file.clone().unwrap_or_else(get_default)
    }

    fn iter_paths_mut(&mut self) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
        let paths = [
            ("genesis", Some(&mut self.genesis)),
            ("vote_key", self.vote_key.as_mut()),
            ("transport_key", self.transport_key.as_mut()),
            ("share_key", self.share_key.as_mut()),
            ("data_dir", Some(&mut self.data_dir)),
            ("floor_file", self.floor_file.as_mut()),
        ];
        let application_paths = self.application.iter_mut().flat_map(|application| {
            [
                ("application.genesis", &mut application.genesis),
                ("application.state_dir", &mut application.state_dir),
                ("application.results_dir", &mut application.results_dir),
            ]
        });
        paths.into_iter().filter_map(|(name, path)| Some((name, path?))).chain(application_paths)
    }

    pub(crate) fn resolve_paths(mut self, directory: &Path) -> Self {
        self.application.iter_mut().for_each(|application| application.resolve_address(directory));
        for (_, path) in self.iter_paths_mut() {
            *path = directory.join(&*path);
        }
        self
    }

    /// Returns the commented file. A limit at its default is commented out, so that it follows upgrades.
    pub(crate) fn render_toml(&self) -> Result<String> {
        let describe_error = |error| Error::Invalid(format!("cannot encode the configuration: {error}"));
        let default_limits = toml::to_string(&Limits::default()).map_err(describe_error)?;
        let mut text = String::new();
        for line in toml::to_string(self).map_err(describe_error)?.lines().filter(|line| !line.is_empty()) {
            if let Some((_, comment)) = COMMENTS.iter().find(|(start, _)| line.starts_with(start)) {
                text += &format!("\n# {comment}\n");
            }
            let prefix = if default_limits.lines().any(|default| default == line) { "# " } else { "" };
            text += &format!("{prefix}{line}\n");
        }
        Ok(text.trim_start().to_owned())
    }

    fn check_role(&self) -> Check {
        let is_validator = self.index.is_some() || self.share_key.is_some();
        let has_keys = is_validator || self.vote_key.is_some() || self.transport_key.is_some();
        let fields = [
            ("index", self.index.is_some(), is_validator),
            ("vote_key", self.vote_key.is_some(), has_keys),
            ("transport_key", self.transport_key.is_some(), has_keys),
            ("share_key", self.share_key.is_some(), is_validator),
            ("listen_address", self.listen_address.is_some(), has_keys),
        ];
        match fields.into_iter().find(|(_, is_set, is_required)| is_set != is_required) {
            Some((name, false, _)) => Err(format!("missing field `{name}`")),
            Some((name, true, _)) => Err(format!("{name} is only for a node with keys")),
            None if !is_validator && self.upstreams.is_empty() => {
                Err("a validator needs `index` and its keys, and a follower at least one URL in `upstreams`"
                    .into())
            }
            None => Ok(()),
        }
    }

    pub(crate) fn check(&self, genesis: &Genesis) -> Check {
        self.check_role()?;
        if (1..self.archives.len()).any(|index| self.archives[..index].contains(&self.archives[index])) {
            return Err("archives lists a URL twice".into());
        }
        ApplicationConfig::check(self.application.as_ref(), genesis)?;
        let last_index = genesis.validators.len() as u32 - 1;
        self.index.map_or(Ok(()), |index| check_range("index", index, 0..=last_index))?;
        let [floor_path, data_path] =
            [self.floor_file.as_ref(), Some(&self.data_dir)].map(|path| resolve_path(path?));
        if floor_path.zip(data_path).is_some_and(|(floor_path, data_path)| floor_path.starts_with(data_path))
        {
            return Err("floor_file must be outside data_dir".into());
        }
        if let Some(listen_address) = self.listen_address {
            check_range("the port of listen_address", listen_address.port(), 1..=u16::MAX)?;
            let (peer_ip, api_ip) = (listen_address.ip(), self.api.address.ip());
            let is_same_ip = peer_ip == api_ip || peer_ip.is_unspecified() || api_ip.is_unspecified();
            if is_same_ip && listen_address.port() == self.api.address.port() {
                return Err(format!(
                    "listen_address and api.address both use port {}",
                    self.api.address.port()
                ));
            }
        }
        let limits =
            toml::Table::try_from(&self.api.limits).map_err(|error| format!("api.limits: {error}"))?;
        for (name, value) in limits.iter().filter_map(|(name, value)| Some((name, value.as_integer()?))) {
            check_range(&format!("api.limits.{name}"), value, 1..=i64::from(i32::MAX))?;
        }
        if !is_default(&self.development) && !genesis.development {
            return Err("[development] settings require a genesis whose `development` is true".into());
        }
        let DevelopmentConfig { shaping, faults, .. } = &self.development;
        for (region, &delay_ms) in &shaping.region_delays_ms {
            let name = format!("development.shaping.region_delays_ms.{region}");
            if !genesis.validators.iter().any(|validator| validator.region == *region) {
                return Err(format!("{name} names a region that is not in the genesis"));
            }
            check_range(&name, delay_ms, 0.0..=MAX_DELAY_MS)?;
        }
        check_range("development.shaping.jitter_ms", shaping.jitter_ms, 0.0..=MAX_DELAY_MS)?;
        shaping.mbit_s.map_or(Ok(()), |rate| check_range("development.shaping.mbit_s", rate, 0.01..=1e6))?;
        check_range("development.faults.delay_ms", faults.delay_ms as f64, 0.0..=MAX_DELAY_MS)?;
        check_range("development.faults.forge_probability", faults.forge_probability, 0.0..=1.0)?;
        check_range("development.faults.stale_probability", faults.stale_probability, 0.0..=1.0)?;
        let mut peers = faults.blocked_peers.iter();
        peers.try_for_each(|&peer| {
            check_range("an item of development.faults.blocked_peers", peer, 0..=last_index)
        })
    }
}

/// Resolves `..` and symbolic links, as far as `path` exists.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let path = std::path::absolute(path).ok()?;
    path.ancestors()
        .find_map(|prefix| Some(prefix.canonicalize().ok()?.join(path.strip_prefix(prefix).ok()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_emulated_address_follows_the_port_and_otherwise_the_validator_index() {
        let mut config = DevelopmentConfig::default();
        assert_eq!(config.translate_address("127.0.0.1:9002", 5), "127.0.0.1:9002");
        config.first_peer_ip = Some(Ipv4Addr::new(240, 1, 0, 0));
        assert_eq!(config.translate_address("127.0.0.1:9002", 5), "240.1.0.5:9002");
        config.peer_ports = vec![9000, 9001, 9002];
        assert_eq!(config.translate_address("127.0.0.1:9002", 5), "240.1.0.2:9002");
    }
}
