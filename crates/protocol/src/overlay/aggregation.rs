//! Turns votes into certificates: as a shard combiner, as an aggregator and as a fallback collector.
//!
//! Unverified input is kept per sender, so a forged vote or aggregate never displaces a real one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tiercert_types::{Aggregate, Bitmap, Certificate, Signature, Statement, ValidatorIndex};

use super::roles::Roles;
use crate::{Message, context::Context, reputation::SILENCE_SUSPICION_US, timeouts::BATCH_DELAY_US};

impl Context {
    /// The number of signers that make a certificate for `statement`.
    pub fn get_quorum(&self, statement: &Statement) -> usize {
        match statement {
            Statement::Store { .. } => self.genesis.get_fault_bound() + 1,
            _ => self.genesis.threshold,
        }
    }

    /// The aggregators of all regions, remote ones first. A hedge includes the standby ones.
    pub fn select_aggregators(&self, roles: &Roles, is_hedge: bool) -> Vec<ValidatorIndex> {
        let count = if is_hedge { usize::MAX } else { self.topology.redundancy };
        let regions =
            (1..=roles.regions.len()).map(|offset| (self.get_region() + offset) % roles.regions.len());
        regions.flat_map(|region| self.select(&roles.regions[region].aggregators, 0, count)).collect()
    }

    fn build_single_aggregate(&self, signer: ValidatorIndex, signature: Signature) -> Aggregate {
        Aggregate { signers: Bitmap::from_indices(self.topology.validator_count, [signer]), signature }
    }
}

/// A combiner's votes on one statement.
#[derive(Default)]
struct ShardTally {
    unverified: BTreeMap<ValidatorIndex, Signature>,
    verified: Option<Aggregate>,
    rejected: BTreeSet<ValidatorIndex>,
    flush_at_us: Option<u64>,
    flush_count: u32,
    is_hedged: bool,
    resend_after_us: u64,
}

impl ShardTally {
    fn has_verified(&self, voter: ValidatorIndex) -> bool {
        self.verified.as_ref().is_some_and(|verified| verified.signers.contains(voter))
    }

    fn is_complete(&self, context: &Context, roles: &Roles) -> bool {
        context.topology.shards[context.get_shard()].members.iter().all(|member| {
            self.has_verified(*member)
                || self.unverified.contains_key(member)
                || self.rejected.contains(member)
                || !roles.active.contains(*member)
        })
    }

    /// Verifies the new votes, and sends the aggregate of all valid votes so far.
    fn flush(&mut self, context: &mut Context, statement: Statement, roles: &Roles) {
        (self.flush_at_us, self.flush_count) = (None, self.flush_count + 1);
        let votes: Vec<_> = std::mem::take(&mut self.unverified).into_iter().collect();
        if !votes.is_empty() {
            let parts: Vec<_> = votes
                .iter()
                .map(|&(voter, signature)| context.build_single_aggregate(voter, signature))
                .collect();
            let aggregation = context.scheme.aggregate(&statement, &parts.iter().collect::<Vec<_>>());
            for voter in aggregation.invalid_parts.iter().map(|&part| votes[part].0) {
                context.statistics.bad_signatures_rejected += 1;
                context.reject_vote(voter, statement, false);
                self.rejected.insert(voter);
            }
            let Some(mut sum) = aggregation.aggregate else { return };
            if let Some(verified) = &self.verified {
                sum.signers.union_with(&verified.signers);
                let signature = context.scheme.add_signatures(&[sum.signature, verified.signature]);
                sum.signature = signature.expect("verified signatures decode");
            }
            self.verified = Some(sum);
        }
        if let Some(aggregate) = self.verified.clone() {
            self.resend_after_us = context.now.monotonic_us + context.timeouts.hedge_us / 2;
            let message =
                Message::ShardVotes { votes: Certificate { statement, aggregate }, is_relayed: false };
            context.send(context.select_aggregators(roles, self.is_hedged), message);
        }
    }
}

/// Who supplied a part of an aggregator's tally.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Combiner(ValidatorIndex),
    Voter(ValidatorIndex),
    /// A relay passes aggregates on unverified, so it is not blamed for them.
    Relay(ValidatorIndex),
}

/// An aggregator's or collector's unverified aggregates on one statement.
#[derive(Default)]
struct QuorumTally {
    parts: BTreeMap<(usize, Source), Aggregate>,
    /// The size of the largest aggregate of each shard that was relayed.
    relayed_counts: BTreeMap<usize, usize>,
    is_changed: bool,
}

