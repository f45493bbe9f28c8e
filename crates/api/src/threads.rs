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
    runtime::{Builder, Handle, Runtime},
    sync::oneshot,
};

/// Returns the runtime for one thread of the server.
///
/// Other threads wake the requests that are about to finish, with an admission or a result. By default only each 31st poll is
/// for those, so a saturated thread would start requests and finish none.
pub fn build_runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().global_queue_interval(1).enable_all().build()
}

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
        let run = move || match build_runtime() {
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::task::yield_now;

    use super::*;

    #[test]
    fn tasks_that_another_thread_wakes_precede_the_backlog_of_a_saturated_thread() {
        const TASK_COUNT: usize = 100;
        let started_count = Arc::new(AtomicUsize::new(0));
        let counts = build_runtime().unwrap().block_on(async {
            let (senders, receivers): (Vec<_>, Vec<_>) = (0..TASK_COUNT).map(|_| oneshot::channel()).unzip();
            let waits = Vec::from_iter(receivers.into_iter().map(|receiver| {
                let started_count = started_count.clone();
                tokio::spawn(async move { receiver.await.map(|()| started_count.load(Relaxed)).unwrap() })
            }));
            // Each waits once this task has run.
            tokio::spawn(yield_now()).await.unwrap();
            for started_count in vec![started_count.clone(); 100 * TASK_COUNT] {
                tokio::spawn(async move { started_count.fetch_add(1, Relaxed) });
            }
            thread::spawn(|| senders.into_iter().for_each(|sender| sender.send(()).unwrap())).join().unwrap();
            join_all(waits).await
        });
        assert!(counts.into_iter().all(|count| count.unwrap() <= TASK_COUNT));
    }
}
