//! The batches that this validator holds, relays and repairs.
//!
//! Two invariants keep the [order](super):
//!
//! - `first_open` passes a batch only once that is settled, or its source has said so. A dropped batch leaves a gap.
//! - The open batches of this validator's own lane are consecutive, and this process has published them. None is dropped.

mod memory;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use tiercert_types::{Block, EntryList, EntryRun, Hash, TransactionIndex, ValidatorIndex};

pub use self::memory::get_max_cut_cost;
use self::memory::{exceeds_share, get_max_restored_bytes};
use super::{payload::Payload, recent_delay::RecentDelay, stream::ENTRY_OVERHEAD_BYTES, window::LIMITED_US};
use crate::{
    chain::Chain,
    data::{assembly::Assembly, pulls::SpreadHistory, recent_bytes::RecentBytes},
    execution::Work,
    message::{BatchId, BatchStripes, CutPart, LaneEntry, Sequence, SignedBatchHeader},
    overlay::{context::Context, outbox::Outbox},
    timeouts::FAILURE_US,
};

/// A source that abandons its open batches skips at least this many sequences. So a proposer can tell a tail that follows
/// final batches from one that follows abandoned ones.
pub const RESTART_DISTANCE: Sequence = 1 << 10;
/// In one slot the sources send this percentage of a block together. So the limits of a block cap the rate on every link.
const MAX_SLOT_PERCENT: usize = 110;
/// An open batch is *overdue* after this time or `inclusion_us`. Its source then restarts the lane, and the others drop it.
const MAX_BATCH_AGE_US: u64 = 30_000_000;
/// It also outlasts this many final blocks, since a halt or a backlog of long slots is no reason to send it again.
const MIN_BATCH_AGE_BLOCKS: u64 = 30;
/// A wait for repairs counts as far as it exceeds this multiple of the age of duplicates.
const DUPLICATE_FACTOR: u64 = 4;
/// The timeouts for a source grow by this multiple of the queueing that this validator sees itself. No source would be faster then, and
/// each change adds to the congestion.
pub const QUEUEING_FACTOR: u64 = 8;
/// The rates of the lanes are compared over this time.
const RATE_US: u64 = 2_000_000;
/// For how long the lane of a source that has signed two batches with one id is not used.
const EQUIVOCATION_US: u64 = 10 * FAILURE_US;

pub struct Batch {
    pub signed: Arc<SignedBatchHeader>,
    pub assembly: Assembly,
    /// Set once the batch is complete.
    pub payload: Option<Payload>,
    /// This many of the first entries are final or expired.
    settled_count: usize,
    /// The monotonic times at which the incomplete batch last got any stripe, and one without a repair.
    pub progress_at_us: u64,
    regular_at_us: u64,
    dropped_at_us: u64,
    /// The `final_count` of the store at its insertion.
    first_final_count: u64,
    /// Whether a current source has sent it within the limits. Otherwise only a cut has asked for it.
    is_regular: bool,
    /// Whether a tail has completed it. Its stripes are then duplicates without any queue.
    is_from_tail: bool,
}

impl Batch {
    fn is_overdue(&self, now_us: u64, final_count: u64) -> bool {
        self.dropped_at_us <= now_us && self.first_final_count + MIN_BATCH_AGE_BLOCKS <= final_count
    }

    fn get_memory_bytes(&self) -> usize {
        self.signed.header.layout.body_bytes as usize
            + ENTRY_OVERHEAD_BYTES * self.payload.as_ref().map_or(0, Payload::get_length)
    }

    /// What its open entries take of a block, by their size or by their number.
    fn compute_block_bytes(&self, context: &Context) -> usize {
        let (config, body_bytes) = (&context.config, self.signed.header.layout.body_bytes as usize);
        let (settled_count, open_count) =
            (self.settled_count, self.get_open_entries().map_or(0, |(_, indices)| indices.len()));
        // A block holds whole transactions.
        let (max_bytes, mean_bytes) =
            (config.parameters.max_block_bytes, body_bytes / (settled_count + open_count).max(1));
        open_count * max_bytes / (max_bytes / mean_bytes.max(1)).clamp(1, config.get_max_transaction_count())
    }

