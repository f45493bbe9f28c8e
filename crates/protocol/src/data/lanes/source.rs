//! As a source, puts the transactions of entry validators into one order. A small load goes to the next proposer in
//! offers, and a larger one to all validators in batches.

use std::collections::{HashSet, VecDeque};

use tiercert_types::{Block, Hash, IdHasher, MAX_BLOCK_EXPIRY_MS, View, development::LaneStatistics};

use super::{
    INITIAL_INLINE_BYTES,
    closing::find_closing,
    misses::Misses,
    offers::Offers,
    publisher::{MAX_BATCH_BYTES, Publisher, compute_full_batch_work},
    queue::Queue,
    store::{Lane, Store},
    tails::{TailPlan, TailSender},
};
use crate::{
    budget::{compute_transactions_cost_us, get_transaction_cost_us},
    chain::Chain,
    data::{recent_bytes::RecentBytes, sources::is_source},
    execution::Work,
    message::LaneEntry,
    overlay::{context::Context, outbox::Outbox, roles::LARGE_SET_SIZE},
};

/// The highest load of one slot that blocks carry inline: 2,000 transactions a second by default. That adds under 15 ms
/// to a round on links of 1 Gbit/s, and saves a tree of stripes for each batch.
pub const MAX_INLINE_LOAD_BYTES: usize = 256 << 10;
/// The load of the chain is the mean of this many slots.
const LOAD_SLOT_COUNT: u64 = 8;
/// The block interval up to which each proposer gets more repeated transactions than new ones.
const REPETITION_US: u64 = 500_000;
/// A transaction waits no longer for its batch, whatever the block interval is.
const MAX_BATCH_WAIT_US: u64 = 650_000;
/// A batch passes this many links in a row, and each takes about the spread of its stripes. Without a tail, that sets its lead.
const SPREAD_COUNT: u64 = 3;
/// The least time between two full batches below the largest size. Each costs every validator several messages.
const MIN_BATCH_INTERVAL_US: u64 = 20_000;

/// What one block may carry inline, and the rate of this validator's link.
#[derive(Clone, Copy)]
pub struct InlineLimits {
    pub max_bytes: usize,
    pub max_work: Work,
    pub link_bytes_per_second: u64,
}

struct OrderedEntry {
    number: u64,
    entry: LaneEntry,
    /// Whether an open batch has it too.
    is_batched: bool,
}

pub struct Source {
    pub queue: Queue,
    pub publisher: Publisher,
    pub offers: Offers,
    tails: TailSender,
    is_offering: bool,
    /// The monotonic time from which the load may be offered again. Each switch repeats what is not final.
    batches_until_us: u64,
    /// If `is_offering`, all entries that are not final. Otherwise those that wait for a batch.
    ordered: VecDeque<OrderedEntry>,
    ordered_bytes: usize,
    ordered_work: Work,
    next_number: u64,
    /// The ids in `ordered` and in this lane's open batches. They are collected on demand, once for each final block.
    open_ids: Option<HashSet<Hash, IdHasher>>,
    /// Those of this lane in the last slot, and those of the latest blocks.
    received_bytes: RecentBytes,
    chain_bytes: RecentBytes,
    /// Whether the latest blocks of a large set had a small load. Its batches would then cost the processors more than they
    /// save the links, and on busy hosts their own late acknowledgements would keep the lanes limited.
    pub prefers_offers: bool,
    /// The monotonic time by which `ordered` leaves in a batch, and the view for which it does.
    closing: Option<(u64, View)>,
    /// The last view that got such a batch, and the last that gets no further one.
    closing_view: View,
    closed_view: View,
    /// The monotonic time of the last batch.
    sealed_at_us: u64,
    misses: Misses,
}

fn iter_entries_from(
    ordered: &VecDeque<OrderedEntry>,
    first_number: u64,
) -> impl Iterator<Item = (u64, LaneEntry)> {
    let first_index = ordered.partition_point(|ordered| ordered.number < first_number);
    ordered.range(first_index..).map(|ordered| (ordered.number, ordered.entry.clone()))
}

