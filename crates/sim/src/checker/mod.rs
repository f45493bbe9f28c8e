//! Judges what validators send, write and deliver. It takes nothing from the protocol but its message types.
//!
//! This file checks the certificates that clients see. `votes.rs` checks what peers see.

mod executions;
mod handover;
mod memory;
mod proposals;
mod readiness;
mod recovery;
mod relaying;
mod surveys;
mod votes;
mod work;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use tiercert_crypto::Claim;
use tiercert_protocol::Proposal;
use tiercert_types::{
    Aggregate, Bitmap, Block, DurableState, EpochStart, FinalBlock, FullCertificate, Hash, Height, Level,
    Record, SavedCertificate, Signature, Statement, ValidatorIndex, View, VoteKind,
};

pub use self::readiness::ReadyState;
use self::{
    memory::MemoryBudget,
    recovery::{Restoration, Start},
    work::CausedWork,
};
use crate::{Config, ProcessId, Property, Violation, config::Keys};

fn get_tip_view(log: &DurableState) -> View {
    log.tip.as_ref().map_or(View::ZERO, |tip| tip.block.header.get_view())
}

/// Judges one epoch.
pub struct Checker {
    /// The first one.
    pub violation: Option<Violation>,
    pub chain: Vec<Arc<Block>>,
    pub now_us: u64,
    /// The highest view in which a quorum has voted.
    pub highest_view: View,
    pub transaction_heights: BTreeMap<Hash, Height>,
    pub memory_budget: MemoryBudget,
    /// Every block that a validator wrote to its log.
    pub blocks: BTreeMap<Hash, Arc<Block>>,
    /// For each statement, all Byzantine validators and the others that sent their vote.
    pub voters: BTreeMap<Statement, Bitmap>,
    /// Likewise for threshold shares.
    pub share_owners: BTreeMap<Statement, Bitmap>,
    /// The statements whose votes or shares have just reached a quorum. The adversary drains it.
    pub new_quorums: Vec<(Statement, Level)>,
    /// Like `voters`, by the previous and the signed execution hash.
    execution_voters: BTreeMap<[Hash; 2], Bitmap>,
    keys: Rc<Keys>,
    boundaries: handover::Boundaries,
    fault_bound: usize,
    threshold: usize,
    checks_rules: bool,
    only_property: Option<Property>,
    byzantine: Bitmap,
    forgers: Bitmap,
    caused_work: BTreeMap<ProcessId, CausedWork>,
    restorations: BTreeMap<ValidatorIndex, Restoration>,
    starts: BTreeMap<ValidatorIndex, Start>,
    survey_log: surveys::SurveyLog,
    /// Whether the clock of any correct validator has been wrong.
    has_wrong_clocks: bool,
    /// When the votes that were sent last completed a quorum of prepare or skip votes.
    last_quorum_us: u64,
    /// For each level, when the highest height that a correct validator has delivered rose, and to what.
    first_deliveries: [Vec<(u64, Height)>; 3],
    /// The blocks for which a certificate can be assembled, and their ancestors.
    final_hashes: BTreeMap<Height, Hash>,
    /// The commit statements whose preliminary certificate was sent or delivered.
    published: BTreeSet<Statement>,
    decisions: BTreeMap<(ValidatorIndex, View), Vec<VoteKind>>,
    verified: BTreeSet<(Statement, Option<Bitmap>, Signature)>,
    /// For each proposed block, the signers of its recent and valid evidence.
    proven_voters: BTreeMap<Hash, Bitmap>,
    /// The last one whose signature was verified.
    last_proposal: Option<Arc<Proposal>>,
    stripe_traffic: BTreeMap<View, relaying::StripeTraffic>,
}

