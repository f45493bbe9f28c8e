//! The immutable values that all parts of a validator share.

use std::sync::Arc;

use tiercert_consensus::{Schedule, SlotSchedule};
use tiercert_types::{Epoch, EpochInfo, Hash, Parameters, Statement, ValidatorIndex, get_fault_bound};

use crate::{identity::ChainIdentity, topology::Topology};

pub struct Config {
    pub chain_id: Hash,
    pub slots: SlotSchedule,
    pub initial_app_height: Option<u64>,
    pub min_rule_size: usize,
    pub epoch: Epoch,
    pub validator_count: usize,
    pub threshold: usize,
    pub share_width: usize,
    pub parameters: Parameters,
    pub topology: Arc<Topology>,
    pub schedule: Schedule,
    /// This validator, its shard and its region.
    pub index: ValidatorIndex,
    pub shard: usize,
    pub region: usize,
}

impl Config {
    pub fn get_max_transaction_count(&self) -> usize {
        self.slots.get_max_transaction_count(self.parameters.max_transactions_per_second)
    }

    pub fn new(chain: ChainIdentity, validators: &EpochInfo, index: ValidatorIndex) -> Self {
        let topology = Arc::new(Topology::new(&chain.chain_id, validators, chain.min_rule_size));
        let view_ms = chain.slots.interval_ms.max(2 * validators.parameters.max_delay_ms);
        Self {
            schedule: Schedule::new(topology.proposer_order.clone(), validators.get_threshold(), view_ms),
            chain_id: chain.chain_id,
            slots: chain.slots,
            initial_app_height: chain.initial_app_height,
            min_rule_size: chain.min_rule_size,
            epoch: validators.epoch,
            validator_count: validators.members.len(),
            threshold: validators.get_threshold(),
            share_width: validators.share_width,
            parameters: validators.parameters.clone(),
            index,
            shard: topology.get_shard(index),
            region: topology.get_region(index),
            topology,
        }
    }

    pub fn get_fault_bound(&self) -> usize {
        get_fault_bound(self.validator_count)
    }

    /// The number of signers that make a certificate for `statement`.
    pub fn get_quorum(&self, statement: &Statement) -> usize {
        match statement {
            Statement::Store { .. } => self.get_fault_bound() + 1,
            _ => self.threshold,
        }
    }

    pub fn get_shard_members(&self) -> &[ValidatorIndex] {
        &self.topology.shards[self.shard].members
    }

    pub fn get_cell_members(&self) -> &[ValidatorIndex] {
        &self.topology.cells[self.topology.get_cell(self.index)].members
    }

    /// Whether `peer` is another validator of this region on the same host, and that host has cells of its own.
    pub fn shares_host(&self, peer: ValidatorIndex) -> bool {
        let topology = &self.topology;
        peer != self.index
            && topology.get_host(peer) == topology.get_host(self.index)
            && self.is_region_member(peer)
            && topology.is_host_cell(topology.get_cell(self.index))
    }

    pub fn is_region_member(&self, validator: ValidatorIndex) -> bool {
        self.topology.get_region(validator) == self.region
    }

    pub fn is_shard_member(&self, validator: ValidatorIndex) -> bool {
        self.topology.get_shard(validator) == self.shard
    }
}

#[cfg(test)]
impl Config {
    /// Validator 0 of `validator_count` validators in one region, with the default parameters.
    pub fn for_test(validator_count: usize) -> Arc<Self> {
        let member = tiercert_types::Member { region: "a".into(), host: "host".into(), ..Default::default() };
        let validators = EpochInfo {
            epoch: Epoch::ZERO,
            members: vec![member; validator_count],
            protocol_version: tiercert_types::FIRST_PROTOCOL_VERSION,
            group_key: Default::default(),
            share_width: 1,
            parameters: Parameters::default(),
            retain_blocks: None,
        };
        let slots = SlotSchedule { origin_ms: 0, interval_ms: 500 };
        Arc::new(Self::new(
            ChainIdentity { chain_id: Hash::default(), slots, initial_app_height: None, min_rule_size: 0 },
            &validators,
            ValidatorIndex(0),
        ))
    }
}