impl Source {
    pub fn new(publisher: Publisher, offers: Offers, tails: TailSender) -> Self {
        let (queue, ordered, ordered_bytes, ordered_work, next_number) = Default::default();
        let (received_bytes, chain_bytes, closing, closing_view, closed_view, sealed_at_us) =
            Default::default();
        Self {
            queue,
            publisher,
            offers,
            tails,
            is_offering: true,
            batches_until_us: 0,
            ordered,
            ordered_bytes,
            ordered_work,
            next_number,
            open_ids: None,
            received_bytes,
            chain_bytes,
            prefers_offers: false,
            closing,
            closing_view,
            closed_view,
            sealed_at_us,
            misses: Misses::default(),
        }
    }

    pub fn record_received(&mut self, (byte_count, entry_count): (usize, usize), context: &Context) {
        self.received_bytes.add_bytes(byte_count, context.timeouts.block_interval_us, context);
        self.misses.record_received(entry_count, context);
    }

    pub fn get_statistics(&self, context: &Context) -> LaneStatistics {
        let is_active = self.misses.has_recent_entries(context);
        let mut statistics = LaneStatistics {
            is_offering: is_active && self.is_offering,
            is_batching: is_active && !self.is_offering,
            ..self.misses.statistics.clone()
        };
        self.publisher.fill_statistics(&mut statistics, context);
        statistics
    }

    /// Removes the offered entries that the final `block` holds or has outlived. `store` must have settled its batches.
    pub fn record_final(&mut self, block: &Block, store: &Store, chain: &Chain, context: &Context) {
        let (body_bytes, transaction_count) =
            (block.body.len() - block.get_system_data().len(), block.transaction_ids.len());
        let slot_time_ms = context.config.slots.get_time_ms(block.header.slot);
        self.open_ids = None;
        self.queue.record_new(compute_transactions_cost_us(body_bytes, transaction_count), context);
        self.chain_bytes.add_bytes(body_bytes, LOAD_SLOT_COUNT * context.timeouts.block_interval_us, context);
        self.prefers_offers = context.config.topology.rule_size >= LARGE_SET_SIZE
            && self.is_chain_load_below(MAX_INLINE_LOAD_BYTES, context);
        let index = chain.read_transaction_index();
        let is_open = |OrderedEntry { entry: LaneEntry { transaction, .. }, .. }: &OrderedEntry| {
            transaction.expires_at_ms > slot_time_ms
                && index.get_height(&transaction.compute_id(), transaction.expires_at_ms).is_none()
        };
        if self.is_offering {
            self.retain_entries(is_open);
        }
        // The block may have taken the first ones from the tail. They stay, so that the next tail matches its batches.
        let unbatched_count =
            self.ordered.len() - self.ordered.iter().take_while(|ordered| !is_open(ordered)).count();
        let open_lane = store.get_lane(context.config.index).filter(|_| !self.is_offering);
        let batched_count = open_lane.map_or(0, |lane| lane.sum_open_work().transaction_count as usize);
        self.misses.record_final(
            block,
            batched_count + unbatched_count + self.queue.count_entries(),
            context,
        );
    }

    /// Leaves a quarter of `max_bytes` for the variation between slots.
    fn is_chain_load_below(&mut self, max_bytes: usize, context: &Context) -> bool {
        self.chain_bytes.sum_bytes(context) / LOAD_SLOT_COUNT as usize <= max_bytes * 3 / 4
    }

    fn retain_entries(&mut self, is_kept: impl Fn(&OrderedEntry) -> bool) {
        (self.ordered_bytes, self.ordered_work) = Default::default();
        for ordered in std::mem::take(&mut self.ordered).into_iter().filter(is_kept) {
            self.push_ordered(ordered);
        }
    }

    fn push_ordered(&mut self, ordered: OrderedEntry) {
        self.ordered_bytes += ordered.entry.transaction.get_encoded_size();
        self.ordered_work = self.ordered_work + Work { transaction_count: 1, gas: ordered.entry.gas };
        self.ordered.push_back(ordered);
    }

    fn append_entry(&mut self, entry: LaneEntry, is_batched: bool) {
        self.next_number += 1;
        self.push_ordered(OrderedEntry { number: self.next_number, entry, is_batched });
    }

