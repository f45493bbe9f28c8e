//! Keeps refused submissions from multiplying an overload.
//!
//! The validators of an overloaded chain all answer 429. If each submission went on to every endpoint, the requests would
//! grow with their number, and take the processors from the chain. See `journal/overloaded-hosts.md`.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::error::{EndpointError, Failure};

/// For this long after such an answer, an endpoint gets no submission that another has refused or is slow to prove.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);
/// A submission that is not retried ends with this many such answers, each of which may take 2 s.
const MAX_REFUSAL_COUNT: usize = 2;

/// By endpoint index, the time of the last submission that it answered with `overloaded`. No endpoint speaks for another.
#[derive(Default)]
pub(super) struct Overloads(Mutex<HashMap<usize, Instant>>);

fn is_overload(failure: &Failure) -> bool {
    failure.get_code() == Some("overloaded")
}

impl Overloads {
    /// Returns whether `failure` is an overload.
    pub fn record_failure(&self, endpoint_index: usize, failure: &Failure) -> bool {
        self.0.lock().extend(is_overload(failure).then(|| (endpoint_index, Instant::now())));
        is_overload(failure)
    }

    /// Returns the one of `candidates` whose overload is the oldest, so that endpoints which lie hide no other for long.
    pub fn select_endpoint(
        &self,
        candidates: impl Iterator<Item = usize>,
        errors: &[EndpointError],
    ) -> Option<usize> {
        let (times, refusal_count) =
            (self.0.lock(), errors.iter().filter(|error| is_overload(&error.failure)).count());
        candidates.min_by_key(|index| times.get(index)).filter(|index| {
            refusal_count < MAX_REFUSAL_COUNT
                && times.get(index).is_none_or(|time| time.elapsed() >= OVERLOAD_DURATION)
        })
    }
}
