//! The schedule of `load.batches`, and the payloads by which a stored block names its batches.
//!
//! A proof for each transaction would cost the harness more than the validators. So a sender records only the answer to
//! each batch, and the audit of the disks finds its transactions in the blocks that the observers have verified.

use rand::{Rng, RngExt};
use tiercert_types::{Block, Transaction};

use crate::{plan::Plan, time::convert_to_us};

/// A payload starts with this, the ordinal of its batch, and its index there.
const PAYLOAD_PREFIX: &[u8; 4] = b"btch";

#[derive(Clone, Copy)]
pub(crate) struct ScheduledBatch {
    /// Its index among the batches of all hosts.
    pub ordinal: u64,
    pub time_us: i64,
    pub entry: u32,
    pub length: u32,
}

/// Iterates over evenly spaced batches from the start of the warm-up to the end of the measured window.
pub(crate) fn iter_batches(plan: &Plan) -> impl Iterator<Item = ScheduledBatch> {
    let scenario = &plan.scenario;
    scenario.load.batches.iter().flat_map(move |batches| {
        let entries = batches.entries.clone().unwrap_or_else(|| plan.iter_validators().collect());
        let interval_s = f64::from(batches.length) / batches.transactions_per_second;
        let all = (0..).zip(entries.into_iter().cycle()).map(move |(ordinal, entry)| ScheduledBatch {
            ordinal,
            time_us: convert_to_us(ordinal as f64 * interval_s - scenario.warmup_s),
            entry,
            length: batches.length,
        });
        all.take_while(|batch| batch.time_us < convert_to_us(scenario.duration_s))
    })
}

impl ScheduledBatch {
    pub fn build_transactions(
        &self,
        [min_bytes, max_bytes]: [usize; 2],
        expires_at_ms: u64,
    ) -> Vec<Transaction> {
        let mut generator = rand::rng();
        let build_transaction = |index: u32| {
            let mut payload = vec![0; generator.random_range(min_bytes..=max_bytes)];
            generator.fill_bytes(&mut payload);
            payload[..4].copy_from_slice(PAYLOAD_PREFIX);
            payload[4..12].copy_from_slice(&self.ordinal.to_be_bytes());
            payload[12..16].copy_from_slice(&index.to_be_bytes());
            Transaction { payload: payload.into(), expires_at_ms }
        };
        (0..self.length).map(build_transaction).collect()
    }
}

/// Returns the ordinal of each batch that has transactions in `block`, and their number.
pub(crate) fn count_batch_transactions(block: &Block) -> Vec<(u64, u32)> {
    let parse_ordinal =
        |payload: &[u8]| Some(u64::from_be_bytes(*payload.strip_prefix(PAYLOAD_PREFIX)?.first_chunk()?));
    let mut ordinals = Vec::from_iter(block.iter_entries().filter_map(|(payload, _)| parse_ordinal(payload)));
    ordinals.sort();
    ordinals.chunk_by(u64::eq).map(|run| (run[0], run.len() as u32)).collect()
}
