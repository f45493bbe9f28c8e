//! Polls the targets of a fault that has ended until they have caught up, and the applications at the end.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tiercert_client::{Client, Options};
use tiercert_types::{ApplicationState, ApplicationStatus, Genesis, Level, Parameters};
use tokio::{runtime::Runtime, task::JoinSet, time::sleep};

use super::context::{Context, start_runtime};
use crate::{check::is_level_bounded, history::Event};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A validator is at the tip if the slot of its latest full block is at most this old, plus one interval.
const MAX_TIP_AGE_US: i64 = 1_500_000;
/// The most links between regions that a block crosses until it is full.
const MAX_HOP_COUNT: u64 = 4;

pub(super) struct Monitor {
    context: Arc<Context>,
    client: Client,
    /// By fault, the targets that have not caught up yet.
    lagging_targets: Arc<Mutex<BTreeMap<usize, BTreeSet<u32>>>>,
    /// The local nodes whose applications have not yet agreed with a certified result for every measured block.
    unconfirmed_nodes: Arc<Mutex<BTreeSet<u32>>>,
    runtime: Runtime,
}

impl Monitor {
    pub fn start(context: &Arc<Context>) -> anyhow::Result<Self> {
        let mut nodes = context.plan.list_host_nodes(context.host);
        nodes.retain(|_| context.genesis.application.is_some());
        let monitor = Self {
            context: context.clone(),
            client: context
                .create_client(Options { request_timeout: REQUEST_TIMEOUT, ..Options::default() })?,
            lagging_targets: Arc::default(),
            unconfirmed_nodes: Arc::new(Mutex::new(nodes.iter().copied().collect())),
            runtime: start_runtime("monitor")?,
        };
        if !nodes.is_empty() {
            let (client, unconfirmed_nodes) = (monitor.client.clone(), monitor.unconfirmed_nodes.clone());
            monitor.runtime.spawn(confirm_results(context.clone(), client, unconfirmed_nodes));
        }
        Ok(monitor)
    }

    /// Records when each of `validators` has served a recent block with a slot after `end_us`.
    pub fn await_catch_up(&mut self, fault: usize, validators: &[u32], end_us: i64) {
        self.lagging_targets.lock().insert(fault, validators.iter().copied().collect());
        let (context, mut waits) = (self.context.clone(), JoinSet::new());
        for &validator in validators {
            let client = context.select_endpoints(&self.client, &[validator]);
            let wait = wait_until_at_tip(context.clone(), client, end_us);
            waits.spawn_on(async move { (validator, wait.await) }, self.runtime.handle());
        }
        let lagging_targets = self.lagging_targets.clone();
        self.runtime.spawn(async move {
            let mut time_us = end_us;
            while let Some(Ok((validator, own_us))) = waits.join_next().await {
                time_us = time_us.max(own_us);
                lagging_targets.lock().entry(fault).or_default().remove(&validator);
            }
            context.recorder.record(Event::CaughtUp { fault, time_us });
            lagging_targets.lock().remove(&fault);
        });
    }

    /// Returns those of `nodes` whose applications have not yet agreed with a certified result for every measured block.
    pub fn list_unconfirmed_nodes(&self, nodes: impl FnOnce() -> Vec<u32>) -> Vec<u32> {
        let unconfirmed_nodes = self.unconfirmed_nodes.lock().clone();
        let nodes = if unconfirmed_nodes.is_empty() { Vec::new() } else { nodes() };
        nodes.into_iter().filter(|node| unconfirmed_nodes.contains(node)).collect()
    }

    pub fn record_pending_catch_ups(&self) {
        for (&fault, nodes) in self.lagging_targets.lock().iter() {
            self.context
                .recorder
                .record(Event::PendingCatchUp { fault, nodes: nodes.iter().copied().collect() });
        }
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
        self.lagging_targets.lock().is_empty()
    }
}

async fn fetch_application(client: &Client) -> Option<ApplicationStatus> {
    client.get_endpoints().get_endpoint_status(0).await.ok()?.application
}

/// Removes each of `nodes` once its application is ready, and agrees with the certified result of the last measured block.
async fn confirm_results(context: Arc<Context>, client: Client, nodes: Arc<Mutex<BTreeSet<u32>>>) {
    let app_height = fetch_last_app_height(&context, &client).await;
    let confirm_node = async |node: u32| {
        let client = context.select_endpoints(&client, &[node]);
        while !fetch_application(&client).await.is_some_and(|status| {
            status.state == ApplicationState::Ready
                && status.app_height.min(status.certified_app_height) >= app_height
        }) {
            sleep(POLL_INTERVAL).await;
        }
        nodes.lock().remove(&node);
    };
    let confirmations = Vec::from_iter(nodes.lock().iter().copied().map(confirm_node));
    futures::future::join_all(confirmations).await;
}

/// Returns a certified `app_height` whose block has at least the last measured slot. It comes from the chain, since an
/// application that hangs reports too low a height.
async fn fetch_last_app_height(context: &Context, client: &Client) -> u64 {
    let (plan, last_slot_us) = (&context.plan, context.plan.scenario.get_last_slot_us());
    let client =
        context.select_endpoints(client, &plan.observers[context.host % plan.observers.len()].validators);
    context.sleep_until(last_slot_us).await;
    let (mut last_height, mut endpoint_index) = (None, 0);
    loop {
        endpoint_index = (endpoint_index + 1) % client.get_endpoints().get_count();
        if let Some(height) = last_height {
            // The endpoints take turns, since any one may be down or behind.
            if let Ok(status) = client.get_endpoints().get_endpoint_status(endpoint_index).await
                && let Some(application) = status.application
                && let Ok(execution) =
                    client.get_execution(application.certified_app_height, Level::Full).await
                && execution.value.height >= height
            {
                return execution.value.app_height;
            }
        } else if let Ok(latest) = client.get_latest_finality(Level::Full).await
            && context.get_slot_time_us(latest.value.header.slot) >= last_slot_us
        {
            last_height = Some(latest.value.header.height);
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn compute_max_tip_age_us(genesis: &Genesis) -> i64 {
    let extra_delay_ms = genesis.parameters.max_delay_ms.saturating_sub(Parameters::default().max_delay_ms);
    MAX_TIP_AGE_US + (genesis.block_interval_ms + MAX_HOP_COUNT * extra_delay_ms) as i64 * 1000
}

/// A validator serves `latest` only while it is ready. A leaver goes on as a follower.
async fn wait_until_at_tip(context: Arc<Context>, client: Client, end_us: i64) -> i64 {
    let max_age_us = compute_max_tip_age_us(&context.genesis);
    let level =
        if is_level_bounded(&context.plan.scenario, Level::Full) { Level::Full } else { Level::Preliminary };
    loop {
        let is_executing = context.genesis.application.is_none()
            || fetch_application(&client).await.is_some_and(|status| status.state == ApplicationState::Ready);
        if is_executing && let Ok(latest) = client.get_latest_finality(level).await {
            let time_us = context.get_time_us();
            if context.get_slot_time_us(latest.value.header.slot) >= end_us.max(time_us - max_age_us) {
                return time_us;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
