//! The schedule of everything that is repeated.

use crate::time::Timers;

const MAX_GROWTH: u64 = 3;

/// The default is due at once.
#[derive(Clone, Copy, Default)]
pub struct Backoff {
    attempt: u32,

    due_at_us: u64,
}

impl Backoff {
    /// Schedules attempt 0.
    pub fn starting_at(due_at_us: u64) -> Self {
        Self { due_at_us, ..Self::default() }
    }

    pub fn get_attempt_count(&self) -> u32 {
        self.attempt
    }

    pub fn reschedule(&mut self, due_at_us: u64) {
        self.due_at_us = due_at_us;
    }

    /// Moves attempt 0 forward if it is more than `delay_us` away, which may have shrunk since it was scheduled.
    pub fn limit_first_delay(&mut self, delay_us: u64, timers: &Timers) {
        if self.attempt == 0 {
            self.due_at_us = self.due_at_us.min(timers.now.monotonic_us + delay_us);
        }
    }

    /// Returns the number of the attempt to make now. The next ones follow after 1, 1, 2, 2 and then always 3
    /// times `timeout_us`.
    pub fn poll(&mut self, timeout_us: u64, timers: &mut Timers) -> Option<u32> {
        // The timeout may have shrunk since the last attempt.
        if self.attempt > 0 {
            self.due_at_us = self.due_at_us.min(timers.now.monotonic_us + MAX_GROWTH * timeout_us);
        }
        timers.poll(self.due_at_us).then(|| {
            let attempt = self.attempt;
            let due_at_us = timers.start(timeout_us * u64::from(attempt / 2 + 1).min(MAX_GROWTH));
            *self = Self { attempt: attempt.saturating_add(1), due_at_us };
            attempt
        })
    }
}
