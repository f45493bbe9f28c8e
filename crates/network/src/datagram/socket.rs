//! The UDP socket, with segmentation offload in both directions.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSliceMut},
    net::{IpAddr, SocketAddr},
    os::fd::{AsRawFd, RawFd},
};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};

/// The kernel lowers this to `net.core.rmem_max` and `net.core.wmem_max`, and then doubles it.
const BUFFER_BYTES: usize = 4 << 20;
/// The most that receive offload returns at once.
const READ_BYTES: usize = 64 << 10;
pub const READS_PER_CALL: usize = 4;
const MAX_SEGMENTS: usize = 32;
/// While the socket is full only acknowledgements and probes are added, and the oldest are dropped.
const MAX_PENDING_WRITES: usize = 256;

/// Packets for one system call. All but the last have `segment_bytes`.
struct Write {
    destination: SocketAddr,
    source: Option<IpAddr>,
    segment_bytes: usize,
    bytes: Vec<u8>,
}

pub struct UdpSocket {
    socket: Socket,
    state: UdpSocketState,
    is_ipv6: bool,
    writes: VecDeque<Write>,
}

impl UdpSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() && address.ip().is_unspecified() {
            socket.set_only_v6(false)?;
        }
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Self { socket, state, is_ipv6: address.is_ipv6(), writes: VecDeque::new() })
    }

    pub fn get_descriptor(&self) -> RawFd {
        self.socket.as_raw_fd()
    }

    /// Returns `address` as this socket reports it in a received packet.
    pub fn convert_address(&self, address: SocketAddr) -> SocketAddr {
        match address.ip() {
            IpAddr::V4(ip) if self.is_ipv6 => (ip.to_ipv6_mapped(), address.port()).into(),
            _ => address,
        }
    }

    pub fn has_pending_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub fn push_packet(&mut self, destination: SocketAddr, source: Option<IpAddr>, packet: &[u8]) {
        let max_segments = self.state.max_gso_segments().min(MAX_SEGMENTS);
        if let Some(write) = self.writes.back_mut()
            && (write.destination, write.source) == (destination, source)
            && packet.len() <= write.segment_bytes
            && write.bytes.len().is_multiple_of(write.segment_bytes)
            && write.bytes.len() < max_segments * write.segment_bytes
        {
            return write.bytes.extend_from_slice(packet);
        }
        if self.writes.len() == MAX_PENDING_WRITES && !self.flush() {
            self.writes.pop_front();
        }
        self.writes.push_back(Write {
            destination,
            source,
            segment_bytes: packet.len(),
            bytes: packet.to_vec(),
        });
    }

    /// Returns whether the socket took all packets. One that it refuses for another reason counts as lost.
    pub fn flush(&mut self) -> bool {
        while let Some(write) = self.writes.front() {
            let transmit = Transmit {
                destination: write.destination,
                ecn: None,
                contents: &write.bytes,
                segment_size: Some(write.segment_bytes),
                src_ip: write.source,
            };
            match self.state.try_send((&self.socket).into(), &transmit) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) => tracing::trace!(address = %write.destination, %error, "cannot send a datagram"),
                Ok(()) => {}
            }
            self.writes.pop_front();
        }
        true
    }

    /// Returns up to `READS_PER_CALL` runs of packets, which are `stride` bytes apart. Fewer empty the socket.
    pub fn read_packets<'a>(&self, scratch: &'a mut Vec<u8>) -> Vec<(RecvMeta, &'a [u8])> {
        if scratch.is_empty() {
            *scratch = vec![0; READS_PER_CALL * READ_BYTES];
        }
        let mut metadata = [RecvMeta::default(); READS_PER_CALL];
        let mut buffers: Vec<_> = scratch.chunks_mut(READ_BYTES).map(IoSliceMut::new).collect();
        let read_count = self.state.recv((&self.socket).into(), &mut buffers, &mut metadata).unwrap_or(0);
        let reads = metadata.into_iter().zip(scratch.chunks(READ_BYTES)).take(read_count);
        reads.map(|(metadata, buffer)| (metadata, &buffer[..metadata.len])).collect()
    }
}
