//! Who proposes, as a function of the parent block and the view.
//!
//! A cursor moves through a fixed permutation of the validators, and passes over those that the latest
//! block does not list as voting. It passes over at most f in one cycle. So each cycle has at least t
//! distinct proposers whatever the reports say, and faulty proposers cannot capture the schedule.

use borsh::{BorshDeserialize, BorshSerialize};
use tiercert_types::{Bitmap, Genesis, ValidatorIndex, get_fault_bound};

use crate::overlay::topology::Topology;

/// After this many views without a block, the reports are ignored.
const MAX_FAILED_VIEWS: u64 = 6;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    position: u64,
    /// The validators passed over in the current cycle.
    passed_over: u32,
}

impl Cursor {
    pub fn get_proposer(self, topology: &Topology) -> ValidatorIndex {
        topology.proposer_order[(self.position % topology.validator_count as u64) as usize]
    }

    fn move_by(&mut self, distance: u64, validator_count: u64) {
        let position = self.position.wrapping_add(distance);
        if position / validator_count != self.position / validator_count {
            self.passed_over = 0;
        }
        self.position = position;
    }
}

/// The content of a block's metadata.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Metadata {
    pub cursor: Cursor,
    /// At least t validators that the proposer saw voting recently.
    pub report: Bitmap,
    /// The parent's report, so that one block alone cannot take a validator out of its roles.
    pub parent_report: Bitmap,
    /// At least t validators that may propose next: the report, or after a skipped view the signers of its
    /// proof. A report lags a few views behind a mass failure, and each offline proposer costs a slot.
    pub proposers: Bitmap,
}

impl Metadata {
    pub fn for_genesis(validator_count: usize) -> Self {
        let report = Bitmap::full(validator_count);
        Self { cursor: Cursor::default(), parent_report: report.clone(), proposers: report.clone(), report }
    }

    pub fn decode(bytes: &[u8], genesis: &Genesis) -> Option<Self> {
        let is_valid = |report: &Bitmap| {
            report.is_valid_for(genesis.validators.len()) && report.count() >= genesis.threshold
        };
        borsh::from_slice(bytes).ok().filter(|metadata: &Self| {
            [&metadata.report, &metadata.parent_report, &metadata.proposers].into_iter().all(is_valid)
        })
    }

    /// The validators from which roles are drawn.
    pub fn get_active(&self) -> Bitmap {
        let mut active = self.report.clone();
        active.union_with(&self.parent_report);
        active
    }

    /// Returns the cursor of a child that is proposed `view_distance` views after this block.
    pub fn get_child_cursor(&self, topology: &Topology, view_distance: u64) -> Cursor {
        let validator_count = topology.validator_count as u64;

        let mut cursor = self.cursor;
        for _ in 0..view_distance.min(MAX_FAILED_VIEWS) {
            cursor.move_by(1, validator_count);
            while !self.proposers.contains(cursor.get_proposer(topology))
                && (cursor.passed_over as usize) < get_fault_bound(topology.validator_count)
            {
                cursor.passed_over += 1;
                cursor.move_by(1, validator_count);
            }
        }
        cursor.move_by(view_distance.saturating_sub(MAX_FAILED_VIEWS), validator_count);
        cursor
    }
}
