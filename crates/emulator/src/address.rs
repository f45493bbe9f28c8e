//! Addresses that name both ends of a path, and their translation.
//!
//! The first 16 bits of a peer address are 0xF000 plus the source node, which is in the reserved block 240.0.0.0/4,
//! and the last 16 are the destination node. The Internet checksum is a sum of 16-bit words, so exchanging the
//! nodes changes neither the IP, the TCP nor the UDP checksum.

use std::net::Ipv4Addr;

use crate::links::{Stage, Transit};

/// The address on which every node listens.
pub const LOCAL_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
pub const MAX_NODE_COUNT: usize = 0x1000;
/// The length of the prefix that all peer addresses of one source node share.
pub(crate) const SOURCE_PREFIX_LENGTH: u8 = 16;
const FIRST_PREFIX: usize = 0xF000;
const TCP_PROTOCOL: u8 = 6;
const UDP_PROTOCOL: u8 = 17;

/// Returns the address at which node `source` reaches node `destination`, and from which it gets that node's packets.
pub fn get_peer_address(source: usize, destination: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(((FIRST_PREFIX + source) << 16 | destination) as u32)
}

/// Rewrites a sent packet into the one that its destination receives.
/// Returns `None` unless it is TCP or UDP over IPv4 between two of `node_count` nodes.
pub(crate) fn translate_packet(packet: &mut [u8], node_count: usize) -> Option<Transit> {
    let header: &mut [u8; 20] = packet.first_chunk_mut()?;
    let read_word = |offset: usize| usize::from(u16::from_be_bytes([header[offset], header[offset + 1]]));
    let (source, destination) = (read_word(16).checked_sub(FIRST_PREFIX)?, read_word(18));
    let is_supported = header[0] >> 4 == 4 && matches!(header[9], TCP_PROTOCOL | UDP_PROTOCOL);
    if !is_supported || header[12..16] != LOCAL_ADDRESS.octets() || source.max(destination) >= node_count {
        return None;
    }
    header[12..16].copy_from_slice(&get_peer_address(destination, source).octets());
    header[16..20].copy_from_slice(&LOCAL_ADDRESS.octets());
    let is_udp = header[9] == UDP_PROTOCOL;
    Some(Transit { stage: Stage::Uplink, source, destination, byte_count: packet.len(), is_udp })
}
