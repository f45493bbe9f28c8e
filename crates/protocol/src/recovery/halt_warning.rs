//! Tells the operator why a validator does not help to end a halt, and what does.

use tiercert_consensus::Recovery;
use tiercert_types::Height;

use crate::{chain::Chain, overlay::context::Context, time::Timers};

const REPEAT_INTERVAL_US: u64 = 30_000_000;
/// In quorum timeouts without a new view.
const FIRST_DELAY_COUNT: u64 = 2;
/// While a certificate shows further blocks. One of them can take this long on a slow link, or be lost on all validators.
const CATCH_UP_DELAY_US: u64 = 60_000_000;

/// A past epoch has no new views, so there only the final height shows progress.
#[derive(Clone, Copy)]
struct Heights {
    stored: Height,
    /// The highest that is known to have a full certificate.
    certified: Height,
}

#[derive(Default)]
pub struct HaltWarning {
    /// The final height, and the monotonic time since which it has stayed. `None` while no warning is needed.
    stall: Option<(Height, u64)>,
    repeat_at_us: u64,
}

impl HaltWarning {
    /// Returns whether a warning is due now. `delay_us` is the least duration of a halt.
    fn poll_stall(&mut self, heights: Heights, delay_us: u64, timers: &mut Timers) -> bool {
        self.stall.take_if(|(height, _)| *height < heights.stored);
        let (_, since_us) = *self.stall.get_or_insert((heights.stored, timers.now.monotonic_us));
        let delay_us =
            if heights.certified > heights.stored { delay_us.max(CATCH_UP_DELAY_US) } else { delay_us };
        let is_due = timers.poll(self.repeat_at_us.max(since_us + delay_us));
        if is_due {
            self.repeat_at_us = timers.start(REPEAT_INTERVAL_US);
        }
        is_due
    }

    pub fn poll(
        &mut self,
        recovery: &Recovery,
        has_progress: bool,
        chain: &Chain,
        context: &Context,
        timers: &mut Timers,
    ) {
        let heights = match recovery.get_report() {
            // A validator that has reported casts no vote, whatever the others finalize.
            Some(_) => Heights { stored: Height::ZERO, certified: Height::ZERO },
            None if has_progress || recovery.can_resume() => return *self = Self::default(),
            None => Heights { stored: chain.get_preliminary_height(), certified: chain.get_highest_full() },
        };
        if !self.poll_stall(heights, FIRST_DELAY_COUNT * context.timeouts.quorum_us, timers) {
            return;
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Time;

    /// `get_heights` returns the stored and the certified height in each of 100 seconds.
    fn list_warning_seconds(get_heights: impl Fn(u64) -> [u64; 2]) -> Vec<u64> {
        let mut warning = HaltWarning::default();
        Vec::from_iter((0..100).filter(|&second| {
            let [stored, certified] = get_heights(second).map(Height);
            let mut timers = Timers::new(Time { monotonic_us: second * 1_000_000, wall_us: 0 });
            warning.poll_stall(Heights { stored, certified }, 4_000_000, &mut timers)
        }))
    }

    #[test]
    fn catch_up_in_a_past_epoch_is_no_halt() {
        assert_eq!(list_warning_seconds(|_| [5, 5]), [4, 34, 64, 94]);
        assert_eq!(list_warning_seconds(|second| [second / 20, 1000]), [0; 0]);
        assert_eq!(list_warning_seconds(|second| [second.min(70), 70]), [74]);
        assert_eq!(list_warning_seconds(|_| [5, 6]), [60, 90]);
    }
}
