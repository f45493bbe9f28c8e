//! `sync-state`: gives a stopped node the recent blocks and the application's state, without the history before them.
//!
//! Every step is verified from the genesis, and the command can be repeated after any interruption. It writes no vote
//! and no floor, so the node's next start follows the restart rule as after any absence.

mod blocks;
mod snapshots;

use std::{cmp::Reverse, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use tiercert_client::{Client, Options};
use tiercert_config::{NodeConfig, NodeSetup, check_directory_owner, load_node};
use tiercert_storage::Reader;
use tiercert_types::{Epoch, Genesis, Header, Height, Level, TransactionIndex};
use tokio::runtime::Builder;

use self::{blocks::BlockCopier, snapshots::restore_application};
use crate::{
    ceremony::CeremonyFiles,
    pruning::{
        archives::{connect_archives, find_archived_height},
        ceremonies::{CeremonyKeeper, MAX_CHECKPOINT_LEAD, fetch_checkpoint, fetch_from_any},
        index_horizon::limit_to_index_horizon,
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
    check_directory_owner(&config.data_dir)?;
    let runtime = Builder::new_current_thread().enable_all().build().context("cannot create a runtime")?;
    let client = Client::new(genesis.clone(), urls, Options::default())?;
    let store = open_store(&config, &genesis, keys.map(|keys| keys.vote_key))?;
    runtime.block_on(run_sync(&config, genesis, store, &client, urls))
}

/// Returns the highest saved block that an endpoint proves, and a client that tries the highest endpoints first. The
/// others would make each request wait. A halted chain has such a block too.
async fn find_saved_tip(client: &Client, urls: &[String]) -> Result<(Header, Client)> {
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
            Ok(served) => return Ok((served.value.header, client)),
            Err(cause) => error = cause.into(),
        }
    }
    Err(error)
}

async fn run_sync(
    config: &NodeConfig,
    genesis: Arc<Genesis>,
    store: Store,
    client: &Client,
    urls: &[String],
) -> Result<SyncSummary> {
    let Store { writer, reader, .. } = store;
    let execution = match config.application.as_ref().filter(|_| !reader.is_archive()) {
        Some(application) => restore_application(&application.load_options(&genesis)?, client).await?,
        None => None,
    };
    // The tip is read after the slow restoration, since the endpoints prune meanwhile.
    let (tip, client) = &find_saved_tip(client, urls).await?;
    let tip_height = tip.get_height();
    let copier = BlockCopier::prepare(&genesis, client.get_endpoints(), writer, &reader, tip_height).await?;
    let (info, epoch_first_height) = copier.get_tip_epoch();
    let files =
        Arc::new(CeremonyFiles { config: config.clone(), vote_key: None, secrets: Default::default() });

    let retain_blocks = info.retain_blocks.filter(|_| !reader.is_archive());
    let mut first_height = retain_blocks.map_or(Height(1), |count| tip_height.saturating_sub(count) + 1);
    if config.application.is_some() {
        // Only its parent shows that a block is the first with its `app_height`.
        let parent_height = execution.as_ref().map_or(0, |execution| execution.height - 1);
        let (needed_height, earliest_height) = (Height(parent_height.max(1)), reader.get_earliest_height());
        ensure!(
            needed_height >= earliest_height,
            "the application needs the blocks from height {needed_height} on, but those below height {earliest_height} are \
             pruned here. Delete its state, and name an endpoint with a newer snapshot"
        );
        first_height = first_height.min(needed_height);
    }
    let mut checkpoint = None;
    if first_height > epoch_first_height.max(reader.get_tip_height() + 1) {
        let (endpoints, chain) = (client.get_endpoints(), (&genesis.chain_id, &*info));
        let fetch = async |index| {
            fetch_checkpoint(endpoints, index, chain, epoch_first_height..=tip_height + MAX_CHECKPOINT_LEAD)
                .await
        };
        // Without one, the node evaluates the whole epoch.
        first_height = match fetch_from_any(endpoints, fetch).await {
            Ok(fetched) => first_height.min(checkpoint.insert(fetched).next_height),
            Err(error) => {
                tracing::warn!(
                    "no endpoint has a checkpoint, so all blocks of epoch {} are copied: {error:#}",
                    info.epoch
                );
                epoch_first_height
            }
        };
    }
    first_height = find_index_start(&genesis, client, first_height, tip).await?;
    check_archived(config, &genesis, &reader, first_height).await?;
    checkpoint.map_or(Ok(()), |checkpoint| files.write_checkpoint(&checkpoint))?;
    copier.copy_blocks(first_height).await?;
    if reader.get_earliest_height() > Height(1) {
        CeremonyKeeper::new(reader.clone(), genesis, files, None)
            .find_first_needed_height(Some(client.get_endpoints()))
            .await?;
    }
    Ok(SyncSummary {
        epoch: reader.get_epoch(),
        earliest_height: reader.get_earliest_height(),
        height: reader.get_tip_height(),
        app_height: execution.map(|execution| execution.app_height),
    })
}

/// Returns the highest height up to `max_height` from which the transaction index at `tip` is complete.
async fn find_index_start(
    genesis: &Genesis,
    client: &Client,
    max_height: Height,
    tip: &Header,
) -> Result<Height> {
    let fetch_slot = async |height: Height| {
        anyhow::Ok(client.get_finality(height.0, Level::Full).await?.value.header.slot)
    };
    // The search takes a block that no endpoint has as old, so its result is checked.
    let guess_slot = async |height| Ok(fetch_slot(height).await.unwrap_or(0));
    let height =
        limit_to_index_horizon(genesis, Height(1)..=max_height, tip.get_height(), guess_slot).await?;
    let is_old = height == Height(1)
        || fetch_slot(height).await? + TransactionIndex::get_slot_count(genesis) <= tip.slot;
    ensure!(
        is_old,
        "the endpoints have pruned blocks below height {height} whose transactions may not have expired"
    );
    Ok(height)
}

/// A gap before `first_height` prunes the stored blocks, which may be their last copy.
async fn check_archived(
    config: &NodeConfig,
    genesis: &Genesis,
    reader: &Reader,
    first_height: Height,
) -> Result<()> {
    let stored_height = reader.get_tip_height();
    if stored_height == Height::ZERO || first_height <= stored_height + 1 {
        return Ok(());
    }
    let context = format!("the blocks up to height {stored_height} would be pruned");
    let archives = connect_archives(config)?
        .with_context(|| format!("{context}, but the configuration lists no `archives`"))?;
    let archived_height =
        find_archived_height(&archives, &genesis.chain_id).await.context(context.clone())?;
    ensure!(
        archived_height >= stored_height,
        "{context}, but the archives hold only those up to height {archived_height}"
    );
    Ok(())
}
