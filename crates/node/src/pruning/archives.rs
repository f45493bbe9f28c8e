//! Asks the listed archives which blocks they hold.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tiercert_client::{Endpoints, Options};
use tiercert_config::NodeConfig;
use tiercert_types::{Hash, Height, Status};

/// One archive may be lost while a node prunes.
const REQUIRED_ARCHIVE_COUNT: usize = 2;

/// Returns `None` if `config` lists no archive.
pub fn connect_archives(config: &NodeConfig) -> Result<Option<Endpoints>> {
    let archives =
        (!config.archives.is_empty()).then(|| Endpoints::new(&config.archives, Options::default()));
    archives.transpose().context("archives is invalid")
}

/// Adds the archive to `process_ids`. One node can have several URLs.
fn check_archive(
    status: &Status,
    chain_id: &Hash,
    process_ids: &mut BTreeSet<Option<Hash>>,
) -> Result<Height> {
    ensure!(status.chain_id == Some(*chain_id), "it is a node of another chain");
    ensure!(status.archive && status.earliest_height == 1, "its data directory is not marked as an archive");
    ensure!(process_ids.insert(status.archive_process_id), "it is the same node as an earlier URL");
    Ok(Height(status.archived_height))
}

/// Returns the height up to which two of `archives`, or the only one, hold every block.
pub async fn find_archived_height(archives: &Endpoints, chain_id: &Hash) -> Result<Height> {
    let statuses = join_all((0..archives.get_count()).map(|index| archives.get_endpoint_status(index))).await;
    let (mut heights, mut failures, mut process_ids) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (index, status) in statuses.into_iter().enumerate() {
        match status.map_err(Into::into).and_then(|status| check_archive(&status, chain_id, &mut process_ids))
        {
            Ok(height) => heights.push(height),
            Err(error) => failures.push(format!("the archive {}: {error:#}", archives.get_url(index))),
        }
    }
    heights.sort_unstable();
    match heights.iter().nth_back(REQUIRED_ARCHIVE_COUNT.min(archives.get_count()) - 1) {
        Some(&height) => Ok(height),
        None => bail!("{}", failures.join("; ")),
    }
}
