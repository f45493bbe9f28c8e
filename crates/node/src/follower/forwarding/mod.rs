//! A follower's pool: it forwards the submissions of its clients, and keeps them until they are final or expired.
//!
//! Each client has a [`Stream`] with at most one open batch, so what arrives meanwhile shares the next one. A client
//! that is a follower has a [`StreamGroup`] of several. This module has no I/O: its driver sends each [`Batch`], and
//! returns the [`Answer`]s.

mod answer;
mod group;
mod route;
mod stream;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    time::{Duration, Instant},
};

use tiercert_api::{Outcome, Submission};
use tiercert_application::SenderId;
use tiercert_protocol::{Entry, Pool};
use tiercert_types::{ClientId, Hash, Height, Refusal, Transaction};

pub use self::{
    answer::{Answer, convert_response},
    stream::{Context, Reply},
};
use self::{
    group::{StreamGroup, StreamIndex},
    route::Route,
    stream::{Delivery, EntryId, Slot, Stream},
};

/// The memory of the pool, in multiples of `max_block_bytes` as at a validator, and at least the next size.
const POOL_BLOCK_COUNT: usize = 8;
const MIN_POOL_BYTES: usize = 32 << 20;
/// Streams with less than an equal part may exceed that memory by this fraction.
const RESERVE_DIVISOR: usize = 4;
/// This fraction of the connections is for light streams, since an overloaded upstream holds a batch for up to 2 s.
const CONNECTION_RESERVE_DIVISOR: usize = 4;
/// Connections are *spare* while less than this fraction of them is in use.
const SPARE_CONNECTION_DIVISOR: usize = 2;
/// A client address gets no second stream for a hop count while it has one for this many connections, within the bounds
/// below. Without spare connections, its streams wait for each other's round trips.
const CONNECTIONS_PER_STREAM: usize = 8;
const MIN_STREAM_COUNT: usize = 4;
const MAX_STREAM_COUNT: usize = 32;
/// A transaction that is not final after this many blocks, and after the blocks of this time, goes to another upstream.
const MIN_STALL_BLOCK_COUNT: u64 = 6;
const MIN_STALL_MS: u64 = 3000;
/// The least time between two searches for timeouts.
const SCAN_INTERVAL: Duration = Duration::from_millis(20);
/// The least time between two searches for dropped transactions in all streams.
const WITHDRAWAL_INTERVAL: Duration = Duration::from_millis(100);

/// A batch waits only for streams with a higher hop count, so followers that list each other cannot deadlock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct GroupKey {
    client: ClientId,
    hop_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamKey {
    pub client: ClientId,
    hop_count: usize,
    index: StreamIndex,
}

pub struct Batch {
    pub key: StreamKey,
    pub upstream: usize,
    /// The process of `upstream` that holds the earlier pending transactions.
    pub expected_process_id: Option<u64>,
    pub transactions: Vec<Transaction>,
    /// The value of the header `tiercert-via`.
    pub via: String,
}

