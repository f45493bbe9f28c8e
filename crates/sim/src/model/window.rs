//! The window model: the restart rule over any number of views, disk faults and restarts.
//!
//! It checks one arbitrary view, the *tracked* view, for two quorums that conflict: two prepare proofs, or a
//! commit quorum and a skip proof. If no view has them, P1 holds, so this model needs no blocks. Three
//! abstractions make it finite. Each only adds executions, so none can hide a conflict:
//!
//! - Any t votes in a view prove it, and only the votes of the tracked view are told apart.
//! - The window slides up until the adversary keeps it at a tracked view. A view outside the window is rounded
//!   down: to 0, which stands for minus infinity, or to the last view. A lower proof, answer or floor permits
//!   every step that a higher one does.
//! - A faulty validator guesses the highest answer of a query, and each peer answers at the first moment at
//!   which it can answer at most that. So the answers of one query are from different times. A correct
//!   validator gets any answers.

use stateright::{Model, Property};

use super::{
    replica::{Disk, Log, Path, Phase, Replica, Rules, Weakening},
    search::{DEADLOCK_FREEDOM, NO_CONFLICT},
    votes::VoteKind,
};

const MAX_VALIDATOR_COUNT: usize = 7;

/// The two quorums that must not both exist in a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Conflict {
    TwoBlocks,
    CommitAndSkip,
    /// Two quorums of commit or skip votes, where each log casts one. This includes `commit-and-skip` in far
    /// fewer states, but a counterexample may be harmless.
    TwoDecisions,
}

