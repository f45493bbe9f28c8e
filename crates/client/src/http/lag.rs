//! Detects a stream that keeps the client behind the chain, although each block arrives within the grace period.
//!
//! A stream that is behind the schedule must gain more time on it than it makes the client wait, which takes twice the
//! chain's rate. Otherwise other endpoints are asked for their latest height. Only their certificate ends the stream,
//! so a slow chain or a wrong clock ends none.

use std::{
    future, mem,
    time::{Duration, SystemTime},
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tiercert_types::{Header, Level};
use tokio::{sync::Mutex, time::Instant};

use super::Client;
use crate::Height;

/// The endpoints that one check asks. The next check asks the next ones.
const ENDPOINTS_PER_CHECK: usize = 3;
/// Where the client's own link is the limit, every endpoint is slow, and each failover costs a connection.
const MAX_BACKOFF_FACTOR: u32 = 16;

#[derive(Default)]
struct Check {
    /// Each returns the index of an endpoint, and its verified height unless it has failed.
    requests: FuturesUnordered<BoxFuture<'static, (usize, Option<Height>)>>,
    has_found_endpoint: bool,
}

pub(super) struct LagMonitor {
    client: Client,
    level: Level,
    /// The time spent waiting, less the time gained on the schedule.
    deficit: Duration,
    backoff_factor: u32,
    request_count: usize,
    /// The slot time of the last delivered block, and when it was delivered.
    slot_time: Duration,
    delivery_time: Instant,
    /// The lock lets the follower poll it beside its other reads, which share a reference.
    check: Mutex<Check>,
}

impl LagMonitor {
    pub(super) fn new(client: Client, level: Level) -> Self {
        let (deficit, slot_time, check) = Default::default();
        Self {
            client,
            level,
            deficit,
            backoff_factor: 1,
            request_count: 0,
            slot_time,
            delivery_time: Instant::now(),
            check,
        }
    }

    /// Call it at each failover.
    pub(super) fn reset(&mut self) {
        self.deficit = Duration::ZERO;
        if mem::take(self.check.get_mut()).has_found_endpoint {
            self.backoff_factor = MAX_BACKOFF_FACTOR.min(2 * self.backoff_factor);
        }
    }

    /// Accounts for a wait that ended with `header`, and starts a check of `other_indices` if one is due. Returns whether
    /// the block was in time.
    pub(super) fn record_delivery(
        &mut self,
        header: &Header,
        wait_time: Duration,
        other_indices: impl Iterator<Item = usize> + Clone,
    ) -> bool {
        let (genesis, max_lag) = (self.client.get_genesis(), self.client.get_options().max_stream_lag);
        let slot_time = Duration::from_millis(genesis.get_slot_time_ms(header.slot));
        let delivered_time = slot_time.saturating_sub(mem::replace(&mut self.slot_time, slot_time));
        let gain =
            delivered_time.saturating_sub(mem::replace(&mut self.delivery_time, Instant::now()).elapsed());
        self.deficit = (self.deficit + wait_time).saturating_sub(gain);
        let due = (slot_time + Duration::from_millis(genesis.block_interval_ms)).saturating_add(max_lag);
        if SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() <= due {
            (self.deficit, self.backoff_factor) = (Duration::ZERO, 1);
            return true;
        }
        // The next check cancels this one, so it must leave time for an answer.
        let max_deficit = max_lag.max(2 * self.client.get_stall_grace_period());
        if self.deficit <= max_deficit.saturating_mul(self.backoff_factor) {
            return false;
        }
        let other_count = self.client.endpoints.get_count() - 1;
        let indices = other_indices.cycle().skip(self.request_count.checked_rem(other_count).unwrap_or(0));
        let requests = indices.take(ENDPOINTS_PER_CHECK.min(other_count)).map(|index| {
            let (client, level) = (self.client.clone(), self.level);
            async move {
                let finality = client.fetch_finality(index, None, level).await;
                (index, finality.ok().map(|finality| finality.header.height))
            }
            .boxed()
        });
        self.check.get_mut().requests = requests.collect();
        (self.deficit, self.request_count) = (Duration::ZERO, self.request_count + ENDPOINTS_PER_CHECK);
        false
    }

    /// Completes once another endpoint has proved a height that is over the grace period after `next_height`. Cancel-safe.
    pub(super) async fn find_endpoint_ahead(&self, next_height: Option<Height>) -> usize {
        let grace_ms = self.client.get_stall_grace_period().as_millis() as u64;
        let max_lead = grace_ms / self.client.get_genesis().block_interval_ms;
        let mut check = self.check.lock().await;
        while let Some((index, height)) = check.requests.next().await {
            if height.zip(next_height).is_some_and(|(height, next)| height.saturating_sub(next) > max_lead) {
                check.has_found_endpoint = true;
                return index;
            }
        }
        future::pending().await
    }
}
