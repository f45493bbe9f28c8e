//! Asks each running validator of this host what a wallet would, and records the answers unverified.
//!
//! It uses plain HTTP instead of the client library, whose retries and failover would hide single answers.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use reqwest::{Client, RequestBuilder, Response};
use tiercert_client::Height;
use tiercert_types::{ApplicationState, Finality, Hash, Level, Status, Transaction, TransactionProof};
use tokio::{
    runtime::Runtime,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::context::{Context, start_runtime};
use crate::check::compute_acceptance_lifetime_us;
use crate::history::{
    Acceptance, Answer, Event, FinalTransaction, Probe, Request, TIMEOUT_REASON, UNREACHABLE_REASON,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for which one probe watches an open stream.
const STREAM_WINDOW: Duration = Duration::from_millis(500);
/// The transactions that are sent only once, on all hosts together: this part of the load, and at least the next rate.
const ACCEPTANCE_LOAD_FRACTION: f64 = 0.02;
const MIN_ACCEPTANCES_PER_SECOND: f64 = 10.0;
/// The least time between two of them to one node.
const MIN_ACCEPTANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The heights below the highest known one from which a request for a finality object draws.
const LOOKUP_HEIGHT_COUNT: u64 = 128;

/// How closely a validator is probed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProbeMode {
    /// Reads at a rate that does not disturb a measurement.
    Background,
    /// Frequent reads, for a validator that has been behind the chain.
    Frequent,
    /// Also new submissions and a stream, for a validator that is expected to refuse them.
    Complete,
}

impl ProbeMode {
    /// Returns the pause between two requests of one kind, on a host with `validator_count` validators.
    fn get_interval(self, validator_count: u32) -> Duration {
        let (min_ms, ms_per_validator) = if self == Self::Background { (1000, 100) } else { (200, 2) };
        Duration::from_millis(u64::from(validator_count * ms_per_validator).max(min_ms))
    }
}

pub(super) struct Prober {
    context: Arc<Context>,
    client: Client,
    highest_height: Arc<AtomicU64>,
    tasks: BTreeMap<u32, (ProbeMode, JoinSet<()>)>,
    runtime: Runtime,
}

impl Prober {
    pub fn start(context: &Arc<Context>) -> anyhow::Result<Self> {
        // reqwest demands a provider even without TLS. An error means that one is installed.
        #[allow(deprecated, reason = "the validators use ring too")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        Ok(Self {
            context: context.clone(),
            client: Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge().build()?,
            highest_height: Arc::default(),
            tasks: BTreeMap::new(),
            runtime: start_runtime("prober")?,
        })
    }

    /// Probes exactly the validators in `modes`. One whose mode is unchanged keeps its stream.
    pub fn set_modes(&mut self, modes: &BTreeMap<u32, ProbeMode>) {
        self.tasks.retain(|validator, (mode, _)| modes.get(validator) == Some(mode));
        let scenario = &self.context.plan.scenario;
        // An application may reject these payloads, also after it has accepted them.
        let tracks_acceptances =
            scenario.application.is_none() && (!scenario.changes.is_empty() || scenario.followers > 0);
        let rate =
            MIN_ACCEPTANCES_PER_SECOND.max(ACCEPTANCE_LOAD_FRACTION * scenario.load.transactions_per_second);
        let acceptance_interval = MIN_ACCEPTANCE_INTERVAL
            .max(Duration::from_secs_f64(self.context.plan.get_node_count() as f64 / rate));
        for (&validator, &mode) in modes {
            self.tasks.entry(validator).or_insert_with(|| {
                let endpoint = Arc::new(Endpoint {
                    context: self.context.clone(),
                    client: self.client.clone(),
                    highest_height: self.highest_height.clone(),
                    validator,
                    interval: mode.get_interval(modes.len() as u32),
                });
                let (mut tasks, handle) = (JoinSet::new(), self.runtime.handle());
                tasks.spawn_on(endpoint.clone().probe_latest(), handle);
                tasks.spawn_on(endpoint.clone().probe_lookups(), handle);
                if scenario.application.is_some() {
                    tasks.spawn_on(endpoint.clone().probe_divergence(), handle);
                }
                if tracks_acceptances {
                    tasks.spawn_on(endpoint.clone().probe_acceptances(acceptance_interval), handle);
                }
                if mode == ProbeMode::Complete {
                    tasks.spawn_on(endpoint.clone().probe_submissions(), handle);
                    tasks.spawn_on(endpoint.probe_stream(), handle);
                }
                (mode, tasks)
            });
        }
    }
}

