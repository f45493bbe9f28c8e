//! The faults that a test or a campaign applies to a [`Simulation`], and what it can observe.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use parking_lot::RwLock;
use rand::RngExt;
use tiercert_faults::FaultInjector;
use tiercert_protocol::{
    Admission, BlockId, ChainIdentity, Input, Message, NodeIdentity, Retention, Setup, Start, Supervisor,
    Ticket, Time, Validator,
};
use tiercert_types::{
    Aggregate, Bitmap, Block, ClientId, EpochInfo, FinalBlock, Genesis, GenesisValidator, Hash, Height,
    Level, Parameters, Record, Refusal, State, Statement, Transaction, ValidatorIndex, development::Faults,
};

use crate::{
    DropRule, HeapUsage, MILLISECOND, Process, ProcessId, Property, Simulation, Tactics, Traffic, Violation,
    checker::Checker,
    config::GENESIS_TIME_MS,
    disk::{Disk, DiskFault},
    network::Packet,
    simulation::{Event, Instance, NodeEpochs},
};

const POLL_INTERVAL_US: u64 = 20 * MILLISECOND;

impl Simulation {
    /// Starts `process` from its disk, unless it is running.
    pub fn start(&mut self, process: ProcessId) {
        if self.processes[process].instance.is_none() {
            self.start_instance(process, Start::Restart, self.now_us);
            self.try_join(process);
        }
    }

    /// What a process reads of `epoch`.
    fn get_epoch_info(&self, epoch: usize) -> Arc<EpochInfo> {
        let keys = &self.epochs[epoch].keys;
        if epoch == 0 && !Arc::ptr_eq(&self.genesis, &keys.genesis) {
            Arc::new((&*self.genesis).into())
        } else {
            keys.info.clone()
        }
    }

    /// Returns `None` unless `process` is a member of `epoch`.
    pub(crate) fn build_injector(&mut self, process: ProcessId, epoch: usize) -> Option<FaultInjector> {
        let Process { node, faults, .. } = &self.processes[process];
        let index = self.epochs[epoch].find_index(*node)?;
        let identity = NodeIdentity { index, scheme: self.epochs[epoch].keys.schemes[index].clone() };
        let mut injector = FaultInjector::new(
            (&*self.genesis).into(),
            self.get_epoch_info(epoch),
            identity,
            self.rng.random(),
        );
        injector.set_faults(faults.clone());
        self.record_forger(process);
        Some(injector)
    }

    /// Calls `action` with each checker whose epoch lists `process`, and its index there.
    fn visit_checkers(&mut self, process: ProcessId, action: impl Fn(&mut Checker, ValidatorIndex)) {
        for epoch in &mut self.epochs {
            if let Some(index) = epoch.find_index(self.processes[process].node) {
                action(&mut epoch.checker, index);
            }
        }
    }

    fn record_forger(&mut self, process: ProcessId) {
        let faults = &self.processes[process].faults;
        if faults.forge_probability + faults.stale_probability > 0.0 {
            self.visit_checkers(process, Checker::record_forger);
        }
    }

