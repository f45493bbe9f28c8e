//! The results of executed blocks, and queries of the application's state.

use axum::{Extension, Json, extract::State, response::Response};
use bytes::Bytes;
use serde::Serialize;
use tiercert_application::abci::messages::RequestQuery;
use tiercert_types::{
    ClientId, ExecutionProof, Hash, Height, Level, ProofOperation, Query, QueryResponse, ResultProof,
    SUCCESS_CODE, TransactionResult,
};
use tokio::time::{Duration, timeout};
use utoipa::ToSchema;

use super::support::{Api, LevelQuery, PathResult, QueryResult, allow_caching, parse_id, parse_json};
use crate::{
    error::{ErrorCode, Result},
    jobs::MAX_READ_DELAY,
    json::append_json,
    responses::UnreadResponses,
    state::ApiState,
};

/// The results of one block, in the order of its transactions.
#[derive(Serialize, ToSchema)]
struct BlockResults<'a> {
    execution: ExecutionProof,
    results: &'a [TransactionResult],
}

/// The application decides the size of `value`, so it counts in `responses` until the client has read it.
fn build_counted_response(
    responses: &UnreadResponses,
    client: ClientId,
    value: &impl Serialize,
) -> Result<Response> {
    let mut json = Vec::new();
    append_json(&mut json, value);
    responses.build_response(client, "application/json", json.into_boxed_slice().into())
}

pub(super) async fn get_result(
    api: &ApiState,
    height: Height,
    id: &Hash,
    level: Level,
) -> Result<ResultProof> {
    let results = api.get_application()?.results.get_results(height, api.ledger.get_progress()).await?;
    results.build_proof(
        id,
        results.certification.build_proof(level, api.ledger.get_progress(), &api.history).await?,
    )
}

/// The block at the published `height` holds `id`.
pub(super) async fn wait_for_result(
    api: &ApiState,
    height: Height,
    id: &Hash,
    level: Level,
) -> Result<ResultProof> {
    let host = api.get_application()?;
    tokio::select! {
        biased;
        outcome = host.results.wait_for_results(height) => outcome?,
        error = api.waits.wait_for_refusal() => return Err(error),
    }
    let results = host.results.get_results(height, api.ledger.get_progress()).await;
    let results = results.or_else(|error| host.ensure_ready().and(Err(error)))?;
    api.waits.wait_for_height(results.certification.get_height(), level).await?;
    results.build_proof(
        id,
        results.certification.build_proof(level, api.ledger.get_progress(), &api.history).await?,
    )
}

/// Get the result proof of a transaction in a known block, at any later time.
#[utoipa::path(get, path = "/v1/blocks/{height}/results/{id}", tag = "application",
    params(("height" = u64, Path), ("id" = Hash, Path), LevelQuery),
    responses((status = 200, description = "The proof, for any `code`", body = ResultProof)))]
pub(super) async fn get_block_result(
    State(api): Api,
    path: PathResult<(Height, String)>,
    query: QueryResult<LevelQuery>,
) -> Result<Response> {
    let ((height, id), level) = (path?.0, query?.get_level());
    Ok(allow_caching(&api, level, Json(get_result(&api, height, &parse_id(&id)?, level).await?)))
}

/// Get all results of a block, with the proof of their root.
#[utoipa::path(get, path = "/v1/blocks/{height}/results", tag = "application",
    params(("height" = u64, Path), LevelQuery),
    responses((status = 200, description = "The results", body = BlockResults)))]
pub(super) async fn get_block_results(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    path: PathResult<Height>,
    query: QueryResult<LevelQuery>,
) -> Result<Response> {
    let (height, level) = (path?.0, query?.get_level());
    let results = api.get_application()?.results.get_results(height, api.ledger.get_progress()).await?;
    let execution = results.certification.build_proof(level, api.ledger.get_progress(), &api.history).await?;
    let responses = api.unread_responses.clone();
    let job = move || {
        build_counted_response(
            &responses,
            client,
            &BlockResults { execution, results: &results.certified.results },
        )
    };
    Ok(allow_caching(&api, level, api.result_list_jobs.run_job_within(MAX_READ_DELAY, job).await?))
}

