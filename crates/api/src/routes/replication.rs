//! The routes through which followers copy the chain.

use axum::{
    Json,
    extract::State,
    http::{HeaderValue, header},
    response::Response,
};
use bytes::Bytes;
use tiercert_types::replication::{NonceReceipt, NonceRequest, StreamRequest};

use super::support::{Api, QueryResult, parse_json};
use crate::{error::Result, replication::ReplicationStream, stream::build_stream_response};

/// Copy the blocks, certificates and epochs from a height on.
#[utoipa::path(get, path = "/v1/replication/stream", tag = "replication", params(StreamRequest),
    responses((status = 200, content_type = "application/octet-stream", body = String,
        description = "Borsh frames, each after its length as a little-endian u32")))]
pub(super) async fn stream_chain(State(api): Api, query: QueryResult<StreamRequest>) -> Result<Response> {
    let mut response = build_stream_response(ReplicationStream::new(api, query?.0)?.into_body());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    Ok(response)
}

/// Wait until a final block covers a nonce, which shows that the block was built after it.
#[utoipa::path(post, path = "/v1/replication/nonces", tag = "replication", request_body = NonceRequest,
    responses((status = 200, description = "The block's height and the nonce's path", body = NonceReceipt)))]
pub(super) async fn relay_nonce(State(api): Api, body: Bytes) -> Result<Json<NonceReceipt>> {
    let (NonceRequest { nonce }, _reservation) = (parse_json(&body)?, api.open_waits.reserve(1)?);
    drop(body);
    api.nonces.wait_for_receipt(nonce, &api.commands).await.map(Json)
}
