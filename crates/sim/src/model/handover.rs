//! The handover model: P1 and progress across two epochs of 4 to 7 validators each, for a few views and faults.
//!
//! It adds last and closing blocks, the entry with and without a survey, and the forced handover to the chain model. A
//! Byzantine validator has no state: it signs every statement of its epoch, answers view 0 and reports any prepared block.
//! A validator can enter as soon as a last block is final.
//!
//! Any number of logs may be lost. An undetected rollback needs the fault bound of each set of its validator, and
//! a reporter that has one does not count as current.

use stateright::{Model, Property};

use super::{
    replica::{Disk, Entry, Log, Path, Phase, Replica, Rules, Weakening},
    search::{AGREEMENT, DEADLOCK_FREEDOM},
    votes::{Chain, Vote, VoteSet},
};

const OLD: usize = 0;
const NEW: usize = 1;

/// The bounds of one exhaustive search of the handover model.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct HandoverModel {
    /// The size of the old set.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=7))]
    pub validators: u8,
    /// The size of the new set.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(4..=7))]
    pub new_validators: u8,
    /// The number of correct validators that are in both sets.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(0..=7))]
    pub stayers: u8,
    /// Make f validators of each set Byzantine.
    #[arg(long)]
    pub byzantine: bool,
    /// The number of views of the old epoch.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=5))]
    pub views: u8,
    /// The only one of those that has blocks. The others can then only be skipped.
    #[arg(long)]
    pub block_view: Option<u8>,
    /// The number of views of the new epoch.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(0..=5))]
    pub new_views: u8,
    /// The number of restarts with an intact disk.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// The number of restarts with an old, copied or empty disk.
    #[arg(long, default_value_t = 0)]
    pub disk_faults: u8,
    /// Let the operators force a handover at any time.
    #[arg(long)]
    pub forced: bool,
    /// Also check that the correct validators alone can make a block of the new epoch final, from every state within the
    /// fault bound and without a report.
    #[arg(long)]
    pub deadlock: bool,
    /// Relax one rule, to see the counterexample.
    #[arg(long, value_enum)]
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Report {
    /// The lowest view that its branch can have, or the maximum once it can serve no further statement.
    view: u8,
    /// Whether its log really held all its votes.
    is_current: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// By epoch.
    is_member: [bool; 2],
    epoch: usize,
    replica: Replica,
    /// Its last disk fault, until it is confirmed.
    fault: Option<Disk>,
    /// The floor that ends the fault, if it has resumed from an old log.
    confirmation_view: Option<u8>,
    /// Whether its process began before any last block was final, which a nonce in a final block implies.
    is_first_process: bool,
    /// The view of the highest prepared block that its log must hold. Only a forced handover needs it.
    logged_view: u8,
    /// These two are the operator's, and outlast a disk.
    report: Option<Report>,
    approval: Option<Chain>,
    /// Whether its log holds the nonce of a report, and whether the final last block lists that.
    has_nonce: bool,
    is_listed: bool,
    /// By epoch, its votes in the network that are not part of a certificate.
    sent: [VoteSet; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The validators that follow the rules, sorted because those of one role are interchangeable.
    validators: Vec<Validator>,
    /// By epoch, every statement for which the adversary can assemble a quorum. A commit of a closing block is a close.
    certificates: [VoteSet; 2],
    /// The last blocks that t operators have approved, or on which a validator has entered.
    last_blocks: VoteSet,
    remaining_restarts: u8,
    remaining_disk_faults: u8,
}

/// A `usize` is the index of a validator in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Cast(usize, Vote),
    Restart(usize, Disk),
    SetFloor(usize, u8),
    /// With the parent that the log then holds.
    PassFloor(usize, u8, Chain),
    Resume(usize, u8),
    /// A joiner finds a nonce of its process in a final block, which clears the marks of its log.
    ConfirmFollower(usize),
    Enter(usize, Chain, Entry),
    Report(usize),
    /// An approval that counts by itself, which takes a weakening.
    Approve(usize, Chain),
    /// t operators approve this last block. A statement stays valid, so their approvals can be one step.
    Force(Chain),
}

