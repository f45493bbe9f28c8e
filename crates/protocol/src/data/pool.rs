//! Holds the transactions that this validator has accepted from clients, until they are final or expired.

use std::collections::{BTreeMap, HashMap};

use tiercert_types::{ClientId, Hash, IdHasher, Transaction};

use crate::execution::Work;

/// The memory of an entry beyond its encoding.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The light clients together have at most this fraction of the pool.
const LIGHT_DIVISOR: usize = 8;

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

#[derive(Default)]
pub struct Pool {
    entries: BTreeMap<EntryId, Entry>,
    entry_ids: HashMap<Hash, EntryId, IdHasher>,
    last_entry_id: EntryId,
    /// No entry expires earlier.
    min_expiry_ms: u64,
    /// The encoded bytes, by client and in all.
    client_bytes: BTreeMap<ClientId, usize>,
    total_bytes: usize,
    /// Each amount is below 2^64.
    total_gas: u128,
}

impl Pool {
    pub fn get_length(&self) -> usize {
        self.entries.len()
    }

    pub fn get_last_entry_id(&self) -> EntryId {
        self.last_entry_id
    }

    pub fn get_entry(&self, entry_id: EntryId) -> Option<&Entry> {
        self.entries.get(&entry_id)
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.entry_ids.contains_key(id)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.total_bytes + ENTRY_OVERHEAD_BYTES * self.entries.len()
    }

    pub fn get_work(&self) -> Work {
        Work {
            transaction_count: self.entries.len() as u64,
            gas: self.total_gas.try_into().unwrap_or(u64::MAX),
        }
    }

    pub fn has_client(&self, client: ClientId) -> bool {
        self.client_bytes.contains_key(&client)
    }

    /// Whether the client of `entry` would hold far less than an equal part with it, and with `waiting_bytes` more.
    pub fn is_light(&self, entry: &Entry, waiting_bytes: usize) -> bool {
        let client_bytes = self.client_bytes.get(&entry.client).copied().unwrap_or(0);
        let client_count = self.client_bytes.len() + usize::from(client_bytes == 0);
        (client_bytes + waiting_bytes + entry.transaction.get_encoded_size()) * client_count
            <= self.total_bytes / LIGHT_DIVISOR
    }

    /// In order of acceptance.
    pub fn iter(&self) -> impl Iterator<Item = (EntryId, &Entry)> {
        self.entries.iter().map(|(&entry_id, entry)| (entry_id, entry))
    }

    /// The pool must not contain `entry`.
    pub fn insert(&mut self, entry: Entry) -> (EntryId, &Entry) {
        let size = entry.transaction.get_encoded_size();
        self.last_entry_id += 1;
        self.min_expiry_ms = self.min_expiry_ms.min(entry.transaction.expires_at_ms);
        self.total_bytes += size;
        self.total_gas += u128::from(entry.gas_wanted);
        *self.client_bytes.entry(entry.client).or_default() += size;
        self.entry_ids.insert(entry.id, self.last_entry_id);
        (self.last_entry_id, self.entries.entry(self.last_entry_id).or_insert(entry))
    }

    pub fn remove(&mut self, id: &Hash) {
        let Some(entry) = self.entry_ids.remove(id).and_then(|entry_id| self.entries.remove(&entry_id))
        else {
            return;
        };
        let size = entry.transaction.get_encoded_size();
        self.total_bytes -= size;
        self.total_gas -= u128::from(entry.gas_wanted);
        let client_bytes = self.client_bytes.get_mut(&entry.client).expect("the client has an entry");
        *client_bytes -= size;
        if *client_bytes == 0 {
            self.client_bytes.remove(&entry.client);
        }
    }

    /// Removes the entries that no block after `slot_time_ms` may hold.
    pub fn remove_expired(&mut self, slot_time_ms: u64) {
        if self.min_expiry_ms <= slot_time_ms {
            let expired =
                self.entries.values().filter(|entry| entry.transaction.expires_at_ms <= slot_time_ms);
            Vec::from_iter(expired.map(|entry| entry.id)).iter().for_each(|id| self.remove(id));
            self.min_expiry_ms =
                self.entries.values().map(|entry| entry.transaction.expires_at_ms).min().unwrap_or(u64::MAX);
        }
        if self.entries.is_empty() {
            self.entry_ids = HashMap::default();
        }
    }
}
