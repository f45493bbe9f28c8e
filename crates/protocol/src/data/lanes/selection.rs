//! Chooses the transactions of this validator's block from the lanes and the offers.
//!
//! Each contributes a prefix of what no block holds, which keeps the order of each client. If not all fit, they get
//! equal parts of the block, but an entry validator's own offer has the weight of one validator.

use std::{
    cell::OnceCell,
    cmp::Reverse,
    collections::{BinaryHeap, HashSet},
};

use tiercert_types::{Hash, IdHasher, Transaction};

use super::store::Batch;
use crate::{
    chain::Chain,
    execution::Work,
    message::{Cut, CutPart, LaneEntry},
};

/// Each limit of a block has this many units.
const UNIT_COUNT: u128 = 1 << 40;

/// The transactions of a block and of its ancestors that are not final. They are collected on first use.
pub struct PendingIds<'a> {
    chain: &'a Chain,
    block_hash: Hash,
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
    /// The positions of the first ones in the batches.
    pub parts: Vec<CutPart>,
}

pub struct Candidate<'a> {
    pub id: Hash,
    pub entry: &'a LaneEntry,
    /// Its batch and its index there, unless it was offered.
    pub position: Option<(&'a Batch, u32)>,
}

/// The eligible transactions of one lane or offer, in their order.
pub struct Feed<'a> {
    pub weight: usize,
    pub candidates: Vec<Candidate<'a>>,
}

#[derive(Clone, Copy)]
pub struct BlockLimits {
    pub max_bytes: usize,
    /// The last inline transaction may cross it.
    pub max_inline_bytes: usize,
    pub max_work: Work,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    total_bytes: usize,
    inline_bytes: usize,
    work: Work,
}

impl Usage {
    /// Returns `None` if `candidate` does not fit.
    fn add_candidate(self, candidate: &Candidate, limits: BlockLimits) -> Option<Self> {
        let (size, is_inline) =
            (candidate.entry.transaction.get_encoded_size(), candidate.position.is_none());
        // Validators may differ in their limits.
        let gas = candidate.entry.gas.min(limits.max_work.gas);
        let sum = Self {
            total_bytes: self.total_bytes + size,
            inline_bytes: self.inline_bytes + if is_inline { size } else { 0 },
            work: self.work + Work { transaction_count: 1, gas },
        };
        let has_room = sum.total_bytes <= limits.max_bytes
            && !(is_inline && self.inline_bytes >= limits.max_inline_bytes)
            && sum.work.transaction_count <= limits.max_work.transaction_count
            && sum.work.gas <= limits.max_work.gas;
        has_room.then_some(sum)
    }

    /// The units that it takes of the limit which it is nearest to.
    fn compute_dominant_share(self, limits: BlockLimits) -> u128 {
        let amounts = [
            (self.total_bytes as u64, limits.max_bytes as u64),
            (self.work.transaction_count, limits.max_work.transaction_count),
            (self.work.gas, limits.max_work.gas),
        ];
        let shares =
            amounts.map(|(amount, limit)| u128::from(amount) * UNIT_COUNT / u128::from(limit.max(1)));
        shares.into_iter().max().unwrap_or(0)
    }
}

/// Shortens `feeds` to what fits. The one with the least share for its weight goes next, or else that which expires first.
fn truncate_feeds(feeds: &mut [Feed], limits: BlockLimits) {
    let (mut usage, mut selected_ids) = (Usage::default(), HashSet::<_, IdHasher>::default());
    let (mut feed_usages, mut counts) = (vec![Usage::default(); feeds.len()], vec![0; feeds.len()]);
    let get_key = |index: usize, count: usize, feed_usage: Usage| {
        let share = feed_usage.compute_dominant_share(limits) / feeds[index].weight as u128;
        Some(Reverse((share, feeds[index].candidates.get(count)?.entry.transaction.expires_at_ms, index)))
    };
    let mut keys = BinaryHeap::from_iter((0..feeds.len()).filter_map(|index| get_key(index, 0, usage)));
    while let Some(Reverse((.., index))) = keys.pop() {
        let candidate = &feeds[index].candidates[counts[index]];
        if !selected_ids.contains(&candidate.id) {
            let Some(sum) = usage.add_candidate(candidate, limits) else { continue };
            usage = sum;
            feed_usages[index] = feed_usages[index].add_candidate(candidate, limits).unwrap_or(sum);
            selected_ids.insert(candidate.id);
        }
        counts[index] += 1;
        keys.extend(get_key(index, counts[index], feed_usages[index]));
    }
    feeds.iter_mut().zip(counts).for_each(|(feed, count)| feed.candidates.truncate(count));
}

/// The lanes must precede the offers in `feeds`.
pub fn select_transactions<'a>(mut feeds: Vec<Feed<'a>>, limits: BlockLimits) -> Selection<'a> {
    let mut candidates = feeds.iter().flat_map(|feed| &feed.candidates);
    if candidates
        .try_fold(Usage::default(), |usage, candidate| usage.add_candidate(candidate, limits))
        .is_none()
    {
        truncate_feeds(&mut feeds, limits);
    }
    let count = feeds.iter().map(|feed| feed.candidates.len()).sum();
    let mut selected_ids = HashSet::with_capacity_and_hasher(count, IdHasher::default());
    let (mut entries, mut parts, mut usage) =
        (Vec::with_capacity(count), Vec::<CutPart>::new(), Usage::default());
    let limits = BlockLimits { max_inline_bytes: usize::MAX, ..limits };
    for candidate in feeds.iter().flat_map(|feed| &feed.candidates) {
        if !selected_ids.insert(candidate.id) {
            continue;
        }
        // Two feeds may claim different gas for one transaction.
        let Some(sum) = usage.add_candidate(candidate, limits) else { break };
        if let Some((batch, index)) = candidate.position {
            let (id, is_full) = (batch.signed.header.id, parts.len() == Cut::MAX_PART_COUNT);
            match parts.last_mut() {
                Some(last) if (last.id, last.indices.end) == (id, index) => last.indices.end += 1,
                _ if is_full => break,
                _ => parts.push(CutPart {
                    id,
                    fingerprint: batch.signed.get_fingerprint(),
                    indices: index..index + 1,
                }),
            }
        }
        usage = sum;
        entries.push((candidate.id, &candidate.entry.transaction));
    }
    Selection { entries, parts }
}
