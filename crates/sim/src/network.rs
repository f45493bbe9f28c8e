//! Delay, loss, duplication, reordering and partitions.

use std::{rc::Rc, sync::OnceLock, time::Duration};

use bytes::Bytes;
use rand::{Rng, RngExt};
use tiercert_network::{Priority, testing::VirtualNetwork};
use tiercert_protocol::{Envelope, Message};
use tiercert_types::{Epoch, Statement};

use crate::{MILLISECOND, ProcessId, SECOND};

/// A message in flight.
pub(crate) struct Packet {
    /// The [`Envelope`].
    pub bytes: Bytes,
    pub epoch: usize,
    pub message: Message,
}

impl Packet {
    pub fn new(epoch: usize, message: Message) -> Rc<Self> {
        Rc::new(Self { bytes: Envelope::encode(Epoch(epoch as u64), &message.encode()), epoch, message })
    }

    /// Also returns whether the message has a hint. Panics unless a process has encoded `bytes`.
    pub fn decode(bytes: Bytes) -> (Self, bool) {
        let Envelope { epoch, payload } = Envelope::decode(&bytes).expect("a process sends only envelopes");
        let (message, hint) = Message::decode_with_hint(&payload)
            .expect("a process sends only messages that its peers can decode");
        (Self { bytes, epoch: epoch.0 as usize, message }, hint.is_some())
    }

    /// The name of the variant of `message`.
    pub fn get_kind(&self) -> &'static str {
        static NAMES_BY_TAG: [OnceLock<String>; 256] = [const { OnceLock::new() }; _];
        NAMES_BY_TAG[usize::from(self.bytes[Envelope::HEADER_BYTES])].get_or_init(|| {
            format!("{:?}", self.message).chars().take_while(char::is_ascii_alphanumeric).collect()
        })
    }
}

/// The classes of messages that a [`DropRule`] distinguishes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Proposals,
    PrepareVotes,
    SkipVotes,
    CommitVotes,
    StoreVotes,
    PrepareProofs,
    SkipProofs,
    PreliminaryCertificates,
    FullCertificates,
    SavedCertificates,
    Shares,
    Merging,
    Blocks,
    Recovery,
    Other,
}

impl Traffic {
    pub const ALL: [Self; 15] = [
        Self::Proposals,
        Self::PrepareVotes,
        Self::SkipVotes,
        Self::CommitVotes,
        Self::StoreVotes,
        Self::PrepareProofs,
        Self::SkipProofs,
        Self::PreliminaryCertificates,
        Self::FullCertificates,
        Self::SavedCertificates,
        Self::Shares,
        Self::Merging,
        Self::Blocks,
        Self::Recovery,
        Self::Other,
    ];

    fn classify(message: &Message) -> Self {
        let classify_statement = |statement: &Statement| match statement {
            Statement::Prepare { .. } => (Self::PrepareVotes, Self::PrepareProofs),
            Statement::Skip { .. } => (Self::SkipVotes, Self::SkipProofs),
            Statement::Commit { .. } | Statement::Close { .. } => {
                (Self::CommitVotes, Self::PreliminaryCertificates)
            }
            Statement::Store { .. } => (Self::StoreVotes, Self::SavedCertificates),
        };
        match message {
            Message::Stripes { .. } => Self::Proposals,
            Message::Vote { statement, .. } => classify_statement(statement).0,
            Message::Votes(votes) => classify_statement(&votes.statement).0,
            Message::Certificate(certificate) => classify_statement(&certificate.statement).1,
            Message::ProposalConfirmation { .. } | Message::BlockEcho { .. } => Self::CommitVotes,
            Message::Full(_) => Self::FullCertificates,
            Message::Share { .. } | Message::CheckedShares { .. } => Self::Shares,
            Message::HeldShares { .. } | Message::MergeRequest { .. } | Message::PartialSum { .. } => {
                Self::Merging
            }
            Message::Block(_) | Message::Final { .. } => Self::Blocks,
            Message::RecoveryRequest { .. }
            | Message::RecoveryResponse(_)
            | Message::EvidenceRequest(_)
            | Message::SignedEvidence(_)
            | Message::Survey { .. }
            | Message::ClockRequest { .. }
            | Message::ClockResponse { .. } => Self::Recovery,
            _ => Self::Other,
        }
    }
}

/// Silently drops the `traffic` from `senders` to `recipients` that is sent before `until_us`.
#[derive(Clone, Debug)]
pub struct DropRule {
    pub senders: Vec<ProcessId>,
    pub recipients: Vec<ProcessId>,
    pub traffic: Vec<Traffic>,
    pub until_us: u64,
}

/// What affects every link. The default is a reliable network that keeps each link in order.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The probability that a message is held for up to `max_hold_us`, so that later ones overtake it.
    pub hold_probability: f64,
    pub max_hold_us: u64,
}