impl Validator {
    fn runs_instance(&self, epoch: usize) -> bool {
        self.epoch == epoch && self.is_member[epoch]
    }

    fn confirm_log(&mut self) {
        (self.fault, self.confirmation_view) = (None, None);
    }
}

impl State {
    fn iter_committed(&self, epoch: usize) -> impl Iterator<Item = Chain> {
        self.certificates[epoch].iter_committed()
    }

    fn find_last_block(&self) -> Option<Chain> {
        self.last_blocks
            .iter_committed()
            .next()
            .or_else(|| self.iter_committed(OLD).find_map(Chain::find_last_block))
    }

    fn count_validators(&self, predicate: impl Fn(&Validator) -> bool) -> usize {
        self.validators.iter().filter(|validator| predicate(validator)).count()
    }
}

impl HandoverModel {
    /// Only the quorums depend on `epoch`.
    fn get_rules(&self, epoch: usize) -> Rules {
        Rules {
            validator_count: [self.validators, self.new_validators][epoch].into(),
            weakening: self.weakening,
        }
    }

    fn count_byzantine(&self, epoch: usize) -> usize {
        if self.byzantine { self.get_rules(epoch).get_fault_bound() } else { 0 }
    }

    fn is_weakened(&self, weakening: Weakening) -> bool {
        self.weakening == Some(weakening)
    }

    fn is_quorum(&self, epoch: usize, correct_count: usize) -> bool {
        correct_count + self.count_byzantine(epoch) >= self.get_rules(epoch).get_quorum_size()
    }

    fn is_within_fault_bound(&self, state: &State, epoch: usize) -> bool {
        state.count_validators(|peer| peer.is_member[epoch] && peer.fault.is_some())
            + self.count_byzantine(epoch)
            <= self.get_rules(epoch).get_fault_bound()
    }

    fn satisfies_assumptions(&self, state: &State) -> bool {
        [OLD, NEW].into_iter().all(|epoch| {
            self.is_within_fault_bound(state, epoch)
                || state.count_validators(|peer| peer.is_member[epoch] && peer.fault == Some(Disk::Old)) == 0
        })
    }

    /// Lists the votes of `epoch` for which the proofs exist, and that can still add to a quorum.
    fn list_votes(&self, state: &State, epoch: usize) -> Vec<Vote> {
        let (certificates, mut votes) = (&state.certificates[epoch], Vec::new());
        for view in 1..=[self.views, self.new_views][epoch].min(certificates.get_highest_view() + 1) {
            for block in certificates
                .iter_proposals(view)
                .filter(|_| epoch == NEW || self.block_view.is_none_or(|only| only == view))
            {
                let rival = block.get_parent().extend(view, [Chain::LAST_VARIANT, 2][epoch]);
                if block.find_last_block().is_none() || !self.is_weakened(Weakening::NoClosingBlocks) {
                    votes.push(Vote::Prepare(block));
                }
                votes.extend(block.find_last_block().is_none().then_some(Vote::Prepare(rival)));
            }
            votes.push(Vote::Skip(view));
        }
        votes.extend(certificates.iter_parents().filter(|&block| block != Chain::GENESIS).map(Vote::Commit));
        votes.retain(|&vote| !certificates.contains(vote));
        votes
    }

