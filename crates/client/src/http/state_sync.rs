//! The requests of a node that starts in the middle of a chain. Only the execution proof is verified here.

use std::{ops::RangeInclusive, sync::atomic::AtomicUsize, time::Duration};

use tiercert_types::{Epoch, ExecutionProof, Height, Level, SnapshotInfo};

use super::{
    Client, Endpoints, Error, Failure, Served,
    transport::{fetch_large_body, fetch_large_json},
};

/// CometBFT's limit on a chunk is 16 MB, and on a snapshot's metadata 4 MB.
const MAX_BODY_BYTES: usize = 64 << 20;
/// It exceeds the time for which a node waits for its application.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(40);

impl Endpoints {
    pub async fn list_snapshots(&self, endpoint_index: usize) -> Result<Vec<SnapshotInfo>, Failure> {
        let endpoint = &self.list[endpoint_index];
        fetch_large_json(
            endpoint.get("/v1/snapshots"),
            PROGRESS_TIMEOUT,
            MAX_BODY_BYTES,
            &AtomicUsize::new(0),
        )
        .await
        .map_err(|failure| endpoint.path_filter.redact_failure(failure))
    }

    pub async fn fetch_snapshot_chunk(
        &self,
        endpoint_index: usize,
        SnapshotInfo { app_height, format, .. }: &SnapshotInfo,
        chunk_index: u32,
    ) -> Result<Vec<u8>, Failure> {
        self.fetch_body(endpoint_index, &format!("/v1/snapshots/{app_height}/{format}/{chunk_index}")).await
    }

    /// Returns an encoded `tiercert_dkg::Checkpoint`.
    pub async fn fetch_checkpoint(&self, endpoint_index: usize, epoch: Epoch) -> Result<Vec<u8>, Failure> {
        self.fetch_body(endpoint_index, &format!("/v1/replication/checkpoints/{epoch}")).await
    }

    /// Returns an encoded [`tiercert_types::CeremonyBlock`].
    pub async fn fetch_ceremony_block(
        &self,
        endpoint_index: usize,
        height: Height,
    ) -> Result<Vec<u8>, Failure> {
        self.fetch_body(endpoint_index, &format!("/v1/replication/ceremony-blocks/{height}")).await
    }

    /// Returns the height up to which an archive has just read `heights` from its disk. It may end early.
    pub async fn fetch_intact_height(
        &self,
        endpoint_index: usize,
        heights: RangeInclusive<Height>,
    ) -> Result<Height, Failure> {
        let path = format!("/v1/replication/intact/{}/{}", heights.start(), heights.end());
        serde_json::from_slice(&self.fetch_body(endpoint_index, &path).await?).map_err(Failure::from_invalid)
    }

    async fn fetch_body(&self, endpoint_index: usize, path: &str) -> Result<Vec<u8>, Failure> {
        let endpoint = &self.list[endpoint_index];
        fetch_large_body(endpoint.get(path), PROGRESS_TIMEOUT, MAX_BODY_BYTES, &AtomicUsize::new(0))
            .await
            .map_err(|failure| endpoint.path_filter.redact_failure(failure))
    }
}

impl Client {
    /// Returns the verified proof of the application's state after `app_height`.
    pub async fn get_execution(
        &self,
        app_height: u64,
        level: Level,
    ) -> Result<Served<ExecutionProof>, Error> {
        let fetch_proof = async |index: usize| {
            let request =
                self.endpoints.list[index].get(&format!("/v1/executions/{app_height}?level={level}"));
            let mut proof: ExecutionProof = self.fetch_application_json(request).await?;
            if proof.app_height != app_height {
                let actual = proof.app_height;
                return Err(Failure::Invalid(format!(
                    "expected app_height {app_height}, received app_height {actual}"
                )));
            }
            self.check_execution(index, &mut proof, level).await.map(|()| proof)
        };
        self.endpoints.request_any(&fetch_proof).await
    }
}
