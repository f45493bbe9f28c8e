//! Turns votes into certificates: as a shard combiner, as an aggregator and as a fallback collector.

use std::collections::{BTreeMap, BTreeSet};

use tiercert_consensus::{BlockId, Verified};
use tiercert_types::{Certificate, Signature, Statement, ValidatorIndex};

use super::{
    combiner::Combiner,
    confirmation::{Confirmation, Requirement, needs_confirmation},
    context::Context,
    goal::Goal,
    outbox::Outbox,
    own_votes::is_repeated,
    tally::{QuorumTally, StatementStatus, build_single_aggregate},
};
use crate::{chain::Chain, keys::Verifier};

/// The most unknown blocks of one view or height for which a sender's votes are kept.
const MAX_UNKNOWN_BLOCK_COUNT: usize = 2;

#[derive(Default)]
struct Tally {
    combiner: Combiner,
    quorum: QuorumTally,
    /// Those that contributed while the block was unknown.
    early_senders: BTreeSet<ValidatorIndex>,
    /// The block was proposed before this time.
    opened_at_us: u64,
    /// Whether a round trip through t validators has followed the proposal.
    is_confirmed: bool,
    /// What this validator sends before a sum with the proposer's vote, once it has a direct or a relayed confirmation.
    confirmation: Option<Confirmation>,
}

/// Whether a combiner takes votes on `statement`. Those for a block that has just become final still show activity.
fn is_combined(statement: &Statement, chain: &Chain) -> bool {
    chain.needs_votes(statement)
        || BlockId::from_statement(statement) == Some(BlockId::new(chain.get_tree().get_root()))
}

pub struct Aggregation {
    verifier: Verifier,
    tallies: BTreeMap<Statement, Tally>,
    pub invalid_vote_count: u64,
}

impl Aggregation {
    pub fn new(verifier: Verifier) -> Self {
        Self { verifier, tallies: BTreeMap::new(), invalid_vote_count: 0 }
    }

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
        let is_known = chain.is_known(&statement);
        if !is_known {
            let joined = self.tallies.iter().filter(|(other, tally)| {
                **other != statement
                    && Goal::for_votes(other) == Goal::for_votes(&statement)
                    && tally.early_senders.contains(&sender)
            });
            if joined.count() >= MAX_UNKNOWN_BLOCK_COUNT {
                return None;
            }
        }
        let opened_at_us = context.now.monotonic_us;
        let tally =
            self.tallies.entry(statement).or_insert_with(|| Tally { opened_at_us, ..Tally::default() });
        tally.early_senders.extend((!is_known).then_some(sender));
        Some(tally)
    }

    /// `proof` is unverified, and present only if `sender` is the proposer in `header`.
    pub fn handle_confirmation(
        &mut self,
        sender: ValidatorIndex,
        Confirmation { header, proof }: Confirmation,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (block_hash, verifier) = (header.compute_hash(), self.verifier.clone());
        let commit = Statement::Commit { height: header.get_height(), block_hash };
        let statement = chain.get_tree().find_commit_statement(&block_hash).unwrap_or(commit);
        let is_own_block = header.get_proposer() == context.config.index;
        if !needs_confirmation(&statement, chain) || (is_own_block && proof.is_none()) {
            return;
        }
        let Some(tally) = self.open_tally(sender, statement, chain, context) else { return };
        if tally.is_confirmed && tally.confirmation.is_some() {
            return;
        }
        if let Some(aggregate) = proof.clone() {
            let proof = Certificate {
                statement: Statement::Prepare { view: header.get_view(), block_hash },
                aggregate,
            };
            // Another proof for the same statement does not show that the proposer has received one.
            if chain.get_certificate(&proof.statement).is_none_or(|held| **held != proof)
                && Verified::new(proof, &verifier).is_none()
            {
                return outbox.blame_relay(sender);
            }
            tally.is_confirmed = true;
        }
        tally.confirmation = Some(Confirmation { header, proof: proof.filter(|_| is_own_block) });
    }

    /// Notes that t validators have answered this validator's nonce of `issued_at_us`.
    pub fn record_survey(&mut self, issued_at_us: u64) {
        for tally in self.tallies.values_mut().filter(|tally| tally.opened_at_us <= issued_at_us) {
            tally.is_confirmed = true;
        }
    }

    /// Since when the oldest commit votes have existed that are a quorum, and lack only a confirmation.
    pub fn get_unconfirmed_since_us(&self) -> Option<u64> {
        self.tallies.values().filter(|tally| tally.quorum.is_blocked()).map(|tally| tally.opened_at_us).min()
    }

    pub fn handle_vote(
        &mut self,
        voter: ValidatorIndex,
        (statement, signature): (Statement, Signature),
        (attempt, is_direct): (u32, bool),
        chain: &Chain,
        context: &Context,
    ) {
        let Some(tally) = self.open_tally(voter, statement, chain, context) else { return };
        if is_direct {
            tally.quorum.insert(
                (None, voter),
                build_single_aggregate(&context.config, voter, signature),
                context,
            );
        } else {
            tally.combiner.insert(voter, signature, attempt > 0, context);
        }
    }

    /// The signers of `votes` are of one region.
    pub fn handle_votes(
        &mut self,
        sender: ValidatorIndex,
        votes: Certificate,
        chain: &Chain,
        context: &Context,
    ) {
        let first_signer = votes.aggregate.signers.iter_validators().next();
        let origin = first_signer.map(|signer| context.config.topology.get_region(signer));
        if !chain.is_certified(&votes.statement)
            && let Some(tally) = self.open_tally(sender, votes.statement, chain, context)
        {
            tally.quorum.insert((origin, sender), votes.aggregate, context);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Statement) -> bool) {
        self.tallies.retain(|statement, _| is_kept(statement));
    }

    /// Stops as soon as there is something to send. Returns a certificate if one was formed.
    pub fn poll(
        &mut self,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<Certificate>> {
        self.tallies.retain(|statement, _| is_combined(statement, chain));
        for (&statement, tally) in &mut self.tallies {
            let is_certified = chain.is_certified(&statement);
            tally.quorum.set_requirement(match &tally.confirmation {
                _ if tally.is_confirmed || !needs_confirmation(&statement, chain) => Requirement::None,
                // A correct relay has seen the proof or relies on another relay, and a correct proposer votes only with it.
                Some(relayed) => Requirement::Signer(relayed.header.get_proposer()),
                None => Requirement::Confirmation,
            });
            if !is_certified
                && let Some(certificate) =
                    tally.quorum.try_certify(statement, &self.verifier, context, outbox)
            {
                outbox.timers.start(0);
                return Some(certificate);
            }
            let is_known = chain.is_known(&statement);
            let status = StatementStatus {
                statement,
                view: chain.get_statement_view(&statement),
                is_known,
                is_repeated: is_repeated(&statement, chain),
                confirmation: tally.confirmation.as_ref(),
            };
            self.invalid_vote_count += tally.combiner.poll(&status, &self.verifier, context, outbox) as u64;
            if !is_certified && !outbox.has_output() {
                tally.quorum.send_sums(&status, &self.verifier, context, outbox);
            }
            if outbox.has_output() {
                break;
            }
        }
        None
    }

    /// Returns the verified shard aggregates of prepare and skip votes.
    pub fn iter_verified_votes(&self) -> impl Iterator<Item = Certificate> {
        let tallies = self.tallies.iter().filter(|(statement, _)| statement.get_view().is_some());
        tallies.filter_map(|(&statement, tally)| {
            Some(Certificate { statement, aggregate: tally.combiner.get_verified()?.clone() })
        })
    }
}