    /// Whether `entry` is final or in this lane already. Otherwise it counts as in the lane from now on.
    fn is_duplicate(&mut self, entry: &LaneEntry, store: &Store, chain: &Chain, context: &Context) -> bool {
        let open_ids = self.open_ids.get_or_insert_with(|| {
            let batched_ids = store.get_lane(context.config.index).into_iter().flat_map(Lane::iter_open_ids);
            batched_ids
                .chain(self.ordered.iter().map(|ordered| ordered.entry.transaction.compute_id()))
                .collect()
        });
        let id = entry.transaction.compute_id();
        chain.read_transaction_index().get_height(&id, entry.transaction.expires_at_ms).is_some()
            || !open_ids.insert(id)
    }

    /// Whether the search for duplicates saves more than it costs. In a limited lane, clients repeat slow submissions at other
    /// validators, and the copies would displace new transactions. A lane that receives twice what all lanes make final has
    /// clients that submit to many validators at once, unless the load has just risen.
    fn expects_duplicates(&mut self, context: &Context) -> bool {
        let final_bytes = self.chain_bytes.sum_bytes(context) / LOAD_SLOT_COUNT as usize;
        self.publisher.window.is_limited(context)
            || (!self.is_offering && self.received_bytes.sum_bytes(context) > 2 * final_bytes)
    }

    /// Takes entries from the queue until `ordered` has `max_bytes` or `max_work`, and drops those that no block may hold.
    fn take_entries(
        &mut self,
        max_bytes: usize,
        (max_work, block_work): (Work, Work),
        store: &Store,
        chain: &Chain,
        context: &Context,
    ) {
        let drops_duplicates = self.expects_duplicates(context);
        let slots = &context.config.slots;
        let first_ms = slots.get_time_ms(chain.get_tree().get_root().header.slot + 1);
        let now_ms = context.get_cluster_time().wall_us / 1000;
        let last_ms = slots.get_time_ms(chain.get_latest().block.header.slot + 1).max(now_ms);
        while self.ordered_bytes < max_bytes
            && !self.ordered_work.has_reached(max_work)
            && let Some((sender, entry)) = self.queue.take_entry(block_work, context)
        {
            let expires_at_ms = entry.transaction.expires_at_ms;
            if expires_at_ms > last_ms + MAX_BLOCK_EXPIRY_MS {
                // ORDER: a later block may hold it, if this validator lags and its clock is behind.
                self.queue.record_dropped(sender, &entry);
                self.queue.end_stream(sender);
            } else if expires_at_ms < first_ms
                || entry.transaction.get_encoded_size() > context.config.parameters.max_block_bytes
            {
                self.queue.record_dropped(sender, &entry);
            } else if drops_duplicates && self.is_duplicate(&entry, store, chain, context) {
                self.queue.record_duplicate(sender, &entry, context);
            } else {
                self.queue.record_new(get_transaction_cost_us(&entry.transaction), context);
                self.append_entry(entry, false);
            }
        }
    }

    /// Whether the load is small, the links are idle, and the blocks keep up with the offers.
    fn fits_inline(&mut self, limits: InlineLimits, store: &Store, context: &Context) -> bool {
        let open_lane = store.get_lane(context.config.index).filter(|_| !self.is_offering);
        let backlog_bytes =
            self.ordered_bytes + self.queue.get_memory_bytes() + open_lane.map_or(0, Lane::sum_open_bytes);
        let interval_us = context.timeouts.block_interval_us.min(REPETITION_US);
        let max_backlog_bytes = (limits.max_bytes as u64 * 3 / 2 * interval_us / REPETITION_US) as usize;
        let max_load_bytes = limits.max_bytes.min(MAX_INLINE_LOAD_BYTES);
        let fits_bytes = backlog_bytes <= max_backlog_bytes
            && self.received_bytes.sum_bytes(context) <= max_load_bytes
            && self.is_chain_load_below(max_load_bytes, context)
            && (self.prefers_offers
                || !(store.has_limited_lane(context) || self.publisher.window.is_limited(context)));
        // The entry validators see a backlog of work only in batches.
        let compute_work = || self.ordered_work + open_lane.map_or_else(Work::default, Lane::sum_open_work);
        fits_bytes
            && matches!(compute_work(), work
                if work.transaction_count <= limits.max_work.transaction_count && work.gas <= limits.max_work.gas)
    }

