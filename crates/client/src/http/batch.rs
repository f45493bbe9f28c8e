//! Submission of many transactions in one request.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use reqwest::{
    RequestBuilder, Response,
    header::{CONTENT_TYPE, HeaderMap},
};
use serde::Deserialize;
use tiercert_types::{
    Block, Hash, MAX_PAYLOAD_BYTES, Transaction,
    batch::{BINARY_CONTENT_TYPE, MAX_BATCH_BYTES, MAX_BATCH_LENGTH, MAX_BATCH_RESPONSE_BYTES},
};

use super::{
    Client, Error, Failure, Served,
    error::ErrorDetail,
    transport::{MAX_RESPONSE_BYTES, check_status, read_body},
};

/// For each transaction of a batch, its id if it is accepted or final, or else the endpoint's unverified refusal.
pub type BatchResults = Vec<Result<Hash, Failure>>;

#[derive(Deserialize)]
struct Answer {
    id: Option<Hash>,
    error: Option<Box<ErrorDetail>>,
}

/// Cuts `transactions` into the longest runs that [`Client::submit_batch`] takes.
pub fn split_batches(mut transactions: &[Transaction]) -> impl Iterator<Item = &[Transaction]> {
    std::iter::from_fn(move || {
        let mut byte_count = 0;
        let fitting = transactions.iter().take(MAX_BATCH_LENGTH).take_while(|transaction| {
            byte_count += transaction.get_encoded_size();
            byte_count <= MAX_BATCH_BYTES
        });
        let length = fitting.count().max(1);
        transactions.split_off(..length)
    })
}

pub(super) fn format_batch_path(chain_id: &Hash) -> String {
    format!("/v1/transactions/batch?chain_id={chain_id}")
}

/// Why a batch has no results.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForwardError {
    /// No connection was made, so the endpoint has received nothing.
    #[error(transparent)]
    Unsent(Failure),
    #[error(transparent)]
    Sent(#[from] Failure),
}

impl ForwardError {
    /// Whether the endpoint has passed on no transaction of the batch.
    fn is_refusal(&self) -> bool {
        match self {
            Self::Unsent(_) => true,
            Self::Sent(failure) => matches!(
                failure.get_code(),
                Some(
                    "overloaded"
                        | "syncing"
                        | "no_quorum"
                        | "wrong_chain"
                        | "invalid_request"
                        | "too_large"
                        | "not_found"
                )
            ),
        }
    }
}

impl From<ForwardError> for Failure {
    fn from((ForwardError::Unsent(failure) | ForwardError::Sent(failure)): ForwardError) -> Self {
        failure
    }
}

/// The ids of the result are not checked.
pub(super) async fn post_batch(
    request: RequestBuilder,
    transactions: &[Transaction],
    timeout: Duration,
    read_headers: impl FnOnce(&HeaderMap),
) -> Result<BatchResults, ForwardError> {
    let request =
        request.header(CONTENT_TYPE, BINARY_CONTENT_TYPE).body(Block::encode_transactions(transactions));
    let exchange = async {
        match request.send().await {
            Ok(response) => {
                read_headers(response.headers());
                Ok(read_results(response, transactions).await?)
            }
            Err(error) if error.is_connect() => Err(ForwardError::Unsent(error.into())),
            Err(error) => Err(ForwardError::Sent(error.into())),
        }
    };
    tokio::time::timeout(timeout, exchange).await.map_err(|_| Failure::Timeout)?
}

async fn read_results(response: Response, transactions: &[Transaction]) -> Result<BatchResults, Failure> {
    let max_bytes = MAX_BATCH_RESPONSE_BYTES.min(transactions.len().max(1) * MAX_RESPONSE_BYTES);
    let body = read_body(check_status(response).await?, max_bytes, &[]).await?;
    let answers: Vec<Answer> = serde_json::from_slice(&body).map_err(Failure::from_invalid)?;
    if answers.len() != transactions.len() {
        let (expected, actual) = (transactions.len(), answers.len());
        return Err(Failure::Invalid(format!("expected {expected} results, received {actual}")));
    }
    let convert_answer = |answer| match answer {
        Answer { error: Some(error), .. } => Ok(Err((*error).into())),
        Answer { id: Some(id), .. } => Ok(Ok(id)),
        _ => Err(Failure::from_invalid("a result has neither id nor error")),
    };
    answers.into_iter().map(convert_answer).collect()
}

impl Client {
    /// Submits up to 4,096 transactions of up to 1 MiB together, as [`split_batches`] yields them. An acceptance
    /// promises nothing durable. It fails over unless an endpoint answers for each transaction.
    ///
    /// From an `overloaded`, `syncing` or `no_quorum` result on, this call has passed on no transaction, so resending
    /// from there keeps the order. With `timeout` the outcome is unknown, as for each one that the serving endpoint
    /// refuses after another may have received the batch.
    ///
    /// The order holds at one endpoint. So until its accepted transactions have expired, the client leaves that only if
    /// it fails, and neither after a 429 nor with a hedge. After a change of `endpoint_index`, resend what is not final.
    pub async fn submit_batch(&self, transactions: &[Transaction]) -> Result<Served<BatchResults>, Error> {
        let mut sizes = transactions.iter().map(|transaction| transaction.payload.len());
        if let Some(byte_count) = sizes.find(|&byte_count| byte_count > MAX_PAYLOAD_BYTES) {
            return Err(Error::PayloadTooLarge(byte_count));
        }
        if split_batches(transactions).nth(1).is_some() {
            return Err(Error::BatchTooLarge);
        }
        let (ids, path) = (
            &Transaction::compute_ids(transactions.iter()),
            &format_batch_path(&self.get_genesis().chain_id),
        );
        // The attempts that may have passed a transaction on.
        let attempt_count = &AtomicUsize::new(0);
        let submit = |index: usize| async move {
            attempt_count.fetch_add(1, Relaxed);
            let endpoint = &self.endpoints.list[index];
            let results =
                post_batch(endpoint.post(path), transactions, self.endpoints.get_request_timeout(), |_| ())
                    .await;
            if results.as_ref().is_err_and(ForwardError::is_refusal) {
                attempt_count.fetch_sub(1, Relaxed);
            }
            let checked = results?.into_iter().zip(ids).map(|(result, expected)| match result {
                Ok(id) if id != *expected => {
                    Err(Failure::Invalid(format!("expected id {expected}, received {id}")))
                }
                result => Ok(result.map_err(|failure| endpoint.path_filter.redact_failure(failure))),
            });
            checked.collect::<Result<BatchResults, _>>()
        };
        let (hedge_delay, overloads) = (self.get_options().hedge_delay, &self.endpoints.overloads);
        let mut served = self
            .endpoints
            .submit_within_limits(hedge_delay, None, overloads.get_pinned_index(), submit)
            .await?;
        let pending = served.value.iter().zip(transactions).filter(|(result, _)| {
            result.as_ref().err().is_none_or(|failure| failure.get_code() == Some("timeout"))
        });
        if let Some(expires_at_ms) = pending.map(|(_, transaction)| transaction.expires_at_ms).max() {
            overloads.pin_endpoint(served.endpoint_index, expires_at_ms);
        }
        if attempt_count.load(Relaxed) > 1 {
            let failures = served.value.iter_mut().filter_map(|result| result.as_mut().err());
            for failure in
                failures.filter(|failure| !matches!(failure.get_code(), Some("expired" | "timeout")))
            {
                let message =
                    format!("another endpoint may have accepted it, and this one answered {failure}");
                *failure = Failure::Refused { code: "timeout".into(), message };
            }
        }
        Ok(served)
    }
}
