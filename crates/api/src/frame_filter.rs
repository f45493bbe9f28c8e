//! Rewrites the received HTTP/2 frames for which the library would close a connection, although they concern one stream.
//!
//! A proxy sends them for one of its clients, on the connection that all of them share.
//!
//! | Received | Passed to the library |
//! |---|---|
//! | A valid header block | Its fields as literals, in one frame |
//! | One with an invalid field | An empty block, whose stream it resets |
//! | One of [`MAX_HEADER_LIST_BYTES`] or more | A block just above that size, which it answers with 431 |
//! | Trailers, which no route reads, and which may follow the stream's reset | The end of the body |
//! | An empty DATA frame within a body | Nothing. The socket returns the flow-control credit of its padding |
//! | The reset of a stream that was never opened | Nothing |

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::http::{HeaderName, HeaderValue, Method};
use tokio::io::{AsyncRead, ReadBuf};

use crate::hpack::{Decoder, FIELD_OVERHEAD_BYTES, Field};

pub(crate) const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(crate) const FRAME_HEADER_BYTES: usize = 9;
pub(crate) const DATA_FRAME: u8 = 0;
pub(crate) const HEADERS_FRAME: u8 = 1;
pub(crate) const PRIORITY_FRAME: u8 = 2;
const RST_STREAM_FRAME: u8 = 3;
const WINDOW_UPDATE_FRAME: u8 = 8;
const CONTINUATION_FRAME: u8 = 9;
const END_STREAM_FLAG: u8 = 1;
const END_HEADERS_FLAG: u8 = 4;
const PADDED_FLAG: u8 = 8;
const PRIORITY_FLAG: u8 = 0x20;
const PRIORITY_BYTES: usize = 5;
/// The literals of a smaller list fit into a frame of the default maximum size.
pub(crate) const MAX_HEADER_LIST_BYTES: usize = 16 << 10;
/// The frames of a header block. Above it, the connection is closed.
const MAX_HEADER_BLOCK_BYTES: usize = 256 << 10;
/// Bounds the unread DATA frames in the library, since requests take theirs between reads.
const MAX_READ_BYTES: usize = 16 << 10;
const MAX_WINDOW_INCREMENT: u32 = u32::MAX >> 1;
/// An empty `age`, as an index into HPACK's static table.
const PADDING_FIELD: u8 = 0x80 | 21;

#[derive(Clone, Copy)]
pub(crate) struct FrameHeader {
    pub length: usize,
    pub kind: u8,
    flags: u8,
    pub stream_id: u32,
}

impl FrameHeader {
    pub fn from_bytes([high, middle, low, kind, flags, stream_id @ ..]: [u8; FRAME_HEADER_BYTES]) -> Self {
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        Self { length, kind, flags, stream_id: u32::from_be_bytes(stream_id) & (u32::MAX >> 1) }
    }

    fn encode_with_payload(self, payload: &[u8]) -> Vec<u8> {
        let length = (self.length as u32).to_be_bytes();
        [&length[1..], &[self.kind, self.flags], &self.stream_id.to_be_bytes(), payload].concat()
    }
}

struct HeaderBlock {
    first_frame: FrameHeader,
    fragments: Vec<u8>,
    frame_bytes: usize,
}

#[derive(Default)]
pub(crate) struct FrameFilter {
    pub is_http1: bool,
    preface_length: usize,
    input: Vec<u8>,
    /// The unread part of a rewritten frame, or of the header of an unchanged one.
    output: Vec<u8>,
    /// The unread part of the payload of an unchanged frame.
    remaining_payload_bytes: usize,
    incomplete_block: Option<HeaderBlock>,
    last_stream_id: u32,
    /// The padding of the dropped DATA frames whose credit is not yet returned.
    dropped_padding_bytes: u32,
    decoder: Decoder,
}

impl FrameFilter {
    pub fn get_buffered_bytes(&self) -> usize {
        let block_bytes = self.incomplete_block.as_ref().map_or(0, |block| block.fragments.capacity());
        self.input.capacity() + self.output.capacity() + block_bytes
    }

