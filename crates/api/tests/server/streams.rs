//! Finality streams.

use std::time::Duration;

use tiercert_api::SteadyInstant;
use tiercert_types::{Height, Level, Record, State};

use crate::{
    client::{EventStream, TestRequest, build_get, connect_http2},
    validator::{Validator, build_health},
};

fn build_stream_request(query: &str, last_event_id: Option<&str>) -> TestRequest {
    let mut request = build_get(&format!("/v1/finality/stream?{query}"));
    if let Some(id) = last_event_id {
        request.headers_mut().insert("last-event-id", id.parse().unwrap());
    }
    request
}

#[tokio::test]
async fn a_stream_starts_after_the_last_event_id_else_at_from_height_else_at_the_latest_height() {
    let mut validator = Validator::start();
    let mut from_genesis = validator.open_stream(build_stream_request("", None)).await;
    validator.save_empty_blocks(5);
    from_genesis.expect_height(1).await;
    for (query, last_event_id, height) in [
        ("from_height=2", Some("3"), 4),
        ("from_height=2", None, 2),
        ("from_height=0", None, 1),
        ("", None, 5),
    ] {
        validator.open_stream(build_stream_request(query, last_event_id)).await.expect_height(height).await;
    }
    validator.send(build_stream_request("", Some("x"))).await.assert_error(400, "invalid_request");
}

#[tokio::test]
async fn a_stream_at_a_future_height_sends_heartbeats_until_that_height() {
    let mut validator = Validator::start();
    let mut stream = validator.open_stream(build_stream_request("from_height=3", None)).await;
    validator.save_empty_blocks(2);
    for _ in 0..2 {
        assert_eq!(stream.read_record().await.unwrap(), ": heartbeat");
    }
    validator.save_empty_blocks(1);
    stream.expect_height(3).await;
}

#[tokio::test]
async fn streams_are_consecutive_from_storage_into_live_heights_at_every_level() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(100);
    // With this window the server is blocked after a few events, so the reader falls back to storage.
    let mut sender = connect_http2(validator.address, 1024).await;
    let mut streams = Vec::new();
    for level in Level::ALL {
        let request = build_stream_request(&format!("level={level}&from_height=1"), None);
        streams.push((level, EventStream::new(sender.send_request(request).await.unwrap())));
    }
    for height in 1..=200 {
        if height % 2 == 0 {
            validator.save_empty_blocks(1);
        }
        for (level, stream) in &mut streams {
            let finality = stream.expect_height(height).await;
            if height % 20 == 0 {
                assert_eq!(validator.verifier.verify_finality(&finality, *level).unwrap(), *level);
            }
        }
    }
}

#[tokio::test]
async fn a_saved_certificate_that_jumps_covers_every_height_below_it() {
    let mut validator = Validator::start();
    let mut stream = validator.open_stream(build_stream_request("level=saved", None)).await;
    for _ in 0..3 {
        let block = validator.seal_block(None, &[]);
        validator.publish_level(&block, Level::Preliminary);
        validator.publish_level(&block, Level::Full);
        validator.writer.append(&[Record::Final(block)]).unwrap();
    }
    validator.ledger.publish_saved(validator.chain.certify_saved(Height(3)));
    for height in 1..=3 {
        validator.verifier.verify_finality(&stream.expect_height(height).await, Level::Saved).unwrap();
    }
}

#[tokio::test]
async fn a_validator_that_is_not_ready_ends_streams_after_the_heights_that_it_has() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(2);
    for (state, code) in [(State::NoQuorum, "no_quorum"), (State::Syncing, "syncing")] {
        validator.set_state(State::Ready);
        let live = validator.open_stream(build_stream_request("from_height=3", None)).await;
        validator.set_state(state);
        live.expect_error(code).await;
        let mut replay = validator.open_stream(build_stream_request("from_height=2", None)).await;
        replay.expect_height(2).await;
        replay.expect_error(code).await;
        for query in ["", "from_height=3"] {
            validator.send(build_stream_request(query, None)).await.assert_error(503, code);
        }
    }
}

/// The protocol thread may be paused, or blocked by a hung disk, so nothing signals the expiry.
#[tokio::test]
async fn readiness_expires_without_the_protocol_thread() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(2);
    let live = validator.open_stream(build_stream_request("from_height=3", None)).await;
    validator.ledger.set_health(&build_health(None), SteadyInstant::now());
    live.expect_error("no_quorum").await;
    for path in ["/v1/finality/latest", "/health/ready"] {
        validator.get(path).await.assert_error(503, "no_quorum");
    }
    validator.set_state(State::Ready);
    assert_eq!(validator.get("/v1/finality/latest").await.status, 200);
}

#[tokio::test]
async fn shutdown_ends_streams_with_an_error_event() {
    let mut validator = Validator::start();
    let stream = validator.open_stream(build_stream_request("", None)).await;
    validator.stop();
    stream.expect_error("syncing").await;
}

/// A reader without flow-control credit suspends the stream, as a pause of the process does.
#[tokio::test]
async fn a_heartbeat_that_is_overdue_is_not_sent_after_the_loss_of_the_quorum() {
    let mut validator = Validator::start();
    validator.save_empty_blocks(10);
    let mut sender = connect_http2(validator.address, 64).await;
    let request = build_stream_request("from_height=1", None);
    let mut stream = EventStream::new(sender.send_request(request).await.unwrap());
    stream.expect_height(1).await;
    tokio::time::sleep(Duration::from_millis(1200)).await;
    validator.set_state(State::NoQuorum);
    // These events may have been produced before the loss.
    for height in 2..=3 {
        stream.expect_height(height).await;
    }
    while let Some(record) = stream.read_record().await {
        assert_ne!(record, ": heartbeat");
    }
}

/// A small window makes each chunk take longer than the heartbeat interval, as a busy connection does.
#[tokio::test]
async fn a_stream_whose_chunks_are_slow_gets_events_between_its_heartbeats() {
    let mut validator = Validator::start();
    let mut sender = connect_http2(validator.address, 8).await;
    validator.save_empty_blocks(15);
    let request = build_stream_request("from_height=1", None);
    let mut stream = EventStream::new(sender.send_request(request).await.unwrap());
    let mut heartbeat_count = 0;
    for _ in 0..7 {
        heartbeat_count += usize::from(stream.read_record().await.unwrap() == ": heartbeat");
        tokio::time::sleep(Duration::from_millis(1100)).await;
    }
    assert!(heartbeat_count <= 2, "{heartbeat_count}");
}
