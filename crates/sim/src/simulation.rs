//! The event queue, and the driver that connects each validator to the simulated disk, worker and network.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_protocol::{Input, Job, Message, Output, SyncId, Time, Validator};
use tiercert_types::{Height, Level, ValidatorIndex, development::Faults};

use crate::{
    Config, Delivery, MILLISECOND, Property, Violation,
    adversary::{Adversary, Injection},
    checker::Checker,
    config::{GENESIS_TIME_MS, Keys},
    disk::Disk,
    network::Network,
};

/// The validator's index, or for the second process of a twin a number above all indices.
pub type ProcessId = usize;

/// More steps at one instant are a livelock.
const MAX_STEPS_PER_INSTANT: usize = 100_000;

pub(crate) enum Event {
    Message { sender: ValidatorIndex, message: Rc<Message> },
    Synced { sync_id: SyncId, record_count: usize },
    JobFinished(Job),
    Input(Input),
    Wake,
}

/// What a crash discards.
pub(crate) struct Instance {
    pub validator: Validator,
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
    /// Receives the time, the sender, the recipients and the content of every message of a process.
    #[expect(clippy::type_complexity)]
    pub observer: Option<Box<dyn FnMut(u64, ProcessId, &[ValidatorIndex], &Message)>>,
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
            observer: None,
            checker: Checker::new(&config, keys.clone()),
            adversary: Adversary::new(&config, keys.clone(), rng.random()),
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

    /// A digest of the time, the sender and the recipients of every message, and of its encoding if used.
    pub fn get_trace_digest(&self) -> u64 {
        self.trace.finish()
    }

