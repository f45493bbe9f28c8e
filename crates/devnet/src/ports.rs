//! Ranges of listening ports, reserved against other clusters on this machine.
//!
//! A validator binds its ports after they are chosen, and releases them while it is killed, so a port that
//! is free may still belong to a cluster. A reservation therefore binds one abstract Unix socket for each
//! block of ports. Those names have the scope of ports, the network namespace, and end with the process.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddrV4},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::net::{AddressFamily, SocketFlags, SocketType};

use crate::{Error, Result};

const BLOCK_SIZE: usize = 32;
/// Lower ports are left to well-known services.
const LOWEST_AUTOMATIC_PORT: usize = 10_240;
const PORT_LIMIT: usize = 1 << 16;
/// How long the validators of a cluster that was just killed get to release their ports.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// Consecutive ports, each free for both TCP and UDP. Keep the value for as long as the cluster runs.
#[derive(Debug)]
pub struct PortRange {
    ports: Range<usize>,
    _block_sockets: Vec<UnixDatagram>,
}

impl PortRange {
    /// Reserves `port_count` free ports from `base_port` on, or else from a random port below the ephemeral
    /// range, where no outgoing connection can take one.
    pub fn reserve(port_count: usize, base_port: Option<u16>) -> Result<Self> {
        match base_port {
            Some(base_port) => Self::reserve_at(usize::from(base_port)..usize::from(base_port) + port_count),
            None => Self::reserve_any(port_count),
        }
    }

    /// Returns the port at `offset` from the first.
    ///
    /// # Panics
    ///
    /// If `offset` is outside the range.
    pub fn get_port(&self, offset: usize) -> u16 {
        assert!(offset < self.ports.len(), "offset {offset} is outside the reserved ports {:?}", self.ports);
        (self.ports.start + offset) as u16
    }

    fn reserve_at(ports: Range<usize>) -> Result<Self> {
        let (first_port, last_port) = (ports.start, ports.end.saturating_sub(1));
        if first_port == 0 || ports.end > PORT_LIMIT {
            return Err(Error::BadInput(format!(
                "the cluster needs the ports {first_port} to {last_port}, but ports range from 1 to 65535: change --base-port"
            )));
        }
        let ephemeral_ports = read_ephemeral_ports();
        if ports.start < ephemeral_ports.end && ephemeral_ports.start < ports.end {
            tracing::warn!(
                "an outgoing connection can take a port from {first_port} to {last_port}: prefer ports below {}",
                ephemeral_ports.start
            );
        }
        // Two chosen ranges may share a block without sharing a port, so only a bound port is an error.
        let block_sockets = get_blocks(&ports).filter_map(|block| bind_block(block).ok()).collect();
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        let wait_for_port = |port| {
            while check_port(port).is_err() && Instant::now() < deadline {
                thread::sleep(RELEASE_TIMEOUT / 100);
            }
            check_port(port)
        };
        ports.clone().try_for_each(wait_for_port).map_err(|cause| {
            Error::Resource(format!(
                "the cluster needs the ports {first_port} to {last_port}, but {cause}: stop the process \
                 that uses it, or choose another --base-port for a new cluster"
            ))
        })?;
        Ok(Self { ports, _block_sockets: block_sockets })
    }

    fn reserve_any(port_count: usize) -> Result<Self> {
        let end_port = read_ephemeral_ports().start;
        let mut base_ports: Vec<usize> =
            (LOWEST_AUTOMATIC_PORT..=end_port.saturating_sub(port_count)).step_by(BLOCK_SIZE).collect();
        // A random start makes it unlikely that a new cluster takes the ports of a stopped one.
        let start_index = rand::random_range(0..=base_ports.len());
        base_ports.rotate_left(start_index);
        let try_range = |ports: Range<usize>| {
            let block_sockets = get_blocks(&ports).map(bind_block).collect::<io::Result<_>>().ok()?;
            ports.clone().try_for_each(check_port).ok()?;
            Some(Self { ports, _block_sockets: block_sockets })
        };
        base_ports.into_iter().find_map(|base| try_range(base..base + port_count)).ok_or_else(|| {
            Error::Resource(format!(
                "no {port_count} consecutive ports are free from {LOWEST_AUTOMATIC_PORT} to the ephemeral range, which \
                 starts at {end_port}: stop other clusters, raise the start of the sysctl \
                 net.ipv4.ip_local_port_range, or pass --base-port"
            ))
        })
    }
}

fn get_blocks(ports: &Range<usize>) -> Range<usize> {
    ports.start / BLOCK_SIZE..ports.end.div_ceil(BLOCK_SIZE)
}

fn bind_block(block: usize) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!(
        "tiercert/ports/{}",
        block * BLOCK_SIZE
    ))?)
}

/// Binds `port` for TCP and for UDP. The TCP socket does not listen, so that a copy of it in a concurrent fork blocks
/// no validator. A copy of the UDP socket is closed by that fork's `exec`, long before a validator starts.
fn check_port(port: usize) -> std::result::Result<(), String> {
    [("TCP", SocketType::STREAM), ("UDP", SocketType::DGRAM)].into_iter().try_for_each(|(protocol, kind)| {
        let bind = || {
            let socket = rustix::net::socket_with(AddressFamily::INET, kind, SocketFlags::CLOEXEC, None)?;
            // With this option a UDP socket could share the port with another.
            rustix::net::sockopt::set_socket_reuseaddr(&socket, kind == SocketType::STREAM)?;
            rustix::net::bind(&socket, &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port as u16))
        };
        bind().map_err(|error| format!("{protocol} port {port} cannot be bound ({error})"))
    })
}

fn read_ephemeral_ports() -> Range<usize> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut bounds = text.split_whitespace().filter_map(|bound| bound.parse().ok());
    bounds.next().unwrap_or(32_768)..bounds.next().unwrap_or(60_999) + 1
}