    /// Offers and batches each start with the oldest entry that the other has not made final.
    fn switch_mode(&mut self, store: &Store, context: &Context) {
        self.is_offering = !self.is_offering;
        self.tails.remove_tails();
        if !self.is_offering {
            return self.retain_entries(|ordered| !ordered.is_batched);
        }
        let unbatched = std::mem::take(&mut self.ordered);
        (self.ordered_bytes, self.ordered_work, self.closing) = Default::default();
        for entry in store.get_lane(context.config.index).into_iter().flat_map(Lane::iter_open_entries) {
            self.append_entry(entry, true);
        }
        unbatched.into_iter().for_each(|ordered| self.append_entry(ordered.entry, false));
    }

    /// Takes back the open entries of the lane, which then starts again with the oldest of them.
    fn restart_lane(&mut self, store: &mut Store, context: &Context) {
        // ORDER: the streams continue, so `ordered` must get all that the settled batches had.
        if !self.is_offering {
            self.switch_mode(store, context);
        }
        self.ordered.iter_mut().for_each(|ordered| ordered.is_batched = false);
        store.settle_own_lane(context);
        self.publisher.skip_sequences();
    }

    /// Drops all entries that no batch has.
    fn end_streams(&mut self) {
        // ORDER: no stream continues after its dropped entries, and later offers start with the open batches again.
        (self.queue, self.closing, self.open_ids) = Default::default();
        self.retain_entries(|_| false);
        self.tails.remove_tails();
        self.is_offering = false;
    }

    pub fn poll(
        &mut self,
        limits: InlineLimits,
        store: &mut Store,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        // The blocks that a lagging validator lacks may settle its batches.
        if store.is_own_lane_overdue(context) && !chain.get_windows().is_lagging() {
            self.restart_lane(store, context);
        }
        self.publisher.poll(store, chain, context, outbox);
        if self.queue.is_empty() && self.ordered.is_empty() {
            return;
        }
        // An entry validator may learn of a new role before its holder does.
        if !is_source(context.config.index, &context.get_current_roles(), &context.config.topology) {
            if outbox.timers.poll(self.queue.received_at_us + context.timeouts.view_us) {
                self.end_streams();
            }
            return;
        }
        if !self.fits_inline(limits, store, context) {
            self.batches_until_us = context.get_deadline_us(context.timeouts.inclusion_us);
        }
        if (self.batches_until_us <= context.now.monotonic_us) != self.is_offering {
            self.switch_mode(store, context);
        }
        if self.is_offering {
            self.take_entries(usize::MAX, (Work::UNLIMITED, limits.max_work), store, chain, context);
            let iter_from = |first_number| iter_entries_from(&self.ordered, first_number);
            self.offers.send_due(iter_from, 2 * limits.max_bytes, chain, context, outbox);
        } else {
            self.send_due_batch(limits, store, chain, context, outbox);
        }
        self.queue.send_receipts(self.publisher.window.is_limited(context), outbox);
    }

    /// Returns `None` while a second copy of the load would compete with the batches, and while views take longer than
    /// slots. A late batch then costs no slot, and each entry would be in several tails.
    fn plan_tail(
        &mut self,
        chain_bytes_per_second: u64,
        limits: InlineLimits,
        store: &Store,
        chain: &Chain,
        context: &Context,
    ) -> Option<TailPlan> {
        let slot = context.config.slots.get_slot_at(context.get_cluster_time().wall_us / 1000);
        let is_punctual = slot <= chain.get_latest().block.header.slot + 1;
        let own_bytes_per_second =
            self.received_bytes.sum_bytes(context) as u64 * 1_000_000 / context.timeouts.block_interval_us;
        // A region that no quorum needs limits no lane, but its links may have no room for more.
        let window = &self.publisher.window;
        let is_limited =
            window.is_limited(context) || store.has_limited_lane(context) || !window.do_regions_keep_up;
        TailPlan::new(
            own_bytes_per_second,
            chain_bytes_per_second,
            limits.max_bytes,
            limits.link_bytes_per_second,
        )
        .filter(|_| is_punctual && !is_limited)
    }

