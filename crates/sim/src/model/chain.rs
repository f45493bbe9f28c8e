//! The chain model: the rules on whole chains at n = 4 (t = 3, f = 1), for a few views and faults.
//!
//! P1 holds exactly if all blocks with a commit quorum lie on one chain. The answers of one recovery are read
//! in one step.
//!
//! P1 is checked beyond the fault bound: in addition to the Byzantine validator, any validator may lose its
//! disk, provided that it does not resume from an old log. Deadlock freedom is checked within the bound.

use stateright::{Model, Property};

use super::{
    replica::{Disk, Log, Path, Phase, Replica, Rules, Weakening},
    search::{AGREEMENT, DEADLOCK_FREEDOM},
    votes::{Chain, Vote, VoteSet},
};

/// The bounds of one exhaustive search of the chain model.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ChainModel {
    /// The number of views.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=5))]
    pub views: u8,
    /// Make one of the four validators Byzantine.
    #[arg(long)]
    pub byzantine: bool,
    /// The number of restarts with an intact disk.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// The number of restarts with an old or empty disk.
    #[arg(long, default_value_t = 0)]
    pub disk_faults: u8,
    /// Let the proposals of one view differ only in their parent, which shrinks the search of the chain model.
    #[arg(long)]
    pub single_payload: bool,
    /// Also check deadlock freedom, and stay within the fault bound.
    #[arg(long)]
    pub deadlock: bool,
    /// Relax one rule, to see the counterexample.
    #[arg(long, value_enum)]
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    replica: Replica,
    /// The log that a restart finds, if the last vote left before its sync, or no vote has followed the recovery of an
    /// old log.
    synced_log: Option<Log>,
    /// Whether it counts among the f: it had an old or empty disk, and has passed no floor since.
    is_faulty: bool,
    /// The floor that ends the fault, if it has resumed from an old log.
    confirmation_view: Option<u8>,
    /// Its votes in the network that are not part of a certificate.
    sent: VoteSet,
    /// The proofs on its disk. Only a check for deadlock fills this.
    proofs: VoteSet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The validators that follow the rules, sorted because they are interchangeable.
    validators: Vec<Validator>,
    /// Every statement for which the adversary can assemble a quorum.
    certificates: VoteSet,
    /// The Byzantine validator, which signs every statement and gives any answer.
    has_byzantine: bool,
    remaining_restarts: u8,
    remaining_disk_faults: u8,
}

/// Each action starts with the index of a validator in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Cast(usize, Vote),
    Restart(usize, Disk),
    /// The first path, with the highest view among the answers.
    SetFloor(usize, u8),
    PassFloor(usize, u8),
    /// The second path, with the highest view among the answers.
    Resume(usize, u8),
}

impl Validator {
    fn can_cast(&self, vote: Vote) -> bool {
        self.replica.permits_vote(vote.get_kind(), vote.get_view())
    }
}

