//! Framing and encryption of one connection.
//!
//! A frame is a big-endian `u32` and that many bytes, or a [`Control`] frame. The receive buffer grows only with
//! the bytes that arrive, and is freed when it is empty.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use bytes::Bytes;

use crate::control::{Control, ControlFrame, MIN_CONTROL_HEADER};

const HEADER_BYTES: usize = 4;
/// Set in the length of a batch.
const BATCH_FLAG: u32 = 1 << 31;
/// A message of at least this size takes the receive buffer with it. A smaller one does so only if it fills most of
/// the buffer, so that a caller who retains it does not retain a much larger one.
const MIN_MOVED_BYTES: usize = 4 * MAX_READ_BYTES;
/// The plaintext of one write, which is also the most that a blocked connection holds encrypted. With the overhead
/// of its records it fits one socket buffer of the kernel. At 64 KiB, each write would send a second one of about 100 bytes.
pub const BATCH_BYTES: usize = 63 << 10;
/// The size of a read, unless the current frame needs more.
const MIN_READ_BYTES: usize = 16 << 10;
pub const MAX_READ_BYTES: usize = 128 << 10;
/// Either side of a handshake sends under 1,000 bytes.
const MAX_HANDSHAKE_BYTES: usize = 2048;
/// rustls enlarges its own buffer for input above this size.
const TLS_BUFFER_BYTES: usize = 4096;

pub struct Payload {
    pub bytes: Bytes,
    /// Whether it is a batch that the datagram path did not deliver, instead of a message.
    pub is_batch: bool,
}

pub enum Frame {
    Payload(Payload),
    Control(Control),
    /// A control frame of a later release.
    Unknown,
}

pub struct Session {
    pub tls: rustls::Connection,
    /// Whether the peer asked to keep the connection open.
    pub is_kept_by_peer: bool,
    /// Whether the peer's `close_notify` has arrived.
    pub is_closed_by_peer: bool,
    handshake_bytes: usize,
    received: Vec<u8>,
    /// The bytes of `received` that were already returned as frames.
    consumed_bytes: usize,
    /// The payload bytes already encrypted, while a frame is incomplete.
    written_bytes: Option<usize>,
}

impl Session {
    pub fn new(mut tls: rustls::Connection) -> Self {
        tls.set_buffer_limit(None);
        Self {
            tls,
            is_kept_by_peer: false,
            is_closed_by_peer: false,
            handshake_bytes: 0,
            received: Vec::new(),
            consumed_bytes: 0,
            written_bytes: None,
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.received.capacity()
    }

    pub fn is_writing_frame(&self) -> bool {
        self.written_bytes.is_some()
    }

    /// Reads from `socket` once, and returns whether it may hold more bytes.
    pub fn read_socket(&mut self, socket: &mut impl Read, scratch: &mut [u8]) -> io::Result<bool> {
        self.received.drain(..std::mem::take(&mut self.consumed_bytes));
        let header = self.peek_header().filter(|&header| header < MIN_CONTROL_HEADER);
        let frame_bytes = header.map_or(0, |header| header & !BATCH_FLAG) as usize;
        let read_bytes =
            (frame_bytes.saturating_sub(self.received.len()) + MIN_READ_BYTES).min(scratch.len());
        let byte_count = match socket.read(&mut scratch[..read_bytes]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            result => result?,
        };
        if !self.tls.is_handshaking() {
            self.reserve_buffer(byte_count, frame_bytes);
        }
        let mut input = &scratch[..byte_count];
        while !input.is_empty() && !self.is_closed_by_peer {
            self.tls.read_tls(&mut input)?;
            self.is_closed_by_peer =
                self.tls.process_new_packets().map_err(io::Error::other)?.peer_has_closed();
            let mut reader = self.tls.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let length = plaintext.len();
                self.received.extend_from_slice(plaintext);
                reader.consume(length);
            }
        }
        if self.tls.is_handshaking() {
            self.handshake_bytes += byte_count;
            if self.handshake_bytes > MAX_HANDSHAKE_BYTES || self.is_closed_by_peer {
                return Err(io::Error::other(format!("no handshake in {} bytes", self.handshake_bytes)));
            }
        } else if self.received.len() > TLS_BUFFER_BYTES {
            // rustls shrinks its buffer only at the start of a read. The error is that of `EmptySocket`.
            let _ = self.tls.read_tls(&mut EmptySocket);
        }
        Ok(byte_count == read_bytes)
    }

