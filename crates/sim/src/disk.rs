//! A log whose unsynced suffix is lost in a crash.

use std::collections::{BTreeSet, VecDeque};

use tiercert_types::{DurableState, FinalBlock, Genesis, Height, Record, TransactionIndex, View};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// A rollback to the last [`Simulation::back_up_disk`](crate::Simulation::back_up_disk), or to the log written at
    /// setup.
    Old,
    /// The same log, which the validator knows to be a copy.
    Copy,
    Empty,
}

#[derive(Clone, Default)]
pub struct Disk {
    /// The result of all synced records.
    pub state: DurableState,
    /// Every appended final block, synced or not.
    pub blocks: Vec<FinalBlock>,
    pub damaged_heights: BTreeSet<Height>,
    /// The highest tip that was synced and then damaged.
    damaged_tip_height: Height,
    /// The view of that tip.
    pub damaged_tip_view: View,
    unsynced: VecDeque<Record>,
    appended_count: usize,
}

impl Disk {
    pub fn new_empty() -> Self {
        Self { state: DurableState { is_lost: true, ..DurableState::default() }, ..Self::default() }
    }

    pub fn append(&mut self, record: Record) {
        if let Record::Final(final_block) = &record {
            let height = final_block.block.header.get_height();
            if height > Height(self.blocks.len() as u64) {
                assert_eq!(height, Height(self.blocks.len() as u64 + 1), "Record::Final skips a height");
                self.blocks.push(final_block.clone());
            }
            self.damaged_heights.remove(&height);
        }
        self.unsynced.push_back(record);
        self.appended_count += 1;
    }

    pub fn get_appended_count(&self) -> usize {
        self.appended_count
    }

    pub fn get_synced_count(&self) -> usize {
        self.appended_count - self.unsynced.len()
    }

    /// Makes the first `record_count` records durable.
    pub fn sync(&mut self, record_count: usize) {
        let new_count = record_count.saturating_sub(self.get_synced_count());
        self.unsynced.drain(..new_count).for_each(|record| self.state.apply(&record));
    }

    pub fn discard_unsynced(&mut self) {
        self.appended_count = self.get_synced_count();
        self.unsynced.clear();
        self.blocks.truncate(self.state.get_tip_height().0 as usize);
    }

    /// The height up to which every block has been synced, whether or not it was damaged later.
    pub fn get_synced_height(&self) -> Height {
        self.state.get_tip_height().max(self.damaged_tip_height)
    }

    /// Makes the blocks from `height` on unreadable. The log then opens with a lower tip, and a floor for the votes
    /// that the lost blocks had pruned.
    pub fn damage_tip(&mut self, height: Height) {
        self.damaged_tip_height = self.get_synced_height();
        let lost = self.blocks.split_off(height.0 as usize - 1);
        let lost_view = lost.last().expect("height is stored").block.header.get_view();
        self.damaged_tip_view = self.damaged_tip_view.max(lost_view);
        self.damaged_heights.split_off(&height);
        self.state.tip = self.blocks.last().cloned();
        self.state.floor = self.state.floor.max(lost_view);
        self.state.saved.take_if(|saved| saved.get_height() >= height);
    }

    /// Indexes the undamaged blocks within the horizon of the tip, as a starting node does.
    pub fn build_transaction_index(&self, genesis: &Genesis) -> TransactionIndex {
        let first_height = TransactionIndex::get_first_height(genesis, self.state.get_tip_height());
        let mut index = TransactionIndex::default();
        for FinalBlock { block, .. } in self.blocks.iter().skip(first_height.0 as usize - 1) {
            if !self.damaged_heights.contains(&block.header.get_height()) {
                index.insert_block(block, genesis.get_slot_time_ms(block.header.slot));
            }
        }
        index
    }

    /// The damaged heights within that horizon.
    pub fn list_unindexed_heights(&self, genesis: &Genesis) -> Vec<Height> {
        let first_height = TransactionIndex::get_first_height(genesis, self.state.get_tip_height());
        self.damaged_heights.range(first_height..).copied().collect()
    }

    /// Returns the blocks from `from_height` on, up to the first damaged one.
    pub fn read_blocks(&self, from_height: Height) -> impl Iterator<Item = &FinalBlock> {
        let blocks = self.blocks.iter().skip(from_height.0 as usize - 1);
        blocks.take_while(|stored| !self.damaged_heights.contains(&stored.block.header.get_height()))
    }
}
