//! The event queue, and the driver that passes its events to the validators.

mod application;
mod connections;
mod epochs;
mod force;
mod hosts;
mod outputs;
mod packets;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    hash::{DefaultHasher, Hasher},
    rc::Rc,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_crypto::Scheme;
use tiercert_faults::FaultInjector;
use tiercert_protocol::{
    Envelope, Input, Job, JobResult, Message, Output, Supervisor, SyncId, Time, Validator,
};
use tiercert_types::{
    FinalBlock, Genesis, Hash, Height, IdHasher, Level, PeerId, Refusal, State, TransactionIndex,
    ValidatorIndex, development::Faults,
};

pub(crate) use self::epochs::NodeEpochs;
use self::{
    application::Application,
    connections::Connection,
    epochs::{EpochRegistry, EpochState},
    hosts::Thread,
};
pub use self::{application::ApplicationBehavior, hosts::Host};
use crate::{
    Config, Counters, HeapUsage, MILLISECOND, NodeId, ProcessId, Property, Usage, Violation,
    checker::ReadyState,
    config::{GENESIS_TIME_MS, Keys, derive_mock_peer_id},
    costs,
    disk::Disk,
    network::{Network, Packet},
};

#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub time_us: u64,
    pub process: ProcessId,
    pub level: Level,
    pub height: Height,
}

/// More steps at one instant are a livelock.
const MAX_STEPS_PER_INSTANT: usize = 100_000;

pub(crate) enum Event {
    Message {
        sender: NodeId,
        packet: Rc<Packet>,
    },
    Synced {
        sync_id: SyncId,
        record_count: usize,
    },
    /// With the CPU time of the job, and its wait for a core.
    JobFinished(Job, Arc<dyn Scheme>, (u64, u64)),
    Input(Input<PeerId>),
    Handshake {
        peer: ProcessId,
        instance_ids: [u64; 2],
        is_server: bool,
    },
    /// The application has finished a block.
    Executed,
    Wake,
}

enum Scheduled {
    Process { process: ProcessId, instance_id: u64, event: Event },
    Host { host: usize, preempted: Option<Thread> },
    InboundLink { host: usize, sender: NodeId, recipient: ProcessId, packet: Rc<Packet> },
    Join { process: ProcessId },
}

/// What a crash discards.
pub(crate) struct Instance {
    pub supervisor: Supervisor,
    pub epoch: usize,
    /// Whether the change that ends `epoch` was announced to it.
    pub knows_change: bool,
    /// `None` unless it is a member of `epoch`.
    pub injector: Option<FaultInjector>,
    pub transaction_index: Arc<RwLock<TransactionIndex>>,
    pub heap: HeapUsage,
    /// The highest time that its wall clock has shown. A slot that has come stays so if the clock is set back.
    pub max_wall_us: u64,
    /// Whether it was `ready` when it last advanced.
    pub is_ready: bool,

    /// Unique for each start, so that no event of an earlier start is delivered.
    pub id: u64,
    pub started_at_us: u64,
    pub wake_at_us: u64,
    pub last_sync_us: u64,
    /// The bytes of the blocks that were appended since the last sync began.
    pub unsynced_bytes: u64,
    /// The events that await a core.
    pub inbox: VecDeque<Event>,
    /// Whether its protocol thread has a core or waits for one.
    pub is_runnable: bool,
    /// The events that await the end of a pause.
    pub paused_events: Option<Vec<Event>>,
    /// The peers to which it keeps connections open.
    pub peers: Vec<NodeId>,
    pub unreachable: BTreeSet<ProcessId>,
    /// The last delivered height of each level.
    pub heights: [Height; 3],
}

impl Instance {
    /// Every call that may allocate or free the validator's memory passes through here.
    pub fn call<T>(&mut self, action: impl FnOnce(&mut Supervisor) -> T) -> T {
        self.heap.measure(|| action(&mut self.supervisor))
    }

