//! Which saved blocks a validator keeps while it is far behind.
//!
//! A fetched block is at least a round trip old, so a catch-up that had to fetch every block would never end. The latest
//! live blocks therefore stay in the tree, and the fetched history only has to reach the lowest of them.

use std::cmp::Reverse;

use tiercert_consensus::BlockTree;
use tiercert_types::{Block, Height};

const MAX_RETAINED_BYTES: usize = 8 << 20;
/// The retained blocks give way to the catch-up's reorder buffer, so that their sum stays within this size.
const MAX_SHARED_BYTES: usize = 16 << 20;
/// Bounds the certificates, and the time of a pass over the tree.
const MAX_RETAINED_HEIGHT_COUNT: u64 = 512;

/// The memory of `block`, with its certificates.
pub fn get_memory_size(block: &Block) -> usize {
    block.body.len() + size_of_val(&block.transaction_ids[..]) + 4096
}

/// The space for saved blocks while the reorder buffer holds `fetched_bytes`.
pub(super) fn get_max_bytes(fetched_bytes: usize) -> usize {
    MAX_SHARED_BYTES.saturating_sub(fetched_bytes).min(MAX_RETAINED_BYTES)
}

/// Returns the lowest height to keep, which is at most `saved_height`.
pub(super) fn find_first_height(tree: &BlockTree, saved_height: Height, fetched_bytes: usize) -> Height {
    let mut blocks =
        Vec::from_iter(tree.iter_blocks().filter(|block| block.header.get_height() < saved_height));
    blocks.sort_unstable_by_key(|block| Reverse(block.header.height));
    let mut byte_count = 0;
    let excess = blocks.into_iter().find(|block| {
        byte_count += get_memory_size(block);
        byte_count > get_max_bytes(fetched_bytes)
    });
    let first_height = excess.map_or(Height::ZERO, |block| block.header.get_height() + 1);
    first_height.max(saved_height.saturating_sub(MAX_RETAINED_HEIGHT_COUNT))
}
