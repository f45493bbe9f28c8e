//! Batches with which a Byzantine source attacks the lanes. Every Byzantine validator sends them, and those with the role are heard.

use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use tiercert_protocol::{
    BatchHeader, BatchId, BatchStripes, Hop, LaneEntry, LaneMessage, Message, Segment, SignedBatchHeader,
    StripeLayout, StripeSet,
};
use tiercert_types::{Block, Transaction, ValidatorIndex, View};

use super::{Adversary, Injection, Interception};
use crate::{MILLISECOND, config::GENESIS_TIME_MS};

/// Above the sequences of the Byzantine process itself.
const FIRST_SEQUENCE: u64 = 1 << 62;
/// The length of the gap of [`SourceTactic::UnevenFill`].
const GAP_LENGTH: u64 = 1 << 32;
/// No validator relays one stripe of this size, so only its recipients hold the batch.
const PAYLOAD_BYTES: usize = 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SourceTactic {
    #[default]
    Correct,
    /// Signs two batches for each sequence, and sends each to half of the validators.
    Equivocation,
    /// Sends its batches only to the next proposers, and tells them that a quorum holds those.
    FalseTips,
    /// Sends every validator 20 batches a second, whatever they acknowledge.
    Flooding,
    /// Takes transactions, passes none on, and claims that its lane is limited.
    FalseLimit,
    /// Fills the memory of half of the validators with batches behind a gap, and sends usable ones to the other half.
    UnevenFill,
    /// Gives each validator a batch of its own, and soon settles it together with more than a validator keeps.
    EarlySettlement,
}

impl SourceTactic {
    pub const FAULTY: [Self; 4] = [Self::Equivocation, Self::FalseTips, Self::Flooding, Self::FalseLimit];
}

impl Adversary {
    /// Returns the message that carries `transactions` from `sender` to `hop`.
    pub(super) fn build_transaction_message(
        &mut self,
        sender: ValidatorIndex,
        transactions: Vec<Transaction>,
        hop: Hop,
    ) -> Message {
        let entries = transactions.into_iter().map(|transaction| LaneEntry { transaction, gas: 0 });
        self.stream_count += 1;
        let segment = Segment {
            stream_id: FIRST_SEQUENCE + Segment::build_stream_id(self.stream_count, sender),
            offset: 0,
            entries: entries.collect(),
        };
        Message::Lane(match hop {
            Hop::Direct => {
                LaneMessage::Offer { segment, view: self.latest.0 + 2, base: None, destination: None }
            }
            Hop::Shard | Hop::Region => LaneMessage::Transactions { segment, needs_receipt: false },
        })
    }

    fn build_batch(&mut self, id: BatchId, first_open: u64, view: View, now_us: u64) -> Message {
        let mut payload = self.rng.random::<[u8; 16]>().to_vec();
        payload.resize(PAYLOAD_BYTES, 0);
        let transaction = Transaction {
            payload: payload.into(),
            expires_at_ms: GENESIS_TIME_MS + now_us / MILLISECOND + 60_000,
        };
        // The list of gas amounts is empty.
        let body = Bytes::from([&[0; 4], &Block::encode_transactions(&[transaction])[..]].concat());
        let header = BatchHeader {
            id,
            view,
            first_open,
            is_limited: self.tactics.sources == SourceTactic::FalseTips,
            layout: StripeLayout::new(&body, 1, std::slice::from_ref(&body)),
            transits: Vec::new(),
            absent: None,
        };
        let digest = header.compute_digest(&self.keys.genesis.chain_id, self.keys.info.epoch);
        let batch = Arc::new(SignedBatchHeader {
            signature: self.keys.schemes[id.source].sign_digest(&digest),
            header,
        });
        let (stripes, announced) = (vec![(0, body)], StripeSet::default());
        Message::Lane(LaneMessage::Stripes(BatchStripes { batch, stripes, announced, is_repair: false }))
    }

    /// The batches that all validators get are behind a gap, so no cut names them.
    fn send_settling_batches(&mut self, view: View, now_us: u64) {
        let validators = Vec::from_iter(ValidatorIndex::iter_all(self.keys.schemes.len()));
        let filler_count = 7 * self.keys.genesis.parameters.max_block_bytes / PAYLOAD_BYTES;
        let (sender, first_sequence) = (self.byzantine[0], FIRST_SEQUENCE + self.batch_count);
        for index in (0..validators.len()).chain((validators.len() + 1..).take(filler_count)) {
            let sequence = first_sequence + index as u64;
            let (recipients, first_open) = match validators.get(index) {
                Some(&recipient) => (vec![recipient], sequence),
                None => (validators.clone(), first_sequence),
            };
            let message = self.build_batch(BatchId { source: sender, sequence }, first_open, view, now_us);
            self.injections.push(Injection { sender, recipients, delay_us: 0, message });
            self.batch_count = sequence + 1 - FIRST_SEQUENCE;
        }
    }

    /// Only a flood has more than one batch in each `view`.
    pub(super) fn send_batches(&mut self, view: View, now_us: u64) {
        let tactic = self.tactics.sources;
        if tactic == SourceTactic::EarlySettlement {
            return self.send_settling_batches(view, now_us);
        }
        if matches!(tactic, SourceTactic::Correct | SourceTactic::FalseLimit)
            || (std::mem::replace(&mut self.batch_view, view) == view && tactic != SourceTactic::Flooding)
        {
            return;
        }
        let (sequence, validators) =
            (FIRST_SEQUENCE + self.batch_count, ValidatorIndex::iter_all(self.keys.schemes.len()));
        self.batch_count += 1;
        let groups: Vec<Vec<_>> = match tactic {
            SourceTactic::Equivocation | SourceTactic::UnevenFill => {
                <[_; 2]>::from(validators.partition(|index| index.0 % 2 == 0)).into()
            }
            SourceTactic::FalseTips => vec![self.schedule.iter_candidates(view + 1).take(1).collect()],
            _ => vec![validators.collect()],
        };
        for sender in self.byzantine.clone() {
            for (recipients, group_index) in groups.iter().zip(0..) {
                let sequence =
                    sequence + if tactic == SourceTactic::UnevenFill { group_index * GAP_LENGTH } else { 0 };
                let has_fixed_start =
                    tactic == SourceTactic::Flooding || sequence >= FIRST_SEQUENCE + GAP_LENGTH;
                let first_open = if has_fixed_start { FIRST_SEQUENCE } else { sequence };
                let batch = self.build_batch(BatchId { source: sender, sequence }, first_open, view, now_us);
                let tip = Message::Lane(LaneMessage::Tip { quorum_tip: sequence, limited_tip: 0 });
                for (delay_us, message) in [(0, batch), (MILLISECOND, tip)] {
                    self.injections.push(Injection {
                        sender,
                        recipients: recipients.clone(),
                        delay_us,
                        message,
                    });
                }
            }
        }
    }

    /// Takes a `message` of a Byzantine process with [`SourceTactic::FalseLimit`].
    pub(super) fn claim_limit(message: &LaneMessage) -> Interception {
        match *message {
            LaneMessage::Receipt { stream_id, taken_count, .. } => {
                Interception::Replace(Message::Lane(LaneMessage::Receipt {
                    stream_id,
                    taken_count,
                    is_limited: true,
                }))
            }
            LaneMessage::Offer { .. } | LaneMessage::Stripes(_) => Interception::Drop,
            _ => Interception::Deliver,
        }
    }
}
