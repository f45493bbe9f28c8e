//! As the source of a lane, seals the transactions of entry validators into batches, as fast as a quorum acknowledges them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tiercert_types::{Transaction, ValidatorIndex, View};

use super::{fair_queue::FairQueue, payload::encode_payload, recent_bytes::RecentBytes, store::Store};
use crate::{
    chain::Chain,
    coding::StripeLayout,
    data::{
        assembly::Assembly,
        sources::{count_batch_relays, is_source},
        tree::plan_transits,
    },
    keys::Signer,
    message::{BatchHeader, BatchId, LaneMessage, Message, Sequence},
    overlay::{context::Context, outbox::Outbox},
    timeouts::Timeouts,
};

/// A batch leaves before its closing time once this much waits. Each batch costs every validator several messages.
pub const FULL_BATCH_BYTES: usize = 192 << 10;
/// A batch ends with the transaction that reaches this size.
pub const MAX_BATCH_BYTES: usize = 448 << 10;
/// The least time between two batches below that size, apart from closing ones.
const MIN_BATCH_INTERVAL_US: u64 = 60_000;
/// The least window of a lane that is not limited. Half of it needs no acknowledgement, since finality serves as one.
const IDLE_WINDOW_BYTES: usize = 192 << 10;
/// What the window has beyond the recently acknowledged bytes.
const EXTRA_WINDOW_BYTES: usize = 32 << 10;
/// The window holds at least this many batches, so that acknowledgements return while others are under way.
const WINDOW_BATCH_COUNT: usize = 3;
/// The window spans the longest round trip and this much queueing.
const QUEUEING_US: u64 = 200_000;
/// A lane stays limited for this long after an acknowledgement was late, or the blocks fell behind.
const LIMITED_US: u64 = 1_000_000;
/// The memory for waiting transactions, in multiples of `max_block_bytes`.
const QUEUE_BLOCK_COUNT: usize = 8;
/// The proposers of this many views get the tip.
pub const INFORMED_VIEW_COUNT: u64 = 3;

struct SentBatch {
    sequence: Sequence,
    body_bytes: usize,
    /// The monotonic time at which it asked for acknowledgements.
    asked_at_us: Option<u64>,
}

pub struct Source {
    /// Each transaction with its gas.
    queue: FairQueue<ValidatorIndex, (Transaction, u64)>,
    received_at_us: u64,
    /// Whether an entry validator waits for the next batch before it sends more.
    has_blocked_entry: bool,
    /// The closing time of the waiting transactions.
    closes_at_us: Option<u64>,
    sealed_at_us: u64,
    last_sequence: Option<Sequence>,
    /// The batches that no quorum has acknowledged.
    unacknowledged: VecDeque<SentBatch>,
    acknowledgements: BTreeMap<ValidatorIndex, Sequence>,
    acknowledged_bytes: RecentBytes,
    /// The last batch that a quorum holds, and the last limited one.
    quorum_tip: Sequence,
    limited_tip: Sequence,
    /// The view and the `quorum_tip` of the last message to the proposers.
    reported: (View, Sequence),
    limited_until_us: u64,
    /// The monotonic time of the last progress, or of the last repeated announcement.
    progress_at_us: u64,
}

impl Source {
    pub fn new(timeouts: &Timeouts) -> Self {
        Self {
            queue: FairQueue::default(),
            received_at_us: 0,
            has_blocked_entry: false,
            closes_at_us: None,
            sealed_at_us: 0,
            last_sequence: None,
            unacknowledged: VecDeque::new(),
            acknowledgements: BTreeMap::new(),
            acknowledged_bytes: RecentBytes::new(2 * timeouts.delay_us + QUEUEING_US),
            quorum_tip: 0,
            limited_tip: 0,
            reported: Default::default(),
            limited_until_us: 0,
            progress_at_us: 0,
        }
    }