    /// The payload of a complete batch, and the indices of its open entries.
    pub fn get_open_entries(&self) -> Option<(&Payload, Range<usize>)> {
        self.payload.as_ref().map(|payload| (payload, self.settled_count..payload.get_length()))
    }
}

/// Finds transactions in the latest final block and, failing that, in the index. A block holds runs of consecutive entries
/// of each lane, so most need no lookup, which would miss the processor's cache.
struct FinalIds<'a> {
    block: &'a Block,
    index: &'a TransactionIndex,
    /// The position in `block` after the last match.
    position: usize,
    /// Whether the last id was not there. A single one is a duplicate, which the block has skipped.
    has_missed: bool,
    search_count: usize,
}

impl FinalIds<'_> {
    /// Bounds the time that a block with shuffled transactions costs.
    const MAX_SEARCH_COUNT: usize = 32;

    fn contains(&mut self, id: &Hash, expires_at_ms: u64) -> bool {
        let ids = &self.block.transaction_ids;
        if ids.get(self.position) == Some(id) {
            (self.position, self.has_missed) = (self.position + 1, false);
            return true;
        }
        let height = self.index.get_height(id, expires_at_ms);
        if std::mem::replace(&mut self.has_missed, true)
            && height == Some(self.block.header.get_height())
            && self.search_count < Self::MAX_SEARCH_COUNT
        {
            (self.search_count, self.has_missed) = (self.search_count + 1, false);
            let mut positions = (self.position..ids.len()).chain(0..self.position);
            self.position =
                positions.find(|&position| ids[position] == *id).map_or(0, |position| position + 1);
        }
        height.is_some()
    }
}

#[derive(Default)]
pub struct Lane {
    batches: BTreeMap<Sequence, Batch>,
    /// Those that a pass must visit. Most others only wait to be dropped, and none is before `next_drop_at_us`.
    active: BTreeSet<Sequence>,
    next_drop_at_us: u64,
    /// The earlier batches are *settled*: all their transactions are final or expired, or their source has restarted the lane.
    pub first_open: Sequence,
    /// The last batch that was dropped, and the last that this validator has acknowledged.
    dropped_tip: Sequence,
    acknowledged_tip: Sequence,
    /// As in [`LaneMessage::Tip`](crate::LaneMessage::Tip).
    quorum_tip: Sequence,
    limited_tip: Sequence,
    limited_until_us: u64,
    /// Those of its batches in `RATE_US`.
    recent_bytes: RecentBytes,
    /// What those of the last slot take of a block.
    slot_bytes: RecentBytes,
    /// Whether the latest final block took from it, and left a batch that had long been complete.
    pub is_backlogged: bool,
    dropped_at_us: u64,
}

impl Lane {
    fn iter_open_batches(&self) -> impl Iterator<Item = &Batch> {
        self.batches.range(self.first_open..).map(|(_, batch)| batch)
    }

    /// Iterates over the complete batches from `first_open` on.
    fn iter_consecutive_batches(&self) -> impl Iterator<Item = &Batch> {
        // ORDER: a gap ends the lane.
        (self.first_open..Sequence::MAX)
            .map_while(|sequence| self.batches.get(&sequence).filter(|batch| batch.payload.is_some()))
    }

    pub fn iter_open_entries(&self) -> impl Iterator<Item = LaneEntry> {
        let batches = self.iter_consecutive_batches().filter_map(Batch::get_open_entries);
        batches.flat_map(|(payload, indices)| indices.map(|index| payload.get_entry(index)))
    }

