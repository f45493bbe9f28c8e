//! What Byzantine validators do beyond the injected faults of the protocol.
//!
//! The adversary reads all traffic, holds the Byzantine keys, and reaches every validator at any time.

pub mod mutation;
mod proposals;

use std::rc::Rc;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_protocol::{Answer, Condition, Message, RecoveryResponse, Subject};
use tiercert_types::{Certificate, Height, Level, Statement, ValidatorIndex, View};

use self::mutation::{generate_message, mutate_bytes};
use crate::{Config, MILLISECOND, SECOND, checker::Checker, config::Keys};

const ATTACK_INTERVAL_US: u64 = 50 * MILLISECOND;
const RECORDED_MESSAGE_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tactics {
    /// Completes every quorum that the Byzantine keys allow, and shows the certificate to some validators.
    pub assembles_certificates: bool,
    /// Keeps the preliminary certificates among those to itself.
    pub withholds_preliminary: bool,
    /// Sends each validator one of several blocks, of which some are invalid.
    pub crafts_proposals: bool,
    /// Answers recovery requests with an arbitrary condition, a false view and no proofs.
    pub lies_in_recovery: bool,
    /// The probability of a random edit in each message of a Byzantine process.
    pub mutation_probability: f64,
    /// The number of replayed, mutated, forged and far-future messages every 50 ms.
    pub flood_count: usize,
}

pub struct Injection {
    pub sender: ValidatorIndex,
    pub recipients: Vec<ValidatorIndex>,
    pub delay_us: u64,
    pub message: Message,
}

pub struct Adversary {
    pub injections: Vec<Injection>,
    /// When [`Adversary::attack`] is due.
    pub attack_at_us: u64,
    tactics: Tactics,
    byzantine: Vec<ValidatorIndex>,
    keys: Rc<Keys>,
    rng: ChaCha8Rng,
    recorded: Vec<Message>,
    /// The view and the block of the latest proposal.
    latest: (View, Subject),
    crafted_view: View,
}

impl Adversary {
    pub fn new(config: &Config, keys: Rc<Keys>, seed: u64) -> Self {
        Self {
            injections: Vec::new(),
            attack_at_us: u64::MAX,
            tactics: Tactics::default(),
            byzantine: config.byzantine.clone(),
            latest: (View(1), Subject { height: Height(1), block_hash: keys.genesis.chain_id }),
            keys,
            rng: ChaCha8Rng::seed_from_u64(seed),
            recorded: Vec::new(),
            crafted_view: View::ZERO,
        }
    }

    pub fn set_tactics(&mut self, tactics: Tactics) {
        self.tactics = if self.byzantine.is_empty() { Tactics::default() } else { tactics };
        self.attack_at_us = if self.tactics.flood_count > 0 { 0 } else { u64::MAX };
    }

    fn draw_sender(&mut self) -> ValidatorIndex {
        *self.byzantine.choose(&mut self.rng).expect("tactics need a Byzantine validator")
    }

    /// Returns one validator, about half of them, or all.
    fn draw_recipients(&mut self) -> Vec<ValidatorIndex> {
        let validator_count = self.keys.schemes.len();
        let validators = ValidatorIndex::iter_all(validator_count);
        match self.rng.random_range(0..4) {
            0 => vec![ValidatorIndex(self.rng.random_range(0..validator_count as u32))],
            1 => validators.collect(),
            _ => validators.filter(|_| self.rng.random()).collect(),
        }
    }

    fn draw_answer(&mut self) -> Answer {
        let conditions = [Condition::Running, Condition::Stalled, Condition::Recovering];
        let highest_view = if self.rng.random_bool(0.2) { View::MAX } else { View::ZERO };
        Answer { condition: conditions[self.rng.random_range(0..3)], highest_view }
    }

    fn inject(&mut self, sender: ValidatorIndex, delay_us: u64, message: Message) {
        let recipients = self.draw_recipients();
        self.injections.push(Injection { sender, recipients, delay_us, message });
    }

    fn mutate(&mut self, message: &mut Message) {
        let mut bytes = message.encode().to_vec();
        mutate_bytes(&mut bytes, &mut self.rng);
        if let Ok(mutated) = Message::decode(&bytes) {
            *message = mutated;
        }
    }

