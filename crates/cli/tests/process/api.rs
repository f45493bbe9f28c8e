//! What the HTTP API of a real process does over time: its metrics, its memory and its stalled clients.

use std::{io::Read, net::TcpStream};

use tiercert_devnet::raise_descriptor_limit;

use crate::{
    probes::{RESIDENT_BYTES, fetch_metric, fetch_text, open_request},
    support::{TestCluster, create_transaction, send_request, wait_for},
};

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

#[test]
fn stalled_readers_and_uploads_refuse_nobody_and_answers_have_browser_headers() {
    let cluster = TestCluster::start_with(4, |spec| {
        (spec.block_interval_ms, spec.api_limits.io_timeout_ms) = (1000, 600_000)
    });
    let (api_url, height) = (cluster.get_api_url(0), cluster.save_large_block(0, 2_000_000));
    // The pipelined responses exceed the socket buffers.
    let requests = format!("GET /v1/blocks/{height} HTTP/1.1\r\nhost: localhost\r\n\r\n").repeat(8);
    let mut connections: Vec<_> = (0..3).map(|_| open_request(&api_url, &requests)).collect();
    connections.iter_mut().for_each(|connection| connection.read_exact(&mut [0]).unwrap());
    let header = "POST /v1/transactions HTTP/1.1\r\nhost: localhost\r\ncontent-length: 131072\r\n\r\n";
    connections.extend((0..64).map(|_| open_request(&api_url, &(header.to_owned() + &" ".repeat(131_000)))));
    for _ in 0..5 {
        assert_eq!(send_request(&format!("{api_url}/v1/blocks/{height}"), None).0, 200);
        let transaction = create_transaction(&"x".repeat(10_000));
        let (code, body) = send_request(&format!("{api_url}/v1/transactions"), Some(&transaction));
        assert!(matches!(code, 202 | 503), "{code}: {body}");
    }
    for path in ["/v1/status", "/v1/finality/latest", "/v1/blocks/99999"] {
        let response = fetch_text(&api_url, path).unwrap();
        for header in ["access-control-allow-origin: *", "cache-control: no-store"] {
            assert!(response.contains(header), "{path}: {response}");
        }
    }
}

#[test]
fn a_slow_upload_gets_a_retryable_error() {
    let cluster = TestCluster::start_with(4, |spec| spec.api_limits.io_timeout_ms = 1000);
    let request = "POST /v1/transactions HTTP/1.1\r\nhost: localhost\r\ncontent-length: 100\r\n\r\n{";
    let mut status_line = [0; 12];
    open_request(&cluster.get_api_url(0), request).read_exact(&mut status_line).unwrap();
    assert_eq!(String::from_utf8_lossy(&status_line), "HTTP/1.1 504");
}
