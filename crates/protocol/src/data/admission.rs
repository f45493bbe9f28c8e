//! Decides which transactions of clients to accept: as many as the next blocks will take from this validator.

use std::collections::VecDeque;

use tiercert_types::Block;

use crate::config::Config;

/// Under overload, an accepted transaction waits for about this many blocks, or for [`BACKLOG_US`] if that is longer.
const BACKLOG_BLOCK_COUNT: usize = 6;
const BACKLOG_US: u64 = 3_000_000;
/// The blocks from a submission until it is final, without a backlog.
const PIPELINE_BLOCK_COUNT: u64 = 3;
/// Every validator may claim the unused space of the blocks at once, so each does for only this fraction of a
/// transaction's lifetime.
const UNUSED_SPACE_DIVISOR: u64 = 10;

/// A validator's part of the latest blocks is computed as if they held this much more of its own.
const PRIOR_BYTES: usize = 16 << 10;

/// The encoded bytes of the accepted transactions that are not final.
pub struct Backlog {
    pub total_bytes: usize,
    /// Those of the submitting client.
    pub client_bytes: usize,
    pub client_count: usize,
    /// Those of the client that has the most.
    pub heaviest_bytes: usize,
}

struct BlockUsage {
    body_bytes: usize,
    mean_transaction_bytes: usize,
    /// The part that this validator's clients submitted.
    local_bytes: usize,
}

impl BlockUsage {
    fn is_full(&self, limit: usize) -> bool {
        self.body_bytes + self.mean_transaction_bytes / 2 >= limit * 3 / 4
    }
}

pub struct Admission {
    validator_count: usize,
    max_block_bytes: usize,
    initial_limit: usize,
    /// The latest final blocks, the latest first.
    blocks: VecDeque<BlockUsage>,
    /// Whether the latest block left out a local transaction that has had the time to reach its proposer.
    is_overdue: bool,
}

impl Admission {
    pub fn new(config: &Config, initial_limit: usize) -> Self {
        let (validator_count, max_block_bytes) = (config.validator_count, config.parameters.max_block_bytes);
        Self { validator_count, max_block_bytes, initial_limit, blocks: VecDeque::new(), is_overdue: false }
    }

    pub fn record_block(&mut self, block: &Block, local_bytes: usize, is_overdue: bool) {
        self.is_overdue = is_overdue;
        let body_bytes = block.body.len();
        let mean_transaction_bytes = body_bytes / block.transaction_ids.len().max(1);
        self.blocks.truncate(BACKLOG_BLOCK_COUNT - 1);
        self.blocks.push_front(BlockUsage { body_bytes, mean_transaction_bytes, local_bytes });
    }

    /// Whether transactions wait for block space, if a full block has `limit` bytes. One block of `max_block_bytes`
    /// does not show that, because it follows every missed slot at a high load.
    pub fn is_congested(&self, limit: usize) -> bool {
        // Proposers differ in their estimates, so with such evidence smaller blocks count too.
        let full_bytes = if self.is_overdue && limit < self.max_block_bytes { limit * 2 / 3 } else { limit };
        let full_count = self.blocks.iter().take(3).filter(|block| block.is_full(full_bytes)).count();
        full_count > 1
            || (limit < self.max_block_bytes && self.blocks.front().is_some_and(|block| block.is_full(limit)))
    }

    /// The backlog up to which a transaction is accepted that expires after `lifetime_block_count` blocks.
    fn get_window(&self, limit: usize, lifetime_block_count: u64, period_us: u64) -> usize {
        let max_block_count = (BACKLOG_US / period_us).max(BACKLOG_BLOCK_COUNT as u64);
        let block_count = (lifetime_block_count / 2).clamp(1, max_block_count) as usize;
        let local_bytes: usize = self.blocks.iter().map(|block| block.local_bytes).sum();
        let share_window =
            (local_bytes * block_count / BACKLOG_BLOCK_COUNT).max(limit * block_count / self.validator_count);
        if self.is_congested(limit) {
            return share_window;
        }
        // The part of a full block that this validator can expect. Small blocks say little about it.
        let (local_bytes, body_bytes) =
            self.blocks.iter().take(2).fold((PRIOR_BYTES, PRIOR_BYTES), |sums, block| {
                (sums.0 + block.local_bytes, sums.1 + block.body_bytes)
            });
        let expected_bytes =
            (limit * local_bytes / body_bytes).max(self.initial_limit.clamp(limit / 4, limit)) as u64;
        let least_bytes = expected_bytes * PIPELINE_BLOCK_COUNT.min(block_count as u64);
        share_window
            .max((expected_bytes * lifetime_block_count / UNUSED_SPACE_DIVISOR).max(least_bytes) as usize)
    }

    /// Beyond the window, only a client below its equal part of it is served, and only up to a second bound.
    pub fn is_admitted(
        &self,
        size: usize,
        backlog: Backlog,
        limit: usize,
        (lifetime_us, period_us): (u64, u64),
    ) -> bool {
        let Backlog { total_bytes, client_bytes, client_count, heaviest_bytes } = backlog;
        let lifetime_block_count = lifetime_us / period_us;
        let window = self.get_window(limit, lifetime_block_count, period_us);
        let has_time = lifetime_block_count >= 2 * BACKLOG_BLOCK_COUNT as u64;
        let has_room = total_bytes - heaviest_bytes < window * 3 / 2;
        total_bytes == 0
            || total_bytes + size <= window
            || (has_time && has_room && client_bytes * client_count < window)
    }
}
