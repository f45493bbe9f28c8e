//! Progress under the real proposer schedule, on a network that delivers within the timeouts.
//!
//! One step is one view. Its block becomes final if all correct validators accept one correct proposer and no other.
//! Otherwise the adversary decides. In its own turn it chooses any valid parent and a report, and leaves the block
//! final, or both prepared and skipped, or with a preliminary certificate that it shows to some validators later.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use tiercert_consensus::{Metadata, REPORT_VIEW_COUNT, Schedule};
use tiercert_types::{Bitmap, Header, ValidatorIndex, View, get_fault_bound, get_threshold};

use super::search::PROGRESS;

/// The parameters of one search. It tries every set of f Byzantine validators.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ScheduleModel {
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(4..=16))]
    pub validators: u8,
    #[arg(long, default_value_t = 12)]
    pub views: u8,
    /// Let each valid parent name a proposer, to see the counterexample.
    #[arg(long)]
    pub proposer_by_parent: bool,
}

type Block = (View, Metadata);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    byzantine: Bitmap,
    view: View,
    root: Block,
    /// The blocks that a proposal may extend, by ascending view.
    parents: Vec<Block>,
    /// The final blocks above the root whose certificates only the adversary holds.
    hidden: Vec<Block>,
    /// The number of views since the root last advanced.
    stalled_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Final,
    PreparedAndSkipped,
    HiddenCertificate,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    proposer: ValidatorIndex,
    parent_index: usize,
    report: Bitmap,
    outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Action {
    /// The hidden certificate that some validators get in this view, and the others by its end.
    revealed_index: Option<usize>,
    /// `None` if the view is only skipped.
    proposal: Option<Proposal>,
}

impl ScheduleModel {
    fn build_schedule(&self) -> Schedule {
        let validator_count = self.validators.into();
        Schedule::new(
            ValidatorIndex::iter_all(validator_count).collect(),
            get_threshold(validator_count),
            500,
        )
    }

    fn get_fault_bound(&self) -> usize {
        get_fault_bound(self.validators.into())
    }

    /// The most consecutive turns of `byzantine` validators in the plain rotation.
    fn count_longest_run(&self, byzantine: &Bitmap) -> u64 {
        let is_byzantine = |position: &u32| byzantine.contains(position % u32::from(self.validators));
        byzantine.iter().map(|first| (first..).take_while(is_byzantine).count() as u64).max().unwrap_or(0)
    }

    fn iter_sets(&self) -> impl Iterator<Item = Bitmap> {
        (0..1u32 << self.validators).map(|mask| {
            let indices = (0..u32::from(self.validators)).filter(|index| mask >> index & 1 == 1);
            Bitmap::from_indices(self.validators.into(), indices)
        })
    }

    /// A Byzantine report omits the correct candidates that precede a Byzantine one, in any subset of the views that it
    /// or its child's report can affect.
    fn list_reports(&self, view: View, byzantine: &Bitmap, schedule: &Schedule) -> BTreeSet<Bitmap> {
        let mut reports = BTreeSet::from([Bitmap::full(self.validators.into())]);
        for view in (view + 2).iter_through(view + 1 + REPORT_VIEW_COUNT) {
            for mut report in reports.clone() {
                let passed = schedule.iter_candidates(view).take_while(|&index| !byzantine.contains(index));
                passed.for_each(|index| report.remove(index));
                reports.extend((report.count() >= get_threshold(self.validators.into())).then_some(report));
            }
        }
        reports
    }

