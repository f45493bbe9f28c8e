//! Fetches stored blocks from several peers at once, as fast as the link and the disk take them.
//!
//! Heights are learned from verified certificates only, so a peer cannot lie about its height. Memory is bounded
//! by the reorder buffer, and by the blocks that wait for a sync.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use tiercert_consensus::Verified;
use tiercert_types::{Block, Height, ValidatorIndex};

use crate::{
    chain::Chain,
    log::Log,
    message::{FullProof, MAX_ANSWER_BLOCKS, MAX_ANSWER_BYTES, Message},
    overlay::router::Router,
    time::Timers,
};

/// The most outstanding requests. The transport's receive buffers hold their answers.
const MAX_REQUEST_COUNT: usize = 4;
/// Beyond this size of the buffer, only the next height is requested. At twice the size, only it is accepted.
const BUFFER_BYTES: usize = 12 << 20;
/// With this many bytes waiting for a sync, no further block is appended.
const MAX_SYNCING_BYTES: usize = 8 << 20;
const MAX_TIMEOUT_US: u64 = 60_000_000;
const MAX_BACKOFF_LEVEL: u32 = 16;

pub type StoredBlock = (Arc<Block>, Verified<FullProof>);

/// The memory of `block`, with its certificates.
fn get_memory_size(block: &Block) -> usize {
    block.body.len() + size_of_val(&block.transaction_ids[..]) + 4096
}

/// The number of blocks with bodies of `block_bytes` that fit into one answer. It may be 0.
pub fn get_batch_length(block_bytes: usize) -> usize {
    (MAX_ANSWER_BYTES / (block_bytes + 4096)).min(MAX_ANSWER_BLOCKS as usize)
}

struct Request {
    peer: ValidatorIndex,
    heights: RangeInclusive<Height>,
    received_bytes: usize,
    /// When the request was sent, or its last block arrived.
    progress_at_us: u64,
    /// The highest saved height that was known when the request was sent.
    saved_height: Height,
}

impl Request {
    fn covers(&self, peer: ValidatorIndex, height: Height) -> bool {
        self.peer == peer && self.heights.contains(&height)
    }
}

/// The last block that a peer sent outside its request.
struct LateBlock {
    arrived_at_us: u64,
    /// The estimated time that one such block takes.
    duration_us: u64,
}

#[derive(Default)]
pub struct HistoryFetcher {
    requests: Vec<Request>,
    buffer: BTreeMap<Height, StoredBlock>,
    buffer_bytes: usize,
    highest_requested: Height,
    /// The peers that completed their last request.
    responsive_peers: Vec<ValidatorIndex>,
    /// The peers that still send answers to closed requests. A new request would wait behind those answers, time
    /// out, and add another.
    busy_peers: BTreeMap<ValidatorIndex, LateBlock>,
    block_bytes: usize,
    /// The time that the last block took. Any fast answer lowers it at once, so a slow peer cannot keep it high.
    block_duration_us: u64,
    /// The timeouts since the last completed request.
    timeout_count: u32,
    /// Those of them during which certificates did arrive, so that the link may be slow rather than cut.
    backoff_level: u32,
    /// The full height at which the validator is slightly behind, and until when it leaves that to the overlay.
    grace: Option<(Height, u64)>,
}

/// The highest height that peers are known or expected to have stored.
fn get_target_height(chain: &Chain) -> Height {
    let (final_height, windows) = (chain.get_tree().get_final_height(), chain.get_windows());
    let expected_height =
        if windows.is_near_full_height(final_height) { Height::ZERO } else { final_height - 16 };
    chain.get_highest_full().max(expected_height)
}

impl HistoryFetcher {
    /// Whether the missing blocks will arrive as history. None does while a height still lacks late votes.
    pub fn is_expecting_blocks(&self, chain: &Chain) -> bool {
        chain.get_windows().is_far_behind()
            || (chain.get_highest_full() > chain.get_full_height() + 2 && self.timeout_count <= 2)
    }

    fn lacks(&self, height: Height, chain: &Chain) -> bool {
        height > chain.get_full_height() && !self.buffer.contains_key(&height)
    }

    /// Whether the stored block at `height` is worth verifying.
    pub fn needs_block(&self, height: Height, chain: &Chain) -> bool {
        self.lacks(height, chain)
            && height <= self.highest_requested
            && (self.buffer_bytes < 2 * BUFFER_BYTES || height == chain.get_full_height() + 1)
    }

    /// Tracks the blocks that occupy the link of `sender` without being progress of its request.
    pub fn record_arrival(&mut self, sender: ValidatorIndex, height: Height, chain: &Chain, router: &Router) {
        let (is_duplicate, timeout_us) = (!self.lacks(height, chain), self.get_timeout_us(router));
        let now_us = router.get_time().monotonic_us;
        match self.requests.iter_mut().find(|request| request.covers(sender, height)) {
            // The range shrinks, so a peer cannot keep its request open by repeating a block.
            Some(request) if is_duplicate => {
                request.heights = height + 1..=*request.heights.end();
                request.progress_at_us = now_us;
            }
            Some(_) => {}
            None => {
                let duration_us = self.busy_peers.get(&sender).map_or(timeout_us / 2, |previous| {
                    (now_us - previous.arrived_at_us).max(previous.duration_us / 2)
                });
                self.busy_peers.insert(sender, LateBlock { arrived_at_us: now_us, duration_us });
            }
        }
    }