    /// Returns the frame that restores the connection's window after dropped padding, or no bytes.
    pub fn take_window_update(&mut self) -> Vec<u8> {
        match std::mem::take(&mut self.dropped_padding_bytes).min(MAX_WINDOW_INCREMENT) {
            0 => Vec::new(),
            increment => FrameHeader { length: 4, kind: WINDOW_UPDATE_FRAME, flags: 0, stream_id: 0 }
                .encode_with_payload(&increment.to_be_bytes()),
        }
    }

    /// Reads from `socket`. Passes HTTP/1 on unchanged, and fails if a header block cannot be decoded.
    pub fn poll_read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let offset = buffer.filled().len();
        self.fill_buffer(buffer)?;
        while buffer.filled().len() == offset {
            ready!(Pin::new(&mut *socket).poll_read(context, buffer))?;
            let (bytes, expected_bytes) = (&buffer.filled()[offset..], &HTTP2_PREFACE[self.preface_length..]);
            let (preface, frames) = bytes.split_at(bytes.len().min(expected_bytes.len()));
            self.is_http1 |= !expected_bytes.starts_with(preface);
            if self.is_http1 || bytes.is_empty() {
                break;
            }
            self.preface_length += preface.len();
            self.input.extend_from_slice(frames);
            buffer.set_filled(offset + preface.len());
            self.fill_buffer(buffer)?;
        }
        Poll::Ready(Ok(()))
    }

    /// Rewrites only the frames that `buffer` takes, since one byte of HPACK can name a field of 4 KiB.
    fn fill_buffer(&mut self, buffer: &mut ReadBuf) -> io::Result<()> {
        let received = std::mem::take(&mut self.input);
        let (mut input, mut free_bytes) = (&received[..], buffer.remaining().min(MAX_READ_BYTES));
        while free_bytes > 0 {
            if !self.output.is_empty() {
                let length = self.output.len().min(free_bytes);
                buffer.put_slice(&self.output[..length]);
                (self.output, free_bytes) = (self.output[length..].to_vec(), free_bytes - length);
            } else if self.remaining_payload_bytes > 0 && !input.is_empty() {
                let length = self.remaining_payload_bytes.min(input.len()).min(free_bytes);
                buffer.put_slice(&input[..length]);
                self.remaining_payload_bytes -= length;
                (input, free_bytes) = (&input[length..], free_bytes - length);
            } else {
                let Some(length) = self.filter_frame(input)? else { break };
                input = &input[length..];
            }
        }
        self.input = if input.len() == received.len() { received } else { input.to_vec() };
        Ok(())
    }

    /// Returns how many bytes of `input` it has consumed, or `None` if it needs more.
    fn filter_frame(&mut self, input: &[u8]) -> io::Result<Option<usize>> {
        let Some((&header, rest)) = input.split_first_chunk() else { return Ok(None) };
        let frame = FrameHeader::from_bytes(header);
        let is_fragment =
            matches!(frame.kind, HEADERS_FRAME | CONTINUATION_FRAME) || self.incomplete_block.is_some();
        let is_dropped = match (frame.kind, frame.length) {
            (DATA_FRAME, 0) => frame.flags & END_STREAM_FLAG == 0,
            (DATA_FRAME, length) if frame.flags & (PADDED_FLAG | END_STREAM_FLAG) == PADDED_FLAG => {
                let Some(&padding_bytes) = rest.first() else { return Ok(None) };
                length == 1 + usize::from(padding_bytes)
            }
            (RST_STREAM_FRAME, 4) => frame.stream_id > self.last_stream_id,
            _ => false,
        };
        if !is_fragment && !is_dropped {
            (self.output, self.remaining_payload_bytes) = (frame.encode_with_payload(&[]), frame.length);
            return Ok(Some(FRAME_HEADER_BYTES));
        }
        if self.incomplete_block.as_ref().map_or(0, |block| block.frame_bytes) + frame.length
            > MAX_HEADER_BLOCK_BYTES
        {
            return Err(io::Error::other(format!("a header block exceeds {MAX_HEADER_BLOCK_BYTES} bytes")));
        }
        let Some(payload) = rest.get(..frame.length) else { return Ok(None) };
        if is_fragment && self.add_fragment(frame, payload).is_none() {
            return Err(io::Error::other(format!(
                "the header block of stream {} is undecodable",
                frame.stream_id
            )));
        }
        if frame.kind == DATA_FRAME {
            self.dropped_padding_bytes = self.dropped_padding_bytes.saturating_add(frame.length as u32);
        }
        Ok(Some(FRAME_HEADER_BYTES + frame.length))
    }

    /// Returns `None` if the framing or the HPACK of the header block is invalid.
    fn add_fragment(&mut self, frame: FrameHeader, mut payload: &[u8]) -> Option<()> {
        let mut block = match (self.incomplete_block.take(), frame.kind) {
            (Some(block), CONTINUATION_FRAME) if block.first_frame.stream_id == frame.stream_id => block,
            (None, HEADERS_FRAME) if frame.stream_id % 2 == 1 => {
                let padding_bytes =
                    if frame.flags & PADDED_FLAG != 0 { *payload.split_off_first()? } else { 0 };
                let start = if frame.flags & PRIORITY_FLAG != 0 { PRIORITY_BYTES } else { 0 };
                payload = payload.get(start..payload.len().checked_sub(padding_bytes.into())?)?;
                HeaderBlock { first_frame: frame, fragments: Vec::new(), frame_bytes: 0 }
            }
            _ => return None,
        };
        block.fragments.extend_from_slice(payload);
        block.frame_bytes += FRAME_HEADER_BYTES + frame.length;
        if frame.flags & END_HEADERS_FLAG == 0 {
            self.incomplete_block = Some(block);
            return Some(());
        }
        let (fields, flags) =
            (self.rewrite_fields(&block.fragments)?, block.first_frame.flags & END_STREAM_FLAG);
        let (kind, flags, payload) = match frame.stream_id > self.last_stream_id {
            true => (HEADERS_FRAME, flags | END_HEADERS_FLAG, &fields[..]),
            false if flags == 0 => return Some(()),
            false => (DATA_FRAME, flags, &[][..]),
        };
        self.last_stream_id = self.last_stream_id.max(frame.stream_id);
        self.output =
            FrameHeader { length: payload.len(), kind, flags, ..frame }.encode_with_payload(payload);
        Some(())
    }

    fn rewrite_fields(&mut self, block: &[u8]) -> Option<Vec<u8>> {
        let (mut literals, mut list_bytes, mut is_valid) = (Vec::new(), 0, true);
        self.decoder.decode_block(block, |field| {
            list_bytes += field.get_size();
            if list_bytes < MAX_HEADER_LIST_BYTES {
                is_valid &= is_valid_field(field);
                field.encode_literal(&mut literals);
            }
        })?;
        if list_bytes >= MAX_HEADER_LIST_BYTES {
            return Some(vec![PADDING_FIELD; MAX_HEADER_LIST_BYTES / FIELD_OVERHEAD_BYTES]);
        }
        Some(if is_valid { literals } else { Vec::new() })
    }
}

