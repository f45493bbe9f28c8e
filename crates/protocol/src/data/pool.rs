//! Holds transactions until they are final, and shares memory and block space fairly among their senders.
//!
//! A peer that floods a pool displaces only its own transactions, and cannot keep those of others out of a block.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
};

use tiercert_types::{Block, ClientId, Hash, IdHasher, Transaction, ValidatorIndex, View};

use super::admission::{Backlog, Room};
use crate::{
    budget::get_transaction_cost_us, chain::Chain, execution::Work, message::CutPart,
    overlay::backoff::Backoff,
};

/// The memory of an entry beyond its payload.
const ENTRY_OVERHEAD_BYTES: usize = 320;

/// Numbers the entries in order of arrival.
pub type EntryId = u64;

/// The transactions of a block and of its ancestors that are not final. They are collected on first use.
pub struct PendingIds<'a> {
    chain: &'a Chain,
    pub block_hash: Hash,
    ids: OnceCell<HashSet<&'a Hash, IdHasher>>,
}

impl<'a> PendingIds<'a> {
    pub fn new(chain: &'a Chain, block_hash: Hash) -> Self {
        Self { chain, block_hash, ids: OnceCell::new() }
    }

    pub fn contains(&self, id: &Hash) -> bool {
        let blocks = || self.chain.get_tree().iter_branch(self.block_hash);
        let collect_ids = || {
            let count = blocks().map(|block| block.transaction_ids.len()).sum();
            let mut ids = HashSet::with_capacity_and_hasher(count, IdHasher::default());
            blocks().for_each(|block| ids.extend(&block.transaction_ids));
            ids
        };
        self.ids.get_or_init(collect_ids).contains(id)
    }
}

/// The transactions of a block, each with its id.
#[derive(Default)]
pub struct Selection<'a> {
    pub entries: Vec<(Hash, &'a Transaction)>,
    /// The positions of the first ones in the batches, on a chain with lanes.
    pub parts: Vec<CutPart>,
}

/// The duty to offer a transaction to proposers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Offer {
    Due,
    Sent(View, ValidatorIndex),
}

pub struct Entry {
    pub id: Hash,
    pub transaction: Transaction,
    /// What CheckTx returned for a local transaction, if the chain limits the gas.
    pub gas_wanted: u64,
    /// On the inclusion clock.
    pub received_at_us: u64,
    /// The peer to which it is charged, or this validator if a client submitted it here.
    pub sender: ValidatorIndex,
    /// Divides the sender's share: the client here, and otherwise the label that the sender gave it.
    pub flow: u64,
    /// The recipient of a local transaction, unless it is due to be sent.
    pub forwarder: Option<ValidatorIndex>,
    pub offer: Option<Offer>,
    pub backoff: Backoff,
    pub room: Room,
}

impl Entry {
    pub fn new(
        id: Hash,
        transaction: Transaction,
        (sender, flow): (ValidatorIndex, u64),
        received_at_us: u64,
    ) -> Self {
        let (backoff, room) = (Backoff::default(), Room::Regular);
        Self {
            id,
            transaction,
            gas_wanted: 0,
            received_at_us,
            sender,
            flow,
            forwarder: None,
            offer: None,
            backoff,
            room,
        }
    }

