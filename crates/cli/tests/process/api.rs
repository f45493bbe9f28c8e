//! What the HTTP API of a real process does over time: its metrics and its memory.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use tiercert_devnet::raise_descriptor_limit;

use crate::support::{TestCluster, wait_for};

const RESIDENT_BYTES: &str = "process_resident_memory_bytes";

fn open_request(api_url: &str, text: &str) -> TcpStream {
    let mut connection = TcpStream::connect(api_url.trim_start_matches("http://")).unwrap();
    connection.write_all(text.as_bytes()).unwrap();
    connection
}

/// Returns the value of the sample `series`, a metric's name with its labels.
fn fetch_metric(api_url: &str, series: &str) -> Option<f64> {
    let mut text = String::new();
    open_request(api_url, "GET /metrics HTTP/1.0\r\n\r\n").read_to_string(&mut text).ok()?;
    text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
}

#[test]
fn the_latency_histograms_fill_with_only_the_metrics_scraped() {
    let mut cluster = TestCluster::start(4);
    // The new process has served no other request.
    cluster.processes.kill(&[0]);
    cluster.restart(&[0]);
    let api_url = cluster.get_api_url(0);
    wait_for("the API", || TcpStream::connect(api_url.trim_start_matches("http://")).ok());
    for level in ["preliminary", "full", "saved"] {
        let series = format!("tiercert_finality_latency_seconds_count{{level=\"{level}\"}}");
        wait_for(&series, || fetch_metric(&api_url, &series).filter(|&count| count >= 5.0));
    }
}

#[test]
fn memory_returns_after_a_flood_of_connections() {
    const CONNECTION_COUNT: usize = 4000;
    const MAX_RETAINED_BYTES: f64 = 32e6;
    raise_descriptor_limit();
    let cluster = TestCluster::start_with(4, |spec| spec.api_limits.io_timeout_ms = 600_000);
    let api_url = cluster.get_api_url(0);
    let max_bytes = fetch_metric(&api_url, RESIDENT_BYTES).unwrap() + MAX_RETAINED_BYTES;
    let partial_header = format!("GET /v1/status HTTP/1.1\r\nx-padding: {}", "x".repeat(15_000));
    let mut connections: Vec<_> =
        (0..CONNECTION_COUNT).map(|_| open_request(&api_url, &partial_header)).collect();
    wait_for("the flood", || {
        let is_accepted = fetch_metric(&api_url, "tiercert_http_connections")? > CONNECTION_COUNT as f64;
        (is_accepted && fetch_metric(&api_url, RESIDENT_BYTES)? > max_bytes + MAX_RETAINED_BYTES / 2.0)
            .then_some(())
    });
    // The last connections stay, so that the heap cannot shrink from its end.
    connections.drain(..CONNECTION_COUNT - 10);
    wait_for("the release of memory", || {
        fetch_metric(&api_url, RESIDENT_BYTES).filter(|&bytes| bytes < max_bytes)
    });
}
