//! Keeps repairs from congesting the links. A stripe that arrives twice was only queued, and its request came too early.

/// Bounds what a faulty relay gains by sending its stripes late.
const MAX_DELAY_US: u64 = 1_000_000;
/// Without a duplicate, the delay falls by this fraction of the elapsed time.
const DECAY_DIVISOR: u64 = 8;

#[derive(Default)]
pub struct RepairDelay {
    delay_us: u64,
    recorded_at_us: u64,
}

impl RepairDelay {
    /// Takes a duplicate that arrived `age_us` after the first message of its batch.
    pub fn record_duplicate(&mut self, age_us: u64, now_us: u64) {
        *self = Self {
            delay_us: self.get_delay_us(now_us).max(age_us.min(MAX_DELAY_US)),
            recorded_at_us: now_us,
        };
    }

    pub fn get_delay_us(&self, now_us: u64) -> u64 {
        self.delay_us.saturating_sub((now_us - self.recorded_at_us) / DECAY_DIVISOR)
    }
}
