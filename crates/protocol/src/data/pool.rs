//! Holds the transactions that this validator has accepted from clients, until they are final or expired.

use std::collections::{BTreeMap, HashMap, VecDeque};

use tiercert_types::{ClientId, Hash, IdHasher, Transaction};

use crate::{execution::Work, overlay::context::Context};

/// The memory of an entry beyond its encoding.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The light clients together have at most this fraction of the pool.
const LIGHT_DIVISOR: usize = 8;
/// Each entry has room for this many further clients that have sent it.
const OWN_RESENDER_COUNT: usize = 7;
/// All entries together have room for this many more. A leaver's streams take about 20 MiB for those.
const MAX_EXTRA_RESENDER_COUNT: usize = 1 << 14;

/// Numbers the entries in order of acceptance.
pub type EntryId = u64;

#[derive(Clone)]
pub struct Entry {
    pub id: Hash,
    pub transaction: Transaction,
    /// What CheckTx returned, if the chain limits the gas.
    pub gas_wanted: u64,
    pub client: ClientId,
}

impl Entry {
    /// The time until it expires.
    pub fn get_lifetime_us(&self, context: &Context) -> u64 {
        (-context.now.get_age_us(self.transaction.expires_at_ms)).max(0) as u64
    }
}

#[derive(Default)]
pub struct Pool {
    /// In order of acceptance. Most leave in that order too, and the others leave vacant slots, but never more than half.
    slots: VecDeque<(EntryId, Option<Entry>)>,
    entry_ids: HashMap<Hash, EntryId, IdHasher>,
    last_entry_id: EntryId,
    /// No entry expires earlier.
    min_expiry_ms: u64,
    /// Only of the clients that have an entry.
    client_usages: BTreeMap<ClientId, Usage>,
    total_usage: Usage,
    /// The other clients for which an entry was accepted. A follower forwards by client, so their order needs it too.
    resenders: BTreeMap<EntryId, Vec<ClientId>>,
    /// Those above [`OWN_RESENDER_COUNT`], summed over the entries.
    extra_resender_count: usize,
}

/// The sums over some entries.
#[derive(Clone, Copy, Default)]
struct Usage {
    entry_count: u64,
    encoded_bytes: usize,
    /// Each amount is below 2^64.
    gas: u128,
}

impl Usage {
    fn add_entry(&mut self, entry: &Entry) {
        self.entry_count += 1;
        self.encoded_bytes += entry.transaction.get_encoded_size();
        self.gas += u128::from(entry.gas_wanted);
    }

    fn remove_entry(&mut self, entry: &Entry) {
        self.entry_count -= 1;
        self.encoded_bytes -= entry.transaction.get_encoded_size();
        self.gas -= u128::from(entry.gas_wanted);
    }
}

impl Pool {
    pub fn get_length(&self) -> usize {
        self.entry_ids.len()
    }

    pub fn get_last_entry_id(&self) -> EntryId {
        self.last_entry_id
    }

    pub fn get_entry(&self, entry_id: EntryId) -> Option<&Entry> {
        self.slots[self.find_slot(entry_id)?].1.as_ref()
    }

    fn find_slot(&self, entry_id: EntryId) -> Option<usize> {
        // The slots since the last compaction have consecutive ids.
        let distance = self.slots.back()?.0.checked_sub(entry_id)?;
        let index = (self.slots.len() - 1).saturating_sub(distance as usize);
        match self.slots[index].0 == entry_id {
            true => Some(index),
            false => self.slots.binary_search_by_key(&entry_id, |(entry_id, _)| *entry_id).ok(),
        }
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.entry_ids.contains_key(id)
    }

    pub fn get_encoded_bytes(&self) -> usize {
        self.total_usage.encoded_bytes
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.total_usage.encoded_bytes + ENTRY_OVERHEAD_BYTES * (self.entry_ids.len() + self.resenders.len())
    }

    pub fn get_work(&self) -> Work {
        Work {
            transaction_count: self.entry_ids.len() as u64,
            gas: self.total_usage.gas.try_into().unwrap_or(u64::MAX),
        }
    }

