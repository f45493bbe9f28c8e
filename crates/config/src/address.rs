//! A validator's address in the genesis or a later epoch, the listener that goes with it, and a change of both.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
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
    file::{
        PUBLIC_MODE, encode_json, parse_toml, read_json, read_toml_text, replace_file, replace_file_like,
        replace_json,
    },
    genesis::check_genesis,
    node::read_config_and_genesis,
    spelling::{check_address_spellings, check_new_address},
    vote_log::has_log,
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
    /// The correction ends for good once an epoch after `epoch` lists another address.
    listed_address: String,
    address: String,
    /// That of the command. Release 0.5.0 wrote none, and such an entry applies whenever `listed_address` is listed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    epoch: Option<Epoch>,
}

/// The addresses that `set-address` has corrected. A signed roster cannot be edited, nor can that of a pending change.
#[derive(Clone, Debug)]
pub struct MovedAddresses {
    /// The latest is last.
    entries: Vec<MovedAddress>,
    /// The latest one that [`Self::enter_epoch`] has taken.
    epoch: Epoch,
}

impl MovedAddresses {
    fn get_path(config: &NodeConfig) -> PathBuf {
        config.genesis.with_added_extension("addresses")
    }

    /// The caller passes each epoch from [`Self::find_first_epoch`] on to [`Self::enter_epoch`].
    pub fn read(config: &NodeConfig) -> Result<Self> {
        let path = Self::get_path(config);
        Ok(Self { entries: if path.exists() { read_json(&path)? } else { Vec::new() }, epoch: Epoch::ZERO })
    }

    /// Returns the first epoch that can end a correction.
    pub fn find_first_epoch(&self) -> Option<Epoch> {
        self.entries.iter().filter_map(|entry| Some(entry.epoch? + 1)).min()
    }

    pub fn enter_epoch(&mut self, info: &EpochInfo) {
        self.epoch = info.epoch;
        self.entries.retain(|entry| {
            let member = info.members.iter().find(|member| member.transport_key == entry.transport_key);
            entry.epoch.is_none_or(|epoch| epoch >= info.epoch)
                || member.is_none_or(|member| member.address == entry.listed_address)
        });
    }

    /// A correction also replaces every address of an earlier epoch.
    fn find_entry(&self, member: &Member) -> Option<&MovedAddress> {
        let mut entries = self.entries.iter().filter(|entry| entry.transport_key == member.transport_key);
        entries.rfind(|entry| entry.listed_address == member.address || entry.epoch > Some(self.epoch))
    }

    /// Returns the address at which `member` listens.
    pub fn get_address<'a>(&'a self, member: &'a Member) -> &'a str {
        self.find_entry(member).map_or(&member.address, |entry| &entry.address)
    }

    /// Whether a correction of the address of `member` may be older than the present roster.
    pub fn is_of_earlier_epoch(&self, member: &Member) -> bool {
        self.find_entry(member).is_some_and(|entry| entry.epoch < Some(self.epoch))
    }

    /// A pending change may list an address that an earlier command in this epoch has replaced, so its entry stays.
    fn set_address(&mut self, member: &Member, address: &str) {
        let (transport_key, epoch) = (member.transport_key, Some(self.epoch));
        let earlier = self.entries.extract_if(.., |entry| entry.transport_key == transport_key);
        let mut listed_addresses = BTreeSet::from_iter(
            earlier.filter(|entry| entry.epoch == epoch).map(|entry| entry.listed_address),
        );
        listed_addresses.insert(member.address.clone());
        self.entries.extend(listed_addresses.into_iter().map(|listed_address| MovedAddress {
            transport_key,
            listed_address,
            address: address.into(),
            epoch,
        }));
    }
}

/// Returns the latest epoch in the data directory. The chain may be in a later one.
pub fn read_stored_epoch(config: &NodeConfig, genesis: &Genesis) -> Result<Arc<EpochInfo>> {
    let start = tiercert_storage::read_latest_epoch_start(&config.data_dir, config.chain_id)?;
    Ok(start.map_or_else(|| EpochInfo::from(genesis).into(), |start| start.info))
}

/// Fails if an index of the chain's present epoch, or of `stated_epoch`, may name another validator in `stored_epoch`.
fn check_epoch(
    config: &NodeConfig,
    is_member: bool,
    stored_epoch: Epoch,
    stated_epoch: Option<Epoch>,
) -> Result<()> {
    // `init --without-share` leaves a validator of the genesis an empty directory in place of a first log.
    let is_new = is_member && config.index.is_none() && config.data_dir.exists();
    let floor_epoch = tiercert_storage::read_floor_epoch(config.get_floor_path(), config.chain_id);
    let cause = match (stated_epoch, floor_epoch) {
        (Some(epoch), _) if epoch == stored_epoch => return Ok(()),
        (Some(epoch), _) => format!("its latest epoch is {stored_epoch}, but --epoch is {epoch}"),
        (None, Some(epoch)) if epoch > stored_epoch => {
            format!("its latest epoch is {stored_epoch}, but this validator has been in epoch {epoch}")
        }
        (None, None) if !is_new && !has_log(&config.data_dir)? => {
            "it has no log that shows the chain's epoch".into()
        }
        (None, _) => return Ok(()),
    };
    let advice =
        format!("Let the node catch up first, or pass --epoch {stored_epoch} and the --index of that epoch");
    Err(Error::reject_file(&config.data_dir, format!("{cause}. {advice}")))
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
/// `epoch` is the one to which the operator refers, by default the chain's present one.
pub fn change_address(
    config_path: &Path,
    epoch: Option<Epoch>,
    index: u32,
    address: &str,
    listen_address: Option<SocketAddr>,
) -> Result<AddressChange> {
    let (config, mut genesis) = read_config_and_genesis(config_path)?;
    let info = read_stored_epoch(&config, &genesis)?;
    let own_index = match config.index.filter(|_| info.epoch == Epoch::ZERO) {
        Some(index) => Some(index),
        None => NodeKeys::read(&config)?.and_then(|keys| {
            (0..)
                .zip(&info.members)
                .find(|(_, member)| member.vote_key == keys.vote_key)
                .map(|(index, _)| index)
        }),
    };
    check_epoch(&config, own_index.is_some(), info.epoch, epoch)?;
    check_range("index", index as usize, 0..=info.members.len() - 1).map_err(Error::Invalid)?;
    let (member, mut moved) = (&info.members[index as usize], MovedAddresses::read(&config)?);
    for epoch in moved.find_first_epoch().unwrap_or(info.epoch).iter_through(info.epoch) {
        let start = tiercert_storage::read_epoch_file(&config.data_dir, config.chain_id, epoch)?;
        start.inspect(|start| moved.enter_epoch(&start.info));
    }
    moved.enter_epoch(&info);
    let old_address = moved.get_address(member).to_owned();
    moved.set_address(member, address);
    if info.epoch == Epoch::ZERO {
        genesis.validators[index as usize].replace_address(address);
        check_genesis(&genesis).map_err(Error::Invalid)?;
    } else {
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
    let (path, text) = (MovedAddresses::get_path(&config), encode_json(&moved.entries));
    // The service can read the genesis, whatever the umask of this process is.
    replace_file_like(
        &path,
        text.as_bytes(),
        PUBLIC_MODE,
        if path.exists() { &path } else { &config.genesis },
    )?;
    if info.epoch == Epoch::ZERO {
        replace_json(&config.genesis, &genesis)?;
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
