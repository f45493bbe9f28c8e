//! A list of endpoints, and the failover rule of single requests.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use serde::de::DeserializeOwned;
use tiercert_types::Status;

use super::{
    EndpointError, Error, Failure,
    transport::{Endpoint, MAX_RESPONSE_BYTES, Pools, fetch_json},
};

#[derive(Clone, Debug)]
pub struct Options {
    /// The timeout of one request to one endpoint, including a wait for finality.
    pub request_timeout: Duration,
    /// How long a request may be unanswered before it is also sent to the next endpoint.
    pub hedge_delay: Duration,
    /// How long a stream may deliver no byte. Validators send a heartbeat every second.
    pub heartbeat_timeout: Duration,
    /// How long after its slot a block may be missing from a stream before other endpoints are asked for it.
    pub max_stream_lag: Duration,
    /// Speaks HTTP/2 to `http` endpoints, so that thousands of concurrent waits share one connection instead of
    /// one descriptor each. It is off because proxies and HTTP/1.1 servers reject it. Turn it on for direct
    /// connections to validators under load. See `journal/client.md`.
    pub http2_prior_knowledge: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            request_timeout: Duration::from_secs(10),
            hedge_delay: Duration::from_secs(2),
            heartbeat_timeout: Duration::from_secs(2),
            max_stream_lag: Duration::from_secs(1),
            http2_prior_knowledge: false,
        }
    }
}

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
    /// The endpoint that most recently provided a verified answer. Requests start there.
    pub(super) preferred_index: Arc<AtomicUsize>,
    pub(super) pools: Arc<Pools>,
}

impl Endpoints {
    /// Each of `urls` is an `http` or `https` URL, with an optional path prefix, or `host:port`.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, options: Options) -> Result<Self, Error> {
        Self::from_pools(urls, options, Arc::default())
    }

    pub(super) fn from_pools(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
        pools: Arc<Pools>,
    ) -> Result<Self, Error> {
        let list: Arc<[Endpoint]> = urls
            .into_iter()
            .map(|url| Endpoint::new(url.as_ref(), &pools, options.http2_prior_knowledge))
            .collect::<Result<_, _>>()?;
        if list.is_empty() {
            return Err(Error::NoEndpoint);
        }
        Ok(Self { list, options, preferred_index: Arc::default(), pools })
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
    /// attempt fails or after `hedge_delay`, and earlier attempts keep running.
    pub(super) async fn request_any<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        let (first_index, endpoint_count) = (self.preferred_index.load(Ordering::Relaxed), self.list.len());
        let mut indices = (first_index..endpoint_count).chain(0..first_index);
        let (mut attempts, mut errors) = (FuturesUnordered::new(), Vec::new());
        while errors.len() < endpoint_count {
            if let Some(index) = indices.next() {
                let attempt = request(index);
                attempts.push(async move { (index, attempt.await) });
            }
            match tokio::time::timeout(self.options.hedge_delay, attempts.next()).await {
                Ok(Some((endpoint_index, Ok(value)))) => {
                    self.preferred_index.store(endpoint_index, Ordering::Relaxed);
                    return Ok(Served { value, endpoint_index });
                }
                Ok(Some((index, Err(failure)))) => errors.push(self.create_error(index, failure)),
                Ok(None) | Err(_) => {}
            }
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
        fetch_json(self.list[index].get(path), self.options.request_timeout, MAX_RESPONSE_BYTES).await
    }
}