    /// Doubles the capacity as `Vec` would, but not far beyond the end of the current frame.
    fn reserve_buffer(&mut self, byte_count: usize, frame_bytes: usize) {
        let length = self.received.len();
        // A record that the previous read left incomplete adds up to `MIN_READ_BYTES` of plaintext.
        let required_bytes = byte_count + if length == 0 { 0 } else { MIN_READ_BYTES };
        if self.received.capacity() - length < required_bytes {
            let useful_bytes = frame_bytes.saturating_sub(length) + 2 * MIN_READ_BYTES;
            self.received.reserve_exact(required_bytes.max(length.min(useful_bytes)));
        }
    }

    fn peek_header(&self) -> Option<u32> {
        self.received[self.consumed_bytes..].first_chunk().copied().map(u32::from_be_bytes)
    }

    /// Returns the next complete frame.
    pub fn take_frame(&mut self, max_message_bytes: usize) -> io::Result<Option<Frame>> {
        let frame = match self.peek_header() {
            None => None,
            Some(MIN_CONTROL_HEADER..) => self.take_control()?,
            Some(header) => {
                let (length, is_batch) = ((header & !BATCH_FLAG) as usize, header & BATCH_FLAG != 0);
                if length > max_message_bytes {
                    return Err(io::Error::other(format!(
                        "a frame of {length} bytes exceeds max_message_bytes ({max_message_bytes})"
                    )));
                }
                self.take_message(length).map(|bytes| Frame::Payload(Payload { bytes, is_batch }))
            }
        };
        if self.consumed_bytes == self.received.len() {
            (self.received, self.consumed_bytes) = (Vec::new(), 0);
        }
        Ok(frame)
    }

    fn take_control(&mut self) -> io::Result<Option<Frame>> {
        let Some((frame, remainder)) = ControlFrame::split(&self.received[self.consumed_bytes..]) else {
            return Ok(None);
        };
        self.consumed_bytes = self.received.len() - remainder.len();
        Ok(Some(frame.decode()?.map_or(Frame::Unknown, Frame::Control)))
    }

    fn take_message(&mut self, length: usize) -> Option<Bytes> {
        let start = self.consumed_bytes + HEADER_BYTES;
        let payload = self.received.get(start..start + length)?;
        if length < MIN_MOVED_BYTES && 3 * length < 2 * self.received.capacity() {
            self.consumed_bytes = start + length;
            return Some(Bytes::copy_from_slice(payload));
        }
        let remainder = self.received.split_off(start + length);
        self.consumed_bytes = 0;
        Some(Bytes::from(std::mem::replace(&mut self.received, remainder)).slice(start..))
    }

    /// Appends the next part of `payload` to `batch`, and returns whether its frame is complete.
    pub fn append_message(&mut self, batch: &mut Vec<u8>, payload: &Payload) -> bool {
        let (message, flag) = (&payload.bytes, if payload.is_batch { BATCH_FLAG } else { 0 });
        if batch.len() >= BATCH_BYTES {
            return false;
        }
        let start = self.written_bytes.unwrap_or_else(|| {
            batch.extend((message.len() as u32 | flag).to_be_bytes());
            0
        });
        let end = message.len().min(start + BATCH_BYTES.saturating_sub(batch.len()));
        batch.extend_from_slice(&message[start..end]);
        self.written_bytes = (end < message.len()).then_some(end);
        end == message.len()
    }

    /// Writes pending TLS records until none is left or `socket` is full, and returns the number of bytes.
    pub fn write_socket(&mut self, socket: &mut impl Write) -> io::Result<usize> {
        let mut byte_count = 0;
        while self.tls.wants_write() {
            match self.tls.write_tls(socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => byte_count += result?,
            }
        }
        Ok(byte_count)
    }
}

struct EmptySocket;

impl Read for EmptySocket {
    fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}
