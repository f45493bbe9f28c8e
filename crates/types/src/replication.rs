//! What a node sends to its followers. `docs/followers.md` describes the routes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Block, EpochStart, FinalBlock, FullCertificate, Hash, Height, MAX_BLOCK_BYTES,
    SavedCertificate, TransactionResult,
};

/// The limit of a stored record, which holds the largest block or the keys of the largest epoch.
pub const MAX_FRAME_BYTES: usize = 64 << 20;
const _: () = assert!(MAX_BLOCK_BYTES < MAX_FRAME_BYTES);
const LENGTH_BYTES: usize = size_of::<u32>();
const FINAL_TAG: u8 = 3;

/// One item of `GET /v1/replication/stream`, not yet verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Frame {
    Heartbeat = 0,
    /// The next block. Its full certificate follows in a `Full` frame.
    Preliminary {
        block: Arc<Block>,
        aggregate: Aggregate,
    } = 1,
    /// The certificate of the lowest block of this stream that has none.
    Full(FullCertificate) = 2,
    /// `Preliminary` and `Full` in one frame, if every earlier block is full.
    Final(FinalBlock) = FINAL_TAG,
    Saved(SavedCertificate) = 4,
    /// It follows the full certificate of the previous epoch's last block.
    EpochStart(Arc<EpochStart>) = 5,
    /// The reason for which the stream ends.
    Error(String) = 6,
}

impl Frame {
    /// Returns the frame after its length.
    pub fn encode(&self) -> Bytes {
        let mut bytes = borsh::to_vec(&(0u32, self)).expect("encoding into a vector cannot fail");
        let length = (bytes.len() - LENGTH_BYTES) as u32;
        bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes.into()
    }

    /// Appends the `Final` frame for the Borsh encoding of a [`FinalBlock`] to `frames`.
    pub fn append_stored(frames: &mut Vec<u8>, final_block: &[u8]) {
        frames.extend((final_block.len() as u32 + 1).to_le_bytes());
        frames.push(FINAL_TAG);
        frames.extend_from_slice(final_block);
    }
}

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("a frame has {0} bytes, and the limit is {MAX_FRAME_BYTES}")]
    TooLarge(usize),
    #[error("a frame is malformed: {0}")]
    Malformed(#[from] std::io::Error),
}

/// Splits a byte stream into frames.
#[derive(Default)]
pub struct FrameDecoder(BytesMut);

impl FrameDecoder {
    pub fn append(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.0.len()
    }

    /// Returns `None` until the next frame is complete. The stream is unusable after an error.
    pub fn take_frame(&mut self) -> Result<Option<Frame>, FrameError> {
        let Some((length, remaining)) = self.0.split_first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(FrameError::TooLarge(length));
        }
        let Some(encoded) = remaining.get(..length) else { return Ok(None) };
        let frame = borsh::from_slice(encoded)?;
        self.0.advance(LENGTH_BYTES + length);
        Ok(Some(frame))
    }
}

/// The query of `GET /v1/replication/stream`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct StreamRequest {
    /// The first height to send. A future height waits.
    #[cfg_attr(feature = "openapi", param(value_type = u64))]
    pub from_height: Height,
    /// The stream ends once this height is full.
    #[cfg_attr(feature = "openapi", param(value_type = Option<u64>))]
    pub to_height: Option<Height>,
    /// The latest epoch that the client knows, by default 0. It gets the start of each later one.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", param(value_type = Option<u64>))]
    pub epoch: crate::Epoch,
}

/// The most heights in one `GET /v1/replication/results`.
pub const MAX_RESULTS_HEIGHT_COUNT: usize = 64;

/// The response of `GET /v1/replication/results`, not yet verified: each `app_height` with the results of its block.
pub type ResultsPage = Vec<(u64, Vec<TransactionResult>)>;

/// The body of `POST /v1/replication/nonces`.
#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NonceRequest {
    pub nonce: Hash,
}

/// The claim that the final block at `height` was built after a nonce.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NonceReceipt {
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub height: Height,
    /// The siblings that lead from the nonce to the block's `nonce_root`.
    pub path: Vec<Hash>,
}

impl NonceReceipt {
    /// The validators add up to 48 siblings. Each node between them and the nonce adds up to 19, and usually 3.
    pub const MAX_PATH_LENGTH: usize = 768;
}