    fn list_recovery_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let Validator { epoch, replica, confirmation_view, .. } = &state.validators[index];
        let rules = self.get_rules(*epoch);
        let get_lowest_answer = |path| {
            let answers = state.validators.iter().enumerate().filter_map(|(peer_index, peer)| {
                let is_replayed =
                    self.is_weakened(Weakening::AnswersOfOtherEpoch) && peer.is_member == [true; 2];
                (peer_index != index && (peer.runs_instance(*epoch) || is_replayed))
                    .then(|| peer.replica.get_answer(path))
            });
            let view = rules.get_lowest_answer(path, self.count_byzantine(*epoch), answers)?;
            replica.permits_path(path).then_some(view.max(replica.log.proof_view))
        };
        actions.extend(get_lowest_answer(Path::Floor).map(|view| Action::SetFloor(index, view)));
        actions.extend(get_lowest_answer(Path::Resume).map(|view| Action::Resume(index, view)));
        let certificates = &state.certificates[*epoch];
        if let Some(floor) =
            replica.get_passable_floor(certificates.get_highest_view()).or(*confirmation_view)
        {
            let parents = certificates.iter_proposals(floor + 1).map(Chain::get_parent);
            let parent = parents.filter(|&parent| rules.permits_floor(parent)).min();
            actions.extend(parent.map(|parent| Action::PassFloor(index, floor, parent)));
        }
    }

    /// Lists the last blocks of all statements that meet the assumption of f+1 correct reporters with current logs.
    fn list_forced_blocks(&self, state: &State) -> Vec<Chain> {
        let min_current_count = self.get_rules(OLD).get_fault_bound()
            + usize::from(!self.is_weakened(Weakening::FewerCurrentLogs));
        let blocks = state.certificates[OLD].iter_parents().filter(|block| {
            let reports = state.validators.iter().filter_map(|peer| peer.report);
            let reports = reports.filter(|report| {
                report.view <= block.get_view() || self.is_weakened(Weakening::ForceLowerBlock)
            });
            self.is_quorum(OLD, reports.clone().count())
                && reports.filter(|report| report.is_current).count() >= min_current_count
        });
        // No proposal of the old epoch has the second payload.
        blocks.map(|block| block.find_last_block().unwrap_or(block.extend(block.get_view() + 1, 2))).collect()
    }

    fn list_handover_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let validator = &state.validators[index];
        let prepared = state.certificates[OLD]
            .iter_parents()
            .filter(|_| self.is_weakened(Weakening::EnterOnPrepareProof));
        for block in state.find_last_block().into_iter().chain(prepared.filter_map(Chain::find_last_block)) {
            // The first of these permits the most.
            let entry = match validator {
                Validator { is_first_process: true, .. } => Entry::FirstProcess,
                Validator { has_nonce: true, is_listed: true, .. } => Entry::Listed,
                _ => Entry::Restart,
            };
            // A leaver that enters only stops voting and answering, which the adversary can have anyway.
            actions.extend(validator.is_member[NEW].then_some(Action::Enter(index, block, entry)));
        }
        if !validator.is_member[OLD] {
            actions.extend(
                (validator.is_first_process && validator.fault.is_some())
                    .then_some(Action::ConfirmFollower(index)),
            );
        } else if self.forced && !validator.has_nonce && validator.approval.is_none() {
            actions.push(Action::Report(index));
        } else if validator.approval.is_none() && self.is_weakened(Weakening::ApproveByCommitVote) {
            let blocks =
                self.list_forced_blocks(state).into_iter().filter(|block| block.find_last_block().is_some());
            actions.extend(blocks.map(|block| Action::Approve(index, block)));
        }
    }

    fn send_vote(&self, state: &mut State, index: usize, vote: Vote) {
        let epoch = state.validators[index].epoch;
        state.validators[index].sent[epoch].insert(vote);
        if self.is_quorum(epoch, state.count_validators(|peer| peer.sent[epoch].contains(vote))) {
            state.certificates[epoch].insert(vote);
            state.validators.iter_mut().for_each(|peer| peer.sent[epoch].0.retain(|sent| *sent != vote));
        }
    }

    fn force_block(&self, state: &mut State, block: Chain) {
        state.last_blocks.insert(Vote::Commit(block));
        let lists_nonces =
            block.find_last_block().is_none() || self.is_weakened(Weakening::NonceAfterLastBlock);
        for validator in &mut state.validators {
            (validator.approval, validator.is_listed) = (Some(block), lists_nonces && validator.has_nonce);
            if let Some(report) =
                validator.report.as_mut().filter(|_| !self.is_weakened(Weakening::ApproveTwice))
            {
                report.view = u8::MAX;
            }
        }
    }

    fn restart_validator(&self, state: &mut State, index: usize, disk: Disk) {
        let is_early = state.find_last_block().is_none() || self.is_weakened(Weakening::NonceAfterLastBlock);
        let validator = &mut state.validators[index];
        if disk == Disk::Intact {
            state.remaining_restarts -= 1;
        } else {
            state.remaining_disk_faults -= 1;
            (validator.epoch, validator.fault, validator.logged_view) = (OLD, Some(disk), 0);
            // A copy is one of the log that made the report.
            validator.has_nonce = disk == Disk::Copy && validator.is_listed;
            validator.is_listed = validator.has_nonce;
        }
        (validator.is_first_process, validator.confirmation_view) =
            (is_early && validator.epoch == OLD && validator.is_member[NEW], None);
        self.get_rules(validator.epoch).restart(&mut validator.replica, disk);
    }

    fn apply_action(&self, state: &mut State, action: Action) {
        let rules = self.get_rules(OLD);
        match action {
            Action::Cast(index, vote) => {
                let validator = &mut state.validators[index];
                rules.record_vote(&mut validator.replica.log, vote.get_kind(), vote.get_view());
                if self.forced && validator.epoch == OLD && matches!(vote, Vote::Commit(_)) {
                    validator.logged_view = validator.logged_view.max(vote.get_view());
                }
                self.send_vote(state, index, vote);
            }
            Action::Restart(index, disk) => self.restart_validator(state, index, disk),
            Action::SetFloor(index, view) => {
                rules.set_floor(&mut state.validators[index].replica, view, rules.get_floor(view))
            }
            Action::PassFloor(index, floor, parent) => {
                let validator = &mut state.validators[index];
                validator.replica.pass_floor(floor);
                validator.logged_view =
                    validator.logged_view.max(if self.forced { parent.get_view() } else { 0 });
                validator.confirm_log();
            }
            Action::Resume(index, view) => {
                let validator = &mut state.validators[index];
                validator.confirmation_view = validator.fault.map(|_| rules.get_confirmation_view(view));
                rules.resume(&mut validator.replica, view);
            }
            Action::ConfirmFollower(index) => {
                state.validators[index].replica.log.is_lost = false;
                state.validators[index].confirm_log();
            }
            Action::Enter(index, block, entry) => {
                state.last_blocks.insert(Vote::Commit(block));
                let validator = &mut state.validators[index];
                let is_copy =
                    validator.fault == Some(Disk::Copy) && !self.is_weakened(Weakening::NonceOfCopy);
                let entry = if entry == Entry::Listed && is_copy { Entry::Restart } else { entry };
                rules.enter_epoch(&mut validator.replica, entry);
                if entry == Entry::Listed || validator.replica.phase == Phase::Voting {
                    validator.confirm_log();
                }
                (validator.epoch, validator.confirmation_view, validator.logged_view) = (NEW, None, 0);
                (validator.is_first_process, validator.has_nonce) = (false, false);
            }
            Action::Report(index) => {
                let validator = &mut state.validators[index];
                let report = Report { view: validator.logged_view, is_current: validator.fault.is_none() };
                validator.report = validator.report.filter(|earlier| earlier.is_current).or(Some(report));
                (validator.has_nonce, validator.is_listed) = (true, false);
                rules.record_report(&mut validator.replica.log);
                if let Log { has_reported: true, proof_view, is_lost, .. } = validator.replica.log {
                    let log = Log { has_reported: true, proof_view, is_lost, ..Log::default() };
                    (validator.replica, validator.confirmation_view) =
                        (Replica { phase: Phase::Querying, log }, None);
                }
            }
            Action::Approve(index, block) => {
                state.validators[index].approval = Some(block);
                self.send_vote(state, index, Vote::Commit(block));
            }
            Action::Force(block) => self.force_block(state, block),
        }
    }

    /// Drops the votes that can never become part of a quorum, which merges equivalent states.
    fn prune_votes(&self, state: &mut State) {
        if state.remaining_disk_faults > 0 || self.is_weakened(Weakening::ApproveByCommitVote) {
            return;
        }
        for (index, epoch) in (0..state.validators.len()).flat_map(|index| [(index, OLD), (index, NEW)]) {
            let mut sent = state.validators[index].sent[epoch].clone();
            sent.0.retain(|&mut vote| {
                self.is_quorum(
                    epoch,
                    state.count_validators(|peer| {
                        let can_vote = peer.epoch < epoch
                            || (peer.epoch == epoch
                                && peer.replica.log.permits_vote(vote.get_kind(), vote.get_view()));
                        peer.is_member[epoch] && (can_vote || peer.sent[epoch].contains(vote))
                    }),
                )
            });
            state.validators[index].sent[epoch] = sent;
        }
    }

    /// Lets each validator of `epoch` resume, skip the present view, and then prepare and commit a block in the next.
    /// Returns whether that block gets its commit or close quorum. In the old epoch it is a last or a closing block.
    fn finalize_block(&self, state: &mut State, epoch: usize) -> bool {
        let mut indices = Vec::from_iter(0..state.validators.len());
        indices.retain(|&index| state.validators[index].runs_instance(epoch));
        for &index in &indices {
            let mut actions = Vec::new();
            self.list_recovery_actions(state, index, &mut actions);
            actions.retain(|action| matches!(action, Action::Resume(..)));
            actions.into_iter().for_each(|action| self.apply_action(state, action));
        }
        let cast_votes = |state: &mut State, vote: Vote| {
            for &index in &indices {
                if state.validators[index].replica.permits_vote(vote.get_kind(), vote.get_view()) {
                    self.apply_action(state, Action::Cast(index, vote));
                }
            }
            state.certificates[epoch].contains(vote)
        };
        let view = state.certificates[epoch].get_highest_view() + 1;
        cast_votes(state, Vote::Skip(view));
        let block = self.list_votes(state, epoch).into_iter().find_map(|vote| match vote {
            Vote::Prepare(block) if block.get_view() > view => {
                (epoch == NEW || block.find_last_block().is_some()).then_some(block)
            }
            _ => None,
        });
        block.is_some_and(|block| {
            cast_votes(state, Vote::Prepare(block)) && cast_votes(state, Vote::Commit(block))
        })
    }

    fn has_progress(&self, state: &State) -> bool {
        if [OLD, NEW].into_iter().any(|epoch| !self.is_within_fault_bound(state, epoch))
            || state.count_validators(|peer| peer.report.is_some()) > 0
        {
            return true;
        }
        // The Byzantine validators are silent from here on.
        let (views, new_views) = (self.views + 2, self.new_views + 2);
        let (model, mut state) =
            (Self { byzantine: false, views, new_views, block_view: None, ..*self }, state.clone());
        if state.find_last_block().is_none() && !model.finalize_block(&mut state, OLD) {
            return false;
        }
        let mut actions = Vec::new();
        for index in (0..state.validators.len()).filter(|&index| state.validators[index].epoch == OLD) {
            model.list_handover_actions(&state, index, &mut actions);
        }
        actions.retain(|action| matches!(action, Action::Enter(..)));
        actions.into_iter().for_each(|action| model.apply_action(&mut state, action));
        model.finalize_block(&mut state, NEW)
    }

    /// Whether the final blocks of each epoch lie on one chain, and no block of the old epoch follows a last block.
    fn has_agreement(&self, state: &State) -> bool {
        let is_closing_final = self.is_weakened(Weakening::CommitClosingBlocks);
        let iter_old = || {
            let committed = state.iter_committed(OLD);
            committed.map(move |block| block.find_last_block().filter(|_| !is_closing_final).unwrap_or(block))
        };
        let is_chain = |blocks: Vec<Chain>| {
            blocks
                .iter()
                .all(|first| blocks.iter().all(|second| first > second || first.is_prefix_of(*second)))
        };
        is_chain(iter_old().collect())
            && is_chain(state.iter_committed(NEW).collect())
            && state.last_blocks.0.len() <= 1
            && state.last_blocks.iter_committed().all(|last| iter_old().all(|block| block.is_prefix_of(last)))
    }
}

