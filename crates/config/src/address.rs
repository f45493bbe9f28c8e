//! A validator's address in the genesis or a later epoch, the listener that goes with it, and a change of both.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};
use tiercert_types::{
    Epoch, EpochInfo, Genesis, Member, TransportKey,
    rules::{check_range, check_unique, parse_port},
};
use toml::Spanned;

use crate::{
    NodeConfig, NodeKeys,
    error::{Error, Result},
    file::{PUBLIC_MODE, parse_toml, read_json, read_toml_text, replace_file, replace_json},
    genesis::check_genesis,
    node::read_config_and_genesis,
    spelling::{check_address_spellings, check_new_address},
};

/// Returns the listener for a valid genesis `address`: its port, on all interfaces unless it is a loopback one.
/// A name may have addresses of either family, so it gets `[::]`, which accepts both.
pub(crate) fn derive_listen_address(address: &str) -> SocketAddr {
    let ip: IpAddr = match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address.ip(),
        Ok(SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if address.starts_with("localhost:") => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    SocketAddr::new(ip, parse_port(address).expect("check_genesis checks every address"))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MovedAddress {
    transport_key: TransportKey,
    /// The correction ends once an epoch lists another address.
    listed_address: String,
    address: String,
}

/// The addresses that `set-address` has corrected after epoch 0. A signed roster cannot be edited, as the genesis can.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MovedAddresses(Vec<MovedAddress>);

impl MovedAddresses {
    fn get_path(config: &NodeConfig) -> PathBuf {
        config.genesis.with_added_extension("addresses")
    }

    pub fn read(config: &NodeConfig) -> Result<Self> {
        let path = Self::get_path(config);
        if path.exists() { read_json(&path) } else { Ok(Self::default()) }
    }

    /// Returns the address at which `member` listens.
    pub fn get_address<'a>(&'a self, member: &'a Member) -> &'a str {
        let mut entries = self.0.iter().filter(|entry| entry.transport_key == member.transport_key);
        entries
            .find(|entry| entry.listed_address == member.address)
            .map_or(&member.address, |entry| &entry.address)
    }

    fn set_address(
        &mut self,
        &Member { transport_key, address: ref listed_address, .. }: &Member,
        address: &str,
    ) {
        self.0
            .retain(|entry| (entry.transport_key, &entry.listed_address) != (transport_key, listed_address));
        self.0.push(MovedAddress {
            transport_key,
            listed_address: listed_address.clone(),
            address: address.into(),
        });
    }
}

#[derive(Debug)]
pub struct AddressChange {
    /// The epoch to which the index refers.
    pub epoch: Epoch,
    pub old_address: String,
    /// The new `listen_address`, if the configuration is that of the validator whose address changed.
    pub listen_address: Option<SocketAddr>,
}

/// Sets the address of validator `index` of the latest stored epoch, for the node of the configuration at `config_path`. If
/// that is the validator's own configuration, it also sets `listen_address`, by default as `init` does.
pub fn change_address(
    config_path: &Path,
    index: u32,
    address: &str,
    listen_address: Option<SocketAddr>,
) -> Result<AddressChange> {
    let (config, mut genesis) = read_config_and_genesis(config_path)?;
    let start = tiercert_storage::read_latest_epoch_start(&config.data_dir, config.chain_id)?;
    let info = start.map_or_else(|| EpochInfo::from(&genesis).into(), |start| start.info);
    check_range("index", index as usize, 0..=info.members.len() - 1).map_err(Error::Invalid)?;
    let (member, mut moved) = (&info.members[index as usize], MovedAddresses::read(&config)?);
    let (old_address, mut own_index) = (moved.get_address(member).to_owned(), config.index);
    moved.set_address(member, address);
    if info.epoch == Epoch::ZERO {
        genesis.validators[index as usize].replace_address(address);
        check_genesis(&genesis).map_err(Error::Invalid)?;
    } else {
        let vote_key = NodeKeys::read(&config)?.map(|keys| keys.vote_key);
        own_index = (0..)
            .zip(&info.members)
            .find(|(_, member)| Some(member.vote_key) == vote_key)
            .map(|(index, _)| index);
        check_unique(
            "address",
            info.members.iter().map(|member| Some(moved.get_address(member).to_ascii_lowercase())),
        )
        .map_err(Error::Invalid)?;
    }
    check_new_address(address).map_err(Error::Invalid)?;
    for member in &info.members {
        check_address_spellings([moved.get_address(member), address]).map_err(Error::Invalid)?;
    }
    let listen_address = if own_index == Some(index) {
        Some(move_listener(config_path, (config.clone(), &genesis), [&old_address, address], listen_address)?)
    } else if listen_address.is_some() {
        let own_name = own_index.map_or("a follower".into(), |own_index| format!("validator {own_index}"));
        let cause = format!("--listen-address is for validator {index}, and this is {own_name}");
        return Err(Error::reject_file(config_path, cause));
    } else {
        None
    };
    match info.epoch {
        Epoch::ZERO => replace_json(&config.genesis, &genesis)?,
        _ => replace_json(&MovedAddresses::get_path(&config), &moved)?,
    }
    Ok(AddressChange { epoch: info.epoch, old_address, listen_address })
}

/// Writes and returns the new `listen_address` of a validator that moves from `old_address` to `address`.
fn move_listener(
    config_path: &Path,
    (mut config, genesis): (NodeConfig, &Genesis),
    [old_address, address]: [&str; 2],
    listen_address: Option<SocketAddr>,
) -> Result<SocketAddr> {
    let current = config.listen_address.expect("a node with keys has listen_address");
    let default = derive_listen_address(address);
    let old_default = derive_listen_address(old_address);
    let is_default = [old_default, default].contains(&current)
        || (current.ip().is_unspecified() && current.port() == old_default.port());
    let listen_address = listen_address.or(is_default.then_some(default)).ok_or_else(|| {
        let cause = format!("listen_address is {current}, which is not the default: pass --listen-address");
        Error::reject_file(config_path, cause)
    })?;
    config.listen_address = Some(listen_address);
    config.check(genesis).map_err(Error::Invalid)?;
    replace_listen_address(config_path, listen_address).map(|()| listen_address)
}

/// Keeps the rest of the file, with its comments.
fn replace_listen_address(config_path: &Path, listen_address: SocketAddr) -> Result<()> {
    #[derive(Deserialize)]
    struct Listener {
        listen_address: Spanned<String>,
    }
    let mut text = read_toml_text(config_path)?;
    let listener: Listener = parse_toml(config_path, &text)?;
    text.replace_range(listener.listen_address.span(), &format!("\"{listen_address}\""));
    replace_file(config_path, &text, PUBLIC_MODE)
}
