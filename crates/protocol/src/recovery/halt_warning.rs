//! Tells the operator why a validator does not help to end a halt, and what does.

use tiercert_consensus::Recovery;

use crate::{overlay::context::Context, time::Timers};

const REPEAT_INTERVAL_US: u64 = 30_000_000;
/// In quorum timeouts without a new view.
const FIRST_DELAY_COUNT: u64 = 2;

#[derive(Default)]
pub struct HaltWarning {
    /// `None` while no warning is due.
    due_at_us: Option<u64>,
}

impl HaltWarning {
    pub fn poll(&mut self, recovery: &Recovery, has_progress: bool, context: &Context, timers: &mut Timers) {
        if recovery.get_report().is_none() && (has_progress || recovery.can_resume()) {
            self.due_at_us = None;
            return;
        }
        let first_at_us = context.get_deadline_us(FIRST_DELAY_COUNT * context.timeouts.quorum_us);
        if !timers.poll(*self.due_at_us.get_or_insert(first_at_us)) {
            return;
        }
        self.due_at_us = Some(context.get_deadline_us(REPEAT_INTERVAL_US));
        let (threshold, fault_bound) = (context.config.threshold, context.config.get_fault_bound());
        if let Some(report) = recovery.get_report() {
            tracing::warn!(
                has_endorsed = report.endorsement.is_some(),
                has_voted = report.approval.is_some(),
                "this validator has reported for a forced handover: it votes again once {threshold} operators have run \
                 `tiercert epoch force approve`, or a change has ended the epoch"
            );
        } else if recovery.is_log_lost() {
            tracing::warn!(
                "finality is halted, and the vote log is lost: this validator votes only after {threshold} others do. \
                 Start every other validator. If more than {fault_bound} show the vote_log `lost`, the chain resumes \
                 only with the last data directories of some, or by `tiercert epoch force`: see \"Resume a halted chain\" \
                 in docs/recovery.md"
            );
        } else {
            tracing::warn!(
                "finality is halted, and the vote log is a copy: this validator votes only after {threshold} others \
                 do. Start every other validator. If the data directory was moved or upgraded, and holds every vote \
                 of this validator, stop it and run `tiercert mark-current`. On a backup, that can fork the chain"
            );
        }
    }
}