    /// Tells the next validator which transactions share a sender and a flow, without naming the client.
    pub fn get_flow_label(&self) -> u16 {
        ((self.flow ^ u64::from(self.sender.0) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16
    }

    fn get_reserve_bytes(&self) -> usize {
        if self.room == Room::Reserve { self.transaction.get_encoded_size() } else { 0 }
    }

    fn get_size(&self) -> usize {
        self.transaction.payload.len() + ENTRY_OVERHEAD_BYTES
    }
}

/// The entries that are charged to one sender.
#[derive(Default)]
struct Account {
    entry_ids: BTreeSet<EntryId>,
    bytes: usize,
}

/// An entry during a selection, with copies of the compared fields, which save cache misses.
struct Candidate<'a> {
    size: usize,
    sender: ValidatorIndex,
    flow: u64,
    expires_at_ms: u64,
    entry_id: EntryId,
    entry: &'a Entry,
}

/// Interleaves the groups of the `candidates` at `indices` in proportion to their weights, and keeps the order within each.
///
/// A candidate ranks by the bytes that precede it in its group and up to `get_max_own_bytes` of its own. So that many
/// bytes of small candidates precede a large one, which in turn waits for no more than that from any group.
fn interleave_groups<Key: Eq + std::hash::Hash>(
    (candidates, indices): (&[Candidate], &mut [usize]),
    get_group: impl Fn(&Candidate) -> Key,
    get_weight: impl Fn(&Key) -> usize,
    get_max_own_bytes: impl Fn(&Candidate) -> usize,
) {
    // The seed is new for each table, so no sender can choose flows that collide.
    let mut groups = HashMap::<Key, (usize, usize), IdHasher>::default();
    // The rank of a candidate, its size, its expiry and its index. One integer sorts fastest.
    // Without the expiry, a block that holds one transaction would always take that of the nearest sender.
    let min_expiry_ms = candidates.iter().map(|candidate| candidate.expires_at_ms).min().unwrap_or(0);
    let mut keys = Vec::from_iter(indices.iter().map(|&index| {
        let candidate = &candidates[index];
        let (bytes, weight) =
            groups.entry(get_group(candidate)).or_insert_with_key(|key| (0, get_weight(key)));
        let offset = std::mem::replace(bytes, *bytes + candidate.size) / *weight;
        let rank = offset + candidate.size.min(get_max_own_bytes(candidate));
        let expiry_ms = (candidate.expires_at_ms - min_expiry_ms).min(u32::MAX.into());
        (rank as u128) << 96 | (candidate.size as u128) << 64 | u128::from(expiry_ms) << 32 | index as u128
    }));
    keys.sort_unstable();
    indices.iter_mut().zip(keys).for_each(|(index, key)| *index = key as u32 as usize);
}

/// Chooses among `entries`, which are in order of arrival, as close to `limit` encoded bytes as it can: at least
/// one entry. The result is in order of priority.
///
/// If not all fit, half of `limit` is shared among the senders by weight, and each sender's part among its flows.
/// The entries that expire first get the rest, so that a backlog is served in time.
pub fn select_entries<'a>(
    entries: impl Iterator<Item = (EntryId, &'a Entry)>,
    limit: usize,
    get_weight: impl Fn(ValidatorIndex) -> usize,
) -> Vec<(EntryId, &'a Entry)> {
    let candidates = entries.map(|(entry_id, entry)| Candidate {
        sender: entry.sender,
        flow: entry.flow,
        expires_at_ms: entry.transaction.expires_at_ms,
        size: entry.transaction.get_encoded_size(),
        entry_id,
        entry,
    });
    let (candidates, mut used_bytes) = (Vec::from_iter(candidates), 0);
    let mut indices = Vec::from_iter(0..candidates.len());
    if candidates.iter().map(|candidate| candidate.size).sum::<usize>() > limit {
        let get_flow = |candidate: &Candidate| (candidate.sender, candidate.flow);
        let mut flow_counts = BTreeMap::<_, usize>::new();
        for (sender, _) in HashSet::<_, IdHasher>::from_iter(candidates.iter().map(get_flow)) {
            *flow_counts.entry(sender).or_default() += 1;
        }
        // Half of the least part that a flow has in the shared half, so a large candidate still ranks within that.
        let unit_bytes = limit / 4 / flow_counts.keys().map(|&sender| get_weight(sender)).sum::<usize>();
        let get_max_own_bytes = |candidate: &Candidate| unit_bytes / flow_counts[&candidate.sender];
        interleave_groups((&candidates, &mut indices), get_flow, |_| 1, get_max_own_bytes);
        interleave_groups(
            (&candidates, &mut indices),
            |candidate| candidate.sender,
            |&sender| get_weight(sender),
            |_| 0,
        );
        let mut shared_bytes = 0;
        let is_shared = |&&index: &&usize| {
            let offset = shared_bytes;
            shared_bytes += candidates[index].size;
            offset < limit / 2
        };
        let shared_count = indices.iter().take_while(is_shared).count();
        indices[shared_count..]
            .sort_by_cached_key(|&index| u128::from(candidates[index].expires_at_ms) << 64 | index as u128);
    }
    let selected = indices.into_iter().map(|index| &candidates[index]).take_while(|candidate| {
        let offset = used_bytes;
        used_bytes += candidate.size;
        offset <= limit / 2 || offset + candidate.size / 2 <= limit
    });
    selected.map(|candidate| (candidate.entry_id, candidate.entry)).collect()
}

pub struct Pool {
    own_index: ValidatorIndex,
    /// The limit on the entries of all peers together.
    max_remote_bytes: usize,
    entries: BTreeMap<EntryId, Entry>,
    entry_ids: HashMap<Hash, EntryId, IdHasher>,
    accounts: BTreeMap<ValidatorIndex, Account>,
    /// The encoded bytes of the local entries, by client and in all.
    client_bytes: BTreeMap<u64, usize>,
    local_bytes: usize,
    /// Their gas. Each amount is below 2^64.
    local_gas: u128,
    /// Those in [`Room::Reserve`].
    reserve_bytes: usize,
    next_entry_id: EntryId,
    total_bytes: usize,
    /// By peer, the price of its transactions that were already held, or that left without becoming final.
    waste_us: BTreeMap<ValidatorIndex, u64>,
}

impl Pool {
    pub fn new(own_index: ValidatorIndex, max_remote_bytes: usize) -> Self {
        let (
            entries,
            entry_ids,
            accounts,
            client_bytes,
            local_bytes,
            reserve_bytes,
            next_entry_id,
            total_bytes,
        ) = Default::default();
        Self {
            own_index,
            max_remote_bytes,
            entries,
            entry_ids,
            accounts,
            client_bytes,
            local_bytes,
            local_gas: 0,
            reserve_bytes,
            next_entry_id,
            total_bytes,
            waste_us: BTreeMap::new(),
        }
    }

    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    pub fn get_last_entry_id(&self) -> EntryId {
        self.next_entry_id
    }

