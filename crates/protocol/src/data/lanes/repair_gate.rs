//! Stops the repairs of a lane while their answers are overdue, as TCP stops after a timeout.
//!
//! On congested links the missing stripes are only queued. Repeated requests for all of them would multiply the queues.

use crate::{
    data::{assembly::Assembly, pulls::Scope},
    overlay::{context::Context, outbox::Outbox},
};

/// The queueing from which an answer is overdue.
const MAX_QUEUEING_US: u64 = 100_000;
/// While one is, the interval between two requests doubles up to this.
const MAX_INTERVAL_US: u64 = 2_400_000;
/// A batch that a cut names waits at most this long for queued stripes, since a round waits for it.
const MAX_NAMED_DELAY_US: u64 = 200_000;
/// Bounds what the queueing adds to the timeouts of a batch, which never shrink.
const MAX_TIMEOUT_DELAY_US: u64 = 400_000;

/// For the requests of one `Scope`.
#[derive(Default)]
struct Gate {
    /// The monotonic time from which the first request since the last timely answer is overdue.
    overdue_at_us: Option<u64>,
    /// The interval after the last request since then, and the monotonic time at which it ends.
    interval_us: u64,
    next_request_at_us: u64,
}

#[derive(Default)]
pub struct RepairGates([Gate; 2]);

fn compute_timeout_us(scope: Scope, context: &Context) -> u64 {
    let timeouts = &context.timeouts;
    2 * (timeouts.local_us + if scope == Scope::Local { 0 } else { timeouts.delay_us }) + MAX_QUEUEING_US
}

impl Gate {
    fn record_request(&mut self, timeout_us: u64, context: &Context) {
        if *self.overdue_at_us.get_or_insert(context.get_deadline_us(timeout_us)) <= context.now.monotonic_us
        {
            self.interval_us = (2 * self.interval_us).max(timeout_us).min(MAX_INTERVAL_US);
            self.next_request_at_us = context.get_deadline_us(self.interval_us);
        }
    }
}

impl RepairGates {
    /// Requests the missing stripes of the batch of `assembly`, once `queueing_us` has passed and a gate is open.
    pub fn pull_stripes(
        &mut self,
        assembly: &mut Assembly,
        queueing_us: u64,
        is_named: bool,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let delay_us = if is_named { queueing_us.min(MAX_NAMED_DELAY_US) } else { queueing_us };
        assembly.delay_pulls(delay_us.min(MAX_TIMEOUT_DELAY_US));
        let due_at_us = assembly.get_start_us() + delay_us;
        assembly.pulls.earliest_times_us =
            self.0.each_ref().map(|gate| due_at_us.max(gate.next_request_at_us));
        assembly.pull_missing(|| false, context, outbox);
        for scope in [Scope::Remote, Scope::Local] {
            if std::mem::take(&mut assembly.pulls.has_requested[scope as usize]) {
                self.0[scope as usize].record_request(compute_timeout_us(scope, context), context);
            }
        }
    }

    pub fn record_answer(&mut self, scope: Scope, elapsed_us: u64, context: &Context) {
        if elapsed_us <= compute_timeout_us(scope, context) {
            self.0[scope as usize] = Gate::default();
        }
    }
}
