//! Sends `load.batches`. It is open loop, and neither fails over nor sends a transaction again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tiercert_client::{Client, Error, Options};
use tokio::runtime::Runtime;

use super::{
    context::{Context, start_runtime},
    load::get_reason,
};
use crate::{
    batches::{ScheduledBatch, iter_batches},
    history::{BatchAnswer, Event, TIMEOUT_REASON},
    time::convert_to_us,
};

/// A transaction takes a thread about 1 µs, so each is idle most of the time.
const TRANSACTIONS_PER_THREAD_SECOND: f64 = 100_000.0;

/// Sends this host's batches that are scheduled from `first_time_us` on, until the result is dropped.
pub(super) fn start_batch_load(context: &Arc<Context>, first_time_us: i64) -> anyhow::Result<Vec<Runtime>> {
    let scenario = &context.plan.scenario;
    let rate = scenario.load.batches.as_ref().map_or(0.0, |batches| batches.transactions_per_second);
    let thread_count = (rate / TRANSACTIONS_PER_THREAD_SECOND).ceil() as usize;
    let start_thread = |thread_index| {
        let options =
            Options { request_timeout: Duration::from_millis(scenario.deadline_ms), ..Options::default() };
        let (context, client, runtime) =
            (context.clone(), context.create_client(options)?, start_runtime("batches")?);
        runtime.spawn(async move {
            let is_own = |batch: &ScheduledBatch| {
                context.plan.get_placement(batch.entry).client_host == context.host
                    && batch.time_us >= first_time_us
            };
            for batch in iter_batches(&context.plan).filter(is_own).skip(thread_index).step_by(thread_count) {
                context.sleep_until(batch.time_us).await;
                tokio::spawn(send_batch(context.clone(), client.clone(), batch));
            }
        });
        Ok(runtime)
    };
    (0..thread_count).map(start_thread).collect()
}

async fn send_batch(context: Arc<Context>, client: Client, batch: ScheduledBatch) {
    let load = &context.plan.scenario.load;
    let expires_at_ms = (context.origin_us + batch.time_us + convert_to_us(load.expiry_s)) as u64 / 1000;
    let transactions = batch.build_transactions(load.transaction_bytes, expires_at_ms);
    let node = context.plan.get_serving_node(context.replace_leaver(batch.entry));
    let mut refusals = BTreeMap::<String, u32>::new();
    match context.select_endpoints(&client, &[node]).submit_batch(&transactions).await {
        Ok(served) => {
            for failure in served.value.iter().filter_map(|result| result.as_ref().err()) {
                *refusals.entry(get_reason(failure).into()).or_default() += 1;
            }
        }
        Err(Error::Endpoints(errors)) => {
            context.record_invalid_response(&errors[0]);
            refusals.insert(get_reason(&errors[0].failure).into(), batch.length);
        }
        Err(error) => unreachable!("the scenario limits the size of a batch: {error}"),
    }
    refusals.remove(TIMEOUT_REASON);
    let answer = BatchAnswer { ordinal: batch.ordinal, time_us: context.get_time_us(), refusals };
    context.recorder.record(Event::BatchAnswer(Box::new(answer)));
}
