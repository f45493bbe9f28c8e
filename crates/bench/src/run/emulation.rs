//! Puts the validators of a run on one machine behind the packet emulator.

use std::time::{Duration, Instant};

use anyhow::Context;
use tiercert_devnet::ClusterSpec;
use tiercert_emulator::{Emulator, ExcessPolicy, Path, Statistics, Topology, enter_namespace};
use tiercert_report::results::{EmulatorSummary, Percentiles};

use crate::{plan::Plan, scenario::Scenario};

const DEFAULT_MTU: u16 = 1500;
const DEFAULT_CONGESTION_CONTROL: &str = "cubic";
const DEFAULT_QUEUE_MS: f64 = 50.0;
/// Above this p99 of its lateness, the emulator shows in the p99 of rounds, each of which is several hops.
const MAX_LATENESS_MS: f64 = 5.0;
const ERROR_CONTEXT: &str = "`network.emulate_packets` does not work on this machine";

/// Enters the emulator's network namespace if `scenario` needs it. The process must not have started a thread.
pub(crate) fn prepare_process(scenario: &Scenario) -> anyhow::Result<()> {
    if scenario.network.is_emulated() { enter_namespace().context(ERROR_CONTEXT) } else { Ok(()) }
}

fn convert_to_duration(milliseconds: f64) -> Duration {
    Duration::from_secs_f64(milliseconds / 1e3)
}

pub(super) struct Emulation {
    emulator: Emulator,
    /// The topology from each start or end of a `network.changes` entry on, by the time since the warm-up.
    changes: Vec<(Duration, Topology)>,
}

impl Emulation {
    /// Starts the clock of `network.changes`, which should have started `lateness` ago.
    pub fn start_changes(&mut self, lateness: Duration) {
        let start_time = Instant::now() - lateness;
        let changes = self.changes.drain(..).map(|(offset, topology)| (start_time + offset, topology));
        self.emulator.schedule_changes(changes.collect());
    }

    pub fn take_statistics(&mut self) -> anyhow::Result<Statistics> {
        self.emulator.take_statistics()
    }
}

/// Starts the emulator, and attaches the cluster of `spec` to it.
pub(super) fn start_emulator(plan: &Plan, spec: &mut ClusterSpec) -> anyhow::Result<Emulation> {
    spec.attach_emulator();
    let node_regions =
        Vec::from_iter(plan.iter_validators().map(|validator| plan.get_placement(validator).region));
    let build_at = |time_s| build_topology(&plan.scenario, node_regions.clone(), time_s);
    let times_s = plan.scenario.network.list_change_times_s();
    let changes = times_s.into_iter().map(|time_s| (Duration::from_secs_f64(time_s), build_at(Some(time_s))));
    Ok(Emulation {
        emulator: Emulator::start(build_at(None)).context(ERROR_CONTEXT)?,
        changes: changes.collect(),
    })
}

/// Returns the network at `time_s` after the warm-up, or at the cluster's start for `None`.
fn build_topology(scenario: &Scenario, node_regions: Vec<usize>, time_s: Option<f64>) -> Topology {
    let network = &scenario.network;
    let iter_changes = |regions| scenario.iter_network_changes(regions, time_s);
    let describe_path = |from, to| {
        let (link, delay) =
            (scenario.find_link(from, to), convert_to_duration(scenario.get_delay_ms(from, to)));
        let has_jitter = link.is_some() || network.local_delay_ms.is_some();
        let jitter = convert_to_duration(if has_jitter { network.jitter_ms } else { 0.0 });
        let Some(link) = link else { return Path { delay, jitter, ..Path::default() } };
        let changes = iter_changes([from, to]);
        let extra_delay_ms = changes.clone().find_map(|change| change.extra_delay_ms);
        let udp_delay_ms = changes.clone().find_map(|change| change.udp_delay_ms);
        let loss_percent = changes.clone().find_map(|change| change.loss_percent).or(network.loss_percent);
        Path {
            delay: delay + convert_to_duration(extra_delay_ms.unwrap_or(0.0)),
            jitter,
            reordering: convert_to_duration(network.reorder_ms.unwrap_or(0.0)),
            loss_probability: loss_percent.unwrap_or(0.0) / 100.0,
            loss_burst_length: network.loss_burst_packets,
            mbit_s: link.mbit_s,
            udp_delay: convert_to_duration(udp_delay_ms.unwrap_or(0.0)),
            udp_mtu: changes.clone().find_map(|change| change.udp_mtu),
        }
    };
    let find_node_mbit_s = |region| {
        iter_changes([region; 2]).find_map(|change| change.validator_mbit_s).or(network.validator_mbit_s)
    };
    let regions = 0..scenario.regions.len();
    Topology {
        node_regions,
        paths: regions
            .clone()
            .map(|from| regions.clone().map(|to| describe_path(from, to)).collect())
            .collect(),
        node_mbit_s: regions.map(find_node_mbit_s).collect(),
        excess_policy: match network.policer_bucket_bytes {
            Some(bucket_bytes) => ExcessPolicy::Policer { bucket_bytes },
            None => ExcessPolicy::Queue(convert_to_duration(network.queue_ms.unwrap_or(DEFAULT_QUEUE_MS))),
        },
        mtu: network.mtu.unwrap_or(DEFAULT_MTU),
        congestion_control: network
            .congestion_control
            .as_deref()
            .unwrap_or(DEFAULT_CONGESTION_CONTROL)
            .into(),
    }
}

pub(super) fn summarize_statistics(statistics: &Statistics) -> EmulatorSummary {
    let get_lateness_ms = |quantile| {
        let histogram = &statistics.lateness_us;
        (!histogram.is_empty()).then(|| histogram.value_at_quantile(quantile) as f64 / 1e3)
    };
    let lateness_ms =
        Percentiles { p50: get_lateness_ms(0.5), p99: get_lateness_ms(0.99), max: get_lateness_ms(1.0) };
    EmulatorSummary {
        packet_count: statistics.packet_count,
        byte_count: statistics.byte_count,
        cross_region_packet_count: statistics.cross_region_packet_count,
        random_drop_count: statistics.random_drop_count,
        queue_drop_count: statistics.queue_drop_count,
        overrun_drop_count: statistics.overrun_drop_count,
        lateness_ms,
        is_bottleneck: statistics.overrun_drop_count > 0 || lateness_ms.p99 > Some(MAX_LATENESS_MS),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_applies_to_its_region_while_it_is_active() {
        let text = "[network]
            validator_mbit_s = 100
            changes = [
                { region = 'c', validator_mbit_s = 10 },
                { at_s = 5, duration_s = 10, region = 'b', validator_mbit_s = 20, extra_delay_ms = 300 },
            ]";
        let scenario: Scenario = toml::from_str(text).unwrap();
        for (time_s, mbit_s, delay_ms) in [(None, 100.0, 20), (Some(5.0), 20.0, 320), (Some(15.0), 100.0, 20)]
        {
            let topology = build_topology(&scenario, Vec::new(), time_s);
            assert_eq!(topology.node_mbit_s, [100.0, mbit_s, 10.0].map(Some));
            assert_eq!([0, 1, 2].map(|to| topology.paths[0][to].delay.as_millis()), [0, delay_ms, 80]);
        }
    }
}
