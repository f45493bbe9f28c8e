//! Copies verified epochs and blocks into a log.

use std::{cell::Cell, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use tiercert_client::Endpoints;
use tiercert_protocol::follower::EpochVerifier;
use tiercert_storage::{Reader, Writer};
use tiercert_types::{
    Epoch, EpochInfo, EpochStart, FinalBlock, Genesis, Height, Record, replication::StreamRequest,
};

use tokio::time::{Instant, timeout_at};

use crate::{pruning::hedging::fetch_from_any, record_stream::RecordStream};

/// Bounds the unsynced bytes, and the work that an interruption loses.
const SYNC_BLOCK_COUNT: u64 = 64;
/// The next endpoint takes over from one that supplies fewer than this many blocks in each block interval.
const MIN_BLOCKS_PER_INTERVAL: u64 = 16;
/// The time over which that is measured. It doubles after each round of the endpoints, since the own link may be the limit.
const FIRST_RATE_PERIOD: Duration = Duration::from_secs(3);
const MAX_RATE_PERIOD: Duration = Duration::from_secs(48);

pub struct BlockCopier<'a> {
    genesis: &'a Genesis,
    endpoints: &'a Endpoints,
    writer: Writer,
    reader: &'a Reader,
    tip: FinalBlock,
    /// Those of the epochs from 1 to that of `tip`.
    starts: Vec<Arc<EpochStart>>,
}

impl<'a> BlockCopier<'a> {
    /// Verifies the handovers from the genesis to the block at `tip_height`.
    pub async fn prepare(
        genesis: &'a Genesis,
        endpoints: &'a Endpoints,
        writer: Writer,
        reader: &'a Reader,
        tip_height: Height,
    ) -> Result<Self> {
        let fetch = async |index| {
            let request =
                StreamRequest { from_height: tip_height, to_height: Some(tip_height), epoch: Epoch::ZERO };
            let mut stream = RecordStream::new(endpoints.open_replication_stream(index, request));
            let (mut verifier, mut starts) = (EpochVerifier::new(genesis, None)?, Vec::new());
            loop {
                match stream.read_record().await? {
                    Record::EpochStart(start) => {
                        verifier.verify_handover(&start)?;
                        verifier = EpochVerifier::new(genesis, Some(&start))?;
                        starts.push(start);
                    }
                    record => return Ok((verify_block(&verifier, record, tip_height)?, starts)),
                }
            }
        };
        let (tip, starts) =
            fetch_from_any(endpoints, &Cell::new(0), fetch).await.context("cannot verify the epochs")?;
        Ok(Self { genesis, endpoints, writer, reader, tip, starts })
    }

    /// Also returns the first height of that epoch.
    pub fn get_tip_epoch(&self) -> (Arc<EpochInfo>, Height) {
        let get_first_epoch = || (Arc::new(self.genesis.into()), Height(1));
        self.starts
            .last()
            .map_or_else(get_first_epoch, |start| (start.info.clone(), start.get_first_height()))
    }

    /// Afterwards the log has every block from `first_height` to the tip. It skips ahead if it ends below that range.
    pub async fn copy_blocks(&mut self, first_height: Height) -> Result<()> {
        self.copy_heights(
            first_height.max(self.reader.get_tip_height() + 1),
            self.tip.block.header.get_height(),
        )
        .await
    }

    /// Copies the pruned blocks from `first_height` on again. After an interruption they are all still pruned.
    pub async fn restore_pruned_blocks(&mut self, first_height: Height) -> Result<()> {
        self.copy_heights(first_height, self.reader.get_earliest_height() - 1).await?;
        Ok(self.writer.lower_earliest_height(first_height)?)
    }

    pub async fn copy_heights(&mut self, mut next_height: Height, last_height: Height) -> Result<()> {
        let (endpoint_count, mut failures) = (self.endpoints.get_count(), Vec::new());
        let (mut index, mut rate_period) = (0, FIRST_RATE_PERIOD);
        while next_height <= last_height {
            let previous_height = next_height;
            let result = self.copy_range(index, &mut next_height, last_height, rate_period).await;
            if next_height > previous_height {
                failures.clear();
            }
            match result {
                Err(error) if error.is::<tiercert_storage::Error>() => return Err(error),
                Err(error) => failures.push(format!("{}: {error:#}", self.endpoints.get_url(index))),
                Ok(()) => failures.clear(),
            }
            if failures.len() > endpoint_count {
                self.writer.sync()?;
                bail!("no endpoint supplies the block at height {next_height}: {}", failures[1..].join("; "));
            }
            index = (index + 1) % endpoint_count;
            if index == 0 {
                rate_period = MAX_RATE_PERIOD.min(2 * rate_period);
            }
        }
        Ok(self.writer.sync()?)
    }

    /// Advances `next_height`, until it passes `to_height` or the endpoint is too slow.
    async fn copy_range(
        &mut self,
        endpoint_index: usize,
        next_height: &mut Height,
        to_height: Height,
        rate_period: Duration,
    ) -> Result<()> {
        let (from_height, epoch) = (*next_height, self.tip.block.header.get_epoch());
        // With the tip's epoch, the stream has only blocks.
        let request = StreamRequest { from_height, to_height: Some(to_height), epoch };
        let mut stream = RecordStream::new(self.endpoints.open_replication_stream(endpoint_index, request));
        let period_block_count = (MIN_BLOCKS_PER_INTERVAL * rate_period.as_millis() as u64)
            .div_ceil(self.genesis.block_interval_ms);
        let (mut verifier, mut deadline) = (None, Instant::now());
        for height in from_height.iter_through(to_height) {
            if height.distance_from(from_height) % period_block_count == 0 {
                deadline = Instant::now() + rate_period;
            }
            let Ok(record) = timeout_at(deadline, stream.read_record()).await else {
                ensure!(
                    height > from_height || rate_period < MAX_RATE_PERIOD,
                    "it sent no block in {rate_period:?}"
                );
                return Ok(());
            };
            let starts =
                &self.starts[..self.starts.partition_point(|start| start.get_first_height() <= height)];
            let current = match verifier.take().filter(|(start_count, _)| *start_count == starts.len()) {
                Some((_, current)) => current,
                None => EpochVerifier::new(self.genesis, starts.last().map(|start| &**start))?,
            };
            let block = verify_block(&current, record?, height)?;
            verifier = Some((starts.len(), current));
            let missing_starts =
                starts.iter().filter(|start| start.info.epoch > self.reader.get_epoch()).cloned();
            if height > self.reader.get_tip_height() + 1 {
                self.writer.skip_to_block(&block, height, Vec::from_iter(missing_starts))?;
            } else {
                self.writer.append(&Vec::from_iter(
                    missing_starts.map(Record::EpochStart).chain([Record::Final(block)]),
                ))?;
            }
            *next_height = height + 1;
            if height.0 % SYNC_BLOCK_COUNT == 0 {
                self.writer.sync()?;
            }
        }
        Ok(())
    }
}

fn verify_block(verifier: &EpochVerifier, record: Record, height: Height) -> Result<FinalBlock> {
    let Record::Final(block) = record else { bail!("the stream lacks height {height}") };
    ensure!(block.block.header.get_height() == height, "the stream lacks height {height}");
    verifier.verify_block(&block.block, &block.preliminary, Some(&block.full))?;
    Ok(block)
}
