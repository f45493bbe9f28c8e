//! Work that must not run on the HTTP thread.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use tiercert_types::ClientId;
use tokio::{
    sync::{Mutex, OwnedMutexGuard, oneshot},
    time::timeout_at,
};

use crate::error::{ApiError, ErrorCode, Result};

/// How long a read without a timeout of its own may be queued: half of the clients' shortest request timeout.
pub(crate) const MAX_READ_DELAY: Duration = Duration::from_secs(2);
/// The weight of the latest job in the mean duration is the inverse of this.
const DURATION_SAMPLE_COUNT: u64 = 8;

tokio::task_local! {
    /// The client of the request that is being handled. Jobs outside its scope count as those of the default client.
    pub(crate) static REQUEST_CLIENT: ClientId;
}

/// The channel to the thread, which the first job starts. A machine may run thousands of idle validators.
type Worker = Option<mpsc::Sender<Box<dyn FnOnce() + Send>>>;

/// Runs blocking jobs one at a time, which bounds their memory and their share of the CPU.
///
/// Invariant: only the holder of a client's lock waits for the worker, so a job waits for one job of each other client.
pub(crate) struct JobQueue {
    /// The name of the thread, and of the work in the message of a refusal.
    name: &'static str,
    /// Each queued or running job holds one more reference, and the running one holds the lock.
    worker: Arc<Mutex<Worker>>,
    /// Each job of a client holds one reference.
    client_locks: parking_lot::Mutex<BTreeMap<ClientId, Weak<Mutex<()>>>>,
    mean_duration_us: Arc<AtomicU64>,
}

impl JobQueue {
    pub fn new(name: &'static str) -> Self {
        Self {
            name,
            worker: Arc::default(),
            client_locks: Default::default(),
            mean_duration_us: Arc::default(),
        }
    }

    fn get_client_lock(&self) -> Arc<Mutex<()>> {
        let (client, mut locks) = (REQUEST_CLIENT.try_get().unwrap_or_default(), self.client_locks.lock());
        locks.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lock = Arc::default();
            // A doubling between two sweeps keeps their cost constant for each client.
            if locks.len() > 2 * Arc::strong_count(&self.worker) {
                locks.retain(|_, lock| lock.strong_count() > 0);
            }
            locks.insert(client, Arc::downgrade(&lock));
            lock
        })
    }

    /// For work whose admission has already bounded it.
    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _turn = self.get_client_lock().lock_owned().await;
        self.start_job(self.worker.clone().lock_owned().await, job).await
    }

    /// Refuses a job that does not start within `max_delay`, and at once if the queue is expected to take longer.
    pub async fn run_job_within<T: Send + 'static>(
        &self,
        max_delay: Duration,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (client_lock, deadline) = (self.get_client_lock(), (Instant::now() + max_delay).into());
        // One job of this client may count in both terms.
        let own_count = Arc::strong_count(&client_lock).saturating_sub(2);
        self.check_delay(own_count + Arc::strong_count(&self.worker) - 1, max_delay)?;
        let wait = async { (client_lock.lock().await, self.worker.clone().lock_owned().await) };
        let (_turn, worker) = timeout_at(deadline, wait).await.map_err(|_| self.build_refusal(max_delay))?;
        self.start_job(worker, job).await
    }

    /// Fails if `job_count` jobs are expected to take longer than `max_delay`.
    fn check_delay(&self, job_count: usize, max_delay: Duration) -> Result<()> {
        let delay_us = (job_count as u64).saturating_mul(self.mean_duration_us.load(Relaxed));
        if Duration::from_micros(delay_us) > max_delay { Err(self.build_refusal(max_delay)) } else { Ok(()) }
    }

    fn build_refusal(&self, max_delay: Duration) -> ApiError {
        let (name, max_delay_ms) = (self.name, max_delay.as_millis());
        ErrorCode::Overloaded.with_message(format!("the queue of {name} takes more than {max_delay_ms} ms"))
    }

    async fn start_job<T: Send + 'static>(
        &self,
        mut worker: OwnedMutexGuard<Worker>,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let jobs = match &*worker {
            Some(jobs) => jobs.clone(),
            None => worker.insert(self.start_thread()?).clone(),
        };
        let ((sender, receiver), mean_duration_us) = (oneshot::channel(), self.mean_duration_us.clone());
        // The job owns the lock, because it keeps running if its request is cancelled.
        let _ = jobs.send(Box::new(move || {
            let start = Instant::now();
            let result = job();
            let sum_us = mean_duration_us.load(Relaxed) * (DURATION_SAMPLE_COUNT - 1);
            mean_duration_us
                .store((sum_us + start.elapsed().as_micros() as u64) / DURATION_SAMPLE_COUNT, Relaxed);
            drop(worker);
            let _ = sender.send(result);
        }));
        receiver.await.expect("a panic of a job aborts the process")
    }

    /// The thread ends with the queue. Nothing joins it, so a hung read does not delay the exit.
    fn start_thread(&self) -> Result<mpsc::Sender<Box<dyn FnOnce() + Send>>> {
        let (sender, jobs) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let builder = thread::Builder::new().name(self.name.to_owned());
        builder.spawn(move || jobs.into_iter().for_each(|job| job())).map_err(|error| {
            ErrorCode::Overloaded.with_message(format!("cannot start the thread for {}: {error}", self.name))
        })?;
        Ok(sender)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[tokio::test]
    async fn job_waits_for_one_job_of_a_heavy_client() {
        let (queue, order) = (JobQueue::new("tests"), Arc::new(parking_lot::Mutex::new(Vec::new())));
        let run_job = |client| {
            let order = order.clone();
            let job = move || {
                order.lock().push(client);
                Ok(())
            };
            REQUEST_CLIENT.scope(ClientId(client), queue.run_job_within(Duration::from_secs(3600), job))
        };
        let worker = queue.worker.lock().await;
        let mut jobs = Box::pin(join_all([1; 20].into_iter().chain([2]).map(run_job)));
        assert!(jobs.as_mut().now_or_never().is_none());
        drop(worker);
        assert!(jobs.await.iter().all(Result::is_ok));
        assert_eq!(order.lock()[..3], [1, 2, 1]);
    }

    #[tokio::test]
    async fn a_job_that_cannot_start_in_time_is_refused_and_the_others_complete() {
        let (queue, duration) = (JobQueue::new("tests"), Duration::from_millis(50));
        let run_job = |max_delay| {
            queue.run_job_within(max_delay, move || {
                thread::sleep(duration);
                Ok(())
            })
        };
        // Without a measured duration, the refusals come after `max_delay`.
        let results = join_all((0..200).map(|_| run_job(4 * duration))).await;
        assert!(results[0].is_ok());
        assert_eq!(results[199].as_ref().unwrap_err().get_code(), ErrorCode::Overloaded);

        let mut queued = Vec::from_iter((0..200).map(|_| Box::pin(run_job(Duration::from_secs(3600)))));
        assert!(queued.iter_mut().all(|job| job.now_or_never().is_none()));
        let refusal = run_job(Duration::from_secs(1)).now_or_never().expect("the refusal is immediate");
        assert_eq!(refusal.unwrap_err().get_code(), ErrorCode::Overloaded);
    }
}
