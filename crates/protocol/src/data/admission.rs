//! Decides which transactions of clients to accept: as many as the next blocks will take from this validator.

use super::usage::Usage;

/// Under overload, an accepted transaction waits for about this many blocks, or for [`BACKLOG_US`] if that is longer.
const BACKLOG_BLOCK_COUNT: u64 = 8;
const BACKLOG_US: u64 = 4_000_000;

/// The encoded bytes of the accepted transactions that are not final.
pub struct Backlog {
    pub total_bytes: usize,
    /// Those of the submitting client.
    pub client_bytes: usize,
    pub client_count: usize,
    /// Those of the client that has the most.
    pub heaviest_bytes: usize,
}

impl Backlog {
    /// Beyond `window`, only a client below its equal part of it is served, and only up to a second bound.
    pub fn has_room(&self, size: usize, window: usize) -> bool {
        self.total_bytes == 0
            || self.total_bytes + size <= window
            || (self.client_bytes * self.client_count < window
                && self.total_bytes - self.heaviest_bytes < window * 3 / 2)
    }
}

/// The backlog up to which a transaction is accepted that expires after `lifetime_us`, if a full block has `limit`
/// bytes and the latest ones have up to `used_bytes`.
pub fn compute_window(
    usage: &Usage,
    (limit, used_bytes): (usize, usize),
    lifetime_us: u64,
    validator_count: usize,
) -> usize {
    let period_us = usage.get_period_us();
    let horizon_us = (lifetime_us * 2 / 3).min((BACKLOG_BLOCK_COUNT * period_us).max(BACKLOG_US));
    // Every validator may claim the unused space at once, and their estimates of `limit` differ.
    let unused_bytes = limit.saturating_sub(used_bytes * 3 / 2) / 2;
    let block_bytes = usage.scale_local_part(limit).max(limit / validator_count).max(unused_bytes);
    (block_bytes as u64 * horizon_us.max(period_us) / period_us) as usize
}
