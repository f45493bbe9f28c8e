//! Clients that stop reading or sending take nothing from the others, and memory stays within its limits.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use futures::{future::join_all, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{body::Frame, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use tiercert_api::Limits;
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    client::{
        Reply, TEST_TIMEOUT, build_get, build_submission, connect_http1, connect_http2, read_until_closed,
        send_raw, wait_until,
    },
    validator::{Validator, build_transactions},
};

const REQUEST_BYTES: &str = "tiercert_http_request_bytes";
const RESPONSE_BYTES: &str = "tiercert_http_response_bytes";
/// The requests in progress that a server without streams and waits allows.
const MAX_SHORT_REQUESTS: usize = 4096;
/// A little more than the time after which a transfer counts as stalled.
const STALL_DURATION: Duration = Duration::from_millis(1100);

/// No timeout frees anything during a test.
fn build_limits() -> Limits {
    Limits { io_timeout_ms: 600_000, idle_timeout_ms: 600_000, ..Limits::default() }
}

#[tokio::test]
async fn readers_that_stall_on_full_blocks_refuse_nobody_and_can_continue() {
    let mut validator = Validator::start_with_limits(build_limits());
    let blocks: Vec<_> = (0..7).map(|index| build_transactions(32, 65_000 + index)).collect();
    blocks.iter().for_each(|transactions| drop(validator.save_block(None, transactions)));
    let mut stalled = Vec::new();
    for height in 1..=6 {
        let request = build_get(&format!("/v1/blocks/{height}"));
        stalled.push(match height % 2 {
            0 => connect_http1(validator.address).await.send_request(request).await.unwrap(),
            _ => connect_http2(validator.address, 65_535).await.send_request(request).await.unwrap(),
        });
    }
    let reply = validator.get("/v1/blocks/7").await;
    assert!(reply.parse::<Value>(200)["transactions"] == json!(blocks[6]));
    assert_eq!(reply.headers["content-length"], reply.text.len().to_string());
    let held_bytes = validator.get_metric(RESPONSE_BYTES).await.unwrap() as usize;
    assert!((1..=build_limits().max_response_bytes).contains(&held_bytes), "{held_bytes}");
    for (reply, transactions) in join_all(stalled.into_iter().map(Reply::read)).await.iter().zip(&blocks) {
        assert!(reply.parse::<Value>(200)["transactions"] == json!(transactions));
    }
    validator.wait_for_metric(RESPONSE_BYTES, 0.0).await;
}

#[tokio::test]
async fn unread_blocks_are_shared_and_bounded_and_replays_continue() {
    let mut validator =
        Validator::start_with_limits(Limits { max_response_bytes: 100_000, ..build_limits() });
    validator.save_block(None, &build_transactions(1, 40_000));
    validator.save_block(None, &build_transactions(1, 60_000));
    validator.save_empty_blocks(20);
    let (mut sender, mut unread) = (connect_http2(validator.address, 0).await, Vec::new());
    // The second block exceeds the whole limit, and so is held alone.
    for height in [1, 1, 2] {
        let response = sender.send_request(build_get(&format!("/v1/blocks/{height}"))).await.unwrap();
        let length: f64 = response.headers()["content-length"].to_str().unwrap().parse().unwrap();
        assert_eq!(
            (response.status().as_u16(), validator.get_metric(RESPONSE_BYTES).await),
            (200, Some(length))
        );
        unread.push(response);
    }
    let mut replay = validator.open_stream(build_get("/v1/finality/stream?from_height=1")).await;
    for height in 1..=22 {
        replay.expect_height(height).await;
    }
}

#[tokio::test]
async fn a_block_that_is_damaged_during_a_stall_ends_the_response_with_an_error() {
    let mut validator = Validator::start_with_limits(Limits { max_response_bytes: 0, ..build_limits() });
    let damaged = validator.save_block(None, &build_transactions(8, 60_000));
    validator.save_block(None, &build_transactions(1, 60_000));
    let mut sender = connect_http2(validator.address, 1024).await;
    let stalled = sender.send_request(build_get("/v1/blocks/1")).await.unwrap();
    validator.damage_storage(&damaged.full.signature.0);
    assert_eq!(validator.get("/v1/blocks/2").await.status, 200);
    assert!(stalled.into_body().collect().await.is_err());
}

