//! Executes the stored blocks in order, and compares the outcome with the certified executions.

use std::{
    convert::Infallible,
    future,
    sync::Arc,
    time::{Duration, Instant},
};

use tendermint_proto::v0_38::types::ConsensusParams;
use tiercert_types::ExecutionVote;
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use crate::{
    abci::{
        Connection, Request, Response,
        messages::{RequestCommit, ResponseFinalizeBlock, ValidatorUpdate},
    },
    block::BlockJob,
    error::{Failure, compare_execution},
    handshake::Position,
    shared::Shared,
    status::{ExecutionCost, Phase, RECENT_COST_COUNT, Status},
};

/// A correct proposer limits a block to less than one interval of execution. The rest is for a slow disk or a pause.
const STALL_INTERVAL_COUNT: u32 = 2;
const STALL_MARGIN: Duration = Duration::from_secs(5);

/// Counts the application as not ready if it stays at the block of `app_height` for too long.
async fn report_stall(shared: &Shared, app_height: u64) -> Infallible {
    let duration = STALL_INTERVAL_COUNT * shared.node.get_block_interval() + STALL_MARGIN;
    sleep(duration).await;
    shared.status.send_modify(|status| status.is_stalled = true);
    shared.report_problem(format!(
        "the application has not committed app_height {app_height} after {duration:?}"
    ));
    future::pending().await
}

pub(crate) struct Executor<'a> {
    pub shared: &'a Arc<Shared>,
    pub connection: &'a mut Connection,
    pub check_lock: &'a Mutex<()>,
    pub position: Position,
    pub ignored_updates: IgnoredUpdates,
}

impl Executor<'_> {
    pub async fn execute_blocks(mut self) -> Result<Infallible, Failure> {
        let shared = self.shared;
        self.publish_position(|status| {
            status.phase = Phase::Executing { replay_app_height: status.progress.stored_app_height }
        });
        loop {
            let progress = shared.get_progress();
            self.compare_votes().await?;
            self.publish_position(|_| {});
            if self.position.app_height < progress.stored_app_height {
                let app_height = self.position.app_height + 1;
                tokio::select! {
                    result = self.execute_next_block() => result?,
                    never = report_stall(shared, app_height) => match never {},
                }
                continue;
            }
            tokio::select! {
                () = shared.wait_until(|status| status.progress != progress) => {}
                cause = self.connection.wait_for_failure() => return Err(Failure::Protocol { call: "the consensus connection", cause }),
            }
        }
    }

    fn publish_position(&self, edit_status: impl FnOnce(&mut Status)) {
        self.shared.status.send_modify(|status| {
            (status.app_height, status.problem, status.is_stalled) = (self.position.app_height, None, false);
            status.votes.clone_from(&self.position.votes);
            edit_status(status);
        });
    }

    /// Rule 5, for the blocks that were executed before they were certified.
    async fn compare_votes(&mut self) -> Result<(), Failure> {
        while let Some(ExecutionVote { execution, .. }) = self.position.votes.first()
            && execution.app_height <= self.shared.get_progress().certified_app_height
        {
            compare_execution(execution, &self.shared.read_certified_execution(execution.app_height).await?)?;
            self.position.votes.remove(0);
        }
        Ok(())
    }

    async fn execute_next_block(&mut self) -> Result<(), Failure> {
        let (shared, app_height, start_time) = (self.shared, self.position.app_height + 1, Instant::now());
        let job = BlockJob {
            input: shared.read_block(app_height).await?,
            app_height,
            is_skipped: shared.options.settings.skip_heights.contains(&app_height),
            previous_hash: self.position.execution_hash,
        };
        shared.status.send_modify(|status| status.open_app_height = Some(app_height));
        let response = self.finalize_block(&job).await?;

        // Rule 5: a result that is known to be wrong neither replaces a stored one nor is committed.
        let mut certified = None;
        if app_height <= shared.get_progress().certified_app_height {
            self.compare_votes().await?;
            certified = Some(shared.read_certified_execution(app_height).await?);
        }
        let (is_certified, input) = (certified.is_some(), job.input.clone());
        let store_results = move |shared: &Shared| {
            let record = job.build_record(response)?;
            certified.map_or(Ok(()), |certified| compare_execution(&record.vote.execution, &certified))?;
            shared.results_log.write_record(&record).map(|()| record.vote).map_err(Failure::ResultsLog)
        };
        // Rule 3.
        let vote = shared.run_blocking(store_results).await?;

        // Rule 4.
        let response_timeout = shared.options.response_timeout;
        let guard = timeout(response_timeout, self.check_lock.lock()).await;
        let _guard = guard.map_err(|_| Failure::Timeout { call: "CheckTx", timeout: response_timeout })?;
        let retain_height = self.commit_block().await?;
        shared.check_queue.lock().apply_commit(&input);

        let cost = ExecutionCost {
            app_height,
            transaction_count: vote.execution.transaction_count,
            duration: start_time.elapsed(),
        };
        (self.position.app_height, self.position.execution_hash) =
            (app_height, vote.execution.compute_hash());
        self.position.votes.extend((!is_certified).then_some(vote));
        self.publish_position(|status| {
            status.open_app_height = None;
            status.retain_height = retain_height;
            if status.recent_costs.len() == RECENT_COST_COUNT {
                status.recent_costs.pop_front();
            }
            status.recent_costs.push_back(cost);
        });
        Ok(())
    }

    async fn finalize_block(&mut self, job: &BlockJob) -> Result<ResponseFinalizeBlock, Failure> {
        let request = Request::FinalizeBlock(job.build_request(&self.shared.options.chain_id));
        let response =
            self.connection.send_request(request).await.map_err(Failure::describe_call("FinalizeBlock"))?;
        let Response::FinalizeBlock(response) = response else {
            return Err(Failure::reject_response("FinalizeBlock"));
        };
        self.ignored_updates.report_changes(job.app_height, &response);
        Ok(response)
    }

    /// Returns `retain_height`.
    async fn commit_block(&mut self) -> Result<u64, Failure> {
        match self
            .connection
            .send_request(Request::Commit(RequestCommit {}))
            .await
            .map_err(Failure::describe_call("Commit"))?
        {
            Response::Commit(response) => Ok(response.retain_height.max(0) as u64),
            _ => Err(Failure::reject_response("Commit")),
        }
    }
}

/// The last updates that the application returned. Some applications repeat theirs in every block.
#[derive(Default)]
pub(crate) struct IgnoredUpdates {
    validators: Vec<ValidatorUpdate>,
    parameters: Option<ConsensusParams>,
}

impl IgnoredUpdates {
    fn report_changes(&mut self, app_height: u64, response: &ResponseFinalizeBlock) {
        if !response.validator_updates.is_empty() && response.validator_updates != self.validators {
            tracing::warn!("the application's validator_updates at app_height {app_height} are ignored");
            self.validators.clone_from(&response.validator_updates);
        }
        if response.consensus_param_updates.is_some() && response.consensus_param_updates != self.parameters {
            tracing::warn!(
                "the application's consensus_param_updates at app_height {app_height} are ignored"
            );
            self.parameters.clone_from(&response.consensus_param_updates);
        }
    }
}
