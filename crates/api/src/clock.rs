//! The local clock, the chain's time, and the durations that depend on the epoch's parameters.
//!
//! The protocol reports a wrong clock only once it has seen the evidence. The chain's time covers the interval
//! before that, so that no rejection rests on the local clock alone. See `journal/negative-answers.md`.

use std::{
    sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant, SystemTime},
};

use tiercert_types::{Genesis, MAX_SUBMISSION_EXPIRY_MS, NotReadyReason};

use crate::error::{ErrorCode, Result};

/// How far the local clock of a ready validator may be behind.
pub(crate) const MAX_CLOCK_LAG_MS: u64 = 1000;
/// How far the true time is assumed to be ahead of [`ChainTime`], when an expiry is checked against that.
const CHAIN_TIME_SLACK_MS: u64 = 3000;
/// How long after its slot a block is assumed to be published here, unless the local clock shows more. Each millisecond
/// delays more rejections of CheckTx until the next block.
const PUBLICATION_LAG_MS: u64 = 300;
const MIN_EXPIRY_GRACE_PERIOD_MS: u64 = 3000;
/// The grace period in multiples of `max_delay_ms`: one view that times out, and one that succeeds.
const GRACE_PERIOD_DELAY_COUNT: u64 = 20;
const MIN_INCLUSION_TIMEOUT_MS: u64 = 10_000;

/// A lower bound of the true time that does not depend on the local wall clock: the slot time of the latest
/// block, plus the monotonic time since its publication.
#[derive(Clone, Copy)]
pub(crate) struct ChainTime {
    pub slot_time_ms: u64,
    pub published_at: Instant,
}

impl ChainTime {
    fn get_time_ms(self) -> u64 {
        self.slot_time_ms.saturating_add(self.published_at.elapsed().as_millis() as u64)
    }
}

pub(crate) struct Clock {
    offset_us: AtomicI64,
    block_interval_ms: u64,
    /// That of the latest epoch.
    max_delay_ms: AtomicU64,
}

impl Clock {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            offset_us: AtomicI64::new(0),
            block_interval_ms: genesis.block_interval_ms,
            max_delay_ms: genesis.parameters.max_delay_ms.into(),
        }
    }

    pub fn set_max_delay_ms(&self, max_delay_ms: u64) {
        self.max_delay_ms.store(max_delay_ms, Relaxed);
    }

    /// The time within which a block that is in progress becomes final: 3 s by default.
    pub fn get_expiry_grace_period(&self) -> Duration {
        let period_ms = GRACE_PERIOD_DELAY_COUNT * self.max_delay_ms.load(Relaxed);
        Duration::from_millis(MIN_EXPIRY_GRACE_PERIOD_MS.max(period_ms))
    }

    /// The time within which a new transaction becomes final: 10 s by default.
    pub fn get_inclusion_timeout_ms(&self) -> u64 {
        let grace_period_ms = self.get_expiry_grace_period().as_millis() as u64;
        MIN_INCLUSION_TIMEOUT_MS.max(2 * self.block_interval_ms + grace_period_ms)
    }

    pub fn set_offset_us(&self, offset_us: i64) {
        self.offset_us.store(offset_us, Relaxed);
    }

    pub fn get_time_ms(&self) -> u64 {
        let time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        time_us.saturating_add_signed(self.offset_us.load(Relaxed)) / 1000
    }

    /// Whether the difference of the local clock from `chain_time` can be the latency of the latest block.
    pub fn is_plausible(&self, chain_time: Option<ChainTime>) -> bool {
        chain_time.map(ChainTime::get_time_ms).is_none_or(|chain_ms| {
            (chain_ms.saturating_sub(MAX_CLOCK_LAG_MS)
                ..=chain_ms.saturating_add(self.get_inclusion_timeout_ms()))
                .contains(&self.get_time_ms())
        })
    }

    /// Returns a time after which no slot has a final block yet, at any node.
    ///
    /// That holds if the local clock is behind by at most `max_clock_lag_ms`, or if the latest block arrived within
    /// [`PUBLICATION_LAG_MS`] of its slot.
    pub fn get_finality_bound_ms(&self, chain_time: Option<ChainTime>, max_clock_lag_ms: u64) -> u64 {
        let (local_ms, chain_ms) = (self.get_time_ms(), chain_time.map_or(0, ChainTime::get_time_ms));
        // A clock that is behind the chain's time is wrong, and cannot show a greater lag.
        let lag_ms = if local_ms < chain_ms { MAX_CLOCK_LAG_MS } else { PUBLICATION_LAG_MS };
        (local_ms + max_clock_lag_ms).max(chain_ms + lag_ms)
    }

    /// Fails if `expires_at_ms` is too distant. Otherwise returns whether it has passed on the local clock.
    pub fn check_expiry(&self, expires_at_ms: u64, chain_time: Option<ChainTime>) -> Result<bool> {
        let local_ms = self.get_time_ms();
        let chain_bound_ms =
            chain_time.map_or(0, |time| time.get_time_ms().saturating_add(CHAIN_TIME_SLACK_MS));
        let latest_time_ms = chain_bound_ms.max(local_ms + MAX_CLOCK_LAG_MS);
        let is_too_distant = expires_at_ms.saturating_sub(latest_time_ms) > MAX_SUBMISSION_EXPIRY_MS;
        let has_passed = expires_at_ms < local_ms;
        if (is_too_distant || has_passed) && !self.is_plausible(chain_time) {
            return Err(NotReadyReason::WrongClock.into());
        }
        if is_too_distant {
            return Err(ErrorCode::InvalidRequest.with_message(format!(
                "expires_at_ms {expires_at_ms} is more than {MAX_SUBMISSION_EXPIRY_MS} ms after the validator's time {local_ms}: \
                 the lifetime is too long, or the client's clock is ahead"
            )));
        }
        Ok(has_passed)
    }
}

