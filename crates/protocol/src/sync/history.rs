//! Fetches stored blocks from several peers at once, as fast as the link and the disk take them.
//!
//! Heights are learned from verified certificates only, so a peer cannot lie about its height. Memory is bounded
//! by the reorder buffer, and by the blocks that wait for a sync.
//!
//! An overdue request stays open, and its heights are also requested from another peer. Only two peers that are
//! both slow, and acknowledge their requests, show a slow link and postpone that. See `journal/catch-up-hedging.md`.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use tiercert_consensus::Verified;
use tiercert_types::{Bitmap, Block, Height, ValidatorIndex};

use crate::{
    chain::Chain,
    log::Log,
    message::{FullProof, MAX_ANSWER_BLOCKS, MAX_ANSWER_BYTES, Message},
    overlay::{context::Context, outbox::Outbox},
    time::Timers,
};

/// The most requests that are not overdue. The transport's receive buffers hold their answers.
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
    received_count: u64,
    sent_at_us: u64,
    is_acknowledged: bool,
    is_overdue: bool,
    /// When the request was sent, or its last block arrived.
    progress_at_us: u64,
}

impl Request {
    fn covers(&self, peer: ValidatorIndex, height: Height) -> bool {
        self.peer == peer && self.heights.contains(&height)
    }

    fn record_progress(&mut self, now_us: u64) {
        self.received_count += 1;
        (self.progress_at_us, self.is_acknowledged) = (now_us, true);
    }
}

/// The last block that a peer sent outside its request.
struct LateBlock {
    arrived_at_us: u64,
    /// The estimated time that one such block takes.
    duration_us: u64,
}

/// The time that a block took from each of the last two distinct peers, the latest first.
#[derive(Default)]
struct BlockDurations([Option<(ValidatorIndex, u64)>; 2]);

impl BlockDurations {
    fn record_duration(&mut self, peer: ValidatorIndex, duration_us: u64) {
        if let Some(previous) = self.0[0].replace((peer, duration_us)).filter(|(other, _)| *other != peer) {
            self.0[1] = Some(previous);
        }
    }

    fn get_latest_us(&self) -> u64 {
        self.0[0].map_or(0, |(_, duration_us)| duration_us)
    }

    /// The part of the duration that is due to the link. No single peer can raise it.
    fn get_common_us(&self) -> u64 {
        self.0[1].map_or(0, |(_, duration_us)| duration_us.min(self.get_latest_us()))
    }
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
    durations: BlockDurations,
    /// The timeouts since the last completed request.
    timeout_count: u32,
    /// The acknowledged requests that were given up since then.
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
    pub fn record_arrival(
        &mut self,
        sender: ValidatorIndex,
        height: Height,
        chain: &Chain,
        context: &Context,
    ) {
        let is_duplicate = !self.lacks(height, chain);
        let expected_us = self.durations.get_latest_us().max(context.timeouts.pull_us);
        let now_us = context.now.monotonic_us;
        match self.requests.iter_mut().find(|request| request.covers(sender, height)) {
            // The range shrinks, so a peer cannot keep its request open by repeating a block.
            Some(request) if is_duplicate => {
                request.heights = height + 1..=*request.heights.end();
                request.record_progress(now_us);
            }
            Some(_) => {}
            None => {
                let duration_us = self.busy_peers.get(&sender).map_or(expected_us, |previous| {
                    (now_us - previous.arrived_at_us).max(previous.duration_us / 2)
                });
                self.busy_peers.insert(sender, LateBlock { arrived_at_us: now_us, duration_us });
            }
        }
    }

