//! The order in which a proposer's stripes leave.
//!
//! Each stripe has a TCP connection of its own. Sent at once they would share the link, and the first data stripe
//! would arrive no sooner than the last parity stripe. So only a window of them is unacknowledged.

use crate::{
    coding::{StripeLayout, StripeSet},
    time::Timers,
};

/// What a link of 1 Gbit/s carries in a round trip of 2 ms.
const WINDOW_BYTES: usize = 256 << 10;
/// For each segment. A large body implies a fast link, which few connections in slow start do not fill.
const MIN_WINDOW_STRIPE_COUNT: usize = 4;

pub struct Upload {
    stripe_count: usize,
    window_count: usize,
    released_count: usize,
    /// The stripes that were acknowledged, or have timed out.
    settled: StripeSet,
    progress_at_us: u64,
}

impl Upload {
    /// The proposer is one of `region_size` relays, and passes its own stripes on to the other regions without an
    /// acknowledgement. The window leaves room for those.
    pub fn new(layout: &StripeLayout, region_size: usize, region_count: usize) -> Self {
        let peer_count = (region_size - 1).max(1);
        let stripe_count = layout.hashes.len();
        let window_count = match layout.is_copied() {
            true => stripe_count,
            false => (WINDOW_BYTES / layout.get_stripe_bytes())
                .min(layout.get_data_count())
                .max(MIN_WINDOW_STRIPE_COUNT * layout.count_segments())
                .saturating_mul(peer_count)
                .div_ceil(peer_count + region_count - 1),
        };
        Self {
            stripe_count,
            window_count,
            released_count: 0,
            settled: StripeSet::default(),
            progress_at_us: 0,
        }
    }

    pub fn acknowledge(&mut self, stripes: StripeSet) {
        self.settled |= stripes & self.get_released();
    }

    pub fn get_released(&self) -> StripeSet {
        StripeSet::below(self.released_count)
    }

    pub fn is_finished(&self) -> bool {
        self.released_count == self.stripe_count
    }

    /// Returns the stripes to send now. After `timeout_us` without any, the unacknowledged ones leave the window,
    /// and it doubles.
    pub fn release_stripes(&mut self, timeout_us: u64, now_us: u64, timers: &mut Timers) -> StripeSet {
        let previous = self.get_released();
        if !previous.is_empty() && self.progress_at_us + timeout_us <= now_us {
            (self.settled, self.window_count) = (previous, 2 * self.window_count);
        }
        self.released_count = (self.settled.count() + self.window_count).min(self.stripe_count);
        if self.get_released() != previous {
            self.progress_at_us = now_us;
        }
        if !self.is_finished() {
            timers.wake_at(self.progress_at_us + timeout_us);
        }
        self.get_released() - previous
    }
}

#[cfg(test)]
mod tests {
    use tiercert_types::Parameters;

    use super::*;
    use crate::time::Time;

    #[test]
    fn acknowledgements_and_timeouts_move_the_window() {
        let (layout, _) = StripeLayout::encode(&vec![1; 1 << 20].into(), &Parameters::default(), 100);
        let (mut upload, mut timers) = (Upload::new(&layout, 100, 3), Timers::new(Time::default()));
        let mut release = |acknowledged: &[usize], now_us| {
            upload.acknowledge(acknowledged.iter().copied().collect());
            Vec::from_iter(upload.release_stripes(100, now_us, &mut timers).iter())
        };
        assert_eq!(release(&[], 0), [0, 1, 2, 3]);
        assert_eq!(release(&[2, 20], 10), [4]);
        assert!(release(&[2], 109).is_empty());
        assert_eq!(release(&[], 110), Vec::from_iter(5..13));
    }
}