    pub fn iter_open_ids(&self) -> impl Iterator<Item = Hash> {
        let batches = self.iter_consecutive_batches().filter_map(Batch::get_open_entries);
        batches.flat_map(|(payload, indices)| &payload.entries.get_ids()[indices]).copied()
    }

    fn get_open_position(&self) -> (Sequence, usize) {
        (self.first_open, self.batches.get(&self.first_open).map_or(0, |batch| batch.settled_count))
    }

    pub fn has_open_batch(&self) -> bool {
        self.iter_open_batches().next().is_some()
    }

    pub fn has_open_limited_batch(&self) -> bool {
        self.first_open <= self.limited_tip && self.has_open_batch()
    }

    /// The memory of the open batches.
    pub fn sum_open_bytes(&self) -> usize {
        self.iter_open_batches().map(Batch::get_memory_bytes).sum()
    }

    /// The size of the open entries, if those of one batch are equal.
    pub fn sum_open_encoded_bytes(&self) -> usize {
        let measure_batch = |batch: &Batch| {
            let (payload, indices) = batch.get_open_entries()?;
            Some(batch.signed.header.layout.body_bytes as usize * indices.len() / payload.get_length().max(1))
        };
        self.iter_open_batches().filter_map(measure_batch).sum()
    }

    fn sum_open_block_bytes(&self, context: &Context) -> usize {
        self.iter_open_batches().map(|batch| batch.compute_block_bytes(context)).sum()
    }

    pub fn sum_open_work(&self) -> Work {
        let batches = self.iter_open_batches().filter_map(Batch::get_open_entries);
        batches.map(|(payload, indices)| payload.sum_work(indices.start)).sum()
    }

    pub fn is_limited(&self, context: &Context) -> bool {
        context.now.monotonic_us < self.limited_until_us
    }

    fn settle_below(&mut self, first_open: Sequence, context: &Context) {
        if first_open > self.first_open {
            for (_, batch) in self.batches.range_mut(self.first_open..first_open) {
                batch.dropped_at_us = context.get_deadline_us(context.timeouts.view_us);
                self.next_drop_at_us = self.next_drop_at_us.min(batch.dropped_at_us);
            }
            self.first_open = first_open;
        }
    }

    /// Drops the batches whose time has come, except for `named_ids` and this validator's own open ones.
    fn drop_old_batches(&mut self, named_ids: &BTreeSet<BatchId>, final_count: u64, context: &Context) {
        let (now_us, first_open) = (context.now.monotonic_us, self.first_open);
        if now_us < self.next_drop_at_us {
            return;
        }
        let is_dropped = |&sequence: &Sequence, batch: &mut Batch| {
            let id = batch.signed.header.id;
            let is_due = match sequence < first_open {
                true => batch.dropped_at_us <= now_us,
                false => id.source != context.config.index && batch.is_overdue(now_us, final_count),
            };
            is_due && !named_ids.contains(&id)
        };
        // ORDER: `first_open` stays, so that no later batch overtakes a dropped one.
        for (sequence, _) in self.batches.extract_if(.., is_dropped) {
            self.dropped_tip = self.dropped_tip.max(sequence);
        }
        self.next_drop_at_us =
            self.batches.values().map(|batch| batch.dropped_at_us).min().unwrap_or(u64::MAX);
    }

    /// Iterates over the open batches that a block may take without delaying its round, in their order. If no
    /// acknowledgements arrive, an old batch is taken anyway, but later if this validator sees `queueing_us`.
    pub fn iter_available(&self, queueing_us: u64, context: &Context) -> impl Iterator<Item = &Batch> {
        let (now_us, timeout_us) =
            (context.now.monotonic_us, 2 * context.timeouts.view_us + QUEUEING_FACTOR * queueing_us);
        self.iter_consecutive_batches().take_while(move |batch| {
            let sequence = batch.signed.header.id.sequence;
            sequence > self.limited_tip
                || sequence <= self.quorum_tip
                || batch.progress_at_us + timeout_us <= now_us
        })
    }
}