    /// Whether the entries of `client` take at most an equal part of `share`, or far less than one of the pool's work.
    pub fn has_little_work(&self, client: ClientId, share: Work) -> bool {
        let is_small = |own: u128, total: u128, share: u64| {
            own * self.client_usages.len() as u128 <= (total / LIGHT_DIVISOR as u128).max(share.into())
        };
        self.client_usages.get(&client).is_none_or(|own| {
            is_small(own.entry_count.into(), self.total_usage.entry_count.into(), share.transaction_count)
                && is_small(own.gas, self.total_usage.gas, share.gas)
        })
    }

    /// Whether the client of `entry` would hold far less than an equal part with it, and with `waiting_bytes` more.
    pub fn is_light(&self, entry: &Entry, waiting_bytes: usize) -> bool {
        let (client_bytes, other_count) = self.measure_client(entry.client);
        (client_bytes + waiting_bytes + entry.transaction.get_encoded_size()) * (other_count + 1)
            <= self.total_usage.encoded_bytes / LIGHT_DIVISOR
    }

    /// The encoded size of the entries of `client`, and the number of the other clients.
    pub fn measure_client(&self, client: ClientId) -> (usize, usize) {
        let usage = self.client_usages.get(&client);
        (
            usage.map_or(0, |usage| usage.encoded_bytes),
            self.client_usages.len() - usize::from(usage.is_some()),
        )
    }

    /// In order of acceptance.
    pub fn iter(&self) -> impl Iterator<Item = (EntryId, &Entry)> {
        self.slots.iter().filter_map(|(entry_id, entry)| Some((*entry_id, entry.as_ref()?)))
    }

    /// Iterates over the clients that have sent `entry`, which has `entry_id`.
    pub fn iter_senders(&self, entry_id: EntryId, entry: &Entry) -> impl Iterator<Item = ClientId> {
        std::iter::once(entry.client).chain(self.resenders.get(&entry_id).into_iter().flatten().copied())
    }

    /// Whether [`Self::record_resend`] would stay within the bound of its memory.
    pub fn has_room_for_resend(&self, id: &Hash, client: ClientId) -> bool {
        let is_recordable = |&entry_id: &EntryId| {
            let entry = self.get_entry(entry_id).expect("each id has an entry");
            self.iter_senders(entry_id, entry).count() <= OWN_RESENDER_COUNT
                || self.iter_senders(entry_id, entry).any(|sender| sender == client)
        };
        self.extra_resender_count < MAX_EXTRA_RESENDER_COUNT
            || self.entry_ids.get(id).is_none_or(is_recordable)
    }

    /// Notes that `client` has sent the transaction `id`. Returns whether the pool contains that.
    pub fn record_resend(&mut self, id: &Hash, client: ClientId) -> bool {
        let Some(&entry_id) = self.entry_ids.get(id) else { return false };
        if self.get_entry(entry_id).is_some_and(|entry| entry.client != client) {
            let clients = self.resenders.entry(entry_id).or_default();
            if !clients.contains(&client) {
                clients.push(client);
                self.extra_resender_count += usize::from(clients.len() > OWN_RESENDER_COUNT);
            }
        }
        true
    }

    /// The pool must not contain `entry`.
    pub fn insert(&mut self, entry: Entry) -> (EntryId, &Entry) {
        self.last_entry_id += 1;
        self.min_expiry_ms = self.min_expiry_ms.min(entry.transaction.expires_at_ms);
        self.total_usage.add_entry(&entry);
        self.client_usages.entry(entry.client).or_default().add_entry(&entry);
        self.entry_ids.insert(entry.id, self.last_entry_id);
        (self.last_entry_id, self.slots.push_back_mut((self.last_entry_id, None)).1.insert(entry))
    }

