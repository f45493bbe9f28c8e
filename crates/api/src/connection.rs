//! One client connection: its activity, and the limits that apply to a request before and after its route.
//!
//! A request's body is read in full before it is routed, and until then the connection counts as idle. Every
//! chunk of a response carries a guard that lives until the chunk is written, which reveals a client that does
//! not read, whether it stalls TCP or withholds HTTP/2 flow-control credit. The latter ends only its own stream.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    http::{HeaderValue, Method, Request, Version, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::future::AbortHandle;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tiercert_types::ClientId;
use tokio::{
    net::TcpStream,
    sync::{mpsc, oneshot},
    time::{Instant, sleep},
};
use tower::ServiceExt;

use crate::{
    browser::RequestKind,
    budget::{Reservation, attach_guard},
    error::{ApiError, ErrorCode, Result},
    http2::get_stream_handle,
    memory::{Account, Charge},
    socket::{EndedRequests, MeteredSocket},
    state::ApiState,
};

/// A transfer that has lasted this long is stalled: at a limit, it is ended for other clients.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);
const ADMISSION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a connection must be idle before it can be evicted, before and after its first request.
const MIN_IDLE_DURATIONS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(2)];

/// Ordered by priority for eviction, highest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Idleness {
    pub has_served: bool,
    since: Instant,
}

#[derive(Clone, Copy)]
enum TransferKind {
    RequestBody,
    ResponseChunk,
}

struct Activity {
    /// The connection's part of the connection limit. Without it, every request is refused.
    slot: Option<Reservation>,
    is_closed: bool,
    /// That of the latest request.
    client: ClientId,
    /// Requests that are routed and whose response is not yet written.
    exchange_count: usize,
    has_received_header: bool,
    idleness: Idleness,
    /// By [`TransferKind`], the start and the sequence number of each transfer in progress, and its HTTP/2 stream.
    transfers: [BTreeMap<(Instant, u64), Option<AbortHandle>>; 2],
    transfer_count: u64,
}

impl Activity {
    /// Iterates over the start and the stream of each transfer of `kind` that has lasted longer than `duration`.
    fn iter_transfers_older_than(
        &self,
        kind: TransferKind,
        duration: Duration,
        now: Instant,
    ) -> impl Iterator<Item = (Instant, Option<&AbortHandle>)> {
        let transfers =
            self.transfers[kind as usize].iter().map(|((start, _), stream)| (*start, stream.as_ref()));
        transfers.take_while(move |(start, _)| now - *start > duration)
    }
}

pub(crate) struct Connection {
    api: Arc<ApiState>,
    /// For the accept loop.
    slot_requests: mpsc::Sender<SlotRequest>,
    pub account: Arc<Account>,
    pub ended_requests: Arc<EndedRequests>,
    activity: Mutex<Activity>,
}

/// A connection above the limit that has a request of `client`. Its drop ends the wait of that request.
pub(crate) struct SlotRequest {
    pub connection: Arc<Connection>,
    pub client: ClientId,
    _reply: oneshot::Sender<()>,
}

/// Accounts for a request from the arrival of its header until the end of its response.
pub(crate) struct RequestGuard {
    _charge: Charge,
    ended_requests: Arc<EndedRequests>,
    /// Whether the HTTP/2 library resets the stream after the response.
    is_reset: bool,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.ended_requests.end_request(self.is_reset);
    }
}

impl Connection {
    pub fn new(api: Arc<ApiState>, slot_requests: mpsc::Sender<SlotRequest>) -> Self {
        let activity = Activity {
            slot: None,
            is_closed: false,
            client: ClientId::default(),
            exchange_count: 0,
            has_received_header: false,
            idleness: Idleness { has_served: false, since: Instant::now() },
            transfers: Default::default(),
            transfer_count: 0,
        };
        let account = Account::new(api.connection_memory.clone());
        Self { api, slot_requests, account, ended_requests: Arc::default(), activity: Mutex::new(activity) }
    }

    pub fn meter_socket(&self, socket: TcpStream) -> MeteredSocket {
        MeteredSocket::new(socket, self.account.clone(), self.ended_requests.clone())
    }

    pub fn begin_request(&self, request: &mut Request<Body>, client: ClientId) -> RequestGuard {
        self.activity.lock().client = client;
        let ended_requests = self.ended_requests.clone();
        ended_requests.begin_request();
        RequestGuard { _charge: self.account.charge_request(request), ended_requests, is_reset: false }
    }