#[derive(Default)]
pub struct Store {
    lanes: BTreeMap<ValidatorIndex, Lane>,
    pub spreads: SpreadHistory,
    /// The age of stripes that arrived after their repair. They were only queued, so requests wait for that long.
    duplicate_age: RecentDelay,
    /// From the last regular stripe of a batch to its completion.
    repair_wait: RecentDelay,
    /// Each with the monotonic time until which its lane is not used.
    equivocators: BTreeMap<ValidatorIndex, u64>,
    /// The number of final blocks that it has seen.
    final_count: u64,
    /// The batches that the cut of the current view names.
    pub reserved_ids: BTreeSet<BatchId>,
}

impl Store {
    pub fn get_lane(&self, source: ValidatorIndex) -> Option<&Lane> {
        self.lanes.get(&source)
    }

    pub fn iter_lanes(&self) -> impl Iterator<Item = (ValidatorIndex, &Lane)> {
        self.lanes.iter().map(|(&source, lane)| (source, lane))
    }

    pub fn get_batch(&self, id: BatchId) -> Option<&Batch> {
        self.lanes.get(&id.source)?.batches.get(&id.sequence)
    }

    pub fn get_batch_mut(&mut self, id: BatchId) -> Option<&mut Batch> {
        self.lanes.get_mut(&id.source)?.batches.get_mut(&id.sequence)
    }

    pub fn has_limited_lane(&self, context: &Context) -> bool {
        self.lanes.values().any(|lane| lane.is_limited(context))
    }

    pub fn has_equivocated(&self, source: ValidatorIndex) -> bool {
        self.equivocators.contains_key(&source)
    }

    pub fn record_equivocation(&mut self, source: ValidatorIndex, context: &Context) {
        self.equivocators.insert(source, context.get_deadline_us(EQUIVOCATION_US));
    }

    /// The part of the time to complete a batch that no queue explains.
    pub fn get_repair_wait_us(&self, context: &Context) -> u64 {
        self.repair_wait
            .get_delay_us(context.now.monotonic_us)
            .saturating_sub(DUPLICATE_FACTOR * self.get_pull_delay_us(context))
    }

    pub fn get_pull_delay_us(&self, context: &Context) -> u64 {
        self.duplicate_age.get_delay_us(context.now.monotonic_us)
    }

    /// Returns the recent bytes of this validator's lane, and the mean of the lanes that have any.
    pub fn compare_lane_bytes(&mut self, context: &Context) -> (usize, usize) {
        let (mut own_bytes, mut total_bytes, mut lane_count) = (0, 0, 0);
        for (&source, lane) in &mut self.lanes {
            let byte_count = lane.recent_bytes.sum_bytes(context);
            own_bytes += if source == context.config.index { byte_count } else { 0 };
            (total_bytes, lane_count) = (total_bytes + byte_count, lane_count + usize::from(byte_count > 0));
        }
        (own_bytes, total_bytes / lane_count.max(1))
    }

    /// The sequence of this validator's first open batch.
    pub fn find_own_first_open(&self, context: &Context) -> Option<Sequence> {
        let own = self.get_lane(context.config.index).filter(|own| own.has_open_batch())?;
        debug_assert!(
            own.batches.range(own.first_open..).zip(own.first_open..).all(|((&held, _), next)| held == next)
        );
        Some(own.first_open)
    }

    /// Whether the other validators may have dropped an open batch of this one.
    pub fn is_own_lane_overdue(&self, context: &Context) -> bool {
        let oldest = self.get_lane(context.config.index).and_then(|own| own.iter_open_batches().next());
        oldest.is_some_and(|batch| batch.is_overdue(context.now.monotonic_us, self.final_count))
    }

