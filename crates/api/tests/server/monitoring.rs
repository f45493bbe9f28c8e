//! The metrics, and the dashboard and alert rules that name them.

use std::{collections::BTreeSet, fs, path::Path};

use serde_json::Value;
use tiercert_types::{Health, Level, NotReadyReason, State, ValidatorIndex};

use crate::{
    client::build_get,
    validator::{Validator, get_time_ms},
};

fn read_repository_file(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

fn find_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("tiercert_") || word.starts_with("process_")).collect()
}

#[tokio::test]
async fn metrics_report_the_ledger_the_protocol_and_refusals() {
    let mut validator = Validator::start();
    validator.get("/v1/blocks/9").await.assert_error(404, "not_found");
    validator.save_block(Some(get_time_ms() - 1000), &[]);
    validator.save_empty_blocks(2);
    let block = validator.seal_block(None, &[]);
    validator.publish_level(&block, Level::Preliminary);
    validator.set_state(State::NoQuorum);
    for (series, expected) in [
        (r#"tiercert_height{level="preliminary"}"#, 4.0),
        (r#"tiercert_height{level="saved"}"#, 3.0),
        (r#"tiercert_finality_latency_seconds_count{level="preliminary"}"#, 4.0),
        (r#"tiercert_finality_latency_seconds_count{level="saved"}"#, 3.0),
        (r#"tiercert_state{state="no_quorum"}"#, 1.0),
        (r#"tiercert_state{state="ready"}"#, 0.0),
        (r#"tiercert_http_errors_total{code="not_found"}"#, 1.0),
        ("tiercert_combine_backlog", 1.0),
        ("tiercert_shares_rejected_total", 7.0),
        (r#"tiercert_lane_mode{mode="batches"}"#, 1.0),
        ("tiercert_lane_missed_transactions_total", 8.0),
    ] {
        assert_eq!(validator.get_metric(series).await, Some(expected), "{series}");
    }
    assert!(validator.get_metric("process_resident_memory_bytes").await > Some(1e6));
    let start_time_s = validator.get_metric("process_start_time_seconds").await.unwrap();
    assert!((start_time_s - get_time_ms() as f64 / 1e3).abs() < 600.0, "{start_time_s}");
    assert_eq!(validator.get_metric("process_start_time_seconds").await, Some(start_time_s));
}

#[tokio::test]
async fn latencies_are_recorded_without_any_request() {
    let mut validator = Validator::start();
    validator.save_block(Some(get_time_ms() - 2000), &[]);
    for level in Level::ALL {
        let series = format!("tiercert_finality_latency_seconds_sum{{level=\"{level}\"}}");
        assert!(validator.get_metric(&series).await >= Some(2.0), "{series}");
    }
}

fn build_degraded_health() -> Health {
    Health {
        not_ready_reason: Some(NotReadyReason::WrongClock),
        is_voting: true,
        down_validators: vec![ValidatorIndex(0), ValidatorIndex(3)],
        quorum_margin: -1,
        clock_error_ms: -4500,
        ..Health::default()
    }
}

#[tokio::test]
async fn metrics_name_each_fault_and_the_validators_that_cause_it() {
    let validator = Validator::start();
    validator.set_health(&build_degraded_health());
    for (series, expected) in [
        (r#"tiercert_not_ready{reason="wrong_clock"}"#, Some(1.0)),
        (r#"tiercert_not_ready{reason="before_genesis"}"#, Some(0.0)),
        ("tiercert_clock_error_seconds", Some(-4.5)),
        ("tiercert_genesis_wait_seconds", Some(0.0)),
        ("tiercert_quorum_margin", Some(-1.0)),
        ("tiercert_down_validators", Some(2.0)),
        (r#"tiercert_validator_down{validator="3"}"#, Some(1.0)),
        (r#"tiercert_validator_down{validator="1"}"#, None),
        ("tiercert_quorum_losses_total", Some(3.0)),
        ("tiercert_quorum_recoveries_total", Some(2.0)),
        ("tiercert_foreign_chain_handshakes_total", Some(5.0)),
        ("tiercert_other_version_handshakes_total", Some(6.0)),
        (r#"tiercert_duplicate_key{validator="1"}"#, Some(1.0)),
        (r#"tiercert_invalid_shares_total{validator="1"}"#, Some(7.0)),
        (r#"tiercert_invalid_inputs_total{validator="3"}"#, Some(2.0)),
    ] {
        assert_eq!(validator.get_metric(series).await, expected, "{series}");
    }
    // The genesis time was an hour ago.
    validator.ledger.set_clock_offset_us(-2 * 3_600_000_000);
    assert!(
        (3000.0..=3600.0).contains(&validator.get_metric("tiercert_genesis_wait_seconds").await.unwrap())
    );
}

#[tokio::test]
async fn transport_metrics_summarize_regions_and_name_few_peers() {
    let validator = Validator::start();
    let region = format!("peer_region={:?}", validator.chain.genesis.validators[1].region);
    for (series, expected) in [
        (r#"connected_peers{REGION,transport="udp"}"#, Some(1.0)),
        (r#"connected_peers{REGION,transport="tcp"}"#, Some(1.0)),
        (r#"peer_round_trip_seconds{REGION,statistic="median"}"#, Some(0.05)),
        (r#"peer_round_trip_seconds{REGION,statistic="max"}"#, Some(0.5)),
        (r#"slow_peer_round_trip_seconds{validator="0"}"#, Some(0.5)),
        (r#"slow_peer_round_trip_seconds{validator="3"}"#, None),
        (r#"tcp_fallback{validator="0"}"#, Some(1.0)),
        ("tcp_fallback_peers", Some(1.0)),
        (r#"other_parameters{validator="8"}"#, Some(1.0)),
        (r#"other_parameters{validator="9"}"#, None),
        ("other_parameters_peers", Some(100.0)),
        ("datagram_fallbacks_total", Some(9.0)),
        ("datagram_repairs_total", Some(4.0)),
        ("pacing_bytes_per_second", Some(1000.0)),
    ] {
        let series = format!("tiercert_{}", series.replace("REGION", &region));
        assert_eq!(validator.get_metric(&series).await, expected, "{series}");
    }
}

#[test]
fn every_alert_rule_has_a_promtool_test_that_fires_it() {
    let (rules, tests) = (
        read_repository_file("deploy/prometheus-alerts.yml"),
        read_repository_file("deploy/prometheus-alerts.test.yml"),
    );
    let names: Vec<_> = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    assert!(names.len() >= 10);
    for name in names {
        assert!(tests.contains(&format!(r#"alertname="{name}", alertstate="firing""#)), "{name} has no test");
    }
}

#[tokio::test]
async fn the_exposition_format_follows_the_accept_header() {
    let validator = Validator::start();
    assert!(validator.get("/metrics").await.text.contains("# TYPE tiercert_hedges_total counter\n"));
    let mut request = build_get("/metrics");
    request.headers_mut().insert("accept", "application/openmetrics-text;version=1.0.0".parse().unwrap());
    let text = validator.send(request).await.text;
    assert!(text.contains("# TYPE tiercert_hedges counter\n") && text.ends_with("# EOF\n"));
}

#[tokio::test]
async fn the_dashboard_the_alert_rules_and_the_manual_name_only_exported_series() {
    let validator = Validator::start();
    validator.set_health(&build_degraded_health());
    let directory = tempfile::tempdir().unwrap();
    let options = tiercert_application::testing::create_options(directory.path(), r#"{"chain_id": "test"}"#);
    let counters = tiercert_types::ApplicationCounters::for_genesis(options.chain_id, 1);
    let commands = tokio::sync::mpsc::channel(1).0;
    let _host =
        tiercert_api::ApplicationHost::start(options, false, counters, &validator.ledger, &commands).unwrap();
    let text = validator.get("/metrics").await.text;
    let samples: Vec<_> = text.lines().filter(|line| !line.starts_with('#')).collect();
    let exported: BTreeSet<_> = samples.iter().flat_map(|line| find_metric_names(line)).collect();
    let dashboard: Value =
        serde_json::from_str(&read_repository_file("deploy/grafana-dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    let queries: Vec<_> = targets.map(|target| target["expr"].as_str().unwrap()).collect();
    let manual = read_repository_file("docs/http-api.md");
    let [rules, rule_tests] =
        ["yml", "test.yml"].map(|suffix| read_repository_file(&format!("deploy/prometheus-alerts.{suffix}")));
    for source in [&queries.join("\n"), &rules, &rule_tests, &manual] {
        let names = find_metric_names(source);
        assert!(names.len() >= 10);
        for name in names {
            let is_histogram = exported.contains(format!("{name}_bucket").as_str());
            assert!(exported.contains(name) || (is_histogram && *source == manual), "{name} is not exported");
        }
        for label in ["{level=\"", "{state=\"", "{code=\"", "{reason=\""] {
            for remainder in source.split(label).skip(1) {
                let selector = format!("{label}{}\"", remainder.split('"').next().unwrap());
                assert!(samples.iter().any(|line| line.contains(&selector)), "no series has {selector}");
            }
        }
    }
    let is_documented = |name: &&str| {
        ["_bucket", "_count", "_sum", ""]
            .iter()
            .any(|suffix| name.strip_suffix(suffix).is_some_and(|name| manual.contains(&format!("`{name}`"))))
    };
    assert_eq!(exported.into_iter().filter(|name| !is_documented(name)).collect::<Vec<_>>(), [""; 0]);
}