    /// The tasks of HTTP/2 requests can run before that of their closed connection has ended.
    fn ensure_open(&self) -> io::Result<()> {
        if self.activity.lock().is_closed { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
    }

    pub fn reserve_slot(&self) -> Result<()> {
        let mut activity = self.activity.lock();
        if activity.slot.is_none() && !activity.is_closed {
            activity.slot = Some(self.api.connections.reserve(1)?);
        }
        Ok(())
    }

    /// Returns the client of a connection that has a slot and a request, and since when it has had no other.
    pub fn get_holder(&self) -> Option<(ClientId, Instant)> {
        let Activity { slot, has_received_header, client, idleness, .. } = &*self.activity.lock();
        (slot.is_some() && *has_received_header).then_some((*client, idleness.since))
    }

    /// At the limit, asks the accept loop for the slot of a client with more connections.
    async fn acquire_slot(self: &Arc<Self>) -> Result<()> {
        if self.reserve_slot().is_err() {
            let ((reply, result), client) = (oneshot::channel(), self.activity.lock().client);
            if self
                .slot_requests
                .try_send(SlotRequest { connection: self.clone(), client, _reply: reply })
                .is_ok()
            {
                let _ = result.await;
            }
        }
        self.reserve_slot()
    }

    pub fn release_slot(&self) {
        let mut activity = self.activity.lock();
        (activity.slot, activity.is_closed) = (None, true);
    }

    /// Returns `None` unless the connection may be evicted.
    pub fn get_idleness(&self, now: Instant) -> Option<Idleness> {
        let activity = self.activity.lock();
        // An HTTP/2 response has one chunk in progress, so this spares a connection that serves any other request.
        let mut stalled =
            activity.iter_transfers_older_than(TransferKind::ResponseChunk, MIN_STALL_DURATION, now);
        if let Some((since, stream)) = stalled.next()
            && (stream.is_none() || 1 + stalled.count() >= activity.exchange_count)
        {
            return Some(Idleness { has_served: false, since });
        }
        let Idleness { has_served, since } = activity.idleness;
        let is_evictable =
            activity.exchange_count == 0 && now - since >= MIN_IDLE_DURATIONS[has_served as usize];
        is_evictable.then_some(activity.idleness)
    }

    /// Resets the HTTP/2 streams of overdue transfers. Returns whether only closing the connection ends them all.
    fn end_transfers_older_than(&self, kind: TransferKind, duration: Duration, now: Instant) -> bool {
        let is_socket_stalled = self.ended_requests.get_blocked_duration(now) > duration;
        self.activity.lock().iter_transfers_older_than(kind, duration, now).any(|(_, stream)| {
            stream.inspect(|stream| stream.abort());
            stream.is_none() || is_socket_stalled
        })
    }

    /// Returns whether the connection must be closed for that.
    pub fn end_stalled_transfers(&self, now: Instant) -> bool {
        [TransferKind::RequestBody, TransferKind::ResponseChunk]
            .into_iter()
            .any(|kind| self.end_transfers_older_than(kind, MIN_STALL_DURATION, now))
    }

    /// Returns whether the connection must be closed.
    pub fn apply_timeouts(&self, now: Instant) -> bool {
        let limits = &self.api.limits;
        if self.end_transfers_older_than(
            TransferKind::ResponseChunk,
            Duration::from_millis(limits.io_timeout_ms),
            now,
        ) {
            return true;
        }
        let activity = self.activity.lock();
        let timeout_ms =
            if activity.has_received_header { limits.idle_timeout_ms } else { limits.io_timeout_ms };
        activity.exchange_count == 0 && now - activity.idleness.since > Duration::from_millis(timeout_ms)
    }

    async fn admit_request(self: &Arc<Self>) -> Result<Reservation> {
        self.acquire_slot().await?;
        {
            let mut activity = self.activity.lock();
            (activity.has_received_header, activity.idleness.since) = (true, Instant::now());
        }
        let deadline = Instant::now() + 2 * MIN_STALL_DURATION;
        loop {
            match self.api.requests.reserve(1) {
                // The requests in progress may prove stalled.
                Err(_) if Instant::now() < deadline => self.api.requests_exhausted.notify_one(),
                result => return result,
            }
            let _reservation = self.api.refusals.reserve(1)?;
            sleep(ADMISSION_RETRY_DELAY).await;
        }
    }

    fn begin_transfer(self: &Arc<Self>, kind: TransferKind) -> Transfer {
        let mut activity = self.activity.lock();
        activity.transfer_count += 1;
        let key = (Instant::now(), activity.transfer_count);
        activity.transfers[kind as usize].insert(key, get_stream_handle());
        Transfer { connection: self.clone(), kind, key }
    }
}

/// A transfer is in progress until this is dropped.
struct Transfer {
    connection: Arc<Connection>,
    kind: TransferKind,
    key: (Instant, u64),
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.connection.activity.lock().transfers[self.kind as usize].remove(&self.key);
    }
}

