//! Submitting transactions and reading their proofs.

use std::time::Duration;

use axum::{
    Json,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiercert_types::{
    Hash, Height, Level, MAX_PAYLOAD_BYTES, MAX_SUBMISSION_EXPIRY_MS, Transaction, TransactionProof,
};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::{Api, PathResult, QueryResult, chain::LevelQuery, parse_json};
use crate::{
    Command,
    budget::Reservation,
    error::{ErrorCode, Result},
    ledger::ListenerGuard,
    state::ApiState,
    waits::build_expired_error,
};

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
/// How long the retry of an expired transaction waits for the blocks that were sealed before its expiry.
const EXPIRY_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// With a larger lead over the latest block, the clock of a ready validator is presumably wrong.
const MAX_CLOCK_LEAD_MS: u64 = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SubmitQuery {
    /// Answer with a proof at this level, instead of 202.
    wait: Option<Level>,
    /// The timeout of the wait: 10,000 by default, and capped by the validator.
    timeout_ms: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ProofQuery {
    /// `full` by default.
    level: Option<Level>,
    /// Wait until the transaction reaches the level, instead of answering 404.
    wait: Option<bool>,
    /// The timeout of the wait: 10,000 by default, and capped by the validator.
    timeout_ms: Option<u64>,
}

/// The id of a transaction. It promises nothing durable.
#[derive(Serialize, ToSchema)]
struct Accepted {
    id: Hash,
}

/// One request's wait for a transaction, within the limits on their number and duration.
struct Wait<'a> {
    api: &'a ApiState,
    id: Hash,
    expires_at_ms: Option<u64>,
    timeout_ms: u64,
    deadline: Instant,
    guards: Option<(Reservation, ListenerGuard)>,
}

impl<'a> Wait<'a> {
    fn new(api: &'a ApiState, id: Hash, expires_at_ms: Option<u64>, timeout_ms: Option<u64>) -> Self {
        let timeout_ms = timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS).min(api.limits.max_wait_timeout_ms);
        let deadline = Instant::now() + Duration::from_millis(timeout_ms);
        Self { api, id, expires_at_ms, timeout_ms, deadline, guards: None }
    }

    /// Counts this wait against `max_waits`, which must precede any waiting.
    fn reserve_slot(&mut self) -> Result<()> {
        if self.guards.is_none() {
            self.guards = Some((self.api.open_waits.reserve(1)?, self.api.ledger.add_listener()));
        }
        Ok(())
    }

    async fn apply_timeout<T>(&self, level: Level, future: impl Future<Output = Result<T>>) -> Result<T> {
        let Self { id, timeout_ms, .. } = self;
        timeout_at(self.deadline, future).await.map_err(|_| {
            ErrorCode::Timeout.with_message(format!(
                "transaction {id} did not reach level {level} within {timeout_ms} ms; the outcome is unknown"
            ))
        })?
    }

    async fn wait_for_proof(mut self, level: Level) -> Result<TransactionProof> {
        self.reserve_slot()?;
        let ApiState { waits, history, .. } = self.api;
        let inclusion = async {
            let height = waits.wait_for_inclusion(self.id, self.expires_at_ms).await?;
            waits.wait_for_height(height, Level::Preliminary).await.map(|()| height)
        };
        let height = self.apply_timeout(level, inclusion).await?;
        // The path is computed while the certificates of the higher levels are still being formed.
        let (index, path) = history.get_audit_path(height, &self.id).await?;
        self.apply_timeout(level, waits.wait_for_height(height, level)).await?;
        Ok(TransactionProof {
            id: self.id,
            index,
            path,
            finality: history.get_finality(height, level).await?,
        })
    }

    /// Succeeds if the transaction is final or in the pool.
    async fn submit(&mut self, transaction: Transaction) -> Result<()> {
        let (api, id, expires_at_ms) = (self.api, self.id, transaction.expires_at_ms);
        let (progress, now_ms) = (api.ledger.get_progress(), api.ledger.get_time_ms());
        if api.ledger.find_transaction_height(&id, Some(expires_at_ms)).is_some() {
            return Ok(());
        }
        if expires_at_ms > now_ms.saturating_add(MAX_SUBMISSION_EXPIRY_MS) {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "expires_at_ms {expires_at_ms} is more than {MAX_SUBMISSION_EXPIRY_MS} ms after the validator's time {now_ms}"
            )));
        }
        progress.ensure_ready()?;
        if expires_at_ms < progress.next_slot_time_ms.max(api.ledger.genesis.genesis_time_ms) {
            return Err(build_expired_error(&id, expires_at_ms));
        }
        if expires_at_ms < now_ms {
            let lead_ms = now_ms.saturating_sub(progress.next_slot_time_ms);
            if progress.next_slot_time_ms > 0 && lead_ms > MAX_CLOCK_LEAD_MS {
                return Err(ErrorCode::Syncing.with_message(format!(
                    "the validator's clock is {lead_ms} ms ahead of its latest block, so it cannot judge expires_at_ms"
                )));
            }
            // It may be in a block that another validator has already shown as final.
            self.reserve_slot()?;
            let inclusion = api.waits.wait_for_inclusion(id, Some(expires_at_ms));
            let result = timeout_at(self.deadline.min(Instant::now() + EXPIRY_GRACE_PERIOD), inclusion).await;
            let message = || {
                format!(
                    "transaction {id} is past its expires_at_ms, but a block that is not yet final may hold it; the outcome is unknown"
                )
            };
            return result.map_err(|_| ErrorCode::Timeout.with_message(message()))?.map(drop);
        }
        Ok(api.commands.call(self.deadline, |reply| Command::Submit { id, transaction, reply }).await??)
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
#[utoipa::path(post, path = "/v1/transactions", tag = "transactions", params(SubmitQuery), request_body = Transaction,
    responses(
        (status = 200, description = "With `wait`: the proof", body = TransactionProof),
        (status = 202, description = "Without `wait`: accepted", body = Accepted)))]
