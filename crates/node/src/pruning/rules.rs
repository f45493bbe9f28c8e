//! The rules on which blocks a node keeps.
//!
//! Invariant: a log's earliest height rises only to a result of [`Rules::find_first_retained_height`], in the `pruning`
//! thread as in `sync-state`. So a saved block leaves a validator only after the archives have it.

use std::ops::RangeInclusive;

use anyhow::Result;
use tiercert_api::PruningLimit;
use tiercert_client::Endpoints;
use tiercert_storage::Reader;
use tiercert_types::{Genesis, Height, Slot};

use super::{
    archives::{LossFilter, NO_HEIGHTS, find_archived_height},
    index_horizon::limit_to_index_horizon,
};

/// A node keeps this fraction more than `retain_blocks`, so that a follower without `archives` finds that many blocks.
pub const SLACK_DIVISOR: u64 = 8;

/// The rule that keeps blocks beyond the retention.
pub struct Limit {
    pub kind: PruningLimit,
    /// `None` if the rule only has a lower bound than `retain_blocks`.
    pub cause: Option<anyhow::Error>,
}

pub struct Rules<'a> {
    pub genesis: &'a Genesis,
    pub reader: &'a Reader,
    pub archives: Option<&'a Endpoints>,
    /// Whether the node is a validator or can become one.
    pub has_keys: bool,
    pub retain_blocks: Option<u64>,
    pub saved_height: Height,
    /// From this height on, the blocks that the node deletes or skips have copies outside the archives, which may be the
    /// only intact ones.
    pub first_copied_height: Height,
    pub is_lost: LossFilter<'a>,
}

impl Rules<'_> {
    /// Whether nothing relies on this node's copies: it casts no store vote, and has no block to delete.
    pub fn is_exempt_from_archives(&self) -> bool {
        self.archives.is_none() && !self.has_keys && self.reader.get_tip_height() == Height::ZERO
    }

    /// Returns the highest of `heights` below which no rule keeps a block, or else the start of `heights`.
    ///
    /// The two futures yield the first height that their rule needs. A rule that fails keeps every block.
    pub async fn find_first_retained_height(
        &self,
        heights: RangeInclusive<Height>,
        read_slot: impl AsyncFn(Height) -> Result<Slot>,
        ceremony_height: impl Future<Output = Result<Height>>,
        application_height: impl Future<Output = Result<Height>>,
    ) -> (Height, Option<Limit>) {
        let min_height = *heights.start();
        let Some(retention_height) = self.apply_retention(heights, read_slot).await else {
            return (min_height, None);
        };
        let (application_height, ceremony_height) = (application_height.await, ceremony_height.await);
        let max_height = [&application_height, &ceremony_height]
            .into_iter()
            .fold(retention_height, |height, bound| height.min(*bound.as_ref().unwrap_or(&min_height)));
        let bounds = [
            (PruningLimit::Archives, self.find_unarchived_height(min_height, max_height).await),
            (PruningLimit::Ceremony, ceremony_height),
            (PruningLimit::Application, application_height),
        ];
        let (mut height, mut limit) = (retention_height, None);
        for (kind, bound) in bounds {
            match bound {
                Err(cause) => return (min_height, Some(Limit { kind, cause: Some(cause) })),
                Ok(bound) if bound < height => (height, limit) = (bound, Some(Limit { kind, cause: None })),
                Ok(_) => {}
            }
        }
        (height.max(min_height), limit)
    }

    /// Returns the first height that the store votes and the transaction index need, if that is above the start of `heights`.
    async fn apply_retention(
        &self,
        heights: RangeInclusive<Height>,
        read_slot: impl AsyncFn(Height) -> Result<Slot>,
    ) -> Option<Height> {
        let (count, (min_height, max_height)) =
            (self.retain_blocks.filter(|_| !self.reader.is_archive())?, heights.into_inner());
        let slack = if self.is_exempt_from_archives() { 0 } else { count / SLACK_DIVISOR };
        let height = max_height.min(self.saved_height.saturating_sub(count.saturating_add(slack)) + 1);
        let height = limit_to_index_horizon(self.genesis, min_height..=height, self.saved_height, read_slot)
            .await
            .ok()?;
        (height > min_height).then_some(height)
    }

    /// The other rules keep the blocks from `max_height` on.
    async fn find_unarchived_height(&self, min_height: Height, max_height: Height) -> Result<Height> {
        if self.is_exempt_from_archives() {
            return Ok(Height::MAX);
        }
        let deleted_heights =
            if max_height > min_height { self.first_copied_height..=max_height - 1 } else { NO_HEIGHTS };
        Ok(find_archived_height(self.archives, &self.genesis.chain_id, deleted_heights, self.is_lost)
            .await?
            .min(Height::MAX - 1)
            + 1)
    }
}
