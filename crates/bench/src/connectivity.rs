//! Which nodes can reach a quorum under a set of faults.

use std::collections::{HashMap, HashSet};

use crate::{
    membership::ValidatorSet,
    scenario::{Direction, Fault},
};

/// A validator whose clock is wrong by no more than this must serve as any other.
pub(crate) const MAX_CLOCK_ERROR_US: i64 = 1_000_000;

/// What a fault does to the links of its targets.
#[derive(Clone, Copy)]
pub(crate) enum Effect {
    Halt,
    Partition(Direction),
}

impl Effect {
    pub fn from_fault(fault: &Fault) -> Option<Self> {
        match fault.kind {
            kind if kind.halts_process() => Some(Self::Halt),
            kind if kind.is_partition() => Some(Self::Partition(fault.direction.unwrap_or_default())),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reachability {
    Halted,
    /// It runs, and either there is no quorum or no message of the quorum reaches it.
    CutOff,
    /// It receives from a quorum. It may be unable to send.
    Connected,
}

pub(crate) struct Connectivity {
    /// Whether t running validators reach each other.
    pub has_quorum: bool,
    /// By node.
    pub reachabilities: Vec<Reachability>,
    /// By node: whether it runs, and no partition separates it from a quorum in either direction. A validator that cannot
    /// send may refuse requests, and a leaver follows the chain through its peers.
    pub quorum_side_flags: Vec<bool>,
}

impl Connectivity {
    pub fn compute<'a>(
        node_count: usize,
        set: &ValidatorSet,
        effects: impl IntoIterator<Item = (Effect, &'a [u32])>,
    ) -> Self {
        // A running node has the list of the partitions that target it. Equal lists reach each other.
        let (mut sides, mut directions) = (vec![Some(Vec::new()); node_count], Vec::new());
        for (effect, targets) in effects {
            match effect {
                Effect::Halt => targets.iter().for_each(|&target| sides[target as usize] = None),
                Effect::Partition(direction) => {
                    for &target in targets {
                        sides[target as usize].iter_mut().for_each(|side| side.push(directions.len()));
                    }
                    directions.push(direction);
                }
            }
        }
        let mut side_sizes = HashMap::<&Vec<usize>, usize>::new();
        let member_sides = set.iter_nodes().filter_map(|node| sides[node as usize].as_ref());
        member_sides.for_each(|side| *side_sizes.entry(side).or_default() += 1);
        let quorum = side_sizes.into_iter().find(|(_, size)| *size >= set.get_threshold());
        let receives_from = |side: &[usize], sender_side: &[usize]| {
            directions.iter().enumerate().all(|(partition, &direction)| {
                match (sender_side.contains(&partition), side.contains(&partition)) {
                    (false, true) => direction == Direction::Outbound,
                    (true, false) => direction == Direction::Inbound,
                    _ => true,
                }
            })
        };
        let members = HashSet::<u32>::from_iter(set.iter_nodes());
        let reachabilities = sides.iter().zip(0..).map(|(side, node)| match (side, quorum) {
            (None, _) => Reachability::Halted,
            // No partition cuts the HTTP connections through which any other node follows the chain.
            (Some(side), Some((quorum_side, _)))
                if !members.contains(&node) || receives_from(side, quorum_side) =>
            {
                Reachability::Connected
            }
            _ => Reachability::CutOff,
        });
        let quorum_side_flags =
            sides.iter().map(|side| quorum.is_some_and(|(own, _)| side.as_ref() == Some(own)));
        Self {
            has_quorum: quorum.is_some(),
            reachabilities: reachabilities.collect(),
            quorum_side_flags: quorum_side_flags.collect(),
        }
    }

    /// Clears the quorum side flag of each node outside `set` that has `upstreams`, if none of those has that flag.
    pub fn exclude_nodes_without_upstream(&mut self, upstreams: &[Vec<u32>], set: &ValidatorSet) {
        let flags = &mut self.quorum_side_flags;
        for (node, upstreams) in upstreams.iter().enumerate() {
            if !upstreams.is_empty() && !set.contains(node as u32) {
                flags[node] &= upstreams.iter().any(|&upstream| flags[upstream as usize]);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_connectivity(direction: Direction, partitioned: &[u32], killed: &[u32]) -> Connectivity {
        Connectivity::compute(
            10,
            &ValidatorSet::for_genesis(10),
            [(Effect::Partition(direction), partitioned), (Effect::Halt, killed)],
        )
    }

    #[test]
    fn quorum_needs_t_running_validators_on_one_side_of_every_partition() {
        let has_quorum = |partitioned: &[u32], killed: &[u32]| {
            compute_connectivity(Direction::Both, partitioned, killed).has_quorum
        };
        assert!(has_quorum(&[0, 1, 2], &[2]) && has_quorum(&[0, 1, 2, 3, 4, 5, 6], &[9]));
        assert!(!has_quorum(&[0, 1, 2], &[3]) && !has_quorum(&[0, 1, 2, 3], &[]));
    }

    #[test]
    fn validator_is_cut_off_unless_it_receives_from_a_quorum() {
        use Reachability::{Connected, CutOff, Halted};
        let (minority, majority) = (&[0, 1][..], &[1, 2, 3, 4, 5, 6, 7, 8][..]);
        for (direction, partitioned, expected) in [
            (Direction::Both, minority, [CutOff, Halted, Connected]),
            (Direction::Inbound, minority, [CutOff, Halted, Connected]),
            (Direction::Outbound, minority, [Connected, Halted, Connected]),
            (Direction::Inbound, majority, [Connected, Halted, Connected]),
            (Direction::Outbound, majority, [CutOff, Halted, Connected]),
            (Direction::Outbound, &[0, 1, 8, 9], [CutOff, Halted, CutOff]),
        ] {
            let reachabilities = compute_connectivity(direction, partitioned, &[1]).reachabilities;
            assert_eq!(reachabilities[..3], expected, "{direction:?} {partitioned:?}");
        }
    }
}