pub(super) async fn submit_transaction(
    State(api): Api,
    query: QueryResult<SubmitQuery>,
    body: Bytes,
) -> Result<Response> {
    let (query, transaction) = (query?.0, parse_json::<Transaction>(&body)?);
    let payload_bytes = transaction.payload.len();
    if payload_bytes > MAX_PAYLOAD_BYTES {
        let message = format!("the payload has {payload_bytes} bytes, and the limit is {MAX_PAYLOAD_BYTES}");
        return Err(ErrorCode::TooLarge.with_message(message));
    }
    let id = transaction.compute_id();
    let mut wait = Wait::new(&api, id, Some(transaction.expires_at_ms), query.timeout_ms);
    if query.wait.is_some() {
        // A request that is refused for too many waits must not add its transaction to the load.
        wait.reserve_slot()?;
    }
    wait.submit(transaction).await?;
    // Until here, the body's part of `max_request_bytes` also accounts for the payload.
    drop(body);
    Ok(match query.wait {
        Some(level) => Json(wait.wait_for_proof(level).await?).into_response(),
        None => (StatusCode::ACCEPTED, Json(Accepted { id })).into_response(),
    })
}

/// Get the proof of a transaction, until at least 60 s after its expiry.
#[utoipa::path(get, path = "/v1/transactions/{id}", tag = "transactions", params(("id" = Hash, Path), ProofQuery),
    responses((status = 200, description = "The proof", body = TransactionProof)))]
pub(super) async fn get_transaction(
    State(api): Api,
    path: PathResult<String>,
    query: QueryResult<ProofQuery>,
) -> Result<Json<TransactionProof>> {
    let (id, query) = (parse_id(&path?.0)?, query?.0);
    let level = query.level.unwrap_or_default();
    if query.wait == Some(true) {
        return Wait::new(&api, id, None, query.timeout_ms).wait_for_proof(level).await.map(Json);
    }
    let height = api.ledger.find_transaction_height(&id, None).ok_or_else(|| {
        let message = format!("transaction {id} is not among the recent final transactions");
        api.ledger.get_progress().build_missing_error(message)
    })?;
    get_proof(&api, height, id, level).await
}

/// Get the proof of a transaction in a known block, at any later time.
#[utoipa::path(get, path = "/v1/blocks/{height}/transactions/{id}", tag = "transactions",
    params(("height" = u64, Path), ("id" = Hash, Path), LevelQuery),
    responses((status = 200, description = "The proof", body = TransactionProof)))]
pub(super) async fn get_block_transaction(
    State(api): Api,
    path: PathResult<(Height, String)>,
    query: QueryResult<LevelQuery>,
) -> Result<Json<TransactionProof>> {
    let (height, id) = path?.0;
    get_proof(&api, height, parse_id(&id)?, query?.get_level()).await
}

fn parse_id(text: &str) -> Result<Hash> {
    text.parse().map_err(|error| {
        ErrorCode::InvalidRequest.with_message(format!("id must be 64 hexadecimal digits: {error}"))
    })
}
