//! A datagram path with messages in flight, whose peer seals arbitrary frames with the right key.
//!
//! A chunk is a delay in ms, a packet number and the packet's frames. A shorter one answers the race whose id is its
//! length over TCP, and makes the path send messages.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::{Duration, Instant},
};

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use tiercert_network::{
    NetworkStatistics, Priority,
    testing::{DatagramTransport, Limits, PeerSlot, Route},
};

use super::Target;
use crate::chunks::{join_chunks, split_chunks};

/// No socket is opened.
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

pub struct DatagramTarget;

/// The secret is all zeros, and so are the tags and keys of both directions.
fn create_transport(now: Instant) -> DatagramTransport {
    let mut transport = DatagramTransport::new(0, Limits::new(1 << 20, 1 << 20), now);
    transport.add_path(0, PeerSlot(1), &[0; _], Route { local: ADDRESS.ip(), remote: ADDRESS }, true, now);
    transport
}

fn create_cipher(header: &[u8]) -> (LessSafeKey, Nonce) {
    let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &[0; 32]).unwrap());
    (key, Nonce::try_assume_unique_for_key(&header[4..]).unwrap())
}

/// Returns the packets that `transport` sends as chunks, and whether it delivered a message.
fn run_chunk(transport: &mut DatagramTransport, chunk: &[u8], now: &mut Instant) -> (Vec<Vec<u8>>, bool) {
    let delay_ms = chunk.first().copied().unwrap_or(0);
    *now += Duration::from_millis(delay_ms.into());
    if let Some((prefix, frames)) = chunk.split_at_checked(9) {
        let (header, mut frames) = ([&[0; 8], &prefix[1..]].concat(), frames.to_vec());
        let (key, nonce) = create_cipher(&header);
        key.seal_in_place_append_tag(nonce, Aad::from(&header), &mut frames).unwrap();
        transport.handle_packet(ADDRESS, &mut [header, frames].concat(), *now, *now);
    } else {
        transport.handle_stream_reply(0, chunk.len() as u64, *now);
        for (priority, length) in [(Priority::Control, 20), (Priority::Bulk, 3000)] {
            if transport.accepts_message(0, priority, length, *now) {
                transport.enqueue(0, &vec![7; length], priority, *now, *now);
            }
        }
    }
    transport.run_timers(*now, *now);
    let mut chunks = Vec::new();
    while let Some(mut transmit) = transport.take_transmit(*now) {
        for packet in transmit.bytes.chunks_mut(transmit.packet_bytes) {
            assert!(packet.len() <= 1232);
            let (header, sealed) = packet.split_at_mut(16);
            let (key, nonce) = create_cipher(header);
            let frames = key.open_in_place(nonce, Aad::from(&*header), sealed).unwrap();
            chunks.push([&[5], &header[8..], frames].concat());
        }
    }
    while transport.take_output().is_some() {}
    (chunks, !transport.take_messages().is_empty())
}

impl Target for DatagramTarget {
    /// The transport receives its own packets, so it wins its race and acknowledges its own messages.
    fn create_seeds(&self) -> Vec<Vec<u8>> {
        let mut now = Instant::now();
        let (mut transport, mut chunks, mut index) = (create_transport(now), Vec::new(), 0);
        for _ in 0..3 {
            chunks.push(vec![20]);
            while let Some(chunk) = chunks.get(index) {
                chunks.extend(run_chunk(&mut transport, chunk, &mut now).0);
                index += 1;
            }
        }
        vec![join_chunks(chunks)]
    }

    fn run_input(&self, input: &[u8]) -> bool {
        let mut now = Instant::now();
        let (mut transport, mut has_delivered) = (create_transport(now), false);
        for chunk in split_chunks(input) {
            transport.handle_packet(ADDRESS, &mut chunk.to_vec(), now, now);
            has_delivered |= run_chunk(&mut transport, chunk, &mut now).1;
        }
        transport.remove_path(0);
        while transport.has_messages() {
            transport.take_messages();
        }
        let mut statistics = NetworkStatistics::default();
        transport.add_statistics(&mut statistics, now);
        assert_eq!(statistics.buffered_bytes, 0);
        has_delivered
    }
}
