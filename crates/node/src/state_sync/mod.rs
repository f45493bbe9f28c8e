//! `sync-state`: gives a stopped node the recent blocks and the application's state, without the history before them.
//!
//! Every step is verified from the genesis, and the command can be repeated after any interruption. It writes no vote
//! and no floor, so the node's next start follows the restart rule as after any absence.

mod blocks;
mod snapshots;

use std::{cmp::Reverse, path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use tiercert_api::PruningLimit;
use tiercert_client::{Client, Options};
use tiercert_config::{NodeSetup, check_directory_owner, load_node};
use tiercert_dkg::Checkpoint;
use tiercert_types::{Epoch, Genesis, Header, Height, Level, Status, TransactionIndex};
use tokio::runtime::Builder;

use self::{
    blocks::BlockCopier,
    snapshots::{ApplicationState, restore_application},
};
use crate::{
    ceremony::CeremonyFiles,
    pruning::{
        archives::connect_archives,
        ceremonies::CeremonyKeeper,
        checkpoints::fetch_agreed_checkpoint,
        gap::{
            find_unarchived_height, forget_confirmed_gap, has_gap_confirmation, is_gap_confirmed,
            record_confirmed_gap, remove_obsolete_confirmation,
        },
        rules::{Limit, Rules, SLACK_DIVISOR},
    },
    store::{Store, open_store},
};

/// What the data directory and the application hold afterwards.
#[derive(Debug, serde::Serialize)]
pub struct SyncSummary {
    pub epoch: Epoch,
    pub earliest_height: Height,
    pub height: Height,
    /// `None` without an application, and if it must execute the chain from its start.
    pub app_height: Option<u64>,
}

/// Reads from `urls`, in order.
pub fn sync_state(config_path: &Path, urls: &[String]) -> Result<SyncSummary> {
    let NodeSetup { config, genesis, keys, .. } = load_node(config_path)?;
    // Root would also leave the application's files, which are beside the configuration, to itself.
    [config_path, &config.data_dir].into_iter().try_for_each(check_directory_owner)?;
    let runtime = Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let client = Client::new(genesis.clone(), urls, Options::default())?;
    // No validator accepts anything on a threshold signature alone.
    client.get_verifier().require_every_handover();
    let vote_key = keys.map(|keys| keys.vote_key);
    let store = open_store(&config, &genesis, vote_key)?;
    let files = Arc::new(CeremonyFiles { config, vote_key, secrets: Default::default() });
    runtime.block_on(run_sync(files, genesis, store, &client, urls))
}

/// Returns the highest saved block that an endpoint proves, and a client that tries the highest endpoints first. The
/// others would make each request wait. A halted chain has such a block too.
async fn find_saved_tip(client: &Client, urls: &[String]) -> Result<(Header, Client, Vec<Status>)> {
    let endpoints = client.get_endpoints();
    let statuses =
        futures::future::join_all((0..urls.len()).map(|index| endpoints.get_endpoint_status(index))).await;
    if statuses.iter().all(Result::is_err) {
        endpoints.get_status().await?;
    }
    let heights = statuses.iter().map(|status| status.as_ref().map_or(0, |status| status.saved_height));
    let mut sources = Vec::from_iter(heights.zip(urls));
    sources.sort_by_key(|&(height, _)| Reverse(height));
    let client = client.with_endpoints(sources.iter().map(|(_, url)| url))?;
    let mut error = anyhow::anyhow!("no endpoint has a saved block");
    for (height, _) in sources.into_iter().filter(|&(height, _)| height > 0) {
        match client.get_finality(height, Level::Saved).await {
            Ok(served) => return Ok((served.value.header, client, statuses.into_iter().flatten().collect())),
            Err(cause) => error = cause.into(),
        }
    }
    Err(error)
}

async fn run_sync(
    files: Arc<CeremonyFiles>,
    genesis: Arc<Genesis>,
    store: Store,
    client: &Client,
    urls: &[String],
) -> Result<SyncSummary> {
    let (Store { writer, reader, .. }, config) = (store, &files.config);
    let state = match config.application.as_ref().filter(|_| !reader.is_archive()) {
        Some(application) => restore_application(&application.load_options(&genesis)?, client).await?,
        None => None,
    };
    // The tip is read after the slow restoration, since the endpoints prune meanwhile.
    let (tip, client, statuses) = &find_saved_tip(client, urls).await?;
    let (endpoints, saved_height) = (client.get_endpoints(), tip.get_height());
    let mut copier = BlockCopier::prepare(&genesis, endpoints, writer, &reader, saved_height).await?;
    let (info, epoch_first_height) = copier.get_tip_epoch();
    let (archives, has_keys) = (connect_archives(config)?, files.vote_key.is_some());
    let (archives, needs_confirmation) = (archives.as_ref(), has_keys || archives.is_some());
    let is_plausible = async |height: Height| {
        height >= epoch_first_height
            && (height <= saved_height + 1
                || client.get_finality(height.0 - 1, Level::Preliminary).await.is_ok())
    };
    let checkpoint = match archives.or((!has_keys).then_some(endpoints)) {
        Some(sources) => fetch_agreed_checkpoint(sources, (&genesis.chain_id, &info), is_plausible).await,
        None => Err(anyhow!("the configuration lists no `archives`")),
    };
    // Without a checkpoint, the node evaluates the whole epoch.
    let (checkpoint, checkpoint_error) = match checkpoint {
        Ok(checkpoint) => (checkpoint, None),
        Err(error) => (Checkpoint::new(info.epoch, epoch_first_height), Some(error)),
    };
    let describe_limit = |limit, first_height| describe_limit(limit, first_height, checkpoint_error.as_ref());

    remove_obsolete_confirmation(&config.data_dir, &reader)?;
    let accepts_loss = has_gap_confirmation(&config.data_dir);
    // An earlier run may have skipped blocks against the rules, and stored a false checkpoint.
    if needs_confirmation && !is_gap_confirmed(&config.data_dir, &reader) {
        let (height, kind, cause) = match find_unarchived_height(archives, &genesis).await {
            Ok(height) if height <= checkpoint.next_height => (height, PruningLimit::Archives, None),
            Ok(_) => (checkpoint.next_height, PruningLimit::Ceremony, None),
            Err(cause) => (Height(1), PruningLimit::Archives, Some(cause)),
        };
        if height < reader.get_earliest_height() {
            let reason = describe_limit(Limit { kind, cause }, height);
            tracing::warn!("{reason}");
            copier.restore_pruned_blocks(height).await.context(reason)?;
        }
        files.write_checkpoint(&checkpoint)?;
    }
    if needs_confirmation && reader.get_tip_height() > Height::ZERO {
        record_confirmed_gap(&config.data_dir)?;
    }

    // Only its parent shows that a block is the first with its `app_height`.
    let parent_height = state.as_ref().map_or(0, |state| state.execution.height - 1);
    let application_height =
        config.application.as_ref().map_or(Height::MAX, |_| Height(parent_height.max(1)));
    ensure!(
        application_height >= reader.get_earliest_height(),
        "the application needs the blocks from height {application_height} on, but those below height {} are \
         pruned here. Delete its state, and name an endpoint with a newer snapshot",
        reader.get_earliest_height()
    );
    let rollback_height = state.as_ref().map_or(Height::MAX, |state| Height(state.rollback_height - 1));

    // If only archives answer, the other nodes may have every block.
    let other_heights = statuses.iter().filter(|status| !status.archive).map(|status| status.earliest_height);
    let own_height = (reader.get_tip_height() > Height::ZERO).then(|| reader.get_earliest_height());
    let first_copied_height =
        Height(other_heights.min().unwrap_or(1).max(1)).min(own_height.unwrap_or(Height::MAX));
    let mut rules = Rules {
        genesis: &genesis,
        reader: &reader,
        archives,
        has_keys,
        retain_blocks: info.retain_blocks,
        saved_height,
        first_copied_height,
        is_lost: &|height| accepts_loss && height < first_copied_height && !reader.has_pruned_block(height),
    };
    if rules.is_exempt_from_archives() {
        forget_confirmed_gap(&config.data_dir)?;
        let lowest_height = Height(statuses.iter().map(|status| status.earliest_height).min().unwrap_or(1));
        rules.retain_blocks =
            Some(limit_to_offered(info.retain_blocks.unwrap_or(u64::MAX), lowest_height, saved_height));
    }
    let fetch_slot = async |height: Height| {
        anyhow::Ok(client.get_finality(height.0, Level::Full).await?.value.header.slot)
    };
    // The search takes a block that no endpoint has as old, so its result is checked.
    let guess_slot = async |height| Ok(fetch_slot(height).await.unwrap_or(0));
    let next_height = reader.get_tip_height() + 1;
    let [ceremony_bound, application_bound] =
        [checkpoint.next_height, application_height.min(rollback_height)]
            .map(|height| std::future::ready(Ok(height)));
    let (first_height, limit) = rules
        .find_first_retained_height(next_height..=saved_height, guess_slot, ceremony_bound, application_bound)
        .await;
    let reason = limit.map(|limit| describe_limit(limit, first_height));
    reason.iter().for_each(|reason| tracing::warn!("{reason}"));

    let copy = async {
        if first_height > next_height {
            ensure!(
                fetch_slot(first_height).await? + TransactionIndex::get_slot_count(&genesis) <= tip.slot,
                "the endpoints have pruned blocks below height {first_height} whose transactions may not have expired"
            );
        }
        if first_height > next_height.max(epoch_first_height) {
            files.write_checkpoint(&checkpoint)?;
        }
        // The file describes a log, so it follows the first block.
        if needs_confirmation && first_height > next_height {
            copier.copy_heights(first_height, first_height).await?;
            record_confirmed_gap(&config.data_dir)?;
        }
        copier.copy_blocks(first_height).await
    };
    copy.await.map_err(|error| reason.into_iter().fold(error, anyhow::Error::context))?;
    if reader.get_earliest_height() > Height(1) {
        CeremonyKeeper::new(reader.clone(), genesis.clone(), files.clone(), None)
            .find_first_needed_height(Some(endpoints), archives)
            .await?;
    }
    Ok(SyncSummary {
        epoch: reader.get_epoch(),
        earliest_height: reader.get_earliest_height(),
        height: reader.get_tip_height(),
        app_height: state.map(|ApplicationState { execution, .. }| execution.app_height),
    })
}

/// Lowers `block_count` if the endpoints have pruned some of those blocks, as for a while after `retain_blocks` is raised or removed.
fn limit_to_offered(block_count: u64, lowest_height: Height, saved_height: Height) -> u64 {
    let offered_count = (saved_height.0 + 1).saturating_sub(lowest_height.0);
    if lowest_height > Height(1) && offered_count < block_count {
        offered_count - offered_count / (SLACK_DIVISOR + 1)
    } else {
        block_count
    }
}

/// Says why more than the retention is copied.
fn describe_limit(limit: Limit, first_height: Height, checkpoint_error: Option<&anyhow::Error>) -> String {
    let cause = match (limit.cause, limit.kind, checkpoint_error) {
        (Some(cause), ..) => format!("{cause:#}"),
        (_, PruningLimit::Archives, _) => {
            "the archives lack them. If no node or backup has the first of them, \
            create the empty file `gap.confirmed` in the data directory, and name a validator that prunes"
                .into()
        }
        (_, PruningLimit::Application, _) => "the application's snapshots need them".into(),
        (_, PruningLimit::Ceremony, Some(error)) => {
            format!("there is no checkpoint of their epoch: {error:#}")
        }
        (_, PruningLimit::Ceremony, None) => "the checkpoint of their epoch is not later".into(),
    };
    format!("the node needs the blocks from height {first_height} on: {cause}")
}
