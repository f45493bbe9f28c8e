//! A frame is an unsigned varint length and a protobuf message.

use std::io;

use bytes::{Buf, BytesMut};
use prost::Message;

/// The limit of protobuf and of CometBFT. A block is final before its response is known, so a lower one could only halt
/// the execution.
pub const MAX_FRAME_BYTES: usize = i32::MAX as usize;
/// A larger frame would leave its memory to the connection for good.
const MAX_RETAINED_BYTES: usize = 1 << 20;
const MAX_VARINT_BYTES: usize = 10;

#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the connection was closed")]
    Closed,
    #[error("a frame has {0} bytes, above the limit of {MAX_FRAME_BYTES}")]
    OversizedFrame(usize),
    #[error("a frame is not of ABCI 2.0 (CometBFT 0.38): {0}")]
    Malformed(#[from] prost::DecodeError),
    #[error("the application raised an exception: {0}")]
    Exception(String),
    #[error("a response does not match its request")]
    UnexpectedResponse,
}

pub fn append_frame(buffer: &mut Vec<u8>, message: &impl Message) {
    message.encode_length_delimited(buffer).expect("a Vec accepts any write");
}

/// Removes the first frame from `buffer`. Returns `None` while that frame is incomplete.
pub fn take_frame<M: Message + Default>(buffer: &mut BytesMut) -> Result<Option<M>, ProtocolError> {
    let mut body = &buffer[..];
    let length = match prost::decode_length_delimiter(&mut body) {
        Err(_) if buffer.len() < MAX_VARINT_BYTES => return Ok(None),
        result => result?,
    };
    if length > MAX_FRAME_BYTES {
        return Err(ProtocolError::OversizedFrame(length));
    }
    if body.len() < length {
        return Ok(None);
    }
    buffer.advance(buffer.len() - body.len());
    let frame = buffer.split_to(length).freeze();
    if length > MAX_RETAINED_BYTES {
        *buffer = BytesMut::from(&buffer[..]);
    }
    Ok(Some(M::decode(frame)?))
}
