//! The one failover rule of what a reader needs for every block: bodies, ranges and results.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use tokio::time::Instant;

use super::{Client, Error, Failure, Served, endpoints::RetryPolicy};

/// What an endpoint has delivered, against which the duration of its download counts.
pub(super) enum Delivery {
    Blocks(u32),
    /// The request may have waited for the chain, so only a race shows that the endpoint is slow.
    Result,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AttemptKind {
    Regular,
    /// It competes with the preferred endpoint, and must fail instead of waiting for the chain.
    Race,
}

impl Client {
    /// Runs `request` with hedges and retries. The next request starts elsewhere if the endpoint is slower than the
    /// chain, or has lost a race.
    pub(super) async fn download<T, F: Future<Output = Result<(T, Delivery), Failure>>>(
        &self,
        hedge_delay: Duration,
        total_bytes: &AtomicUsize,
        retry_policy: Option<RetryPolicy<'_>>,
        request: impl Fn(usize, AttemptKind) -> F,
    ) -> Result<Served<T>, Error> {
        let (endpoints, request) = (&self.endpoints, &request);
        let time_request = |index, kind| async move {
            let start = Instant::now();
            request(index, kind).await.map(|response| (response, start.elapsed()))
        };
        let race = async {
            let position = endpoints.race_schedule.lock().start_race(endpoints.get_count())?;
            let endpoint_index = endpoints.iter_indices().nth(position)?;
            let value = time_request(endpoint_index, AttemptKind::Race).await.ok()?;
            endpoints.preferred_index.store(endpoint_index, Ordering::Relaxed);
            endpoints.race_schedule.lock().record_change();
            Some(Served { value, endpoint_index })
        };
        let regular = |index| time_request(index, AttemptKind::Regular);
        let Served { value: ((value, delivery), duration), endpoint_index } = tokio::select! {
            biased;
            result = endpoints.request_with_hedging(hedge_delay, total_bytes, retry_policy, regular) => result?,
            Some(served) = race => served,
        };
        let interval = Duration::from_millis(self.get_genesis().block_interval_ms);
        match delivery {
            Delivery::Blocks(count) => endpoints.record_download(endpoint_index, duration, count * interval),
            Delivery::Result => endpoints.race_schedule.lock().record_download(duration, interval),
        }
        Ok(Served { value, endpoint_index })
    }
}
