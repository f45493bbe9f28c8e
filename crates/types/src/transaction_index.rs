//! The heights of recently included transactions.

use std::{collections::BTreeMap, hash::BuildHasher};

use hashbrown::{HashTable, hash_table::Entry};

use crate::{Block, Genesis, Hash, Height, MAX_BLOCK_EXPIRY_MS};

const BUCKET_MS: u64 = 1000;
/// A full bucket gets this fraction more memory than it is expected to need.
const GROWTH_DIVISOR: usize = 16;

/// The hasher of tables whose keys are transaction ids. It has a random seed, but is weaker than SipHash against keys
/// with a chosen structure. Ids are SHA-256 digests, so nobody can give them one.
pub type IdHasher = foldhash::fast::RandomState;

/// The first 128 bits of an id. A collision can only reject the second transaction of a crafted pair.
///
/// Its words have 32 bits, so that an entry takes 20 bytes and no padding.
#[derive(PartialEq, Eq)]
struct IdPrefix([u32; 4]);

impl IdPrefix {
    #[inline]
    fn compute_hash(&self, hasher: &IdHasher) -> u64 {
        hasher.hash_one(self.0.iter().rfold(0, |bits, &word| bits << 32 | u128::from(word)))
    }
}

/// The low 32 bits of a height. The retained heights span far fewer, so the latest height supplies the other bits.
type ShortHeight = u32;

/// The transactions of one second of expiry. An insertion writes at random only into `positions`, which has a quarter of
/// the memory and so causes a quarter of the cache misses.
#[derive(Default)]
struct Bucket {
    entries: Vec<(IdPrefix, ShortHeight)>,
    positions: HashTable<u32>,
}

impl Bucket {
    /// Makes room for `added_count` entries, and for `expected_length` in all.
    fn reserve(&mut self, added_count: usize, expected_length: usize, hasher: &IdHasher) {
        let Self { entries, positions } = self;
        let count = expected_length.saturating_sub(entries.len()).max(added_count);
        if entries.capacity() < entries.len() + added_count {
            entries.reserve_exact(count + (entries.len() + count) / GROWTH_DIVISOR);
        }
        positions.reserve(count, |&position| entries[position as usize].0.compute_hash(hasher));
    }

    #[inline]
    fn insert(&mut self, prefix: IdPrefix, height: ShortHeight, hasher: &IdHasher) {
        let Self { entries, positions } = self;
        let get_prefix = |&position: &u32| &entries[position as usize].0;
        match positions.entry(
            prefix.compute_hash(hasher),
            |position| *get_prefix(position) == prefix,
            |position| get_prefix(position).compute_hash(hasher),
        ) {
            Entry::Occupied(entry) => entries[*entry.get() as usize].1 = height,
            Entry::Vacant(entry) => {
                entry.insert(entries.len() as u32);
                entries.push((prefix, height));
            }
        }
    }

    #[inline]
    fn get_height(&self, prefix: &IdPrefix, hasher: &IdHasher) -> Option<ShortHeight> {
        let get_entry = |&position: &u32| &self.entries[position as usize];
        let position =
            self.positions.find(prefix.compute_hash(hasher), |position| get_entry(position).0 == *prefix);
        position.map(|position| get_entry(position).1)
    }
}

/// Maps the ids in final blocks to their heights, until [`TransactionIndex::RETENTION_MS`] after expiry.
///
/// An id commits to its expiry, so entries are grouped by expiry: a block touches few groups, and
/// eviction drops a whole group. Eviction follows slot time, never the local clock.
#[derive(Default)]
pub struct TransactionIndex {
    buckets: BTreeMap<u64, Bucket>,
    hasher: IdHasher,
    /// The slot time of each inserted block after the horizon, and of the last one at or before it.
    slot_times_ms: BTreeMap<Height, u64>,
}

#[inline]
fn get_prefix(id: &Hash) -> IdPrefix {
    let (words, _) = id.0.as_chunks();
    IdPrefix(std::array::from_fn(|index| u32::from_le_bytes(words[index])))
}

impl TransactionIndex {
    pub const RETENTION_MS: u64 = 62_000;

    /// The lowest height that can hold a transaction which is still retained at `tip_height`.
    pub fn get_first_height(genesis: &Genesis, tip_height: Height) -> Height {
        tip_height.saturating_sub(Self::get_slot_count(genesis)).max(Height(1))
    }

    /// A complete index starts at height 1, or with a block that is at least this many slots before its tip.
    pub fn get_slot_count(genesis: &Genesis) -> u64 {
        (MAX_BLOCK_EXPIRY_MS + Self::RETENTION_MS).div_ceil(genesis.block_interval_ms)
    }

