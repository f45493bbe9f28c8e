//! What the parts of a validator produce: messages, deadlines, and reports on peers.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use tiercert_consensus::BlockId;
use tiercert_crypto::Hint;
use tiercert_types::{Bitmap, Hash, Height, Statement, ValidatorIndex};

use super::{
    commit_gate::{CommitGate, HeldMessage, get_signed_block},
    failures::Failure,
    goal::Goal,
    paused_peers::PausedPeers,
};
use crate::{
    config::Config,
    interface::Output,
    message::{Message, VerifiedMessage},
    silence::restrict_message,
    time::{Time, Timers},
};

/// What a part has found out about a peer. It takes effect before the next step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Report {
    Failure(Failure),
    /// The end of that failure.
    Recovery(Failure),
    /// It passed on something invalid, which it need not have verified.
    Suspicion,
    InvalidSignature,
    InvalidVote {
        statement: Statement,
        is_share: bool,
    },
}

/// The paths that a message takes. The commit gate holds it only for the direct link, since each hop of a routed copy has
/// a gate of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Paths {
    All,
    Direct,
    Routed,
}

pub struct QueuedOutput {
    pub output: Output,
    pub paths: Paths,
}

pub struct Outbox {
    config: Arc<Config>,
    outputs: VecDeque<QueuedOutput>,
    reports: Vec<(ValidatorIndex, Report)>,
    /// The recipients of votes and shares, which now owe their certificates.
    contributions: Vec<(Goal, ValidatorIndex)>,
    is_overdue: bool,
    /// Whether a vote or share has timed out twice since the last probes were considered.
    pub(super) has_repeated_timeout: bool,
    /// Whether the validator sends only what [`restrict_message`] allows.
    pub is_silent: bool,
    pub commit_gate: CommitGate,
    pub paused_peers: PausedPeers,
    /// The monotonic time before which no stripe of a batch is requested.
    pub batch_pulls_at_us: u64,
    /// Holds the deadline of the present pass over the parts.
    pub timers: Timers,
}

impl Outbox {
    pub fn new(config: Arc<Config>, now: Time) -> Self {
        Self {
            config,
            outputs: VecDeque::new(),
            reports: Vec::new(),
            contributions: Vec::new(),
            is_overdue: false,
            has_repeated_timeout: false,
            is_silent: false,
            commit_gate: CommitGate::default(),
            paused_peers: PausedPeers::default(),
            batch_pulls_at_us: 0,
            timers: Timers::new(now),
        }
    }

    pub fn send(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>, message: VerifiedMessage) {
        self.send_with_hint(recipients, message, || None);
    }

    /// Calls `select_hint` only if there are `recipients`.
    pub fn send_with_hint(
        &mut self,
        recipients: impl IntoIterator<Item = ValidatorIndex>,
        message: VerifiedMessage,
        select_hint: impl FnOnce() -> Option<Hint>,
    ) {
        let (mut seen, mut peers) = (Bitmap::new(self.config.validator_count), Vec::new());
        let (is_pausable, now_us) = (message.has_pausable_stripes(), self.timers.now.monotonic_us);
        for recipient in recipients {
            if is_pausable && self.paused_peers.contains(recipient, now_us) {
                continue;
            }
            if !seen.contains(recipient) && recipient != self.config.index {
                peers.push(recipient);
            }
            seen.insert(recipient);
        }
        let message =
            if self.is_silent { restrict_message(message, peers.is_empty()) } else { Some(message) };
        let Some(message) = message.filter(|_| !seen.is_empty()) else { return };
        let bytes = message.encode_with_hint(select_hint().as_ref());

        if let Some(goal) = Goal::for_input(&message) {
            self.contributions.extend(peers.iter().map(|&peer| (goal, peer)));
        }
        if let Some(block_id) = get_signed_block(&message) {
            let closed = peers.extract_if(.., |peer| !self.commit_gate.is_open(block_id, *peer)).collect();
            self.hold_message(closed, block_id, &bytes);
        }
        if !peers.is_empty() {
            let output = Output::Send { recipients: peers, bytes: bytes.clone(), is_bulk: message.is_bulk() };
            self.push_output(output, Paths::All);
        }
        if seen.contains(self.config.index) {
            self.push_output(Output::Loopback(bytes), Paths::Direct);
        }
    }

    fn push_output(&mut self, output: Output, paths: Paths) {
        self.outputs.push_back(QueuedOutput { output, paths });
    }

