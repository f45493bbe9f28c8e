//! The metrics, and the dashboard and alert rules that name them.

use std::{collections::BTreeSet, fs, path::Path};

use serde_json::Value;
use tiercert_types::{Level, State};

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
    validator.save_empty_blocks(1);
    validator.get("/v1/blocks/9").await.assert_error(404, "not_found");
    validator.save_empty_blocks(1);
    validator.save_block(Some(get_time_ms() + 1000), &[]);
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
    ] {
        assert_eq!(validator.get_metric(series).await, Some(expected), "{series}");
    }
    assert!(validator.get_metric("process_resident_memory_bytes").await > Some(1e6));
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
    let text = Validator::start().get("/metrics").await.text;
    let samples: Vec<_> = text.lines().filter(|line| !line.starts_with('#')).collect();
    let exported: BTreeSet<_> = samples.iter().flat_map(|line| find_metric_names(line)).collect();
    let dashboard: Value =
        serde_json::from_str(&read_repository_file("deploy/grafana-dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    let queries: Vec<_> = targets.map(|target| target["expr"].as_str().unwrap()).collect();
    let manual = read_repository_file("docs/http-api.md");
    for source in [&queries.join("\n"), &read_repository_file("deploy/prometheus-alerts.yml"), &manual] {
        let names = find_metric_names(source);
        assert!(names.len() >= 10);
        for name in names {
            let is_histogram = exported.contains(format!("{name}_bucket").as_str());
            assert!(exported.contains(name) || (is_histogram && *source == manual), "{name} is not exported");
        }
        for label in ["level=\"", "state=\"", "code=\""] {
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
