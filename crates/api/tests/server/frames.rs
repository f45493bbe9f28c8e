//! HTTP/2 frames, for requests that the client library does not send.

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;

/// The type, flags and payload.
pub type Frame = (u8, u8, Vec<u8>);

pub fn encode_frame((kind, flags, payload): &Frame, stream_id: u32) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[*kind, *flags], &stream_id.to_be_bytes(), payload].concat()
}

/// Each of the `field_count` further fields takes one byte: the index of `accept-encoding` in HPACK's static table.
pub fn build_headers(method: &str, path: &str, field_count: usize, flags: u8) -> Frame {
    let encode_literal = |index, text: &str| [&[index, text.len() as u8], text.as_bytes()].concat();
    let fields = [encode_literal(2, method), vec![0x86], encode_literal(4, path), vec![0x90; field_count]];
    (HEADERS, END_HEADERS | flags, fields.concat())
}

/// Returns a connection's bytes: no flow-control credit for responses, `frames` on each stream, and a ping.
pub fn encode_connection(stream_count: u32, frames: &[Frame]) -> Vec<u8> {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(encode_frame(&(SETTINGS, 0, vec![0, 4, 0, 0, 0, 0]), 0));
    for index in 0..stream_count {
        bytes.extend(frames.iter().flat_map(|frame| encode_frame(frame, 2 * index + 1)));
    }
    [bytes, encode_frame(&(PING, 0, vec![0; 8]), 0)].concat()
}
