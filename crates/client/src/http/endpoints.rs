//! A list of endpoints, and the failover rule of single requests.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tiercert_types::{Genesis, GenesisCoverage, Hash, Parameters, Status};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    EndpointError, Error, Failure, Options,
    overload::{Overloads, RefusalKind, SubmissionPolicy},
    race::RaceSchedule,
    timing::Timing,
    transport::{Endpoint, Pools, fetch_json, fetch_large_json},
};

/// The largest valid genesis has about 55 MB.
const MAX_GENESIS_BYTES: usize = 64 << 20;
/// A failed endpoint is asked again after a delay between these bounds, also while another one is frozen.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The bytes within one hedge delay that postpone the hedge.
const MIN_PROGRESS_BYTES: usize = 64 << 10;
/// The hedge that is due for this time starts despite progress.
const FORCED_HEDGE_COUNT: usize = 5;
/// A submission goes to a second endpoint only after a 429 within this time. So a refusal takes at most 2.5 s.
const MAX_FAILOVER_DELAY: Duration = Duration::from_millis(400);
/// The greatest tolerated lag of the downloads from one endpoint, in block intervals.
const MAX_TOLERATED_INTERVALS: u32 = 8;

/// Returns whether to retry. It is called after each failure, with the latest failure of each endpoint that has one.
pub(super) type RetryPolicy<'a> = &'a (dyn Fn(&[EndpointError]) -> bool + Sync);

/// When an endpoint that has failed may be asked again.
struct Backoff {
    delay: Duration,
    retry_time: Instant,
}

impl Backoff {
    fn new(previous: Option<&Self>) -> Self {
        let delay = previous.map_or(FIRST_RETRY_DELAY, |previous| MAX_RETRY_DELAY.min(2 * previous.delay));
        Self { delay, retry_time: Instant::now() + delay }
    }
}

#[derive(Default)]
struct DownloadLag {
    /// By how much the latest downloads together have exceeded a block interval each.
    duration: Duration,
    tolerated_interval_count: u32,
}

pub(super) fn check_same_chain(actual: &Hash, expected: &Hash) -> Result<(), Failure> {
    if actual == expected {
        return Ok(());
    }
    let message = format!("the endpoint serves chain {actual}, but chain_id is {expected}");
    Err(Failure::Refused { code: "wrong_chain".into(), message })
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
    pub(super) timing: Timing,
    /// The endpoint that most recently provided a verified answer. Requests start there.
    pub(super) preferred_index: Arc<AtomicUsize>,
    /// The time that the latest submission waited at the endpoint that proved it.
    pub(super) proof_latency: Arc<Mutex<Duration>>,
    pub(super) overloads: Arc<Overloads>,
    pub(super) pools: Arc<Pools>,
    download_lag: Arc<Mutex<DownloadLag>>,
    pub(super) chain_id: Option<Hash>,
    pub(super) race_schedule: Arc<Mutex<RaceSchedule>>,
}

impl Endpoints {
    /// Each of `urls` is an `http` or `https` URL, with an optional path prefix, or `host:port`.
    pub fn new(urls: impl IntoIterator<Item = impl AsRef<str>>, options: Options) -> Result<Self, Error> {
        Self::from_pools(urls, options, Timing::default(), Arc::default())
    }

    /// Reaches the node on this machine whose API listens at `address`, past any proxy that the environment names.
    pub fn for_local_node(address: std::net::SocketAddr) -> Result<Self, Error> {
        Self::from_pools([address.to_string()], Options::default(), Timing::default(), Pools::without_proxy())
    }