/// The block that a served request named, or the reason for which it was not served.
type Reply = Result<Option<(Height, Hash)>, String>;

struct Endpoint {
    context: Arc<Context>,
    client: Client,
    /// The highest height that any validator has named.
    highest_height: Arc<AtomicU64>,
    validator: u32,
    interval: Duration,
}

impl Endpoint {
    async fn probe_latest(self: Arc<Self>) {
        self.sleep_randomly().await;
        for level in Level::ALL.into_iter().cycle() {
            let request = self.client.get(self.get_url(&format!("finality/latest?level={level}")));
            self.send_probe(Request::Latest(level), request).await;
        }
    }

    async fn probe_lookups(self: Arc<Self>) {
        self.sleep_randomly().await;
        loop {
            let age = rand::random_range(0..LOOKUP_HEIGHT_COUNT);
            let highest_height = self.highest_height.load(Ordering::Relaxed).max(1);
            let height = highest_height - age % highest_height;
            let level = Level::ALL[rand::random_range(0..Level::ALL.len())];
            let request = self.client.get(self.get_url(&format!("finality/{height}?level={level}")));
            self.send_probe(Request::Finality(level, height), request).await;

            let Some((known, transaction)) = self.context.draw_final_transaction() else { continue };
            self.probe_transaction(known, &transaction).await;
        }
    }

    async fn probe_transaction(&self, known: FinalTransaction, transaction: &Transaction) {
        let request = self.client.get(self.get_url(&format!("transactions/{}", transaction.compute_id())));
        self.send_probe(Request::Lookup(known), request).await;
        let request =
            self.client.post(self.get_url("transactions?wait=full&timeout_ms=1000")).json(transaction);
        self.send_probe(Request::Resubmission(known), request).await;
    }

    async fn probe_submissions(self: Arc<Self>) {
        self.sleep_randomly().await;
        loop {
            let expires_us = self.context.clock.get_unix_time_us() + Probe::SUBMISSION_LIFETIME_US;
            let payload = rand::random::<[u8; 16]>().to_vec().into();
            let transaction = Transaction { payload, expires_at_ms: expires_us as u64 / 1000 };
            let request = self.client.post(self.get_url("transactions")).json(&transaction);
            self.send_probe(Request::Submission, request).await;
        }
    }

    /// A sender resubmits after a failure, which would hide a loss. The audit looks for these transactions instead.
    async fn probe_acceptances(self: Arc<Self>, interval: Duration) {
        let lifetime_us = compute_acceptance_lifetime_us(&self.context.plan.scenario);
        sleep(interval.mul_f64(rand::random())).await;
        loop {
            let sent_us = self.context.get_time_us();
            let acceptance = Acceptance { validator: self.validator, sent_us, token: rand::random() };
            let expires_at_ms = (self.context.origin_us + sent_us + lifetime_us) as u64 / 1000;
            let transaction = Transaction { payload: acceptance.build_payload().into(), expires_at_ms };
            let request = self.client.post(self.get_url("transactions")).json(&transaction);
            if let Ok(Ok(_)) = timeout(REQUEST_TIMEOUT, send_request(request)).await {
                self.context.recorder.record(Event::Accepted(acceptance));
            }
            sleep(interval).await;
        }
    }

    /// Records each `certified_app_height`, and the first status with a diverged application. An outage or a restart could
    /// hide either from the reading at the end.
    async fn probe_divergence(self: Arc<Self>) {
        loop {
            self.sleep_randomly().await;
            let fetch_status = async {
                let response = send_request(self.client.get(self.get_url("status"))).await.ok()?;
                response.json::<Status>().await.ok()?.application
            };
            let sent_us = self.context.get_time_us();
            let Ok(Some(status)) = timeout(REQUEST_TIMEOUT, fetch_status).await else { continue };
            let (app_height, ended_us) = (status.certified_app_height, self.context.get_time_us());
            self.context.recorder.record(Event::CertifiedResult { app_height, sent_us, ended_us });
            if status.state == ApplicationState::Diverged {
                return self.context.recorder.record(Event::Application { node: self.validator, status });
            }
        }
    }

