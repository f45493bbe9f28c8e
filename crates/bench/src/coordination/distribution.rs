//! The addresses of a run's hosts, and this machine's part in the run.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket},
    path::Path,
    sync::Arc,
    time::SystemTime,
};

use anyhow::Context;
use tiercert_types::Hash;

use super::{
    clock::Clock,
    control::{Channel, ControlPort},
};
use crate::{
    error::InputError,
    hosts::{Host, read_hosts},
    scenario::Scenario,
};

const SECRET_VARIABLE: &str = "TIERCERT_RUN_SECRET";
const MIN_SECRET_BYTES: usize = 32;

/// This machine's part in a run over several hosts.
pub struct Distribution {
    pub(crate) hosts: Vec<Host>,
    addresses: Vec<IpAddr>,
    pub(crate) host: usize,
    /// The Unix time at which the warm-up starts. Without it, the hosts connect to host 0 and agree on one.
    pub(crate) start_time_ms: Option<u64>,
    /// What all keys derive from. Without it, host 0 draws one and sends it to the other hosts.
    pub(crate) secret: Option<Hash>,
}

impl Distribution {
    /// Reads the hosts file at `path`, in which this machine has the index `host`, and `TIERCERT_RUN_SECRET`.
    /// `base_port` replaces that of every host.
    pub fn read(
        path: &Path,
        host: usize,
        base_port: Option<u16>,
        start_time_ms: Option<u64>,
    ) -> Result<Self, InputError> {
        let mut hosts = read_hosts(path)?;
        if host >= hosts.len() {
            return Err(InputError(format!(
                "--host is {host}, but the hosts file lists {} hosts",
                hosts.len()
            )));
        }
        hosts.iter_mut().for_each(|host| host.base_port = base_port.unwrap_or(host.base_port));
        let addresses = hosts.iter().map(resolve_host).collect::<Result<_, _>>()?;
        Ok(Self { hosts, addresses, host, start_time_ms, secret: read_secret()? })
    }

    pub(crate) fn get_control_address(&self, host: usize) -> SocketAddr {
        SocketAddr::new(self.addresses[host], self.hosts[host].base_port)
    }

    /// A listed address may be translated and so not bindable, unless it is a loopback one.
    pub(crate) fn get_bind_address(&self, host: usize, port: u16) -> SocketAddr {
        let is_loopback = self.addresses.iter().all(IpAddr::is_loopback);
        SocketAddr::new(if is_loopback { self.addresses[host] } else { Ipv4Addr::UNSPECIFIED.into() }, port)
    }

    pub(crate) fn bind_control_port(&self, run_id: u64) -> anyhow::Result<ControlPort> {
        let address = self.get_bind_address(self.host, self.hosts[self.host].base_port);
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind UDP {address}"))?;
        let peers = (0..self.hosts.len()).filter(|&host| host != self.host);
        Ok(ControlPort::new(socket, run_id, peers.map(|host| self.get_control_address(host)).collect())?)
    }

    pub(crate) fn start_clock(&self, channel: Channel) -> Arc<Clock> {
        Clock::start(channel, (self.host != 0).then(|| self.get_control_address(0)))
    }

    /// Whether a fixed start time has passed.
    pub(crate) fn has_started(&self) -> bool {
        self.get_elapsed_s() > Some(0.0)
    }

    /// Whether the measured window after a fixed start time has ended.
    pub(crate) fn is_over(&self, scenario: &Scenario) -> bool {
        self.get_elapsed_s() >= Some(scenario.warmup_s + scenario.duration_s)
    }

    fn get_elapsed_s(&self) -> Option<f64> {
        Some(
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
                - self.start_time_ms? as f64 / 1e3,
        )
    }
}

/// Prefers an address that other machines can reach, since `/etc/hosts` may also map a machine's own name to loopback.
fn resolve_host(host: &Host) -> Result<IpAddr, InputError> {
    let addresses = (host.address.as_str(), 0).to_socket_addrs().into_iter().flatten();
    let address =
        addresses.map(|address| address.ip()).filter(IpAddr::is_ipv4).min_by_key(IpAddr::is_loopback);
    address.ok_or_else(|| InputError(format!("host {:?} has no IPv4 address", host.address)))
}

/// Returns the digest of the environment variable `TIERCERT_RUN_SECRET`, if it is set.
fn read_secret() -> Result<Option<Hash>, InputError> {
    let Some(text) = std::env::var_os(SECRET_VARIABLE) else { return Ok(None) };
    if text.len() < MIN_SECRET_BYTES {
        return Err(InputError(format!(
            "{SECRET_VARIABLE} must have at least {MIN_SECRET_BYTES} bytes, as from `openssl rand -hex 16`"
        )));
    }
    Ok(Some(Hash::compute(&[text.as_encoded_bytes()])))
}
