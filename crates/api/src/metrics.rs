//! The Prometheus metrics, assembled at each scrape. No label names a client, and only a validator
//! that is at fault has a series of its own.

use std::collections::BTreeMap;

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use serde::Serialize;
use tiercert_types::{Level, NotReadyReason, State, Status, development::Statistics};

use crate::{error::ErrorCode, state::ApiState};

type Label = [(&'static str, String); 1];

/// Returns OpenMetrics text. `statistics` is `None` if the protocol thread did not reply.
pub(crate) fn encode_metrics(api: &ApiState, statistics: Option<&Statistics>) -> String {
    let mut registry = Registry::default();
    if let Some(bytes) = read_resident_bytes() {
        registry.register("process_resident_memory_bytes", "Resident memory", ConstGauge::new(bytes));
    }
    let own_registry = registry.sub_registry_with_prefix("tiercert");
    let status = api.ledger.get_status();
    register_chain(own_registry, api, &status);
    register_health(own_registry, api, &status);
    register_http(own_registry, api);
    let is_responsive = ConstGauge::new(u64::from(statistics.is_some()));
    own_registry.register(
        "protocol_responsive",
        "Whether the protocol thread replied to this scrape",
        is_responsive,
    );
    if let Some(statistics) = statistics {
        register_protocol(own_registry, statistics);
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a String cannot fail");
    text
}

/// Converts OpenMetrics text to the older format, in which a counter's metadata has the suffix `_total` too.
pub(crate) fn convert_to_prometheus_text(text: &str) -> String {
    let counter_names =
        text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    counter_names.fold(text.replace("# EOF\n", ""), |text, name| {
        text.replace(&format!(" {name} "), &format!(" {name}_total "))
    })
}

fn read_resident_bytes() -> Option<u64> {
    let page_counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(page_counts.split(' ').nth(1)?.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

fn register_gauges<const N: usize>(registry: &mut Registry, gauges: [(&str, &str, u64); N]) {
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

/// Returns the JSON name of a unit variant.
fn get_variant_name(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().expect("a unit variant is a JSON string").to_owned()
}

fn build_gauges(
    label: &'static str,
    values: impl IntoIterator<Item = (impl ToString, u64)>,
) -> Family<Label, Gauge> {
    let family = Family::<Label, Gauge>::default();
    for (name, value) in values {
        family.get_or_create(&[(label, name.to_string())]).set(value as i64);
    }
    family
}

fn build_counters(
    label: &'static str,
    values: impl IntoIterator<Item = (impl ToString, u64)>,
) -> Family<Label, Counter> {
    let family = Family::<Label, Counter>::default();
    for (name, value) in values {
        family.get_or_create(&[(label, name.to_string())]).inc_by(value);
    }
    family
}

fn build_validator_flags(indices: &[u32]) -> Family<Label, Gauge> {
    build_gauges("validator", indices.iter().map(|index| (index, 1)))
}

fn build_validator_counters(counts: &BTreeMap<u32, u64>) -> Family<Label, Counter> {
    build_counters("validator", counts.iter().map(|(index, count)| (index, *count)))
}

fn register_chain(registry: &mut Registry, api: &ApiState, status: &Status) {
    let heights =
        Level::ALL.into_iter().zip([status.preliminary_height, status.full_height, status.saved_height]);
    registry.register("height", "The latest height at each level", build_gauges("level", heights));
    let help = "Time from a block's slot to each level, recorded while the validator is ready";
    registry.register("finality_latency_seconds", help, api.ledger.latencies.histograms.clone());
    let backlog = status.preliminary_height - status.full_height;
    let damaged_count = api.ledger.reader.get_damaged_heights().len() as u64;
    register_gauges(
        registry,
        [
            ("combine_backlog", "Heights that are preliminary but not yet full", backlog),
            ("damaged_heights", "Stored heights that await repair from peers", damaged_count),
        ],
    );
}

fn register_health(registry: &mut Registry, api: &ApiState, status: &Status) {
    let states = [State::Ready, State::Syncing, State::NoQuorum]
        .map(|state| (get_variant_name(state), (status.state == state).into()));
    registry.register("state", "1 for the current state, 0 for the others", build_gauges("state", states));
    let reasons = NotReadyReason::ALL
        .map(|reason| (get_variant_name(reason), (status.not_ready_reason == Some(reason)).into()));
    registry.register(
        "not_ready",
        "1 for the reason why the validator is not ready",
        build_gauges("reason", reasons),
    );
    register_gauges(
        registry,
        [
            ("voting", "Whether the validator votes", status.voting.into()),
            (
                "down_validators",
                "The number of validators that are down",
                status.down_validators.len() as u64,
            ),
        ],
    );
    registry.register(
        "validator_down",
        "1 for each validator that is down",
        build_validator_flags(&status.down_validators),
    );
    let margin = ConstGauge::new(status.quorum_margin.unwrap_or_default());
    registry.register("quorum_margin", "The number of validators that are up, minus the threshold", margin);
    let wait_ms = api.ledger.genesis.genesis_time_ms.saturating_sub(api.ledger.clock.get_time_ms());
    for (name, help, milliseconds) in [
        (
            "clock_error_seconds",
            "How far the clock is ahead, or 0 within the tolerance",
            status.clock_error_ms as f64,
        ),
        ("genesis_wait_seconds", "The time until the genesis time on the local clock", wait_ms as f64),
    ] {
        registry.register(name, help, ConstGauge::new(milliseconds / 1000.0));
    }
}

fn register_http(registry: &mut Registry, api: &ApiState) {
    let errors =
        ErrorCode::TABLE.into_iter().zip(&api.error_counts).map(|((name, _), count)| (name, count.get()));
    registry.register("http_errors", "Error responses, refusals included", build_counters("code", errors));
    let response_bytes = api.documents.get_cached_bytes() + api.replay_bytes.get_used();
    let help = "Client connections closed for a timeout or at a limit";
    registry.register("http_evicted_connections", help, api.eviction_count.clone());
    let gauges = [
        ("http_connections", "Open client connections", api.connections.get_used()),
        ("http_max_connections", "The effective limit on client connections", api.connections.get_capacity()),
        ("http_streams", "Open finality streams", api.streams.get_used()),
        ("http_waits", "Requests that wait for a transaction", api.open_waits.get_used()),
        ("http_request_bytes", "Memory held by request bodies", api.uploads.budget.get_used()),
        ("http_connection_bytes", "Memory held by connections", api.connection_memory.get_used_bytes()),
        ("http_response_bytes", "Memory held by large unread responses", response_bytes),
    ];
    register_gauges(registry, gauges.map(|(name, help, value)| (name, help, value as u64)));
}

fn register_protocol(registry: &mut Registry, statistics: &Statistics) {
    register_gauges(
        registry,
        [
            ("view", "The current consensus view", statistics.view),
            ("pool_transactions", "Transactions that await inclusion", statistics.pool_transactions),
            ("peer_connections", "Open connections to validators", statistics.connections),
        ],
    );
    for (name, help, counts) in [
        ("invalid_shares", "Invalid threshold shares found, by sender", &statistics.invalid_share_counts),
        ("invalid_inputs", "Invalid inputs found, by sender", &statistics.invalid_input_counts),
    ] {
        registry.register(name, help, build_validator_counters(counts));
    }
    let duplicates = build_validator_flags(&statistics.duplicate_key_validators);
    registry.register("duplicate_key", "1 for each validator whose key runs in two processes", duplicates);
    for (name, help, value) in [
        ("quorum_losses", "Times that the quorum was lost", statistics.quorum_losses),
        ("quorum_recoveries", "Times that a lost quorum returned", statistics.quorum_recoveries),
        (
            "foreign_chain_handshakes",
            "Handshakes with a peer on another genesis",
            statistics.foreign_chain_handshakes,
        ),
        (
            "other_version_handshakes",
            "Handshakes with a peer on another peer protocol version",
            statistics.other_version_handshakes,
        ),
        ("view_timeouts", "Views that timed out", statistics.view_timeouts),
        ("hedges", "Votes and shares sent again because a certificate was late", statistics.hedges),
        (
            "signature_checks",
            "Certificates, proposals and batches of votes verified",
            statistics.signature_checks,
        ),
        ("shares_checked", "Threshold shares checked", statistics.shares_checked),
        ("shares_rejected", "Invalid threshold shares found", statistics.bad_shares_rejected),
        ("signatures_rejected", "Invalid vote signatures found", statistics.bad_signatures_rejected),
        ("peer_sent_bytes", "Bytes sent to validators", statistics.bytes_sent),
        ("cross_region_sent_bytes", "Bytes sent to other regions", statistics.cross_region_bytes_sent),
        ("disk_written_bytes", "Bytes written to storage", statistics.disk_bytes_written),
        ("disk_syncs", "Completed syncs of storage", statistics.syncs),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, help, microseconds) in [
        ("combine_cpu_seconds", "CPU time of checking and merging shares", statistics.combine_cpu_us),
        ("disk_sync_seconds", "Time spent waiting for syncs of storage", statistics.sync_wait_us),
    ] {
        registry.register(name, help, ConstCounter::new(microseconds as f64 / 1e6));
    }
}
