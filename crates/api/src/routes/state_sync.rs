//! The routes from which other nodes read snapshots, results and ceremonies.

use axum::{Extension, Json, extract::State, response::Response};
use bytes::Bytes;
use tiercert_application::abci::messages::RequestLoadSnapshotChunk;
use tiercert_types::{
    CeremonyBlock, ClientId, Epoch, Height, Level, SnapshotInfo, replication::MAX_RESULTS_HEIGHT_COUNT,
};
use tokio::time::{Duration, timeout};

use super::support::{Api, PathResult};
use crate::{
    application::encode_results_page,
    error::{ApiError, ErrorCode, Result},
    jobs::MAX_READ_DELAY,
    state::ApiState,
};

/// An application may compute a chunk on demand.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(30);

fn build_binary_response(api: &ApiState, client: ClientId, bytes: Bytes) -> Result<Response> {
    api.unread_responses.build_response(client, "application/octet-stream", bytes)
}

async fn wait_for_application<T, E: Into<ApiError>>(
    call: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T> {
    let describe_timeout = |_| {
        ErrorCode::Timeout.with_message(format!("the application did not answer within {SNAPSHOT_TIMEOUT:?}"))
    };
    timeout(SNAPSHOT_TIMEOUT, call).await.map_err(describe_timeout)?.map_err(Into::into)
}

/// List the application's snapshots of certified heights.
#[utoipa::path(get, path = "/v1/snapshots", tag = "replication",
    responses((status = 200, description = "The snapshots, unverified", body = Vec<SnapshotInfo>)))]
pub(super) async fn list_snapshots(
    State(api): Api,
    Extension(client): Extension<ClientId>,
) -> Result<Json<Vec<SnapshotInfo>>> {
    let snapshots = wait_for_application(api.get_application()?.application.list_snapshots(client)).await?;
    Ok(Json(Vec::from_iter(snapshots.into_iter().map(|snapshot| SnapshotInfo {
        app_height: snapshot.height,
        format: snapshot.format,
        chunk_count: snapshot.chunks,
        hash: snapshot.hash.into(),
        metadata: snapshot.metadata.into(),
    }))))
}

/// Get one chunk of a snapshot.
#[utoipa::path(get, path = "/v1/snapshots/{app_height}/{format}/{chunk}", tag = "replication",
    params(("app_height" = u64, Path), ("format" = u32, Path), ("chunk" = u32, Path)),
    responses((status = 200, content_type = "application/octet-stream", body = String,
        description = "The chunk. It is empty unless the application lists it")))]
pub(super) async fn get_snapshot_chunk(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<(u64, u32, u32)>,
) -> Result<Response> {
    let ((height, format, chunk), application) = (path?.0, &api.get_application()?.application);
    let request = RequestLoadSnapshotChunk { height, format, chunk };
    build_binary_response(
        &api,
        client,
        wait_for_application(application.load_snapshot_chunk(client, request)).await?,
    )
}

/// Get the certified results of some blocks, for a node that has lost them.
#[utoipa::path(get, path = "/v1/replication/results/{app_heights}", tag = "replication",
    params(("app_heights" = String, Path, description = "Up to 64 heights, separated by commas")),
    responses((status = 200, content_type = "application/octet-stream", body = String,
        description = "A Borsh list of heights and their results. It skips those that the node lacks, and ends after 1 MiB")))]
pub(super) async fn get_results_page(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<String>,
) -> Result<Response> {
    let app_heights: Option<Vec<u64>> = path?.0.split(',').map(|text| text.parse().ok()).collect();
    let app_heights =
        app_heights.filter(|heights| heights.len() <= MAX_RESULTS_HEIGHT_COUNT).ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message(format!(
                "app_heights must be 1 to {MAX_RESULTS_HEIGHT_COUNT} numbers, separated by commas"
            ))
        })?;
    let application = api.get_application()?.application.clone();
    let job = move || Ok(encode_results_page(&application, &app_heights));
    build_binary_response(
        &api,
        client,
        api.result_list_jobs.run_job_within(MAX_READ_DELAY, job).await?.into(),
    )
}

/// Get the state from which a node evaluates the changes of an epoch.
#[utoipa::path(get, path = "/v1/replication/checkpoints/{epoch}", tag = "replication", params(("epoch" = u64, Path)),
    responses((status = 200, content_type = "application/octet-stream", body = String,
        description = "A Borsh-encoded `Checkpoint`")))]
pub(super) async fn get_checkpoint(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<Epoch>,
) -> Result<Response> {
    let (epoch, ledger) = (path?.0, api.ledger.clone());
    let job = move || {
        (ledger.get_ceremony_store().and_then(|store| store.load_checkpoint(epoch))).ok_or_else(|| {
            ErrorCode::NotFound.with_message(format!("the node has no checkpoint of epoch {epoch}"))
        })
    };
    build_binary_response(
        &api,
        client,
        api.replication.jobs.run_job_within(MAX_READ_DELAY, job).await?.into(),
    )
}

/// Get a block without its transactions. A node that prunes keeps those of the ceremony of the present shares.
#[utoipa::path(get, path = "/v1/replication/ceremony-blocks/{height}", tag = "replication",
    params(("height" = u64, Path)),
    responses((status = 200, content_type = "application/octet-stream", body = String,
        description = "The header, the metadata and the system data, in Borsh")))]
pub(super) async fn get_ceremony_block(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<Height>,
) -> Result<Response> {
    let (height, ledger) = (path?.0, api.ledger.clone());
    ledger.get_progress().ensure_reached(height, Level::Full)?;
    let job = move || {
        let block = match ledger.get_ceremony_store().and_then(|store| store.load_block(height)) {
            Some(block) => block,
            None => CeremonyBlock::from(&*ledger.load_block(height)?),
        };
        Ok(borsh::to_vec(&block).expect("encoding into a vector cannot fail"))
    };
    build_binary_response(
        &api,
        client,
        api.replication.jobs.run_job_within(MAX_READ_DELAY, job).await?.into(),
    )
}
