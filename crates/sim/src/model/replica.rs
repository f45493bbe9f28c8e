//! The voting and restart decisions of one validator, in a form that is small enough for a search.
//!
//! `conformance` checks them against `tiercert-consensus`. They differ in one point: here the proofs that a
//! recovery obtains are durable at once, and there only with the next vote or floor. For a current log that hides no
//! execution, because a recovery that no vote follows can be left out of it. For an old log, each model has a crash
//! that discards those proofs.

use super::votes::{Chain, VoteKind};

/// A rule that is removed or relaxed, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    CommitAfterSkip,
    /// Only in the chain model.
    VoteBeforeSync,
    LowerThreshold,
    NoRestartRule,
    /// The floor is P+1.
    #[value(alias = "lower-floor")]
    FloorPlusOne,
    /// The floor is P+2.
    FloorPlusTwo,
    /// The first path takes t-1 answers.
    FewerAnswers,
    /// After the second path, commit votes are cast in views that the answers prove to have ended.
    ResumeInPastViews,
    /// An old log is resumed although the fault bound is used up.
    ExceedFaultBound,
    /// A vote is durable without the proofs that allowed it. Only in the chain model.
    VolatileProofs,
    /// A validator with an intact log stays below its floor even if the cluster is stalled.
    PermanentFloor,
    /// The second path counts the answers of peers that started after the query. Only in the window model.
    UnconfirmedAnswers,
    /// A floor is passed with only the highest proof in the log. Only in the window model.
    PassWithoutJustification,
    /// An old log stops counting among the f as soon as it is resumed.
    ConfirmOnResume,
    /// A log that is known to be a copy takes the second path.
    ResumeCopy,
    /// A closing block gets commit votes. This and the following ones concern only the handover.
    CommitClosingBlocks,
    /// A last block gets no descendant.
    NoClosingBlocks,
    EnterOnPrepareProof,
    /// A floor is recorded although the next view extends a last or closing block.
    FloorAfterLastBlock,
    EntryClearsLoss,
    /// Every log that is not lost starts the next epoch without a survey.
    EntryWithoutSurvey,
    /// The nonce of a process or a report counts although it is later than the last block.
    NonceAfterLastBlock,
    /// A survey counts the answers that validators of both sets sign in the other epoch.
    AnswersOfOtherEpoch,
    /// Only f reporters are correct and have current logs.
    FewerCurrentLogs,
    VoteAfterReport,
    /// One of the f+1 current reporters is rolled back to before its report, and does not detect it.
    RollbackAfterReport,
    /// A statement may name a block below the highest reported one.
    ForceLowerBlock,
    ApproveTwice,
    /// The approval of a proposed last block is a commit vote, and so adds to earlier ones.
    ApproveByCommitVote,
    /// A copy of a log that has reported enters as current.
    NonceOfCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Disk {
    Intact,
    /// A rollback to the log written at setup, which the validator cannot detect. That log permits every vote that a
    /// later one permits, and answers lower.
    Old,
    /// The same log, in a file that is known to be a copy.
    Copy,
    /// A missing log, or an old one that peers have exposed.
    Empty,
}

/// What a validator knows when it enters the next epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    Restart,
    /// A final block covers a nonce of its process.
    FirstProcess,
    /// The last block lists the nonce of its log's report.
    Listed,
}

/// The two ways in which a recovery ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Path {
    /// t answers of peers that are not recovering give a floor.
    Floor,
    /// t-1 answers of any peers permit votes from the log.
    Resume,
}

/// The part of a vote log that decides the next vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    /// The highest view with a proof. The validator is in the next view.
    pub proof_view: u8,
    pub has_prepared: bool,
    /// Bit v is set if view v permits no further commit vote.
    pub closed_views: u16,
    /// A floor that was recorded before it was passed, which only [`Weakening::PermanentFloor`] does.
    pub floor: u8,
    /// Whether it is lost or a copy, which closes the second path.
    pub is_lost: bool,
    /// Whether it holds a report for a forced handover.
    pub has_reported: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    #[default]
    Voting,
    /// Restarted, and without enough answers for either path.
    Querying,
    /// On the first path, and not yet past this floor.
    BelowFloor(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub phase: Phase,
    pub log: Log,
}

/// The rules for a cluster of `validator_count`, of which at most one is weakened.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub validator_count: usize,
    pub weakening: Option<Weakening>,
}

impl Log {
    pub fn permits_vote(&self, kind: VoteKind, view: u8) -> bool {
        let is_consistent = match kind {
            VoteKind::Prepare => view > self.proof_view + u8::from(self.has_prepared),
            // The prepare proof may arrive after the validator has left the view.
            VoteKind::Commit => self.closed_views >> view & 1 == 0,
            // A commit vote moves the validator to the next view, where it cannot skip this one.
            VoteKind::Skip => view > self.proof_view,
        };
        view > self.floor && is_consistent && !self.has_reported
    }

    pub fn insert_proof(&mut self, proof_view: u8) {
        if proof_view > self.proof_view {
            (self.proof_view, self.has_prepared) = (proof_view, false);
        }
    }

    fn close_views_up_to(&mut self, view: u8) {
        self.closed_views |= (2 << view) - 2;
    }
}

impl Replica {
    pub fn permits_vote(&self, kind: VoteKind, view: u8) -> bool {
        self.phase == Phase::Voting && self.log.permits_vote(kind, view)
    }

