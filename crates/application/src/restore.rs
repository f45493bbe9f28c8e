//! Restores a snapshot into an empty application, while its node is stopped.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use tiercert_types::SnapshotInfo;
use tokio::time::{Instant, sleep};

use crate::{
    abci::{
        Connection, Request, Response,
        messages::{
            RequestApplySnapshotChunk, RequestListSnapshots, RequestOfferSnapshot, Snapshot,
            response_apply_snapshot_chunk::Result as ChunkResult,
            response_offer_snapshot::Result as OfferResult,
        },
    },
    handshake::build_info_request,
    interface::Options,
    process::{ApplicationProcess, ProcessError},
    supervisor::{CONNECT_INTERVAL, Connections, LOCK_FILE},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// How often the application may ask for one chunk or for the whole snapshot again, before the next source is tried.
const MAX_RETRY_COUNT: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    /// Another snapshot, or the same one from another source, may succeed.
    #[error("{0}")]
    Rejected(String),
    /// The source has not supplied a chunk.
    #[error("{0}")]
    Unavailable(String),
    /// A false snapshot may have ended the application, as by exhausting its memory.
    #[error("the connection to the application failed: {0}")]
    Disconnected(String),
    #[error("{0}")]
    Failed(String),
}

fn describe_failure(cause: impl ToString) -> RestoreError {
    RestoreError::Failed(cause.to_string())
}

/// Dropping it kills a child application.
pub struct Restorer {
    connections: Connections,
    _process: Option<ApplicationProcess>,
}

impl Restorer {
    /// Starts the application if `options` has its command.
    pub async fn connect(options: &Options) -> Result<Self, RestoreError> {
        let (address, directory) = (&options.address, &options.results_directory);
        std::fs::create_dir_all(directory)
            .map_err(|error| describe_failure(format!("cannot create {}: {error}", directory.display())))?;
        let spawn_process = |command| ApplicationProcess::spawn(command, address, &directory.join(LOCK_FILE));
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        let mut process = loop {
            match options.command.as_ref().map(spawn_process).transpose() {
                // The child of a killed node ends a little later.
                Err(ProcessError::StillRunning(_)) if Instant::now() < deadline => {
                    sleep(CONNECT_INTERVAL).await
                }
                result => break result.map_err(describe_failure)?,
            }
        };
        tracing::info!("waiting for the application at {address}");
        let open_connection = async || loop {
            match Connection::open(address).await {
                Ok(connection) => return Ok(connection),
                // A child may load its state before it listens.
                Err(error) if process.is_none() && Instant::now() > deadline => {
                    return Err(describe_failure(format!(
                        "cannot connect to the application at {address}: {error}"
                    )));
                }
                Err(_) => process
                    .iter_mut()
                    .try_for_each(ApplicationProcess::check_running)
                    .map_err(describe_failure)?,
            }
            sleep(CONNECT_INTERVAL).await;
        };
        Ok(Self { connections: Connections::open(open_connection).await?, _process: process })
    }

    /// Returns the application's committed height and its `app_hash`. An empty one has height 0.
    pub async fn get_state(&mut self) -> Result<(u64, Bytes), RestoreError> {
        match self.connections.query.send_request(build_info_request()).await.map_err(describe_failure)? {
            Response::Info(info) => Ok((info.last_block_height.max(0) as u64, info.last_block_app_hash)),
            _ => Err(describe_failure("the application answered Info with another type")),
        }
    }

    pub async fn list_snapshot_heights(&mut self) -> Result<BTreeSet<u64>, RestoreError> {
        match self.send_request(Request::ListSnapshots(RequestListSnapshots {})).await? {
            Response::ListSnapshots(list) => {
                Ok(list.snapshots.iter().map(|snapshot| snapshot.height).collect())
            }
            _ => Err(describe_failure("the application answered ListSnapshots with another type")),
        }
    }