    pub fn remove(&mut self, id: &Hash) {
        let Some(entry_id) = self.entry_ids.remove(id) else { return };
        let entry = self
            .find_slot(entry_id)
            .and_then(|index| self.slots[index].1.take())
            .expect("each id has an entry");
        while self.slots.pop_front_if(|(_, entry)| entry.is_none()).is_some() {}
        if self.slots.len() > 2 * self.entry_ids.len() {
            self.slots.retain(|(_, entry)| entry.is_some());
        }
        let resender_count = self.resenders.remove(&entry_id).map_or(0, |clients| clients.len());
        self.extra_resender_count -= resender_count.saturating_sub(OWN_RESENDER_COUNT);
        self.total_usage.remove_entry(&entry);
        let usage = self.client_usages.get_mut(&entry.client).expect("the client has an entry");
        usage.remove_entry(&entry);
        if usage.entry_count == 0 {
            self.client_usages.remove(&entry.client);
        }
    }

    /// Removes the entries that no block after `slot_time_ms` may hold.
    pub fn remove_expired(&mut self, slot_time_ms: u64) {
        if self.min_expiry_ms <= slot_time_ms {
            let expired = self
                .iter()
                .map(|(_, entry)| entry)
                .filter(|entry| entry.transaction.expires_at_ms <= slot_time_ms);
            Vec::from_iter(expired.map(|entry| entry.id)).iter().for_each(|id| self.remove(id));
            self.min_expiry_ms = self
                .iter()
                .map(|(_, entry)| entry)
                .map(|entry| entry.transaction.expires_at_ms)
                .min()
                .unwrap_or(u64::MAX);
        }
        if self.entry_ids.is_empty() {
            (self.slots, self.entry_ids) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_entry(expires_at_ms: u64) -> Entry {
        let transaction = Transaction { payload: Default::default(), expires_at_ms };
        Entry { id: transaction.compute_id(), transaction, gas_wanted: 0, client: ClientId(0) }
    }

    #[test]
    fn old_entries_keep_their_order_and_retain_no_slots_of_later_ones() {
        let (mut pool, mut expected) = (Pool::default(), Vec::new());
        for number in 1..=1000 {
            assert_eq!(pool.insert(build_entry(number)).0, number);
            match number % 100 {
                1 => expected.push(number),
                _ => pool.remove(&build_entry(number).id),
            }
            assert!(pool.slots.len() <= 2 * expected.len());
        }
        assert_eq!(Vec::from_iter(pool.iter().map(|(entry_id, _)| entry_id)), expected);
        let found = (0..=1001).filter_map(|entry_id| pool.get_entry(entry_id));
        assert_eq!(Vec::from_iter(found.map(|entry| entry.transaction.expires_at_ms)), expected);
    }

    #[test]
    fn every_sender_of_an_entry_is_recorded_until_the_shared_room_is_full() {
        let (mut pool, [popular, other]) = (Pool::default(), [1, 2].map(build_entry));
        pool.insert(popular.clone());
        pool.insert(other.clone());
        let record_all = |pool: &mut Pool, id| {
            let record_client =
                |&client: &ClientId| pool.has_room_for_resend(id, client) && pool.record_resend(id, client);
            (1..).map(ClientId).take_while(record_client).count()
        };
        let max_count = OWN_RESENDER_COUNT + MAX_EXTRA_RESENDER_COUNT;
        assert_eq!(record_all(&mut pool, &popular.id), max_count);
        assert_eq!(pool.iter_senders(1, &popular).count(), 1 + max_count);
        assert_eq!(record_all(&mut pool, &other.id), OWN_RESENDER_COUNT);
        pool.remove(&popular.id);
        assert_eq!(record_all(&mut pool, &other.id), max_count);
    }

    #[test]
    fn entry_that_expires_before_earlier_ones_is_removed_in_time() {
        let mut pool = Pool::default();
        pool.insert(build_entry(900));
        pool.remove_expired(100);
        pool.insert(build_entry(200));
        let lengths = [199, 200, 899, 900].map(|slot_time_ms| {
            pool.remove_expired(slot_time_ms);
            pool.get_length()
        });
        assert_eq!(lengths, [2, 1, 1, 0]);
    }
}