#[tokio::test]
async fn stalled_uploads_are_discarded_for_others_and_count_only_what_has_arrived() {
    const STALLED_BYTES: usize = 128 << 10;
    let validator = Validator::start_with_limits(build_limits());
    let head = format!(
        "POST /v1/transactions HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n",
        STALLED_BYTES + 1
    );
    let mut sockets = Vec::new();
    // One client may hold three quarters of the 8 MiB.
    for count in 1..=48 {
        sockets.push(send_raw(&validator, &(head.clone() + &" ".repeat(STALLED_BYTES))).await);
        validator.wait_for_metric(REQUEST_BYTES, (count * STALLED_BYTES) as f64).await;
    }
    for payload_bytes in [8, 64 << 10] {
        assert_eq!(
            validator.send(build_submission("", &build_transactions(1, payload_bytes)[0])).await.status,
            202
        );
    }
    assert_eq!(validator.get_metric(REQUEST_BYTES).await, Some((46 * STALLED_BYTES) as f64));
    // The oldest upload was discarded, and the newest is parsed.
    for (mut socket, status) in [(sockets.remove(0), 429), (sockets.pop().unwrap(), 400)] {
        socket.write_all(b" ").await.unwrap();
        assert!(read_until_closed(socket).await.starts_with(&format!("HTTP/1.1 {status}")));
    }
    drop(sockets);
    validator.wait_for_metric(REQUEST_BYTES, 0.0).await;
}

#[tokio::test]
async fn a_body_above_the_whole_limit_is_refused() {
    let validator = Validator::start_with_limits(Limits { max_request_bytes: 1000, ..build_limits() });
    validator
        .send(build_submission("", &build_transactions(1, 1000)[0]))
        .await
        .assert_error(429, "overloaded");
    assert_eq!(validator.get_metric(REQUEST_BYTES).await, Some(0.0));
}

#[tokio::test]
async fn stalled_readers_are_reset_for_others_at_the_limit_of_requests() {
    let validator = Validator::start_with_limits(Limits { max_streams: 0, max_waits: 0, ..build_limits() });
    let mut sender = connect_http2(validator.address, 0).await;
    let responses =
        join_all((0..MAX_SHORT_REQUESTS).map(|_| sender.send_request(build_get("/v1/status")))).await;
    assert!(responses.iter().all(|response| response.as_ref().unwrap().status() == 200));
    sleep(STALL_DURATION).await;
    assert_eq!(validator.get("/v1/status").await.status, 200);
    for response in responses {
        assert!(timeout(TEST_TIMEOUT, response.unwrap().into_body().collect()).await.unwrap().is_err());
    }
    assert_eq!(sender.send_request(build_get("/v1/status")).await.unwrap().status(), 200);
}

#[tokio::test]
async fn stalled_uploads_are_reset_for_others_at_the_limit_of_requests() {
    let validator = Validator::start_with_limits(Limits { max_streams: 0, max_waits: 0, ..build_limits() });
    let socket = TokioIo::new(TcpStream::connect(validator.address).await.unwrap());
    let (mut sender, connection) = http2::handshake(TokioExecutor::new(), socket).await.unwrap();
    tokio::spawn(connection);
    let build_upload = || {
        let body = StreamBody::new(stream::pending::<Result<Frame<Bytes>, Infallible>>());
        build_submission("", &"").map(|_| BodyExt::boxed(body))
    };
    let build_status = || build_get("/v1/status").map(BodyExt::boxed);
    let uploads: Vec<_> = (1..MAX_SHORT_REQUESTS).map(|_| sender.send_request(build_upload())).collect();
    // The answer shows that the uploads have arrived. The next one takes the last request of the limit.
    Reply::read(sender.send_request(build_status()).await.unwrap()).await;
    let _last_upload = sender.send_request(build_upload());
    sleep(STALL_DURATION).await;
    assert_eq!(sender.send_request(build_status()).await.unwrap().status(), 200);
    assert!(timeout(TEST_TIMEOUT, join_all(uploads)).await.unwrap().iter().all(Result::is_err));
}

#[tokio::test]
async fn a_stalled_reader_is_closed_for_a_new_client_at_the_connection_limit() {
    let validator = Validator::start_with_limits(Limits { max_connections: 1, ..build_limits() });
    let mut sender = connect_http2(validator.address, 0).await;
    let _stalled = sender.send_request(build_get("/v1/status")).await.unwrap();
    wait_until("an answer", async || validator.get("/v1/status").await.status == 200).await;
}

#[tokio::test]
async fn a_body_that_is_damaged_during_a_stall_ends_the_response_with_an_error() {
    let mut validator = Validator::start_with_limits(Limits { max_response_bytes: 0, ..build_limits() });
    let mut transactions = build_transactions(8, 60_000);
    transactions[7].payload = "the last payload".into();
    validator.save_block(None, &transactions);
    validator.save_block(None, &build_transactions(1, 60_000));
    let mut sender = connect_http2(validator.address, 1024).await;
    let stalled = sender.send_request(build_get("/v1/blocks/1")).await.unwrap();
    validator.damage_storage(&transactions[7].payload);
    assert_eq!(validator.get("/v1/blocks/2").await.status, 200);
    assert!(stalled.into_body().collect().await.is_err());
}
