//! Turns votes into certificates: as a shard combiner, as an aggregator and as a fallback collector.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tiercert_consensus::{BlockId, Verified};
use tiercert_types::{Certificate, Signature, Statement, ValidatorIndex};

use super::{
    context::Context,
    outbox::Outbox,
    roles::Roles,
    tally::{QuorumTally, ShardTally, Source, build_single_aggregate},
};
use crate::{chain::Chain, keys::Verifier, message::Message, timeouts::BATCH_DELAY_US};

struct Tally {
    opener: ValidatorIndex,
    roles: Arc<Roles>,
    shard: ShardTally,
    quorum: QuorumTally,
    /// The size of the largest aggregate of each shard that was relayed.
    relayed_counts: BTreeMap<usize, usize>,
    /// Everyone who contributed, and gets the certificate.
    senders: BTreeSet<ValidatorIndex>,
    /// When the aggregates of this region's shards are overdue, if this validator is an aggregator.
    overdue_at_us: Option<u64>,
}

/// Whether a combiner takes votes on `statement`. Those for a block that has just become final still show activity.
fn is_combined(statement: &Statement, chain: &Chain) -> bool {
    chain.needs_votes(statement)
        || BlockId::from_statement(statement).is_some_and(|id| {
            id.height == chain.get_preliminary_height() && id.block_hash == chain.get_tree().get_root().hash
        })
}

pub struct Aggregation {
    verifier: Verifier,
    tallies: BTreeMap<Statement, Tally>,
    /// When each shard may get the next reminder.
    remind_at_us: BTreeMap<usize, u64>,
    /// The members of shards that sent nothing. Their combiners may not pass certificates down either.
    pub cut_off: Vec<ValidatorIndex>,
    pub invalid_vote_count: u64,
}

fn differ_at_most_in_block(first: &Statement, second: &Statement) -> bool {
    match (first, second) {
        (Statement::Prepare { view, .. }, Statement::Prepare { view: other, .. }) => view == other,
        (Statement::Commit { height, .. }, Statement::Commit { height: other, .. }) => height == other,
        _ => first == second,
    }
}

impl Aggregation {
    pub fn new(verifier: Verifier) -> Self {
        Self {
            verifier,
            tallies: BTreeMap::new(),
            remind_at_us: BTreeMap::new(),
            cut_off: Vec::new(),
            invalid_vote_count: 0,
        }
    }

    /// Each sender opens at most two tallies per view or height and kind, which bounds their number. The tally
    /// of a final block always opens.
    fn open_tally(
        &mut self,
        sender: ValidatorIndex,
        statement: Statement,
        chain: &Chain,
        context: &Context,
    ) -> Option<&mut Tally> {
        if !is_combined(&statement, chain) {
            return None;
        }
        if !self.tallies.contains_key(&statement) {
            let is_final = matches!(statement, Statement::Commit { height, block_hash } if chain.get_final_hash(height) == Some(block_hash));
            let opened = self.tallies.iter().filter(|(other, tally)| {
                tally.opener == sender && differ_at_most_in_block(other, &statement)
            });
            if !is_final && opened.count() >= 2 {
                return None;
            }
        }
        let tally = self.tallies.entry(statement).or_insert_with(|| Tally {
            opener: sender,
            roles: context.get_roles(chain.get_statement_view(&statement)),
            shard: ShardTally::default(),
            quorum: QuorumTally::default(),
            relayed_counts: BTreeMap::new(),
            senders: BTreeSet::new(),
            overdue_at_us: None,
        });
        tally.senders.insert(sender);
        Some(tally)
    }

    /// An aggregator votes at about the same time as its region, so it knows when the aggregates are due.
    pub fn observe_own_vote(&mut self, statement: Statement, chain: &Chain, context: &Context) {
        let (index, timeouts) = (context.config.index, context.timeouts);
        if context.get_current_roles().is_aggregator(index)
            && !matches!(statement, Statement::Store { .. })
            && !timeouts.is_stretched()
            && let Some(tally) = self.open_tally(index, statement, chain, context)
        {
            tally.overdue_at_us = Some(context.get_deadline_us(BATCH_DELAY_US + 2 * timeouts.local_us));
        }
    }

    /// Reminds the missing voters in each shard of this region that lacks more than a quarter. Either their combiners
    /// or their relays have failed, which they would notice much later.
    fn send_reminders(&mut self, statement: Statement, context: &Context, outbox: &mut Outbox) {
        let (config, now_us) = (context.config.clone(), context.now.monotonic_us);
        let Tally { quorum, roles, .. } = &self.tallies[&statement];
        for (index, shard) in
            config.topology.shards.iter().enumerate().filter(|(_, shard)| shard.region == config.region)
        {
            let expected = shard.members.iter().copied().filter(|&member| context.is_expected(member, roles));
            let missing: Vec<_> =
                expected.clone().filter(|&member| !quorum.has_vote(index, member)).collect();
            let remind_at_us = self.remind_at_us.entry(index).or_default();
            let expected_count = expected.count();
            if 4 * missing.len() > expected_count && *remind_at_us <= now_us {
                *remind_at_us = now_us + context.timeouts.fallback_term_us;
                if missing.len() == expected_count {
                    self.cut_off.extend(&missing);
                }
                outbox.send(missing, Message::VoteReminder);
            }
        }
    }