    /// Sees each `message` that a process sends, and may change it if `sender` is Byzantine.
    pub fn intercept(&mut self, sender: ValidatorIndex, message: &mut Message, checker: &mut Checker) {
        for (statement, level) in std::mem::take(&mut checker.new_quorums) {
            if self.tactics.assembles_certificates {
                self.show_certificate(statement, level, checker);
            }
        }
        if self.tactics.flood_count > 0 {
            self.record(message);
        }
        if !self.byzantine.contains(&sender) {
            return;
        }
        match message {
            Message::Stripe { proposal, .. }
                if self.tactics.crafts_proposals
                    && proposal.header.get_proposer() == sender
                    && proposal.header.get_view() > self.crafted_view =>
            {
                self.crafted_view = proposal.header.get_view();
                for _ in 0..self.rng.random_range(1..=3) {
                    let variant = self.build_variant(proposal, checker);
                    self.inject(sender, 0, variant);
                }
            }
            Message::RecoveryResponse(response) if self.tactics.lies_in_recovery => {
                **response = RecoveryResponse {
                    nonce: response.nonce,
                    answer: self.draw_answer(),
                    highest_proof: None,
                    highest_final: None,
                    evidence: None,
                };
            }
            Message::Attestation { challenge, attestation } if self.tactics.lies_in_recovery => {
                attestation.answer = self.draw_answer();
                let digest = attestation.answer.compute_digest(&self.keys.genesis.chain_id, challenge);
                attestation.signature = self.keys.schemes[sender].sign_digest(&digest);
            }
            _ if self.rng.random_bool(self.tactics.mutation_probability) => self.mutate(message),
            _ => {}
        }
    }

    fn record(&mut self, message: &Message) {
        if let Message::Stripe { proposal, .. } = message
            && (self.latest.0 + 1..self.latest.0 + 1000).contains(&proposal.header.get_view())
            && !self.byzantine.contains(&proposal.header.get_proposer())
        {
            let header = &proposal.header;
            self.latest = (
                header.get_view(),
                Subject { height: header.get_height(), block_hash: header.compute_hash() },
            );
        }
        let index = self.rng.random_range(0..RECORDED_MESSAGE_COUNT);
        match self.recorded.get_mut(index) {
            Some(recorded) => recorded.clone_from(message),
            None => self.recorded.push(message.clone()),
        }
    }

    fn show_certificate(&mut self, statement: Statement, level: Level, checker: &Checker) {
        let message = match statement {
            Statement::Commit { height, block_hash } if level == Level::Full => {
                let certificate = self.keys.assemble_full(&statement, &checker.share_owners[&statement]);
                certificate
                    .map(|certificate| Message::Full { subject: Subject { height, block_hash }, certificate })
            }
            Statement::Commit { .. } if self.tactics.withholds_preliminary => None,
            _ => {
                let aggregate = self.keys.assemble_aggregate(&statement, checker.voters[&statement].clone());
                aggregate.map(|aggregate| Message::Certificate(Certificate { statement, aggregate }))
            }
        };
        for max_delay_us in [10 * MILLISECOND, 3 * SECOND] {
            if let Some(message) = message.clone().filter(|_| self.rng.random_bool(0.7)) {
                let (sender, delay_us) = (self.draw_sender(), self.rng.random_range(0..max_delay_us));
                self.inject(sender, delay_us, message);
            }
        }
    }

    /// Sends one round of the flood.
    pub fn attack(&mut self, now_us: u64) {
        self.attack_at_us = now_us + ATTACK_INTERVAL_US;
        for _ in 0..self.tactics.flood_count {
            let sender = self.draw_sender();
            let message = match self.recorded.choose(&mut self.rng).cloned().filter(|_| self.rng.random()) {
                Some(mut message) => {
                    if self.rng.random() {
                        self.mutate(&mut message);
                    }
                    message
                }
                None => generate_message(
                    &mut self.rng,
                    &self.keys.genesis,
                    &*self.keys.schemes[sender],
                    self.latest,
                ),
            };
            let delay_us = self.rng.random_range(0..ATTACK_INTERVAL_US);
            self.inject(sender, delay_us, message);
        }
    }
}