    fn run_job(&mut self, job: Job, scheme: &dyn Scheme) -> JobResult {
        self.heap.measure(|| job.run(scheme))
    }

    fn take_output(&mut self) -> Option<Output<PeerId>> {
        let take_instance_output = |validator: &mut Validator| self.injector.as_mut()?.take_output(validator);
        self.heap.measure(|| self.supervisor.take_output(take_instance_output))
    }
}

/// One validator process and its disk. The public fields may be changed at any time.
pub struct Process {
    pub node: NodeId,
    pub clock_offset_us: i64,

    /// Without hosts, a sync takes between half of this and all of it.
    pub max_sync_us: u64,
    /// If set, each sync takes this long and none overlap: one serves all requests that waited for the previous one.
    pub serial_sync_us: Option<u64>,
    pub max_job_us: u64,
    /// Without hosts, each job also waits this long for a core, as where the scheduler favours threads that have slept.
    pub job_wait_us: u64,

    pub(crate) application: Application,
    pub(crate) faults: Faults,
    pub(crate) disk: Disk,
    pub(crate) backup: Disk,
    pub(crate) instance: Option<Instance>,
}

pub struct Simulation {
    pub config: Config,
    pub processes: Vec<Process>,
    pub network: Network,
    /// Empty without [`Config::hosts`].
    pub hosts: Vec<Host>,
    /// Everything that correct validators delivered, in order.
    pub deliveries: Vec<Delivery>,
    /// The number of messages that were sent with a hint, counted for each recipient.
    pub hint_count: usize,
    /// Receives the time, the sender, the recipients and the content of every message of a process.
    #[expect(clippy::type_complexity)]
    pub observer: Option<Box<dyn FnMut(u64, ProcessId, &[ValidatorIndex], &Message)>>,
    /// What each start reads. Only its parameters may differ from those in the keys of epoch 0.
    pub(crate) genesis: Arc<Genesis>,
    /// The entered epochs, and then that of a change in progress.
    pub(crate) epochs: Vec<EpochState>,
    pub(crate) registry: Arc<RwLock<EpochRegistry>>,
    /// By node.
    pub(crate) peer_ids: Vec<PeerId>,
    nodes_by_peer_id: HashMap<PeerId, NodeId, IdHasher>,
    /// The first stored copy of each block.
    stored_blocks: Vec<FinalBlock>,
    /// By the index of the ticket.
    pub(crate) deferred_ids: Vec<Hash>,
    /// `None` while the submission waits.
    pub(crate) late_refusals: HashMap<(ProcessId, Hash), Option<Refusal>>,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) now_us: u64,
    pub(crate) sequence_number: u64,
    /// The cryptographic work that has not yet been charged to the process that is being run.
    pub(crate) meter: Arc<Mutex<Counters>>,
    usage: Usage,
    /// The length of the chain when `usage` was last reset.
    counted_block_count: usize,
    connections: HashMap<[ProcessId; 2], Connection>,
    /// By time and sequence number.
    queue: BTreeMap<(u64, u64), Box<Scheduled>>,
    trace: DefaultHasher,
}

