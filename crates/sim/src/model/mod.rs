//! An exhaustive model of the voting rules and the restart rule, at n = 4 (t = 3, f = 1).
//!
//! The adversary controls the network, all timeouts and all proposals. A vote is enabled as soon as the
//! proofs that allow it exist, and a validator enters a view at the moment when it votes there. Late commit
//! votes are omitted, because they only certify ancestors of a certified block: P1 holds exactly if all
//! blocks with a commit quorum lie on one chain. The answers of one recovery are read in one step.
//!
//! P1 is checked beyond the fault bound: in addition to the Byzantine validator, any validator may lose its
//! disk, provided that it does not resume from an old log. Deadlock freedom is checked within the bound.

mod rules;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::{
    rules::Action,
    state::{State, Validator, Vote, VoteSet},
};

pub const AGREEMENT: &str = "P1";
pub const DEADLOCK_FREEDOM: &str = "deadlock freedom";

/// A rule that is removed or relaxed, to show that the check can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakening {
    CommitAfterSkip,
    VoteBeforeSync,
    LowerThreshold,
    NoRestartRule,
    /// The floor is P+1.
    LowerFloor,
    /// The first path takes t-1 answers.
    FewerAnswers,

    /// After the second path, commit votes are cast in views that the answers prove to have ended.
    ResumeInPastViews,
    /// An old log is resumed although the Byzantine validator has used up the fault bound.
    ExceedFaultBound,
    /// A vote is durable without the proofs that allowed it.
    VolatileProofs,
    /// A validator with an intact log stays below its floor even if the cluster is stalled.
    PermanentFloor,
}

/// The bounds of one exhaustive search.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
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
    /// Let the proposals of one view differ only in their parent, which shrinks the search.
    #[arg(long)]
    pub single_payload: bool,
    /// Also check deadlock freedom, and stay within the fault bound.
    #[arg(long)]
    pub deadlock: bool,
    /// Relax one rule, to see the counterexample.
    #[arg(long, value_enum)]
    pub weakening: Option<Weakening>,
}

#[derive(Debug)]
pub struct Outcome {
    pub state_count: usize,
    /// The violated property, and the actions that lead to the violation.
    pub counterexample: Option<(&'static str, Vec<String>)>,
}

impl Bounds {
    /// Visits every reachable state, or stops at the first violation.
    pub fn check(self, thread_count: usize) -> Outcome {
        let builder = self.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
        let checker = builder.spawn_bfs().join();
        let counterexample = checker.discoveries().into_iter().next().map(|(property, path)| {
            (property, path.into_actions().iter().map(|action| format!("{action:?}")).collect())
        });
        Outcome { state_count: checker.unique_state_count(), counterexample }
    }
}

impl Model for Bounds {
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
        self.apply(&mut state, action);
        self.prune_votes(&mut state);
        state.validators.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, state: &State| {
                let iter_final = || {
                    let certificates = state.certificates.iter();
                    certificates
                        .filter_map(|vote| if let Vote::Commit(block) = vote { Some(block) } else { None })
                };
                iter_final().zip(iter_final().skip(1)).all(|(lower, higher)| lower.is_prefix_of(higher))
            }),
            Property::always(DEADLOCK_FREEDOM, |bounds: &Self, state| {
                !bounds.deadlock || bounds.can_finalize(state)
            }),
        ]
    }
}
