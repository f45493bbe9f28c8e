//! Following finality across endpoints.
//!
//! Invariant: delivered objects are verified, have consecutive heights, and each names the previous one as
//! its parent, whatever the endpoints do.

use std::{future, sync::atomic::Ordering, time::Duration};

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use tiercert_types::{Finality, Hash, Height, Level, Slot};
use tokio::time::{Instant, sleep, timeout};

use super::{Client, EndpointError, Error, Failure, Served, event_stream::EventStream};

/// The pause after every endpoint has failed in turn.
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// The interval between requests for a height that the stream has not delivered.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a stream may trail another endpoint. Regions learn of one block at different times.
const STALL_GRACE_PERIOD: Duration = Duration::from_millis(300);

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
    /// Cancel-safe. The only error is [`Error::ParentMismatch`].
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
            failure_count: 0,
            lag: Duration::ZERO,
        };
        Follower(
            stream::unfold(cursor, |mut cursor| async { Some((cursor.advance().await, cursor)) }).boxed(),
        )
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
    /// Failures since the last delivered object.
    failure_count: usize,
    /// Time spent waiting for this endpoint, less the chain time that it delivered. Unlike a timeout for each
    /// object, this also exposes an endpoint that delivers steadily, but slower than the chain.
    lag: Duration,
}

impl Cursor {
    async fn advance(&mut self) -> Result<FollowEvent, Error> {
        let endpoint_count = self.client.endpoints.get_count();
        if self.failure_count > 0 && self.failure_count.is_multiple_of(endpoint_count) {
            sleep(RECONNECT_DELAY).await;
        }
        let (start_time, stream) = (Instant::now(), self.stream.take());
        let (result, next_index) = tokio::select! {
            biased;
            result = self.read_finality(stream) => (result, (self.endpoint_index + 1) % endpoint_count),
            index = self.find_endpoint_ahead() => (Err(Failure::Stalled), index),
        };
        match result {
            Ok((finality, stream)) => {
                self.accept_finality(&finality, start_time.elapsed())?;
                self.stream = Some(stream);
                Ok(FollowEvent::Finality(Box::new(Served {
                    value: finality,
                    endpoint_index: self.endpoint_index,
                })))
            }
            Err(failure) => {
                let error = self.client.endpoints.create_error(self.endpoint_index, failure);
                (self.endpoint_index, self.lag) = (next_index, Duration::ZERO);
                self.client.endpoints.preferred_index.store(next_index, Ordering::Relaxed);
                self.failure_count += 1;
                Ok(FollowEvent::Failover(error))
            }
        }
    }

    async fn read_finality(&self, stream: Option<EventStream>) -> Result<(Finality, EventStream), Failure> {
        let mut stream = match stream {
            Some(stream) => stream,
            None => {
                let start =
                    self.next_height.map(|height| format!("&from_height={height}")).unwrap_or_default();
                let path = format!("/v1/finality/stream?level={}{start}", self.level);
                let request = self.client.endpoints.list[self.endpoint_index].get(&path);
                EventStream::open(request, self.client.get_options().heartbeat_timeout).await?
            }
        };
        let finality = stream.read_finality().await?;
        Ok((self.client.check_finality(finality, self.next_height, self.level)?, stream))
    }

    /// Completes once the stream lags and another endpoint proves the next height. A halted chain or a
    /// future height therefore causes no failover.
    async fn find_endpoint_ahead(&self) -> usize {
        let (options, endpoint_count) = (self.client.get_options(), self.client.endpoints.get_count());
        let block_interval = Duration::from_millis(self.client.get_genesis().block_interval_ms);
        sleep((block_interval + options.max_stream_lag).saturating_sub(self.lag)).await;
        for index in (self.endpoint_index + 1..endpoint_count).chain(0..self.endpoint_index).cycle() {
            let probe = self.client.fetch_finality(index, self.next_height, self.level);
            if let Ok(Ok(_)) = timeout(options.heartbeat_timeout, probe).await {
                sleep(STALL_GRACE_PERIOD).await;
                return index;
            }
            sleep(PROBE_INTERVAL).await;
        }
        future::pending().await
    }

    fn accept_finality(&mut self, finality: &Finality, wait_time: Duration) -> Result<(), Error> {
        let header = &finality.header;
        if let Some(expected) = self.parent_hash.filter(|&expected| expected != header.parent_hash) {
            return Err(Error::ParentMismatch {
                height: header.height,
                expected,
                actual: header.parent_hash,
            });
        }
        let slot_count = self.parent_slot.map_or(u64::MAX, |slot| header.slot.saturating_sub(slot));
        let chain_time_ms = slot_count.saturating_mul(self.client.get_genesis().block_interval_ms);
        let lag = (self.lag + wait_time).saturating_sub(Duration::from_millis(chain_time_ms));
        self.lag = lag.min(self.client.get_options().max_stream_lag + STALL_GRACE_PERIOD);
        self.next_height = Some(header.height + 1);
        (self.parent_hash, self.parent_slot) = (Some(finality.block_hash), Some(header.slot));
        self.failure_count = 0;
        Ok(())
    }
}
