//! Moves the writes to standard error to a thread of their own, so that a stuck log collector stops no validator.

use std::{
    collections::VecDeque,
    io::{self, Write},
    sync::{Condvar, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::Context;

use crate::stdio::lock_stderr;

const MAX_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_millis(250);
const POISONED: &str = "no holder of the queue panics";

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// It includes the line that is being written.
    byte_count: usize,
    dropped_count: u64,
}

/// `None` while lines go directly to standard error.
static QUEUE: Mutex<Option<Queue>> = Mutex::new(None);
static QUEUE_CHANGED: Condvar = Condvar::new();

fn lock_queue() -> MutexGuard<'static, Option<Queue>> {
    QUEUE.lock().expect(POISONED)
}

/// The destination of `tracing`, which passes one line to each write.
pub struct LogSink;

impl Write for LogSink {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut guard = lock_queue();
        let Some(queue) = guard.as_mut() else {
            drop(guard);
            return lock_stderr().write_all(line).map(|()| line.len());
        };
        if queue.byte_count < MAX_QUEUED_BYTES {
            queue.byte_count += line.len();
            queue.lines.push_back(line.to_vec());
            QUEUE_CHANGED.notify_all();
        } else {
            queue.dropped_count += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_lines() {
    loop {
        let is_empty = |queue: &mut Option<Queue>| queue.as_ref().is_none_or(|queue| queue.lines.is_empty());
        let mut guard = QUEUE_CHANGED.wait_while(lock_queue(), is_empty).expect(POISONED);
        let Some(line) = guard.as_mut().and_then(|queue| queue.lines.pop_front()) else { continue };
        drop(guard);
        // A failure of standard error can be reported nowhere.
        let _ = lock_stderr().write_all(&line);
        let dropped_count = lock_queue().as_mut().map_or(0, |queue| {
            queue.byte_count -= line.len();
            if queue.lines.is_empty() { std::mem::take(&mut queue.dropped_count) } else { 0 }
        });
        QUEUE_CHANGED.notify_all();
        if dropped_count > 0 {
            tracing::warn!(
                count = dropped_count,
                "log lines were dropped, because standard error was blocked"
            );
        }
    }
}

/// Runs `operation` with a bounded queue before standard error, and then waits briefly for the queue to drain.
pub fn run_with_log_queue(operation: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    thread::Builder::new()
        .name("stderr".into())
        .spawn(write_lines)
        .context("cannot start the stderr thread")?;
    *lock_queue() = Some(Queue { lines: VecDeque::new(), byte_count: 0, dropped_count: 0 });
    let result = operation();
    let has_lines = |queue: &mut Option<Queue>| queue.as_ref().is_some_and(|queue| queue.byte_count > 0);
    drop(QUEUE_CHANGED.wait_timeout_while(lock_queue(), FLUSH_TIMEOUT, has_lines));
    result
}
