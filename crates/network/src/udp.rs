//! The UDP sockets, with segmentation offload in both directions.

use std::{
    io::{self, ErrorKind, IoSliceMut},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::AsRawFd,
    time::{Duration, Instant, SystemTime},
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::{Domain, Socket, Type};

use crate::datagram::{DatagramTransport, Route, Transmit};

/// The kernel lowers this to `net.core.rmem_max` and `net.core.wmem_max`, and then doubles it.
const BUFFER_BYTES: usize = 4 << 20;
/// The most that receive offload returns at once.
const READ_BYTES: usize = 64 << 10;
const READS_PER_CALL: usize = 4;
/// One turn reads about as many packets as a default socket buffer holds.
const MAX_TURN_PACKETS: usize = 256;
/// `write_packets` returns after this long, so that a long burst does not keep the process from reading.
const MAX_WRITE_TIME: Duration = Duration::from_millis(2);
/// The pause after a full socket.
const WRITE_PAUSE: Duration = Duration::from_micros(500);
/// Bounds the effect of a step of the wall clock, from which the kernel takes its timestamps.
const MAX_PACKET_AGE: Duration = Duration::from_secs(10);

struct UdpSocket {
    socket: Socket,
    state: UdpSocketState,
    host: IpAddr,
}

impl UdpSocket {
    fn can_reach(&self, host: IpAddr) -> bool {
        self.host.is_ipv4() == host.is_ipv4() || self.host == Ipv6Addr::UNSPECIFIED
    }

    /// Removes the packets that the socket takes from `transmit`, and returns whether it took all. A packet that
    /// it refuses for another reason than a full buffer counts as lost.
    fn write_transmit(&self, transmit: &mut Transmit) -> bool {
        let convert_host = |host| match host {
            IpAddr::V4(host) if self.host.is_ipv6() => host.to_ipv6_mapped().into(),
            host => host,
        };
        let Route { local, remote: mut destination } = transmit.route;
        destination.set_ip(convert_host(destination.ip()));
        while !transmit.bytes.is_empty() {
            let length = transmit.bytes.len().min(self.state.max_gso_segments() * transmit.packet_bytes);
            let write = quinn_udp::Transmit {
                destination,
                ecn: None,
                contents: &transmit.bytes[..length],
                segment_size: Some(transmit.packet_bytes),
                src_ip: Some(convert_host(local)),
            };
            match self.state.try_send((&self.socket).into(), &write) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) => tracing::trace!(%destination, %error, "cannot send a datagram"),
                Ok(()) => {}
            }
            transmit.bytes.drain(..length);
        }
        true
    }
}

/// The socket on the listener's address, and one for the other address family once a dial has used that.
#[derive(Default)]
pub struct UdpSockets {
    sockets: Vec<UdpSocket>,
    /// What a full socket did not take, and the time of the next attempt.
    blocked: Option<(Transmit, Instant)>,
    read_buffer: Vec<u8>,
}

impl UdpSockets {
    pub fn is_empty(&self) -> bool {
        self.sockets.is_empty()
    }

    pub fn bind_socket(&mut self, address: SocketAddr, registry: &Registry, token: Token) -> io::Result<()> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.ip() == Ipv6Addr::UNSPECIFIED {
            socket.set_only_v6(false)?;
        }
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        self.sockets.push(UdpSocket { socket, state, host: address.ip() });
        Ok(())
    }

    /// Binds an ephemeral port unless a socket can already send to `host`.
    pub fn ensure_socket(&mut self, host: IpAddr, registry: &Registry, token: Token) -> io::Result<()> {
        if self.sockets.iter().any(|socket| socket.can_reach(host)) {
            return Ok(());
        }
        let local = if host.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        self.bind_socket(SocketAddr::new(local, 0), registry, token)
    }

    /// Returns when a write to a full socket is attempted again.
    pub fn get_retry_time(&self) -> Option<Instant> {
        self.blocked.as_ref().map(|&(_, time)| time)
    }

    /// Sends the packets that are due, as far as the sockets take them.
    pub fn write_packets(&mut self, transport: &mut DatagramTransport, start: Instant) {
        let mut now = start;
        while now - start < MAX_WRITE_TIME && self.get_retry_time() <= Some(now) {
            let blocked = self.blocked.take().map(|(transmit, _)| transmit);
            let Some(mut transmit) = blocked.or_else(|| transport.take_transmit(now)) else { return };
            let socket = self.sockets.iter().find(|socket| socket.can_reach(transmit.route.remote.ip()));
            if socket.is_some_and(|socket| !socket.write_transmit(&mut transmit)) {
                self.blocked = Some((transmit, now + WRITE_PAUSE));
            }
            now = Instant::now();
        }
    }

    /// Reads one turn's packets, and runs the timers up to the time before which no packet is unread. Returns
    /// whether a socket may hold more packets.
    pub fn read_packets(&mut self, transport: &mut DatagramTransport) -> bool {
        if self.read_buffer.is_empty() {
            self.read_buffer = vec![0; READS_PER_CALL * READ_BYTES];
        }
        let (mut expiry, mut is_readable) = (Instant::now(), false);
        for UdpSocket { socket, state, .. } in &self.sockets {
            let (mut packet_count, mut read_count, mut arrival) = (0, READS_PER_CALL, expiry);
            while read_count == READS_PER_CALL && packet_count < MAX_TURN_PACKETS {
                let mut reads = [RecvMeta::default(); READS_PER_CALL];
                let mut buffers =
                    Vec::from_iter(self.read_buffer.chunks_mut(READ_BYTES).map(IoSliceMut::new));
                read_count = state.recv(socket.into(), &mut buffers, &mut reads).unwrap_or(0);
                let (now, wall_time) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
                for (read, buffer) in reads.iter().zip(&mut buffers).take(read_count) {
                    let age = wall_time.saturating_sub(read.timestamp.unwrap_or(wall_time));
                    arrival = now - age.min(MAX_PACKET_AGE);
                    let packets = buffer[..read.len].chunks_mut(read.stride.max(1));
                    packet_count += packets.len().max(1);
                    packets.for_each(|packet| transport.handle_packet(read.addr, packet, arrival, now));
                }
            }
            if read_count == READS_PER_CALL {
                (expiry, is_readable) = (expiry.min(arrival), true);
            }
        }
        transport.run_timers(expiry, Instant::now());
        is_readable
    }
}