    async fn probe_stream(self: Arc<Self>) {
        loop {
            let mut sent_us = self.context.get_time_us();
            let request = self.client.get(self.get_url("finality/stream?level=preliminary"));
            let reason = match timeout(REQUEST_TIMEOUT, send_request(request)).await {
                Err(_) => TIMEOUT_REASON.into(),
                Ok(Err(reason)) => reason,
                Ok(Ok(mut response)) => loop {
                    match timeout(STREAM_WINDOW, wait_for_stream_end(&mut response)).await {
                        Ok(reason) => break reason,
                        Err(_) => self.record_probe(Request::Stream, sent_us, Ok(None)),
                    }
                    sent_us = self.context.get_time_us();
                },
            };
            self.record_probe(Request::Stream, sent_us, Err(reason));
            sleep(self.interval).await;
        }
    }

    /// Spreads the requests of the host's validators over the interval.
    async fn sleep_randomly(&self) {
        sleep(self.interval.mul_f64(rand::random())).await;
    }

    fn get_url(&self, path: &str) -> String {
        format!("http://{}/v1/{path}", self.context.api_addresses[self.validator as usize])
    }

    /// Sends `builder`, records the answer, and pauses for the interval.
    async fn send_probe(&self, request: Request, builder: RequestBuilder) {
        let sent_us = self.context.get_time_us();
        let fetch_block = async {
            let body = send_request(builder).await?.bytes().await.map_err(|_| UNREACHABLE_REASON)?;
            let finality = match request {
                Request::Submission | Request::Stream => return Ok(None),
                Request::Latest(_) | Request::Finality(..) => serde_json::from_slice::<Finality>(&body),
                Request::Lookup(_) | Request::Resubmission(_) => {
                    serde_json::from_slice(&body).map(|proof: TransactionProof| proof.finality)
                }
            };
            let finality = finality.inspect_err(|error| {
                let message = format!("validator {} answered {request:?} with: {error}", self.validator);
                self.context.recorder.record(Event::InvalidResponse(message));
            });
            Ok(finality.ok().map(|finality| (finality.header.height, finality.block_hash)))
        };
        let reply =
            timeout(REQUEST_TIMEOUT, fetch_block).await.unwrap_or_else(|_| Err(TIMEOUT_REASON.into()));
        self.record_probe(request, sent_us, reply);
        sleep(self.interval).await;
    }

    fn record_probe(&self, request: Request, sent_us: i64, reply: Reply) {
        let (answer, block, reason) = match reply {
            Ok(block) => (Answer::Served, block, None),
            Err(reason) if reason == TIMEOUT_REASON => (Answer::TimedOut, None, None),
            Err(reason) => (Answer::Refused, None, Some(reason)),
        };
        if let Some((height, _)) = block {
            self.highest_height.fetch_max(height, Ordering::Relaxed);
        }
        let (validator, ended_us) = (self.validator, self.context.get_time_us());
        let probe = Probe { validator, sent_us, ended_us, answer, request, block, reason };
        self.context.recorder.record(Event::Probe(Box::new(probe)));
    }
}

/// Returns a successful response, or the reason for which there is none.
async fn send_request(request: RequestBuilder) -> Result<Response, String> {
    let response = request.send().await.map_err(|_| UNREACHABLE_REASON)?;
    let status = response.status();
    if status.is_success() {
        return Ok(response);
    }
    let body = response.bytes().await.unwrap_or_default();
    Err(parse_error_code(&body).unwrap_or_else(|| format!("http_{}", status.as_u16())))
}

/// Discards events until the stream ends, and returns the reason for that.
async fn wait_for_stream_end(response: &mut Response) -> String {
    while let Ok(Some(chunk)) = response.chunk().await {
        let mut data = chunk.split(|&byte| byte == b'\n').filter_map(|line| line.strip_prefix(b"data: "));
        if let Some(code) = data.find_map(parse_error_code) {
            return code;
        }
    }
    UNREACHABLE_REASON.into()
}

fn parse_error_code(json: &[u8]) -> Option<String> {
    serde_json::from_slice::<serde_json::Value>(json).ok()?["error"]["code"].as_str().map(String::from)
}
