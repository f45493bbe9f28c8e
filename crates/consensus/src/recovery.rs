//! The restart rule. A validator cannot tell a rolled-back disk from a current one, so every start is a recovery.
//!
//! ```text
//! Querying --t answers of voting peers--> BelowFloor --floor passed--> RecordingFloor --synced--> Recovered
//!     |                                       |
//!     +---- stall, with t-1 answers and a log that is neither lost nor a copy ----> Resumed
//! ```
//!
//! - **First path.** With P the highest view among the answers, the floor is P+3, and no vote of rules 2 to 4
//!   is cast up to it. `journal/restart-floor.md` has the argument, and the counterexample to P+2.
//! - **Second path.** The validator trusts its log. If that log is old, the validator counts among the f until its
//!   root has reached P+3. It then records that view as a floor, without a pause in its votes.
//!
//! On either path, the log is *confirmed* once the floor is durable, and the validator stops counting among the f.
//!
//! A floor binds only once it is passed. Otherwise one restart and f silent validators would halt the chain.

use tiercert_types::{DurableState, ForceApproval, Hash, LoggedReport, View};

/// The distance from the highest answered view to the floor.
pub const FLOOR_DISTANCE: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    /// Without enough answers for either path.
    Querying,
    /// On the first path, until the cluster has passed this floor.
    BelowFloor(View),
    /// The floor is passed, and its record is being synced.
    RecordingFloor,
    /// Voting, after the first path or a confirmed entry into the epoch.
    Recovered,
    /// Voting above this view, after the second path.
    Resumed(View),
}

/// Answers count only if they were given after this start, and the voter's tree proves their views.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryEvent {
    /// This many peers have answered that they are not recovering.
    VotersAnswered { peer_count: usize },
    /// The first path is unavailable. This many peers that were all running at one instant have answered.
    Stalled { peer_count: usize },
    /// The tree has changed.
    TreeChanged,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    phase: Phase,
    threshold: usize,
    recorded_floor: View,
    /// Whether the log is missing, damaged or shown to be old.
    is_log_lost: bool,
    /// Whether the log is a copy, which may be old. Until a peer shows that, it is checked like any other.
    is_log_copy: bool,
    confirmation: Confirmation,
    /// After a report for a forced handover, rules 1 to 4 no longer apply.
    report: Option<LoggedReport>,
}

/// The progress of the floor of this start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Confirmation {
    Pending,
    Syncing,
    Durable,
}

