//! As an entry validator, predicts the block that would hold one more transaction.

use tiercert_types::{Block, MAX_BLOCK_EXPIRY_MS, ValidatorIndex};

use super::{limit_work, store::Store};
use crate::{config::Config, data::pool::Pool, execution::Work, overlay::context::Context};

/// The other entry validators may have added this much since the lanes and the blocks showed their load.
const MARGIN_FACTOR: f64 = 1.5;
/// Before a source has the next batch, it and the windows of its streams hold at most about this multiple of its lane.
const MAX_UNBATCHED_FACTOR: f64 = 3.0;
/// This many entries of the lane show this validator's part of it.
const SAMPLE_COUNT: usize = 64;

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
    /// The entries of `own_lane`, for each one that is in the pool.
    sender_count: f64,
    /// What the transactions of other entry validators took of the latest final block.
    foreign_part: f64,
}

impl Backlog {
    pub fn measure_lanes(
        &mut self,
        (store, pool): (&Store, &Pool),
        own_source: Option<ValidatorIndex>,
        max_work: Work,
        context: &Context,
    ) {
        (self.own_lane, self.sender_count) = (0.0, 1.0);
        self.other_lanes.clear();
        for (source, lane) in store.iter_lanes() {
            let work = lane.sum_open_work();
            let block_count = count_blocks(lane.sum_open_encoded_bytes(), work, max_work, context);
            if own_source != Some(source) {
                self.other_lanes.push(block_count);
                continue;
            }
            let sample_ids = lane.iter_open_ids().step_by(work.transaction_count as usize / SAMPLE_COUNT + 1);
            let (sample_count, own_count) = sample_ids.fold((1u32, 1u32), |(count, own_count), id| {
                (count + 1, own_count + u32::from(pool.contains(&id)))
            });
            (self.own_lane, self.sender_count) =
                (block_count, f64::from(sample_count) / f64::from(own_count));
        }
    }

    /// Takes a final `block`, of whose transactions `own_count` were in the pool.
    pub fn record_final(&mut self, block: &Block, own_count: usize, max_work: Work, context: &Context) {
        let count = block.transaction_ids.len();
        let work = Work { transaction_count: count as u64, gas: 0 };
        let used_part =
            count_blocks(block.body.len() - block.get_system_data().len(), work, max_work, context).min(1.0);
        self.foreign_part = used_part * (count - own_count) as f64 / count.max(1) as f64;
    }

    /// Returns how many blocks are full before a new transaction has its turn.
    fn count_full_blocks(&self, pool: &Pool, max_work: Work, context: &Context) -> u64 {
        let pooled = count_blocks(pool.get_encoded_bytes(), pool.get_work(), max_work, context);
        // The source serves its entry validators equally, so the others probably have as much pending as this one.
        let max_growth = 1.0 + MAX_UNBATCHED_FACTOR;
        let own = (pooled * self.sender_count).min(pooled + max_growth * self.own_lane).max(self.own_lane);
        // The lanes get equal parts of each block, and the other sources probably hold back as much of theirs.
        let growth = (own / self.own_lane.max(f64::MIN_POSITIVE)).min(max_growth);
        let by_lanes = own + self.other_lanes.iter().map(|&other| own.min(other * growth)).sum::<f64>();
        // Just after a full block the lanes are short, but that block shows what the others leave.
        let Config { topology, region, .. } = &*context.config;
        let min_part = 1.0 / (topology.region_count * topology.regions[*region].len()) as f64;
        let by_block = pooled / (1.0 - self.foreign_part).max(min_part);
        (by_lanes.max(by_block) * MARGIN_FACTOR) as u64
    }

    /// The time of the first slot whose block would have room for a new transaction, unless that is the next one.
    pub fn predict_slot_time_ms(&self, pool: &Pool, max_work: Work, context: &Context) -> Option<u64> {
        let (slots, full_count) = (&context.config.slots, self.count_full_blocks(pool, max_work, context));
        // An earlier block is sealed before any new transaction arrives, so it may hold nothing of the backlog.
        let first_slot = slots.get_slot_at((context.now.wall_us + context.timeouts.delay_us) / 1000) + 1;
        (full_count > 0).then(|| slots.get_time_ms(first_slot + full_count.min(MAX_BLOCK_EXPIRY_MS)))
    }
}