    /// The process has run since `started_at_us`, which is earlier than now for a joiner.
    pub(crate) fn start_instance(&mut self, process: ProcessId, start: Start, started_at_us: u64) {
        let (epoch, index) = (self.get_process_epoch(process), self.find_index(process));
        let (info, injector) = (self.get_epoch_info(epoch), self.build_injector(process, epoch));
        let Process { node, disk, .. } = &self.processes[process];
        let checker = &mut self.epochs[epoch].checker;
        checker.reset_caused_work(process);
        index.inspect(|&index| checker.record_start(index, &disk.state, started_at_us));
        let (tip_height, saved_height) =
            (disk.state.get_tip_height(), disk.state.saved.as_ref().map(|saved| saved.get_height()));
        let clocks = Time { monotonic_us: self.now_us - started_at_us, ..self.get_clocks(process) };
        let (peer_id, mut heap) = (self.peer_ids[*node], HeapUsage::default());
        let transaction_index =
            heap.measure(|| Arc::new(RwLock::new(disk.build_transaction_index(&self.genesis))));
        let supervisor = heap.measure(|| {
            let setup = Setup {
                chain: ChainIdentity { min_rule_size: self.config.min_rule_size, ..(&*self.genesis).into() },
                info,
                epochs: Arc::new(NodeEpochs {
                    peer_id,
                    registry: self.registry.clone(),
                    meter: self.meter.clone(),
                }),
                start,
                unindexed_heights: disk.list_unindexed_heights(&self.genesis),
                durable_state: disk.state.clone(),
                transaction_index: transaction_index.clone(),
                seed: self.rng.random(),
            };
            let mut supervisor = Supervisor::new(setup, clocks);
            supervisor.handle(Input::DamagedHeights(disk.damaged_heights.iter().copied().collect()), clocks);
            supervisor
        });
        self.sequence_number += 1;
        self.processes[process].instance = Some(Instance {
            supervisor,
            epoch,
            knows_change: false,
            injector,
            transaction_index,
            heap,
            max_wall_us: 0,
            is_ready: false,

            id: self.sequence_number,
            started_at_us,
            wake_at_us: u64::MAX,
            last_sync_us: 0,
            unsynced_bytes: 0,
            inbox: VecDeque::new(),
            is_runnable: false,
            paused_events: None,
            peers: Vec::new(),
            unreachable: BTreeSet::new(),
            heights: [tip_height, tip_height, saved_height.unwrap_or(Height::ZERO)],
        });
        self.schedule_wake(self.now_us, process);
        self.announce_change(process);
        self.poll_application(process);
        for peer in 0..self.processes.len() {
            if self.has_persistent_peer(peer, process) {
                self.dial_peer(peer, process);
            }
            if self.processes[peer]
                .instance
                .as_mut()
                .is_some_and(|instance| instance.unreachable.remove(&process))
            {
                let input = Input::Reachability { peer: peer_id, is_reachable: true };
                self.schedule(
                    self.now_us + 4 * self.network.get_delay_us(peer, process),
                    peer,
                    Event::Input(input),
                );
            }
        }
    }

    /// Stops `process`, of whose unsynced records a random prefix survives.
    pub fn crash(&mut self, process: ProcessId) {
        self.check_blame(process);
        self.visit_checkers(process, Checker::remove_stripe_sender);
        let Process { disk, instance, .. } = &mut self.processes[process];
        if self.rng.random() {
            disk.sync(self.rng.random_range(disk.get_synced_count()..=disk.get_appended_count()));
        }
        disk.discard_unsynced();
        // A twin's second process has no address of its own that could refuse a connection.
        if instance.take().is_none() || process >= self.config.regions.len() {
            return;
        }
        for peer in 0..self.processes.len() {
            if self.has_persistent_peer(peer, process) {
                self.probe_peer(peer, process);
            }
        }
    }

    /// Stops every process at once, and edits the genesis that later starts read.
    pub fn change_parameters(&mut self, parameters: Parameters) {
        (0..self.processes.len()).for_each(|process| self.crash(process));
        let max_block_bytes = &mut self.epochs[0].checker.memory_budget.max_block_bytes;
        *max_block_bytes = parameters.max_block_bytes.max(*max_block_bytes);
        Arc::make_mut(&mut self.genesis).parameters = parameters;
    }

    /// The entry of validator `index` in the genesis that later starts read.
    pub fn get_genesis_entry_mut(&mut self, index: ValidatorIndex) -> &mut GenesisValidator {
        &mut Arc::make_mut(&mut self.genesis).validators[index]
    }

    /// Stops `process`, and adds `record`, of epoch 0, to its synced log.
    pub fn write_record(&mut self, process: ProcessId, record: Record) {
        self.crash(process);
        let (Process { node, disk, .. }, checker) =
            (&mut self.processes[process], &mut self.epochs[0].checker);
        let record = checker.copy_record(&record);
        checker.check_record(*node, &record, u64::MAX);
        disk.append(record);
        disk.sync(disk.get_appended_count());
    }

    pub fn assemble_aggregate(&self, statement: &Statement, signers: Bitmap) -> Option<Aggregate> {
        self.get_current().keys.assemble_aggregate(statement, signers)
    }

    /// Returns `block` with both certificates, from the keys of at least t `signers`.
    pub fn certify_block(&self, block: Block, signers: Bitmap) -> Option<FinalBlock> {
        let statement = BlockId::new(&block).to_statement();
        let full = self.get_current().keys.assemble_full(&statement, &signers)?;
        Some(FinalBlock {
            block: block.into(),
            preliminary: self.get_current().keys.assemble_aggregate(&statement, signers)?,
            full,
        })
    }

