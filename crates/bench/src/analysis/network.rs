//! The network of a run: what its hosts measured, completed by what the scenario declares.

use std::collections::BTreeSet;

use tiercert_report::results::{EmulatorSummary, NetworkKind, NetworkSummary, Sourced};

use crate::{
    history::{Event, MIN_PAUSE_US},
    recording::Recording,
    time::convert_to_ms,
};

fn compute_percent(part: u64, total: u64) -> Option<f64> {
    (total > 0).then(|| 100.0 * part as f64 / total as f64)
}

fn choose_value<T>(measured: Option<T>, declared: Option<T>) -> Option<Sourced<T>> {
    let is_measured = measured.is_some();
    Some(Sourced { value: measured.or(declared)?, is_measured })
}

pub(super) fn summarize_network(recording: &Recording) -> NetworkSummary {
    let network = &recording.plan.scenario.network;
    let readings = recording.iter_events().filter_map(|(_, event)| match event {
        Event::NetworkUsage(usage) => Some(&**usage),
        _ => None,
    });
    let readings = Vec::from_iter(readings);
    let algorithms =
        BTreeSet::from_iter(readings.iter().filter_map(|usage| usage.congestion_control.as_deref()));
    let algorithms = Some(Vec::from_iter(algorithms).join(" and ")).filter(|text| !text.is_empty());
    let emulator = readings.iter().find_map(|usage| usage.emulator).map(|own| {
        // A pause delays few packets, since the validators then send few.
        let has_paused = own.lateness_ms.max >= Some(convert_to_ms(MIN_PAUSE_US))
            || recording.iter_pauses().next().is_some();
        EmulatorSummary { is_bottleneck: own.is_bottleneck || has_paused, ..own }
    });
    let loss_percent = emulator
        .and_then(|counts| compute_percent(counts.random_drop_count, counts.cross_region_packet_count));
    let counters = readings.iter().map(|usage| usage.counters);
    let [sent, retransmitted, overflowed] =
        counters.fold([0_u64; 3], |[sent, retransmitted, overflowed], own| {
            [
                sent.saturating_add(own.tcp_segment_count),
                retransmitted.saturating_add(own.tcp_retransmission_count),
                overflowed.saturating_add(own.udp_overflow_count),
            ]
        });
    NetworkSummary {
        kind: match (network.inject, network.emulate_packets) {
            (false, _) => NetworkKind::Real,
            (true, true) => NetworkKind::Emulated,
            (true, false) => NetworkKind::Injected,
        },
        mtu: choose_value(readings.iter().filter_map(|usage| usage.mtu).min(), network.mtu.map(u32::from)),
        congestion_control: choose_value(algorithms, network.congestion_control.clone()),
        loss_percent: choose_value(loss_percent, network.loss_percent),
        tcp_retransmission_percent: compute_percent(retransmitted, sent),
        udp_overflow_count: overflowed,
        emulator,
    }
}