/// Get the proof of the execution at an `app_height`.
#[utoipa::path(get, path = "/v1/executions/{app_height}", tag = "application",
    params(("app_height" = u64, Path), LevelQuery),
    responses((status = 200, description = "The proof", body = ExecutionProof)))]
pub(super) async fn get_execution(
    State(api): Api,
    path: PathResult<u64>,
    query: QueryResult<LevelQuery>,
) -> Result<Response> {
    let (app_height, level) = (path?.0, query?.get_level());
    Ok(allow_caching(&api, level, Json(get_execution_proof(&api, app_height, level).await?)))
}

/// Get the proof of the latest execution that is certified at a level.
#[utoipa::path(get, path = "/v1/executions/latest", tag = "application", params(LevelQuery),
    responses((status = 200, description = "The proof", body = ExecutionProof)))]
pub(super) async fn get_latest_execution(
    State(api): Api,
    query: QueryResult<LevelQuery>,
) -> Result<Json<ExecutionProof>> {
    let (level, progress) = (query?.get_level(), api.ledger.get_progress());
    progress.ensure_ready()?;
    let results = &api.get_application()?.results;
    let app_height = results.get_certified_app_height(level, progress).await?;
    get_execution_proof(&api, app_height, level).await.map(Json)
}

async fn get_execution_proof(api: &ApiState, app_height: u64, level: Level) -> Result<ExecutionProof> {
    let certification =
        api.get_application()?.results.find_certification(app_height, api.ledger.get_progress()).await?;
    certification.build_proof(level, api.ledger.get_progress(), &api.history).await
}

/// Query the application's state.
///
/// With `prove`, the response waits until its `app_height` is certified, and has that execution's proof at level full.
#[utoipa::path(post, path = "/v1/query", tag = "application", request_body = Query,
    responses((status = 200, description = "The application's response, for any `code`", body = QueryResponse)))]
pub(super) async fn query_application(
    State(api): Api,
    Extension(client): Extension<ClientId>,
    body: Bytes,
) -> Result<Response> {
    let (host, query) = (api.get_application()?, parse_json::<Query>(&body)?);
    if !host.serves_queries {
        return Err(ErrorCode::Forbidden
            .with_message("this node serves no queries: application.serve_queries is false, the default where config.toml has vote_key"));
    }
    let height = match query.app_height.map(i64::try_from) {
        None => api.ledger.get_progress().ensure_ready().and(host.ensure_ready()).and(Ok(0))?,
        Some(Ok(height @ 1..)) => height,
        Some(_) => {
            return Err(
                ErrorCode::InvalidRequest.with_message(format!("app_height must be from 1 to {}", i64::MAX))
            );
        }
    };
    let request = RequestQuery { data: query.data.into(), path: query.path, height, prove: query.prove };
    let timeout_ms = api.ledger.clock.get_inclusion_timeout_ms().min(api.limits.max_wait_timeout_ms);
    let _slot = api.open_waits.lease_amount(client, 1)?;
    let response = timeout(Duration::from_millis(timeout_ms), host.application.send_query(client, request))
        .await
        .map_err(|_| {
            ErrorCode::Timeout.with_message(format!("the query has no response within {timeout_ms} ms"))
        })??;
    let app_height = response.height.max(0) as u64;
    let is_proved = query.prove && response.code == SUCCESS_CODE;
    let operations = response.proof_ops.into_iter().flat_map(|proof| proof.ops);
    let response = QueryResponse {
        code: response.code,
        log: response.log,
        key: response.key.into(),
        value: response.value.into(),
        app_height,
        proof_ops: operations
            .map(|own| ProofOperation { kind: own.r#type, key: own.key, data: own.data })
            .collect(),
        execution: if is_proved {
            Some(get_execution_proof(&api, app_height, Level::Full).await?)
        } else {
            None
        },
    };
    build_counted_response(&api.unread_responses, client, &response)
}