impl ChainModel {
    fn get_rules(&self) -> Rules {
        Rules { validator_count: 4, weakening: self.weakening }
    }

    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.get_rules().is_weakened(weakening)
    }

    /// Lists the votes in `view` for which the proofs exist.
    fn list_votes(&self, state: &State, view: u8) -> Vec<Vote> {
        let mut votes = Vec::new();
        for block in state.certificates.iter_proposals(view) {
            // The two payloads are interchangeable, so the second appears only after the first.
            let first = Vote::Prepare(block);
            let has_first = state.certificates.contains(first)
                || state.validators.iter().any(|peer| peer.sent.contains(first));
            votes.push(first);
            if has_first && !self.single_payload {
                votes.push(Vote::Prepare(block.get_parent().extend(view, 2)));
            }
        }
        votes.extend(
            state.certificates.iter_parents().filter(|block| block.get_view() == view).map(Vote::Commit),
        );
        votes.push(Vote::Skip(view));
        votes
    }

    fn list_recovery_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let Validator { replica, is_faulty, confirmation_view, .. } = &state.validators[index];
        let highest_view = state.certificates.get_highest_view();
        let get_lowest_answer = |path| {
            if !replica.permits_path(path) {
                return None;
            }
            let peers = state.validators.iter().enumerate().filter(|(peer_index, _)| *peer_index != index);
            let answers = peers.map(|(_, peer)| peer.replica.get_answer(path));
            let lowest_view =
                self.get_rules().get_lowest_answer(path, state.has_byzantine.into(), answers)?;
            Some(lowest_view.max(replica.log.proof_view))
        };
        if let Some(lowest_view) = get_lowest_answer(Path::Floor) {
            // A higher floor is worse for progress, and never for safety.
            let last_view = if self.deadlock { highest_view } else { lowest_view };
            actions.extend((lowest_view..=last_view).map(|view| Action::SetFloor(index, view)));
        }
        let floor = replica
            .get_passable_floor(highest_view)
            .or(confirmation_view.filter(|&view| view <= highest_view));
        actions.extend(floor.map(|floor| Action::PassFloor(index, floor)));
        if !is_faulty || self.count_faults(state) <= 1 || self.is_weakened(Weakening::ExceedFaultBound) {
            actions.extend(get_lowest_answer(Path::Resume).map(|view| Action::Resume(index, view)));
        }
    }

    fn count_faults(&self, state: &State) -> usize {
        usize::from(state.has_byzantine) + state.validators.iter().filter(|peer| peer.is_faulty).count()
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        // After the last restart, answers only grow, so the earliest recovery permits the most votes.
        let recovering: Vec<usize> = (0..state.validators.len())
            .filter(|&index| state.validators[index].replica.phase != Phase::Voting)
            .collect();
        if let ([index], false, 0) =
            (&recovering[..], self.deadlock, state.remaining_restarts + state.remaining_disk_faults)
        {
            self.list_recovery_actions(state, *index, actions);
            if actions.iter().any(|action| !matches!(action, Action::PassFloor(..))) {
                return;
            }
            actions.clear();
        }
        let last_view = self.views.min(state.certificates.get_highest_view() + 1);
        let votes: Vec<Vote> = (1..=last_view).flat_map(|view| self.list_votes(state, view)).collect();
        // A validator that votes from an old log uses up the fault bound.
        let is_bound_used = match self.deadlock {
            true => self.count_faults(state) > 0,
            false => {
                state.validators.iter().any(|peer| peer.is_faulty && peer.replica.phase == Phase::Voting)
            }
        };
        for (index, validator) in state.validators.iter().enumerate() {
            // Without the check for deadlock, a vote that adds nothing to a quorum only restricts its sender.
            let is_useful = |vote: Vote| self.deadlock || !state.certificates.contains(vote);
            let allowed = votes.iter().filter(|&&vote| validator.can_cast(vote) && is_useful(vote));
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

    /// Stores `proofs` on the disk of `validator`.
    fn store_proofs(&self, validator: &mut Validator, proofs: impl IntoIterator<Item = Vote>) {
        if self.deadlock && !self.is_weakened(Weakening::VolatileProofs) {
            proofs.into_iter().for_each(|proof| validator.proofs.insert(proof));
        }
    }

    /// Stores a proof of `proof_view` if validator `index` is about to enter the next view.
    fn store_entry_proof(&self, state: &mut State, index: usize, proof_view: u8) {
        if proof_view > state.validators[index].replica.log.proof_view {
            // Of two proofs for one view, the skip proof is the worse one to hold: it names no parent. It sorts last.
            let proofs = state.certificates.iter().filter(|vote| !matches!(vote, Vote::Commit(_)));
            let proof = proofs.filter(|proof| proof.get_view() == proof_view).last();
            self.store_proofs(&mut state.validators[index], proof);
        }
    }

    fn cast_vote(&self, state: &mut State, index: usize, vote: Vote) {
        match vote {
            Vote::Prepare(block) => {
                self.store_proofs(&mut state.validators[index], block.iter_justification())
            }
            Vote::Commit(block) => self.store_proofs(&mut state.validators[index], [Vote::Prepare(block)]),
            Vote::Skip(view) => self.store_entry_proof(state, index, view - 1),
        }
        let Validator { replica, synced_log, .. } = &mut state.validators[index];
        *synced_log = self.is_weakened(Weakening::VoteBeforeSync).then_some(replica.log);
        self.get_rules().record_vote(&mut replica.log, vote.get_kind(), vote.get_view());
        state.validators[index].sent.insert(vote);
        let vote_count = state.validators.iter().filter(|peer| peer.sent.contains(vote)).count();
        if self.is_quorum(state, vote_count) || state.certificates.contains(vote) {
            state.certificates.insert(vote);
            state.validators.iter_mut().for_each(|peer| peer.sent.0.retain(|sent| *sent != vote));
        }
    }

    fn is_quorum(&self, state: &State, vote_count: usize) -> bool {
        vote_count + usize::from(state.has_byzantine) >= self.get_rules().get_quorum_size()
    }

    /// Drops the votes that can never become part of a quorum, which merges equivalent states.
    fn prune_votes(&self, state: &mut State) {
        if state.remaining_disk_faults > 0 {
            return;
        }
        for index in 0..state.validators.len() {
            let mut sent = state.validators[index].sent.clone();
            sent.0.retain(|&mut vote| {
                let can_join = |peer: &&Validator| {
                    peer.sent.contains(vote)
                        || peer
                            .synced_log
                            .unwrap_or(peer.replica.log)
                            .permits_vote(vote.get_kind(), vote.get_view())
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
            validator.replica.log = validator.synced_log.take().unwrap_or(validator.replica.log);
            validator.confirmation_view = None;
        } else {
            state.remaining_disk_faults -= 1;
            *validator = Validator { is_faulty: true, sent: validator.sent.clone(), ..Validator::default() };
        }
        self.get_rules().restart(&mut validator.replica, disk);
    }

    fn apply_action(&self, state: &mut State, action: Action) {
        let rules = self.get_rules();
        match action {
            Action::Cast(index, vote) => self.cast_vote(state, index, vote),
            Action::Restart(index, disk) => self.restart(state, index, disk),
            Action::SetFloor(index, view) => {
                self.store_entry_proof(state, index, view);
                rules.set_floor(&mut state.validators[index].replica, view, rules.get_floor(view));
            }
            Action::PassFloor(index, floor) => {
                let validator = &mut state.validators[index];
                let proposal = state.certificates.iter_proposals(floor + 1).next();
                self.store_proofs(validator, proposal.into_iter().flat_map(Chain::iter_justification));
                validator.replica.pass_floor(floor);
                (validator.is_faulty, validator.confirmation_view, validator.synced_log) =
                    (false, None, None);
            }
            Action::Resume(index, view) => {
                self.store_entry_proof(state, index, view);
                let validator = &mut state.validators[index];
                if validator.is_faulty {
                    if state.remaining_restarts > 0 {
                        validator.synced_log.get_or_insert(validator.replica.log);
                    }
                    let confirmation_view = rules.get_confirmation_view(view);
                    validator.is_faulty = confirmation_view > view;
                    validator.confirmation_view = validator.is_faulty.then_some(confirmation_view);
                }
                rules.resume(&mut validator.replica, view);
            }
        }
    }

    /// Whether the correct validators finalize a new block by the same rules, once the faulty ones are
    /// silent, the network is synchronous, and only the proofs on the disks of correct validators are left.
    fn can_finalize(&self, state: &State) -> bool {
        let mut state = State { has_byzantine: false, certificates: VoteSet::default(), ..state.clone() };
        state.validators.retain(|validator| !validator.is_faulty);
        for validator in &mut state.validators {
            validator.proofs.iter().for_each(|proof| state.certificates.insert(proof));
            if validator.replica.permits_path(Path::Resume) {
                validator.replica.phase = Phase::Voting;
            }
        }
        // One view to finish what the adversary began, and two with a correct proposer.
        for _ in 0..3 {
            let view = state.certificates.get_highest_view() + 1;
            let proposal = state.certificates.iter_proposals(view).next();
            let votes = proposal.into_iter().flat_map(|block| [Vote::Prepare(block), Vote::Commit(block)]);
            for vote in votes.chain([Vote::Skip(view)]) {
                for index in 0..state.validators.len() {
                    if state.certificates.justifies_vote(vote) && state.validators[index].can_cast(vote) {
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

impl Model for ChainModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            validators: vec![Validator::default(); 4 - usize::from(self.byzantine)],
            certificates: VoteSet::default(),
            has_byzantine: self.byzantine,
            remaining_restarts: self.restarts,
            remaining_disk_faults: self.disk_faults,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action);
        self.prune_votes(&mut state);
        state.validators.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, state: &State| {
                let iter_final = || state.certificates.iter_committed();
                iter_final().zip(iter_final().skip(1)).all(|(lower, higher)| lower.is_prefix_of(higher))
            }),
            Property::always(DEADLOCK_FREEDOM, |model: &Self, state| {
                !model.deadlock || model.can_finalize(state)
            }),
        ]
    }
}
