//! The schedule of everything that is repeated.

use crate::time::Timers;

const MAX_GROWTH: u64 = 3;

#[derive(Clone, Copy)]
pub enum RetryKind {
    Vote,
    Share,
    Report,
    Pull,
    Transaction,
}

/// The default is due at once.
#[derive(Clone, Copy, Default)]
pub struct Backoff {
    attempt: u32,
    sent_at_us: u64,
    due_at_us: u64,
}

impl Backoff {
    /// Schedules attempt 0.
    pub fn starting_at(due_at_us: u64) -> Self {
        Self { due_at_us, ..Self::default() }
    }

    /// Schedules attempt 1, for a message that was sent at `sent_at_us` without this schedule.
    pub fn repeating_at(sent_at_us: u64, due_at_us: u64) -> Self {
        Self { attempt: 1, sent_at_us, due_at_us }
    }

    pub fn get_attempt_count(&self) -> u32 {
        self.attempt
    }

    pub fn reschedule(&mut self, due_at_us: u64) {
        self.due_at_us = due_at_us;
    }

    pub(super) fn repeat_if_before(&mut self, time_us: u64) {
        if self.attempt > 0 && self.sent_at_us < time_us {
            *self = Self { attempt: self.attempt - 1, sent_at_us: time_us, due_at_us: 0 };
        }
    }

    /// Returns the number of the attempt to make now. The next ones follow after 1, 1, 2, 2 and then always 3
    /// times `timeout_us`.
    pub fn poll(&mut self, timeout_us: u64, timers: &mut Timers) -> Option<u32> {
        timers.poll(self.due_at_us).then(|| {
            let attempt = self.attempt;
            let due_at_us = timers.start(timeout_us * u64::from(attempt / 2 + 1).min(MAX_GROWTH));
            *self =
                Self { attempt: attempt.saturating_add(1), sent_at_us: timers.now.monotonic_us, due_at_us };
            attempt
        })
    }
}
