//! Proving whether a transaction was included.
//!
//! A block may hold a transaction only if `slot_time <= expires_at_ms <= slot_time + 125 s`, and slots
//! strictly increase. So the blocks of that window, and one later header, decide. A 404 decides nothing.

use std::{
    collections::HashMap,
    pin::pin,
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, SystemTime},
};

use futures::{
    FutureExt, StreamExt,
    future::{FusedFuture, join_all},
    stream::FuturesUnordered,
};
use serde::Serialize;
use tiercert_types::{Finality, Hash, Header, Level, MAX_BLOCK_EXPIRY_MS, Transaction, TransactionProof};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::{
    Client, EndpointError, Error, Failure, MAX_BLOCK_JSON_BYTES, Served, VerifiedBlock,
    liveness::order_candidates,
};
use crate::Height;

const MAX_CONCURRENT_REQUESTS: usize = 16;
/// The size of the bodies that are requested together. A validator refuses readers beyond 12 MiB of JSON.
const BATCH_BYTES: usize = 2 << 20;
/// Each timeout of a batch doubles the next one, up to this factor.
const MAX_BATCH_TIMEOUT_FACTOR: u32 = 4;
/// The refused blocks of a batch are requested again in this many smaller batches, since the next endpoint may be slow.
const MAX_REPEAT_ROUND_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    Included {
        #[serde(flatten)]
        proof: Box<TransactionProof>,
    },
    /// No block holds the transaction, and none ever will: the block at `height` is past its expiry.
    NeverIncluded { height: Height },
    /// No block up to `height` holds the transaction, but a later one may.
    Pending { height: Height },
}

/// Whether a validator or its proxy is busy, a connection is lost, or a load balancer may have chosen a validator that lags.
fn is_transient(EndpointError { failure, .. }: &EndpointError) -> bool {
    matches!(failure, Failure::Connection(_))
        || matches!(failure.get_code(), Some("not_found" | "syncing" | "no_quorum"))
        || matches!(
            failure.get_code(),
            Some("overloaded" | "http_429" | "http_502" | "http_503" | "http_504")
        )
}

impl Client {
    /// Returns the outcome of a transaction, by the blocks that have reached `level`.
    ///
    /// `expires_at_ms` must be the expiry that `id` was computed from. Another value selects the wrong window.
    pub async fn get_outcome(&self, id: &Hash, expires_at_ms: u64, level: Level) -> Result<Outcome, Error> {
        let lookup = timeout(
            self.get_options().hedge_delay.saturating_mul(2),
            self.find_proof(id, expires_at_ms, level),
        );
        let lookup = lookup.map(|result| Some(Outcome::Included { proof: result.ok()?.ok()?.value.into() }));
        let mut lookup = pin!(lookup.fuse());
        if let Ok(Some(outcome)) = timeout(self.endpoints.get_probe_delay(), &mut lookup).await {
            return Ok(outcome);
        }
        // The lookup may be waiting for a frozen endpoint, after the 404 of all others.
        let result = tokio::select! {
            biased;
            Some(outcome) = &mut lookup => return Ok(outcome),
            result = self.search_outcome(id, expires_at_ms, level) => result,
        };
        match result {
            Err(error) if !lookup.is_terminated() => lookup.await.ok_or(error),
            result => result,
        }
    }

    async fn search_outcome(&self, id: &Hash, expires_at_ms: u64, level: Level) -> Result<Outcome, Error> {
        let should_retry = self.build_retry_policy();
        let highest = loop {
            match self.find_highest_header(expires_at_ms, level).await {
                Err(Error::Endpoints(errors)) if should_retry(&errors) => sleep(RETRY_DELAY).await,
                result => break result?,
            }
        };
        let height = highest.height;
        match self.search_window(id, expires_at_ms, level, highest).await {
            Ok(Some(proof)) => Ok(Outcome::Included { proof: Box::new(proof.value) }),
            Ok(None) => Ok(Outcome::Pending { height }),
            Err(Error::NeverIncluded { height }) => Ok(Outcome::NeverIncluded { height }),
            Err(error) => Err(error),
        }
    }