    pub fn run_for(&mut self, duration_us: u64) -> Result<(), Violation> {
        let end_us = self.now_us + duration_us;
        while self.checker.violation.is_none() {
            let event_us = self.queue.first_key_value().map_or(u64::MAX, |((time_us, _), _)| *time_us);
            let attack_us = self.adversary.attack_at_us.max(self.now_us);
            self.now_us = event_us.min(attack_us).min(end_us);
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
                self.adversary.attack(self.now_us);
                self.inject_messages();
            } else {
                return Ok(());
            }
        }
        let violation = self.checker.violation.clone().expect("the loop ends on a violation");
        Err(Violation { time_us: self.now_us, ..violation })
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
        let input = match event {
            Event::Wake if instance.wake_at_us <= now_us => return self.advance(process),
            Event::Wake => return,
            Event::Input(input) => input,
            Event::Message { sender, message } => {
                Input::Message { sender, message: Rc::unwrap_or_clone(message) }
            }
            Event::JobFinished(job) => {
                Input::JobFinished(job.run(&self.keys.genesis, &*self.keys.schemes[*index]))
            }
            Event::Synced { sync_id, record_count } => {
                disk.sync(record_count);
                Input::Synced(sync_id)
            }
        };
        instance.validator.handle(input, clocks);
        self.execute_outputs(process);
        self.schedule_wake(now_us + self.config.batch_delay_us, process);
    }

    fn advance(&mut self, process: ProcessId) {
        let clocks = self.get_clocks(process);
        for _ in 0..MAX_STEPS_PER_INSTANT {
            let has_more_work = self.get_instance(process).validator.advance(clocks);
            self.execute_outputs(process);
            let instance = self.get_instance(process);
            let deadline_us = instance.validator.get_deadline_us();
            if !has_more_work && deadline_us > clocks.monotonic_us {
                instance.wake_at_us = u64::MAX;
                let wake_at_us = deadline_us.saturating_add(instance.started_at_us);
                return self.schedule_wake(wake_at_us, process);
            }
        }
        self.checker.report(Property::Progress, format!("process {process} advances without end"));
    }

    fn execute_outputs(&mut self, process: ProcessId) {
        while let Some(output) = self.get_instance(process).validator.take_output() {
            let (now_us, wall_us) = (self.now_us, self.get_clocks(process).wall_us);
            let Process { index, disk, max_sync_us, max_job_us, instance, .. } = &mut self.processes[process];
            match output {
                Output::Send { recipients, message } => self.send(process, &recipients, message),
                Output::Append(record) => {
                    self.checker.check_record(*index, &record, wall_us);
                    disk.append(record);
                }
                Output::Sync(sync_id) => {
                    let last_sync_us = &mut instance.as_mut().expect("the process is running").last_sync_us;
                    let duration_us = self.rng.random_range(*max_sync_us / 2..=*max_sync_us);
                    *last_sync_us = (now_us + duration_us).max(*last_sync_us);
                    let (time_us, record_count) = (*last_sync_us, disk.get_appended_count());
                    self.schedule(time_us, process, Event::Synced { sync_id, record_count });
                }
                Output::Job(job) => {
                    let duration_us = self.rng.random_range(*max_job_us / 2..=*max_job_us);
                    self.schedule(now_us + duration_us, process, Event::JobFinished(job));
                }
                Output::SendFinalBlocks { recipient, from_height, block_count } => {
                    let blocks: Vec<_> =
                        disk.read_blocks(from_height).take(block_count as usize).cloned().collect();
                    blocks
                        .into_iter()
                        .for_each(|block| self.send(process, &[recipient], Message::Final(block)));
                }
                Output::Peers(peers) => {
                    peers.iter().for_each(|&peer| self.probe_peer(process, peer.as_usize()));
                    self.get_instance(process).peers = peers;
                }
                Output::Preliminary { block, aggregate } => {
                    self.checker.check_preliminary(&block, &aggregate);
                    self.deliver(process, Level::Preliminary, block.header.get_height());
                }
                Output::Full { height, certificate } => {
                    self.checker.check_full(height, &certificate);
                    self.deliver(process, Level::Full, height);
                }
                Output::Saved(saved) => {
                    let get_stored_height =
                        |index: ValidatorIndex| self.processes[index].disk.state.get_tip_height();
                    self.checker.check_saved(&saved, get_stored_height);
                    self.deliver(process, Level::Saved, saved.get_height());
                }
            }
        }
    }

    fn deliver(&mut self, process: ProcessId, level: Level, height: Height) {
        let heights = &mut self.processes[process].instance.as_mut().expect("the process is running").heights;
        self.checker.check_order(process, heights, level, height);
        heights[level as usize] = height;
        if self.is_correct(process) {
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

    fn send(&mut self, process: ProcessId, recipients: &[ValidatorIndex], mut message: Message) {
        let sender = self.processes[process].index;
        (self.now_us, process, recipients).hash(&mut self.trace);
        if self.config.uses_wire_encoding {
            let bytes = message.encode();
            bytes.hash(&mut self.trace);
            assert!(
                bytes.len() <= Message::get_max_size(&self.keys.genesis),
                "the message has {} bytes",
                bytes.len()
            );
            assert_eq!(Message::decode(&bytes).ok().as_ref(), Some(&message), "the wire encoding is lossy");
        }
        if let Some(observer) = &mut self.observer {
            observer(self.now_us, process, recipients, &message);
        }
        self.checker.check_message(sender, &self.processes[process].disk, &message);
        self.adversary.intercept(sender, &mut message, &mut self.checker);
        self.inject_messages();

        let message = Rc::new(message);
        let added_delay_us = self.processes[process].faults.delay_ms * MILLISECOND;
        for &recipient in recipients {
            self.probe_peer(process, recipient.as_usize());
            let twin = self.config.twins.iter().position(|&twin| twin == recipient);
            for target in
                [recipient.as_usize()].into_iter().chain(twin.map(|twin| self.config.regions.len() + twin))
            {
                let arrivals =
                    self.network.draw_arrivals(&mut self.rng, self.now_us, (process, target), &message);
                for arrival_us in arrivals.into_iter().flatten() {
                    let event = Event::Message { sender, message: message.clone() };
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
            self.checker.check_message(sender, &self.processes[sender].disk, &message);
            let message = Rc::new(message);
            for recipient in recipients.into_iter().filter(|&recipient| recipient != sender) {
                let event = Event::Message { sender, message: message.clone() };
                self.schedule(self.now_us + delay_us, recipient.as_usize(), event);
            }
        }
    }
}
