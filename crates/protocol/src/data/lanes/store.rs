//! The batches that this validator holds. It relays and acknowledges them, and builds cuts and blocks from them.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use tiercert_consensus::is_includable;
use tiercert_types::{Block, Hash, IdHasher, MAX_BLOCK_EXPIRY_MS, Transaction, ValidatorIndex};

use super::{payload::decode_payload, repair_delay::RepairDelay};
use crate::{
    chain::Chain,
    coding::{MAX_STRIPE_COUNT, StripeSet},
    data::{assembly::Assembly, pool::PendingIds, pulls::SpreadHistory},
    execution::Work,
    message::{BatchId, BatchStripes, Cut, CutPart, LaneMessage, Message, Sequence, SignedBatchHeader},
    overlay::{context::Context, outbox::Outbox},
    timeouts::FAILURE_US,
};

/// A source keeps its open batches within this many times `max_block_bytes`, and within [`MAX_OPEN_BATCH_COUNT`].
pub const MAX_OPEN_BLOCK_COUNT: usize = 2;
pub const MAX_OPEN_BATCH_COUNT: usize = 128;
/// A validator holds this multiple of both limits, since it may lag, and keeps settled batches for its peers.
const HOLDING_FACTOR: usize = 4;
/// An open batch is dropped after this time, by which its entry validators have used another lane.
const MAX_BATCH_AGE_US: u64 = 30_000_000;
/// The part of the time for which the acknowledged bytes may occupy the disk. Voters sync them within the round.
const SYNC_PERCENT: u64 = 40;

pub struct Batch {
    pub signed: Arc<SignedBatchHeader>,
    pub assembly: Assembly,
    /// Set once the batch is complete.
    pub transactions: Option<Vec<(Hash, Transaction)>>,
    /// As in [`LaneMessage::Transactions`].
    gas_amounts: Vec<u64>,
    /// This many of the first transactions are final or expired.
    settled_count: usize,
    dropped_at_us: u64,
}

/// A transaction that a block may take.
struct Candidate<'a> {
    part: CutPart,
    id: &'a Hash,
    transaction: &'a Transaction,
    gas: u64,
}

#[derive(Default)]
pub struct Lane {
    batches: BTreeMap<Sequence, Batch>,
    /// The earlier batches are *settled*: all their transactions are final or expired.
    pub first_open: Sequence,
    /// The last batch that this validator has counted as held, and the last one that a quorum holds.
    held_tip: Sequence,
    quorum_tip: Sequence,
    dropped_at_us: u64,
}

impl Lane {
    fn sum_bytes(&self, first: Sequence) -> usize {
        self.batches.range(first..).map(|(_, batch)| batch.signed.header.layout.body_bytes as usize).sum()
    }

    pub fn is_full(&self, max_block_bytes: usize) -> bool {
        self.sum_bytes(self.first_open) >= MAX_OPEN_BLOCK_COUNT * max_block_bytes
            || self.batches.range(self.first_open..).count() >= MAX_OPEN_BATCH_COUNT
    }

    pub fn sum_open_work(&self) -> Work {
        let open_work = self.batches.range(self.first_open..).map(|(_, batch)| Work {
            transaction_count: batch.transactions.as_ref().map_or(0, |all| all.len() - batch.settled_count)
                as u64,
            gas: batch
                .gas_amounts
                .iter()
                .skip(batch.settled_count)
                .fold(0, |sum, gas| gas.saturating_add(sum)),
        });
        open_work.sum()
    }

    fn settle_below(&mut self, first_open: Sequence, context: &Context) {
        if first_open > self.first_open {
            for (_, batch) in self.batches.range_mut(self.first_open..first_open) {
                batch.dropped_at_us = context.get_deadline_us(context.timeouts.view_us);
            }
            self.first_open = first_open;
        }
    }

    /// Iterates over the open transactions that a block may take without delaying its round, in their order.
    fn iter_available(&self) -> impl Iterator<Item = Candidate<'_>> {
        let batches = (self.first_open..Sequence::MAX).map_while(|sequence| {
            let batch = self.batches.get(&sequence)?;
            let is_available = !batch.signed.header.is_limited || sequence <= self.quorum_tip;
            Some((batch, batch.transactions.as_ref().filter(|_| is_available)?))
        });
        batches.flat_map(|(batch, transactions)| {
            let open = (0..).zip(transactions).skip(batch.settled_count);
            open.map(|(index, (id, transaction))| Candidate {
                part: CutPart { id: batch.signed.header.id, indices: index..index + 1 },
                id,
                transaction,
                gas: batch.gas_amounts.get(index as usize).copied().unwrap_or(0),
            })
        })
    }
}