/// Accepts no field that the library's HPACK decoder rejects, nor CONNECT, since the server opens no tunnel.
fn is_valid_field(Field { name, value }: &Field) -> bool {
    match &name[..] {
        b":method" => Method::from_bytes(value).is_ok_and(|method| method != Method::CONNECT),
        b":authority" | b":scheme" | b":path" => str::from_utf8(value).is_ok(),
        _ => {
            HeaderName::from_lowercase(name).is_ok() && HeaderValue::from_maybe_shared(value.clone()).is_ok()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio::io::AsyncReadExt;

    use super::*;

    /// Each frame is its type, flags, stream and payload.
    fn encode_frames(frames: &[(u8, u8, u32, &[u8])]) -> Vec<u8> {
        let bytes = frames.iter().flat_map(|&(kind, flags, stream_id, payload)| {
            FrameHeader { length: payload.len(), kind, flags, stream_id }.encode_with_payload(payload)
        });
        HTTP2_PREFACE.iter().copied().chain(bytes).collect()
    }

    fn apply_filter(mut socket: impl AsyncRead + Unpin, read_size: usize) -> io::Result<Vec<u8>> {
        let (mut filter, mut output, mut bytes) = (FrameFilter::default(), Vec::new(), vec![0; read_size]);
        loop {
            let mut buffer = ReadBuf::new(&mut bytes);
            let result =
                filter.poll_read(&mut socket, &mut Context::from_waker(Waker::noop()), &mut buffer)?;
            assert!(result.is_ready());
            if buffer.filled().is_empty() {
                return Ok(output);
            }
            output.extend(buffer.filled());
        }
    }

    fn build_input() -> Vec<u8> {
        encode_frames(&[
            (HEADERS_FRAME, PADDED_FLAG | PRIORITY_FLAG, 1, b"\x02\0\0\0\x01\x10\x40\x01n\0\0"),
            (CONTINUATION_FRAME, END_HEADERS_FLAG, 1, b"\x81\x1f"),
            (DATA_FRAME, 0, 1, b""),
            (DATA_FRAME, PADDED_FLAG, 1, b"\x02\0\0"),
            (HEADERS_FRAME, END_HEADERS_FLAG, 1, b""),
            (DATA_FRAME, 0, 1, b"body"),
            (HEADERS_FRAME, END_HEADERS_FLAG | END_STREAM_FLAG, 1, b"\x40\x01t\x01\x01"),
            (RST_STREAM_FRAME, 0, 3, &[0; 4]),
            (HEADERS_FRAME, END_HEADERS_FLAG, 5, b"\xbe"),
            (HEADERS_FRAME, END_HEADERS_FLAG | END_STREAM_FLAG, 7, b"\xbf"),
            (RST_STREAM_FRAME, 0, 7, &[0; 4]),
        ])
    }

    #[test]
    fn output_does_not_depend_on_the_read_size() {
        let expected_frames = encode_frames(&[
            (HEADERS_FRAME, END_HEADERS_FLAG, 1, b"\0\x01n\x01a"),
            (DATA_FRAME, 0, 1, b"body"),
            (DATA_FRAME, END_STREAM_FLAG, 1, b""),
            (HEADERS_FRAME, END_HEADERS_FLAG, 5, b""),
            (HEADERS_FRAME, END_HEADERS_FLAG | END_STREAM_FLAG, 7, b"\0\x01n\x01a"),
            (RST_STREAM_FRAME, 0, 7, &[0; 4]),
        ]);
        let http1_bytes = [b"POST", &build_input()[..]].concat();
        for (input, expected) in [(&build_input(), &expected_frames), (&http1_bytes, &http1_bytes)] {
            for read_size in 1..=input.len() {
                let (first, second) = input.split_at(read_size);
                assert_eq!(&apply_filter(&input[..], read_size).unwrap(), expected);
                assert_eq!(&apply_filter(first.chain(second), 1024).unwrap(), expected);
            }
        }
    }

    #[test]
    fn no_changed_byte_causes_a_panic() {
        for (index, byte) in
            (0..build_input().len()).flat_map(|index| (0..=u8::MAX).map(move |byte| (index, byte)))
        {
            let mut input = build_input();
            input[index] = byte;
            assert_eq!(apply_filter(&input[..], 7).ok(), apply_filter(&input[..], 1024).ok());
        }
    }

    #[test]
    fn endless_or_interrupted_header_block_fails() {
        for (frame, count) in [
            ((CONTINUATION_FRAME, 0, 1, &[][..]), MAX_HEADER_BLOCK_BYTES / FRAME_HEADER_BYTES + 1),
            ((CONTINUATION_FRAME, 0, 1, &[0; 1024]), MAX_HEADER_BLOCK_BYTES / 1024),
            ((CONTINUATION_FRAME, END_HEADERS_FLAG, 3, &[]), 1),
            ((DATA_FRAME, 0, 1, b"body"), 1),
        ] {
            let frames = [vec![(HEADERS_FRAME, 0, 1, &[][..])], vec![frame; count]].concat();
            assert!(apply_filter(&encode_frames(&frames)[..], 1024).is_err());
        }
    }
}
