//! The requests of a follower node to one upstream. Nothing here verifies an answer or fails over.

use std::{net::IpAddr, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream::BoxStream};
use reqwest::header::HeaderMap;
use tiercert_types::{
    Hash, Transaction,
    batch::PROCESS_HEADER,
    replication::{NonceReceipt, NonceRequest, StreamRequest},
};

use super::{
    Endpoints, Failure,
    batch::{BatchResults, ForwardError, format_batch_path, post_batch},
    transport::{fetch_json, send_request},
};

impl Endpoints {
    /// Returns the chunks of `GET /v1/replication/stream`. It has no timeout.
    pub fn open_replication_stream(
        &self,
        endpoint_index: usize,
        StreamRequest { from_height, to_height, epoch }: StreamRequest,
    ) -> BoxStream<'_, Result<Bytes, Failure>> {
        let end = to_height.map_or(String::new(), |height| format!("&to_height={height}"));
        let path = format!("/v1/replication/stream?from_height={from_height}&epoch={epoch}{end}");
        self.open_body(endpoint_index, &path)
    }

    /// Returns the chunks of an encoded `ResultsPage`. It has no timeout.
    pub fn open_results_page(
        &self,
        endpoint_index: usize,
        app_heights: &[u64],
    ) -> BoxStream<'_, Result<Bytes, Failure>> {
        let list = Vec::from_iter(app_heights.iter().map(u64::to_string)).join(",");
        self.open_body(endpoint_index, &format!("/v1/replication/results/{list}"))
    }

    fn open_body(&self, endpoint_index: usize, path: &str) -> BoxStream<'_, Result<Bytes, Failure>> {
        let chunks = send_request(self.list[endpoint_index].get(path)).map_ok(|response| {
            futures::stream::try_unfold(response, |mut response| async move {
                Ok(response.chunk().await?.map(|chunk| (chunk, response)))
            })
        });
        let filter = &self.list[endpoint_index].path_filter;
        chunks.try_flatten_stream().map_err(|failure| filter.redact_failure(failure)).boxed()
    }

    /// Waits for the endpoint's claim that a final block covers `nonce`.
    pub async fn post_nonce(
        &self,
        endpoint_index: usize,
        nonce: Hash,
        timeout: Duration,
    ) -> Result<NonceReceipt, Failure> {
        let request = self.list[endpoint_index].post("/v1/replication/nonces");
        fetch_json(request.json(&NonceRequest { nonce }), timeout)
            .await
            .map_err(|failure| self.create_error(endpoint_index, failure).failure)
    }

    /// Submits one batch of the client at `client_address`. `via` lists the followers that it has passed. Returns the
    /// endpoint's answer for each transaction, and its [`PROCESS_HEADER`].
    pub async fn forward_batch(
        &self,
        (endpoint_index, expected_process_id): (usize, Option<u64>),
        chain_id: &Hash,
        transactions: &[Transaction],
        (client_address, via): (IpAddr, &str),
        timeout: Duration,
    ) -> (Result<BatchResults, ForwardError>, Option<u64>) {
        let endpoint = &self.list[endpoint_index];
        let mut request = endpoint
            .post(&format_batch_path(chain_id))
            .header("x-forwarded-for", client_address.to_string())
            .header("tiercert-via", via);
        if let Some(process_id) = expected_process_id {
            request = request.header(PROCESS_HEADER, process_id);
        }
        let mut process_id = None;
        let read_process_id = |headers: &HeaderMap| {
            process_id = headers.get(PROCESS_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        };
        let redact_failure = |failure| endpoint.path_filter.redact_failure(failure);
        let results = match post_batch(request, transactions, timeout, read_process_id).await {
            Ok(answers) => Ok(answers.into_iter().map(|answer| answer.map_err(redact_failure)).collect()),
            Err(ForwardError::Unsent(failure)) => Err(ForwardError::Unsent(redact_failure(failure))),
            Err(ForwardError::Sent(failure)) => Err(ForwardError::Sent(redact_failure(failure))),
        };
        (results, process_id)
    }
}
