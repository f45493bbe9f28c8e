//! Holds transactions until they are final, and shares memory and block space fairly among their senders.
//!
//! A peer that floods a pool displaces only its own transactions, and gets no more of a full block than any other.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use tiercert_types::{Hash, Transaction, ValidatorIndex};

use crate::overlay::retry::Retry;

/// The memory of an entry beyond its payload.
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// Numbers the entries in order of arrival.
pub type EntryId = u64;

pub struct Entry {
    pub id: Hash,
    pub transaction: Transaction,
    pub received_at_us: u64,
    /// The peer to which it is charged, or this validator if a client submitted it here.
    pub sender: ValidatorIndex,
    /// Whether this validator offers it to each next proposer.
    pub is_offered: bool,
    pub retry: Retry,
}

impl Entry {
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

pub struct Pool {
    own_index: ValidatorIndex,
    /// The limit on the entries of all peers together.
    max_remote_bytes: usize,
    entries: BTreeMap<EntryId, Entry>,
    entry_ids: HashMap<Hash, EntryId>,
    accounts: BTreeMap<ValidatorIndex, Account>,
    next_entry_id: EntryId,
    total_bytes: usize,
}

impl Pool {
    pub fn new(own_index: ValidatorIndex, max_remote_bytes: usize) -> Self {
        let (entries, entry_ids, accounts) = Default::default();
        Self { own_index, max_remote_bytes, entries, entry_ids, accounts, next_entry_id: 0, total_bytes: 0 }
    }

    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, entry_id: EntryId) -> Option<&Entry> {
        self.entries.get(&entry_id)
    }

    pub fn get_bytes(&self, sender: ValidatorIndex) -> usize {
        self.accounts.get(&sender).map_or(0, |account| account.bytes)
    }

    pub fn get_oldest_local(&self) -> Option<&Entry> {
        self.entries.get(self.accounts.get(&self.own_index)?.entry_ids.first()?)
    }

    pub fn iter_local_mut(&mut self) -> impl Iterator<Item = (EntryId, &mut Entry)> {
        let entries = self.entries.iter_mut().filter(|(_, entry)| entry.sender == self.own_index);
        entries.map(|(&entry_id, entry)| (entry_id, entry))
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
        self.entry_ids.remove(&entry.id);
        Some(entry)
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
            let is_passed = held.sender != self.own_index
                && (new.sender == self.own_index
                    || self.get_bytes(new.sender) <= self.get_bytes(held.sender));
            let entry = if is_passed { Entry { is_offered: held.is_offered, ..new } } else { held };
            return (entry_id, self.charge(entry_id, entry));
        }
        while new.sender != self.own_index
            && self.is_full()
            && let Some(&newest) = self.find_heaviest_peer().and_then(|(_, account)| account.entry_ids.last())
        {
            self.remove_entry(newest);
        }
        self.next_entry_id += 1;
        (self.next_entry_id, self.charge(self.next_entry_id, new))
    }

    pub fn remove(&mut self, id: &Hash) {
        if let Some(&entry_id) = self.entry_ids.get(id) {
            self.remove_entry(entry_id);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Entry) -> bool) {
        let removed = self.entries.iter().filter(|(_, entry)| !is_kept(entry)).map(|(&entry_id, _)| entry_id);
        removed.collect::<Vec<_>>().into_iter().for_each(|entry_id| drop(self.remove_entry(entry_id)));
        if self.entries.is_empty() {
            self.entry_ids = HashMap::new();
        }
    }

    /// Chooses eligible entries whose encodings fit into `max_bytes`, in order of arrival. If not all fit, each
    /// sender's oldest ones get an equal share.
    pub fn select(&self, max_bytes: usize, is_eligible: impl Fn(&Entry) -> bool) -> Vec<EntryId> {
        let mut sender_bytes = BTreeMap::<ValidatorIndex, usize>::new();
        let eligible =
            self.entries.iter().filter(|(_, entry)| is_eligible(entry)).map(|(&entry_id, entry)| {
                let (size, offset) =
                    (entry.transaction.get_encoded_size(), sender_bytes.entry(entry.sender).or_default());
                (std::mem::replace(offset, *offset + size), entry_id, size)
            });
        let mut selected: Vec<_> = eligible.collect();
        if sender_bytes.values().sum::<usize>() > max_bytes {
            selected.sort_unstable();
            let mut used_bytes = 0;
            selected.retain(|(_, _, size)| {
                used_bytes += size;
                used_bytes <= max_bytes
            });
            selected.sort_unstable_by_key(|(_, entry_id, _)| *entry_id);
        }
        selected.into_iter().map(|(_, entry_id, _)| entry_id).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ENTRY_BYTES: usize = 100 + ENTRY_OVERHEAD_BYTES;

    fn build_entry(sender: u32, number: u64) -> Entry {
        let transaction = Transaction { payload: vec![0; 100].into(), expires_at_ms: number };
        let (id, sender) = (transaction.compute_id(), ValidatorIndex(sender));
        Entry { id, transaction, received_at_us: 0, sender, is_offered: false, retry: Retry::default() }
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

    #[test]
    fn full_block_is_shared_equally_and_keeps_the_order_of_arrival() {
        let mut pool = build_flooded_pool();
        (2000..2010).for_each(|number| _ = pool.insert(build_entry(2, number)));
        let selected = pool.select(6 * 112, |_| true).into_iter();
        let numbers = selected.map(|entry_id| pool.get_entry(entry_id).unwrap().transaction.expires_at_ms);
        assert_eq!(numbers.collect::<Vec<_>>(), [0, 1, 2, 2000, 2001, 2002]);
    }

    #[test]
    fn transaction_passes_from_a_flooding_peer_to_a_light_one() {
        let mut pool = build_flooded_pool();
        for sender in [2, 1] {
            assert_eq!(pool.insert(build_entry(sender, 50)).1.sender, ValidatorIndex(2));
        }
    }
}
