//! The *tail* of a lane: its latest entries, which a source of batches also offers to the next proposer.
//!
//! A batch passes several relays, so no lead is both short and safe. The tail goes directly, in small messages, and starts
//! before the last batch. The proposer restores a late batch from it, and takes inline what follows the batches that it knows.
//! So a delay costs only the entries of that delay a slot.

use rand_chacha::ChaCha8Rng;
use tiercert_consensus::BlockId;
use tiercert_types::{Hash, Height, ValidatorIndex, View};

use super::{
    offers::{Offers, find_offer_closing},
    payload::{count_encoded_entries, encode_payload},
    store::{Lane, RESTART_DISTANCE, Store},
};
use crate::{
    chain::Chain,
    message::{BatchId, BatchStripes, LaneEntry, Sequence},
    overlay::{context::Context, outbox::Outbox},
};

/// What the tails of all lanes add to a proposal. A larger body takes a slower path, with an upload window and later repairs.
const MAX_INLINE_TAIL_BYTES: usize = 192 << 10;
/// The lead of the last batch. With less, the round waits for it on busy hosts. More only sends more entries twice.
const MIN_LEAD_US: u64 = 50_000;
const MAX_LEAD_US: u64 = 80_000;
/// A tail starts once the rest of its slot has at most this size, which a block can carry inline if its batch is not sent in time.
const START_BYTES: usize = 512 << 10;
/// Tails need a link of this multiple of the chain's rate. On a slower one they delay the batches and the proposal.
const MIN_LINK_FACTOR: u64 = 5;

/// The base of a tail that starts where the batch `sequence` does. It names no block, so version 0.5.0 ignores the offer.
fn encode_base(sequence: Sequence) -> BlockId {
    BlockId { height: Height(sequence), block_hash: Hash::default() }
}

/// How a source uses its tail at the present load.
#[derive(Clone, Copy)]
pub struct TailPlan {
    /// By how much the last batch for a proposer precedes the latest sending time of the direct path.
    pub lead_us: u64,
    /// Whether the tail continues after that batch. Otherwise the block carries it only if the batch is not sent in time.
    pub goes_inline: bool,
    bytes_per_second: u64,
}

impl TailPlan {
    /// Returns `None` on links that are not much faster than the load. A policer looks fast until its bucket is empty, so
    /// that also holds for a load that the blocks have not nearly carried yet.
    pub fn new(
        own_bytes_per_second: u64,
        chain_bytes_per_second: u64,
        max_inline_bytes: usize,
        link_bytes_per_second: u64,
    ) -> Option<Self> {
        let total_bytes_per_second = chain_bytes_per_second.max(own_bytes_per_second).max(1);
        let inline_bytes = MAX_INLINE_TAIL_BYTES.min(max_inline_bytes * 3 / 4);
        let inline_us = inline_bytes as u64 * 1_000_000 / total_bytes_per_second;
        let has_capacity = MIN_LINK_FACTOR * total_bytes_per_second <= link_bytes_per_second
            && own_bytes_per_second <= chain_bytes_per_second * 3 / 2;
        has_capacity.then_some(Self {
            lead_us: inline_us.clamp(MIN_LEAD_US, MAX_LEAD_US),
            goes_inline: inline_us >= MIN_LEAD_US,
            bytes_per_second: own_bytes_per_second,
        })
    }
}

/// A tail has at most twice this size, so it fits the proposer's [inbox](super::inbox).
fn get_start_bytes(context: &Context) -> usize {
    START_BYTES.min(context.config.parameters.max_block_bytes / 2)
}

/// As a source, sends the tails.
pub struct TailSender(Offers);

impl TailSender {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self(Offers::without_bases(rng))
    }

    /// Starts the tail for the next proposer if it is due, with the `unbatched_bytes` that wait for the batch `sequence`.
    /// Returns `false` if those are too many, and must first leave in that batch.
    pub fn start_tail(
        &mut self,
        plan: TailPlan,
        sequence: Sequence,
        unbatched_bytes: usize,
        chain: &Chain,
        context: &Context,
    ) -> bool {
        let (closing, start_bytes) = (find_offer_closing(chain, context), get_start_bytes(context));
        let remaining_bytes =
            (plan.bytes_per_second.saturating_mul(closing.time_us - context.now.monotonic_us) / 1_000_000)
                as usize;
        if remaining_bytes > start_bytes {
            return true;
        }
        if unbatched_bytes + remaining_bytes <= start_bytes * 3 / 2 {
            self.0.start_streams(closing.view, Some(encode_base(sequence)), chain, context);
        }
        self.0.has_stream(closing.view, chain)
    }

    /// `iter_from` yields the unbatched entries from a number on, each with its number.
    pub fn send_due<I: Iterator<Item = (u64, LaneEntry)>>(
        &mut self,
        iter_from: impl Fn(u64) -> I,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if self.0.is_empty() {
            return;
        }
        let closing = find_offer_closing(chain, context);
        self.0.continue_streams(iter_from, 2 * get_start_bytes(context), &closing, chain, context, outbox);
    }

    /// Likewise at once, since a batch is about to take entries.
    pub fn flush_entries<I: Iterator<Item = (u64, LaneEntry)>>(
        &mut self,
        iter_from: impl Fn(u64) -> I,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.0.end_interval();
        self.send_due(&iter_from, chain, context, outbox);
        // ORDER: a tail that has not sent them all would continue after a gap.
        self.0.end_streams(|_, next_number| iter_from(next_number).next().is_some());
    }

    pub fn end_tails_through(&mut self, last_view: View) {
        self.0.end_streams(|view, _| view <= last_view);
    }

    pub fn remove_tails(&mut self) {
        self.0.remove_streams();
    }
}

