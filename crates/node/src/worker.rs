//! Runs the protocol's jobs on a thread of its own, and accounts for their CPU time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{SyncSender, sync_channel},
    },
    time::Instant,
};

use anyhow::Result;
use tiercert_crypto::{Scheme, get_thread_cpu_time};
use tiercert_protocol::Job;
use tiercert_types::Epoch;
use tokio::sync::mpsc;

use crate::completion::Completion;

pub struct Worker {
    pub first_epoch: Epoch,
    jobs: SyncSender<(Job, Arc<dyn Scheme>, Instant)>,
    combine_cpu_us: Arc<AtomicU64>,
}

impl Worker {
    pub fn start(first_epoch: Epoch, completions: mpsc::Sender<Completion>) -> Result<Self> {
        let (jobs, receiver) = sync_channel::<(Job, Arc<dyn Scheme>, Instant)>(1);
        let combine_cpu_us = Arc::new(AtomicU64::new(0));
        let counter = combine_cpu_us.clone();
        crate::threads::spawn_thread("combine", move || {
            for (job, scheme, submitted_at) in receiver {
                let start = get_thread_cpu_time();
                let mut result = job.run(&*scheme);
                result.cpu_us = (get_thread_cpu_time() - start).as_micros() as u64;
                result.wait_us = (submitted_at.elapsed().as_micros() as u64).saturating_sub(result.cpu_us);
                counter.fetch_add(result.cpu_us, Relaxed);
                if completions.blocking_send(Completion::JobFinished { first_epoch, result }).is_err() {
                    return;
                }
            }
        })?;
        Ok(Self { first_epoch, jobs, combine_cpu_us })
    }

    pub fn submit(&self, job: Job, scheme: Arc<dyn Scheme>) {
        self.jobs
            .try_send((job, scheme, Instant::now()))
            .expect("the protocol has at most one job outstanding");
    }

    pub fn get_combine_cpu_us(&self) -> u64 {
        self.combine_cpu_us.load(Relaxed)
    }
}