    /// Succeeds once the application reports the height of `snapshot` and the certified `app_hash`.
    ///
    /// `source` names the one sender of all chunks. A later offer discards what a rejected snapshot has left.
    pub async fn restore_snapshot(
        &mut self,
        snapshot: &SnapshotInfo,
        app_hash: &[u8],
        source: &str,
        mut fetch_chunk: impl AsyncFnMut(u32) -> Result<Vec<u8>, String>,
    ) -> Result<(), RestoreError> {
        let reject_snapshot = |cause: &str| Err(RestoreError::Rejected(cause.into()));
        self.offer_snapshot(snapshot, app_hash).await?;
        let (mut next_index, mut repeated_indices, mut retry_count) = (0, BTreeSet::new(), 0);
        while let Some(index) =
            repeated_indices.pop_first().or((next_index < snapshot.chunk_count).then_some(next_index))
        {
            next_index = next_index.max(index + 1);
            let chunk = fetch_chunk(index).await.map_err(RestoreError::Unavailable)?.into();
            let request = Request::ApplySnapshotChunk(RequestApplySnapshotChunk {
                index,
                chunk,
                sender: source.into(),
            });
            let Response::ApplySnapshotChunk(response) = self.send_request(request).await? else {
                return Err(describe_failure(
                    "the application answered ApplySnapshotChunk with another type",
                ));
            };
            let result = response.result();
            repeated_indices.extend(response.refetch_chunks.iter().filter(|&&index| index < next_index));
            retry_count += usize::from(result != ChunkResult::Accept || !response.refetch_chunks.is_empty());
            match result {
                ChunkResult::Abort | ChunkResult::Unknown => {
                    return Err(describe_failure(format!("the application aborted at chunk {index}")));
                }
                _ if !response.reject_senders.is_empty() => {
                    return reject_snapshot("the application rejected the source");
                }
                ChunkResult::RejectSnapshot => {
                    return reject_snapshot("the application rejected the content");
                }
                _ if retry_count > MAX_RETRY_COUNT => {
                    return reject_snapshot("the application asked for too many retries");
                }
                ChunkResult::Accept => {}
                ChunkResult::Retry => _ = repeated_indices.insert(index),
                ChunkResult::RetrySnapshot => {
                    (next_index, repeated_indices) = Default::default();
                    self.offer_snapshot(snapshot, app_hash).await?;
                }
            }
        }
        match self.get_state().await? {
            (app_height, actual_hash) if app_height == snapshot.app_height && actual_hash == app_hash => {
                Ok(())
            }
            (0, _) => reject_snapshot("the application is still empty after the last chunk"),
            (app_height, _) => Err(describe_failure(format!(
                "the application accepted a snapshot from {source}, but its state at app_height {app_height} is not the \
                 certified one of app_height {}. Delete that state",
                snapshot.app_height
            ))),
        }
    }

    async fn offer_snapshot(&mut self, snapshot: &SnapshotInfo, app_hash: &[u8]) -> Result<(), RestoreError> {
        let SnapshotInfo { app_height, format, chunk_count, hash, metadata } = snapshot.clone();
        let snapshot = Snapshot {
            height: app_height,
            format,
            chunks: chunk_count,
            hash: hash.into(),
            metadata: metadata.into(),
        };
        let request = RequestOfferSnapshot { snapshot: Some(snapshot), app_hash: app_hash.to_vec().into() };
        let Response::OfferSnapshot(response) = self.send_request(Request::OfferSnapshot(request)).await?
        else {
            return Err(describe_failure("the application answered OfferSnapshot with another type"));
        };
        let cause = format!("the application answered the offer with {}", response.result().as_str_name());
        match response.result() {
            OfferResult::Accept => Ok(()),
            OfferResult::Abort | OfferResult::Unknown => Err(RestoreError::Failed(cause)),
            OfferResult::Reject | OfferResult::RejectFormat | OfferResult::RejectSender => {
                Err(RestoreError::Rejected(cause))
            }
        }
    }

    async fn send_request(&mut self, request: Request) -> Result<Response, RestoreError> {
        let response = self.connections.snapshot.send_request(request).await;
        response.map_err(|error| RestoreError::Disconnected(error.to_string()))
    }
}
