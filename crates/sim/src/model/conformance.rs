//! Runs the voter of `tiercert-consensus` in lockstep with a [`Replica`].
//!
//! A search starts from every history of proofs, which are delivered when a step needs them. In each state it
//! attempts every step on both, permitted or not. They must accept the same steps, and then agree on the
//! phase, the floor and the view. The real log must hold the proofs that the models assume it to hold.

use std::{
    collections::BTreeMap,
    hash::{self, Hasher},
    sync::Arc,
};

use stateright::{Model, Property};
use tiercert_consensus::{
    self as consensus, BlockId, BlockTree, Event, RecoveryEvent, SlotSchedule, Verified, Verify, Voter,
};
use tiercert_types::{
    Aggregate, Bitmap, Block, BlockKind, ByteArray, Certificate, Commitments, DurableState, Epoch, EpochInfo,
    EpochStart, FinalBlock, ForceData, ForceReport, FullCertificate, Hash, Header, Height, Record, Statement,
    TransactionIndex, View,
};

use super::{
    replica::{Disk, Entry, Log, Path, Phase, Replica, Rules, Weakening},
    search::CONFORMANCE,
    votes::{Chain, Vote, VoteSet},
};

const THRESHOLD: usize = 3;
const MAX_VIEW: u8 = 6;
const NEXT_EPOCH_HASH: Hash = ByteArray([1; 32]);
const NONCE: Hash = ByteArray([2; 32]);

/// The parameters of one comparison.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ConformanceModel {
    /// The number of views with a proof. Votes go one view further.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..i64::from(MAX_VIEW)))]
    pub views: u8,
    /// Add last and closing blocks, reports, and entries into the next epoch.
    #[arg(long)]
    pub handover: bool,
    /// Relax one rule of the model, to see the difference.
    #[arg(long, value_enum)]
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The proofs that the vote needs, and then the event that asks for it.
    Cast(Vote),
    /// The event alone, for a vote whose view the validator has not entered.
    CastEarly(Vote),
    Restart(Disk),
    /// The proofs up to a view, and then this many answers.
    Query(Path, u8, usize),
    /// The proofs up to a view.
    CatchUp(u8),
    /// The skip proof of a view, without the proofs that justify a proposal after it.
    SkipAhead(u8),
    /// Rule 5, after the preliminary certificate of this block. The genesis stands for no certificate.
    Finalize(Chain),
    /// The root advances to this block, which may confirm a resumed log.
    AdvanceRoot(Chain),
    Report,
    /// The next epoch has the same proofs, and starts at the genesis too.
    Enter(Entry),
}

/// The real block for every [`Chain`].
static BLOCKS: std::sync::LazyLock<BTreeMap<Chain, Arc<Block>>> = std::sync::LazyLock::new(|| {
    let mut blocks =
        BTreeMap::from([(Chain::GENESIS, seal_block(Header::default(), BlockKind::Regular, &[]))]);
    for view in 1..=MAX_VIEW {
        for (chain, parent) in blocks.clone() {
            for variant in [1, 2, Chain::LAST_VARIANT] {
                let (height, view_number) = (parent.header.height + 1, u64::from(view));
                let header = Header {
                    height,
                    view: view_number,
                    slot: 3 * view_number + u64::from(variant),
                    proposer: u32::from(view % 4),
                    parent_hash: parent.hash,
                    ..Header::default()
                };
                let kind = match (chain.find_last_block(), variant) {
                    (Some(_), _) => BlockKind::Closing,
                    (None, Chain::LAST_VARIANT) => BlockKind::Last { next_epoch_hash: NEXT_EPOCH_HASH },
                    (None, _) => BlockKind::Regular,
                };
                blocks.insert(chain.extend(view, variant), seal_block(header, kind, &[]));
            }
        }
    }
    blocks
});

fn seal_block(header: Header, kind: BlockKind, system_data: &[u8]) -> Arc<Block> {
    let metadata = consensus::Metadata::for_genesis(4).encode(&Commitments::new(kind, system_data));
    Arc::new(Block::seal_runs(header, metadata, &[], system_data))
}

/// Returns the last block from which `block` descends, if it is a closing block.
fn find_closed_block(block: Chain) -> Option<Chain> {
    block.find_last_block().filter(|&last| last != block)
}

