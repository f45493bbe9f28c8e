//! Changes of the validator set. Each epoch has its own keys, checker and adversary, which know only its indices.
//!
//! Two parts are idealized. The ceremony is a dealer, whose result each validator learns soon after a chosen block. A
//! joiner gets the history of the ended epochs in one step, as if it had followed the chain.

use std::{rc::Rc, sync::Arc};

use parking_lot::{Mutex, RwLock};
use rand::RngExt;
use tiercert_crypto::{Claim, Scheme};
use tiercert_protocol::{EpochSource, FullProof, Input, NextEpoch, NodeIdentity, Start};
use tiercert_types::{
    Epoch, EpochInfo, EpochStart, Height, Level, Parameters, PeerId, Record, ValidatorIndex, View,
};

use super::{Event, Process, Scheduled, Simulation};
use crate::{
    Config, Counters, MILLISECOND, NodeId, ProcessId, adversary::Adversary, checker::Checker, config::Keys,
    costs::MeteredScheme,
};

/// The longest time from a block until a validator has evaluated the ceremony in it.
const MAX_EVALUATION_US: u64 = 1000 * MILLISECOND;
/// The longest time from the first entry into an epoch until a running joiner has its history.
const MAX_JOIN_DELAY_US: u64 = 100 * MILLISECOND;

pub(crate) struct EpochState {
    pub keys: Rc<Keys>,
    /// By validator index.
    pub nodes: Vec<NodeId>,
    pub checker: Checker,
    pub adversary: Adversary,
    /// The height from which the change to this epoch is ready.
    ready_height: Height,
}

impl EpochState {
    /// `config` lists only the members, by their indices.
    pub fn new(config: &Config, keys: Keys, nodes: Vec<NodeId>, seed: u64) -> Self {
        let keys = Rc::new(keys);
        let (checker, adversary) =
            (Checker::new(config, keys.clone()), Adversary::new(config, keys.clone(), seed));
        Self { keys, nodes, checker, adversary, ready_height: Height::ZERO }
    }

    pub fn find_index(&self, node: NodeId) -> Option<ValidatorIndex> {
        // Most simulations have only the genesis, in which both numbers are equal.
        if self.nodes.get(node.as_usize()) == Some(&node) {
            return Some(node);
        }
        self.nodes.iter().position(|&other| other == node).map(ValidatorIndex::from_usize)
    }
}

/// What the processes know of each epoch.
#[derive(Default)]
pub(crate) struct EpochRegistry {
    pub schemes: Vec<Vec<Arc<dyn Scheme>>>,
    /// From epoch 1 on.
    pub starts: Vec<Arc<EpochStart>>,
}

pub(crate) struct NodeEpochs {
    pub peer_id: PeerId,
    pub registry: Arc<RwLock<EpochRegistry>>,
    pub meter: Arc<Mutex<Counters>>,
}

impl EpochSource for NodeEpochs {
    fn find_identity(&self, info: &Arc<EpochInfo>) -> Option<NodeIdentity> {
        let index = info.find_index(self.peer_id)?;
        let scheme = self.registry.read().schemes[info.epoch.0 as usize][index].clone();
        Some(NodeIdentity { index, scheme: Arc::new(MeteredScheme { scheme, meter: self.meter.clone() }) })
    }

    fn read_start(&self, epoch: Epoch) -> Option<Arc<EpochStart>> {
        self.registry.read().starts.get(epoch.0 as usize - 1).cloned()
    }

    fn verify_proof(
        &self,
        epoch: Epoch,
        FullProof { preliminary, full, block_id }: &FullProof,
    ) -> Option<bool> {
        let (registry, statement) = (self.registry.read(), block_id.to_statement());
        let schemes = &registry.schemes[epoch.0 as usize];
        let claims = [Claim::Aggregate(&statement, preliminary), Claim::Group(&statement, &full.signature)];
        Some(
            preliminary.signers.count() >= tiercert_types::get_threshold(schemes.len())
                && schemes[0].verify(&claims),
        )
    }
}

impl Simulation {
    /// The latest epoch that any validator has entered.
    pub fn get_epoch(&self) -> usize {
        self.registry.read().starts.len()
    }

    pub(crate) fn get_current(&self) -> &EpochState {
        &self.epochs[self.get_epoch()]
    }

    pub(crate) fn get_current_mut(&mut self) -> &mut EpochState {
        let epoch = self.get_epoch();
        &mut self.epochs[epoch]
    }

    /// The epoch that `process` is in, or that its log is in if it is down.
    pub fn get_process_epoch(&self, process: ProcessId) -> usize {
        let process = &self.processes[process];
        process.instance.as_ref().map_or(process.disk.state.epoch.0 as usize, |instance| instance.epoch)
    }

    /// The index of `process` in that epoch, if it is a member.
    pub fn find_index(&self, process: ProcessId) -> Option<ValidatorIndex> {
        self.epochs[self.get_process_epoch(process)].find_index(self.processes[process].node)
    }

    /// The first process of each validator of the latest entered epoch, by index.
    pub fn list_members(&self) -> Vec<ProcessId> {
        self.get_current().nodes.iter().map(|node| node.as_usize()).collect()
    }

    /// Makes a change ready at the next block. `members` become the validators, in this order.
    pub fn start_change(&mut self, members: &[ProcessId], parameters: Parameters) {
        assert_eq!(self.epochs.len(), self.get_epoch() + 1, "the previous change is in progress");
        members.iter().for_each(|&process| self.confirm_joiner(process));
        self.add_epoch(members, parameters, Height(self.get_chain().len() as u64 + 1));
    }

