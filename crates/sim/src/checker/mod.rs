//! Judges what validators send, write and deliver. It takes nothing from the protocol but its message types.
//!
//! This file checks what clients see. `votes.rs` checks what peers see.

mod votes;

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use tiercert_crypto::Claim;
use tiercert_types::{
    Aggregate, Bitmap, Block, FullCertificate, Hash, Height, Level, SavedCertificate, Signature, Statement,
    ValidatorIndex, View, VoteKind,
};

use crate::{Config, DiskFault, ProcessId, config::Keys};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    P1,
    P2,
    P3,
    P4,
    P5,
    /// Slots increase, and each transaction is included at most once and within its expiry window.
    Validity,
    /// A correct validator follows the voting rules.
    VotingRules,
    /// Only the sender of an invalid input is blamed.
    Blame,
    Progress,
    Panic,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{property:?} violated at {time_us} us: {detail}")]
pub struct Violation {
    pub property: Property,
    pub time_us: u64,
    pub detail: String,
}

/// A validator between a disk fault and its first prepare vote above a floor.
struct Restoration {
    fault: DiskFault,
    /// The tip of the lost disk.
    lost_height: Height,
    floor: Option<View>,
}

pub struct Checker {
    /// The first one.
    pub violation: Option<Violation>,
    pub chain: Vec<Arc<Block>>,
    pub transaction_ids: BTreeSet<Hash>,
    /// Every block that a validator wrote to its log.
    pub blocks: BTreeMap<Hash, Arc<Block>>,
    /// For each statement, all Byzantine validators and the others that sent their vote.
    pub voters: BTreeMap<Statement, Bitmap>,
    /// Likewise for threshold shares.
    pub share_owners: BTreeMap<Statement, Bitmap>,
    /// The statements whose votes or shares have just reached a quorum. The adversary drains it.
    pub new_quorums: Vec<(Statement, Level)>,
    keys: Rc<Keys>,
    fault_bound: usize,
    threshold: usize,
    checks_rules: bool,
    byzantine: Bitmap,
    forgers: Bitmap,
    restorations: BTreeMap<ValidatorIndex, Restoration>,
    /// The blocks for which a certificate can be assembled, and their ancestors.
    final_hashes: BTreeMap<Height, Hash>,
    /// The commit statements whose preliminary certificate was sent or delivered.
    published: BTreeSet<Statement>,
    decisions: BTreeMap<(ValidatorIndex, View), Vec<VoteKind>>,
    verified: BTreeSet<(Statement, Option<Bitmap>, Signature)>,
}

impl Checker {
    pub fn new(config: &Config, keys: Rc<Keys>) -> Self {
        let validator_count = config.regions.len();
        let fault_bound = (validator_count - 1) / 3;
        Self {
            violation: None,
            chain: Vec::new(),
            transaction_ids: BTreeSet::new(),
            blocks: BTreeMap::new(),
            voters: BTreeMap::new(),
            share_owners: BTreeMap::new(),
            new_quorums: Vec::new(),
            keys,
            fault_bound,
            threshold: validator_count - fault_bound,
            checks_rules: config.checks_rules,
            byzantine: Bitmap::from_indices(validator_count, config.byzantine.iter().copied()),
            forgers: Bitmap::new(validator_count),
            restorations: BTreeMap::new(),
            final_hashes: BTreeMap::new(),
            published: BTreeSet::new(),
            decisions: BTreeMap::new(),
            verified: BTreeSet::new(),
        }
    }

    pub fn report(&mut self, property: Property, detail: String) {
        self.violation.get_or_insert(Violation { property, time_us: 0, detail });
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

    pub fn record_disk_fault(&mut self, index: ValidatorIndex, fault: DiskFault, tip_height: Height) {
        let lost_height =
            self.restorations.get(&index).map_or(Height::ZERO, |earlier| earlier.lost_height).max(tip_height);
        self.restorations.insert(index, Restoration { fault, lost_height, floor: None });
    }

    pub fn is_restoring(&self, index: ValidatorIndex) -> bool {
        self.restorations.contains_key(&index)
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
        self.blocks.insert(block.hash, block.clone());
        self.mark_final(height, block.hash);
        if height == Height(self.chain.len() as u64 + 1) {
            self.extend_chain(block);
        }
    }

    fn extend_chain(&mut self, block: &Arc<Block>) {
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
            if !self.transaction_ids.insert(id) {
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
