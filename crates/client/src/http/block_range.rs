//! Consecutive blocks, authenticated by the certificate of the last one.

use std::sync::atomic::AtomicUsize;

use tiercert_types::{Finality, Level};

use super::{
    Client, Error, Failure, MAX_BLOCK_JSON_BYTES, Served, VerifiedBlock, block::BlockResponse,
    transport::fetch_large_json,
};
use crate::Height;

#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct BlockRange {
    /// Consecutive, and never empty.
    pub blocks: Vec<VerifiedBlock>,
    /// That of the last block.
    pub finality: Finality,
}

impl Client {
    /// Returns up to `limit` blocks from `from_height` on that have reached `level`, with one check of a certificate.
    ///
    /// An endpoint sends at least one block, and at most 1,000 or 8 MiB of JSON, so a short range does not mark the
    /// chain's end. If no endpoint has `from_height` yet, each fails with `not_found`.
    pub async fn get_blocks(
        &self,
        from_height: Height,
        limit: usize,
        level: Level,
    ) -> Result<Served<BlockRange>, Error> {
        let path = &format!("/v1/blocks?from_height={from_height}&limit={limit}&level={level}");
        let (total_bytes, timeout) = (&AtomicUsize::new(0), self.endpoints.get_request_timeout());
        let download = |index: usize| async move {
            let request = self.endpoints.list[index].get(path);
            let blocks: Vec<BlockResponse> =
                fetch_large_json(request, timeout, MAX_BLOCK_JSON_BYTES, total_bytes).await?;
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
            let blocks = blocks.into_iter().map(BlockResponse::check_body).collect::<Result<_, _>>()?;
            Ok(BlockRange { blocks, finality })
        };
        self.endpoints.request_with_hedging(self.get_options().hedge_delay, total_bytes, None, download).await
    }
}
