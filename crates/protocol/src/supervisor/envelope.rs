//! Names the epoch of a message, so that no instance judges the certificates or indices of another.

use bytes::Bytes;
use tiercert_types::Epoch;

use crate::Message;

/// `epoch` in little-endian form, and then an encoded [`Message`].
pub struct Envelope {
    pub epoch: Epoch,
    pub payload: Bytes,
}

impl Envelope {
    pub const HEADER_BYTES: usize = size_of::<Epoch>();

    pub fn encode(epoch: Epoch, payload: &[u8]) -> Bytes {
        [&epoch.0.to_le_bytes(), payload].concat().into()
    }

    /// Encodes the result of [`Message::encode_stored`], with one copy of the block.
    pub fn encode_stored(epoch: Epoch, final_block: &[u8]) -> std::io::Result<Bytes> {
        Message::encode_stored_after(&epoch.0.to_le_bytes(), final_block)
    }

    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let epoch = Epoch(u64::from_le_bytes(*bytes.first_chunk()?));
        Some(Self { epoch, payload: bytes.slice(Self::HEADER_BYTES..) })
    }
}