    /// Returns whether a pass is needed.
    pub fn handle_transactions(
        &mut self,
        sender: ValidatorIndex,
        entries: impl Iterator<Item = (Transaction, u64)>,
        is_blocked: bool,
        context: &Context,
    ) -> bool {
        let max_bytes = QUEUE_BLOCK_COUNT * context.config.parameters.max_block_bytes;
        let gas_bytes = context.config.initial_app_height.map_or(0, |_| size_of::<u64>());
        // Half of the memory is reserved in equal parts, so that no sender displaces another.
        if self.queue.get_total_bytes() < max_bytes / 2
            || self.queue.get_flow_bytes(sender) < max_bytes / 2 / context.config.validator_count
        {
            for (transaction, gas) in entries {
                self.queue.push(sender, transaction.get_encoded_size() + gas_bytes, (transaction, gas));
            }
        }
        self.received_at_us = context.now.monotonic_us;
        self.has_blocked_entry |= is_blocked;
        self.closes_at_us.is_none() || self.has_full_batch()
    }

    fn has_full_batch(&self) -> bool {
        self.has_blocked_entry || self.queue.get_total_bytes() >= FULL_BATCH_BYTES
    }

    /// Returns whether the acknowledgement completes a quorum.
    pub fn handle_acknowledgement(
        &mut self,
        sender: ValidatorIndex,
        sequence: Sequence,
        context: &Context,
    ) -> bool {
        let highest = self.acknowledgements.entry(sender).or_default();
        *highest = sequence.max(*highest);
        let previous_tip = self.quorum_tip;
        while let Some(&SentBatch { sequence, .. }) = self.unacknowledged.front()
            && self.acknowledgements.values().filter(|&&held| held >= sequence).count()
                >= context.config.threshold
        {
            self.release_through(sequence, context);
        }
        self.quorum_tip != previous_tip
    }

    /// Limits the lane while an acknowledgement is late. A full window is no such sign, since bursts fill it on idle links.
    fn detect_queueing(&mut self, context: &Context) {
        let oldest_asked_at_us = self.unacknowledged.iter().find_map(|batch| batch.asked_at_us);
        let timeout_us = 2 * context.timeouts.delay_us + QUEUEING_US / 4;
        if oldest_asked_at_us.is_some_and(|time_us| time_us + timeout_us < context.now.monotonic_us) {
            self.limited_until_us = context.get_deadline_us(LIMITED_US);
        }
    }

    fn release_through(&mut self, sequence: Sequence, context: &Context) {
        self.detect_queueing(context);
        while let Some(batch) = self.unacknowledged.pop_front_if(|batch| batch.sequence <= sequence) {
            self.acknowledged_bytes.add_bytes(batch.body_bytes, context.now.monotonic_us);
            (self.quorum_tip, self.progress_at_us) = (batch.sequence, context.now.monotonic_us);
        }
    }

