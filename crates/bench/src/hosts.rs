//! The hosts file of a run over several machines.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::InputError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// A name or an IPv4 address, without a port.
    pub address: String,
    pub region: String,
    /// Whether the host runs observers, load and subscribers besides its validators.
    #[serde(default = "get_default_clients")]
    pub clients: bool,
    /// The control port, for TCP and UDP. Two ports for each of the host's validators follow it.
    #[serde(default = "get_default_base_port")]
    pub base_port: u16,
}

fn get_default_clients() -> bool {
    true
}

fn get_default_base_port() -> u16 {
    8000
}

/// Reads the `[[hosts]]` entries of a TOML file.
pub(crate) fn read_hosts(path: &Path) -> Result<Vec<Host>, InputError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct HostsFile {
        hosts: Vec<Host>,
    }
    let HostsFile { hosts } = tiercert_config::read_toml(path)
        .map_err(|error| InputError(format!("{:#}", anyhow::Error::from(error))))?;
    match hosts.iter().position(|host| host.address.is_empty() || host.address.contains([':', '/', ' '])) {
        None => Ok(hosts),
        Some(index) => Err(InputError(format!(
            "{}: key `hosts[{index}].address` must be a name or an IPv4 address, without a port",
            path.display()
        ))),
    }
}
