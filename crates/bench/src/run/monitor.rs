//! Polls validators around faults: for refusals while there is no quorum, and for catch-up afterwards.

use std::{sync::Arc, time::Duration};

use tiercert_client::{Client, Error, Failure, Options};
use tiercert_types::Level;
use tokio::{
    runtime::Runtime,
    task::{JoinHandle, JoinSet},
    time::sleep,
};

use super::context::{Context, start_runtime};
use crate::history::{Answer, Event, Probe};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The number of validators that all hosts together probe for refusals.
const PROBED_VALIDATOR_COUNT: usize = 32;
/// A validator is at the tip if the slot of its latest full block is at most this old, plus one interval.
const MAX_TIP_AGE_US: i64 = 1_500_000;

pub(super) struct Monitor {
    context: Arc<Context>,
    client: Client,
    probes: JoinSet<()>,
    catch_ups: Vec<JoinHandle<()>>,
    runtime: Runtime,
}

impl Monitor {
    pub fn start(context: &Arc<Context>) -> anyhow::Result<Self> {
        Ok(Self {
            context: context.clone(),
            client: context
                .create_client(Options { request_timeout: REQUEST_TIMEOUT, ..Options::default() })?,
            probes: JoinSet::new(),
            catch_ups: Vec::new(),
            runtime: start_runtime("monitor")?,
        })
    }

    /// Replaces the probed validators with a sample of `validators`.
    pub fn probe_refusals(&mut self, validators: &[u32]) {
        self.probes = JoinSet::new();
        let sample_size = PROBED_VALIDATOR_COUNT.div_ceil(self.context.plan.get_host_count());
        for &validator in validators.iter().step_by(validators.len().div_ceil(sample_size).max(1)) {
            let client = self.context.select_endpoints(&self.client, &[validator]);
            self.probes
                .spawn_on(probe_validator(self.context.clone(), client, validator), self.runtime.handle());
        }
    }

    /// Records when each of `validators` has served a recent block with a slot after `end_us`.
    pub fn await_catch_up(&mut self, fault: usize, validators: &[u32], end_us: i64) {
        let (context, mut waits) = (self.context.clone(), JoinSet::new());
        for &validator in validators {
            let client = context.select_endpoints(&self.client, &[validator]);
            waits.spawn_on(wait_until_at_tip(context.clone(), client, end_us), self.runtime.handle());
        }
        self.catch_ups.push(self.runtime.spawn(async move {
            let time_us = waits.join_all().await.into_iter().fold(end_us, i64::max);
            context.recorder.record(Event::CaughtUp { fault, time_us });
        }));
    }

    pub fn is_caught_up(&self) -> bool {
        self.catch_ups.iter().all(JoinHandle::is_finished)
    }
}

async fn probe_validator(context: Arc<Context>, client: Client, validator: u32) {
    loop {
        let sent_us = context.get_time_us();
        let answer = match client.get_latest_finality(Level::Preliminary).await {
            Ok(_) => Answer::Served,
            Err(Error::Endpoints(errors)) if errors.iter().any(|error| error.failure == Failure::Timeout) => {
                Answer::TimedOut
            }
            Err(_) => Answer::Refused,
        };
        let probe = Probe { validator, sent_us, ended_us: context.get_time_us(), answer };
        context.recorder.record(Event::Probe(probe));
        sleep(POLL_INTERVAL).await;
    }
}

/// A validator serves `latest` only while it is ready.
async fn wait_until_at_tip(context: Arc<Context>, client: Client, end_us: i64) -> i64 {
    let max_age_us = MAX_TIP_AGE_US + context.genesis.block_interval_ms as i64 * 1000;
    loop {
        if let Ok(latest) = client.get_latest_finality(Level::Full).await {
            let time_us = context.get_time_us();
            if context.get_slot_time_us(latest.value.header.slot) >= end_us.max(time_us - max_age_us) {
                return time_us;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
