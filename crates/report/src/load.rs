//! The whole load of a run: its single transactions and its batches.

use crate::results::Summary;

/// A result counts as evidence for a load only if this part of it has succeeded.
pub const MIN_SUCCESS_FRACTION: f64 = 0.999;

/// Returns the scenario's transactions a second, without its bursts.
pub fn get_transaction_rate(run: &Summary) -> Option<f64> {
    let load = &run.scenario["load"];
    let batch_rate = load["batches"]["transactions_per_second"].as_f64().unwrap_or(0.0);
    Some(load["transactions_per_second"].as_f64()? + batch_rate)
}

pub fn count_scheduled(run: &Summary) -> u64 {
    run.transactions.scheduled + run.batches.as_ref().map_or(0, |batches| batches.scheduled)
}

/// With an application, a single transaction fails unless a proof has shown its success.
pub fn count_failed(run: &Summary) -> u64 {
    let single_count = run.executions.map_or(run.transactions.completed, |executions| executions.succeeded);
    let batch_count = run.batches.as_ref().map_or(0, |batches| batches.completed);
    count_scheduled(run).saturating_sub(single_count + batch_count)
}