    pub fn handle_block(&mut self, sender: ValidatorIndex, (block, proof): StoredBlock, router: &Router) {
        let (height, now_us) = (proof.block_id.height, router.get_time().monotonic_us);
        let late_duration_us =
            self.busy_peers.get(&sender).map_or(self.block_duration_us, |late| late.duration_us);
        let request = self.requests.iter_mut().find(|request| request.covers(sender, height));

        self.block_duration_us = request.map_or(late_duration_us, |request| {
            request.received_bytes +=
                borsh::object_length(&(&block, &proof.preliminary, &proof.full)).unwrap_or(0);
            now_us - std::mem::replace(&mut request.progress_at_us, now_us)
        });
        self.block_bytes = block.body.len();
        self.buffer_bytes += get_memory_size(&block);
        self.buffer.insert(height, (block, proof));
    }

    /// Returns the block after the full height, if it has arrived and the disk keeps up.
    pub fn take_next_block(&mut self, chain: &Chain, log: &Log) -> Option<StoredBlock> {
        let next_height = chain.get_full_height() + 1;
        while log.get_syncing_bytes() < MAX_SYNCING_BYTES {
            let (height, stored) =
                self.buffer.first_entry().filter(|entry| *entry.key() <= next_height)?.remove_entry();
            self.buffer_bytes -= get_memory_size(&stored.0);
            if height == next_height {
                return Some(stored);
            }
        }
        None
    }

    /// The time within which the next block of an answer must arrive.
    fn get_timeout_us(&self, router: &Router) -> u64 {
        let min_us = 3 * router.get_timeouts().pull_us;
        ((min_us + 3 * self.block_duration_us) << self.backoff_level.div_ceil(2))
            .min(min_us.max(MAX_TIMEOUT_US))
    }

    /// Drops the requests that are answered or overdue.
    fn close_requests(&mut self, chain: &Chain, router: &Router, timers: &mut Timers) {
        let timeout_us = self.get_timeout_us(router);
        for request in std::mem::take(&mut self.requests) {
            let mut heights = request.heights.start().iter_through(*request.heights.end());
            let is_truncated = request.received_bytes >= MAX_ANSWER_BYTES;
            if is_truncated || !heights.any(|height| self.lacks(height, chain)) {
                (self.timeout_count, self.backoff_level) = (0, 0);
                self.responsive_peers.insert(0, request.peer);
                self.responsive_peers.truncate(MAX_REQUEST_COUNT);
            } else if timers.poll(request.progress_at_us + timeout_us) {
                self.timeout_count = self.timeout_count.saturating_add(1);
                if chain.get_highest_saved() > request.saved_height
                    && request.heights.start() <= &request.saved_height
                {
                    self.backoff_level = (self.backoff_level + 1).min(MAX_BACKOFF_LEVEL);
                }
            } else {
                self.requests.push(request);
            }
        }
    }

    /// The lowest consecutive heights up to `target_height` that are neither held nor requested.
    fn find_gap(&self, target_height: Height, chain: &Chain) -> Option<RangeInclusive<Height>> {
        let is_free = |height: &Height| {
            self.lacks(*height, chain)
                && !self.requests.iter().any(|request| request.heights.contains(height))
        };
        let first = (chain.get_full_height() + 1).iter_through(target_height).find(is_free)?;
        let count = (get_batch_length(self.block_bytes) >> self.backoff_level).max(1);
        let last = first.iter_through(target_height).take(count).take_while(is_free).last()?;
        (self.buffer_bytes < BUFFER_BYTES || first == chain.get_full_height() + 1).then_some(first..=last)
    }

    /// Prefers a peer that has just answered. After a timeout it tries the `source` of the certificates.
    fn select_peer(&mut self, source: Option<ValidatorIndex>, router: &mut Router) -> Option<ValidatorIndex> {
        let is_idle = |peer: &ValidatorIndex| {
            !self.busy_peers.contains_key(peer) && self.requests.iter().all(|request| request.peer != *peer)
        };
        let responsive = std::iter::from_fn(|| self.responsive_peers.pop());
        let source = source.filter(|_| self.timeout_count % 4 == 1);
        let others = (0..8).map(|offset| router.select_pull_peer(4 + self.timeout_count % 2 + offset));
        source.into_iter().chain(responsive).chain(others).find(is_idle)
    }

    pub fn poll(
        &mut self,
        source: Option<ValidatorIndex>,
        chain: &Chain,
        router: &mut Router,
        timers: &mut Timers,
    ) {
        self.close_requests(chain, router, timers);
        self.busy_peers.retain(|_, late| {
            let busy_us = (3 * (router.get_timeouts().pull_us + late.duration_us)).min(MAX_TIMEOUT_US);
            !timers.poll(late.arrived_at_us + busy_us)
        });
        let (full_height, target_height) = (chain.get_full_height(), get_target_height(chain));
        if target_height <= full_height {
            (self.grace, self.timeout_count, self.backoff_level) = (None, 0, 0);
            return;
        }
        if target_height <= full_height + 2 {
            self.grace.take_if(|(height, _)| *height != full_height);
            let (_, until_us) = self
                .grace
                .get_or_insert((full_height, router.get_deadline_us(router.get_timeouts().pull_us)));
            if !timers.poll(*until_us) {
                return;
            }
        }
        // Timeouts may show that the link is saturated.
        let max_count = MAX_REQUEST_COUNT.saturating_sub(self.timeout_count as usize / 2).max(1);
        while self.requests.len() < max_count
            && let Some(heights) = self.find_gap(target_height, chain)
            && let Some(peer) = self.select_peer(source, router)
        {
            let (from_height, last_height) = (*heights.start(), *heights.end());
            let block_count = last_height.distance_from(from_height) as u32 + 1;
            router.send([peer], Message::FinalRequest { from_height, block_count });
            timers.start(self.get_timeout_us(router));
            self.highest_requested = self.highest_requested.max(last_height);
            self.requests.push(Request {
                peer,
                heights,
                received_bytes: 0,
                progress_at_us: timers.now.monotonic_us,
                saved_height: chain.get_highest_saved(),
            });
        }
    }
}