    pub fn permits_path(&self, path: Path) -> bool {
        match path {
            Path::Floor => self.phase == Phase::Querying,
            Path::Resume => self.phase != Phase::Voting && !self.log.is_lost,
        }
    }

    /// Returns the view that this validator answers, if its answer counts for `path`.
    pub fn get_answer(&self, path: Path) -> Option<u8> {
        let is_recovered =
            self.phase == Phase::Voting && self.log.proof_view >= self.log.floor && !self.log.has_reported;
        (is_recovered || path == Path::Resume).then_some(self.log.proof_view)
    }

    /// Returns the provisional floor if a proof of `proof_view` passes it.
    pub fn get_passable_floor(&self, proof_view: u8) -> Option<u8> {
        match self.phase {
            Phase::BelowFloor(floor) if floor <= proof_view => Some(floor),
            _ => None,
        }
    }

    /// Enters the view above `floor`, which ends the first path.
    pub fn pass_floor(&mut self, floor: u8) {
        (self.phase, self.log.is_lost) = (Phase::Voting, false);
        self.log.insert_proof(floor);
        self.log.close_views_up_to(floor);
    }
}

impl Rules {
    pub fn is_weakened(self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    pub fn get_fault_bound(self) -> usize {
        (self.validator_count - 1) / 3
    }

    pub fn get_quorum_size(self) -> usize {
        self.validator_count
            - self.get_fault_bound()
            - usize::from(self.is_weakened(Weakening::LowerThreshold))
    }

    pub fn get_answer_count(self, path: Path) -> usize {
        let is_fewer = path == Path::Resume || self.is_weakened(Weakening::FewerAnswers);
        self.validator_count - self.get_fault_bound() - usize::from(is_fewer)
    }

    /// Returns the lowest view that can be the highest among the answers for `path`. A Byzantine peer answers 0.
    pub fn get_lowest_answer(
        self,
        path: Path,
        byzantine_count: usize,
        answers: impl Iterator<Item = Option<u8>>,
    ) -> Option<u8> {
        let mut views: smallvec::SmallVec<[u8; 8]> =
            answers.flatten().chain(std::iter::repeat_n(0, byzantine_count)).collect();
        views.sort_unstable();
        views.get(self.get_answer_count(path) - 1).copied()
    }

    /// Returns the floor for answers whose highest view is `answered_view`.
    pub fn get_floor(self, answered_view: u8) -> u8 {
        match self.weakening {
            Some(Weakening::FloorPlusOne) => answered_view + 1,
            Some(Weakening::FloorPlusTwo) => answered_view + 2,
            _ => answered_view + 3,
        }
    }

    /// Returns the view whose proof confirms a log that was resumed on answers up to `answered_view`.
    pub fn get_confirmation_view(self, answered_view: u8) -> u8 {
        if self.is_weakened(Weakening::ConfirmOnResume) { 0 } else { answered_view + 3 }
    }

    /// Logs a vote together with the proof that allows it.
    pub fn record_vote(self, log: &mut Log, kind: VoteKind, view: u8) {
        log.insert_proof(view - u8::from(kind != VoteKind::Commit));
        match kind {
            VoteKind::Prepare => log.has_prepared = true,
            VoteKind::Skip if self.is_weakened(Weakening::CommitAfterSkip) => {}
            VoteKind::Commit | VoteKind::Skip => log.closed_views |= 1 << view,
        }
    }

    /// Whether a floor is recorded while the next view extends `parent`.
    pub fn permits_floor(self, parent: Chain) -> bool {
        parent.find_last_block().is_none() || self.is_weakened(Weakening::FloorAfterLastBlock)
    }

    pub fn record_report(self, log: &mut Log) {
        log.has_reported = !self.is_weakened(Weakening::VoteAfterReport);
    }

    pub fn enter_epoch(self, replica: &mut Replica, entry: Entry) {
        let is_lost =
            replica.log.is_lost && entry == Entry::Restart && !self.is_weakened(Weakening::EntryClearsLoss);
        let skips_survey =
            entry == Entry::FirstProcess || (!is_lost && self.is_weakened(Weakening::EntryWithoutSurvey));
        let phase = if skips_survey { Phase::Voting } else { Phase::Querying };
        *replica = Replica { phase, log: Log { is_lost, ..Log::default() } };
    }

    pub fn restart(self, replica: &mut Replica, disk: Disk) {
        if disk != Disk::Intact {
            let is_lost =
                disk == Disk::Empty || (disk == Disk::Copy && !self.is_weakened(Weakening::ResumeCopy));
            replica.log = Log { is_lost, ..Log::default() };
        }
        replica.phase =
            if self.is_weakened(Weakening::NoRestartRule) { Phase::Voting } else { Phase::Querying };
    }

    /// Takes the first path. The `floor` binds only once it is passed.
    pub fn set_floor(self, replica: &mut Replica, answered_view: u8, floor: u8) {
        let Replica { phase, log } = replica;
        *phase = Phase::BelowFloor(floor);
        log.insert_proof(answered_view);
        if self.is_weakened(Weakening::PermanentFloor) {
            log.floor = floor.max(log.floor);
        }
    }

    /// Takes the second path.
    pub fn resume(self, replica: &mut Replica, answered_view: u8) {
        let Replica { phase, log } = replica;
        *phase = Phase::Voting;
        log.insert_proof(answered_view);
        if !self.is_weakened(Weakening::ResumeInPastViews) {
            log.close_views_up_to(log.proof_view);
        }
    }
}
