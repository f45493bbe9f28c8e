//! The description of a development cluster.

use std::{
    collections::{BTreeMap, HashSet},
    net::{Ipv4Addr, SocketAddr},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use tiercert_config::Keys;
use tiercert_types::{
    Hash, Limits, Parameters,
    development::{Faults, Shaping},
};

use crate::{ApplicationSpec, PortRange};

pub const MAX_FOLLOWER_COUNT: usize = 1000;
/// Among the members of each epoch, a follower has this many upstreams in its own region, and one in each other region.
const LOCAL_UPSTREAM_COUNT: usize = 3;

/// With a `seed`, equal specs yield equal genesis files, so several hosts need no exchange of files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterSpec {
    pub genesis_time_ms: u64,
    pub block_interval_ms: u64,
    pub share_width: usize,
    pub parameters: Parameters,
    pub network: NetworkSpec,
    pub api_limits: Limits,
    /// All keys and the dealing derive from it, so they are only as secret as it is. Without it they are random.
    pub seed: Option<u128>,
    /// The nodes with keys, in the order of their indices: those of the genesis, and then the joiners.
    pub validators: Vec<ValidatorSpec>,
    /// The indices of the planned members of each epoch, or nothing if there is only the genesis.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rosters: Vec<Vec<u32>>,
    /// Their indices continue those of the validators.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<FollowerSpec>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub application: Option<ApplicationSpec>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retain_blocks: Option<u64>,
    /// This many followers, the last ones, are archives. Every other node lists them.
    #[serde(default)]
    pub archive_count: usize,
    /// By region and by the URL of an upstream or archive: the URL through which the region's nodes reach it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub proxy_urls: BTreeMap<String, BTreeMap<String, String>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FollowerSpec {
    pub region: String,
    pub api_address: SocketAddr,
    /// The URL at which the other nodes reach its API.
    #[serde(default)]
    pub api_url: String,
    pub upstreams: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValidatorSpec {
    pub region: String,
    /// The `host:port` to which peers connect.
    pub peer_address: String,
    /// The address that the peer listener binds.
    pub listen_address: SocketAddr,
    /// The address that the HTTP API binds.
    pub api_address: SocketAddr,
    /// The faults at each start of the process.
    pub faults: Faults,
    /// What a joiner follows until an epoch lists it. A validator of the genesis has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upstreams: Vec<String>,
}

/// The emulated wide-area network. The default adds nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NetworkSpec {
    pub links: Vec<Link>,
    /// The one-way delay within a region.
    pub local_delay_ms: Option<f64>,
    pub jitter_ms: f64,
    /// A cap on what each validator sends.
    pub validator_mbit_s: Option<f64>,
    /// Whether the validators reach each other through the packet emulator, which the caller runs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_emulator: bool,
}

/// The one-way delay between two regions, in both directions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub between: [String; 2],
    pub delay_ms: f64,
    /// The rate that all packets in one direction share. Only the packet emulation applies it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mbit_s: Option<f64>,
}

/// Returns the URL at which this machine reaches an API that binds `address`.
pub(crate) fn format_api_url(mut address: SocketAddr) -> String {
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    format!("http://{address}")
}

impl ClusterSpec {
    /// Returns a loopback cluster with one correct validator for each item of `regions`. Validator i of n gets
    /// the API port `base + i` and the peer port `base + n + i`.
    ///
    /// # Panics
    ///
    /// If `ports` has fewer than two ports for each validator.
    pub fn new_local(regions: Vec<String>, ports: &PortRange) -> Self {
        let validator_count = regions.len();
        let get_address = |offset| SocketAddr::from((Ipv4Addr::LOCALHOST, ports.get_port(offset)));
        let validators = regions.into_iter().enumerate().map(|(index, region)| {
            let listen_address = get_address(validator_count + index);
            ValidatorSpec {
                region,
                peer_address: listen_address.to_string(),
                listen_address,
                api_address: get_address(index),
                faults: Faults::default(),
                upstreams: Vec::new(),
            }
        });
        Self::new(validators.collect())
    }

    /// Returns a cluster of `validators`: genesis time now, 500 ms blocks, share width 1, no delays.
    pub fn new(validators: Vec<ValidatorSpec>) -> Self {
        Self {
            genesis_time_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            block_interval_ms: 500,
            share_width: 1,
            parameters: Parameters::default(),
            network: NetworkSpec::default(),
            api_limits: Limits::default(),
            seed: None,
            validators,
            rosters: Vec::new(),
            followers: Vec::new(),
            application: None,
            retain_blocks: None,
            archive_count: 0,
            proxy_urls: BTreeMap::new(),
        }
    }

    pub(crate) fn derive_seed(&self, purpose: &[u8]) -> Option<[u8; 32]> {
        self.seed.map(|seed| Hash::compute(&[&seed.to_be_bytes(), purpose]).0)
    }

    /// Without a `seed`, each call returns new keys.
    pub fn derive_keys(&self, index: usize) -> Keys {
        self.derive_seed(&(index as u64).to_be_bytes())
            .map_or_else(Keys::generate, |seed| Keys::from_seed(&seed))
    }

    pub fn count_genesis_validators(&self) -> usize {
        self.rosters.first().map_or(self.validators.len(), Vec::len)
    }

    /// Returns the URLs at which this machine reaches the validators of a local cluster.
    pub fn list_local_api_urls(&self) -> Vec<String> {
        self.validators.iter().map(|validator| format_api_url(validator.api_address)).collect()
    }

