//! Asks one endpoint after another, without waiting for a slow one.

use std::{cell::Cell, time::Duration};

use anyhow::{Result, bail};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tiercert_client::Endpoints;
use tokio::time::timeout;

const HEDGE_DELAY: Duration = Duration::from_secs(2);

/// Returns the first result of `fetch` that succeeds. The next endpoint starts after a failure or [`HEDGE_DELAY`].
///
/// It starts at `preferred_index`, and sets that to the endpoint that has succeeded.
pub async fn fetch_from_any<T>(
    endpoints: &Endpoints,
    preferred_index: &Cell<usize>,
    fetch: impl AsyncFn(usize) -> Result<T>,
) -> Result<T> {
    let count = endpoints.get_count();
    let mut indices = (0..count).cycle().skip(preferred_index.get()).take(count);
    let (mut requests, mut failures) = (FuturesUnordered::new(), Vec::new());
    loop {
        requests.extend(indices.next().map(|index| fetch(index).map(move |result| (index, result))));
        match timeout(HEDGE_DELAY, requests.next()).await {
            Ok(Some((index, Ok(value)))) => {
                preferred_index.set(index);
                return Ok(value);
            }
            Ok(Some((index, Err(error)))) => {
                failures.push(format!("{}: {error:#}", endpoints.get_url(index)))
            }
            Ok(None) => bail!("{}", failures.join("; ")),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_frozen_endpoint_delays_only_the_first_request() {
        let endpoints = Endpoints::new(["127.0.0.1:1", "127.0.0.1:2"], Default::default()).unwrap();
        let (preferred_index, frozen_index, start) =
            (Cell::new(0), Cell::new(0), tokio::time::Instant::now());
        let fetch =
            async |index| if index == frozen_index.get() { std::future::pending().await } else { Ok(index) };
        for (index, expected_delay) in [(0, HEDGE_DELAY), (0, HEDGE_DELAY), (1, 2 * HEDGE_DELAY)] {
            frozen_index.set(index);
            assert_eq!(fetch_from_any(&endpoints, &preferred_index, fetch).await.unwrap(), 1 - index);
            assert_eq!(start.elapsed(), expected_delay);
        }
    }
}