    pub fn back_up_disk(&mut self, process: ProcessId) {
        let Process { disk, backup, .. } = &mut self.processes[process];
        backup.clone_from(disk);
        backup.discard_unsynced();
    }

    /// Stops `process` and replaces its disk.
    pub fn replace_disk(&mut self, process: ProcessId, fault: DiskFault) {
        self.crash(process);
        let lost_height = self.processes[process].disk.get_synced_height();
        self.visit_checkers(process, |checker, index| checker.record_disk_fault(index, fault, lost_height));
        let Process { disk, backup, .. } = &mut self.processes[process];
        *disk = if fault == DiskFault::Empty { Disk::new_empty() } else { backup.clone() };
        disk.state.is_copy |= fault == DiskFault::Copy;
    }

    /// Makes the stored block at `height` fail its checksum.
    pub fn damage_block(&mut self, process: ProcessId, height: Height) {
        let damaged_heights = &mut self.processes[process].disk.damaged_heights;
        damaged_heights.insert(height);
        let input = Input::DamagedHeights(damaged_heights.iter().copied().collect());
        self.schedule(self.now_us, process, Event::Input(input));
    }

    /// Reports `retention` to `process`, whose damage below the earliest height thereby ends.
    pub fn set_retention(&mut self, process: ProcessId, retention: Retention) {
        self.processes[process].disk.damaged_heights.retain(|&height| height >= retention.earliest_height);
        self.schedule(self.now_us, process, Event::Input(Input::Retention(retention)));
    }

    /// Stops `process`, and makes its stored blocks from `height` on fail their checksums.
    pub fn damage_tip(&mut self, process: ProcessId, height: Height) {
        self.crash(process);
        self.processes[process].disk.damage_tip(height);
    }

    pub fn pause(&mut self, process: ProcessId) {
        if let Some(instance) = &mut self.processes[process].instance {
            instance.paused_events.get_or_insert_default().extend(instance.inbox.drain(..));
        }
    }

    pub fn resume(&mut self, process: ProcessId) {
        let events =
            self.processes[process].instance.as_mut().and_then(|instance| instance.paused_events.take());
        events.into_iter().flatten().for_each(|event| self.dispatch(process, event));
        self.try_join(process);
    }

    /// As SIGTERM does. The caller ends the process once its shutdown is complete.
    pub fn start_shutdown(&mut self, process: ProcessId) {
        self.schedule(self.now_us, process, Event::Input(Input::Shutdown));
    }

    /// As `tiercert drain` does. The validator's `get_drain_result` shows the end.
    pub fn start_drain(&mut self, process: ProcessId) {
        self.schedule(self.now_us, process, Event::Input(Input::Drain));
    }

    /// Passes `input` to `process` now, if that is running.
    pub fn inject_input(&mut self, process: ProcessId, input: Input<tiercert_types::PeerId>) {
        self.schedule(self.now_us, process, Event::Input(input));
    }

    pub fn undo_drain(&mut self, process: ProcessId) {
        self.schedule(self.now_us, process, Event::Input(Input::UndoDrain));
    }

    /// Sets the faults of the injector and `delay_ms`. They outlast restarts.
    pub fn set_faults(&mut self, process: ProcessId, faults: Faults) {
        self.processes[process].faults = faults.clone();
        self.record_forger(process);
        if let Some(Instance { injector: Some(injector), .. }) = &mut self.processes[process].instance {
            injector.set_faults(faults);
        }
    }

    /// Sets the clock of `process` back by `lag_us`, and delays all that it receives by as much.
    pub fn set_lag(&mut self, process: ProcessId, lag_us: u64) {
        self.processes[process].clock_offset_us = -(lag_us as i64);
        let get_region = |process: ProcessId| self.config.regions[self.processes[process].node];
        for sender in 0..self.processes.len() {
            let delay_us = self.config.delays_ms[get_region(sender)][get_region(process)] * MILLISECOND;
            self.network.set_delay_us(sender, process, delay_us + lag_us);
        }
    }

    pub fn set_tactics(&mut self, tactics: Tactics) {
        let epoch_count = self.get_epoch() + 1;
        self.epochs[..epoch_count].iter_mut().for_each(|epoch| epoch.adversary.set_tactics(tactics));
    }

    /// Delivers `message` to `process` at once, as if the Byzantine validator `sender` had sent it.
    pub fn inject_message(&mut self, sender: ValidatorIndex, process: ProcessId, message: Message) {
        assert!(self.config.byzantine.contains(&sender), "sender {sender} is not Byzantine");
        self.deliver_message(sender, process, message);
    }

