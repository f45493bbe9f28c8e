//! Polls the targets of a fault that has ended until they have caught up, and the applications at the end.

use std::{sync::Arc, time::Duration};

use tiercert_client::{Client, Options};
use tiercert_types::{ApplicationState, ApplicationStatus, Genesis, Level, Parameters};
use tokio::{
    runtime::Runtime,
    task::{JoinHandle, JoinSet},
    time::sleep,
};

use super::context::{Context, start_runtime};
use crate::history::Event;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A validator is at the tip if the slot of its latest full block is at most this old, plus one interval.
const MAX_TIP_AGE_US: i64 = 1_500_000;
/// The most links between regions that a block crosses until it is full.
const MAX_HOP_COUNT: u64 = 4;

pub(super) struct Monitor {
    context: Arc<Context>,
    client: Client,

    catch_ups: Vec<JoinHandle<()>>,
    runtime: Runtime,
}

impl Monitor {
    pub fn start(context: &Arc<Context>) -> anyhow::Result<Self> {
        Ok(Self {
            context: context.clone(),
            client: context
                .create_client(Options { request_timeout: REQUEST_TIMEOUT, ..Options::default() })?,

            catch_ups: Vec::new(),
            runtime: start_runtime("monitor")?,
        })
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

    pub fn record_applications(&self, nodes: &[u32]) {
        let record_application = async |&node: &u32| {
            if let Some(status) =
                fetch_application(&self.context.select_endpoints(&self.client, &[node])).await
            {
                self.context.recorder.record(Event::Application { node, status });
            }
        };
        let nodes = nodes.iter().filter(|_| self.context.genesis.application.is_some());
        self.runtime.block_on(futures::future::join_all(nodes.map(record_application)));
    }

    pub fn is_caught_up(&self) -> bool {
        self.catch_ups.iter().all(JoinHandle::is_finished)
    }
}

async fn fetch_application(client: &Client) -> Option<ApplicationStatus> {
    client.get_endpoints().get_endpoint_status(0).await.ok()?.application
}

fn compute_max_tip_age_us(genesis: &Genesis) -> i64 {
    let extra_delay_ms = genesis.parameters.max_delay_ms.saturating_sub(Parameters::default().max_delay_ms);
    MAX_TIP_AGE_US + (genesis.block_interval_ms + MAX_HOP_COUNT * extra_delay_ms) as i64 * 1000
}

/// A validator serves `latest` only while it is ready. A leaver goes on as a follower.
async fn wait_until_at_tip(context: Arc<Context>, client: Client, end_us: i64) -> i64 {
    let max_age_us = compute_max_tip_age_us(&context.genesis);
    loop {
        let is_executing = context.genesis.application.is_none()
            || fetch_application(&client).await.is_some_and(|status| status.state == ApplicationState::Ready);
        if is_executing && let Ok(latest) = client.get_latest_finality(Level::Full).await {
            let time_us = context.get_time_us();
            if context.get_slot_time_us(latest.value.header.slot) >= end_us.max(time_us - max_age_us) {
                return time_us;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
