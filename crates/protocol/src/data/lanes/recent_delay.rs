//! The longest of the recent delays of one kind.

/// Bounds what a faulty relay gains by sending its stripes late.
pub const MAX_DELAY_US: u64 = 1_000_000;
/// Without a longer sample, the delay falls by this fraction of the elapsed time.
const DECAY_DIVISOR: u64 = 8;

#[derive(Default)]
pub struct RecentDelay {
    delay_us: u64,
    recorded_at_us: u64,
}

impl RecentDelay {
    pub fn record_sample(&mut self, delay_us: u64, now_us: u64) {
        *self = Self {
            delay_us: self.get_delay_us(now_us).max(delay_us.min(MAX_DELAY_US)),
            recorded_at_us: now_us,
        };
    }

    pub fn get_delay_us(&self, now_us: u64) -> u64 {
        self.delay_us.saturating_sub((now_us - self.recorded_at_us) / DECAY_DIVISOR)
    }
}
