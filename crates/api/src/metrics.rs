//! The Prometheus metrics, assembled at each scrape. No label names a client, and only a validator
//! that is at fault has a series of its own.

use std::{collections::BTreeMap, sync::atomic::AtomicU64};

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
use tiercert_types::{
    ApplicationState, ApplicationStatus, EpochInfo, Level, NotReadyReason, Role, State, Status,
    development::{FollowerStatistics, LaneStatistics, PeerPath, Statistics, TransportStatistics},
};

use crate::{error::ErrorCode, retention::PruningLimit, state::ApiState};

type Label = [(&'static str, String); 1];
type FloatGauges = Family<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>;

/// The most validators that one metric of the transport names. A fault of this validator's own network concerns all peers.
const MAX_NAMED_PEER_COUNT: usize = 8;
/// A peer is slow if its round trip exceeds twice the median of its region by this much.
const SLOW_MARGIN_US: u64 = 20_000;

/// Returns OpenMetrics text. `statistics` is `None` if the protocol thread did not reply.
pub(crate) fn encode_metrics(api: &ApiState, statistics: Option<&Statistics>) -> String {
    let mut registry = Registry::default();
    if let Some(bytes) = read_resident_bytes() {
        registry.register("process_resident_memory_bytes", "Resident memory", ConstGauge::new(bytes));
    }
    registry.register(
        "process_start_time_seconds",
        "Unix time of the start",
        ConstGauge::new(api.start_time_s),
    );
    let own_registry = registry.sub_registry_with_prefix("tiercert");
    let status = api.ledger.get_status();
    register_chain(own_registry, api, &status);
    status.application.inspect(|application| register_application(own_registry, application));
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
        match &statistics.follower {
            Some(follower) => register_follower(own_registry, follower),
            None => {
                register_lane(own_registry, &statistics.lane);
                register_transport(own_registry, &statistics.transport);
                register_paths(own_registry, &statistics.transport.paths, &api.ledger.get_epoch_info());
            }
        }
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
    let damaged_count = api.ledger.reader.get_damaged_count();
    register_gauges(
        registry,
        [
            ("epoch", "The latest epoch that the node has entered", status.epoch),
            ("combine_backlog", "Heights that are preliminary but not yet full", backlog),
            ("damaged_heights", "Stored heights that await repair from peers", damaged_count),
            (
                "damaged_files",
                "1 while an epoch, a copy of a ceremony or skipped blocks await repair",
                api.ledger.has_damaged_files().into(),
            ),
            ("earliest_height", "The lowest height that is not pruned", status.earliest_height),
        ],
    );
    let limit = api.ledger.get_pruning_limit();
    let limits = PruningLimit::ALL.map(|cause| (get_variant_name(cause), (limit == Some(cause)).into()));
    let help = "1 for what keeps the node from pruning down to retain_blocks";
    registry.register("pruning_limited", help, build_gauges("cause", limits));
}

fn register_application(registry: &mut Registry, status: &ApplicationStatus) {
    let states = ApplicationState::ALL.map(|state| (get_variant_name(state), (status.state == state).into()));
    let help = "1 for the application's state, 0 for the others";
    registry.register("application_state", help, build_gauges("state", states));
    register_gauges(
        registry,
        [
            ("app_height", "The last block that the application has committed", status.app_height),
            (
                "certified_app_height",
                "The last block whose results are certified",
                status.certified_app_height,
            ),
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
            ("follower", "Whether the node is a follower", (status.role == Role::Follower).into()),
            ("draining", "Whether the validator is draining or drained", status.drain.is_some().into()),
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
    if status.role == Role::Validator {
        register_gauges(registry, [("voting", "Whether the validator votes", status.voting.into())]);
    }
    if let Some(margin) = status.quorum_margin.map(ConstGauge::new) {
        registry.register("quorum_margin", "The number of further failures that finality survives", margin);
    }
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
    let response_bytes = api.documents.get_cached_bytes() + api.replays.get_cached_bytes();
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

fn register_follower(registry: &mut Registry, follower: &FollowerStatistics) {
    for (name, help, counts) in [
        ("upstream_failures", "Replication streams that failed or were abandoned", &follower.failure_counts),
        (
            "upstream_invalid_streams",
            "Replication streams that failed verification",
            &follower.invalid_counts,
        ),
    ] {
        registry.register(name, help, build_counters("upstream", counts.iter().copied().enumerate()));
    }
    let current = build_gauges("upstream", [(follower.current_upstream, 1)]);
    registry.register("upstream_current", "1 for the upstream that serves the replication stream", current);
    let byte_count = ConstCounter::new(follower.received_bytes);
    registry.register("upstream_received_bytes", "Bytes of replication streams received", byte_count);
}

fn register_lane(registry: &mut Registry, lane: &LaneStatistics) {
    let modes = [("offers", lane.is_offering.into()), ("batches", lane.is_batching.into())];
    let help = "1 for the way in which this source passes on transactions";
    registry.register("lane_mode", help, build_gauges("mode", modes));
    register_gauges(
        registry,
        [
            ("lane_limited", "Whether proposers take only what a quorum holds", lane.is_limited.into()),
            ("lane_window_bytes", "The limit on batches that no quorum has acknowledged", lane.window_bytes),
        ],
    );
    let help = "Time until a quorum had acknowledged the latest batch";
    registry.register("lane_round_trip_seconds", help, ConstGauge::new(lane.round_trip_us as f64 / 1e6));
    for (name, help, value) in [
        ("lane_transactions", "Transactions received as a source", lane.received_transactions),
        ("lane_batches", "Batches sent", lane.batches),
        ("lane_limited_batches", "Batches sent while the lane was limited", lane.limited_batches),
        ("lane_missed_slots", "Final blocks that lacked a transaction received in time", lane.missed_slots),
        ("lane_missed_transactions", "Those transactions, once for each block", lane.missed_transactions),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}

fn register_transport(registry: &mut Registry, transport: &TransportStatistics) {
    for (name, condition, peers) in [
        ("tcp_fallback", "in another region that is reached over TCP", &transport.fallback_validators),
        ("other_parameters", "with other genesis parameters", &transport.other_parameter_validators),
    ] {
        let flags = build_validator_flags(&peers[..peers.len().min(MAX_NAMED_PEER_COUNT)]);
        registry.register(name, format!("1 for a connected validator {condition}"), flags);
        let count = ConstGauge::new(peers.len() as u64);
        registry.register(
            format!("{name}_peers"),
            format!("Counts each connected validator {condition}"),
            count,
        );
    }
    for (name, help, value) in [
        ("datagram_fallbacks", "Batches of datagrams that were left to TCP", transport.datagram_fallbacks),
        ("datagram_repairs", "Batches whose lost packets were sent again", transport.datagram_repairs),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    let rate = ConstGauge::new(transport.pacing_bytes_per_second);
    registry.register("pacing_bytes_per_second", "The rate limit of all datagrams", rate);
}

/// Summarizes `paths` by region, since a series for each peer would make 100,000 in a cluster of 1,000.
fn register_paths(registry: &mut Registry, paths: &[PeerPath], info: &EpochInfo) {
    let [counts, round_trips, slow_round_trips] = [(); 3].map(|()| FloatGauges::default());
    let get_region = |path: &PeerPath| &info.members[path.peer as usize].region;
    let (mut paths, mut slow_paths) = (paths.to_vec(), Vec::new());
    // The epoch may have changed since `paths` was listed.
    paths.retain(|path| (path.peer as usize) < info.members.len());
    paths.sort_by_key(|path| (get_region(path), path.round_trip_us));
    for group in paths.chunk_by(|first, second| get_region(first) == get_region(second)) {
        let region = get_region(&group[0]);
        let build_labels =
            |name, value: &str| vec![("peer_region", region.clone()), (name, value.to_owned())];
        for (transport, uses_datagrams) in [("udp", true), ("tcp", false)] {
            let count = group.iter().filter(|path| path.uses_datagrams == uses_datagrams).count();
            counts.get_or_create(&build_labels("transport", transport)).set(count as f64);
        }
        let [median_us, max_us] =
            [(group.len() - 1) / 2, group.len() - 1].map(|index| group[index].round_trip_us);
        for (statistic, value_us) in [("median", median_us), ("max", max_us)] {
            round_trips.get_or_create(&build_labels("statistic", statistic)).set(value_us as f64 / 1e6);
        }
        slow_paths.extend(group.iter().filter(|path| path.round_trip_us > 2 * median_us + SLOW_MARGIN_US));
    }
    slow_paths.sort_by_key(|path: &&PeerPath| path.round_trip_us);
    for path in slow_paths.iter().rev().take(MAX_NAMED_PEER_COUNT) {
        let labels = vec![("validator", path.peer.to_string())];
        slow_round_trips.get_or_create(&labels).set(path.round_trip_us as f64 / 1e6);
    }
    registry.register("connected_peers", "Connected validators, by their region and transport", counts);
    registry.register(
        "peer_round_trip_seconds",
        "Round trips to the connected validators of a region",
        round_trips,
    );
    let help = "The round trip to a validator that is much slower than its region";
    registry.register("slow_peer_round_trip_seconds", help, slow_round_trips);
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