    pub fn get_entry(&self, entry_id: EntryId) -> Option<&Entry> {
        self.entries.get(&entry_id)
    }

    pub fn get_bytes(&self, sender: ValidatorIndex) -> usize {
        self.accounts.get(&sender).map_or(0, |account| account.bytes)
    }

    pub fn get_entry_mut(&mut self, entry_id: EntryId) -> Option<&mut Entry> {
        self.entries.get_mut(&entry_id)
    }

    pub fn has_local_entries(&self) -> bool {
        self.local_bytes > 0
    }

    pub fn get_local_work(&self) -> Work {
        Work {
            transaction_count: self.accounts.get(&self.own_index).map_or(0, |own| own.entry_ids.len() as u64),
            gas: self.local_gas.try_into().unwrap_or(u64::MAX),
        }
    }

    pub fn is_local(&self, id: &Hash) -> bool {
        self.entry_ids.get(id).is_some_and(|entry_id| self.entries[entry_id].sender == self.own_index)
    }

    pub fn get_backlog(&self, client: ClientId) -> Backlog {
        Backlog {
            total_bytes: self.local_bytes,
            client_bytes: self.client_bytes.get(&client.0).copied().unwrap_or(0),
            client_count: self.client_bytes.len(),
            reserve_bytes: self.reserve_bytes,
        }
    }

    /// In order of arrival.
    pub fn iter(&self) -> impl Iterator<Item = (EntryId, &Entry)> {
        self.entries.iter().map(|(&entry_id, entry)| (entry_id, entry))
    }

    pub fn update_local_entries(&mut self, mut update: impl FnMut(EntryId, &mut Entry)) {
        for &entry_id in self.accounts.get(&self.own_index).into_iter().flat_map(|account| &account.entry_ids)
        {
            self.entries.entry(entry_id).and_modify(|entry| update(entry_id, entry));
        }
    }

    /// Iterates over the entries that `block` holds.
    pub fn iter_included(&self, block: &Block) -> impl Iterator<Item = &Entry> {
        let ids = block.transaction_ids.iter().filter_map(|id| self.entry_ids.get(id));
        ids.take(self.entries.len()).map(|entry_id| &self.entries[entry_id])
    }

