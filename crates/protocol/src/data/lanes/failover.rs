//! As an entry validator, chooses its source, and leaves one that is silent or whose transactions reach no block.

use std::collections::VecDeque;

use tiercert_types::{Block, ValidatorIndex};

use super::{
    cuts::Cuts,
    store::{Lane, QUEUEING_FACTOR, Store},
    stream::StreamSender,
};
use crate::{
    data::{
        pool::{EntryId, Pool},
        sources::iter_sources,
    },
    message::{LaneMessage, Message},
    overlay::{context::Context, outbox::Outbox},
    timeouts::FAILURE_US,
};

/// A source has failed once two final blocks have lacked a transaction, and `get_transaction_us` has passed. That time grows
/// by the first factor while it sends batches, and by the second while its lane is limited. Each step adds one block.
const BATCH_FACTOR: usize = 2;
const LIMITED_FACTOR: usize = 3;
/// This many full blocks count as one, since no other source would have found room in them.
const FULL_BLOCK_COUNT: u64 = 6;

/// What a source is seen to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LaneState {
    Offering,
    Batching,
    Limited,
}

struct SentEntry {
    entry_id: EntryId,
    sent_at_us: u64,
    /// The blocks of the slots from this time on could hold it.
    first_slot_time_ms: u64,
}

/// The progress of the stream to the present source.
#[derive(Default)]
pub struct Progress {
    /// The entries from the oldest that is not final on.
    sent_entries: VecDeque<SentEntry>,
    /// Those of the latest final blocks.
    slot_times_ms: VecDeque<u64>,
    /// The monotonic times at which a segment asked for the receipt that is due, and a request repeated that.
    asked_at_us: Option<u64>,
    requested_at_us: Option<u64>,
    /// The monotonic time since which the source has claimed a limit that no batch explains.
    unexplained_since_us: Option<u64>,
}

/// What a `source` in another region adds to each timeout for a message.
fn get_remote_us(source: ValidatorIndex, context: &Context) -> u64 {
    if context.config.is_region_member(source) { 0 } else { context.timeouts.connect_us / 2 }
}

fn compute_answer_timeout_us(source: ValidatorIndex, store: &Store, context: &Context) -> u64 {
    context.timeouts.hedge_us * if store.has_limited_lane(context) { LIMITED_FACTOR as u64 } else { 1 }
        + QUEUEING_FACTOR * store.get_pull_delay_us(context)
        + get_remote_us(source, context)
}

impl Progress {
    pub fn record_sent(&mut self, entry_id: EntryId, context: &Context) {
        let first_slot_time_ms = (context.get_cluster_time().wall_us + 2 * context.timeouts.delay_us) / 1000;
        self.sent_entries.push_back(SentEntry {
            entry_id,
            sent_at_us: context.now.monotonic_us,
            first_slot_time_ms,
        });
    }

    pub fn record_final(&mut self, block: &Block, is_full: bool, context: &Context) {
        if is_full && !block.header.height.is_multiple_of(FULL_BLOCK_COUNT) {
            return;
        }
        self.slot_times_ms.truncate(LIMITED_FACTOR);
        self.slot_times_ms.push_front(context.config.slots.get_time_ms(block.header.slot));
    }

    pub fn expect_receipt(&mut self, context: &Context) {
        self.asked_at_us.get_or_insert(context.now.monotonic_us);
    }

    pub fn is_receipt_expected(&self) -> bool {
        self.asked_at_us.is_some()
    }

    /// The source is not frozen, so the timeout of a request starts again.
    pub fn record_message(&mut self, context: &Context) {
        self.requested_at_us = self.requested_at_us.map(|_| context.now.monotonic_us);
    }

    pub fn record_receipt(&mut self) {
        (self.asked_at_us, self.requested_at_us) = (None, None);
    }

    /// Whether every sent entry is final or expired.
    pub fn is_settled(&self) -> bool {
        self.sent_entries.is_empty()
    }

    /// Returns the age of the newest entry that it removes.
    pub fn remove_final_entries(&mut self, pool: &Pool, context: &Context) -> Option<u64> {
        let removed = std::iter::from_fn(|| {
            self.sent_entries.pop_front_if(|sent| pool.get_entry(sent.entry_id).is_none())
        });
        removed.last().map(|sent| context.now.monotonic_us - sent.sent_at_us)
    }

    /// Whether the oldest entry has missed `block_count` blocks, and was sent at least `age_us` ago.
    fn is_overdue(&self, block_count: usize, age_us: u64, context: &Context) -> bool {
        self.sent_entries.front().is_some_and(|oldest| {
            let missed =
                self.slot_times_ms.iter().take_while(|&&time_ms| time_ms >= oldest.first_slot_time_ms);
            oldest.sent_at_us + age_us <= context.now.monotonic_us && missed.count() >= block_count
        })
    }

