//! Limits on the work that one peer can cause. Nobody is excluded for good.

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

/// How long a peer that lied in a role is used only as a last resort.
pub const LIE_SUSPICION_US: u64 = 120_000_000;
/// Likewise for a peer that fell silent or relayed a lie, which a correct one can do.
pub const SILENCE_SUSPICION_US: u64 = 4_000_000;

/// A token bucket for each peer, kept as the time at which the bucket is full again.
pub struct RateLimit {
    interval_us: u64,
    burst: u64,
    full_at_us: BTreeMap<ValidatorIndex, u64>,
}

impl RateLimit {
    pub fn new(interval_us: u64, burst: u64) -> Self {
        Self { interval_us, burst, full_at_us: BTreeMap::new() }
    }

    pub fn is_exhausted(&self, peer: ValidatorIndex, now_us: u64) -> bool {
        self.full_at_us
            .get(&peer)
            .is_some_and(|&full_at_us| full_at_us > now_us + self.interval_us * self.burst)
    }

    /// Takes a token, and returns whether one was left.
    pub fn try_acquire(&mut self, peer: ValidatorIndex, now_us: u64) -> bool {
        if self.is_exhausted(peer, now_us) {
            return false;
        }
        let full_at_us = self.full_at_us.entry(peer).or_default();
        *full_at_us = (*full_at_us).max(now_us) + self.interval_us;
        true
    }
}

pub struct Reputation {
    /// Inputs that failed verification. A peer that exhausts it is ignored until it refills.
    pub failures: RateLimit,
    /// Requests whose answer is expensive.
    pub requests: RateLimit,
    suspected_until_us: BTreeMap<ValidatorIndex, u64>,
}

impl Default for Reputation {
    fn default() -> Self {
        Self {
            failures: RateLimit::new(200_000, 24),
            requests: RateLimit::new(40_000, 32),
            suspected_until_us: BTreeMap::new(),
        }
    }
}

impl Reputation {
    pub fn suspect(&mut self, peer: ValidatorIndex, until_us: u64) {
        let entry = self.suspected_until_us.entry(peer).or_default();
        *entry = until_us.max(*entry);
    }

    pub fn is_suspected(&self, peer: ValidatorIndex, now_us: u64) -> bool {
        self.suspected_until_us.get(&peer).is_some_and(|&until_us| until_us > now_us)
    }
}