    /// Settles all batches of this validator. The caller must hold their open entries.
    pub fn settle_own_lane(&mut self, context: &Context) {
        if let Some(own) = self.lanes.get_mut(&context.config.index)
            && let Some((&last_sequence, _)) = own.batches.last_key_value()
        {
            debug_assert_eq!(own.iter_consecutive_batches().count(), own.iter_open_batches().count());
            // ORDER: as with the next batch, so that no own proposal before that continues a tail of the settled ones.
            own.settle_below(last_sequence + 1 + RESTART_DISTANCE, context);
        }
    }

    /// Whether the lanes have sent a whole block within the last slot, and this validator's lane has its part in that.
    pub fn is_own_lane_capped(&mut self, context: &Context) -> bool {
        let amounts = Vec::from_iter(self.lanes.values_mut().map(|lane| lane.slot_bytes.sum_bytes(context)));
        let own_bytes =
            self.lanes.get_mut(&context.config.index).map_or(0, |own| own.slot_bytes.sum_bytes(context));
        exceeds_share(own_bytes, &amounts, context.config.parameters.max_block_bytes * MAX_SLOT_PERCENT / 100)
    }

    pub fn insert_batch(
        &mut self,
        signed: Arc<SignedBatchHeader>,
        assembly: Assembly,
        is_regular: bool,
        context: &Context,
    ) {
        let (header, id, now_us) = (&signed.header, signed.header.id, context.now.monotonic_us);
        let lane = self.lanes.entry(id.source).or_default();
        lane.settle_below(header.first_open, context);
        lane.dropped_at_us = now_us + MAX_BATCH_AGE_US.max(context.timeouts.inclusion_us);
        lane.recent_bytes.add_bytes(header.layout.body_bytes as usize, RATE_US, context);
        if header.is_limited {
            lane.limited_tip = lane.limited_tip.max(id.sequence);
            lane.limited_until_us = now_us + 2 * LIMITED_US;
        }
        let dropped_at_us = if id.sequence < lane.first_open {
            now_us + context.timeouts.view_us
        } else {
            lane.dropped_at_us
        };
        let (progress_at_us, regular_at_us) = (now_us, now_us);
        let batch = Batch {
            signed,
            assembly,
            payload: None,
            settled_count: 0,
            progress_at_us,
            regular_at_us,
            dropped_at_us,
            first_final_count: self.final_count,
            is_regular,
            is_from_tail: false,
        };
        lane.next_drop_at_us = lane.next_drop_at_us.min(dropped_at_us);
        lane.active.insert(id.sequence);
        lane.batches.insert(id.sequence, batch);
        self.evict_batches(context);
    }

    /// Takes a `message` whose header and stripes are authentic.
    pub fn handle_stripes(
        &mut self,
        sender: ValidatorIndex,
        message: BatchStripes,
        is_regular: bool,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let BatchStripes { batch: signed, stripes, announced, is_repair } = message;
        let (id, now_us) = (signed.header.id, context.now.monotonic_us);
        if self.get_batch(id).is_none() {
            if id.source == context.config.index {
                // ORDER: an earlier process may have published it, whose streams have ended.
                self.lanes.entry(id.source).or_default().settle_below(id.sequence + 1, context);
            }
            let assembly = Assembly::for_batch(signed.clone(), &self.spreads, context);
            self.insert_batch(signed, assembly, is_regular, context);
        }
        let lane = self.lanes.get_mut(&id.source).expect("the lane was inserted");
        let Some(Batch { assembly, progress_at_us, regular_at_us, is_from_tail, .. }) =
            lane.batches.get_mut(&id.sequence)
        else {
            return;
        };
        lane.active.insert(id.sequence);
        let is_held = |(index, _): &(u8, _)| assembly.get_stripe((*index).into()).is_some();
        // A repaired stripe is late by the delay itself, which it would raise without end.
        let is_duplicate = !is_repair
            && !*is_from_tail
            && !assembly.get_proposal().layout.is_copied()
            && stripes.iter().any(is_held);
        if !assembly.is_complete() && !stripes.iter().all(is_held) {
            *progress_at_us = now_us;
            *regular_at_us = if is_repair { *regular_at_us } else { now_us };
        }
        let age_us = now_us - assembly.get_start_us();
        assembly.insert(sender, (stripes, announced, is_repair), context, outbox);
        if is_duplicate {
            self.duplicate_age.record_sample(age_us, now_us);
        }
    }