pub struct Network {
    pub conditions: Conditions,
    pub drop_rules: Vec<DropRule>,
    /// Drops the messages for which it returns `false`.
    #[expect(clippy::type_complexity)]
    pub filter: Option<Box<dyn Fn(&Message) -> bool>>,
    /// Limits the blocks and transactions on each link. Other messages overtake them.
    pub bulk_bytes_per_second: Option<u64>,
    /// By sender.
    pub uplinks: Vec<Uplink>,
    /// Carries the messages as packets, with the real pacer, parity and repair. Its nodes are the processes. Its
    /// topology replaces the delays, rates, holds and duplicates here, and its paths outlast restarts.
    pub packet_network: Option<VirtualNetwork>,
    /// By sender and recipient.
    links: Vec<Vec<Link>>,
}

/// What one process sends to all others. Blocks and transactions wait for all earlier messages, and the others only
/// for each other.
#[derive(Clone, Default)]
pub struct Uplink {
    pub bytes_per_second: Option<u64>,
    control_sent_at_us: u64,
    all_sent_at_us: u64,
}

impl Uplink {
    /// Returns the time at which the last byte of `packet` has left.
    fn reserve(&mut self, Packet { bytes, message, .. }: &Packet, now_us: u64) -> u64 {
        let Some(rate) = self.bytes_per_second else { return now_us };
        let transfer_us = bytes.len() as u64 * SECOND / rate;
        self.all_sent_at_us = self.all_sent_at_us.max(now_us) + transfer_us;
        if message.is_bulk() {
            return self.all_sent_at_us;
        }
        self.control_sent_at_us = self.control_sent_at_us.max(now_us) + transfer_us;
        self.control_sent_at_us
    }
}

#[derive(Default)]
struct Link {
    delay_us: u64,
    last_arrival_us: u64,
    last_bulk_arrival_us: u64,
}

impl Network {
    const MIN_DELAY_US: u64 = 100;
    const MAX_JITTER_US: u64 = 2 * MILLISECOND;

    /// `regions` has the region of each process.
    pub fn new(regions: &[usize], delays_ms: &[Vec<u64>]) -> Self {
        let build_links = |&from: &usize| {
            regions
                .iter()
                .map(|&to| Link { delay_us: delays_ms[from][to] * MILLISECOND, ..Link::default() })
                .collect()
        };
        Self {
            conditions: Conditions::default(),
            drop_rules: Vec::new(),
            filter: None,
            packet_network: None,
            bulk_bytes_per_second: None,
            uplinks: vec![Uplink::default(); regions.len()],
            links: regions.iter().map(build_links).collect(),
        }
    }

    pub fn get_delay_us(&self, sender: ProcessId, recipient: ProcessId) -> u64 {
        self.links[sender][recipient].delay_us + Self::MIN_DELAY_US
    }

    pub fn set_delay_us(&mut self, sender: ProcessId, recipient: ProcessId, delay_us: u64) {
        self.links[sender][recipient].delay_us = delay_us;
    }

    /// Returns the arrival times of the copies of one message, at most two, or leaves it to `packet_network`.
    pub(crate) fn draw_arrivals(
        &mut self,
        rng: &mut impl Rng,
        now_us: u64,
        (sender, recipient): (ProcessId, ProcessId),
        packet: &Packet,
    ) -> [Option<u64>; 2] {
        let (Packet { bytes, message, .. }, sent_at_us) =
            (packet, self.uplinks[sender].reserve(packet, now_us));
        let Conditions { loss_probability, duplicate_probability, hold_probability, max_hold_us } =
            self.conditions;
        self.drop_rules.retain(|rule| rule.until_us > now_us);
        let traffic = Traffic::classify(message);
        let is_dropped = self.filter.as_ref().is_some_and(|filter| !filter(message))
            || self.drop_rules.iter().any(|rule| {
                rule.traffic.contains(&traffic)
                    && rule.senders.contains(&sender)
                    && rule.recipients.contains(&recipient)
            });
        if is_dropped || rng.random_bool(loss_probability) {
            return [None; 2];
        }
        if let Some(network) = &mut self.packet_network {
            let priority = match message {
                Message::Final { .. } => Priority::Stored,
                _ if message.is_bulk() => Priority::Bulk,
                _ => Priority::Control,
            };
            network.send_message(Duration::from_micros(now_us), (sender, recipient), bytes.clone(), priority);
            return [None; 2];
        }
        let earliest_us =
            sent_at_us + self.get_delay_us(sender, recipient) + rng.random_range(0..Self::MAX_JITTER_US);
        let link = &mut self.links[sender][recipient];
        let (arrival_us, transfer_us) = match self.bulk_bytes_per_second.filter(|_| message.is_bulk()) {
            Some(rate) => (&mut link.last_bulk_arrival_us, bytes.len() as u64 * SECOND / rate),
            None if message.is_bulk() && sent_at_us > now_us => (&mut link.last_bulk_arrival_us, 0),
            None => (&mut link.last_arrival_us, 0),
        };
        *arrival_us = earliest_us.max(*arrival_us) + transfer_us;
        let held_us = *arrival_us + rng.random_range(0..=max_hold_us);
        let first_us = if rng.random_bool(hold_probability) { held_us } else { *arrival_us };
        [Some(first_us), rng.random_bool(duplicate_probability).then_some(held_us)]
    }
}
