//! Submission. Every retry sends the same payload and expiry, so the chain includes it at most once.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tiercert_types::{Finality, Hash, Level, MAX_PAYLOAD_BYTES, Transaction, TransactionProof};
use tokio::{sync::Notify, time::Instant};

use super::{
    Client, EndpointError, Endpoints, Error, Failure, Served,
    endpoints::{RetryPolicy, check_same_chain},
    transport::fetch_json,
};

/// Returns a transaction that expires `lifetime` from now. Validators accept at most 120 s.
pub fn create_transaction(payload: impl Into<Bytes>, lifetime: Duration) -> Transaction {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let expires_at_ms = now.saturating_add(lifetime).as_millis().try_into().unwrap_or(u64::MAX);
    Transaction { payload: payload.into(), expires_at_ms }
}

fn compute_checked_id(transaction: &Transaction) -> Result<Hash, Error> {
    match transaction.payload.len() {
        byte_count if byte_count > MAX_PAYLOAD_BYTES => Err(Error::PayloadTooLarge(byte_count)),
        _ => Ok(transaction.compute_id()),
    }
}

/// Whether the endpoint claims that it will never accept the transaction. That is unverified, so it takes the
/// rejections of all endpoints to end a submission.
fn is_rejection(error: &EndpointError) -> bool {
    matches!(error.failure.get_code(), Some("wrong_chain" | "invalid_request" | "too_large"))
}

/// Whether the blocks may decide what `failure` does not. Validators may forget an id soon after its expiry, but
/// they keep the blocks, and serve them without a quorum.
fn is_possibly_expired(transaction: &Transaction, failure: &Failure) -> bool {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    failure.get_code() == Some("expired") || Duration::from_millis(transaction.expires_at_ms) < now
}

/// Whether `message` is the refusal of the query parameter `chain_id`, and not the log of a CheckTx.
fn is_unknown_parameter(message: &str) -> bool {
    message.contains("unknown field `chain_id`") && !message.starts_with("the application rejected")
}

#[derive(Serialize)]
struct Submission<'a> {
    #[serde(flatten)]
    transaction: &'a Transaction,
    chain_id: Hash,
}

impl Endpoints {
    /// As [`Self::submit_with_hedging`], but an attempt at an endpoint that is frozen or at its limit fails without a request.
    pub(super) async fn submit_within_limits<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        hedge_delay: Duration,
        retry_policy: Option<RetryPolicy<'_>>,
        pinned_index: Option<usize>,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        let request = &request;
        let attempt = |index| async move {
            self.ensure_not_frozen(index).await?;
            self.overloads.limits.run_attempt(index, request(index)).await
        };
        self.submit_with_hedging(hedge_delay, retry_policy, pinned_index, attempt).await
    }
}

impl Client {
    /// Returns the transaction's id once an endpoint has accepted it, which promises nothing durable, or if it is
    /// final already. It keeps to one endpoint as [`Self::submit_batch`] does.
    pub async fn submit(&self, transaction: &Transaction) -> Result<Served<Hash>, Error> {
        #[derive(Deserialize)]
        struct Accepted {
            id: Hash,
        }
        let expected = compute_checked_id(transaction)?;
        let (hedge_delay, overloads) = (self.get_options().hedge_delay, &self.endpoints.overloads);
        let submission = self.endpoints.submit_within_limits(
            hedge_delay,
            None,
            overloads.get_pinned_index(),
            |index| async move {
                let Accepted { id } = self.post_transaction(index, transaction, None).await?;
                if id != expected {
                    return Err(Failure::Invalid(format!("expected id {expected}, received {id}")));
                }
                overloads.pin_endpoint(index, transaction.expires_at_ms);
                Ok(id)
            },
        );
        match submission.await {
            Err(Error::Endpoints(errors))
                if errors.iter().any(|error| is_possibly_expired(transaction, &error.failure)) =>
            {
                match self.find_expired_proof(&expected, transaction.expires_at_ms, Level::Full).await {
                    Ok(Some(proof)) => Ok(Served { value: expected, endpoint_index: proof.endpoint_index }),
                    Err(error @ (Error::NeverIncluded { .. } | Error::Pruned { .. })) => Err(error),
                    _ => Err(Error::Endpoints(errors)),
                }
            }
            result => result,
        }
    }

    /// Returns the transaction's verified proof at `level` or higher, trying each endpoint at most once. Its
    /// errors are the endpoints' own claims, `expired` included.
    pub async fn try_submit_and_wait(
        &self,
        transaction: &Transaction,
        level: Level,
    ) -> Result<Served<TransactionProof>, Error> {
        self.submit_to_each(transaction, level, None, |_| {}).await
    }