/// Returns `log` after the end of its epoch. If `is_listed`, the last block lists [`NONCE`].
fn enter_next_epoch(mut log: DurableState, is_listed: bool) -> DurableState {
    let info = EpochInfo {
        protocol_version: 0,
        epoch: log.epoch + 1,
        share_width: 1,
        group_key: Default::default(),
        parameters: Default::default(),
        retain_blocks: None,
        members: Vec::new(),
    };
    let reports = Vec::from_iter(is_listed.then(|| ForceReport { nonce: NONCE, ..ForceReport::default() }));
    let kind = BlockKind::Last { next_epoch_hash: NEXT_EPOCH_HASH };
    let preliminary = certify_statement(Statement::Skip { view: View::ZERO }).into_inner().aggregate;
    let last = FinalBlock {
        block: seal_block(Header::default(), kind, &ForceData::new(&reports, &info).encode()),
        full: FullCertificate { contributors: preliminary.signers.clone(), signature: preliminary.signature },
        preliminary,
    };
    let start = Arc::new(EpochStart::new(info.into(), &last));
    log.tip = Some(last);
    log.apply(&Record::EpochStart(start));
    DurableState { tip: None, ..log }
}

fn get_statement(vote: Vote) -> Statement {
    let view = View(vote.get_view().into());
    match vote {
        Vote::Prepare(block) => Statement::Prepare { view, block_hash: BLOCKS[&block].hash },
        Vote::Commit(block) if let Some(last) = find_closed_block(block) => Statement::Close {
            view,
            height: BLOCKS[&last].header.get_height(),
            block_hash: BLOCKS[&last].hash,
        },
        Vote::Commit(block) => BlockId::new(&BLOCKS[&block]).to_statement(),
        Vote::Skip(_) => Statement::Skip { view },
    }
}

struct AcceptAll;

impl Verify<Certificate> for AcceptAll {
    fn verify(&self, _: &Certificate) -> bool {
        true
    }
}

fn certify_statement(statement: Statement) -> Verified<Certificate> {
    let aggregate = Aggregate { signers: Bitmap::full(4), signature: Default::default() };
    Verified::new(Certificate { statement, aggregate }, &AcceptAll).expect("the verifier accepts all")
}

/// The real voter, with its tree and its log.
#[derive(Clone, Debug)]
struct Process {
    voter: Voter,
    tree: BlockTree,
    log: DurableState,
}

impl Process {
    fn start(log: DurableState) -> Self {
        let proofs = log.proofs.keys().copied().map(certify_statement);
        let tree = BlockTree::restore(BLOCKS[&Chain::GENESIS].clone(), log.blocks.values().cloned(), proofs);
        Self { voter: Voter::restore(THRESHOLD, &log, &tree).0, tree, log }
    }

    /// Lists the votes that a restart would send again.
    fn list_logged_votes(&self) -> Vec<Statement> {
        let actions = Voter::restore(THRESHOLD, &self.log, &self.tree).1.into_iter();
        actions
            .filter_map(|action| {
                if let consensus::Action::SignVote(permit) = action {
                    Some(permit.get_statement())
                } else {
                    None
                }
            })
            .collect()
    }

    fn insert_proofs(&mut self, history: &VoteSet, last_view: u8) {
        for proof in history.iter().filter(|proof| proof.get_view() <= last_view) {
            self.tree.insert_certificate(certify_statement(get_statement(proof)));
            if let Vote::Prepare(block) = proof {
                self.tree.insert_proven_block(&BLOCKS[&block]);
            }
        }
    }

    /// Completes every sync. Returns the permitted votes, each with whether it waited for a sync.
    fn handle_event(&mut self, event: Event) -> Vec<(Statement, bool)> {
        let is_synced = event == Event::Synced;
        let actions = self.voter.handle(event, &mut self.tree);
        self.execute_actions(actions, is_synced)
    }

    fn execute_actions(
        &mut self,
        actions: Vec<consensus::Action>,
        is_synced: bool,
    ) -> Vec<(Statement, bool)> {
        let mut votes = Vec::new();
        for action in actions {
            match action {
                consensus::Action::Persist(records) => {
                    records.iter().for_each(|record| self.log.apply(record));
                    votes.extend(self.handle_event(Event::Synced));
                }
                consensus::Action::SignVote(permit) => votes.push((permit.get_statement(), is_synced)),
                consensus::Action::SignShare(_) | consensus::Action::Propose(_) => {}
            }
        }
        votes
    }

