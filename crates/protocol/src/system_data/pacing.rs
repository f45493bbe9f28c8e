//! How fast the dealings of a ceremony enter the chain. `journal/ceremony-pacing.md` has the measurements.

use tiercert_dkg::{ChunkFilter, FRAGMENT_BYTES, MAX_CHUNK_BYTES};
use tiercert_types::View;

use super::throttle::Throttle;
use crate::{chain::Chain, overlay::context::Context};

/// The most system data for each millisecond of the block interval. It travels with the proposal, and so delays the
/// finality of the transactions beside it. This is about the least with which 500 validators double in 2 minutes.
const MAX_BYTES_PER_MS: usize = 1000;
/// The limit after a block without transactions, as on the setup chain of `dkg`.
const MAX_IDLE_BYTES_PER_MS: usize = 2500;
/// Above 100, the blocks stay full although some dealers or forwarders send nothing.
const OFFERED_PERCENT: usize = 200;
const MIN_FRAGMENT_TIMEOUT_BLOCK_COUNT: usize = 24;

/// Returns the most system data in a block of at most `block_limit` bytes.
pub fn get_system_data_limit(
    block_limit: usize,
    throttle: &Throttle,
    chain: &Chain,
    context: &Context,
) -> usize {
    let is_idle = chain.get_latest().block.header.transaction_count == 0;
    let bytes_per_ms = if is_idle { MAX_IDLE_BYTES_PER_MS } else { MAX_BYTES_PER_MS };
    block_limit
        .min(throttle.scale_bytes(bytes_per_ms * context.config.slots.interval_ms as usize))
        .max(MAX_CHUNK_BYTES)
}

/// Shares the system data of a block among the dealers that are sending.
pub struct Pace {
    limit: usize,
    dealer_count: usize,
    missing_bytes: usize,
}

impl Pace {
    pub fn new(limit: usize, filter: &ChunkFilter) -> Self {
        Self {
            limit,
            dealer_count: filter.iter_missing_bytes().count(),
            missing_bytes: filter.iter_missing_bytes().sum(),
        }
    }

    /// Returns how many fragments a dealer sends to its forwarder in one view.
    pub fn get_forward_count(&self) -> usize {
        self.limit.div_ceil(FRAGMENT_BYTES)
    }

    /// Returns how many fragments of the dealer with `rank` a forwarder offers to the proposer after `view`. A proposer
    /// drops what it cannot include, so dealers whose share is a fraction of a fragment take turns.
    pub fn get_offer_count(&self, rank: u32, view: View) -> usize {
        /// The golden ratio spreads the phases of any consecutive ranks evenly.
        const PHASE_STEP: u64 = FRAGMENT_BYTES as u64 * 618 / 1000;
        let (share, size) =
            ((self.limit * OFFERED_PERCENT / 100 / self.dealer_count.max(1)) as u64, FRAGMENT_BYTES as u64);
        let phase = (view.0 % size * share + u64::from(rank) * PHASE_STEP) % size;
        ((phase + share) / size) as usize
    }

    /// Returns the blocks after which a dealer uses the next forwarder. Its fragments may wait behind all others, and
    /// each further forwarder would offer them again.
    pub fn get_fragment_timeout(&self) -> u64 {
        MIN_FRAGMENT_TIMEOUT_BLOCK_COUNT.max(2 * self.missing_bytes / self.limit) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proposer_is_offered_about_two_blocks_of_fragments_and_each_dealer_has_its_turns() {
        for (limit, dealer_count) in
            [(450_000, 1), (450_000, 49), (250_000, 49), (1_250_000, 74), (450_000, 8)]
        {
            let pace = Pace { limit, dealer_count, missing_bytes: 0 };
            let (ranks, views) = (100..100 + dealer_count as u32, (1000..1020).map(View));
            for view in views.clone() {
                let count: usize = ranks.clone().map(|rank| pace.get_offer_count(rank, view)).sum();
                assert!(
                    (3 * limit / 2..5 * limit / 2).contains(&(count * FRAGMENT_BYTES)),
                    "{limit}, {dealer_count}: {count}"
                );
            }
            assert!(
                ranks.into_iter().all(|rank| views.clone().any(|view| pace.get_offer_count(rank, view) > 0))
            );
        }
    }
}
