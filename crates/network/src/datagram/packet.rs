//! The packets of a path: a path tag, a packet number, and frames sealed with ChaCha20-Poly1305.
//!
//! Each direction has its own tag and key, exported from the TLS session of the path's TCP connection (RFC 8446,
//! section 7.5). The packet number is the nonce. Unlike AES-GCM, this cipher needs no key update on a long-lived path.

use bytes::{Buf, BufMut, Bytes};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};

use super::{
    acknowledgement::Acknowledgement,
    coding::{Fragment, MAX_FRAME_BYTES},
};

/// The largest UDP payload. It fits 1,280 bytes, the least MTU of IPv6.
pub const PACKET_BYTES: usize = HEADER_BYTES + MAX_FRAME_BYTES + MAX_TAG_LEN;
const HEADER_BYTES: usize = 16;

const ACKNOWLEDGEMENT_TYPE: u8 = 0;
const FRAGMENT_TYPE: u8 = 1;
const PROBE_TYPE: u8 = 2;

/// The tag and the key of the dialler's packets, then those of the other side's.
pub type PathSecret = [u8; 2 * (8 + 32)];
pub type PathTag = u64;

/// The last frame of a packet, which the receiver must acknowledge.
pub enum Content {
    Fragment(Fragment),
    /// Padded to `PACKET_BYTES`, and acknowledged at once.
    Probe,
}

pub struct Packet {
    pub number: u64,
    pub acknowledgement: Option<Acknowledgement>,
    pub content: Option<Content>,
}

pub fn read_tag(mut packet: &[u8]) -> Option<PathTag> {
    packet.try_get_u64().ok()
}

pub struct Cipher {
    send_tag: PathTag,
    send_key: LessSafeKey,
    pub receive_tag: PathTag,
    receive_key: LessSafeKey,
    next_number: u64,
}

fn create_nonce(number: u64) -> Nonce {
    let mut nonce = [0; _];
    nonce[4..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Cipher {
    pub fn new(secret: &PathSecret, is_dialer: bool) -> Self {
        let [(send_tag, send_key), (receive_tag, receive_key)] = [is_dialer, !is_dialer].map(|is_first| {
            let (first, second) = secret.split_at(secret.len() / 2);
            let mut half = if is_first { first } else { second };
            let tag = half.get_u64();
            (tag, LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, half).expect("the key has 32 bytes")))
        });
        Self { send_tag, send_key, receive_tag, receive_key, next_number: 0 }
    }

    /// Appends one packet to `output`, and returns its number.
    pub fn seal_packet(
        &mut self,
        acknowledgement: Option<&Acknowledgement>,
        content: Option<&Content>,
        output: &mut Vec<u8>,
    ) -> u64 {
        let (start, number) = (output.len(), self.next_number);
        self.next_number += 1;
        output.put_u64(self.send_tag);
        output.put_u64(number);
        if let Some(acknowledgement) = acknowledgement {
            output.put_u8(ACKNOWLEDGEMENT_TYPE);
            acknowledgement.encode(output);
        }
        match content {
            Some(Content::Fragment(fragment)) => {
                output.put_u8(FRAGMENT_TYPE);
                fragment.encode(output);
            }
            Some(Content::Probe) => output.resize(start + HEADER_BYTES + MAX_FRAME_BYTES, PROBE_TYPE),
            None => {}
        }
        let (header, frames) = output[start..].split_at_mut(HEADER_BYTES);
        let tag = self.send_key.seal_in_place_separate_tag(create_nonce(number), Aad::from(header), frames);
        output.put_slice(tag.expect("a packet is below the cipher's length limit").as_ref());
        number
    }

    /// Returns `None` if the packet is not authentic or is malformed. Overwrites `bytes`.
    pub fn open_packet(&self, bytes: &mut [u8]) -> Option<Packet> {
        let (header, sealed) = bytes.split_at_mut_checked(HEADER_BYTES)?;
        let number = (&header[8..]).get_u64();
        let frames = self.receive_key.open_in_place(create_nonce(number), Aad::from(header), sealed).ok()?;
        let mut input = Bytes::copy_from_slice(frames);
        let mut acknowledgement = None;
        if input.first() == Some(&ACKNOWLEDGEMENT_TYPE) {
            input.advance(1);
            acknowledgement = Some(Acknowledgement::decode(&mut input)?);
        }
        let content = match input.try_get_u8() {
            Ok(FRAGMENT_TYPE) => Some(Content::Fragment(Fragment::decode(input)?)),
            Ok(PROBE_TYPE) if frames.len() == MAX_FRAME_BYTES => Some(Content::Probe),
            Ok(_) => return None,
            Err(_) => None,
        };
        Some(Packet { number, acknowledgement, content })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_other_side_opens_a_packet_and_only_if_it_is_unaltered() {
        let secret = std::array::from_fn(|index| index as u8);
        let (mut sender, receiver) = (Cipher::new(&secret, true), Cipher::new(&secret, false));
        let mut packets = Vec::new();
        (0..2).for_each(|number| {
            assert_eq!(sender.seal_packet(None, Some(&Content::Probe), &mut packets), number)
        });
        let (first, second) = packets.split_at(PACKET_BYTES);
        assert_ne!(first[HEADER_BYTES..][..32], second[HEADER_BYTES..][..32]);
        assert_eq!(receiver.open_packet(&mut second.to_vec()).map(|packet| packet.number), Some(1));
        assert!(sender.open_packet(&mut second.to_vec()).is_none());
        for index in 0..PACKET_BYTES {
            let mut altered = second.to_vec();
            altered[index] ^= 1;
            assert!(receiver.open_packet(&mut altered).is_none());
            assert!(receiver.open_packet(&mut second[..index].to_vec()).is_none());
        }
    }
}
