//! Asks the proposers for smaller blocks while this validator's catch-up is no faster than the chain.
//!
//! The spacing of stripes overstates a link whose transport is the bottleneck, as TCP is with packet loss. So this limit
//! follows from the heights alone. Proposers apply it only if most reporters of a region ask for it.

use tiercert_types::{Height, View};

use crate::{
    chain::Chain,
    data::{get_view_period_us, report_catch_up_limit},
    overlay::{context::Context, outbox::Outbox},
};

/// The catch-up is compared with the chain over this many slots, of which the start of its transfers takes up to half.
const SAMPLE_SLOTS: u64 = 20;
/// After this many slots without a poll, the process was paused, and the sample starts anew.
const PAUSE_SLOTS: u64 = 4;
/// A catch-up is too slow below this percentage of the heights that the chain adds.
const MIN_SPEED_PERCENT: u64 = 150;
/// Without any new height for this many slots, the size of the blocks is not what stops the catch-up.
const STALL_SLOTS: u64 = 60;
/// Smaller blocks are not the cause of a lag. Proposers follow no lower limit either.
const MIN_LIMIT_BYTES: usize = 128 << 10;
/// After a catch-up, the limit grows by this fraction in each view, and so doubles in 90 views.
const GROWTH_DIVISOR: usize = 128;

#[derive(Clone, Copy)]
struct Position {
    time_us: u64,
    own_height: Height,
    chain_height: Height,
}

/// One period in which this validator lags.
struct Lag {
    sample_start: Position,
    /// The position at the latest new height.
    progress: Position,
    polled_at_us: u64,
    is_too_slow: bool,
    max_body_bytes: usize,
}

impl Lag {
    fn record_position(&mut self, position: Position, period_us: u64) {
        if position.time_us >= self.polled_at_us + PAUSE_SLOTS * period_us {
            self.sample_start = position;
        }
        self.polled_at_us = position.time_us;
        if position.own_height > self.progress.own_height {
            self.progress = position;
        }
        if position.time_us >= self.sample_start.time_us + SAMPLE_SLOTS * period_us {
            let start = std::mem::replace(&mut self.sample_start, position);
            self.is_too_slow |= 100 * position.own_height.distance_from(start.own_height)
                < MIN_SPEED_PERCENT * position.chain_height.distance_from(start.chain_height);
        }
    }
}

#[derive(Default)]
pub struct CatchUpLimit {
    lag: Option<Lag>,
    /// Follows a catch-up that was too slow, since blocks of the earlier size would cause the next one.
    limit_bytes: Option<usize>,
    reported_view: View,
}

impl CatchUpLimit {
    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let position = Position {
            time_us: context.now.monotonic_us,
            own_height: chain.get_preliminary_height(),
            chain_height: chain.get_windows().get_top_height(),
        };
        let (period_us, is_new_view) = (get_view_period_us(context), self.reported_view < chain.get_view());
        self.reported_view = chain.get_view();
        let body_bytes = if chain.get_windows().is_lagging() {
            let lag = self.lag.get_or_insert(Lag {
                sample_start: position,
                progress: position,
                polled_at_us: position.time_us,
                is_too_slow: false,
                max_body_bytes: 0,
            });
            // With such a disk this validator is of no use to a quorum, however small the blocks are.
            if context.timeouts.is_disk_too_slow() {
                lag.sample_start = position;
            }
            lag.record_position(position, period_us);
            lag.max_body_bytes = lag.max_body_bytes.max(chain.get_tree().get_root().body.len());
            (lag.is_too_slow && position.time_us < lag.progress.time_us + STALL_SLOTS * period_us)
                .then_some(0)
        } else {
            self.update_limit(is_new_view, context.config.parameters.max_block_bytes)
        };
        if let Some(body_bytes) = body_bytes.filter(|_| is_new_view) {
            report_catch_up_limit(body_bytes, chain, context, outbox);
        }
    }

    /// Returns the limit of a validator that does not lag.
    fn update_limit(&mut self, is_new_view: bool, max_block_bytes: usize) -> Option<usize> {
        if let Some(lag) =
            self.lag.take().filter(|lag| lag.is_too_slow && lag.max_body_bytes > 2 * MIN_LIMIT_BYTES)
        {
            self.limit_bytes = Some(self.limit_bytes.unwrap_or(usize::MAX).min(lag.max_body_bytes / 2));
        }
        if is_new_view {
            let grown_bytes = self.limit_bytes.map(|bytes| bytes + bytes / GROWTH_DIVISOR);
            self.limit_bytes = grown_bytes.filter(|&bytes| bytes < max_block_bytes / 2);
        }
        self.limit_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_no_sample_of_the_speed() {
        for (step_slots, expected) in [(1, true), (SAMPLE_SLOTS as usize, false)] {
            let get_position =
                |slot| Position { time_us: slot, own_height: Height(0), chain_height: Height(10 + slot) };
            let start = get_position(0);
            let mut lag = Lag {
                sample_start: start,
                progress: start,
                polled_at_us: 0,
                is_too_slow: false,
                max_body_bytes: 0,
            };
            (0..=SAMPLE_SLOTS)
                .step_by(step_slots)
                .for_each(|slot| lag.record_position(get_position(slot), 1));
            assert_eq!(lag.is_too_slow, expected);
        }
    }
}
