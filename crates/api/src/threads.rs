//! Spreads the connections over several threads.
//!
//! A connection stays on one thread, so the requests of an HTTP/2 connection are routed in their order of arrival, and
//! no request wakes another thread. A thread starts only when each running one has a connection.

use std::{
    io,
    num::NonZero,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// Where a connection runs. It counts as that thread's load until it is dropped.
pub(crate) type Placement = Arc<Handle>;

pub(crate) struct ConnectionThreads {
    max_count: usize,
    /// The first is that of the accept loop.
    placements: Vec<Placement>,
    started: Vec<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl ConnectionThreads {
    /// Half of the cores are left for the protocol and the log.
    pub fn new(max_threads: usize) -> Self {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let placements = vec![Arc::new(Handle::current())];
        Self { max_count: max_threads.min(core_count / 2), placements, started: Vec::new() }
    }

    /// Returns the thread with the fewest connections.
    pub fn place_connection(&mut self) -> Placement {
        let is_idle = |placement| Arc::strong_count(placement) == 1;
        if self.placements.len() < self.max_count
            && !self.placements.iter().any(is_idle)
            && let Err(error) = self.start_thread()
        {
            tracing::debug!(%error, "cannot start another HTTP thread");
        }
        let placement = self.placements.iter().min_by_key(|placement| Arc::strong_count(placement));
        placement.expect("the accept loop has a thread").clone()
    }

    fn start_thread(&mut self) -> io::Result<()> {
        let ((stop, stopped), (sender, receiver)) = (oneshot::channel(), mpsc::channel());
        let run = move || match Builder::new_current_thread().enable_all().build() {
            Ok(runtime) => {
                let _ = sender.send(Ok(runtime.handle().clone()));
                let _ = runtime.block_on(stopped);
            }
            Err(error) => drop(sender.send(Err(error))),
        };
        let thread = thread::Builder::new().name(format!("http-{}", self.placements.len())).spawn(run)?;
        self.placements.push(Arc::new(receiver.recv().expect("the thread reports its start")?));
        self.started.push((stop, thread));
        Ok(())
    }
}

impl Drop for ConnectionThreads {
    /// The tasks of a thread keep the application alive, so they must have ended before the process exits.
    fn drop(&mut self) {
        for (stop, thread) in self.started.drain(..) {
            drop(stop);
            thread.join().expect("a panic aborts the process");
        }
    }
}
