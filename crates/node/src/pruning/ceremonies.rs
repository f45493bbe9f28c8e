//! Keeps what the `ceremony` thread needs of pruned blocks, and fetches it again if a file is lost.
//!
//! That is the checkpoint of the log's epoch, and the ceremony that dealt the present shares: a validator derives its
//! share from that ceremony and its vote key.

use std::{
    cell::Cell,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tiercert_api::Ledger;
use tiercert_client::Endpoints;
use tiercert_dkg::{Ceremony, Checkpoint};
use tiercert_storage::Reader;
use tiercert_types::{CeremonyBlock, Epoch, EpochInfo, EpochStart, Genesis, Hash, Height};

use super::{
    checkpoints::{fetch_agreed_checkpoint, fetch_checkpoint},
    hedging::fetch_from_any,
};
use crate::ceremony::{CeremonyFiles, CeremonyThread, attach_stored_blocks, find_dealing_epoch, read_epoch};

/// The copies are read again at this interval, which finds damage.
const CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);

pub struct CeremonyKeeper {
    reader: Reader,
    genesis: Arc<Genesis>,
    files: Arc<CeremonyFiles>,
    /// Those of a running node. The ledger learns of damage.
    node: Option<(Arc<Ledger>, CeremonyThread)>,
    /// The log's epoch at the last complete check of the copies, the epoch that dealt its shares, and the time.
    checked: Option<(Epoch, Option<Epoch>, Instant)>,
    /// The source that has supplied the latest file.
    preferred_index: Cell<usize>,
}

impl CeremonyKeeper {
    pub fn new(
        reader: Reader,
        genesis: Arc<Genesis>,
        files: Arc<CeremonyFiles>,
        node: Option<(Arc<Ledger>, CeremonyThread)>,
    ) -> Self {
        Self { reader, genesis, files, node, checked: None, preferred_index: Cell::new(0) }
    }

