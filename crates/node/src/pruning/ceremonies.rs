//! Keeps what the `ceremony` thread needs of pruned blocks, and fetches it again if a file is lost.
//!
//! That is the checkpoint of the log's epoch, and the ceremony that dealt the present shares: a validator derives its
//! share from that ceremony and its vote key.

use std::{
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tiercert_client::Endpoints;
use tiercert_dkg::Checkpoint;
use tiercert_storage::Reader;
use tiercert_types::{CeremonyBlock, Epoch, EpochInfo, Genesis, Hash, Height};

use crate::ceremony::{CeremonyFiles, find_dealing_epoch, read_epoch};

/// The copies are read again at this interval, which finds damage.
const CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);

pub struct CeremonyKeeper {
    reader: Reader,
    genesis: Arc<Genesis>,
    files: Arc<CeremonyFiles>,
    /// The log's epoch at the last complete check of the copies, and its time.
    checked: Option<(Epoch, Instant)>,
}

/// Returns the first result of `fetch` that succeeds.
pub async fn fetch_from_any<T>(endpoints: &Endpoints, fetch: impl AsyncFn(usize) -> Result<T>) -> Result<T> {
    let mut failures = Vec::new();
    for index in 0..endpoints.get_count() {
        match fetch(index).await {
            Ok(value) => return Ok(value),
            Err(error) => failures.push(format!("{}: {error:#}", endpoints.get_url(index))),
        }
    }
    bail!("{}", failures.join("; "))
}

/// Returns another node's checkpoint of the epoch `info`, if its `next_height` is within `heights`.
pub async fn fetch_checkpoint(
    endpoints: &Endpoints,
    index: usize,
    (chain_id, info): (&Hash, &EpochInfo),
    heights: RangeInclusive<Height>,
) -> Result<Checkpoint> {
    let checkpoint: Checkpoint = borsh::from_slice(&endpoints.fetch_checkpoint(index, info.epoch).await?)?;
    ensure!(
        heights.contains(&checkpoint.next_height),
        "its checkpoint is at height {}",
        checkpoint.next_height
    );
    ensure!(checkpoint.verify_approvals(chain_id, info), "its checkpoint has an invalid approval");
    Ok(checkpoint)
}

impl CeremonyKeeper {
    pub fn new(reader: Reader, genesis: Arc<Genesis>, files: Arc<CeremonyFiles>) -> Self {
        Self { reader, genesis, files, checked: None }
    }

    /// Returns the height from which the `ceremony` thread needs the log. The earlier blocks that it needs are copied.
    pub async fn find_first_needed_height(&mut self, sources: &Endpoints) -> Result<Height> {
        let (epoch, earliest_height) = (self.reader.get_epoch(), self.reader.get_earliest_height());
        if !self.checked.is_some_and(|(checked, time)| checked == epoch && time.elapsed() < CHECK_INTERVAL) {
            ensure!(self.copy_dealing_ceremony(sources).await?, "the last ceremony is not evaluated yet");
            self.checked = Some((epoch, Instant::now()));
        }
        if let Some(checkpoint) =
            self.files.read_checkpoint(epoch)?.filter(|stored| stored.next_height >= earliest_height)
        {
            return Ok(checkpoint.next_height);
        }
        let (info, first_height) = read_epoch(&self.genesis, &self.reader, epoch)?;
        if first_height >= earliest_height {
            return Ok(first_height);
        }
        let heights = earliest_height..=self.reader.get_tip_height() + 1;
        let fetch = async |index| {
            fetch_checkpoint(sources, index, (&self.genesis.chain_id, &info), heights.clone()).await
        };
        let checkpoint = fetch_from_any(sources, fetch)
            .await
            .with_context(|| format!("the checkpoint of epoch {epoch} is lost"))?;
        self.files.write_checkpoint(&checkpoint).map(|()| checkpoint.next_height)
    }

    /// Returns `false` if the log has all blocks of that ceremony, and the `ceremony` thread has yet to find its start.
    pub async fn copy_dealing_ceremony(&self, sources: &Endpoints) -> Result<bool> {
        let Some(epoch) = find_dealing_epoch(&self.genesis, &self.reader, self.reader.get_epoch())? else {
            return Ok(true);
        };
        let (info, first_height) = read_epoch(&self.genesis, &self.reader, epoch)?;
        let next_start = self.reader.read_epoch_start(epoch + 1)?.context("the next epoch is not stored")?;
        let (last_height, earliest_height) =
            (next_start.last_header.get_height(), self.reader.get_earliest_height());
        let checkpoint = match self.files.read_checkpoint(epoch)? {
            Some(checkpoint) if checkpoint.has_started_change() => checkpoint,
            stored
                if stored.as_ref().map_or(first_height, |stored| stored.next_height) >= earliest_height =>
            {
                return Ok(false);
            }
            _ => {
                let fetch = async |index| {
                    let chain = (&self.genesis.chain_id, &*info);
                    let checkpoint =
                        fetch_checkpoint(sources, index, chain, first_height..=last_height).await?;
                    ensure!(checkpoint.has_started_change(), "its checkpoint precedes the ceremony");
                    Ok(checkpoint)
                };
                let checkpoint = fetch_from_any(sources, fetch)
                    .await
                    .with_context(|| format!("cannot fetch the checkpoint of epoch {epoch}"))?;
                self.files.write_checkpoint(&checkpoint).map(|()| checkpoint)?
            }
        };
        // The certified last block authenticates each earlier one through its hash.
        let mut block_hash = next_start.last_header.compute_hash();
        for height in checkpoint.next_height.iter_through(last_height).rev() {
            block_hash = self.copy_block(height, &block_hash, sources).await?.header.parent_hash;
        }
        self.files.remove_blocks_below(checkpoint.next_height).map(|()| true)
    }

    async fn copy_block(
        &self,
        height: Height,
        block_hash: &Hash,
        sources: &Endpoints,
    ) -> Result<CeremonyBlock> {
        if let Some(block) = self.files.read_block(height)? {
            return Ok(block);
        }
        let fetch = async |index| {
            let block: CeremonyBlock =
                borsh::from_slice(&sources.fetch_ceremony_block(index, height).await?)?;
            ensure!(block.matches_hash(block_hash), "its block is not the final one");
            Ok(block)
        };
        let block = match self.reader.read_final(height) {
            Ok(Some(stored)) => CeremonyBlock::from(&*stored.block),
            _ => fetch_from_any(sources, fetch)
                .await
                .with_context(|| format!("cannot fetch the ceremony's block {height}"))?,
        };
        self.files.write_block(&block).map(|()| block)
    }
}