    /// Delivers `message` to `process` at once. If `sender` is correct, it must have sent `message` earlier.
    pub fn deliver_message(&mut self, sender: ValidatorIndex, process: ProcessId, message: Message) {
        self.schedule(
            self.now_us,
            process,
            Event::Message { sender, packet: Packet::new(self.get_process_epoch(process), message) },
        );
    }

    /// Drops all messages from `group` to the other processes, and unless `is_one_way` the reverse too.
    pub fn partition(&mut self, group: &[ProcessId], is_one_way: bool, duration_us: u64) {
        let others: Vec<_> = (0..self.processes.len()).filter(|process| !group.contains(process)).collect();
        self.drop_traffic(group, &others, &Traffic::ALL, duration_us);
        if !is_one_way {
            self.drop_traffic(&others, group, &Traffic::ALL, duration_us);
        }
    }

    pub fn drop_traffic(
        &mut self,
        senders: &[ProcessId],
        recipients: &[ProcessId],
        traffic: &[Traffic],
        duration_us: u64,
    ) {
        self.network.drop_rules.push(DropRule {
            senders: senders.to_vec(),
            recipients: recipients.to_vec(),
            traffic: traffic.to_vec(),
            until_us: self.now_us.saturating_add(duration_us),
        });
    }

    /// Returns a new transaction that expires `lifetime_ms` from now.
    pub fn create_transaction(&mut self, payload_bytes: usize, lifetime_ms: u64) -> Transaction {
        let payload: Vec<u8> = (0..payload_bytes).map(|_| self.rng.random()).collect();
        Transaction {
            payload: payload.into(),
            expires_at_ms: GENESIS_TIME_MS + self.now_us / MILLISECOND + lifetime_ms,
        }
    }

    /// Returns `None` if `process` is down, paused or no validator. A deferred submission counts as accepted, so a caller
    /// that allows refusals must ask [`Self::find_late_refusal`] afterwards.
    pub fn submit(&mut self, process: ProcessId, transaction: &Transaction) -> Option<Result<(), Refusal>> {
        self.submit_as(ClientId::default(), process, transaction)
    }

    pub fn submit_as(
        &mut self,
        client: ClientId,
        process: ProcessId,
        transaction: &Transaction,
    ) -> Option<Result<(), Refusal>> {
        let instance =
            self.processes[process].instance.as_mut().filter(|instance| instance.paused_events.is_none())?;
        let (id, ticket) = (
            transaction.compute_id(),
            Ticket { request_id: 0, index: self.deferred_ids.len(), waited_us: 0 },
        );
        let result = instance.call(|supervisor| {
            let copy = Transaction { payload: transaction.payload.to_vec().into(), ..*transaction };
            // The simulated application takes one unit of gas for each byte.
            let gas_wanted = copy.payload.len() as u64;
            Some(supervisor.get_validator_mut()?.submit(id, copy, gas_wanted, client, ticket))
        });
        if result == Some(Ok(Admission::Deferred)) {
            self.deferred_ids.push(id);
            self.late_refusals.insert((process, id), None);
        }
        self.schedule_wake(self.now_us, process);
        result.map(|result| result.map(drop))
    }

    /// The refusal of a submission that `process` had deferred. One without a result so far has [`Refusal::Syncing`].
    pub fn find_late_refusal(&self, process: ProcessId, id: Hash) -> Option<Refusal> {
        self.late_refusals.get(&(process, id)).map(|refusal| refusal.unwrap_or(Refusal::Syncing))
    }

    /// Whether `process` has decided to refuse a submission that it had deferred.
    pub fn is_refused_late(&self, process: ProcessId, id: Hash) -> bool {
        self.late_refusals.get(&(process, id)).is_some_and(Option::is_some)
    }

    pub(crate) fn record_decisions(&mut self, process: ProcessId) {
        let take_decision = |supervisor: &mut Supervisor| supervisor.get_validator_mut()?.take_decision();
        while let Some((ticket, result)) = self.get_instance(process).call(take_decision) {
            let key = (process, self.deferred_ids[ticket.index]);
            match result {
                Ok(()) => self.late_refusals.remove(&key),
                Err(refusal) => self.late_refusals.insert(key, Some(refusal)),
            };
        }
    }