    /// Tells the next proposers what a quorum holds, and announces an overdue batch to those that have not acknowledged it.
    pub fn poll_acknowledgements(
        &mut self,
        store: &mut Store,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, view) = (&context.config, chain.get_view());
        let first_open = store.get_lane(config.index).map_or(Sequence::MAX, |lane| lane.first_open);
        self.release_through(first_open.saturating_sub(1), context);
        if first_open <= self.limited_tip.min(self.quorum_tip) && self.reported != (view, self.quorum_tip) {
            self.reported = (view, self.quorum_tip);
            let proposers = (0..INFORMED_VIEW_COUNT).map(|offset| chain.get_proposer(view + offset));
            outbox.send(proposers, Message::Lane(LaneMessage::Tip(self.quorum_tip)));
        }
        if let Some(&SentBatch { sequence, .. }) = self.unacknowledged.front()
            && outbox.timers.poll(self.progress_at_us + context.timeouts.inclusion_us)
            && let Some(batch) = store.get_batch_mut(BatchId { source: config.index, sequence })
        {
            self.progress_at_us = context.now.monotonic_us;
            let lacks_batch =
                |peer: &ValidatorIndex| self.acknowledgements.get(peer).is_none_or(|&held| held < sequence);
            let recipients = ValidatorIndex::iter_all(config.validator_count).filter(lacks_batch).collect();
            batch.assembly.announce_held(recipients, context, outbox);
        }
    }

    fn sum_unacknowledged_bytes(&self) -> usize {
        self.unacknowledged.iter().map(|batch| batch.body_bytes).sum()
    }

    fn compute_window_bytes(&mut self, now_us: u64) -> usize {
        let min_bytes = if now_us < self.limited_until_us { 0 } else { IDLE_WINDOW_BYTES };
        (self.acknowledged_bytes.sum_bytes(now_us) + EXTRA_WINDOW_BYTES).max(min_bytes)
    }

    /// Returns the size of the next batch, if the window has room for it.
    fn find_room(&mut self, context: &Context) -> Option<usize> {
        let window_bytes = self.compute_window_bytes(context.now.monotonic_us);
        let room_bytes = window_bytes.saturating_sub(self.sum_unacknowledged_bytes());
        let batch_bytes =
            self.queue.get_total_bytes().min(MAX_BATCH_BYTES).min(window_bytes / WINDOW_BATCH_COUNT);

        (room_bytes >= batch_bytes).then_some(batch_bytes)
    }

    /// Returns the transactions of the next batch, if it is due.
    pub fn take_due_transactions(
        &mut self,
        find_closing_time_us: impl FnOnce() -> u64,
        store: &Store,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Vec<(Transaction, u64)>> {
        let (config, timers) = (&context.config, &mut outbox.timers);
        if self.queue.is_empty() {
            return None;
        }
        // An entry validator may learn of a new role before its holder does.
        if !is_source(config.index, &context.get_current_roles(), &config.topology) {
            if timers.poll(self.received_at_us + context.timeouts.view_us) {
                (self.queue, self.closes_at_us) = Default::default();
            }
            return None;
        }
        let closes_at_us = find_closing_time_us().min(self.closes_at_us.unwrap_or(u64::MAX));
        self.closes_at_us = Some(closes_at_us);
        let is_due = timers.poll(closes_at_us)
            || self.queue.get_total_bytes() >= MAX_BATCH_BYTES
            || (self.has_full_batch() && timers.poll(self.sealed_at_us + MIN_BATCH_INTERVAL_US));
        if !is_due {
            return None;
        }
        if store.get_lane(config.index).is_some_and(|lane| lane.is_full(config.parameters.max_block_bytes)) {
            self.limited_until_us = context.get_deadline_us(LIMITED_US);
            return None;
        }
        let remaining_bytes = self.queue.get_total_bytes() - self.find_room(context)?;
        let mut transactions = Vec::new();
        while self.queue.get_total_bytes() > remaining_bytes {
            transactions.extend(self.queue.pop());
        }
        self.closes_at_us.take_if(|_| self.queue.is_empty());
        (self.sealed_at_us, self.has_blocked_entry) = (timers.start(0), false);
        Some(transactions)
    }

    pub fn publish_batch(
        &mut self,
        transactions: Vec<(Transaction, u64)>,
        store: &mut Store,
        signer: &Signer,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, now_us) = (&context.config, context.now.monotonic_us);
        // The wall clock orders the batches of a restarted source after its earlier ones.
        let sequence = self.last_sequence.unwrap_or(context.now.wall_us) + 1;
        let own_lane = store.get_lane(config.index).filter(|_| self.last_sequence.is_some());
        self.last_sequence = Some(sequence);
        let payload = encode_payload(transactions);
        let (layout, stripes) =
            StripeLayout::encode_batch(&payload, &config.parameters, count_batch_relays(&config.topology));

        self.detect_queueing(context);
        let is_limited = now_us < self.limited_until_us;
        let needs_acknowledgement =
            is_limited || self.sum_unacknowledged_bytes() + payload.len() > IDLE_WINDOW_BYTES / 2;
        if is_limited {
            self.limited_tip = sequence;
        }
        if self.unacknowledged.is_empty() {
            self.progress_at_us = now_us;
        }
        let asked_at_us = needs_acknowledgement.then_some(now_us);
        self.unacknowledged.push_back(SentBatch { sequence, body_bytes: payload.len(), asked_at_us });
        let header = BatchHeader {
            id: BatchId { source: config.index, sequence },
            view: chain.get_view(),
            first_open: own_lane.map_or(sequence, |lane| lane.first_open.min(sequence)),
            is_limited,
            needs_acknowledgement,
            waiting_entry_count: self.queue.count_flows() as u32,
            layout,
            transits: plan_transits(chain, context)
                .iter()
                .map(|transit| [transit.via, transit.destination])
                .collect(),
            absent: Some(context.failures.get_absent().clone()).filter(|absent| !absent.is_empty()),
        };
        let signed = Arc::new(signer.sign_batch(header, config.epoch));
        let mut assembly = Assembly::for_batch(signed.clone(), &store.spreads, context);
        assembly.start_upload(stripes, context, outbox);
        store.insert_batch(signed, assembly, context);
    }
}
