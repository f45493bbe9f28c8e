//! Fetches stored blocks from several peers at once, as fast as the link and the disk take them.
//!
//! Heights are learned from verified certificates only, so a peer cannot lie about the chain's height. Memory is bounded
//! by the reorder buffer, and by the blocks that wait for a sync.

use std::{collections::BTreeMap, ops::RangeInclusive};

use tiercert_types::{Height, ValidatorIndex};

use super::{
    host_tree::Position,
    neighbours::Neighbours,
    transfers::{StoredBlock, Transfers},
};
use crate::{
    chain::{Chain, get_memory_size},
    log::Log,
    overlay::{context::Context, outbox::Outbox, transmission::get_fan_in_attempt},
    repair_waits::get_fetch_us,
};

/// Beyond this size of the buffer, only the next height is requested. At twice the size, only it is accepted.
const BUFFER_BYTES: usize = 12 << 20;
/// With this many bytes waiting for a sync, no further block is appended.
const MAX_SYNCING_BYTES: usize = 8 << 20;

#[derive(Clone, Copy)]
pub struct RequestLimits {
    /// The most requests that are not overdue.
    pub max_count: usize,
    pub max_height: Height,
}

#[derive(Default)]
pub struct HistoryFetcher {
    pub transfers: Transfers,
    buffer: BTreeMap<Height, StoredBlock>,
    pub buffer_bytes: usize,
    /// The memory of all blocks that have arrived.
    pub received_bytes: u64,
    highest_requested: Height,
    /// The full height at which the validator is slightly behind, and since when it leaves that to the overlay.
    grace: Option<(Height, u64)>,
}

/// The highest height that peers are known or expected to have stored.
fn get_target_height(chain: &Chain) -> Height {
    let (final_height, windows) = (chain.get_tree().get_final_height(), chain.get_windows());
    let expected_height =
        if windows.is_near_full_height(final_height) { Height::ZERO } else { final_height - 16 };
    chain.get_highest_full().max(expected_height)
}

fn is_missing(height: Height, buffer: &BTreeMap<Height, StoredBlock>, chain: &Chain) -> bool {
    !buffer.contains_key(&height) && !chain.has_full_block(height)
}

impl HistoryFetcher {
    /// Whether the missing blocks will arrive as history. None does while a height still lacks late votes. Then no request
    /// times out either, if this validator waits for a parent on its host.
    pub fn is_expecting_blocks(&self, neighbours: &Neighbours, chain: &Chain) -> bool {
        chain.get_windows().is_far_behind()
            || (chain.get_highest_full() > chain.get_preliminary_height()
                && self.transfers.get_timeout_count() <= 2
                && !neighbours.is_too_slow())
    }

    pub fn lacks(&self, height: Height, chain: &Chain) -> bool {
        is_missing(height, &self.buffer, chain)
    }

    /// Whether the stored block at `height` is worth verifying.
    pub fn needs_block(&self, height: Height, chain: &Chain) -> bool {
        self.lacks(height, chain)
            && height <= self.highest_requested
            && (self.buffer_bytes < 2 * BUFFER_BYTES || height == chain.get_full_height() + 1)
    }

    pub fn handle_block(&mut self, sender: ValidatorIndex, stored: StoredBlock, context: &Context) {
        self.transfers.record_block(sender, &stored, context);
        self.buffer_bytes += get_memory_size(&stored.0);
        self.received_bytes += get_memory_size(&stored.0) as u64;
        self.buffer.insert(stored.1.block_id.height, stored);
    }

    /// Returns the block after the full height, if it has arrived and the disk keeps up.
    pub fn take_next_block(&mut self, chain: &Chain, log: &Log) -> Option<StoredBlock> {
        let next_height = chain.get_full_height() + 1;
        while log.get_syncing_bytes() < MAX_SYNCING_BYTES {
            let (height, stored) =
                self.buffer.first_entry().filter(|entry| *entry.key() <= next_height)?.remove_entry();
            self.buffer_bytes -= get_memory_size(&stored.0);
            if height == next_height {
                self.transfers.appended_bytes = stored.0.body.len();
                return Some(stored);
            }
        }
        None
    }

    /// The lowest consecutive heights up to `target_height` that are neither held nor requested. Those of a slow answer count
    /// only if `allows_duplicates`.
    fn find_gap(
        &self,
        target_height: Height,
        allows_duplicates: bool,
        chain: &Chain,
        context: &Context,
    ) -> Option<RangeInclusive<Height>> {
        let is_free = |&height: &Height| {
            self.lacks(height, chain)
                && !self.transfers.is_requested(height)
                && (allows_duplicates || !self.transfers.is_arriving(height, context))
        };
        let first = (chain.get_full_height() + 1).iter_through(target_height).find(is_free)?;
        let count = self.transfers.get_batch_length();
        let last = first.iter_through(target_height).take(count).take_while(is_free).last()?;
        (self.buffer_bytes < BUFFER_BYTES || first == chain.get_full_height() + 1).then_some(first..=last)
    }

    pub fn poll(
        &mut self,
        source: Option<ValidatorIndex>,
        limits: RequestLimits,
        neighbours: &mut Neighbours,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (full_height, target_height) = (chain.get_full_height(), get_target_height(chain));
        let is_missing = |height| is_missing(height, &self.buffer, chain);
        self.transfers.close_requests(is_missing, context, &mut outbox.timers);
        if target_height <= full_height {
            self.grace = None;
            self.transfers.reset_timeouts();
            return neighbours.end_catch_up();
        }
        // After a stall, the merges of several heights end in any order, and nobody stores a block before the lowest has.
        // The queries of all validators then start at once, which a large set defers like its other fallbacks.
        let fan_in_attempt = get_fan_in_attempt(context);
        let is_merging = fan_in_attempt > 1
            && target_height <= chain.get_preliminary_height()
            && chain.get_highest_saved() <= full_height;
        if is_merging || target_height <= full_height + 2 {
            self.grace.take_if(|(height, _)| *height != full_height);
            let (_, since_us) = self.grace.get_or_insert((full_height, context.now.monotonic_us));
            let grace_us = get_fetch_us(context) * if is_merging { fan_in_attempt.into() } else { 1 };
            if !outbox.timers.poll(*since_us + grace_us) {
                return;
            }
        }
        self.transfers.assume_block_bytes(chain.get_tree().get_root().body.len());
        let position = Position { full_height, target_height, received_bytes: self.received_bytes };
        neighbours.poll_catch_up(position, self.transfers.get_overdue_peers(), chain, context, outbox);
        while self.transfers.has_request_capacity(limits.max_count)
            && let Some(heights) = [false, true].into_iter().find_map(|allows_duplicates| {
                self.find_gap(target_height.min(limits.max_height), allows_duplicates, chain, context)
            })
            && let signers = chain.get_holders(*heights.start())
            && let holders =
                neighbours.find_holders(*heights.start(), self.transfers.get_overdue_peers(), chain, context)
            && let Some(last_height) =
                self.transfers.send_request(heights, &holders, (signers, source), context, outbox)
        {
            self.highest_requested = self.highest_requested.max(last_height);
        }
    }
}
