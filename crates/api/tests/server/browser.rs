//! CORS, `EventSource` and `Cache-Control`.

use std::sync::Arc;

use tiercert_api::Limits;
use tiercert_crypto::testing::TestChain;
use tiercert_types::State;

use crate::{
    client::{Reply, TestRequest, build_get, build_request, build_submission},
    validator::{Validator, build_transactions},
};

const STREAM_PATH: &str = "/v1/finality/stream";
const ORIGIN: (&str, &str) = ("origin", "https://wallet.example");
const ACCEPT_EVENTS: (&str, &str) = ("accept", "text/event-stream");
const ALLOW_ORIGIN: &str = "access-control-allow-origin";

fn add_headers(mut request: TestRequest, headers: &[(&'static str, &str)]) -> TestRequest {
    for (name, value) in headers {
        request.headers_mut().insert(*name, value.parse().unwrap());
    }
    request
}

fn build_preflight(method: &str, path: &str) -> TestRequest {
    let headers = [ORIGIN, ("access-control-request-method", method)];
    add_headers(build_request("OPTIONS", path, ""), &headers)
}

#[track_caller]
fn assert_header_contains(reply: &Reply, name: &str, expected: &str) {
    assert!(
        reply.headers.get(name).is_some_and(|value| value.to_str().unwrap().contains(expected)),
        "{reply:?}"
    );
}

#[tokio::test]
async fn a_web_page_can_read_answers_errors_and_streams_also_at_the_connection_limit() {
    let validator = Validator::start();
    let limited = Validator::start_with_limits(Limits { max_connections: 1, ..Limits::default() });
    let stream = limited.open_stream(add_headers(build_get(STREAM_PATH), &[ORIGIN])).await;
    assert_eq!(stream.headers[ALLOW_ORIGIN], "*");
    for server in [&validator, &limited] {
        for (method, path, header) in
            [("POST", "/v1/transactions", "content-type"), ("GET", STREAM_PATH, "last-event-id")]
        {
            let reply = server.send(build_preflight(method, path)).await;
            assert_eq!(reply.status, 204);
            assert_header_contains(&reply, ALLOW_ORIGIN, "*");
            assert_header_contains(&reply, "access-control-allow-methods", method);
            assert_header_contains(&reply, "access-control-allow-headers", header);
            assert_header_contains(&reply, "access-control-allow-headers", "authorization");
        }
    }
    for (server, request, status) in [
        (&validator, build_get("/v1/status"), 200),
        (&validator, build_submission("", &build_transactions(1, 8)[0]), 202),
        (&validator, build_get("/v2/status"), 404),
        (&validator, build_request("OPTIONS", "/v1/status", ""), 405),
        (&validator, build_submission("", &build_transactions(1, 1 << 20)[0]), 413),
        (&limited, build_get("/v1/status"), 429),
    ] {
        let reply = server.send(add_headers(request, &[ORIGIN])).await;
        assert_eq!(reply.status, status);
        assert_header_contains(&reply, ALLOW_ORIGIN, "*");
        assert_header_contains(&reply, "access-control-expose-headers", "retry-after");
        assert_header_contains(&reply, "cache-control", "no-store");
    }
}

#[tokio::test]
async fn a_web_page_cannot_reach_the_development_routes() {
    let validator = Validator::start();
    let build_faults = || build_request("PUT", "/v1/development/faults", r#"{"withhold": true}"#);
    for request in [
        // After DNS rebinding, the browser sends this without a preflight.
        add_headers(build_faults(), &[("origin", "http://localhost")]),
        build_preflight("PUT", "/v1/development/faults"),
        add_headers(build_request("DELETE", "/v1/development/maxima", ""), &[ORIGIN]),
        add_headers(build_get("/v1/development/diagnostics"), &[("sec-fetch-site", "cross-site")]),
        // Over plain HTTP, a same-origin GET has neither of those headers.
        add_headers(build_get("/v1/development/diagnostics"), &[("host", "page.example:8600")]),
    ] {
        let reply = validator.send(request).await;
        reply.assert_error(403, "forbidden");
        assert!(!reply.headers.contains_key(ALLOW_ORIGIN));
    }
    // The reply comes after every earlier command.
    let reply = validator.get("/v1/development/diagnostics").await;
    assert!(reply.status == 200 && !reply.headers.contains_key(ALLOW_ORIGIN));
    assert_eq!(validator.protocol.lock().faults, None);
    for host in ["localhost:8600", "127.0.0.1", "[::1]:8600"] {
        let request = add_headers(build_get("/v1/development/diagnostics"), &[("host", host)]);
        assert_eq!(validator.send(request).await.status, 200, "{host}");
    }
    // `fetch` of Node.js sends this header.
    assert_eq!(validator.send(add_headers(build_faults(), &[("sec-fetch-mode", "cors")])).await.status, 200);
}

#[tokio::test]
async fn an_event_source_gets_a_refusal_as_a_stream_and_other_clients_as_a_status() {
    for (limits, state, status, code) in [
        (Limits::default(), State::Syncing, 503, "syncing"),
        (Limits::default(), State::NoQuorum, 503, "no_quorum"),
        (Limits { max_streams: 0, ..Limits::default() }, State::Ready, 429, "overloaded"),
        (Limits { max_connections: 0, ..Limits::default() }, State::Ready, 429, "overloaded"),
    ] {
        let validator = Validator::start_with_limits(limits);
        validator.set_state(state);
        for header in [("last-event-id", "7"), ORIGIN, ("cache-control", "no-cache")] {
            let request = add_headers(build_get(STREAM_PATH), &[ACCEPT_EVENTS, header]);
            let reply = validator.send(request).await;
            assert_eq!(
                (reply.status, reply.headers["content-type"].to_str().unwrap()),
                (200, "text/event-stream")
            );
            let prefix = format!("retry: 1000\nevent: error\ndata: {{\"error\":{{\"code\":\"{code}\"");
            assert!(reply.text.starts_with(&prefix) && reply.text.ends_with("}\n\n"), "{}", reply.text);
            assert_header_contains(&reply, ALLOW_ORIGIN, "*");
        }
        for header in [ACCEPT_EVENTS, ("last-event-id", "7"), ORIGIN] {
            validator.send(add_headers(build_get(STREAM_PATH), &[header])).await.assert_error(status, code);
        }
    }
    let request = add_headers(build_get(STREAM_PATH), &[ACCEPT_EVENTS, ("last-event-id", "x")]);
    Validator::start().send(request).await.assert_error(400, "invalid_request");
}

#[tokio::test]
async fn only_answers_that_never_change_may_be_cached() {
    for (is_development, max_age) in [(false, 31_536_000), (true, 10)] {
        let mut chain = TestChain::new(4, 1);
        Arc::make_mut(&mut chain.genesis).development = is_development;
        let mut validator = Validator::start_on_chain(chain, Limits::default());
        let id = validator.save_block(None, &build_transactions(1, 8)).block.transaction_ids[0];
        let proof_path = format!("/v1/blocks/1/transactions/{id}");
        for path in ["/v1/blocks/1", "/v1/finality/1", "/v1/finality/1?level=preliminary", &proof_path] {
            let expected = format!("public, max-age={max_age}, immutable");
            assert_header_contains(&validator.get(path).await, "cache-control", &expected);
        }
        for path in [
            "/v1/blocks/2",
            "/v1/finality/2",
            "/v1/finality/1?level=saved",
            "/v1/finality/latest",
            &format!("{proof_path}?level=saved"),
            &format!("/v1/transactions/{id}"),
            "/v1/status",
            "/v1/genesis",
            "/v1/openapi.json",
            "/v1/development/diagnostics",
            "/health/live",
            "/health/ready",
            "/metrics",
        ] {
            assert_eq!(validator.get(path).await.headers["cache-control"], "no-store", "{path}");
        }
        assert_eq!(
            validator.open_stream(build_get(STREAM_PATH)).await.headers["cache-control"],
            "no-cache, no-store, no-transform"
        );
    }
}
