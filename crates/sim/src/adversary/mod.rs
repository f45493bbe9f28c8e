//! What Byzantine validators do beyond the injected faults of the protocol.
//!
//! The adversary reads all traffic, holds the Byzantine keys, and reaches every validator at any time.

mod censorship;
mod collusion;
mod executions;
pub mod floods;
mod forgery;
pub mod load;
pub mod mutation;
mod proposals;
mod roles;
mod sources;
mod stripes;
mod surveys;

use std::{collections::BTreeSet, rc::Rc};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::Schedule;
use tiercert_protocol::{BlockId, Message, Proposal, ShareRoute};
use tiercert_types::{Block, Certificate, Header, Height, Level, Statement, ValidatorIndex, View};

use self::mutation::{generate_message, mutate_bytes};
pub use self::sources::SourceTactic;
use crate::{Config, MILLISECOND, SECOND, checker::Checker, config::Keys};

const ATTACK_INTERVAL_US: u64 = 50 * MILLISECOND;
/// The pools are filled in one of this many attack intervals.
const POOL_ATTACK_PERIOD: u64 = 8;
const RECORDED_MESSAGE_COUNT: usize = 256;

/// What a Byzantine validator does in its turn to propose.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProposalTactic {
    #[default]
    Correct,
    /// Sends each validator one of several blocks, of which some are invalid.
    Variants,
    /// Proposes a valid block of the maximum size.
    FullBlock,
    /// Proposes an empty block that would be valid 7,200 slots later.
    DistantSlot,
    /// Proposes a small valid block, late.
    LateSmallBlock,
    /// Proposes a block of 3-byte transactions.
    TinyTransactions,
    /// Makes one correct validator fetch a chain of ancestors that nobody prepared.
    FabricatedParents,
    /// Claims every later view, through a chain of blocks that cannot be validated yet.
    ClaimedViews,
    /// Proposes an empty block that passes the turn to the next Byzantine validator.
    SteeredSchedule,
    /// Signs parity stripes that do not belong to its block.
    InconsistentParity,
    /// Sends only such parity to the next correct proposer and its neighbours, and the block to a quorum. No
    /// Byzantine validator serves blocks.
    SelectiveParity,
    /// Lists validators without valid evidence, or misstates the parent's metadata.
    FalseRoles,
    /// Certifies false results, misstates the counters, or adds transactions to a block that is never executed.
    FalseExecutions,
    /// Sends two valid blocks, each to half of the validators.
    Equivocation,
    /// Steers the schedule, chooses parents and hides proofs, together with the other Byzantine proposers.
    Colluding,
    /// Proposes nothing.
    Withheld,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Tactics {
    /// Completes every quorum that the Byzantine keys allow, and shows the certificate to some validators.
    pub assembles_certificates: bool,
    /// Keeps the preliminary certificates among those to itself.
    pub withholds_preliminary: bool,
    pub proposals: ProposalTactic,
    /// Acts only on a chain with lanes.
    pub sources: SourceTactic,
    /// Forges full certificates, as the dealer of the threshold shares could.
    pub holds_group_secret: bool,
    /// Sends every validator transactions that no block may hold.
    pub fills_pools: bool,
    /// Sends the next proposers more valid transactions than their blocks hold.
    pub floods_proposers: bool,
    /// Adds a forged proof to the proposals of correct validators.
    pub attaches_forged_proofs: bool,
    /// Overtakes the stripes of correct proposers with forged ones.
    pub forges_stripes: bool,
    /// Sends each stripe to every validator, as if that were its relay.
    pub misroutes_stripes: bool,
    /// Overtakes the shares of correct checkers with forged ones, on the route of relayed shares.
    pub forges_relayed_shares: bool,
    /// Sends false certificates instead of its execution votes and those of its shard.
    pub forges_execution_votes: bool,
    /// Answers probes with false delays between the regions.
    pub falsifies_delays: bool,
    /// Probes every validator every 50 ms, from each Byzantine validator.
    pub sends_probes: bool,
    /// Is the first to send each certificate, and omits the next correct proposers from it.
    pub omits_voters: bool,
    /// Asks every merger for a partial sum, without that role, and as soon as it holds shares.
    pub requests_merges: bool,
    /// Answers recovery requests with an arbitrary condition, a false view and no proofs.
    pub falsifies_recovery: bool,
    /// The probability of a random edit in each message of a Byzantine process.
    pub mutation_probability: f64,
    /// The number of replayed, mutated, forged and far-future messages every 50 ms.
    pub flood_count: usize,
}

