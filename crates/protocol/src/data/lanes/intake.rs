//! As an entry validator, sends the transactions of clients to one source, and admits as many as that takes.
//!
//! After a change of the source, all that is not final is sent again from the start. So every lane has a client's
//! transactions in their order and without a gap, and any merge of prefixes of the lanes keeps that order.

use std::collections::{HashSet, VecDeque};

use tiercert_types::{Hash, IdHasher, ValidatorIndex};

use super::{
    closing::MAX_BATCH_WAIT_US,
    fair_queue::FairQueue,
    payload::collect_gas_amounts,
    recent_bytes::RecentBytes,
    source::FULL_BATCH_BYTES,
    store::{Batch, Store},
};
use crate::{
    data::{
        batching::{MAX_INTERVAL_US, MAX_MESSAGE_BYTES, MIN_INTERVAL_US},
        pool::{Entry, EntryId, Pool},
        sources::iter_sources,
    },
    message::{LaneMessage, Message},
    overlay::{context::Context, outbox::Outbox},
    timeouts::{FAILURE_US, Timeouts},
};

/// Under overload, an accepted transaction is final after about this time, or twice `inclusion_us` if that is longer.
const BACKLOG_US: u64 = 2_500_000;
/// That wait is at most this fraction of the transaction's lifetime.
const LIFETIME_DIVISOR: u64 = 3;
/// What the entry validators of a lane accept together before its rate is known.
const BURST_BYTES: usize = 3_300_000;
/// While transactions wait at the source, that is at most this multiple of the lane's bytes in `MAX_BATCH_WAIT_US`.
const BURST_RATE_FACTOR: usize = 8;
/// The least window for what has been sent and is in no batch.
const MIN_SENT_BYTES: usize = 16 << 10;
/// While the lane is limited, the clock of the timeouts runs this many times slower.
const LIMITED_SLOWDOWN: u64 = 8;

/// Transactions that await the same step, in the order in which a correct source takes it.
#[derive(Default)]
struct Stage {
    entries: VecDeque<(EntryId, usize)>,
    total_bytes: usize,
    /// For how long the first entry has been the first.
    waited_us: u64,
}

impl Stage {
    fn push(&mut self, entry_id: EntryId, size: usize) {
        self.waited_us *= u64::from(!self.entries.is_empty());
        self.entries.push_back((entry_id, size));
        self.total_bytes += size;
    }

    fn pop_if(&mut self, is_finished: impl Fn(EntryId) -> bool) -> Option<(EntryId, usize)> {
        let (entry_id, size) = self.entries.pop_front_if(|(entry_id, _)| is_finished(*entry_id))?;
        (self.total_bytes, self.waited_us) = (self.total_bytes - size, 0);
        Some((entry_id, size))
    }
}

pub struct Intake {
    source: Option<ValidatorIndex>,
    /// The sources that have timed out, each with the monotonic time until which it is avoided. The latest is last.
    failed_sources: Vec<(ValidatorIndex, u64)>,
    /// By client.
    unsent: FairQueue<u64, EntryId>,
    /// These await a batch, and then finality.
    sent: Stage,
    batched: Stage,
    unbatched_ids: HashSet<Hash, IdHasher>,
    send_at_us: u64,
    /// This validator's bytes in the latest batches, and all bytes of the lane, each over two horizons.
    flow_bytes: RecentBytes,
    backlog_bytes: RecentBytes,
    lane_bytes: RecentBytes,
    latest_lane_bytes: RecentBytes,
    limited_since_us: Option<u64>,
    waiting_entry_count: usize,
    /// The monotonic times of the last batch of the lane, of the last pass and of the last final block.
    batch_at_us: u64,
    polled_at_us: u64,
    pub final_at_us: u64,
}

impl Intake {
    pub fn new(timeouts: &Timeouts) -> Self {
        let backlog_us = BACKLOG_US.max(timeouts.inclusion_us * 3 / 2);
        Self {
            source: None,
            failed_sources: Vec::new(),
            unsent: FairQueue::default(),
            sent: Stage::default(),
            batched: Stage::default(),
            unbatched_ids: HashSet::default(),
            send_at_us: 0,
            flow_bytes: RecentBytes::new(MAX_BATCH_WAIT_US),
            backlog_bytes: RecentBytes::new(backlog_us),
            lane_bytes: RecentBytes::new(backlog_us),
            latest_lane_bytes: RecentBytes::new(MAX_BATCH_WAIT_US),
            limited_since_us: None,
            waiting_entry_count: 0,
            batch_at_us: 0,
            polled_at_us: 0,
            final_at_us: 0,
        }
    }

