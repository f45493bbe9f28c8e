//! The open requests for stored blocks: their peers, their sizes and their timeouts.
//!
//! An overdue request stays open, and its heights are also requested from another peer. Only two peers that are
//! both slow, and acknowledge their requests, show a slow link and postpone that. See `journal/catch-up-hedging.md`.
//! Nothing shows a block that has partly arrived, so a large one gets more time: `journal/bug-hedges-delay-full-blocks.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use rand::seq::IndexedRandom;
use tiercert_consensus::Verified;
use tiercert_types::{Bitmap, Block, Height, ValidatorIndex};

use super::neighbours::Holders;
use crate::{
    message::{FullProof, MAX_ANSWER_BLOCKS, MAX_ANSWER_BYTES, Message},
    overlay::{context::Context, outbox::Outbox},
    repair_waits::get_fetch_us,
    time::Timers,
};

/// The most requests that are not overdue. The transport's receive buffers hold their answers.
pub const MAX_REQUEST_COUNT: usize = 4;
/// A peer of this host is slow if one answer takes this many times [`get_fetch_us`]: 2.4 s, or about 1 MB/s.
const SLOW_HOST_PULL_COUNT: u64 = 16;
/// The link is slow if a block takes this many times [`get_fetch_us`] from each of two peers.
const SLOW_LINK_PULL_COUNT: u64 = 2;
/// An answer cannot be cancelled, so a duplicate one occupies its link to the end. Requests therefore start with this many
/// blocks, and grow only while their answers take less than `MAX_ANSWER_PULL_COUNT` times [`get_fetch_us`].
const INITIAL_BATCH_LENGTH: usize = 4;
const MAX_ANSWER_PULL_COUNT: u64 = 2 * SLOW_HOST_PULL_COUNT;
/// The rate at which a large block is expected, at 1 MB/s. It includes the growth of the transport's rate on an unused path.
const TRANSFER_US_PER_BYTE: u64 = 1;
/// This many requests to other regions without progress suggest that the blocks have become large, and not that all their peers
/// are faulty.
const MIN_STALLED_REQUEST_COUNT: usize = 3;
/// A block that is this many times smaller than the last appended one shows nothing about the time for the next missing one.
const MAX_SIZE_RATIO: usize = 8;
/// A request to another region is given up later by the time of this many blocks, since a lossy path can be much slower than
/// the others. Its peer would otherwise get the same request again, and send every block twice.
const REMOTE_BLOCK_COUNT: u64 = 6;
const MAX_TIMEOUT_US: u64 = 60_000_000;
const MAX_BACKOFF_LEVEL: u32 = 16;

pub type StoredBlock = (Arc<Block>, Verified<FullProof>);

struct Request {
    peer: ValidatorIndex,
    heights: RangeInclusive<Height>,
    received_bytes: usize,
    received_count: u64,
    sent_at_us: u64,
    is_acknowledged: bool,
    is_overdue: bool,
    /// Whether the peer has answered that it lacks the first height.
    is_refused: bool,
    /// The `backoff_level` of all requests when this one was sent.
    backoff_level: u32,
    /// Whether it is the first request of this catch-up to a peer of another region.
    is_path_unused: bool,
    /// When the request was sent, or its last block arrived.
    progress_at_us: u64,
}

impl Request {
    fn covers(&self, peer: ValidatorIndex, height: Height) -> bool {
        self.peer == peer && self.heights.contains(&height)
    }

