//! Asks the listed archives which blocks they hold.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tiercert_client::{Endpoints, Options};
use tiercert_config::NodeConfig;
use tiercert_storage::Reader;
use tiercert_types::{Hash, Height};

/// One archive may be lost while a node prunes.
const REQUIRED_ARCHIVE_COUNT: usize = 2;

pub const NO_HEIGHTS: RangeInclusive<Height> = Height(1)..=Height::ZERO;

/// Returns `None` if `config` lists no archive.
pub fn connect_archives(config: &NodeConfig) -> Result<Option<Endpoints>> {
    let archives =
        (!config.archives.is_empty()).then(|| Endpoints::new(&config.archives, Options::default()));
    archives.transpose().context("archives is invalid")
}

/// Whether a height that is damaged in an archive has no copy that the caller could keep.
///
/// Invariant: the archives' damage at such a height is passed over only if they have read every deleted height.
pub type LossFilter<'a> = &'a dyn Fn(Height) -> bool;

/// Whether `reader` has pruned `height`, or skipped it, and cannot restore it.
pub fn is_deleted(reader: &Reader, height: Height) -> bool {
    height < reader.get_earliest_height() && !reader.has_pruned_block(height)
}

pub const ACCEPT_NO_LOSS: LossFilter = &|_| false;

/// Returns the height up to which one archive holds every block but the lost ones, and the id of its process.
async fn query_archive(
    (archives, index): (&Endpoints, usize),
    chain_id: &Hash,
    deleted_heights: &RangeInclusive<Height>,
    is_lost: LossFilter<'_>,
) -> Result<(Height, Option<Hash>)> {
    let status = archives.get_endpoint_status(index).await?;
    ensure!(status.chain_id == Some(*chain_id), "it is a node of another chain");
    ensure!(status.archive && status.earliest_height == 1, "its data directory is not marked as an archive");
    let (mut next_height, intact_height) = (*deleted_heights.start(), Height(status.archived_height));
    // `archived_height` is below `saved_height` only if the next block is damaged.
    let has_loss = status.archived_height < status.saved_height && is_lost(intact_height + 1);
    let archived_height = if has_loss { Height(status.saved_height) } else { intact_height };
    let last_height = archived_height.min(*deleted_heights.end());
    while next_height <= last_height {
        match archives.fetch_intact_height(index, next_height..=last_height).await {
            Ok(height) if height < next_height => return Ok((next_height - 1, status.archive_process_id)),
            Ok(height) => next_height = height.min(last_height) + 1,
            // An archive of release 0.5.0 lacks the route.
            Err(failure) if failure.get_code() == Some("not_found") => {
                return Ok((intact_height, status.archive_process_id));
            }
            Err(failure) => return Err(failure.into()),
        }
    }
    Ok((archived_height, status.archive_process_id))
}

/// What the archives have answered.
pub struct ArchiveHeights {
    /// For each archive that has answered, ascending: the height up to which it holds every block.
    heights: Vec<Height>,
    listed_count: usize,
    failures: Vec<String>,
}

impl ArchiveHeights {
    /// A status covers only the damage that the daily scrub has found. So each archive reads `deleted_heights`, which
    /// are about to lose a copy, from its disk.
    pub async fn fetch(
        archives: Option<&Endpoints>,
        chain_id: &Hash,
        deleted_heights: RangeInclusive<Height>,
        is_lost: LossFilter<'_>,
    ) -> Result<Self> {
        let archives = archives.context("the configuration lists no `archives`")?;
        let listed_count = archives.get_count();
        let queries = (0..listed_count)
            .map(|index| query_archive((archives, index), chain_id, &deleted_heights, is_lost));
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
        Ok(Self { heights, listed_count, failures })
    }

    /// Returns the height up to which two archives, or the only listed one, hold every block.
    pub fn get_archived_height(&self) -> Result<Height> {
        self.get_height_among(self.listed_count)
    }

    /// As [`Self::get_archived_height`], if only those that have answered were listed.
    pub fn get_answered_height(&self) -> Result<Height> {
        self.get_height_among(self.heights.len().max(1))
    }

    fn get_height_among(&self, count: usize) -> Result<Height> {
        let height = self.heights.iter().nth_back(REQUIRED_ARCHIVE_COUNT.min(count) - 1);
        height.copied().with_context(|| self.failures.join("; "))
    }
}

/// See [`ArchiveHeights`].
pub async fn find_archived_height(
    archives: Option<&Endpoints>,
    chain_id: &Hash,
    deleted_heights: RangeInclusive<Height>,
    is_lost: LossFilter<'_>,
) -> Result<Height> {
    ArchiveHeights::fetch(archives, chain_id, deleted_heights, is_lost).await?.get_archived_height()
}