    fn request_vote(&mut self, vote: Vote) -> Vec<(Statement, bool)> {
        let view = View(vote.get_view().into());
        let event = match vote {
            Vote::Prepare(block) => {
                let order = tiercert_types::ValidatorIndex::iter_all(4).collect();
                let validation = consensus::Validation {
                    epoch: Epoch::ZERO,
                    next_epoch_hash: Some(NEXT_EPOCH_HASH),
                    slots: SlotSchedule { origin_ms: 0, interval_ms: 1 },
                    max_transaction_count: 64,
                    schedule: &consensus::Schedule::new(order, THRESHOLD, 1),
                    tree: &self.tree,
                    included: Some(&TransactionIndex::default()),
                    now_ms: 3 * u64::from(MAX_VIEW) + 3,
                    verify_execution: &|_, _| false,
                    verify_votes: &|_| true,
                };
                match validation.validate_block(&BLOCKS[&block], &[]) {
                    Ok(block) => Event::Proposal(block),
                    Err(_) => return Vec::new(),
                }
            }
            Vote::Commit(_) => Event::Prepared(view),
            Vote::Skip(_) => Event::Timeout(view),
        };
        self.handle_event(event)
    }

    fn get_phase(&self) -> Option<Phase> {
        match self.voter.get_recovery().get_phase() {
            consensus::Phase::Querying => Some(Phase::Querying),
            consensus::Phase::BelowFloor(floor) => floor.0.try_into().ok().map(Phase::BelowFloor),
            consensus::Phase::RecordingFloor => None,
            consensus::Phase::Recovered | consensus::Phase::Resumed(_) => Some(Phase::Voting),
        }
    }

    /// Whether the log holds the proofs that `block` needs, and its ancestors.
    fn has_logged_justification(&self, block: Chain) -> bool {
        block.iter_justification().all(|proof| self.log.proofs.contains_key(&get_statement(proof)))
            && block
                .iter_ancestry()
                .skip(1)
                .all(|ancestor| self.log.blocks.contains_key(&BLOCKS[&ancestor].hash))
    }
}

#[derive(Clone, Debug)]
pub struct State {
    /// The proofs that exist.
    history: VoteSet,
    replica: Replica,
    /// The replica's log at its last vote or floor.
    synced_log: Log,
    process: Arc<Process>,
    /// Whether the last step showed a difference.
    is_different: bool,
}

impl State {
    /// States that differ only in the votes and proofs of past views are merged.
    fn get_key(&self) -> impl hash::Hash + PartialEq {
        (&self.history, self.replica, self.synced_log, self.process.voter.get_recovery(), self.is_different)
    }
}

impl hash::Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_key().hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &Self) -> bool {
        self.get_key() == other.get_key()
    }
}

/// One step of both. Each method returns whether they agree.
struct Step<'a> {
    rules: Rules,
    history: &'a VoteSet,
    replica: Replica,
    synced_log: Log,
    process: Process,
}