    /// Takes the data stripes of a held batch, which this validator has cut from the tail of its source.
    pub fn complete_from_tail(&mut self, message: BatchStripes, context: &Context, outbox: &mut Outbox) {
        let id = message.batch.header.id;
        self.handle_stripes(id.source, message, false, context, outbox);
        if let Some(batch) = self.get_batch_mut(id) {
            (batch.is_from_tail, batch.regular_at_us) = (true, batch.progress_at_us);
        }
    }

    pub fn record_tip(&mut self, source: ValidatorIndex, quorum_tip: Sequence, limited_tip: Sequence) {
        if let Some(lane) = self.lanes.get_mut(&source) {
            lane.quorum_tip = lane.quorum_tip.max(quorum_tip);
            lane.limited_tip = lane.limited_tip.max(limited_tip);
        }
    }

    /// Relays, restores, repairs and drops batches. Returns those that have become complete. A cut awaits `named_ids`.
    pub fn poll_batches(
        &mut self,
        named_ids: &BTreeSet<BatchId>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Vec<BatchId> {
        let (now_us, mut completed) = (context.now.monotonic_us, Vec::new());
        let is_lagging = chain.get_windows().is_lagging();
        let lacks_saved_block = chain.get_highest_saved() > chain.get_preliminary_height();
        self.lanes.retain(|_, lane| now_us < lane.dropped_at_us || lane.has_open_batch());
        self.equivocators.retain(|_, until_us| now_us < *until_us);
        // Such a validator would not keep the blocks, so it only relays the stripes of the open batches.
        let is_far_behind = chain.get_windows().is_far_behind();
        if is_far_behind {
            self.drop_settled_batches(0, context);
        }
        let (mut restored_bytes, max_restored_bytes) = (0, get_max_restored_bytes(context));
        for lane in self.lanes.values_mut() {
            lane.drop_old_batches(named_ids, self.final_count, context);
            lane.active.retain(|&sequence| {
                let Some(batch) = lane.batches.get_mut(&sequence) else { return false };
                let (id, assembly) = (batch.signed.header.id, &mut batch.assembly);
                let is_restorable = batch.payload.is_none() && assembly.is_complete();
                // ORDER: a source reads the entries of its own batches, so those are restored at once.
                let is_deferred = is_restorable
                    && id.source != context.config.index
                    && (is_far_behind || restored_bytes >= max_restored_bytes);
                if is_restorable && !is_deferred {
                    restored_bytes += batch.signed.header.layout.body_bytes as usize;
                    batch.payload =
                        assembly.restore_payload(context, outbox).map(|bytes| Payload::decode(&bytes));
                    completed.extend(batch.payload.is_some().then_some(id));
                    assembly.record_spread(&mut self.spreads);
                    self.repair_wait.record_sample(batch.progress_at_us - batch.regular_at_us, now_us);
                }
                assembly.poll_sending(context, outbox);
                assembly.announce_body(context, outbox);
                // A validator that lags fetches whole blocks, with which a repair would only compete. A wholly missed batch
                // is probably in the first such block.
                if batch.payload.is_none()
                    && !is_lagging
                    && (!lacks_saved_block || assembly.has_timely_stripe())
                    && (sequence >= lane.first_open || named_ids.contains(&id))
                {
                    assembly.delay_pulls(self.duplicate_age.get_delay_us(now_us));
                    assembly.pull_missing(|| false, context, outbox);
                }
                if completed.last() == Some(&id) {
                    lane.slot_bytes.add_bytes(
                        batch.compute_block_bytes(context),
                        context.timeouts.block_interval_us,
                        context,
                    );
                }
                is_deferred || !batch.assembly.is_idle(context)
            });
        }
        if restored_bytes >= max_restored_bytes {
            outbox.timers.start(0);
        }
        if restored_bytes > 0 {
            self.evict_batches(context);
        }
        completed
    }

    /// Among the complete batches that follow the acknowledged ones of their lane.
    pub fn find_oldest_unacknowledged(&self) -> Option<&Batch> {
        let next_batches = self
            .lanes
            .values()
            .filter_map(|lane| lane.batches.get(&(lane.acknowledged_tip + 1).max(lane.first_open)));
        next_batches.filter(|batch| batch.payload.is_some()).min_by_key(|batch| batch.progress_at_us)
    }

    pub fn mark_acknowledged(&mut self, id: BatchId) {
        self.lanes.entry(id.source).and_modify(|lane| lane.acknowledged_tip = id.sequence);
    }

    /// Returns the last acknowledged batch of the lane of `id`, unless it precedes `id`.
    pub fn find_acknowledged_tip(&self, id: BatchId) -> Option<BatchId> {
        let sequence = self.lanes.get(&id.source)?.acknowledged_tip;
        (sequence >= id.sequence).then_some(BatchId { sequence, ..id })
    }

    /// The last acknowledged batch of each lane, if it is open.
    pub fn iter_open_acknowledged_tips(&self) -> impl Iterator<Item = BatchId> {
        let lanes = self.lanes.iter().filter(|(_, lane)| lane.acknowledged_tip >= lane.first_open);
        lanes.map(|(&source, lane)| BatchId { source, sequence: lane.acknowledged_tip })
    }

    /// Settles the batches that the final `block` has completed or outlived.
    pub fn settle_batches(&mut self, block: &Block, chain: &Chain, context: &Context) {
        self.final_count += 1;
        let (index, slot_time_ms) =
            (chain.read_transaction_index(), context.config.slots.get_time_ms(block.header.slot));
        let mut final_ids =
            FinalIds { block, index: &index, position: 0, has_missed: false, search_count: 0 };
        for lane in self.lanes.values_mut() {
            let previous_position = lane.get_open_position();
            while let Some(Batch { payload: Some(payload), settled_count, .. }) =
                lane.batches.get_mut(&lane.first_open)
            {
                let entries = payload.entries.get_ids().iter().zip(payload.entries.get_expiries_ms());
                let settled = entries.skip(*settled_count).take_while(|&(id, &expires_at_ms)| {
                    expires_at_ms <= slot_time_ms || final_ids.contains(id, expires_at_ms)
                });
                *settled_count += settled.count();
                if *settled_count < payload.get_length() {
                    break;
                }
                lane.settle_below(lane.first_open + 1, context);
            }
            let is_old = |batch: &Batch| {
                batch.progress_at_us + context.timeouts.get_overdue_us() <= context.now.monotonic_us
            };
            lane.is_backlogged = lane.get_open_position() != previous_position
                && lane.iter_open_batches().next().is_some_and(is_old);
        }
    }

    /// Returns `None` while the batch of `part` is incomplete, or is not the one that it names.
    pub fn find_entries(&self, part: &CutPart) -> Option<&EntryList> {
        let batch =
            self.get_batch(part.id).filter(|batch| batch.signed.get_fingerprint() == part.fingerprint)?;
        let payload = batch.payload.as_ref()?;
        (part.indices.end as usize <= payload.get_length()).then_some(&payload.entries)
    }

    pub fn resolve_parts(&self, parts: &[CutPart]) -> Option<Vec<EntryRun<'_>>> {
        let lists = parts.iter().map(|part| self.find_entries(part)).collect::<Option<Vec<_>>>()?;
        let parts = parts.iter().zip(lists);
        parts.flat_map(|(part, entries)| part.iter_ranges().map(|range| entries.get_run(range))).collect()
    }
}
