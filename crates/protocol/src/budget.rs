//! Limits on the work that peers can cause.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

/// The interval and the burst of the invalid inputs, beyond which a peer is ignored.
const FAILURE_LIMIT: (u64, u64) = (200_000, 24);
/// Likewise for requests whose answer is expensive.
const REQUEST_LIMIT: (u64, u64) = (20_000, 64);

/// Kept as the time at which the bucket is full again. A limit is the interval of one token, and the burst.
#[derive(Clone, Copy, Default)]
struct TokenBucket {
    full_at_us: u64,
}

impl TokenBucket {
    fn is_empty(&self, now_us: u64, (interval_us, burst): (u64, u64)) -> bool {
        self.full_at_us > now_us + interval_us * burst
    }

    fn try_acquire(&mut self, now_us: u64, limit: (u64, u64)) -> bool {
        let is_available = !self.is_empty(now_us, limit);
        if is_available {
            self.full_at_us = self.full_at_us.max(now_us) + limit.0;
        }
        is_available
    }
}

#[derive(Default)]
pub struct Budget {
    failures: BTreeMap<ValidatorIndex, TokenBucket>,
    requests: BTreeMap<ValidatorIndex, TokenBucket>,
}

impl Budget {
    pub fn charge_invalid_input(&mut self, peer: ValidatorIndex, now_us: u64) {
        self.failures.entry(peer).or_default().try_acquire(now_us, FAILURE_LIMIT);
    }

    /// Whether `peer` has sent so much invalid input that its messages are dropped unread.
    pub fn is_ignored(&self, peer: ValidatorIndex, now_us: u64) -> bool {
        self.failures.get(&peer).is_some_and(|bucket| bucket.is_empty(now_us, FAILURE_LIMIT))
    }

    /// Whether an expensive request of `peer` is within its rate limit.
    pub fn admit_request(&mut self, peer: ValidatorIndex, now_us: u64) -> bool {
        self.requests.entry(peer).or_default().try_acquire(now_us, REQUEST_LIMIT)
    }
}
