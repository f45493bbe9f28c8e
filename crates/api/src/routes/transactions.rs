//! Submitting transactions and reading their proofs.

use std::time::Duration;

use axum::{
    Extension, Json,
    extract::State,
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use tiercert_application::Origin;
use tiercert_types::{ClientId, Hash, Height, Level, ResultProof, Submission, Transaction, TransactionProof};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::{
    application::{get_result, wait_for_result},
    support::{Api, LevelQuery, PathResult, QueryResult, allow_caching, parse_id, parse_json},
};
use crate::{
    browser::is_from_browser,
    client_budget::Lease,
    error::{ApiError, ErrorCode, Result},
    jobs::MAX_READ_DELAY,
    ledger::Lookup,
    state::ApiState,
    submission::{
        Candidate, JsonSubmission, MIN_WAIT_DURATION, Standing, check_chain_id, confirm_inclusions,
        submit_to_pool,
    },
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SubmitQuery {
    /// Answer with a proof at this level, instead of 202.
    wait: Option<Level>,
    /// With `wait`, on a chain with an application: answer with a `ResultProof`, for any `code`.
    result: Option<bool>,
    /// As in the body. An older validator refuses this parameter, whereas it ignores the field.
    chain_id: Option<Hash>,
    /// The timeout of the wait: 10,000 with the default genesis, and capped by the validator.
    timeout_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ProofQuery {
    /// `full` by default.
    level: Option<Level>,
    /// The transaction's expiry, with which it is found at any age.
    expires_at_ms: Option<u64>,
    /// Wait until the transaction reaches the level, instead of answering 404.
    wait: Option<bool>,
    /// The timeout of the wait: 10,000 with the default genesis, and capped by the validator.
    timeout_ms: Option<u64>,
}

/// The id of a transaction. It promises nothing durable.
#[derive(Serialize, ToSchema)]
pub(super) struct Accepted {
    pub id: Hash,
}

/// One request's wait for a transaction, within the limits on their number and duration.
struct Wait<'a> {
    api: &'a ApiState,
    client: ClientId,
    id: Hash,
    expires_at_ms: Option<u64>,
    /// The block in which the request has found it. The index may have evicted it since.
    found_height: Option<Height>,
    timeout_ms: u64,
    deadline: Instant,
    slot: Option<Lease>,
}

impl<'a> Wait<'a> {
    fn new(
        api: &'a ApiState,
        client: ClientId,
        id: Hash,
        expires_at_ms: Option<u64>,
        timeout_ms: Option<u64>,
    ) -> Self {
        let timeout_ms = timeout_ms
            .unwrap_or(api.ledger.clock.get_inclusion_timeout_ms())
            .min(api.limits.max_wait_timeout_ms);
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        Self { api, client, id, expires_at_ms, found_height: None, timeout_ms, deadline, slot: None }
    }

    /// Counts this wait against `max_waits`, which must precede any waiting.
    fn reserve_slot(&mut self) -> Result<()> {
        if self.slot.is_none() {
            self.slot = Some(self.api.open_waits.lease_amount(self.client, 1)?);
        }
        Ok(())
    }

    /// `future` gets at least `min_duration`.
    async fn apply_timeout<T>(
        &self,
        level: Level,
        min_duration: Duration,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Self { id, timeout_ms, .. } = self;
        timeout_at(self.deadline.max(Instant::now() + min_duration), future).await.map_err(|_| {
            ErrorCode::Timeout.with_message(format!(
                "transaction {id} did not reach level {level} within {timeout_ms} ms; the outcome is unknown"
            ))
        })?
    }

    async fn wait_for_inclusion(&self) -> Result<(Height, Option<usize>)> {
        let waits = &self.api.waits;
        let (height, index) = match self.found_height {
            Some(height) => (height, None),
            None => waits.wait_for_inclusion(self.id, self.expires_at_ms, self.client, self.deadline).await?,
        };
        waits.wait_for_height(height, Level::Preliminary).await.map(|()| (height, index))
    }

    async fn wait_for_proof(mut self, level: Level) -> Result<TransactionProof> {
        self.reserve_slot()?;
        let ApiState { waits, history, ledger, .. } = self.api;
        let (height, index) = self.apply_timeout(level, Duration::ZERO, self.wait_for_inclusion()).await?;
        // The path is computed while the certificates of the higher levels are still being formed.
        let (index, path) = match index.zip(ledger.get_recent_block(height)) {
            Some((index, block)) => (index as u32, block.compute_audit_path(index)),
            None => {
                self.apply_timeout(level, MIN_WAIT_DURATION, history.get_audit_path(height, &self.id)).await?
            }
        };
        self.apply_timeout(level, Duration::ZERO, waits.wait_for_height(height, level)).await?;
        let finality =
            self.apply_timeout(level, MIN_WAIT_DURATION, history.get_finality(height, level)).await?;
        Ok(TransactionProof { id: self.id, index, path, finality })
    }

    async fn wait_for_result(mut self, level: Level) -> Result<ResultProof> {
        self.reserve_slot()?;
        let result = async {
            let (height, _) = self.wait_for_inclusion().await?;
            wait_for_result(self.api, height, &self.id, level).await
        };
        // The box keeps the futures of other submissions small.
        self.apply_timeout(level, MIN_WAIT_DURATION, Box::pin(result)).await
    }

    /// Also returns the result of [`Candidate::apply_outcome`].
    async fn submit_transaction(
        &self,
        transaction: Transaction,
        body: Bytes,
        is_from_browser: bool,
    ) -> Result<(Candidate, bool)> {
        let (&Self { api, client, id, .. }, expires_at_ms) = (self, transaction.expires_at_ms);
        let standing = Standing::find(&api.ledger, &api.ledger.get_progress(), &id, expires_at_ms)?;
        let (mut candidate, mut is_known) = (Candidate { id, expires_at_ms, standing }, true);
        if standing.needs_pool() {
            let request_body = api.uploads.charge_submission(body, client, 1, 0)?;
            let origin = Origin { client, request_body, is_from_browser, ..Origin::default() };
            let submissions = vec![Submission { id, transaction, gas_wanted: 0 }];
            let outcome = submit_to_pool(api, submissions, origin, self.deadline).await.remove(0);
            is_known = candidate.apply_outcome(&api.ledger, outcome)?;
        }
        Ok((candidate, is_known))
    }
}

async fn get_proof(api: &ApiState, height: Height, id: Hash, level: Level) -> Result<Json<TransactionProof>> {
    api.ledger.get_progress().ensure_reached(height, level)?;
    let (index, path) = api.history.get_audit_path(height, &id).await?;
    Ok(Json(TransactionProof { id, index, path, finality: api.history.get_finality(height, level).await? }))
}

/// Submit a transaction.
///
/// Resending the same payload with the same expiry is safe through any validator. No error proves that the
/// transaction was left out.
#[utoipa::path(post, path = "/v1/transactions", tag = "transactions", params(SubmitQuery), request_body = JsonSubmission,
    responses(
        (status = 200, description = "With `wait`: the proof", body = TransactionProof),
        (status = 202, description = "Without `wait`: accepted", body = Accepted)))]