impl QuorumTally {
    /// Chooses disjoint parts greedily: large before small, and those of suspected senders last.
    fn select_parts(&self, context: &Context, skip_suspected: bool) -> (Vec<(usize, Source)>, usize) {
        let is_suspected = |source: Source| {
            let (Source::Combiner(sender) | Source::Voter(sender) | Source::Relay(sender)) = source;
            context.is_suspected(sender)
        };
        let parts = self.parts.iter().filter(|((_, source), _)| !(skip_suspected && is_suspected(*source)));
        let mut parts: Vec<_> = parts.collect();
        parts.sort_by_cached_key(|((_, source), part)| (Reverse(part.signers.count()), *source));
        let mut signers = Bitmap::new(context.topology.validator_count);
        parts.retain(|(_, part)| {
            let is_disjoint = part.signers.is_disjoint(&signers);
            if is_disjoint {
                signers.union_with(&part.signers);
            }
            is_disjoint
        });
        (parts.into_iter().map(|(key, _)| *key).collect(), signers.count())
    }

    fn try_certify(&mut self, context: &mut Context, statement: Statement) -> Option<Certificate> {
        let quorum = context.get_quorum(&statement);
        while std::mem::take(&mut self.is_changed) {
            let mut selections = [true, false].into_iter().map(|skip| self.select_parts(context, skip));
            let (keys, _) = selections.find(|(_, signer_count)| *signer_count >= quorum)?;
            let parts: Vec<_> = keys.iter().map(|key| &self.parts[key]).collect();
            let aggregation = context.scheme.aggregate(&statement, &parts);
            for key in aggregation.invalid_parts.iter().map(|&part| keys[part]) {
                self.parts.remove(&key);
                self.is_changed = true;
                match key.1 {
                    Source::Combiner(sender) => context.blame_relay(sender),
                    Source::Voter(sender) => context.blame_signer(sender),
                    Source::Relay(sender) => {
                        context.reputation.suspect(sender, context.now.monotonic_us + SILENCE_SUSPICION_US)
                    }
                }
            }
            if let Some(aggregate) = aggregation.aggregate.filter(|sum| sum.signers.count() >= quorum) {
                return Some(Certificate { statement, aggregate });
            }
        }
        None
    }
}

struct Tally {
    opener: ValidatorIndex,
    roles: Arc<Roles>,
    shard: ShardTally,
    quorum: QuorumTally,
    /// Everyone who contributed, and gets the certificate.
    senders: BTreeSet<ValidatorIndex>,
}

#[derive(Default)]
pub struct Aggregation {
    tallies: BTreeMap<Statement, Tally>,
}

/// Whether the statements differ at most in the block hash.
fn is_same_ballot(first: &Statement, second: &Statement) -> bool {
    match (first, second) {
        (Statement::Prepare { view, .. }, Statement::Prepare { view: other, .. }) => view == other,
        (Statement::Commit { height, .. }, Statement::Commit { height: other, .. }) => height == other,
        _ => first == second,
    }
}

impl Aggregation {
    /// Each sender opens at most two tallies per view or height and kind, which bounds their number.
    fn open_tally(
        &mut self,
        sender: ValidatorIndex,
        statement: Statement,
        roles: Arc<Roles>,
    ) -> Option<&mut Tally> {
        if !self.tallies.contains_key(&statement) {
            let opened = self
                .tallies
                .iter()
                .filter(|(other, tally)| tally.opener == sender && is_same_ballot(other, &statement));
            if opened.count() >= 2 {
                return None;
            }
        }
        let tally = self.tallies.entry(statement).or_insert_with(|| Tally {
            opener: sender,
            roles,
            shard: ShardTally::default(),
            quorum: QuorumTally::default(),
            senders: BTreeSet::new(),
        });
        tally.senders.insert(sender);
        Some(tally)
    }

    pub fn handle_member_vote(
        &mut self,
        context: &mut Context,
        voter: ValidatorIndex,
        (statement, signature): (Statement, Signature),
        is_hedge: bool,
        roles: Arc<Roles>,
    ) {
        let Some(tally) = self.open_tally(voter, statement, roles) else { return };
        let shard = &mut tally.shard;
        if is_hedge {
            (shard.is_hedged, tally.roles) = (true, context.roles.get_current());
        }
        if !shard.has_verified(voter) {
            shard.unverified.insert(voter, signature);
        } else if !is_hedge || context.now.monotonic_us < shard.resend_after_us {
            return;
        }
        let now_us = context.now.monotonic_us;
        if !shard.unverified.is_empty() && shard.is_complete(context, &tally.roles) {
            shard.flush_at_us = Some(now_us);
        }
        // Each flush costs a pairing check, so stragglers are batched over growing intervals.
        shard.flush_at_us.get_or_insert(now_us + (BATCH_DELAY_US << shard.flush_count.min(2)));
    }

