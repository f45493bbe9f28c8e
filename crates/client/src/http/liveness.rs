//! Tells a frozen endpoint from a slow chain or a slow link, by comparing the response times of status requests.
//!
//! A request moves only if its endpoint is silent while another one answers. All requests of a client share the
//! probes, so their rate does not depend on the load. See `journal/client.md`.

use std::{future, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use serde::de::IgnoredAny;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Endpoints, Failure,
    overload::Overloads,
    transport::{Liveness, fetch_json},
};

/// The endpoints that are probed in the first round. Each further round triples their total.
const FIRST_CANDIDATE_COUNT: usize = 4;
const MAX_CANDIDATE_COUNT: usize = 36;
/// An endpoint that is silent for this many probe delays is left without a token. A busy one answers sooner.
const FROZEN_DELAY_COUNT: u32 = 3;

/// Orders by index: the first few, then the powers of two, because neighbours in a list tend to fail together.
pub(super) fn order_candidates(indices: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
    let (first, rest): (Vec<_>, Vec<_>) = indices
        .enumerate()
        .partition(|(position, _)| *position < FIRST_CANDIDATE_COUNT || position.is_power_of_two());
    first.into_iter().chain(rest).map(|(_, index)| index)
}

/// Allows the next probe, also if the runtime of this one shuts down.
struct ProbeGuard(watch::Sender<Liveness>);

impl Drop for ProbeGuard {
    fn drop(&mut self) {
        self.0.send_modify(|liveness| liveness.is_probing = false);
    }
}

impl Endpoints {
    /// The least time that an endpoint gets to answer a probe, and the time for which an answer counts.
    pub(super) fn get_probe_period(&self) -> Duration {
        self.options.probe_delay / 3
    }

    /// Completes once the endpoint at `index` is silent and one of `candidates` answers, and returns that one.
    ///
    /// The first probe starts after `delay`, and the time until each further one doubles.
    pub(super) async fn find_substitute(
        &self,
        index: usize,
        candidates: impl Iterator<Item = usize> + Clone,
        delay: Duration,
    ) -> usize {
        if candidates.clone().next().is_none() {
            return future::pending().await;
        }
        let (mut liveness, mut interval) = (self.list[index].liveness.subscribe(), self.options.probe_delay);
        let _ = timeout(delay, liveness.wait_for(|liveness| liveness.is_suspected)).await;
        loop {
            tokio::select! {
                biased;
                _ = self.wait_for_answer(index) => {}
                substitute = self.probe_candidates(index, candidates.clone()) => return substitute,
            }
            sleep(interval).await;
            interval = interval.saturating_mul(2);
        }
    }

    /// Like [`Self::find_substitute`], but with `budget` it also needs a token or a longer silence. Returns whether it took one.
    pub(super) async fn confirm_substitute(
        &self,
        index: usize,
        candidates: impl Iterator<Item = usize> + Clone,
        delay: Duration,
        budget: Option<&Overloads>,
    ) -> (usize, bool) {
        loop {
            let substitute = self.find_substitute(index, candidates.clone(), delay).await;
            let Some(budget) = budget else { return (substitute, false) };
            let silence = self.list[index].liveness.borrow().silent_since.map(|start| start.elapsed());
            let frozen_delay = self.get_probe_delay().saturating_mul(FROZEN_DELAY_COUNT);
            tokio::select! {
                biased;
                () = sleep(frozen_delay.saturating_sub(silence.unwrap_or_default())) => return (substitute, false),
                () = budget.take_token() => return (substitute, true),
                _ = self.wait_for_answer(index) => {}
            }
        }
    }

    /// Fails if the endpoint has long been silent while another one answered, and misses one more probe. A submission that
    /// is sent there would keep its outcome unknown until the timeout, whatever the others answer.
    pub(super) async fn ensure_not_frozen(&self, index: usize) -> Result<(), Failure> {
        let frozen_delay = self.get_probe_delay().saturating_mul(FROZEN_DELAY_COUNT);
        let Some(silent_since) = self.list[index].liveness.borrow().silent_since else { return Ok(()) };
        let mut answers = self.list.iter().filter_map(|endpoint| endpoint.liveness.borrow().last_answer);
        if silent_since.elapsed() < frozen_delay || answers.all(|(time, _)| time <= silent_since) {
            return Ok(());
        }
        timeout(frozen_delay, self.wait_for_answer(index)).await.map(drop).map_err(|_| {
            let silence_ms = silent_since.elapsed().as_millis();
            Failure::Connection(format!(
                "not sent, since the endpoint has answered no probe for {silence_ms} ms"
            ))
        })
    }

    /// Runs beside a probe of `index`. Completes when that has taken twice as long as the probe of a candidate.
    async fn probe_candidates(&self, index: usize, candidates: impl Iterator<Item = usize>) -> usize {
        let (liveness, period) = (&self.list[index].liveness, self.get_probe_period());
        let state = *liveness.borrow();
        let start = state.silent_since.unwrap_or_else(Instant::now);
        sleep(period.saturating_add(state.response_time).saturating_sub(start.elapsed())).await;
        let probes = order_candidates(candidates).take(MAX_CANDIDATE_COUNT).enumerate().map(
            |(position, index)| async move {
                let round =
                    (position / FIRST_CANDIDATE_COUNT).checked_ilog(3).map_or(0, |exponent| exponent + 1);
                sleep(period.saturating_mul(round)).await;
                sleep_until(start + 2 * self.wait_for_answer(index).await).await;
                index
            },
        );
        let mut probes: FuturesUnordered<_> = probes.collect();
        let substitute = probes.next().await.expect("candidates is not empty");
        liveness.send_if_modified(|liveness| !std::mem::replace(&mut liveness.is_suspected, true));
        substitute
    }

    /// Returns the endpoint's response time, once it has a recent answer to a probe.
    async fn wait_for_answer(&self, index: usize) -> Duration {
        let (mut liveness, start) = (self.list[index].liveness.subscribe(), Instant::now());
        loop {
            let answer = liveness.borrow_and_update().last_answer;
            match answer {
                Some((time, response_time)) if start - time <= self.get_probe_period() => {
                    return response_time;
                }
                _ => self.start_probe(index),
            }
            liveness.changed().await.expect("self owns the sender");
        }
    }

    /// Does nothing while a probe is outstanding. The probe is a task, since it outlives a cancelled request.
    fn start_probe(&self, index: usize) {
        let (liveness, start) = (self.list[index].liveness.clone(), Instant::now());
        let is_first = liveness.send_if_modified(|liveness| {
            liveness.silent_since.get_or_insert(start);
            !std::mem::replace(&mut liveness.is_probing, true)
        });
        if !is_first {
            return;
        }
        let probe = fetch_json::<IgnoredAny>(self.list[index].get("/v1/status"), self.get_request_timeout());
        let (period, retry_delay) = (self.get_probe_period(), self.options.probe_delay);
        let guard = ProbeGuard(liveness.clone());
        tokio::spawn(async move {
            let _guard = guard;
            if let Err(Failure::Timeout | Failure::Connection(_)) = probe.await {
                return sleep(retry_delay).await;
            }
            liveness.send_modify(|liveness| {
                // The answer at the end of a freeze must not become the usual response time.
                liveness.response_time =
                    start.elapsed().min(period.saturating_add(2 * liveness.response_time));
                liveness.last_answer = Some((Instant::now(), start.elapsed()));
                (liveness.is_suspected, liveness.silent_since) = (false, None);
            });
        });
    }
}
