//! A follower's pool: it forwards the submissions of its clients, and keeps them until they are final or expired.
//!
//! Each client has a [`Stream`] with at most one open batch, so what arrives meanwhile shares the next one. This
//! module has no I/O: its driver sends each [`Batch`], and returns the [`Answer`]s.

mod answer;
mod route;
mod stream;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    time::{Duration, Instant},
};

use tiercert_api::{Outcome, Submission};
use tiercert_protocol::{Entry, Pool};
use tiercert_types::{ClientId, Hash, Height, Refusal, Transaction};

pub use self::{
    answer::{Answer, convert_response},
    stream::{Context, Reply},
};
use self::{
    route::Route,
    stream::{Delivery, EntryId, Stream},
};

/// The memory of the pool, in multiples of `max_block_bytes` as at a validator, and at least the next size.
const POOL_BLOCK_COUNT: usize = 8;
const MIN_POOL_BYTES: usize = 32 << 20;
/// Streams with less than an equal part may exceed that memory by this fraction.
const RESERVE_DIVISOR: usize = 4;
/// This fraction of the connections is for light streams, since an overloaded upstream holds a batch for up to 2 s.
const CONNECTION_RESERVE_DIVISOR: usize = 4;
/// A transaction that is not final after this many blocks, and after the blocks of this time, goes to another upstream.
const MIN_STALL_BLOCK_COUNT: u64 = 6;
const MIN_STALL_MS: u64 = 3000;
/// The least time between two searches for timeouts.
const SCAN_INTERVAL: Duration = Duration::from_millis(20);
/// The least time between two searches for dropped transactions in all streams.
const WITHDRAWAL_INTERVAL: Duration = Duration::from_millis(100);

/// A batch waits only for streams with a higher hop count, so followers that list each other cannot deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamKey {
    pub client: ClientId,
    hop_count: usize,
}

pub struct Batch {
    pub key: StreamKey,
    pub upstream: usize,
    pub transactions: Vec<Transaction>,
    /// The value of the header `tiercert-via`.
    pub via: String,
}

pub struct Forwarder {
    own_id: u64,
    /// None of them is finished. The flag is set while `sendable_keys` has the key.
    streams: BTreeMap<StreamKey, (Stream, bool)>,
    /// The streams that wait for a connection, the longest first. Some may have finished since.
    sendable_keys: VecDeque<StreamKey>,
    /// Those of them that had less than half of an equal part of the memory at their last change.
    light_keys: BTreeSet<StreamKey>,
    /// The streams with an open batch: on an ordinary connection, and on one of the reserve.
    open_keys: [BTreeSet<StreamKey>; 2],
    memory_bytes: usize,
    last_entry_id: EntryId,
    /// The entries up to this one come from the pool of this node's validator.
    last_inherited_id: EntryId,
    /// Those since the last block.
    evicted_ids: HashSet<Hash>,
    /// The removed transactions that are final are at or below this height.
    last_final_height: Height,
    scan_at: Option<Instant>,
    /// The transactions that a stream has dropped, until `withdraw_at` or the end of the requests that list them.
    dropped_ids: HashSet<Hash>,
    withdraw_at: Option<Instant>,
}

impl Forwarder {
    /// `pool` has what this node accepted as a validator.
    pub fn new(own_id: u64, pool: Pool, context: Context) -> Self {
        let mut forwarder = Self {
            own_id,
            streams: BTreeMap::new(),
            sendable_keys: VecDeque::new(),
            light_keys: BTreeSet::new(),
            open_keys: Default::default(),
            memory_bytes: 0,
            last_entry_id: pool.get_last_entry_id(),
            last_inherited_id: pool.get_last_entry_id(),
            evicted_ids: HashSet::new(),
            last_final_height: Height::ZERO,
            scan_at: None,
            dropped_ids: HashSet::new(),
            withdraw_at: None,
        };
        for (entry_id, entry) in pool.iter() {
            // ORDER: each stream is a prefix of what was accepted for its client, whoever sent it first.
            for client in pool.iter_senders(entry_id, entry) {
                forwarder.update_stream(StreamKey { client, hop_count: 0 }, context, |stream| {
                    stream.insert_entry(
                        entry_id,
                        Entry { client, ..entry.clone() },
                        Delivery::Accepted,
                        context,
                    )
                });
            }
        }
        forwarder
    }

    /// For the pool of this node's validator, which thereby accepts the waiting requests too.
    pub fn into_pool(mut self) -> Pool {
        self.streams.values_mut().for_each(|(stream, _)| stream.accept_all_requests());
        let mut slots = Vec::from_iter(self.streams.values().flat_map(|(stream, _)| stream.iter_slots()));
        slots.sort_by_key(|slot| slot.entry_id);
        let mut pool = Pool::default();
        for slot in slots {
            if !pool.record_resend(&slot.entry.id, slot.entry.client) {
                pool.insert(slot.entry.clone());
            }
        }
        pool
    }

