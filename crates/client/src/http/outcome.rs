//! Proving whether a transaction was included.
//!
//! A block may hold a transaction only if `slot_time <= expires_at_ms <= slot_time + 125 s`, and slots
//! strictly increase. So the blocks of that window, and one later header, decide. A 404 decides nothing.

use std::time::Duration;

use crate::Height;
use futures::{StreamExt, stream};
use serde::Serialize;
use tiercert_types::{Finality, Hash, Header, Level, MAX_BLOCK_EXPIRY_MS, TransactionProof};
use tokio::time::{Instant, timeout_at};

use super::{Client, Error, Failure, VerifiedBlock};

const MAX_CONCURRENT_REQUESTS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    Included {
        #[serde(flatten)]
        proof: Box<TransactionProof>,
    },
    /// No block holds the transaction, and none ever will: the block at `height` is past its expiry.
    NeverIncluded { height: Height },
    /// No block up to `height` holds the transaction, but a later one may.
    Pending { height: Height },
}

impl Client {
    /// Returns the outcome of a transaction, by the blocks that have reached `level`.
    ///
    /// `expires_at_ms` must be the expiry that `id` was computed from. Another value selects the wrong window.
    pub async fn get_outcome(&self, id: &Hash, expires_at_ms: u64, level: Level) -> Result<Outcome, Error> {
        let lookup = tokio::time::timeout(2 * self.get_options().hedge_delay, self.get_proof(id, level));
        if let Ok(Ok(proof)) = lookup.await {
            return Ok(Outcome::Included { proof: Box::new(proof.value) });
        }
        let mut anchor = self.find_highest_header(expires_at_ms, level).await?;
        let is_expired = self.get_slot_time_ms(&anchor) > expires_at_ms;
        if is_expired {
            anchor = self.find_first_header_after(expires_at_ms, anchor, level).await?;
        }
        let window_start_ms = expires_at_ms.saturating_sub(MAX_BLOCK_EXPIRY_MS);
        Ok(match self.find_transaction(id, &anchor, window_start_ms).await? {
            Some((block, index)) => {
                let finality = self.get_finality(block.header.height, level).await?.value;
                Outcome::Included { proof: Box::new(block.build_proof(index, finality)) }
            }
            None if is_expired => Outcome::NeverIncluded { height: anchor.height },
            None => Outcome::Pending { height: anchor.height },
        })
    }

    fn get_slot_time_ms(&self, header: &Header) -> u64 {
        self.get_genesis().get_slot_time_ms(header.slot)
    }

    /// Returns a verified header later than `time_ms`, or else the highest that any endpoint has. Once one
    /// endpoint has answered, the others get `hedge_delay` to do better.
    async fn find_highest_header(&self, time_ms: u64, level: Level) -> Result<Header, Error> {
        let mut answers = stream::iter(0..self.endpoints.get_count())
            .map(|index| async move { (index, self.fetch_tip(index, level).await) })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS);
        let (mut headers, mut errors) = (Vec::new(), Vec::new());
        let mut deadline = Instant::now() + Duration::from_secs(u32::MAX.into());
        while let Ok(Some((index, answer))) = timeout_at(deadline, answers.next()).await {
            match answer {
                Ok(Finality { header, .. }) if self.get_slot_time_ms(&header) > time_ms => return Ok(header),
                Ok(Finality { header, .. }) => {
                    deadline = deadline.min(Instant::now() + self.get_options().hedge_delay);
                    headers.push(header);
                }
                Err(failure) => errors.push(self.endpoints.create_error(index, failure)),
            }
        }
        headers.into_iter().max_by_key(|header| header.height).ok_or(Error::Endpoints(errors))
    }

    /// A validator without a quorum refuses `latest`, but still serves the height that its status names.
    async fn fetch_tip(&self, index: usize, level: Level) -> Result<Finality, Failure> {
        let refusal = match self.fetch_finality(index, None, level).await {
            Err(refusal @ Failure::Refused { .. }) => refusal,
            result => return result,
        };
        let status = self.endpoints.get_endpoint_status(index).await?;
        let height = match level {
            Level::Preliminary => status.preliminary_height,
            Level::Full => status.full_height,
            Level::Saved => status.saved_height,
        };
        self.fetch_finality(index, Some(height), level).await.or(Err(refusal))
    }

    /// Bisects for the lowest header later than `time_ms`, given that `upper` is later.
    async fn find_first_header_after(
        &self,
        time_ms: u64,
        mut upper: Header,
        level: Level,
    ) -> Result<Header, Error> {
        // Each height uses at least one slot, so no height below `lower` can be the answer.
        let slot_count = upper.slot.saturating_sub(self.get_genesis().get_slot_at(time_ms));
        let mut lower = upper.height.saturating_sub(slot_count).max(1);
        while lower < upper.height {
            let header = self.get_finality(lower.midpoint(upper.height), level).await?.value.header;
            if self.get_slot_time_ms(&header) > time_ms {
                upper = header;
            } else {
                lower = header.height + 1;
            }
        }
        Ok(upper)
    }

    /// Searches the blocks from `anchor` down to the first one before `window_start_ms`. Parent hashes
    /// authenticate them, so no signature is verified.
    async fn find_transaction(
        &self,
        id: &Hash,
        anchor: &Header,
        window_start_ms: u64,
    ) -> Result<Option<(VerifiedBlock, usize)>, Error> {
        let mut candidates = stream::iter((1..=anchor.height).rev())
            .map(|height| async move {
                (height, self.endpoints.request_any(|index| self.fetch_block(index, height)).await)
            })
            .buffered(MAX_CONCURRENT_REQUESTS);
        let mut expected_hash = anchor.compute_hash();
        while let Some((height, candidate)) = candidates.next().await {
            let block = match candidate {
                Ok(block) if block.value.header.compute_hash() == expected_hash => block.value,
                _ => self.get_block_by_hash(height, &expected_hash).await?.value,
            };
            if let Some(index) = block.transaction_ids.iter().position(|candidate_id| candidate_id == id) {
                return Ok(Some((block, index)));
            }
            if self.get_slot_time_ms(&block.header) < window_start_ms {
                break;
            }
            expected_hash = block.header.parent_hash;
        }
        Ok(None)
    }
}
