//! Which node has which validator index in each epoch.
//!
//! A node is a process, with its directory, ports, region and faults. Its `u32` index never changes, and is what plans,
//! events and summaries name. Certificates and diagnostics name a [`ValidatorIndex`] within one epoch. The two are
//! equal only in epoch 0.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, ensure};
use tiercert_storage::Owner;
use tiercert_types::{Epoch, EpochProof, Genesis, PublicKey, ValidatorIndex, development::Diagnostics};

/// The validators of one epoch.
#[derive(Clone)]
pub(crate) struct ValidatorSet {
    /// The node of each validator index.
    nodes: Vec<u32>,
}

impl ValidatorSet {
    pub fn for_genesis(validator_count: usize) -> Self {
        Self { nodes: (0..validator_count as u32).collect() }
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = u32> {
        self.nodes.iter().copied()
    }

    pub fn find_index(&self, node: u32) -> Option<ValidatorIndex> {
        self.nodes.iter().position(|&other| other == node).map(ValidatorIndex::from_usize)
    }

    pub fn contains(&self, node: u32) -> bool {
        self.nodes.contains(&node)
    }

    pub fn get_threshold(&self) -> usize {
        tiercert_types::get_threshold(self.nodes.len())
    }

    pub fn get_fault_bound(&self) -> usize {
        tiercert_types::get_fault_bound(self.nodes.len())
    }
}

#[derive(Clone)]
pub(crate) struct Membership {
    nodes_by_key: HashMap<PublicKey, u32>,
    /// By node. A node without keys has no entry.
    owners: HashMap<u32, Owner>,
    /// By epoch, and never empty.
    sets: Vec<ValidatorSet>,
}

impl Membership {
    /// `joiner_keys` has the vote key of each node outside the genesis that has keys.
    pub fn new(genesis: &Genesis, joiner_keys: &BTreeMap<u32, PublicKey>) -> Self {
        let genesis_keys = (0..).zip(genesis.validators.iter().map(|validator| validator.vote_key));
        let keys = genesis_keys.chain(joiner_keys.iter().map(|(&node, &key)| (node, key)));
        Self {
            nodes_by_key: keys.clone().map(|(node, key)| (key, node)).collect(),
            owners: keys.map(|(node, key)| (node, Owner::from_vote_key(genesis, &key))).collect(),
            sets: vec![ValidatorSet::for_genesis(genesis.validators.len())],
        }
    }

    /// Returns whether the epoch is new. It does not verify `proof`.
    pub fn add_epoch(&mut self, proof: &EpochProof) -> anyhow::Result<bool> {
        let epoch = proof.epoch;
        if self.find_set(epoch).is_some() {
            return Ok(false);
        }
        ensure!(epoch.0 == self.sets.len() as u64, "epoch {epoch} follows epoch {}", self.sets.len() - 1);
        ensure!(!proof.vote_keys.is_empty(), "epoch {epoch} has no validator");
        let nodes = proof.vote_keys.iter().map(|key| {
            let node = self.nodes_by_key.get(key).copied();
            node.with_context(|| {
                format!("epoch {epoch} has the vote key {key}, which no node of this run has")
            })
        });
        self.sets.push(ValidatorSet { nodes: nodes.collect::<anyhow::Result<_>>()? });
        Ok(true)
    }

    pub fn find_set(&self, epoch: Epoch) -> Option<&ValidatorSet> {
        self.sets.get(usize::try_from(epoch.0).ok()?)
    }

    pub fn get_latest_set(&self) -> &ValidatorSet {
        self.sets.last().expect("epoch 0 has a set")
    }

    pub fn get_latest_epoch(&self) -> Epoch {
        Epoch(self.sets.len() as u64 - 1)
    }

    /// Whether `node` was a member, and is none of the latest epoch.
    pub fn has_left(&self, node: u32) -> bool {
        let (latest, earlier) = self.sets.split_last().expect("epoch 0 has a set");
        earlier.iter().any(|set| set.contains(node)) && !latest.contains(node)
    }

    pub fn iter_sets(&self) -> impl Iterator<Item = (Epoch, &ValidatorSet)> {
        (0..).map(Epoch).zip(&self.sets)
    }

    /// Returns the identity under which the log of `node` opens.
    pub fn get_owner(&self, node: u32) -> Owner {
        self.owners.get(&node).copied().unwrap_or(Owner::Follower)
    }

    /// Replaces the validator indices of the roles, the blamed validators and the traced proposers with node indices.
    /// Returns `None` if the epoch of `diagnostics` is not yet known.
    pub fn translate_diagnostics(&self, mut diagnostics: Diagnostics) -> Option<Diagnostics> {
        let Diagnostics { epoch, statistics, roles, traces } = &mut diagnostics;
        let nodes = &self.find_set(*epoch)?.nodes;
        let translate_index =
            |index: &mut u32| nodes.get(*index as usize).map(|&node| *index = node).is_some();
        for indices in [
            &mut roles.proposers,
            &mut roles.aggregators,
            &mut roles.combiners,
            &mut roles.mergers,
            &mut roles.relays,
            &mut statistics.blamed,
        ] {
            indices.retain_mut(translate_index);
        }
        traces.retain_mut(|trace| translate_index(&mut trace.proposer));
        Some(diagnostics)
    }
}

#[cfg(test)]
mod tests {
    use tiercert_crypto::testing::TestChain;
    use tiercert_types::development::BlockTrace;

    use super::*;

    #[test]
    fn diagnostics_are_translated_by_the_epoch_of_their_sender() {
        let mut membership = Membership::new(&TestChain::new(4, 1).genesis, &BTreeMap::new());
        membership.sets.push(ValidatorSet { nodes: vec![3, 2, 1, 0] });
        for (epoch, expected_node) in [(0, Some(1)), (1, Some(2)), (2, None)] {
            let mut diagnostics = Diagnostics { epoch: Epoch(epoch), ..Diagnostics::default() };
            (diagnostics.roles.combiners, diagnostics.statistics.blamed) = (vec![1], vec![1]);
            diagnostics.traces.push(BlockTrace { proposer: 1, ..BlockTrace::default() });
            let nodes = (membership.translate_diagnostics(diagnostics)).map(|result| {
                [result.roles.combiners[0], result.statistics.blamed[0], result.traces[0].proposer]
            });
            assert_eq!(nodes, expected_node.map(|node| [node; 3]));
        }
    }

    #[test]
    fn each_kind_of_node_has_its_log_owner() {
        let (genesis, key) = (TestChain::new(4, 1).genesis, PublicKey::default());
        let membership = Membership::new(&genesis, &[(5, key)].into());
        let expected = [ValidatorIndex(3).into(), Owner::Follower, Owner::from_vote_key(&genesis, &key)];
        assert_eq!([3, 4, 5].map(|node| membership.get_owner(node)), expected);
    }
}
