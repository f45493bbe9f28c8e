//! The node's handle to the application's thread.

use std::{
    collections::HashSet,
    io,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::Bytes;
use tiercert_types::{
    ApplicationEvent, ApplicationStatus, ClientId, Execution, ExecutionProof, ExecutionVote, Hash,
    ResultProof, SUCCESS_CODE, Submission, TransactionResult, UnverifiedResult, build_results_tree, merkle,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::timeout,
};

use crate::{
    abci::{
        Request, Response,
        messages::{RequestListSnapshots, RequestLoadSnapshotChunk, RequestQuery, ResponseQuery, Snapshot},
    },
    calls::{Call, send_call},
    check_queue::CheckQueue,
    checks::serve_submissions,
    error::{RequestError, ResultsError},
    interface::{Node, Options, Origin, Progress},
    request::SubmissionResult,
    results_log::{Record, ResultsLog},
    shared::Shared,
    status::Status,
    supervisor::{Queues, Supervisor},
};

/// How long a stop waits for the Commit of the open block, after which an application can serve the node's next process.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);
/// The `info` of a result from another node.
const FETCHED_RESULT_INFO: &str = "omitted: fetched from another node";

/// Dropping it stops the thread and kills a child application. Only that and the methods on the results log block.
///
/// The futures run on any executor, have no timeout of their own, and may be cancelled.
pub struct Application {
    shared: Arc<Shared>,
    queues: watch::Receiver<Option<Queues>>,
    /// The thread stops when the sender is dropped.
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Application {
    /// Returns without waiting for the application.
    pub fn start(options: Options, node: Arc<dyn Node>, progress: Progress) -> io::Result<Self> {
        check_options(&options).map_err(|message| io::Error::new(io::ErrorKind::InvalidInput, message))?;
        let directory = &options.results_directory;
        let results_log = ResultsLog::open(directory.clone(), options.chain_id).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot create {}: {error}", directory.display()))
        })?;
        let status = watch::Sender::new(Status { progress, ..Status::default() });
        let shared = Arc::new(Shared {
            check_queue: CheckQueue::new(node.get_block_interval()).into(),
            options,
            node,
            results_log,
            status,
            request_added: Default::default(),
            queue_changed: Default::default(),
        });
        let (queue_sender, queues) = watch::channel(None);
        let supervisor = Supervisor { shared: shared.clone(), queues: queue_sender };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_name("results")
            .max_blocking_threads(1)
            .enable_all()
            .build()?;
        let thread = thread::Builder::new().name("application".into()).spawn(move || {
            let wait_for_stop = async {
                let _ = stop_receiver.await;
                let _ = timeout(
                    STOP_TIMEOUT,
                    supervisor.shared.wait_until(|status| status.open_app_height.is_none()),
                )
                .await;
            };
            runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = wait_for_stop => {}
                    _ = async { tokio::join!(supervisor.supervise_application(), serve_submissions(&supervisor.shared)) } => {}
                }
            });
            runtime.shutdown_timeout(STOP_TIMEOUT);
        })?;
        Ok(Self { shared, queues, thread: Some((stop_sender, thread)) })
    }

    /// Reports that [`Node`] can read the blocks and executions up to `progress`.
    pub fn set_progress(&self, progress: Progress) {
        self.shared
            .status
            .send_if_modified(|status| std::mem::replace(&mut status.progress, progress) != progress);
    }

    pub fn get_max_block_gas(&self) -> Option<u64> {
        self.shared.options.settings.max_block_gas
    }

    pub fn get_status(&self) -> Status {
        self.shared.status.borrow().clone()
    }

    /// Returns the part of the status that clients see.
    pub fn get_summary(&self) -> ApplicationStatus {
        let status = self.shared.status.borrow();
        ApplicationStatus {
            state: status.get_state(),
            app_height: status.app_height,
            certified_app_height: status.progress.certified_app_height,
        }
    }

    pub fn subscribe_to_status(&self) -> watch::Receiver<Status> {
        self.shared.status.subscribe()
    }

    /// Passes those of `submissions` that CheckTx accepts to [`Node::submit_transactions`], and returns a result for each.
    ///
    /// The transactions of one client keep the order of the calls, and none follows a refused one of its request. A
    /// rejection is reported only after the Commit of a block whose slot is at or after `min_slot_time_ms`. A pooled
    /// transaction is rechecked after each block until it is executed, expires or is [evicted](Node::evict_transaction).
    /// Dropping the receiver changes none of that.
    pub fn submit_transactions(
        &self,
        submissions: Vec<Submission>,
        origin: Origin,
        min_slot_time_ms: u64,
    ) -> oneshot::Receiver<Vec<SubmissionResult>> {
        let (reply, results) = oneshot::channel();
        self.shared.check_queue.lock().add_request(submissions, origin, min_slot_time_ms, reply);
        self.shared.request_added.notify_one();
        self.shared.queue_changed.notify_one();
        results
    }

    /// Frees the nonces of `ids`, which the pool must not hold. Leaves those in `ids` that a request still owns.
    pub fn withdraw_transactions(&self, ids: &mut HashSet<Hash>) {
        let mut queue = self.shared.check_queue.lock();
        ids.retain(|id| !queue.mempool.withdraw_entry(id));
    }

    /// A query of height 0 needs a ready application, and first waits until that has executed the stored blocks. With
    /// `prove`, the response is returned once its height is certified with this application's state.
    pub async fn send_query(
        &self,
        client: ClientId,
        request: RequestQuery,
    ) -> Result<ResponseQuery, RequestError> {
        let (is_latest, needs_proof) = (request.height == 0, request.prove);
        let queue = if is_latest { self.get_ready_queues() } else { self.get_queues() }?.queries;
        if is_latest {
            let stored_app_height = self.shared.get_progress().stored_app_height;
            self.wait_while_connected(&queue, |status| status.app_height >= stored_app_height).await?;
        }
        let Response::Query(response) = send_call(&queue, client, Request::Query(request)).await? else {
            unreachable!("the response's type is checked")
        };

        // Rule 5: whatever the application has executed and the node knows as certified is compared first.
        let Status { app_height, open_app_height, progress, .. } = self.get_status();
        let mut required_height = app_height.min(progress.certified_app_height);
        if needs_proof {
            let executed_heights =
                self.shared.options.genesis.get_initial_height()..=open_app_height.unwrap_or(app_height);
            match u64::try_from(response.height) {
                Ok(height) if executed_heights.contains(&height) => {
                    required_height = required_height.max(height)
                }
                // A refusal needs no proof.
                _ if response.code != SUCCESS_CODE => {}
                _ => return Err(RequestError::UnprovableHeight(response.height)),
            }
        }
        self.wait_while_connected(&queue, |status| status.has_verified(required_height)).await?;
        Ok(response)
    }

    /// Returns the application's snapshots of certified heights.
    pub async fn list_snapshots(&self, client: ClientId) -> Result<Vec<Snapshot>, RequestError> {
        let request = Request::ListSnapshots(RequestListSnapshots {});
        let Response::ListSnapshots(mut response) =
            send_call(&self.get_queues()?.snapshots, client, request).await?
        else {
            unreachable!("the response's type is checked")
        };
        response.snapshots.retain(|snapshot| self.shared.status.borrow().has_verified(snapshot.height));
        Ok(response.snapshots)
    }

    /// The chunk is empty unless the application lists it. Some fail on other arguments, such as a height of 2^63.
    pub async fn load_snapshot_chunk(
        &self,
        client: ClientId,
        request: RequestLoadSnapshotChunk,
    ) -> Result<Bytes, RequestError> {
        let has_chunk = |snapshot: &Snapshot| {
            (snapshot.height, snapshot.format) == (request.height, request.format)
                && request.chunk < snapshot.chunks
        };
        if !self.list_snapshots(client).await?.iter().any(has_chunk) {
            return Ok(Bytes::new());
        }
        let request = Request::LoadSnapshotChunk(request);
        let Response::LoadSnapshotChunk(response) =
            send_call(&self.get_queues()?.snapshots, client, request).await?
        else {
            unreachable!("the response's type is checked")
        };
        Ok(response.chunk)
    }

    /// Deletes the files of the results log that end below `app_height`. It blocks.
    pub fn delete_results_below(&self, app_height: u64) -> io::Result<()> {
        self.shared.results_log.delete_segments_below(app_height)
    }

    /// Reads the results of `app_height` from the disk, in any state of the application. It blocks.
    pub fn read_results(&self, app_height: u64) -> Result<CertifiedResults, ResultsError> {
        if app_height > self.shared.get_progress().certified_app_height {
            return Err(ResultsError::Uncertified);
        }
        let Record { results, block_events, .. } =
            self.shared.results_log.read_record(app_height)?.ok_or(ResultsError::Missing)?;
        let (execution, tree) =
            (self.shared.node.read_certified_execution(app_height)?, build_results_tree(&results));
        // Rule 5.
        if tree.get_root() != execution.results_root {
            return Err(ResultsError::Missing);
        }
        Ok(CertifiedResults { execution, results, block_events, tree })
    }

    /// Whether the index of the results log lists `app_height`. It blocks.
    pub fn has_results(&self, app_height: u64) -> io::Result<bool> {
        self.shared.results_log.has_record(app_height)
    }

    /// Stores the `results` that another node has sent, if they are the certified ones of `app_height`. It blocks.
    ///
    /// It drops the fields that no hash covers, since the sender could forge them. A replay restores those.
    pub fn restore_results(
        &self,
        app_height: u64,
        mut results: Vec<TransactionResult>,
    ) -> Result<(), ResultsError> {
        if app_height > self.shared.get_progress().certified_app_height {
            return Err(ResultsError::Uncertified);
        }
        let execution = self.shared.node.read_certified_execution(app_height)?;
        if build_results_tree(&results).get_root() != execution.results_root {
            return Err(ResultsError::Mismatch);
        }
        for result in &mut results {
            result.unverified = UnverifiedResult { info: FETCHED_RESULT_INFO.into(), ..Default::default() };
        }
        // No execution has this `previous_hash`, so a replay replaces the record and no handshake votes for it.
        let vote = ExecutionVote { previous_hash: Hash::default(), execution };
        Ok(self.shared.results_log.write_record(&Record { vote, results, block_events: Vec::new() })?)
    }

    fn get_queues(&self) -> Result<Queues, RequestError> {
        self.queues.borrow().clone().ok_or(RequestError::NotReady)
    }

    fn get_ready_queues(&self) -> Result<Queues, RequestError> {
        let is_ready = self.shared.status.borrow().is_ready();
        if is_ready { self.get_queues() } else { Err(RequestError::NotReady) }
    }

    /// Fails once `queue` is closed, because the status then describes another process of the application.
    async fn wait_while_connected(
        &self,
        queue: &mpsc::Sender<Call>,
        condition: impl FnMut(&Status) -> bool,
    ) -> Result<(), RequestError> {
        tokio::select! {
            () = queue.closed() => {}
            () = self.shared.wait_until(condition) => {}
        }
        if queue.is_closed() { Err(RequestError::NotReady) } else { Ok(()) }
    }
}

