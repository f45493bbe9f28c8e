//! The results of executed transactions, and queries of the application's state.

use std::{sync::atomic::AtomicUsize, time::Duration};

use parking_lot::Mutex;
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;
use tiercert_types::{
    ExecutionProof, Hash, Level, Query, QueryResponse, ResultProof, SUCCESS_CODE, Transaction,
};
use tokio::time::Instant;

use super::{
    Client, EndpointError, Error, Failure, Served,
    client::remove_unproved_parts,
    download::{AttemptKind, Delivery},
    transport::fetch_large_body,
};
use crate::Height;

/// The limit for all but hexadecimal digits, because other JSON takes many times its size to parse.
const MAX_STRUCTURE_BYTES: usize = 1 << 20;
/// The application chooses the size of a result's data, and of a query's value. This allows 32 MiB.
const MAX_APPLICATION_RESPONSE_BYTES: usize = (64 << 20) + MAX_STRUCTURE_BYTES;

impl Client {
    /// Returns the proof that the transaction has executed with code 0, certified by a block of `level` or higher.
    ///
    /// Any other code is [`Error::ExecutionFailed`]. The other errors are those of [`Self::submit_and_wait`]. A
    /// `timeout` of `None` allows its default time for the inclusion, and again for the result.
    pub async fn submit_and_execute(
        &self,
        transaction: &Transaction,
        level: Level,
        timeout: impl Into<Option<Duration>>,
    ) -> Result<Served<ResultProof>, Error> {
        self.check_application()?;
        let (start, timeout) = (Instant::now(), timeout.into());
        // Level full precedes the result too, and saves the download of the complete genesis.
        let first_level =
            if self.get_verifier().has_unchecked_vote_keys() { Level::Full } else { Level::Preliminary };
        let inclusion = self.submit_and_wait(transaction, first_level, timeout).await?.value;
        let remaining_time = timeout.map(|timeout| timeout.saturating_sub(start.elapsed()));
        let served = self
            .wait_for_result(&inclusion.id, inclusion.finality.header.height, level, remaining_time)
            .await?;
        if served.value.result.code != SUCCESS_CODE {
            return Err(Error::ExecutionFailed {
                proof: served.value.into(),
                endpoint_index: served.endpoint_index,
            });
        }
        Ok(served)
    }

    /// Returns the verified result, with any code, of the transaction `id` in the block at `height`.
    pub async fn wait_for_result(
        &self,
        id: &Hash,
        height: Height,
        level: Level,
        timeout: impl Into<Option<Duration>>,
    ) -> Result<Served<ResultProof>, Error> {
        self.check_application()?;
        let timeout = timeout.into();
        let (latest_errors, total_bytes) = (Mutex::new(Vec::new()), AtomicUsize::new(0));
        let should_retry = |errors: &[EndpointError]| {
            *latest_errors.lock() = errors.to_vec();
            !errors.iter().all(|error| matches!(error.failure, Failure::Pruned { .. }))
        };
        let request = self.download(
            self.get_wait_hedge_delay(),
            &total_bytes,
            Some(&should_retry),
            |index, kind| async move {
                Ok((self.fetch_result(index, id, height, level, kind).await?, Delivery::Result))
            },
        );
        tokio::select! {
            biased;
            result = request => result,
            () = self.wait_for_timeout(timeout) => Err(Error::Timeout(latest_errors.lock().clone())),
        }
    }

    /// Returns the application's answer. With `prove` and code 0, it has the verified `execution` of its `app_height`.
    /// The rest is the endpoint's claim until the caller has checked `proof_ops` against `execution.app_hash`.
    pub async fn query_application(&self, query: &Query) -> Result<Served<QueryResponse>, Error> {
        self.check_application()?;
        self.endpoints.request_any(|index| self.fetch_query_response(index, query)).await
    }

    fn check_application(&self) -> Result<(), Error> {
        self.get_genesis().application.as_ref().map(drop).ok_or(Error::NoApplication)
    }

    /// The lookup by height works at any age, and only the lookup by id can wait.
    async fn fetch_result(
        &self,
        index: usize,
        id: &Hash,
        height: Height,
        level: Level,
        kind: AttemptKind,
    ) -> Result<ResultProof, Failure> {
        let endpoint = &self.endpoints.list[index];
        let request = endpoint.get(&format!("/v1/blocks/{height}/results/{id}?level={level}"));
        let mut proof: ResultProof = match self.fetch_application_json(request).await {
            Err(failure) if failure.get_code() == Some("not_found") && kind == AttemptKind::Regular => {
                let timeout_ms = self.get_wait_timeout().as_millis().min(u64::MAX.into());
                let path =
                    format!("/v1/transactions/{id}/result?level={level}&wait=true&timeout_ms={timeout_ms}");
                self.fetch_application_json(endpoint.get(&path)).await?
            }
            result => result?,
        };
        proof.check_hashes(id).map_err(Failure::from_invalid)?;
        self.check_execution(index, &mut proof.execution, level).await?;
        Ok(proof)
    }

    async fn fetch_query_response(&self, index: usize, query: &Query) -> Result<QueryResponse, Failure> {
        let request = self.endpoints.list[index].post("/v1/query").json(query);
        let mut response: QueryResponse = self.fetch_application_json(request).await?;
        let (is_success, actual) = (response.code == SUCCESS_CODE, response.app_height);
        let proved_height = response.execution.as_ref().map(|execution| execution.app_height);
        let mut expected_heights = query.app_height.filter(|_| is_success).into_iter().chain(proved_height);
        if let Some(expected) = expected_heights.find(|&expected| expected != actual) {
            return Err(Failure::Invalid(format!(
                "expected app_height {expected}, received app_height {actual}"
            )));
        }
        match &mut response.execution {
            Some(execution) => self.check_execution(index, execution, Level::Full).await?,
            None if query.prove && is_success => {
                return Err(Failure::from_invalid("the execution proof is missing"));
            }
            None => {}
        }
        Ok(response)
    }

    pub(super) async fn fetch_application_json<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<T, Failure> {
        let (timeout, total_bytes) = (self.get_wait_timeout(), AtomicUsize::new(0));
        let body = fetch_large_body(request, timeout, MAX_APPLICATION_RESPONSE_BYTES, &total_bytes).await?;
        if body.iter().filter(|byte| !byte.is_ascii_hexdigit()).count() > MAX_STRUCTURE_BYTES {
            return Err(Failure::Invalid(format!(
                "the body has over {MAX_STRUCTURE_BYTES} bytes that are not hexadecimal"
            )));
        }
        serde_json::from_slice(&body).map_err(Failure::from_invalid)
    }

    pub(super) async fn check_execution(
        &self,
        index: usize,
        proof: &mut ExecutionProof,
        level: Level,
    ) -> Result<(), Failure> {
        proof.check_hashes().map_err(Failure::from_invalid)?;
        self.fetch_keys(index, &proof.finality, level).await?;
        let proved =
            self.get_verifier().verify_finality(&proof.finality, level).map_err(Failure::from_invalid)?;
        remove_unproved_parts(&mut proof.finality, proved);
        Ok(())
    }
}
