//! Submitting many transactions in one request.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::State,
    http::{HeaderMap, HeaderValue, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tiercert_application::{Origin, is_strict_batch};
use tiercert_types::{
    ClientId, Hash, Outcome, Submission, Transaction,
    batch::{
        BINARY_CONTENT_TYPE, BatchError, MAX_BATCH_LENGTH, MAX_BATCH_RESPONSE_BYTES, PROCESS_HEADER,
        decode_batch,
    },
};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::{
    support::{Api, QueryResult, parse_json},
    transactions::Accepted,
};
use crate::{
    browser::is_from_browser,
    client_budget::Lease,
    error::{ApiError, ErrorCode, Result},
    json::append_json,
    state::ApiState,
    submission::{
        Candidate, JsonSubmission, Standing, check_chain_id, check_size, confirm_inclusions, submit_to_pool,
    },
};

/// `{"id":"..."},`
const ACCEPTED_JSON_BYTES: usize = 74;
/// JSON writes a control character as `\u0000`.
const MAX_ESCAPE_BYTES: usize = 6;
/// The texts of all errors in a response. The codes need the rest.
const MAX_TEXT_BYTES: usize = MAX_BATCH_RESPONSE_BYTES / 2;
/// A follower adds itself to this header of a batch that it forwards.
const VIA_HEADER: &str = "tiercert-via";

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

/// Accounts for the texts of the errors among `candidates` while the batch waits, and omits those that do not fit.
fn charge_errors(api: &ApiState, client: ClientId, candidates: &mut [Result<Candidate>]) -> Lease {
    let (mut lease, mut total_bytes) = (api.uploads.budget.create_lease(client), 0);
    for error in candidates.iter_mut().filter_map(|result| result.as_mut().err()) {
        total_bytes += error.get_text_length();
        if total_bytes >= MAX_TEXT_BYTES || lease.add_amount(error.get_text_length()).is_err() {
            *error = error.clone().omit_texts();
        }
    }
    lease
}

/// Calls `charge_entries` with their number before it decodes the entries of a JSON array.
fn parse_batch(
    api: &ApiState,
    headers: &HeaderMap,
    body: &[u8],
    charge_entries: impl FnOnce(usize) -> Result<Bytes>,
) -> Result<(Bytes, Vec<Result<Transaction>>)> {
    let media_type =
        headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok()?.split(';').next());
    if media_type.is_some_and(|media_type| media_type.trim().eq_ignore_ascii_case(BINARY_CONTENT_TYPE)) {
        let transactions = decode_batch(body)?;
        return Ok((charge_entries(transactions.len())?, transactions.into_iter().map(check_size).collect()));
    }
    let elements: Vec<Box<RawValue>> = parse_json(body)?;
    if elements.len() > MAX_BATCH_LENGTH {
        return Err(BatchError::TooLong.into());
    }
    let parse_element = |element: &RawValue| {
        parse_json::<JsonSubmission>(element.get().as_bytes())?.into_transaction(&api.ledger)
    };
    Ok((charge_entries(elements.len())?, elements.iter().map(|element| parse_element(element)).collect()))
}

