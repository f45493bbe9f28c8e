//! Finds the blocks from which a start rebuilds the transaction index.

use std::ops::RangeInclusive;

use anyhow::Result;
use tiercert_types::{Genesis, Height, Slot, TransactionIndex};

/// Returns the highest of `heights` from which the index of `tip_height` is complete, or else the start of `heights`.
///
/// Every `retain_blocks` outside a development chain covers the index, and then no block is read.
pub async fn limit_to_index_horizon(
    genesis: &Genesis,
    heights: RangeInclusive<Height>,
    tip_height: Height,
    read_slot: impl AsyncFn(Height) -> Result<Slot>,
) -> Result<Height> {
    let (first_height, mut high) = heights.into_inner();
    // Each block has a slot of its own, so this many blocks span at least as many slots.
    let mut low = first_height.max(high.min(TransactionIndex::get_first_height(genesis, tip_height)));
    if low < high {
        let last_slot =
            read_slot(tip_height).await?.saturating_sub(TransactionIndex::get_slot_count(genesis));
        while low < high {
            let middle = low + high.distance_from(low).div_ceil(2);
            if read_slot(middle).await? <= last_slot { low = middle } else { high = middle - 1 }
        }
    }
    Ok(low)
}
