//! The budget for checks and merges that another validator or an earlier job may already have done.
//!
//! A timeout does not show whether a role has failed or its host is saturated. The validator that would repeat the work
//! can tell, because its own job then waits for a core. So only that wait is charged: with idle cores no job is deferred,
//! and without them the repeated jobs of a host take a few percent of its time. See `journal/bug-combining-multiplies.md`.

use tiercert_types::Height;

use crate::time::Timers;

/// Each microsecond that a repeated job has waited for a core takes this many to repay.
const WAIT_PRICE: u64 = 100;
/// Or each microsecond of its CPU time this many, if that is less. So a pause during a short job costs little.
const CPU_PRICE: u64 = 1000;
/// A job may wait for this long beyond its own CPU time without a charge, which covers the wake-up of its thread.
const FREE_WAIT_US: u64 = 2_000;
/// Jobs are deferred above this debt.
const BURST_US: u64 = 5_000_000;
/// Whatever the debt, a job starts after this long without a full certificate or another repeated job.
const MAX_STALL_US: u64 = 3_000_000;

#[derive(Clone, Copy)]
pub struct WorkerLoad {
    /// Whether the last job has waited for a core.
    pub is_contended: bool,
    pub allows_repetition: bool,
}

#[derive(Default)]
pub struct RepetitionBudget {
    is_contended: bool,
    repaid_at_us: u64,
    full_height: Height,
    stalled_since_us: u64,
}

impl RepetitionBudget {
    /// Takes a job that ends at `now_us`, and charges it if it `is_repeated`.
    pub fn record_job(&mut self, is_repeated: bool, (cpu_us, wait_us): (u64, u64), now_us: u64) {
        let wait_us = wait_us.saturating_sub(cpu_us + FREE_WAIT_US);
        self.is_contended = wait_us > 0;
        if !is_repeated {
            return;
        }
        self.repaid_at_us = self.repaid_at_us.max(now_us) + (WAIT_PRICE * wait_us).min(CPU_PRICE * cpu_us);
        self.stalled_since_us = now_us;
    }

    pub fn poll(&mut self, full_height: Height, timers: &mut Timers) -> WorkerLoad {
        if std::mem::replace(&mut self.full_height, full_height) != full_height {
            self.stalled_since_us = timers.now.monotonic_us;
        }
        let allows_repetition =
            timers.poll(self.repaid_at_us.saturating_sub(BURST_US).min(self.stalled_since_us + MAX_STALL_US));
        WorkerLoad { is_contended: self.is_contended, allows_repetition }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::Time;

    /// Returns the jobs of 5 ms that start within a minute, if each waits `wait_us` and `get_height` is the full height.
    fn count_jobs(wait_us: u64, get_height: fn(u64) -> u64) -> u64 {
        let (mut budget, mut now_us, mut job_count) = (RepetitionBudget::default(), 0, 0);
        while now_us < 60_000_000 {
            let mut timers = Timers::new(Time { monotonic_us: now_us, wall_us: 0 });
            let is_allowed = budget.poll(Height(get_height(now_us)), &mut timers).allows_repetition;
            now_us += 5_000 + wait_us;
            if is_allowed {
                budget.record_job(true, (5_000, wait_us), now_us);
                job_count += 1;
            }
        }
        job_count
    }

    #[test]
    fn no_job_is_deferred_with_idle_cores() {
        assert_eq!(count_jobs(1_000, |now_us| now_us / 500_000), 10_000);
    }

    #[test]
    fn jobs_that_wait_for_a_core_are_rare_while_certificates_arrive() {
        assert_eq!(count_jobs(95_000, |now_us| now_us / 500_000), 13);
    }

    #[test]
    fn jobs_continue_without_certificates() {
        assert!(count_jobs(95_000, |_| 0) >= 60_000_000 / (MAX_STALL_US + 100_000));
    }
}
