//! Sends the commit votes and shares of a block that is not final only to peers that have named that block.
//!
//! The block's hash is unknown before its proposal, so each hop of such a vote has worked in both directions since then.
//! A Byzantine validator that can only receive therefore gets none. See `journal/bug-k4-final-without-quorum.md`.
//!
//! Prepare votes and proofs name the block on the hops of votes, and the recipients of shares announce it. Any other
//! recipient is queried. The gate has no timer: the sender's next attempt repeats a lost query.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tiercert_consensus::BlockId;
use tiercert_types::{Certificate, Hash, Height, Statement, ValidatorIndex};

use crate::message::{MAX_OVERHEAD_BYTES, Message, VerifiedMessage};

/// The hashes that are kept for each peer. An evicted one costs a query.
const MAX_HASH_COUNT: usize = 4;
/// Beyond this, the recipient with the most held messages loses its oldest, as the network may drop it.
const MAX_HELD_COUNT: usize = 256;
/// Messages within this time share one query. It is half of the least time between two attempts of a sender.
const QUERY_INTERVAL_US: u64 = 100_000;
/// The number of blocks that are announced to a peer after its last share.
const ANNOUNCEMENT_COUNT: u8 = 2;

/// Returns the block whose commit votes or shares `message` carries. A relay can read a routed payload too.
pub fn get_signed_block(message: &VerifiedMessage) -> Option<BlockId> {
    match message {
        Message::Routed(routed) if !routed.is_bulk => {
            get_directly_signed_block(&Message::decode(&routed.payload).ok()?)
        }
        _ => get_directly_signed_block(message),
    }
}

fn get_directly_signed_block<C: Clone, F, B>(message: &Message<C, F, B>) -> Option<BlockId> {
    match message {
        Message::Vote { statement, .. }
        | Message::Votes(Certificate { statement, .. })
        | Message::Activity(Certificate { statement, .. }) => BlockId::from_statement(statement),
        Message::Share { block_id, .. } | Message::CheckedShares { block_id, .. } => Some(*block_id),
        _ => None,
    }
}

/// Returns the block hash in `message`. Only its presence matters, so `message` need not be valid.
pub fn get_named_hash(message: &Message) -> Option<Hash> {
    match message {
        // This opens each hop of the reverse route, which would otherwise take one query after the other.
        Message::Routed(routed) if !routed.is_bulk && routed.payload.len() <= MAX_OVERHEAD_BYTES => {
            get_directly_named_hash(&Message::decode(&routed.payload).ok()?)
        }
        _ => get_directly_named_hash(message),
    }
}

fn get_directly_named_hash(message: &Message) -> Option<Hash> {
    match message {
        Message::Vote { statement, .. }
        | Message::Votes(Certificate { statement, .. })
        | Message::Certificate(Certificate { statement, .. }) => match *statement {
            Statement::Prepare { block_hash, .. } | Statement::Commit { block_hash, .. } => Some(block_hash),
            Statement::Skip { .. } | Statement::Store { .. } | Statement::Close { .. } => None,
        },
        Message::BlockEcho { block_hash, .. } => Some(*block_hash),
        _ => None,
    }
}

pub struct HeldMessage {
    pub block_id: BlockId,
    pub recipient: ValidatorIndex,
    pub bytes: Bytes,
    /// When the query for this message was sent.
    queried_at_us: u64,
}

#[derive(Default)]
pub struct CommitGate {
    final_height: Height,
    /// The last hashes that each peer has named, the latest first. No peer can evict those of another.
    named_hashes: BTreeMap<ValidatorIndex, VecDeque<Hash>>,
    held: Vec<HeldMessage>,
    /// The peers that are expected to name a block without a query. Each entry covers one message.
    expected_names: Vec<(BlockId, ValidatorIndex)>,
    /// The recent senders of shares, with the number of announcements that each still gets.
    share_senders: BTreeMap<ValidatorIndex, u8>,
}

impl CommitGate {
    pub fn is_open(&self, block_id: BlockId, peer: ValidatorIndex) -> bool {
        block_id.height <= self.final_height
            || self.named_hashes.get(&peer).is_some_and(|hashes| hashes.contains(&block_id.block_hash))
    }

    /// Has the next message on `block_id` to each of `peers` wait without a query, if the gate holds it.
    pub fn suppress_queries(&mut self, block_id: BlockId, peers: impl Iterator<Item = ValidatorIndex>) {
        self.expected_names = peers.map(|peer| (block_id, peer)).collect();
    }

