//! Bounds the memory of the batches. Sources, proposers and voters all count it with [`Batch::compute_cost`].
//!
//! | Who | Limit, in blocks |
//! |---|---|
//! | A source with its equal part publishes no further batch | 3 open ones in all lanes |
//! | A voter admits no further batch of such a lane, unless the current cut names it | 6 open ones |
//! | A proposer's cut names no further batch | 6 |
//! | A voter evicts batches, last those of the current cut | 12 open ones, and 6 settled ones |
//!
//! Only a final block frees open batches. So the invariant is that **a voter always has room for the cut of a correct
//! proposer,** whatever else it holds.

use super::{Batch, Lane, Store};
use crate::{
    execution::Work,
    message::{BatchHeader, BatchId, Cut},
    overlay::context::Context,
};

/// The sources keep their open batches within this many blocks together, and each within [`MAX_OPEN_BATCH_COUNT`].
const MAX_OPEN_BLOCK_COUNT: usize = 3;
const MAX_OPEN_BATCH_COUNT: usize = 128;
const MAX_SETTLED_BATCH_COUNT: usize = 512;
/// A validator holds this multiple of both limits, since it may lag. It keeps as much of the settled batches for its peers.
const HOLDING_FACTOR: usize = 2;
/// It evicts open batches above this multiple of what it holds.
const EVICTION_FACTOR: usize = 2;
// A cut fits beside the validator's own lane, which is never evicted. That ends with a batch of at most two blocks.
const _: () =
    assert!((EVICTION_FACTOR - 1) * HOLDING_FACTOR * MAX_OPEN_BLOCK_COUNT >= MAX_OPEN_BLOCK_COUNT + 2);
/// A block's worth of batches may take twice `max_block_bytes` of memory, but exceed it by at most this. That covers the ids
/// and hashes of a full block whose payloads have 68 bytes or more, and of any block with the default parameters.
const MAX_OVERHEAD_BYTES: usize = 4 << 20;
/// Restoring a batch of empty payloads multiplies its memory by less than this.
const MAX_EXPANSION_FACTOR: usize = 8;

fn get_holding_cost(context: &Context) -> usize {
    HOLDING_FACTOR * MAX_OPEN_BLOCK_COUNT * context.config.parameters.max_block_bytes
}

/// The most that the [`Batch::compute_cut_cost`] of the batches of one cut may add up to.
pub fn get_max_cut_cost(context: &Context) -> usize {
    get_holding_cost(context).next_multiple_of(Cut::MAX_PART_COUNT)
}

/// A pass restores no further batch after this many bytes, so that an eviction precedes the next ones.
pub(super) fn get_max_restored_bytes(context: &Context) -> usize {
    EVICTION_FACTOR * get_holding_cost(context) / MAX_EXPANSION_FACTOR
}

/// Whether `own` has reached its equal part of `max_total`, and the `amounts` of all lanes together have reached that.
pub(super) fn exceeds_share(own: usize, amounts: &[usize], max_total: usize) -> bool {
    own * amounts.iter().filter(|&&amount| amount > 0).count() >= max_total
        && amounts.iter().sum::<usize>() >= max_total
}

impl Batch {
    /// What it takes of the memory for batches, of which a block has `max_block_bytes` units. That is its size, or more
    /// if its transactions are tiny.
    fn compute_cost(&self, context: &Context) -> usize {
        let block_bytes = context.config.parameters.max_block_bytes;
        let block_memory_bytes = block_bytes + MAX_OVERHEAD_BYTES.min(block_bytes);
        (self.get_memory_bytes() * block_bytes / block_memory_bytes)
            .max(self.signed.header.layout.body_bytes as usize)
    }

    /// Its cost, or more so that a cut within [`get_max_cut_cost`] has at most [`Cut::MAX_PART_COUNT`] parts.
    pub fn compute_cut_cost(&self, context: &Context) -> usize {
        self.compute_cost(context).max(get_max_cut_cost(context) / Cut::MAX_PART_COUNT)
    }
}

fn sum_costs<'a>(batches: impl Iterator<Item = &'a Batch>, context: &Context) -> usize {
    batches.map(|batch| batch.compute_cost(context)).sum()
}

impl Store {
    /// Whether the blocks have fallen behind the lanes or the voters' memory, and this validator's lane has its part in that.
    pub fn is_own_lane_full(&self, context: &Context) -> bool {
        let Some(own) = self.get_lane(context.config.index) else { return false };
        let measure_lane = |lane: &Lane| {
            lane.sum_open_block_bytes(context).max(sum_costs(lane.iter_open_batches(), context))
        };
        let amounts = Vec::from_iter(self.lanes.values().map(measure_lane));
        let max_total = MAX_OPEN_BLOCK_COUNT * context.config.parameters.max_block_bytes;
        own.iter_open_batches().count() >= MAX_OPEN_BATCH_COUNT
            || exceeds_share(measure_lane(own), &amounts, max_total)
    }