impl Step<'_> {
    fn cast_vote(&mut self, vote: Vote) -> bool {
        let (kind, view) = (vote.get_kind(), vote.get_view());
        let proof_view = view - u8::from(!matches!(vote, Vote::Commit(_)));
        self.process.insert_proofs(self.history, proof_view);
        // The tree holds an unprepared parent too, so that only rule 1 can reject its child.
        if let Vote::Prepare(block) = vote
            && !self.history.iter_parents().any(|parent| parent == block.get_parent())
            && !self.process.request_vote(Vote::Prepare(block.get_parent())).is_empty()
        {
            return false;
        }
        // The replica repeats a skip vote. The caller of the voter does that with the permit that it has kept.
        let is_repeated =
            matches!(vote, Vote::Skip(_)) && self.process.list_logged_votes().contains(&get_statement(vote));
        let votes = self.process.request_vote(vote);
        if is_repeated || !(self.history.justifies_vote(vote) && self.replica.permits_vote(kind, view)) {
            self.replica.log.insert_proof(proof_view);
            return votes.is_empty();
        }
        self.rules.record_vote(&mut self.replica.log, kind, view);
        self.synced_log = self.replica.log;
        let is_justified = match vote {
            Vote::Prepare(block) | Vote::Commit(block) => {
                self.process.has_logged_justification(block)
                    && self.process.log.blocks.contains_key(&BLOCKS[&block].hash)
            }
            Vote::Skip(_) => true,
        };
        let statement = get_statement(vote);
        votes == [(statement, true)] && is_justified && self.process.list_logged_votes().contains(&statement)
    }

    fn restart(&mut self, disk: Disk) -> bool {
        self.replica.log = self.synced_log;
        self.rules.restart(&mut self.replica, disk);
        self.synced_log = self.replica.log;
        self.process = Process::start(match disk {
            Disk::Intact => std::mem::take(&mut self.process.log),
            _ => DurableState {
                is_lost: disk == Disk::Empty,
                is_copy: disk == Disk::Copy,
                ..DurableState::default()
            },
        });
        true
    }

    fn answer_query(&mut self, path: Path, view: u8, peer_count: usize) -> bool {
        self.process.insert_proofs(self.history, view);
        self.replica.log.insert_proof(view);
        if self.replica.permits_path(path) && peer_count >= self.rules.get_answer_count(path) {
            match path {
                Path::Floor => self.rules.set_floor(&mut self.replica, view, self.rules.get_floor(view)),
                Path::Resume => self.rules.resume(&mut self.replica, view),
            }
        }
        let event = match path {
            Path::Floor => RecoveryEvent::VotersAnswered { peer_count },
            Path::Resume => RecoveryEvent::Stalled { peer_count },
        };
        self.process.handle_event(Event::Recovery(event)).is_empty()
    }

    fn catch_up(&mut self, view: u8) -> bool {
        self.process.insert_proofs(self.history, view);
        self.replica.log.insert_proof(view);
        let votes = self.process.handle_event(Event::Recovery(RecoveryEvent::TreeChanged));
        let Some(floor) = self.replica.get_passable_floor(view).filter(|_| self.permits_floor(view)) else {
            return votes.is_empty();
        };
        self.replica.pass_floor(floor);
        self.synced_log = self.replica.log;
        votes.is_empty()
            && self.history.iter_proposals(view + 1).any(|block| self.process.has_logged_justification(block))
    }

    /// Whether the highest parent for the view after `view` permits a floor.
    fn permits_floor(&self, view: u8) -> bool {
        self.history
            .iter_proposals(view + 1)
            .max()
            .is_some_and(|block| self.rules.permits_floor(block.get_parent()))
    }

    /// A log that the models take for current must report that, with a block at or above each of its commit votes.
    fn make_report(&mut self) -> bool {
        self.rules.record_report(&mut self.replica.log);
        self.rules.record_report(&mut self.synced_log);
        let has_vote = !self.process.handle_event(Event::Report(NONCE)).is_empty();
        let Process { voter, tree, log } = &self.process;
        let is_current = |view| voter.permit_report(view, tree).is_some_and(|permit| permit.has_current_log);
        let is_unskipped_commit = |vote: &&tiercert_types::Vote| {
            matches!(vote.kind, tiercert_types::VoteKind::Commit(_))
                && tree.get_skip_proof(vote.view).is_none()
        };
        !has_vote
            && is_current(tree.get_latest_block().header.get_view()) != self.replica.log.is_lost
            && !log.votes.iter().filter(is_unskipped_commit).any(|vote| is_current(vote.view - 1))
    }

    fn enter_epoch(&mut self, entry: Entry) -> bool {
        self.rules.enter_epoch(&mut self.replica, entry);
        self.synced_log = self.replica.log;
        self.process =
            Process::start(enter_next_epoch(std::mem::take(&mut self.process.log), entry == Entry::Listed));
        let (process, mut actions) = (&mut self.process, Vec::new());
        if entry == Entry::FirstProcess {
            (process.voter, actions) = Voter::enter_epoch(THRESHOLD, &process.log, &process.tree);
        }
        process.execute_actions(actions, false).is_empty()
    }

    fn skip_ahead(&mut self, view: u8) -> bool {
        self.process.tree.insert_certificate(certify_statement(get_statement(Vote::Skip(view))));
        self.process.handle_event(Event::Recovery(RecoveryEvent::TreeChanged));
        self.process.get_phase() == Some(self.replica.phase)
    }

    /// Whether rule 5 yields a logged commit vote for `block` and its ancestors, and for no other block. A log that
    /// is lost or a copy yields none until its peers have answered.
    fn finalize_block(&mut self, block: Chain) -> bool {
        self.process.insert_proofs(self.history, MAX_VIEW);
        self.process.tree.insert_certificate(certify_statement(get_statement(Vote::Commit(block))));
        let heights = (1..=MAX_VIEW.into()).rev().map(Height);
        let votes = heights.flat_map(|height| self.process.handle_event(Event::Final(height)));
        // The block's own certificate exists, so a logged vote for it is not sent again.
        let statements: Vec<_> = votes
            .map(|(statement, _)| statement)
            .skip_while(|statement| *statement == get_statement(Vote::Commit(block)))
            .collect();
        let Log { is_lost, has_reported, .. } = self.replica.log;
        let is_silent = self.replica.phase == Phase::Querying && is_lost && !has_reported;
        let ancestors = block
            .iter_ancestry()
            .skip(1)
            .filter(|&ancestor| !is_silent && find_closed_block(ancestor).is_none());
        let expected = ancestors.map(|ancestor| get_statement(Vote::Commit(ancestor)));
        let logged_votes = self.process.list_logged_votes();
        statements.iter().all(|statement| logged_votes.contains(statement))
            && statements.into_iter().eq(expected)
    }

    /// Whether a resumed log is confirmed exactly if the models end its fault, and then proves the view of `block`.
    fn advance_root(&mut self, block: Chain) -> bool {
        let process = &mut self.process;
        let consensus::Phase::Resumed(answered_view) = process.voter.get_recovery().get_phase() else {
            return process.voter.get_recovery().is_log_confirmed() == (self.replica.phase == Phase::Voting);
        };
        process.insert_proofs(self.history, block.get_view());
        for ancestor in block.iter_ancestry() {
            process.tree.insert_certificate(certify_statement(get_statement(Vote::Commit(ancestor))));
        }
        while process.tree.advance_root().is_some() {}
        process.handle_event(Event::Recovery(RecoveryEvent::TreeChanged));
        let is_confirmed = process.voter.get_recovery().is_log_confirmed();
        let logged_view = Process::start(process.log.clone()).tree.get_highest_view();
        let is_passed = block.get_view() >= self.rules.get_confirmation_view(answered_view.0 as u8);
        // A block with a skip proof becomes final only through a descendant. If a later prepared block conflicts with it,
        // the floor waits for the proof of that descendant.
        let next_view = self.replica.log.proof_view.max(block.get_view()) + 1;
        let permits_floor = self.history.iter_proposals(next_view).max().is_some_and(|child| {
            child.iter_ancestry().any(|ancestor| ancestor == block)
                && self.rules.permits_floor(child.get_parent())
        });
        is_confirmed == (is_passed && permits_floor)
            && (!is_confirmed || logged_view >= View(block.get_view().into()))
    }

    fn has_equal_states(&self) -> bool {
        let Self { replica, process, .. } = self;
        process.get_phase() == Some(replica.phase)
            && process.tree.get_highest_view() == View(replica.log.proof_view.into())
            && process.voter.get_recovery().can_resume() != replica.log.is_lost
    }
}