    pub fn add_entry(&mut self, entry_id: EntryId, entry: &Entry) {
        self.unsent.push(entry.flow, entry.transaction.get_encoded_size(), entry_id);
    }

    pub fn get_source(&self) -> Option<ValidatorIndex> {
        self.source
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The backlog up to which a transaction with `lifetime_us` is accepted: what the lane has lately taken from this
    /// validator, or an equal part of all that it took.
    pub fn compute_window_bytes(&mut self, lifetime_us: u64, context: &Context) -> usize {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        let equal_bytes = self.lane_bytes.sum_bytes(now_us) / config.topology.regions[config.region].len();
        let measured_bytes = self.backlog_bytes.sum_bytes(now_us).max(equal_bytes) as u64;
        let horizon_us = self.backlog_bytes.horizon_us;
        let is_overloaded = self.limited_since_us.is_some_and(|since_us| since_us + BACKLOG_US <= now_us);
        let block_count =
            (lifetime_us / LIFETIME_DIVISOR / context.timeouts.block_interval_us).max(1) as usize;
        let burst_bytes =
            BURST_BYTES.min(block_count * config.parameters.max_block_bytes / config.topology.region_count);
        let min_bytes = match self.waiting_entry_count {
            _ if is_overloaded => 0,
            0 => burst_bytes,
            entry_count => {
                burst_bytes.min(BURST_RATE_FACTOR * self.latest_lane_bytes.sum_bytes(now_us)) / entry_count
            }
        };
        min_bytes.max((measured_bytes * horizon_us.min(lifetime_us / LIFETIME_DIVISOR) / horizon_us) as usize)
    }

    /// Takes each `batch` that has become complete.
    pub fn record_batch(&mut self, batch: &Batch, context: &Context) {
        let (header, now_us) = (&batch.signed.header, context.now.monotonic_us);
        if self.source != Some(header.id.source) {
            return;
        }
        self.limited_since_us = self.limited_since_us.or(Some(now_us)).filter(|_| header.is_limited);
        (self.waiting_entry_count, self.batch_at_us) = (header.waiting_entry_count as usize, now_us);
        self.lane_bytes.add_bytes(header.layout.body_bytes as usize, now_us);
        self.latest_lane_bytes.add_bytes(header.layout.body_bytes as usize, now_us);
        let own = batch.transactions.iter().flatten().filter(|(id, _)| self.unbatched_ids.remove(id));
        let own_bytes = own.map(|(_, transaction)| transaction.get_encoded_size()).sum();
        self.flow_bytes.add_bytes(own_bytes, now_us);
        self.backlog_bytes.add_bytes(own_bytes, now_us);
    }

    /// Returns whether the oldest transaction of a stage is overdue. No time counts while the chain is halted.
    fn advance_stages(&mut self, pool: &Pool, context: &Context) -> bool {
        let (timeouts, now_us) = (&context.timeouts, context.now.monotonic_us);
        let halted_at_us = self.final_at_us + timeouts.get_overdue_us();
        let elapsed_us =
            now_us.min(halted_at_us).saturating_sub(std::mem::replace(&mut self.polled_at_us, now_us));
        for stage in [&mut self.sent, &mut self.batched] {
            stage.waited_us +=
                elapsed_us / if self.limited_since_us.is_some() { LIMITED_SLOWDOWN } else { 1 };
        }
        let is_batched =
            |entry_id| pool.get_entry(entry_id).is_none_or(|entry| !self.unbatched_ids.contains(&entry.id));
        while let Some((entry_id, size)) = self.sent.pop_if(is_batched) {
            self.batched.push(entry_id, size);
        }
        while self.batched.pop_if(|entry_id| pool.get_entry(entry_id).is_none()).is_some() {}
        if self.unbatched_ids.len() > self.sent.entries.len() {
            self.unbatched_ids.retain(|id| pool.is_local(id));
        }
        if !pool.has_local_entries() && self.batch_at_us + timeouts.inclusion_us <= now_us {
            (self.limited_since_us, self.waiting_entry_count) = (None, 0);
        }
        let is_overdue = |stage: &Stage, timeout_us| {
            !stage.entries.is_empty()
                && stage.waited_us >= timeout_us * (2 + self.failed_sources.len() as u64) / 2
        };
        is_overdue(&self.sent, MAX_BATCH_WAIT_US + timeouts.delay_us + timeouts.hedge_us)
            || is_overdue(&self.batched, timeouts.inclusion_us + timeouts.view_us)
    }

    /// Prefers the sources of this region, and among failed ones that which failed first.
    fn select_source(&self, store: &Store, context: &Context) -> ValidatorIndex {
        let (roles, topology) = (context.get_current_roles(), &context.config.topology);
        let regions =
            (0..topology.region_count).map(|offset| (context.config.region + offset) % topology.region_count);
        let get_penalty = |&source: &ValidatorIndex| {
            let failure_rank = self.failed_sources.iter().rposition(|(failed, _)| *failed == source);
            // On congested links many peers seem silent, and each change of the source sends the backlog again.
            let is_avoided = if self.source == Some(source) {
                context.failures.is_unreachable(source)
            } else {
                context.failures.is_avoided(source)
            };
            (failure_rank, is_avoided || store.has_withheld(source))
        };
        let sources = regions.flat_map(|region| iter_sources(region, &roles, topology));
        sources.min_by_key(get_penalty).expect("each region has a source")
    }

    /// Changes the source if it has failed, and returns the present one.
    pub fn update_source(&mut self, pool: &Pool, store: &Store, context: &Context) -> ValidatorIndex {
        self.failed_sources.retain(|(_, until_us)| context.now.monotonic_us < *until_us);
        if self.advance_stages(pool, context) {
            self.failed_sources
                .extend(self.source.take().map(|source| (source, context.get_deadline_us(FAILURE_US))));
        }
        let source = self.select_source(store, context);
        if self.source.replace(source) != Some(source) {
            (self.unsent, self.sent, self.batched, self.unbatched_ids) = Default::default();
            pool.iter().for_each(|(entry_id, entry)| self.add_entry(entry_id, entry));
        }
        source
    }

    /// Sends what the window allows. The messages become more frequent as the closing time of `source` nears.
    pub fn send_due(
        &mut self,
        source: ValidatorIndex,
        find_closing_time_us: impl FnOnce() -> u64,
        pool: &Pool,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        if !self.sent.entries.is_empty() {
            outbox.timers.start(context.timeouts.hedge_us);
        }
        let equal_bytes = 2 * FULL_BATCH_BYTES / config.topology.regions[config.region].len();
        let window_bytes = equal_bytes.max(MIN_SENT_BYTES) + self.flow_bytes.sum_bytes(now_us);
        let can_send = |intake: &Self| intake.has_unsent() && intake.sent.total_bytes < window_bytes;
        if !can_send(self) || !outbox.timers.poll(self.send_at_us) {
            return;
        }
        while can_send(self) {
            let (mut entries, end_bytes) = (Vec::new(), self.sent.total_bytes + MAX_MESSAGE_BYTES);
            while can_send(self)
                && self.sent.total_bytes < end_bytes
                && let Some(entry_id) = self.unsent.pop()
            {
                if let Some(entry) = pool.get_entry(entry_id) {
                    self.sent.push(entry_id, entry.transaction.get_encoded_size());
                    self.unbatched_ids.insert(entry.id);
                    entries.push(entry);
                }
            }
            let is_blocked = self.has_unsent() && !can_send(self);
            let transactions = entries.iter().map(|entry| entry.transaction.clone()).collect();
            let gas_amounts = collect_gas_amounts(entries.iter().map(|entry| entry.gas_wanted));
            outbox.send(
                [source],
                Message::Lane(LaneMessage::Transactions { transactions, gas_amounts, is_blocked }),
            );
        }
        self.send_at_us =
            now_us + ((find_closing_time_us() - now_us) / 2).clamp(MIN_INTERVAL_US, MAX_INTERVAL_US);
    }
}
