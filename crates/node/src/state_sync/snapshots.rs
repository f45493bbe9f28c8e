//! Finds a snapshot that the application accepts.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use tiercert_application::{Options, RestoreError, Restorer};
use tiercert_client::Client;
use tiercert_types::{ExecutionProof, Level, SnapshotInfo};

/// CometBFT also considers only this many of each peer.
const MAX_SNAPSHOTS_PER_ENDPOINT: usize = 10;

/// Returns the certified state that the application then has, or `None` if it stays empty.
pub async fn restore_application(options: &Options, client: &Client) -> Result<Option<ExecutionProof>> {
    let (mut restorer, endpoints) = (Restorer::connect(options).await?, client.get_endpoints());
    let (app_height, app_hash) = restorer.get_state().await?;
    if app_height > 0 {
        let advice = "Delete the application's state to restore a snapshot";
        let execution = (client.get_execution(app_height, Level::Saved).await).with_context(|| {
            format!("the application is at app_height {app_height}, which no endpoint proves. {advice}")
        })?;
        ensure!(
            execution.value.app_hash == app_hash,
            "the application differs from the certified app_height {app_height}. {advice}"
        );
        return Ok(Some(execution.value));
    }
    for (snapshot, index) in list_candidates(client).await {
        let (source, app_height) = (endpoints.get_url(index), snapshot.app_height);
        let fetch_chunk = async |chunk_index| {
            let chunk = endpoints.fetch_snapshot_chunk(index, &snapshot, chunk_index).await;
            chunk.map_err(|failure| format!("chunk {chunk_index}: {failure}"))
        };
        let cause = match client.get_execution(app_height, Level::Saved).await {
            Ok(execution) => match restorer
                .restore_snapshot(&snapshot, &execution.value.app_hash, source, fetch_chunk)
                .await
            {
                Ok(()) => return Ok(Some(execution.value)),
                Err(RestoreError::Rejected(cause)) => cause,
                Err(error) => return Err(error.into()),
            },
            Err(error) => error.to_string(),
        };
        tracing::warn!("the snapshot of app_height {app_height} from {source} is unusable: {cause}");
    }
    tracing::warn!("no endpoint has a usable snapshot, so the application needs every block");
    Ok(None)
}

/// Returns each snapshot with the index of its endpoint, the newest first.
async fn list_candidates(client: &Client) -> Vec<(SnapshotInfo, usize)> {
    let (endpoints, mut candidates) = (client.get_endpoints(), Vec::new());
    let lists =
        futures::future::join_all((0..endpoints.get_count()).map(|index| endpoints.list_snapshots(index)))
            .await;
    for (index, list) in lists.into_iter().enumerate() {
        let mut snapshots = list.unwrap_or_else(|failure| {
            tracing::warn!("{} lists no snapshots: {failure}", endpoints.get_url(index));
            Vec::new()
        });
        snapshots.sort_by_key(|snapshot| Reverse(snapshot.app_height));
        candidates
            .extend(snapshots.into_iter().take(MAX_SNAPSHOTS_PER_ENDPOINT).map(|snapshot| (snapshot, index)));
    }
    candidates.sort_by_key(|(snapshot, _)| Reverse(snapshot.app_height));
    candidates
}
