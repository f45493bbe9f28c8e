//! Limits the open submissions at an endpoint that answers 429, so that the excess of a flood is refused without a request.
//!
//! A refusal costs a validator nearly as much CPU time as an acceptance. Beyond the rate that its threads serve, requests would
//! queue in the connection until their timeout. See `journal/bug-overload-times-out.md`.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::RefusalKind;
use crate::http::error::Failure;

/// A client with fewer open submissions is never refused locally.
const MIN_OPEN_COUNT: usize = 64;
/// The limit ends this long after the endpoint's last 429.
const LIMIT_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
struct EndpointState {
    open_count: usize,
    /// The greatest `open_count`, and the time of the last 429.
    limit: Option<(usize, Instant)>,
}

impl EndpointState {
    fn get_max_count(&self) -> Option<usize> {
        self.limit.filter(|(_, refused_at)| refused_at.elapsed() < LIMIT_DURATION).map(|(count, _)| count)
    }

    /// A 429 lowers the limit by one and a success raises it by one. So a flood sends about twice what is accepted.
    fn record_result(&mut self, failure: Option<&Failure>) {
        let max_count = self.get_max_count();
        if failure.and_then(RefusalKind::from_failure) == Some(RefusalKind::Overloaded) {
            let count = max_count.unwrap_or(self.open_count).saturating_sub(1);
            self.limit = Some((count.max(MIN_OPEN_COUNT), Instant::now()));
        } else if let (None, Some((count, _))) = (failure, &mut self.limit) {
            *count += usize::from(*count < 2 * self.open_count);
        }
    }
}

/// By endpoint index.
#[derive(Default)]
pub(in crate::http) struct SubmissionLimits(Mutex<HashMap<usize, EndpointState>>);

/// Counts in `open_count` until it is dropped.
struct OpenSubmission<'a>(&'a SubmissionLimits, usize);

impl Drop for OpenSubmission<'_> {
    fn drop(&mut self) {
        self.0.0.lock().entry(self.1).or_default().open_count -= 1;
    }
}

impl SubmissionLimits {
    fn open_submission(&self, endpoint_index: usize) -> Result<OpenSubmission<'_>, Failure> {
        let mut states = self.0.lock();
        let state = states.entry(endpoint_index).or_default();
        if state.get_max_count().is_some_and(|max_count| state.open_count >= max_count) {
            let message = format!(
                "not sent, since the endpoint has just answered 429 and has {} open submissions of this client",
                state.open_count
            );
            return Err(Failure::Refused { code: "overloaded".into(), message });
        }
        state.open_count += 1;
        Ok(OpenSubmission(self, endpoint_index))
    }

    /// Fails with `overloaded`, and does not poll `attempt`, while the endpoint is at its limit.
    pub async fn run_attempt<T>(
        &self,
        endpoint_index: usize,
        attempt: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let _open = self.open_submission(endpoint_index)?;
        let result = attempt.await;
        self.0.lock().entry(endpoint_index).or_default().record_result(result.as_ref().err());
        result
    }
}