    /// Runs until `condition` holds, and returns the time that took. `goal` names it in the violation.
    pub fn wait_until(
        &mut self,
        goal: &str,
        timeout_us: u64,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<u64, Violation> {
        let start_us = self.now_us;
        while !condition(self) {
            if self.now_us - start_us >= timeout_us {
                let detail = format!(
                    "timeout after {} ms: {goal}\n{}",
                    timeout_us / MILLISECOND,
                    self.describe_processes()
                );
                return Err(Violation { property: Property::Progress, time_us: self.now_us, detail });
            }
            self.run_for(POLL_INTERVAL_US)?;
        }
        Ok(self.now_us - start_us)
    }

    /// Runs until each of `processes` has delivered, at `level`, a block whose slot is later than now.
    pub fn wait_for_new_block(
        &mut self,
        processes: &[ProcessId],
        level: Level,
        timeout_us: u64,
    ) -> Result<u64, Violation> {
        let slot = self.now_us / MILLISECOND / self.config.block_interval_ms;
        self.wait_until(&format!("a new block at level {level}"), timeout_us, |simulation| {
            let old_count = simulation.get_chain().partition_point(|block| block.header.slot <= slot);
            processes.iter().all(|&process| simulation.get_height(process, level) > Height(old_count as u64))
        })
    }

    fn check_blame(&mut self, process: ProcessId) {
        if let Some(validator) = self.get_validator(process).filter(|_| self.is_correct(process)) {
            let (epoch, blamed) =
                (self.get_process_epoch(process), validator.get_diagnostics().statistics.blamed);
            self.epochs[epoch].checker.check_blame(process, &blamed);
        }
    }

    /// Runs the checks that are due when a process ends.
    pub fn finish(&mut self) -> Result<(), Violation> {
        (0..self.processes.len()).for_each(|process| self.check_blame(process));
        self.run_for(0)
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_validator(&self, process: ProcessId) -> Option<&Validator> {
        self.processes[process].instance.as_ref()?.supervisor.get_validator()
    }

    pub fn get_state(&self, process: ProcessId) -> Option<State> {
        self.get_validator(process).map(Validator::get_state)
    }

    /// The last height that `process` delivered at `level`, or 0 if it is down.
    pub fn get_height(&self, process: ProcessId, level: Level) -> Height {
        self.processes[process]
            .instance
            .as_ref()
            .map_or(Height::ZERO, |instance| instance.heights[level as usize])
    }

    /// The number of consecutive blocks that are synced and undamaged on the disk of `process`.
    pub fn get_stored_height(&self, process: ProcessId) -> Height {
        let disk = &self.processes[process].disk;
        disk.damaged_heights
            .first()
            .map_or(Height::MAX, |&height| height - 1)
            .min(disk.state.get_tip_height())
    }

    /// Every block that some validator delivered, in order.
    pub fn get_chain(&self) -> &[Arc<Block>] {
        &self.get_current().checker.chain
    }

    pub fn is_included(&self, transaction_id: &Hash) -> bool {
        self.get_current().checker.transaction_heights.contains_key(transaction_id)
    }

    /// The heap of the running `process` since its start.
    pub fn get_heap_usage(&self, process: ProcessId) -> HeapUsage {
        self.processes[process].instance.as_ref().expect("the process is running").heap
    }

    /// Whether `process` is not Byzantine. It may have lost its disk.
    pub fn is_correct(&self, process: ProcessId) -> bool {
        !self.config.byzantine.contains(&self.processes[process].node)
    }

    /// Whether `process` counts among the f: it is Byzantine, or has not yet recovered from a disk fault.
    pub fn is_faulty(&self, process: ProcessId) -> bool {
        let epoch = self.get_current();
        let index = epoch.find_index(self.processes[process].node);
        !self.is_correct(process) || index.is_some_and(|index| epoch.checker.is_restoring(index))
    }

    pub fn describe_processes(&self) -> String {
        let describe = |process: ProcessId| {
            let heights = Level::ALL.map(|level| self.get_height(process, level));
            let voting = self
                .get_validator(process)
                .map(|validator| (validator.get_diagnostics().roles.view, validator.is_voting()));
            let (state, is_faulty) = (self.get_state(process), self.is_faulty(process));
            format!(
                "  process {process}: {state:?}, (view, voting) {voting:?}, heights {heights:?}, faulty {is_faulty}\n"
            )
        };
        (0..self.processes.len()).map(describe).collect()
    }
}
