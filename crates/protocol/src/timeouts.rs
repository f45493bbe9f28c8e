//! The durations of the protocol, in microseconds. Comments give the values at the default parameters.

use crate::config::Config;

/// How long a combiner waits for the rest of its shard after the first vote. A checker waits twice as long.
pub const BATCH_DELAY_US: u64 = 16_000;
/// How long one set of fallback collectors and mergers serves, in units of the unstretched `hedge_us`. It
/// outlasts the stretched one, so that all senders meet at each collector.
const FALLBACK_TERM_HEDGES: u64 = 5;
const MAX_STRETCH: u64 = 3;

#[derive(Clone, Copy)]
pub struct Timeouts {
    /// The longest one-way delay: 150 ms.
    pub delay_us: u64,
    pub block_interval_us: u64,
    /// For an answer from the same region: 37.5 ms.
    pub local_us: u64,
    /// Between two pulls: 150 ms, stretched like `hedge_us`.
    pub pull_us: u64,
    /// Between two attempts to send a vote or share: 400 ms, stretched while the overlay is slow.
    pub hedge_us: u64,
    /// For a request and its answer over a new connection: 1,100 ms.
    pub connect_us: u64,
    /// The term of the fallback collectors and mergers: 2,000 ms.
    pub fallback_term_us: u64,
    /// From the start of a view until it is skipped, without any part of a proposal: 450 ms.
    pub proposal_us: u64,
    /// Likewise for a view that was entered before its slot, and so starts at one time everywhere: 350 ms.
    pub punctual_proposal_us: u64,

    /// Likewise, with an incomplete proposal: 750 ms.
    pub body_us: u64,
    /// Likewise, with a complete proposal: 1,500 ms. It outlasts the hedges before the direct one.
    pub view_us: u64,
    /// Without the proof of any new view, until the validator reports that it has no quorum: 2,200 ms. With
    /// a proof in flight and one more view, refusals then start within 3 s of a partition.
    pub quorum_us: u64,
    /// For how long a final block counts as the latest one: 2,800 ms.
    pub freshness_us: u64,
    /// The promised bound on the staleness of a ready validator: 3,000 ms.
    pub staleness_us: u64,
    /// The time from a submission to its block, with one slot to spare: 1,600 ms.
    pub inclusion_us: u64,
}

fn get_base_hedge_us(delay_us: u64) -> u64 {
    2 * delay_us + 100_000
}

impl Timeouts {
    pub fn new(config: &Config) -> Self {
        let delay_us = config.parameters.max_delay_ms.max(50) * 1000;
        let block_interval_us = config.slots.interval_ms * 1000;
        Self {
            delay_us,
            block_interval_us,
            local_us: (delay_us / 4).max(30_000),
            pull_us: delay_us,
            hedge_us: get_base_hedge_us(delay_us),
            connect_us: 6 * delay_us + 200_000,
            fallback_term_us: (FALLBACK_TERM_HEDGES * get_base_hedge_us(delay_us)).max(2_000_000),
            proposal_us: delay_us + 300_000,
            punctual_proposal_us: delay_us + 200_000,
            body_us: 3 * delay_us + 300_000,
            view_us: 8 * delay_us + 300_000,
            quorum_us: block_interval_us + (8 * delay_us).max(1_700_000),
            freshness_us: block_interval_us + (8 * delay_us).max(2_300_000),
            staleness_us: block_interval_us.max(500_000) + (8 * delay_us + 1_300_000).max(2_500_000),
            inclusion_us: (2 * block_interval_us + 4 * delay_us).max(1_600_000),
        }
    }

    /// With long block intervals, a lost transaction must still be repeated before its expiry.
    pub fn get_transaction_us(&self) -> u64 {
        self.inclusion_us.min(self.view_us.max(10_000_000))
    }

    /// From the proof of one view until that of the next is overdue: 900 ms.
    pub fn get_overdue_us(&self) -> u64 {
        (self.block_interval_us + self.hedge_us).min(self.quorum_us)
    }

    pub fn is_stretched(&self) -> bool {
        self.hedge_us > get_base_hedge_us(self.delay_us) * 3 / 2
    }

    /// Adapts to the time from a vote to a certificate that arrived on the primary path.
    ///
    /// A latency beyond `hedge_us` may be the wait for a hedge past a silent peer, which each stretch would
    /// prolong, so it counts only up to `hedge_us`. The intervals grow quickly and shrink slowly.
    pub fn observe_latency(&mut self, latency_us: u64) {
        let base_us = get_base_hedge_us(self.delay_us);
        let latency_us = latency_us.min(self.hedge_us);
        let target_us = (latency_us * 5 / 4).clamp(base_us, MAX_STRETCH * base_us);
        let weight = if target_us > self.hedge_us { 2 } else { 4 };
        self.hedge_us = (self.hedge_us * (weight - 1) + target_us) / weight;
        self.pull_us = self.delay_us * self.hedge_us / base_us;
    }
}