pub(super) async fn submit_transaction(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    query: QueryResult<SubmitQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response> {
    let query = query?.0;
    let needs_result = query.result == Some(true);
    if needs_result {
        api.get_application()?;
        query
            .wait
            .ok_or_else(|| ErrorCode::InvalidRequest.with_message("result=true requires wait=LEVEL"))?;
    }
    let submission: JsonSubmission = parse_json(&body)?;
    check_chain_id(&api.ledger, query.chain_id)?;
    let transaction = submission.into_transaction(&api.ledger)?;
    let (id, expires_at_ms) = (transaction.compute_id(), transaction.expires_at_ms);
    let mut wait = Wait::new(&api, client, id, Some(expires_at_ms), query.timeout_ms);
    let is_from_browser = is_from_browser(&headers);
    let convert_error = |error: ApiError| match is_from_browser && api.open_submissions.may_have_passed(&id) {
        true => error.remove_refusal(),
        false => error,
    };
    if query.wait.is_some() {
        // A request that is refused for too many waits must not add its transaction to the load.
        wait.reserve_slot().map_err(convert_error)?;
    }
    let submission = wait.submit_transaction(transaction, body, is_from_browser).map_err(convert_error);
    let Some(level) = query.wait else {
        let (candidate, is_known) = submission.await?;
        if !is_known {
            return Err(ApiError::from_unknown_outcome());
        }
        if candidate.standing.needs_inclusion() {
            let mut candidates = [Ok(candidate)];
            // The box keeps the futures of other submissions small.
            Box::pin(confirm_inclusions(&api, &mut candidates, client, wait.deadline)).await;
            let [result] = candidates;
            result?;
        }
        return Ok((StatusCode::ACCEPTED, Json(Accepted { id })).into_response());
    };
    // The blocks decide an unknown outcome.
    let (candidate, _) = wait.apply_timeout(level, MIN_WAIT_DURATION, submission).await?;
    let response = match needs_result {
        true => wait.wait_for_result(level).await.map(|proof| Json(proof).into_response()),
        false => wait.wait_for_proof(level).await.map(|proof| Json(proof).into_response()),
    };
    if candidate.standing == Standing::Evicted {
        response
    } else {
        response.map_err(ApiError::remove_refusal)
    }
}

/// Get the proof of a transaction: until at least 60 s after its expiry, or at any age with `expires_at_ms`.
#[utoipa::path(get, path = "/v1/transactions/{id}", tag = "transactions", params(("id" = Hash, Path), ProofQuery),
    responses((status = 200, description = "The proof", body = TransactionProof)))]