impl Simulation {
    /// Sets up and starts every validator, at the genesis time.
    pub fn new(config: Config) -> Self {
        let members = Vec::from_iter(NodeId::iter_all(config.regions.len() - config.joiner_count));
        let genesis_config = config.select_members(&members);
        let keys = Keys::new(&genesis_config);
        let joiners = NodeId::iter_all(config.regions.len()).skip(members.len());
        let peer_ids = Vec::from_iter(
            keys.info
                .members
                .iter()
                .map(|member| member.get_peer_id())
                .chain(joiners.map(derive_mock_peer_id)),
        );
        let create_disk =
            |node: NodeId| if node.as_usize() < members.len() { Disk::default() } else { Disk::new_empty() };
        let indices = ValidatorIndex::iter_all(config.regions.len()).chain(config.twins.iter().copied());
        let build_process = |node| Process {
            node,
            clock_offset_us: 0,

            max_sync_us: 4 * MILLISECOND,
            serial_sync_us: None,
            max_job_us: 4 * MILLISECOND,
            job_wait_us: 0,
            application: Application::default(),
            faults: Faults::default(),
            disk: create_disk(node),
            backup: create_disk(node),
            instance: None,
        };
        let regions: Vec<_> = indices.clone().map(|index| config.regions[index]).collect();
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let mut simulation = Self {
            processes: indices.map(build_process).collect(),
            network: Network::new(&regions, &config.delays_ms),
            hosts: config
                .hosts
                .iter()
                .flat_map(|&hosts| (0..hosts.host_count).map(move |_| Host::new(hosts)))
                .collect(),
            meter: Arc::default(),
            usage: Usage::new(regions.len()),
            counted_block_count: 0,
            connections: HashMap::new(),
            deliveries: Vec::new(),
            hint_count: 0,
            observer: None,
            genesis: keys.genesis.clone(),
            registry: Arc::new(RwLock::new(EpochRegistry {
                schemes: vec![keys.schemes.clone()],
                starts: Vec::new(),
            })),
            epochs: vec![EpochState::new(&genesis_config, keys, members, rng.random())],
            nodes_by_peer_id: peer_ids.iter().copied().zip(NodeId::iter_all(peer_ids.len())).collect(),
            peer_ids,
            stored_blocks: Vec::new(),
            deferred_ids: Vec::new(),
            late_refusals: HashMap::new(),
            rng,
            now_us: 0,
            sequence_number: 0,
            queue: BTreeMap::new(),
            trace: DefaultHasher::new(),
            config,
        };
        (0..simulation.processes.len()).for_each(|process| simulation.start(process));
        simulation
    }

    pub fn get_time_us(&self) -> u64 {
        self.now_us
    }

    /// A digest of the time, the sender and the recipients of every message, and of its encoding.
    pub fn get_trace_digest(&self) -> u64 {
        self.trace.finish()
    }

    /// Returns the work since the last call, or since the start.
    pub fn take_usage(&mut self) -> Usage {
        let block_count = self.get_chain().len() - self.counted_block_count;
        self.counted_block_count += block_count;
        let usage = std::mem::replace(&mut self.usage, Usage::new(self.processes.len()));
        Usage { block_count: block_count as u64, ..usage }
    }

    pub fn run_for(&mut self, duration_us: u64) -> Result<(), Violation> {
        let end_us = self.now_us + duration_us;
        loop {
            if let Some(violation) = self.epochs.iter().find_map(|epoch| epoch.checker.violation.clone()) {
                return Err(violation);
            }
            let event_us = self.queue.first_key_value().map_or(u64::MAX, |((time_us, _), _)| *time_us);
            let attack_us = self
                .epochs
                .iter()
                .map(|epoch| epoch.adversary.attack_at_us)
                .fold(u64::MAX, u64::min)
                .max(self.now_us);
            let next_us = event_us.min(attack_us).min(end_us);
            if self.run_packet_network(next_us) {
                continue;
            }
            self.now_us = next_us;
            self.epochs.iter_mut().for_each(|epoch| epoch.checker.now_us = next_us);
            if event_us <= self.now_us {
                match *self.queue.pop_first().expect("event_us is finite").1 {
                    Scheduled::Process { process, instance_id, event } => {
                        if self.is_running(process, instance_id) {
                            self.dispatch(process, event);
                        }
                    }
                    Scheduled::Join { process } => self.try_join(process),
                    Scheduled::Host { host, preempted } => self.run_host(host, preempted),
                    Scheduled::InboundLink { host, sender, recipient, packet } => {
                        let end_us = self.hosts[host].reserve_link(self.now_us, &packet, true);
                        self.schedule(end_us, recipient, Event::Message { sender, packet });
                    }
                }
            } else if attack_us <= self.now_us {
                for epoch in 0..self.epochs.len() {
                    let EpochState { adversary, checker, .. } = &mut self.epochs[epoch];
                    if adversary.attack_at_us <= next_us {
                        adversary.attack(checker);
                        self.inject_messages(epoch);
                    }
                }
            } else {
                return Ok(());
            }
        }
    }

