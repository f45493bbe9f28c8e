//! The `[[changes]]` entries of a scenario, and the validator sets that follow from them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tiercert_types::get_fault_bound;

use super::{Group, Scenario, Target};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// When the approvals are submitted, counted from the end of the warm-up. The previous change delays that.
    pub at_s: f64,
    /// The size of the new set.
    pub validators: usize,
    /// How many validators leave in favour of new ones, besides those that a smaller set loses.
    #[serde(default)]
    pub replace: usize,
    /// The part of the new set that may miss the ceremony. It sets `min_attestations`, which is at least t'.
    #[serde(default)]
    pub max_absent_fraction: f64,
}

impl Change {
    pub(crate) fn get_min_attestations(&self) -> Option<usize> {
        let absent_count = (self.max_absent_fraction * self.validators as f64).round() as usize;
        (absent_count > 0).then(|| self.validators - absent_count.min(get_fault_bound(self.validators)))
    }
}

/// The nodes with keys: first the validators of the genesis, and then the joiners of each change.
pub(crate) struct Rosters {
    /// The region of each node.
    pub regions: Vec<usize>,
    /// The nodes of each epoch, by validator index. Each list ascends.
    pub members: Vec<Vec<u32>>,
}

impl Rosters {
    /// Starts an epoch with `region_sizes`. The oldest members of a region leave first, and the regions take turns
    /// in the `replaced_count` replacements.
    fn add_epoch(&mut self, region_sizes: &[usize], replaced_count: usize) {
        let mut remaining = vec![VecDeque::new(); region_sizes.len()];
        for &node in self.members.last().into_iter().flatten() {
            remaining[self.regions[node as usize]].push_back(node);
        }
        for (nodes, &size) in remaining.iter_mut().zip(region_sizes) {
            nodes.drain(..nodes.len().saturating_sub(size));
        }
        let mut pending_count = replaced_count.min(remaining.iter().map(VecDeque::len).sum());
        let mut turns = (0..region_sizes.len()).cycle();
        while pending_count > 0 {
            pending_count -=
                usize::from(turns.next().and_then(|region| remaining[region].pop_front()).is_some());
        }
        let mut members = Vec::from_iter(remaining.iter().flatten().copied());
        members.sort_unstable();
        for (region, &size) in region_sizes.iter().enumerate() {
            for _ in remaining[region].len()..size {
                members.push(self.regions.len() as u32);
                self.regions.push(region);
            }
        }
        self.members.push(members);
    }

    /// Returns the nodes among which a fault with `target` draws, whatever its `region`, `host` and `role` are.
    pub fn list_candidates(&self, target: &Target, [follower_count, archive_count]: [usize; 2]) -> Vec<u32> {
        let keyed_count = self.regions.len() as u32;
        let is_member = |epoch: usize, node: &u32| self.members[epoch].binary_search(node).is_ok();
        let mut nodes = Vec::from_iter(0..keyed_count);
        let first_archive = keyed_count + follower_count as u32;
        match target.group {
            Some(Group::Followers) => nodes = (keyed_count..first_archive).collect(),
            Some(Group::Archives) => nodes = (first_archive..).take(archive_count).collect(),
            Some(Group::Joiners) => nodes.retain(|node| !is_member(0, node)),
            Some(Group::Leavers) => nodes.retain(|node| !is_member(self.members.len() - 1, node)),
            None => {}
        }
        nodes.retain(|node| target.epoch.is_none_or(|epoch| is_member(epoch, node)));
        nodes
    }

    /// Returns the size of the set whose f applies to `target`: that of its `epoch`, or else the smallest.
    pub fn get_reference_size(&self, target: &Target) -> usize {
        let sizes = self.members.iter().map(Vec::len);
        target.epoch.map_or(sizes.fold(usize::MAX, usize::min), |epoch| self.members[epoch].len())
    }
}

impl Scenario {
    pub(crate) fn plan_rosters(&self) -> Rosters {
        let mut rosters = Rosters { regions: Vec::new(), members: Vec::new() };
        rosters.add_epoch(&self.get_region_sizes(), 0);
        for change in &self.changes {
            rosters.add_epoch(&self.distribute_validators(change.validators), change.replace);
        }
        rosters
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joiners_follow_the_weights_and_the_oldest_members_leave() {
        let text = "validators = 4
            regions = [{ name = 'a', weight = 3 }, { name = 'b' }]
            changes = [
                { at_s = 1, validators = 8 },
                { at_s = 2, validators = 8, replace = 3 },
                { at_s = 3, validators = 4 },
                { at_s = 4, validators = 4, replace = 4 },
            ]";
        let rosters = Scenario::parse(text, &[]).unwrap().plan_rosters();
        assert_eq!(rosters.regions, [0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 1, 0, 0, 0, 1]);
        let expected: [&[u32]; 5] = [
            &[0, 1, 2, 3],
            &[0, 1, 2, 3, 4, 5, 6, 7],
            &[2, 4, 5, 6, 7, 8, 9, 10],
            &[6, 8, 9, 10],
            &[11, 12, 13, 14],
        ];
        assert_eq!(rosters.members, expected);
        let list_candidates =
            |group, epoch| rosters.list_candidates(&Target { group, epoch, ..Target::default() }, [2, 1]);
        assert_eq!(list_candidates(Some(Group::Joiners), Some(1)), [4, 5, 6, 7]);
        assert_eq!(list_candidates(Some(Group::Leavers), None), Vec::from_iter(0..11));
        assert_eq!(list_candidates(Some(Group::Followers), None), [15, 16]);
        assert_eq!(list_candidates(Some(Group::Archives), None), [17]);
    }
}
