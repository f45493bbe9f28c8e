//! Estimates how long an empty block takes to reach a stage, so that only the rest is charged to a block's size.

use std::collections::{BTreeMap, VecDeque};

/// A block up to this size measures the delay of the network, and not its bandwidth.
pub const SMALL_BLOCK_BYTES: u64 = 32 << 10;
/// The baseline is the least of this many samples, so one faulty proposer cannot raise it.
const SAMPLE_COUNT: usize = 3;
/// The rate at which a larger block is assumed to have spread, where no small one has been seen.
const ASSUMED_BYTES_PER_US: u64 = 2;

/// The blocks of the proposers of one region.
struct Region {
    /// The durations of the latest small blocks.
    samples_us: VecDeque<u64>,
    least_bytes: u64,
    least_duration_us: u64,
}

impl Region {
    fn get_measured_us(&self) -> Option<u64> {
        self.samples_us.iter().copied().min()
    }
}

#[derive(Default)]
pub struct Baseline {
    regions: BTreeMap<usize, Region>,
}

impl Baseline {
    /// The least duration of the recent small blocks.
    pub fn get_least_us(&self) -> Option<u64> {
        self.regions.values().filter_map(Region::get_measured_us).min()
    }

    /// Records a block of a proposer in `region`, and returns the duration of an empty one. Without a small block
    /// from that region, this is at most `max_delay_us` above that of another region.
    pub fn record_block(
        &mut self,
        region: usize,
        body_bytes: u64,
        duration_us: u64,
        max_delay_us: u64,
    ) -> u64 {
        let max_us = self.get_least_us().unwrap_or(max_delay_us) + max_delay_us;
        let new =
            Region { samples_us: VecDeque::new(), least_bytes: body_bytes, least_duration_us: duration_us };
        let region = self.regions.entry(region).or_insert(new);
        if body_bytes <= SMALL_BLOCK_BYTES || region.get_measured_us() > Some(duration_us) {
            region.samples_us.truncate(SAMPLE_COUNT - 1);
            region.samples_us.push_front(duration_us);
        }
        region.least_bytes = region.least_bytes.min(body_bytes);
        region.least_duration_us = region.least_duration_us.min(duration_us);
        let transfer_us = (region.least_bytes / ASSUMED_BYTES_PER_US).min(region.least_duration_us / 2);
        region.get_measured_us().unwrap_or((region.least_duration_us - transfer_us).min(max_us))
    }
}
