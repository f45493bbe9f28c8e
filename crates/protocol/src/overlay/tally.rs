//! The aggregates on one statement, at an aggregator or a collector.
//!
//! An aggregator sends the sum of its region to the other regions, and that of another region along a detour. It
//! verifies whatever it sends, so an invalid aggregate is always the fault of its sender. Unverified input is kept
//! for each sender, so a forged aggregate never displaces a real one.

use std::{cmp::Reverse, collections::BTreeMap};

use tiercert_consensus::Verified;
use tiercert_types::{Aggregate, Bitmap, Certificate, Signature, Statement, ValidatorIndex, View};

use super::{
    confirmation::{Confirmation, Requirement},
    context::Context,
    outbox::Outbox,
    routes::Route,
    transmission::Transmission,
};
use crate::{config::Config, keys::Verifier, message::Message};

/// A region's sum is sent at once whenever it has grown by this percentage, since the first shards of the last region
/// often complete the quorum. Smaller additions wait, for a time that grows to `batch_us`.
const GROWTH_PERCENTAGE: usize = 80;

pub fn build_single_aggregate(config: &Config, signer: ValidatorIndex, signature: Signature) -> Aggregate {
    Aggregate { signers: Bitmap::from_indices(config.validator_count, [signer]), signature }
}

/// What the chain says of a statement.
pub struct StatementStatus<'a> {
    pub statement: Statement,
    /// The view whose roles carry its votes.
    pub view: View,
    /// Whether it names no block, or one that is valid or proven.
    pub is_known: bool,
    pub is_repeated: bool,
    pub confirmation: Option<&'a Confirmation>,
}

impl StatementStatus<'_> {
    /// Sends the sum `aggregate`, after `confirmation` if the sum has the proposer's vote.
    pub fn send_votes(&self, recipients: Vec<ValidatorIndex>, aggregate: &Aggregate, outbox: &mut Outbox) {
        if let Some(confirmation) = self.confirmation
            && aggregate.signers.contains(confirmation.header.get_proposer())
        {
            confirmation.send(&recipients, outbox);
        }
        let votes = Certificate { statement: self.statement, aggregate: aggregate.clone() };
        outbox.send(recipients, Message::Votes(votes));
    }

    /// Whether a round waits for its certificate.
    pub fn is_urgent(&self) -> bool {
        !matches!(self.statement, Statement::Store { .. })
    }

    /// A faulty validator can invent any number of blocks, but a majority of `member_count` voters only a few.
    pub fn is_worth_verifying(&self, vote_count: usize, member_count: usize) -> bool {
        self.is_known || 2 * vote_count > member_count
    }
}

/// The region of a part's signers, or `None` for the sender's own vote, and its sender.
pub type PartKey = (Option<usize>, ValidatorIndex);

/// The votes of one region on their way to others.
#[derive(Default)]
struct RegionSum {
    verified: Option<Aggregate>,
    is_changed: bool,
    verify_at_us: u64,
    small_sum_count: u32,
    /// By destination.
    transmissions: BTreeMap<usize, Transmission>,
}

#[derive(Default)]
pub struct QuorumTally {
    parts: BTreeMap<PartKey, Aggregate>,
    is_changed: bool,
    requirement: Requirement,
    /// Whether the parts are a quorum that does not meet `requirement`.
    is_blocked: bool,
    /// By the region of the signers.
    sums: BTreeMap<usize, RegionSum>,
}

impl QuorumTally {
    /// `part` replaces a smaller part of the same sender, or that sender's own vote.
    pub fn insert(&mut self, key @ (origin, sender): PartKey, part: Aggregate, context: &Context) {
        let is_new = self.parts.get(&key).is_none_or(|held| {
            held.signers.count() < part.signers.count() || (origin.is_none() && *held != part)
        });
        if !is_new {
            return;
        }
        self.parts.insert(key, part);
        self.is_changed = true;
        let region = context.config.topology.get_region(sender);
        if origin.is_none() {
            self.sums.entry(region).and_modify(|sum| sum.is_changed = true);
        }
        if let Some(origin) = origin.filter(|&origin| origin == region) {
            for destination in context.delays.iter_destinations(origin) {
                let sum = self.sums.entry(origin).or_default();
                sum.transmissions.entry(destination).or_default();
                sum.is_changed = true;
            }
        }
    }

