//! As an entry validator, streams the transactions of clients to one source, as fast as that takes them.
//!
//! The stream's window is also the *credit* for admission. So a transaction is accepted only shortly before a batch or an
//! offer has it, at any rate of the lane.

use std::collections::VecDeque;

use tiercert_types::{Block, ValidatorIndex};

use super::{
    cuts::Cuts,
    failover::{FailedSources, LaneState, Progress},
    limit_work,
    offers::Offers,
    publisher::{compute_full_batch_work, get_max_batch_bytes},
    store::Store,
    stream::{MAX_INTERVAL_US, MIN_INTERVAL_US, StreamSender},
    window::LIMITED_US,
};
use crate::{
    chain::Chain,
    data::{
        pool::{Entry, EntryId, Pool},
        recent_bytes::RecentBytes,
    },
    execution::Work,
    message::{LaneEntry, LaneMessage, Message},
    overlay::{context::Context, outbox::Outbox, roles::LARGE_SET_SIZE},
};

/// The entry validators of all regions may have this much at their sources, those of one region at most the next size, and
/// each also what its source took in `WINDOW_US`.
const TOTAL_WINDOW_BYTES: usize = 288 << 10;
const MIN_WINDOW_BYTES: usize = 96 << 10;
const WINDOW_US: u64 = 300_000;
/// While transactions flow, receipts are this far apart at most. They show a frozen source long before the blocks do.
const RECEIPT_INTERVAL_US: u64 = 250_000;
/// The time between two messages near a slot.
const CLOSING_INTERVAL_US: u64 = 10_000;
/// What an entry validator offers to a proposer itself, which no source can prevent. A larger backlog is costly to resend.
const HEDGE_BYTES: usize = 64 << 10;
/// In a large set it does so after this many failed sources, since faulty proposers could make all connect to the next.
const LARGE_SET_FAILURE_COUNT: usize = 2;

/// The stream to the present source.
#[derive(Default)]
struct Stream {
    sender: StreamSender,
    /// The entries that wait to be sent, each with its weight, and the sum of those.
    unsent: VecDeque<(EntryId, usize)>,
    unsent_bytes: usize,
    /// The weights of the entries that the source has not taken, and their sum.
    untaken_weights: VecDeque<usize>,
    untaken_bytes: usize,
    taken_count: u64,
    progress: Progress,
    /// Monotonic times.
    send_at_us: u64,
    receipt_at_us: u64,
    /// The last time at which an entry was sent or taken.
    moved_at_us: u64,
    limited_until_us: u64,
}

pub struct Intake {
    /// What the application allows for one block.
    pub max_work: Work,
    source: Option<ValidatorIndex>,
    failed_sources: FailedSources,
    stream: Stream,
    taken_bytes: RecentBytes,
    finality_us: u64,
    hedges: Offers,
    /// While this entry or an earlier one is not final, this validator offers its transactions itself.
    last_hedged_id: EntryId,
}

fn build_lane_entry(entry: &Entry) -> LaneEntry {
    LaneEntry { transaction: entry.transaction.clone(), gas: entry.gas_wanted }
}

fn get_min_window_bytes(context: &Context) -> usize {
    MIN_WINDOW_BYTES
        .min(TOTAL_WINDOW_BYTES / context.config.topology.region_count)
        .min(get_max_batch_bytes(context))
}

/// This validator's part of the least window.
fn get_own_min_bytes(context: &Context) -> usize {
    get_min_window_bytes(context).div_ceil(context.config.topology.regions[context.config.region].len())
}

/// What `entry` takes of a window: its size, or more if the number or the gas of transactions limits a batch.
fn compute_weight(entry: &Entry, max_work: Work, context: &Context) -> usize {
    let (work, window_bytes) =
        (Work { transaction_count: 1, gas: entry.gas_wanted }, get_min_window_bytes(context));
    let batch_work = compute_full_batch_work(limit_work(max_work, context), context);
    entry.transaction.get_encoded_size().max(work.scale_to_limit(batch_work, window_bytes))
}

/// The time until the next message. It shrinks as the moment nears at which a source must reach the farthest proposer.
fn compute_interval_us(context: &Context) -> u64 {
    let (slots, timeouts, now) = (&context.config.slots, &context.timeouts, context.get_cluster_time());
    let remaining_us = -now.get_age_us(slots.get_time_ms(slots.get_slot_at(now.wall_us / 1000) + 1)) as u64;
    (remaining_us.saturating_sub(timeouts.delay_us) / 2).clamp(CLOSING_INTERVAL_US, MAX_INTERVAL_US)
}

impl Intake {
    pub fn new(hedges: Offers) -> Self {
        let (source, failed_sources, stream, taken_bytes, last_hedged_id) = Default::default();
        Self {
            max_work: Work::UNLIMITED,
            source,
            failed_sources,
            stream,
            taken_bytes,
            finality_us: 0,
            hedges,
            last_hedged_id,
        }
    }

