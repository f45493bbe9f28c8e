//! As a source, receives the streams of entry validators, serves them equally, and tells each what it has taken.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::ValidatorIndex;

use super::stream::{StreamReceiver, get_memory_bytes, sum_cost_us};
use crate::{
    budget::get_transaction_cost_us,
    data::{fair_queue::FairQueue, recent_bytes::RecentBytes},
    execution::Work,
    message::{LaneEntry, LaneMessage, Message, Segment},
    overlay::{context::Context, outbox::Outbox},
};

/// The memory for waiting transactions, in multiples of `max_block_bytes`.
const BLOCK_COUNT: usize = 8;
/// The duplicates of a sender are compared with the new transactions of this many slots.
const DUPLICATE_SLOT_COUNT: u64 = 8;

#[derive(Default)]
struct Stream {
    stream_id: u64,
    receiver: StreamReceiver,
    taken_count: u64,
    /// Whether its sender gets a receipt for each entry that is taken, until none of them waits.
    is_subscribed: bool,
    received_at_us: u64,
}

#[derive(Default)]
pub struct Queue {
    /// Each with its stream's id.
    entries: FairQueue<ValidatorIndex, (u64, LaneEntry)>,
    streams: BTreeMap<ValidatorIndex, Stream>,
    due_receipts: BTreeSet<ValidatorIndex>,
    /// By sender, the price of its entries that were dropped since its last segment.
    waste_us: BTreeMap<ValidatorIndex, u64>,
    /// The price of the recent transactions that were new to this lane or became final, and by sender that of its free duplicates.
    new_cost_us: RecentBytes,
    duplicate_costs_us: BTreeMap<ValidatorIndex, RecentBytes>,
    /// The monotonic time of the latest message.
    pub received_at_us: u64,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.due_receipts.is_empty()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.get_total_bytes()
    }

    pub fn count_entries(&self) -> usize {
        self.entries.count_items()
    }

    /// Returns `None` for a late message of an earlier stream. A lower id is new only after a pause, which a restart with a
    /// corrected clock implies.
    fn find_stream(
        &mut self,
        sender: ValidatorIndex,
        stream_id: u64,
        context: &Context,
    ) -> Option<&mut Stream> {
        let (stream, now_us) = (self.streams.entry(sender).or_default(), context.now.monotonic_us);
        if stream_id > stream.stream_id
            || (stream_id < stream.stream_id && stream.received_at_us + context.timeouts.view_us <= now_us)
        {
            *stream = Stream { stream_id, ..Stream::default() };
        }
        (stream_id == stream.stream_id).then_some(())?;
        (stream.received_at_us, self.received_at_us) = (now_us, now_us);
        Some(stream)
    }

    pub fn request_receipt(&mut self, sender: ValidatorIndex, stream_id: u64, context: &Context) {
        if let Some(stream) = self.find_stream(sender, stream_id, context) {
            stream.is_subscribed = true;
            self.due_receipts.insert(sender);
        }
    }

    /// Returns the encoded size and the number of the new entries, and the price of the entries of `sender` that have been dropped.
    pub fn insert_segment(
        &mut self,
        sender: ValidatorIndex,
        segment: Segment,
        context: &Context,
    ) -> ((usize, usize), u64) {
        // Half of the memory is reserved in equal parts, so that no sender displaces another.
        let half_bytes = BLOCK_COUNT * context.config.parameters.max_block_bytes / 2;
        let reserved_bytes = half_bytes / context.config.validator_count;
        let own_room_bytes = reserved_bytes.saturating_sub(self.entries.get_flow_bytes(sender));
        let room_bytes = half_bytes.saturating_sub(self.entries.get_total_bytes()).max(own_room_bytes);
        let (stream_id, mut waste_us) = (segment.stream_id, self.waste_us.remove(&sender).unwrap_or(0));
        let Some(stream) = self.find_stream(sender, stream_id, context) else {
            return ((0, 0), waste_us + sum_cost_us(&segment.entries));
        };
        let room_bytes = if stream.receiver.is_next(&segment) { room_bytes } else { reserved_bytes };
        let entries = stream.receiver.insert_segment(segment, room_bytes, &mut waste_us);
        let amounts = (entries.iter().map(|entry| entry.transaction.get_encoded_size()).sum(), entries.len());
        for entry in entries {
            self.entries.push(sender, get_memory_bytes(&entry), (stream_id, entry));
        }
        (amounts, waste_us)
    }

    pub fn record_dropped(&mut self, sender: ValidatorIndex, entry: &LaneEntry) {
        *self.waste_us.entry(sender).or_default() += get_transaction_cost_us(&entry.transaction);
    }

    pub fn record_new(&mut self, cost_us: u64, context: &Context) {
        self.new_cost_us.add_bytes(
            cost_us as usize,
            DUPLICATE_SLOT_COUNT * context.timeouts.block_interval_us,
            context,
        );
    }

    /// Clients may submit each transaction to every validator. So `sender` pays only for duplicates beyond one copy of each.
    pub fn record_duplicate(&mut self, sender: ValidatorIndex, entry: &LaneEntry, context: &Context) {
        let free_cost_us = self.duplicate_costs_us.entry(sender).or_default();
        if free_cost_us.sum_bytes(context) < self.new_cost_us.sum_bytes(context) {
            let horizon_us = DUPLICATE_SLOT_COUNT * context.timeouts.block_interval_us;
            free_cost_us.add_bytes(get_transaction_cost_us(&entry.transaction) as usize, horizon_us, context);
        } else {
            self.record_dropped(sender, entry);
        }
    }

    /// Drops the waiting entries of `sender`, and the rest of its stream.
    pub fn end_stream(&mut self, sender: ValidatorIndex) {
        self.entries.remove_flow(sender).for_each(|(_, entry)| self.record_dropped(sender, &entry));
        self.streams.entry(sender).and_modify(|stream| stream.receiver.close());
    }

    /// The senders get equal parts of the gas of `max_work` too.
    pub fn take_entry(&mut self, max_work: Work, context: &Context) -> Option<(ValidatorIndex, LaneEntry)> {
        let (sender, (stream_id, entry)) = self.entries.pop()?;
        let block_bytes = context.config.parameters.max_block_bytes;
        self.entries.charge_flow(sender, max_work.convert_gas_to_bytes(entry.gas, block_bytes));
        if let Some(stream) = self.streams.get_mut(&sender).filter(|stream| stream.stream_id == stream_id) {
            stream.taken_count += 1;
            self.due_receipts.extend(stream.is_subscribed.then_some(sender));
        }
        Some((sender, entry))
    }

    pub fn send_receipts(&mut self, is_limited: bool, outbox: &mut Outbox) {
        for sender in std::mem::take(&mut self.due_receipts) {
            let Some(Stream { stream_id, taken_count, is_subscribed, .. }) = self.streams.get_mut(&sender)
            else {
                continue;
            };
            *is_subscribed = self.entries.get_flow_bytes(sender) > 0;
            let receipt =
                LaneMessage::Receipt { stream_id: *stream_id, taken_count: *taken_count, is_limited };
            outbox.send([sender], Message::Lane(receipt));
        }
    }
}
