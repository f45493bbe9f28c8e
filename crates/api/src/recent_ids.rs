//! Keeps the transaction ids of the blocks that have just left memory.
//!
//! A resent transaction or a late wait asks for a proof in such a block. Storage would have to read and hash all of it.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use tiercert_types::{Block, BlockIds, Height};

const MAX_HEIGHT_COUNT: usize = 16;
/// 4.7 MB, which is 5 s at 25,000 transactions a second.
const MAX_ID_COUNT: usize = 128 << 10;

/// The oldest height is first.
#[derive(Default)]
pub(crate) struct RecentIds(Mutex<VecDeque<(Height, Arc<BlockIds>)>>);

impl RecentIds {
    pub fn insert_block(&self, block: &Block) {
        if block.transaction_ids.len() > MAX_ID_COUNT {
            return;
        }
        let ids = Arc::new(block.copy_ids());
        let mut heights = self.0.lock();
        heights.push_back((block.header.get_height(), ids));
        while heights.len() > MAX_HEIGHT_COUNT
            || heights.iter().map(|(_, ids)| ids.get_ids().len()).sum::<usize>() > MAX_ID_COUNT
        {
            heights.pop_front();
        }
    }

    pub fn find_ids(&self, height: Height) -> Option<Arc<BlockIds>> {
        self.0.lock().iter().find(|(held, _)| *held == height).map(|(_, ids)| ids.clone())
    }
}

#[cfg(test)]
mod tests {
    use tiercert_types::{Header, Transaction};

    use super::*;

    #[test]
    fn heights_and_ids_are_bounded() {
        for (transaction_count, expected_count) in [(1, MAX_HEIGHT_COUNT), (MAX_ID_COUNT / 3, 3)] {
            let transaction = Transaction { payload: Default::default(), expires_at_ms: 0 };
            let (recent, transactions) = (RecentIds::default(), vec![transaction; transaction_count]);
            let mut block = Block::seal(Header::default(), Default::default(), &transactions);
            for height in 1..=20 {
                block.header.height = height;
                recent.insert_block(&block);
            }
            let held = (1..=20).rev().take_while(|&height| recent.find_ids(Height(height)).is_some());
            assert_eq!(held.count(), expected_count);
        }
    }
}
