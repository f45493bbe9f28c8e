//! Asks the proposers for smaller blocks while this validator's catch-up is no faster than the chain.
//!
//! The spacing of stripes overstates a link whose transport is the bottleneck, as TCP is with packet loss. So this limit
//! follows from the heights alone. Proposers apply it only if most reporters of a region ask for it.

use tiercert_types::{Height, View};

use super::history::HistoryFetcher;
use crate::{
    chain::Chain,
    data::{get_view_period_us, report_catch_up_limit},
    overlay::{context::Context, outbox::Outbox},
};

/// The catch-up is compared with the chain over this many slots, of which the start of its transfers takes up to half.
const SAMPLE_SLOTS: u64 = 20;
/// A lag that begins with more missing heights follows an absence, and is itself no sign of a slow link.
const MAX_GRADUAL_HEIGHT_COUNT: u64 = 10;
/// Its first sample starts with the first stored block, if that arrives within this many slots.
const FIRST_BLOCK_SLOTS: u64 = 2 * SAMPLE_SLOTS;
/// After this many slots without a poll, the process was paused, and the sample starts anew.
const PAUSE_SLOTS: u64 = 4;
/// A catch-up is too slow below this percentage of the heights that the chain adds.
const MIN_SPEED_PERCENT: u64 = 150;
/// Without any new height for this many slots, the size of the blocks is not what stops the catch-up.
const STALL_SLOTS: u64 = 60;
/// Smaller blocks are not the cause of a lag. Proposers follow no lower limit either.
const MIN_LIMIT_BYTES: usize = 128 << 10;
/// With their parity, the stripes of a new block have this percentage of its size.
const STRIPE_PERCENT: usize = 150;
/// After a catch-up, the limit grows by this fraction in each view, and so doubles in 90 views.
const GROWTH_DIVISOR: usize = 128;

#[derive(Clone, Copy)]
struct Position {
    time_us: u64,
    own_height: Height,
    /// The fetched blocks that wait for a lower height.
    buffered_count: u64,
    chain_height: Height,
    fetched_bytes: u64,
}

/// One period in which this validator lags.
struct Lag {
    sample_start: Position,
    /// The position at the latest new height.
    progress: Position,
    polled_at_us: u64,
    awaits_first_block: bool,
    is_too_slow: bool,
    max_body_bytes: usize,
    /// Once `is_too_slow`, the fetched bytes for each new height of the chain: in the latest sample, and at most.
    latest_bytes_per_height: usize,
    peak_bytes_per_height: usize,
}

impl Lag {
    fn new(position: Position) -> Self {
        Self {
            sample_start: position,
            progress: position,
            polled_at_us: position.time_us,
            awaits_first_block: position.chain_height.distance_from(position.own_height)
                > MAX_GRADUAL_HEIGHT_COUNT,
            is_too_slow: false,
            max_body_bytes: 0,
            latest_bytes_per_height: 0,
            peak_bytes_per_height: 0,
        }
    }

    fn record_position(&mut self, position: Position, period_us: u64) {
        let is_first_block =
            self.awaits_first_block && position.fetched_bytes > self.sample_start.fetched_bytes;
        self.awaits_first_block &= !is_first_block;
        if is_first_block || position.time_us >= self.polled_at_us + PAUSE_SLOTS * period_us {
            self.sample_start = position;
        }
        self.polled_at_us = position.time_us;
        if position.own_height > self.progress.own_height {
            self.progress = position;
        }
        let start = self.sample_start;
        let added_count = position.chain_height.distance_from(start.chain_height);
        // The slow start of TCP overstates the rate in the first sample.
        let fetched_bytes = if self.is_too_slow { position.fetched_bytes - start.fetched_bytes } else { 0 };
        let bytes_per_height = (fetched_bytes / added_count.max(SAMPLE_SLOTS / 2)) as usize;
        self.peak_bytes_per_height = self.peak_bytes_per_height.max(bytes_per_height);
        let sample_slots = if self.awaits_first_block { FIRST_BLOCK_SLOTS } else { SAMPLE_SLOTS };
        if position.time_us >= start.time_us + sample_slots * period_us {
            (self.sample_start, self.latest_bytes_per_height) = (position, bytes_per_height);
            // One late answer holds back `own_height`, however fast the link is.
            let gained_count = (position.own_height + position.buffered_count)
                .distance_from(start.own_height + start.buffered_count);
            self.is_too_slow |= 100 * gained_count < MIN_SPEED_PERCENT * added_count;
        }
    }

    /// The size of new blocks that leaves the catch-up `MIN_SPEED_PERCENT`. It is 0 unless the link has recovered.
    fn compute_spare_bytes(&self) -> usize {
        self.latest_bytes_per_height.saturating_sub(self.max_body_bytes * MIN_SPEED_PERCENT as usize / 100)
            * 100
            / STRIPE_PERCENT
    }