/// Also returns the transactions for the pool. None follows one that was refused for a transient reason, and with
/// `is_strict` none follows any that a block may still hold.
fn find_candidates(
    api: &ApiState,
    transactions: Vec<Result<Transaction>>,
    ids: Vec<Hash>,
    is_strict: bool,
) -> (Vec<Result<Candidate>>, Vec<Submission>) {
    let mut ids = ids.into_iter();
    let (progress, mut submissions) = (api.ledger.get_progress(), Vec::with_capacity(transactions.len()));
    let mut refusal: Option<ApiError> = None;
    let candidates = transactions.into_iter().map(|transaction| {
        let transaction = transaction?;
        let (id, expires_at_ms) =
            (ids.next().expect("each transaction has an id"), transaction.expires_at_ms);
        let standing = Standing::find(&api.ledger, &progress, &id, expires_at_ms).inspect_err(|error| {
            if refusal.is_none() && error.get_code().is_transient() {
                refusal = Some(error.clone());
            } else if refusal.is_none() && is_strict && error.get_code() != ErrorCode::Expired {
                refusal =
                    Some(ErrorCode::Syncing.with_message("an earlier transaction of the batch was rejected"));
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

/// Takes one of `outcomes` for each of `candidates` that needs the pool. Returns the number of `candidates` up to the
/// last one that was passed on.
fn apply_outcomes(
    api: &ApiState,
    candidates: &mut [Result<Candidate>],
    outcomes: Vec<Result<Outcome>>,
) -> usize {
    let (mut outcomes, mut submitted_length) = (outcomes.into_iter(), 0);
    for (index, result) in candidates.iter_mut().enumerate() {
        let Some(candidate) = result.as_mut().ok().filter(|candidate| candidate.standing.needs_pool()) else {
            continue;
        };
        let outcome = outcomes.next().unwrap_or(Ok(Outcome::Unknown));
        if let Ok(Outcome::Accepted | Outcome::Unknown) = outcome {
            submitted_length = index + 1;
        }
        match candidate.apply_outcome(&api.ledger, outcome) {
            Ok(true) => {}
            Ok(false) => *result = Err(ApiError::from_unknown_outcome()),
            Err(error) => *result = Err(error),
        }
    }
    submitted_length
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
                let has_room = json.len() + MAX_ESCAPE_BYTES * error.get_text_length() < MAX_TEXT_BYTES;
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
/// They are admitted in order. Neither one with a transient refusal nor any later one is passed on. If that leaves only
/// transient refusals, the first is the answer to the whole request. With `timeout` the outcome is unknown.
#[utoipa::path(post, path = "/v1/transactions/batch", tag = "transactions", params(BatchQuery),
    request_body(content((Vec<JsonSubmission> = "application/json"), (BinaryBatch = "application/octet-stream"))),
    responses((status = 200, description = "An id or an error for each transaction, in order", body = Vec<BatchResult>)))]
pub(super) async fn submit_batch(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    query: QueryResult<BatchQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let process_id = HeaderValue::from(api.process_id);
    let result = match headers.get(PROCESS_HEADER) {
        Some(expected) if *expected != process_id => {
            Err(ErrorCode::Syncing.with_message("this is not the process that tiercert-process names"))
        }
        _ => admit_batch(api, client, query, headers, body).await,
    };
    ([(PROCESS_HEADER, process_id)], result).into_response()
}

async fn admit_batch(
    api: Arc<ApiState>,
    client: ClientId,
    query: QueryResult<BatchQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response> {
    check_chain_id(&api.ledger, query?.chain_id)?;
    let via =
        headers.get(VIA_HEADER).map(|value| Bytes::copy_from_slice(value.as_bytes())).unwrap_or_default();
    let charge_entries = |count| api.uploads.charge_submission(body.clone(), client, count, via.len());
    // Until the response is built, `request_body` accounts for `candidates`.
    let (request_body, transactions) = parse_batch(&api, &headers, &body, charge_entries)?;
    let ids = Transaction::compute_ids(transactions.iter().flatten());
    let (is_from_browser, mut repeatable_ids) = (is_from_browser(&headers), Vec::new());
    if is_from_browser {
        let indices = transactions.iter().enumerate().filter(|(_, result)| result.is_ok());
        repeatable_ids.extend(indices.map(|(index, _)| index).zip(ids.iter().copied()));
    }
    let (mut candidates, submissions) = find_candidates(&api, transactions, ids, is_strict_batch(&via));
    let timeout_ms = api.ledger.clock.get_inclusion_timeout_ms().min(api.limits.max_wait_timeout_ms);
    let (deadline, mut submitted_length) = (Instant::now() + Duration::from_millis(timeout_ms), 0);
    if !submissions.is_empty() {
        let _lease = charge_errors(&api, client, &mut candidates);
        let origin =
            Origin { client, via, is_from_browser, request_body: request_body.clone(), queued_at: None };
        submitted_length =
            apply_outcomes(&api, &mut candidates, submit_to_pool(&api, submissions, origin, deadline).await);
    }
    if candidates.iter().flatten().any(|candidate| candidate.standing.needs_inclusion()) {
        let _lease = charge_errors(&api, client, &mut candidates);
        confirm_inclusions(&api, &mut candidates, client, deadline).await;
    }
    if let Some((index, _)) = repeatable_ids.iter().rfind(|(_, id)| api.open_submissions.may_have_passed(id))
    {
        submitted_length = submitted_length.max(index + 1);
    }
    let is_refused = |result: &Result<_>| result.as_ref().is_err_and(|error| error.get_code().is_transient());
    if let Some(Err(error)) = candidates.first()
        && candidates.iter().all(is_refused)
    {
        if submitted_length == 0 {
            return Err(error.clone());
        }
        // A client fails over only after an error for the whole request. After an overload it stays, to keep its order.
        if error.get_code() != ErrorCode::Overloaded {
            return Err(error.clone().remove_refusal());
        }
    }
    // A transient code states that no later transaction was passed on.
    for error in candidates[..submitted_length].iter_mut().filter_map(|result| result.as_mut().err()) {
        *error = error.clone().remove_refusal();
    }
    Ok(([(header::CONTENT_TYPE, "application/json")], encode_results(&api, candidates)).into_response())
}