/// What becomes of a message that a process sends.
#[expect(clippy::large_enum_variant)]
pub enum Interception {
    Deliver,
    Replace(Message),
    Drop,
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
    flood: Option<floods::ActiveFlood>,
    byzantine: Vec<ValidatorIndex>,
    keys: Rc<Keys>,
    rng: ChaCha8Rng,
    recorded: Vec<Message>,
    surveys: surveys::SurveyForger,
    /// The view and the block of the latest proposal.
    latest: (View, BlockId),
    latest_proposer: ValidatorIndex,
    proposer_order: Vec<ValidatorIndex>,
    schedule: Schedule,
    /// The statements whose certificate [`Tactics::omits_voters`] has sent.
    omitted_statements: BTreeSet<Statement>,
    pub crafted_views: BTreeSet<View>,
    collusion: collusion::Collusion,
    /// The header of the next block of [`ProposalTactic::ClaimedViews`].
    next_claim: Option<Header>,
    /// The streams and batches that each Byzantine validator has invented, and the view of the last batch.
    stream_count: u64,
    batch_count: u64,
    batch_view: View,
}

impl Adversary {
    pub fn new(config: &Config, keys: Rc<Keys>, seed: u64) -> Self {
        Self {
            injections: Vec::new(),
            attack_at_us: u64::MAX,
            tactics: Tactics::default(),
            flood: None,
            byzantine: config.byzantine.clone(),
            latest: (View(1), BlockId { height: Height(1), block_hash: keys.genesis.chain_id }),
            latest_proposer: ValidatorIndex(0),
            proposer_order: keys.compute_proposer_order(),
            schedule: keys.build_schedule(),
            omitted_statements: BTreeSet::new(),
            keys,
            rng: ChaCha8Rng::seed_from_u64(seed),
            recorded: Vec::new(),
            surveys: Default::default(),
            crafted_views: BTreeSet::new(),
            collusion: Default::default(),
            next_claim: None,
            stream_count: 0,
            batch_count: 0,
            batch_view: View::ZERO,
        }
    }

    pub fn get_tactics(&self) -> Tactics {
        self.tactics
    }

