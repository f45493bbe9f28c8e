//! HTTP requests to one endpoint, with bounded responses. Nothing here verifies an answer.

use std::{
    collections::HashMap,
    net::IpAddr,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use reqwest::{
    RequestBuilder, Response, Url,
    header::{AUTHORIZATION, HeaderMap, HeaderValue},
    redirect,
};
use serde::de::DeserializeOwned;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    Error, Failure, Options,
    epoch_download::EpochDownload,
    redaction::{PathFilter, redact_invalid_url, redact_url},
};

/// The limit for every response and event but a block. A proof takes under 8 KiB with 4,000 validators.
pub(super) const MAX_RESPONSE_BYTES: usize = 64 * 1024;

/// A response's timeout starts again if this many bytes have arrived within it.
const PROGRESS_BYTES: usize = 1 << 20;

/// An HTTP/2 connection that answers no ping within this time is replaced, so it cannot absorb retries.
const PING_INTERVAL: Duration = Duration::from_secs(5);

/// The largest window of HTTP/2. A follower that is not polled holds the 2 MiB of its stream's window, so with the
/// default of 5 MiB three of them would block every other response of their connection.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;

/// What the probes of one endpoint have shown.
#[derive(Clone, Copy, Default)]
pub(super) struct Liveness {
    /// The arrival time and the response time.
    pub last_answer: Option<(Instant, Duration)>,
    /// The usual response time.
    pub response_time: Duration,
    /// The start of the first probe after `last_answer`.
    pub silent_since: Option<Instant>,
    pub is_probing: bool,
    /// A request has left the endpoint since `last_answer`.
    pub is_suspected: bool,
}

/// What the clients of one [`Client::new`](super::Client::new) share.
#[derive(Default)]
pub(super) struct Pools {
    bypasses_proxy: bool,
    /// By `(is_loopback, is_https)`, created on demand: loading root certificates is slow.
    clients: Mutex<HashMap<(bool, bool), reqwest::Client>>,
    liveness_by_url: Mutex<HashMap<String, watch::Sender<Liveness>>>,
    epoch_downloads_by_url: Mutex<HashMap<String, Arc<EpochDownload>>>,
}

impl Pools {
    pub(super) fn without_proxy() -> Arc<Self> {
        Arc::new(Self { bypasses_proxy: true, ..Self::default() })
    }

    fn get_pool(&self, url: &Url, options: &Options) -> reqwest::Result<reqwest::Client> {
        let key @ (is_loopback, is_https) = (is_loopback(url), url.scheme() == "https");
        let mut pools = self.clients.lock();
        if let Some(pool) = pools.get(&key) {
            return Ok(pool.clone());
        }
        // An error means that the application has installed its own provider, which serves as well.
        #[allow(deprecated, reason = "the validators use ring too, and aws-lc would be a second C library")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let mut builder = reqwest::Client::builder()
            .local_address(options.local_address)
            .redirect(redirect::Policy::none())
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .http2_keep_alive_interval(PING_INTERVAL)
            .http2_keep_alive_timeout(PING_INTERVAL);
        if is_loopback || self.bypasses_proxy {
            builder = builder.no_proxy();
        }
        if !is_https {
            builder = builder.tls_certs_only([]);
            if options.http2_prior_knowledge {
                builder = builder.http2_prior_knowledge();
            }
        }
        Ok(pools.entry(key).or_insert(builder.build()?).clone())
    }
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>().map(|address| address.to_canonical());
    host == "localhost" || address.is_ok_and(|address| address.is_loopback() || address.is_unspecified())
}

/// Returns the basic authentication of `url`, if it has credentials.
fn build_headers(url: &Url) -> HeaderMap {
    if url.username().is_empty() && url.password().is_none() {
        return HeaderMap::new();
    }
    let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
    let encoded = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&credentials)));
    let mut value = HeaderValue::try_from(format!("Basic {encoded}")).expect("Base64 is visible ASCII");
    value.set_sensitive(true);
    HeaderMap::from_iter([(AUTHORIZATION, value)])
}

pub(super) struct Endpoint {
    /// The base URL, without credentials or a trailing slash.
    base_url: String,
    pub(super) display_url: String,
    pub(super) path_filter: PathFilter,
    /// The credentials. In a URL, they would reach the logs of the connection pool unless they are UTF-8.
    headers: HeaderMap,
    pool: reqwest::Client,
    pub(super) liveness: watch::Sender<Liveness>,
    pub(super) epoch_download: Arc<EpochDownload>,
}

