//! Finds a snapshot that the application accepts.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use tiercert_application::{Options, RestoreError, Restorer};
use tiercert_client::{Client, Endpoints, Failure};
use tiercert_types::{ExecutionProof, Level, SnapshotInfo};
use tokio::time::{Instant, sleep, timeout};

/// CometBFT also considers only this many of each peer.
const MAX_SNAPSHOTS_PER_ENDPOINT: usize = 10;
/// The time for one chunk in each round. So a slow endpoint is used only after the others have failed.
const CHUNK_TIMEOUTS: [Duration; 3] = [Duration::from_secs(3), Duration::from_secs(12), Duration::MAX];
const MAX_LIST_TIMEOUT: Duration = Duration::from_secs(40);
/// A refused request for a chunk, or for the only lists, is repeated at this interval, for this long.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_PERIOD: Duration = Duration::from_secs(20);

/// A snapshot, and the index of an endpoint that offers it.
type Candidate = (SnapshotInfo, usize);

pub struct ApplicationState {
    pub execution: ExecutionProof,
    /// The block of the application's oldest snapshot, to which it may roll back, or else that of `execution`.
    pub rollback_height: u64,
}

/// Returns the certified state that the application then has, or `None` if it has received no chunk.
pub async fn restore_application(options: &Options, client: &Client) -> Result<Option<ApplicationState>> {
    let mut restorer = Restorer::connect(options).await?;
    let (app_height, app_hash) = restorer.get_state().await?;
    // An application that has executed no block reports 0, or `initial_height` less one.
    if app_height >= options.genesis.get_initial_height() {
        let advice = "Delete the application's state to restore a snapshot";
        let execution = (client.get_execution(app_height, Level::Saved).await).with_context(|| {
            format!("the application is at app_height {app_height}, which no endpoint proves. {advice}")
        })?;
        ensure!(
            execution.value.app_hash == app_hash,
            "the application differs from the certified app_height {app_height}. {advice}"
        );
        let mut rollback_height = execution.value.height;
        for snapshot_height in
            restorer.list_snapshot_heights().await?.into_iter().filter(|&height| height < app_height)
        {
            // If no source proves it, none has its blocks.
            if let Ok(proof) = client.get_execution(snapshot_height, Level::Saved).await {
                rollback_height = proof.value.height;
                break;
            }
        }
        return Ok(Some(ApplicationState { execution: execution.value, rollback_height }));
    }
    let (endpoints, mut rejected, mut last_failure) = (client.get_endpoints(), Vec::new(), None);
    for chunk_timeout in CHUNK_TIMEOUTS {
        // The endpoints replace their snapshots meanwhile.
        let (candidates, mut failed_indices) = wait_for_candidates(endpoints, chunk_timeout).await;
        let mut lacks_proof = false;
        for candidate @ (snapshot, index) in &candidates {
            if failed_indices.contains(index) || rejected.contains(candidate) {
                continue;
            }
            let (source, app_height) = (endpoints.get_url(*index), snapshot.app_height);
            let description = format!("the snapshot of app_height {app_height} from {source} is unusable");
            let execution = match client.get_execution(app_height, Level::Saved).await {
                Ok(execution) => execution.value,
                Err(error) => {
                    tracing::warn!("{description}: {error}");
                    lacks_proof = true;
                    continue;
                }
            };
            let mut is_accepted = false;
            let fetch_chunk = async |chunk_index| {
                is_accepted = true;
                let chunk = timeout(chunk_timeout, fetch_chunk(endpoints, candidate, chunk_index)).await;
                chunk
                    .unwrap_or(Err(Failure::Timeout))
                    .map_err(|failure| format!("chunk {chunk_index}: {failure}"))
            };
            let Err(error) =
                restorer.restore_snapshot(snapshot, &execution.app_hash, source, fetch_chunk).await
            else {
                return Ok(Some(ApplicationState { rollback_height: execution.height, execution }));
            };
            tracing::warn!("{description}: {error}");
            match error {
                RestoreError::Failed(_) => return Err(error).context(description),
                RestoreError::Unavailable(_) => {}
                RestoreError::Rejected(_) => rejected.push(candidate.clone()),
                RestoreError::Disconnected(_) => {
                    rejected.push(candidate.clone());
                    drop(restorer);
                    restorer = Restorer::connect(options).await.context(description.clone())?;
                }
            }
            if is_accepted {
                failed_indices.insert(*index);
                last_failure = Some(format!("{description}: {error}"));
            }
        }
        if failed_indices.is_empty() && !lacks_proof {
            break;
        }
        sleep(RETRY_INTERVAL).await;
    }
    if let Some(failure) = last_failure {
        // ABCI has no call that discards a part of a snapshot, other than the next offer.
        bail!(
            "{failure}. No other one is usable. Delete the application's state, which may hold a part of it, and repeat the command"
        );
    }
    tracing::warn!("no endpoint has a usable snapshot, so the application needs every block");
    Ok(None)
}