    /// Adds the transactions of the final `block`, and evicts those that are past retention.
    ///
    /// Every block must be inserted, also an empty one. A repaired block may be inserted late.
    pub fn insert_block(&mut self, block: &Block, slot_time_ms: u64) {
        let mut entries = Vec::from_iter(block.iter_expiries().map(|(id, expiry)| (expiry / BUCKET_MS, id)));
        entries.sort_by_key(|(key, _)| *key);
        // One group at a time: its table grows at most once, and the cache misses of its insertions overlap.
        for group in entries.chunk_by(|first, second| first.0 == second.0) {
            let capacity = self.predict_bucket_length(group[0].0, group.len());
            let bucket = self.buckets.entry(group[0].0).or_default();
            bucket.reserve(group.len(), capacity, &self.hasher);
            for (_, id) in group {
                bucket.insert(get_prefix(id), block.header.height as ShortHeight, &self.hasher);
            }
        }
        self.slot_times_ms.insert(block.header.get_height(), slot_time_ms);
        let horizon_ms = self.get_horizon_ms();
        while self.slot_times_ms.values().nth(1).is_some_and(|&time_ms| time_ms <= horizon_ms) {
            self.slot_times_ms.pop_first();
        }
        let oldest_bucket = self.get_oldest_expiry_ms() / BUCKET_MS;
        while let Some(entry) = self.buckets.first_entry().filter(|entry| *entry.key() < oldest_bucket) {
            entry.remove();
        }
    }

    /// The bucket with `key` probably gets as many entries as the recent ones, and each growth would move them all. A few
    /// entries reserve little, so that scattered expiries take no memory.
    fn predict_bucket_length(&self, key: u64, added_count: usize) -> usize {
        const MAX_FACTOR: usize = 16;
        let recent_lengths =
            self.buckets.range(key.saturating_sub(2)..key).map(|(_, bucket)| bucket.entries.len());
        recent_lengths.max().unwrap_or(0).min(MAX_FACTOR * added_count)
    }

    /// The oldest expiry whose transactions are retained.
    pub fn get_oldest_expiry_ms(&self) -> u64 {
        self.slot_times_ms
            .last_key_value()
            .map_or(0, |(_, time_ms)| time_ms.saturating_sub(Self::RETENTION_MS))
    }

    /// No block of an earlier slot time holds a retained transaction.
    fn get_horizon_ms(&self) -> u64 {
        self.get_oldest_expiry_ms().saturating_sub(MAX_BLOCK_EXPIRY_MS)
    }

    /// Whether every block up to `height` that can hold a retained transaction was inserted. Only then does a miss
    /// show that a transaction is in none of them.
    pub fn is_complete_through(&self, height: Height) -> bool {
        let Some(((&first_height, &first_time_ms), (&last_height, _))) =
            self.slot_times_ms.first_key_value().zip(self.slot_times_ms.last_key_value())
        else {
            return height == Height::ZERO;
        };
        (first_height == Height(1) || first_time_ms <= self.get_horizon_ms())
            && last_height.distance_from(first_height) + 1 == self.slot_times_ms.len() as u64
            && last_height >= height
    }

    #[inline]
    pub fn get_height(&self, id: &Hash, expires_at_ms: u64) -> Option<Height> {
        self.buckets
            .get(&(expires_at_ms / BUCKET_MS))?
            .get_height(&get_prefix(id), &self.hasher)
            .map(|height| self.expand_height(height))
    }

    /// As [`TransactionIndex::get_height`] when the expiry is unknown, at one lookup per group.
    pub fn find_height(&self, id: &Hash) -> Option<Height> {
        let prefix = get_prefix(id);
        self.buckets
            .values()
            .rev()
            .find_map(|bucket| bucket.get_height(&prefix, &self.hasher))
            .map(|height| self.expand_height(height))
    }

    fn expand_height(&self, short_height: ShortHeight) -> Height {
        let (&latest, _) =
            self.slot_times_ms.last_key_value().expect("each entry belongs to an inserted block");
        latest - u64::from((latest.0 as ShortHeight).wrapping_sub(short_height))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Header, Transaction};

    #[test]
    fn heights_are_exact_on_both_sides_of_a_multiple_of_2_to_the_32() {
        let (mut index, heights) = (TransactionIndex::default(), [(1 << 32) - 1, (1 << 32) + 1, 1 << 32]);
        let build_transaction =
            |height: u64| Transaction { payload: height.to_string().into(), expires_at_ms: 9000 };
        for height in heights {
            let header = Header { height, ..Header::default() };
            index.insert_block(&Block::seal(header, Default::default(), [&build_transaction(height)]), 1000);
        }
        for height in heights {
            let id = build_transaction(height).compute_id();
            assert_eq!([index.get_height(&id, 9000), index.find_height(&id)], [Some(Height(height)); 2]);
        }
    }
}