    /// Replaces any change in progress by the epoch that follows a forced last block. No validator is told of it.
    pub(super) fn add_forced_epoch(&mut self) {
        let epoch_count = self.get_epoch() + 1;
        if self.epochs.get(epoch_count).is_none_or(|next| next.ready_height != Height::MAX) {
            self.epochs.truncate(epoch_count);
            self.registry.write().schemes.truncate(epoch_count);
            self.add_epoch(
                &self.list_members(),
                self.get_current().keys.info.parameters.clone(),
                Height::MAX,
            );
        }
    }

    fn add_epoch(&mut self, members: &[ProcessId], parameters: Parameters, ready_height: Height) {
        assert!(!self.config.uses_bls, "only the mock scheme deals keys for later epochs");
        let nodes = Vec::from_iter(members.iter().map(|&process| self.processes[process].node));
        let config = Config { seed: self.rng.random(), parameters, ..self.config.select_members(&nodes) };
        let keys = Keys::for_epoch(&config, self.genesis.chain_id, Epoch(self.epochs.len() as u64), &nodes);
        self.registry.write().schemes.push(keys.schemes.clone());
        self.epochs
            .push(EpochState { ready_height, ..EpochState::new(&config, keys, nodes, self.rng.random()) });
    }

    /// A final block that covers a nonce of a running non-member clears the marks of its log, after which it attests.
    fn confirm_joiner(&mut self, process: ProcessId) {
        let last_slot = self.get_chain().last().map_or(0, |block| block.header.slot);
        let is_member = self
            .get_current()
            .find_index(self.processes[process].node)
            .or(self.find_index(process))
            .is_some();
        let Process { disk, instance: Some(instance), .. } = &mut self.processes[process] else { return };
        if !is_member && instance.started_at_us < last_slot * self.config.block_interval_ms * MILLISECOND {
            disk.append(Record::Floor(View::ZERO));
            disk.sync(disk.get_appended_count());
        }
    }

    /// Tells `process` of the change that is ready at its full height, once.
    pub(crate) fn announce_change(&mut self, process: ProcessId) {
        let Some(instance) = &mut self.processes[process].instance else { return };
        if let Some(next) = self.epochs.get(instance.epoch + 1)
            && instance.heights[Level::Full as usize] >= next.ready_height
            && !std::mem::replace(&mut instance.knows_change, true)
        {
            let input = Input::NextEpoch(NextEpoch::new(next.keys.info.clone(), next.ready_height));
            let time_us = self.now_us + self.rng.random_range(0..=MAX_EVALUATION_US);
            self.schedule(time_us, process, Event::Input(input));
        }
    }

    /// Follows the supervisor of `process` into the epoch of `start`.
    pub(super) fn record_entry(&mut self, process: ProcessId, start: &EpochStart) {
        let epoch = start.info.epoch.0 as usize;
        if epoch > self.get_epoch() {
            self.begin_epoch(start);
        }
        let injector = self.build_injector(process, epoch);
        let instance = self.get_instance(process);
        (instance.epoch, instance.knows_change, instance.injector) = (epoch, false, injector);
        let (started_at_us, process_state) = (instance.started_at_us, &self.processes[process]);
        let mut log = process_state.disk.state.clone();
        log.apply(&Record::EpochStart(self.registry.read().starts[epoch - 1].clone()));
        if let Some(index) = self.epochs[epoch].find_index(process_state.node) {
            self.epochs[epoch].checker.record_start(index, &log, started_at_us);
        } else {
            // A leaver follows the chain, and a later epoch may list it again.
            self.push_scheduled(self.now_us + MAX_JOIN_DELAY_US, Scheduled::Join { process });
        }
    }

    fn begin_epoch(&mut self, start: &EpochStart) {
        let [.., previous, next] = &mut self.epochs[..] else { unreachable!("start_change added the epoch") };
        next.checker.continue_from(&mut previous.checker, &start.last_header, |index| {
            next.nodes.iter().position(|&node| node == previous.nodes[index]).map(ValidatorIndex::from_usize)
        });
        next.adversary.set_tactics(previous.adversary.get_tactics());
        self.registry
            .write()
            .starts
            .push(Arc::new(EpochStart { info: next.keys.info.clone(), ..start.clone() }));
        for process in 0..self.processes.len() {
            let time_us = self.now_us + self.rng.random_range(0..=MAX_JOIN_DELAY_US);
            self.push_scheduled(time_us, Scheduled::Join { process });
        }
    }

    /// Makes `process` a validator if it is running, is no member of its epoch, and is one of the latest epoch.
    pub(crate) fn try_join(&mut self, process: ProcessId) {
        let is_joiner = self.find_index(process).is_none()
            && self.get_current().find_index(self.processes[process].node).is_some();
        let Some(instance) = self.processes[process]
            .instance
            .take_if(|instance| is_joiner && instance.paused_events.is_none())
        else {
            return;
        };
        let starts = self.registry.read().starts[instance.epoch..].to_vec();
        for start in starts {
            let first_index = self.processes[process].disk.blocks.len();
            for stored in &self.stored_blocks[first_index..start.last_header.height as usize] {
                self.processes[process].disk.append(Record::Final(stored.clone()));
            }
            self.processes[process].disk.append(Record::EpochStart(start));
        }
        let disk = &mut self.processes[process].disk;
        disk.sync(disk.get_appended_count());
        let last_slot = disk.blocks.last().expect("an epoch has a last block").block.header.slot;
        let has_final_nonce =
            instance.started_at_us < last_slot * self.config.block_interval_ms * MILLISECOND;
        self.start_instance(
            process,
            if has_final_nonce { Start::FirstProcess } else { Start::Restart },
            instance.started_at_us,
        );
    }
}
