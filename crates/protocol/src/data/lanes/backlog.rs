//! As an entry validator, predicts the block that would hold one more transaction.

use tiercert_types::{Block, MAX_BLOCK_EXPIRY_MS, ValidatorIndex};

use super::{limit_work, store::Store};
use crate::{
    data::{
        pool::{Entry, Pool},
        recent_bytes::RecentBytes,
    },
    execution::Work,
    overlay::context::Context,
    time::Timers,
};

/// The other entry validators may have added this much since the lanes and the blocks showed their load.
const MARGIN_FACTOR: f64 = 1.4;

/// In `accepted_parts`, all free blocks of a lifetime.
const LIFETIME_UNIT: f64 = 1e9;

/// The time in which the batches of all lanes show what their entry validators have accepted.
fn get_horizon_us(context: &Context) -> u64 {
    2 * context.timeouts.delay_us
}

/// This validator's part of a block if all are overloaded.
fn compute_min_part(context: &Context) -> f64 {
    let topology = &context.config.topology;
    1.0 / (topology.region_count * topology.regions[context.config.region].len()) as f64
}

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
    /// For two horizons, the part that each accepted transaction took of the free blocks of its lifetime.
    accepted_parts: RecentBytes,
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

    /// Takes `entry` before it enters `pool`, of which the source has not taken `untaken_count` entries.
    pub fn record_accepted(
        &mut self,
        entry: &Entry,
        (pool, untaken_count): (&Pool, usize),
        max_work: Work,
        context: &Context,
    ) {
        let work = Work { transaction_count: 1, gas: entry.gas_wanted };
        let block_count = count_blocks(entry.transaction.get_encoded_size(), work, max_work, context);
        let slot_count = entry.get_lifetime_us(context) as f64 / context.timeouts.block_interval_us as f64;
        // On average, half of an interval follows the last slot of the lifetime.
        let free_count = slot_count - 0.5 - self.count_full_blocks(pool, untaken_count, max_work, context);
        let part = (block_count / free_count.max(0.5) * LIFETIME_UNIT) as usize;
        self.accepted_parts.add_bytes(part, 2 * get_horizon_us(context), context);
    }

    /// Whether the load has risen so fast that it would expire if that of every validator had. No batch shows that yet, so
    /// further submissions must wait until the prediction can see it.
    pub fn is_rising_too_fast(&mut self, context: &Context) -> bool {
        let total = self.accepted_parts.sum_bytes(context);
        let max_rise = LIFETIME_UNIT * compute_min_part(context) / MARGIN_FACTOR;
        total as f64 >= max_rise && {
            let latest = self.accepted_parts.sum_bytes_at(context.get_deadline_us(get_horizon_us(context)));
            latest.saturating_sub(total - latest) as f64 >= max_rise
        }
    }

    /// Causes a pass while [`Self::is_rising_too_fast`].
    pub fn poll_rise(&mut self, context: &Context, timers: &mut Timers) {
        if self.is_rising_too_fast(context) {
            timers.start(context.timeouts.local_us);
        }
    }

    /// Returns how many blocks are full before a new transaction has its turn. The source has not taken `untaken_count`
    /// entries of `pool`.
    fn count_full_blocks(&self, pool: &Pool, untaken_count: usize, max_work: Work, context: &Context) -> f64 {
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
        let by_block = pooled / (1.0 - self.foreign_part).max(compute_min_part(context));
        by_lanes.max(by_block) * MARGIN_FACTOR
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
            (&context.config.slots, self.count_full_blocks(pool, untaken_count, max_work, context) as u64);
        // The block of the current slot may not be final yet.
        let first_slot = (self.final_slot + 1).max(slots.get_slot_at(context.now.wall_us / 1000));
        (full_count > 0).then(|| slots.get_time_ms(first_slot + full_count.min(MAX_BLOCK_EXPIRY_MS)))
    }
}
