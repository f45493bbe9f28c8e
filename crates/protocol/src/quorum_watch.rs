//! Estimates when a quorum was last reachable, from the arrival times of new certificates.
//!
//! A certificate that is pulled late may predate a partition. It proves only that a quorum existed after
//! the certificates that arrived before it, so it counts at most one block interval past their arrival.

use crate::context::Context;

/// Certificates that arrive within this time may come from one answer.
const BURST_US: u64 = 100_000;

#[derive(Default)]
pub struct QuorumWatch {
    last_burst_us: Option<u64>,
    /// Until when the quorum counts as reachable.
    pub expires_at_us: u64,
}

impl QuorumWatch {
    pub fn record_certificate(&mut self, context: &Context) {
        let now_us = context.now.monotonic_us;
        let last_burst_us = *self.last_burst_us.get_or_insert(now_us);
        if now_us >= last_burst_us + BURST_US {
            let reachable_at_us = now_us.min(last_burst_us + context.genesis.block_interval_ms * 1000);
            (self.last_burst_us, self.expires_at_us) =
                (Some(now_us), reachable_at_us + context.timeouts.quorum_us);
        }
    }

    /// Whether any new certificate arrived within the quorum timeout, however old it is.
    pub fn has_recent_progress(&self, context: &Context) -> bool {
        self.last_burst_us
            .is_some_and(|burst_us| burst_us + context.timeouts.quorum_us > context.now.monotonic_us)
    }
}
