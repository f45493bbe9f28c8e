//! What browsers and caches need: CORS, `Cache-Control`, and refusals that an `EventSource` survives.
//!
//! This applies outside the router, so that it also covers the refusals of the connection layer.

use std::net::IpAddr;

use axum::{
    http::{HeaderMap, HeaderValue, Method, Request, StatusCode, header, uri::Authority},
    response::{IntoResponse, Response},
};

use crate::{
    error::{ApiError, ErrorCode},
    stream::{build_stream_response, encode_error_event},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestKind {
    Development { is_from_web_page: bool },
    Preflight,
    EventSource,
    Other,
}

/// Whether the request names its host by anything but an IP address or `localhost`.
fn has_host_name<B>(request: &Request<B>) -> bool {
    let is_literal = |authority: &Authority| {
        let host = authority.host();
        host.eq_ignore_ascii_case("localhost") || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    };
    let is_literal_header = |value: &HeaderValue| {
        Authority::try_from(value.as_bytes()).is_ok_and(|authority| is_literal(&authority))
    };
    !request.uri().authority().is_none_or(is_literal)
        || !request.headers().get(header::HOST).is_none_or(is_literal_header)
}

/// Takes the headers of a POST, to which a browser always adds `Origin`.
pub(crate) fn is_from_browser(headers: &HeaderMap) -> bool {
    headers.contains_key(header::ORIGIN)
}

impl RequestKind {
    pub fn from_request<B>(request: &Request<B>) -> Self {
        let (path, headers) = (request.uri().path(), request.headers());
        let has_any_header = |names: &[&str]| names.iter().any(|name| headers.contains_key(*name));
        if path.starts_with("/v1/development") {
            // A page that has rebound its DNS name to this address needs no CORS. Only that name reveals its GET.
            let is_from_web_page = has_host_name(request)
                || headers.contains_key(header::ORIGIN)
                || headers.get("sec-fetch-site").is_some_and(|site| site != "none");
            Self::Development { is_from_web_page }
        } else if request.method() == Method::OPTIONS && has_any_header(&["access-control-request-method"]) {
            Self::Preflight
        } else if path == "/v1/finality/stream"
            && headers.get(header::ACCEPT).is_some_and(|accept| accept == "text/event-stream")
            // Other clients send that `Accept` too. An `EventSource` also sends at least one of these.
            && has_any_header(&["last-event-id", "origin", "sec-fetch-mode", "cache-control"])
        {
            Self::EventSource
        } else {
            Self::Other
        }
    }

    /// Returns the response to a request that is never routed. A preflight succeeds also under overload, so that
    /// the page can read the refusal of the request itself.
    pub fn build_unrouted_response(self) -> Option<Response> {
        match self {
            Self::Development { is_from_web_page: true } => Some(
                ErrorCode::Forbidden
                    .with_message(
                        "/v1/development refuses web pages, and any Host but an IP address or localhost",
                    )
                    .into_response(),
            ),
            Self::Preflight => {
                let headers = [
                    (header::ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, POST"),
                    (
                        header::ACCESS_CONTROL_ALLOW_HEADERS,
                        "authorization, cache-control, content-type, last-event-id, *",
                    ),
                    (header::ACCESS_CONTROL_MAX_AGE, "86400"),
                ];
                Some((StatusCode::NO_CONTENT, headers).into_response())
            }
            _ => None,
        }
    }

    pub fn adapt_response(self, mut response: Response) -> Response {
        // An `EventSource` stops permanently at any status but 200, and reconnects after a stream that ends.
        if let Some(error) = response.extensions().get::<ApiError>()
            && self == Self::EventSource
            && error.get_code().is_transient()
        {
            response =
                build_stream_response([b"retry: 1000\n", &encode_error_event(error)[..]].concat().into());
        }
        let headers = response.headers_mut();
        headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
        if !matches!(self, Self::Development { .. }) {
            // Also without `Origin`, so that a cached response suits every client.
            headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
            headers.insert(
                header::ACCESS_CONTROL_EXPOSE_HEADERS,
                HeaderValue::from_static("allow, retry-after"),
            );
        }
        response
    }
}
