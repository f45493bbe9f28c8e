//! One client connection: its activity, and the limits that apply to a request before and after its route.
//!
//! A request's body is read in full before it is routed, and until then the connection counts as idle. Every
//! chunk of a response carries a guard that lives until the chunk is written, which reveals a client that does
//! not read, whether it stalls TCP or withholds HTTP/2 flow-control credit.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, HttpBody},
    http::{HeaderValue, Request, Version, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use parking_lot::Mutex;
use tiercert_types::MAX_PAYLOAD_BYTES;
use tokio::time::{Instant, timeout};
use tower::ServiceExt;

use crate::{
    budget::{Reservation, attach_guard},
    error::{ErrorCode, Result},
    state::ApiState,
};

/// The largest payload in hex, and room for the JSON around it.
const MAX_BODY_BYTES: usize = 2 * MAX_PAYLOAD_BYTES + 4096;
/// A refused body is discarded up to this size. Closing the socket instead could destroy the response.
const MAX_DISCARDED_BYTES: usize = 16 << 20;
/// A chunk of a response gets one more `io_timeout_ms` for each multiple of this size.
const BYTES_PER_IO_TIMEOUT: usize = 1 << 20;
/// How long a connection must be idle before it can be evicted, before and after its first request.
const MIN_IDLE_DURATIONS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(2)];

/// Ordered by priority for eviction, highest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Idleness {
    pub has_served: bool,
    since: Instant,
}

struct Activity {
    /// The connection's part of the connection limit. Without it, every request is refused.
    slot: Option<Reservation>,
    is_closed: bool,
    /// Requests that are routed and whose response is not yet written.
    exchange_count: usize,
    has_received_header: bool,
    idleness: Idleness,
    /// The deadline and the sequence number of each chunk that is not yet written.
    unwritten_chunks: BTreeSet<(Instant, u64)>,
    chunk_count: u64,
}

pub(crate) struct Connection {
    api: Arc<ApiState>,
    activity: Mutex<Activity>,
}

impl Connection {
    pub fn new(api: Arc<ApiState>) -> Self {
        let activity = Activity {
            slot: None,
            is_closed: false,
            exchange_count: 0,
            has_received_header: false,
            idleness: Idleness { has_served: false, since: Instant::now() },
            unwritten_chunks: BTreeSet::new(),
            chunk_count: 0,
        };
        Self { api, activity: Mutex::new(activity) }
    }

    pub fn reserve_slot(&self) -> Result<()> {
        let mut activity = self.activity.lock();
        if activity.slot.is_none() && !activity.is_closed {
            activity.slot = Some(self.api.connections.reserve(1)?);
        }
        Ok(())
    }

    pub fn release_slot(&self) {
        let mut activity = self.activity.lock();
        (activity.slot, activity.is_closed) = (None, true);
    }

    /// Returns `None` unless the connection may be evicted.
    pub fn get_idleness(&self, now: Instant) -> Option<Idleness> {
        let activity = self.activity.lock();
        let Idleness { has_served, since } = activity.idleness;
        let is_evictable =
            activity.exchange_count == 0 && now - since >= MIN_IDLE_DURATIONS[has_served as usize];
        is_evictable.then_some(activity.idleness)
    }

    pub fn has_timed_out(&self, now: Instant) -> bool {
        let (activity, limits) = (self.activity.lock(), &self.api.limits);
        let timeout_ms =
            if activity.has_received_header { limits.idle_timeout_ms } else { limits.io_timeout_ms };
        let is_idle = activity.exchange_count == 0;
        (is_idle && now - activity.idleness.since > Duration::from_millis(timeout_ms))
            || activity.unwritten_chunks.first().is_some_and(|(deadline, _)| *deadline < now)
    }

    fn admit_request(&self) -> Result<Reservation> {
        self.reserve_slot()?;
        let mut activity = self.activity.lock();
        (activity.has_received_header, activity.idleness.since) = (true, Instant::now());
        self.api.requests.reserve(1)
    }
}

/// Keeps a connection busy from the routing of a request until the last chunk of its response is written.
struct Exchange {
    connection: Arc<Connection>,
    _reservation: Reservation,
}

impl Exchange {
    fn begin(connection: Arc<Connection>, reservation: Reservation) -> Arc<Self> {
        connection.activity.lock().exchange_count += 1;
        Arc::new(Self { connection, _reservation: reservation })
    }