impl Model for HandoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let [old_count, new_count] =
            [OLD, NEW].map(|epoch| self.get_rules(epoch).validator_count - self.count_byzantine(epoch));
        let stayer_count = old_count.min(new_count).min(self.stayers.into());
        let roles = [
            ([true, true], stayer_count),
            ([true, false], old_count - stayer_count),
            ([false, true], new_count - stayer_count),
        ];
        let build_validator = |is_member: [bool; 2]| Validator {
            is_member,
            is_first_process: is_member[NEW],
            ..Validator::default()
        };
        vec![State {
            validators: roles
                .into_iter()
                .flat_map(|(is_member, count)| vec![build_validator(is_member); count])
                .collect(),
            certificates: Default::default(),
            last_blocks: VoteSet::default(),
            remaining_restarts: self.restarts,
            remaining_disk_faults: self.disk_faults,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_approved = |&block: &Chain| {
            let can_approve =
                |peer: &Validator| peer.is_member[OLD] && peer.approval.is_none_or(|other| other == block);
            self.is_weakened(Weakening::ApproveTwice)
                || self.is_quorum(OLD, state.count_validators(can_approve))
        };
        actions.extend(self.list_forced_blocks(state).into_iter().filter(is_approved).map(Action::Force));
        let votes = [OLD, NEW].map(|epoch| self.list_votes(state, epoch));
        for (index, validator) in state.validators.iter().enumerate() {
            if index > 0 && state.validators[index - 1] == *validator {
                continue;
            }
            if validator.runs_instance(validator.epoch) && !validator.replica.log.has_reported {
                let allowed = votes[validator.epoch]
                    .iter()
                    .filter(|vote| validator.replica.permits_vote(vote.get_kind(), vote.get_view()));
                actions.extend(allowed.map(|&vote| Action::Cast(index, vote)));
                self.list_recovery_actions(state, index, actions);
            }
            if validator.epoch == OLD {
                self.list_handover_actions(state, index, actions);
            }
            if state.remaining_restarts > 0 {
                actions.push(Action::Restart(index, Disk::Intact));
            }
            if state.remaining_disk_faults > 0 {
                // Without a report, a copy is equivalent to an empty disk. The first log of a joiner is lost.
                let is_trusted = validator.report.is_some_and(|report| report.is_current)
                    && !self.is_weakened(Weakening::RollbackAfterReport);
                let disks = [
                    (Disk::Empty, true),
                    (Disk::Old, validator.is_member[OLD] && !is_trusted),
                    (Disk::Copy, validator.is_listed),
                ];
                actions.extend(
                    disks.into_iter().filter_map(|(disk, is_possible)| {
                        is_possible.then_some(Action::Restart(index, disk))
                    }),
                );
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action);
        self.prune_votes(&mut state);
        state.validators.sort_unstable();
        self.satisfies_assumptions(&state).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, Self::has_agreement),
            Property::always(DEADLOCK_FREEDOM, |model: &Self, state: &State| {
                !model.deadlock || model.has_progress(state)
            }),
            Property::sometimes("a final block of the new epoch", |model: &Self, state: &State| {
                model.new_views == 0 || state.iter_committed(NEW).next().is_some()
            }),
            Property::sometimes("an entry after close votes alone", |model: &Self, state: &State| {
                let has_commit = |last| state.certificates[OLD].contains(Vote::Commit(last));
                model.views < 2
                    || model.block_view.is_some()
                    || state
                        .last_blocks
                        .iter_committed()
                        .any(|last| last.find_last_block().is_some() && !has_commit(last))
            }),
            Property::sometimes("a forced last block", |model: &Self, state: &State| {
                !model.forced
                    || state.last_blocks.iter_committed().any(|last| last.find_last_block().is_none())
            }),
        ]
    }
}
