//! One client of a proxy's HTTP/2 connection cannot end the requests of the others.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use http_body_util::BodyExt;
use tiercert_api::Limits;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{
    client::{EventStream, TEST_TIMEOUT, build_get, connect_http2, send_raw},
    frames::{
        CONTINUATION, DATA, END_HEADERS, END_STREAM, Frame, GOAWAY, HEADERS, PADDED, RST_STREAM, SETTINGS,
        WINDOW_UPDATE, build_headers, encode_connection, encode_frame,
    },
    validator::{Validator, build_transactions},
};

const EVICTIONS: &str = "tiercert_http_evicted_connections_total";
const STREAM_PATH: &str = "/v1/finality/stream";

/// Sends `frames` on each of `stream_count` streams at once, and reads until each has a frame of `expected_kind`.
async fn exchange_frames(validator: &Validator, stream_count: u32, frames: &[Frame], expected_kind: u8) {
    let mut socket = send_raw(validator, "").await;
    exchange_bytes(&mut socket, &encode_connection(stream_count, frames), stream_count, expected_kind).await;
}

async fn exchange_bytes(socket: &mut TcpStream, bytes: &[u8], stream_count: u32, expected_kind: u8) {
    let (mut reader, mut writer) = socket.split();
    let read_replies = async {
        let (mut header, mut reply_count) = ([0; 9], 0);
        while reply_count < stream_count {
            reader.read_exact(&mut header).await?;
            let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            reader.read_exact(&mut payload).await?;
            assert_ne!(header[3], GOAWAY, "the server closed the connection: {:?}", Bytes::from(payload));
            reply_count += u32::from(header[3] == expected_kind);
        }
        Ok(())
    };
    let exchange = async { tokio::try_join!(writer.write_all(bytes), read_replies) };
    timeout(TEST_TIMEOUT, exchange).await.unwrap().unwrap();
}

#[tokio::test]
async fn an_unread_response_is_reset_and_its_connection_serves_the_other_streams() {
    // The second block fits into one chunk, so that its response is complete when it stalls.
    for payload_bytes in [60_000, 6000] {
        let mut validator = Validator::start_with_limits(Limits { io_timeout_ms: 2000, ..Limits::default() });
        validator.save_block(None, &build_transactions(1, payload_bytes));
        let mut sender = connect_http2(validator.address, 8192).await;
        let mut stream = EventStream::new(sender.send_request(build_get(STREAM_PATH)).await.unwrap());
        stream.expect_height(1).await;
        let unread = sender.send_request(build_get("/v1/blocks/1")).await.unwrap();
        for _ in 0..5 {
            assert_eq!(stream.read_record().await.unwrap(), ": heartbeat");
        }
        assert!(unread.into_body().collect().await.is_err());
        validator.save_empty_blocks(1);
        stream.expect_height(2).await;
        assert_eq!(validator.get_metric(EVICTIONS).await, Some(0.0));
    }
}

#[tokio::test]
async fn a_connection_with_a_stalled_and_a_healthy_stream_is_kept_at_the_connection_limit() {
    let limits = Limits { max_connections: 1, io_timeout_ms: 600_000, ..Limits::default() };
    let mut validator = Validator::start_with_limits(limits);
    validator.save_block(None, &build_transactions(1, 60_000));
    let mut sender = connect_http2(validator.address, 8192).await;
    let mut stream = EventStream::new(sender.send_request(build_get(STREAM_PATH)).await.unwrap());
    stream.expect_height(1).await;
    let _unread = sender.send_request(build_get("/v1/blocks/1")).await.unwrap();
    for _ in 0..3 {
        assert_eq!(stream.read_record().await.unwrap(), ": heartbeat");
        validator.get("/v1/status").await.assert_error(429, "overloaded");
    }
}

#[tokio::test]
async fn any_number_of_invalid_urls_resets_only_their_streams() {
    let request = build_headers("GET", "/v1/status?name=<a>", 0, END_STREAM);
    exchange_frames(&Validator::start(), 2000, &[request], RST_STREAM).await;
}

#[tokio::test]
async fn a_burst_of_small_bodies_is_answered() {
    let frames =
        [build_headers("POST", "/v1/transactions", 0, 0), (DATA, 0, vec![b'{']), (DATA, END_STREAM, vec![])];
    exchange_frames(&Validator::start(), 8000, &frames, HEADERS).await;
}

