//! Every duration of the protocol, in microseconds. Comments give the values at the default parameters.

use tiercert_types::Genesis;

/// The tolerated lead of a block's slot over the voter's clock.
pub const CLOCK_SKEW_US: u64 = 25_000;
/// How long a combiner waits for the rest of its shard after the first vote. A checker waits twice as long.
pub const BATCH_DELAY_US: u64 = 16_000;
/// The least time between two messages that forward transactions.
pub const FORWARD_INTERVAL_US: u64 = 5_000;
/// Likewise towards a proposer in another region. Its connection is new, and TCP allows it only ten packets
/// in the first round trip.
pub const REMOTE_OFFER_INTERVAL_US: u64 = 50_000;
/// How long one set of fallback collectors and mergers serves.
pub const FALLBACK_TERM_US: u64 = 2_000_000;
/// From this attempt on, votes and transactions also bypass the overlay.
pub const DIRECT_ATTEMPT: u32 = 3;
const MAX_BACKOFF_LEVEL: u64 = 6;
const MAX_STRETCH: u64 = 8;
/// Without overload, a late certificate is often late because it needed the hedges that it would delay. The
/// stretched `hedge_us` also stays below `FALLBACK_TERM_US`, so that all senders meet at each collector.
const MAX_IDLE_STRETCH: u64 = 3;
/// A thread that waits for a core for more than this part of its time is on an overloaded host.
const OVERLOAD_FRACTION: f64 = 0.3;

#[derive(Clone, Copy)]
pub struct Timeouts {
    /// The longest one-way delay: 150 ms.
    pub delay_us: u64,
    /// Between two pulls: 150 ms, stretched like `hedge_us`.
    pub pull_us: u64,
    /// Between two attempts to send a vote or share: 400 ms, stretched while the overlay is slow.
    pub hedge_us: u64,
    /// For a request and its answer over a new connection: 1,100 ms.
    pub connect_us: u64,
    /// From the start of a view until it is skipped, without any part of a proposal: 450 ms.
    pub proposal_us: u64,
    /// Likewise, if the proposer did not sign the skip proof of the previous view: 350 ms.
    pub silent_proposer_us: u64,
    /// Likewise, with an incomplete proposal: 750 ms.
    pub body_us: u64,
    /// Likewise, with a complete proposal: 1,500 ms. It outlasts all hedges up to `DIRECT_ATTEMPT`.
    pub view_us: u64,
    /// Without the proof of any new view, until the validator reports that it has no quorum: 2,200 ms. With
    /// a proof in flight and one more view, refusals then start within 3 s of a partition.
    pub quorum_us: u64,
    overload_percent: u64,
}

fn get_base_hedge_us(delay_us: u64) -> u64 {
    2 * delay_us + 100_000
}

impl Timeouts {
    pub fn new(genesis: &Genesis) -> Self {
        let delay_us = genesis.parameters.max_delay_ms.max(50) * 1000;
        Self {
            delay_us,
            pull_us: delay_us,
            hedge_us: get_base_hedge_us(delay_us),
            connect_us: 6 * delay_us + 200_000,
            overload_percent: 0,
            proposal_us: delay_us + 300_000,
            silent_proposer_us: delay_us + 200_000,
            body_us: 3 * delay_us + 300_000,
            view_us: 8 * delay_us + 300_000,
            quorum_us: (genesis.block_interval_ms * 1000 + 8 * delay_us).max(2_200_000),
        }
    }

    /// By how much `hedge_us` is stretched.
    pub fn get_stretch_us(&self) -> u64 {
        self.hedge_us - get_base_hedge_us(self.delay_us)
    }

    /// Adapts to the time from a vote to a certificate that arrived on the primary path.
    ///
    /// A latency beyond `hedge_us` may be the wait for a hedge past a silent peer, which each stretch would
    /// prolong. So it counts in full only on an overloaded host.
    pub fn observe_latency(&mut self, latency_us: u64) {
        let is_ambiguous = latency_us > self.hedge_us && self.overload_percent == 0;
        let max_us = if is_ambiguous { get_base_hedge_us(self.delay_us) * 5 / 4 } else { u64::MAX };
        self.stretch_towards(max_us.min(latency_us * 5 / 4));
    }

    /// Adapts to the fraction of its time that the protocol thread waits for a core.
    pub fn observe_contention(&mut self, fraction: f64) {
        let excess = ((fraction - OVERLOAD_FRACTION) / OVERLOAD_FRACTION).clamp(0.0, 1.0);
        self.overload_percent = (excess * 100.0) as u64;
        self.stretch_towards(0);
    }

    /// Multiplies `timeout_us` by a factor from 1 on an idle host to `MAX_STRETCH` on an overloaded one.
    pub fn scale_by_overload(&self, timeout_us: u64) -> u64 {
        timeout_us + timeout_us * (MAX_STRETCH - 1) * self.overload_percent / 100
    }

    /// Hedges and pulls that fire because hosts are overloaded add to the load, and would sustain it for good.
    /// So their intervals grow quickly and shrink slowly. See `journal/overload.md`.
    fn stretch_towards(&mut self, target_us: u64) {
        let base_us = get_base_hedge_us(self.delay_us);
        let max_stretch = if self.overload_percent > 0 { MAX_STRETCH } else { MAX_IDLE_STRETCH };
        let target_us = target_us.clamp(self.scale_by_overload(base_us), max_stretch * base_us);
        let weight = if target_us > self.hedge_us { 2 } else { 4 };
        self.hedge_us = (self.hedge_us * (weight - 1) + target_us) / weight;
        self.pull_us = self.delay_us * self.hedge_us / base_us;
    }

    pub fn is_stretched(&self) -> bool {
        self.hedge_us > get_base_hedge_us(self.delay_us) * 3 / 2
    }
}

/// Stretches the view timeouts after each timeout, and shrinks them with each final block.
///
/// Growth starts slowly, because a few crashed proposers in a row are no sign of a slow network.
#[derive(Default)]
pub struct Backoff {
    level: u64,
}

impl Backoff {
    pub fn grow(&mut self) {
        self.level = (self.level + 1).min(MAX_BACKOFF_LEVEL);
    }

    pub fn shrink(&mut self) {
        self.level /= 2;
    }

    /// Multiplies `timeout_us` by a factor from 1 to 7.75.
    pub fn scale(&self, timeout_us: u64) -> u64 {
        timeout_us + timeout_us * self.level.pow(3) / 32
    }
}
