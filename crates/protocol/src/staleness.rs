//! The bounds of promise P5 on how far a ready node is out of date.

use tiercert_types::Parameters;

/// Of a bound, this much is left for the drift of the monotonic clock and the writing of a response.
pub const STALENESS_MARGIN_US: u64 = 50_000;

/// The bound G on the preliminary height: 3,000 ms by default.
pub fn get_staleness_us(block_interval_ms: u64, parameters: &Parameters) -> u64 {
    1000 * (block_interval_ms.max(500) + (8 * parameters.max_delay_ms + 1300).max(2500))
}

/// For how long a saved block that covers a nonce keeps the nonce's issuer ready: 4,150 ms by default.
pub fn get_saved_lifetime_us(block_interval_ms: u64, parameters: &Parameters) -> u64 {
    get_staleness_us(block_interval_ms, parameters) + 8000 * parameters.max_delay_ms - STALENESS_MARGIN_US
}

/// For how long a node passes on a follower's nonce. It ignores the block interval, since a follower keeps sending newer ones.
pub fn get_nonce_wait_us(parameters: &Parameters) -> u64 {
    get_saved_lifetime_us(0, parameters)
}

/// The evidence that an earlier role or epoch of this process had for its readiness.
#[derive(Clone, Copy, Default)]
pub struct ReadinessBound {
    /// The monotonic time until which it was ready, or 0.
    pub(crate) until_us: u64,
    /// The result of [`get_saved_lifetime_us`] in its epoch. A saved block covers a nonce of `until_us - lifetime_us` or later.
    pub(crate) lifetime_us: u64,
}

impl ReadinessBound {
    /// The monotonic time until which the evidence holds for a node whose nonces last for `lifetime_us`.
    pub(crate) fn get_until_us(&self, lifetime_us: u64) -> u64 {
        self.until_us.saturating_sub(self.lifetime_us.saturating_sub(lifetime_us))
    }
}