impl Endpoint {
    pub(super) fn new(text: &str, index: usize, pools: &Pools, options: &Options) -> Result<Self, Error> {
        let create_error = |reason: String| Error::InvalidEndpoint { url: redact_invalid_url(text), reason };
        let prefix = if text.contains("://") { "" } else { "http://" };
        let mut url = Url::parse(&format!("{prefix}{}", text.trim()))
            .map_err(|error| create_error(error.to_string()))?;
        if !matches!(url.scheme(), "http" | "https") || url.query().is_some() || url.fragment().is_some() {
            return Err(create_error("expected an http or https URL without a query or fragment".into()));
        }
        if url.path().contains('@') {
            return Err(create_error("a \"/\" in a password must be written as %2F".into()));
        }
        let pool =
            pools.get_pool(&url, options).map_err(|error| create_error(Failure::from(error).to_string()))?;
        let headers = build_headers(&url);
        // Both calls succeed for every http or https URL.
        let _ = (url.set_username(""), url.set_password(None));
        let base_url = url.as_str().trim_end_matches('/').to_owned();
        let liveness = pools.liveness_by_url.lock().entry(base_url.clone()).or_default().clone();
        let epoch_download = pools.epoch_downloads_by_url.lock().entry(base_url.clone()).or_default().clone();
        Ok(Self {
            base_url,
            display_url: redact_url(&url, index),
            path_filter: PathFilter::new(&url),
            headers,
            pool,
            liveness,
            epoch_download,
        })
    }

    pub(super) fn get(&self, path: &str) -> RequestBuilder {
        self.pool.get(format!("{}{path}", self.base_url)).headers(self.headers.clone())
    }

    pub(super) fn post(&self, path: &str) -> RequestBuilder {
        self.pool.post(format!("{}{path}", self.base_url)).headers(self.headers.clone())
    }
}

/// Sends `request`, and converts any status but 2xx to [`Failure::Refused`].
pub(super) async fn send_request(request: RequestBuilder) -> Result<Response, Failure> {
    check_status(request.send().await?).await
}

pub(super) async fn check_status(response: Response) -> Result<Response, Failure> {
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body = read_body(response, MAX_RESPONSE_BYTES, &[]).await?;
    Err(Failure::parse_refusal(&body).unwrap_or_else(|_| Failure::Refused {
        code: format!("http_{}", status.as_u16()),
        message: status.canonical_reason().unwrap_or_default().to_owned(),
    }))
}

/// Fetches any response but a block.
pub(super) async fn fetch_json<T: DeserializeOwned>(
    request: RequestBuilder,
    timeout: Duration,
) -> Result<T, Failure> {
    fetch_large_json(request, timeout, MAX_RESPONSE_BYTES, &AtomicUsize::new(0)).await
}

/// As [`fetch_large_body`], for JSON.
pub(super) async fn fetch_large_json<T: DeserializeOwned>(
    request: RequestBuilder,
    timeout: Duration,
    max_bytes: usize,
    total_bytes: &AtomicUsize,
) -> Result<T, Failure> {
    let body = fetch_large_body(request, timeout, max_bytes, total_bytes).await?;
    serde_json::from_slice(&body).map_err(Failure::from_invalid)
}

/// Adds the bytes that arrive to `total_bytes`, which competing downloads share as they share the client's link.
/// Within each `timeout` they must receive a MiB together, and this one a quarter of that.
pub(super) async fn fetch_large_body(
    request: RequestBuilder,
    timeout: Duration,
    max_bytes: usize,
    total_bytes: &AtomicUsize,
) -> Result<Vec<u8>, Failure> {
    let counters = [&AtomicUsize::new(0), total_bytes];
    let load_counters = || counters.map(|counter| counter.load(Ordering::Relaxed));
    let mut download = pin!(async { read_body(send_request(request).await?, max_bytes, &counters).await });
    loop {
        let [own_start, total_start] = load_counters();
        tokio::select! {
            biased;
            body = &mut download => return body,
            () = sleep(timeout) => {}
        }
        let [own, total] = load_counters();
        if total - total_start < PROGRESS_BYTES || own - own_start < PROGRESS_BYTES / 4 {
            return Err(Failure::Timeout);
        }
    }
}

pub(super) async fn read_body(
    mut response: Response,
    max_bytes: usize,
    counters: &[&AtomicUsize],
) -> Result<Vec<u8>, Failure> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > max_bytes {
            return Err(Failure::Invalid(format!("the body exceeds {max_bytes} bytes")));
        }
        for counter in counters {
            counter.fetch_add(chunk.len(), Ordering::Relaxed);
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}