    fn is_full(&self) -> bool {
        self.total_bytes - self.get_bytes(self.own_index) >= self.max_remote_bytes
    }

    fn find_heaviest_peer(&self) -> Option<(ValidatorIndex, &Account)> {
        let peers = self.accounts.iter().filter(|(sender, _)| **sender != self.own_index);
        peers.max_by_key(|(_, account)| account.bytes).map(|(&sender, account)| (sender, account))
    }

    /// Whether a further transaction of the peer `sender` would be kept.
    pub fn has_room_for(&self, sender: ValidatorIndex) -> bool {
        !self.is_full()
            || self.find_heaviest_peer().is_some_and(|(_, account)| account.bytes > self.get_bytes(sender))
    }

    fn charge(&mut self, entry_id: EntryId, entry: Entry) -> &mut Entry {
        let account = self.accounts.entry(entry.sender).or_default();
        account.entry_ids.insert(entry_id);
        account.bytes += entry.get_size();
        self.total_bytes += entry.get_size();
        if entry.sender == self.own_index {
            self.local_gas += u128::from(entry.gas_wanted);
            self.local_bytes += entry.transaction.get_encoded_size();
            *self.client_bytes.entry(entry.flow).or_default() += entry.transaction.get_encoded_size();
            self.reserve_bytes += entry.get_reserve_bytes();
        }
        self.entry_ids.insert(entry.id, entry_id);
        self.entries.entry(entry_id).insert_entry(entry).into_mut()
    }

    fn remove_entry(&mut self, entry_id: EntryId) -> Option<Entry> {
        let entry = self.entries.remove(&entry_id)?;
        let account = self.accounts.get_mut(&entry.sender)?;
        account.entry_ids.remove(&entry_id);
        account.bytes -= entry.get_size();
        if account.entry_ids.is_empty() {
            self.accounts.remove(&entry.sender);
        }
        self.total_bytes -= entry.get_size();
        if entry.sender == self.own_index {
            self.local_gas -= u128::from(entry.gas_wanted);
            self.local_bytes -= entry.transaction.get_encoded_size();
            self.reserve_bytes -= entry.get_reserve_bytes();
            let client_bytes = self.client_bytes.get_mut(&entry.flow)?;
            *client_bytes -= entry.transaction.get_encoded_size();
            if *client_bytes == 0 {
                self.client_bytes.remove(&entry.flow);
            }
        }
        self.entry_ids.remove(&entry.id);
        Some(entry)
    }

    fn discard_entry(&mut self, entry_id: EntryId) {
        if let Some(entry) = self.remove_entry(entry_id) {
            self.record_waste(entry.sender, &entry.transaction);
        }
    }

    pub fn record_waste(&mut self, sender: ValidatorIndex, transaction: &Transaction) {
        *self.waste_us.entry(sender).or_default() += get_transaction_cost_us(transaction);
    }

    pub fn take_waste_us(&mut self, sender: ValidatorIndex) -> u64 {
        self.waste_us.remove(&sender).unwrap_or(0)
    }

    /// Adds `new`, at the expense of the heaviest peer if the pool is full. A transaction that is already held
    /// passes to the new sender if that is this validator, or a lighter peer.
    pub fn insert(&mut self, new: Entry) -> (EntryId, &mut Entry) {
        let held = self
            .entry_ids
            .get(&new.id)
            .copied()
            .and_then(|entry_id| Some((entry_id, self.remove_entry(entry_id)?)));
        if let Some((entry_id, held)) = held {
            self.record_waste(new.sender, &new.transaction);
            let is_passed = held.sender != self.own_index
                && (new.sender == self.own_index
                    || self.get_bytes(new.sender) <= self.get_bytes(held.sender));
            let entry = if is_passed { Entry { offer: held.offer, ..new } } else { held };
            return (entry_id, self.charge(entry_id, entry));
        }
        while new.sender != self.own_index
            && self.is_full()
            && let Some(&newest) = self.find_heaviest_peer().and_then(|(_, account)| account.entry_ids.last())
        {
            self.discard_entry(newest);
        }
        self.next_entry_id += 1;
        (self.next_entry_id, self.charge(self.next_entry_id, new))
    }