    /// Call it before the exit of the process.
    pub fn end_all_requests(&mut self) {
        self.streams.values_mut().for_each(|(stream, _)| stream.end_all_requests(Refusal::Syncing));
    }

    /// Whether every transaction that was not refused is expired, evicted, or in a block up to `saved_height`.
    pub fn is_settled(&self, saved_height: Height) -> bool {
        self.streams.is_empty() && self.last_final_height <= saved_height
    }

    /// A validator does not know the hop counts, so each stream of a client starts with what that has left pending.
    fn create_stream(&self, client: ClientId, context: Context) -> Stream {
        let mut stream = Stream::new(context);
        let direct = self.streams.get(&StreamKey { client, hop_count: 0 });
        let slots = direct.into_iter().flat_map(|(direct, _)| direct.iter_slots());
        for slot in slots.take_while(|slot| slot.entry_id <= self.last_inherited_id) {
            stream.insert_entry(slot.entry_id, slot.entry.clone(), Delivery::Accepted, context);
        }
        stream
    }

    /// Every change of a stream passes through here, which keeps the other fields consistent with it.
    fn update_stream<T>(
        &mut self,
        key: StreamKey,
        context: Context,
        update: impl FnOnce(&mut Stream) -> T,
    ) -> T {
        if !self.streams.contains_key(&key) {
            let stream = self.create_stream(key.client, context);
            self.memory_bytes += stream.get_memory_bytes();
            self.streams.insert(key, (stream, false));
        }
        self.light_keys.remove(&key);
        let stream_count = self.streams.len();
        let (stream, is_queued) = self.streams.get_mut(&key).expect("the stream was inserted");
        self.memory_bytes -= stream.get_memory_bytes();
        let result = update(stream);
        if !stream.dropped_ids.is_empty() {
            self.dropped_ids.extend(std::mem::take(&mut stream.dropped_ids));
            self.withdraw_at.get_or_insert(context.now + WITHDRAWAL_INTERVAL);
        }
        if stream.is_finished() {
            self.streams.remove(&key);
            return result;
        }
        self.memory_bytes += stream.get_memory_bytes();
        self.scan_at = self.scan_at.into_iter().chain(stream.get_deadline()).min();
        if stream.is_sendable() && !std::mem::replace(is_queued, true) {
            self.sendable_keys.push_back(key);
        }
        if stream.is_sendable() && 2 * stream.get_memory_bytes() * stream_count < self.memory_bytes {
            self.light_keys.insert(key);
        }
        result
    }

    fn update_all_streams(&mut self, context: Context, mut update: impl FnMut(&mut Stream)) {
        for key in Vec::from_iter(self.streams.keys().copied()) {
            self.update_stream(key, context, &mut update);
        }
    }

    /// `via` is the request's header `tiercert-via`.
    pub fn submit_transactions(
        &mut self,
        submissions: Vec<Submission>,
        (client, via): (ClientId, &[u8]),
        reply: Reply,
        context: Context,
    ) {
        let Some(route) = Route::parse_header(via, self.own_id) else {
            let _ = reply.sender.send(vec![Outcome::Refused(Refusal::NoUpstream); submissions.len()]);
            return;
        };
        let key = StreamKey { client, hop_count: route.get_hop_count() };
        let own_bytes = self.streams.get(&key).map_or(0, |(stream, _)| stream.get_memory_bytes());
        let other_bytes = self.memory_bytes - own_bytes;
        let other_count = self.streams.len() - usize::from(own_bytes > 0);
        let max_bytes = MIN_POOL_BYTES.max(POOL_BLOCK_COUNT * context.max_block_bytes);
        let has_room = |stream: &Stream| {
            let is_light = stream.get_memory_bytes() * other_count < other_bytes;
            let reserve_bytes = if is_light { max_bytes / RESERVE_DIVISOR } else { 0 };
            other_bytes + stream.get_memory_bytes() < max_bytes + reserve_bytes
        };
        submissions.iter().for_each(|submission| _ = self.evicted_ids.remove(&submission.id));
        let mut last_entry_id = self.last_entry_id;
        self.update_stream(key, context, |stream| {
            let insert_submission = |Submission { id, transaction, gas_wanted }| {
                stream.find_entry_id(&id).or_else(|| {
                    has_room(stream).then(|| {
                        let entry = Entry { id, transaction, gas_wanted, client };
                        last_entry_id += 1;
                        stream.insert_entry(last_entry_id, entry, Delivery::Unsent, context);
                        last_entry_id
                    })
                })
            };
            let entry_ids = submissions.into_iter().map_while(insert_submission).collect();
            stream.route = route;
            stream.add_request(entry_ids, reply, context);
        });
        self.last_entry_id = last_entry_id;
    }

