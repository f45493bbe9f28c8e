//! Chooses the transactions of this validator's block from the lanes and the offers.
//!
//! Each contributes a prefix of what no block holds, which keeps the order of each client. If not all fit, they get
//! equal parts of the block, but an entry validator's own offer has the weight of one validator. They also take turns to
//! go first, so that a transaction which exceeds its feed's part gets a block, and no feed gets that more often than its due.

use std::{
    cell::OnceCell,
    cmp::Reverse,
    collections::{BinaryHeap, HashSet},
};

use tiercert_types::{EntryRun, Hash, Height, IdHasher, Transaction};

use super::store::{Batch, Store, get_max_cut_cost};
use crate::{
    chain::Chain,
    execution::Work,
    message::{CutPart, LaneEntry},
    overlay::context::Context,
};

/// Each limit of a block has this many units.
const UNIT_COUNT: u128 = 1 << 40;
/// 2^64 over the golden ratio. Its multiples visit each part of a circle at nearly even intervals.
const TURN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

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

/// The transactions of a block.
#[derive(Default)]
pub struct Selection<'a> {
    /// The first ones, and their positions in the batches.
    pub runs: Vec<EntryRun<'a>>,
    pub parts: Vec<CutPart>,
    pub inline: Vec<Transaction>,
    pub encoded_size: usize,
}

pub struct Candidate<'a> {
    pub id: &'a Hash,
    pub expires_at_ms: u64,
    pub encoded_size: usize,
    pub gas: u64,
    origin: Origin<'a>,
}

