//! The routes of a change of the validator set.

use axum::{
    Extension, Json,
    extract::State,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::Deserialize;
use tiercert_dkg::ChunkBatch;
use tiercert_types::ClientId;
use utoipa::ToSchema;

use super::support::{Api, parse_json};
use crate::{
    command::Command,
    error::{ErrorCode, Result},
};

/// Get the approvals in the present epoch, and the step of the change in progress.
#[utoipa::path(get, path = "/v1/change", tag = "operations",
    responses((status = 200, description = "The status of the change, unverified", body = Object)))]
pub(super) async fn get_change(State(api): Api) -> Result<Response> {
    let json = (api.ledger.get_change_status())
        .ok_or_else(|| ErrorCode::Syncing.with_message("the node has not evaluated its stored blocks yet"))?;
    Ok(([(header::CONTENT_TYPE, "application/json")], json).into_response())
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ChunkRequest {
    /// A Borsh-encoded `ChunkBatch`, in hex.
    #[serde(with = "const_hex")]
    #[schema(value_type = String)]
    batch: Vec<u8>,
}

/// Pass a joiner's messages of the key ceremony towards the next blocks.
#[utoipa::path(post, path = "/v1/replication/chunks", tag = "replication", request_body = ChunkRequest,
    responses((status = 202, description = "The chunks await their verification", body = Object)))]
pub(super) async fn relay_chunks(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    body: Bytes,
) -> Result<Response> {
    let ChunkRequest { batch } = parse_json(&body)?;
    if batch.len() > ChunkBatch::MAX_BYTES {
        return Err(
            ErrorCode::TooLarge.with_message(format!("batch exceeds {} bytes", ChunkBatch::MAX_BYTES))
        );
    }
    let batch = borsh::from_slice(&batch)
        .map_err(|error| ErrorCode::InvalidRequest.with_message(format!("batch is malformed: {error}")))?;
    api.commands.send(Command::RelayChunks { batch, client }).await?;
    Ok((StatusCode::ACCEPTED, Json(serde_json::json!({}))).into_response())
}
