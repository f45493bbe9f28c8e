//! Asks the listed archives which blocks they hold.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tiercert_client::{Endpoints, Options};
use tiercert_config::NodeConfig;
use tiercert_storage::Reader;
use tiercert_types::{Hash, Height, Status};

/// One archive may be lost while a node prunes.
const REQUIRED_ARCHIVE_COUNT: usize = 2;

/// Returns `None` if `config` lists no archive.
pub fn connect_archives(config: &NodeConfig, reader: &Reader) -> Result<Option<Endpoints>> {
    if config.archives.is_empty() {
        return Ok(None);
    }
    let path = config.data_dir.display();
    ensure!(
        !reader.is_archive(),
        "{path} is marked as an archive, which never prunes: remove `archives` from the configuration"
    );
    let archives = Endpoints::new(&config.archives, Options::default()).context("archives is invalid")?;
    let urls = BTreeSet::from_iter((0..archives.get_count()).map(|index| archives.get_url(index)));
    ensure!(urls.len() == config.archives.len(), "archives lists a URL twice");
    Ok(Some(archives))
}

fn check_archive(status: &Status, chain_id: &Hash) -> Result<Height> {
    ensure!(status.chain_id == Some(*chain_id), "it is a node of another chain");
    ensure!(status.archive && status.earliest_height == 1, "its data directory is not marked as an archive");
    Ok(Height(status.archived_height))
}

/// Returns the height up to which two of `archives`, or the only one, hold every block.
pub async fn find_archived_height(archives: &Endpoints, chain_id: &Hash) -> Result<Height> {
    let fetch_height = async |index| check_archive(&archives.get_endpoint_status(index).await?, chain_id);
    let (mut heights, mut failures) = (Vec::new(), Vec::new());
    for (index, result) in join_all((0..archives.get_count()).map(fetch_height)).await.into_iter().enumerate()
    {
        match result {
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
