//! The transitions of the model.

use super::{
    Bounds, Weakening,
    state::{Chain, Log, Phase, State, Validator, Vote, VoteSet},
};

const THRESHOLD: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Intact,
    /// The log written at setup. It permits every vote that a later copy permits.
    Old,
    /// A missing log, or an old one that peers have exposed.
    Empty,
}

/// Each action starts with the index of a validator in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Cast(usize, Vote),
    Restart(usize, Disk),
    /// The first path, with the highest view among the answers.
    SetFloor(usize, u8),
    PassFloor(usize),
    /// The second path, with the highest view among the answers.
    Resume(usize, u8),
}

/// Lists the blocks that rule 2 allows in `view`: a prepared parent, and every view in between skipped.
fn list_proposals(bounds: &Bounds, state: &State, view: u8) -> Vec<Chain> {
    let prepared = state.certificates.iter().filter_map(|vote| match vote {
        Vote::Prepare(block) if block.get_view() < view => Some(block),
        _ => None,
    });
    let is_adjacent = |parent: &Chain| {
        (parent.get_view() + 1..view).all(|view| state.certificates.contains(Vote::Skip(view)))
    };
    let mut proposals = Vec::new();
    for parent in prepared.chain([Chain::GENESIS]).filter(is_adjacent) {
        proposals.push(parent.extend(view, 1));
        // The two payloads are interchangeable, so the second appears only after the first.
        let first = Vote::Prepare(parent.extend(view, 1));
        let has_first = state.certificates.contains(first)
            || state.validators.iter().any(|peer| peer.sent.contains(first));
        if has_first && !bounds.single_payload {
            proposals.push(parent.extend(view, 2));
        }
    }
    proposals
}

/// Lists the votes in `view` for which the proofs exist.
fn list_votes(bounds: &Bounds, state: &State, view: u8) -> Vec<Vote> {
    let commits = state.certificates.iter().filter_map(move |vote| match vote {
        Vote::Prepare(block) if block.get_view() == view => Some(Vote::Commit(block)),
        _ => None,
    });
    list_proposals(bounds, state, view)
        .into_iter()
        .map(Vote::Prepare)
        .chain(commits)
        .chain([Vote::Skip(view)])
        .collect()
}

fn enter_view_after(log: &mut Log, proof_view: u8) {
    if proof_view > log.proof_view {
        *log = Log { proof_view, has_prepared: false, ..*log };
    }
}

fn close_views_up_to(log: &mut Log, view: u8) {
    log.closed_views |= (2 << view) - 2;
}

impl Bounds {
    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn can_cast(&self, validator: &Validator, vote: Vote) -> bool {
        validator.phase == Phase::Voting && self.is_permitted(&validator.log, vote)
    }

    fn is_permitted(&self, log: &Log, vote: Vote) -> bool {
        let view = vote.get_view();
        let is_consistent = match vote {
            Vote::Prepare(_) => view > log.proof_view && !(view == log.proof_view + 1 && log.has_prepared),
            // The prepare proof may arrive after the validator has left the view.
            Vote::Commit(_) => log.closed_views >> view & 1 == 0,
            // A commit vote moves the validator to the next view, where it cannot skip this one.
            Vote::Skip(_) => view > log.proof_view,
        };
        view > log.floor && is_consistent
    }

    /// Returns the lowest view that can be the highest in `answer_count` answers to validator `index`.
    fn get_lowest_answer(
        state: &State,
        index: usize,
        answer_count: usize,
        can_answer: impl Fn(&Validator) -> bool,
    ) -> Option<u8> {
        let peers = state.validators.iter().enumerate().filter(|(peer, _)| *peer != index);
        let answers = peers.filter(|(_, peer)| can_answer(peer)).map(|(_, peer)| peer.log.proof_view);
        let mut answers: Vec<u8> = answers.chain(state.has_byzantine.then_some(0)).collect();
        answers.sort_unstable();
        answers.get(answer_count - 1).copied()
    }

