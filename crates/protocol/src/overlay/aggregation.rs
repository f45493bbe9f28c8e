//! Turns votes into certificates: as a shard combiner, as an aggregator and as a fallback collector.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tiercert_consensus::Verified;
use tiercert_types::{Certificate, Signature, Statement, ValidatorIndex};

use super::{
    roles::Roles,
    router::Router,
    tally::{QuorumTally, ShardTally, Source, build_single_aggregate},
};
use crate::{chain::Chain, keys::Verifier, message::Message, time::Timers};

struct Tally {
    opener: ValidatorIndex,
    roles: Arc<Roles>,
    shard: ShardTally,
    quorum: QuorumTally,
    /// The size of the largest aggregate of each shard that was relayed.
    relayed_counts: BTreeMap<usize, usize>,
    /// Everyone who contributed, and gets the certificate.
    senders: BTreeSet<ValidatorIndex>,
}

pub struct Aggregation {
    verifier: Verifier,
    tallies: BTreeMap<Statement, Tally>,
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
        Self { verifier, tallies: BTreeMap::new(), invalid_vote_count: 0 }
    }

    /// Each sender opens at most two tallies per view or height and kind, which bounds their number. The tally
    /// of a final block always opens.
    fn open_tally(
        &mut self,
        sender: ValidatorIndex,
        statement: Statement,
        chain: &Chain,
        router: &Router,
    ) -> Option<&mut Tally> {
        if !chain.needs_votes(&statement) {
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
            roles: router.get_roles(chain.get_statement_view(&statement)),
            shard: ShardTally::default(),
            quorum: QuorumTally::default(),
            relayed_counts: BTreeMap::new(),
            senders: BTreeSet::new(),
        });
        tally.senders.insert(sender);
        Some(tally)
    }

    pub fn handle_member_vote(
        &mut self,
        voter: ValidatorIndex,
        (statement, signature): (Statement, Signature),
        is_hedge: bool,
        chain: &Chain,
        router: &Router,
    ) {
        let Some(tally) = self.open_tally(voter, statement, chain, router) else { return };
        if is_hedge {
            tally.roles = router.get_current_roles();
        }
        tally.shard.insert(voter, signature, is_hedge, &tally.roles, router);
    }

    pub fn handle_direct_vote(
        &mut self,
        voter: ValidatorIndex,
        (statement, signature): (Statement, Signature),
        chain: &Chain,
        router: &Router,
    ) {
        let config = router.get_config();
        if let Some(tally) = self.open_tally(voter, statement, chain, router) {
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
        router: &mut Router,
    ) {
        let (config, signers) = (router.get_config().clone(), &votes.aggregate.signers);
        let Some(shard) = signers.iter_validators().next().map(|signer| config.topology.get_shard(signer))
        else {
            return;
        };
        let is_authorized = || {
            router.get_roles(chain.get_statement_view(&votes.statement)).get_aggregator_rank(sender).is_some()
        };
        if !chain.needs_votes(&votes.statement) || (is_relayed && !is_authorized()) {
            return;
        }
        let Some(tally) = self.open_tally(sender, votes.statement, chain, router) else { return };
        let source = if is_relayed { Source::Relay } else { Source::Combiner };
        if !tally.quorum.insert((shard, source, sender), &votes.aggregate) {
            return;
        }

        // Two links through this region may be faster than the direct link to a third region.
        let origin = config.topology.shards[shard].region;
        let relayed_count = tally.relayed_counts.entry(shard).or_default();
        let is_relay = !is_relayed && origin != config.region && !router.health.is_suspected(sender);
        if let Some(rank) = tally.roles.get_aggregator_rank(config.index)
            && is_relay
            && signers.count() > *relayed_count
        {
            *relayed_count = signers.count();
            let third_regions =
                (0..config.topology.region_count).filter(|&third| third != origin && third != config.region);
            let recipients: Vec<_> = third_regions
                .flat_map(|third| router.select(&tally.roles.regions[third].aggregators, rank, 1))
                .collect();
            router.send(recipients, Message::ShardVotes { votes, is_relayed: true });
        }
    }

    /// Does at most one verification. Returns a certificate if one was formed.
    pub fn poll(&mut self, router: &mut Router, timers: &mut Timers) -> Option<Verified<Certificate>> {
        for (&statement, tally) in &mut self.tallies {
            if let Some(certificate) = tally.quorum.try_certify(statement, &self.verifier, router) {
                timers.start(0);
                return Some(certificate);
            }
            if tally.shard.get_flush_at_us().is_some_and(|flush_at_us| timers.poll(flush_at_us)) {
                self.invalid_vote_count +=
                    tally.shard.flush(statement, &tally.roles, &self.verifier, router) as u64;
                timers.start(0);
                break;
            }
        }
        None
    }

    /// Closes the tally of a certified statement, and returns the validators that wait for its certificate.
    pub fn close_tally(&mut self, statement: &Statement) -> BTreeSet<ValidatorIndex> {
        self.tallies.remove(statement).map(|tally| tally.senders).unwrap_or_default()
    }

    pub fn prune(&mut self, chain: &Chain) {
        self.tallies.retain(|statement, _| chain.needs_votes(statement));
    }

    /// Returns the verified shard aggregates of prepare and skip votes.
    pub fn iter_verified_votes(&self) -> impl Iterator<Item = Certificate> {
        let tallies = self.tallies.iter().filter(|(statement, _)| statement.get_view().is_some());
        tallies.filter_map(|(&statement, tally)| {
            Some(Certificate { statement, aggregate: tally.shard.get_verified()?.clone() })
        })
    }
}