    /// Seals a batch that is full, or is the last to reach the next proposer, if the window has room for it.
    fn send_due_batch(
        &mut self,
        limits: InlineLimits,
        store: &mut Store,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let load_us = LOAD_SLOT_COUNT * context.timeouts.block_interval_us;
        let chain_bytes_per_second = self.chain_bytes.sum_bytes(context) as u64 * 1_000_000 / load_us;
        self.publisher.window.restart_if_idle(
            chain_bytes_per_second,
            self.ordered_bytes,
            limits.max_bytes < INITIAL_INLINE_BYTES.min(context.config.parameters.max_block_bytes),
            context,
        );
        let full_bytes = self.publisher.compute_full_batch_bytes(context);
        let full_work = compute_full_batch_work(limits.max_work, context);
        self.take_entries(full_bytes, (full_work, limits.max_work), store, chain, context);
        if self.ordered.is_empty() {
            return;
        }
        let batch_bytes = self.ordered_bytes.min(full_bytes);
        let (timeouts, spread_us) = (&context.timeouts, store.spreads.predict_spread_us(batch_bytes as u32));
        let relayed_lead_us = (timeouts.local_us / 2 + SPREAD_COUNT * spread_us).min(2 * timeouts.delay_us);
        let plan = self.plan_tail(chain_bytes_per_second, limits, store, chain, context);
        let lead_us = plan.map_or(relayed_lead_us, |plan| plan.lead_us);
        // ORDER: the earlier batches have all that precedes `ordered` and is not final.
        let start = plan.zip(self.publisher.get_last_sequence().map(|sequence| sequence + 1));
        let is_tail_blocked = start.is_some_and(|(plan, sequence)| {
            !self.tails.start_tail(plan, sequence, self.ordered_bytes, chain, context)
        });
        self.tails.send_due(|number| iter_entries_from(&self.ordered, number), chain, context, outbox);
        let closing = find_closing(lead_us, self.closed_view, chain, context);
        let latest = (context.get_deadline_us(MAX_BATCH_WAIT_US), View::ZERO);
        let (closes_at_us, view) = self.closing.unwrap_or(latest).min((closing.time_us, closing.view));
        self.closing = Some((closes_at_us, view));
        let is_closing = outbox.timers.poll(closes_at_us);
        let is_due = is_closing
            || batch_bytes == MAX_BATCH_BYTES
            || ((is_tail_blocked || batch_bytes == full_bytes || self.ordered_work.has_reached(full_work))
                && outbox.timers.poll(self.sealed_at_us + MIN_BATCH_INTERVAL_US));
        if is_due && store.is_own_lane_work_full(limits.max_work, context) {
            return self.publisher.window.limit_lane(context);
        }
        if !is_due || !self.publisher.poll_room(batch_bytes, store, context, &mut outbox.timers) {
            return;
        }
        self.tails.flush_entries(|number| iter_entries_from(&self.ordered, number), chain, context, outbox);
        let (mut entries, end_bytes) = (Vec::new(), self.ordered_bytes - batch_bytes);
        let mut batch_work = Work::default();
        while self.ordered_bytes > end_bytes
            && !batch_work.has_reached(full_work)
            && let Some(OrderedEntry { entry, .. }) = self.ordered.pop_front()
        {
            self.ordered_bytes -= entry.transaction.get_encoded_size();
            batch_work = batch_work + Work { transaction_count: 1, gas: entry.gas };
            entries.push(entry);
        }
        self.retain_entries(|_| true);
        if self.ordered.is_empty() {
            self.closing = None;
            // A large batch leaves so early that a small one for the same proposer is worthwhile.
            if is_closing
                && (std::mem::replace(&mut self.closing_view, view) == view
                    || plan.is_some()
                    || lead_us <= timeouts.local_us)
            {
                self.closed_view = view;
                if plan.is_some_and(|plan| !plan.goes_inline) {
                    self.tails.end_tails_through(view);
                }
            }
        }
        self.sealed_at_us = outbox.timers.start(0);
        self.publisher.publish_batch(entries, store, chain, context, outbox);
    }
}
