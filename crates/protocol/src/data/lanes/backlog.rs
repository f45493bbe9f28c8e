//! As an entry validator, predicts the block that would hold one more transaction.

use tiercert_types::{Block, MAX_BLOCK_EXPIRY_MS, ValidatorIndex};

use super::{limit_work, store::Store};
use crate::{data::pool::Pool, execution::Work, overlay::context::Context};

/// The other entry validators may have added this much since the lanes and the blocks showed their load.
const MARGIN_FACTOR: f64 = 1.4;

/// Returns how many blocks `byte_count` and `work` fill.
fn count_blocks(byte_count: usize, work: Work, max_work: Work, context: &Context) -> f64 {
    let max_work = limit_work(max_work, context);
    let (byte_count, max_bytes) = (byte_count as u64, context.config.parameters.max_block_bytes as u64);
    // A block holds whole transactions.
    let fitting_count = max_bytes / byte_count.div_ceil(work.transaction_count.max(1)).max(1);
    let amounts =
        [(work.transaction_count, max_work.transaction_count.min(fitting_count)), (work.gas, max_work.gas)];
    amounts.into_iter().map(|(amount, limit)| amount as f64 / limit.max(1) as f64).fold(0.0, f64::max)
}

/// Its amounts are in blocks.
#[derive(Default)]
pub struct Backlog {
    /// The open batches at the last pass: those of this validator's source, and those of each other one.
    own_lane: f64,
    other_lanes: Vec<f64>,
    /// The slot of the latest final block, and what the transactions of other entry validators took of it.
    final_slot: u64,
    foreign_part: f64,
}

impl Backlog {
    pub fn measure_lanes(
        &mut self,
        store: &Store,
        own_source: Option<ValidatorIndex>,
        max_work: Work,
        context: &Context,
    ) {
        self.own_lane = 0.0;
        self.other_lanes.clear();
        for (source, lane) in store.iter_lanes() {
            let block_count =
                count_blocks(lane.sum_open_encoded_bytes(), lane.sum_open_work(), max_work, context);
            match own_source == Some(source) {
                true => self.own_lane = block_count,
                false => self.other_lanes.push(block_count),
            }
        }
    }

    /// Takes a final `block`, of whose transactions `own_count` were in the pool.
    pub fn record_final(&mut self, block: &Block, own_count: usize, max_work: Work, context: &Context) {
        let count = block.transaction_ids.len();
        let work = Work { transaction_count: count as u64, gas: 0 };
        let used_part =
            count_blocks(block.body.len() - block.get_system_data().len(), work, max_work, context).min(1.0);
        self.final_slot = block.header.slot;
        self.foreign_part = used_part * (count - own_count) as f64 / count.max(1) as f64;
    }

    /// Returns how many blocks are full before a new transaction has its turn. The source has not taken `untaken_count`
    /// entries of `pool`.
    fn count_full_blocks(&self, pool: &Pool, untaken_count: usize, max_work: Work, context: &Context) -> u64 {
        let (config, pooled) =
            (&context.config, count_blocks(pool.get_encoded_bytes(), pool.get_work(), max_work, context));
        let untaken = pooled * untaken_count.min(pool.get_length()) as f64 / pool.get_length().max(1) as f64;
        let taken = pooled - untaken;
        // The source serves its entry validators equally, and this one's part of the lane shows their number.
        let region_size = config.topology.regions[config.region].len();
        let sender_count = (self.own_lane / taken.max(f64::MIN_POSITIVE)).clamp(1.0, region_size as f64);
        let batched = self.own_lane.max(taken).max(f64::MIN_POSITIVE);
        let own = batched + untaken * sender_count;
        // The lanes get equal parts of each block, and the other sources probably hold back as much of theirs.
        let by_lanes =
            own + self.other_lanes.iter().map(|&other| own * (other / batched).min(1.0)).sum::<f64>();
        // Just after a full block the lanes are short, but that block shows what the others leave.
        let min_part = 1.0 / (config.topology.region_count * region_size) as f64;
        let by_block = pooled / (1.0 - self.foreign_part).max(min_part);
        (by_lanes.max(by_block) * MARGIN_FACTOR) as u64
    }

    /// The time of the first slot whose block would have room for a new transaction, unless that is the next one.
    pub fn predict_slot_time_ms(
        &self,
        pool: &Pool,
        untaken_count: usize,
        max_work: Work,
        context: &Context,
    ) -> Option<u64> {
        let (slots, full_count) =
            (&context.config.slots, self.count_full_blocks(pool, untaken_count, max_work, context));
        // The block of the current slot may not be final yet.
        let first_slot = (self.final_slot + 1).max(slots.get_slot_at(context.now.wall_us / 1000));
        (full_count > 0).then(|| slots.get_time_ms(first_slot + full_count.min(MAX_BLOCK_EXPIRY_MS)))
    }
}
