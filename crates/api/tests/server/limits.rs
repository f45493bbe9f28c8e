//! Clients that are slow, idle or too many are refused or disconnected, and healthy clients continue.

use std::{
    fs,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use http_body_util::BodyExt;
use tiercert_api::Limits;
use tiercert_types::State;
use tokio::time::sleep;

use crate::{
    client::{
        Reply, build_get, build_request, build_submission, connect_http1, connect_http2, read_until_closed,
        send_raw, wait_until,
    },
    outcomes::set_client,
    validator::{Validator, build_transactions},
};

const STREAM_PATH: &str = "/v1/finality/stream";

#[tokio::test]
async fn waits_and_streams_on_every_thread_get_one_publication_and_leave_nothing() {
    let (mut validator, transactions) = (Validator::start(), build_transactions(1, 8));
    let (mut waits, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..16 {
        waits.push(validator.spawn_request(build_submission("?wait=saved", &transactions[0])));
        streams.push(validator.open_stream(build_get("/v1/finality/stream?from_height=1")).await);
    }
    validator.wait_for_submissions(16).await;
    let thread_count = Limits::default().max_threads.min(thread::available_parallelism().unwrap().get() / 2);
    let tasks = fs::read_dir("/proc/self/task").unwrap();
    let names =
        Vec::from_iter(tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("comm")).ok()));
    assert!((1..thread_count).all(|index| names.contains(&format!("http-{index}\n"))), "{names:?}");
    validator.save_block(None, &transactions);
    for (wait, mut stream) in waits.into_iter().zip(streams) {
        assert_eq!(wait.await.unwrap().status, 200);
        stream.expect_height(1).await;
    }
    validator.wait_for_metric("tiercert_http_waits", 0.0).await;
    validator.wait_for_metric("tiercert_http_streams", 0.0).await;
}

#[tokio::test]
async fn streams_and_waits_past_their_limits_are_refused_until_a_client_disconnects() {
    let mut validator =
        Validator::start_with_limits(Limits { max_streams: 1, max_waits: 1, ..Limits::default() });
    let transactions = build_transactions(2, 8);
    let mut stream = validator.open_stream(build_get(STREAM_PATH)).await;
    let wait = validator.spawn_request(build_submission("?wait=full&timeout_ms=120000", &transactions[0]));
    wait_until("the submission", async || !validator.protocol.lock().submitted_ids.is_empty()).await;
    assert!(validator.get(STREAM_PATH).await.assert_error(429, "overloaded").contains("1 streams"));
    validator.send(build_submission("?wait=full", &transactions[1])).await.assert_error(429, "overloaded");
    assert_eq!(validator.protocol.lock().submitted_ids.len(), 1);
    validator.save_empty_blocks(1);
    stream.expect_height(1).await;
    drop(stream);
    wait.abort();
    validator.wait_for_metric("tiercert_http_streams", 0.0).await;
    validator.wait_for_metric("tiercert_http_waits", 0.0).await;
}

#[tokio::test]
async fn a_connection_past_the_limit_is_refused_while_all_others_are_busy() {
    let mut validator = Validator::start_with_limits(Limits { max_connections: 2, ..Limits::default() });
    let mut streams = [
        validator.open_stream(build_get(STREAM_PATH)).await,
        validator.open_stream(build_get(STREAM_PATH)).await,
    ];
    assert!(validator.get("/v1/status").await.assert_error(429, "overloaded").contains("2 connections"));
    assert_eq!(validator.get("/health/live").await.status, 200);
    validator.save_empty_blocks(1);
    for stream in &mut streams {
        stream.expect_height(1).await;
    }
}

#[tokio::test]
async fn light_client_displaces_busy_connections_of_one_that_has_all() {
    let validator = Validator::start_with_limits(Limits { max_connections: 8, ..Limits::default() });
    let mut streams = Vec::new();
    for client in [[1; 8].as_slice(), &[2; 3]].concat() {
        streams.push(validator.open_stream(set_client(build_get(STREAM_PATH), client)).await);
    }
    for client in [1, 2] {
        validator.send(set_client(build_get("/v1/status"), client)).await.assert_error(429, "overloaded");
    }
    assert_eq!(validator.send(set_client(build_get("/v1/status"), 3)).await.status, 200);
}