    pub fn handle_block(&mut self, sender: ValidatorIndex, (block, proof): StoredBlock, context: &Context) {
        let (height, now_us) = (proof.block_id.height, context.now.monotonic_us);
        if let Some(request) = self.requests.iter_mut().find(|request| request.covers(sender, height)) {
            request.received_bytes +=
                borsh::object_length(&(&block, &proof.preliminary, &proof.full)).unwrap_or(0);
            request.record_progress(now_us);
            self.durations.record_duration(sender, (now_us - request.sent_at_us) / request.received_count);
        } else if let Some(late) = self.busy_peers.get(&sender) {
            self.durations.record_duration(sender, late.duration_us);
        }
        self.block_bytes = block.body.len();
        self.buffer_bytes += get_memory_size(&block);
        self.buffer.insert(height, (block, proof));
    }

    pub fn handle_acknowledgement(&mut self, sender: ValidatorIndex, from_height: Height) {
        for request in &mut self.requests {
            request.is_acknowledged |= request.peer == sender && *request.heights.start() == from_height;
        }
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

    /// The times at which `request` becomes overdue, and at which it is given up.
    ///
    /// The first counts from its start, so that a peer cannot postpone it by sending each block just in time.
    fn get_deadlines_us(&self, request: &Request, context: &Context) -> (u64, u64) {
        let timeouts = context.timeouts;
        let min_us = 3 * timeouts.pull_us;
        let max_us = min_us.max(MAX_TIMEOUT_US);
        let expected_us = min_us + 3 * self.durations.get_common_us() * (request.received_count + 1);
        let (overdue_at_us, timeout_us) = if request.is_acknowledged {
            let timeout_us = (min_us + 3 * self.durations.get_latest_us()) << self.backoff_level.div_ceil(2);
            ((request.sent_at_us + expected_us).min(request.progress_at_us + max_us), timeout_us.min(max_us))
        } else {
            (request.sent_at_us + expected_us.min(2 * timeouts.connect_us), 4 * timeouts.connect_us)
        };
        (overdue_at_us, overdue_at_us.max(request.progress_at_us + timeout_us))
    }

    /// Drops the requests that are answered or given up, and marks the overdue ones.
    fn close_requests(&mut self, chain: &Chain, context: &Context, timers: &mut Timers) {
        for mut request in std::mem::take(&mut self.requests) {
            let mut heights = request.heights.start().iter_through(*request.heights.end());
            let is_truncated = request.received_bytes >= MAX_ANSWER_BYTES;
            if is_truncated || !heights.any(|height| self.lacks(height, chain)) {
                (self.timeout_count, self.backoff_level) = (0, 0);
                if !request.is_overdue {
                    self.responsive_peers.insert(0, request.peer);
                    self.responsive_peers.truncate(MAX_REQUEST_COUNT);
                }
                continue;
            }
            let (overdue_at_us, end_us) = self.get_deadlines_us(&request, context);
            if !request.is_overdue && timers.poll(overdue_at_us) {
                (request.is_overdue, self.timeout_count) = (true, self.timeout_count.saturating_add(1));
                if request.is_acknowledged {
                    let elapsed_us = timers.now.monotonic_us - request.sent_at_us;
                    self.durations.record_duration(request.peer, elapsed_us / (request.received_count + 2));
                }
            }
            if !request.is_overdue || !timers.poll(end_us) {
                self.requests.push(request);
            } else if request.is_acknowledged {
                self.backoff_level = (self.backoff_level + 1).min(MAX_BACKOFF_LEVEL);
            }
        }
    }

    /// Whether another request may be sent. Overdue answers that are on their way also load the link.
    fn has_request_capacity(&self) -> bool {
        let count_requests = |matches: fn(&&Request) -> bool| self.requests.iter().filter(matches).count();
        // Timeouts may show that the link is saturated.
        let max_count = MAX_REQUEST_COUNT.saturating_sub(self.timeout_count as usize / 2).max(1);
        count_requests(|request| !request.is_overdue) < max_count
            && count_requests(|request| request.is_acknowledged) < 2 * MAX_REQUEST_COUNT
    }

    /// The lowest consecutive heights up to `target_height` that are neither held nor requested.
    fn find_gap(&self, target_height: Height, chain: &Chain) -> Option<RangeInclusive<Height>> {
        let is_free = |height: &Height| {
            self.lacks(*height, chain)
                && !self
                    .requests
                    .iter()
                    .any(|request| !request.is_overdue && request.heights.contains(height))
        };
        let first = (chain.get_full_height() + 1).iter_through(target_height).find(is_free)?;
        let count = (get_batch_length(self.block_bytes) >> self.timeout_count.min(6)).max(1);
        let last = first.iter_through(target_height).take(count).take_while(is_free).last()?;
        (self.buffer_bytes < BUFFER_BYTES || first == chain.get_full_height() + 1).then_some(first..=last)
    }

    /// Returns one of `holders` that has no open request. After every other timeout it returns none, since the
    /// nearest ones may all be faulty.
    fn select_holder(&self, holders: Option<&Bitmap>, context: &Context) -> Option<ValidatorIndex> {
        let mut holders = holders.filter(|_| self.timeout_count.is_multiple_of(2))?.clone();
        let occupied = self.requests.iter().map(|request| &request.peer).chain(self.busy_peers.keys());
        occupied.for_each(|&peer| holders.remove(peer));
        context.select_signer(&holders)
    }

    /// Prefers a peer that has just answered, and then one of the `holders` of the blocks. After a timeout it
    /// tries the `source` of the certificates.
    fn select_peer(
        &mut self,
        source: Option<ValidatorIndex>,
        holders: Option<&Bitmap>,
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let holder = self.select_holder(holders, context);
        let is_idle = |peer: &ValidatorIndex| {
            let mut requests = self.requests.iter().filter(|request| request.peer == *peer);
            !self.busy_peers.contains_key(peer)
                && requests.all(|request| request.is_overdue && !request.is_acknowledged)
        };
        let responsive = std::iter::from_fn(|| self.responsive_peers.pop());
        let source = source.filter(|_| self.timeout_count % 4 == 1);
        let others = (0..8).map(|offset| context.select_pull_peer(4 + self.timeout_count % 2 + offset));
        source.into_iter().chain(responsive).chain(holder).chain(others).find(is_idle)
    }

    pub fn poll(
        &mut self,
        source: Option<ValidatorIndex>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.close_requests(chain, context, &mut outbox.timers);
        self.busy_peers.retain(|_, late| {
            let busy_us = (3 * (context.timeouts.pull_us + late.duration_us)).min(MAX_TIMEOUT_US);
            !outbox.timers.poll(late.arrived_at_us + busy_us)
        });
        let (full_height, target_height) = (chain.get_full_height(), get_target_height(chain));
        if target_height <= full_height {
            (self.grace, self.timeout_count, self.backoff_level) = (None, 0, 0);
            return;
        }
        if target_height <= full_height + 2 {
            self.grace.take_if(|(height, _)| *height != full_height);
            let (_, until_us) =
                self.grace.get_or_insert((full_height, context.get_deadline_us(context.timeouts.pull_us)));
            if !outbox.timers.poll(*until_us) {
                return;
            }
        }
        while self.has_request_capacity()
            && let Some(heights) = self.find_gap(target_height, chain)
            && let Some(peer) = self.select_peer(source, chain.get_holders(*heights.start()), context)
        {
            let (from_height, last_height) = (*heights.start(), *heights.end());
            let block_count = last_height.distance_from(from_height) as u32 + 1;
            outbox.send([peer], Message::FinalRequest { from_height, block_count });
            self.highest_requested = self.highest_requested.max(last_height);
            let request = Request {
                peer,
                heights,
                received_bytes: 0,
                received_count: 0,
                sent_at_us: context.now.monotonic_us,
                is_acknowledged: false,
                is_overdue: false,
                progress_at_us: context.now.monotonic_us,
            };
            outbox.timers.poll(self.get_deadlines_us(&request, context).0);
            self.requests.retain(|other| other.peer != peer);
            self.requests.push(request);
        }
    }
}
