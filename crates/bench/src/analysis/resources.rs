//! What the validators and their hosts used in the measured window.

use std::{collections::BTreeSet, ops::Range};

use tiercert_report::results::{Combine, Footprint, HostSummary, Resources, Spread, Usage};
use tiercert_types::development::RoleAssignment;

use crate::{
    history::{Event, HostUsage, ValidatorUsage},
    recording::Recording,
    time::{convert_to_ms, convert_to_us},
};

const SATURATED_UTILIZATION: f64 = 0.85;
const FOOTPRINT_PERIOD_COUNT: usize = 6;

fn divide_or_zero(dividend: f64, divisor: f64) -> f64 {
    if divisor > 0.0 { dividend / divisor } else { 0.0 }
}

fn find_host_usage(recording: &Recording, host: usize) -> Option<HostUsage> {
    recording.iter_events().find_map(|(other, event)| match event {
        Event::HostUsage(usage) if other == host => Some(*usage),
        _ => None,
    })
}

pub(super) struct ClusterUsage<'a> {
    recording: &'a Recording,
    /// Each validator's totals, with the time over which its host collected them.
    validators: Vec<(&'a ValidatorUsage, f64)>,
    block_count: u64,
}

impl<'a> ClusterUsage<'a> {
    pub fn new(recording: &'a Recording, block_count: u64) -> Self {
        let mut validators = Vec::new();
        for history in &recording.histories {
            let mut span_s = 0.0;
            for event in &history.events {
                match event {
                    Event::HostUsage(usage) => span_s = usage.span_s,
                    Event::ValidatorUsage(usage) => validators.push((&**usage, span_s)),
                    _ => {}
                }
            }
        }
        Self { recording, validators, block_count }
    }

    fn sum_counter(&self, get_counter: fn(&ValidatorUsage) -> u64) -> u64 {
        self.validators.iter().map(|(usage, _)| get_counter(usage)).sum()
    }

    /// Returns the cluster's total for each second.
    fn compute_rate(&self, get_value: impl Fn(&ValidatorUsage) -> f64) -> f64 {
        let rates = self.validators.iter().map(|(usage, span_s)| divide_or_zero(get_value(usage), *span_s));
        // `sum` returns -0.0 for an empty iterator.
        rates.fold(0.0, |total, rate| total + rate)
    }

    fn compute_per_block(&self, get_counter: fn(&ValidatorUsage) -> u64) -> f64 {
        let block_rate = self.block_count as f64 / self.recording.plan.scenario.duration_s;
        divide_or_zero(self.compute_rate(|usage| get_counter(usage) as f64), block_rate)
    }

    /// Divides by the mean number of validators that had a process.
    fn compute_per_validator_block(&self, get_counter: fn(&ValidatorUsage) -> u64) -> f64 {
        divide_or_zero(self.compute_per_block(get_counter), self.compute_rate(|usage| usage.running_s))
    }

    fn find_maximum(&self, get_value: fn(&ValidatorUsage) -> f64) -> f64 {
        self.validators.iter().map(|(usage, _)| get_value(usage)).fold(0.0, f64::max)
    }

    /// Leaves out the combining.
    fn find_max_cpu_ms_per_block(&self) -> Option<f64> {
        let rates = self.validators.iter().map(|(usage, span_s)| {
            divide_or_zero(usage.cpu_us.saturating_sub(usage.statistics.combine_cpu_us) as f64 / 1e3, *span_s)
        });
        let max_rate = rates.reduce(f64::max).filter(|_| self.block_count > 0)?;
        Some(max_rate * self.recording.plan.scenario.duration_s / self.block_count as f64)
    }

    pub fn summarize_combining(&self, observed_backlog: u64) -> Combine {
        let mut blamed: BTreeSet<u32> =
            self.validators.iter().flat_map(|(usage, _)| &usage.statistics.blamed).copied().collect();
        for (_, actual) in self.recording.get_faults() {
            let fault = &actual.spec;
            if fault.kind.sends_invalid_input() && fault.probability != Some(0.0) {
                blamed.retain(|validator| !actual.targets.contains(validator));
            }
        }
        Combine {
            cpu_ms_per_block: self.compute_per_block(|usage| usage.statistics.combine_cpu_us) / 1e3,
            max_backlog: observed_backlog
                .max(self.find_maximum(|usage| usage.statistics.max_backlog as f64) as u64),
            max_share_fraction: self.find_maximum(|usage| usage.statistics.max_share_fraction),
            bad_shares_sent: self.sum_counter(|usage| usage.statistics.bad_shares_sent),
            bad_shares_rejected: self.sum_counter(|usage| usage.statistics.bad_shares_rejected),
            bad_signatures_rejected: self.sum_counter(|usage| usage.statistics.bad_signatures_rejected),
            shares_checked: self.sum_counter(|usage| usage.statistics.shares_checked),
            honest_blamed: blamed.into_iter().collect(),
        }
    }

