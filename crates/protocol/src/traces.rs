//! When this validator reached each stage of the recent blocks.

use std::collections::BTreeMap;

use tiercert_consensus::SlotSchedule;
use tiercert_types::{Header, Height, Statement, development::BlockTrace};

use crate::{chain::Chain, time::Time};

pub const TRACE_COUNT: usize = 64;

pub type Stage = fn(&mut BlockTrace) -> &mut Option<i64>;

pub struct Traces {
    slots: SlotSchedule,
    traces: BTreeMap<Height, BlockTrace>,
}

impl Traces {
    pub fn new(slots: SlotSchedule) -> Self {
        Self { slots, traces: BTreeMap::new() }
    }

    /// Starts the trace of a valid or proven block unless it exists, and records `stage`.
    pub fn record_block(&mut self, header: &Header, stage: Stage, now: Time) {
        let Header { height, slot, proposer, .. } = *header;
        if self.traces.get(&header.get_height()).is_none_or(|trace| trace.slot != slot) {
            self.traces
                .insert(header.get_height(), BlockTrace { height, slot, proposer, ..Default::default() });
        }
        if self.traces.len() > TRACE_COUNT {
            self.traces.pop_first();
        }
        self.record_height(header.get_height(), stage, now);
    }

    /// Records that the block is valid now, and that its header arrived at the monotonic time `arrived_at_us`.
    pub fn record_valid_block(&mut self, header: &Header, arrived_at_us: Option<u64>, now: Time) {
        self.record_block(header, |trace| &mut trace.received_us, now);
        if let Some(monotonic_us) = arrived_at_us {
            let wall_us = now.wall_us.saturating_sub(now.monotonic_us.saturating_sub(monotonic_us));
            let arrival = Time { monotonic_us, wall_us };
            self.record_height(header.get_height(), |trace| &mut trace.proposal_us, arrival);
        }
    }

    pub fn record_height(&mut self, height: Height, stage: Stage, now: Time) {
        if let Some(trace) = self.traces.get_mut(&height) {
            let age_us = now.get_age_us(self.slots.get_time_ms(trace.slot));
            stage(trace).get_or_insert(age_us);
        }
    }

    /// Records that this validator's vote for `statement` leaves now.
    pub fn record_vote(&mut self, statement: &Statement, chain: &Chain, now: Time) {
        match *statement {
            Statement::Prepare { block_hash, .. } => {
                if let Some(block) = chain.get_block(&block_hash) {
                    self.record_block(&block.header, |trace| &mut trace.prepare_sent_us, now);
                }
            }
            Statement::Commit { height, .. } => {
                self.record_height(height, |trace| &mut trace.commit_sent_us, now)
            }
            Statement::Store { height } => self.record_height(height, |trace| &mut trace.store_sent_us, now),
            Statement::Skip { .. } | Statement::Close { .. } => {}
        }
    }

    pub fn to_vec(&self) -> Vec<BlockTrace> {
        self.traces.values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrival_of_the_header_counts_from_the_slot_and_is_recorded_once() {
        let mut traces = Traces::new(SlotSchedule { origin_ms: 1000, interval_ms: 500 });
        let header = Header { height: 1, slot: 2, ..Header::default() };
        traces.record_valid_block(&header, Some(70_000), Time { monotonic_us: 100_000, wall_us: 2_120_000 });
        traces.record_valid_block(&header, Some(90_000), Time { monotonic_us: 200_000, wall_us: 2_220_000 });
        let trace = &traces.to_vec()[0];
        assert_eq!((trace.proposal_us, trace.received_us), (Some(90_000), Some(120_000)));
    }
}
