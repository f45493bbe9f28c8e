//! The peers that get no stripes, because they fetch stored blocks instead. See [`crate::sync`].

use std::collections::BTreeMap;

use tiercert_types::ValidatorIndex;

/// A pause ends after this time unless it is renewed, since its peer may have restarted or its cancellation may be lost.
pub const STRIPE_PAUSE_US: u64 = 4_000_000;

#[derive(Default)]
pub struct PausedPeers {
    /// Monotonic times.
    end_times_us: BTreeMap<ValidatorIndex, u64>,
}

impl PausedPeers {
    pub fn insert(&mut self, peer: ValidatorIndex, now_us: u64) {
        self.end_times_us.insert(peer, now_us + STRIPE_PAUSE_US);
    }

    pub fn remove(&mut self, peer: ValidatorIndex) {
        self.end_times_us.remove(&peer);
    }

    pub fn contains(&self, peer: ValidatorIndex, now_us: u64) -> bool {
        self.end_times_us.get(&peer).is_some_and(|&end_us| now_us < end_us)
    }
}
