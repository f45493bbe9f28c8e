//! Chooses the bytes of the batches that the driver may write to the log before their block.

use std::collections::VecDeque;

use bytes::Bytes;
use tiercert_types::{Block, EntryList, Hash};

use crate::message::BatchId;

/// The most batches that wait for the driver, which need not take them.
const MAX_BATCH_COUNT: usize = 64;
/// A batch is compared with this many of the last transactions of a block, where its inline ones are.
const MAX_COMPARED_COUNT: usize = 2048;
/// A block skips the duplicates of a batch. So only this many missing ids in a row end the comparison.
const MAX_MISS_COUNT: usize = 4;

/// Returns the number of the first `ids` that `block_ids` has near its end.
fn count_repeated_ids(ids: &[Hash], block_ids: &[Hash]) -> usize {
    let compared = &block_ids[block_ids.len().saturating_sub(MAX_COMPARED_COUNT)..];
    let first_ids = &ids[..ids.len().min(MAX_MISS_COUNT)];
    let Some(start) = compared.iter().position(|id| first_ids.contains(id)) else { return 0 };
    let mut repeated_count = 0;
    for block_id in &compared[start..] {
        match ids[repeated_count..].iter().take(MAX_MISS_COUNT).position(|id| id == block_id) {
            Some(skipped_count) => repeated_count += skipped_count + 1,
            None => break,
        }
    }
    repeated_count
}

#[derive(Default)]
pub struct CompletedBatches(VecDeque<BatchId>);

impl CompletedBatches {
    pub fn insert_batches(&mut self, ids: &[BatchId]) {
        self.0.extend(ids);
        self.0.truncate(MAX_BATCH_COUNT);
    }

    /// Returns the entries of each batch once. It omits the first ones if one of the recent blocks has carried those inline, since
    /// the log would otherwise hold them twice.
    pub fn take_buffer<'a, Blocks: Iterator<Item = &'a Block>>(
        &mut self,
        find_entries: impl Fn(BatchId) -> Option<&'a EntryList>,
        list_blocks: impl FnOnce() -> Blocks,
    ) -> Option<Bytes> {
        let entries = std::iter::from_fn(|| self.0.pop_front()).find_map(find_entries)?;
        let counts = list_blocks().map(|block| count_repeated_ids(entries.get_ids(), &block.transaction_ids));
        Some(entries.slice_buffer(counts.max().unwrap_or(0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_prefix_is_found_despite_skipped_duplicates() {
        let compute_ids =
            |numbers: &[u8]| Vec::from_iter(numbers.iter().map(|&number| Hash::compute(&[&[number]])));
        let batch = compute_ids(&[1, 2, 3, 4, 5, 6, 7, 8, 9]);
        for (block, expected_count) in [
            (&[][..], 0),
            (&[20, 21], 0),
            (&[20, 1, 2, 3, 21], 3),
            (&[20, 2, 3, 5, 21, 9], 5),
            (&[1, 4, 7, 9, 9], 9),
        ] {
            assert_eq!(count_repeated_ids(&batch, &compute_ids(block)), expected_count, "{block:?}");
        }
    }
}
