//! Bounds the heap of each correct validator.

use std::collections::BTreeMap;

use tiercert_types::{Block, View};

use super::{Checker, Property};
use crate::ProcessId;

const BASE_BYTES: usize = 512 << 10;
const BYTES_PER_VALIDATOR: usize = 16 << 10;
/// Proposals in flight and the pool, in multiples of `max_block_bytes`.
const BLOCK_COUNT: usize = 32;
/// The most that catch-up may buffer.
const CATCH_UP_BYTES: usize = 24 << 20;
/// The header and the certificates of a block that catch-up buffers.
const BYTES_PER_STORED_BLOCK: usize = 1 << 10;
/// The proofs, votes and shares of one view that has no full certificate.
const BYTES_PER_VIEW: usize = 2 << 10;
const BYTES_PER_VIEW_AND_VALIDATOR: usize = 1 << 10;
const BYTES_PER_INDEXED_TRANSACTION: usize = 128;

/// What the chain requires a validator to hold. Only quorums raise it, so faulty validators alone cannot.
#[derive(Default)]
pub struct MemoryBudget {
    pub max_block_bytes: usize,
    /// The bytes for each view that has ended and is above every full block.
    pending_views: BTreeMap<View, usize>,
    pending_bytes: usize,
    max_pending_bytes: usize,
    chain_bytes: usize,
}

fn get_block_bytes(block: &Block) -> usize {
    block.body.len() + size_of_val(&block.transaction_ids[..])
}

impl MemoryBudget {
    pub fn continue_from(&mut self, previous: &Self) {
        self.max_block_bytes = self.max_block_bytes.max(previous.max_block_bytes);
        self.chain_bytes = previous.chain_bytes;
    }

    /// Records a quorum of prepare votes on `block`, or of skip votes.
    pub fn record_quorum(&mut self, view: View, block: Option<&Block>, validator_count: usize) {
        let bytes = BYTES_PER_VIEW
            + validator_count * BYTES_PER_VIEW_AND_VALIDATOR
            + block.map_or(0, get_block_bytes);
        *self.pending_views.entry(view).or_default() += bytes;
        self.pending_bytes += bytes;
        self.max_pending_bytes = self.max_pending_bytes.max(self.pending_bytes);
    }

    pub fn record_full_block(&mut self, block: &Block) {
        self.chain_bytes += BYTES_PER_STORED_BLOCK + get_block_bytes(block);
        let ended = self.pending_views.extract_if(..=block.header.get_view(), |_, _| true);
        self.pending_bytes -= ended.map(|(_, bytes)| bytes).sum::<usize>();
    }
}

impl Checker {
    pub fn check_heap(&mut self, process: ProcessId, heap_bytes: usize) {
        let budget = &self.memory_budget;
        let max_bytes = BASE_BYTES
            + BYTES_PER_VALIDATOR * self.keys.schemes.len()
            + BLOCK_COUNT * budget.max_block_bytes
            + budget.max_pending_bytes
            + budget.chain_bytes.min(CATCH_UP_BYTES)
            + BYTES_PER_INDEXED_TRANSACTION * self.transaction_heights.len();
        if heap_bytes > max_bytes {
            self.report(
                Property::Memory,
                format!("process {process} holds {heap_bytes} bytes, above {max_bytes}"),
            );
        }
    }
}
