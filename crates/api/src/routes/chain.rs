//! Reading blocks, finality objects and the genesis.

use std::num::NonZeroU64;

use axum::{
    Extension, Json,
    extract::State,
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use tiercert_types::{ClientId, Epoch, EpochProof, Finality, Genesis, Height, Level};
use utoipa::IntoParams;

use super::support::{Api, LevelQuery, PathResult, QueryResult, allow_caching};
use crate::{
    block_layout::{BlockDocument, BlockFormat},
    block_range::open_block_range,
    documents::DocumentKey,
    error::{ErrorCode, Result},
    state::ApiState,
    stream::{Subscriber, build_stream_response},
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamQuery {
    /// `full` by default.
    level: Option<Level>,
    /// The first height to send. A future height waits. The default is the latest height.
    #[param(value_type = Option<u64>)]
    from_height: Option<Height>,
}

const DEFAULT_RANGE_LENGTH: u64 = 100;
const MAX_RANGE_LENGTH: u64 = 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct RangeQuery {
    /// 1 by default.
    #[param(value_type = Option<u64>)]
    from_height: Option<Height>,
    /// The most blocks: 100 by default, and lowered to 1,000.
    #[param(value_type = Option<u64>, minimum = 1)]
    limit: Option<NonZeroU64>,
    /// The level that each block has reached: `preliminary` by default.
    level: Option<Level>,
    /// `json` by default.
    #[param(inline)]
    format: Option<BlockFormat>,
}

async fn serve_document(api: &ApiState, key: DocumentKey) -> Result<Response> {
    let (length, body) = api.documents.open_document(key).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], [(header::CONTENT_LENGTH, length)], body)
        .into_response())
}

/// Get a final block with its transactions.
#[utoipa::path(get, path = "/v1/blocks/{height}", tag = "chain", params(("height" = u64, Path)),
    responses((status = 200, description = "The block", body = BlockDocument)))]
pub(super) async fn get_block(State(api): Api, path: PathResult<Height>) -> Result<Response> {
    let height = path?.0;
    api.ledger.get_progress().ensure_reached(height, Level::Preliminary)?;
    Ok(allow_caching(
        &api,
        Level::Preliminary,
        serve_document(&api, DocumentKey::Block(height, BlockFormat::Json)).await?,
    ))
}

/// Get consecutive final blocks.
///
/// The array has at least one block. It may end before `limit` and before the latest height, as it does at 8 MiB.
#[utoipa::path(get, path = "/v1/blocks", tag = "chain", params(RangeQuery),
    responses((status = 200, description = "The blocks", body = Vec<BlockDocument>)))]
pub(super) async fn get_blocks(State(api): Api, query: QueryResult<RangeQuery>) -> Result<Response> {
    let (RangeQuery { from_height, limit, level, format }, progress) = (query?.0, api.ledger.get_progress());
    let (first_height, level) = (from_height.unwrap_or(Height(1)), level.unwrap_or(Level::Preliminary));
    progress.ensure_reached(first_height, level)?;
    let length = limit.map_or(DEFAULT_RANGE_LENGTH, NonZeroU64::get).min(MAX_RANGE_LENGTH);
    let last_height = progress.get_height(level).min(first_height + (length - 1));
    let format = format.unwrap_or_default();
    let body = open_block_range(&api.documents, first_height, last_height, format).await?;
    let content_type =
        if format == BlockFormat::Json { "application/json" } else { "application/octet-stream" };
    Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
}

/// Get the finality object of a height.
#[utoipa::path(get, path = "/v1/finality/{height}", tag = "chain", params(("height" = u64, Path), LevelQuery),
    responses((status = 200, description = "The finality object", body = Finality)))]
pub(super) async fn get_finality(
    State(api): Api,
    path: PathResult<Height>,
    query: QueryResult<LevelQuery>,
) -> Result<Response> {
    let (height, level) = (path?.0, query?.get_level());
    api.ledger.get_progress().ensure_reached(height, level)?;
    Ok(allow_caching(&api, level, Json(api.history.get_finality(height, level).await?)))
}