    pub fn compute_weight(&self, entry: &Entry, context: &Context) -> usize {
        compute_weight(entry, self.max_work, context)
    }

    pub fn add_entry(&mut self, entry_id: EntryId, entry: &Entry, context: &Context) {
        let (stream, weight) = (&mut self.stream, compute_weight(entry, self.max_work, context));
        // ORDER: that of the pool, also between clients, since one client may resend what another has submitted.
        debug_assert!(stream.unsent.back().is_none_or(|&(last_id, _)| last_id < entry_id));
        stream.unsent.push_back((entry_id, weight));
        stream.unsent_bytes += weight;
    }

    fn compute_window_bytes(&mut self, context: &Context) -> usize {
        // What fills the empty lane at the start of a load shows no rate, so the lane's part of a block is the bound.
        let config = &context.config;
        let max_bytes = config.parameters.max_block_bytes / config.topology.region_count;
        get_own_min_bytes(context) + self.taken_bytes.sum_bytes(context).min(max_bytes)
    }

    /// Whether the source would soon take one more transaction. Unless the lane is limited, the credit exceeds the window, so
    /// that an ordinary load waits for no receipt.
    pub fn has_credit(&mut self, context: &Context) -> bool {
        let is_limited = context.now.monotonic_us < self.stream.limited_until_us;
        let extra_bytes = if is_limited { 0 } else { get_own_min_bytes(context) };
        let backlog_bytes = self.stream.untaken_bytes + self.stream.unsent_bytes;
        self.source.is_some() && backlog_bytes < self.compute_window_bytes(context) + extra_bytes
    }

    /// How long the latest of this validator's transactions took from being sent until they left the pool.
    pub fn get_finality_us(&self) -> u64 {
        self.finality_us
    }

    pub fn get_source(&self) -> Option<ValidatorIndex> {
        self.source
    }

    /// The number of entries for which the source has sent no receipt.
    pub fn count_untaken(&self) -> usize {
        self.stream.unsent.len() + self.stream.untaken_weights.len()
    }

    pub fn has_unsent(&self) -> bool {
        !self.stream.unsent.is_empty()
    }

    pub fn record_final(&mut self, block: &Block, store: &Store, context: &Context) {
        let config = &context.config;
        let is_full = 2 * block.body.len() > config.parameters.max_block_bytes
            || 2 * block.transaction_ids.len() > config.get_max_transaction_count()
            || self.source.and_then(|source| store.get_lane(source)).is_some_and(|lane| lane.is_backlogged);
        self.stream.progress.record_final(block, is_full, context);
    }

    /// Takes any message of the lanes. On congested links, one may overtake a receipt.
    pub fn record_message(&mut self, sender: ValidatorIndex, context: &Context) {
        if self.source == Some(sender) {
            self.stream.progress.record_message(context);
        }
    }

    /// Returns whether a pass is needed.
    pub fn handle_receipt(
        &mut self,
        (sender, stream_id): (ValidatorIndex, u64),
        taken_count: u64,
        is_limited: bool,
        context: &Context,
    ) -> bool {
        let (had_credit, stream) = (self.has_credit(context), &mut self.stream);
        if (self.source, stream.sender.stream_id) != (Some(sender), stream_id) {
            return false;
        }
        let new_count =
            taken_count.saturating_sub(stream.taken_count).min(stream.untaken_weights.len() as u64);
        let new_bytes = stream.untaken_weights.drain(..new_count as usize).sum();
        stream.untaken_bytes -= new_bytes;
        stream.taken_count += new_count;
        if new_count > 0 {
            stream.moved_at_us = context.now.monotonic_us;
        }
        stream.receipt_at_us = context.now.monotonic_us;
        stream.progress.record_receipt();
        if is_limited {
            stream.limited_until_us = context.get_deadline_us(LIMITED_US);
        }
        self.taken_bytes.add_bytes(new_bytes, WINDOW_US, context);
        self.has_unsent() || !had_credit
    }

    fn get_lane_state(&self, store: &Store, context: &Context) -> LaneState {
        let is_limit_claimed = context.now.monotonic_us < self.stream.limited_until_us;
        match self.source.and_then(|source| store.get_lane(source)) {
            Some(lane) if lane.is_limited(context) || lane.has_open_limited_batch() => LaneState::Limited,
            Some(lane) if lane.has_open_batch() && is_limit_claimed => LaneState::Limited,
            Some(lane) if lane.has_open_batch() => LaneState::Batching,
            _ if is_limit_claimed && store.has_limited_lane(context) => LaneState::Batching,
            _ => LaneState::Offering,
        }
    }

