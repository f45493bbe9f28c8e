//! Answers the peers that are still in an epoch which has ended here, and only with its final history.
//!
//! Any message of such a peer gets both certificates of the epoch's last block. They show the peer that it is behind,
//! and it then fetches the blocks as in any catch-up.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tiercert_consensus::BlockId;
use tiercert_types::{Epoch, EpochStart, Height, PeerId, ValidatorIndex};

use super::Envelope;
use crate::{
    budget::{Account, Budget, LARGE_MESSAGE_BYTES, get_message_cost_us},
    identity::EpochSource,
    interface::Output,
    message::{FullProof, MAX_ANSWER_BLOCKS, Message},
};

/// The least time between two copies of the certificates for one peer. It is below the shortest interval of its pulls.
const REPETITION_INTERVAL_US: u64 = 50_000;
/// The price of a failed read of the start of an epoch, which may have had a few megabytes.
const FAILED_READ_US: u64 = 20_000;
/// The number of epochs whose last certificates stay in memory.
const CACHED_EPOCH_COUNT: usize = 64;

struct Peer {
    /// Its number in the budget.
    account: ValidatorIndex,
    /// The epoch of the certificates that it got last, and the time from which it gets them again.
    repetition: (Epoch, u64),
}

pub struct HistoryServer {
    epochs: Arc<dyn EpochSource>,
    /// The most recently used one is the last.
    last_proofs: VecDeque<(Epoch, FullProof)>,
    /// The senders since the last entry. The transport admits only the members of adjacent epochs.
    peers: BTreeMap<PeerId, Peer>,
    budget: Budget,
    outputs: VecDeque<Output<PeerId>>,
}

impl HistoryServer {
    pub fn new(epochs: Arc<dyn EpochSource>) -> Self {
        let (last_proofs, peers, budget, outputs) = Default::default();
        Self { epochs, last_proofs, peers, budget, outputs }
    }

    /// `start` need not be stored yet.
    pub fn record_entry(&mut self, start: &EpochStart) {
        (self.peers, self.budget) = Default::default();
        self.cache_proof(start);
    }

    fn cache_proof(&mut self, EpochStart { last_header, preliminary, full, .. }: &EpochStart) {
        if self.last_proofs.len() >= CACHED_EPOCH_COUNT {
            self.last_proofs.pop_front();
        }
        let block_id = BlockId { height: last_header.get_height(), block_hash: last_header.compute_hash() };
        let proof = FullProof { preliminary: preliminary.clone(), full: full.clone(), block_id };
        self.last_proofs.push_back((last_header.get_epoch(), proof));
    }

    /// Returns the last certificates of `epoch`. Reading them from the disk is a transfer of `account`.
    fn load_proof(&mut self, epoch: Epoch, account: ValidatorIndex, now_us: u64) -> Option<FullProof> {
        if let Some(index) = self.last_proofs.iter().rposition(|(cached, _)| *cached == epoch) {
            self.last_proofs.make_contiguous()[index..].rotate_left(1);
        } else if !self.budget.is_refused(Account::Transfers, account, now_us) {
            let start = self.epochs.read_start(epoch + 1).inspect(|start| self.cache_proof(start));
            let byte_count = start.and_then(|start| borsh::object_length(&start).ok());
            let cost_us = byte_count.map_or(FAILED_READ_US, get_message_cost_us);
            self.budget.charge_work(Account::Transfers, account, cost_us, now_us);
        }
        self.last_proofs.back().filter(|(cached, _)| *cached == epoch).map(|(_, proof)| proof.clone())
    }

    pub fn handle_message(&mut self, sender: PeerId, Envelope { epoch, payload }: Envelope, now_us: u64) {
        let new_peer = Peer { account: ValidatorIndex::from_usize(self.peers.len()), repetition: (epoch, 0) };
        let account = self.peers.entry(sender).or_insert(new_peer).account;
        if payload.len() >= LARGE_MESSAGE_BYTES || self.budget.is_refused(Account::Requests, account, now_us)
        {
            return;
        }
        self.budget.charge_work(Account::Requests, account, 2 * get_message_cost_us(payload.len()), now_us);
        let Some(proof) = self.load_proof(epoch, account, now_us) else { return };
        let last_height = proof.block_id.height;
        let build_answer = |message: Message| Output::Send {
            recipients: vec![sender],
            bytes: Envelope::encode(epoch, &message.encode()),
            is_bulk: false,
        };
        match Message::decode(&payload) {
            Ok(Message::FinalRequest { from_height, block_count })
                if (Height(1)..=last_height).contains(&from_height) =>
            {
                if !self.budget.is_refused(Account::Transfers, account, now_us) {
                    let held_count =
                        (last_height.distance_from(from_height) + 1).min(MAX_ANSWER_BLOCKS.into());
                    let block_count = block_count.min(held_count as u32);
                    self.outputs.push_back(build_answer(Message::FinalAcknowledgement { from_height }));
                    self.outputs.push_back(Output::SendFinalBlocks {
                        recipient: sender,
                        epoch,
                        from_height,
                        block_count,
                    });
                }
            }
            Ok(Message::HeightQuery { .. }) => self
                .outputs
                .push_back(build_answer(Message::StoredHeights { first: Height(1), last: last_height })),
            // The sender may have ended that epoch too, and two servers must not answer each other.
            Ok(
                Message::Full(_)
                | Message::Final { .. }
                | Message::FinalAcknowledgement { .. }
                | Message::StoredHeights { .. },
            )
            | Err(_) => {}
            Ok(_) => {
                let repetition = &mut self.peers.get_mut(&sender).expect("sender was inserted").repetition;
                if repetition.0 != epoch || repetition.1 <= now_us {
                    *repetition = (epoch, now_us + REPETITION_INTERVAL_US);
                    self.outputs.push_back(build_answer(Message::Full(proof)));
                }
            }
        }
    }

    pub fn record_sent_block(&mut self, recipient: PeerId, byte_count: usize, now_us: u64) {
        if let Some(peer) = self.peers.get(&recipient) {
            self.budget.charge_work(
                Account::Transfers,
                peer.account,
                get_message_cost_us(byte_count),
                now_us,
            );
        }
    }

    pub fn take_output(&mut self) -> Option<Output<PeerId>> {
        self.outputs.pop_front()
    }
}
