//! One client's pending transactions, and their way to one upstream at a time.
//!
//! Invariant: an upstream passes a transaction on only after each earlier one that a client is told to be accepted.
//!
//! A batch starts at the first entry that its upstream lacks, and is *strict*: the upstream ends it at a rejection. So each
//! upstream holds a prefix, also if its answer is lost, and any merge of prefixes keeps the order. The only way past an
//! entry is to *skip* it, after which no waiting request reports it as accepted. An accepted entry is never skipped.
//!
//! An upstream that restarts loses its prefix, so a batch that continues one names the process that holds it.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tiercert_api::{Outcome, Outcomes};
use tiercert_protocol::Entry;
use tiercert_types::{
    Hash, Height, Refusal, Transaction,
    batch::{MAX_BATCH_BYTES, MAX_BATCH_LENGTH},
};
use tokio::sync::oneshot;

use super::{answer::Answer, route::Route};

/// It is below the default timeout of a submission, and allows two upstreams that time out.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(7);
/// A request that has waited this long behind a working upstream is an overload, as at a validator.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
const OVERLOAD_DELAY: Duration = Duration::from_millis(50);
/// After each round in which all upstreams have failed, the delay grows by this much, for up to `MAX_DELAY_COUNT` rounds.
const ROUND_DELAY: Duration = Duration::from_millis(250);
const MAX_DELAY_COUNT: usize = 8;
/// A validator that restarts loses its pool, and refuses submissions for longer than this.
const MIN_RESTART_DURATION: Duration = Duration::from_millis(250);
/// An answer that takes this long may have been in transit for a whole restart. With a limit as low as the above, every
/// batch to a distant upstream would repeat the oldest entries.
const MAX_ANSWER_DELAY: Duration = Duration::from_secs(1);
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(50);
/// An upstream may lie, so a rejection counts only from this attempt on, or once every upstream has had one.
const MAX_ATTEMPT_COUNT: usize = 3;
/// The memory of an entry beyond its encoding, and that of an empty stream.
const ENTRY_OVERHEAD_BYTES: usize = 256;
const STREAM_OVERHEAD_BYTES: usize = 1024;

/// Numbers the entries of all streams in order of arrival, from 1.
pub type EntryId = u64;

/// The state of the follower.
#[derive(Clone, Copy)]
pub struct Context {
    pub now: Instant,
    /// The preliminary height.
    pub height: Height,
    /// The upstream that serves the blocks.
    pub current_upstream: usize,
    pub upstream_count: usize,
    pub max_block_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Delivery {
    /// No upstream has it, unless the open batch holds it. It stays only while a request waits for it.
    Unsent,
    Unknown,
    Accepted,
}

pub struct Slot {
    pub entry_id: EntryId,
    pub entry: Entry,
    delivery: Delivery,
    /// The number of times that the waiting requests list it.
    waiter_count: usize,
    inserted_at_height: Height,
    is_evicted: bool,
    /// The failed batches that it was in, since a request last listed it.
    attempt_count: usize,
    /// It came in a strict batch, whose sender resends it until it is accepted.
    is_strict: bool,
}

impl Slot {
    /// Whether a rejection removes it from the stream.
    fn is_last_attempt(&self, context: Context) -> bool {
        self.delivery != Delivery::Accepted
            && self.attempt_count >= MAX_ATTEMPT_COUNT.min(context.upstream_count)
    }