    pub(super) fn from_pools(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: Options,
        timing: Timing,
        pools: Arc<Pools>,
    ) -> Result<Self, Error> {
        let list: Arc<[Endpoint]> = urls
            .into_iter()
            .enumerate()
            .map(|(index, url)| Endpoint::new(url.as_ref(), index, &pools, &options))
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
            overloads: Arc::default(),
            pools,
            download_lag: Arc::default(),
            race_schedule: Arc::default(),
            chain_id: None,
        })
    }

    /// Makes the status of any other chain the failure `wrong_chain`.
    pub fn with_chain_id(self, chain_id: Hash) -> Self {
        Self { chain_id: Some(chain_id), ..self }
    }

    /// Starts the next request after `endpoint_index` if a caller that reads every block would fall behind the chain
    /// there. Each change raises the tolerance, because a new connection is in TCP slow start.
    pub(super) fn record_download(
        &self,
        endpoint_index: usize,
        duration: Duration,
        block_interval: Duration,
    ) {
        let (interval, mut lag) = (block_interval.max(self.get_probe_delay()), self.download_lag.lock());
        self.race_schedule.lock().record_download(duration, interval);
        lag.duration = lag.duration.saturating_add(duration).saturating_sub(interval);
        if lag.duration > interval.saturating_mul(lag.tolerated_interval_count) {
            let tolerated_interval_count = MAX_TOLERATED_INTERVALS.min(lag.tolerated_interval_count + 2);
            *lag = DownloadLag { duration: Duration::ZERO, tolerated_interval_count };
            self.preferred_index.store((endpoint_index + 1) % self.get_count(), Ordering::Relaxed);
        }
    }

    pub fn get_count(&self) -> usize {
        self.list.len()
    }

    /// Returns an endpoint's URL without its credentials and its path. Panics if `endpoint_index` is out of range.
    pub fn get_url(&self, endpoint_index: usize) -> &str {
        &self.list[endpoint_index].display_url
    }

    /// Returns the unverified status of the first endpoint that answers.
    pub async fn get_status(&self) -> Result<Served<Status>, Error> {
        self.request_any(|index| self.get_endpoint_status(index)).await
    }

    /// Returns the unverified status of one endpoint. Panics if `endpoint_index` is out of range.
    pub async fn get_endpoint_status(&self, endpoint_index: usize) -> Result<Status, Failure> {
        let redact_failure = |failure| self.list[endpoint_index].path_filter.redact_failure(failure);
        let status: Status = self.fetch_path(endpoint_index, "/v1/status").await.map_err(redact_failure)?;
        if let Some((actual, expected)) = status.chain_id.zip(self.chain_id) {
            check_same_chain(&actual, &expected)?;
        }
        Ok(status)
    }

    /// Downloads the genesis, and checks its schedule and every key against `chain_id`. Its `parameters`, from which
    /// a client derives its timeouts, are replaced by the defaults. Its addresses are the endpoint's claim.
    pub async fn get_genesis(&self, chain_id: &Hash) -> Result<Served<Genesis>, Error> {
        let total_bytes = &AtomicUsize::new(0);
        let request = |index| self.fetch_genesis(index, chain_id, total_bytes);
        self.request_with_hedging(self.options.hedge_delay, total_bytes, None, request).await
    }

    /// Returns the parameters in an endpoint's genesis. Nothing proves them.
    pub async fn get_genesis_parameters(&self) -> Result<Served<Parameters>, Error> {
        let total_bytes = &AtomicUsize::new(0);
        let request = |index: usize| async move {
            let (request, timeout) = (self.list[index].get("/v1/genesis"), self.get_request_timeout());
            let genesis: Genesis = fetch_large_json(request, timeout, MAX_GENESIS_BYTES, total_bytes).await?;
            Ok(genesis.parameters)
        };
        self.request_with_hedging(self.options.hedge_delay, total_bytes, None, request).await
    }

    pub(super) async fn fetch_genesis(
        &self,
        index: usize,
        chain_id: &Hash,
        total_bytes: &AtomicUsize,
    ) -> Result<Genesis, Failure> {
        let (request, timeout) = (self.list[index].get("/v1/genesis"), self.get_request_timeout());
        let genesis: Genesis = fetch_large_json(request, timeout, MAX_GENESIS_BYTES, total_bytes).await?;
        check_same_chain(&genesis.chain_id, chain_id)?;
        if genesis.check_chain_id().map_err(Failure::from_invalid)? != GenesisCoverage::Complete {
            return Err(Failure::from_invalid("the genesis lacks keys that chain_id covers"));
        }
        Ok(Genesis { parameters: Default::default(), ..genesis })
    }

    /// Runs `request` on one endpoint after another until one succeeds. The next attempt starts when an
    /// attempt fails, its endpoint freezes, or `hedge_delay` passes. Earlier attempts keep running.
    pub(super) async fn request_any<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        self.request_with_hedging(self.options.hedge_delay, &AtomicUsize::new(0), None, request).await
    }

    /// Like [`Self::request_any`]. Attempts that add to `total_bytes` postpone the next hedge, so that the downloads of
    /// a large block do not compete for the client's link. One hedge starts even so: a slow answer may be padding.
    ///
    /// With a `retry_policy`, an endpoint that has failed returns to the end of the queue, so that no retry waits
    /// for a frozen one. No attempt starts while every endpoint has failed and the policy declines.
    pub(super) async fn request_with_hedging<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        first_hedge_delay: Duration,
        total_bytes: &AtomicUsize,
        retry_policy: Option<RetryPolicy<'_>>,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        self.run_attempts(first_hedge_delay, total_bytes, retry_policy, None, request).await
    }

    /// Likewise for a submission, whose further endpoints a [`SubmissionPolicy`] limits.
    pub(super) async fn submit_with_hedging<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        hedge_delay: Duration,
        retry_policy: Option<RetryPolicy<'_>>,
        pinned_index: Option<usize>,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        let failover_deadline = Instant::now() + MAX_FAILOVER_DELAY + self.timing.extra_connect;
        let policy = SubmissionPolicy { overloads: &self.overloads, pinned_index, failover_deadline };
        self.overloads.record_submission();
        // The default equals the longest wait for admission, whose refusal must arrive before a hedge starts.
        let hedge_delay = hedge_delay.saturating_add(self.options.hedge_delay / 8);
        self.run_attempts(hedge_delay, &AtomicUsize::new(0), retry_policy, Some(policy), request).await
    }

    async fn run_attempts<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        first_hedge_delay: Duration,
        total_bytes: &AtomicUsize,
        retry_policy: Option<RetryPolicy<'_>>,
        submission: Option<SubmissionPolicy<'_>>,
        request: impl Fn(usize) -> F,
    ) -> Result<Served<T>, Error> {
        let (mut remaining, submission) = (VecDeque::from_iter(self.iter_indices()), submission.as_ref());
        let (budget, pinned_index) =
            (submission.map(|policy| policy.overloads), submission.and_then(|policy| policy.pinned_index));
        remaining.rotate_left(remaining.iter().position(|&index| Some(index) == pinned_index).unwrap_or(0));
        // The endpoints whose attempt has taken a token.
        let mut charged_indices = Vec::new();
        let (mut attempts, mut errors) = (FuturesUnordered::new(), Vec::<EndpointError>::new());
        let mut backoffs = HashMap::<usize, Backoff>::new();
        let (mut next_index, mut latest_index) = (Some(remaining[0]), remaining[0]);
        let (mut hedge_delay, probe_delay) = (first_hedge_delay, self.get_probe_delay());
        let (mut start, mut can_start) = (Instant::now(), true);
        let mut postponement_count = 0;
        loop {
            if let Some(index) = next_index.take().filter(|_| can_start) {
                let retry_time = backoffs.get(&index).map(|backoff| backoff.retry_time);
                if let Some(retry_time) = retry_time {
                    (start, hedge_delay) = (start.max(retry_time), first_hedge_delay);
                }
                let attempt = request(index);
                attempts.push(async move {
                    OptionFuture::from(retry_time.map(sleep_until)).await;
                    (index, attempt.await)
                });
                remaining.retain(|&other| other != index);
                latest_index = index;
            }
            if attempts.is_empty() {
                return Err(Error::from_endpoint_errors(errors));
            }
            let add_backoff = |delay: Duration| delay.saturating_add(start - Instant::now());
            let substitute_delay = add_backoff(probe_delay);
            let start_bytes = total_bytes.load(Ordering::Relaxed);
            let wait_for_hedge = async {
                sleep(add_backoff(hedge_delay)).await;
                let Some(policy) = submission else { return remaining.front().copied() };
                policy.select_hedge(latest_index, remaining.iter().copied())?;
                policy.overloads.take_token().await;
                policy.select_hedge(latest_index, remaining.iter().copied())
            };
            next_index = tokio::select! {
                biased;
                Some((endpoint_index, result)) = attempts.next() => match result {
                    Ok(value) => {
                        if let Some(budget) = budget.filter(|_| charged_indices.contains(&endpoint_index)) {
                            budget.refund_token();
                        }
                        self.preferred_index.store(endpoint_index, Ordering::Relaxed);
                        return Ok(Served { value, endpoint_index });
                    }
                    Err(failure) => {
                        let refusal = submission.zip(RefusalKind::from_failure(&failure));
                        errors.retain(|error| error.endpoint_index != endpoint_index);
                        errors.push(self.create_error(endpoint_index, failure));
                        if let Some(should_retry) = retry_policy {
                            can_start = should_retry(&errors) || errors.len() < self.list.len();
                            backoffs.insert(endpoint_index, Backoff::new(backoffs.get(&endpoint_index)));
                            remaining.push_back(endpoint_index);
                        }
                        match refusal {
                            Some((policy, kind)) => {
                                let errors = retry_policy.is_none().then_some(&errors[..]);
                                self.follow_refusal(policy, (endpoint_index, kind), &remaining, errors)
                            }
                            None => remaining.front().copied(),
                        }
                    }
                },
                (index, is_charged) = self.confirm_substitute(latest_index, remaining.iter().copied(), substitute_delay, budget), if can_start => {
                    charged_indices.extend(is_charged.then_some(index));
                    Some(index)
                }
                index = wait_for_hedge, if can_start => {
                    if total_bytes.load(Ordering::Relaxed) - start_bytes >= MIN_PROGRESS_BYTES {
                        postponement_count += 1;
                        if postponement_count != FORCED_HEDGE_COUNT {
                            continue;
                        }
                    }
                    hedge_delay = hedge_delay.saturating_mul(2);
                    charged_indices.extend(index);
                    index
                }
            };
        }
    }

    /// Returns the next endpoint of a submission after `refusal`. `errors` is `None` if the submission is retried.
    fn follow_refusal(
        &self,
        policy: &SubmissionPolicy,
        refusal @ (index, kind): (usize, RefusalKind),
        remaining: &VecDeque<usize>,
        errors: Option<&[EndpointError]>,
    ) -> Option<usize> {
        self.overloads.record_refusal(index, kind);
        let selected = self.overloads.select_endpoint(remaining.iter().copied(), kind);
        let Some(errors) = errors else { return selected.or(Some(index)) };
        let kinds = errors.iter().filter_map(|error| RefusalKind::from_failure(&error.failure));
        let overload_count = kinds.filter(|&kind| kind == RefusalKind::Overloaded).count();
        let next_index = policy.select_failover(refusal, overload_count, remaining.iter().copied());
        // An endpoint that refuses slowly must not keep the later submissions from the others.
        if let Some(selected) = selected.filter(|_| next_index.is_none() && policy.pinned_index.is_none()) {
            let _ =
                self.preferred_index.compare_exchange(index, selected, Ordering::Relaxed, Ordering::Relaxed);
        }
        next_index
    }

    /// Returns every index, the preferred one first.
    pub(super) fn iter_indices(&self) -> impl Iterator<Item = usize> + use<> {
        let first_index = self.preferred_index.load(Ordering::Relaxed);
        (first_index..self.list.len()).chain(0..first_index)
    }

    /// The time after which an unanswered request is suspicious.
    pub(super) fn get_probe_delay(&self) -> Duration {
        self.options.probe_delay.saturating_add(self.timing.extra_connect)
    }

    pub(super) fn create_error(&self, endpoint_index: usize, failure: Failure) -> EndpointError {
        let failure = self.list[endpoint_index].path_filter.redact_failure(failure);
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
