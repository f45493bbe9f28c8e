//! Asks the listed archives which blocks they hold.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tiercert_client::{Endpoints, Options};
use tiercert_config::NodeConfig;
use tiercert_types::{Hash, Height};

/// One archive may be lost while a node prunes.
const REQUIRED_ARCHIVE_COUNT: usize = 2;

/// Returns `None` if `config` lists no archive.
pub fn connect_archives(config: &NodeConfig) -> Result<Option<Endpoints>> {
    let archives =
        (!config.archives.is_empty()).then(|| Endpoints::new(&config.archives, Options::default()));
    archives.transpose().context("archives is invalid")
}

/// Returns the height up to which one archive holds every block, and the id of its process.
async fn query_archive(
    (archives, index): (&Endpoints, usize),
    chain_id: &Hash,
    deleted_heights: &RangeInclusive<Height>,
) -> Result<(Height, Option<Hash>)> {
    let status = archives.get_endpoint_status(index).await?;
    ensure!(status.chain_id == Some(*chain_id), "it is a node of another chain");
    ensure!(status.archive && status.earliest_height == 1, "its data directory is not marked as an archive");
    let (mut next_height, archived_height) = (*deleted_heights.start(), Height(status.archived_height));
    let last_height = archived_height.min(*deleted_heights.end());
    while next_height <= last_height {
        match archives.fetch_intact_height(index, next_height..=last_height).await {
            Ok(height) if height < next_height => return Ok((next_height - 1, status.archive_process_id)),
            Ok(height) => next_height = height.min(last_height) + 1,
            // An archive of release 0.5.0 lacks the route.
            Err(failure) if failure.get_code() == Some("not_found") => break,
            Err(failure) => return Err(failure.into()),
        }
    }
    Ok((archived_height, status.archive_process_id))
}

/// Returns the height up to which two of `archives`, or the only one, hold every block.
///
/// A status covers only the damage that the daily scrub has found. So each archive reads `deleted_heights`, whose copy
/// the caller is about to delete, from its disk.
pub async fn find_archived_height(
    archives: Option<&Endpoints>,
    chain_id: &Hash,
    deleted_heights: RangeInclusive<Height>,
) -> Result<Height> {
    let archives = archives.context("the configuration lists no `archives`")?;
    let queries =
        (0..archives.get_count()).map(|index| query_archive((archives, index), chain_id, &deleted_heights));
    let (mut heights, mut failures, mut process_ids) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (index, answer) in join_all(queries).await.into_iter().enumerate() {
        let url = archives.get_url(index);
        match answer {
            Ok((height, process_id)) if process_ids.insert(process_id) => heights.push(height),
            Ok(_) => failures.push(format!("the archive {url}: it is the same node as an earlier URL")),
            Err(error) => failures.push(format!("the archive {url}: {error:#}")),
        }
    }
    heights.sort_unstable();
    match heights.iter().nth_back(REQUIRED_ARCHIVE_COUNT.min(archives.get_count()) - 1) {
        Some(&height) => Ok(height),
        None => bail!("{}", failures.join("; ")),
    }
}