    pub fn summarize_resources(&self, host_saturated: bool) -> Resources {
        let per_validator = self.summarize_usage(|_| true);
        let cpu_ms = self.compute_per_validator_block(|usage| usage.cpu_us) / 1e3;
        let combine_ms = self.compute_per_validator_block(|usage| usage.statistics.combine_cpu_us) / 1e3;
        let sync_wait_ms = self.sum_counter(|usage| usage.statistics.sync_wait_us) as f64 / 1e3;
        // Every block takes signature checks, so a history without them is from a version that did not count them.
        let has_counts = self.compute_per_block(|usage| usage.statistics.signature_checks) > 0.0;
        // A saturated host reads its validators seconds after each end of the window, when blocks may have another rate.
        let own_block_count = self.sum_counter(|usage| usage.block_count);
        let compute_count = |get_counter: fn(&ValidatorUsage) -> u64| {
            has_counts.then(|| match own_block_count {
                0 => self.compute_per_validator_block(get_counter),
                _ => self.sum_counter(get_counter) as f64 / own_block_count as f64,
            })
        };
        Resources {
            cpu_cores: self.compute_rate(|usage| usage.cpu_us as f64) / 1e6,
            max_validator_rss_mb: per_validator.rss_mb.max,
            host_saturated,
            cross_region_bytes_per_block: self
                .compute_per_block(|usage| usage.statistics.cross_region_bytes_sent),
            block_count: self.block_count,
            cpu_ms_per_validator_block: cpu_ms,
            cpu_ms_per_validator_block_without_combine: cpu_ms - combine_ms,
            max_cpu_ms_per_validator_block_without_combine: self.find_max_cpu_ms_per_block(),
            max_block_amplification: self.find_maximum(|usage| usage.statistics.max_block_amplification),
            run_queue_wait_ms_per_validator_block: self
                .compute_per_validator_block(|usage| usage.run_queue_wait_us)
                / 1e3,
            sync_wait_ms: divide_or_zero(
                sync_wait_ms,
                self.sum_counter(|usage| usage.statistics.syncs) as f64,
            ),
            syncs_per_validator_block: self.compute_per_validator_block(|usage| usage.statistics.syncs),
            messages_per_validator_block: compute_count(|usage| usage.statistics.messages_sent),
            handshakes_per_validator_block: compute_count(|usage| usage.statistics.handshakes),
            signature_checks_per_validator_block: compute_count(|usage| usage.statistics.signature_checks),
            view_timeouts: self.sum_counter(|usage| usage.statistics.view_timeouts),
            hedges: self.sum_counter(|usage| usage.statistics.hedges),
            per_validator,
            per_combiner: self.summarize_role(|roles| &roles.combiners),
            per_aggregator: self.summarize_role(|roles| &roles.aggregators),
            validator_footprints: summarize_footprints(self.recording, self.recording.plan.iter_validators()),
            archive_footprints: summarize_footprints(self.recording, self.recording.plan.iter_archives()),
        }
    }

    fn summarize_role(&self, get_holders: fn(&RoleAssignment) -> &Vec<u32>) -> Usage {
        let holders = self.recording.iter_events().filter_map(|(_, event)| match event {
            Event::Roles(roles) => Some(get_holders(roles)),
            _ => None,
        });
        let holders: BTreeSet<&u32> = holders.flatten().collect();
        self.summarize_usage(|usage| holders.contains(&usage.validator))
    }