    /// Likewise by what the application takes in one block, so that the excess waits for admission and not in the lanes.
    pub fn is_own_lane_work_full(&self, max_work: Work, context: &Context) -> bool {
        let block_bytes = context.config.parameters.max_block_bytes;
        let measure_lane = |lane: &Lane| lane.sum_open_work().scale_to_limit(max_work, block_bytes);
        self.get_lane(context.config.index).is_some_and(|own| {
            let amounts = Vec::from_iter(self.lanes.values().map(measure_lane));
            exceeds_share(measure_lane(own), &amounts, MAX_OPEN_BLOCK_COUNT * block_bytes)
        })
    }

    /// Whether the cut of the current view names the batch `id`, which is then admitted without room.
    pub fn is_reserved(&self, id: BatchId) -> bool {
        self.reserved_ids.contains(&id)
    }

    /// Whether the batch of `header`, which is not held, would be kept. This is the rule of the sources with higher limits.
    pub fn has_room_for(&self, header: &BatchHeader, context: &Context) -> bool {
        let Some(lane) = self.lanes.get(&header.id.source) else { return true };
        let open = lane.batches.range(lane.first_open.max(header.first_open)..).map(|(_, batch)| batch);
        let others = self.iter_lanes().filter(|&(source, _)| source != header.id.source);
        let own_cost = sum_costs(open.clone(), context);
        let other_costs = others.map(|(_, other)| sum_costs(other.iter_open_batches(), context));
        header.id.sequence > lane.dropped_tip
            && open.count() < HOLDING_FACTOR * MAX_OPEN_BATCH_COUNT
            && !exceeds_share(
                own_cost,
                &Vec::from_iter(other_costs.chain([own_cost])),
                get_holding_cost(context),
            )
    }

    /// Iterates over the batches of `lane` that are open or reserved.
    fn iter_needed_batches<'a>(&self, lane: &'a Lane) -> impl Iterator<Item = &'a Batch> + Clone {
        lane.batches.values().filter(move |batch| {
            let id = batch.signed.header.id;
            id.sequence >= lane.first_open || self.is_reserved(id)
        })
    }

    /// Returns the next batch to evict, if the open and reserved ones exceed their limit. Those that only a cut has
    /// asked for go first, and then the latest of the lane that has the most.
    fn find_excess_batch(&self, context: &Context) -> Option<BatchId> {
        let costs = Vec::from_iter(
            self.lanes.values().map(|lane| sum_costs(self.iter_needed_batches(lane), context)),
        );
        if costs.iter().sum::<usize>() <= EVICTION_FACTOR * get_holding_cost(context) {
            return None;
        }
        // ORDER: this validator's own open batches hold the only copy of what it has taken from the streams.
        let others = self.iter_lanes().zip(costs).filter(|&((source, _), _)| source != context.config.index);
        let keys = others.flat_map(|((_, lane), lane_cost)| {
            self.iter_needed_batches(lane).map(move |batch| {
                let id = batch.signed.header.id;
                (!self.is_reserved(id), !batch.is_regular, lane_cost, id)
            })
        });
        keys.max().map(|(.., id)| id)
    }

    /// Evicts batches until all are within their limits. An evicted open batch is a gap, at which its lane's feed ends.
    pub(super) fn evict_batches(&mut self, context: &Context) {
        while let Some(id) = self.find_excess_batch(context) {
            self.lanes.entry(id.source).and_modify(|lane| drop(lane.batches.remove(&id.sequence)));
        }
        self.drop_settled_batches(get_holding_cost(context), context);
    }

    /// Drops the oldest settled batches of the lanes that have the most, until the others are within `max_cost`. The
    /// reserved ones stay, since a proposer may not know that they are settled.
    pub(super) fn drop_settled_batches(&mut self, max_cost: usize, context: &Context) {
        let min_cost = (get_holding_cost(context) / MAX_SETTLED_BATCH_COUNT).max(1);
        loop {
            let measures = self.lanes.values().filter_map(|lane| {
                let settled = lane.batches.range(..lane.first_open).map(|(_, batch)| batch);
                let mut unreserved =
                    settled.filter(|batch| !self.is_reserved(batch.signed.header.id)).peekable();
                let oldest_id = unreserved.peek()?.signed.header.id;
                Some((
                    unreserved.map(|batch| batch.compute_cost(context).max(min_cost)).sum::<usize>(),
                    oldest_id,
                ))
            });
            let measures = Vec::from_iter(measures);
            let total_cost: usize = measures.iter().map(|(cost, _)| cost).sum();
            let Some((_, id)) = measures.into_iter().max().filter(|_| total_cost > max_cost) else { return };
            let lane = self.lanes.get_mut(&id.source).expect("the batch is held");
            lane.batches.remove(&id.sequence);
            lane.dropped_tip = lane.dropped_tip.max(id.sequence);
        }
    }
}