/// The parameters of one exhaustive search of the window model.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct WindowModel {
    /// The number of validators, n.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=MAX_VALIDATOR_COUNT as i64))]
    pub validators: u8,
    /// How many of them are Byzantine. They count among the f.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=2))]
    pub byzantine: u8,
    /// The conflict to search for.
    #[arg(long, value_enum)]
    pub conflict: Conflict,
    /// The number of views in the window below the tracked view. Too few give false counterexamples.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(2..=6))]
    pub views_below: u8,
    /// The number of views in the window above the tracked view.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=4))]
    pub views_above: u8,
    /// Keep the window at the genesis, which shrinks the search.
    #[arg(long)]
    pub fixed_window: bool,
    /// Add restarts with an intact disk, of up to this many correct validators at a time.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// Exceed the fault bound: any number of disks are empty or known to be copies at once, and none is rolled back.
    #[arg(long, conflicts_with = "deadlock")]
    pub empty_disks: bool,
    /// Also check deadlock freedom.
    #[arg(long)]
    pub deadlock: bool,
    /// Relax one rule, to see the counterexample.
    #[arg(long, value_enum)]
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Query {
    path: Path,
    /// The highest view among the answers.
    view: u8,
    /// The bit in `answered_queries` of the peers that have answered.
    bit: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    replica: Replica,
    /// Whether its log may lack a vote.
    is_faulty: bool,
    /// Whether it is faulty and does not count among the f, which only [`Weakening::ConfirmOnResume`] allows.
    is_confirmed_early: bool,
    /// Whether it has resumed from the log written at setup, and has logged nothing since.
    has_unsynced_resume: bool,
    /// The view whose proof ends the fault, if it has resumed from an old log.
    fault_end_view: Option<u8>,
    query: Option<Query>,
    /// Whether it has sent a vote in the view above the highest proof.
    has_voted: bool,
    /// Whether it has sent a first and a second vote in the tracked view, or else a commit and a skip vote.
    sent_votes: [bool; 2],
    /// Whether its disk holds a proof of the tracked view. Only a check for deadlock sets this.
    has_tracked_proof: bool,
    answered_queries: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The validators that follow the rules, sorted because they are interchangeable.
    validators: smallvec::SmallVec<[Validator; MAX_VALIDATOR_COUNT]>,
    /// The highest view with a proof.
    proof_view: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A vote in a view, with its index in `sent_votes` if it can conflict with another.
    Vote(VoteKind, u8, Option<usize>),
    Restart(Disk),
    /// A restart between the second path and the first vote, which discards the proofs of the answers.
    CrashBeforeVote,
    /// A query whose highest answer is this view.
    Query(Path, u8),
    PassFloor(u8),
    /// A faulty validator that has resumed catches up to this view, and no longer counts among the f.
    EndFault(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A step of the validator with this index in the sorted state.
    Step(usize, Step),
    /// The next view becomes the tracked view, and every view number decreases by 1.
    Slide,
}

impl Validator {
    fn counts_among_faulty(&self) -> bool {
        self.is_faulty && !self.is_confirmed_early
    }

    /// A faulty validator ends its query at once, so for the second path it answers as if it had not.
    fn get_answer(&self, path: Path) -> Option<u8> {
        if self.is_faulty && path == Path::Resume { Some(0) } else { self.replica.get_answer(path) }
    }
}

impl WindowModel {
    fn get_rules(&self) -> Rules {
        Rules { validator_count: self.validators.into(), weakening: self.weakening }
    }

    fn get_tracked_view(&self) -> u8 {
        self.views_below
    }

    fn get_last_view(&self) -> u8 {
        self.views_below + self.views_above
    }

    /// Counts the validators that match `predicate`, and the Byzantine ones.
    fn count_with_byzantine(&self, state: &State, predicate: impl Fn(&Validator) -> bool) -> usize {
        usize::from(self.byzantine) + state.validators.iter().filter(|peer| predicate(peer)).count()
    }

    fn has_conflict(&self, state: &State) -> bool {
        let counts = [0, 1].map(|side| self.count_with_byzantine(state, |peer| peer.sent_votes[side]));
        let quorum_size = self.get_rules().get_quorum_size();
        match self.conflict {
            // The adversary divides the first votes between the two quorums.
            Conflict::TwoBlocks | Conflict::TwoDecisions => counts[0] + counts[1] >= 2 * quorum_size,
            Conflict::CommitAndSkip => counts[0].min(counts[1]) >= quorum_size,
        }
    }

    fn list_votes(&self, state: &State, validator: &Validator, push_step: &mut impl FnMut(Step)) {
        let (tracked_view, next_view) = (self.get_tracked_view(), state.proof_view + 1);
        let mut push_vote = |kind, view: u8, side| {
            let has_proof = view <= state.proof_view + u8::from(kind != VoteKind::Commit);
            if has_proof && view <= self.get_last_view() && validator.replica.permits_vote(kind, view) {
                push_step(Step::Vote(kind, view, side));
            }
        };
        let next_side = Some(validator.sent_votes[0].into());
        match self.conflict {
            Conflict::TwoBlocks => push_vote(VoteKind::Prepare, tracked_view, next_side),
            // A log that forbids the commit vote can at most repeat its skip vote.
            Conflict::TwoDecisions if !validator.replica.permits_vote(VoteKind::Commit, tracked_view) => {}
            Conflict::TwoDecisions => {
                // A skip vote logs the lower proof, so it permits every later step that a commit vote does.
                let can_skip = validator.replica.permits_vote(VoteKind::Skip, tracked_view);
                push_vote(if can_skip { VoteKind::Skip } else { VoteKind::Commit }, tracked_view, next_side);
            }
            Conflict::CommitAndSkip => {
                push_vote(VoteKind::Commit, tracked_view, Some(0));
                push_vote(VoteKind::Skip, tracked_view, Some(1));
            }
        }
        if self.conflict == Conflict::CommitAndSkip || next_view != tracked_view {
            push_vote(VoteKind::Prepare, next_view, None);
        }
    }

    fn list_restarts(&self, state: &State, validator: &Validator, push_step: &mut impl FnMut(Step)) {
        let is_restarting = |peer: &&Validator| !peer.is_faulty && peer.replica.phase != Phase::Voting;
        let restart_count = state.validators.iter().filter(is_restarting).count();
        if restart_count < usize::from(self.restarts) + usize::from(is_restarting(&validator))
            || (self.restarts > 0 && validator.is_faulty)
        {
            push_step(Step::Restart(Disk::Intact));
        }
        if validator.has_unsynced_resume {
            push_step(Step::CrashBeforeVote);
        }
        let rules = self.get_rules();
        let fault_bound =
            rules.get_fault_bound() + usize::from(rules.is_weakened(Weakening::ExceedFaultBound));
        if self.empty_disks {
            push_step(Step::Restart(Disk::Empty));
            push_step(Step::Restart(Disk::Copy));
        } else if validator.counts_among_faulty()
            || self.count_with_byzantine(state, Validator::counts_among_faulty) < fault_bound
        {
            push_step(Step::Restart(Disk::Old));
            // An old log permits every step that an empty one does, so only progress can suffer more.
            if self.deadlock {
                push_step(Step::Restart(Disk::Empty));
            }
        }
    }

    /// Returns the lowest view that can be the highest answer to validator `index`, if all answer now.
    fn get_lowest_answer(&self, state: &State, index: usize, path: Path) -> Option<u8> {
        let peers = state.validators.iter().enumerate().filter(|(peer_index, _)| *peer_index != index);
        self.get_rules().get_lowest_answer(
            path,
            self.byzantine.into(),
            peers.map(|(_, peer)| peer.get_answer(path)),
        )
    }

    fn list_recovery_steps(&self, state: &State, index: usize, push_step: &mut impl FnMut(Step)) {
        let validator = &state.validators[index];
        for path in [Path::Floor, Path::Resume] {
            if validator.query.is_none() && validator.replica.permits_path(path) {
                let own_view = validator.replica.log.proof_view;
                // A higher answer is worse for progress, and never for safety.
                let highest_view = match (self.deadlock, validator.is_faulty) {
                    (true, _) => state.proof_view,
                    (false, true) => self.get_lowest_answer(state, index, path).unwrap_or(state.proof_view),
                    (false, false) => own_view,
                };
                (own_view..=highest_view.max(own_view)).for_each(|view| push_step(Step::Query(path, view)));
            }
        }
        if let Some(floor) = validator.replica.get_passable_floor(state.proof_view) {
            push_step(Step::PassFloor(floor));
        }
        if let Some(view) = validator.fault_end_view.filter(|&view| view <= state.proof_view) {
            push_step(Step::EndFault(view));
        }
    }

    fn end_query(&self, validator: &mut Validator, path: Path, view: u8) {
        let rules = self.get_rules();
        validator.query = None;
        let round_down =
            |floor: u8| if view == 0 && !self.fixed_window { 0 } else { floor.min(self.get_last_view()) };
        match path {
            Path::Floor => rules.set_floor(&mut validator.replica, view, round_down(rules.get_floor(view))),
            Path::Resume => {
                // Without a proof among the answers, that crash is an ordinary restart.
                validator.has_unsynced_resume =
                    validator.is_faulty && view > 0 && validator.replica.log == Log::default();
                rules.resume(&mut validator.replica, view);
                let end_view = rules.get_confirmation_view(view);
                validator.is_confirmed_early = validator.is_faulty && end_view <= view;
                let end_view = round_down(end_view);
                validator.fault_end_view = validator.counts_among_faulty().then_some(end_view);
            }
        }
    }

    /// The validator has logged the proof of `proof_view`, and all that justifies a proposal in the next view.
    fn end_fault(&self, validator: &mut Validator, proof_view: u8) {
        validator.replica.log.insert_proof(proof_view);
        (validator.is_faulty, validator.fault_end_view, validator.query) = (false, None, None);
        (validator.is_confirmed_early, validator.has_unsynced_resume) = (false, false);
        validator.has_tracked_proof |= self.deadlock
            && proof_view >= self.get_tracked_view()
            && !self.get_rules().is_weakened(Weakening::PassWithoutJustification);
    }

    fn apply_step(&self, state: &mut State, index: usize, step: Step) {
        let rules = self.get_rules();
        let used_bits =
            state.validators.iter().filter_map(|peer| peer.query).fold(0, |bits, query| bits | query.bit);
        let validator = &mut state.validators[index];
        match step {
            Step::Vote(kind, view, side) => {
                rules.record_vote(&mut validator.replica.log, kind, view);
                validator.has_voted |= view > state.proof_view;
                validator.has_unsynced_resume = false;
                side.into_iter().for_each(|side| validator.sent_votes[side] = true);
            }
            Step::Restart(disk) => {
                rules.restart(&mut validator.replica, disk);
                (validator.query, validator.fault_end_view, validator.has_unsynced_resume) =
                    (None, None, false);
                if disk != Disk::Intact {
                    (validator.is_faulty, validator.has_tracked_proof) = (true, false);
                    validator.is_confirmed_early = false;
                }
            }
            Step::CrashBeforeVote => {
                rules.restart(&mut validator.replica, Disk::Old);
                (validator.fault_end_view, validator.has_unsynced_resume) = (None, false);
                validator.has_tracked_proof = false;
            }
            // The log of a correct validator is complete, so it may get any answers at any time.
            Step::Query(path, view) if !validator.is_faulty => self.end_query(validator, path, view),
            Step::Query(path, view) => {
                validator.query = Some(Query { path, view, bit: 1 << u8::trailing_ones(used_bits) })
            }
            Step::PassFloor(floor) => {
                validator.replica.pass_floor(floor);
                self.end_fault(validator, floor);
            }
            Step::EndFault(view) => self.end_fault(validator, view),
        }
    }

    fn slide_window(state: &mut State) {
        let decrement = |view: &mut u8| *view = view.saturating_sub(1);
        state.proof_view -= 1;
        for validator in &mut state.validators {
            let Replica { phase, log } = &mut validator.replica;
            if let Phase::BelowFloor(floor) = phase {
                decrement(floor);
            }
            [&mut log.proof_view, &mut log.floor].into_iter().for_each(decrement);
            validator.fault_end_view.iter_mut().for_each(decrement);
            validator.query.iter_mut().for_each(|query| decrement(&mut query.view));
            (log.has_prepared, log.closed_views) = (false, 0);
            (validator.sent_votes, validator.has_tracked_proof) = ([false; 2], false);
        }
    }

    /// Records each answer that differs from `previous`, the state before a step, and ends the queries that
    /// have enough. Returns false if a query can never get enough.
    fn collect_answers(&self, state: &mut State, previous: &State) -> bool {
        let rules = self.get_rules();
        let mut open_bits = 0;
        for index in 0..state.validators.len() {
            let Some(query) = state.validators[index].query else { continue };
            let is_new = previous.validators[index].query.is_none();
            for (peer_index, peer) in state.validators.iter_mut().enumerate() {
                let answer = peer.get_answer(query.path);
                let has_changed = is_new || answer != previous.validators[peer_index].get_answer(query.path);
                if peer_index != index && has_changed && answer.is_some_and(|view| view <= query.view) {
                    peer.answered_queries |= query.bit;
                }
            }
            let answer_count =
                self.count_with_byzantine(state, |peer| peer.answered_queries & query.bit != 0);
            if answer_count >= rules.get_answer_count(query.path) {
                self.end_query(&mut state.validators[index], query.path, query.view);
            } else if query.path == Path::Floor || rules.is_weakened(Weakening::UnconfirmedAnswers) {
                open_bits |= query.bit;
            } else {
                // The second path counts only peers that have not restarted since the query began, and
                // the answers of such a peer only grow.
                return false;
            }
        }
        state.validators.iter_mut().for_each(|peer| peer.answered_queries &= open_bits);
        true
    }

    /// Forms the next proof, and rounds down or erases what the invariants do not depend on.
    fn normalize(&self, state: &mut State) {
        if self.count_with_byzantine(state, |peer| peer.has_voted) >= self.get_rules().get_quorum_size() {
            state.proof_view += 1;
            state.validators.iter_mut().for_each(|peer| peer.has_voted = false);
        }
        let tracked_view = self.get_tracked_view();
        // A validator that restarts answers again, and an open query may have begun before it fell behind.
        let queries = state.validators.iter().filter_map(|peer| peer.query);
        let open_bits: u8 = if self.restarts > 0 { queries.map(|query| query.bit).sum() } else { 0 };
        for validator in &mut state.validators {
            let log = &mut validator.replica.log;
            validator.has_tracked_proof |= self.deadlock && log.proof_view == tracked_view;
            log.has_prepared &= self.conflict == Conflict::TwoBlocks && log.proof_view + 1 == tracked_view;
            // The restart rule does not rely on the log of a correct validator that is two views behind, unless
            // that log forbids a vote in the tracked view.
            let is_behind = log.proof_view + 1 < state.proof_view && log.proof_view < tracked_view;
            if !validator.is_faulty
                && !log.has_prepared
                && is_behind
                && open_bits & !validator.answered_queries == 0
            {
                log.proof_view = 0;
            }
            log.closed_views &= u16::from(self.conflict != Conflict::TwoBlocks) << tracked_view;
        }
        state.validators.sort_unstable();
    }

    /// Whether the correct validators alone can end their next view and justify a proposal after it. At worst,
    /// the views above the tracked one are all skipped, so that a proposal needs a proof of the tracked view.
    fn can_progress(&self, state: &State) -> bool {
        let iter_correct = || state.validators.iter().filter(|peer| !peer.is_faulty);
        let proof_view = iter_correct().map(|peer| peer.replica.log.proof_view).max().unwrap_or(0);
        let can_skip = |peer: &&Validator| {
            let mut replica = peer.replica;
            if replica.permits_path(Path::Resume) {
                self.get_rules().resume(&mut replica, proof_view);
            }
            replica.permits_vote(VoteKind::Skip, proof_view + 1)
        };
        iter_correct().filter(can_skip).count() >= self.get_rules().get_quorum_size()
            && (proof_view < self.get_tracked_view() || iter_correct().any(|peer| peer.has_tracked_proof))
    }
}

impl Model for WindowModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let proof_view = if self.fixed_window { 0 } else { self.get_tracked_view() - 1 };
        let mut validator = Validator::default();
        validator.replica.log.proof_view = proof_view;
        vec![State {
            validators: smallvec::smallvec![validator; usize::from(self.validators - self.byzantine)],
            proof_view,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, validator) in state.validators.iter().enumerate() {
            if index == 0 || state.validators[index - 1] != *validator {
                let mut push_step = |step| actions.push(Action::Step(index, step));
                self.list_votes(state, validator, &mut push_step);
                self.list_restarts(state, validator, &mut push_step);
                self.list_recovery_steps(state, index, &mut push_step);
            }
        }
        if !self.fixed_window
            && state.proof_view == self.get_tracked_view()
            && !state.validators.iter().any(|peer| peer.has_voted)
        {
            actions.push(Action::Slide);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Step(index, step) => {
                self.apply_step(&mut state, index, step);
                self.collect_answers(&mut state, previous).then_some(())?;
            }
            Action::Slide => Self::slide_window(&mut state),
        }
        self.normalize(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_CONFLICT, |model: &Self, state| !model.has_conflict(state)),
            Property::always(DEADLOCK_FREEDOM, |model: &Self, state| {
                !model.deadlock || model.can_progress(state)
            }),
        ];
        // Only f validators at a time are faulty, so this takes a recovery between two disk faults.
        if usize::from(self.byzantine) < self.get_rules().get_fault_bound() && !self.empty_disks {
            properties.push(Property::sometimes(
                "an old log is resumed after a double voter has recovered",
                |_, state: &State| {
                    state.validators.iter().any(|peer| !peer.is_faulty && peer.sent_votes == [true; 2])
                        && state.validators.iter().any(|peer| peer.fault_end_view.is_some())
                },
            ));
        }
        properties
    }
}
