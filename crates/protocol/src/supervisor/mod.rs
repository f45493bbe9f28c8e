//! Runs one [`Validator`] for each epoch, and translates between its indices and the ids of peers.
//!
//! The instance of an epoch stops once it has synced that epoch's last block with both certificates. If the next set
//! lists this node, the next instance starts at once. Otherwise the supervisor only serves history.

mod envelope;
mod history;
mod standby;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use tiercert_types::{EpochInfo, EpochStart, IdHasher, PeerId, Record, ValidatorIndex};

use self::history::HistoryServer;
pub use self::{envelope::Envelope, standby::Standby};
use crate::{
    identity::EpochSource,
    interface::{Input, Output, Setup},
    job::Job,
    time::Time,
    validator::Validator,
};

/// Peers enter an epoch a few delays apart, and their first messages wait here. Each peer has room for its votes, and all
/// share the room for one proposal. The protocol repeats or pulls what is dropped.
const EARLY_BYTES_PER_PEER: usize = 16 << 10;
const SHARED_EARLY_BYTES: usize = 8 << 20;
/// The memory of a held message beyond its payload.
const EARLY_MESSAGE_OVERHEAD_BYTES: usize = 128;

/// The messages of the next epoch, in order of arrival.
#[derive(Default)]
struct EarlyMessages {
    messages: Vec<(PeerId, Bytes)>,
    bytes_by_peer: BTreeMap<PeerId, usize>,
    total_bytes: usize,
}

impl EarlyMessages {
    fn insert(&mut self, sender: PeerId, payload: &[u8]) {
        let (size, peer_bytes) =
            (payload.len() + EARLY_MESSAGE_OVERHEAD_BYTES, self.bytes_by_peer.entry(sender).or_default());
        if *peer_bytes + size <= EARLY_BYTES_PER_PEER || self.total_bytes + size <= SHARED_EARLY_BYTES {
            (*peer_bytes, self.total_bytes) = (*peer_bytes + size, self.total_bytes + size);
            // A slice would keep the transport's whole buffer.
            self.messages.push((sender, Bytes::copy_from_slice(payload)));
        }
    }
}

/// The driver runs one job at a time, also while an ended instance has left one running.
enum Worker {
    Idle,
    Running,
    Abandoned { next_job: Option<Job> },
}

pub struct Supervisor {
    epochs: Arc<dyn EpochSource>,
    info: Arc<EpochInfo>,
    indices: HashMap<PeerId, ValidatorIndex, IdHasher>,
    /// `None` in an epoch that does not list this node.
    validator: Option<Validator>,
    history: HistoryServer,
    early_messages: EarlyMessages,
    /// The inputs that a new instance gets before it first advances.
    replayed_inputs: VecDeque<Input<PeerId>>,
    unreachable_peers: BTreeSet<PeerId>,
    worker: Worker,
    /// The instance of the epoch after which this node has left the set.
    ended_validator: Option<Validator>,
    outputs: VecDeque<Output<PeerId>>,
}

fn map_indices(info: &EpochInfo) -> HashMap<PeerId, ValidatorIndex, IdHasher> {
    info.members
        .iter()
        .map(|member| member.get_peer_id())
        .zip(ValidatorIndex::iter_all(info.members.len()))
        .collect()
}

impl Supervisor {
    pub fn new(setup: Setup, now: Time) -> Self {
        Self {
            epochs: setup.epochs.clone(),
            info: setup.info.clone(),
            indices: map_indices(&setup.info),
            history: HistoryServer::new(setup.epochs.clone()),
            early_messages: EarlyMessages::default(),
            replayed_inputs: VecDeque::new(),
            unreachable_peers: BTreeSet::new(),
            worker: Worker::Idle,
            ended_validator: None,
            outputs: VecDeque::new(),
            validator: setup.epochs.find_identity(&setup.info).map(|node| Validator::new(setup, node, now)),
        }
    }

    pub fn get_epoch_info(&self) -> &Arc<EpochInfo> {
        &self.info
    }

    /// The instance of the present epoch, if that lists this node.
    pub fn get_validator(&self) -> Option<&Validator> {
        self.validator.as_ref()
    }

    pub fn get_validator_mut(&mut self) -> Option<&mut Validator> {
        self.validator.as_mut()
    }

    /// Returns the present instance, or else the one that has left the set. The driver must pass on the results of its
    /// submissions, and its [`ProcessState`](crate::ProcessState).
    pub fn take_last_validator(&mut self) -> Option<Validator> {
        self.validator.take().or_else(|| self.ended_validator.take())
    }

