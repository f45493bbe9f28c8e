//! The server-sent events of one subscriber.
//!
//! A subscriber is a cursor over heights and has no queue: the next event is produced only when the connection
//! takes it. It therefore never skips or repeats a height, and a slow reader falls back to storage.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use tiercert_types::{ClientId, Height, Level};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{
    client_budget::Lease,
    error::{ApiError, Result},
    json::{append_json, encode_event, join_events},
    ledger::ListenerGuard,
    replay::ReplayCache,
    state::ApiState,
};

const HEARTBEAT: Bytes = Bytes::from_static(b": heartbeat\n\n");
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Subscriber {
    api: Arc<ApiState>,
    level: Level,
    next_height: Height,
    /// Set once the validator is not ready: the last height to send, and the error that follows it.
    ending: Option<(Height, ApiError)>,
    next_heartbeat: Instant,
    replay_cache: Option<Arc<ReplayCache>>,
    changes: watch::Receiver<()>,
    _guards: (Lease, ListenerGuard),
}

pub(crate) fn build_stream_response(body: Body) -> Response {
    // A proxy that compresses the stream may hold back its events.
    let cache_control = "no-cache, no-store, no-transform";
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, cache_control)];
    (headers, [("x-accel-buffering", "no")], body).into_response()
}

pub(crate) fn encode_error_event(error: &ApiError) -> Bytes {
    let mut event = b"event: error\ndata: ".to_vec();
    append_json(&mut event, error);
    event.extend_from_slice(b"\n\n");
    event.into()
}

impl Subscriber {
    /// Starts at `first_height`, or else at the latest height. A validator that is not ready only replays.
    pub fn new(
        api: Arc<ApiState>,
        client: ClientId,
        level: Level,
        first_height: Option<Height>,
    ) -> Result<Self> {
        let guards = (api.streams.lease_amount(client, 1)?, api.ledger.add_listener(level));
        let (changes, progress) = (api.waits.subscribe_stream(level), api.ledger.get_progress());
        let latest_height = progress.get_height(level);
        let next_height = first_height.unwrap_or(latest_height).max(Height(1));
        api.ledger.ensure_retained(next_height)?;
        if first_height.is_none() || next_height > latest_height {
            progress.ensure_ready()?;
        }
        let next_heartbeat = Instant::now() + HEARTBEAT_INTERVAL;
        Ok(Self {
            api,
            level,
            next_height,
            ending: None,
            next_heartbeat,
            replay_cache: None,
            changes,
            _guards: guards,
        })
    }

    pub fn into_body(self) -> Body {
        Body::from_stream(futures::stream::unfold(Some(self), |subscriber| async move {
            let mut subscriber = subscriber?;
            Some(match subscriber.produce_chunk().await {
                Ok(chunk) => (Ok::<_, Infallible>(chunk), Some(subscriber)),
                Err(error) => (Ok(encode_error_event(&error)), None),
            })
        }))
    }

    async fn produce_chunk(&mut self) -> Result<Bytes> {
        loop {
            self.changes.mark_unchanged();
            let progress = self.api.ledger.get_progress();
            let latest_height = progress.get_height(self.level);
            if self.ending.is_none() {
                self.ending = progress.ensure_ready().err().map(|error| (latest_height, error));
            }
            match &self.ending {
                Some((last_height, error)) if self.next_height > *last_height => return Err(error.clone()),
                Some(_) => return self.load_events(latest_height).await,
                None if self.next_height <= latest_height => {
                    // On a busy connection each chunk takes so long that a heartbeat is always due.
                    let heartbeat = self.take_heartbeat();
                    let deadline = if heartbeat.is_some() { Instant::now() } else { self.next_heartbeat };
                    match (timeout_at(deadline, self.load_events(latest_height)).await, heartbeat) {
                        (Ok(events), Some(heartbeat)) => return Ok([events?, heartbeat].concat().into()),
                        (Ok(events), None) => return events,
                        (Err(_), Some(heartbeat)) => return Ok(heartbeat),
                        (Err(_), None) => {}
                    }
                }
                None => match self.take_heartbeat() {
                    Some(heartbeat) => return Ok(heartbeat),
                    None => _ = timeout_at(self.next_heartbeat, self.changes.changed()).await,
                },
            }
        }
    }

    /// A heartbeat tells the client that the validator is ready.
    fn take_heartbeat(&mut self) -> Option<Bytes> {
        (self.next_heartbeat <= Instant::now()).then(|| {
            self.next_heartbeat = Instant::now() + HEARTBEAT_INTERVAL;
            HEARTBEAT
        })
    }

    /// Returns one or more events from `next_height` on, and advances it. It may be cancelled.
    async fn load_events(&mut self, latest_height: Height) -> Result<Bytes> {
        let (ledger, replays, level) = (&self.api.ledger, &self.api.replays, self.level);
        let recent_events = self.next_height.iter_through(latest_height).map_while(|height| {
            let recent = ledger.get_recent_finality(height)?;
            let encode = || encode_event(&ledger.convert_to_level(recent.get_finality(), level));
            Some(recent.events[level as usize].get_or_init(encode).clone())
        });
        if let Some((events, event_count)) = join_events(recent_events) {
            (self.next_height, self.replay_cache) = (self.next_height + event_count, None);
            return Ok(events);
        }
        let cache = self.replay_cache.get_or_insert_with(|| replays.open_cache());
        let (events, event_count) = replays.load_events(cache, level, self.next_height).await?;
        self.next_height += event_count;
        Ok(events)
    }
}
