//! Submitting many transactions in one request.

use std::time::Duration;

use axum::{
    Extension,
    extract::State,
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tiercert_types::{
    ClientId, Hash, Transaction,
    batch::{BINARY_CONTENT_TYPE, BatchError, MAX_BATCH_LENGTH, MAX_BATCH_RESPONSE_BYTES, decode_batch},
};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::{
    support::{Api, QueryResult, parse_json},
    transactions::Accepted,
};
use crate::{
    command::Submission,
    error::{ApiError, Result},
    json::append_json,
    state::ApiState,
    submission::{JsonSubmission, Standing, check_chain_id, check_size, confirm_inclusion, submit_to_pool},
};

/// `{"id":"..."},`
const ACCEPTED_JSON_BYTES: usize = 74;
/// JSON writes a control character as `\u0000`.
const MAX_ESCAPE_BYTES: usize = 6;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BatchQuery {
    /// A validator of another chain refuses the whole batch with `wrong_chain`.
    chain_id: Option<Hash>,
}

/// What a submission of that transaction alone would get.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum BatchResult {
    Accepted(Accepted),
    Refused(ApiError),
}

/// `expires_at_ms:u64 | payload_length:u32 | payload` for each transaction, big-endian.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
struct BinaryBatch(#[expect(dead_code, reason = "only the schema is used")] Vec<u8>);

/// A transaction that no step has refused yet.
struct Candidate {
    id: Hash,
    expires_at_ms: u64,
    standing: Standing,
}

fn parse_batch(api: &ApiState, headers: &HeaderMap, body: &[u8]) -> Result<Vec<Result<Transaction>>> {
    let media_type =
        headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok()?.split(';').next());
    if media_type.is_some_and(|media_type| media_type.trim().eq_ignore_ascii_case(BINARY_CONTENT_TYPE)) {
        return Ok(decode_batch(body)?.into_iter().map(check_size).collect());
    }
    let elements: Vec<Box<RawValue>> = parse_json(body)?;
    if elements.len() > MAX_BATCH_LENGTH {
        return Err(BatchError::TooLong.into());
    }
    let parse_element = |element: &RawValue| {
        parse_json::<JsonSubmission>(element.get().as_bytes())?.into_transaction(&api.ledger)
    };
    Ok(elements.iter().map(|element| parse_element(element)).collect())
}

/// Also returns the transactions for the pool. None follows one that was refused for a transient reason.
fn find_candidates(
    api: &ApiState,
    transactions: Vec<Result<Transaction>>,
) -> (Vec<Result<Candidate>>, Vec<Submission>) {
    let mut ids = Transaction::compute_ids(transactions.iter().flatten()).into_iter();
    let (progress, mut submissions) = (api.ledger.get_progress(), Vec::with_capacity(transactions.len()));
    let mut refusal: Option<ApiError> = None;
    let candidates = transactions.into_iter().map(|transaction| {
        let transaction = transaction?;
        let (id, expires_at_ms) =
            (ids.next().expect("each transaction has an id"), transaction.expires_at_ms);
        let standing = Standing::find(&api.ledger, &progress, &id, expires_at_ms).inspect_err(|error| {
            if refusal.is_none() && error.get_code().is_transient() {
                refusal = Some(error.clone());
            }
        })?;
        if standing.needs_pool() {
            refusal.clone().map_or(Ok(()), Err)?;
            submissions.push(Submission { id, transaction, gas_wanted: 0 });
        }
        Ok(Candidate { id, expires_at_ms, standing })
    });
    (candidates.collect(), submissions)
}

async fn confirm_inclusions(api: &ApiState, candidates: &mut [Result<Candidate>], deadline: Instant) {
    let confirmations = candidates.iter_mut().filter_map(|result| {
        let &Candidate { id, expires_at_ms, standing } = result.as_ref().ok()?;
        standing.needs_inclusion().then(|| {
            Box::pin(async move {
                if let Err(error) = confirm_inclusion(api, id, expires_at_ms, standing, deadline).await {
                    *result = Err(error);
                }
            })
        })
    });
    join_all(Vec::from_iter(confirmations)).await;
}

fn encode_results(api: &ApiState, candidates: Vec<Result<Candidate>>) -> Vec<u8> {
    let mut json = Vec::with_capacity(2 + candidates.len() * ACCEPTED_JSON_BYTES);
    json.push(b'[');
    for (index, candidate) in candidates.into_iter().enumerate() {
        if index > 0 {
            json.push(b',');
        }
        let result = match candidate {
            Ok(Candidate { id, .. }) => BatchResult::Accepted(Accepted { id }),
            Err(error) => {
                api.error_counts[error.get_code() as usize].inc();
                let has_room =
                    json.len() + MAX_ESCAPE_BYTES * error.get_text_length() < MAX_BATCH_RESPONSE_BYTES / 2;
                BatchResult::Refused(if has_room { error } else { error.omit_texts() })
            }
        };
        append_json(&mut json, &result);
    }
    json.push(b']');
    json
}

/// Submit up to 4,096 transactions in a body of up to 1 MiB.
///
/// They are admitted in order. After a transient refusal of one, no later one enters the pool. If that leaves only
/// transient refusals, the first is the answer to the whole request.
#[utoipa::path(post, path = "/v1/transactions/batch", tag = "transactions", params(BatchQuery),
    request_body(content((Vec<JsonSubmission> = "application/json"), (BinaryBatch = "application/octet-stream"))),
    responses((status = 200, description = "An id or an error for each transaction, in order", body = Vec<BatchResult>)))]
pub(super) async fn submit_batch(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    query: QueryResult<BatchQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response> {
    check_chain_id(&api.ledger, query?.chain_id)?;
    let (mut candidates, submissions) = find_candidates(&api, parse_batch(&api, &headers, &body)?);
    let timeout_ms = api.ledger.clock.inclusion_timeout_ms.min(api.limits.max_wait_timeout_ms);
    let (deadline, submission_count) =
        (Instant::now() + Duration::from_millis(timeout_ms), submissions.len());
    if submission_count > 0 {
        let admissions = submit_to_pool(&api, submissions, client, body.clone(), deadline).await;
        let admissions = admissions.unwrap_or_else(|error| vec![Err(error); submission_count]);
        let submitted = candidates
            .iter_mut()
            .filter(|result| result.as_ref().is_ok_and(|entry| entry.standing.needs_pool()));
        for (result, admission) in submitted.zip(admissions) {
            if let Err(error) = admission {
                *result = Err(error);
            }
        }
    }
    // Until the response is built, the body's part of `max_request_bytes` accounts for `candidates`.
    confirm_inclusions(&api, &mut candidates, deadline).await;
    let is_refused = |result: &Result<_>| result.as_ref().is_err_and(|error| error.get_code().is_transient());
    match candidates.first() {
        Some(Err(error)) if candidates.iter().all(is_refused) => Err(error.clone()),
        _ => {
            Ok(([(header::CONTENT_TYPE, "application/json")], encode_results(&api, candidates))
                .into_response())
        }
    }
}
