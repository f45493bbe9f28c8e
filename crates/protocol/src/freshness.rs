//! Whether the heights that clients see are still moving.
//!
//! A validator may hear the proofs of new views and yet receive no finality: behind a one-way partition, or
//! just after a partition or a restart. It must not present its old heights as the latest ones.

use tiercert_types::Height;

use crate::{chain::Chain, context::Context};

/// Beyond one block interval. Below the 3 s within which a validator must stop serving.
const GRACE_US: u64 = 2_300_000;

#[derive(Default)]
pub struct Freshness {
    /// The preliminary and the saved height, each with the time until which it counts as current.
    levels: Option<[(Height, u64); 2]>,
}

impl Freshness {
    pub fn update(&mut self, context: &Context, chain: &Chain) {
        let preliminary_height = chain.anchor.header.get_height();
        let saved_height = match context.is_serial_baseline() {
            // That baseline falls behind without backpressure, by definition.
            true => preliminary_height,
            false => chain.get_saved_height().max(chain.claimed_saved_height).min(chain.get_tip_height()),
        };
        let heights = [preliminary_height, saved_height];
        let lifetime_us =
            context.genesis.block_interval_ms * 1000 + context.timeouts.scale_by_overload(GRACE_US);
        let levels = self.levels.get_or_insert(heights.map(|height| (height, 0)));
        for (level, height) in levels.iter_mut().zip(heights).filter(|(level, height)| *height > level.0) {
            *level = (height, context.now.monotonic_us + lifetime_us);
        }
    }

    pub fn get_expiry_us(&self) -> u64 {
        self.levels.iter().flatten().map(|(_, expires_at_us)| *expires_at_us).min().unwrap_or(0)
    }
}
