//! Measures the network on which this host's validators run.

use std::{fs, net::SocketAddr, time::Duration};

use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};

use super::emulation::{Emulation, summarize_statistics};
use crate::history::{KernelCounters, NetworkUsage};

pub(super) struct NetworkMeter {
    /// For each route that the validators use, the address of a validator's TCP listener at its end.
    peer_addresses: Vec<SocketAddr>,
    emulator: Option<Emulation>,
    first_counters: [u64; 3],
}

impl NetworkMeter {
    pub fn new(peer_addresses: Vec<SocketAddr>, emulator: Option<Emulation>) -> Self {
        Self { peer_addresses, emulator, first_counters: [0; 3] }
    }

    /// The call is later than scheduled by `lateness`.
    pub fn start_measuring(&mut self, lateness: Duration) -> anyhow::Result<()> {
        self.first_counters = read_counters();
        self.emulator.iter_mut().for_each(|emulator| emulator.start_changes(lateness));
        self.emulator.as_mut().map(Emulation::take_statistics).transpose().map(drop)
    }

    pub fn stop_measuring(&mut self) -> anyhow::Result<NetworkUsage> {
        let counters = read_counters();
        let [tcp_segment_count, tcp_retransmission_count, udp_overflow_count] =
            [0, 1, 2].map(|index| counters[index].saturating_sub(self.first_counters[index]));
        let statistics = self.emulator.as_mut().map(Emulation::take_statistics).transpose()?;
        Ok(NetworkUsage {
            mtu: self.peer_addresses.iter().filter_map(|&address| read_route_mtu(address)).min(),
            congestion_control: self
                .peer_addresses
                .first()
                .and_then(|&address| read_congestion_control(address)),
            counters: KernelCounters { tcp_segment_count, tcp_retransmission_count, udp_overflow_count },
            emulator: statistics.as_ref().map(summarize_statistics),
        })
    }
}

/// Returns the MTU of the route to `address`, or the lower path MTU if the kernel has learned one. Sends nothing.
fn read_route_mtu(address: SocketAddr) -> Option<u32> {
    let socket = net::socket_with(AddressFamily::INET, SocketType::DGRAM, SocketFlags::CLOEXEC, None).ok()?;
    net::connect(&socket, &address).ok()?;
    sockopt::ip_mtu(&socket).ok()
}

/// A route can override the sysctl, so this starts a connection, whose algorithm is chosen before its first packet.
fn read_congestion_control(address: SocketAddr) -> Option<String> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(AddressFamily::INET, SocketType::STREAM, flags, None).ok()?;
    // The result is "in progress". If it is a failure, the socket still has the sysctl's algorithm.
    let _ = net::connect(&socket, &address);
    sockopt::tcp_congestion(&socket).ok()
}

/// Returns the fields of [`KernelCounters`] in order, as totals. A counter that cannot be read is 0.
fn read_counters() -> [u64; 3] {
    let text = fs::read_to_string("/proc/net/snmp").unwrap_or_default();
    [("Tcp:", "OutSegs"), ("Tcp:", "RetransSegs"), ("Udp:", "RcvbufErrors")].map(|(protocol, name)| {
        let mut rows = text.lines().filter_map(|line| line.strip_prefix(protocol)).map(str::split_whitespace);
        let mut columns = rows.next().into_iter().flatten().zip(rows.next().into_iter().flatten());
        columns.find(|(column, _)| *column == name).and_then(|(_, value)| value.parse().ok()).unwrap_or(0)
    })
}
