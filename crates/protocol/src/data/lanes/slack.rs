//! Slows the lanes for a region that cannot keep up, so that a quorum which suddenly needs it waits only briefly.
//!
//! Nothing distinguishes a faulty validator's report of its lag from a true one. So the sources follow only whole regions
//! that hold much of the tolerance for faults, and never go below the ordinary load. See `journal/default-slack.md`.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

use crate::{message::Acknowledgement, overlay::context::Context};

const REPORT_LIFETIME_US: u64 = 3 * Acknowledgement::LAG_REPORT_INTERVAL_US;
const UPDATE_INTERVAL_US: u64 = 100_000;
/// The lowest limit. The lanes exceed a limit by up to a batch each, so about 1,000 ordinary transactions a second pass.
const MIN_BYTES_PER_SECOND: u64 = 200_000;
/// The stripes with their parity, and the missing blocks, need a link of this many times the limit.
const LINK_FACTOR: u64 = 6;
/// The wait for one lost block causes reports for up to this long, so until then the limit is this part of the rate.
const BRIEF_REPORT_US: u64 = 2_500_000;
const BRIEF_LINK_FACTOR: u64 = 2;
/// After the reports, the limit doubles in about half of the time that they lasted, within these bounds. So a brief lag costs
/// little, and a slow link is exceeded by little.
const MIN_DOUBLING_US: u64 = 500_000;
const MAX_DOUBLING_US: u64 = 10_000_000;
/// Reports that resume within this time count as if they had continued.
const RECURRENCE_US: u64 = 30_000_000;

/// The rate of all lanes that the reports allow. Times are monotonic.
#[derive(Default)]
pub struct SlackLimit {
    /// The bytes per second of each reporter, and the time until which they count.
    reports: BTreeMap<ValidatorIndex, (u64, u64)>,
    bytes_per_second: Option<u64>,
    /// For how long regions have lately been slow, and when one last was.
    slow_us: u64,
    slow_at_us: u64,
    updated_at_us: u64,
}

impl SlackLimit {
    pub fn record_report(&mut self, sender: ValidatorIndex, bytes_per_second: u32, context: &Context) {
        self.reports.insert(sender, (bytes_per_second.into(), context.get_deadline_us(REPORT_LIFETIME_US)));
    }

    /// The regions of which two thirds report, with the reported rates.
    fn iter_slow_regions(&self, context: &Context) -> impl Iterator<Item = (usize, Vec<u64>)> {
        context.config.topology.regions.iter().enumerate().filter_map(|(region, members)| {
            let rates = Vec::from_iter(members.iter().filter_map(|member| Some(self.reports.get(member)?.0)));
            (3 * rates.len() >= 2 * members.len()).then_some((region, rates))
        })
    }

    /// The median rate in the slow regions, if their reporters are more than half of f, and more than one.
    fn find_slow_rate(&self, context: &Context) -> Option<u64> {
        let mut rates = Vec::from_iter(self.iter_slow_regions(context).flat_map(|(_, rates)| rates));
        let (count, min_count) = (rates.len(), (context.config.get_fault_bound() / 2).max(1) + 1);
        (count >= min_count).then(|| *rates.select_nth_unstable(count / 2).1)
    }

    fn update_rate(&mut self, context: &Context) {
        let now_us = context.now.monotonic_us;
        let elapsed_us = (now_us - std::mem::replace(&mut self.updated_at_us, now_us)).min(MIN_DOUBLING_US);
        self.reports.retain(|_, (_, until_us)| now_us < *until_us);
        let rate = if let Some(slow_rate) = self.find_slow_rate(context) {
            let is_recurring = now_us < std::mem::replace(&mut self.slow_at_us, now_us) + RECURRENCE_US;
            self.slow_us = elapsed_us + if is_recurring { self.slow_us } else { 0 };
            let link_factor = if self.slow_us < BRIEF_REPORT_US { BRIEF_LINK_FACTOR } else { LINK_FACTOR };
            Some((slow_rate / link_factor).max(MIN_BYTES_PER_SECOND))
        } else {
            let doubling_us = (self.slow_us / 2).clamp(MIN_DOUBLING_US, MAX_DOUBLING_US);
            self.bytes_per_second
                .map(|rate| (rate as f64 * (elapsed_us as f64 / doubling_us as f64).exp2()) as u64)
        };
        let max_rate =
            context.config.parameters.max_block_bytes as u64 * 1_000_000 / context.timeouts.block_interval_us;
        let rate = rate.filter(|&rate| rate < max_rate);
        match (std::mem::replace(&mut self.bytes_per_second, rate), rate) {
            (None, Some(bytes_per_second)) => {
                let regions = &context.config.topology.regions;
                let first_members =
                    Vec::from_iter(self.iter_slow_regions(context).map(|(region, _)| regions[region][0].0));
                tracing::warn!(
                    bytes_per_second,
                    ?first_members,
                    "a region cannot keep up: the rate of transactions is limited"
                )
            }
            (Some(_), None) => tracing::info!("no region limits the rate of transactions any longer"),
            _ => {}
        }
    }

    /// Returns the bytes that all lanes may send in one slot, if that is below `max_block_bytes`.
    pub fn poll_limit(&mut self, context: &Context) -> Option<usize> {
        let is_idle = self.bytes_per_second.is_none() && self.reports.is_empty();
        if !is_idle && self.updated_at_us + UPDATE_INTERVAL_US <= context.now.monotonic_us {
            self.update_rate(context);
        }
        self.bytes_per_second.map(|rate| (rate * context.timeouts.block_interval_us / 1_000_000) as usize)
    }
}
