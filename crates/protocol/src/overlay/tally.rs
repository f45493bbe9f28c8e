//! The votes on one statement, at a shard combiner and at an aggregator or collector.
//!
//! Unverified input is kept per sender, so a forged vote or aggregate never displaces a real one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use tiercert_consensus::Verified;
use tiercert_types::{Aggregate, Bitmap, Certificate, Signature, Statement, ValidatorIndex};

use super::{context::Context, outbox::Outbox, roles::Roles};
use crate::{config::Config, keys::Verifier, message::Message, timeouts::BATCH_DELAY_US};

pub fn build_single_aggregate(config: &Config, signer: ValidatorIndex, signature: Signature) -> Aggregate {
    Aggregate { signers: Bitmap::from_indices(config.validator_count, [signer]), signature }
}

#[derive(Default)]
pub struct ShardTally {
    unverified: BTreeMap<ValidatorIndex, Signature>,
    verified: Option<Aggregate>,
    rejected: BTreeSet<ValidatorIndex>,
    flush_at_us: Option<u64>,
    flush_count: u32,
    is_hedged: bool,
    resend_after_us: u64,
}

impl ShardTally {
    pub fn get_verified(&self) -> Option<&Aggregate> {
        self.verified.as_ref()
    }

    pub fn get_flush_at_us(&self) -> Option<u64> {
        self.flush_at_us
    }

    fn has_verified(&self, voter: ValidatorIndex) -> bool {
        self.verified.as_ref().is_some_and(|verified| verified.signers.contains(voter))
    }

    pub fn insert(
        &mut self,
        voter: ValidatorIndex,
        signature: Signature,
        is_hedge: bool,
        roles: &Roles,
        context: &Context,
    ) {
        let now_us = context.now.monotonic_us;
        self.is_hedged |= is_hedge;
        if !self.has_verified(voter) {
            self.unverified.insert(voter, signature);
        } else if !is_hedge || now_us < self.resend_after_us {
            return;
        }
        let is_complete = context.config.get_shard_members().iter().all(|member| {
            self.has_verified(*member)
                || self.unverified.contains_key(member)
                || self.rejected.contains(member)
                || !context.is_expected(*member, roles)
        });
        // Each flush costs a pairing check, so late votes are batched over growing intervals.
        let delay_us = if is_complete && !self.unverified.is_empty() {
            0
        } else {
            BATCH_DELAY_US << self.flush_count.min(2)
        };
        self.flush_at_us = Some(self.flush_at_us.unwrap_or(u64::MAX).min(now_us + delay_us));
    }

    /// Verifies the new votes, and sends the aggregate of all valid ones. Returns the number of invalid votes.
    pub fn flush(
        &mut self,
        statement: Statement,
        roles: &Roles,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> usize {
        (self.flush_at_us, self.flush_count) = (None, self.flush_count + 1);
        let votes: Vec<_> = std::mem::take(&mut self.unverified).into_iter().collect();
        let mut invalid_count = 0;
        if !votes.is_empty() {
            let parts: Vec<_> = votes
                .iter()
                .map(|&(voter, signature)| build_single_aggregate(&context.config, voter, signature))
                .collect();
            let aggregation = verifier.aggregate(&statement, &parts.iter().collect::<Vec<_>>());
            invalid_count = aggregation.invalid_parts.len();
            for voter in aggregation.invalid_parts.iter().map(|&part| votes[part].0) {
                outbox.reject_vote(voter, statement, false);
                self.rejected.insert(voter);
            }
            let Some(mut sum) = aggregation.aggregate else { return invalid_count };
            if let Some(verified) = &self.verified {
                sum.signers.union_with(&verified.signers);
                let signature = verifier.add_signatures(&[sum.signature, verified.signature]);
                sum.signature = signature.expect("verified signatures decode");
            }
            self.verified = Some(sum);
        }
        if let Some(aggregate) = self.verified.clone() {
            self.resend_after_us = context.get_deadline_us(context.timeouts.hedge_us / 2);
            let message =
                Message::ShardVotes { votes: Certificate { statement, aggregate }, is_relayed: false };
            outbox.send(context.select_aggregators(roles, self.is_hedged), message);
        }
        invalid_count
    }
}

/// How a part of a [`QuorumTally`] arrived.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Combiner,
    Voter,
    /// A relay passes aggregates on unverified, so it is not blamed for them.
    Relay,
}

/// The shard of a part's signers, its source and its sender.
pub type PartKey = (usize, Source, ValidatorIndex);

#[derive(Default)]
pub struct QuorumTally {
    parts: BTreeMap<PartKey, Aggregate>,
    is_changed: bool,
}

impl QuorumTally {
    /// Returns whether `part` is kept. It replaces a smaller part of the same sender, or that sender's own vote.
    pub fn insert(&mut self, key: PartKey, part: &Aggregate) -> bool {
        let is_new = self.parts.get(&key).is_none_or(|held| {
            held.signers.count() < part.signers.count() || (key.1 == Source::Voter && held != part)
        });
        if is_new {
            self.parts.insert(key, part.clone());
            self.is_changed = true;
        }
        is_new
    }

    /// Whether any part claims a vote of `voter`, which is a member of `shard`.
    pub fn has_vote(&self, shard: usize, voter: ValidatorIndex) -> bool {
        let parts = self.parts.range((shard, Source::Combiner, ValidatorIndex(0))..);
        parts.take_while(|(key, _)| key.0 == shard).any(|(_, part)| part.signers.contains(voter))
    }

    /// Chooses disjoint parts greedily, large before small, and returns them with their number of signers.
    fn select_parts(&self, skips_suspected: bool, context: &Context) -> (Vec<PartKey>, usize) {
        let parts = self
            .parts
            .iter()
            .filter(|((_, _, sender), _)| !(skips_suspected && context.failures.is_suspected(*sender)));
        let mut parts: Vec<_> = parts.collect();
        parts.sort_by_cached_key(|((_, source, sender), part)| {
            (Reverse(part.signers.count()), *source, *sender)
        });
        let mut signers = Bitmap::new(context.config.validator_count);
        parts.retain(|(_, part)| {
            let is_disjoint = part.signers.is_disjoint(&signers);
            if is_disjoint {
                signers.union_with(&part.signers);
            }
            is_disjoint
        });
        (parts.into_iter().map(|(key, _)| *key).collect(), signers.count())
    }

    pub fn try_certify(
        &mut self,
        statement: Statement,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<Certificate>> {
        let quorum = context.config.get_quorum(&statement);
        while std::mem::take(&mut self.is_changed) {
            let mut selections = [true, false].into_iter().map(|skips| self.select_parts(skips, context));
            let (keys, _) = selections.find(|(_, signer_count)| *signer_count >= quorum)?;
            let parts: Vec<_> = keys.iter().map(|key| &self.parts[key]).collect();
            let (certificate, invalid_parts) = verifier.certify(statement, &parts);
            for key @ (_, source, sender) in invalid_parts.into_iter().map(|part| keys[part]) {
                self.parts.remove(&key);
                self.is_changed = true;
                match source {
                    Source::Combiner => outbox.blame_relay(sender),
                    Source::Voter => outbox.blame_signer(sender),
                    Source::Relay => outbox.suspect(sender),
                }
            }
            if certificate.is_some() {
                return certificate;
            }
        }
        None
    }
}