    fn list_recovery_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let validator = &state.validators[index];
        let highest_view = state.certificates.get_highest_view();
        match validator.phase {
            Phase::Voting => return,
            Phase::Querying => {
                let answer_count = THRESHOLD - usize::from(self.is_weakened(Weakening::FewerAnswers));
                let is_recovered =
                    |peer: &Validator| peer.phase == Phase::Voting && peer.log.proof_view >= peer.log.floor;
                if let Some(lowest) = Self::get_lowest_answer(state, index, answer_count, is_recovered) {
                    // A higher floor is worse for progress, and never for safety.
                    let highest = if self.deadlock { highest_view } else { lowest };
                    actions.extend((lowest..=highest).map(|view| Action::SetFloor(index, view)));
                }
            }
            Phase::BelowFloor(floor) if floor <= highest_view => actions.push(Action::PassFloor(index)),
            Phase::BelowFloor(_) => {}
        }
        let is_within_bound = !validator.is_faulty
            || validator.log.floor > 0
            || self.count_faults(state) <= 1
            || self.is_weakened(Weakening::ExceedFaultBound);
        if !validator.log.is_lost && is_within_bound {
            let lowest = Self::get_lowest_answer(state, index, THRESHOLD - 1, |_| true);
            actions.extend(lowest.map(|view| Action::Resume(index, view)));
        }
    }

    fn count_faults(&self, state: &State) -> usize {
        usize::from(state.has_byzantine) + state.validators.iter().filter(|peer| peer.is_faulty).count()
    }

    pub(super) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        // After the last restart, answers only grow, so the earliest recovery permits the most votes.
        let recovering: Vec<usize> = (0..state.validators.len())
            .filter(|&index| state.validators[index].phase != Phase::Voting)
            .collect();
        if let ([index], false, 0) =
            (&recovering[..], self.deadlock, state.remaining_restarts + state.remaining_disk_faults)
        {
            self.list_recovery_actions(state, *index, actions);
            if actions.iter().any(|action| !matches!(action, Action::PassFloor(_))) {
                return;
            }
            actions.clear();
        }
        let last_view = self.views.min(state.certificates.get_highest_view() + 1);
        let votes: Vec<Vote> = (1..=last_view).flat_map(|view| list_votes(self, state, view)).collect();
        // A validator that votes from an old log uses up the fault bound.
        let is_bound_used = match self.deadlock {
            true => self.count_faults(state) > 0,
            false => state.validators.iter().any(|peer| peer.is_faulty && peer.phase == Phase::Voting),
        };
        for (index, validator) in state.validators.iter().enumerate() {
            // Without the check for deadlock, a vote that adds nothing to a quorum only restricts its sender.
            let is_useful = |vote: Vote| self.deadlock || !state.certificates.contains(vote);
            let allowed = votes.iter().filter(|&&vote| self.can_cast(validator, vote) && is_useful(vote));
            actions.extend(allowed.map(|&vote| Action::Cast(index, vote)));
            self.list_recovery_actions(state, index, actions);
            if state.remaining_restarts > 0 {
                actions.push(Action::Restart(index, Disk::Intact));
            }
            if state.remaining_disk_faults > 0 && (!is_bound_used || validator.is_faulty) {
                actions.push(Action::Restart(index, Disk::Empty));
                // An old log that must not be resumed is equivalent to a missing one.
                if !state.has_byzantine || self.is_weakened(Weakening::ExceedFaultBound) {
                    actions.push(Action::Restart(index, Disk::Old));
                }
            }
        }
    }

    /// Stores on the disk of validator `index` the proofs of the views that `is_needed` selects.
    fn store_proofs(&self, state: &mut State, index: usize, is_needed: impl Fn(Vote) -> bool) {
        if self.deadlock && !self.is_weakened(Weakening::VolatileProofs) {
            let proofs = state.certificates.iter().filter(|&vote| !matches!(vote, Vote::Commit(_)));
            proofs
                .filter(|&proof| is_needed(proof))
                .for_each(|proof| state.validators[index].proofs.insert(proof));
        }
    }

    fn enter_view(&self, state: &mut State, index: usize, proof_view: u8) {
        if proof_view > state.validators[index].log.proof_view {
            // Of two proofs for one view, the skip proof is the worse one to hold: it names no parent.
            let is_skipped = state.certificates.contains(Vote::Skip(proof_view));
            self.store_proofs(state, index, |proof| {
                proof.get_view() == proof_view && matches!(proof, Vote::Skip(_)) == is_skipped
            });
            enter_view_after(&mut state.validators[index].log, proof_view);
        }
    }

    fn cast_vote(&self, state: &mut State, index: usize, vote: Vote) {
        if self.is_weakened(Weakening::VoteBeforeSync) {
            state.validators[index].synced_log = Some(state.validators[index].log);
        }
        match vote {
            Vote::Prepare(block) => {
                let parent = block.get_parent();
                self.store_proofs(state, index, |proof| match proof {
                    Vote::Skip(view) => (parent.get_view() + 1..block.get_view()).contains(&view),
                    proof => proof == Vote::Prepare(parent),
                });
                enter_view_after(&mut state.validators[index].log, vote.get_view() - 1);
                state.validators[index].log.has_prepared = true;
            }
            Vote::Commit(block) => {
                self.store_proofs(state, index, |proof| proof == Vote::Prepare(block));
                enter_view_after(&mut state.validators[index].log, vote.get_view());
                state.validators[index].log.closed_views |= 1 << vote.get_view();
            }
            Vote::Skip(view) => {
                self.enter_view(state, index, view - 1);
                if !self.is_weakened(Weakening::CommitAfterSkip) {
                    state.validators[index].log.closed_views |= 1 << view;
                }
            }
        }
        state.validators[index].sent.insert(vote);
        let vote_count = state.validators.iter().filter(|peer| peer.sent.contains(vote)).count();
        if self.is_quorum(state, vote_count) || state.certificates.contains(vote) {
            state.certificates.insert(vote);
            state.validators.iter_mut().for_each(|peer| peer.sent.0.retain(|sent| *sent != vote));
        }
    }

    fn is_quorum(&self, state: &State, vote_count: usize) -> bool {
        let threshold = THRESHOLD - usize::from(self.is_weakened(Weakening::LowerThreshold));
        vote_count + usize::from(state.has_byzantine) >= threshold
    }

    /// Drops the votes that can never become part of a quorum, which merges equivalent states.
    pub(super) fn prune_votes(&self, state: &mut State) {
        if state.remaining_disk_faults > 0 {
            return;
        }
        for index in 0..state.validators.len() {
            let mut sent = state.validators[index].sent.clone();
            sent.0.retain(|&mut vote| {
                let can_join = |peer: &&Validator| {
                    peer.sent.contains(vote) || self.is_permitted(&peer.synced_log.unwrap_or(peer.log), vote)
                };
                self.is_quorum(state, state.validators.iter().filter(can_join).count())
            });
            state.validators[index].sent = sent;
        }
    }

    fn restart(&self, state: &mut State, index: usize, disk: Disk) {
        let validator = &mut state.validators[index];
        if disk == Disk::Intact {
            state.remaining_restarts -= 1;
            validator.log = validator.synced_log.take().unwrap_or(validator.log);
        } else {
            state.remaining_disk_faults -= 1;
            let log = Log { is_lost: disk == Disk::Empty, ..Log::default() };
            *validator =
                Validator { log, is_faulty: true, sent: validator.sent.clone(), ..Validator::default() };
        }
        validator.phase =
            if self.is_weakened(Weakening::NoRestartRule) { Phase::Voting } else { Phase::Querying };
    }

    pub(super) fn apply(&self, state: &mut State, action: Action) {
        match action {
            Action::Cast(index, vote) => self.cast_vote(state, index, vote),
            Action::Restart(index, disk) => self.restart(state, index, disk),
            Action::SetFloor(index, view) => {
                let floor = view + 2 - u8::from(self.is_weakened(Weakening::LowerFloor));
                self.enter_view(state, index, view);
                let validator = &mut state.validators[index];
                validator.phase = Phase::BelowFloor(floor);
                if validator.log.is_lost || self.is_weakened(Weakening::PermanentFloor) {
                    validator.log =
                        Log { floor: floor.max(validator.log.floor), is_lost: false, ..validator.log };
                }
            }
            Action::PassFloor(index) => {
                let Phase::BelowFloor(floor) = state.validators[index].phase else { return };
                self.enter_view(state, index, floor);
                let validator = &mut state.validators[index];
                (validator.phase, validator.is_faulty) = (Phase::Voting, false);
                close_views_up_to(&mut validator.log, floor);
                if validator.log.floor <= validator.log.proof_view {
                    validator.log.floor = 0;
                }
            }
            Action::Resume(index, view) => {
                self.enter_view(state, index, view);
                let Validator { phase, log, .. } = &mut state.validators[index];
                *phase = Phase::Voting;
                if !self.is_weakened(Weakening::ResumeInPastViews) {
                    close_views_up_to(log, log.proof_view);
                }
            }
        }
    }

    /// Whether the correct validators finalize a new block by the same rules, once the faulty ones are
    /// silent, the network is synchronous, and only the proofs on the disks of correct validators are left.
    pub(super) fn can_finalize(&self, state: &State) -> bool {
        let mut state = State { has_byzantine: false, certificates: VoteSet::default(), ..state.clone() };
        state.validators.retain(|validator| !validator.is_faulty);
        for validator in &mut state.validators {
            validator.proofs.iter().for_each(|proof| state.certificates.insert(proof));
            if !validator.log.is_lost {
                validator.phase = Phase::Voting;
            }
        }
        // One view to finish what the adversary began, and two with a correct proposer.
        for _ in 0..3 {
            let view = state.certificates.get_highest_view() + 1;
            let proposal = list_proposals(self, &state, view).first().copied();
            let votes = proposal.into_iter().flat_map(|block| [Vote::Prepare(block), Vote::Commit(block)]);
            for vote in votes.chain([Vote::Skip(view)]) {
                for index in 0..state.validators.len() {
                    let has_proofs = list_votes(self, &state, view).contains(&vote);
                    if has_proofs && self.can_cast(&state.validators[index], vote) {
                        self.cast_vote(&mut state, index, vote);
                    }
                }
                if matches!(vote, Vote::Commit(_)) && state.certificates.contains(vote) {
                    return true;
                }
            }
        }
        false
    }
}