impl Recovery {
    pub(crate) fn new(threshold: usize, log: &DurableState) -> Self {
        Self {
            phase: Phase::Querying,
            threshold,
            recorded_floor: log.floor,
            is_log_lost: log.is_lost,
            is_log_copy: log.is_copy,
            confirmation: Confirmation::Pending,
            report: log.report.map(|mut report| {
                report.set_nonce(log.get_report_nonce());
                report
            }),
        }
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn is_log_lost(&self) -> bool {
        self.is_log_lost
    }

    pub fn is_log_copy(&self) -> bool {
        self.is_log_copy
    }

    pub fn get_report(&self) -> Option<LoggedReport> {
        self.report
    }

    /// Returns the nonce to log: that of an earlier report if it is still valid, and otherwise `new_nonce`.
    pub(crate) fn record_report(&mut self, new_nonce: Hash) -> Hash {
        self.is_log_lost |= std::mem::take(&mut self.is_log_copy);
        let report = self.report.get_or_insert_default();
        let nonce = report.nonce.unwrap_or(new_nonce);
        report.set_nonce(Some(nonce));
        nonce
    }

    /// Returns whether the endorsement follows a report, and no approval of another block.
    pub(crate) fn record_endorsement(&mut self, block: ForceApproval) -> bool {
        let report = self.report.as_mut().filter(|report| report.approval.is_none_or(|other| other == block));
        report.map(|report| report.endorsement = Some(block)).is_some()
    }

    /// Returns the endorsed block, unless the validator has approved one in this epoch.
    pub(crate) fn record_approval(&mut self) -> Option<ForceApproval> {
        let report = self.report.as_mut().filter(|report| report.approval.is_none())?;
        report.approval = report.endorsement;
        report.approval
    }

    /// Whether the log qualifies for the second path.
    pub fn can_resume(&self) -> bool {
        !self.is_log_lost && !self.is_log_copy
    }

    /// Whether this start has made a floor durable, above which the log holds every vote of this validator.
    pub fn is_log_confirmed(&self) -> bool {
        self.confirmation == Confirmation::Durable
    }

    /// The view up to which the log may lack votes without being old.
    pub fn get_recorded_floor(&self) -> View {
        self.recorded_floor
    }

    /// Whether rules 2 to 4 apply in `view`.
    pub fn allows_vote(&self, view: View) -> bool {
        view > self.recorded_floor
            && self.report.is_none()
            && match self.phase {
                Phase::Querying | Phase::BelowFloor(_) | Phase::RecordingFloor => false,
                Phase::Recovered => true,
                Phase::Resumed(highest_view) => view > highest_view,
            }
    }

    pub(crate) fn set_floor(&mut self, peer_count: usize, highest_view: View) {
        if self.phase == Phase::Querying && peer_count >= self.threshold {
            self.phase = Phase::BelowFloor(self.recorded_floor.max(highest_view + FLOOR_DISTANCE));
        }
    }

    /// Returns the floor of this start, if the tree has reached it and it is not recorded yet.
    pub(crate) fn find_passed_floor(&self, highest_view: View, root_view: View) -> Option<View> {
        let (floor, reached_view) = match self.phase {
            Phase::BelowFloor(floor) => (floor, highest_view),
            // No vote is cast up to the root's view, so this floor forbids none.
            Phase::Resumed(view) => (self.recorded_floor.max(view + FLOOR_DISTANCE), root_view),
            _ => return None,
        };
        (reached_view >= floor && self.confirmation == Confirmation::Pending).then_some(floor)
    }

    pub(crate) fn start_recording(&mut self, floor: View) {
        (self.recorded_floor, self.confirmation) = (floor, Confirmation::Syncing);
        (self.is_log_lost, self.is_log_copy) = (false, false);
        if let Phase::BelowFloor(_) = self.phase {
            self.phase = Phase::RecordingFloor;
        }
    }

    /// A vote is logged after the floor, so voting need not wait for its sync.
    pub(crate) fn confirm_entry(&mut self, floor: View) {
        self.start_recording(floor);
        self.phase = Phase::Recovered;
    }

    pub(crate) fn finish_recording(&mut self) {
        self.confirmation = Confirmation::Durable;
        if self.phase == Phase::RecordingFloor {
            self.phase = Phase::Recovered;
        }
    }

    /// An old log may lack a skip vote in a view that has ended, so no vote is cast up to `highest_view`.
    pub(crate) fn resume(&mut self, peer_count: usize, highest_view: View) {
        let is_recovering = matches!(self.phase, Phase::Querying | Phase::BelowFloor(_));
        if is_recovering && self.can_resume() && peer_count + 1 >= self.threshold {
            self.phase = Phase::Resumed(highest_view);
        }
    }

    /// Whether the validator still relies on its log being current, with the tree's root at `root_view`.
    pub(crate) fn is_trusting_log(&self, root_view: View) -> bool {
        !self.is_log_lost
            && match self.phase {
                Phase::Querying | Phase::BelowFloor(_) => true,
                Phase::Resumed(highest_view) => root_view < highest_view + FLOOR_DISTANCE,
                Phase::RecordingFloor | Phase::Recovered => false,
            }
    }

    pub(crate) fn mark_log_lost(&mut self) {
        self.is_log_lost = true;
        self.report.iter_mut().for_each(|report| report.set_nonce(None));
        if let Phase::Resumed(_) = self.phase {
            self.phase = Phase::Querying;
        }
    }
}