    pub fn handle_direct_vote(
        &mut self,
        context: &Context,
        voter: ValidatorIndex,
        (statement, signature): (Statement, Signature),
        roles: Arc<Roles>,
    ) {
        let Some(Tally { quorum, .. }) = self.open_tally(voter, statement, roles) else { return };
        let part = context.build_single_aggregate(voter, signature);
        let key = (context.topology.get_shard(voter), Source::Voter(voter));
        quorum.is_changed |= quorum.parts.insert(key, part.clone()) != Some(part);
    }

    pub fn handle_shard_votes(
        &mut self,
        context: &mut Context,
        sender: ValidatorIndex,
        votes: Certificate,
        is_relayed: bool,
        roles: Arc<Roles>,
    ) {
        let (topology, signers) = (context.topology.clone(), &votes.aggregate.signers);
        let Some(first_signer) =
            signers.iter_validators().next().filter(|_| signers.is_valid_for(topology.validator_count))
        else {
            return;
        };
        let shard = topology.get_shard(first_signer);
        let is_authorized = if is_relayed {
            roles.get_aggregator_rank(sender).is_some()
        } else {
            topology.get_shard(sender) == shard
        };
        if !is_authorized || signers.iter_validators().any(|signer| topology.get_shard(signer) != shard) {
            return;
        }
        let Some(Tally { quorum, roles, .. }) = self.open_tally(sender, votes.statement, roles) else {
            return;
        };
        let key = (shard, if is_relayed { Source::Relay(sender) } else { Source::Combiner(sender) });
        if quorum.parts.get(&key).is_some_and(|part| part.signers.count() >= signers.count()) {
            return;
        }
        quorum.parts.insert(key, votes.aggregate.clone());
        quorum.is_changed = true;

        // Two links through this region may be faster than the direct link to a third region.
        let (origin, region) = (topology.shards[shard].region, context.get_region());
        let relayed_count = quorum.relayed_counts.entry(shard).or_default();
        let is_relay = !is_relayed && origin != region && !context.is_suspected(sender);
        if let Some(rank) = roles.get_aggregator_rank(context.index)
            && is_relay
            && signers.count() > *relayed_count
        {
            *relayed_count = signers.count();
            let third_regions =
                (0..topology.region_count).filter(|&third| third != origin && third != region);
            let recipients: Vec<_> = third_regions
                .flat_map(|third| context.select(&roles.regions[third].aggregators, rank, 1))
                .collect();
            context.send(recipients, Message::ShardVotes { votes, is_relayed: true });
        }
    }

    /// Does at most one verification. Returns a certificate if one was formed.
    pub fn advance(&mut self, context: &mut Context) -> Option<Certificate> {
        for (&statement, tally) in &mut self.tallies {
            if let Some(certificate) = tally.quorum.try_certify(context, statement) {
                return Some(certificate);
            }
            if tally.shard.flush_at_us.is_some_and(|flush_at_us| context.is_due(flush_at_us)) {
                tally.shard.flush(context, statement, &tally.roles);
                context.start_timer(0);
                break;
            }
        }
        None
    }

    pub fn has_tally(&self, statement: &Statement) -> bool {
        self.tallies.contains_key(statement)
    }

    /// Closes the tally of a certified statement, and returns the validators that wait for its certificate.
    pub fn close_tally(&mut self, statement: &Statement) -> BTreeSet<ValidatorIndex> {
        self.tallies.remove(statement).map(|tally| tally.senders).unwrap_or_default()
    }

    pub fn retain(&mut self, is_open: impl Fn(&Statement) -> bool) {
        self.tallies.retain(|statement, _| is_open(statement));
    }

    /// Returns the verified shard aggregates of prepare and skip votes.
    pub fn iter_verified_votes(&self) -> impl Iterator<Item = (&Statement, &Aggregate)> {
        let tallies = self.tallies.iter().filter(|(statement, _)| statement.get_view().is_some());
        tallies.filter_map(|(statement, tally)| Some((statement, tally.shard.verified.as_ref()?)))
    }
}