    /// Returns the proof or [`Error::NeverIncluded`] if a certified header is past the expiry. Otherwise it
    /// returns `None` and reads no block, so an endpoint's false `expired` costs little.
    pub(super) async fn find_expired_proof(
        &self,
        id: &Hash,
        expires_at_ms: u64,
        level: Level,
    ) -> Result<Option<Served<TransactionProof>>, Error> {
        let highest = self.find_highest_header(expires_at_ms, level).await?;
        if self.get_slot_time_ms(&highest) <= expires_at_ms {
            return Ok(None);
        }
        self.search_window(id, expires_at_ms, level, highest).await
    }

    /// Returns the proof, [`Error::NeverIncluded`], or `None` if a block above `highest` may hold the transaction.
    async fn search_window(
        &self,
        id: &Hash,
        expires_at_ms: u64,
        level: Level,
        highest: Header,
    ) -> Result<Option<Served<TransactionProof>>, Error> {
        let is_expired = self.get_slot_time_ms(&highest) > expires_at_ms;
        let last_header = if is_expired {
            self.find_first_header_after(expires_at_ms, highest, level).await?
        } else {
            highest
        };
        match self
            .find_transaction(id, &last_header, expires_at_ms.saturating_sub(MAX_BLOCK_EXPIRY_MS))
            .await?
        {
            Some((block, index)) => {
                let Served { value, endpoint_index } =
                    self.get_finality_with_retries(block.header.height, level).await?;
                Ok(Some(Served { value: block.build_proof(index, value), endpoint_index }))
            }
            None if is_expired => Err(Error::NeverIncluded { height: last_header.height }),
            None => Ok(None),
        }
    }

    fn get_slot_time_ms(&self, header: &Header) -> u64 {
        self.get_genesis().get_slot_time_ms(header.slot)
    }

    /// The time within which an endpoint that is up answers a small request.
    fn get_grace_period(&self) -> Duration {
        self.get_options().hedge_delay.saturating_add(self.endpoints.timing.extra_connect)
    }

    /// Returns a verified header later than `time_ms`, or else the highest that any endpoint has. Once one
    /// endpoint has answered, the others get the grace period to do better. A silent endpoint holds up no other.
    ///
    /// The grace period is for a response, and not for the download of the keys that verify it. A stale header needs
    /// fewer of those than a current one, so it wins only after every response has been verified or has failed.
    async fn find_highest_header(&self, time_ms: u64, level: Level) -> Result<Header, Error> {
        let mut remaining = order_candidates(self.endpoints.iter_indices()).peekable();
        // A request counts against the concurrency until it ends, or until its probe delay has passed.
        let slots = &Semaphore::new(MAX_CONCURRENT_REQUESTS);
        let unverified_count = &AtomicUsize::new(0);
        let mut answers = FuturesUnordered::new();
        let (mut headers, mut errors) = (Vec::new(), Vec::new());
        let (mut deadline, mut is_grace_over) = (pin!(sleep(Duration::MAX)), false);
        while remaining.peek().is_some() || !answers.is_empty() {
            if is_grace_over
                && (unverified_count.load(Ordering::Relaxed) == 0
                    || headers.iter().any(|header| self.is_recent(header)))
            {
                break;
            }
            let (index, answer) = tokio::select! {
                biased;
                Some(answer) = answers.next() => answer,
                () = &mut deadline, if !is_grace_over => {
                    is_grace_over = true;
                    continue;
                }
                slot = slots.acquire(), if remaining.peek().is_some() => {
                    answers.extend(remaining.next().map(|index| async move {
                        let mut request = pin!(self.fetch_tip(index, level, unverified_count));
                        let answer = timeout(self.endpoints.get_probe_delay(), &mut request).await;
                        drop(slot);
                        (index, if let Ok(answer) = answer { answer } else { request.await })
                    }));
                    continue;
                }
            };
            match answer {
                Ok(Finality { header, .. }) if self.get_slot_time_ms(&header) > time_ms => return Ok(header),
                Ok(Finality { header, .. }) => {
                    if headers.is_empty() {
                        deadline.set(sleep(self.get_grace_period()));
                    }
                    headers.push(header);
                }
                Err(failure) => errors.push(self.endpoints.create_error(index, failure)),
            }
        }
        headers.into_iter().max_by_key(|header| header.height).ok_or(Error::Endpoints(errors))
    }