    /// Whether it may be in a batch that continues after a rejection. If another upstream has it, its block could
    /// otherwise end its request while that batch is open.
    fn is_skippable(&self, context: Context) -> bool {
        self.is_last_attempt(context)
            && !self.is_strict
            && (self.delivery == Delivery::Unsent || self.waiter_count == 0)
    }
}

/// The reply to one command, of which the stream has taken a prefix.
pub struct Reply {
    pub sender: oneshot::Sender<Outcomes>,
    pub submission_count: usize,
    /// Whether a rejection ends the request.
    pub is_strict: bool,
    /// Its part of `max_request_bytes` accounts for a request whose transactions were all in the stream before.
    pub _request_body: Bytes,
}

struct Request {
    /// An entry that has left the stream meanwhile is final, unless it is skipped.
    entry_ids: Vec<EntryId>,
    /// The skipped ones of `entry_ids`. No value is [`Delivery::Accepted`].
    skipped: HashMap<EntryId, Delivery>,
    reply: Reply,
    arrived_at: Instant,
    failed_upstreams: BTreeSet<usize>,
}

pub struct Stream {
    pub route: Route,
    /// The transactions that were removed while they were neither final, expired nor evicted. The caller takes them.
    pub dropped_ids: Vec<Hash>,
    /// In order of `entry_id`.
    slots: VecDeque<Slot>,
    entry_ids: HashMap<Hash, EntryId>,
    memory_bytes: usize,
    requests: VecDeque<Request>,
    upstream: usize,
    /// `upstream` has answered for the entries up to this one.
    answered_id: EntryId,
    /// When the last batch was answered, or is known to have been open. After a pause of this node or a long wait it is
    /// the batch's start, since the answer may be far older than the time at which it is read.
    observed_at: Instant,
    observe_at: Option<Instant>,
    batch_started_at: Instant,
    /// The process that has given those answers, if it reports its id.
    pub process_id: Option<u64>,
    /// The entries of the batch that awaits its answer.
    open_batch: Vec<EntryId>,
    /// The memory of those entries.
    pub open_bytes: usize,
    /// Whether that batch asks the upstream to end it at a rejection.
    pub is_strict: bool,
    /// Whether the last batch has failed without a rejection, which is how a follower of release 0.5.0 may report one.
    /// The next batch is then strict, so that skippable entries do not keep the later ones out of it.
    needs_strict_batch: bool,
    /// Where the stream starts again after that answer.
    next_upstream: Option<usize>,
    started_at_height: Height,
    retry_at: Option<Instant>,
    /// The batches in a row that have failed.
    failure_count: usize,
    /// The stalls since a transaction was last final in time.
    stall_count: u32,
}

fn get_memory_bytes(entry: &Entry) -> usize {
    entry.transaction.get_encoded_size() + ENTRY_OVERHEAD_BYTES
}

impl Stream {
    pub fn new(context: Context) -> Self {
        Self {
            route: Route::default(),
            dropped_ids: Vec::new(),
            slots: VecDeque::new(),
            entry_ids: HashMap::new(),
            memory_bytes: STREAM_OVERHEAD_BYTES,
            requests: VecDeque::new(),
            upstream: context.current_upstream,
            answered_id: 0,
            observed_at: context.now,
            observe_at: None,
            batch_started_at: context.now,
            process_id: None,
            open_batch: Vec::new(),
            open_bytes: 0,
            is_strict: false,
            needs_strict_batch: false,
            next_upstream: None,
            started_at_height: context.height,
            retry_at: None,
            failure_count: 0,
            stall_count: 0,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn iter_slots(&self) -> impl Iterator<Item = &Slot> {
        self.slots.iter()
    }

    pub fn find_entry_id(&self, id: &Hash) -> Option<EntryId> {
        self.entry_ids.get(id).copied()
    }

    pub fn has_entry_in(&self, entry_ids: &RangeInclusive<EntryId>) -> bool {
        let index = self.slots.partition_point(|slot| slot.entry_id < *entry_ids.start());
        self.slots.get(index).is_some_and(|slot| entry_ids.contains(&slot.entry_id))
    }

    /// It is least for the stream in which a new request is expected to wait least.
    pub fn get_backlog(&self) -> impl Ord + use<> {
        (self.failure_count, self.requests.len())
    }

    pub fn is_finished(&self) -> bool {
        self.slots.is_empty() && self.requests.is_empty() && self.open_batch.is_empty()
    }

    /// Whether [`Self::start_batch`] has work.
    pub fn is_sendable(&self) -> bool {
        self.open_batch.is_empty()
            && self.retry_at.is_none()
            && self.slots.back().is_some_and(|slot| slot.entry_id > self.answered_id)
    }

    /// The time of the next [`Self::poll_timers`].
    pub fn get_deadline(&self) -> Option<Instant> {
        let timeout_at = self.requests.front().map(|request| request.arrived_at + REQUEST_TIMEOUT);
        timeout_at.into_iter().chain(self.retry_at).chain(self.observe_at).min()
    }

    /// Call it while a batch is open, and at its answer.
    fn observe_batch(&mut self, now: Instant) {
        let is_stale =
            self.observed_at + MIN_RESTART_DURATION <= now || self.batch_started_at + MAX_ANSWER_DELAY <= now;
        self.observed_at = if is_stale { self.batch_started_at } else { now };
        let is_needed = !is_stale && !self.open_batch.is_empty() && self.process_id.is_none();
        self.observe_at = is_needed.then_some(now + OBSERVATION_INTERVAL);
    }

    fn find_slot(&mut self, entry_id: EntryId) -> Option<&mut Slot> {
        let index = self.slots.binary_search_by_key(&entry_id, |slot| slot.entry_id).ok()?;
        self.slots.get_mut(index)
    }

    fn get_delivery(&mut self, request: &Request, entry_id: EntryId) -> Delivery {
        if let Some(&delivery) = request.skipped.get(&entry_id) {
            return delivery;
        }
        let is_open = self.open_batch.binary_search(&entry_id).is_ok();
        let delivery = self.find_slot(entry_id).map_or(Delivery::Accepted, |slot| slot.delivery);
        if is_open { delivery.max(Delivery::Unknown) } else { delivery }
    }

    pub fn insert_entry(&mut self, entry_id: EntryId, entry: Entry, delivery: Delivery, context: Context) {
        assert!(self.slots.back().is_none_or(|last| last.entry_id < entry_id), "entry ids must increase");
        self.memory_bytes += get_memory_bytes(&entry);
        self.entry_ids.insert(entry.id, entry_id);
        let inserted_at_height = context.height;
        self.slots.push_back(Slot {
            entry_id,
            entry,
            delivery,
            waiter_count: 0,
            inserted_at_height,
            is_evicted: false,
            attempt_count: 0,
            is_strict: false,
        });
    }

    /// The submissions of `reply` after `entry_ids` are refused as an overload.
    pub fn add_request(&mut self, entry_ids: Vec<EntryId>, reply: Reply, context: Context) {
        let mut is_accepted = true;
        for &entry_id in &entry_ids {
            let slot = self.find_slot(entry_id).expect("the entries of a new request are in the stream");
            (slot.waiter_count, slot.is_evicted) = (slot.waiter_count + 1, false);
            (slot.attempt_count, slot.is_strict) = (0, slot.is_strict || reply.is_strict);
            if slot.delivery != Delivery::Accepted {
                (is_accepted, self.answered_id) = (false, self.answered_id.min(entry_id - 1));
            }
        }
        let (arrived_at, failed_upstreams) = (context.now, BTreeSet::new());
        let request = Request { entry_ids, skipped: HashMap::new(), reply, arrived_at, failed_upstreams };
        if is_accepted {
            self.send_reply(request, Refusal::Overloaded);
        } else {
            self.requests.push_back(request);
            self.retry_at = None;
        }
    }

    /// Only the unsent entries after the last one that may have left are refused. The stream keeps the others.
    fn send_reply(&mut self, request: Request, refusal: Refusal) {
        let last_kept =
            request.entry_ids.iter().rposition(|&id| self.get_delivery(&request, id) != Delivery::Unsent);
        let Request { entry_ids, skipped, reply, .. } = request;
        // A follower removes an entry only after a rejection.
        let reports_rejections = reply.is_strict || self.route.get_hop_count() > 0;
        let convert_entry = |(index, entry_id)| {
            let (is_kept, is_skipped) = (Some(index) <= last_kept, skipped.contains_key(&entry_id));
            let delivery = self.find_slot(entry_id).map_or(Delivery::Accepted, |slot| {
                slot.waiter_count -= 1;
                if is_kept {
                    slot.delivery = slot.delivery.max(Delivery::Unknown);
                }
                slot.delivery
            });
            match is_kept {
                true if delivery == Delivery::Accepted && !is_skipped => Outcome::Accepted,
                true => Outcome::Unknown,
                false if is_skipped && reports_rejections => Outcome::Refused(Refusal::Rejected),
                false => Outcome::Refused(refusal),
            }
        };
        let mut outcomes = Vec::from_iter(entry_ids.into_iter().enumerate().map(convert_entry));
        outcomes.resize(reply.submission_count, Outcome::Refused(Refusal::Overloaded));
        // It fails only if the client has gone.
        let _ = reply.sender.send(outcomes);
    }

    /// Replies to the requests that need no further batch, and to those for which `is_ended` holds.
    fn end_requests(&mut self, refusal: Refusal, mut is_ended: impl FnMut(&mut Request) -> bool) {
        let mut has_refusals = false;
        for mut request in std::mem::take(&mut self.requests) {
            let has_skipped = !request.skipped.is_empty();
            let is_decided = request.entry_ids.iter().all(|&id| {
                request.skipped.contains_key(&id) || self.get_delivery(&request, id) == Delivery::Accepted
            });
            if is_decided || (has_skipped && request.reply.is_strict) || is_ended(&mut request) {
                has_refusals |= has_skipped || !is_decided;
                self.send_reply(request, refusal);
            } else {
                self.requests.push_back(request);
            }
        }
        if has_refusals {
            // ORDER: the sender of a strict entry may have accepted it, so it must not stay to be skipped.
            self.drop_slots(|slot| {
                let min_delivery = if slot.is_strict { Delivery::Accepted } else { Delivery::Unknown };
                slot.delivery < min_delivery && slot.waiter_count == 0
            });
        }
    }

    pub fn end_all_requests(&mut self, refusal: Refusal) {
        self.end_requests(refusal, |_| true);
    }

    /// For a stream whose entries all move into the pool of this node's validator.
    pub fn accept_all_requests(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.delivery = Delivery::Accepted);
        self.end_requests(Refusal::NoUpstream, |_| unreachable!("every entry is accepted"));
    }

    fn drop_slots(&mut self, is_dropped: impl Fn(&Slot) -> bool) {
        self.dropped_ids.extend(self.slots.iter().filter(|slot| is_dropped(slot)).map(|slot| slot.entry.id));
        self.remove_slots(|slot| is_dropped(slot));
    }

    fn remove_slots(&mut self, mut is_removed: impl FnMut(&mut Slot) -> bool) {
        self.slots.retain_mut(|slot| {
            let is_removed = is_removed(slot);
            if is_removed {
                self.memory_bytes -= get_memory_bytes(&slot.entry);
                self.entry_ids.remove(&slot.entry.id);
            }
            !is_removed
        });
        if self.slots.capacity() > 4 * self.slots.len().max(1) {
            self.slots.shrink_to_fit();
            self.entry_ids.shrink_to_fit();
        }
    }

    /// Starts again at the oldest entry, with `upstream`.
    pub fn restart(&mut self, upstream: usize, context: Context) {
        if self.open_batch.is_empty() {
            (self.upstream, self.answered_id) = (upstream % context.upstream_count, 0);
            self.started_at_height = context.height;
        } else {
            self.next_upstream = Some(upstream);
        }
    }

    pub fn poll_timers(&mut self, now: Instant) {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
        if self.observe_at.is_some() {
            self.observe_batch(now);
        }
        let is_overdue = |request: &Request| request.arrived_at + REQUEST_TIMEOUT <= now;
        if self.requests.front().is_some_and(is_overdue) {
            self.end_requests(Refusal::NoUpstream, |request| is_overdue(request));
        }
    }

    /// Returns the upstream and the transactions of the next batch, which [`Self::finish_batch`] must end.
    pub fn start_batch(&mut self, context: Context) -> Option<(usize, Vec<Transaction>)> {
        if self.failure_count == 0
            && let Some(request) = self.requests.front()
            && request.arrived_at + MAX_QUEUE_DELAY <= context.now
        {
            self.end_all_requests(Refusal::Overloaded);
        }
        // An upstream without an id may have restarted unnoticed.
        if self.process_id.is_none() && self.observed_at + MIN_RESTART_DURATION <= context.now {
            self.answered_id = 0;
        }
        let first_index = self.slots.partition_point(|slot| slot.entry_id <= self.answered_id);
        self.process_id.take_if(|_| first_index == 0);
        // A message to a peer's gateway is limited by the size of a block.
        let (max_bytes, mut byte_count) = (MAX_BATCH_BYTES.min(context.max_block_bytes), 0);
        // Otherwise each further rejection would cost a round trip.
        let is_strict = !self.slots.get(first_index)?.is_skippable(context) || self.needs_strict_batch;
        let slots = self.slots.range(first_index..).take(MAX_BATCH_LENGTH).take_while(|slot| {
            let is_first = byte_count == 0;
            byte_count += slot.entry.transaction.get_encoded_size();
            (is_first || byte_count <= max_bytes) && (is_strict || slot.is_skippable(context))
        });
        let transactions: Vec<_>;
        (self.open_batch, transactions) =
            slots.map(|slot| (slot.entry_id, slot.entry.transaction.clone())).unzip();
        let slots = self.slots.range(first_index..).take(transactions.len());
        self.open_bytes = slots.map(|slot| get_memory_bytes(&slot.entry)).sum();
        (self.is_strict, self.observed_at, self.batch_started_at) = (is_strict, context.now, context.now);
        self.observe_batch(context.now);
        Some((self.upstream, transactions))
    }

    /// Updates the entries of a batch, and skips those that a later one may have overtaken or that upstreams keep rejecting.
    fn record_answers(&mut self, entry_ids: &[EntryId], answers: &[Answer], context: Context) {
        let last_accepted = answers.iter().rposition(|&answer| answer == Answer::Accepted);
        let last_passed =
            answers.iter().rposition(|answer| matches!(answer, Answer::Accepted | Answer::Unknown));
        // An upstream of release 0.5.0 continues every batch after a rejection.
        let last_overtaking = if self.is_strict { last_accepted } else { last_passed };
        let (mut skipped, mut removed_ids) = (HashMap::new(), BTreeSet::new());
        for (index, (&entry_id, &answer)) in entry_ids.iter().zip(answers).enumerate() {
            let Some(slot) = self.find_slot(entry_id) else { continue };
            let is_overtaken = match answer {
                Answer::Rejected => Some(index) < last_passed,
                _ => Some(index) < last_overtaking,
            };
            slot.delivery = slot.delivery.max(match answer {
                Answer::Accepted => Delivery::Accepted,
                _ if is_overtaken || answer == Answer::Unknown => Delivery::Unknown,
                _ => Delivery::Unsent,
            });
            slot.attempt_count += usize::from(answer != Answer::Overloaded);
            let is_removed = answer == Answer::Rejected && slot.is_last_attempt(context);
            if is_removed || (is_overtaken && slot.delivery != Delivery::Accepted) {
                skipped.insert(entry_id, slot.delivery);
                removed_ids.extend(is_removed.then_some(entry_id));
            }
        }
        if !skipped.is_empty() {
            for request in &mut self.requests {
                let own = request.entry_ids.iter().filter_map(|id| skipped.get_key_value(id));
                request.skipped.extend(own);
            }
            self.drop_slots(|slot| removed_ids.contains(&slot.entry_id));
        }
    }

    pub fn finish_batch(&mut self, answers: &[Answer], process_id: Option<u64>, context: Context) {
        let (entry_ids, upstream) = (std::mem::take(&mut self.open_batch), self.upstream);
        assert_eq!(answers.len(), entry_ids.len(), "each transaction of a batch must have an answer");
        self.open_bytes = 0;
        self.observe_batch(context.now);
        if process_id.is_some_and(|actual| actual != *self.process_id.get_or_insert(actual)) {
            let next_upstream = self.next_upstream.take().unwrap_or(upstream);
            // That refusal is no failure, and the next batch names no process.
            if answers.iter().all(|&answer| answer == Answer::Unavailable) {
                return self.restart(next_upstream, context);
            }
            self.next_upstream = Some(next_upstream);
        }
        self.record_answers(&entry_ids, answers, context);
        // The upstream has passed an unknown entry on if it has accepted a later one.
        let last_accepted = answers.iter().rposition(|&answer| answer == Answer::Accepted);
        let gap = answers.iter().copied().enumerate().find(|&(index, answer)| match answer {
            Answer::Accepted => false,
            Answer::Rejected => self.find_slot(entry_ids[index]).is_some(),
            Answer::Unknown => Some(index) > last_accepted,
            Answer::Overloaded | Answer::Unavailable => true,
        });
        let answered_ids = &entry_ids[..gap.map_or(entry_ids.len(), |(index, _)| index)];
        self.answered_id = answered_ids.last().copied().unwrap_or(self.answered_id);
        self.needs_strict_batch = false;
        let has_failed = match gap {
            Some((_, Answer::Overloaded)) => {
                // The other upstreams feed the same blocks, and a later request may depend on a refused one.
                self.end_all_requests(Refusal::Overloaded);
                self.retry_at = Some(context.now + OVERLOAD_DELAY);
                false
            }
            // The upstream has ended the batch at an entry that has left the stream.
            Some((index @ 1.., Answer::Unavailable)) if answers[index - 1] == Answer::Rejected => false,
            Some((index, Answer::Rejected)) => {
                // ORDER: an accepted entry holds back the later ones until it is final, expired or evicted.
                if self.find_slot(entry_ids[index]).is_some_and(|slot| slot.delivery == Delivery::Accepted) {
                    self.retry_at = Some(context.now + ROUND_DELAY);
                }
                true
            }
            Some(_) => {
                let is_strict = self.is_strict;
                self.needs_strict_batch = true;
                self.end_requests(Refusal::NoUpstream, |request| {
                    // The failure of skippable entries shows nothing about the requests behind them.
                    if is_strict || request.entry_ids.iter().any(|id| entry_ids.binary_search(id).is_ok()) {
                        request.failed_upstreams.insert(upstream);
                    }
                    request.failed_upstreams.len() >= context.upstream_count
                });
                true
            }
            None => false,
        };
        self.end_requests(Refusal::NoUpstream, |_| false);
        if has_failed {
            self.failure_count += 1;
            if self.requests.is_empty() && self.failure_count.is_multiple_of(context.upstream_count) {
                let round_count = MAX_DELAY_COUNT.min(self.failure_count / context.upstream_count);
                self.retry_at = Some(context.now + ROUND_DELAY * round_count as u32);
            }
        } else if !matches!(gap, Some((_, Answer::Unavailable))) {
            self.failure_count = 0;
        }
        let next_upstream = self.next_upstream.take().filter(|&next| !has_failed || next != upstream);
        if let Some(next) = next_upstream.or(has_failed.then_some(upstream + 1)) {
            self.restart(next, context);
        }
    }

    /// Removes what is final, evicted, or too old for a block after `slot_time_ms`. An upstream may accept a transaction and
    /// drop it, so the stream moves on if one has waited for `stall_block_count` blocks, which doubles each time.
    pub fn remove_resolved(
        &mut self,
        (slot_time_ms, stall_block_count): (u64, u64),
        mut is_final: impl FnMut(&Entry) -> bool,
        is_evicted: impl Fn(&Hash) -> bool,
        context: Context,
    ) {
        let mut is_any_in_time = false;
        self.remove_slots(|slot| {
            let is_final = is_final(&slot.entry);
            is_any_in_time |= is_final && context.height < slot.inserted_at_height + stall_block_count;
            slot.is_evicted |= is_evicted(&slot.entry.id);
            let is_expired = slot.entry.transaction.expires_at_ms <= slot_time_ms;
            is_final || (slot.waiter_count == 0 && (is_expired || slot.is_evicted))
        });
        self.end_requests(Refusal::NoUpstream, |_| false);
        if is_any_in_time {
            self.stall_count = 0;
        }
        let timeout_block_count = stall_block_count << self.stall_count;
        if let Some(oldest) = self.slots.front()
            && self.next_upstream.is_none()
            && oldest.inserted_at_height.max(self.started_at_height) + timeout_block_count <= context.height
        {
            self.stall_count += 1;
            self.restart(self.upstream + 1, context);
        }
    }
}