    /// Makes joiners of the validators after those of `rosters[0]`, which must be the first ones, in order. `api_urls`
    /// are those of all validators. Call it before [`Self::add_followers`].
    pub fn set_rosters(&mut self, rosters: Vec<Vec<u32>>, api_urls: &[String]) {
        self.rosters = if rosters.len() > 1 { rosters } else { Vec::new() };
        for index in self.count_genesis_validators()..self.validators.len() {
            let mut upstreams = self.select_upstreams(&self.validators[index].region, index, api_urls);
            upstreams.retain(|url| *url != api_urls[index]);
            self.validators[index].upstreams = upstreams;
        }
    }

    /// As [`Self::add_followers`] for a local cluster, with one on each loopback port of `ports`.
    pub fn add_local_followers(&mut self, ports: impl IntoIterator<Item = u16>) {
        let api_addresses = Vec::from_iter(ports.into_iter().map(|port| (Ipv4Addr::LOCALHOST, port).into()));
        let mut api_urls = self.list_local_api_urls();
        api_urls.extend(api_addresses.iter().copied().map(format_api_url));
        self.add_followers(api_addresses, &api_urls);
    }

    /// Adds a follower that binds each of `api_addresses`. They take the regions, and the validators of each, in turn.
    /// `api_urls` are those of the validators, and then of these followers.
    pub fn add_followers(
        &mut self,
        api_addresses: impl IntoIterator<Item = SocketAddr>,
        api_urls: &[String],
    ) {
        let regions = self.list_regions();
        for (api_address, api_url) in api_addresses.into_iter().zip(&api_urls[self.validators.len()..]) {
            let (turn, region) =
                (self.followers.len() / regions.len(), regions[self.followers.len() % regions.len()].clone());
            let upstreams = self.select_upstreams(&region, turn, api_urls);
            self.followers.push(FollowerSpec { region, api_address, api_url: api_url.clone(), upstreams });
        }
    }

    /// Iterates over the URLs of the upstreams of the node with `index`, and of the archives.
    pub fn iter_followed_urls(&self, index: u32) -> impl Iterator<Item = &String> {
        let upstreams = match (index as usize).checked_sub(self.validators.len()) {
            None => &self.validators[index as usize].upstreams,
            Some(offset) => &self.followers[offset].upstreams,
        };
        upstreams
            .iter()
            .chain(self.followers.iter().rev().take(self.archive_count).map(|archive| &archive.api_url))
    }

    /// Returns `urls` as the nodes of `region` reach them.
    pub(crate) fn resolve_urls(&self, region: &str, urls: &[String]) -> Vec<String> {
        let find_proxy = |url| self.proxy_urls.get(region)?.get(url);
        urls.iter().map(|url| find_proxy(url).unwrap_or(url).clone()).collect()
    }

    fn list_regions(&self) -> Vec<String> {
        let (mut seen, regions) = (HashSet::new(), self.validators.iter().map(|validator| &validator.region));
        regions.filter(|&region| seen.insert(region)).cloned().collect()
    }

    /// Returns the upstreams of a node in `own_region`. They start at the member number `turn` of each region.
    fn select_upstreams(&self, own_region: &str, turn: usize, api_urls: &[String]) -> Vec<String> {
        let mut regions = self.list_regions();
        let own_index = regions.iter().position(|region| region == own_region).unwrap_or(0);
        regions.rotate_left(own_index);
        let genesis_roster = Vec::from_iter(0..self.count_genesis_validators() as u32);
        let (mut upstreams, mut seen) = (Vec::new(), HashSet::new());
        for roster in [&genesis_roster].into_iter().chain(self.rosters.iter().skip(1)) {
            for region in &regions {
                let members = roster.iter().map(|&node| node as usize);
                let members = Vec::from_iter(members.filter(|&node| self.validators[node].region == *region));
                let count = if region == own_region { LOCAL_UPSTREAM_COUNT } else { 1 };
                let selected = members.iter().cycle().skip(turn).take(count);
                upstreams
                    .extend(selected.filter(|&&node| seen.insert(node)).map(|&node| api_urls[node].clone()));
            }
        }
        upstreams
    }

    /// Moves the validators of a local cluster onto the packet emulator's network, where they inject nothing.
    pub fn attach_emulator(&mut self) {
        self.network = NetworkSpec { has_emulator: true, ..NetworkSpec::default() };
        for index in 0..self.validators.len() {
            // Each node replaces this host by its own view of it. A roster must show that the hosts differ.
            self.validators[index].peer_address = self.get_emulated_address(0, index).to_string();
            self.validators[index].listen_address.set_ip(tiercert_emulator::LOCAL_ADDRESS.into());
        }
    }

    /// Returns the address at which `validator` reaches `peer` through the packet emulator.
    pub fn get_emulated_address(&self, validator: usize, peer: usize) -> SocketAddr {
        (tiercert_emulator::get_peer_address(validator, peer), self.validators[peer].listen_address.port())
            .into()
    }

    /// Returns the indices of all validators and followers.
    pub fn get_indices(&self) -> Vec<u32> {
        (0..(self.validators.len() + self.followers.len()) as u32).collect()
    }
}

impl NetworkSpec {
    /// Returns what a validator in `region` applies to the messages that it sends.
    pub fn get_shaping(&self, region: &str) -> Shaping {
        let remote_delays = self.links.iter().filter_map(|link| {
            let own_end = link.between.iter().position(|end| end == region)?;
            Some((link.between[1 - own_end].clone(), link.delay_ms))
        });
        let local_delay = self.local_delay_ms.map(|delay_ms| (region.to_owned(), delay_ms));
        Shaping {
            region_delays_ms: remote_delays.chain(local_delay).collect(),
            jitter_ms: self.jitter_ms,
            mbit_s: self.validator_mbit_s,
        }
    }
}