#[tokio::test]
async fn a_stream_on_its_own_connection_is_charged_by_the_size_of_its_header() {
    const STREAM_COUNT: usize = 20;
    let validator = Validator::start();
    let open_stream = async |_| {
        let mut request = build_get(STREAM_PATH);
        request.headers_mut().insert("authorization", "x".repeat(1024).parse().unwrap());
        connect_http2(validator.address, 65_535).await.send_request(request).await.unwrap()
    };
    let _streams = join_all((0..STREAM_COUNT).map(open_stream)).await;
    let used_bytes = validator.get_metric("tiercert_http_connection_bytes").await.unwrap() as usize;
    let limits = Limits::default();
    assert!(used_bytes / STREAM_COUNT < limits.max_connection_bytes / limits.max_streams, "{used_bytes}");
}

#[tokio::test]
async fn a_connection_whose_socket_is_always_full_is_not_charged_for_its_past() {
    let limits = Limits { max_connection_bytes: 4 << 20, ..Limits::default() };
    let mut validator = Validator::start_with_limits(limits);
    validator.save_block(None, &build_transactions(1, 6000));
    let mut socket = send_raw(&validator, "").await;
    let (request, mut stream_id) = (build_headers("GET", "/v1/blocks/1", 0, END_STREAM), 1);
    let mut bytes = encode_connection(0, &[]);
    let window = (1u32 << 30).to_be_bytes();
    bytes.extend(encode_frame(&(SETTINGS, 0, [&[0, 4][..], &window].concat()), 0));
    bytes.extend(encode_frame(&(WINDOW_UPDATE, 0, window.into()), 0));
    let mut request_count = 64;
    while stream_id < 6000 {
        for _ in 0..std::mem::take(&mut request_count) {
            bytes.extend(encode_frame(&request, stream_id));
            stream_id += 2;
        }
        socket.write_all(&std::mem::take(&mut bytes)).await.unwrap();
        let mut header = [0; 9];
        timeout(TEST_TIMEOUT, socket.read_exact(&mut header)).await.unwrap().unwrap();
        socket.read_exact(&mut vec![0; u16::from_be_bytes([header[1], header[2]]).into()]).await.unwrap();
        if header[3] == DATA && header[..3] != [0; 3] {
            request_count = 1;
            // The reader is slower than the server.
            tokio::time::sleep(Duration::from_micros(1)).await;
        }
    }
    assert_eq!(validator.get_metric(EVICTIONS).await, Some(0.0));
}

#[tokio::test]
async fn an_invalid_byte_in_a_header_resets_only_its_stream() {
    let mut request = build_headers("GET", "/v1/status", 0, END_STREAM);
    request.2.extend(b"\x00\x01x\x01\x01");
    exchange_frames(&Validator::start(), 2, &[request], RST_STREAM).await;
}

#[tokio::test]
async fn every_kind_of_invalid_field_resets_only_its_stream() {
    let validator = Validator::start();
    let fields: [&[u8]; 7] = [
        b"\x04\x02/\xff",
        b"\x01\x01\xff",
        b"\x02\x03G T",
        b"\x00\x01X\x00",
        b"\x00\x00\x00",
        b"\x00\x02:x\x00",
        b"\x40\x01x\x01\x7f\xbe",
    ];
    for field in fields {
        let mut request = build_headers("POST", "/v1/transactions", 0, 0);
        request.2.extend(field);
        exchange_frames(&validator, 200, &[request, (DATA, END_STREAM, vec![b'{'])], RST_STREAM).await;
    }
}

#[tokio::test]
async fn an_upgrade_header_before_a_continuation_frame_resets_only_its_stream() {
    let fields = [&build_headers("GET", "/v1/status", 0, 0).2[..], b"\x00\x07upgrade\x09websocket"].concat();
    let frames = [(HEADERS, END_STREAM, fields), (CONTINUATION, END_HEADERS, vec![0x90])];
    exchange_frames(&Validator::start(), 200, &frames, RST_STREAM).await;
}

/// HAProxy 2.6 sends that instead of a request with an `Upgrade` header.
#[tokio::test]
async fn the_reset_of_an_unopened_stream_is_ignored() {
    let reset = encode_frame(&(RST_STREAM, 0, vec![0, 0, 0, 2]), 1);
    let request = encode_frame(&build_headers("GET", "/v1/status", 0, END_STREAM), 3);
    let (validator, bytes) = (Validator::start(), &[encode_connection(0, &[]), reset, request].concat());
    exchange_bytes(&mut send_raw(&validator, "").await, bytes, 1, HEADERS).await;
}