impl ConformanceModel {
    /// Lists every history in which each view is skipped, prepared, or both.
    fn list_histories(&self) -> Vec<VoteSet> {
        (1..=self.views).fold(vec![VoteSet::default()], |histories, view| {
            let mut extended_histories = Vec::new();
            for history in histories {
                let mut push_history = |proofs: &[Vote]| {
                    let mut extended = history.clone();
                    proofs.iter().for_each(|&proof| extended.insert(proof));
                    extended_histories.push(extended);
                };
                push_history(&[Vote::Skip(view)]);
                let regular = history
                    .iter_proposals(view)
                    .filter(|block| self.handover && block.find_last_block().is_none());
                let last_blocks = regular.map(|block| block.get_parent().extend(view, Chain::LAST_VARIANT));
                for proof in history.iter_proposals(view).chain(last_blocks).map(Vote::Prepare) {
                    push_history(&[proof]);
                    push_history(&[proof, Vote::Skip(view)]);
                }
            }
            extended_histories
        })
    }

    /// Lists the votes of `view`, also those that `history` does not justify.
    fn list_votes(history: &VoteSet, view: u8) -> Vec<Vote> {
        let mut votes = vec![Vote::Skip(view)];
        let mut parents: Vec<Chain> =
            history.iter_parents().filter(|parent| parent.get_view() < view).collect();
        // This parent is valid, but never prepared.
        parents.extend(
            (view > 1)
                .then(|| history.iter_proposals(view - 1).next())
                .flatten()
                .map(|block| block.get_parent().extend(view - 1, 2)),
        );
        votes.extend(
            parents
                .iter()
                .flat_map(|parent| [1, 2].map(|variant| Vote::Prepare(parent.extend(view, variant)))),
        );
        let prepared = history.iter_parents().find(|block| block.get_view() == view);
        votes.extend(prepared.or_else(|| history.iter_proposals(view).next()).map(Vote::Commit));
        votes
    }
}