    /// The size of new blocks after this catch-up.
    fn compute_final_limit(&self) -> usize {
        (self.max_body_bytes / 2).max(self.peak_bytes_per_height * 100 / STRIPE_PERCENT)
    }
}

#[derive(Default)]
pub struct CatchUpLimit {
    lag: Option<Lag>,
    /// Follows a catch-up that was too slow, since blocks of the earlier size would cause the next one.
    limit_bytes: Option<usize>,
    reported_view: View,
    /// Whether proposers hold a limit of this validator that it has not withdrawn.
    has_reported: bool,
}

impl CatchUpLimit {
    pub fn poll(&mut self, history: &HistoryFetcher, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let position = Position {
            time_us: context.now.monotonic_us,
            own_height: chain.get_preliminary_height(),
            buffered_count: history.get_buffered_count(),
            chain_height: chain.get_windows().get_top_height(),
            fetched_bytes: history.received_bytes,
        };
        let (period_us, is_new_view) = (get_view_period_us(context), self.reported_view < chain.get_view());
        self.reported_view = chain.get_view();
        let body_bytes = if chain.get_windows().is_lagging() {
            let lag = self.lag.get_or_insert(Lag::new(position));
            // With such a disk this validator is of no use to a quorum, however small the blocks are.
            if context.timeouts.is_disk_too_slow() {
                lag.sample_start = position;
            }
            lag.record_position(position, period_us);
            lag.max_body_bytes = lag.max_body_bytes.max(chain.get_tree().get_root().body.len());
            (lag.is_too_slow && position.time_us < lag.progress.time_us + STALL_SLOTS * period_us)
                .then(|| lag.compute_spare_bytes())
        } else {
            self.update_limit(is_new_view, context.config.parameters.max_block_bytes)
        };
        if is_new_view && (body_bytes.is_some() || self.has_reported) {
            self.has_reported = body_bytes.is_some();
            report_catch_up_limit(body_bytes, chain, context, outbox);
        }
    }

    /// Returns the limit of a validator that does not lag.
    fn update_limit(&mut self, is_new_view: bool, max_block_bytes: usize) -> Option<usize> {
        if let Some(lag) =
            self.lag.take().filter(|lag| lag.is_too_slow && lag.max_body_bytes > 2 * MIN_LIMIT_BYTES)
        {
            self.limit_bytes = Some(self.limit_bytes.unwrap_or(usize::MAX).min(lag.compute_final_limit()));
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
            let get_position = |slot| Position {
                time_us: slot,
                own_height: Height(0),
                buffered_count: 0,
                chain_height: Height(10 + slot),
                fetched_bytes: 0,
            };
            let start = get_position(0);
            let mut lag = Lag::new(start);
            (0..=SAMPLE_SLOTS)
                .step_by(step_slots)
                .for_each(|slot| lag.record_position(get_position(slot), 1));
            assert_eq!(lag.is_too_slow, expected);
        }
    }

    #[test]
    fn blocks_that_wait_for_a_late_answer_count_for_the_speed() {
        for (buffered_per_slot, expected) in [(0, true), (1, false)] {
            let get_position = |slot| Position {
                time_us: slot,
                own_height: Height(slot),
                buffered_count: buffered_per_slot * slot,
                chain_height: Height(100 + slot),
                fetched_bytes: 1000 * slot,
            };
            let mut lag = Lag::new(get_position(0));
            (0..=FIRST_BLOCK_SLOTS).for_each(|slot| lag.record_position(get_position(slot), 1));
            assert_eq!(lag.is_too_slow, expected);
        }
    }

    /// Blocks have 1,000 bytes. The first sample fetches 20 at once, and nothing follows until slot 41.
    #[test]
    fn limits_follow_the_rate_after_the_slow_sample() {
        for (bytes_per_slot, expected) in [(600, (0, 500)), (3000, (1000, 2000))] {
            let get_position = |slot: u64| {
                let fetched_bytes = 10_000 * slot.min(2) + bytes_per_slot * slot.saturating_sub(41);
                let (own_height, chain_height) = (Height(fetched_bytes / 1000), Height(100 + slot));
                Position { time_us: slot, own_height, buffered_count: 0, chain_height, fetched_bytes }
            };
            let mut lag = Lag { max_body_bytes: 1000, ..Lag::new(get_position(0)) };
            (0..=61).for_each(|slot| lag.record_position(get_position(slot), 1));
            assert_eq!((lag.compute_spare_bytes(), lag.compute_final_limit()), expected);
        }
    }
}
