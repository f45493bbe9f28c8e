//! The event queue, and the driver that connects each validator to the simulated disk, worker and network.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::RwLock;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_faults::FaultInjector;
use tiercert_protocol::{Input, Job, MAX_ANSWER_BYTES, Message, Output, SyncId, Time, Validator};
use tiercert_types::{Genesis, Height, Level, State, TransactionIndex, ValidatorIndex, development::Faults};

use crate::{
    Config, HeapUsage, MILLISECOND, ProcessId, Property, Violation,
    adversary::{Adversary, Injection, Interception},
    checker::{Checker, ReadyState},
    config::{GENESIS_TIME_MS, Keys},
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
    Message { sender: ValidatorIndex, packet: Rc<Packet> },
    Synced { sync_id: SyncId, record_count: usize },
    JobFinished(Job),
    Input(Input),
    Wake,
}

/// What a crash discards.
pub(crate) struct Instance {
    pub validator: Validator,
    pub injector: FaultInjector,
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
    /// The events that await the end of a pause.
    pub paused_events: Option<Vec<Event>>,
    /// The peers to which it keeps connections open.
    pub peers: Vec<ValidatorIndex>,
    pub unreachable: BTreeSet<ProcessId>,
    /// The last delivered height of each level.
    pub heights: [Height; 3],
}

impl Instance {
    /// Every call that may allocate or free the validator's memory passes through here.
    pub fn call<T>(&mut self, action: impl FnOnce(&mut Validator) -> T) -> T {
        self.heap.measure(|| action(&mut self.validator))
    }

    fn take_output(&mut self) -> Option<Output> {
        self.heap.measure(|| self.injector.take_output(&mut self.validator))
    }
}

/// One machine. The public fields may be changed at any time.
pub struct Process {
    pub index: ValidatorIndex,
    pub clock_offset_us: i64,

    /// A sync takes between half of this and all of it.
    pub max_sync_us: u64,
    pub max_job_us: u64,

    pub(crate) faults: Faults,
    pub(crate) disk: Disk,
    pub(crate) backup: Disk,
    pub(crate) instance: Option<Instance>,
}

pub struct Simulation {
    pub config: Config,
    pub processes: Vec<Process>,
    pub network: Network,
    /// Everything that correct validators delivered, in order.
    pub deliveries: Vec<Delivery>,
    /// The number of messages that were sent with a hint, counted for each recipient.
    pub hint_count: usize,
    /// Receives the time, the sender, the recipients and the content of every message of a process.
    #[expect(clippy::type_complexity)]
    pub observer: Option<Box<dyn FnMut(u64, ProcessId, &[ValidatorIndex], &Message)>>,
    /// What each start reads. Only its parameters may differ from those in `keys`.
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) keys: Rc<Keys>,
    pub(crate) checker: Checker,
    pub(crate) adversary: Adversary,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) now_us: u64,
    pub(crate) sequence_number: u64,
    /// By time and sequence number: the process, its instance and the event.
    queue: BTreeMap<(u64, u64), (ProcessId, u64, Event)>,
    trace: DefaultHasher,
}