    /// Chooses disjoint parts of `origin`, or of all regions, with at least `min_count` signers. It first takes those
    /// with the most signers whose own vote is not here, and those of suspected senders only if the others are too few.
    fn select_parts(
        &self,
        origin: Option<usize>,
        min_count: usize,
        context: &Context,
    ) -> Option<Vec<PartKey>> {
        let get_region =
            |&(region, sender): &PartKey| region.unwrap_or(context.config.topology.get_region(sender));
        let mut parts: Vec<_> = self
            .parts
            .iter()
            .filter(|(key, _)| origin.is_none_or(|origin| get_region(key) == origin))
            .collect();
        let direct_voters = parts.iter().filter(|(key, _)| key.0.is_none()).map(|(key, _)| key.1);
        let direct_voters = Bitmap::from_indices(context.config.validator_count, direct_voters);
        parts.sort_by_cached_key(|(key, part)| {
            let mut signers = part.signers.clone();
            signers.subtract(&direct_voters);
            (Reverse((signers.count(), part.signers.count())), **key)
        });
        [false, true].into_iter().find_map(|uses_suspected| {
            let (mut signers, mut keys) = (Bitmap::new(context.config.validator_count), Vec::new());
            for &(&key, part) in &parts {
                if (uses_suspected || !context.failures.is_suspected(key.1))
                    && part.signers.is_disjoint(&signers)
                {
                    signers.union_with(&part.signers);
                    keys.push(key);
                }
            }
            (signers.count() >= min_count).then_some(keys)
        })
    }

    fn remove_invalid(&mut self, keys: &[PartKey], invalid_parts: Vec<usize>, outbox: &mut Outbox) {
        for key @ (origin, sender) in invalid_parts.into_iter().map(|part| keys[part]) {
            self.parts.remove(&key);
            self.is_changed = true;
            self.sums.values_mut().for_each(|sum| sum.is_changed = true);
            if origin.is_some() { outbox.blame_relay(sender) } else { outbox.blame_signer(sender) }
        }
    }

    pub fn set_requirement(&mut self, requirement: Requirement) {
        if std::mem::replace(&mut self.requirement, requirement) != requirement {
            self.is_changed |= std::mem::take(&mut self.is_blocked);
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    fn meets_requirement(&self, signers: &Bitmap) -> bool {
        match self.requirement {
            Requirement::None => true,
            Requirement::Signer(signer) => signers.contains(signer),
            Requirement::Confirmation => false,
        }
    }

    pub fn try_certify(
        &mut self,
        statement: Statement,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<Certificate>> {
        let quorum = context.config.get_quorum(&statement);
        let keys =
            std::mem::take(&mut self.is_changed).then(|| self.select_parts(None, quorum, context))??;
        self.is_blocked = !keys.iter().any(|key| self.meets_requirement(&self.parts[key].signers));
        if self.is_blocked {
            return None;
        }
        let (certificate, invalid_parts) =
            verifier.certify(statement, &keys.iter().map(|key| &self.parts[key]).collect::<Vec<_>>());
        self.remove_invalid(&keys, invalid_parts, outbox);
        certificate.filter(|certificate| self.meets_requirement(&certificate.aggregate.signers))
    }

    /// Adds up the parts of `origin` again, if they have more signers than its sum.
    fn update_sum(
        &mut self,
        origin: usize,
        status: &StatementStatus,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<()> {
        let sum = self.sums.get_mut(&origin).filter(|sum| sum.is_changed)?;
        let sent_count = sum.verified.as_ref().map_or(0, |sum| sum.signers.count());
        sum.is_changed = false;
        let keys = self.select_parts(Some(origin), sent_count + 1, context)?;
        let (sum, parts) =
            (self.sums.get_mut(&origin)?, keys.iter().map(|key| &self.parts[key]).collect::<Vec<_>>());
        let vote_count: usize = parts.iter().map(|part| part.signers.count()).sum();
        let is_urgent = status.is_urgent();
        let has_grown = is_urgent && 100 * (vote_count - sent_count) >= GROWTH_PERCENTAGE * sent_count;
        if !status.is_worth_verifying(vote_count, context.config.topology.regions[origin].len())
            || !(has_grown || outbox.timers.poll(sum.verify_at_us))
        {
            sum.is_changed = true;
            return None;
        }
        sum.small_sum_count += u32::from(!has_grown);
        let shift = if is_urgent { 2_u32.saturating_sub(sum.small_sum_count) } else { 0 };
        sum.verify_at_us = context.get_deadline_us(context.timeouts.batch_us >> shift);
        let aggregation = verifier.aggregate(&status.statement, &parts);
        if let Some(aggregate) = aggregation.aggregate.filter(|sum| sum.signers.count() > sent_count) {
            sum.verified = Some(aggregate);
            sum.transmissions.values_mut().for_each(Transmission::mark_changed);
        }
        self.remove_invalid(&keys, aggregation.invalid_parts, outbox);
        Some(())
    }

    pub fn send_sums(
        &mut self,
        status: &StatementStatus,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        for origin in 0..context.config.topology.region_count {
            self.update_sum(origin, status, verifier, context, outbox);
            let Some(RegionSum { verified: Some(aggregate), transmissions, .. }) = self.sums.get_mut(&origin)
            else {
                continue;
            };
            let aggregators = transmissions.iter_mut().flat_map(|(&region, transmission)| {
                transmission.poll(
                    (Route::Aggregators { region }, status.view),
                    status.is_repeated,
                    context,
                    outbox,
                )
            });
            let aggregators: Vec<_> = aggregators.collect();
            if !aggregators.is_empty() {
                return status.send_votes(aggregators, aggregate, outbox);
            }
        }
    }
}