    fn summarize_usage(&self, is_selected: impl Fn(&ValidatorUsage) -> bool) -> Usage {
        let selected: Vec<_> = self.validators.iter().filter(|(usage, _)| is_selected(usage)).collect();
        let compute_spread = |get_value: fn(&ValidatorUsage) -> f64| {
            let values = selected.iter().map(|(usage, _)| get_value(usage));
            let mean = divide_or_zero(values.clone().sum(), selected.len() as f64);
            Spread { mean, max: values.fold(0.0, f64::max) }
        };
        Usage {
            validator_count: selected.len(),
            cpu_cores: compute_spread(|usage| usage.cpu_us as f64 / 1e6 / usage.running_s),
            rss_mb: compute_spread(|usage| usage.peak_rss_bytes as f64 / 1e6),
            sent_mbit_s: compute_spread(|usage| usage.statistics.bytes_sent as f64 * 8e-6 / usage.running_s),
            disk_mb_s: compute_spread(|usage| {
                usage.statistics.disk_bytes_written as f64 / 1e6 / usage.running_s
            }),
        }
    }
}

/// Returns the peaks of `nodes` in each period of the window, or nothing if a period has no reading.
fn summarize_footprints(recording: &Recording, nodes: Range<u32>) -> Vec<Footprint> {
    let period_us = convert_to_us(recording.plan.scenario.duration_s) / FOOTPRINT_PERIOD_COUNT as i64;
    let mut peaks = [None::<Footprint>; FOOTPRINT_PERIOD_COUNT];
    for (_, event) in recording.iter_events() {
        if let Event::Footprint { node, time_us: time_us @ 0.., disk_bytes, rss_bytes } = *event
            && nodes.contains(&node)
            && let Some(peak) = peaks.get_mut((time_us / period_us) as usize)
        {
            let Footprint { disk_mb, rss_mb } = peak.get_or_insert_default();
            (*disk_mb, *rss_mb) = (disk_mb.max(disk_bytes as f64 / 1e6), rss_mb.max(rss_bytes as f64 / 1e6));
        }
    }
    peaks.into_iter().collect::<Option<_>>().unwrap_or_default()
}

pub(super) fn summarize_hosts(recording: &Recording) -> Vec<HostSummary> {
    let describe_host = |index| {
        let history = recording.histories.iter().find(|history| history.header.host == index)?;
        let usage = find_host_usage(recording, index).unwrap_or_default();
        let clock_samples = recording.iter_events().filter_map(|(host, event)| match *event {
            Event::Clock { offset_us, round_trip_us } if host == index => Some((offset_us, round_trip_us)),
            _ => None,
        });
        let (offsets, round_trips): (Vec<i64>, Vec<i64>) = clock_samples.unzip();
        let convert_offset = |offset_us: Option<&i64>| offset_us.copied().map_or(0.0, convert_to_ms);
        // Under a CPU quota or an affinity mask, the run can fill its own cores while the host is mostly idle.
        let validator_cpu_us = recording.iter_events().filter_map(|(host, event)| match event {
            Event::ValidatorUsage(usage) if host == index => Some(usage.cpu_us),
            _ => None,
        });
        let validator_cores = divide_or_zero(validator_cpu_us.sum::<u64>() as f64 / 1e6, usage.span_s);
        let own_utilization = divide_or_zero(
            validator_cores + usage.harness_cpu_cores,
            usage.quota_cores.unwrap_or(f64::INFINITY).min(history.header.hardware.core_count as f64),
        );
        let cpu_utilization = usage.cpu_utilization.max(own_utilization);
        Some(HostSummary {
            index,
            validator_count: (history.header.data_directories.keys())
                .filter(|node| recording.plan.iter_validators().contains(node))
                .count(),
            hardware: history.header.hardware.clone(),
            serial_share_cost_ms: history.header.serial_share_cost_ms,
            cpu_utilization,
            steal_fraction: usage.steal_fraction,
            harness_cpu_cores: usage.harness_cpu_cores,
            is_saturated: cpu_utilization > SATURATED_UTILIZATION,
            clock_offset_ms: convert_offset(offsets.last()),
            clock_drift_ms: convert_offset(offsets.iter().max()) - convert_offset(offsets.iter().min()),
            clock_round_trip_ms: round_trips.last().copied().map(convert_to_ms),
            has_clock_step: recording.iter_clock_steps().any(|(host, ..)| host == index),
        })
    };
    (0..recording.plan.get_host_count()).filter_map(describe_host).collect()
}

/// Every validator checks shares in turn, so each host counts by its number of validators.
pub(super) fn compute_mean_share_cost_ms(hosts: &[HostSummary]) -> f64 {
    let total_ms = hosts.iter().map(|host| host.serial_share_cost_ms * host.validator_count as f64).sum();
    divide_or_zero(total_ms, hosts.iter().map(|host| host.validator_count as f64).sum())
}