#[derive(Default)]
pub struct Store {
    lanes: BTreeMap<ValidatorIndex, Lane>,
    pub spreads: SpreadHistory,
    repair_delay: RepairDelay,
    /// The batches of which only a cut has told, with the proposer that was asked and the time of that.
    queries: BTreeMap<BatchId, (ValidatorIndex, u64)>,
    /// The sources that have withheld a batch, with the monotonic time until which their lanes are avoided.
    withholders: BTreeMap<ValidatorIndex, u64>,
    /// The monotonic time at which the disk would have synced the batches that count as held.
    disk_idle_at_us: u64,
}

impl Store {
    pub fn get_lane(&self, source: ValidatorIndex) -> Option<&Lane> {
        self.lanes.get(&source)
    }

    pub fn get_batch(&self, id: BatchId) -> Option<&Batch> {
        self.lanes.get(&id.source)?.batches.get(&id.sequence)
    }

    pub fn get_batch_mut(&mut self, id: BatchId) -> Option<&mut Batch> {
        self.lanes.get_mut(&id.source)?.batches.get_mut(&id.sequence)
    }

    pub fn is_queried(&self, id: BatchId) -> bool {
        self.queries.contains_key(&id)
    }

    pub fn has_withheld(&self, source: ValidatorIndex) -> bool {
        self.withholders.contains_key(&source)
    }

    /// Whether the batch `id`, which is not held, would be kept.
    pub fn has_room_for(&self, id: BatchId, max_block_bytes: usize) -> bool {
        self.lanes.get(&id.source).is_none_or(|lane| {
            (id.sequence >= lane.first_open || self.is_queried(id))
                && lane.batches.len() < HOLDING_FACTOR * MAX_OPEN_BATCH_COUNT
                && lane.sum_bytes(0) < HOLDING_FACTOR * MAX_OPEN_BLOCK_COUNT * max_block_bytes
        })
    }

    pub fn insert_batch(&mut self, signed: Arc<SignedBatchHeader>, assembly: Assembly, context: &Context) {
        let (id, dropped_at_us) = (signed.header.id, context.get_deadline_us(MAX_BATCH_AGE_US));
        let lane = self.lanes.entry(id.source).or_default();
        lane.settle_below(signed.header.first_open, context);
        lane.dropped_at_us = dropped_at_us;
        lane.batches.insert(
            id.sequence,
            Batch {
                signed,
                assembly,
                transactions: None,
                gas_amounts: Vec::new(),
                settled_count: 0,
                dropped_at_us,
            },
        );
    }

    /// Takes a `message` whose header and stripes are authentic.
    pub fn handle_stripes(
        &mut self,
        sender: ValidatorIndex,
        message: BatchStripes,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let BatchStripes { batch: signed, stripes, announced, is_repair } = message;
        let id = signed.header.id;
        if self.get_batch(id).is_none() {
            if self
                .queries
                .remove(&id)
                .is_some_and(|(proposer, _)| proposer == sender && !announced.is_empty())
            {
                self.withholders.insert(id.source, context.get_deadline_us(FAILURE_US));
            }
            self.insert_batch(signed.clone(), Assembly::for_batch(signed, &self.spreads, context), context);
        }
        let assembly = &mut self.get_batch_mut(id).expect("the batch was inserted").assembly;
        // A repaired stripe is late by the delay itself, which it would raise without end.
        let is_duplicate = !is_repair
            && !assembly.get_proposal().layout.is_copied()
            && stripes.iter().any(|(index, _)| assembly.get_stripe((*index).into()).is_some());
        let age_us = context.now.monotonic_us - assembly.get_start_us();
        assembly.insert(sender, (stripes, announced, is_repair), context, outbox);
        if is_duplicate {
            self.repair_delay.record_duplicate(age_us, context.now.monotonic_us);
        }
    }

    pub fn record_tip(&mut self, source: ValidatorIndex, sequence: Sequence) {
        self.lanes.entry(source).and_modify(|lane| lane.quorum_tip = lane.quorum_tip.max(sequence));
    }

