//! A run over several machines: the hosts file, and this machine's part.

use std::{path::Path, time::SystemTime};

use serde::{Deserialize, Serialize};
use tiercert_types::Hash;

use crate::{error::InputError, scenario::Scenario};

const SECRET_VARIABLE: &str = "TIERCERT_RUN_SECRET";
const MIN_SECRET_BYTES: usize = 32;

/// This machine's part in a run over several hosts.
pub struct Distribution {
    pub hosts: Vec<Host>,
    pub host: usize,
    /// The Unix time at which the warm-up starts.
    pub start_time_ms: u64,
    /// What all keys derive from. Without it, host 0 draws one and sends it to the other hosts.
    pub secret: Option<Hash>,
}

impl Distribution {
    /// Returns a public number that is equal on all hosts of one run.
    pub(crate) fn compute_run_id(&self, seed: u64) -> u64 {
        let digest = Hash::compute(&[&seed.to_be_bytes(), &self.start_time_ms.to_be_bytes()]);
        u64::from_be_bytes(digest.0.as_chunks().0[0])
    }

    /// Whether the measured window has ended.
    pub(crate) fn is_over(&self, scenario: &Scenario) -> bool {
        let end_s = self.start_time_ms as f64 / 1e3 + scenario.warmup_s + scenario.duration_s;
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() >= end_s
    }
}

/// Returns the digest of the environment variable `TIERCERT_RUN_SECRET`, if it is set.
pub fn read_secret() -> Result<Option<Hash>, InputError> {
    let Some(text) = std::env::var_os(SECRET_VARIABLE) else { return Ok(None) };
    if text.len() < MIN_SECRET_BYTES {
        return Err(InputError(format!(
            "{SECRET_VARIABLE} must have at least {MIN_SECRET_BYTES} bytes, as from `openssl rand -hex 16`"
        )));
    }
    Ok(Some(Hash::compute(&[text.as_encoded_bytes()])))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// A name or an IPv4 address, without a port.
    pub address: String,
    pub region: String,
    /// Whether the host runs observers, load and subscribers besides its validators.
    #[serde(default = "get_default_clients")]
    pub clients: bool,
    /// The UDP control port. Two TCP ports for each of the host's validators follow it.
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
pub fn read_hosts(path: &Path) -> Result<Vec<Host>, InputError> {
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
