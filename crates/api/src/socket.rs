//! A client's socket, which charges its connection for the tables of the HTTP/2 library.
//!
//! The library allocates a stream when it reads its header, answers some streams by itself, and never shrinks its
//! tables. So their size follows from the frames on the socket, and not from the requests that reach a route.

mod backlog;

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Instant,
};

pub(crate) use self::backlog::ReadDelay;
use self::backlog::TimedSocket;
use crate::{
    frame_filter::{
        DATA_FRAME, FRAME_HEADER_BYTES, FrameFilter, FrameHeader, HEADERS_FRAME, HTTP2_PREFACE,
        PRIORITY_FRAME,
    },
    memory::{Account, Charge},
};

/// The entries of one stream in the tables of streams, received frames and queued frames, which grow by doubling.
const STREAM_BYTES: usize = 2560;
/// The entries of a queued frame, or of the reset that it causes.
const FRAME_BYTES: usize = 1024;
/// Flow control allows only 128 unanswered DATA frames of this size.
const LARGE_FRAME_BYTES: usize = 8 << 10;
/// Longer than the 5 s for which the library keeps a stream that it has reset.
const RESET_RETENTION: Duration = Duration::from_secs(6);
/// The library keeps at most this many streams whose reset it has written.
pub(crate) const MAX_RETAINED_RESETS: usize = 8192;

/// Finds the frame headers in one direction of a connection.
#[derive(Default)]
struct FrameCounter {
    header: [u8; FRAME_HEADER_BYTES],
    header_length: usize,
    remaining_payload_bytes: usize,
    frame_count: usize,
    stream_count: usize,
}

impl FrameCounter {
    /// Returns the number of small DATA and of PRIORITY frames whose header ends in `bytes`.
    fn count_frames(&mut self, mut bytes: &[u8]) -> usize {
        let mut small_frame_count = 0;
        loop {
            let skipped_bytes = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= skipped_bytes;
            let Some((&byte, rest)) = bytes[skipped_bytes..].split_first() else { break };
            bytes = rest;
            self.header[self.header_length] = byte;
            self.header_length = (self.header_length + 1) % FRAME_HEADER_BYTES;
            if self.header_length == 0 {
                let FrameHeader { length, kind, .. } = FrameHeader::from_bytes(self.header);
                (self.remaining_payload_bytes, self.frame_count) = (length, self.frame_count + 1);
                match kind {
                    HEADERS_FRAME => self.stream_count += 1,
                    DATA_FRAME | PRIORITY_FRAME if length < LARGE_FRAME_BYTES => small_frame_count += 1,
                    _ => {}
                }
            }
        }
        small_frame_count
    }
}

/// The requests that have ended. The library holds their streams until it has written their last frames.
#[derive(Default)]
pub(crate) struct EndedRequests(Mutex<RequestCounts>);

#[derive(Default)]
struct RequestCounts {
    open_count: usize,
    unwritten_count: usize,
    /// Since when the socket has accepted no bytes.
    blocked_at: Option<Instant>,
    /// Whether the latest poll ended with nothing left to write, unless a read has followed.
    is_flushed: bool,
    /// Set by a read of HTTP/2 frames. The requests then take their frames before more are read.
    must_yield: bool,
}

impl EndedRequests {
    pub fn begin_request(&self) {
        self.0.lock().open_count += 1;
    }

    /// The library keeps the stream for [`RESET_RETENTION`] if it `is_reset`.
    pub fn end_request(&self, is_reset: bool) {
        let mut counts = self.0.lock();
        counts.open_count -= 1;
        counts.unwritten_count += usize::from(!is_reset);
    }

    /// Call it after each poll of the connection, which writes until nothing is queued or the socket is full.
    pub fn finish_poll(&self) {
        let mut counts = self.0.lock();
        counts.must_yield = false;
        counts.is_flushed = counts.blocked_at.is_none();
    }

    pub fn get_blocked_duration(&self, now: Instant) -> Duration {
        self.0.lock().blocked_at.map_or(Duration::ZERO, |blocked_at| now - blocked_at)
    }
}

pub(crate) struct MeteredSocket {
    socket: TimedSocket,
    account: Arc<Account>,
    /// What [`Self::detect_http2`] has read, and the filter has not.
    first_bytes: Vec<u8>,
    filter: FrameFilter,
    /// The unwritten part of the filter's WINDOW_UPDATE frame.
    window_update: Vec<u8>,
    frames: FrameCounter,
    /// Its `frame_count` is that since the last read.
    written_frames: FrameCounter,
    ended: Arc<EndedRequests>,
    /// The frames of which the library may hold each, or a reset in reply.
    queued_frame_count: usize,
    /// A recent time, and the number of streams that had no request then.
    resets: (Instant, usize),
    /// How many of those may still have an unwritten reset.
    unwritten_reset_count: usize,
    /// The largest size that the tables have had.
    tables: Charge,
    filter_buffers: Option<Charge>,
}

impl MeteredSocket {
    pub fn new(socket: TcpStream, account: Arc<Account>, ended: Arc<EndedRequests>) -> Self {
        Self {
            socket: TimedSocket::new(socket),
            first_bytes: Vec::new(),
            filter: FrameFilter::default(),
            window_update: Vec::new(),
            frames: FrameCounter { remaining_payload_bytes: HTTP2_PREFACE.len(), ..FrameCounter::default() },
            written_frames: FrameCounter::default(),
            ended,
            queued_frame_count: 0,
            resets: (Instant::now(), 0),
            unwritten_reset_count: 0,
            tables: account.charge_bytes(0),
            filter_buffers: None,
            account,
        }
    }