#[cfg(test)]
mod tests {
    use tiercert_crypto::testing::TestChain;

    use super::*;

    #[test]
    fn a_slow_clock_does_not_lower_the_bound_of_the_final_slots() {
        let clock = Clock::new(&TestChain::new(4, 1).genesis);
        for (offset_ms, lag_ms) in [(0, 5000), (-100, 250), (-300, 110), (-1000, 900), (-60_000, 900)] {
            clock.set_offset_us(0);
            let true_ms = clock.get_time_ms();
            let chain_time = ChainTime { slot_time_ms: true_ms - lag_ms, published_at: Instant::now() };
            clock.set_offset_us(1000 * offset_ms);
            assert!(clock.get_finality_bound_ms(Some(chain_time), 0) >= true_ms, "offset_ms {offset_ms}");
        }
    }

    #[test]
    fn a_slow_clock_that_hides_a_greater_lag_does_not_lower_the_bound_of_the_final_slots() {
        let clock = Clock::new(&TestChain::new(4, 1).genesis);
        let chain_time = ChainTime { slot_time_ms: clock.get_time_ms() - 900, published_at: Instant::now() };
        clock.set_offset_us(-700_000);
        let bound_ms = clock.get_finality_bound_ms(Some(chain_time), 700);
        assert!(bound_ms >= chain_time.slot_time_ms + 900, "the bound is before the true time");
    }

    #[test]
    fn the_timeouts_cover_the_block_interval_and_the_network_delay() {
        let mut genesis = Genesis::clone(&TestChain::new(4, 1).genesis);
        for (block_interval_ms, max_delay_ms, expected_ms) in [
            (10, 1, (3000, 10_000)),
            (500, 150, (3000, 10_000)),
            (60_000, 150, (3000, 123_000)),
            (500, 10_000, (200_000, 201_000)),
        ] {
            (genesis.block_interval_ms, genesis.parameters.max_delay_ms) = (block_interval_ms, max_delay_ms);
            let clock = Clock::new(&genesis);
            assert_eq!(
                (clock.get_expiry_grace_period().as_millis(), clock.get_inclusion_timeout_ms()),
                expected_ms
            );
        }
    }

    #[test]
    fn the_timeouts_follow_the_delay_of_the_latest_epoch() {
        let (chain, directory) = (TestChain::new(4, 1), tempfile::tempdir().unwrap());
        let index = tiercert_types::ValidatorIndex(0);
        let (_writer, reader, _) =
            tiercert_storage::open(directory.path(), chain.genesis.chain_id, index).unwrap();
        let ledger = crate::Ledger::new(chain.genesis.clone(), index, reader, Default::default(), None);
        let next = chain.create_successor(4);
        let mut info = next.get_epoch_info();
        std::sync::Arc::make_mut(&mut info).parameters.max_delay_ms = 1000;
        ledger.publish_epoch(
            tiercert_types::EpochStart::new(info, &chain.build_last_block(None, 1, &[], &next)).into(),
        );
        assert_eq!(ledger.clock.get_inclusion_timeout_ms(), 21_000);
    }
}
