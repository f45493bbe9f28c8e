//! Which votes, shares and certificates a validator holds. These bounds limit its memory.
//!
//! No bound may trap the chain. So heights are open at both ends of the pending blocks: at the top, where the next
//! commit quorum forms after any gap, and at the bottom, from where late votes then certify every ancestor.

use tiercert_consensus::{BlockId, BlockTree};
use tiercert_types::{APPROVAL_VIEW, Height, Statement, development::CombineMode};

use crate::config::Config;

/// Votes and proposals further from the current view are dropped. Likewise for the highest known height.
pub const VIEW_WINDOW: u64 = 4;
/// The views whose proofs a validator accepts while it is far behind.
const RECENT_VIEW_COUNT: u64 = 16;

/// The positions of the chain from which its bounds follow.
pub struct Windows<'a> {
    pub(super) config: &'a Config,
    pub(super) tree: &'a BlockTree,
    pub(super) full_height: Height,
    pub(super) highest_full: Height,
    pub(super) highest_saved: Height,
    pub(super) latest_height: Height,
}

impl Windows<'_> {
    /// The `serial` baseline has no backpressure, by definition.
    pub fn has_backpressure(&self) -> bool {
        self.config.parameters.combine_mode != CombineMode::Serial
    }

    /// The blocks of 4 s, within limits: 8 at the default interval.
    pub fn get_max_backlog(&self) -> u64 {
        (4000 / self.config.slots.interval_ms).clamp(8, 24)
    }

    /// Whether so many heights lack their full certificate that proposers hold back and submissions are refused.
    pub fn is_backlog_full(&self) -> bool {
        self.has_backpressure() && self.tree.get_final_height() > self.full_height + self.get_max_backlog()
    }

    /// Whether the validator must fetch stored history. Meanwhile it keeps only the latest live blocks, and
    /// casts no vote.
    pub fn is_far_behind(&self) -> bool {
        self.highest_saved > self.tree.get_root_height() + self.get_max_backlog()
    }

    /// Whether more final blocks are missing than can still arrive as stripes.
    pub fn is_lagging(&self) -> bool {
        self.tree.get_final_height().max(self.highest_saved) > self.tree.get_root_height() + 3
    }

    pub fn is_near_full_height(&self, height: Height) -> bool {
        height <= self.full_height + if self.has_backpressure() { 32 } else { 4096 }
    }

    /// The highest height at which a block is known to be prepared or final.
    pub fn get_top_height(&self) -> Height {
        self.latest_height.max(self.tree.get_final_height()).max(self.highest_full)
    }

    pub fn is_near_top_height(&self, height: Height) -> bool {
        height.0.abs_diff(self.get_top_height().0) <= VIEW_WINDOW
    }

    /// Whether votes and shares are collected at `height`.
    pub fn is_height_open(&self, height: Height) -> bool {
        self.is_near_top_height(height)
            || (self.is_near_full_height(height) && height <= self.get_top_height())
    }

    /// Whether votes on the uncertified `statement` are collected.
    pub(super) fn is_open(&self, statement: &Statement) -> bool {
        match *statement {
            Statement::Close { view: APPROVAL_VIEW, .. } => true,
            Statement::Prepare { view, .. } | Statement::Skip { view } | Statement::Close { view, .. } => {
                view.0.abs_diff(self.tree.get_view().0) <= VIEW_WINDOW
            }
            Statement::Commit { height, .. } => self.is_height_open(height),
            Statement::Store { height } => {
                self.is_height_open(height) && self.full_height.distance_from(height) <= 32
            }
        }
    }

    /// Whether a certificate for the uncertified `statement` is kept.
    pub(super) fn is_kept(&self, statement: &Statement) -> bool {
        match *statement {
            Statement::Prepare { view, .. } | Statement::Skip { view } => {
                !self.is_far_behind() || view.saturating_add(RECENT_VIEW_COUNT) > self.tree.get_highest_view()
            }
            Statement::Commit { height, block_hash } => self.is_block_kept(BlockId { height, block_hash }),
            Statement::Store { .. } | Statement::Close { .. } => true,
        }
    }

    pub(super) fn is_block_kept(&self, id: BlockId) -> bool {
        self.is_near_full_height(id.height)
            || id.height.saturating_add(VIEW_WINDOW) >= self.tree.get_final_height()
            || self.tree.get_block(&id.block_hash).is_some()
    }
}