    /// It takes effect with the next block.
    pub fn evict_transaction(&mut self, id: Hash) {
        self.evicted_ids.insert(id);
    }

    /// Call it after new blocks, the last of which has `slot_time_ms`. `find_height` returns the block of a transaction.
    pub fn remove_resolved(
        &mut self,
        (slot_time_ms, block_interval_ms): (u64, u64),
        find_height: impl Fn(&Entry) -> Option<Height>,
        context: Context,
    ) {
        let stall_block_count = MIN_STALL_BLOCK_COUNT.max(MIN_STALL_MS / block_interval_ms);
        let (evicted_ids, mut last_height) = (std::mem::take(&mut self.evicted_ids), self.last_final_height);
        self.update_all_streams(context, |stream| {
            let is_final = |entry: &Entry| {
                find_height(entry).inspect(|&height| last_height = last_height.max(height)).is_some()
            };
            stream.remove_resolved(
                (slot_time_ms, stall_block_count),
                is_final,
                |id| evicted_ids.contains(id),
                context,
            )
        });
        self.last_final_height = last_height;
    }

    /// Call it when an upstream may have lost its pool, or an index may name another upstream.
    pub fn restart_streams(&mut self, context: Context) {
        self.update_all_streams(context, |stream| stream.restart(context.current_upstream, context));
    }

    pub fn poll_timers(&mut self, context: Context) {
        if self.scan_at.take_if(|scan_at| *scan_at <= context.now).is_some() {
            self.update_all_streams(context, |stream| stream.poll_timers(context.now));
            self.scan_at = self.scan_at.map(|scan_at| scan_at.max(context.now + SCAN_INTERVAL));
        }
    }

    /// Passes the dropped transactions that no stream holds to `withdraw`. Those that it leaves are passed again later.
    pub fn withdraw_dropped(&mut self, now: Instant, withdraw: impl FnOnce(&mut HashSet<Hash>)) {
        if self.withdraw_at.take_if(|withdraw_at| *withdraw_at <= now).is_none() {
            return;
        }
        for slot in self.streams.values().flat_map(|(stream, _)| stream.iter_slots()) {
            self.dropped_ids.remove(&slot.entry.id);
        }
        withdraw(&mut self.dropped_ids);
        self.dropped_ids.shrink_to_fit();
        self.withdraw_at = (!self.dropped_ids.is_empty()).then_some(now + WITHDRAWAL_INTERVAL);
    }

    /// The time of the next [`Self::poll_timers`] and [`Self::withdraw_dropped`].
    pub fn get_deadline(&self) -> Option<Instant> {
        self.scan_at.into_iter().chain(self.withdraw_at).min()
    }

    fn take_sendable_key(&mut self) -> Option<StreamKey> {
        loop {
            let key = self.sendable_keys.pop_front()?;
            if let Some((_, is_queued)) = self.streams.get_mut(&key) {
                *is_queued = false;
                return Some(key);
            }
        }
    }

    /// At most `connection_limit` batches are open. The caller must pass the answers to [`Self::finish_batch`].
    pub fn start_batch(&mut self, connection_limit: usize, context: Context) -> Option<Batch> {
        let (reserve_count, own_id) = (connection_limit / CONNECTION_RESERVE_DIVISOR, self.own_id);
        let [ordinary_count, reserved_count] = self.open_keys.each_ref().map(BTreeSet::len);
        let needs_reserve = ordinary_count >= connection_limit - reserve_count;
        if ordinary_count + reserved_count >= connection_limit {
            return None;
        }
        loop {
            let key = if needs_reserve { self.light_keys.pop_first()? } else { self.take_sendable_key()? };
            let batch = self.update_stream(key, context, |stream| {
                let (upstream, transactions) =
                    stream.is_sendable().then(|| stream.start_batch(context))??;
                Some(Batch {
                    key,
                    upstream,
                    transactions,
                    via: stream.route.format_header(own_id, stream.is_strict),
                })
            });
            if batch.is_some() {
                self.open_keys[usize::from(needs_reserve)].insert(key);
                return batch;
            }
        }
    }

    pub fn finish_batch(&mut self, key: StreamKey, answers: &[Answer], context: Context) {
        self.open_keys.iter_mut().for_each(|keys| _ = keys.remove(&key));
        self.update_stream(key, context, |stream| stream.finish_batch(answers, context));
    }
}
