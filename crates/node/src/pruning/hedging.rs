//! Asks one endpoint after another, without waiting for a slow one.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tiercert_client::Endpoints;
use tokio::time::timeout;

const HEDGE_DELAY: Duration = Duration::from_secs(2);

/// Returns the first result of `fetch` that succeeds. The next endpoint starts after a failure or [`HEDGE_DELAY`].
pub async fn fetch_from_any<T>(endpoints: &Endpoints, fetch: impl AsyncFn(usize) -> Result<T>) -> Result<T> {
    let (mut indices, mut requests, mut failures) =
        (0..endpoints.get_count(), FuturesUnordered::new(), Vec::new());
    loop {
        requests.extend(indices.next().map(|index| fetch(index).map(move |result| (index, result))));
        match timeout(HEDGE_DELAY, requests.next()).await {
            Ok(Some((_, Ok(value)))) => return Ok(value),
            Ok(Some((index, Err(error)))) => {
                failures.push(format!("{}: {error:#}", endpoints.get_url(index)))
            }
            Ok(None) => bail!("{}", failures.join("; ")),
            Err(_) => {}
        }
    }
}