    /// Leaves `bytes` with the commit gate, and queries `recipients`.
    fn hold_message(&mut self, recipients: Vec<ValidatorIndex>, block_id: BlockId, bytes: &Bytes) {
        if recipients.is_empty() {
            return;
        }
        let (mut queried, now_us) = (recipients.clone(), self.timers.now.monotonic_us);
        queried.retain(|&peer| self.commit_gate.hold_message(block_id, peer, bytes.clone(), now_us));
        self.send(queried, Message::BlockEcho { block_hash: block_id.block_hash, is_query: true });
        self.push_output(Output::Send { recipients, bytes: bytes.clone(), is_bulk: false }, Paths::Routed);
    }

    /// Sends the messages that waited for `peer` to name `block_hash`.
    pub fn record_named_hash(&mut self, peer: ValidatorIndex, block_hash: Hash) {
        let released = self.commit_gate.record_hash(peer, block_hash);
        self.send_released(released);
    }

    /// Sends the held messages of the blocks up to `final_height`.
    pub(super) fn record_final_height(&mut self, final_height: Height) {
        let released = self.commit_gate.record_final_height(final_height);
        self.send_released(released);
    }

    fn send_released(&mut self, messages: Vec<HeldMessage>) {
        if self.is_silent {
            return;
        }
        for HeldMessage { recipient, bytes, .. } in messages {
            self.push_output(
                Output::Send { recipients: vec![recipient], bytes, is_bulk: false },
                Paths::Direct,
            );
        }
    }

    /// Has the driver send stored blocks.
    pub fn send_stored_blocks(&mut self, recipient: ValidatorIndex, from_height: Height, block_count: u32) {
        if !self.is_silent {
            self.push_output(
                Output::SendFinalBlocks { recipient, epoch: self.config.epoch, from_height, block_count },
                Paths::Direct,
            );
        }
    }

    /// Withholds the stripes for `peer`, also those that wait in the transport.
    pub fn pause_stripes(&mut self, peer: ValidatorIndex) {
        self.paused_peers.insert(peer, self.timers.now.monotonic_us);
        self.push_output(Output::DropBulkBacklog(peer), Paths::Direct);
    }

    pub fn set_persistent_peers(&mut self, peers: Vec<ValidatorIndex>) {
        self.push_output(Output::Peers(peers), Paths::Direct);
    }

    /// Iterates over the sizes of the messages to `recipient` that the driver has not taken yet.
    pub fn iter_message_sizes(&self, recipient: ValidatorIndex) -> impl Iterator<Item = usize> {
        self.outputs.iter().filter_map(move |queued| match &queued.output {
            Output::Send { recipients, bytes, .. } if recipients.contains(&recipient) => Some(bytes.len()),
            _ => None,
        })
    }

    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn take_output(&mut self) -> Option<QueuedOutput> {
        self.outputs.pop_front()
    }

    /// Reports a timeout, which has the candidates of all hops probed.
    pub fn report_overdue(&mut self) {
        self.is_overdue = true;
    }

    pub fn report_failure(&mut self, peer: ValidatorIndex, failure: Failure) {
        self.reports.push((peer, Report::Failure(failure)));
    }

    pub fn report_recovery(&mut self, peer: ValidatorIndex, failure: Failure) {
        self.reports.push((peer, Report::Recovery(failure)));
    }

    /// Reports that `peer` passed on something invalid, which it need not have verified.
    pub fn suspect(&mut self, peer: ValidatorIndex) {
        self.reports.push((peer, Report::Suspicion));
    }

    /// Reports that `peer` signed something invalid.
    pub fn blame_signer(&mut self, peer: ValidatorIndex) {
        self.reports.push((peer, Report::InvalidSignature));
    }

    /// Reports that `peer` passed on something invalid that a correct validator would have verified.
    pub fn blame_relay(&mut self, peer: ValidatorIndex) {
        self.report_failure(peer, Failure::Invalid);
    }

    /// Blames `signer` for an invalid vote or share, which is requested again if few validators are active.
    pub fn reject_vote(&mut self, signer: ValidatorIndex, statement: Statement, is_share: bool) {
        self.reports.push((signer, Report::InvalidVote { statement, is_share }));
    }

    pub(super) fn take_contributions(&mut self) -> Vec<(Goal, ValidatorIndex)> {
        std::mem::take(&mut self.contributions)
    }

    pub(super) fn take_overdue(&mut self) -> bool {
        std::mem::take(&mut self.is_overdue)
    }

    pub fn take_reports(&mut self) -> Vec<(ValidatorIndex, Report)> {
        std::mem::take(&mut self.reports)
    }
}