    /// Keeps `bytes` until `recipient` names the block, and returns whether to send it a query.
    pub fn hold_message(
        &mut self,
        block_id: BlockId,
        recipient: ValidatorIndex,
        bytes: Bytes,
        now_us: u64,
    ) -> bool {
        let previous =
            self.held.iter().rfind(|held| held.recipient == recipient && held.block_id == block_id);
        let recent_query_us =
            previous.map(|held| held.queried_at_us).filter(|time_us| now_us < time_us + QUERY_INTERVAL_US);
        self.held.push(HeldMessage {
            block_id,
            recipient,
            bytes,
            queried_at_us: recent_query_us.unwrap_or(now_us),
        });
        if self.held.len() > MAX_HELD_COUNT {
            // A faulty peer can cause many messages to itself with `ResendRequest`, which must not evict the others.
            let mut queues = BTreeMap::new();
            for (index, held) in self.held.iter().enumerate() {
                let (message_count, _oldest_index) = queues.entry(held.recipient).or_insert((0, index));
                *message_count += 1;
            }
            if let Some((_, oldest_index)) = queues.into_values().max() {
                self.held.remove(oldest_index);
            }
        }
        let is_expected =
            self.expected_names.extract_if(.., |entry| *entry == (block_id, recipient)).count() > 0;
        recent_query_us.is_none() && !is_expected
    }

    /// Notes that `peer` has named `block_hash`, and returns the messages that this releases.
    pub fn record_hash(&mut self, peer: ValidatorIndex, block_hash: Hash) -> Vec<HeldMessage> {
        let hashes = self.named_hashes.entry(peer).or_default();
        if !hashes.contains(&block_hash) {
            hashes.truncate(MAX_HASH_COUNT - 1);
            hashes.push_front(block_hash);
        }
        self.held
            .extract_if(.., |held| held.recipient == peer && held.block_id.block_hash == block_hash)
            .collect()
    }

    /// Returns the messages that `final_height` releases.
    pub fn record_final_height(&mut self, final_height: Height) -> Vec<HeldMessage> {
        self.final_height = final_height;
        self.held.extract_if(.., |held| held.block_id.height <= final_height).collect()
    }

    pub fn retain_messages(&mut self, is_kept: impl Fn(&Statement) -> bool) {
        self.held.retain(|held| is_kept(&held.block_id.to_statement()));
    }

    /// Returns whether `peer` is new.
    pub fn record_share_sender(&mut self, peer: ValidatorIndex) -> bool {
        self.share_senders.insert(peer, ANNOUNCEMENT_COUNT).is_none()
    }

    /// Returns the peers to which a new block is announced.
    pub fn take_announcement_recipients(&mut self) -> Vec<ValidatorIndex> {
        let recipients = self.share_senders.keys().copied().collect();
        self.share_senders.retain(|_, count| {
            *count -= 1;
            *count > 0
        });
        recipients
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(1);
    const OTHER_PEER: ValidatorIndex = ValidatorIndex(2);

    fn build_block_id(height: u64) -> BlockId {
        BlockId { height: Height(height), block_hash: Hash::compute(&[&height.to_be_bytes()]) }
    }

    /// Returns a gate that holds one message to `PEER` for each height from 1 through `last_height`.
    fn build_gate(last_height: u64) -> CommitGate {
        let mut gate = CommitGate::default();
        for block_id in (1..=last_height).map(build_block_id) {
            gate.hold_message(block_id, PEER, Bytes::new(), 0);
        }
        gate
    }

    fn list_heights(messages: Vec<HeldMessage>) -> Vec<u64> {
        messages.iter().map(|held| held.block_id.height.0).collect()
    }

    #[test]
    fn message_is_released_only_by_its_recipient_or_by_finality() {
        let (mut gate, block_hash) = (build_gate(4), build_block_id(2).block_hash);
        assert!(gate.record_hash(OTHER_PEER, block_hash).is_empty());
        assert_eq!(list_heights(gate.record_hash(PEER, block_hash)), [2]);
        assert_eq!(list_heights(gate.record_final_height(Height(3))), [1, 3]);
    }

    #[test]
    fn query_is_repeated_once_in_each_interval() {
        let (mut gate, block_id) = (CommitGate::default(), build_block_id(1));
        let queries = [0, 1, 2, 3, 4]
            .map(|step| gate.hold_message(block_id, PEER, Bytes::new(), step * QUERY_INTERVAL_US / 2));
        assert_eq!(queries, [true, false, true, false, true]);
    }

    #[test]
    fn revoked_message_is_never_released() {
        let mut gate = build_gate(2);
        gate.retain_messages(|statement| *statement != build_block_id(2).to_statement());
        assert_eq!(list_heights(gate.record_final_height(Height(2))), [1]);
    }

    #[test]
    fn messages_to_one_peer_do_not_evict_those_to_another() {
        let (mut gate, block_id) = (build_gate(1), build_block_id(1));
        for _ in 0..2 * MAX_HELD_COUNT {
            gate.hold_message(block_id, OTHER_PEER, Bytes::new(), 0);
        }
        assert_eq!(list_heights(gate.record_hash(PEER, block_id.block_hash)), [1]);
    }

    #[test]
    fn state_is_bounded_and_a_peer_evicts_only_its_own_hashes() {
        let (mut gate, block_id) = (build_gate(1000), build_block_id(1));
        gate.record_hash(PEER, block_id.block_hash);
        for height in 1..1000 {
            gate.record_hash(OTHER_PEER, build_block_id(height).block_hash);
        }
        assert_eq!((gate.held.len(), gate.named_hashes[&OTHER_PEER].len()), (MAX_HELD_COUNT, MAX_HASH_COUNT));
        assert!(gate.is_open(block_id, PEER) && !gate.is_open(block_id, OTHER_PEER));
    }
}
