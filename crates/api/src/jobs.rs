//! Work that must not run on the HTTP thread.

use std::sync::Arc;

use tokio::sync::Semaphore;

use crate::error::{ErrorCode, Result};

/// Runs blocking jobs one at a time, in order of arrival, which bounds their memory and their share of the CPU.
pub(crate) struct JobQueue(Arc<Semaphore>);

impl JobQueue {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }

    pub async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        // The job owns the permit, because it keeps running if its request is cancelled.
        let permit = self.0.clone().acquire_owned().await;
        let handle = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job()
        });
        handle.await.map_err(|error| ErrorCode::Syncing.with_message(format!("the read failed: {error}")))?
    }
}