    fn track_chunk(self: &Arc<Self>, chunk: Bytes) -> Bytes {
        let multiple = 1 + (chunk.len() / BYTES_PER_IO_TIMEOUT) as u64;
        let timeout =
            Duration::from_millis(self.connection.api.limits.io_timeout_ms.saturating_mul(multiple));
        let mut activity = self.connection.activity.lock();
        activity.chunk_count += 1;
        let key = (Instant::now() + timeout, activity.chunk_count);
        activity.unwritten_chunks.insert(key);
        drop(activity);
        attach_guard(chunk, UnwrittenChunk { exchange: self.clone(), key })
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let mut activity = self.connection.activity.lock();
        activity.exchange_count -= 1;
        if activity.slot.is_some() {
            activity.idleness = Idleness { has_served: true, since: Instant::now() };
        }
    }
}

struct UnwrittenChunk {
    exchange: Arc<Exchange>,
    key: (Instant, u64),
}

impl Drop for UnwrittenChunk {
    fn drop(&mut self) {
        self.exchange.connection.activity.lock().unwritten_chunks.remove(&self.key);
    }
}

/// Answers one request. An error closes the HTTP/1 connection or resets the HTTP/2 stream.
pub(crate) async fn handle_request(
    connection: Arc<Connection>,
    router: Router,
    request: Request<Incoming>,
) -> io::Result<Response> {
    let api = connection.api.clone();
    let (exchange, response) = match connection.admit_request() {
        Ok(reservation) => {
            let buffered = buffer_request(&api, request).await;
            let exchange = Exchange::begin(connection, reservation);
            match buffered {
                Ok(request) => (exchange, router.oneshot(request).await.into_response()),
                Err(error) => (exchange, error.into_response()),
            }
        }
        Err(error) => {
            let reservation =
                api.refusals.reserve(1).map_err(|_| io::Error::other("too many unread refusals"))?;
            let mut response = error.into_response();
            if request.version() < Version::HTTP_2 {
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            // Reading the body keeps its arrival from resetting the connection before the response is read.
            let _ = buffer_request(&api, request).await;
            (Exchange::begin(connection, reservation), response)
        }
    };
    if let Some(code) = response.extensions().get::<ErrorCode>() {
        api.error_counts[*code as usize].inc();
    }
    let track_frame =
        move |frame: hyper::body::Frame<Bytes>| frame.map_data(|chunk| exchange.track_chunk(chunk));
    Ok(response.map(|body| Body::new(body.map_frame(track_frame))))
}

async fn buffer_request(api: &ApiState, request: Request<Incoming>) -> Result<Request<Body>> {
    let (parts, body) = request.into_parts();
    // A client that sent `Expect: 100-continue` has not started to send the body.
    let max_length =
        if parts.headers.contains_key(header::EXPECT) { MAX_BODY_BYTES } else { MAX_DISCARDED_BYTES };
    ensure_length(body.size_hint().lower().try_into().unwrap_or(usize::MAX), max_length)?;
    let timeout_ms = api.limits.io_timeout_ms;
    let bytes = timeout(Duration::from_millis(timeout_ms), read_body(api, body)).await.map_err(|_| {
        ErrorCode::InvalidRequest
            .with_message(format!("the request body did not arrive within {timeout_ms} ms"))
    })??;
    Ok(Request::from_parts(parts, bytes.into()))
}

fn ensure_length(length: usize, max_length: usize) -> Result<()> {
    if length <= max_length {
        return Ok(());
    }
    Err(ErrorCode::TooLarge.with_message(format!(
        "the request body exceeds {MAX_BODY_BYTES} bytes: a payload is at most {MAX_PAYLOAD_BYTES} bytes"
    )))
}

/// Reserves memory as bytes arrive, so that a declared length alone costs other clients nothing.
async fn read_body(api: &ApiState, mut body: Incoming) -> Result<Bytes> {
    let (mut length, mut buffered) =
        (0, api.request_bytes.reserve(0).map(|reservation| (Vec::new(), reservation)));
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format!("the request body is incomplete: {error}"))
        })?;
        let Some(data) = frame.data_ref() else { continue };
        length += data.len();
        ensure_length(length, MAX_DISCARDED_BYTES)?;
        buffered =
            ensure_length(length, MAX_BODY_BYTES).and(buffered).and_then(|(mut bytes, mut reservation)| {
                reservation.grow(data.len())?;
                bytes.extend_from_slice(data);
                Ok((bytes, reservation))
            });
    }
    buffered.map(|(bytes, reservation)| attach_guard(bytes.into(), reservation))
}