async fn fetch_chunk(
    endpoints: &Endpoints,
    (snapshot, index): &Candidate,
    chunk_index: u32,
) -> Result<Vec<u8>, Failure> {
    let deadline = Instant::now() + RETRY_PERIOD;
    loop {
        match endpoints.fetch_snapshot_chunk(*index, snapshot, chunk_index).await {
            Ok(chunk) if chunk.is_empty() => {
                return Err(Failure::Invalid("the endpoint has deleted it".into()));
            }
            Err(Failure::Refused { .. } | Failure::Connection(_)) if Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// As [`list_candidates`]. After the last round every block is copied, so that one waits for an endpoint that answers.
async fn wait_for_candidates(
    endpoints: &Endpoints,
    chunk_timeout: Duration,
) -> (Vec<Candidate>, BTreeSet<usize>) {
    let is_last_round = Some(&chunk_timeout) == CHUNK_TIMEOUTS.last();
    let deadline = Instant::now() + if is_last_round { RETRY_PERIOD } else { Duration::ZERO };
    loop {
        let (candidates, failed_indices) =
            list_candidates(endpoints, chunk_timeout.min(MAX_LIST_TIMEOUT)).await;
        if failed_indices.len() < endpoints.get_count() || Instant::now() >= deadline {
            return (candidates, failed_indices);
        }
        sleep(4 * RETRY_INTERVAL).await;
    }
}

/// Also returns the indices of the endpoints that have not answered.
///
/// An application may have to hold a whole snapshot before it can verify it. So those that several endpoints offer come
/// first, whose size no single one chooses, and among equals the newest.
async fn list_candidates(endpoints: &Endpoints, list_timeout: Duration) -> (Vec<Candidate>, BTreeSet<usize>) {
    let (mut candidates, mut failed_indices) = (Vec::<Candidate>::new(), BTreeSet::new());
    let requests =
        (0..endpoints.get_count()).map(|index| timeout(list_timeout, endpoints.list_snapshots(index)));
    let lists = futures::future::join_all(requests).await;
    for (index, list) in lists.into_iter().enumerate() {
        let mut snapshots = list.unwrap_or(Err(Failure::Timeout)).unwrap_or_else(|failure| {
            tracing::warn!("{} lists no snapshots: {failure}", endpoints.get_url(index));
            failed_indices.insert(index);
            Vec::new()
        });
        snapshots.sort_by_key(|snapshot| Reverse(snapshot.app_height));
        candidates
            .extend(snapshots.into_iter().take(MAX_SNAPSHOTS_PER_ENDPOINT).map(|snapshot| (snapshot, index)));
    }
    let offers = candidates.clone();
    candidates.sort_by_cached_key(|(snapshot, index)| {
        let is_shared = offers.iter().any(|(other, other_index)| other == snapshot && other_index != index);
        Reverse((is_shared, snapshot.app_height))
    });
    (candidates, failed_indices)
}