    /// The bytes of a message are an [`Envelope`].
    pub fn handle(&mut self, input: Input<PeerId>, now: Time) {
        let epoch = self.info.epoch;
        let input = match input {
            Input::Message { sender, bytes } => match Envelope::decode(&bytes) {
                Some(envelope) if envelope.epoch == epoch => {
                    Input::Message { sender, bytes: envelope.payload }
                }
                Some(envelope) if envelope.epoch < epoch => {
                    return self.history.handle_message(sender, envelope, now.monotonic_us);
                }
                Some(envelope) if envelope.epoch == epoch + 1 => {
                    return self.early_messages.insert(sender, &envelope.payload);
                }
                _ => return,
            },
            Input::FinalBlockSent { recipient, epoch: request_epoch, byte_count }
                if request_epoch < epoch =>
            {
                return self.history.record_sent_block(recipient, byte_count, now.monotonic_us);
            }
            Input::JobFinished(_) => match std::mem::replace(&mut self.worker, Worker::Idle) {
                Worker::Abandoned { next_job } => {
                    let output = next_job.and_then(|job| self.start_job(job));
                    return self.outputs.extend(output);
                }
                Worker::Idle | Worker::Running => input,
            },
            Input::Reachability { peer, is_reachable } => {
                if is_reachable {
                    self.unreachable_peers.remove(&peer)
                } else {
                    self.unreachable_peers.insert(peer)
                };
                input
            }
            _ => input,
        };
        self.pass_input(input, now);
    }

    fn pass_input(&mut self, input: Input<PeerId>, now: Time) {
        if let Some(validator) = &mut self.validator
            && let Some(input) = input.map_peer(|peer| self.indices.get(&peer).copied())
        {
            validator.handle(input, now);
        }
    }

    fn start_job(&mut self, job: Job) -> Option<Output<PeerId>> {
        if let Worker::Abandoned { next_job } = &mut self.worker {
            *next_job = Some(job);
            return None;
        }
        self.worker = Worker::Running;
        Some(Output::Job(job))
    }

    /// As [`Validator::advance`].
    pub fn advance(&mut self, now: Time) -> bool {
        if let Some(input) = self.replayed_inputs.pop_front() {
            self.pass_input(input, now);
            return true;
        }
        let Some(validator) = &mut self.validator else { return false };
        if validator.advance(now) || validator.has_undelivered_output() {
            return true;
        }
        // The driver has taken all outputs of this instance.
        validator.find_next_start().map(|start| self.enter_epoch(Arc::new(start), now)).is_some()
    }

    fn enter_epoch(&mut self, start: Arc<EpochStart>, now: Time) {
        let mut previous = self.validator.take().expect("only a member ends an epoch");
        (self.info, self.indices) = (start.info.clone(), map_indices(&start.info));
        let node = self.epochs.find_identity(&self.info);
        tracing::info!(
            epoch = %self.info.epoch,
            first_height = %start.get_first_height(),
            validators = self.info.members.len(),
            index = node.as_ref().map(|node| node.index.0),
            "a new epoch has begun"
        );
        self.history.record_entry(&start);
        self.outputs.extend([
            Output::Append(Record::EpochStart(start.clone())),
            Output::Sync(previous.reserve_sync()),
            Output::EpochEntered(start.clone()),
        ]);
        match node {
            Some(node) => self.validator = Some(previous.continue_in(start, node, now)),
            None => {
                self.ended_validator = Some(previous);
                self.outputs.push_back(Output::Peers(Vec::new()));
            }
        }
        if !matches!(self.worker, Worker::Idle) {
            self.worker = Worker::Abandoned { next_job: None };
        }
        self.unreachable_peers.retain(|peer| self.indices.contains_key(peer));
        let unreachable =
            self.unreachable_peers.iter().map(|&peer| Input::Reachability { peer, is_reachable: false });
        let messages = std::mem::take(&mut self.early_messages).messages.into_iter();
        self.replayed_inputs =
            unreachable.chain(messages.map(|(sender, bytes)| Input::Message { sender, bytes })).collect();
    }

    /// As [`Validator::get_deadline_us`].
    pub fn get_deadline_us(&self) -> u64 {
        self.validator.as_ref().map_or(u64::MAX, Validator::get_deadline_us)
    }

    /// `take_instance_output` is [`Validator::take_output`], or a fault injector that wraps it. The bytes of a message are
    /// an [`Envelope`].
    pub fn take_output(
        &mut self,
        mut take_instance_output: impl FnMut(&mut Validator) -> Option<Output>,
    ) -> Option<Output<PeerId>> {
        let mut output = self.outputs.pop_front().or_else(|| self.history.take_output());
        while output.is_none() {
            let instance_output = take_instance_output(self.validator.as_mut()?)?;
            output = match instance_output.map_peers(|index| self.info.members[index].get_peer_id()) {
                Output::Send { recipients, bytes, is_bulk } => Some(Output::Send {
                    recipients,
                    bytes: Envelope::encode(self.info.epoch, &bytes),
                    is_bulk,
                }),
                Output::Job(job) => self.start_job(job),
                output => Some(output),
            };
        }
        output
    }

    /// Takes the bytes of an [`Output::Loopback`].
    pub fn handle_loopback(&mut self, bytes: Bytes, now: Time) {
        if let Some(validator) = &mut self.validator {
            validator.handle(Input::Message { sender: validator.get_identity().index, bytes }, now);
        }
    }
}
