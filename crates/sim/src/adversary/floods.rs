//! Well-formed messages that all Byzantine validators send together, to cause work or delay.

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, seq::IteratorRandom};
use tiercert_protocol::{BlockId, Message, Progress};
use tiercert_types::{Aggregate, Bitmap, Certificate, Height, Statement, ValidatorIndex, View};

use super::{ATTACK_INTERVAL_US, Adversary, Injection};
use crate::costs::invent_block_hash;

const VICTIM_COUNT: usize = 3;
/// How often a forgery or a request is repeated in each attack interval.
const REPETITION_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Flood {
    /// Each invents two blocks for each open height, and all send valid shares for all of them.
    InventedShares,
    /// Likewise with prepare and commit votes.
    InventedVotes,
    /// Aggregates of a plausible set of signers with a forged signature.
    ForgedAggregates,
    /// Each reports to all that it holds every share of each block.
    FalseReports,
    /// Requests for stored blocks, pending blocks and certificates.
    Requests,
}

impl Flood {
    pub const ALL: [Self; 5] = [
        Self::InventedShares,
        Self::InventedVotes,
        Self::ForgedAggregates,
        Self::FalseReports,
        Self::Requests,
    ];
}

pub(super) struct ActiveFlood {
    kind: Flood,
    until_us: u64,
    victims: Vec<ValidatorIndex>,
    /// The view of the last proposal to which the flood has reacted.
    view: View,
    /// The signers of the last aggregate of each correct validator.
    signer_sets: BTreeMap<ValidatorIndex, Bitmap>,
}

impl ActiveFlood {
    pub(super) fn observe_message(&mut self, sender: ValidatorIndex, message: &Message) {
        if let Message::Votes(votes) = message {
            self.signer_sets.insert(sender, votes.aggregate.signers.clone());
        }
    }
}

impl Adversary {
    pub fn start_flood(&mut self, kind: Flood, until_us: u64) {
        if self.byzantine.is_empty() {
            return;
        }
        let validator_count = self.keys.schemes.len();
        let victims = ValidatorIndex::iter_all(validator_count)
            .filter(|index| !self.byzantine.contains(index))
            .sample(&mut self.rng, if kind == Flood::FalseReports { validator_count } else { VICTIM_COUNT });
        self.flood =
            Some(ActiveFlood { kind, until_us, victims, view: self.latest.0, signer_sets: BTreeMap::new() });
        self.attack_at_us = 0;
    }

    pub(super) fn continue_flood(&mut self, now_us: u64) {
        let Some(mut flood) = self.flood.take().filter(|flood| now_us < flood.until_us) else { return };
        let (view, block_id) = self.latest;
        let is_new_view = std::mem::replace(&mut flood.view, view) != view;
        for sender in self.byzantine.clone() {
            match flood.kind {
                Flood::InventedShares | Flood::InventedVotes | Flood::FalseReports if !is_new_view => {}
                Flood::InventedShares | Flood::InventedVotes => {
                    (0..2).for_each(|_| self.sign_invented_block(sender, &flood))
                }
                Flood::FalseReports => {
                    let owners = Bitmap::full(self.keys.schemes.len());
                    self.send_to_victims(sender, &flood, 0, Message::HeldShares { block_id, owners });
                }
                Flood::ForgedAggregates => {
                    let (statement, signature) = (
                        Statement::Skip { view: view + 2 },
                        self.keys.schemes[sender].sign_vote(&Statement::Skip { view }),
                    );
                    for signers in BTreeSet::from_iter(flood.signer_sets.values().cloned()) {
                        let votes = Certificate { statement, aggregate: Aggregate { signers, signature } };
                        self.send_repeatedly(sender, &flood, Message::Votes(votes));
                    }
                }
                Flood::Requests => list_requests(view, block_id)
                    .into_iter()
                    .for_each(|request| self.send_repeatedly(sender, &flood, request)),
            }
        }
        self.flood = Some(flood);
    }

    fn send_to_victims(
        &mut self,
        sender: ValidatorIndex,
        flood: &ActiveFlood,
        delay_us: u64,
        message: Message,
    ) {
        self.injections.push(Injection { sender, recipients: flood.victims.clone(), delay_us, message });
    }

    fn send_repeatedly(&mut self, sender: ValidatorIndex, flood: &ActiveFlood, message: Message) {
        for _ in 0..REPETITION_COUNT {
            let delay_us = self.rng.random_range(0..ATTACK_INTERVAL_US);
            self.send_to_victims(sender, flood, delay_us, message.clone());
        }
    }

    /// The messages of `inventor` arrive first, so that the block counts against no other sender's quota.
    fn sign_invented_block(&mut self, inventor: ValidatorIndex, flood: &ActiveFlood) {
        let (view, block_hash) = (self.latest.0 + 3, invent_block_hash(&mut self.rng));
        let block_id = BlockId { height: self.latest.1.height + 2, block_hash };
        for sender in self.byzantine.clone() {
            let scheme = self.keys.schemes[sender].clone();
            let delay_us =
                if sender == inventor { 0 } else { self.rng.random_range(1..8 * ATTACK_INTERVAL_US) };
            if flood.kind == Flood::InventedShares {
                let share = scheme.sign_share(&block_id.to_statement());
                // A direct share is dropped until its block is overdue, and a regular one outside its owner's shard.
                for is_direct in [false, true] {
                    let message = Message::Share { block_id, share: share.clone(), attempt: 0, is_direct };
                    self.send_to_victims(sender, flood, delay_us, message);
                }
                continue;
            }
            for statement in [Statement::Prepare { view, block_hash }, block_id.to_statement()] {
                let signature = scheme.sign_vote(&statement);
                self.send_to_victims(
                    sender,
                    flood,
                    delay_us,
                    Message::Vote { statement, signature, attempt: 0, is_direct: false, nonce: None },
                );
            }
        }
    }
}

fn list_requests(view: View, BlockId { block_hash, .. }: BlockId) -> [Message; 3] {
    [
        Message::FinalRequest { from_height: Height(1), block_count: u32::MAX },
        Message::BlockRequest { block_hash, ancestor_count: u32::MAX },
        Message::Progress(Progress {
            view: view.saturating_sub(2),
            has_proposal: false,
            missing_proof: None,
            preliminary_height: Height::ZERO,
            full_height: Height::ZERO,
            saved_height: Height::ZERO,
        }),
    ]
}