#[tokio::test]
async fn metrics_are_served_past_the_connection_limit() {
    let validator = Validator::start_with_limits(Limits { max_connections: 1, ..Limits::default() });
    let _stream = validator.open_stream(build_get(STREAM_PATH)).await;
    for _ in 0..40 {
        assert_eq!(validator.get_metric("tiercert_http_connections").await, Some(1.0));
    }
    validator.get("/health/ready").await.assert_error(429, "overloaded");
}

#[tokio::test]
async fn unread_metrics_past_the_connection_limit_are_bounded() {
    let limits = Limits { max_connections: 1, io_timeout_ms: 600_000, ..Limits::default() };
    let validator = Validator::start_with_limits(limits);
    let _stream = validator.open_stream(build_get(STREAM_PATH)).await;
    let (mut sender, mut responses) = (connect_http2(validator.address, 0).await, Vec::new());
    for _ in 0..20 {
        responses.push(sender.send_request(build_get("/metrics")).await.unwrap());
    }
    let statuses = Vec::from_iter(responses.iter().map(|response| response.status().as_u16()));
    assert_eq!(statuses, [&[200; 16][..], &[429; 4]].concat());
}

#[tokio::test]
async fn idle_and_slow_connections_are_evicted_for_a_new_client_before_established_ones() {
    let limits = Limits { max_connections: 8, io_timeout_ms: 120_000, ..Limits::default() };
    let mut validator = Validator::start_with_limits(limits);
    let mut stream = validator.open_stream(build_get(STREAM_PATH)).await;
    let mut established = connect_http1(validator.address).await;
    Reply::read(established.send_request(build_get("/v1/status")).await.unwrap()).await;
    let partial_body = "POST /v1/transactions HTTP/1.1\r\ncontent-length: 9\r\n\r\n{";
    let mut sockets = Vec::new();
    for text in [partial_body, "GET /v1/sta", ""].repeat(2) {
        sockets.push(send_raw(&validator, text).await);
    }
    let mut streams = Vec::new();
    wait_until("six new streams", async || {
        sleep(Duration::from_millis(300)).await;
        let response = connect_http1(validator.address).await.send_request(build_get(STREAM_PATH)).await;
        streams.extend(response.ok().filter(|response| response.status() == 200));
        streams.len() == 6
    })
    .await;
    for socket in sockets {
        assert_eq!(read_until_closed(socket).await, "");
    }
    assert_eq!(established.send_request(build_get("/v1/status")).await.unwrap().status(), 200);
    validator.save_empty_blocks(1);
    stream.expect_height(1).await;
}

#[tokio::test]
async fn a_burst_of_idle_connections_does_not_lock_out_new_clients() {
    let limits = Limits { max_connections: 64, io_timeout_ms: 120_000, ..Limits::default() };
    let validator = Validator::start_with_limits(limits);
    let mut sockets = Vec::new();
    for _ in 0..200 {
        sockets.push(send_raw(&validator, "").await);
    }
    wait_until("an answer", async || validator.get("/v1/status").await.status == 200).await;
    wait_until("the evictions", async || {
        validator.get_metric("tiercert_http_evicted_connections_total").await >= Some(100.0)
    })
    .await;
}

#[tokio::test]
async fn silent_slow_and_idle_connections_time_out_while_streams_stay_open() {
    let limits = Limits { io_timeout_ms: 1000, idle_timeout_ms: 2000, ..Limits::default() };
    let mut validator = Validator::start_with_limits(limits);
    let mut stream = validator.open_stream(build_get(STREAM_PATH)).await;
    let mut cases = Vec::new();
    for (text, expected) in [
        ("", ""),
        ("GET /v1/sta", ""),
        ("GET /v1/status HTTP/1.1\r\n\r\n", "\"ready\""),
        ("POST /v1/transactions HTTP/1.1\r\ncontent-length: 9\r\n\r\n{", "did not arrive within 1000 ms"),
    ] {
        cases.push((send_raw(&validator, text).await, expected));
    }
    for (socket, expected) in cases {
        let response = read_until_closed(socket).await;
        assert!(response.contains(expected) && response.is_empty() == expected.is_empty(), "{response}");
    }
    validator.save_empty_blocks(1);
    stream.expect_height(1).await;
}

