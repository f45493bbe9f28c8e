//! What a slow chain adds to the timeouts of [`Options`](super::Options), which hold for the default genesis.

use std::time::Duration;

use tiercert_types::{Genesis, MAX_SUBMISSION_EXPIRY_MS, Parameters, rules::check_max_delay};

const DEFAULT_BLOCK_INTERVAL_MS: u64 = 500;
const DEFAULT_WAIT_TIMEOUT: Duration = Duration::from_secs(10);
const DEFAULT_LIFETIME: Duration = Duration::from_secs(60);
/// Leaves a margin for a client's clock that is ahead of the validator's.
const MAX_DEFAULT_LIFETIME: Duration = Duration::from_millis(MAX_SUBMISSION_EXPIRY_MS - 5000);
/// Leaves time to reach other endpoints before a transaction expires.
const MAX_EXTRA_HEDGE_DELAY: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Default)]
pub(super) struct Timing {
    /// By how much `max_delay_ms` exceeds its default.
    pub extra_delay: Duration,
    /// For a request on a new connection: TCP, TLS and the request take three round trips.
    pub extra_connect: Duration,
    /// For finality: the wait for a slot, and a view of at most eight one-way delays.
    pub extra_finality: Duration,
}

impl Timing {
    /// Fails if `max_delay_ms`, which the chain id does not cover, is outside the range of every chain.
    pub fn new(genesis: &Genesis) -> Result<Self, tiercert_crypto::Error> {
        check_max_delay(genesis.parameters.max_delay_ms).map_err(tiercert_crypto::Error::InvalidGenesis)?;
        let get_excess =
            |value_ms: u64, default_ms| Duration::from_millis(value_ms.saturating_sub(default_ms));
        let extra_delay = get_excess(genesis.parameters.max_delay_ms, Parameters::default().max_delay_ms);
        let extra_interval = get_excess(genesis.block_interval_ms, DEFAULT_BLOCK_INTERVAL_MS);
        Ok(Self {
            extra_delay,
            extra_connect: 6 * extra_delay,
            extra_finality: extra_interval + 8 * extra_delay,
        })
    }

    /// Without it, a wait for a distant slot would submit the transaction to one more endpoint every 2 s.
    pub fn get_extra_hedge_delay(&self) -> Duration {
        MAX_EXTRA_HEDGE_DELAY.min(self.extra_finality / 4)
    }

    /// Allows for two failed proposers.
    pub fn get_default_wait_timeout(&self) -> Duration {
        DEFAULT_WAIT_TIMEOUT + 3 * self.extra_finality
    }

    pub fn get_default_lifetime(&self) -> Duration {
        MAX_DEFAULT_LIFETIME.min(DEFAULT_LIFETIME + 2 * self.extra_finality)
    }
}
