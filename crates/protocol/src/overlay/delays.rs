//! The one-way delays between regions, from probes. Two links through a third region can be faster than one.
//!
//! They choose routes only. A wrong value costs at most one detour.

use std::collections::{BTreeMap, VecDeque};

/// A delay is the least of this many samples, since the first probe of a connection includes its handshake.
const SAMPLE_COUNT: usize = 8;
/// The least gain of a detour.
const MIN_GAIN_US: u64 = 5_000;
const UNKNOWN: u32 = u32::MAX;

struct Sample {
    delay_us: u32,
    /// The responder's own delay to each region.
    row_us: Vec<u32>,
}

pub struct RegionDelays {
    own_region: usize,
    region_count: usize,
    /// By region, the latest first.
    samples: BTreeMap<usize, VecDeque<Sample>>,
}

impl RegionDelays {
    pub fn new(own_region: usize, region_count: usize) -> Self {
        Self { own_region, region_count, samples: BTreeMap::new() }
    }

    pub fn record_round_trip(&mut self, region: usize, round_trip_us: u64, row_us: Vec<u32>) {
        let samples = self.samples.entry(region).or_default();
        samples.truncate(SAMPLE_COUNT - 1);
        samples.push_front(Sample { delay_us: (round_trip_us / 2) as u32, row_us });
    }

    /// Whether the samples of `region` outnumber those that included a handshake or an unmeasured row.
    pub fn is_measured(&self, region: usize) -> bool {
        self.samples.get(&region).is_some_and(|samples| samples.len() == SAMPLE_COUNT)
    }

    /// The regions to which this one passes what comes from `origin`.
    pub fn iter_destinations(&self, origin: usize) -> impl Iterator<Item = usize> {
        (0..self.region_count).filter(move |&other| {
            other != self.own_region
                && (origin == self.own_region || self.find_transit(origin, other) == Some(self.own_region))
        })
    }

    /// This validator's delay to each region.
    pub fn get_own_row_us(&self) -> Vec<u32> {
        (0..self.region_count).map(|region| self.get_delay_us(self.own_region, region) as u32).collect()
    }

    /// Over the direct link. The delays of another region are the median of its reports.
    pub fn get_delay_us(&self, origin: usize, destination: usize) -> u64 {
        let iter_samples = |region| self.samples.get(&region).into_iter().flatten();
        let delay_us = if origin == self.own_region {
            iter_samples(destination).map(|sample| sample.delay_us).min()
        } else {
            let mut reports: Vec<_> = iter_samples(origin).map(|sample| sample.row_us[destination]).collect();
            reports.retain(|&delay_us| delay_us != UNKNOWN);
            reports.sort_unstable();
            reports.get(reports.len() / 2).copied()
        };
        delay_us.unwrap_or(UNKNOWN).into()
    }

    /// Returns the region through which `destination` is reached soonest, unless that is the direct link.
    pub fn find_transit(&self, origin: usize, destination: usize) -> Option<usize> {
        let thirds = (0..self.region_count).filter(|&via| via != origin && via != destination);
        let detours =
            thirds.map(|via| (self.get_delay_us(origin, via) + self.get_delay_us(via, destination), via));
        let (delay_us, via) = detours.min().filter(|_| origin != destination)?;
        (delay_us + MIN_GAIN_US < self.get_delay_us(origin, destination)).then_some(via)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAYS_US: [[u32; 3]; 3] = [[0, 20_000, 80_000], [20_000, 0, 150_000], [80_000, 150_000, 0]];

    fn answer_probe(delays: &mut RegionDelays, region: usize, extra_us: u64) {
        let row_us = DELAYS_US[region];
        let now_us = 2 * u64::from(row_us[delays.own_region]) + extra_us;
        delays.record_round_trip(region, now_us, row_us.to_vec());
    }

    #[test]
    fn every_region_finds_the_detour_despite_a_slow_first_probe() {
        for own_region in 0..3 {
            let mut delays = RegionDelays::new(own_region, 3);
            assert_eq!(delays.find_transit(1, 2), None);
            for (region, extra_us) in (0..3).flat_map(|region| [(region, 600_000), (region, 0)]) {
                if region != own_region {
                    answer_probe(&mut delays, region, extra_us);
                }
            }
            let transits = [(1, 2), (2, 1), (0, 2), (1, 0)].map(|(from, to)| delays.find_transit(from, to));
            assert_eq!(transits, [Some(0), Some(0), None, None], "in region {own_region}");
        }
    }
}