    /// Queues `event` for the running instance of `process`, if there is one.
    pub(crate) fn schedule(&mut self, time_us: u64, process: ProcessId, event: Event) {
        if let Some(instance) = &self.processes[process].instance {
            self.push_scheduled(time_us, Scheduled::Process { process, instance_id: instance.id, event });
        }
    }

    fn push_scheduled(&mut self, time_us: u64, scheduled: Scheduled) {
        self.sequence_number += 1;
        self.queue.insert((time_us, self.sequence_number), Box::new(scheduled));
    }

    fn is_running(&self, process: ProcessId, instance_id: u64) -> bool {
        self.processes[process].instance.as_ref().is_some_and(|instance| instance.id == instance_id)
    }

    /// Counts `work` and the content of `meter` for `process`, and returns their sum. On a host, they take time.
    fn charge_work(&mut self, process: ProcessId, mut work: Counters) -> Counters {
        work += std::mem::take(&mut *self.meter.lock());
        self.count_work(process, work);
        if let Some(host) = self.get_host_index(process) {
            self.now_us += self.hosts[host].get_duration_us(work.cpu_us);
        }
        work
    }

    fn count_work(&mut self, process: ProcessId, work: Counters) {
        self.usage.total += work;
        self.usage.by_process[process] += work;
        if work.failed_checks + work.invented_checks > 0 && self.is_correct(process) {
            let epoch = self.get_process_epoch(process);
            self.epochs[epoch].checker.check_wasted_checks(process, work);
        }
    }

    pub(crate) fn schedule_wake(&mut self, time_us: u64, process: ProcessId) {
        let instance = self.get_instance(process);
        if time_us < instance.wake_at_us {
            instance.wake_at_us = time_us;
            self.schedule(time_us, process, Event::Wake);
        }
    }

    pub(crate) fn get_instance(&mut self, process: ProcessId) -> &mut Instance {
        self.processes[process].instance.as_mut().expect("the process is running")
    }

    pub(crate) fn get_clocks(&self, process: ProcessId) -> Time {
        let Process { clock_offset_us, instance, .. } = &self.processes[process];
        Time {
            monotonic_us: instance.as_ref().map_or(0, |instance| self.now_us - instance.started_at_us),
            wall_us: (GENESIS_TIME_MS * MILLISECOND + self.now_us).saturating_add_signed(*clock_offset_us),
        }
    }

    pub(crate) fn dispatch(&mut self, process: ProcessId, event: Event) {
        let Some(instance) = &mut self.processes[process].instance else { return };
        if let Some(events) = &mut instance.paused_events {
            return events.push(event);
        }
        let is_due = instance.wake_at_us <= self.now_us;
        match (event, self.get_host_index(process)) {
            (Event::Wake, _) if !is_due => {}
            (event, Some(host)) => self.queue_event(host, process, event),
            (Event::Wake, None) => {
                self.charge_work(process, Counters::from_cpu_us(costs::WAKE_US));
                self.advance(process);
            }
            (event, None) => {
                self.handle_event(process, event);
                self.schedule_wake(self.now_us + self.config.batch_delay_us, process);
            }
        }
    }