    pub fn remove(&mut self, id: &Hash) {
        self.entry_ids.get(id).copied().and_then(|entry_id| self.remove_entry(entry_id));
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        let removed = self.entries.iter().filter(|(_, entry)| !is_kept(entry)).map(|(&entry_id, _)| entry_id);
        removed.collect::<Vec<_>>().into_iter().for_each(|entry_id| self.discard_entry(entry_id));
        if self.entries.is_empty() {
            self.entry_ids = HashMap::default();
        }
    }

    /// As [`select_entries`], with equal weights.
    pub fn select(&self, entry_ids: &BTreeSet<EntryId>, limit: usize) -> Vec<EntryId> {
        let entries = entry_ids.iter().filter_map(|&entry_id| Some((entry_id, self.entries.get(&entry_id)?)));
        select_entries(entries, limit, |_| 1).into_iter().map(|(entry_id, _)| entry_id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY_BYTES: usize = 100 + ENTRY_OVERHEAD_BYTES;

    fn build_entry(sender: u32, number: u64) -> Entry {
        let transaction = Transaction { payload: vec![0; 100].into(), expires_at_ms: number };
        Entry::new(transaction.compute_id(), transaction, (ValidatorIndex(sender), number / 5000), 0)
    }

    fn build_flooded_pool() -> Pool {
        let mut pool = Pool::new(ValidatorIndex(0), 100 * ENTRY_BYTES);
        (0..1000).for_each(|number| _ = pool.insert(build_entry(1, number)));
        pool
    }

    #[test]
    fn flooding_peer_displaces_only_its_own_transactions() {
        let mut pool = build_flooded_pool();
        assert!(!pool.has_room_for(ValidatorIndex(1)) && pool.has_room_for(ValidatorIndex(2)));
        (2000..2010).for_each(|number| _ = pool.insert(build_entry(2, number)));
        (3000..4000).for_each(|number| _ = pool.insert(build_entry(1, number)));
        assert_eq!((pool.get_length(), pool.get_bytes(ValidatorIndex(2))), (100, 10 * ENTRY_BYTES));
    }

    fn select_numbers(pool: &Pool, limit: usize) -> Vec<u64> {
        let selected = select_entries(pool.iter(), limit, |_| 1);
        selected.iter().map(|(_, entry)| entry.transaction.expires_at_ms).collect()
    }

    #[test]
    fn half_of_a_full_block_is_shared_equally_and_the_rest_goes_by_expiry() {
        let mut pool = build_flooded_pool();
        (2000..2010).for_each(|number| _ = pool.insert(build_entry(2, number)));
        assert_eq!(select_numbers(&pool, 8 * 112), [0, 2000, 1, 2001, 2, 3, 4, 5]);
    }

    #[test]
    fn flows_divide_the_share_of_their_sender_without_enlarging_it() {
        let mut pool = Pool::new(ValidatorIndex(0), usize::MAX);
        (0..20).chain([5000, 10_000, 15_000]).for_each(|number| _ = pool.insert(build_entry(1, number)));
        (2000..2010).for_each(|number| _ = pool.insert(build_entry(2, number)));
        assert_eq!(select_numbers(&pool, 12 * 112)[..6], [0, 2000, 2001, 5000, 2002, 10_000]);
    }

    #[test]
    fn large_transaction_waits_for_one_equal_part_of_small_ones() {
        let mut pool = Pool::new(ValidatorIndex(0), usize::MAX);
        let mut large = build_entry(1, 5000);
        large.transaction.payload = vec![0; 10_000].into();
        pool.insert(large);
        (0..20).for_each(|number| _ = pool.insert(build_entry(1, number)));
        assert_eq!(select_numbers(&pool, 24 * 112), [0, 1, 2, 5000]);
    }

    #[test]
    fn transaction_above_the_limit_is_selected_alone() {
        assert_eq!(select_numbers(&build_flooded_pool(), 10), [0]);
    }

    #[test]
    fn transaction_passes_from_a_flooding_peer_to_a_light_one() {
        let mut pool = build_flooded_pool();
        for sender in [2, 1] {
            assert_eq!(pool.insert(build_entry(sender, 50)).1.sender, ValidatorIndex(2));
        }
    }
}
