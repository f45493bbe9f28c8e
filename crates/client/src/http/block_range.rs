//! Consecutive blocks, authenticated by the certificate of the last one.

use std::{collections::VecDeque, sync::atomic::AtomicUsize, time::SystemTime};

use tiercert_types::{Block, Finality, Header, Level, MAX_BLOCK_BYTES};

use super::{
    Client, Error, Failure, Served, VerifiedBlock,
    block::BlockResponse,
    download::Delivery,
    transport::{MAX_RESPONSE_BYTES, fetch_large_body},
};
use crate::Height;

const MAX_RANGE_LENGTH: usize = 1000;
/// A [`BlockReader`] reads ahead of a block that is this many slots and milliseconds old.
const MIN_LAG_SLOT_COUNT: u64 = 4;
const MIN_LAG_MS: u64 = 1000;
/// After a failed range, as from an older node, it reads this many blocks singly.
const SINGLE_BLOCK_COUNT: u64 = 100;

#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct BlockRange {
    /// Consecutive, and never empty.
    pub blocks: Vec<VerifiedBlock>,
    /// That of the last block.
    pub finality: Finality,
}

/// Fetches the blocks of consecutive finality objects: in ranges of growing length while those are old, and otherwise singly.
pub struct BlockReader {
    client: Client,
    level: Level,
    blocks: VecDeque<VerifiedBlock>,
    range_length: usize,
    first_range_height: Height,
}

impl BlockReader {
    /// It reads ahead only blocks that have reached `level`.
    pub fn new(client: Client, level: Level) -> Self {
        Self { client, level, blocks: VecDeque::new(), range_length: 1, first_range_height: 0 }
    }

    /// As [`Client::get_block`].
    pub async fn get_block(&mut self, finality: &Finality) -> Result<VerifiedBlock, Error> {
        let Header { height, slot, .. } = finality.header;
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let lag_slot_count =
            self.client.get_genesis().get_slot_at(now_ms.saturating_sub(MIN_LAG_MS)).saturating_sub(slot);
        if self.blocks.is_empty() && lag_slot_count >= MIN_LAG_SLOT_COUNT && height >= self.first_range_height
        {
            let length = self.range_length;
            self.range_length = MAX_RANGE_LENGTH.min(2 * length);
            if length > 1 {
                match self.client.get_blocks(height, length, self.level).await {
                    Ok(range) => self.blocks = range.value.blocks.into(),
                    Err(_) => {
                        (self.range_length, self.first_range_height) =
                            (1, height.saturating_add(SINGLE_BLOCK_COUNT))
                    }
                }
            }
        }
        if let Some(block) = self.blocks.pop_front_if(|block| block.header == finality.header) {
            return Ok(block);
        }
        self.blocks.clear();
        Ok(self.client.get_block(finality).await?.value)
    }
}

impl Client {
    /// Returns up to `limit` blocks from `from_height` on that have reached `level`, with one check of a certificate.
    ///
    /// An endpoint sends at least one block, and at most 1,000 or 8 MiB, so a short range does not mark the
    /// chain's end. If no endpoint has `from_height` yet, each fails with `not_found`.
    pub async fn get_blocks(
        &self,
        from_height: Height,
        limit: usize,
        level: Level,
    ) -> Result<Served<BlockRange>, Error> {
        let path = &format!("/v1/blocks?from_height={from_height}&limit={limit}&level={level}&format=binary");
        let (total_bytes, timeout) = (&AtomicUsize::new(0), self.endpoints.get_request_timeout());
        let download = |index: usize, _| async move {
            let request = self.endpoints.list[index].get(path);
            let body =
                fetch_large_body(request, timeout, MAX_BLOCK_BYTES + MAX_RESPONSE_BYTES, total_bytes).await?;
            let (mut remaining, mut blocks) = (&body[..], Vec::new());
            while !remaining.is_empty() && blocks.len() <= limit {
                let (header, entries): (Header, Vec<u8>) =
                    borsh::BorshDeserialize::deserialize(&mut remaining).map_err(Failure::from_invalid)?;
                blocks.push(BlockResponse {
                    header,
                    transactions: Block::decode_transactions(&entries.into()).collect(),
                });
            }
            if !(1..=limit).contains(&blocks.len()) {
                return Err(Failure::Invalid(format!(
                    "expected 1 to {limit} blocks, received {}",
                    blocks.len()
                )));
            }
            let last_height = from_height.saturating_add(blocks.len() as u64 - 1);
            let finality = self.fetch_finality(index, Some(last_height), level).await?;
            let mut expected_hash = finality.block_hash;
            for (offset, block) in blocks.iter().enumerate().rev() {
                if block.header.compute_hash() != expected_hash {
                    let height = from_height + offset as u64;
                    return Err(Failure::Invalid(format!(
                        "block {height} does not have block_hash {expected_hash}"
                    )));
                }
                expected_hash = block.header.parent_hash;
            }
            let delivery = Delivery::Blocks(blocks.len() as u32);
            let blocks = blocks.into_iter().map(BlockResponse::check_body).collect::<Result<_, _>>()?;
            Ok((BlockRange { blocks, finality }, delivery))
        };
        self.download(self.get_options().hedge_delay, total_bytes, None, download).await
    }
}
