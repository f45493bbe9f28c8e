//! Following finality across endpoints.
//!
//! Invariant: delivered objects are verified, have consecutive heights, and each names the previous one as
//! its parent, whatever the endpoints do.

use std::{
    collections::{HashMap, HashSet},
    future,
    hash::{BuildHasher, RandomState},
    pin::pin,
    sync::atomic::Ordering,
    time::{Duration, SystemTime},
};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use tiercert_types::{Finality, Hash, Level, Slot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{
    Client, EndpointError, Error, Failure, Served, event_stream::EventStream, lag::LagMonitor,
    overload::RefusalKind,
};
use crate::Height;

/// The pause after every endpoint has failed in turn.
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// This many refusals in a row cause no pause. Each further one doubles it, up to an equal part of the next duration for each
/// endpoint, within [`RECONNECT_DELAY`] and the `Retry-After` of a refusal.
const IMMEDIATE_RECONNECT_COUNT: u32 = 3;
const FIRST_REFUSAL_DELAY: Duration = Duration::from_millis(50);
const REFUSAL_CYCLE_DURATION: Duration = Duration::from_secs(4);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A stream that replays old heights without a pause of this length is never probed. In a late chain it doubles with each
/// block that no probe found first, up to the next length.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(100);
const MAX_PROBE_DELAY: Duration = Duration::from_millis(1600);
/// The interval between requests for a height that the stream has not delivered, and that once each endpoint has had one.
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const REPEATED_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The probes that start at once, and the most that are outstanding.
const IMMEDIATE_PROBE_COUNT: u64 = 3;
const MAX_PROBE_COUNT: usize = 8;
/// How long a stream may trail another endpoint. Regions learn of one block at different times.
const STALL_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// In a late chain the endpoints differ by more, so each failover for a stall doubles that period, up to this factor.
const MAX_GRACE_FACTOR: u32 = 8;

/// The mean pause after `refusal_count` refusals without a delivery.
fn compute_refusal_delay(refusal_count: u32, endpoint_count: usize) -> Duration {
    let Some(exponent) = refusal_count.checked_sub(IMMEDIATE_RECONNECT_COUNT + 1) else {
        return Duration::ZERO;
    };
    let max_delay =
        (REFUSAL_CYCLE_DURATION / endpoint_count as u32).clamp(RECONNECT_DELAY, MAX_REFUSAL_DELAY);
    FIRST_REFUSAL_DELAY.saturating_mul(2u32.saturating_pow(exponent)).min(max_delay)
}

/// Returns the pause of a [`Follower`] after `refusal_count` refusals without a delivery. The benchmark's subscribers use it.
#[doc(hidden)]
pub fn draw_refusal_delay(refusal_count: u32, endpoint_count: usize) -> Duration {
    add_jitter(compute_refusal_delay(refusal_count, endpoint_count))
}

/// Returns half to one and a half times `delay`, since all subscribers of a validator lose their streams together.
fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(0.5 + RandomState::new().hash_one(()) as f64 / u64::MAX as f64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the first endpoint's latest height.
    Latest,
    /// At this height, waiting for it if necessary. 0 means 1.
    Height(Height),
    /// After a block that the caller has processed. The first object must name it as its parent.
    After { height: Height, block_hash: Hash },
}

#[derive(Clone, Debug)]
pub enum FollowEvent {
    Finality(Box<Served<Finality>>),
    /// The follower has left this endpoint, and continues with the next one.
    Failover(EndpointError),
}

/// An endless sequence of finality objects. It retries for as long as it is polled, and buffers nothing.
pub struct Follower(BoxStream<'static, Result<FollowEvent, Error>>);

impl Follower {
    /// Cancel-safe. The only errors are [`Error::ParentMismatch`] and [`Error::Pruned`].
    pub async fn next_event(&mut self) -> Result<FollowEvent, Error> {
        self.0.next().await.expect("the stream is endless")
    }

    /// Like [`Self::next_event`], but logs failovers instead of returning them.
    pub async fn next_finality(&mut self) -> Result<Served<Finality>, Error> {
        loop {
            match self.next_event().await? {
                FollowEvent::Finality(finality) => return Ok(*finality),
                FollowEvent::Failover(error) => tracing::debug!(%error, "finality stream failover"),
            }
        }
    }
}

impl Client {
    /// Follows finality at `level`. The connection opens at the first poll.
    pub fn follow(&self, level: Level, start: Start) -> Follower {
        let (next_height, parent_hash) = match start {
            Start::Latest => (None, None),
            Start::Height(0 | 1) => (Some(1), Some(self.get_genesis().chain_id)),
            Start::Height(height) => (Some(height), None),
            Start::After { height, block_hash } => (Some(height.saturating_add(1)), Some(block_hash)),
        };
        let cursor = Cursor {
            client: self.clone(),
            level,
            next_height,
            parent_hash,
            parent_slot: None,
            endpoint_index: self.endpoints.preferred_index.load(Ordering::Relaxed),
            stream: None,
            endpoint_ahead: None,
            failure_count: 0,
            refusal_count: 0,
            reconnect_delay: Duration::ZERO,
            min_probe_delay: MIN_PROBE_DELAY,
            grace_factor: 1,
            earliest_heights: HashMap::new(),
            visited_indices: HashSet::new(),
            lag_monitor: LagMonitor::new(self.clone(), level),
        };
        Follower(
            stream::unfold(cursor, |mut cursor| async { Some((cursor.advance().await, cursor)) }).boxed(),
        )
    }

    pub(super) fn get_stall_grace_period(&self) -> Duration {
        STALL_GRACE_PERIOD + 2 * self.endpoints.timing.extra_delay
    }
}

struct Cursor {
    client: Client,
    level: Level,
    next_height: Option<Height>,
    parent_hash: Option<Hash>,
    parent_slot: Option<Slot>,
    endpoint_index: usize,
    stream: Option<EventStream>,
    /// The endpoint that delivered the last object before the stream did, and the stream's deadline for that object.
    endpoint_ahead: Option<(usize, Instant)>,
    /// Failures since the last delivered object.
    failure_count: usize,
    /// Those of them with 429 or 503.
    refusal_count: u32,
    reconnect_delay: Duration,
    /// Both grow only while the blocks are late.
    min_probe_delay: Duration,
    grace_factor: u32,
    /// By index, the earliest height of each endpoint that has pruned `next_height`.
    earliest_heights: HashMap<usize, Height>,
    /// Every endpoint gets a turn before any gets a second one. Otherwise two faulty ones could alternate for good.
    visited_indices: HashSet<usize>,
    lag_monitor: LagMonitor,
}

impl Cursor {
    async fn advance(&mut self) -> Result<FollowEvent, Error> {
        let endpoint_count = self.client.endpoints.get_count();
        if self.earliest_heights.len() == endpoint_count
            && let Some(earliest_height) = self.earliest_heights.drain().map(|(_, height)| height).min()
        {
            return Err(Error::Pruned { earliest_height });
        }
        if !self.reconnect_delay.is_zero() {
            sleep(add_jitter(std::mem::take(&mut self.reconnect_delay))).await;
        }
        let (mut stream, start) = (self.stream.take(), Instant::now());
        if let Some((index, deadline)) = self.endpoint_ahead.take() {
            let height = self.next_height.map(|height| height - 1);
            if !matches!(timeout_at(deadline, self.read_finality(&mut stream, height)).await, Ok(Ok(_))) {
                self.grace_factor = MAX_GRACE_FACTOR.min(2 * self.grace_factor);
                return Ok(self.fail_over(Failure::Stalled, index));
            }
        }
        let (result, endpoint_index) = tokio::select! {
            biased;
            result = self.read_finality(&mut stream, self.next_height) => (result, self.endpoint_index),
            (finality, index) = self.probe_endpoints() => (Ok((finality, Instant::now())), index),
            index = self.lag_monitor.find_endpoint_ahead(self.next_height) => return Ok(self.fail_over(Failure::Stalled, index)),
            index = self.find_substitute() => return Ok(self.fail_over(Failure::Timeout, index)),
        };
        let (finality, arrival_time) = match result {
            Ok(delivery) => delivery,
            Err(failure) => return Ok(self.fail_over(failure, (self.endpoint_index + 1) % endpoint_count)),
        };
        self.accept_finality(&finality)?;
        let wait_time = arrival_time - start;
        if self.lag_monitor.record_delivery(&finality.header, wait_time, self.iter_other_indices()) {
            (self.min_probe_delay, self.grace_factor) = (MIN_PROBE_DELAY, 1);
        }
        self.stream = stream;
        if endpoint_index != self.endpoint_index {
            let grace_period = self.client.get_stall_grace_period() * self.grace_factor;
            self.endpoint_ahead = Some((endpoint_index, Instant::now() + grace_period));
        } else if wait_time > self.min_probe_delay {
            self.min_probe_delay = MAX_PROBE_DELAY.min(2 * self.min_probe_delay);
        }
        Ok(FollowEvent::Finality(Box::new(Served { value: finality, endpoint_index })))
    }

    fn fail_over(&mut self, failure: Failure, next_index: usize) -> FollowEvent {
        if let Failure::Pruned { earliest_height } = failure {
            self.earliest_heights.insert(self.endpoint_index, earliest_height);
        }
        let endpoint_count = self.client.endpoints.get_count();
        if RefusalKind::from_failure(&failure).is_some() {
            self.refusal_count = self.refusal_count.saturating_add(1);
            self.reconnect_delay = compute_refusal_delay(self.refusal_count, endpoint_count);
        }
        let error = self.client.endpoints.create_error(self.endpoint_index, failure);
        self.visited_indices.insert(self.endpoint_index);
        if self.visited_indices.len() == endpoint_count {
            self.visited_indices = HashSet::from([self.endpoint_index]);
        }
        let mut indices = (next_index..endpoint_count).chain(0..next_index);
        let next_index = indices.find(|index| !self.visited_indices.contains(index)).unwrap_or(next_index);
        self.endpoint_index = next_index;
        self.client.endpoints.preferred_index.store(next_index, Ordering::Relaxed);
        self.failure_count += 1;
        if self.failure_count.is_multiple_of(endpoint_count) {
            self.reconnect_delay = self.reconnect_delay.max(RECONNECT_DELAY);
        }
        self.lag_monitor.reset();
        FollowEvent::Failover(error)
    }

    /// Returns the object at `height` and the time of its arrival, after opening `stream` if necessary. Cancel-safe.
    async fn read_finality(
        &self,
        stream: &mut Option<EventStream>,
        height: Option<Height>,
    ) -> Result<(Finality, Instant), Failure> {
        let stream = match stream {
            Some(stream) => stream,
            None => {
                let start = height.map(|height| format!("&from_height={height}")).unwrap_or_default();
                let path = format!("/v1/finality/stream?level={}{start}", self.level);
                let request = self.client.endpoints.list[self.endpoint_index].get(&path);
                let heartbeat_timeout = self.client.get_options().heartbeat_timeout;
                // Name resolution alone may take 5 s, and the probes detect a frozen endpoint sooner.
                let open_timeout = self.get_open_timeout().max(self.client.endpoints.get_request_timeout());
                stream.insert(EventStream::open(request, open_timeout, heartbeat_timeout).await?)
            }
        };
        let (finality, arrival_time) = (stream.peek_finality().await?, Instant::now());
        self.client.fetch_keys(self.endpoint_index, &finality, self.level).await?;
        stream.consume_finality();
        Ok((self.client.check_finality(finality, height, self.level)?, arrival_time))
    }

    fn get_open_timeout(&self) -> Duration {
        self.client.get_options().heartbeat_timeout.saturating_add(self.client.endpoints.timing.extra_connect)
    }

    fn iter_other_indices(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        (self.endpoint_index + 1..self.client.endpoints.get_count()).chain(0..self.endpoint_index)
    }

    /// Completes if the endpoint is frozen, whether or not the chain advances.
    async fn find_substitute(&self) -> usize {
        let endpoints = &self.client.endpoints;
        let has_delivered = self.parent_slot.is_some() && self.failure_count == 0;
        let interval = Duration::from_millis(self.client.get_genesis().block_interval_ms);
        let delay = match has_delivered {
            true => interval.saturating_add(endpoints.get_probe_period()),
            false => endpoints.options.probe_delay,
        };
        let select_indices = |is_visited| {
            self.iter_other_indices().filter(move |index| self.visited_indices.contains(index) == is_visited)
        };
        endpoints
            .find_substitute(self.endpoint_index, select_indices(false).chain(select_indices(true)), delay)
            .await
    }

    /// Counts from the schedule and not from the last delivery, which also exposes an endpoint that delivers
    /// steadily, but late. The bounds make a wrong local clock harmless.
    fn compute_probe_delay(&self) -> Duration {
        let genesis = self.client.get_genesis();
        let due_ms =
            self.parent_slot.map_or(u64::MAX, |slot| genesis.get_slot_time_ms(slot.saturating_add(1)));
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let due = Duration::from_millis(due_ms).min(now + Duration::from_millis(genesis.block_interval_ms));
        due.saturating_add(self.client.get_options().max_stream_lag)
            .saturating_sub(now)
            .max(self.min_probe_delay)
    }

    /// Completes once the stream lags and another endpoint proves the next height. A halted chain or a
    /// future height therefore causes no failover.
    async fn probe_endpoints(&self) -> (Finality, usize) {
        sleep(self.compute_probe_delay()).await;
        let (indices, endpoint_count) =
            (self.iter_other_indices().cycle(), self.client.endpoints.get_count());
        // Probes overlap, because the other endpoints may have fallen silent together with this one.
        let probes = stream::iter(indices.zip(0..)).then(|(index, count)| async move {
            let is_repeated = count >= IMMEDIATE_PROBE_COUNT + endpoint_count as u64;
            let interval = if is_repeated { REPEATED_PROBE_INTERVAL } else { PROBE_INTERVAL };
            sleep(if count < IMMEDIATE_PROBE_COUNT { Duration::ZERO } else { interval }).await;
            index
        });
        let probes = probes.map(|index| async move {
            let probe = self.client.fetch_finality(index, self.next_height, self.level);
            Some((timeout(self.get_open_timeout(), probe).await.ok()?.ok()?, index))
        });
        let mut successes = pin!(probes.buffer_unordered(MAX_PROBE_COUNT).filter_map(future::ready));
        let Some(success) = successes.next().await else { return future::pending().await };
        success
    }

    fn accept_finality(&mut self, finality: &Finality) -> Result<(), Error> {
        let header = &finality.header;
        if let Some(expected) = self.parent_hash.filter(|&expected| expected != header.parent_hash) {
            return Err(Error::ParentMismatch {
                height: header.height,
                expected,
                actual: header.parent_hash,
            });
        }
        self.next_height = Some(header.height + 1);
        (self.parent_hash, self.parent_slot) = (Some(finality.block_hash), Some(header.slot));
        (self.failure_count, self.refusal_count) = (0, 0);
        self.earliest_heights.clear();
        Ok(())
    }
}