impl Checker {
    pub fn new(config: &Config, keys: Rc<Keys>) -> Self {
        let validator_count = config.regions.len();
        let fault_bound = (validator_count - 1) / 3;
        let mut memory_budget = MemoryBudget::default();
        memory_budget.max_block_bytes = config.parameters.max_block_bytes;
        Self {
            violation: None,
            chain: Vec::new(),
            now_us: 0,
            highest_view: View::ZERO,
            transaction_heights: BTreeMap::new(),
            memory_budget,
            blocks: BTreeMap::new(),
            voters: BTreeMap::new(),
            share_owners: BTreeMap::new(),
            new_quorums: Vec::new(),
            execution_voters: BTreeMap::new(),
            keys,
            boundaries: Default::default(),
            fault_bound,
            threshold: validator_count - fault_bound,
            checks_rules: config.checks_rules,
            only_property: config.only_property,
            byzantine: Bitmap::from_indices(validator_count, config.byzantine.iter().copied()),
            forgers: Bitmap::new(validator_count),
            caused_work: BTreeMap::new(),
            restorations: BTreeMap::new(),
            starts: BTreeMap::new(),
            survey_log: Default::default(),
            has_wrong_clocks: false,
            last_quorum_us: 0,
            first_deliveries: Default::default(),
            final_hashes: BTreeMap::new(),
            published: BTreeSet::new(),
            decisions: BTreeMap::new(),
            verified: BTreeSet::new(),
            proven_voters: BTreeMap::new(),
            last_proposal: None,
            stripe_traffic: BTreeMap::new(),
        }
    }

    pub fn report(&mut self, property: Property, detail: String) {
        if self.only_property.is_none_or(|only| only == property) {
            self.violation.get_or_insert(Violation { property, time_us: self.now_us, detail });
        }
    }

    /// Reports a violation of the rule that protects `property`, which need not be broken yet.
    fn report_rule(&mut self, property: Property, detail: String) {
        if self.checks_rules {
            self.report(property, detail);
        }
    }

    pub fn record_forger(&mut self, index: ValidatorIndex) {
        self.forgers.insert(index);
    }

    /// Returns the entry of `block` in `blocks`, which shares no memory with a validator.
    pub fn copy_block(&mut self, block: &Block) -> Arc<Block> {
        self.boundaries.record_block(block, self.now_us);
        let copy = || {
            let bytes = borsh::to_vec(block).expect("encoding into a vector cannot fail");
            borsh::from_slice(&bytes).expect("a block matches its header")
        };
        self.blocks.entry(block.hash).or_insert_with(copy).clone()
    }

    pub fn copy_record(&mut self, record: &Record) -> Record {
        match record {
            Record::Block(block) => Record::Block(self.copy_block(block)),
            Record::Final(stored) => {
                Record::Final(FinalBlock { block: self.copy_block(&stored.block), ..stored.clone() })
            }
            Record::EpochStart(start) => Record::EpochStart(Arc::new(EpochStart::clone(start))),
            _ => record.clone(),
        }
    }

    /// Verifies a signature of `signers`, or of the group if that is `None`.
    fn verify(&mut self, statement: Statement, signers: Option<&Bitmap>, signature: Signature) -> bool {
        let key = (statement, signers.cloned(), signature);
        if self.verified.contains(&key) {
            return true;
        }
        let aggregate = signers.map(|signers| Aggregate { signers: signers.clone(), signature });
        let claim = aggregate
            .as_ref()
            .map_or(Claim::Group(&statement, &signature), |sum| Claim::Aggregate(&statement, sum));
        self.keys.schemes[0].verify(&[claim]) && self.verified.insert(key)
    }

    pub fn check_order(&mut self, process: ProcessId, heights: &[Height; 3], level: Level, height: Height) {
        let [preliminary, full, saved] = *heights;
        let is_in_order = match level {
            Level::Preliminary => height == preliminary + 1,
            Level::Full => height == full + 1 && height <= preliminary,
            Level::Saved => height > saved && height <= full,
        };
        if !is_in_order {
            self.report(
                Property::P3,
                format!("process {process} delivered {level} {height} after {heights:?}"),
            );
        }
    }