    /// Leaves a source that has failed, ends a stream that is blocked, and starts to hedge.
    fn check_source(&mut self, pool: &Pool, store: &Store, context: &Context, outbox: &mut Outbox) {
        let (state, Some(source)) = (self.get_lane_state(store, context), self.source) else { return };
        let window_bytes = self.compute_window_bytes(context);
        let Stream { progress, sender, untaken_bytes, moved_at_us, limited_until_us, .. } = &mut self.stream;
        self.finality_us = progress.remove_final_entries(pool, context).unwrap_or(self.finality_us);
        // After a lost message, the entries can reach a block by another way and leave the window full for good.
        let is_blocked = progress.is_settled()
            && *untaken_bytes >= window_bytes
            && *moved_at_us + context.timeouts.hedge_us <= context.now.monotonic_us;
        let is_held_back = *untaken_bytes >= window_bytes && context.now.monotonic_us < *limited_until_us;
        let has_failed = progress.has_stalled(state, self.failed_sources.count(), store, context)
            || progress.poll_false_limit((source, is_held_back), store, context, outbox)
            || progress.poll_silence((source, sender), store, context, outbox);
        let needs_hedge =
            has_failed || (state == LaneState::Offering && progress.poll_hedge(context, outbox));
        if has_failed {
            self.failed_sources.insert(source, context);
        }
        if has_failed || is_blocked {
            self.source = None;
        }
        if needs_hedge
            && (context.config.topology.rule_size < LARGE_SET_SIZE
                || self.failed_sources.count() >= LARGE_SET_FAILURE_COUNT)
        {
            self.last_hedged_id = pool.get_last_entry_id();
        }
    }

    pub fn update_source(
        &mut self,
        pool: &Pool,
        (store, cuts): (&Store, &Cuts),
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.check_source(pool, store, context, outbox);
        let has_backlog = pool.get_memory_bytes() > HEDGE_BYTES;
        let source = self.failed_sources.select_source(self.source, has_backlog, (store, cuts), context);
        if self.source.replace(source) != Some(source) {
            // The wall clock orders the streams of a restarted validator after its earlier ones.
            let stream_id = context.now.wall_us.max(self.stream.sender.stream_id + 1);
            self.stream = Stream { sender: StreamSender::new(stream_id), ..Stream::default() };
            // ORDER: a new stream starts with the whole pool.
            pool.iter().for_each(|(entry_id, entry)| self.add_entry(entry_id, entry, context));
        }
    }

    pub fn poll(
        &mut self,
        pool: &Pool,
        max_inline_bytes: usize,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Some(source) = self.source {
            self.send_due(source, pool, context, outbox);
        }
        if pool.iter().next().is_some_and(|(entry_id, _)| entry_id <= self.last_hedged_id) {
            let iter_from = |first_id| {
                let entries = pool.iter().skip_while(move |(entry_id, _)| *entry_id < first_id);
                entries.map(|(entry_id, entry)| (entry_id, build_lane_entry(entry)))
            };
            self.hedges.send_due(iter_from, HEDGE_BYTES.min(max_inline_bytes), chain, context, outbox);
        }
    }

    fn send_due(&mut self, source: ValidatorIndex, pool: &Pool, context: &Context, outbox: &mut Outbox) {
        let (window_bytes, stream) = (self.compute_window_bytes(context), &mut self.stream);
        let receipt_due_at_us = stream.receipt_at_us + RECEIPT_INTERVAL_US;
        if stream.untaken_bytes >= window_bytes {
            // The source may have failed since its last receipt.
            if !stream.progress.is_receipt_expected() && outbox.timers.poll(receipt_due_at_us) {
                stream.progress.expect_receipt(context);
                outbox.timers.start(0);
            }
            return;
        }
        if stream.unsent.is_empty() || !outbox.timers.poll(stream.send_at_us) {
            return;
        }
        let mut entries = Vec::new();
        while stream.untaken_bytes < window_bytes
            && let Some((entry_id, weight)) = stream.unsent.pop_front()
        {
            stream.unsent_bytes -= weight;
            if let Some(entry) = pool.get_entry(entry_id) {
                stream.untaken_weights.push_back(weight);
                stream.untaken_bytes += weight;
                stream.progress.record_sent(entry_id, context);
                entries.push(build_lane_entry(entry));
            }
        }
        if entries.is_empty() {
            return;
        }
        stream.moved_at_us = context.now.monotonic_us;
        let needs_receipt = 2 * stream.untaken_bytes >= window_bytes
            || (receipt_due_at_us <= context.now.monotonic_us && !stream.progress.is_receipt_expected());
        if needs_receipt {
            stream.progress.expect_receipt(context);
        }
        let mut segments = stream.sender.build_segments(entries.into_iter()).into_iter().peekable();
        while let Some(segment) = segments.next() {
            let needs_receipt = needs_receipt && segments.peek().is_none();
            outbox.send([source], Message::Lane(LaneMessage::Transactions { segment, needs_receipt }));
        }
        let interval_us =
            if stream.untaken_bytes < window_bytes { compute_interval_us(context) } else { MIN_INTERVAL_US };
        stream.send_at_us = context.get_deadline_us(interval_us);
    }
}