pub(super) async fn get_transaction(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<String>,
    query: QueryResult<ProofQuery>,
) -> Result<Json<TransactionProof>> {
    let (id, query) = (parse_id(&path?.0)?, query?.0);
    let level = query.level.unwrap_or_default();
    match locate_transaction(&api, client, &id, &query).await? {
        Location::Block(height) => get_proof(&api, height, id, level).await,
        Location::Awaited(found_height) => {
            let wait = Wait { found_height, ..Wait::new(&api, client, id, None, query.timeout_ms) };
            wait.wait_for_proof(level).await.map(Json)
        }
    }
}

/// Get the result proof of a transaction: until at least 60 s after its expiry, or at any age with `expires_at_ms`.
#[utoipa::path(get, path = "/v1/transactions/{id}/result", tag = "application", params(("id" = Hash, Path), ProofQuery),
    responses((status = 200, description = "The proof, for any `code`", body = ResultProof)))]
pub(super) async fn get_transaction_result(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<String>,
    query: QueryResult<ProofQuery>,
) -> Result<Json<ResultProof>> {
    let (id, query) = (parse_id(&path?.0)?, query?.0);
    let level = query.level.unwrap_or_default();
    match locate_transaction(&api, client, &id, &query).await? {
        Location::Block(height) => get_result(&api, height, &id, level).await.map(Json),
        Location::Awaited(found_height) => {
            let wait = Wait { found_height, ..Wait::new(&api, client, id, None, query.timeout_ms) };
            wait.wait_for_result(level).await.map(Json)
        }
    }
}

enum Location {
    Block(Height),
    /// The request waits, for the block at this height if it has found one.
    Awaited(Option<Height>),
}

/// Nothing checks `expires_at_ms` against `id`, so it only selects where to search, and never yields `expired`.
///
/// Invariant: what the lookup with the expiry finds is not looked up again, since the index may evict it meanwhile.
async fn locate_transaction(
    api: &ApiState,
    client: ClientId,
    id: &Hash,
    query: &ProofQuery,
) -> Result<Location> {
    let progress = api.ledger.get_progress();
    let lookup =
        query.expires_at_ms.and_then(|expiry| api.ledger.find_transaction(&progress, id, Some(expiry)).ok());
    if let (Some(expires_at_ms), Some(Lookup::Evicted)) = (query.expires_at_ms, &lookup) {
        let (last_height, deadline) =
            (progress.get_height(Level::Preliminary), Instant::now() + 2 * MAX_READ_DELAY);
        // The box keeps the futures of waits small.
        let height =
            Box::pin(api.waits.search.find_height(*id, expires_at_ms, last_height, client, deadline)).await?;
        return height.map(Location::Block).ok_or_else(|| {
            progress.build_missing_error(format!(
                "transaction {id} is in no block that expires_at_ms {expires_at_ms} allows"
            ))
        });
    }
    let found_height = if let Some(Lookup::Found(height)) = lookup { Some(height) } else { None };
    if query.wait == Some(true) {
        Ok(Location::Awaited(found_height))
    } else {
        found_height.map_or_else(|| find_recent_height(api, id), Ok).map(Location::Block)
    }
}

fn find_recent_height(api: &ApiState, id: &Hash) -> Result<Height> {
    let progress = api.ledger.get_progress();
    let Lookup::Found(height) = api.ledger.find_transaction(&progress, id, None)? else {
        return Err(progress
            .build_missing_error(format!("transaction {id} is not among the recent final transactions")));
    };
    Ok(height)
}

/// Get the proof of a transaction in a known block, at any later time.
#[utoipa::path(get, path = "/v1/blocks/{height}/transactions/{id}", tag = "transactions",
    params(("height" = u64, Path), ("id" = Hash, Path), LevelQuery),
    responses((status = 200, description = "The proof", body = TransactionProof)))]
pub(super) async fn get_block_transaction(
    State(api): Api,
    path: PathResult<(Height, String)>,
    query: QueryResult<LevelQuery>,
) -> Result<Response> {
    let ((height, id), level) = (path?.0, query?.get_level());
    Ok(allow_caching(&api, level, get_proof(&api, height, parse_id(&id)?, level).await?))
}
