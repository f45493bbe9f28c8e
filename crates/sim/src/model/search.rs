//! Runs a search, and names the invariants.

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, Expectation, HasDiscoveries, Model};

pub const AGREEMENT: &str = "P1";
pub const CONFORMANCE: &str = "conformance of the voter to the model";
pub const DEADLOCK_FREEDOM: &str = "deadlock freedom";
pub const NO_CONFLICT: &str = "no conflicting quorums in a view";
pub const PROGRESS: &str = "progress";

#[derive(Debug)]
pub struct Outcome {
    pub state_count: usize,
    /// The violated invariant, and the actions that lead to the violation.
    pub counterexample: Option<(&'static str, Vec<String>)>,
    /// The situations that the search is meant to cover, and that it did not reach.
    pub coverage_gaps: Vec<&'static str>,
}

/// Visits every reachable state of `model`, or stops at the first violation.
pub fn check_model<M>(model: M, thread_count: usize) -> Outcome
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>,
    M: Send + Sync + 'static,
{
    let properties = model.properties();
    let builder = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.spawn_bfs().join();
    let mut discoveries = checker.discoveries();
    let mut outcome = Outcome {
        state_count: checker.unique_state_count(),
        counterexample: None,
        coverage_gaps: Vec::new(),
    };
    for property in properties {
        match (property.expectation, discoveries.remove(property.name)) {
            (Expectation::Always, Some(path)) => {
                // The checker may report a path that continues after the violation.
                let steps = path
                    .into_vec()
                    .into_iter()
                    .take_while(|(state, _)| (property.condition)(checker.model(), state));
                let actions = steps.filter_map(|(_, action)| Some(format!("{:?}", action?))).collect();
                outcome.counterexample.get_or_insert((property.name, actions));
            }
            (Expectation::Sometimes, None) => outcome.coverage_gaps.push(property.name),
            _ => {}
        }
    }
    outcome
}
