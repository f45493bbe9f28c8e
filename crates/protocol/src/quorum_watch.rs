//! Estimates when a quorum was last reachable, from the arrival times of the proofs of new views.
//!
//! A proof that is pulled late may predate a partition. It shows only that a quorum existed after the
//! previous view, so it counts at most the expected duration of a view past the arrival of that one's proof.

use crate::context::Context;

/// Proofs that arrive within this time may come from one answer.
const BURST_US: u64 = 100_000;

#[derive(Default)]
pub struct QuorumWatch {
    last_burst_us: Option<u64>,
    /// Until when the quorum counts as reachable.
    pub expires_at_us: u64,
}

impl QuorumWatch {
    /// Only a prepared proof from a peer, `may_be_slow`, shows that views take long because hosts are overloaded.
    /// A validator that hears its peers but cannot send still forms a proof of its own after the partition.
    pub fn record_proof(&mut self, context: &Context, may_be_slow: bool) {
        let now_us = context.now.monotonic_us;
        let last_burst_us = *self.last_burst_us.get_or_insert(now_us);
        if now_us >= last_burst_us + BURST_US {
            let stretch_us = if may_be_slow { 2 * context.timeouts.get_stretch_us() } else { 0 };
            let view_us = context.genesis.block_interval_ms * 1000 + stretch_us;
            let reachable_at_us = now_us.min(last_burst_us + view_us);
            (self.last_burst_us, self.expires_at_us) =
                (Some(now_us), reachable_at_us + context.timeouts.quorum_us);
        }
    }

    /// Whether any new proof arrived within the quorum timeout, however old it is.
    pub fn has_recent_progress(&self, context: &Context) -> bool {
        self.last_burst_us
            .is_some_and(|burst_us| burst_us + context.timeouts.quorum_us > context.now.monotonic_us)
    }
}
