//! The stored heights that await repair from peers.

use std::collections::BTreeSet;

use tiercert_types::Height;

pub struct Damage {
    heights: BTreeSet<Height>,
    /// The damaged heights that could not be read into the transaction index at the start.
    unindexed_heights: BTreeSet<Height>,
}

impl Damage {
    pub fn new(unindexed_heights: Vec<Height>) -> Self {
        let heights = BTreeSet::from_iter(unindexed_heights);
        Self { unindexed_heights: heights.clone(), heights }
    }

    pub fn insert_heights(&mut self, heights: Vec<Height>) {
        self.heights.extend(heights);
    }

    pub fn get_heights(&self) -> &BTreeSet<Height> {
        &self.heights
    }

    /// Whether the absence of a transaction from the index shows that no recent final block holds it.
    pub fn is_index_complete(&self) -> bool {
        self.unindexed_heights.is_empty()
    }

    pub(super) fn remove(&mut self, height: Height) {
        self.heights.remove(&height);
        self.unindexed_heights.remove(&height);
    }
}
