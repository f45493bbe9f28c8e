//! The heights of recently included transactions.

use std::collections::{BTreeMap, HashMap};

use crate::{Block, Genesis, Hash, Height, MAX_BLOCK_EXPIRY_MS};

const BUCKET_MS: u64 = 1000;

/// The first 128 bits of an id. A collision can only reject the second transaction of a crafted pair.
type IdPrefix = [u64; 2];

/// Maps the ids in final blocks to their heights, until [`TransactionIndex::RETENTION_MS`] after expiry.
///
/// An id commits to its expiry, so entries are grouped by expiry: a block touches few groups, and
/// eviction drops a whole group. Eviction follows slot time, never the local clock.
#[derive(Default)]
pub struct TransactionIndex {
    buckets: BTreeMap<u64, HashMap<IdPrefix, Height>>,
}

fn get_prefix(id: &Hash) -> IdPrefix {
    let (words, _) = id.0.as_chunks();
    [u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1])]
}

impl TransactionIndex {
    pub const RETENTION_MS: u64 = 62_000;

    /// The lowest height that can hold a transaction which is still retained at `tip_height`.
    pub fn get_first_height(genesis: &Genesis, tip_height: Height) -> Height {
        let slot_count = (MAX_BLOCK_EXPIRY_MS + Self::RETENTION_MS).div_ceil(genesis.block_interval_ms);
        tip_height.saturating_sub(slot_count).max(Height(1))
    }

    /// Adds the transactions of the final `block`, and evicts those that are past retention at its slot.
    pub fn insert_block(&mut self, block: &Block, slot_time_ms: u64) {
        for (id, expires_at_ms) in block.iter_expiries() {
            let bucket = self.buckets.entry(expires_at_ms / BUCKET_MS).or_default();
            bucket.insert(get_prefix(id), block.header.get_height());
        }
        let oldest_bucket = slot_time_ms.saturating_sub(Self::RETENTION_MS) / BUCKET_MS;
        while let Some(entry) = self.buckets.first_entry().filter(|entry| *entry.key() < oldest_bucket) {
            entry.remove();
        }
    }

    pub fn get_height(&self, id: &Hash, expires_at_ms: u64) -> Option<Height> {
        self.buckets.get(&(expires_at_ms / BUCKET_MS))?.get(&get_prefix(id)).copied()
    }

    /// As [`TransactionIndex::get_height`] when the expiry is unknown, at one lookup per group.
    pub fn find_height(&self, id: &Hash) -> Option<Height> {
        let prefix = get_prefix(id);
        self.buckets.values().rev().find_map(|bucket| bucket.get(&prefix).copied())
    }
}