    /// Returns the transaction's verified proof, however long ago it became final. Only
    /// [`Error::NeverIncluded`] proves that it was left out: after any other error it may be final.
    ///
    /// A `timeout` of `None` is 10 s, or more on a slow chain, and lets a search of old blocks or of epochs finish.
    pub async fn submit_and_wait(
        &self,
        transaction: &Transaction,
        level: Level,
        timeout: impl Into<Option<Duration>>,
    ) -> Result<Served<TransactionProof>, Error> {
        let (id, timeout) = (compute_checked_id(transaction)?, timeout.into());
        let (search_request, search_lock) = (Notify::new(), tokio::sync::Mutex::new(()));
        let [submission_errors, search_errors] = [(); 2].map(|()| Mutex::new(Vec::new()));
        let report_failure = |failure: &Failure| {
            if is_possibly_expired(transaction, failure) {
                search_request.notify_one();
            }
        };
        // A later rejection does not undo an attempt that may have passed the transaction on. Even a 503 may end a wait.
        let may_be_submitted = AtomicBool::new(false);
        let should_retry = |errors: &[EndpointError]| {
            *submission_errors.lock() = errors.to_vec();
            let is_refused = |error| is_rejection(error) || error.failure.get_code() == Some("overloaded");
            may_be_submitted.fetch_or(!errors.iter().all(is_refused), Relaxed);
            may_be_submitted.load(Relaxed) || !errors.iter().all(is_rejection)
        };
        let submission_loop = self.submit_to_each(transaction, level, Some(&should_retry), report_failure);
        // It runs beside the submissions, because a silent endpoint holds its attempt for the whole timeout.
        let search_loop = async {
            loop {
                search_request.notified().await;
                let _guard = search_lock.lock().await;
                match self.find_expired_proof(&id, transaction.expires_at_ms, level).await.transpose() {
                    None => search_errors.lock().clear(),
                    Some(Err(Error::Endpoints(errors))) => *search_errors.lock() = errors,
                    Some(result) => return result,
                }
            }
        };
        let deadline = async {
            self.wait_for_timeout(timeout).await;
            if timeout.is_none() {
                drop(search_lock.lock().await);
            }
        };
        tokio::select! {
            biased;
            result = submission_loop => result,
            result = search_loop => result,
            () = deadline => Err(Error::Timeout([&submission_errors.lock()[..], &search_errors.lock()].concat())),
        }
    }

    /// The least hedge delay of a request that waits for a block.
    pub(super) fn get_wait_hedge_delay(&self) -> Duration {
        self.get_options().hedge_delay.saturating_add(self.endpoints.timing.get_extra_hedge_delay())
    }

    /// The timeout of a request that waits for a block.
    pub(super) fn get_wait_timeout(&self) -> Duration {
        self.endpoints.get_request_timeout().saturating_add(self.endpoints.timing.extra_finality)
    }

    async fn submit_to_each(
        &self,
        transaction: &Transaction,
        level: Level,
        retry_policy: Option<RetryPolicy<'_>>,
        report_failure: impl Fn(&Failure),
    ) -> Result<Served<TransactionProof>, Error> {
        let (id, report_failure) = (&compute_checked_id(transaction)?, &report_failure);
        let min_delay = self.get_wait_hedge_delay();
        // Behind a backlog every submission is slow, and hedges for all would add to its cause.
        let hedge_delay = min_delay.max(2 * min_delay.min(*self.endpoints.proof_latency.lock()));
        self.endpoints
            .submit_within_limits(hedge_delay, retry_policy, None, |index| async move {
                let start = Instant::now();
                let proof = self
                    .post_transaction(index, transaction, Some(level))
                    .await
                    .inspect_err(report_failure)?;
                self.check_proof(index, proof, id, level)
                    .await
                    .inspect(|_| *self.endpoints.proof_latency.lock() = start.elapsed())
                    .inspect_err(report_failure)
            })
            .await
    }

    /// An older validator, which knows no `chain_id`, would ignore it in the body, but refuses the query parameter.
    /// Its chain id is then read from its first block, and the transaction is sent again only if that matches.
    async fn post_transaction<T: DeserializeOwned>(
        &self,
        index: usize,
        transaction: &Transaction,
        wait_level: Option<Level>,
    ) -> Result<T, Failure> {
        let (chain_id, mut timeout) = (self.get_genesis().chain_id, self.endpoints.get_request_timeout());
        let mut parameters = vec![format!("chain_id={chain_id}")];
        if let Some(level) = wait_level {
            timeout = self.get_wait_timeout();
            parameters.push(format!("wait={level}&timeout_ms={}", timeout.as_millis().min(u64::MAX.into())));
        }
        let send_submission = |parameters: &[String]| {
            let request =
                self.endpoints.list[index].post(&format!("/v1/transactions?{}", parameters.join("&")));
            fetch_json(request.json(&Submission { transaction, chain_id }), timeout)
        };
        match send_submission(&parameters).await {
            Err(Failure::Refused { code, message })
                if code == "invalid_request" && is_unknown_parameter(&message) => {}
            result => return result,
        }
        let first: Finality = self.endpoints.fetch_path(index, "/v1/finality/1?level=preliminary").await?;
        check_same_chain(&first.header.parent_hash, &chain_id)?;
        send_submission(&parameters[1..]).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_of_a_check_is_not_taken_for_an_older_validator() {
        assert!(is_unknown_parameter("Failed to deserialize query string: unknown field `chain_id`"));
        for log in ["the signature is for another chain_id", "unknown field `chain_id`"] {
            assert!(!is_unknown_parameter(&format!(
                "the application rejected the transaction with code 2: {log}"
            )));
        }
    }
}
