//! Finds the height from which a newly connected application continues.

use std::{pin::pin, sync::Arc};

use tiercert_types::{ExecutionVote, Hash};
use tokio::time::timeout;

use crate::{
    abci::{
        Connection, Request, Response,
        messages::{RequestInfo, ResponseInfo},
    },
    error::{Failure, compare_app_hash},
    interface::Options,
    shared::Shared,
};

/// What CometBFT 0.38 reports in Info.
const ABCI_VERSION: &str = "2.0.0";
const BLOCK_VERSION: u64 = 11;
const P2P_VERSION: u64 = 8;

/// The committed state of the application.
pub(crate) struct Position {
    pub app_height: u64,
    /// The hash of the execution at `app_height`, or `chain_id` before the first.
    pub execution_hash: Hash,
    /// The executions up to `app_height` that are not yet compared with certified ones.
    pub votes: Vec<ExecutionVote>,
}

pub(crate) async fn perform_handshake(
    shared: &Arc<Shared>,
    consensus: &mut Connection,
    query: &mut Connection,
) -> Result<Position, Failure> {
    let (info, options) = (request_info(shared, query).await?, &shared.options);
    let max_pending_checks =
        options.max_pending_checks.unwrap_or_else(|| parse_max_pending_checks(&info.data));
    shared.status.send_modify(|status| status.max_pending_checks = max_pending_checks);
    let (height, initial_height) = (info.last_block_height, options.genesis.get_initial_height());
    if height == 0 {
        let request = Request::InitChain(options.genesis.build_request(options.genesis_time_ms));
        let Response::InitChain(response) =
            consensus.send_request(request).await.map_err(Failure::describe_call("InitChain"))?
        else {
            return Err(Failure::reject_response("InitChain"));
        };
        for field in options.genesis.list_updated_fields(&response) {
            tracing::warn!(
                "the {field} that InitChain returns is ignored: the application's genesis applies"
            );
        }
    }
    // An application that imports a state may store the height before the first block. That block verifies the state.
    if height == 0 || height == initial_height as i64 - 1 {
        return Ok(Position {
            app_height: initial_height - 1,
            execution_hash: options.chain_id,
            votes: Vec::new(),
        });
    }
    if height < initial_height as i64 {
        return Err(Failure::InvalidHeight { height, initial_height });
    }
    tokio::select! {
        position = find_position(shared, height as u64, &info.last_block_app_hash) => position,
        cause = consensus.wait_for_failure() => Err(Failure::Protocol { call: "the handshake", cause }),
    }
}

/// ABCI leaves the `data` of Info to the application, and has no field for this limit.
fn parse_max_pending_checks(data: &str) -> usize {
    let declared = serde_json::from_str::<serde_json::Value>(data).ok();
    let count = declared.and_then(|declared| declared["max_pending_checks"].as_u64());
    count.map_or(Options::DEFAULT_MAX_PENDING_CHECKS, |count| {
        (count as usize).clamp(1, Options::MAX_PENDING_CHECKS)
    })
}

pub(crate) fn build_info_request() -> Request {
    Request::Info(RequestInfo {
        version: env!("CARGO_PKG_VERSION").into(),
        block_version: BLOCK_VERSION,
        p2p_version: P2P_VERSION,
        abci_version: ABCI_VERSION.into(),
    })
}

async fn request_info(shared: &Shared, query: &mut Connection) -> Result<ResponseInfo, Failure> {
    // An application may listen before it has loaded its state, and a restart would only repeat the load.
    let (mut response, response_timeout) =
        (pin!(query.send_request(build_info_request())), shared.options.response_timeout);
    let response = match timeout(response_timeout, &mut response).await {
        Ok(response) => response,
        Err(_) => {
            shared.report_problem(Failure::Timeout { call: "Info", timeout: response_timeout }.to_string());
            response.await
        }
    };
    match response.map_err(Failure::describe_call("Info"))? {
        Response::Info(info) => Ok(info),
        _ => Err(Failure::reject_response("Info")),
    }
}

/// Waits until a certified execution or the results log confirms `app_hash` at `app_height`.
async fn find_position(shared: &Arc<Shared>, app_height: u64, app_hash: &[u8]) -> Result<Position, Failure> {
    loop {
        let progress = shared.get_progress();
        if app_height <= progress.certified_app_height {
            let certified = shared.read_certified_execution(app_height).await?;
            compare_app_hash(app_hash, &certified)?;
            return Ok(Position { app_height, execution_hash: certified.compute_hash(), votes: Vec::new() });
        }
        if app_height <= progress.stored_app_height
            && let Some(position) = read_position(shared, progress.certified_app_height, app_height).await?
            && position.votes.last().is_some_and(|vote| vote.execution.app_hash == app_hash)
        {
            return Ok(position);
        }
        if shared.status.borrow().problem.is_none() {
            shared.report_problem(format!(
                "the application is at app_height {app_height}, whose results this node lacks, and the certified app_height \
                 was {}. Execution resumes once {app_height} is certified. If no other node can certify it, roll the \
                 application back to the certified height",
                progress.certified_app_height
            ));
        }
        shared.wait_until(|status| status.progress != progress).await;
    }
}

/// Returns `None` unless the results log continues the certified executions up to `app_height` without a gap.
async fn read_position(
    shared: &Arc<Shared>,
    certified_app_height: u64,
    app_height: u64,
) -> Result<Option<Position>, Failure> {
    let (mut execution_hash, mut votes) = (shared.options.chain_id, Vec::new());
    if certified_app_height >= shared.options.genesis.get_initial_height() {
        execution_hash = shared.read_certified_execution(certified_app_height).await?.compute_hash();
    }
    for height in certified_app_height + 1..=app_height {
        let record = shared.run_blocking(move |shared| shared.results_log.read_record(height)).await;
        let vote = record.map_err(Failure::ResultsLog)?.map(|record| record.vote);
        let Some(vote) = vote.filter(|vote| vote.previous_hash == execution_hash) else { return Ok(None) };
        execution_hash = vote.execution.compute_hash();
        votes.push(vote);
    }
    Ok(Some(Position { app_height, execution_hash, votes }))
}