/// Get the finality object of the latest height at a level.
#[utoipa::path(get, path = "/v1/finality/latest", tag = "chain", params(LevelQuery),
    responses((status = 200, description = "The finality object", body = Finality)))]
pub(super) async fn get_latest_finality(
    State(api): Api,
    query: QueryResult<LevelQuery>,
) -> Result<Json<Finality>> {
    let (level, progress) = (query?.get_level(), api.ledger.get_progress());
    progress.ensure_ready()?;
    match progress.get_height(level) {
        Height::ZERO => {
            Err(ErrorCode::NotFound.with_message(format!("no block has reached level {level} yet")))
        }
        height => api.history.get_finality(height, level).await.map(Json),
    }
}

/// Follow finality at consecutive heights.
#[utoipa::path(get, path = "/v1/finality/stream", tag = "chain",
    params(StreamQuery,
        ("Last-Event-ID" = Option<u64>, Header, description = "Resume after this height. It overrides `from_height`.")),
    responses((status = 200, content_type = "text/event-stream", body = String,
        description = "Server-sent events: a `Finality` with its height as the id, a comment every second, \
            and at the end an `error` event with an `Error`")))]
pub(super) async fn stream_finality(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    headers: HeaderMap,
    query: QueryResult<StreamQuery>,
) -> Result<Response> {
    let query = query?.0;
    let first_height = match headers.get("last-event-id").filter(|value| !value.is_empty()) {
        None => query.from_height,
        Some(value) => {
            let height =
                value.to_str().ok().and_then(|text| text.parse::<Height>().ok()).ok_or_else(|| {
                    ErrorCode::InvalidRequest
                        .with_message(format!("Last-Event-ID must be a height, not {value:?}"))
                })?;
            Some(height.saturating_add(1))
        }
    };
    let subscriber = Subscriber::new(api, client, query.level.unwrap_or_default(), first_height)?;
    Ok(build_stream_response(subscriber.into_body()))
}

/// Get this validator's genesis. A client verifies against its own copy, never against this one.
#[utoipa::path(get, path = "/v1/genesis", tag = "chain",
    responses((status = 200, description = "The genesis", body = Genesis)))]
pub(super) async fn get_genesis(State(api): Api) -> Result<Response> {
    serve_document(&api, DocumentKey::Genesis).await
}

/// Get the genesis for wallets. The chain id authenticates its schedule and group key, but not its vote keys.
#[utoipa::path(get, path = "/v1/genesis/compact", tag = "chain",
    responses((status = 200, description = "The genesis, with a digest in place of each validator's address and \
        share keys", body = Genesis)))]
pub(super) async fn get_compact_genesis(State(api): Api) -> Result<Response> {
    serve_document(&api, DocumentKey::CompactGenesis).await
}

/// Get the keys of an epoch, with the proof that the previous epoch installed them.
#[utoipa::path(get, path = "/v1/epochs/{epoch}", tag = "chain", params(("epoch" = u64, Path)),
    responses((status = 200, description = "The epoch proof", body = EpochProof)))]
pub(super) async fn get_epoch(State(api): Api, path: PathResult<Epoch>) -> Result<Response> {
    let (epoch, progress, latest) = (path?.0, api.ledger.get_progress(), api.ledger.get_epoch_info().epoch);
    if epoch == Epoch::ZERO {
        return Err(ErrorCode::NotFound.with_message("epoch 0 has no proof: its keys are in the genesis"));
    }
    if epoch > latest {
        return Err(progress.build_missing_error(format!("epoch {epoch} is above the latest epoch {latest}")));
    }
    Ok(allow_caching(&api, Level::Full, Json(api.history.get_epoch_proof(epoch).await?)))
}
