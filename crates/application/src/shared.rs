//! The state that the application's thread shares with the callers.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tiercert_types::Execution;
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::sleep,
};

use crate::{
    check_queue::CheckQueue,
    error::Failure,
    interface::{ApplicationBlock, Node, Options, Progress, ReadError},
    results_log::ResultsLog,
    status::Status,
};

/// The repair of a damaged block takes a few round trips.
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Shared {
    pub options: Options,
    pub node: Arc<dyn Node>,
    pub results_log: ResultsLog,
    pub status: watch::Sender<Status>,
    pub check_queue: Mutex<CheckQueue>,
    /// Wakes [`serve_checks`](crate::checks::serve_checks).
    pub request_added: Notify,
    /// Wakes [`serve_submissions`](crate::checks::serve_submissions).
    pub queue_changed: Notify,
}

impl Shared {
    pub fn get_progress(&self) -> Progress {
        self.status.borrow().progress
    }

    pub async fn wait_until(&self, condition: impl FnMut(&Status) -> bool) {
        self.status.subscribe().wait_for(condition).await.expect("`self` has the sender");
    }

    /// Shows `problem` in the status, and logs it unless it is already there.
    pub fn report_problem(&self, problem: String) {
        if self.status.borrow().problem.as_ref() != Some(&problem) {
            tracing::warn!("{problem}");
            self.status.send_modify(|status| status.problem = Some(problem));
        }
    }

    /// Runs `job` on another thread, so that checks and queries continue.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let shared = self.clone();
        spawn_blocking(move || job(&shared)).await.expect("the job does not panic")
    }

    pub async fn read_block(self: &Arc<Self>, app_height: u64) -> Result<ApplicationBlock, Failure> {
        self.read_with_retries(app_height, |node, app_height| node.read_block(app_height)).await
    }

    pub async fn read_certified_execution(self: &Arc<Self>, app_height: u64) -> Result<Execution, Failure> {
        self.read_with_retries(app_height, |node, app_height| node.read_certified_execution(app_height)).await
    }

    async fn read_with_retries<T: Send + 'static>(
        self: &Arc<Self>,
        app_height: u64,
        read: fn(&dyn Node, u64) -> Result<T, ReadError>,
    ) -> Result<T, Failure> {
        loop {
            match self.run_blocking(move |shared| read(&*shared.node, app_height)).await {
                Ok(value) => return Ok(value),
                Err(ReadError::Pruned) => return Err(Failure::Pruned(app_height)),
                Err(error) => {
                    self.report_problem(format!("the application waits at app_height {app_height}: {error}"))
                }
            }
            sleep(READ_RETRY_INTERVAL).await;
        }
    }
}