    /// Only the wait for a higher header depends on this, so a wrong local clock changes no proof.
    fn is_recent(&self, header: &Header) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let age = now.saturating_sub(Duration::from_millis(self.get_slot_time_ms(header)));
        age < self.endpoints.timing.get_default_wait_timeout()
    }

    /// `unverified_count` includes the response while its keys are downloaded.
    async fn fetch_tip(
        &self,
        index: usize,
        level: Level,
        unverified_count: &AtomicUsize,
    ) -> Result<Finality, Failure> {
        let finality = self.fetch_unverified_tip(index, level).await?;
        unverified_count.fetch_add(1, Ordering::Relaxed);
        let result = self.fetch_keys(index, &finality, level).await;
        unverified_count.fetch_sub(1, Ordering::Relaxed);
        result.and_then(|()| self.check_finality(finality, None, level))
    }

    /// A validator without a quorum refuses `latest`, but still serves the height that its status names.
    async fn fetch_unverified_tip(&self, index: usize, level: Level) -> Result<Finality, Failure> {
        let refusal = match self.fetch_unverified_finality(index, None, level).await {
            Err(refusal @ Failure::Refused { .. }) => refusal,
            result => return result,
        };
        let status = self.endpoints.get_endpoint_status(index).await?;
        let height = match level {
            Level::Preliminary => status.preliminary_height,
            Level::Full => status.full_height,
            Level::Saved => status.saved_height,
        };
        self.fetch_unverified_finality(index, Some(height), level).await.or(Err(refusal))
    }

    /// Bisects for the lowest retained header later than `time_ms`, given that `upper` is later.
    async fn find_first_header_after(
        &self,
        time_ms: u64,
        mut upper: Header,
        level: Level,
    ) -> Result<Header, Error> {
        // Each height uses at least one slot, so no height below `lower` can be the answer.
        let slot_count = upper.slot.saturating_sub(self.get_genesis().get_slot_at(time_ms));
        let mut lower = upper.height.saturating_sub(slot_count).max(1);
        while lower < upper.height {
            let height = lower.midpoint(upper.height);
            let header = match self.get_finality_with_retries(height, level).await {
                Ok(served) => served.value.header,
                Err(error) => {
                    lower = error.get_earliest_height().ok_or(error)?.max(height + 1);
                    continue;
                }
            };
            if self.get_slot_time_ms(&header) > time_ms {
                upper = header;
            } else {
                lower = header.height + 1;
            }
        }
        Ok(upper)
    }

    /// Searches the blocks from `last_header` down to the first one before `window_start_ms`. Parent hashes
    /// authenticate them, so no signature is verified.
    async fn find_transaction(
        &self,
        id: &Hash,
        last_header: &Header,
        window_start_ms: u64,
    ) -> Result<Option<(VerifiedBlock, usize)>, Error> {
        let (mut height, mut expected_hash, mut batch_length) =
            (last_header.height, last_header.compute_hash(), 1);
        let (mut timeout_factor, mut serving_index) = (1, None);
        let mut batch_limits = HashMap::new();
        while height >= 1 {
            let (start, batch_timeout) =
                (Instant::now(), self.get_grace_period().saturating_mul(timeout_factor));
            let candidates =
                self.prefetch_blocks(height, batch_length, batch_timeout, &mut batch_limits).await;
            // A timeout closes the connections, so with the same timeout every batch would end in TCP slow start.
            if batch_length > 1 && start.elapsed() >= batch_timeout {
                timeout_factor = MAX_BATCH_TIMEOUT_FACTOR.min(2 * timeout_factor);
            }
            let mut largest_bytes = 1;
            for candidate in candidates {
                let block = match candidate {
                    Some(block) if block.header.compute_hash() == expected_hash => block,
                    _ => {
                        let served = self.get_block_with_retries(height, &expected_hash).await?;
                        serving_index = Some(served.endpoint_index);
                        served.value
                    }
                };
                if let Some(index) = block.transaction_ids.iter().position(|candidate_id| candidate_id == id)
                {
                    return Ok(Some((block, index)));
                }
                if self.get_slot_time_ms(&block.header) < window_start_ms {
                    return Ok(None);
                }
                largest_bytes =
                    largest_bytes.max(block.transactions.iter().map(Transaction::get_encoded_size).sum());
                (height, expected_hash) = (height - 1, block.header.parent_hash);
            }
            batch_length = BATCH_BYTES.div_ceil(largest_bytes).min(MAX_CONCURRENT_REQUESTS);
            // A batch has no probe, so a new endpoint first serves a single block.
            if serving_index != Some(self.endpoints.preferred_index.load(Ordering::Relaxed)) {
                batch_length = 1;
            }
        }
        Ok(None)
    }

    /// One refusal among the hundreds of requests of a search must not end it.
    fn build_retry_policy(&self) -> impl Fn(&[EndpointError]) -> bool + Sync + use<> {
        let (start, retry_time) = (Instant::now(), self.endpoints.get_request_timeout());
        move |errors| errors.iter().any(is_transient) && start.elapsed() < retry_time
    }

    async fn get_block_with_retries(
        &self,
        height: Height,
        block_hash: &Hash,
    ) -> Result<Served<VerifiedBlock>, Error> {
        self.get_block_by_hash(height, block_hash, &self.build_retry_policy()).await
    }

    async fn get_finality_with_retries(
        &self,
        height: Height,
        level: Level,
    ) -> Result<Served<Finality>, Error> {
        let (hedge_delay, should_retry) = (self.get_options().hedge_delay, self.build_retry_policy());
        let request = |index| self.fetch_finality(index, Some(height), level);
        self.endpoints
            .request_with_hedging(hedge_delay, &AtomicUsize::new(0), Some(&should_retry), request)
            .await
    }

    /// Asks the preferred endpoint for `block_count` blocks from `height` downwards, unauthenticated. They share
    /// the size limit of one block. The caller requests each that is `None` by itself, with failover.
    ///
    /// `batch_limits` holds, by index, how many blocks an endpoint has served of a batch that it mostly refused.
    async fn prefetch_blocks(
        &self,
        height: Height,
        block_count: usize,
        batch_timeout: Duration,
        batch_limits: &mut HashMap<usize, usize>,
    ) -> Vec<Option<VerifiedBlock>> {
        let index = self.endpoints.preferred_index.load(Ordering::Relaxed);
        let block_count = batch_limits.get(&index).map_or(block_count, |&limit| block_count.min(limit));
        if block_count == 1 {
            return vec![None];
        }
        let start = Instant::now();
        let fetch_block = |height| async move {
            let total_bytes = &AtomicUsize::new(0);
            let block = self.fetch_block(index, height, MAX_BLOCK_JSON_BYTES / block_count, total_bytes);
            timeout(batch_timeout.saturating_sub(start.elapsed()), block)
                .await
                .unwrap_or(Err(Failure::Timeout))
        };
        let heights = (1..=height).rev().take(block_count);
        let mut results = join_all(heights.clone().map(fetch_block)).await;
        let interval = Duration::from_millis(self.get_genesis().block_interval_ms);
        self.endpoints.record_download(index, start.elapsed(), interval);
        let served_count = results.iter().flatten().count();
        let mut refusals = Vec::from_iter(
            heights.zip(&mut results).filter(|(_, result)| matches!(result, Err(Failure::Refused { .. }))),
        );
        if served_count > 0 && !refusals.is_empty() {
            if refusals.len() > MAX_REPEAT_ROUND_COUNT * served_count {
                batch_limits.insert(index, served_count);
            }
            for round in refusals.chunks_mut(served_count).take(MAX_REPEAT_ROUND_COUNT) {
                let answers =
                    join_all(Vec::from_iter(round.iter().map(|(height, _)| fetch_block(*height)))).await;
                for ((_, result), answer) in round.iter_mut().zip(answers) {
                    **result = answer;
                }
            }
        }
        if start.elapsed() < batch_timeout && results.iter().any(Result::is_err) {
            self.endpoints.preferred_index.store((index + 1) % self.endpoints.get_count(), Ordering::Relaxed);
        }
        results.into_iter().map(Result::ok).collect()
    }
}