    /// Whether a block may be on its way from another region, where the transport's rate grows slowly. Peers of this region
    /// send at once, and tend to fail together.
    fn awaits_remote_block(&self, context: &Context) -> bool {
        self.is_acknowledged
            && !context.config.is_region_member(self.peer)
            && !context.failures.is_unreachable(self.peer)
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
pub struct Transfers {
    requests: Vec<Request>,
    /// The last acknowledged request to each peer that was given up. It is open again if its answer turns out to be only late,
    /// so that the rest of that answer is not requested from the same peer again.
    abandoned: BTreeMap<ValidatorIndex, Request>,
    /// The peers that completed their last request.
    responsive_peers: Vec<ValidatorIndex>,
    /// The peers that still send answers to closed requests. A new request would wait behind those answers, time
    /// out, and add another.
    busy_peers: BTreeMap<ValidatorIndex, LateBlock>,
    block_bytes: Option<usize>,
    /// The body size of the last fetched block that was appended to the chain.
    pub appended_bytes: usize,
    /// Replaces `INITIAL_BATCH_LENGTH` after the first answer or timeout.
    batch_length: Option<usize>,
    /// Whether the last answer from this host took more than `SLOW_HOST_PULL_COUNT` times [`get_fetch_us`].
    was_host_slow: bool,
    durations: BlockDurations,
    /// Whether a block has added a sample to `durations` since the last poll.
    has_new_sample: bool,
    /// The timeouts since the last completed request.
    timeout_count: u32,
    /// The acknowledged requests that were given up since then. Concurrent ones count once.
    backoff_level: u32,
    /// The peers that have sent no needed block since a request to them became overdue.
    overdue_peers: BTreeSet<ValidatorIndex>,
    /// The peers of other regions that have had a request.
    used_remote_peers: BTreeSet<ValidatorIndex>,
    /// Whether `MIN_STALLED_REQUEST_COUNT` requests had no progress at the last poll.
    is_stalled: bool,
    /// The monotonic times at which the requests that a refusal has ended early would have become overdue.
    refusal_deadlines_us: Vec<u64>,
}

impl Transfers {
    pub fn get_timeout_count(&self) -> u32 {
        self.timeout_count
    }

    pub fn get_overdue_peers(&self) -> &BTreeSet<ValidatorIndex> {
        &self.overdue_peers
    }

    /// Forgets the timeouts, once no block is missing.
    pub fn reset_timeouts(&mut self) {
        (self.timeout_count, self.backoff_level, self.appended_bytes) = (0, 0, 0);
        (self.batch_length, self.was_host_slow) = (None, false);
        self.overdue_peers.clear();
        self.abandoned.clear();
        self.used_remote_peers.clear();
    }

    /// Whether `height` is in a request that is not overdue.
    pub fn is_requested(&self, height: Height) -> bool {
        self.requests.iter().any(|request| !request.is_overdue && request.heights.contains(&height))
    }

    /// Whether `height` is in a request whose answer has begun, however slowly. On a slow link the acknowledgement from
    /// another region suffices, since those paths share the link unevenly.
    pub fn is_arriving(&self, height: Height, context: &Context) -> bool {
        let is_link_slow = self.durations.get_common_us() > SLOW_LINK_PULL_COUNT * get_fetch_us(context);
        self.requests.iter().any(|request| {
            (request.received_count > 0 || (is_link_slow && request.awaits_remote_block(context)))
                && request.heights.contains(&height)
        })
    }

    pub fn is_requested_from(&self, peer: ValidatorIndex, height: Height) -> bool {
        self.requests.iter().any(|request| request.covers(peer, height))
    }

    /// Has an effect only until the first block arrives.
    pub fn assume_block_bytes(&mut self, byte_count: usize) {
        self.block_bytes.get_or_insert(byte_count);
    }

    /// The blocks of the next request, which fit into one answer.
    pub fn get_batch_length(&self) -> usize {
        let max_length = MAX_ANSWER_BYTES / (self.block_bytes.unwrap_or(0) + 4096);
        let length = self.batch_length.unwrap_or(INITIAL_BATCH_LENGTH);
        length.min(max_length).clamp(1, MAX_ANSWER_BLOCKS as usize)
    }

    /// Takes a `request` whose peer has sent all that was missing.
    fn record_answer(&mut self, request: &Request, context: &Context) {
        let (elapsed_us, fetch_us) = (request.progress_at_us - request.sent_at_us, get_fetch_us(context));
        let length = request.received_count as usize;
        self.batch_length = Some(match elapsed_us < MAX_ANSWER_PULL_COUNT * fetch_us {
            true => self.get_batch_length().max(2 * length),
            false => length / 2,
        });
        if context.config.shares_host(request.peer) {
            self.was_host_slow = elapsed_us >= SLOW_HOST_PULL_COUNT * fetch_us;
        }
    }

    /// Tracks the blocks that occupy the link of `sender` without being progress of its request.
    pub fn record_arrival(
        &mut self,
        sender: ValidatorIndex,
        height: Height,
        is_duplicate: bool,
        context: &Context,
    ) {
        let expected_us = self.durations.get_latest_us().max(get_fetch_us(context));
        let now_us = context.now.monotonic_us;
        if let Some(request) = self.abandoned.remove(&sender).filter(|request| request.covers(sender, height))
        {
            self.requests.insert(0, request);
        }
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

    pub fn record_block(&mut self, sender: ValidatorIndex, (block, proof): &StoredBlock, context: &Context) {
        let (height, now_us) = (proof.block_id.height, context.now.monotonic_us);
        // The block may answer a reopened request or its repetition. If the first answer was lost, a sample would include the
        // timeout, and multiply the next one.
        let is_ambiguous = self.requests.iter().filter(|request| request.covers(sender, height)).count() > 1;
        let duration_us =
            if let Some(request) = self.requests.iter_mut().find(|request| request.covers(sender, height)) {
                request.received_bytes +=
                    borsh::object_length(&(&block, &proof.preliminary, &proof.full)).unwrap_or(0);
                request.record_progress(now_us);
                (!is_ambiguous).then(|| (now_us - request.sent_at_us) / request.received_count)
            } else {
                self.busy_peers.get(&sender).map(|late| late.duration_us)
            };
        if let Some(duration_us) = duration_us
            && MAX_SIZE_RATIO * block.body.len() >= self.appended_bytes
        {
            self.durations.record_duration(sender, duration_us);
            self.has_new_sample = true;
        }
        self.block_bytes = Some(block.body.len());
        self.overdue_peers.remove(&sender);
    }

    pub fn handle_acknowledgement(&mut self, sender: ValidatorIndex, from_height: Height) {
        for request in &mut self.requests {
            request.is_acknowledged |= request.peer == sender && *request.heights.start() == from_height;
        }
    }

    /// Makes a request overdue at once if `sender` stores only other heights. At most `MAX_REQUEST_COUNT` end early within
    /// one timeout, since every peer may lack the height.
    pub fn handle_stored_heights(
        &mut self,
        sender: ValidatorIndex,
        stored: &RangeInclusive<Height>,
        context: &Context,
    ) {
        self.refusal_deadlines_us.retain(|&deadline_us| deadline_us > context.now.monotonic_us);
        let is_refused = |request: &Request| {
            request.peer == sender
                && !(request.is_acknowledged || request.is_overdue || request.is_refused)
                && !stored.contains(request.heights.start())
        };
        if self.refusal_deadlines_us.len() < MAX_REQUEST_COUNT
            && let Some(index) = self.requests.iter().position(is_refused)
        {
            self.refusal_deadlines_us.push(self.get_deadlines_us(&self.requests[index], context).0);
            self.requests[index].is_refused = true;
        }
    }

    /// The time that earlier blocks allow for `request`, up to its next block.
    fn get_expected_us(&self, request: &Request, context: &Context) -> u64 {
        3 * (get_fetch_us(context) + self.durations.get_common_us() * (request.received_count + 1))
    }

    /// The time that the size of one block adds to `request`. A single peer gets it only once, so that it cannot keep every
    /// answer that slow.
    fn get_transfer_us(&self, request: &Request, context: &Context) -> u64 {
        let block_bytes = match self.is_stalled {
            _ if !request.awaits_remote_block(context) => 0,
            true => context.config.parameters.max_block_bytes,
            false => self.block_bytes.filter(|_| request.is_path_unused).unwrap_or(0),
        };
        block_bytes as u64 * TRANSFER_US_PER_BYTE
    }

    /// The times at which `request` becomes overdue, and at which it is given up.
    ///
    /// The first counts from its start, so that a peer cannot postpone it by sending each block just in time.
    fn get_deadlines_us(&self, request: &Request, context: &Context) -> (u64, u64) {
        let timeouts = context.timeouts;
        let min_us = 3 * get_fetch_us(context);
        let max_us = min_us.max(MAX_TIMEOUT_US);
        let expected_us = self.get_expected_us(request, context);
        let (overdue_at_us, timeout_us) = if request.is_acknowledged {
            let expected_us = expected_us.max(min_us + self.get_transfer_us(request, context));
            let timeout_us = ((min_us + 3 * self.durations.get_latest_us())
                << self.backoff_level.div_ceil(2))
                + if request.awaits_remote_block(context) {
                    REMOTE_BLOCK_COUNT * self.durations.get_common_us()
                } else {
                    0
                };
            ((request.sent_at_us + expected_us).min(request.progress_at_us + max_us), timeout_us.min(max_us))
        } else if request.is_refused {
            (request.sent_at_us, 0)
        } else {
            (request.sent_at_us + expected_us.min(2 * timeouts.connect_us), 4 * timeouts.connect_us)
        };
        (overdue_at_us, overdue_at_us.max(request.progress_at_us + timeout_us))
    }

    /// Drops the requests that are answered or given up, and marks the overdue ones.
    pub fn close_requests(
        &mut self,
        is_missing: impl Fn(Height) -> bool,
        context: &Context,
        timers: &mut Timers,
    ) {
        self.busy_peers.retain(|_, late| {
            let busy_us = (3 * (get_fetch_us(context) + late.duration_us)).min(MAX_TIMEOUT_US);
            !timers.poll(late.arrived_at_us + busy_us)
        });
        let stalled_requests = self.requests.iter().filter(|request| {
            request.awaits_remote_block(context)
                && request.progress_at_us + 2 * get_fetch_us(context) <= timers.now.monotonic_us
        });
        // After as many timeouts, the answers are more likely lost than large.
        self.is_stalled = stalled_requests.count() >= MIN_STALLED_REQUEST_COUNT
            && (self.timeout_count as usize) < MIN_STALLED_REQUEST_COUNT;
        let has_new_sample = std::mem::take(&mut self.has_new_sample);
        for mut request in std::mem::take(&mut self.requests) {
            let mut heights = request.heights.start().iter_through(*request.heights.end());
            let is_truncated = request.received_bytes >= MAX_ANSWER_BYTES;
            if is_truncated || !heights.any(&is_missing) {
                (self.timeout_count, self.backoff_level) = (0, 0);
                if request.received_count > 0 {
                    self.record_answer(&request, context);
                }
                if !request.is_overdue {
                    self.responsive_peers.insert(0, request.peer);
                    self.responsive_peers.truncate(MAX_REQUEST_COUNT);
                }
                continue;
            }
            let (overdue_at_us, end_us) = self.get_deadlines_us(&request, context);
            // Later blocks may have shown that the other peers are no faster. Their timeouts do not count, since two interrupted
            // answers would then double each other's deadline up to `MAX_TIMEOUT_US`.
            request.is_overdue &=
                !has_new_sample || request.received_count == 0 || timers.poll(overdue_at_us);
            if !request.is_overdue && timers.poll(overdue_at_us) {
                self.batch_length = Some(self.get_batch_length() / 2);
                (request.is_overdue, self.timeout_count) = (true, self.timeout_count.saturating_add(1));
                self.overdue_peers.insert(request.peer);
                if request.is_acknowledged {
                    // The time for a large block would lengthen all later deadlines if it counted.
                    let elapsed_us = (timers.now.monotonic_us - request.sent_at_us)
                        .min(self.get_expected_us(&request, context));
                    self.durations.record_duration(request.peer, elapsed_us / (request.received_count + 2));
                }
            }
            if !request.is_overdue || !timers.poll(end_us) {
                self.requests.push(request);
            } else if request.is_acknowledged {
                if request.backoff_level >= self.backoff_level {
                    self.backoff_level = (self.backoff_level + 1).min(MAX_BACKOFF_LEVEL);
                }
                self.abandoned.insert(request.peer, request);
            }
        }
    }

    /// Whether another request may be sent. Overdue answers that are on their way also load the link.
    pub fn has_request_capacity(&self, max_count: usize) -> bool {
        let count_requests = |matches: fn(&&Request) -> bool| self.requests.iter().filter(matches).count();
        // Timeouts may show that the link is saturated.
        let max_count = max_count.saturating_sub(self.timeout_count as usize / 2).max(1);
        count_requests(|request| !request.is_overdue) < max_count
            && count_requests(|request| request.is_acknowledged) < 2 * MAX_REQUEST_COUNT
    }

    /// Returns one of `signers` that has no open request. After every other timeout it returns none, since the
    /// nearest ones may all be faulty.
    fn select_signer(&self, signers: Option<&Bitmap>, context: &Context) -> Option<ValidatorIndex> {
        let mut signers = signers.filter(|_| self.timeout_count.is_multiple_of(2))?.clone();
        let occupied = self.requests.iter().map(|request| &request.peer).chain(self.busy_peers.keys());
        occupied.for_each(|&peer| signers.remove(peer));
        context.select_signer(&signers)
    }

    fn is_idle(&self, peer: ValidatorIndex) -> bool {
        !self.busy_peers.contains_key(&peer) && self.has_no_request(peer)
    }

    fn has_no_request(&self, peer: ValidatorIndex) -> bool {
        let mut requests = self.requests.iter().filter(|request| request.peer == peer);
        requests.all(|request| request.is_overdue && !request.is_acknowledged)
    }

    /// Returns one of the nearby `holders`, with its last height. One that has just answered is preferred.
    fn select_holder(&self, holders: &Holders, context: &Context) -> Option<(ValidatorIndex, Height)> {
        // Only a timeout ends the wait for an exclusive holder, which could otherwise stay busy for good.
        let is_available =
            |peer| if holders.is_exclusive { self.has_no_request(peer) } else { self.is_idle(peer) };
        let idle = Vec::from_iter(holders.last_heights.iter().filter(|(peer, _)| is_available(**peer)));
        let responsive = idle.iter().find(|(peer, _)| self.responsive_peers.contains(peer));
        let (peer, last_height) = responsive.or_else(|| idle.choose(&mut context.create_rng(0)))?;
        Some((**peer, **last_height))
    }

    /// Prefers a peer that has just answered, and then one of the `signers` of the saved certificate. After a timeout
    /// it tries the `source` of the certificates.
    fn select_other_peer(
        &self,
        (signers, source): (Option<&Bitmap>, Option<ValidatorIndex>),
        context: &Context,
    ) -> Option<ValidatorIndex> {
        let source = source.filter(|_| self.timeout_count % 4 == 1);
        let responsive = self.responsive_peers.iter().rev().copied();
        let others = (0..8).map(|offset| context.select_pull_peer(4 + self.timeout_count % 2 + offset));
        let signer = self.select_signer(signers, context);
        source.into_iter().chain(responsive).chain(signer).chain(others).find(|&peer| self.is_idle(peer))
    }

    /// Whether a peer of this host is so slow that other hosts are asked too.
    fn is_host_slow(&self, context: &Context, timers: &mut Timers) -> bool {
        self.was_host_slow
            || self.requests.iter().any(|request| {
                !request.is_overdue
                    && context.config.shares_host(request.peer)
                    && timers.poll(request.sent_at_us + SLOW_HOST_PULL_COUNT * get_fetch_us(context))
            })
    }

    /// Requests `heights`, as far as the peer stores them. Returns the last requested one, unless no peer is available.
    pub fn send_request(
        &mut self,
        heights: RangeInclusive<Height>,
        holders: &Holders,
        other_peers: (Option<&Bitmap>, Option<ValidatorIndex>),
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Height> {
        let (peer, stored_height) = match self.select_holder(holders, context) {
            None if !holders.is_exclusive || self.is_host_slow(context, &mut outbox.timers) => {
                (self.select_other_peer(other_peers, context)?, Height::MAX)
            }
            holder => holder?,
        };
        // The answers to its earlier requests may still be queued, and each timeout would add a batch behind them.
        let max_height = if self.overdue_peers.contains(&peer) { heights.start() } else { heights.end() };
        let (from_height, last_height) = (*heights.start(), stored_height.min(*max_height));
        let block_count = last_height.distance_from(from_height) as u32 + 1;
        outbox.send([peer], Message::FinalRequest { from_height, block_count });
        let request = Request {
            peer,
            heights: from_height..=last_height,
            received_bytes: 0,
            received_count: 0,
            sent_at_us: context.now.monotonic_us,
            is_acknowledged: false,
            is_overdue: false,
            is_refused: false,
            backoff_level: self.backoff_level,
            is_path_unused: !context.config.is_region_member(peer) && self.used_remote_peers.insert(peer),
            progress_at_us: context.now.monotonic_us,
        };
        outbox.timers.poll(self.get_deadlines_us(&request, context).0);
        self.requests.retain(|other| other.peer != peer);
        self.requests.push(request);
        self.responsive_peers.retain(|&other| other != peer);
        Some(last_height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Config;

    /// No time passes, and every peer lacks the height.
    #[test]
    fn refusals_end_a_bounded_number_of_requests_before_their_timeout() {
        let (context, mut transfers) = (Context::new(Config::for_test(100), 0), Transfers::default());
        let (mut outbox, height) = (Outbox::new(context.config.clone(), context.now), Height(9));
        for peer in ValidatorIndex::iter_all(MAX_REQUEST_COUNT + 2).skip(1) {
            assert!(!transfers.is_requested(height), "the request before that to {peer} is still open");
            let holders = Holders { last_heights: BTreeMap::from([(peer, height)]), is_exclusive: true };
            transfers.send_request(height..=height, &holders, (None, None), &context, &mut outbox);
            for (last_height, is_open) in [(height, true), (height - 1, peer.as_usize() > MAX_REQUEST_COUNT)]
            {
                transfers.handle_stored_heights(peer, &(Height(1)..=last_height), &context);
                transfers.close_requests(|_| true, &context, &mut outbox.timers);
                assert_eq!(transfers.is_requested(height), is_open, "{peer} stores up to {last_height}");
            }
        }
    }
}