impl Simulation {
    /// Sets up and starts every validator, at the genesis time.
    pub fn new(config: Config) -> Self {
        let keys = Rc::new(Keys::new(&config));
        let indices = ValidatorIndex::iter_all(config.regions.len()).chain(config.twins.iter().copied());
        let build_process = |index| Process {
            index,
            clock_offset_us: 0,

            max_sync_us: 4 * MILLISECOND,
            max_job_us: 4 * MILLISECOND,
            faults: Faults::default(),
            disk: Disk::default(),
            backup: Disk::default(),
            instance: None,
        };
        let regions: Vec<_> = indices.clone().map(|index| config.regions[index]).collect();
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let mut simulation = Self {
            processes: indices.map(build_process).collect(),
            network: Network::new(&regions, &config.delays_ms),
            deliveries: Vec::new(),
            hint_count: 0,
            observer: None,
            checker: Checker::new(&config, keys.clone()),
            adversary: Adversary::new(&config, keys.clone(), rng.random()),
            genesis: keys.genesis.clone(),
            keys,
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

    pub fn run_for(&mut self, duration_us: u64) -> Result<(), Violation> {
        let end_us = self.now_us + duration_us;
        while self.checker.violation.is_none() {
            let event_us = self.queue.first_key_value().map_or(u64::MAX, |((time_us, _), _)| *time_us);
            let attack_us = self.adversary.attack_at_us.max(self.now_us);
            self.now_us = event_us.min(attack_us).min(end_us);
            self.checker.now_us = self.now_us;
            if event_us <= self.now_us {
                let (_, (process, instance_id, event)) = self.queue.pop_first().expect("event_us is finite");
                if self.processes[process]
                    .instance
                    .as_ref()
                    .is_some_and(|instance| instance.id == instance_id)
                {
                    self.dispatch(process, event);
                }
            } else if attack_us <= self.now_us {
                self.adversary.attack(&self.checker);
                self.inject_messages();
            } else {
                return Ok(());
            }
        }
        Err(self.checker.violation.clone().expect("the loop ends on a violation"))
    }

    /// Queues `event` for the running instance of `process`, if there is one.
    pub(crate) fn schedule(&mut self, time_us: u64, process: ProcessId, event: Event) {
        if let Some(instance) = &self.processes[process].instance {
            self.sequence_number += 1;
            self.queue.insert((time_us, self.sequence_number), (process, instance.id, event));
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
        let (now_us, clocks) = (self.now_us, self.get_clocks(process));
        let Process { index, disk, instance: Some(instance), .. } = &mut self.processes[process] else {
            return;
        };
        if let Some(events) = &mut instance.paused_events {
            return events.push(event);
        }
        match event {
            Event::Wake if instance.wake_at_us <= now_us => return self.advance(process),
            Event::Wake => return,
            Event::Input(input) => instance.call(|validator| validator.handle(input, clocks)),
            Event::Message { sender, packet } => {
                if self.checker.is_restoring(*index) && !instance.validator.is_voting() {
                    self.checker.record_arrival((sender, *index), &packet.message);
                }
                instance.heap.measure(|| {
                    instance.injector.observe_message(&packet.bytes);
                    instance.validator.handle(
                        Input::Message { sender, bytes: Bytes::copy_from_slice(&packet.bytes) },
                        clocks,
                    )
                });
            }
            Event::JobFinished(job) => instance.call(|validator| {
                let result = job.run(&*self.keys.schemes[*index]);
                validator.handle(Input::JobFinished(result), clocks)
            }),
            Event::Synced { sync_id, record_count } => {
                disk.sync(record_count);
                instance.call(|validator| validator.handle(Input::Synced(sync_id), clocks));
            }
        }
        self.execute_outputs(process);
        self.schedule_wake(now_us + self.config.batch_delay_us, process);
    }

    fn advance(&mut self, process: ProcessId) {
        let clocks = self.get_clocks(process);
        let max_wall_us = &mut self.get_instance(process).max_wall_us;
        *max_wall_us = clocks.wall_us.max(*max_wall_us);
        for _ in 0..MAX_STEPS_PER_INSTANT {
            let has_more_work = self.get_instance(process).call(|validator| validator.advance(clocks));
            self.execute_outputs(process);
            let instance = self.get_instance(process);
            let deadline_us = instance.validator.get_deadline_us();
            if !has_more_work && deadline_us > clocks.monotonic_us {
                instance.wake_at_us = u64::MAX;
                let wake_at_us = deadline_us.saturating_add(instance.started_at_us);
                self.check_state(process);
                return self.schedule_wake(wake_at_us, process);
            }
        }
        self.checker.report(Property::Panic, format!("process {process} advances without end"));
    }

    /// Checks the heap of `process`, and what its clients see until it advances again.
    fn check_state(&mut self, process: ProcessId) {
        if !self.is_correct(process) {
            return;
        }
        let wall_us = self.get_clocks(process).wall_us;
        let Some(instance) = &mut self.processes[process].instance else { return };
        self.checker.check_heap(process, instance.heap.current_bytes);
        let was_ready = instance.is_ready;
        instance.is_ready = instance.validator.get_state() == State::Ready;
        let heights = instance.heights;
        if instance.is_ready {
            self.checker.check_ready_state(ReadyState { process, heights, wall_us });
        }
        if instance.is_ready && !was_ready {
            let height = heights[Level::Preliminary as usize];
            self.checker.check_transaction_index(process, height, &instance.transaction_index.read());
        }
    }

    fn execute_outputs(&mut self, process: ProcessId) {
        while let Some(output) = self.get_instance(process).take_output() {
            if let Output::Job(job) = output {
                let max_job_us = self.processes[process].max_job_us;
                let duration_us = self.rng.random_range(max_job_us / 2..=max_job_us);
                self.schedule(self.now_us + duration_us, process, Event::JobFinished(job));
            } else {
                self.execute_output(process, &output);
                self.get_instance(process).call(|_| drop(output));
            }
        }
    }

    /// Retains nothing that shares memory with `output`.
    fn execute_output(&mut self, process: ProcessId, output: &Output) {
        let (now_us, wall_us) = (self.now_us, self.get_instance(process).max_wall_us);
        let Process { index, disk, max_sync_us, instance, .. } = &mut self.processes[process];
        match output {
            Output::Send { recipients, bytes, .. } => {
                self.send(process, recipients, Bytes::copy_from_slice(bytes))
            }
            Output::Loopback(bytes) => {
                let (sender, clocks) = (*index, self.get_clocks(process));
                self.get_instance(process).call(|validator| {
                    validator.handle(Input::Message { sender, bytes: bytes.clone() }, clocks)
                });
            }
            Output::Append(record) => {
                let record = self.checker.copy_record(record);
                self.checker.check_record(*index, &record, wall_us);
                disk.append(record);
            }
            &Output::Sync(sync_id) => {
                let last_sync_us = &mut instance.as_mut().expect("the process is running").last_sync_us;
                let duration_us = self.rng.random_range(*max_sync_us / 2..=*max_sync_us);
                *last_sync_us = (now_us + duration_us).max(*last_sync_us);
                let (time_us, record_count) = (*last_sync_us, disk.get_appended_count());
                self.schedule(time_us, process, Event::Synced { sync_id, record_count });
            }
            Output::Job(_) => unreachable!("execute_outputs schedules jobs"),
            &Output::SendFinalBlocks { recipient, from_height, block_count } => {
                let (mut answer, mut answer_bytes) = (Vec::new(), 0);
                let mut blocks = disk.read_blocks(from_height).take(block_count as usize);
                while let Some(stored) = blocks.next().filter(|_| answer_bytes < MAX_ANSWER_BYTES) {
                    let encoded = borsh::to_vec(stored).expect("encoding into a vector cannot fail");
                    answer_bytes += encoded.len();
                    answer.push(Message::encode_stored(&encoded).expect("a stored block has a header"));
                }
                drop(blocks);
                answer.into_iter().for_each(|bytes| self.send(process, &[recipient], bytes));
            }
            Output::Peers(peers) => {
                peers.iter().for_each(|&peer| self.probe_peer(process, peer.as_usize()));
                self.get_instance(process).peers.clone_from(peers);
            }
            Output::Preliminary { block, aggregate } => {
                let block = self.checker.copy_block(block);
                self.checker.check_preliminary(&block, aggregate);
                self.deliver(process, Level::Preliminary, block.header.get_height());
            }
            Output::Full { height, certificate } => {
                self.checker.check_full(*height, certificate);
                self.deliver(process, Level::Full, *height);
            }
            Output::Saved(saved) => {
                let get_stored_height =
                    |index: ValidatorIndex| self.processes[index].disk.get_synced_height();
                self.checker.check_saved(saved, get_stored_height);
                self.deliver(process, Level::Saved, saved.get_height());
            }
        }
    }

    fn deliver(&mut self, process: ProcessId, level: Level, height: Height) {
        let heights = &mut self.processes[process].instance.as_mut().expect("the process is running").heights;
        self.checker.check_order(process, heights, level, height);
        heights[level as usize] = height;
        if self.is_correct(process) {
            self.checker.record_delivery(level, height);
            self.deliveries.push(Delivery { time_us: self.now_us, process, level, height });
        }
    }

    /// A connection to a process that is down is refused after one round trip.
    pub(crate) fn probe_peer(&mut self, process: ProcessId, peer: ProcessId) {
        if self.config.reports_reachability
            && self.processes[peer].instance.is_none()
            && self.get_instance(process).unreachable.insert(peer)
        {
            let input = Input::Reachability { peer: ValidatorIndex::from_usize(peer), is_reachable: false };
            self.schedule(
                self.now_us + 2 * self.network.get_delay_us(process, peer),
                process,
                Event::Input(input),
            );
        }
    }

    fn send(&mut self, process: ProcessId, recipients: &[ValidatorIndex], bytes: Bytes) {
        let Process { index: sender, ref disk, .. } = self.processes[process];

        (self.now_us, process, recipients, &bytes).hash(&mut self.trace);
        let (message, hint) = Message::decode_with_hint(&bytes)
            .expect("a process sends only messages that its peers can decode");
        self.hint_count += hint.map_or(0, |_| recipients.len());
        if let Some(observer) = &mut self.observer {
            observer(self.now_us, process, recipients, &message);
        }
        self.checker.check_message(sender, recipients, disk, &message);
        let packet = match self.adversary.intercept(sender, &message, &mut self.checker) {
            Interception::Deliver => Some(Rc::new(Packet { bytes, message })),
            Interception::Replace(message) => Some(Packet::new(message)),
            Interception::Drop => None,
        };
        self.inject_messages();
        let Some(packet) = packet else { return };

        let added_delay_us = self.processes[process].faults.delay_ms * MILLISECOND;
        for &recipient in recipients {
            self.probe_peer(process, recipient.as_usize());
            let twin = self.config.twins.iter().position(|&twin| twin == recipient);
            for target in
                [recipient.as_usize()].into_iter().chain(twin.map(|twin| self.config.regions.len() + twin))
            {
                let arrivals =
                    self.network.draw_arrivals(&mut self.rng, self.now_us, (process, target), &packet);
                for arrival_us in arrivals.into_iter().flatten() {
                    let event = Event::Message { sender, packet: packet.clone() };
                    self.schedule(arrival_us + added_delay_us, target, event);
                }
            }
        }
    }

    /// The adversary's own messages pass every partition.
    fn inject_messages(&mut self) {
        for Injection { sender, recipients, delay_us, message } in
            std::mem::take(&mut self.adversary.injections)
        {
            self.checker.check_message(sender, &recipients, &self.processes[sender].disk, &message);
            let packet = Packet::new(message);
            for recipient in recipients.into_iter().filter(|&recipient| recipient != sender) {
                let event = Event::Message { sender, packet: packet.clone() };
                self.schedule(self.now_us + delay_us, recipient.as_usize(), event);
            }
        }
    }
}