    pub fn handle_member_vote(
        &mut self,
        voter: ValidatorIndex,
        (statement, signature): (Statement, Signature),
        is_hedge: bool,
        chain: &Chain,
        context: &Context,
    ) {
        let Some(tally) = self.open_tally(voter, statement, chain, context) else { return };
        if is_hedge {
            tally.roles = context.get_current_roles();
        }
        tally.shard.insert(voter, signature, is_hedge, &tally.roles, context);
    }

    pub fn handle_direct_vote(
        &mut self,
        voter: ValidatorIndex,
        (statement, signature): (Statement, Signature),
        chain: &Chain,
        context: &Context,
    ) {
        let config = &context.config;
        if let Some(tally) = self.open_tally(voter, statement, chain, context) {
            let key = (config.topology.get_shard(voter), Source::Voter, voter);
            tally.quorum.insert(key, &build_single_aggregate(config, voter, signature));
        }
    }

    /// The signers of `votes` are a non-empty part of one shard.
    pub fn handle_shard_votes(
        &mut self,
        sender: ValidatorIndex,
        votes: Certificate,
        is_relayed: bool,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, signers) = (context.config.clone(), &votes.aggregate.signers);
        let Some(shard) = signers.iter_validators().next().map(|signer| config.topology.get_shard(signer))
        else {
            return;
        };
        let is_authorized = || {
            context
                .get_roles(chain.get_statement_view(&votes.statement))
                .get_aggregator_rank(sender)
                .is_some()
        };
        if !is_combined(&votes.statement, chain) || (is_relayed && !is_authorized()) {
            return;
        }
        let Some(tally) = self.open_tally(sender, votes.statement, chain, context) else { return };
        let source = if is_relayed { Source::Relay } else { Source::Combiner };
        if !tally.quorum.insert((shard, source, sender), &votes.aggregate) {
            return;
        }

        // Two links through this region may be faster than the direct link to a third region. And a standby combiner
        // of this region has no open connection to the others.
        let origin = config.topology.shards[shard].region;
        let relayed_count = tally.relayed_counts.entry(shard).or_default();
        let is_local = origin == config.region;
        let is_relay = !chain.is_certified(&votes.statement)
            && config.topology.get_region(sender) == origin
            && !(is_local && (is_relayed || tally.roles.is_combiner(sender)))
            && !context.failures.is_suspected(sender);
        if let Some(rank) = tally.roles.get_aggregator_rank(config.index)
            && is_relay
            && signers.count() > *relayed_count
        {
            *relayed_count = signers.count();
            let regions =
                (0..config.topology.region_count).filter(|&other| other != origin && other != config.region);
            let count = if is_local { config.topology.redundancy } else { 1 };
            let recipients: Vec<_> = regions
                .flat_map(|other| {
                    context.select_with_avoided(&tally.roles.regions[other].aggregators, rank, count)
                })
                .collect();
            outbox.send(recipients, Message::ShardVotes { votes, is_relayed: true });
        }
    }

    /// Does at most one verification. Returns a certificate if one was formed.
    pub fn poll(
        &mut self,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<Certificate>> {
        self.tallies.retain(|statement, _| is_combined(statement, chain));
        for (&statement, tally) in &mut self.tallies {
            if !chain.is_certified(&statement)
                && let Some(certificate) =
                    tally.quorum.try_certify(statement, &self.verifier, context, outbox)
            {
                outbox.timers.start(0);
                return Some(certificate);
            }
            if tally.shard.get_flush_at_us().is_some_and(|flush_at_us| outbox.timers.poll(flush_at_us)) {
                self.invalid_vote_count +=
                    tally.shard.flush(statement, &tally.roles, &self.verifier, context, outbox) as u64;
                outbox.timers.start(0);
                break;
            }
            if tally.overdue_at_us.take_if(|overdue_at_us| outbox.timers.poll(*overdue_at_us)).is_some() {
                self.send_reminders(statement, context, outbox);
                outbox.timers.start(0);
                break;
            }
        }
        None
    }

    /// Returns the validators that wait for the certificate of `statement`.
    pub fn take_senders(&mut self, statement: &Statement) -> BTreeSet<ValidatorIndex> {
        self.tallies.get_mut(statement).map(|tally| std::mem::take(&mut tally.senders)).unwrap_or_default()
    }

    /// Returns the verified shard aggregates of prepare and skip votes.
    pub fn iter_verified_votes(&self) -> impl Iterator<Item = Certificate> {
        let tallies = self.tallies.iter().filter(|(statement, _)| statement.get_view().is_some());
        tallies.filter_map(|(&statement, tally)| {
            Some(Certificate { statement, aggregate: tally.shard.get_verified()?.clone() })
        })
    }
}
