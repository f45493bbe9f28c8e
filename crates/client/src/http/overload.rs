//! Keeps submissions from multiplying an overload, and from overtaking each other.
//!
//! The validators of a slow chain all refuse or answer late. If each submission went on to every endpoint, the requests would
//! grow with their number, and take the processors from the chain. See `journal/client-retry-budget.md`.

mod limit;

use std::{
    collections::HashMap,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use tiercert_types::MAX_SUBMISSION_EXPIRY_MS;
use tokio::time::{Instant, sleep};

use self::limit::SubmissionLimits;
use super::error::Failure;

/// For this long after such an answer, an endpoint gets no submission that another has refused or is slow to prove.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// For this long after a 503, which is its `Retry-After`, or a 504, a submission that another has refused needs a token there.
const UNREADY_DURATION: Duration = Duration::from_secs(1);
/// The capacity of the budget, and what a submission and a second add to it. A further attempt takes one token.
const MAX_TOKEN_COUNT: f64 = 32.0;
const TOKENS_PER_SUBMISSION: f64 = 0.125;
const TOKENS_PER_SECOND: f64 = 1.0;
const TOKEN_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum RefusalKind {
    Overloaded,
    Unready,
}

impl RefusalKind {
    pub fn from_failure(failure: &Failure) -> Option<Self> {
        match failure.get_code()? {
            "overloaded" => Some(Self::Overloaded),
            // A validator that stops being ready ends all its waits with `timeout`.
            "syncing" | "no_quorum" | "timeout" => Some(Self::Unready),
            _ => None,
        }
    }
}

#[derive(Default)]
struct State {
    /// By endpoint index, the time of the last submission that it refused. No endpoint speaks for another.
    refusal_times: HashMap<(usize, RefusalKind), Instant>,
    /// The tokens that the budget lacked at `refill_time`.
    spent_count: f64,
    refill_time: Option<Instant>,
    /// The endpoint that has last accepted a transaction without a proof, and the latest expiry of those.
    pinned: Option<(usize, Instant)>,
}

#[derive(Default)]
pub(super) struct Overloads {
    state: Mutex<State>,
    pub limits: SubmissionLimits,
}

impl Overloads {
    pub fn record_refusal(&self, endpoint_index: usize, kind: RefusalKind) {
        self.state.lock().refusal_times.insert((endpoint_index, kind), Instant::now());
    }

    pub fn has_refused(&self, endpoint_index: usize, kind: RefusalKind) -> bool {
        let duration = if kind == RefusalKind::Overloaded { OVERLOAD_DURATION } else { UNREADY_DURATION };
        self.state
            .lock()
            .refusal_times
            .get(&(endpoint_index, kind))
            .is_some_and(|time| time.elapsed() < duration)
    }

    /// Returns one of the `candidates` without a current refusal of `kind`. Its last refusal of any kind is the oldest, so
    /// endpoints that refuse take turns, and hide no other for long.
    pub fn select_endpoint(
        &self,
        candidates: impl Iterator<Item = usize>,
        kind: RefusalKind,
    ) -> Option<usize> {
        candidates.filter(|&index| !self.has_refused(index, kind)).min_by_key(|&index| {
            let refusal_times = &self.state.lock().refusal_times;
            let get_time = |kind| refusal_times.get(&(index, kind)).copied();
            get_time(RefusalKind::Overloaded).max(get_time(RefusalKind::Unready))
        })
    }

    fn add_tokens(&self, token_count: f64) {
        let mut state = self.state.lock();
        state.spent_count = (state.spent_count - token_count).max(0.0);
    }

    pub fn record_submission(&self) {
        self.add_tokens(TOKENS_PER_SUBMISSION);
    }

    /// For a further attempt that has succeeded first. Behind a faulty endpoint all do, so the budget lasts.
    pub fn refund_token(&self) {
        self.add_tokens(1.0);
    }

    pub fn try_take_token(&self) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let elapsed = now - state.refill_time.replace(now).unwrap_or(now);
        state.spent_count = (state.spent_count - elapsed.as_secs_f64() * TOKENS_PER_SECOND).max(0.0);
        let has_token = state.spent_count + 1.0 <= MAX_TOKEN_COUNT;
        state.spent_count += f64::from(has_token);
        has_token
    }

    /// Cancel-safe.
    pub async fn take_token(&self) {
        while !self.try_take_token() {
            sleep(TOKEN_POLL_INTERVAL).await;
        }
    }

    /// Records that the endpoint may hold a transaction until `expires_at_ms`, which a later one elsewhere could overtake.
    pub fn pin_endpoint(&self, endpoint_index: usize, expires_at_ms: u64) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let lifetime = Duration::from_millis(expires_at_ms).saturating_sub(now);
        let end_time = Instant::now() + lifetime.min(Duration::from_millis(MAX_SUBMISSION_EXPIRY_MS));
        let pinned = &mut self.state.lock().pinned;
        *pinned = Some((endpoint_index, pinned.map_or(end_time, |(_, previous)| previous.max(end_time))));
    }

    pub fn get_pinned_index(&self) -> Option<usize> {
        self.state.lock().pinned.filter(|&(_, end_time)| Instant::now() < end_time).map(|(index, _)| index)
    }
}

/// The further endpoints of one submission.
pub(super) struct SubmissionPolicy<'a> {
    pub overloads: &'a Overloads,
    /// The first endpoint, if only its failure may move the submission. A 429 or a slow answer is no failure.
    pub pinned_index: Option<usize>,
    /// Without retries, a 429 after this time ends the submission, since the next one may take 2 s too.
    pub failover_deadline: Instant,
}

impl SubmissionPolicy<'_> {
    /// Returns the endpoint for a hedge of the attempt at `index`. One that is overloaded explains the delay.
    pub fn select_hedge(&self, index: usize, candidates: impl Iterator<Item = usize>) -> Option<usize> {
        let kind = RefusalKind::Overloaded;
        let is_useful = self.pinned_index != Some(index) && !self.overloads.has_refused(index, kind);
        self.overloads.select_endpoint(candidates, kind).filter(|_| is_useful)
    }

    /// Returns the endpoint after a refusal at `index`, for a submission that is not retried. `overload_count` includes it.
    pub fn select_failover(
        &self,
        (index, kind): (usize, RefusalKind),
        overload_count: usize,
        mut candidates: impl Iterator<Item = usize> + Clone,
    ) -> Option<usize> {
        let selected = self.overloads.select_endpoint(candidates.clone(), kind);
        match kind {
            RefusalKind::Overloaded => selected.filter(|_| {
                self.pinned_index != Some(index)
                    && overload_count == 1
                    && Instant::now() < self.failover_deadline
            }),
            RefusalKind::Unready => {
                selected.or_else(|| candidates.next().filter(|_| self.overloads.try_take_token()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{RefusalKind::*, *};

    #[test]
    fn endpoints_that_refuse_in_different_ways_hide_no_other() {
        let overloads = Overloads::default();
        let (recovered_index, old_time) = (2, Instant::now() - OVERLOAD_DURATION);
        let old_refusals = [Overloaded, Unready].map(|kind| ((recovered_index, kind), old_time));
        overloads.state.lock().refusal_times.extend(old_refusals);
        overloads.record_refusal(0, Unready);
        overloads.record_refusal(1, Overloaded);
        for kind in [Overloaded, Unready] {
            assert_eq!(overloads.select_endpoint(0..3, kind), Some(recovered_index));
        }
    }
}
