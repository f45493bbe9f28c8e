//! Connects the [check queue](crate::check_queue) to the application and to the node's pool.
//!
//! `check_lock` is held during each batch of checks, which ends with Flush, and during Commit. That gives rule 4.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use tiercert_types::{SUCCESS_CODE, Submission};
use tokio::{
    sync::Mutex,
    task::JoinSet,
    time::{MissedTickBehavior, interval},
};

use crate::{
    abci::{
        Connection, Request, Response,
        messages::{CheckTxType, RequestCheckTx, ResponseCheckTx},
    },
    check_queue::Verdict,
    error::{CheckError, Failure, RequestError},
    request::Part,
    shared::Shared,
};

/// The time between two searches for timeouts, and for checked transactions that wait for the rest of their request.
const SCAN_INTERVAL: Duration = Duration::from_millis(50);

/// A Commit and the next client wait for the batch in flight, so a batch should take no longer than this.
const BATCH_DURATION: Duration = Duration::from_millis(100);
/// A batch may always have this many checks, and the limit grows to at most this multiple of a batch.
const MIN_BATCH_LENGTH: usize = 8;
const BATCH_GROWTH_FACTOR: usize = 4;

/// Sizes the batches by the duration of the last one.
struct BatchLimits {
    max_pending_checks: usize,
    batch_length: usize,
    /// The checks that take [`BATCH_DURATION`].
    round_length: usize,
}

impl BatchLimits {
    fn new(max_pending_checks: usize) -> Self {
        Self { max_pending_checks, batch_length: MIN_BATCH_LENGTH.min(max_pending_checks), round_length: 0 }
    }

    fn record_batch(&mut self, check_count: usize, duration: Duration) {
        self.round_length = (check_count as f64 * BATCH_DURATION.div_duration_f64(duration)) as usize;
        let max_length = self.batch_length.max(BATCH_GROWTH_FACTOR * check_count);
        self.batch_length =
            self.round_length.min(max_length).max(MIN_BATCH_LENGTH).min(self.max_pending_checks);
    }
}

/// Forwards checked transactions, takes the pool's outcomes and applies the timeouts, in any state of the application.
pub(crate) async fn serve_submissions(shared: &Shared) -> Infallible {
    let (mut replies, mut status, mut scans) =
        (JoinSet::new(), shared.status.subscribe(), interval(SCAN_INTERVAL));
    scans.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let is_ready = status.borrow_and_update().is_ready();
        let (parts, has_waiting_requests) = {
            let mut queue = shared.check_queue.lock();
            if !is_ready {
                queue.refuse_all(RequestError::NotReady);
            }
            (queue.take_parts(), queue.has_waiting_requests())
        };
        for Part { request_number, submissions, origin } in parts {
            let (client, reply) = (origin.client, shared.node.submit_transactions(submissions, origin));
            replies.spawn(async move { (client, request_number, reply.await.unwrap_or_default()) });
        }
        tokio::select! {
            // Each Commit changes the status.
            _ = status.changed() => {}
            () = shared.queue_changed.notified() => {}
            Some(reply) = replies.join_next() => {
                let (client, request_number, outcomes) = reply.expect("nothing cancels the task");
                let removed_ids = shared.check_queue.lock().record_outcomes(client, request_number, &outcomes);
                removed_ids.into_iter().for_each(|id| shared.node.evict_transaction(id));
            }
            _ = scans.tick(), if has_waiting_requests => {
                let mut queue = shared.check_queue.lock();
                queue.refuse_overdue(Instant::now());
                queue.forward_prefixes();
            }
        }
    }
}

pub(crate) async fn serve_checks(
    shared: &Shared,
    check_lock: &Mutex<()>,
    connection: &mut Connection,
) -> Result<Infallible, Failure> {
    let mut status = shared.status.subscribe();
    let mut limits = BatchLimits::new(status.borrow().max_pending_checks);
    loop {
        let guard = check_lock.lock().await;
        let is_ready = status.borrow_and_update().is_ready();
        let (can_check, has_rechecks, has_clients) = {
            let queue = shared.check_queue.lock();
            (
                is_ready && !queue.mempool.is_suspended(),
                queue.mempool.has_rechecks(),
                queue.has_scheduled_clients(),
            )
        };
        let (start_time, max_count) = (Instant::now(), limits.batch_length);
        if can_check && has_rechecks {
            let rechecks = shared.check_queue.lock().mempool.list_rechecks(max_count);
            let verdicts = send_checks(shared, connection, rechecks.iter(), CheckTxType::Recheck).await?;
            let (verdicts, duration) = (verdicts.iter().map(Result::is_ok), start_time.elapsed());
            limits.record_batch(rechecks.len(), duration);
            let rejected_ids = shared.check_queue.lock().mempool.record_rechecks(verdicts, duration);
            rejected_ids.into_iter().for_each(|id| shared.node.evict_transaction(id));
        } else if can_check && has_clients {
            let checks = shared.check_queue.lock().start_checks(max_count, limits.round_length);
            let submissions = checks.iter().filter(|check| check.is_new).map(|check| &check.submission);
            let verdicts = send_checks(shared, connection, submissions, CheckTxType::New).await?;
            limits.record_batch(verdicts.len(), start_time.elapsed());
            shared.check_queue.lock().finish_checks(checks, verdicts, start_time.elapsed());
            shared.queue_changed.notify_one();
        } else {
            drop(guard);
            tokio::select! {
                _ = status.changed() => {}
                () = shared.request_added.notified() => {}
                cause = connection.wait_for_failure() => return Err(Failure::Protocol { call: "the mempool connection", cause }),
            }
        }
    }
}

async fn send_checks(
    shared: &Shared,
    connection: &mut Connection,
    submissions: impl Iterator<Item = &Submission>,
    check_type: CheckTxType,
) -> Result<Vec<Verdict>, Failure> {
    let build_request = |submission: &Submission| {
        Request::CheckTx(RequestCheckTx {
            tx: submission.transaction.payload.clone(),
            r#type: check_type.into(),
        })
    };
    let requests = Vec::from_iter(submissions.map(build_request));
    if requests.is_empty() {
        return Ok(Vec::new());
    }
    let responses = connection.send_batch(requests).await;
    let verdicts =
        responses.map_err(Failure::describe_call("CheckTx"))?.into_iter().map(|response| match response {
            Response::CheckTx(response) => {
                Ok(convert_response(response, shared.options.settings.max_block_gas))
            }
            _ => Err(Failure::reject_response("CheckTx")),
        });
    verdicts.collect()
}

fn convert_response(response: ResponseCheckTx, max_block_gas: Option<u64>) -> Verdict {
    let ResponseCheckTx { code, codespace, log, gas_wanted, .. } = response;
    if code != SUCCESS_CODE {
        return Err(CheckError::Rejected { code, codespace, log });
    }
    let gas = u64::try_from(gas_wanted).ok();
    match max_block_gas {
        None => Ok(gas.unwrap_or(0)),
        Some(max_block_gas) => gas
            .filter(|&gas| gas <= max_block_gas)
            .ok_or(CheckError::TooMuchGas { gas_wanted, max_block_gas }),
    }
}