pub struct Forwarder {
    own_id: u64,
    /// Each has a stream, and no finished one. The flag is set while `sendable_keys` has the key.
    groups: BTreeMap<GroupKey, (StreamGroup, bool)>,
    /// The groups that wait for a connection, the longest first. Some may have finished since.
    sendable_keys: VecDeque<GroupKey>,
    /// Those of them that had less than half of an equal part of the memory at their last change.
    light_keys: BTreeSet<GroupKey>,
    /// The streams with an open batch: on an ordinary connection, and on one of the reserve.
    open_keys: [BTreeSet<StreamKey>; 2],
    /// That of the last [`Self::start_batch`].
    connection_limit: usize,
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

fn iter_slots(groups: &BTreeMap<GroupKey, (StreamGroup, bool)>) -> impl Iterator<Item = &Slot> {
    groups.values().flat_map(|(group, _)| group.streams.values()).flat_map(Stream::iter_slots)
}

impl Forwarder {
    /// `pool` has what this node accepted as a validator.
    pub fn new(own_id: u64, pool: Pool, context: Context) -> Self {
        let mut forwarder = Self {
            own_id,
            groups: BTreeMap::new(),
            sendable_keys: VecDeque::new(),
            light_keys: BTreeSet::new(),
            open_keys: Default::default(),
            connection_limit: 0,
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
                forwarder.update_stream(StreamKey { client, hop_count: 0, index: 0 }, context, |stream| {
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
        self.iter_streams_mut().for_each(Stream::accept_all_requests);
        let mut slots = Vec::from_iter(iter_slots(&self.groups));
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
        self.iter_streams_mut().for_each(|stream| stream.end_all_requests(Refusal::Syncing));
    }

    /// Whether every transaction that was not refused is expired, evicted, or in a block up to `saved_height`.
    pub fn is_settled(&self, saved_height: Height) -> bool {
        self.groups.is_empty() && self.last_final_height <= saved_height
    }

    fn iter_streams_mut(&mut self) -> impl Iterator<Item = &mut Stream> {
        self.groups.values_mut().flat_map(|(group, _)| group.streams.values_mut())
    }

    fn has_spare_connections(&self) -> bool {
        let open_count: usize = self.open_keys.iter().map(BTreeSet::len).sum();
        open_count < self.connection_limit / SPARE_CONNECTION_DIVISOR
    }

    fn iter_inherited_slots(&self, client: ClientId) -> impl Iterator<Item = &Slot> {
        let direct = self.groups.get(&GroupKey { client, hop_count: 0 });
        let slots =
            direct.into_iter().flat_map(|(group, _)| group.streams.values()).flat_map(Stream::iter_slots);
        slots.take_while(|slot| slot.entry_id <= self.last_inherited_id)
    }

    /// A validator does not know the hop counts, so each stream of a client starts with what that has left pending.
    fn create_stream(&self, client: ClientId, context: Context) -> Stream {
        let mut stream = Stream::new(context);
        for slot in self.iter_inherited_slots(client) {
            stream.insert_entry(slot.entry_id, slot.entry.clone(), Delivery::Accepted, context);
        }
        stream
    }

    /// Every change of a stream passes through here, which keeps the other fields consistent with it.
    fn update_group<T>(
        &mut self,
        key: GroupKey,
        context: Context,
        update: impl FnOnce(&mut StreamGroup) -> T,
    ) -> T {
        self.light_keys.remove(&key);
        let group_count = self.groups.len() + usize::from(!self.groups.contains_key(&key));
        let has_spare_connections = self.has_spare_connections();
        let (group, is_queued) = self.groups.entry(key).or_default();
        self.memory_bytes -= group.get_memory_bytes();
        let result = update(group);
        group.streams.retain(|_, stream| {
            if !stream.dropped_ids.is_empty() {
                self.dropped_ids.extend(std::mem::take(&mut stream.dropped_ids));
                self.withdraw_at.get_or_insert(context.now + WITHDRAWAL_INTERVAL);
            }
            !stream.is_finished()
        });
        if group.streams.is_empty() {
            self.groups.remove(&key);
            return result;
        }
        let group_bytes = group.get_memory_bytes();
        self.memory_bytes += group_bytes;
        self.scan_at = group.streams.values().filter_map(Stream::get_deadline).chain(self.scan_at).min();
        let is_sendable = group.find_sendable_index(has_spare_connections, context).is_some();
        if is_sendable && !std::mem::replace(is_queued, true) {
            self.sendable_keys.push_back(key);
        }
        if is_sendable && 2 * group_bytes * group_count < self.memory_bytes {
            self.light_keys.insert(key);
        }
        result
    }

    /// A stream that does not exist starts empty.
    fn update_stream<T>(
        &mut self,
        StreamKey { client, hop_count, index }: StreamKey,
        context: Context,
        update: impl FnOnce(&mut Stream) -> T,
    ) -> T {
        self.update_group(GroupKey { client, hop_count }, context, |group| {
            update(group.streams.entry(index).or_insert_with(|| Stream::new(context)))
        })
    }

    fn update_all_streams(&mut self, context: Context, mut update: impl FnMut(&mut Stream)) {
        for key in Vec::from_iter(self.groups.keys().copied()) {
            self.update_group(key, context, |group| {
                group.streams.values_mut().for_each(&mut update);
                group.remove_unused_assignments();
            });
        }
    }

    /// Returns the stream of `group` for a sender that has no entry in it.
    fn select_index(&self, client: ClientId, group: &StreamGroup) -> StreamIndex {
        let keys = GroupKey { client, hop_count: 0 }..=GroupKey { client, hop_count: usize::MAX };
        let stream_count: usize = self.groups.range(keys).map(|(_, (group, _))| group.streams.len()).sum();
        let max_count =
            (self.connection_limit / CONNECTIONS_PER_STREAM).clamp(MIN_STREAM_COUNT, MAX_STREAM_COUNT);
        // Each new stream would copy the inherited entries.
        let can_add_stream = stream_count < max_count && self.iter_inherited_slots(client).next().is_none();
        group.select_index(can_add_stream, self.has_spare_connections())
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
        let key = GroupKey { client, hop_count: route.get_hop_count() };
        let sender = (key.hop_count > 0).then(|| SenderId::parse_header(via));
        let empty_group = StreamGroup::default();
        let group = self.groups.get(&key).map_or(&empty_group, |(group, _)| group);
        let own_bytes = group.get_memory_bytes();
        let other_bytes = self.memory_bytes - own_bytes;
        let other_count = self.groups.len() - usize::from(own_bytes > 0);
        let max_bytes = MIN_POOL_BYTES.max(POOL_BLOCK_COUNT * context.max_block_bytes);
        let has_room = |group_bytes: usize| {
            let is_light = group_bytes * other_count < other_bytes;
            let reserve_bytes = if is_light { max_bytes / RESERVE_DIVISOR } else { 0 };
            other_bytes + group_bytes < max_bytes + reserve_bytes
        };
        let index = match sender.map_or(Some(0), |sender| group.find_assigned_index(sender)) {
            Some(index) => index,
            None if has_room(own_bytes) => self.select_index(client, group),
            // Its assignment needs memory, also if a stream has its transactions from another sender.
            None => {
                return drop(
                    reply.sender.send(vec![Outcome::Refused(Refusal::Overloaded); submissions.len()]),
                );
            }
        };
        let new_stream = (!group.streams.contains_key(&index)).then(|| self.create_stream(client, context));
        submissions.iter().for_each(|submission| _ = self.evicted_ids.remove(&submission.id));
        let mut last_entry_id = self.last_entry_id;
        self.update_group(key, context, |group| {
            let mut stream =
                new_stream.or_else(|| group.streams.remove(&index)).expect("it is new or in the group");
            let rest_bytes = group.get_memory_bytes();
            let insert_submission = |Submission { id, transaction, gas_wanted }| {
                stream.find_entry_id(&id).or_else(|| {
                    has_room(rest_bytes + stream.get_memory_bytes()).then(|| {
                        let entry = Entry { id, transaction, gas_wanted, client };
                        last_entry_id += 1;
                        stream.insert_entry(last_entry_id, entry, Delivery::Unsent, context);
                        last_entry_id
                    })
                })
            };
            let entry_ids = Vec::from_iter(submissions.into_iter().map_while(insert_submission));
            if let Some(sender) = sender {
                group.assign_entries(sender, (index, &stream), &entry_ids);
            }
            stream.route = route;
            stream.add_request(entry_ids, reply, context);
            group.streams.insert(index, stream);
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
        for slot in iter_slots(&self.groups) {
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

    fn take_sendable_key(&mut self) -> Option<GroupKey> {
        loop {
            let key = self.sendable_keys.pop_front()?;
            if let Some((_, is_queued)) = self.groups.get_mut(&key) {
                *is_queued = false;
                return Some(key);
            }
        }
    }

    /// At most `connection_limit` batches are open. The caller must pass the answers to [`Self::finish_batch`].
    pub fn start_batch(&mut self, connection_limit: usize, context: Context) -> Option<Batch> {
        self.connection_limit = connection_limit;
        let has_spare_connections = self.has_spare_connections();
        let (reserve_count, own_id) = (connection_limit / CONNECTION_RESERVE_DIVISOR, self.own_id);
        let [ordinary_count, reserved_count] = self.open_keys.each_ref().map(BTreeSet::len);
        let needs_reserve = ordinary_count >= connection_limit - reserve_count;
        if ordinary_count + reserved_count >= connection_limit {
            return None;
        }
        loop {
            let key = if needs_reserve { self.light_keys.pop_first()? } else { self.take_sendable_key()? };
            let batch = self.update_group(key, context, |group| {
                let (index, stream) = group.take_turn(has_spare_connections, context)?;
                let (upstream, transactions) = stream.start_batch(context)?;
                // Two streams with an equal id only share their order at the upstream.
                let sender = SenderId(key.client.0 ^ (u64::from(index) << 56));
                Some(Batch {
                    key: StreamKey { client: key.client, hop_count: key.hop_count, index },
                    upstream,
                    expected_process_id: stream.process_id,
                    transactions,
                    via: stream.route.format_header(own_id, sender, stream.is_strict),
                })
            });
            if let Some(batch) = batch {
                self.open_keys[usize::from(needs_reserve)].insert(batch.key);
                return Some(batch);
            }
        }
    }

    /// `process_id` is the one that the upstream has reported.
    pub fn finish_batch(
        &mut self,
        key: StreamKey,
        answers: &[Answer],
        process_id: Option<u64>,
        context: Context,
    ) {
        self.open_keys.iter_mut().for_each(|keys| _ = keys.remove(&key));
        self.update_stream(key, context, |stream| stream.finish_batch(answers, process_id, context));
    }
}