    fn handle_event(&mut self, process: ProcessId, event: Event) {
        let clocks = self.get_clocks(process);
        let Process { node, disk, instance: Some(instance), .. } = &mut self.processes[process] else {
            return;
        };
        match event {
            Event::Wake => {}
            Event::Executed => self.finish_execution(process),
            Event::Handshake { peer, instance_ids, is_server } => {
                self.handle_handshake((process, peer), instance_ids, is_server)
            }
            Event::Input(input) => instance.call(|supervisor| supervisor.handle(input, clocks)),
            Event::Message { sender, packet } => {
                let (epoch, is_current) = (&mut self.epochs[packet.epoch], packet.epoch == instance.epoch);
                if is_current
                    && let Some(indices) = epoch.find_index(sender).zip(epoch.find_index(*node))
                    && epoch.checker.is_restoring(indices.1)
                    && !instance.supervisor.get_validator().is_some_and(Validator::is_voting)
                {
                    epoch.checker.record_arrival(indices, &packet.message);
                }
                instance.heap.measure(|| {
                    if let Some(injector) = instance.injector.as_mut().filter(|_| is_current) {
                        injector.observe_message(&packet.bytes[Envelope::HEADER_BYTES..]);
                    }
                    let bytes = Bytes::copy_from_slice(&packet.bytes);
                    instance
                        .supervisor
                        .handle(Input::Message { sender: self.peer_ids[sender], bytes }, clocks)
                });
                let work = self
                    .charge_work(process, Counters::from_cpu_us(costs::get_receive_us(packet.bytes.len())));
                self.usage.add_to_kind(packet.get_kind(), work);
                if self.config.byzantine.contains(&sender) && self.is_correct(process) {
                    let epoch = self.get_process_epoch(process);
                    let start_us = self.usage.by_process[process].cpu_us;
                    self.execute_outputs(process);
                    self.epochs[epoch]
                        .checker
                        .check_answer(process, self.usage.by_process[process].cpu_us - start_us);
                }
            }
            Event::JobFinished(job, scheme, times_us) => {
                let mut result = instance.run_job(job, &*scheme);
                (result.cpu_us, result.wait_us) = times_us;
                instance.call(|supervisor| supervisor.handle(Input::JobFinished(result), clocks));
            }
            Event::Synced { sync_id, record_count } => {
                disk.sync(record_count);
                instance.call(|supervisor| supervisor.handle(Input::Synced(sync_id), clocks));
            }
        }
        self.execute_outputs(process);
    }

    fn advance(&mut self, process: ProcessId) {
        let clocks = self.get_clocks(process);
        let max_wall_us = &mut self.get_instance(process).max_wall_us;
        *max_wall_us = clocks.wall_us.max(*max_wall_us);
        for _ in 0..MAX_STEPS_PER_INSTANT {
            let has_more_work = self.get_instance(process).call(|supervisor| supervisor.advance(clocks));
            self.execute_outputs(process);
            let instance = self.get_instance(process);
            let deadline_us = instance.supervisor.get_deadline_us();
            if !has_more_work && deadline_us > clocks.monotonic_us {
                instance.wake_at_us = u64::MAX;
                let wake_at_us = deadline_us.saturating_add(instance.started_at_us);
                self.record_decisions(process);
                self.check_state(process);
                return self.schedule_wake(wake_at_us, process);
            }
        }
        self.get_current_mut()
            .checker
            .report(Property::Panic, format!("process {process} advances without end"));
    }

    /// Checks the heap of `process`, and what its clients see until it advances again.
    fn check_state(&mut self, process: ProcessId) {
        if !self.is_correct(process) {
            return;
        }
        let wall_us = self.get_clocks(process).wall_us;
        let Some(instance) = &mut self.processes[process].instance else { return };
        let checker = &mut self.epochs[instance.epoch].checker;
        checker.check_heap(process, instance.heap.current_bytes);
        let Some(validator) = instance.supervisor.get_validator() else { return };
        checker.check_clock_error(process, wall_us, validator.get_health());
        let was_ready = instance.is_ready;
        instance.is_ready = validator.get_state() == State::Ready;
        let (heights, started_at_us) = (instance.heights, instance.started_at_us);
        if instance.is_ready {
            checker.check_ready_state(ReadyState { process, heights, wall_us, started_at_us });
        }
        if instance.is_ready && !was_ready {
            let height = heights[Level::Preliminary as usize];
            checker.check_transaction_index(process, height, &instance.transaction_index.read());
        }
    }
}
