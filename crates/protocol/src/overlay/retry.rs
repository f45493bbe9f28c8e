//! The one retry policy: an interval for each kind of message, and a budget for its repetitions.
//!
//! Repetitions that fire because validators are overloaded add to that load. The budget bounds them, however many
//! heights are outstanding. A repetition beyond it is postponed in order of arrival, so none starves.

use crate::{time::Timers, timeouts::Timeouts};

/// The repetitions of one kind that may follow each other without a pause.
const BUDGET_BURST: u64 = 24;

/// Kept as the time at which the bucket is full again. A limit is the interval of one token, and the burst.
#[derive(Clone, Copy, Default)]
pub struct TokenBucket {
    full_at_us: u64,
}

impl TokenBucket {
    pub fn is_empty(&self, now_us: u64, (interval_us, burst): (u64, u64)) -> bool {
        self.full_at_us > now_us + interval_us * burst
    }

    pub fn try_acquire(&mut self, now_us: u64, limit: (u64, u64)) -> bool {
        !self.is_empty(now_us, limit) && self.reserve(now_us, limit) == now_us
    }

    /// Takes the next token, and returns the time from which it may be used.
    fn reserve(&mut self, now_us: u64, (interval_us, burst): (u64, u64)) -> u64 {
        let available_at_us = self.full_at_us.saturating_sub(interval_us * burst).max(now_us);
        self.full_at_us = self.full_at_us.max(now_us) + interval_us;
        available_at_us
    }
}

#[derive(Clone, Copy)]
pub enum RetryKind {
    Vote,
    /// A repeated share costs its checker a pairing, and often the decoding of keys.
    Share,
    /// A merger's report of the shares that it holds.
    Report,
    /// A request for certificates, stripes or blocks.
    Pull,
    /// A recovery request to one shard of this region, or of another. Their number is fixed.
    LocalQuery,
    RemoteQuery,
    /// Repeated transactions travel in batches.
    Transaction,
}

impl RetryKind {
    const BUDGETED_COUNT: usize = 4;

    /// The time from `attempt` to the next one.
    pub fn get_interval_us(self, attempt: u32, timeouts: &Timeouts) -> u64 {
        let growth = u64::from(attempt / 2 + 1).min(3);
        match self {
            Self::Vote | Self::Report | Self::LocalQuery => timeouts.hedge_us,
            Self::Share => timeouts.hedge_us * growth,
            Self::RemoteQuery => timeouts.connect_us,
            Self::Pull => timeouts.pull_us * growth,
            // With long block intervals, a lost transaction must still be repeated before its expiry.
            Self::Transaction => timeouts.inclusion_us.min(timeouts.view_us.max(10_000_000)) * growth,
        }
    }

    /// How many repetitions one `hedge_us` allows.
    fn get_budget(self) -> Option<u64> {
        match self {
            Self::Vote | Self::Pull | Self::Report => Some(8),
            Self::Share => Some(4),
            Self::LocalQuery | Self::RemoteQuery | Self::Transaction => None,
        }
    }
}

/// The schedule of one message. The default is due at once.
#[derive(Clone, Copy, Default)]
pub struct Retry {
    attempt: u32,
    sent_at_us: u64,
    due_at_us: u64,
    has_token: bool,
}

impl Retry {
    /// Schedules attempt 0.
    pub fn starting_at(due_at_us: u64) -> Self {
        Self { due_at_us, ..Self::default() }
    }

    /// Schedules attempt 1, for a message that was sent at `sent_at_us` without this schedule.
    pub fn repeating_at(sent_at_us: u64, due_at_us: u64) -> Self {
        Self { attempt: 1, sent_at_us, due_at_us, has_token: false }
    }

    pub fn get_attempt_count(&self) -> u32 {
        self.attempt
    }

    pub fn reschedule(&mut self, due_at_us: u64) {
        self.due_at_us = due_at_us;
    }
}

pub struct RetryPolicy {
    pub timeouts: Timeouts,
    budgets: [TokenBucket; RetryKind::BUDGETED_COUNT],
    repeat_before_us: u64,
}

impl RetryPolicy {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, budgets: Default::default(), repeat_before_us: 0 }
    }

    /// Makes each last attempt due again, because its recipients may have been silent and are now avoided.
    pub fn repeat_all(&mut self, now_us: u64) {
        self.repeat_before_us = now_us;
    }

    /// Returns the number of the attempt to make now, and schedules the next one.
    pub fn poll(&mut self, retry: &mut Retry, kind: RetryKind, timers: &mut Timers) -> Option<u32> {
        if retry.attempt > 0 && retry.sent_at_us < self.repeat_before_us {
            *retry =
                Retry { attempt: retry.attempt - 1, sent_at_us: self.repeat_before_us, ..Retry::default() };
        }
        if !timers.poll(retry.due_at_us) {
            return None;
        }
        if let Some(budget) = kind.get_budget().filter(|_| retry.attempt > 0 && !retry.has_token) {
            let limit = (self.timeouts.hedge_us / budget, BUDGET_BURST);
            retry.due_at_us = self.budgets[kind as usize].reserve(timers.now.monotonic_us, limit);
            retry.has_token = true;
            return self.poll(retry, kind, timers);
        }
        let attempt = retry.attempt;
        let due_at_us = timers.start(kind.get_interval_us(attempt, &self.timeouts));
        *retry = Retry {
            attempt: attempt.saturating_add(1),
            sent_at_us: timers.now.monotonic_us,
            due_at_us,
            has_token: false,
        };
        Some(attempt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{config::Config, time::Time};

    /// Polls `retry_count` schedules for 100 s, and returns the attempts of each.
    fn count_attempts(kind: RetryKind, retry_count: usize) -> Vec<u32> {
        let mut policy = RetryPolicy::new(Timeouts::new(&Config::for_test(4)));
        let (mut retries, mut monotonic_us) = (vec![Retry::default(); retry_count], 0);
        while monotonic_us < 100_000_000 {
            let mut timers = Timers::new(Time { monotonic_us, wall_us: 0 });
            retries.iter_mut().for_each(|retry| _ = policy.poll(retry, kind, &mut timers));
            monotonic_us = timers.get_deadline_us();
        }
        retries.iter().map(Retry::get_attempt_count).collect()
    }

    #[test]
    fn few_retries_keep_their_interval() {
        assert_eq!(count_attempts(RetryKind::Vote, 4), [250; 4]);
    }

    #[test]
    fn many_retries_share_the_budget_evenly() {
        let attempts = count_attempts(RetryKind::Share, 100);
        assert!(attempts.iter().all(|count| (10..=12).contains(count)), "{attempts:?}");
    }
}
