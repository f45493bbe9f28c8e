//! The stored heights that await repair from peers, and what else the disk lacks.

use std::collections::BTreeSet;

use tiercert_types::Height;

use crate::interface::Retention;

pub struct Damage {
    retention: Retention,
    heights: BTreeSet<Height>,
    /// The damaged heights that could not be read into the transaction index at the start.
    unindexed_heights: BTreeSet<Height>,
}

impl Damage {
    pub fn new(unindexed_heights: Vec<Height>) -> Self {
        let heights = BTreeSet::from_iter(unindexed_heights);
        Self { retention: Retention::default(), unindexed_heights: heights.clone(), heights }
    }

    pub fn insert_heights(&mut self, heights: Vec<Height>) {
        self.heights.extend(heights.into_iter().filter(|&height| height >= self.retention.earliest_height));
    }

    pub fn set_retention(&mut self, retention: Retention) {
        self.retention = retention;
        self.heights = self.heights.split_off(&retention.earliest_height);
        self.unindexed_heights = self.unindexed_heights.split_off(&retention.earliest_height);
    }

    /// Whether nothing that a store vote covers is known to be damaged.
    pub fn is_empty(&self) -> bool {
        self.heights.is_empty() && !self.retention.has_damaged_files
    }

    /// Whether a stored `height` is neither pruned nor known to be damaged.
    pub fn is_readable(&self, height: Height) -> bool {
        height >= self.retention.earliest_height && !self.heights.contains(&height)
    }

    /// Returns the lowest height from which every stored one is readable.
    pub fn get_first_readable_height(&self) -> Height {
        self.heights.last().map_or(self.retention.earliest_height, |&height| height + 1)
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