    /// Returns `sources`, for a file that the node lacks. Store votes pause from now on, until a check is complete.
    fn report_loss<'a>(&self, sources: Option<&'a Endpoints>) -> Result<&'a Endpoints> {
        self.node.iter().for_each(|(ledger, _)| ledger.set_ceremony_damage(true));
        sources.context("the configuration lists neither `archives` nor `upstreams`")
    }

    async fn fetch_lost_file<T>(
        &self,
        sources: Option<&Endpoints>,
        fetch: impl AsyncFn(&Endpoints, usize) -> Result<T>,
    ) -> Result<T> {
        let sources = self.report_loss(sources)?;
        fetch_from_any(sources, &self.preferred_index, async |index| fetch(sources, index).await).await
    }

    /// Returns the height from which the `ceremony` thread needs the log. The earlier blocks that it needs are copied.
    pub async fn find_first_needed_height(
        &mut self,
        sources: Option<&Endpoints>,
        archives: Option<&Endpoints>,
    ) -> Result<Height> {
        let (epoch, mut uncopied_height) = (self.reader.get_epoch(), None);
        // The `ceremony` thread deletes a checkpoint that it finds false.
        let is_checked = self.checked.is_some_and(|(checked_epoch, dealing_epoch, time)| {
            checked_epoch == epoch
                && time.elapsed() < CHECK_INTERVAL
                && dealing_epoch.is_none_or(|epoch| self.read_checkpoint(epoch).is_some())
        });
        if !is_checked {
            let dealing_epoch = find_dealing_epoch(&self.genesis, &self.reader, epoch)?;
            if let Some(dealing_epoch) = dealing_epoch {
                uncopied_height = self.copy_dealing_ceremony(dealing_epoch, sources).await?;
            }
            self.checked = uncopied_height.is_none().then(|| (epoch, dealing_epoch, Instant::now()));
        }
        let height = self.find_checkpoint_height(epoch, archives.or(sources)).await?;
        Ok(uncopied_height.unwrap_or(height))
    }

    async fn find_checkpoint_height(&self, epoch: Epoch, sources: Option<&Endpoints>) -> Result<Height> {
        let earliest_height = self.reader.get_earliest_height();
        if let Some(stored) =
            self.read_checkpoint(epoch).filter(|stored| stored.next_height >= earliest_height)
        {
            return Ok(stored.next_height);
        }
        let (info, first_height) = read_epoch(&self.genesis, &self.reader, epoch)?;
        if first_height >= earliest_height {
            return Ok(first_height);
        }
        let is_plausible =
            async |height| (earliest_height..=self.reader.get_tip_height() + 1).contains(&height);
        let checkpoint = async {
            fetch_agreed_checkpoint(self.report_loss(sources)?, (&self.genesis.chain_id, &info), is_plausible)
                .await
        };
        let checkpoint =
            checkpoint.await.with_context(|| format!("the checkpoint of epoch {epoch} is lost"))?;
        self.files.write_checkpoint(&checkpoint).map(|()| checkpoint.next_height)
    }

    /// An unreadable file counts as a lost one.
    fn read_checkpoint(&self, epoch: Epoch) -> Option<Checkpoint> {
        self.files.read_checkpoint(epoch).ok()?
    }

    /// Copies or checks the ceremony of `epoch`, which dealt the present shares. If the `ceremony` thread has yet to find
    /// its start in the log, this returns the height from which that thread needs the log.
    async fn copy_dealing_ceremony(
        &self,
        epoch: Epoch,
        sources: Option<&Endpoints>,
    ) -> Result<Option<Height>> {
        let (info, first_height) = read_epoch(&self.genesis, &self.reader, epoch)?;
        let next_start = self.reader.read_epoch_start(epoch + 1)?.context("the next epoch is not stored")?;
        // Read before the file, which the thread writes before it finishes the epoch.
        let is_finished = self.node.as_ref().is_some_and(|(_, thread)| thread.has_finished_epoch(epoch));
        let stored = self.read_checkpoint(epoch);
        let stored_height = stored.as_ref().map_or(first_height, |stored| stored.next_height);
        let start_height = if stored.as_ref().is_some_and(Checkpoint::has_started_change) {
            self.copy_blocks(stored_height, &next_start, sources).await.map(|()| stored_height)?
        } else if stored_height >= self.reader.get_earliest_height() {
            if !is_finished {
                return Ok(Some(stored_height));
            }
            // The thread does not return to a finished epoch, so it would never write the lost file again.
            let first_checkpoint = stored.unwrap_or_else(|| Checkpoint::new(epoch, first_height));
            let checkpoint = self.replay_ceremony(&info, first_checkpoint, &next_start)?;
            self.copy_blocks(checkpoint.next_height, &next_start, sources).await?;
            self.files.write_checkpoint(&checkpoint).map(|()| checkpoint.next_height)?
        } else {
            let fetch = async |sources: &Endpoints, index| {
                let heights = first_height..=next_start.last_header.get_height();
                let is_plausible = async |height| heights.contains(&height);
                let checkpoint =
                    fetch_checkpoint(sources, index, (&self.genesis.chain_id, &info), is_plausible).await?;
                ensure!(checkpoint.has_started_change(), "its checkpoint precedes the ceremony");
                self.copy_blocks(checkpoint.next_height, &next_start, Some(sources)).await?;
                // No signature covers the height of another node's checkpoint, so only a replay verifies it.
                self.replay_ceremony(&info, checkpoint.clone(), &next_start).map(|_| checkpoint)
            };
            let checkpoint = self
                .fetch_lost_file(sources, fetch)
                .await
                .with_context(|| format!("cannot fetch the ceremony of epoch {epoch}"))?;
            self.files.write_checkpoint(&checkpoint).map(|()| checkpoint.next_height)?
        };
        self.files.remove_blocks_below(start_height).map(|()| None)
    }

    /// Replays the blocks from `checkpoint` to the end of its epoch, and returns the last checkpoint. Fails unless they
    /// yield the shares of `next_start`.
    fn replay_ceremony(
        &self,
        info: &Arc<EpochInfo>,
        checkpoint: Checkpoint,
        next_start: &EpochStart,
    ) -> Result<Checkpoint> {
        let first_height = checkpoint.next_height;
        let ceremony = Ceremony::new(&self.genesis, info.clone(), checkpoint);
        let mut ceremony = attach_stored_blocks(ceremony, &self.reader, &self.files);
        for height in first_height.iter_through(next_start.last_header.get_height()) {
            let block = self.read_block(height)?;
            ceremony.apply_block(&block.header, &block.system_data)?;
        }
        ensure!(
            ceremony.get_next_epoch().is_some_and(|next| next.members == next_start.info.members),
            "its checkpoint at height {first_height} does not lead to the next epoch"
        );
        Ok(ceremony.get_checkpoint().clone())
    }

    /// Reads the copy of `height`, or the log's block if the copy is missing or damaged.
    fn read_block(&self, height: Height) -> Result<CeremonyBlock> {
        if let Ok(Some(block)) = self.files.read_block(height) {
            return Ok(block);
        }
        let stored = self.reader.read_final(height)?;
        Ok(CeremonyBlock::from(&*stored.with_context(|| format!("height {height} is not stored"))?.block))
    }

    /// Copies the blocks from `first_height` to the last one before `next_start`, unless their copies are intact.
    async fn copy_blocks(
        &self,
        first_height: Height,
        next_start: &EpochStart,
        sources: Option<&Endpoints>,
    ) -> Result<()> {
        // The certified last block authenticates each earlier one through its hash.
        let mut block_hash = next_start.last_header.compute_hash();
        for height in first_height.iter_through(next_start.last_header.get_height()).rev() {
            block_hash = self.copy_block(height, &block_hash, sources).await?.header.parent_hash;
        }
        Ok(())
    }

    async fn copy_block(
        &self,
        height: Height,
        block_hash: &Hash,
        sources: Option<&Endpoints>,
    ) -> Result<CeremonyBlock> {
        if let Ok(Some(block)) = self.files.read_block(height) {
            return Ok(block);
        }
        let fetch = async |sources: &Endpoints, index| {
            let block: CeremonyBlock =
                borsh::from_slice(&sources.fetch_ceremony_block(index, height).await?)?;
            ensure!(block.matches_hash(block_hash), "its block is not the final one");
            Ok(block)
        };
        let block = match self.reader.read_final(height) {
            Ok(Some(stored)) => CeremonyBlock::from(&*stored.block),
            _ => self
                .fetch_lost_file(sources, fetch)
                .await
                .with_context(|| format!("cannot fetch the ceremony's block {height}"))?,
        };
        self.files.write_block(&block).map(|()| block)
    }
}
