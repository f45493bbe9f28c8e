//! A client's socket, which charges its connection for the tables of the HTTP/2 library.
//!
//! The library allocates a stream when it reads its header, answers some streams by itself, and never shrinks its
//! tables. So their size follows from the frames on the socket, and not from the requests that reach a route.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use crate::memory::{Account, Charge, HEADER_ENTRY_BYTES};

const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const DATA_FRAME: u8 = 0;
const HEADERS_FRAME: u8 = 1;
const CONTINUATION_FRAME: u8 = 9;
/// The entries of one stream in the tables of streams, received frames and queued frames, which grow by doubling.
const STREAM_BYTES: usize = 2560;
const DATA_FRAME_BYTES: usize = 512;
/// The most that the library keeps of an incomplete header block, encoded and decoded.
const MAX_HEADER_BLOCK_BYTES: usize = 256 << 10;

/// Finds the frame headers in the bytes that a client sends.
#[derive(Default)]
struct FrameCounter {
    preface_length: usize,
    is_http1: bool,
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    remaining_payload_bytes: usize,
    stream_count: usize,
    /// The encoded size of the latest header block.
    header_block_bytes: usize,
}

impl FrameCounter {
    /// Returns the number of DATA frames whose header ends in `bytes`.
    fn count_frames(&mut self, mut bytes: &[u8]) -> usize {
        let mut data_frame_count = 0;
        while !self.is_http1 {
            let skipped_bytes = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= skipped_bytes;
            let Some((&byte, rest)) = bytes[skipped_bytes..].split_first() else { break };
            bytes = rest;
            if let Some(&expected) = HTTP2_PREFACE.get(self.preface_length) {
                (self.is_http1, self.preface_length) = (byte != expected, self.preface_length + 1);
                continue;
            }
            self.header[self.header_length] = byte;
            self.header_length = (self.header_length + 1) % FRAME_HEADER_BYTES;
            if self.header_length == 0 {
                let [high, middle, low, kind, ..] = self.header;
                let length = u32::from_be_bytes([0, high, middle, low]) as usize;
                self.remaining_payload_bytes = length;
                match kind {
                    DATA_FRAME => data_frame_count += 1,
                    HEADERS_FRAME => {
                        (self.stream_count, self.header_block_bytes) = (self.stream_count + 1, length)
                    }
                    CONTINUATION_FRAME => self.header_block_bytes += length,
                    _ => {}
                }
            }
        }
        data_frame_count
    }
}

/// The requests that have ended. The library holds their streams until it has written their last frames.
#[derive(Default)]
pub(crate) struct EndedRequests {
    unwritten_count: AtomicUsize,
    written_count: AtomicUsize,
    is_write_pending: AtomicBool,
}

impl EndedRequests {
    pub fn add_request(&self) {
        self.unwritten_count.fetch_add(1, Relaxed);
    }

    /// Call it after each poll of the connection, which writes until nothing is queued or the socket is full.
    pub fn finish_poll(&self) {
        if !self.is_write_pending.load(Relaxed) {
            self.written_count.fetch_add(self.unwritten_count.swap(0, Relaxed), Relaxed);
        }
    }
}

pub(crate) struct MeteredSocket {
    socket: TcpStream,
    account: Arc<Account>,
    frames: FrameCounter,
    ended: Arc<EndedRequests>,
    /// The largest size that the tables have had.
    tables: Charge,
    /// Set by a read that filled its buffer. The requests then take their frames before more are read.
    must_yield: bool,
}

impl MeteredSocket {
    pub fn new(socket: TcpStream, account: Arc<Account>, ended: Arc<EndedRequests>) -> Self {
        let tables = account.charge_bytes(0);
        Self { socket, account, frames: FrameCounter::default(), ended, tables, must_yield: false }
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.must_yield) || self.account.memory.is_exhausted() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let offset = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let data_frame_count = self.frames.count_frames(&buffer.filled()[offset..]);
        let written_count = self.ended.written_count.swap(0, Relaxed);
        self.frames.stream_count = self.frames.stream_count.saturating_sub(written_count);
        // One byte of HPACK can name a whole header field.
        let table_bytes = MAX_HEADER_BLOCK_BYTES.min(self.frames.header_block_bytes * HEADER_ENTRY_BYTES)
            + self.frames.stream_count * STREAM_BYTES
            + data_frame_count * DATA_FRAME_BYTES;
        self.tables.raise_to(table_bytes);
        self.must_yield = buffer.remaining() == 0 && !self.frames.is_http1;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.ended.is_write_pending.store(result.is_pending(), Relaxed);
        result
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_counts_do_not_depend_on_the_read_size() {
        let mut bytes = HTTP2_PREFACE.to_vec();
        for (kind, length) in [(4, 0), (1, 3), (0, 0), (0, 40), (1, 5), (9, 7)] {
            bytes.extend([0, 0, length, kind, 0, 0, 0, 0, 1]);
            bytes.extend(vec![1; length.into()]);
        }
        for read_size in 1..=bytes.len() {
            let mut frames = FrameCounter::default();
            let data_frame_count: usize =
                bytes.chunks(read_size).map(|chunk| frames.count_frames(chunk)).sum();
            assert_eq!((data_frame_count, frames.stream_count, frames.header_block_bytes), (2, 2, 12));
        }
        assert_eq!(FrameCounter::default().count_frames(&[b"POST", &bytes[4..]].concat()), 0);
    }
}