    /// Answers a source that announces the batch `id` again, since it lacks acknowledgements.
    pub fn repeat_acknowledgement(&self, id: BatchId, outbox: &mut Outbox) {
        if let Some(lane) = self.lanes.get(&id.source).filter(|lane| lane.held_tip >= id.sequence) {
            outbox.send([id.source], Message::Lane(LaneMessage::Acknowledgement(lane.held_tip)));
        }
    }

    /// Relays, restores, repairs and drops batches. Returns those that have become complete.
    pub fn poll_batches(&mut self, context: &Context, outbox: &mut Outbox) -> Vec<BatchId> {
        let (now_us, mut completed) = (context.now.monotonic_us, Vec::new());
        self.lanes.retain(|_, lane| now_us < lane.dropped_at_us);
        self.withholders.retain(|_, until_us| now_us < *until_us);
        self.queries.retain(|_, (_, asked_at_us)| now_us < *asked_at_us + context.timeouts.connect_us);
        for lane in self.lanes.values_mut() {
            for (sequence, _) in lane.batches.extract_if(.., |_, batch| batch.dropped_at_us <= now_us) {
                lane.first_open = lane.first_open.max(sequence.saturating_add(1));
            }
            for (&sequence, Batch { signed, assembly, transactions, gas_amounts, .. }) in &mut lane.batches {
                if transactions.is_none() && assembly.is_complete() {
                    if let Some(payload) = assembly.restore_payload(context, outbox) {
                        (*transactions.insert(Vec::new()), *gas_amounts) = decode_payload(&payload);
                        completed.push(signed.header.id);
                    }
                    assembly.record_spread(&mut self.spreads);
                }
                assembly.poll_sending(context, outbox);
                assembly.announce_body(context, outbox);
                if transactions.is_none() && sequence >= lane.first_open {
                    assembly.delay_pulls(self.repair_delay.get_delay_us(now_us));
                    assembly.pull_missing(|| false, context, outbox);
                }
            }
        }
        completed
    }

    /// Acknowledges the complete batches of each lane in their order, at the rate that the disk allows.
    pub fn send_acknowledgements(
        &mut self,
        disk_bytes_per_ms: Option<u64>,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        loop {
            let next_batches = self.lanes.values().filter_map(|lane| {
                let batch = lane.batches.get(&lane.held_tip.checked_add(1)?.max(lane.first_open))?;
                batch.transactions.is_some().then_some(batch)
            });
            let Some(oldest) = next_batches.min_by_key(|batch| batch.dropped_at_us) else { return };
            if !outbox.timers.poll(self.disk_idle_at_us) {
                return;
            }
            let (header, id) = (&oldest.signed.header, oldest.signed.header.id);
            let sync_us =
                disk_bytes_per_ms.map_or(0, |rate| u64::from(header.layout.body_bytes) * 1000 / rate.max(1));
            self.disk_idle_at_us =
                context.get_deadline_us((sync_us * 100 / SYNC_PERCENT).min(context.timeouts.view_us));
            if header.needs_acknowledgement {
                outbox.send([id.source], Message::Lane(LaneMessage::Acknowledgement(id.sequence)));
            }
            self.lanes.entry(id.source).and_modify(|lane| lane.held_tip = id.sequence);
        }
    }

    /// Settles the batches that the final `block` has completed or outlived.
    pub fn settle_batches(&mut self, block: &Block, chain: &Chain, context: &Context) {
        let (index, slot_time_ms) =
            (chain.read_transaction_index(), context.config.slots.get_time_ms(block.header.slot));
        let open_expiries_ms =
            slot_time_ms + 1..=slot_time_ms.max(context.now.wall_us / 1000) + MAX_BLOCK_EXPIRY_MS;
        let is_settled = |(id, Transaction { expires_at_ms, .. }): &&(Hash, Transaction)| {
            !open_expiries_ms.contains(expires_at_ms) || index.get_height(id, *expires_at_ms).is_some()
        };
        for lane in self.lanes.values_mut() {
            while let Some(Batch { transactions: Some(transactions), settled_count, .. }) =
                lane.batches.get_mut(&lane.first_open)
            {
                *settled_count += transactions[*settled_count..].iter().take_while(is_settled).count();
                if *settled_count < transactions.len() {
                    break;
                }
                lane.settle_below(lane.first_open + 1, context);
            }
        }
    }

