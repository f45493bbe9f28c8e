//! The routes through which followers copy the chain.

use axum::{
    Extension, Json,
    extract::State,
    http::{HeaderValue, header},
    response::Response,
};
use bytes::Bytes;
use tiercert_types::{
    ClientId, Height,
    replication::{NonceReceipt, NonceRequest, StreamRequest},
};

use super::support::{Api, PathResult, QueryResult, parse_json};
use crate::{error::Result, replication::ReplicationStream, stream::build_stream_response};

/// The check of one request delays the other reads of followers by the time for this many bytes.
const MAX_CHECKED_BYTES: u64 = 8 << 20;

/// Copy the blocks, certificates and epochs from a height on.
#[utoipa::path(get, path = "/v1/replication/stream", tag = "replication", params(StreamRequest),
    responses((status = 200, content_type = "application/octet-stream", body = String,
        description = "Borsh frames, each after its length as a little-endian u32")))]
pub(super) async fn stream_chain(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    query: QueryResult<StreamRequest>,
) -> Result<Response> {
    let mut response = build_stream_response(ReplicationStream::new(api, client, query?.0)?.into_body());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    Ok(response)
}

/// Wait until a final block covers a nonce, which shows that the block was built after it.
#[utoipa::path(post, path = "/v1/replication/nonces", tag = "replication", request_body = NonceRequest,
    responses((status = 200, description = "The block's height and the nonce's path", body = NonceReceipt)))]
pub(super) async fn relay_nonce(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    body: Bytes,
) -> Result<Json<NonceReceipt>> {
    let (NonceRequest { nonce }, _reservation) =
        (parse_json(&body)?, api.open_waits.lease_amount(client, 1)?);
    drop(body);
    api.nonces.wait_for_receipt(nonce, &api.commands).await.map(Json)
}

/// Have an archive read blocks from its disk, before their other copies are deleted.
#[utoipa::path(get, path = "/v1/replication/intact/{from_height}/{to_height}", tag = "replication",
    params(("from_height" = u64, Path), ("to_height" = u64, Path)),
    responses((status = 200, content_type = "application/json", body = u64, description = "The height up to which they are intact. It may end early, \
        and is below `from_height` if that block is damaged or absent. On any other node it is 0")))]
pub(super) async fn find_intact_height(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<(Height, Height)>,
) -> Result<Json<Height>> {
    let ((from_height, to_height), reader) = (path?.0, api.ledger.reader.clone());
    if !reader.is_archive() {
        return Ok(Json(Height::ZERO));
    }
    let job = move || Ok(reader.find_intact_height(from_height..=to_height, MAX_CHECKED_BYTES));
    api.replication.reads.run_client_job(client, job).await.map(Json)
}