#[tokio::test]
async fn subscribers_that_never_read_are_disconnected_over_both_http_versions() {
    let mut validator = Validator::start_with_limits(Limits { io_timeout_ms: 2000, ..Limits::default() });
    validator.save_empty_blocks(600);
    let path = format!("{STREAM_PATH}?from_height=1");
    let _http1_socket = send_raw(&validator, &format!("GET {path} HTTP/1.1\r\n\r\n")).await;
    let mut http2_sender = connect_http2(validator.address, 0).await;
    let http2_response = http2_sender.send_request(build_get(&path)).await.unwrap();
    let mut healthy = validator.open_stream(build_get(STREAM_PATH)).await;
    validator.wait_for_metric("tiercert_http_streams", 1.0).await;
    // Over HTTP/2, only the stream is reset.
    assert!(http2_response.into_body().collect().await.is_err());
    validator.wait_for_metric("tiercert_http_evicted_connections_total", 1.0).await;
    validator.wait_for_metric("tiercert_http_response_bytes", 0.0).await;
    validator.save_empty_blocks(1);
    healthy.expect_height(600).await;
    healthy.expect_height(601).await;
}

#[tokio::test]
async fn an_oversized_body_is_refused_whether_it_is_declared_chunked_or_sent_over_http2() {
    let validator = Validator::start();
    let head = "POST /v1/transactions HTTP/1.1\r\nconnection: close\r\n";
    let chunks = format!("10000\r\n{}\r\n", " ".repeat(0x10000)).repeat(3);
    for text in [
        format!("{head}content-length: 99999999999\r\n\r\n"),
        format!("{head}content-length: 200000\r\nexpect: 100-continue\r\n\r\n"),
        format!("{head}transfer-encoding: chunked\r\n\r\n{chunks}0\r\n\r\n"),
    ] {
        let response = read_until_closed(send_raw(&validator, &text).await).await;
        assert!(response.starts_with("HTTP/1.1 413") && response.contains("\"too_large\""), "{response}");
    }
    let request = build_request("POST", "/v1/transactions", vec![b' '; 2 << 20]);
    let response = connect_http2(validator.address, 65_535).await.send_request(request).await.unwrap();
    Reply::read(response).await.assert_error(413, "too_large");
}

#[tokio::test]
async fn a_stalled_protocol_thread_leads_to_refusals_while_reads_continue() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(1);
    let (_resume_sender, resume) = mpsc::channel::<()>();
    validator.protocol.lock().on_command = Some(Box::new(move || assert!(resume.recv().is_err())));
    assert_eq!(validator.get_metric("tiercert_protocol_responsive").await, Some(0.0));
    assert_eq!(validator.get("/v1/finality/1?level=preliminary").await.status, 200);
    let mut sender = connect_http2(validator.address, 65_535).await;
    let submissions =
        build_transactions(300, 8).into_iter().map(|item| build_submission("?timeout_ms=0", &item));
    let mut statuses = Vec::new();
    for response in submissions.map(|submission| sender.send_request(submission)).collect::<Vec<_>>() {
        statuses.push(response.await.unwrap().status().as_u16());
    }
    statuses.sort_unstable();
    // The command channel holds 256 submissions, whose outcome is unknown.
    assert_eq!(statuses, [[429].repeat(44), [504].repeat(256)].concat());
    assert_eq!(validator.get_metric("tiercert_protocol_responsive").await, Some(0.0));
}

#[tokio::test]
async fn a_wait_for_a_stalled_protocol_thread_ends_with_its_timeout_or_with_the_readiness() {
    let validator = Validator::start();
    let (_resume_sender, resume) = mpsc::channel::<()>();
    validator.protocol.lock().on_command = Some(Box::new(move || assert!(resume.recv().is_err())));
    let transactions = build_transactions(2, 8);
    let long_wait =
        validator.spawn_request(build_submission("?wait=full&timeout_ms=120000", &transactions[0]));
    let start = Instant::now();
    validator
        .send(build_submission("?wait=full&timeout_ms=100", &transactions[1]))
        .await
        .assert_error(504, "timeout");
    assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
    validator.set_state(State::NoQuorum);
    assert!(long_wait.await.unwrap().assert_error(504, "timeout").contains("cannot reach a quorum"));
}
