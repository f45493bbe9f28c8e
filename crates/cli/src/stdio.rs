//! Standard streams that block even with `O_NONBLOCK`.
//!
//! That flag belongs to the open file description, so any process that shares a pipe or a terminal can set it at any
//! time, as Node.js does. Clearing it would break that process.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::fd::AsFd,
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
};

struct BlockingStream<S>(S);

impl<S: AsFd> BlockingStream<S> {
    fn retry_until_ready<T>(
        &mut self,
        events: PollFlags,
        mut operation: impl FnMut(&mut S) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match operation(&mut self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(&self.0, events)], None))?;
                }
                result => return result,
            }
        }
    }
}

impl<S: AsFd + Read> Read for BlockingStream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_until_ready(PollFlags::IN, |stream| stream.read(buffer))
    }
}

impl<S: AsFd + Write> Write for BlockingStream<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.retry_until_ready(PollFlags::OUT, |stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.retry_until_ready(PollFlags::OUT, S::flush)
    }
}

pub fn lock_stdin() -> impl Read {
    BlockingStream(io::stdin().lock())
}

pub fn lock_stderr() -> impl Write {
    BlockingStream(io::stderr().lock())
}

/// Writes `text` to standard output, and flushes it.
pub fn write_stdout(text: &str) -> io::Result<()> {
    let mut stdout = BlockingStream(io::stdout().lock());
    stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush())
}