#[tokio::test]
async fn an_oversized_header_gets_431_and_its_connection_serves_the_next_request() {
    let validator = Validator::start();
    let mut sender = connect_http2(validator.address, 65_535).await;
    for (value_bytes, expected_status) in [(17_000, 431), (70_000, 431), (16_000, 200)] {
        let value = Vec::from_iter((b'!'..=u8::MAX).filter(|&byte| byte != 0x7f).cycle().take(value_bytes));
        let mut request = build_get("/v1/status");
        request.headers_mut().insert("cookie", value.try_into().unwrap());
        assert_eq!(sender.send_request(request).await.unwrap().status(), expected_status);
    }
}

#[tokio::test]
async fn trailers_of_a_reset_stream_leave_the_connection_open() {
    let validator = Validator::start();
    let mut socket = send_raw(&validator, "").await;
    let requests = encode_connection(200, &[build_headers("POST", "/?<", 0, 0)]);
    exchange_bytes(&mut socket, &requests, 200, RST_STREAM).await;
    // The library remembers a stream for 5 s after its reset.
    tokio::time::sleep(Duration::from_secs(6)).await;
    let trailers = (HEADERS, END_HEADERS | END_STREAM, vec![0x90]);
    let mut bytes = Vec::from_iter((0..200).flat_map(|index| encode_frame(&trailers, 2 * index + 1)));
    bytes.extend(encode_frame(&build_headers("GET", "/v1/status", 0, END_STREAM), 401));
    exchange_bytes(&mut socket, &bytes, 1, HEADERS).await;
}

async fn exchange_body_frames(frame_bytes: usize) {
    let mut frames = vec![build_headers("POST", "/v1/transactions", 0, 0)];
    // Large frames enlarge the library's read buffer.
    frames.extend(vec![(DATA, 0, vec![b' '; 16_384]); 3]);
    frames.extend(vec![(DATA, 0, vec![b' '; frame_bytes]); 20_000]);
    frames.push((DATA, END_STREAM, vec![]));
    exchange_frames(&Validator::start(), 2, &frames, HEADERS).await;
}

#[tokio::test]
async fn a_body_with_empty_frames_is_answered() {
    exchange_body_frames(0).await;
}

#[tokio::test]
async fn a_body_in_single_bytes_is_answered() {
    exchange_body_frames(1).await;
}

#[tokio::test]
async fn any_number_of_cancelled_uploads_leaves_the_connection_open() {
    let frames = [
        build_headers("POST", "/v1/transactions", 0, 0),
        (DATA, 0, vec![b'{']),
        (RST_STREAM, 0, vec![0, 0, 0, 8]),
    ];
    let request = encode_frame(&build_headers("GET", "/v1/status", 0, END_STREAM), 40_001);
    let (validator, bytes) = (Validator::start(), &[encode_connection(20_000, &frames), request].concat());
    exchange_bytes(&mut send_raw(&validator, "").await, bytes, 1, HEADERS).await;
}

/// Each request has a small frame of an unfinished body, and follows the reset of the previous one.
async fn exchange_refused_uploads(headers: Frame) {
    let validator = Validator::start();
    let mut socket = send_raw(&validator, "").await;
    socket.set_nodelay(true).unwrap();
    let stream_window = encode_frame(&(SETTINGS, 0, vec![0, 4, 0, 1, 0, 0]), 0);
    socket.write_all(&[encode_connection(0, &[]), stream_window].concat()).await.unwrap();
    for stream_id in (1..).step_by(2).take(2500) {
        let frames = [&headers, &(DATA, 0, vec![b'{'])].map(|frame| encode_frame(frame, stream_id));
        let credit = encode_frame(&(WINDOW_UPDATE, 0, 1024u32.to_be_bytes().into()), 0);
        exchange_bytes(&mut socket, &[frames.concat(), credit].concat(), 1, RST_STREAM).await;
    }
}

#[tokio::test]
async fn any_number_of_uploads_to_invalid_urls_leaves_the_connection_open() {
    exchange_refused_uploads(build_headers("POST", "/v1/transactions?name=<a>", 0, 0)).await;
}

#[tokio::test]
async fn any_number_of_oversized_uploads_leaves_the_connection_open() {
    // The responses to the last two have no body.
    for method in ["POST", "OPTIONS", "HEAD"] {
        exchange_refused_uploads(build_oversized_upload(method)).await;
    }
}