impl Model for ConformanceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let process = Arc::new(Process::start(DurableState::default()));
        let replica = Replica { phase: Phase::Querying, log: Log::default() };
        let build_state = |history| State {
            history,
            replica,
            synced_log: replica.log,
            process: process.clone(),
            is_different: false,
        };
        self.list_histories().into_iter().map(build_state).collect()
    }

    fn actions(&self, State { history, replica, is_different, .. }: &State, actions: &mut Vec<Action>) {
        if *is_different {
            return;
        }
        let proof_view = replica.log.proof_view;
        for vote in (1..=self.views + 1).flat_map(|view| Self::list_votes(history, view)) {
            // A commit vote in a view without a prepare proof needs the history to reach that view.
            if vote.get_view() <= self.views || !matches!(vote, Vote::Commit(_)) {
                actions.push(Action::Cast(vote));
            }
            if vote.get_view() == proof_view + 1 + u8::from(!matches!(vote, Vote::Commit(_))) {
                actions.push(Action::CastEarly(vote));
            }
        }
        actions.extend([Disk::Intact, Disk::Old, Disk::Copy, Disk::Empty].map(Action::Restart));
        for view in proof_view..=self.views {
            for peer_count in THRESHOLD - 2..=THRESHOLD {
                actions.extend([Path::Floor, Path::Resume].map(|path| Action::Query(path, view, peer_count)));
            }
            actions.push(Action::CatchUp(view));
        }
        actions.push(Action::SkipAhead(proof_view + 3));
        actions.extend(history.iter_parents().map(Action::Finalize));
        actions.extend(
            history
                .iter_parents()
                .filter(|&block| find_closed_block(block).is_none())
                .map(Action::AdvanceRoot),
        );
        if self.handover {
            actions.extend([
                Action::Report,
                Action::Enter(Entry::Restart),
                Action::Enter(Entry::FirstProcess),
            ]);
            actions.extend(replica.log.has_reported.then_some(Action::Enter(Entry::Listed)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut step = Step {
            rules: Rules { validator_count: 4, weakening: self.weakening },
            history: &state.history,
            replica: state.replica,
            synced_log: state.synced_log,
            process: Process::clone(&state.process),
        };
        let is_equal = match action {
            Action::Cast(vote) => step.cast_vote(vote),
            Action::Restart(disk) => step.restart(disk),
            Action::Query(path, view, peer_count) => step.answer_query(path, view, peer_count),
            Action::CatchUp(view) => step.catch_up(view),
            Action::Report => step.make_report(),
            Action::Enter(entry) => step.enter_epoch(entry),
            // The replica has no such steps, so the search goes on only to report a difference.
            Action::CastEarly(vote) if step.process.request_vote(vote).is_empty() => return None,
            Action::SkipAhead(view) if step.skip_ahead(view) => return None,
            Action::Finalize(block) if step.finalize_block(block) => return None,
            Action::AdvanceRoot(block) if step.advance_root(block) => return None,
            Action::CastEarly(_) | Action::SkipAhead(_) | Action::Finalize(_) | Action::AdvanceRoot(_) => {
                false
            }
        };
        let is_different = !(is_equal && step.has_equal_states());
        let Step { replica, synced_log, process, .. } = step;
        Some(State {
            history: state.history.clone(),
            replica,
            synced_log,
            process: Arc::new(process),
            is_different,
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFORMANCE, |_, state: &State| !state.is_different),
            Property::sometimes("a vote above a passed floor", |_, state: &State| {
                state.process.log.floor > View::ZERO
                    && state.process.log.votes.iter().any(|vote| vote.view > state.process.log.floor)
            }),
        ]
    }
}