/// Keeps a connection busy from the routing of a request until the last chunk of its response is written.
struct Exchange {
    connection: Arc<Connection>,
    _guards: (Reservation, RequestGuard),
}

impl Exchange {
    fn begin(connection: Arc<Connection>, guards: (Reservation, RequestGuard)) -> Arc<Self> {
        connection.activity.lock().exchange_count += 1;
        Arc::new(Self { connection, _guards: guards })
    }

    fn track_chunk(self: &Arc<Self>, chunk: Bytes) -> Bytes {
        let charge = self.connection.account.charge_bytes(chunk.len());
        attach_guard(
            chunk,
            (self.connection.begin_transfer(TransferKind::ResponseChunk), charge, self.clone()),
        )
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

/// Answers one request. An error closes the HTTP/1 connection or resets the HTTP/2 stream.
pub(crate) async fn handle_request(
    connection: Arc<Connection>,
    mut guard: RequestGuard,
    router: Router,
    request: Request<Body>,
) -> io::Result<Response> {
    connection.ensure_open()?;
    let api = connection.api.clone();
    let (kind, version) = (RequestKind::from_request(&request), request.version());
    let is_liveness_check = request.uri().path() == "/health/live";
    let is_scrape = request.uri().path() == "/metrics";
    let is_head = request.method() == Method::HEAD;
    let (parts, body) = request.into_parts();
    let admission = async {
        match connection.admit_request().await {
            Ok(reservation) => io::Result::Ok((reservation, None)),
            Err(error) => Ok((api.refusals.reserve(1).map_err(io::Error::other)?, Some(error))),
        }
    };
    // A refused body is read too, or its arrival could reset the connection before the response is read. It is read
    // during the admission, or it would wait in the library, outside `max_request_bytes`.
    let upload = async {
        let _transfer = connection.begin_transfer(TransferKind::RequestBody);
        Ok(api.uploads.buffer_request(parts, body).await)
    };
    let result = tokio::try_join!(biased; admission, upload);
    let is_body_unread =
        |error: &ApiError| matches!(error.get_code(), ErrorCode::TooLarge | ErrorCode::Timeout);
    if result.as_ref().map_or(true, |(_, request)| request.as_ref().is_err_and(is_body_unread)) {
        guard.is_reset = true;
    }
    let ((reservation, refusal), request) = result?;
    let must_close = refusal.is_some() && version < Version::HTTP_2;
    // A supervisor would restart a validator that refuses the first, and monitoring would report one that refuses the second as down.
    let (reservation, refusal) = match refusal {
        Some(_) if is_liveness_check => (reservation, None),
        Some(_) if is_scrape => match api.overflow_scrapes.reserve(1) {
            Ok(reservation) => (reservation, None),
            Err(_) => (reservation, refusal),
        },
        _ => (reservation, refusal),
    };
    let exchange = Exchange::begin(connection, (reservation, guard));
    let response = match (kind.build_unrouted_response(), refusal.map_or(request, Err)) {
        (Some(response), _) => response,
        (None, Ok(request)) => router.oneshot(request).await.into_response(),
        (None, Err(error)) => error.into_response(),
    };
    exchange.connection.ensure_open()?;
    if let Some(error) = response.extensions().get::<ApiError>() {
        api.error_counts[error.get_code() as usize].inc();
    }
    let mut response = kind.adapt_response(response);
    // Only the router and the HTTP/1 library omit that body themselves.
    if is_head && version == Version::HTTP_2 {
        *response.body_mut() = Body::empty();
    }
    if must_close {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    let track_frame =
        move |frame: hyper::body::Frame<Bytes>| frame.map_data(|chunk| exchange.track_chunk(chunk));
    Ok(response.map(|body| Body::new(body.map_frame(track_frame))))
}