fn build_oversized_upload(method: &str) -> Frame {
    let mut headers = build_headers(method, "/v1/transactions", 0, 0);
    // Literals for `content-length`, whose name is at index 28 of HPACK's static table, and for a preflight.
    headers.2.extend(b"\x0f\x0d\x09100000000\0\x06origin\x01a\0\x1daccess-control-request-method\x03GET");
    headers
}

#[tokio::test]
async fn an_upload_whose_refusal_is_unread_does_not_hold_the_connection_window() {
    let mut frames = vec![build_oversized_upload("POST")];
    // Twice the window, so the server must return credit, or it closes the connection.
    frames.extend(vec![(DATA, 0, vec![b' '; 16_384]); 128]);
    let request = encode_frame(&build_headers("GET", "/v1/status", 0, END_STREAM), 3);
    let validator = Validator::start_with_limits(Limits { io_timeout_ms: 600_000, ..Limits::default() });
    let mut socket = send_raw(&validator, "").await;
    exchange_bytes(&mut socket, &encode_connection(0, &[]), 1, WINDOW_UPDATE).await;
    // The server's stream window applies once its settings are acknowledged.
    let mut bytes = encode_frame(&(SETTINGS, 1, vec![]), 0);
    bytes.extend(frames.iter().flat_map(|frame| encode_frame(frame, 1)).chain(request));
    exchange_bytes(&mut socket, &bytes, 2, HEADERS).await;
}

#[tokio::test]
async fn a_refused_head_request_gets_no_body() {
    // The stream has no window for a body, so its reset shows that the response has ended without one.
    let validator = Validator::start_with_limits(Limits { io_timeout_ms: 600_000, ..Limits::default() });
    exchange_frames(&validator, 1, &[build_oversized_upload("HEAD")], RST_STREAM).await;
}

#[tokio::test]
async fn any_number_of_tunnel_requests_leaves_the_connection_open() {
    // The literals `:method` and `:authority`.
    exchange_refused_uploads((HEADERS, END_HEADERS, b"\x02\x07CONNECT\x01\x03a:1".into())).await;
}

/// Sends `frames` on each of `stream_count` streams, in batches that each follow the resets of the previous one.
async fn exchange_batches(validator: &Validator, stream_count: u32, frames: &[Frame]) {
    const BATCH_LENGTH: u32 = 40;
    let mut socket = send_raw(validator, "").await;
    socket.set_nodelay(true).unwrap();
    // Until its first valid request, a connection lasts only `io_timeout_ms`.
    let request = encode_connection(1, &[build_headers("HEAD", "/v1/status", 0, END_STREAM)]);
    exchange_bytes(&mut socket, &request, 1, HEADERS).await;
    for first_index in (1..=stream_count).step_by(BATCH_LENGTH as usize) {
        let mut bytes = Vec::new();
        for index in first_index..first_index + BATCH_LENGTH {
            bytes.extend(frames.iter().flat_map(|frame| encode_frame(frame, 2 * index + 1)));
        }
        exchange_bytes(&mut socket, &bytes, BATCH_LENGTH, RST_STREAM).await;
    }
}

#[tokio::test]
async fn any_number_of_uploads_with_oversized_headers_leaves_the_connection_open() {
    let frames = [build_headers("POST", "/v1/transactions", 300, 0), (DATA, 0, vec![b'{'])];
    exchange_batches(&Validator::start(), 50_000, &frames).await;
}

#[tokio::test]
async fn frames_beyond_the_content_length_leave_the_connection_open() {
    let mut frames = vec![build_headers("POST", "/v1/transactions", 0, 0)];
    frames[0].2.extend(b"\x0f\x0d\x011");
    frames.extend(vec![(DATA, 0, vec![b' ']); 100]);
    exchange_frames(&Validator::start(), 200, &frames, RST_STREAM).await;
}

#[tokio::test]
async fn any_rate_of_invalid_requests_leaves_the_connection_open() {
    let limits = Limits { max_connection_bytes: 32 << 20, ..Limits::default() };
    let request = build_headers("GET", "/v1/status?name=<a>", 0, END_STREAM);
    exchange_batches(&Validator::start_with_limits(limits), 20_000, &[request]).await;
}

