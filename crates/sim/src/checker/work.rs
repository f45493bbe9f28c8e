//! Bounds the work that the messages of faulty validators cause at each correct one.
//!
//! An answer is attributed to the message that it follows. Signatures are checked later and in batches, so a check counts
//! if it fails or concerns an invented block. No rate exceeds a constant, however many validators are faulty.

use super::{Checker, Property};
use crate::{Counters, MILLISECOND, ProcessId, SECOND};

const MAX_FAILED_CHECKS_PER_SECOND: u64 = 250;
/// This and the next three apply to each faulty validator.
const FAILED_CHECKS_PER_SECOND: u64 = 12;
const FAILED_CHECK_BURST: u64 = 64;
const INVENTED_CHECKS_PER_VIEW: u64 = 4;
const INVENTED_CHECK_BURST: u64 = 16;
/// The CPU time for sending answers.
const ANSWER_US_PER_SECOND: u64 = 200 * MILLISECOND;
const ANSWER_BURST_US: u64 = SECOND;

#[derive(Default)]
struct LeakyBucket {
    empty_at_us: u64,
}

impl LeakyBucket {
    /// Adds `amount`, and returns the content.
    fn add_amount(&mut self, amount: u64, rate_per_second: u64, now_us: u64) -> u64 {
        self.empty_at_us = self.empty_at_us.max(now_us) + amount * SECOND / rate_per_second;
        (self.empty_at_us - now_us) * rate_per_second / SECOND
    }
}

#[derive(Default)]
pub(super) struct CausedWork {
    failed_checks: LeakyBucket,
    /// Each view counts as one second.
    invented_checks: LeakyBucket,
    answers_us: LeakyBucket,
}

impl Checker {
    /// Debts are not stored, so each start of `process` allows another burst.
    pub fn reset_caused_work(&mut self, process: ProcessId) {
        self.caused_work.remove(&process);
    }

    pub fn check_wasted_checks(&mut self, process: ProcessId, work: Counters) {
        let byzantine_count = self.byzantine.count().max(1) as u64;
        // One bad share also fails a merge, its repetition and an audit, which cost as much as two more senders.
        let sender_count = 2 + byzantine_count + self.forgers.count() as u64;
        let failed_rate = (sender_count * FAILED_CHECKS_PER_SECOND).min(MAX_FAILED_CHECKS_PER_SECOND);
        let invented_rate = byzantine_count * INVENTED_CHECKS_PER_VIEW;
        let buckets = self.caused_work.entry(process).or_default();
        let failed_count = buckets.failed_checks.add_amount(work.failed_checks, failed_rate, self.now_us);
        let invented_count = buckets.invented_checks.add_amount(
            work.invented_checks,
            invented_rate,
            self.highest_view.0 * SECOND,
        );
        if failed_count > sender_count * FAILED_CHECK_BURST {
            let detail =
                format!("process {process} had {failed_count} failed checks beyond {failed_rate} a second");
            self.report(Property::Work, detail);
        }
        if invented_count > byzantine_count * INVENTED_CHECK_BURST {
            let detail = format!(
                "process {process} had {invented_count} checks for invented blocks beyond {invented_rate} a view"
            );
            self.report(Property::Work, detail);
        }
    }

    /// `cpu_us` is the cost of sending the answer to one message of a Byzantine validator.
    pub fn check_answer(&mut self, process: ProcessId, cpu_us: u64) {
        let bucket = &mut self.caused_work.entry(process).or_default().answers_us;
        let excess_us = bucket.add_amount(cpu_us, ANSWER_US_PER_SECOND, self.now_us);
        if excess_us > ANSWER_BURST_US {
            let detail = format!(
                "process {process} spent {excess_us} us on answers beyond {ANSWER_US_PER_SECOND} a second"
            );
            self.report(Property::Work, detail);
        }
    }
}
