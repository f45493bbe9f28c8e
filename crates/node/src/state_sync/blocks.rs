//! Copies verified epochs and blocks into a log.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tiercert_client::Endpoints;
use tiercert_protocol::follower::EpochVerifier;
use tiercert_storage::{Reader, Writer};
use tiercert_types::{
    Epoch, EpochInfo, EpochStart, FinalBlock, Genesis, Height, Record, replication::StreamRequest,
};

use crate::{pruning::ceremonies::fetch_from_any, record_stream::RecordStream};

/// Bounds the unsynced bytes, and the work that an interruption loses.
const SYNC_BLOCK_COUNT: u64 = 64;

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
        let (tip, starts) = fetch_from_any(endpoints, fetch).await.context("cannot verify the epochs")?;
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
    pub async fn copy_blocks(mut self, first_height: Height) -> Result<()> {
        let (tip_height, mut failures) = (self.tip.block.header.get_height(), Vec::new());
        for index in (0..self.endpoints.get_count()).cycle() {
            let stored_height = self.reader.get_tip_height();
            if stored_height >= tip_height {
                break;
            }
            let Err(error) = self.copy_range(index, first_height.max(stored_height + 1)).await else {
                continue;
            };
            if error.is::<tiercert_storage::Error>() {
                return Err(error);
            }
            if self.reader.get_tip_height() > stored_height {
                failures.clear();
            }
            failures.push(format!("{}: {error:#}", self.endpoints.get_url(index)));
            if failures.len() > self.endpoints.get_count() {
                self.writer.sync()?;
                let height = first_height.max(stored_height + 1);
                bail!("no endpoint supplies the block at height {height}: {}", failures[1..].join("; "));
            }
        }
        Ok(self.writer.sync()?)
    }

    async fn copy_range(&mut self, endpoint_index: usize, from_height: Height) -> Result<()> {
        let (to_height, epoch) = (self.tip.block.header.get_height(), self.tip.block.header.get_epoch());
        // With the tip's epoch, the stream has only blocks.
        let request = StreamRequest { from_height, to_height: Some(to_height), epoch };
        let mut stream = RecordStream::new(self.endpoints.open_replication_stream(endpoint_index, request));
        let mut verifier = None;
        for height in from_height.iter_through(to_height) {
            let starts =
                &self.starts[..self.starts.partition_point(|start| start.get_first_height() <= height)];
            let current = match verifier.take().filter(|(start_count, _)| *start_count == starts.len()) {
                Some((_, current)) => current,
                None => EpochVerifier::new(self.genesis, starts.last().map(|start| &**start))?,
            };
            let block = verify_block(&current, stream.read_record().await?, height)?;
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
