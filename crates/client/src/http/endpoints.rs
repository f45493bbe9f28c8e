//! A list of endpoints, and the failover rule of single requests.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tiercert_types::Status;

use super::{
    EndpointError, Error, Failure, Options,
    timing::Timing,
    transport::{Endpoint, Pools, fetch_json},
};

/// A value, with the index of the endpoint that served it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Served<T> {
    pub value: T,
    pub endpoint_index: usize,
}

/// The endpoints of a [`Client`](super::Client). Reading their status needs no genesis.
#[derive(Clone)]
pub struct Endpoints {
    pub(super) list: Arc<[Endpoint]>,
    pub(super) options: Options,
    pub(super) timing: Timing,
    /// The endpoint that most recently provided a verified answer. Requests start there.
    pub(super) preferred_index: Arc<AtomicUsize>,
    /// The time that the latest submission waited at the endpoint that proved it.
    pub(super) proof_latency: Arc<Mutex<Duration>>,
    pub(super) pools: Arc<Pools>,
}

impl Endpoints {
    /// Each of `urls` is an `http` or `https` URL, with an optional path prefix, or `host:port`.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, options: Options) -> Result<Self, Error> {
        Self::from_pools(urls, options, Timing::default(), Arc::default())
    }

    pub(super) fn from_pools(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
        timing: Timing,
        pools: Arc<Pools>,
    ) -> Result<Self, Error> {
        let list: Arc<[Endpoint]> = urls
            .into_iter()
            .map(|url| Endpoint::new(url.as_ref(), &pools, &options))
            .collect::<Result<_, _>>()?;
        if list.is_empty() {
            return Err(Error::NoEndpoint);
        }
        Ok(Self {
            list,
            options,
            timing,
            preferred_index: Arc::default(),
            proof_latency: Arc::default(),
            pools,
        })
    }

    pub fn get_count(&self) -> usize {
        self.list.len()
    }

    /// Returns an endpoint's URL without credentials. Panics if `endpoint_index` is out of range.
    pub fn get_url(&self, endpoint_index: usize) -> &str {
        &self.list[endpoint_index].display_url
    }

    /// Returns the unverified status of the first endpoint that answers.
    pub async fn get_status(&self) -> Result<Served<Status>, Error> {
        self.request_any(|index| self.get_endpoint_status(index)).await
    }

    /// Returns the unverified status of one endpoint. Panics if `endpoint_index` is out of range.
    pub async fn get_endpoint_status(&self, endpoint_index: usize) -> Result<Status, Failure> {
        self.fetch_path(endpoint_index, "/v1/status").await
    }

    /// Runs `request` on one endpoint after another until one succeeds. The next attempt starts when an
    /// attempt fails, its endpoint freezes, or `hedge_delay` passes. Earlier attempts keep running.
    pub(super) async fn request_any<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        self.request_with_hedging(self.options.hedge_delay, &AtomicBool::new(false), request).await
    }

    /// Like [`Self::request_any`]. An attempt that sets `has_progress` postpones the next hedge, so that the
    /// downloads of a large block do not compete for the client's link.
    pub(super) async fn request_with_hedging<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        mut hedge_delay: Duration,
        has_progress: &AtomicBool,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        let (first_index, endpoint_count) = (self.preferred_index.load(Ordering::Relaxed), self.list.len());
        let mut remaining: VecDeque<_> = (first_index + 1..endpoint_count).chain(0..first_index).collect();
        let (mut attempts, mut errors) = (FuturesUnordered::new(), Vec::new());
        let (mut next_index, mut latest_index) = (Some(first_index), first_index);
        let probe_delay = self.options.probe_delay.saturating_add(self.timing.extra_connect);
        while errors.len() < endpoint_count {
            if let Some(index) = next_index.take() {
                let attempt = request(index);
                attempts.push(async move { (index, attempt.await) });
                remaining.retain(|&other| other != index);
                latest_index = index;
            }
            next_index = tokio::select! {
                biased;
                Some((endpoint_index, result)) = attempts.next() => match result {
                    Ok(value) => {
                        self.preferred_index.store(endpoint_index, Ordering::Relaxed);
                        return Ok(Served { value, endpoint_index });
                    }
                    Err(failure) => {
                        errors.push(self.create_error(endpoint_index, failure));
                        remaining.front().copied()
                    }
                },
                index = self.find_substitute(latest_index, remaining.iter().copied(), probe_delay) => Some(index),
                () = tokio::time::sleep(hedge_delay) => {
                    if has_progress.swap(false, Ordering::Relaxed) {
                        continue;
                    }
                    hedge_delay = hedge_delay.saturating_mul(2);
                    remaining.front().copied()
                }
            };
        }
        Err(Error::Endpoints(errors))
    }

    pub(super) fn create_error(&self, endpoint_index: usize, failure: Failure) -> EndpointError {
        EndpointError { endpoint_index, url: self.get_url(endpoint_index).to_owned(), failure }
    }

    pub(super) async fn fetch_path<T: DeserializeOwned>(
        &self,
        index: usize,
        path: &str,
    ) -> Result<T, Failure> {
        fetch_json(self.list[index].get(path), self.get_request_timeout()).await
    }

    pub(super) fn get_request_timeout(&self) -> Duration {
        self.options.request_timeout.saturating_add(self.timing.extra_connect)
    }
}