    /// Whether the entry validator should offer its transactions itself. With a long block interval, it does so before
    /// the first block that could hold them.
    pub fn poll_hedge(&self, context: &Context, outbox: &mut Outbox) -> bool {
        let timeout_us = context.timeouts.get_transaction_us();
        if context.timeouts.block_interval_us < timeout_us {
            return self.is_overdue(1, timeout_us, context);
        }
        self.sent_entries.front().is_some_and(|oldest| outbox.timers.poll(oldest.sent_at_us + timeout_us))
    }

    /// Each of `failure_count` earlier failures lengthens the timeout, since they may have had one cause.
    pub fn has_stalled(
        &self,
        state: LaneState,
        failure_count: usize,
        store: &Store,
        context: &Context,
    ) -> bool {
        let factor = match state {
            LaneState::Offering => 1,
            LaneState::Batching => BATCH_FACTOR,
            LaneState::Limited => LIMITED_FACTOR,
        };
        let age_us = context.timeouts.get_transaction_us() * (factor * (4 + failure_count)) as u64 / 4;
        self.is_overdue(factor + 1, age_us + QUEUEING_FACTOR * store.get_pull_delay_us(context), context)
    }

    /// Whether `source` has for too long claimed a limit without any open batch, while the stream `is_held_back` by that claim.
    /// Only its own batches can limit a correct source.
    pub fn poll_false_limit(
        &mut self,
        (source, is_held_back): (ValidatorIndex, bool),
        store: &Store,
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        let is_unexplained = is_held_back && !store.get_lane(source).is_some_and(Lane::has_open_batch);
        self.unexplained_since_us =
            is_unexplained.then(|| self.unexplained_since_us.unwrap_or(context.now.monotonic_us));
        self.unexplained_since_us.is_some_and(|since_us| {
            outbox.timers.poll(since_us + compute_answer_timeout_us(source, store, context))
        })
    }

    /// Repeats the request for an overdue receipt, and returns whether `source` has ignored that too. Congested links
    /// delay both.
    pub fn poll_silence(
        &mut self,
        (source, stream): (ValidatorIndex, &StreamSender),
        store: &Store,
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        let (Some(asked_at_us), timeouts) = (self.asked_at_us, &context.timeouts) else { return false };
        if self.requested_at_us.is_none()
            && outbox.timers.poll(asked_at_us + 2 * timeouts.local_us + get_remote_us(source, context))
        {
            self.requested_at_us = Some(context.now.monotonic_us);
            outbox.send([source], Message::Lane(LaneMessage::ReceiptRequest { stream_id: stream.stream_id }));
        }
        let timeout_us = compute_answer_timeout_us(source, store, context);
        // If no peer is heard, the fault is this validator's own.
        self.requested_at_us.is_some_and(|requested_at_us| {
            outbox.timers.poll(requested_at_us + timeout_us) && context.heard_at_us > requested_at_us
        })
    }
}

#[derive(Default)]
pub struct FailedSources {
    /// Each with the monotonic time until which it is avoided. The latest is last.
    sources: Vec<(ValidatorIndex, u64)>,
}

impl FailedSources {
    pub fn insert(&mut self, source: ValidatorIndex, context: &Context) {
        self.sources.retain(|(failed, _)| *failed != source);
        self.sources.push((source, context.get_deadline_us(FAILURE_US)));
    }

    pub fn count(&self) -> usize {
        self.sources.len()
    }

    /// Prefers the sources of this region, and among failed ones that which failed first. Each change sends the backlog
    /// again, so an entry validator that `has_backlog` keeps a `present` source that works.
    pub fn select_source(
        &mut self,
        present: Option<ValidatorIndex>,
        has_backlog: bool,
        (store, cuts): (&Store, &Cuts),
        context: &Context,
    ) -> ValidatorIndex {
        self.sources.retain(|(_, until_us)| context.now.monotonic_us < *until_us);
        let (roles, topology) = (context.get_current_roles(), &context.config.topology);
        let regions =
            (0..topology.region_count).map(|offset| (context.config.region + offset) % topology.region_count);
        let get_penalty = |&source: &ValidatorIndex| {
            let failure_rank = self.sources.iter().rposition(|(failed, _)| *failed == source);
            let is_present = present == Some(source);
            // On congested links many peers seem silent.
            let is_avoided = if is_present {
                context.failures.is_unreachable(source)
            } else {
                context.failures.is_avoided(source)
            };
            let is_excluded = !is_present && cuts.is_repeatedly_excluded(source);
            (store.has_equivocated(source), failure_rank, is_avoided, is_excluded, has_backlog && !is_present)
        };
        let sources = regions.flat_map(|region| iter_sources(region, &roles, topology));
        sources.min_by_key(get_penalty).expect("each region has a source")
    }
}