    pub fn check_preliminary(&mut self, block: &Arc<Block>, aggregate: &Aggregate) {
        let height = block.header.get_height();
        let statement = Statement::Commit { height, block_hash: block.hash };
        if !self.verify(statement, Some(&aggregate.signers), aggregate.signature) {
            self.report(Property::P1, format!("the preliminary certificate of {block:?} does not verify"));
        } else if aggregate.signers.count() < self.threshold {
            self.report_rule(
                Property::P1,
                format!("{block:?} is preliminary with signers {:?}", aggregate.signers),
            );
        }
        self.published.insert(statement);

        self.mark_final(height, block.hash);
        if height == Height(self.chain.len() as u64 + 1) {
            self.extend_chain(block);
        }
    }

    fn extend_chain(&mut self, block: &Arc<Block>) {
        self.check_epoch(block);
        self.check_executions(block);
        let genesis = self.keys.genesis.clone();
        let parent =
            self.chain.last().map_or((genesis.chain_id, 0), |parent| (parent.hash, parent.header.slot));
        if block.header.parent_hash != parent.0 || block.header.slot <= parent.1 {
            self.report(
                Property::Validity,
                format!("{:?} does not follow the (hash, slot) {parent:?}", block.header),
            );
        }
        let slot_time_ms = genesis.genesis_time_ms + block.header.slot * genesis.block_interval_ms;
        for transaction in block.get_transactions() {
            let (id, expires_at_ms) = (transaction.compute_id(), transaction.expires_at_ms);
            if expires_at_ms < slot_time_ms || expires_at_ms > slot_time_ms + 125_000 {
                self.report(
                    Property::Validity,
                    format!("{block:?} at {slot_time_ms} holds the expiry {expires_at_ms}"),
                );
            }
            if self.transaction_heights.insert(id, block.header.get_height()).is_some() {
                self.report(Property::Validity, format!("{block:?} repeats transaction {id:?}"));
            }
        }
        self.chain.push(block.clone());
    }

    pub fn check_full(
        &mut self,
        height: Height,
        FullCertificate { contributors, signature }: &FullCertificate,
    ) {
        let Some(block) = self.chain.get(height.0 as usize - 1) else {
            return self.report(Property::P3, format!("height {height} is full but not preliminary"));
        };
        let statement = Statement::Commit { height, block_hash: block.hash };
        if !self.verify(statement, None, *signature) {
            self.report(Property::P2, format!("the full certificate at height {height} does not verify"));
        } else if contributors.count() < self.threshold {
            self.report_rule(
                Property::P2,
                format!("height {height} is full with contributors {contributors:?}"),
            );
        }
    }

    pub fn check_saved(
        &mut self,
        saved: &SavedCertificate,
        get_stored_height: impl Fn(ValidatorIndex) -> Height,
    ) {
        let height = saved.get_height();
        if !self.verify(Statement::Store { height }, Some(&saved.signers), saved.signature) {
            return self
                .report(Property::P4, format!("the saved certificate at height {height} does not verify"));
        }
        // Each faulty signer is one of the f copies that the promise allows to be lost.
        let is_faulty = |signer| self.byzantine.contains(signer) || self.is_restoring(signer);
        let copy_count = saved
            .signers
            .iter_validators()
            .filter(|&signer| is_faulty(signer) || get_stored_height(signer) >= height)
            .count();
        if copy_count <= self.fault_bound {
            self.report(Property::P4, format!("height {height} is saved with {copy_count} synced copies"));
        }
    }

    pub fn check_blame(&mut self, process: ProcessId, blamed: &[u32]) {
        if let Some(peer) =
            blamed.iter().find(|&&peer| !self.byzantine.contains(peer) && !self.forgers.contains(peer))
        {
            self.report(Property::Blame, format!("process {process} blames the correct validator {peer}"));
        }
    }
}
