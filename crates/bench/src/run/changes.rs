//! Acts as the operators of this host's validators in each change of the scenario.
//!
//! Every host builds the same change from the plan, and submits its own validators' approvals through their control
//! sockets, as `epoch approve` does. That command would verify every joiner's proofs once for each validator.

use std::{path::PathBuf, sync::Arc, thread, time::Duration};

use anyhow::Context as _;
use tiercert_client::{Client, Options, Served};
use tiercert_config::{NodeConfig, NodeKeys};
use tiercert_devnet::Layout;
use tiercert_dkg::{Approval, ApprovedChange, CeremonyStatus, Change, ChangeStatus};
use tiercert_node::control::{Request, send_request};
use tiercert_types::{Epoch, EpochInfo, Finality, Level};
use tokio::{runtime::Runtime, task::JoinHandle, time::sleep};

use super::context::{Context, start_runtime};
use crate::{
    history::Event,
    time::{convert_to_seconds, convert_to_us},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const LOG_INTERVAL_S: f64 = 10.0;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A node answers between two blocks of a ceremony.
const APPROVAL_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The time between the approvals of two validators, each of which receives and stores the whole change.
const APPROVAL_SPACING: Duration = Duration::from_millis(2);

pub(super) struct Changes {
    task: Option<JoinHandle<anyhow::Result<()>>>,
    runtime: Runtime,
}

impl Changes {
    pub fn start(context: &Arc<Context>, layout: &Layout) -> anyhow::Result<Self> {
        let (plan, runtime) = (&context.plan, start_runtime("changes")?);
        let client =
            context.create_client(Options { request_timeout: REQUEST_TIMEOUT, ..Options::default() })?;
        let observer = &plan.observers[context.host % plan.observers.len()];
        let client = context.select_endpoints(&client, &observer.validators);
        let operator = Operator { context: context.clone(), layout: layout.clone(), client };
        Ok(Self { task: Some(runtime.spawn(operator.run_changes())), runtime })
    }

    /// Returns whether the last epoch has begun. Fails if the harness could not build a change.
    pub fn poll_completion(&mut self) -> anyhow::Result<bool> {
        if let Some(task) = self.task.take_if(|task| task.is_finished()) {
            self.runtime.block_on(task)??;
        }
        Ok(self.task.is_none())
    }
}

struct Operator {
    context: Arc<Context>,
    layout: Layout,
    client: Client,
}

impl Operator {
    async fn run_changes(self) -> anyhow::Result<()> {
        let context = &self.context;
        for (index, planned) in context.plan.scenario.changes.iter().enumerate() {
            let (current, epoch) =
                (self.fetch_epoch_info(Epoch(index as u64)).await, Epoch(index as u64 + 1));
            let roster = context.plan.rosters.members[index + 1].iter();
            let change = Arc::new(Change {
                roster: roster.map(|&node| self.layout.get_roster_entry(node)).collect(),
                min_attestations: planned.get_min_attestations(),
                ..Change::new(self.layout.genesis.chain_id, &current, 1)
            });
            let approvals = (self.sign_approvals(&change, &current))
                .with_context(|| format!("cannot approve changes[{index}]"))?;
            context.sleep_until(convert_to_us(planned.at_s)).await;
            let (time_us, count) = (context.get_time_us(), planned.validators);
            tracing::info!(
                "{:.1} s: the change to {count} validators is approved",
                convert_to_seconds(time_us)
            );
            context.recorder.record(Event::Approvals { epoch, time_us });
            for (data_directory, approval) in approvals {
                start_submission(&change, approval, data_directory)?;
                sleep(APPROVAL_SPACING).await;
            }
            self.wait_for_epoch(epoch).await;
            tracing::info!("{:.1} s: epoch {epoch} has begun", convert_to_seconds(context.get_time_us()));
        }
        Ok(())
    }

    async fn fetch_epoch_info(&self, epoch: Epoch) -> Arc<EpochInfo> {
        // The client's genesis lacks the keys that only validators need.
        if epoch == Epoch::ZERO {
            return Arc::new((&self.layout.genesis).into());
        }
        loop {
            match self.client.get_epoch_info(epoch).await {
                Ok(info) => return info,
                Err(error) => tracing::debug!("cannot fetch epoch {epoch}: {error}"),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the data directory and the approval of each local member of `current`.
    fn sign_approvals(
        &self,
        change: &Change,
        current: &EpochInfo,
    ) -> anyhow::Result<Vec<(PathBuf, Approval)>> {
        let members = &self.context.plan.rosters.members[current.epoch.0 as usize];
        let (mut directories, mut keys) = (Vec::new(), Vec::new());
        for local in members.iter().filter_map(|node| self.layout.validators.get(node)) {
            // A host that rejoins after the change may have a leaver, which has erased its keys.
            if let Some(secrets) =
                NodeKeys::read(&NodeConfig::read(&local.config)?)?.and_then(|keys| keys.secrets)
            {
                keys.push(secrets);
                directories.push(local.data_dir.clone());
            }
        }
        let secrets = Vec::from_iter(keys.iter().map(|keys| &keys.vote_secret));
        let approvals = ApprovedChange::sign_with_each(change, &self.layout.genesis, current, &secrets)?;
        Ok(directories.into_iter().zip(approvals).collect())
    }

    /// Waits for a saved block of `epoch`. A host without observers learns of the epochs only here.
    async fn wait_for_epoch(&self, epoch: Epoch) {
        let is_in_epoch = |served: Served<Finality>| served.value.header.get_epoch() >= epoch;
        let mut logged_step = None;
        while !self.client.get_latest_finality(Level::Saved).await.is_ok_and(is_in_epoch) {
            // The old set has ended even if the new one never signs a block.
            if self.client.get_epoch_info(epoch).await.is_ok() {
                self.context.record_epochs(&self.client);
            }
            if self.context.host == 0
                && let Ok(status) = self.client.get_endpoints().get_change_status::<CeremonyStatus>().await
                && let Some(change) = status.value.change
                && let time_s = convert_to_seconds(self.context.get_time_us())
                && logged_step.replace((change.step, (time_s / LOG_INTERVAL_S) as i64)) != logged_step
            {
                let ChangeStatus { step, missing_count, .. } = change;
                tracing::info!(
                    "{time_s:.1} s: the change is at the step {step:?}, and lacks {missing_count} messages"
                );
            }
            sleep(POLL_INTERVAL).await;
        }
        self.context.record_epochs(&self.client);
    }
}

/// Repeats the approval until the validator on `data_directory` has stored it, or the caller has dropped `change`.
///
/// The thread is detached, because a paused validator must not delay the end of the run.
fn start_submission(change: &Arc<Change>, approval: Approval, data_directory: PathBuf) -> anyhow::Result<()> {
    let change = Arc::downgrade(change);
    let submit_approval = move || {
        while let Some(change) = change.upgrade().map(Arc::unwrap_or_clone) {
            let request = Request::Approve(Box::new(ApprovedChange { change, approval: approval.clone() }));
            match send_request(&data_directory, &request, APPROVAL_TIMEOUT)
                .and_then(|reply| reply.map_err(anyhow::Error::msg))
            {
                Ok(_) => return,
                Err(error) => {
                    tracing::debug!("cannot submit an approval to {}: {error:#}", data_directory.display())
                }
            }
            thread::sleep(RETRY_INTERVAL);
        }
    };
    Ok(thread::Builder::new().name("approval".into()).spawn(submit_approval).map(drop)?)
}
