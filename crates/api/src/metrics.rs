//! The Prometheus metrics, assembled at each scrape. No label names a peer or a client.

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};
use tiercert_types::{Level, State, development::Statistics};

use crate::{error::ErrorCode, state::ApiState};

const LATENCY_BUCKETS_SECONDS: [f64; 16] =
    [0.05, 0.1, 0.2, 0.3, 0.35, 0.4, 0.45, 0.5, 0.6, 0.8, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0];

type Label = [(&'static str, &'static str); 1];

fn build_level_label(level: Level) -> Label {
    [("level", level.as_str())]
}

/// For each level, the time from a block's slot to its publication.
pub(crate) struct Latencies(Family<Label, Histogram>);

impl Latencies {
    pub fn new() -> Self {
        let family =
            Family::<Label, Histogram>::new_with_constructor(|| Histogram::new(LATENCY_BUCKETS_SECONDS));
        Level::ALL.into_iter().for_each(|level| drop(family.get_or_create(&build_level_label(level))));
        Self(family)
    }

    pub fn record_latency(&self, level: Level, latency_ms: u64) {
        self.0.get_or_create(&build_level_label(level)).observe(latency_ms as f64 / 1000.0);
    }
}

/// Returns OpenMetrics text. `statistics` is `None` if the protocol thread did not reply.
pub(crate) fn encode_metrics(api: &ApiState, statistics: Option<&Statistics>) -> String {
    let mut registry = Registry::default();
    if let Some(bytes) = read_resident_bytes() {
        registry.register("process_resident_memory_bytes", "Resident memory", ConstGauge::new(bytes));
    }
    let own_registry = registry.sub_registry_with_prefix("tiercert");
    register_ledger(own_registry, api);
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

fn register_ledger(registry: &mut Registry, api: &ApiState) {
    let (ledger, (progress, status)) = (&api.ledger, api.ledger.get_progress_and_status());
    let heights = Family::<Label, Gauge>::default();
    for level in Level::ALL {
        heights.get_or_create(&build_level_label(level)).set(progress.get_height(level).0 as i64);
    }
    registry.register("height", "The latest height at each level", heights);
    let help = "Time from a block's slot to each level, recorded while the validator is ready";
    registry.register("finality_latency_seconds", help, ledger.latencies.0.clone());
    let states = Family::<Label, Gauge>::default();
    for (state, name) in
        [(State::Ready, "ready"), (State::Syncing, "syncing"), (State::NoQuorum, "no_quorum")]
    {
        states.get_or_create(&[("state", name)]).set((progress.state == state).into());
    }
    registry.register("state", "1 for the current state, 0 for the others", states);
    let backlog = progress.get_height(Level::Preliminary).distance_from(progress.get_height(Level::Full));
    let damaged_count = ledger.reader.get_damaged_heights().len() as u64;
    register_gauges(
        registry,
        [
            ("voting", "Whether the validator votes", status.voting.into()),
            ("combine_backlog", "Heights that are preliminary but not yet full", backlog),
            ("damaged_heights", "Stored heights that await repair from peers", damaged_count),
        ],
    );
}

fn register_http(registry: &mut Registry, api: &ApiState) {
    let errors = Family::<Label, Counter>::default();
    for ((name, _), counter) in ErrorCode::TABLE.into_iter().zip(&api.error_counts) {
        errors.get_or_create(&[("code", name)]).inc_by(counter.get());
    }
    registry.register("http_errors", "Error responses, refusals included", errors);
    let help = "Client connections closed for a timeout or at the connection limit";
    registry.register("http_evicted_connections", help, api.eviction_count.clone());
    let gauges = [
        ("http_connections", "Open client connections", api.connections.get_used()),
        ("http_max_connections", "The effective limit on client connections", api.connections.get_capacity()),
        ("http_streams", "Open finality streams", api.streams.get_used()),
        ("http_waits", "Requests that wait for a transaction", api.open_waits.get_used()),
        ("http_request_bytes", "Memory held by request bodies", api.request_bytes.get_used()),
        ("http_response_bytes", "Memory held by large unread responses", api.response_bytes.get_used()),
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
    for (name, help, value) in [
        ("view_timeouts", "Views that timed out", statistics.view_timeouts),
        ("hedges", "Votes and shares sent again because a certificate was late", statistics.hedges),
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
