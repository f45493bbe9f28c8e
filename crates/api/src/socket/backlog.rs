//! Measures how long requests wait in a socket, and refuses the submissions that a thread without CPU time reads too late.
//!
//! Admission sees only what has been read. If each late submission were served in full, the wait would grow until all time out.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
    time::Instant,
};

use crate::error::{ErrorCode, Result};

/// The least time between two samples of a socket's unread bytes.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// A submission that has waited this long is refused.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// These show a wait of twice that.
const MAX_SAMPLE_COUNT: usize = 20;

/// A lower bound of the time that the latest bytes of a connection have waited in its socket.
#[derive(Clone, Default)]
pub(crate) struct ReadDelay(Arc<AtomicU64>);

impl ReadDelay {
    fn get_duration(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    /// Fails for a submission whose body has just been read, after `upload_duration`. That counts only behind a backlog,
    /// whose rest HTTP/2's flow control keeps at the client. Otherwise the client is what is slow.
    pub fn check_submission(&self, upload_duration: Duration) -> Result<()> {
        let wait = self.get_duration() + upload_duration;
        if self.get_duration() < SAMPLE_INTERVAL || wait < MAX_WAIT {
            return Ok(());
        }
        Err(ErrorCode::Overloaded.with_message(format!(
            "the request waited {} ms behind others of its connection",
            wait.as_millis()
        )))
    }
}

pub(super) struct TimedSocket {
    pub stream: TcpStream,
    pub delay: ReadDelay,
    read_bytes: u64,
    /// The total of the bytes that had arrived by each time, of which some are unread.
    arrivals: VecDeque<(u64, Instant)>,
    sampled_at: Instant,
}

impl TimedSocket {
    pub fn new(stream: TcpStream) -> Self {
        let (delay, read_bytes, arrivals) = Default::default();
        Self { stream, delay, read_bytes, arrivals, sampled_at: Instant::now() }
    }

    fn record_read(&mut self, byte_count: usize, now: Instant) {
        self.read_bytes += byte_count as u64;
        while self.arrivals.pop_front_if(|(total_bytes, _)| *total_bytes < self.read_bytes).is_some() {}
        let delay = self.arrivals.front().map_or(Duration::ZERO, |&(_, time)| now - time);
        self.delay.0.store(delay.as_micros() as u64, Relaxed);
        if now - self.sampled_at >= SAMPLE_INTERVAL && self.arrivals.len() < MAX_SAMPLE_COUNT {
            let unread_bytes = rustix::io::ioctl_fionread(&self.stream).unwrap_or(0);
            self.arrivals.extend((unread_bytes > 0).then_some((self.read_bytes + unread_bytes, now)));
            self.sampled_at = now;
        }
    }
}

impl AsyncRead for TimedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let offset = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.record_read(buffer.filled().len() - offset, Instant::now());
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::sleep,
    };

    use super::*;

    #[tokio::test]
    async fn only_submissions_that_have_waited_in_the_socket_are_refused() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut client = TcpStream::connect(listener.local_addr()?).await?;
        let mut socket = TimedSocket::new(listener.accept().await?.0);
        client.write_all(&[0; 2]).await?;
        sleep(SAMPLE_INTERVAL).await;
        socket.read_u8().await?;
        sleep(MAX_WAIT).await;
        socket.read_u8().await?;
        assert!(socket.delay.check_submission(Duration::ZERO).is_err());
        client.write_u8(0).await?;
        socket.read_u8().await?;
        assert!(socket.delay.check_submission(10 * MAX_WAIT).is_ok(), "a slow upload is refused");
        socket.delay.0.store(999_000, Relaxed);
        assert!(socket.delay.check_submission(Duration::ZERO).is_ok(), "a wait below MAX_WAIT is refused");
        Ok(())
    }
}