    pub fn get_read_delay(&self) -> ReadDelay {
        self.socket.delay.clone()
    }

    /// Returns whether the connection starts with the HTTP/2 preface. Later reads start at its first byte.
    pub async fn detect_http2(&mut self) -> io::Result<bool> {
        let (mut bytes, mut length) = ([0; HTTP2_PREFACE.len()], 0);
        while length < bytes.len() && HTTP2_PREFACE.starts_with(&bytes[..length]) {
            match self.socket.read(&mut bytes[length..]).await? {
                0 => break,
                byte_count => length += byte_count,
            }
        }
        self.first_bytes = bytes[..length].to_vec();
        Ok(self.first_bytes == HTTP2_PREFACE)
    }

    /// Writes the filter's frame between two of the library. No response has a header block of several frames.
    fn poll_window_update(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.written_frames.header_length + self.written_frames.remaining_payload_bytes == 0 {
            if self.window_update.is_empty() {
                self.window_update = self.filter.take_window_update();
            }
            if self.window_update.is_empty() {
                break;
            }
            let byte_count =
                ready!(Pin::new(&mut self.socket.stream).poll_write(context, &self.window_update))?;
            self.window_update.drain(..byte_count);
        }
        Poll::Ready(Ok(()))
    }

    fn record_write<T>(&self, result: Poll<T>) -> Poll<T> {
        let blocked_at = &mut self.ended.0.lock().blocked_at;
        *blocked_at = result.is_pending().then(|| blocked_at.unwrap_or_else(Instant::now));
        result
    }

    /// Subtracts the streams and frames that the library has released.
    ///
    /// A busy socket is never flushed. The library serves its streams in turn, so each written frame stands for one
    /// that was queued, with an error of at most the number of open requests.
    fn release_streams(&mut self) {
        let (mut counts, stream_count) = (self.ended.0.lock(), &mut self.frames.stream_count);
        let frame_count = std::mem::take(&mut self.written_frames.frame_count);
        let is_flushed = std::mem::take(&mut counts.is_flushed);
        let frame_count = if is_flushed { usize::MAX } else { frame_count };
        let written_count = counts.unwritten_count.min(frame_count);
        counts.unwritten_count -= written_count;
        *stream_count = stream_count.saturating_sub(written_count);
        if is_flushed {
            *stream_count = (*stream_count).min(counts.open_count + MAX_RETAINED_RESETS);
            self.resets.1 = self.resets.1.min(MAX_RETAINED_RESETS);
        }
        self.queued_frame_count = self.queued_frame_count.saturating_sub(frame_count);
        self.unwritten_reset_count = self.unwritten_reset_count.saturating_sub(frame_count);
        if self.unwritten_reset_count == 0 && self.resets.0.elapsed() > RESET_RETENTION {
            let held_count = counts.open_count + counts.unwritten_count;
            *stream_count = stream_count.saturating_sub(self.resets.1).max(held_count);
            self.unwritten_reset_count = *stream_count - held_count;
            self.resets = (Instant::now(), self.unwritten_reset_count);
        }
    }

    fn count_written_frames(&mut self, slices: &[io::IoSlice], mut byte_count: usize) {
        for slice in slices {
            let length = slice.len().min(byte_count);
            self.written_frames.count_frames(&slice[..length]);
            byte_count -= length;
        }
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.ended.0.lock().must_yield || self.account.memory.is_exhausted() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let offset = buffer.filled().len();
        let Self { filter, filter_buffers, first_bytes, socket, account, .. } = &mut *self;
        let mut unread_bytes = &first_bytes[..];
        let result = filter.poll_read(&mut (&mut unread_bytes).chain(socket), context, buffer);
        *first_bytes = unread_bytes.to_vec();
        *filter_buffers = None;
        if filter.is_http1 {
            return result;
        }
        *filter_buffers = Some(account.charge_bytes(filter.get_buffered_bytes()));
        ready!(result)?;
        self.release_streams();
        self.queued_frame_count += self.frames.count_frames(&buffer.filled()[offset..]);
        let table_bytes = self.frames.stream_count * STREAM_BYTES + self.queued_frame_count * FRAME_BYTES;
        self.tables.raise_to(table_bytes);
        self.ended.0.lock().must_yield = true;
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
        if self.poll_window_update(context)?.is_pending() {
            return self.record_write(Poll::Pending);
        }
        let result = Pin::new(&mut self.socket.stream).poll_write_vectored(context, slices);
        if let Poll::Ready(Ok(byte_count)) = result
            && !self.filter.is_http1
        {
            self.count_written_frames(slices, byte_count);
        }
        self.record_write(result)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let result = self.poll_window_update(context);
        self.record_write(result)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_counts_do_not_depend_on_the_read_size() {
        let mut bytes = Vec::new();
        for (kind, length) in [(4, 0), (8, 4), (1, 3), (0, 0), (0, 40), (1, 5), (9, 7)] {
            bytes.extend([0, 0, length, kind, 0, 0, 0, 0, 1]);
            bytes.extend(vec![1; length.into()]);
        }
        for read_size in 1..=bytes.len() {
            let mut frames = FrameCounter::default();
            let data_frame_count: usize =
                bytes.chunks(read_size).map(|chunk| frames.count_frames(chunk)).sum();
            assert_eq!((data_frame_count, frames.stream_count), (2, 2));
        }
    }
}
