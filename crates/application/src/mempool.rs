//! CheckTx for new transactions, and their recheck after each Commit until they are executed.
//!
//! The mempool is locked during each batch of checks, which ends with Flush, and during Commit. That gives rule 4.
//! ABCI names no sender, so every step keeps the order of arrival.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    convert::Infallible,
    mem,
};

use tiercert_types::{Hash, SUCCESS_CODE, Transaction};
use tokio::sync::{Mutex, OwnedSemaphorePermit, mpsc::UnboundedReceiver};

use crate::{
    abci::{
        Connection, Request, Response,
        messages::{CheckTxType, RequestCheckTx, ResponseCheckTx},
    },
    error::{CheckError, Failure, RequestError},
    interface::ApplicationBlock,
    shared::Shared,
};

/// The transaction's `gas_wanted`, if it is accepted.
pub(crate) type CheckOutcome = Result<u64, CheckError>;

pub(crate) struct Entry {
    pub id: Hash,
    pub transaction: Transaction,
    /// The entry's part of the mempool's memory.
    pub _permit: OwnedSemaphorePermit,
}

/// Calls its function exactly once: with `NotReady` if it is dropped without an outcome.
pub(crate) struct Reply(pub Option<Box<dyn FnOnce(CheckOutcome) + Send>>);

impl Reply {
    pub fn send(&mut self, outcome: CheckOutcome) {
        if let Some(callback) = self.0.take() {
            callback(outcome);
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.send(Err(RequestError::NotReady.into()));
    }
}

pub(crate) struct Check {
    pub entry: Entry,
    pub reply: Reply,
}

/// The accepted transactions that are not executed yet. It outlasts a restart of the application.
#[derive(Default)]
pub(crate) struct Mempool {
    /// The transactions in the application's check state. They arrived before those in `stale`.
    checked: VecDeque<Entry>,
    /// The transactions that await their recheck.
    stale: VecDeque<Entry>,
    /// The `gas_wanted` of every transaction in `checked` and `stale`.
    gas_by_id: HashMap<Hash, u64>,
}

impl Mempool {
    /// Call it when the application has reset its check state.
    pub fn restart_recheck(&mut self) {
        self.checked.append(&mut self.stale);
        mem::swap(&mut self.checked, &mut self.stale);
    }

    /// Removes the transactions of a committed block, the withdrawn ones, and those that no later block can include.
    pub fn apply_commit(&mut self, input: &ApplicationBlock, withdrawn_ids: &HashSet<Hash>) {
        self.restart_recheck();
        for id in input.block.transaction_ids.iter().chain(withdrawn_ids) {
            self.gas_by_id.remove(id);
        }
        self.stale.retain(|entry| {
            if entry.transaction.expires_at_ms <= input.slot_time_ms {
                self.gas_by_id.remove(&entry.id);
            }
            self.gas_by_id.contains_key(&entry.id)
        });
    }

    async fn recheck_batch(&mut self, shared: &Shared, connection: &mut Connection) -> Result<(), Failure> {
        let entries = self.stale.iter().take(shared.status.borrow().max_pending_checks);
        let outcomes = send_checks(shared, connection, entries, CheckTxType::Recheck).await?;
        for (entry, outcome) in self.stale.drain(..outcomes.len()).zip(outcomes) {
            if outcome.is_ok() {
                self.checked.push_back(entry);
            } else {
                self.gas_by_id.remove(&entry.id);
                shared.node.evict_transaction(entry.id);
            }
        }
        Ok(())
    }

    /// Answers at least the first of `checks`.
    async fn check_batch(
        &mut self,
        shared: &Shared,
        connection: &mut Connection,
        checks: &mut Vec<Check>,
    ) -> Result<(), Failure> {
        // The application would reject a resent transaction for its used nonce.
        if let Some(&gas_wanted) = self.gas_by_id.get(&checks[0].entry.id) {
            checks.remove(0).reply.send(Ok(gas_wanted));
            return Ok(());
        }
        let mut batch_ids = HashSet::new();
        let is_new = |entry: &&Entry| !self.gas_by_id.contains_key(&entry.id) && batch_ids.insert(entry.id);
        let entries = checks.iter().map(|check| &check.entry).take_while(is_new);
        let outcomes = send_checks(shared, connection, entries, CheckTxType::New).await?;
        for (Check { entry, mut reply }, outcome) in checks.drain(..outcomes.len()).zip(outcomes) {
            if let Ok(gas_wanted) = outcome {
                self.gas_by_id.insert(entry.id, gas_wanted);
                self.checked.push_back(entry);
            }
            reply.send(outcome);
        }
        Ok(())
    }
}

pub(crate) async fn serve_checks(
    shared: &Shared,
    mempool: &Mutex<Mempool>,
    connection: &mut Connection,
    mut queue: UnboundedReceiver<Check>,
) -> Result<Infallible, Failure> {
    let (mut checks, mut status) = (Vec::new(), shared.status.subscribe());
    let max_pending_checks = status.borrow().max_pending_checks;
    loop {
        let mut mempool = mempool.lock().await;
        let is_ready = status.borrow_and_update().is_ready();
        if is_ready && !mempool.stale.is_empty() {
            mempool.recheck_batch(shared, connection).await?;
        } else if is_ready && !checks.is_empty() {
            mempool.check_batch(shared, connection, &mut checks).await?;
        } else {
            drop(mempool);
            checks.clear();
            tokio::select! {
                // Each Commit changes the status.
                _ = status.changed() => {}
                1.. = queue.recv_many(&mut checks, max_pending_checks) => {}
                cause = connection.wait_for_failure() => return Err(Failure::Protocol { call: "the mempool connection", cause }),
            }
        }
    }
}

async fn send_checks(
    shared: &Shared,
    connection: &mut Connection,
    entries: impl Iterator<Item = &Entry>,
    check_type: CheckTxType,
) -> Result<Vec<CheckOutcome>, Failure> {
    let build_request = |entry: &Entry| {
        Request::CheckTx(RequestCheckTx { tx: entry.transaction.payload.clone(), r#type: check_type.into() })
    };
    let responses = connection.send_batch(entries.map(build_request).collect()).await;
    let outcomes =
        responses.map_err(Failure::describe_call("CheckTx"))?.into_iter().map(|response| match response {
            Response::CheckTx(response) => {
                Ok(convert_response(response, shared.options.settings.max_block_gas))
            }
            _ => Err(Failure::reject_response("CheckTx")),
        });
    outcomes.collect()
}

fn convert_response(response: ResponseCheckTx, max_block_gas: Option<u64>) -> CheckOutcome {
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