    /// Chooses the transactions of a valid child of `parent` at `slot_time_ms`. If not all fit, the lanes get equal
    /// parts of the block. Each lane contributes a prefix of what no block holds, which keeps the order of each client.
    pub fn select_cut(
        &self,
        parent: &Block,
        slot_time_ms: u64,
        max_bytes: usize,
        max_work: Work,
        chain: &Chain,
        context: &Context,
    ) -> Vec<CutPart> {
        let (pending_ids, index) = (PendingIds::new(chain, parent.hash), chain.read_transaction_index());
        let is_eligible = |&Candidate { id, transaction, .. }: &Candidate| {
            is_includable(transaction.expires_at_ms, slot_time_ms)
                && !pending_ids.contains(id)
                && index.get_height(id, transaction.expires_at_ms).is_none()
        };
        let lanes = self.lanes.iter().filter(|(source, _)| !self.has_withheld(**source));
        let mut lanes =
            Vec::from_iter(lanes.map(|(_, lane)| Vec::from_iter(lane.iter_available().filter(is_eligible))));
        lanes.retain(|lane| !lane.is_empty());
        // What a small lane leaves of its part goes to the larger ones.
        lanes.sort_by_cached_key(|lane| {
            lane.iter().map(|candidate| candidate.transaction.get_encoded_size()).sum::<usize>()
        });
        // If a lane's part is too small for its next transaction, that fits when the lane has its turn to go first.
        if let Some(index) = (parent.header.height as usize).checked_rem(lanes.len())
            && (lanes[index][0].gas > max_work.gas / lanes.len() as u64
                || max_work.transaction_count < lanes.len() as u64)
        {
            lanes[..=index].rotate_right(1);
        }
        let (mut parts, mut selected_ids) = (Vec::<CutPart>::new(), HashSet::<_, IdHasher>::default());
        let max_count = context.config.get_max_transaction_count().min(max_work.transaction_count as usize);
        let (mut body_bytes, mut free_gas) = (0, max_work.gas);
        for (lane_count, lane) in (1..=lanes.len()).rev().zip(lanes) {
            let end_bytes = body_bytes + (max_bytes - body_bytes) / lane_count;
            let end_count = selected_ids.len() + (max_count - selected_ids.len()).div_ceil(lane_count);
            let end_free_gas = free_gas - free_gas / lane_count as u64;
            let end_part_count = parts.len() + (Cut::MAX_PART_COUNT - parts.len()) / lane_count;
            for Candidate { part, id, transaction, gas } in lane {
                // Validators may differ in their limits.
                let (size, gas) = (transaction.get_encoded_size(), gas.min(max_work.gas));
                if body_bytes >= end_bytes
                    || body_bytes + size > max_bytes
                    || free_gas < end_free_gas.max(gas)
                    || selected_ids.len() >= end_count
                    || parts.len() >= end_part_count
                {
                    break;
                }
                if selected_ids.insert(id) {
                    (body_bytes, free_gas) = (body_bytes + size, free_gas - gas);
                    match parts.last_mut() {
                        Some(last) if (last.id, last.indices.end) == (part.id, part.indices.start) => {
                            last.indices.end += 1
                        }
                        _ => parts.push(part),
                    }
                }
            }
        }
        parts
    }

    /// Returns the transactions of `parts`, or `None` while a batch is incomplete or lacks the named indices.
    pub fn resolve_parts<'a>(
        &'a self,
        parts: &[CutPart],
    ) -> Option<impl Iterator<Item = (Hash, &'a Transaction)> + use<'a>> {
        let resolve_part = |CutPart { id, indices }: &CutPart| {
            self.get_batch(*id)?.transactions.as_ref()?.get(indices.start as usize..indices.end as usize)
        };
        let slices = parts.iter().map(resolve_part).collect::<Option<Vec<_>>>()?;
        Some(slices.into_iter().flatten().map(|(id, transaction)| (*id, transaction)))
    }

    /// Asks `proposer` to announce the batches of its `cut` of which nothing has arrived.
    pub fn query_unknown_batches(
        &mut self,
        cut: &Cut,
        proposer: ValidatorIndex,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        for &CutPart { id, .. } in &cut.parts {
            if self.get_batch(id).is_none() && !self.is_queried(id) {
                self.queries.insert(id, (proposer, context.now.monotonic_us));
                let stripes = StripeSet::below(MAX_STRIPE_COUNT);
                outbox.send(
                    [proposer],
                    Message::Lane(LaneMessage::StripeRequest { id, stripes, is_query: true }),
                );
            }
        }
    }
}
