//! A validator's address in the genesis, the listener that goes with it, and a change of both.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
};

use serde::Deserialize;
use tiercert_types::rules::{check_range, parse_port};
use toml::Spanned;

use crate::{
    error::{Error, Result},
    file::{PUBLIC_MODE, read_toml_text, replace_file, replace_json},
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

#[derive(Debug)]
pub struct AddressChange {
    pub old_address: String,
    /// The new `listen_address`, if the configuration is that of the validator whose address changed.
    pub listen_address: Option<SocketAddr>,
}

/// Sets the address of validator `index` in the genesis of the configuration at `config_path`. If that is the
/// validator's own configuration, it also sets `listen_address`, by default as `init` does.
pub fn change_address(
    config_path: &Path,
    index: u32,
    address: &str,
    listen_address: Option<SocketAddr>,
) -> Result<AddressChange> {
    let (mut config, mut genesis) = read_config_and_genesis(config_path)?;
    check_range("index", index as usize, 0..=genesis.validators.len() - 1).map_err(Error::Invalid)?;
    let old_address = genesis.validators[index as usize].replace_address(address);
    check_genesis(&genesis).map_err(Error::Invalid)?;
    check_new_address(address).map_err(Error::Invalid)?;
    for validator in &genesis.validators {
        check_address_spellings([&validator.address, address]).map_err(Error::Invalid)?;
    }
    let is_own = Some(index) == config.index;
    if let Some(current) = config.listen_address.filter(|_| is_own) {
        let default = derive_listen_address(address);
        let old_default = derive_listen_address(&old_address);
        let is_default = [old_default, default].contains(&current)
            || (current.ip().is_unspecified() && current.port() == old_default.port());
        let listen_address = listen_address.or(is_default.then_some(default)).ok_or_else(|| {
            let cause =
                format!("listen_address is {current}, which is not the default: pass --listen-address");
            Error::reject_file(config_path, cause)
        })?;
        config.listen_address = Some(listen_address);
        config.check(&genesis).map_err(Error::Invalid)?;
        replace_listen_address(config_path, listen_address)?;
    } else if listen_address.is_some() {
        let own_name = config.index.map_or("a follower".into(), |own_index| format!("validator {own_index}"));
        let cause = format!("--listen-address is for validator {index}, and this is {own_name}");
        return Err(Error::reject_file(config_path, cause));
    }
    replace_json(&config.genesis, &genesis)?;
    Ok(AddressChange { old_address, listen_address: config.listen_address.filter(|_| is_own) })
}

/// Keeps the rest of the file, with its comments.
fn replace_listen_address(config_path: &Path, listen_address: SocketAddr) -> Result<()> {
    #[derive(Deserialize)]
    struct Listener {
        listen_address: Spanned<String>,
    }
    let mut text = read_toml_text(config_path)?;
    let listener: Listener = toml::from_str(&text).map_err(|error| Error::reject_file(config_path, error))?;
    text.replace_range(listener.listen_address.span(), &format!("\"{listen_address}\""));
    replace_file(config_path, &text, PUBLIC_MODE)
}