impl Drop for Application {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            // A panic of the thread has printed its message.
            let _ = thread.join();
        }
    }
}

fn check_options(options: &Options) -> Result<(), String> {
    let (actual, expected) = (options.genesis.compute_hash(), options.settings.genesis_hash);
    if actual != expected {
        return Err(format!(
            "the application's genesis has the hash {actual}, but the chain's application.genesis_hash is {expected}"
        ));
    }
    let (actual, expected) = (options.settings.initial_height, options.genesis.get_initial_height());
    if actual != expected {
        return Err(format!(
            "the chain's application.initial_height is {actual}, but the application's genesis has {expected}"
        ));
    }
    if options.max_pending_checks == Some(0) {
        return Err("max_pending_checks is 0, expected at least 1".into());
    }
    Ok(())
}

/// The results of one block, which match its certified execution.
pub struct CertifiedResults {
    pub execution: Execution,
    pub results: Vec<TransactionResult>,
    /// No hash covers them.
    pub block_events: Vec<ApplicationEvent>,
    tree: merkle::Tree,
}

impl CertifiedResults {
    /// Returns the proof of the transaction at `index` of the block, if there is one.
    pub fn build_proof(&self, index: u32, execution: ExecutionProof) -> Option<ResultProof> {
        let result = self.results.get(index as usize)?.clone();
        Some(ResultProof { result, index, path: self.tree.get_path(index as usize), execution })
    }
}