/// A proposer's position in a tail: its first `batched_count` entries are in the batches before `sequence`.
pub struct Tail {
    sequence: Sequence,
    batched_count: usize,
    /// Whether the batch `sequence` has other entries than the tail, as after a change of the source's mode.
    has_diverged: bool,
}

impl Tail {
    pub fn from_base(base: BlockId) -> Option<Self> {
        let tail = Self { sequence: base.height.0, batched_count: 0, has_diverged: false };
        (base == encode_base(tail.sequence)).then_some(tail)
    }

    /// Advances over the batches of `source` that `entries` contain, and completes those whose header has arrived.
    pub fn match_batches(
        &mut self,
        source: ValidatorIndex,
        entries: &[LaneEntry],
        store: &mut Store,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        while !self.has_diverged
            && let Some(batch) = store.get_batch(BatchId { source, sequence: self.sequence })
            && let (layout, remaining) = (&batch.signed.header.layout, &entries[self.batched_count..])
            && let Some(count) = count_encoded_entries(remaining, layout.body_bytes as usize)
        {
            let is_equal = if let Some(payload) = &batch.payload {
                payload.get_length() == count
                    && (0..count).all(|index| payload.get_entry(index) == remaining[index])
            } else if let Some(stripes) = layout.cut_data_stripes(&encode_payload(&remaining[..count])) {
                let (batch, announced) = (batch.signed.clone(), Default::default());
                store.complete_from_tail(
                    BatchStripes { batch, stripes, announced, is_repair: true },
                    context,
                    outbox,
                );
                true
            } else {
                false
            };
            match is_equal {
                true => (self.sequence, self.batched_count) = (self.sequence + 1, self.batched_count + count),
                false => self.has_diverged = true,
            }
        }
    }

    /// Returns those of `entries` that may follow the first `batch_count` open batches of `lane`.
    pub fn get_continuation<'a>(
        &self,
        entries: &'a [LaneEntry],
        lane: &Lane,
        batch_count: usize,
    ) -> Option<&'a [LaneEntry]> {
        // ORDER: each earlier batch is final, or precedes the entries in their feed.
        let is_continuous = self.sequence <= lane.first_open.saturating_add(batch_count as Sequence)
            && lane.first_open.saturating_sub(self.sequence) < RESTART_DISTANCE;
        is_continuous.then(|| &entries[self.batched_count..])
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tiercert_types::{ByteArray, Transaction};

    use super::*;
    use crate::{
        coding::StripeLayout,
        config::Config,
        data::{assembly::Assembly, lanes::payload::Payload},
        message::{BatchHeader, SignedBatchHeader},
    };

    #[test]
    fn tail_continues_neither_a_lane_with_a_gap_nor_a_restarted_one() {
        let is_continued = |first_open, batch_count| {
            let mut lane = Lane::default();
            lane.first_open = first_open;
            Tail::from_base(encode_base(10)).unwrap().get_continuation(&[], &lane, batch_count).is_some()
        };
        assert!(is_continued(8, 2) && is_continued(10, 0) && is_continued(12, 1));
        assert!(!is_continued(8, 1) && !is_continued(10 + RESTART_DISTANCE, 1));
    }

    /// A source may propose before it has published the first batch of its restarted lane.
    #[test]
    fn own_tail_does_not_continue_a_restarted_lane() {
        let (context, mut store) = (Context::new(Config::for_test(4), 0), Store::default());
        let id = BatchId { source: context.config.index, sequence: 10 };
        let transaction = Transaction { payload: Default::default(), expires_at_ms: 0 };
        let payload = encode_payload(&[LaneEntry { transaction, gas: 0 }]);
        let (layout, _) = StripeLayout::encode_batch(&payload, &context.config.parameters, None);
        let (view, transits) = (View::ZERO, Vec::new());
        let header =
            BatchHeader { id, view, first_open: 10, is_limited: false, layout, transits, absent: None };
        let signed = Arc::new(SignedBatchHeader { header, signature: ByteArray([0; _]) });
        let assembly = Assembly::for_batch(signed.clone(), &store.spreads, &context);
        store.insert_batch(signed, assembly, true, &context);
        store.get_batch_mut(id).unwrap().payload = Some(Payload::decode(&payload));
        store.settle_own_lane(&context);
        let is_continued = |sequence| {
            let tail = Tail::from_base(encode_base(sequence));
            tail.unwrap().get_continuation(&[], store.get_lane(id.source).unwrap(), 0).is_some()
        };
        assert_eq!([11, 11 + RESTART_DISTANCE].map(is_continued), [false, true]);
    }
}