    pub fn set_tactics(&mut self, tactics: Tactics) {
        self.tactics = if self.byzantine.is_empty() { Tactics::default() } else { tactics };
        (self.attack_at_us, self.next_claim) = (if self.byzantine.is_empty() { u64::MAX } else { 0 }, None);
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

    fn inject(&mut self, sender: ValidatorIndex, delay_us: u64, message: Message) {
        let recipients = self.draw_recipients();
        self.injections.push(Injection { sender, recipients, delay_us, message });
    }

    fn broadcast(&mut self, sender: ValidatorIndex, message: Message) {
        let recipients = ValidatorIndex::iter_all(self.keys.schemes.len()).collect();
        self.injections.push(Injection { sender, recipients, delay_us: 0, message });
    }

    fn mutate(&mut self, message: &Message) -> Message {
        let mut bytes = message.encode().to_vec();
        mutate_bytes(&mut bytes, &mut self.rng);
        Message::decode(&bytes).unwrap_or_else(|_| message.clone())
    }

    /// Sees each `message` that a process sends. It is delivered unchanged unless `sender` is Byzantine.
    pub fn intercept(
        &mut self,
        sender: ValidatorIndex,
        message: &Message,
        checker: &mut Checker,
    ) -> Interception {
        for (statement, level) in std::mem::take(&mut checker.new_quorums) {
            if self.tactics.assembles_certificates {
                self.show_certificate(statement, level, checker);
            }
        }
        self.surveys.observe_message(message);
        if let &Message::ClockRequest { nonce } = message
            && self.tactics.falsifies_recovery
        {
            // It overtakes every correct response, also on a slow link.
            let (message, responder) = (Message::ClockResponse { nonce, wall_us: 0 }, self.draw_sender());
            self.injections.push(Injection {
                sender: responder,
                recipients: vec![sender],
                delay_us: 1,
                message,
            });
        }
        if self.tactics.flood_count > 0 {
            self.record_message(message);
        }
        if self.tactics.misroutes_stripes {
            self.misroute_stripes(sender, message);
        }
        if self.tactics.proposals == ProposalTactic::Colluding && self.collude(sender, message, checker) {
            return Interception::Drop;
        }
        if !self.byzantine.contains(&sender) {
            self.flood.iter_mut().for_each(|flood| flood.observe_message(sender, message));
            self.observe_correct_message(sender, message, checker);
            return Interception::Deliver;
        }
        match message {
            Message::Stripes { proposal, .. }
                if self.tactics.proposals != ProposalTactic::Correct
                    && proposal.header.get_proposer() == sender =>
            {
                if self.crafted_views.insert(proposal.header.get_view()) {
                    self.craft_proposals(proposal, checker);
                }
                match self.tactics.proposals {
                    // Beside the original, a variant is an equivocation, and rarely becomes final.
                    ProposalTactic::Variants if proposal.header.parent_hash.0[0] < 128 => Interception::Drop,
                    ProposalTactic::Variants | ProposalTactic::FabricatedParents => Interception::Deliver,
                    _ => Interception::Drop,
                }
            }
            Message::Block(_) | Message::Final { .. }
                if self.tactics.proposals == ProposalTactic::SelectiveParity =>
            {
                Interception::Drop
            }
            Message::RecoveryResponse(_) | Message::Survey { .. } | Message::ClockResponse { .. }
                if self.tactics.falsifies_recovery =>
            {
                self.surveys
                    .falsify_message(sender, message, &self.keys, &mut self.rng)
                    .map_or(Interception::Deliver, Interception::Replace)
            }
            Message::ProbeReply { sent_at_us, delays_us, unreached_peers }
                if self.tactics.falsifies_delays =>
            {
                let delays_us = self.draw_delays_us(delays_us.len());
                Interception::Replace(Message::ProbeReply {
                    sent_at_us: *sent_at_us,
                    delays_us,
                    unreached_peers: unreached_peers.clone(),
                })
            }
            Message::Lane(message) if self.tactics.sources == SourceTactic::FalseLimit => {
                Self::claim_limit(message)
            }
            Message::ExecutionVotes { votes, .. } if self.tactics.forges_execution_votes => {
                Interception::Replace(self.forge_execution_votes(sender, votes))
            }
            _ if self.rng.random_bool(self.tactics.mutation_probability) => {
                Interception::Replace(self.mutate(message))
            }
            _ => Interception::Deliver,
        }
    }

    fn craft_proposals(&mut self, original: &Proposal, checker: &Checker) {
        let proposer = original.header.get_proposer();
        match self.tactics.proposals {
            ProposalTactic::Correct | ProposalTactic::Withheld | ProposalTactic::Colluding => {}
            ProposalTactic::Equivocation => self.equivocate(original, checker),
            ProposalTactic::InconsistentParity => self.send_inconsistent_stripes(original),
            ProposalTactic::SelectiveParity => self.send_selective_parity(original),
            ProposalTactic::FalseRoles => {
                let variant = self.build_false_roles(original, checker);
                self.broadcast(proposer, variant);
            }
            ProposalTactic::FalseExecutions => {
                if let Some(variant) = self.build_false_executions(original, checker) {
                    self.broadcast(proposer, variant);
                }
            }
            ProposalTactic::Variants => {
                for _ in 0..self.rng.random_range(1..=3) {
                    let variant = self.build_variant(original, checker);
                    self.inject(proposer, 0, variant);
                }
            }
            ProposalTactic::LateSmallBlock => self.send_late_small_block(original),
            ProposalTactic::TinyTransactions => self.send_tiny_transactions(original),
            ProposalTactic::DistantSlot => {
                let header = Header { slot: original.header.slot + 7200, ..original.header.clone() };
                let block = Block::seal(header, original.metadata.clone(), []);
                self.broadcast(proposer, self.sign_variant(&block, original));
            }
            ProposalTactic::FullBlock => {
                let block = self.build_full_block(original.header.clone(), original.metadata.clone());
                self.broadcast(proposer, self.sign_variant(&block, original));
            }
            ProposalTactic::FabricatedParents => {
                let mut validators = ValidatorIndex::iter_all(self.keys.schemes.len());
                let victim = validators.find(|index| !self.byzantine.contains(index));
                self.fabricate_parents(original, victim.expect("some validator is correct"));
            }
            ProposalTactic::ClaimedViews => {
                self.next_claim = Some(Header { height: u64::MAX / 2, ..original.header.clone() });
            }
            ProposalTactic::SteeredSchedule => {
                let block = self.build_steering_block(original);
                self.broadcast(proposer, self.sign_variant(&block, original));
            }
        }
    }

    fn observe_correct_message(&mut self, sender: ValidatorIndex, message: &Message, checker: &Checker) {
        match message {
            Message::Stripes { proposal, .. } if proposal.header.get_proposer() == sender => {
                let header = &proposal.header;
                if header.get_view() > self.latest.0 {
                    let block_id = BlockId { height: header.get_height(), block_hash: header.compute_hash() };
                    (self.latest, self.latest_proposer) = ((header.get_view(), block_id), sender);
                    if self.tactics.attaches_forged_proofs {
                        self.attach_forged_proof(message);
                    }
                    if self.tactics.forges_stripes {
                        self.forge_stripe(message);
                    }
                }
            }
            Message::Vote { statement, .. } | Message::Votes(Certificate { statement, .. })
                if self.tactics.omits_voters =>
            {
                self.omit_next_proposers(*statement, checker)
            }
            Message::CheckedShares { block_id, shares, route: ShareRoute::Regular }
                if self.tactics.forges_relayed_shares =>
            {
                self.forge_relayed_shares(*block_id, shares.iter().map(|(owner, _)| *owner))
            }
            Message::HeldShares { block_id, owners } if self.tactics.requests_merges => {
                self.request_merge(sender, *block_id, owners, checker)
            }
            _ => {}
        }
    }

    fn record_message(&mut self, message: &Message) {
        let index = self.rng.random_range(0..RECORDED_MESSAGE_COUNT);
        match self.recorded.get_mut(index) {
            Some(recorded) => recorded.clone_from(message),
            None => self.recorded.push(message.clone()),
        }
    }

    fn show_certificate(&mut self, statement: Statement, level: Level, checker: &Checker) {
        let message = match statement {
            Statement::Commit { height, block_hash } if level == Level::Full => Some(self.build_full(
                BlockId { height, block_hash },
                &checker.share_owners[&statement],
                checker,
            )),
            Statement::Commit { .. } if self.tactics.withholds_preliminary => None,
            _ => Some(Message::Certificate(self.assemble_votes(statement, checker))),
        };
        for max_delay_us in [10 * MILLISECOND, 3 * SECOND] {
            if let Some(message) = message.clone().filter(|_| self.rng.random_bool(0.7)) {
                let (sender, delay_us) = (self.draw_sender(), self.rng.random_range(0..max_delay_us));
                self.inject(sender, delay_us, message);
            }
        }
    }

    /// Sends what the tactics send periodically.
    pub fn attack(&mut self, checker: &Checker) {
        self.attack_at_us = checker.now_us + ATTACK_INTERVAL_US;
        self.continue_flood(checker.now_us);
        self.claim_views(checker.highest_view);
        self.send_batches(checker.highest_view, checker.now_us);
        if self.tactics.proposals == ProposalTactic::Colluding {
            self.propose_in_collusion(checker);
        }
        if self.tactics.holds_group_secret && self.rng.random_bool(0.2) {
            self.forge_full_certificate(checker);
        }
        let is_pool_attack_due = (checker.now_us / ATTACK_INTERVAL_US).is_multiple_of(POOL_ATTACK_PERIOD);
        if self.tactics.floods_proposers && is_pool_attack_due {
            self.flood_proposers(checker.now_us);
        }
        if self.tactics.fills_pools && is_pool_attack_due {
            self.fill_pools(checker.now_us);
        }
        if self.tactics.sends_probes {
            self.byzantine
                .clone()
                .into_iter()
                .for_each(|sender| self.broadcast(sender, Message::Probe { sent_at_us: 0 }));
        }
        for _ in 0..self.tactics.flood_count {
            let sender = self.draw_sender();
            let message = match self.recorded.choose(&mut self.rng).cloned().filter(|_| self.rng.random()) {
                Some(message) if self.rng.random() => self.mutate(&message),
                Some(message) => message,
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
