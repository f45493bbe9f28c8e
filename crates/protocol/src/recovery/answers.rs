//! The verified results of surveys, and the path of the restart rule that they allow.
//!
//! Every signer of a result has checked that its root covers a nonce of its present process. So all of them were
//! running at the instant at which that root was first computed, and answered after it. The second path needs t-1
//! such peers. Otherwise they could have had old disks one after the other, each within the fault bound.

use std::collections::VecDeque;

use tiercert_consensus::RecoveryEvent;
use tiercert_types::{Bitmap, View};

use crate::{config::Config, message::Condition};

/// Earlier results are dropped.
const MAX_RESULT_COUNT: usize = 8;

/// The peers that have signed one state.
pub struct StateGroup {
    pub highest_view: View,
    pub condition: Condition,
    pub peers: Bitmap,
}

/// Which answers count.
#[derive(Clone, Copy)]
pub struct Filter<'a> {
    /// The highest view of which this validator holds a proof.
    pub proved_view: View,
    pub excluded: &'a Bitmap,
}

impl Filter<'_> {
    fn count_peers<'a>(
        &self,
        groups: impl IntoIterator<Item = &'a StateGroup>,
        matches: fn(Condition) -> bool,
    ) -> usize {
        let mut peers = self.excluded.clone();
        for group in groups {
            if group.highest_view <= self.proved_view && matches(group.condition) {
                peers.union_with(&group.peers);
            }
        }
        peers.count() - self.excluded.count()
    }
}

/// More than f peers, which include a correct one.
pub fn get_credible_count(config: &Config) -> usize {
    (config.get_fault_bound() + 1).min(config.threshold - 1)
}

#[derive(Default)]
pub struct Answers {
    /// The latest first.
    results: VecDeque<Vec<StateGroup>>,
}

impl Answers {
    pub fn insert_result(&mut self, groups: Vec<StateGroup>) {
        self.results.truncate(MAX_RESULT_COUNT - 1);
        self.results.push_front(groups);
    }

    /// The first path takes answers from any number of surveys.
    pub fn find_first_path(&self, filter: Filter, config: &Config) -> Option<RecoveryEvent> {
        let peer_count =
            filter.count_peers(self.results.iter().flatten(), |condition| condition != Condition::Recovering);
        (peer_count >= config.threshold).then_some(RecoveryEvent::VotersAnswered { peer_count })
    }

    /// The most peers that were running at one instant, and have answered since.
    pub fn count_simultaneous(&self, filter: Filter) -> usize {
        self.results.iter().map(|groups| filter.count_peers(groups, |_| true)).max().unwrap_or(0)
    }

    /// Whether the latest result shows a correct peer without progress.
    pub fn shows_stall(&self, filter: Filter, config: &Config) -> bool {
        self.results.front().is_some_and(|groups| {
            filter.count_peers(groups, |condition| condition != Condition::Running)
                >= get_credible_count(config)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_group(view: u64, peers: &[u32]) -> StateGroup {
        let peers = Bitmap::from_indices(7, peers.iter().copied());
        StateGroup { highest_view: View(view), condition: Condition::Stalled, peers }
    }

    #[test]
    fn only_the_first_path_joins_results_and_each_needs_proved_views() {
        let (mut answers, config, excluded) =
            (Answers::default(), Config::for_test(7), Bitmap::from_indices(7, [6u32]));
        answers.insert_result(vec![build_group(5, &[1, 2, 6])]);
        answers.insert_result(vec![build_group(5, &[2, 3, 4]), build_group(6, &[5])]);
        let evaluate = |view| {
            let filter = Filter { proved_view: View(view), excluded: &excluded };
            (answers.find_first_path(filter, &config), answers.count_simultaneous(filter))
        };
        assert_eq!(evaluate(5), (None, 3));
        assert_eq!(evaluate(6), (Some(RecoveryEvent::VotersAnswered { peer_count: 5 }), 4));
    }
}