    /// Lists what can become of the current view if some validators have the root `revealed`.
    fn list_proposals(&self, state: &State, revealed: Option<&Block>) -> Vec<Option<Proposal>> {
        let schedule = self.build_schedule();
        let anchors =
            if self.proposer_by_parent { &state.parents } else { std::slice::from_ref(&state.root) };
        let get_proposer = |(view, metadata): &Block| schedule.get_proposer(state.view, *view, metadata);
        let proposers: BTreeSet<_> = anchors.iter().chain(revealed).map(get_proposer).collect();
        let is_contested =
            proposers.len() > 1 || proposers.iter().any(|&index| state.byzantine.contains(index));
        let outcomes = [Outcome::Final, Outcome::PreparedAndSkipped, Outcome::HiddenCertificate];
        let mut proposals = Vec::from_iter(is_contested.then_some(None));
        for proposer in proposers {
            let is_byzantine = state.byzantine.contains(proposer);
            let first_index = if is_byzantine { 0 } else { state.parents.len() - 1 };
            let reports = self.list_reports(state.view, &state.byzantine, &schedule).into_iter();
            for report in
                reports.filter(|report| is_byzantine || report.count() == usize::from(self.validators))
            {
                for parent_index in first_index..state.parents.len() {
                    for &outcome in if is_contested { &outcomes } else { &outcomes[..1] } {
                        proposals.push(Some(Proposal {
                            proposer,
                            parent_index,
                            report: report.clone(),
                            outcome,
                        }));
                    }
                }
            }
        }
        proposals
    }
}

impl State {
    fn advance_root(&mut self, root: Block) {
        self.hidden.retain(|(view, _)| *view > root.0);
        (self.root, self.stalled_count) = (root, 0);
    }
}

impl Model for ScheduleModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (schedule, mut states) = (self.build_schedule(), Vec::new());
        let genesis = Metadata::for_genesis(self.validators.into());
        for byzantine in self.iter_sets().filter(|set| set.count() == self.get_fault_bound()) {
            // An earlier period of asynchrony may have left a root whose reports are all steered.
            for view in View(1).iter_through(View(self.views.into())) {
                for report in self.list_reports(view - 1, &byzantine, &schedule) {
                    let [report, parent_report, grandparent_report] = [(); 3].map(|_| report.clone());
                    let root = (view, Metadata { report, parent_report, grandparent_report, ..genesis });
                    let (byzantine, parents) = (byzantine.clone(), vec![root.clone()]);
                    states.push(State {
                        byzantine,
                        view: view + 1,
                        root,
                        parents,
                        hidden: Vec::new(),
                        stalled_count: 0,
                    });
                }
            }
        }
        states
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.view.0 > self.views.into() {
            return;
        }
        for revealed_index in (0..state.hidden.len()).map(Some).chain([None]) {
            let proposals = self.list_proposals(state, revealed_index.map(|index| &state.hidden[index]));
            actions.extend(proposals.into_iter().map(|proposal| Action { revealed_index, proposal }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next =
            State { view: state.view + 1, stalled_count: state.stalled_count + 1, ..state.clone() };
        if let Some(index) = action.revealed_index {
            next.advance_root(state.hidden[index].clone());
        }
        let Some(Proposal { proposer, parent_index, report, outcome }) = action.proposal else {
            return Some(next);
        };
        let header = Header { view: state.view.0, proposer: proposer.0, ..Header::default() };
        let block = (
            state.view,
            self.build_schedule().build_metadata(&state.parents[parent_index].1, &header, report),
        );
        if outcome != Outcome::PreparedAndSkipped {
            next.parents.clear();
        }
        next.parents.push(block.clone());
        match outcome {
            Outcome::Final => next.advance_root(block),
            Outcome::HiddenCertificate => next.hidden.push(block),
            Outcome::PreparedAndSkipped => {}
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROGRESS, |model: &Self, state: &State| {
                state.stalled_count <= REPORT_VIEW_COUNT + model.count_longest_run(&state.byzantine)
            }),
            Property::sometimes("the bound is reached", |model: &Self, state: &State| {
                state.stalled_count == REPORT_VIEW_COUNT + model.count_longest_run(&state.byzantine)
            }),
            Property::sometimes("a view has three valid parents", |_, state: &State| state.parents.len() > 2),
        ]
    }
}
