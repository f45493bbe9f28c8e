//! Adds the answers of a gatherer's subsets into a bounded number of verified groups.

use std::{cmp::Reverse, collections::BTreeMap};

use tiercert_types::{Aggregate, Bitmap, Hash, ValidatorIndex, View};

use crate::{
    keys::Verifier,
    message::{AnswerGroup, Fact, MAX_GROUPS_PER_KIND},
    overlay::outbox::Outbox,
};

pub struct AnswerTally {
    root: Hash,
    min_view: View,
    parts: BTreeMap<Fact, Vec<(ValidatorIndex, Aggregate)>>,
}

impl AnswerTally {
    pub fn new(root: Hash, min_view: View) -> Self {
        Self { root, min_view, parts: BTreeMap::new() }
    }

    /// Takes at most one fact of each kind for each of the `members` for which `sender` answers.
    pub fn insert_groups(&mut self, sender: ValidatorIndex, members: Bitmap, groups: Vec<AnswerGroup>) {
        let mut remaining = vec![members; Fact::KIND_COUNT];
        for AnswerGroup { fact, aggregate } in groups {
            let remaining = &mut remaining[fact.get_kind_index()];
            let matches_view = match fact {
                Fact::State { highest_view, .. } => highest_view >= self.min_view,
                Fact::Recent { view } => view == self.min_view,
                Fact::Unreached { max_count } => Fact::from_unreached_count(max_count as usize) == Some(fact),
                Fact::Clock { .. }
                | Fact::Voter
                | Fact::PartiallyConnectedVoter
                | Fact::VoterWithoutApplication => true,
            };
            if matches_view && !aggregate.signers.is_empty() && aggregate.signers.is_subset(remaining) {
                remaining.subtract(&aggregate.signers);
                self.parts.entry(fact).or_default().push((sender, aggregate));
            }
        }
    }

    /// Returns the largest groups of each kind. States up to `proved_view` come first: in a stalled cluster there
    /// are at most three of them, so faulty signers cannot displace a correct answer with invented views.
    pub fn add_groups(
        &self,
        proved_view: View,
        verifier: &Verifier,
        outbox: &mut Outbox,
    ) -> Vec<AnswerGroup> {
        let proved_view = proved_view.max(self.min_view);
        let mut candidates = Vec::from_iter(&self.parts);
        candidates.sort_by_cached_key(|(fact, parts)| {
            let signer_count: usize = parts.iter().map(|(_, part)| part.signers.count()).sum();
            (
                matches!(fact, Fact::State { highest_view, .. } if *highest_view > proved_view),
                Reverse(signer_count),
            )
        });
        let mut groups = vec![Vec::new(); Fact::KIND_COUNT];
        for (&fact, parts) in candidates {
            let groups = &mut groups[fact.get_kind_index()];
            if groups.len() < MAX_GROUPS_PER_KIND {
                let aggregates = Vec::from_iter(parts.iter().map(|(_, part)| part));
                let sum = verifier.aggregate_answers(&self.root, &fact, &aggregates);
                sum.invalid_parts.iter().for_each(|&index| outbox.blame_signer(parts[index].0));
                groups.extend(sum.aggregate.map(|aggregate| AnswerGroup { fact, aggregate }));
            }
        }
        groups.concat()
    }
}
