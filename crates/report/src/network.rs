//! Names the network of a set of like runs.

use crate::{
    contention::find_steal_fraction,
    format::{format_count, format_number, format_range, replace_control_characters},
    results::{NetworkKind, NetworkSummary, Sourced, Summary},
};

const INJECTED_TEXT: &str = "Delays injected above TCP, which hides its congestion window and packet loss. A real \
    wide-area network is slower.";

pub(crate) fn get_network_kind(run: &Summary) -> NetworkKind {
    let default = if run.layout.is_delay_injected { NetworkKind::Injected } else { NetworkKind::Real };
    run.network.as_ref().map_or(default, |network| network.kind)
}

/// Returns a text that differs for runs whose hosts had different network settings.
pub(crate) fn get_network_key(run: &Summary) -> String {
    let network = run.network.as_ref().filter(|network| network.kind != NetworkKind::Injected);
    network.map(|network| format!("{:?} {:?}", network.mtu, network.congestion_control)).unwrap_or_default()
}

/// Returns what is known about the network beyond its delays. `runs` have the same scenario and network key.
pub fn describe_network(runs: &[&Summary]) -> String {
    let networks = Vec::from_iter(runs.iter().filter_map(|run| run.network.as_ref()));
    let description = runs[0].scenario["network"]["description"].as_str();
    let facts = match get_network_kind(runs[0]) {
        NetworkKind::Injected => {
            Some(INJECTED_TEXT.into()).filter(|_| !networks.is_empty() || description.is_none())
        }
        _ if !networks.is_empty() => Some(describe_packets(&networks, get_external_name(runs))),
        _ => description.is_none().then(|| "Unknown MTU, congestion control and packet loss.".into()),
    };
    replace_control_characters(&Vec::from_iter(facts.as_deref().into_iter().chain(description)).join(" "))
}

fn describe_value<T>(
    name: &str,
    sourced: &Option<Sourced<T>>,
    format_value: impl Fn(&T) -> String,
) -> String {
    sourced.as_ref().map_or(format!("{name} unknown"), |Sourced { value, is_measured }| {
        format!("{name} {} ({})", format_value(value), if *is_measured { "measured" } else { "declared" })
    })
}

/// The harness does not create a network of the kind `Real`, so it cannot tell distance from emulated delay.
fn get_external_name(runs: &[&Summary]) -> &'static str {
    match runs.iter().any(|run| find_steal_fraction(run) > Some(0.0)) {
        true => "Between virtual machines, whose delays may be emulated",
        false => "Between the hosts, whose delays may be emulated",
    }
}

fn describe_packets(networks: &[&NetworkSummary], external_name: &str) -> String {
    let format_percents = |get_percent: fn(&NetworkSummary) -> Option<f64>| {
        let percents = networks.iter().filter_map(|network| get_percent(network));
        format_range(percents, |percent| format_number((percent * 100.0).round() / 100.0)) + "%"
    };
    let first = networks[0];
    let mut text = format!(
        "{}: {}, {}, {}.",
        if first.kind == NetworkKind::Emulated { "Emulated packets" } else { external_name },
        describe_value("MTU", &first.mtu, |&mtu| format_count(mtu)),
        describe_value("TCP congestion control", &first.congestion_control, String::clone),
        describe_value("loss between regions", &first.loss_percent, |_| {
            format_percents(|network| Some(network.loss_percent.as_ref()?.value))
        }),
    );
    if first.tcp_retransmission_percent.is_some() {
        let percents = format_percents(|network| network.tcp_retransmission_percent);
        text += &format!(" TCP retransmitted {percents} of its segments.");
    }
    text
}
