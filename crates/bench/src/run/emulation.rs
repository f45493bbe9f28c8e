//! Puts the validators of a run on one machine behind the packet emulator.

use std::time::Duration;

use anyhow::Context;
use tiercert_devnet::ClusterSpec;
use tiercert_emulator::{Emulator, Path, Statistics, Topology, enter_namespace};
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

/// Starts the emulator, and attaches the cluster of `spec` to it.
pub(super) fn start_emulator(plan: &Plan, spec: &mut ClusterSpec) -> anyhow::Result<Emulator> {
    spec.attach_emulator();
    let (scenario, network) = (&plan.scenario, &plan.scenario.network);
    let describe_path = |from, to| {
        let (link, delay_ms) = (scenario.find_link(from, to), scenario.get_delay_ms(from, to));
        let has_jitter = link.is_some() || network.local_delay_ms.is_some();
        Path {
            delay: convert_to_duration(delay_ms),
            jitter: convert_to_duration(if has_jitter { network.jitter_ms } else { 0.0 }),
            loss_probability: link.and(network.loss_percent).unwrap_or(0.0) / 100.0,
            mbit_s: link.and_then(|link| link.mbit_s),
        }
    };
    let regions = 0..scenario.regions.len();
    let topology = Topology {
        node_regions: plan.placements.iter().map(|placement| placement.region).collect(),
        paths: regions
            .clone()
            .map(|from| regions.clone().map(|to| describe_path(from, to)).collect())
            .collect(),
        node_mbit_s: network.validator_mbit_s,
        queue_duration: convert_to_duration(network.queue_ms.unwrap_or(DEFAULT_QUEUE_MS)),
        mtu: network.mtu.unwrap_or(DEFAULT_MTU),
        congestion_control: network
            .congestion_control
            .as_deref()
            .unwrap_or(DEFAULT_CONGESTION_CONTROL)
            .into(),
    };
    Emulator::start(topology).context(ERROR_CONTEXT)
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
