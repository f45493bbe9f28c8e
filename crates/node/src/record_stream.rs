//! Reads the blocks and epochs of one replication stream.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use tiercert_client::Failure;
use tiercert_types::{
    FinalBlock, Record,
    replication::{Frame, FrameDecoder},
};
use tokio::time::timeout;

/// It allows the largest default block on a link of 2.3 Mbit/s.
const RECORD_TIMEOUT: Duration = Duration::from_secs(30);

pub struct RecordStream<'a> {
    chunks: BoxStream<'a, Result<Bytes, Failure>>,
    decoder: FrameDecoder,
}

impl<'a> RecordStream<'a> {
    pub fn new(chunks: BoxStream<'a, Result<Bytes, Failure>>) -> Self {
        Self { chunks, decoder: FrameDecoder::default() }
    }

    /// Returns a `Record::Final` or a `Record::EpochStart`, not yet verified.
    pub async fn read_record(&mut self) -> Result<Record> {
        timeout(RECORD_TIMEOUT, self.wait_for_record()).await?
    }

    async fn wait_for_record(&mut self) -> Result<Record> {
        let mut preliminary_block = None;
        loop {
            match self.decoder.take_frame()? {
                None => self.decoder.append(&self.chunks.next().await.context("the stream ended early")??),
                Some(Frame::Heartbeat | Frame::Saved(_)) => {}
                Some(Frame::Error(message)) => {
                    bail!("the upstream ended the stream: {:?}", format!("{message:.200}"))
                }
                Some(Frame::EpochStart(start)) => return Ok(Record::EpochStart(start)),
                Some(Frame::Final(block)) => return Ok(Record::Final(block)),
                Some(Frame::Preliminary { block, aggregate }) => {
                    _ = preliminary_block.get_or_insert((block, aggregate))
                }
                Some(Frame::Full(full)) => {
                    let (block, preliminary) =
                        preliminary_block.context("a full certificate precedes its block")?;
                    return Ok(Record::Final(FinalBlock { block, preliminary, full }));
                }
            }
        }
    }
}
