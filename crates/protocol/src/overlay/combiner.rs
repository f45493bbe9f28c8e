//! Verifies and adds the votes of a shard on one statement, and sends the sum to the aggregators of its region.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_types::{Aggregate, Signature, Statement, ValidatorIndex};

use super::{
    context::Context,
    outbox::Outbox,
    routes::Route,
    tally::{StatementStatus, build_single_aggregate},
    transmission::Transmission,
};
use crate::keys::Verifier;

/// A shard of at least this size sends an early sum of this part of its votes, for one more pairing check.
/// `journal/ordinary-load.md` has the measurements.
const MIN_EARLY_SHARD_SIZE: usize = 16;
const EARLY_SUM_DIVISOR: usize = 4;

#[derive(Default)]
pub struct Combiner {
    unverified: BTreeMap<ValidatorIndex, Signature>,
    verified: Option<Aggregate>,
    rejected: BTreeSet<ValidatorIndex>,
    verify_at_us: Option<u64>,
    /// Excludes the early sum.
    batch_count: u32,
    has_checked_votes: bool,
    transmission: Transmission,
}

impl Combiner {
    pub fn get_verified(&self) -> Option<&Aggregate> {
        self.verified.as_ref()
    }

    fn has_verified(&self, voter: ValidatorIndex) -> bool {
        self.verified.as_ref().is_some_and(|verified| verified.signers.contains(voter))
    }

    pub fn insert(
        &mut self,
        voter: ValidatorIndex,
        signature: Signature,
        is_repeated: bool,
        context: &Context,
    ) {
        if self.has_verified(voter) {
            return;
        }
        if is_repeated && self.verified.is_none() {
            self.transmission.skip_first_attempt();
        }
        self.unverified.insert(voter, signature);
        let roles = context.get_current_roles();
        let is_complete = (self.batch_count == 0 || context.is_expected(voter, &roles))
            && context.config.get_shard_members().iter().all(|member| {
                self.has_verified(*member)
                    || self.unverified.contains_key(member)
                    || self.rejected.contains(member)
                    || !context.is_expected(*member, &roles)
            });
        // Each batch costs a pairing check, so late votes are batched over growing intervals.
        let delay_us = if is_complete { 0 } else { context.timeouts.batch_us << self.batch_count.min(2) };
        self.verify_at_us =
            Some(self.verify_at_us.unwrap_or(u64::MAX).min(context.get_deadline_us(delay_us)));
    }

    /// The quorum often needs only a few votes of the last region, so the first part of a large shard does not wait for the rest.
    fn is_early_sum_due(&self, status: &StatementStatus, context: &Context) -> bool {
        let member_count = context.config.get_shard_members().len();
        !self.has_checked_votes
            && status.is_urgent()
            && member_count >= MIN_EARLY_SHARD_SIZE
            && EARLY_SUM_DIVISOR * self.unverified.len() >= member_count
    }

    /// Returns the number of invalid votes.
    fn verify_batch(
        &mut self,
        statement: Statement,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> usize {
        self.has_checked_votes = true;
        let votes: Vec<_> = std::mem::take(&mut self.unverified).into_iter().collect();
        let parts: Vec<_> = votes
            .iter()
            .map(|&(voter, signature)| build_single_aggregate(&context.config, voter, signature))
            .collect();
        let aggregation = verifier.aggregate(&statement, &parts.iter().collect::<Vec<_>>());
        for voter in aggregation.invalid_parts.iter().map(|&part| votes[part].0) {
            outbox.reject_vote(voter, statement, false);
            self.rejected.insert(voter);
        }
        let sum = match (aggregation.aggregate, &self.verified) {
            (Some(sum), Some(verified)) => verifier.add_verified(sum, verified),
            (sum, _) => sum,
        };
        if let Some(sum) = sum {
            self.verified = Some(sum);
            self.transmission.mark_changed();
        }
        aggregation.invalid_parts.len()
    }

    /// Returns the number of invalid votes that it found.
    pub fn poll(
        &mut self,
        status: &StatementStatus,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> usize {
        let (statement, mut invalid_count) = (status.statement, 0);
        let vote_count = self.unverified.len() + self.verified.as_ref().map_or(0, |sum| sum.signers.count());
        if status.is_worth_verifying(vote_count, context.config.get_shard_members().len()) {
            let is_due =
                self.verify_at_us.take_if(|verify_at_us| outbox.timers.poll(*verify_at_us)).is_some();
            self.batch_count += u32::from(is_due);
            if (is_due && !self.unverified.is_empty()) || self.is_early_sum_due(status, context) {
                invalid_count = self.verify_batch(statement, verifier, context, outbox);
            }
        }
        if let Some(aggregate) = &self.verified {
            let route = Route::Aggregators { region: context.config.region };
            let aggregators =
                self.transmission.poll((route, status.view), status.is_repeated, context, outbox);
            if !aggregators.is_empty() {
                status.send_votes(aggregators, aggregate, outbox);
            }
        }
        invalid_count
    }
}
