//! Keeps slow mergers from delaying a certificate, which needs every sum of an attempt. See `journal/merge-stragglers.md`.
//!
//! Mergers on hosts that have lately answered slowly get a part only if it is needed. An attempt that waits for a few
//! stragglers is hedged without them, while such hedges succeed. On a saturated host they do not, and so they stop.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

use crate::topology::Topology;

/// A hedge costs this much credit, and each block earns 1.
const HEDGE_PRICE: u32 = 8;
/// What a hedge earns by completing the certificate, so that hedges continue while about half of them do.
const HEDGE_REWARD: u32 = 2 * HEDGE_PRICE;
const MAX_CREDIT: u32 = 4 * HEDGE_PRICE;
/// The weight of a sample in the moving average is the inverse of this.
const AVERAGED_SAMPLE_COUNT: u64 = 8;

/// What the attempts of one block have shown.
#[derive(Default)]
pub struct StragglerReport {
    /// From the first request to each merger until its sum, or until the certificate if it has sent none.
    pub answer_times_us: Vec<(ValidatorIndex, u64)>,
    pub hedge_count: u32,
    pub has_hedge_succeeded: bool,
}

#[derive(Default)]
pub struct Stragglers {
    /// The moving average of the answer times, by host.
    answer_times_us: BTreeMap<usize, u64>,
    credit: u32,
}

impl Stragglers {
    pub fn record_block(&mut self, report: StragglerReport, topology: &Topology) {
        let earned = 1 + HEDGE_REWARD * u32::from(report.has_hedge_succeeded);
        self.credit = (self.credit + earned).saturating_sub(HEDGE_PRICE * report.hedge_count).min(MAX_CREDIT);
        for (merger, time_us) in report.answer_times_us {
            let average_us = self.answer_times_us.entry(topology.get_host(merger)).or_insert(time_us);
            *average_us = (*average_us * (AVERAGED_SAMPLE_COUNT - 1) + time_us) / AVERAGED_SAMPLE_COUNT;
        }
    }

    /// The number of hedges that one block may have.
    pub fn get_max_hedge_count(&self) -> u32 {
        (self.credit / HEDGE_PRICE).min(3)
    }

    /// Returns those of `mergers` that are much slower than the median one, with their answer times.
    pub fn find_slow_mergers(
        &self,
        mergers: impl Iterator<Item = ValidatorIndex>,
        topology: &Topology,
    ) -> BTreeMap<ValidatorIndex, u64> {
        let get_time_us = |merger| Some((merger, *self.answer_times_us.get(&topology.get_host(merger))?));
        let mut times_us = Vec::from_iter(mergers.filter_map(get_time_us));
        times_us.sort_unstable_by_key(|&(_, time_us)| time_us);
        let max_us = times_us.get(times_us.len() / 2).map_or(0, |(_, median_us)| median_us * 5 / 4);
        times_us.into_iter().filter(|&(_, time_us)| time_us > max_us).collect()
    }
}