#[tokio::test]
async fn padded_empty_frames_are_ignored_and_their_credit_is_returned() {
    const FRAME_COUNT: usize = 200;
    let validator = Validator::start();
    let mut socket = send_raw(&validator, "").await;
    exchange_bytes(&mut socket, &encode_connection(0, &[]), 1, WINDOW_UPDATE).await;
    let mut frames = vec![build_headers("POST", "/v1/transactions", 0, 0)];
    frames.extend(vec![(DATA, PADDED, [vec![255], vec![0; 255]].concat()); FRAME_COUNT]);
    frames.push((DATA, END_STREAM, vec![]));
    socket.write_all(&Vec::from_iter(frames.iter().flat_map(|frame| encode_frame(frame, 1)))).await.unwrap();
    let (mut header, mut credit_bytes, mut has_response) = ([0; 9], 0, false);
    while !has_response || credit_bytes < FRAME_COUNT * 256 {
        timeout(TEST_TIMEOUT, socket.read_exact(&mut header)).await.unwrap().unwrap();
        let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
        socket.read_exact(&mut payload).await.unwrap();
        assert!(!matches!(header[3], GOAWAY | RST_STREAM), "unexpected error: {:?}", Bytes::from(payload));
        has_response |= header[3] == HEADERS;
        if header[3..] == [WINDOW_UPDATE, 0, 0, 0, 0, 0] {
            credit_bytes += u32::from_be_bytes(payload.try_into().unwrap()) as usize;
        }
    }
    assert_eq!(credit_bytes, FRAME_COUNT * 256);
}

/// HAProxy holds the body back for 200 ms if an empty frame ends it.
#[tokio::test]
async fn the_last_chunk_of_a_response_ends_its_stream() {
    let mut validator = Validator::start();
    validator.save_block(None, &build_transactions(1, 20_000));
    for path in ["/v1/status", "/v1/blocks/1"] {
        let mut socket = send_raw(&validator, "").await;
        let mut bytes = encode_connection(1, &[build_headers("GET", path, 0, END_STREAM)]);
        bytes.extend(encode_frame(&(WINDOW_UPDATE, 0, 65_535u32.to_be_bytes().into()), 1));
        socket.write_all(&bytes).await.unwrap();
        let mut header = [0; 9];
        while header[3..5] != [DATA, END_STREAM] {
            timeout(TEST_TIMEOUT, socket.read_exact(&mut header)).await.unwrap().unwrap();
            socket.read_exact(&mut vec![0; u16::from_be_bytes([header[1], header[2]]).into()]).await.unwrap();
        }
        assert_ne!(header[..3], [0; 3], "the last frame of {path} is empty");
    }
}

#[tokio::test]
async fn an_upload_that_expects_100_continue_gets_it() {
    let validator = Validator::start_with_limits(Limits { io_timeout_ms: 600_000, ..Limits::default() });
    let (mut socket, mut request) =
        (send_raw(&validator, "").await, build_headers("POST", "/v1/transactions", 0, 0));
    request.2.extend(b"\0\x06expect\x0c100-Continue");
    exchange_bytes(&mut socket, &encode_connection(1, &[request]), 1, HEADERS).await;
    exchange_bytes(&mut socket, &encode_frame(&(DATA, END_STREAM, vec![b'{']), 1), 1, HEADERS).await;
}

#[tokio::test]
async fn goaway_names_the_last_stream_at_the_idle_timeout_and_at_a_shutdown() {
    for (idle_timeout_ms, is_stopped) in [(500, false), (600_000, true)] {
        let mut validator = Validator::start_with_limits(Limits { idle_timeout_ms, ..Limits::default() });
        let mut socket = send_raw(&validator, "").await;
        let request = build_headers("HEAD", "/v1/status", 0, END_STREAM);
        exchange_bytes(&mut socket, &encode_connection(2, &[request]), 2, HEADERS).await;
        if is_stopped {
            validator.stop();
        }
        let mut bytes = Vec::new();
        timeout(TEST_TIMEOUT, socket.read_to_end(&mut bytes)).await.unwrap().unwrap();
        let expected = encode_frame(&(GOAWAY, 0, vec![0, 0, 0, 3, 0, 0, 0, 0]), 0);
        assert!(bytes.ends_with(&expected), "is_stopped {is_stopped}: {bytes:?}");
    }
}

#[tokio::test]
async fn http1_request_with_more_than_100_header_fields_gets_431() {
    let validator = Validator::start();
    for (field_count, expected) in [(100, b"HTTP/1.1 200"), (101, b"HTTP/1.1 431")] {
        let request = format!("GET /v1/status HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(field_count));
        let mut status_line = [0; 12];
        send_raw(&validator, &request).await.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, expected);
    }
}