#[derive(Clone, Copy)]
enum Origin<'a> {
    /// With the index in that batch.
    Batch(&'a Batch, u32),
    Offer(&'a Transaction),
}

impl<'a> Candidate<'a> {
    pub fn from_offer(id: &'a Hash, LaneEntry { transaction, gas }: &'a LaneEntry) -> Self {
        let (expires_at_ms, encoded_size) = (transaction.expires_at_ms, transaction.get_encoded_size());
        Self { id, expires_at_ms, encoded_size, gas: *gas, origin: Origin::Offer(transaction) }
    }

    pub fn iter_open(batch: &'a Batch) -> impl Iterator<Item = Self> {
        batch.get_open_entries().into_iter().flat_map(move |(payload, indices)| {
            indices.map(move |index| Self {
                id: &payload.entries.get_ids()[index],
                expires_at_ms: payload.entries.get_expiries_ms()[index],
                encoded_size: payload.entries.get_encoded_size(index),
                gas: payload.get_gas(index),
                origin: Origin::Batch(batch, index as u32),
            })
        })
    }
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
    fn add_unchecked(self, candidate: &Candidate, limits: BlockLimits) -> Self {
        let inline_bytes =
            if matches!(candidate.origin, Origin::Offer(_)) { candidate.encoded_size } else { 0 };
        // Validators may differ in their limits.
        let gas = candidate.gas.min(limits.max_work.gas);
        Self {
            total_bytes: self.total_bytes + candidate.encoded_size,
            inline_bytes: self.inline_bytes + inline_bytes,
            work: self.work + Work { transaction_count: 1, gas },
        }
    }

    /// Returns `None` if `candidate` does not fit.
    fn add_candidate(self, candidate: &Candidate, limits: BlockLimits) -> Option<Self> {
        let (sum, is_inline) =
            (self.add_unchecked(candidate, limits), matches!(candidate.origin, Origin::Offer(_)));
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

/// The feeds with a candidate divide a circle of 2^64 in proportion to their weights, and each height has a point on it.
/// Returns the distance from that point to the start of each feed, and the index of the feed that holds the point.
fn find_turn(feeds: &[Feed], height: Height) -> (Vec<u64>, usize) {
    let get_weight = |feed: &Feed| if feed.candidates.is_empty() { 0 } else { feed.weight as u128 };
    let (point, total_weight) =
        (height.0.wrapping_mul(TURN_STEP), feeds.iter().map(get_weight).sum::<u128>());
    let (mut distances, mut turn_index, mut earlier_weight) = (Vec::new(), 0, 0);
    for (index, feed) in feeds.iter().enumerate() {
        let start = ((earlier_weight << u64::BITS) / total_weight.max(1)) as u64;
        if start <= point && !feed.candidates.is_empty() {
            turn_index = index;
        }
        distances.push(start.wrapping_sub(point));
        earlier_weight += get_weight(feed);
    }
    (distances, turn_index)
}

/// Returns the index of the feed that goes first. Transactions of over half a block exclude each other, and by turns alone
/// some would expire. So at even heights such a one yields its turn to one that expires sooner. A sender chooses the expiry,
/// so that gains no turn of a smaller transaction or a heavier feed.
fn find_first_feed(feeds: &[Feed], turn_index: usize, height: Height, limits: BlockLimits) -> usize {
    let find_large_expiry_ms = |index: usize| {
        let head = feeds.get(index)?.candidates.first()?;
        let is_large =
            2 * Usage::default().add_unchecked(head, limits).compute_dominant_share(limits) > UNIT_COUNT;
        (is_large && feeds[index].weight >= feeds[turn_index].weight).then_some((head.expires_at_ms, index))
    };
    if !height.0.is_multiple_of(2) || find_large_expiry_ms(turn_index).is_none() {
        return turn_index;
    }
    (0..feeds.len()).filter_map(find_large_expiry_ms).min().map_or(turn_index, |(_, index)| index)
}

/// Shortens `feeds` to what fits. The one with the least share for its weight goes next. That counts a fraction of its next
/// candidate, which grows with the distance from its turn. So a large candidate fits in as many blocks as its feed's part pays for.
fn truncate_feeds(feeds: &mut [Feed], height: Height, limits: BlockLimits) {
    let (mut usage, mut selected_ids) = (Usage::default(), HashSet::<_, IdHasher>::default());
    let (mut feed_usages, mut counts) = (vec![Usage::default(); feeds.len()], vec![0; feeds.len()]);
    let (mut distances, turn_index) = find_turn(feeds, height);
    let first_index = find_first_feed(feeds, turn_index, height, limits);
    distances[first_index] = 0;
    let get_key = |index: usize, count: usize, feed_usage: Usage| {
        let next_usage = feed_usage.add_unchecked(feeds[index].candidates.get(count)?, limits);
        let [share, next_share] = [feed_usage, next_usage].map(|usage| usage.compute_dominant_share(limits));
        let share = (share + (((next_share - share) * u128::from(distances[index])) >> u64::BITS))
            / feeds[index].weight as u128;
        Some(Reverse((share, (index + feeds.len() - first_index) % feeds.len(), index)))
    };
    let mut keys = BinaryHeap::from_iter((0..feeds.len()).filter_map(|index| get_key(index, 0, usage)));
    while let Some(Reverse((.., index))) = keys.pop() {
        let candidate = &feeds[index].candidates[counts[index]];
        if !selected_ids.contains(&candidate.id) {
            // ORDER: the feed ends at a candidate that does not fit.
            let Some(sum) = usage.add_candidate(candidate, limits) else { continue };
            usage = sum;
            feed_usages[index] = feed_usages[index].add_unchecked(candidate, limits);
            selected_ids.insert(candidate.id);
        }
        counts[index] += 1;
        keys.extend(get_key(index, counts[index], feed_usages[index]));
    }
    feeds.iter_mut().zip(counts).for_each(|(feed, count)| feed.candidates.truncate(count));
}

/// Shortens the lanes among `feeds` until every voter has room for all their batches. The one with the most yields first.
fn limit_cut_cost(feeds: &mut [Feed], context: &Context) {
    // For each batch of a feed, the index of its first candidate and the cost of the batches through it.
    let list_batch_starts = |feed: &Feed| {
        let (mut starts, mut previous, mut cost) = (Vec::new(), None, 0);
        for (index, candidate) in feed.candidates.iter().enumerate() {
            if let Origin::Batch(batch, _) = candidate.origin
                && previous.replace(std::ptr::from_ref(batch)) != Some(batch)
            {
                cost += batch.compute_cut_cost(context);
                starts.push((index, cost));
            }
        }
        starts
    };
    let get_cost = |starts: &Vec<(usize, usize)>| starts.last().map_or(0, |&(_, cost)| cost);
    let mut starts = Vec::from_iter(feeds.iter().map(list_batch_starts));
    while starts.iter().map(get_cost).sum::<usize>() > get_max_cut_cost(context) {
        let costliest = starts.iter_mut().zip(&mut *feeds).max_by_key(|(starts, _)| get_cost(starts));
        let (starts, feed) = costliest.expect("a feed has batches");
        feed.candidates.truncate(starts.pop().expect("the costliest feed has a batch").0);
    }
}

/// The lanes must precede the offers in `feeds`, in the order of their sources.
pub fn select_transactions<'a>(
    mut feeds: Vec<Feed>,
    height: Height,
    limits: BlockLimits,
    store: &'a Store,
    context: &Context,
) -> Selection<'a> {
    let mut candidates = feeds.iter().flat_map(|feed| &feed.candidates);
    if candidates
        .try_fold(Usage::default(), |usage, candidate| usage.add_candidate(candidate, limits))
        .is_none()
    {
        truncate_feeds(&mut feeds, height, limits);
    }
    // Before the turns, this would remove the same lanes from every block.
    limit_cut_cost(&mut feeds, context);
    let count = feeds.iter().map(|feed| feed.candidates.len()).sum();
    let mut selected_ids = HashSet::with_capacity_and_hasher(count, IdHasher::default());
    let (mut inline, mut named, mut encoded_size) = (Vec::new(), Vec::with_capacity(count), 0);
    // ORDER: the inline transactions follow all batches in the block, so the copy in a batch is the one to keep.
    let iter_candidates = |is_inline| {
        let candidates = feeds.iter().flat_map(|feed| &feed.candidates);
        candidates.filter(move |candidate| matches!(candidate.origin, Origin::Offer(_)) == is_inline)
    };
    // Each has been counted once. The gas that another feed claims for it must not end the block.
    for candidate in iter_candidates(false)
        .chain(iter_candidates(true))
        .filter(|candidate| selected_ids.insert(candidate.id))
    {
        match candidate.origin {
            Origin::Offer(transaction) => inline.push(transaction.clone()),
            Origin::Batch(batch, index) => named.push((batch, index)),
        }
        encoded_size += candidate.encoded_size;
    }
    debug_assert!(
        encoded_size <= limits.max_bytes && selected_ids.len() as u64 <= limits.max_work.transaction_count
    );
    let groups = named.chunk_by(|first, second| std::ptr::eq(first.0, second.0));
    let parts = Vec::from_iter(groups.filter_map(|group| {
        let signed = &group[0].0.signed;
        CutPart::new(signed.header.id, signed.get_fingerprint(), group.iter().map(|&(_, index)| index))
    }));
    let runs = store.resolve_parts(&parts).expect("the candidates are from complete batches of store");
    Selection { runs, parts, inline, encoded_size }
}
