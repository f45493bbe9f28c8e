//! The `pruning` thread: it raises the log's earliest height as far as every rule allows. The scrub deletes the files.

pub mod archives;
pub mod ceremonies;
pub mod index_horizon;

use std::{
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use tiercert_api::{ApplicationHost, PruningLimit};
use tiercert_client::Endpoints;
use tiercert_types::{FinalBlock, Height};
use tokio::{runtime::Builder, time::timeout};

use self::{
    archives::find_archived_height, ceremonies::CeremonyKeeper, index_horizon::limit_to_index_horizon,
};
use crate::{ceremony::Resources, threads::spawn_thread, ticker::Ticker};

/// That of the scrub, which deletes one segment in each step.
const STEP_INTERVAL: Duration = Duration::from_secs(2);
/// For the application's list of snapshots.
const APPLICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A limit is logged once it has lasted for this many steps, so an archive's restart causes no warning.
const WARNING_STEP_COUNT: u32 = 15;
/// A node keeps this fraction more than `retain_blocks`, so that `sync-state` finds the oldest block that it has chosen.
const SLACK_DIVISOR: u64 = 8;

struct Pruner {
    resources: Resources,
    archives: Endpoints,
    /// It must not keep the application's process alive.
    application: Option<Weak<ApplicationHost>>,
    ceremonies: CeremonyKeeper,
}

/// The thread ends with the process. A stop at any point only delays the pruning.
pub fn start_pruning(
    resources: Resources,
    archives: Endpoints,
    application: Option<&Arc<ApplicationHost>>,
) -> Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let ceremonies =
        CeremonyKeeper::new(resources.reader.clone(), resources.genesis.clone(), resources.files.clone());
    let mut pruner = Pruner { resources, archives, application: application.map(Arc::downgrade), ceremonies };
    spawn_thread("pruning", move || {
        let (mut ticker, mut failure_count) = (Ticker::new(STEP_INTERVAL), 0);
        loop {
            ticker.wait_for_tick();
            let limit = runtime.block_on(pruner.run_step()).err();
            pruner.resources.ledger.set_pruning_limit(limit.as_ref().map(|limit| limit.kind));
            let cause = limit.and_then(|limit| limit.cause);
            failure_count = if cause.is_some() { failure_count + 1 } else { 0 };
            if let Some(cause) = cause.filter(|_| failure_count == WARNING_STEP_COUNT) {
                tracing::warn!("pruning has stopped: {cause:#}");
            }
        }
    })
    .map(drop)
}

/// A node cannot tell a halted chain from peers that lack its next block, so the warning names both.
pub fn warn_if_past_retention(Resources { genesis, ledger, .. }: &Resources, tip: Option<&FinalBlock>) {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let slot_count = genesis.get_slot_at(now_ms).saturating_sub(tip.map_or(0, |tip| tip.block.header.slot));
    if let Some(retain_blocks) = ledger.get_epoch_info().retain_blocks.filter(|&count| slot_count > count) {
        tracing::warn!(
            "the last stored block is {slot_count} slots old, and nodes keep {retain_blocks} blocks. If the chain runs and \
             this node does not catch up, stop it and run `tiercert sync-state`"
        );
    }
}

struct Limit {
    kind: PruningLimit,
    /// `None` if the rule only has a lower bound than `retain_blocks`.
    cause: Option<anyhow::Error>,
}

impl Pruner {
    /// Fails with the rule that has kept blocks beyond `retain_blocks`.
    async fn run_step(&mut self) -> Result<(), Limit> {
        let describe_failure = |kind| move |cause| Limit { kind, cause: Some(cause) };
        // It also replaces lost files, so it runs even if nothing can be pruned.
        let ceremony_height = self.ceremonies.find_first_needed_height(&self.archives).await;
        let Some(retained_height) = self.find_retained_height().await else { return Ok(()) };
        let archived_height = find_archived_height(&self.archives, &self.resources.genesis.chain_id).await;
        let bounds = [
            (archived_height.map_err(describe_failure(PruningLimit::Archives))? + 1, PruningLimit::Archives),
            (ceremony_height.map_err(describe_failure(PruningLimit::Ceremony))?, PruningLimit::Ceremony),
            (
                self.find_application_height().await.map_err(describe_failure(PruningLimit::Application))?,
                PruningLimit::Application,
            ),
        ];
        let (height, kind) =
            bounds.into_iter().min_by_key(|(height, _)| *height).expect("there are three bounds");
        self.resources.reader.prune_below(height.min(retained_height)).expect("the directory is no archive");
        if height < retained_height { Err(Limit { kind, cause: None }) } else { Ok(()) }
    }

    /// Returns the first height that the store votes and the transaction index need, if that is above the earliest one.
    async fn find_retained_height(&self) -> Option<Height> {
        let Resources { genesis, reader, ledger, .. } = &self.resources;
        let (retain_blocks, saved_height) =
            (ledger.get_epoch_info().retain_blocks?, Height(ledger.get_status().saved_height));
        let (earliest_height, height) = (
            reader.get_earliest_height(),
            saved_height.saturating_sub(retain_blocks + retain_blocks / SLACK_DIVISOR) + 1,
        );
        let read_slot =
            async |height| Ok(reader.read_finality(height)?.context("the block is not stored")?.header.slot);
        let height =
            limit_to_index_horizon(genesis, earliest_height..=height, saved_height, read_slot).await.ok()?;
        (height > earliest_height).then_some(height)
    }

    /// Also deletes the results of the blocks that are pruned already.
    async fn find_application_height(&self) -> Result<Height> {
        let Some(host) = &self.application else { return Ok(Height::MAX) };
        let host = host.upgrade().context("the application has stopped")?;
        host.prune_results()?;
        timeout(APPLICATION_TIMEOUT, host.find_first_needed_height())
            .await
            .context("ListSnapshots timed out")?
            .map_err(Into::into)
    }
}
