//! The `pruning` thread: it raises the log's earliest height as far as every rule allows, and deletes the files below it.

pub mod archives;
pub mod ceremonies;
pub mod checkpoints;
pub mod gap;
pub mod hedging;
mod index_horizon;
pub mod rules;

use std::{
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use tiercert_api::{ApplicationHost, PruningLimit};
use tiercert_client::{Endpoints, Options};
use tiercert_storage::{Reader, SegmentPruner};
use tiercert_types::{Genesis, Height};
use tokio::{
    runtime::Builder,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use self::{
    archives::{NO_HEIGHTS, find_archived_height, is_deleted},
    ceremonies::CeremonyKeeper,
    gap::{confirm_gap, record_confirmed_gap},
    rules::{Limit, Rules},
};
use crate::{
    ceremony::{CeremonyThread, Resources},
    threads::spawn_thread,
    ticker::Ticker,
};

/// Each step deletes at most one segment.
const STEP_INTERVAL: Duration = Duration::from_secs(2);
/// For the application's list of snapshots.
const APPLICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// A limit is logged once it has lasted for this many steps, so an archive's restart causes no warning.
const WARNING_STEP_COUNT: u32 = 15;
const RETENTION_WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// The archives read the blocks of one step, which must not delay the check of the ceremony for long.
const MAX_STEP_HEIGHTS: u64 = 4096;
/// The most that one step reads to make pruned blocks readable again.
const MAX_RESTORED_BYTES: u64 = 64 << 20;

struct Pruner {
    resources: Resources,
    archives: Option<Endpoints>,
    /// The upstreams and the archives, from which lost files are fetched.
    sources: Option<Endpoints>,
    /// It must not keep the application's process alive.
    application: Option<Weak<ApplicationHost>>,
    ceremonies: CeremonyKeeper,
    segments: SegmentPruner,
    is_gap_confirmed: bool,
}

/// The thread ends with the process. A stop at any point only delays the pruning.
///
/// Without `archives`, it only checks what a pruned log needs. Store votes wait for its first check.
pub fn start_pruning(
    resources: Resources,
    ceremony: &CeremonyThread,
    archives: Option<Endpoints>,
    application: Option<&Arc<ApplicationHost>>,
) -> Result<()> {
    let Resources { genesis, reader, ledger, files } = resources.clone();
    let is_pruned = reader.get_earliest_height() > Height(1);
    if archives.is_none() && !is_pruned {
        return Ok(());
    }
    ledger.set_ceremony_damage(is_pruned);
    let runtime = Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let urls = files.config.list_history_urls();
    let sources = (!urls.is_empty()).then(|| Endpoints::new(&urls, Options::default())).transpose()?;
    let segments = SegmentPruner::new(reader.clone());
    let ceremonies = CeremonyKeeper::new(reader, genesis, files, Some((ledger.clone(), ceremony.clone())));
    let application = application.map(Arc::downgrade);
    let mut pruner =
        Pruner { resources, archives, sources, application, ceremonies, segments, is_gap_confirmed: false };
    spawn_thread("pruning", move || {
        let (mut ticker, mut failure_count) = (Ticker::new(STEP_INTERVAL), 0);
        loop {
            let limit = runtime.block_on(pruner.run_step()).err();
            ledger.set_pruning_limit(limit.as_ref().map(|limit| limit.kind));
            let cause = limit.and_then(|limit| limit.cause);
            failure_count = if cause.is_some() { failure_count + 1 } else { 0 };
            match cause {
                Some(cause) if failure_count % WARNING_STEP_COUNT == 1 && ledger.has_damaged_files() => tracing::warn!(
                    "this node casts no store vote: {cause:#}. List `archives` that have what it lacks, or stop it and run \
                     `tiercert sync-state`"
                ),
                Some(cause) if failure_count == WARNING_STEP_COUNT => tracing::warn!("pruning has stopped: {cause:#}"),
                _ => {}
            }
            ticker.wait_for_tick();
        }
    })
    .map(drop)
}

/// A node cannot tell a halted chain from peers that lack its next block, so the warning names both.
pub async fn warn_while_past_retention(Resources { genesis, reader, ledger, .. }: Resources) {
    let mut previous_height = reader.get_tip_height();
    loop {
        let (height, tip_reader) = (reader.get_tip_height(), reader.clone());
        if std::mem::replace(&mut previous_height, height) == height
            && let Some(retain_blocks) = ledger.get_epoch_info().retain_blocks
            && let Ok(Ok(tip)) = spawn_blocking(move || tip_reader.read_finality(height)).await
            && let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
            && let slot_count =
                genesis.get_slot_at(now_ms).saturating_sub(tip.map_or(0, |tip| tip.header.slot))
            && slot_count > retain_blocks
        {
            tracing::warn!(
                "the last stored block is {slot_count} slots old, and nodes keep {retain_blocks} blocks. If the chain runs \
                 and this node does not catch up, stop it and run `tiercert sync-state`"
            );
        }
        sleep(RETENTION_WARNING_INTERVAL).await;
    }
}

/// Pruned blocks stay on the disk for some segments, and an archive may lose its copy meanwhile. So the archives read a
/// segment's blocks again just before its deletion. If they lack any pruned block, all that still exist are served again.
async fn delete_or_restore_blocks(
    segments: &mut SegmentPruner,
    reader: &Reader,
    genesis: &Genesis,
    archives: Option<&Endpoints>,
) -> Result<()> {
    let pruned_height = reader.get_earliest_height() - 1;
    if pruned_height == Height::ZERO {
        return Ok(());
    }
    let segment = segments.find_pruned_segment()?;
    let heights = segment.as_ref().map_or(NO_HEIGHTS, |segment| segment.heights.clone());
    let is_lost = |height| is_deleted(reader, height);
    let archived_height = find_archived_height(archives, &genesis.chain_id, heights, &is_lost).await?;
    if archived_height < pruned_height {
        segments.restore_heights(archived_height + 1, MAX_RESTORED_BYTES);
        return Ok(());
    }
    Ok(segment.map_or(Ok(()), |segment| segments.delete_segment(segment))?)
}

impl Pruner {
    /// Fails with the rule that has kept blocks beyond `retain_blocks`.
    async fn run_step(&mut self) -> Result<(), Limit> {
        let describe_failure = |kind| move |cause| Limit { kind, cause: Some(cause) };
        let (Resources { genesis, reader, ledger, files }, archives) =
            (&self.resources, self.archives.as_ref());
        // It also replaces lost files, so it runs even if nothing can be pruned.
        let ceremony_height = self.ceremonies.find_first_needed_height(self.sources.as_ref(), archives).await;
        let has_keys = files.vote_key.is_some();
        if has_keys || archives.is_some() {
            if !self.is_gap_confirmed {
                self.is_gap_confirmed = confirm_gap(genesis, reader, files, archives)
                    .await
                    .map_err(describe_failure(PruningLimit::Archives))?;
            }
            // A full disk must not stop the pruning. Without the file, the next start asks the archives again.
            if self.is_gap_confirmed
                && reader.get_tip_height() > Height::ZERO
                && let Err(error) = record_confirmed_gap(&files.config.data_dir)
            {
                tracing::debug!("the next step repeats this: {error:#}");
            }
        }
        if ceremony_height.is_ok() {
            ledger.set_ceremony_damage(false);
        }
        if archives.is_none() || ledger.has_damaged_files() {
            return ceremony_height.map(drop).map_err(describe_failure(PruningLimit::Ceremony));
        }
        let deletion = delete_or_restore_blocks(&mut self.segments, reader, genesis, archives).await;
        let (retain_blocks, saved_height) =
            (ledger.get_epoch_info().retain_blocks, Height(ledger.get_status().saved_height));
        let read_slot =
            async |height| Ok(reader.read_finality(height)?.context("the block is not stored")?.header.slot);
        let earliest_height = reader.get_earliest_height();
        let (height, limit) = Rules {
            genesis,
            reader,
            archives,
            has_keys,
            retain_blocks,
            saved_height,
            first_copied_height: earliest_height,
            is_lost: &|height| is_deleted(reader, height),
        }
        .find_first_retained_height(
            earliest_height..=earliest_height + MAX_STEP_HEIGHTS,
            read_slot,
            std::future::ready(ceremony_height),
            self.find_application_height(),
        )
        .await;
        reader.prune_below(height).expect("the directory is no archive");
        limit.map_or(deletion.map_err(describe_failure(PruningLimit::Archives)), Err)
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
