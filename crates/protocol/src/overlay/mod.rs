//! The tree along which votes go up and certificates go down, and the failover of all roles.
//!
//! ```text
//! validator <-> combiner of its shard <-> aggregators of its region <-> aggregators of the other regions
//! ```
//!
//! No role is trusted or holds durable state. A validator acts in whatever role a message addresses, so
//! disagreement about roles costs only time.

pub mod activity;
mod aggregation;
pub mod backoff;
mod combiner;
pub mod commit_gate;
pub mod confirmation;
mod connections;
pub mod context;
mod delays;
pub mod failures;
pub mod goal;
pub mod links;
pub mod outbox;
mod own_votes;
pub mod paused_peers;
mod prober;
pub mod relays;
mod report;
pub mod results;
pub mod roles;
mod round_trip;
pub mod routes;
mod sweep;
mod tally;
pub mod transmission;

use std::sync::Arc;

use tiercert_consensus::{Verified, VotePermit, can_conflict};
use tiercert_crypto::Claim;
use tiercert_types::{
    Certificate, Hash, Header, Signature, Statement, ValidatorIndex, View,
    development::{RoleAssignment, Statistics},
};

use self::{
    activity::{Activity, is_claim_needed},
    aggregation::Aggregation,
    confirmation::Confirmations,
    connections::Connections,
    context::Context,
    goal::{Goal, GoalKind},
    links::Links,
    outbox::Outbox,
    own_votes::OwnVotes,
    results::Results,
    round_trip::ShortestRoundTrip,
    tally::build_single_aggregate,
};
use crate::{
    chain::Chain,
    config::Config,
    keys::{Signer, Verifier},
    message::{FullProof, Message},
    schedule::{CONNECT_AHEAD_VIEWS, Metadata, Parent},
};

/// The number of next proposers to which an aggregator reports the prompt voters.
pub const INFORMED_PROPOSER_COUNT: usize = 4;

pub struct Overlay {
    config: Arc<Config>,
    verifier: Verifier,
    own_votes: OwnVotes,
    confirmations: Confirmations,
    /// The view of the last block that was announced to the senders of shares.
    announced_view: View,
    /// The last view for which the senders of shares were derived from the roles.
    senders_view: View,
    pub aggregation: Aggregation,
    activity: Activity,
    connections: Connections,
    pub links: Links,
    pub results: Results,
}

impl Overlay {
    pub fn new(config: Arc<Config>, signer: Signer, verifier: Verifier) -> Self {
        Self {
            config,
            own_votes: OwnVotes::new(signer),
            aggregation: Aggregation::new(verifier.clone()),
            confirmations: Confirmations::default(),
            announced_view: View::ZERO,
            senders_view: View::ZERO,
            activity: Activity::new(verifier.clone()),
            verifier,
            connections: Connections::default(),
            links: Links::default(),
            results: Results::default(),
        }
    }

    pub fn cast_vote(&mut self, permit: VotePermit, chain: &Chain, context: &Context) {
        self.own_votes.insert(permit, chain);
        if context.get_current_roles().get_aggregator_rank(self.config.index).is_some() {
            self.activity.observe_own_vote(&permit.get_statement(), context);
        }
    }

    /// Discards this validator's votes that can conflict, and every sum that may contain one.
    pub fn revoke_votes(&mut self, chain: &Chain, outbox: &mut Outbox) {
        let is_kept = |statement: &Statement| !can_conflict(statement, chain.get_tree());
        self.own_votes.retain(is_kept);
        self.aggregation.retain(is_kept);
        outbox.commit_gate.retain_messages(is_kept);
    }

    pub fn handle_resend_request(&self, sender: ValidatorIndex, statement: Statement, outbox: &mut Outbox) {
        self.own_votes.handle_resend_request(sender, statement, outbox);
    }

    pub fn handle_vote(
        &mut self,
        voter: ValidatorIndex,
        vote: (Statement, Signature),
        (attempt, is_direct): (u32, bool),
        chain: &Chain,
        context: &Context,
    ) {
        self.aggregation.handle_vote(voter, vote, (attempt, is_direct), chain, context);
    }

    /// The signers of `votes` are of the shard of `sender`, or of one region if `sender` is not of this one.
    pub fn handle_votes(
        &mut self,
        sender: ValidatorIndex,
        votes: Certificate,
        chain: &Chain,
        context: &Context,
    ) {
        let is_local = self.config.is_region_member(sender);
        if is_local && context.get_current_roles().get_aggregator_rank(self.config.index).is_some() {
            self.activity.record_votes(sender, &votes, chain, context);
        }
        self.aggregation.handle_votes(sender, votes, chain, context);
    }

    pub fn handle_activity(
        &mut self,
        sender: ValidatorIndex,
        votes: Certificate,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Statement::Store { .. } = votes.statement {
            if votes.aggregate.signers.contains(sender) && is_claim_needed(sender, context) {
                self.activity.handle_claim(sender, votes, chain, context, outbox);
            }
        } else if context
            .get_roles(chain.get_statement_view(&votes.statement))
            .get_aggregator_rank(sender)
            .is_some()
        {
            self.activity.handle_votes(sender, votes, chain, context, outbox);
        }
    }

    /// Sends the store vote of `permit` to the next proposers, if no aggregator may report this validator.
    pub fn claim_activity(
        &self,
        permit: VotePermit,
        signer: &Signer,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let statement = permit.get_statement();
        if matches!(statement, Statement::Store { .. }) && is_claim_needed(self.config.index, context) {
            let aggregate = build_single_aggregate(&self.config, self.config.index, signer.sign_vote(permit));
            let proposers = self.list_proposers(chain).into_iter().take(INFORMED_PROPOSER_COUNT);
            outbox.send(proposers, Message::Activity(Certificate { statement, aggregate }));
        }
    }

    pub fn handle_shutdown(&mut self, sender: ValidatorIndex, chain: &Chain) {
        self.activity.record_shutdown(sender, chain.get_view());
    }

    /// Returns the metadata of a child of `parent` with `header`, and its evidence.
    pub fn build_metadata(
        &self,
        parent: &Parent,
        header: &Header,
        chain: &Chain,
        context: &Context,
    ) -> (Metadata, Vec<Certificate>) {
        report::build_metadata((parent, header), &self.activity, chain, context)
    }

    pub fn iter_verified_votes(&self) -> impl Iterator<Item = Certificate> {
        self.aggregation.iter_verified_votes()
    }

    /// The peers that get the new certificate of `goal` on `statement`. Its `sender` is one only as a subscriber.
    fn list_recipients(
        &mut self,
        (goal, statement): (Goal, &Statement),
        sender: ValidatorIndex,
        chain: &Chain,
        context: &Context,
    ) -> Vec<ValidatorIndex> {
        let (roles, config) = (context.get_roles(chain.get_statement_view(statement)), &self.config);
        let (mut recipients, subscribers) =
            (roles.get_downstream(config.index), self.results.record_result(goal, context));
        let coordinator = roles.get_coordinator(config.region);
        match goal.kind {
            GoalKind::Preliminary if roles.is_aggregator(config.index) => recipients.insert(0, coordinator),
            GoalKind::Full if coordinator == config.index => {
                recipients.extend(roles.iter_regional_recipients(config.region))
            }
            _ => {}
        }
        // A combiner that has taken over also serves the members that do not vote.
        let members = config.get_shard_members();
        if 2 * subscribers.iter().filter(|&&peer| config.is_shard_member(peer)).count() > members.len() {
            recipients.extend(members);
        }
        if let Some(view) = statement.get_view().filter(|_| roles.is_aggregator(config.index)) {
            // The certificate of a block waits for its proposer's confirmation.
            if let Statement::Prepare { block_hash, .. } = statement
                && let Some(block) = chain.get_block(block_hash)
            {
                recipients.insert(0, block.header.get_proposer());
            }
            recipients.insert(0, chain.get_proposer(view + 1));
        }
        recipients.retain(|&recipient| recipient != sender);
        recipients.extend(subscribers);
        recipients.retain(|&recipient| recipient != config.index);
        recipients
    }

    /// Passes on a `certificate` that `chain` does not hold yet.
    pub fn forward_certificate(
        &mut self,
        certificate: &Verified<Certificate>,
        sender: ValidatorIndex,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let statement = &certificate.statement;
        let recipients =
            self.list_recipients((Goal::for_votes(statement), statement), sender, chain, context);
        outbox.send_with_hint(recipients, Message::Certificate(certificate.clone()), || {
            self.verifier.select_hint(Claim::Aggregate(statement, &certificate.aggregate), sender)
        });
    }

    /// The time since this validator sent its vote for `statement`.
    pub fn get_elapsed_us(&self, statement: &Statement, context: &Context) -> Option<u64> {
        self.own_votes.get_elapsed_us(statement, context)
    }

    /// Whether all running validators have had time to vote on `statement`.
    pub fn follows_timeout(&self, statement: &Statement) -> bool {
        matches!(statement, Statement::Skip { .. }) || self.own_votes.has_timed_out(statement)
    }

    pub fn is_region_silent(&self, probed_at_us: u64, context: &Context) -> bool {
        self.connections.prober.is_region_silent(probed_at_us, context)
    }

    pub fn get_shortest_round_trip(&self) -> ShortestRoundTrip {
        self.connections.prober.shortest_round_trip
    }

    /// Returns the round trip, if the reply matches a probe.
    pub fn handle_probe_reply(
        &mut self,
        peer: ValidatorIndex,
        sent_at_us: u64,
        context: &Context,
    ) -> Option<u64> {
        self.connections.prober.handle_reply(peer, sent_at_us, context)
    }

    /// Passes on a new full certificate.
    pub fn forward_full(
        &mut self,
        proof: &Verified<FullProof>,
        sender: ValidatorIndex,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (goal, statement) = (Goal::for_shares(proof.block_id.height), proof.block_id.to_statement());
        let recipients = self.list_recipients((goal, &statement), sender, chain, context);
        outbox.send_with_hint(recipients, Message::Full(proof.clone()), || {
            self.verifier.select_hint(Claim::Group(&statement, &proof.full.signature), sender)
        });
    }

    /// Returns a certificate if this validator has formed one.
    pub fn poll(
        &mut self,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<Certificate>> {
        outbox.record_final_height(chain.get_tree().get_final_height());
        if std::mem::replace(&mut self.senders_view, chain.get_view()) != chain.get_view() {
            Self::add_expected_senders(chain, context, outbox);
        }
        self.results.poll(context, outbox);
        self.confirmations.poll(chain, context, outbox);
        self.own_votes.poll(chain, context, outbox);
        if outbox.has_output() {
            return None;
        }
        self.aggregation.poll(chain, context, outbox)
    }

    /// A merger announces blocks to those that the roles assign to it, since their first query would cross regions twice.
    fn add_expected_senders(chain: &Chain, context: &Context, outbox: &mut Outbox) {
        let (config, roles) = (&context.config, context.get_current_roles());
        let working_count =
            roles.regions[config.region].mergers.len().min(config.topology.max_working_merger_count);
        let Some(rank) = roles.get_merger_rank(config.index).filter(|&rank| rank < working_count) else {
            return;
        };
        let groups = config.topology.groups.iter().skip(rank).step_by(working_count);
        let checkers = groups.filter_map(|group| roles.get_checkers(group[0]).first().copied());
        let relays = roles.regions.iter().filter_map(|region| region.mergers.get(rank).copied());
        let mut senders = Vec::from_iter(checkers.chain(relays));
        senders.retain(|&peer| peer != config.index && outbox.commit_gate.record_share_sender(peer));
        if let Some((_, block_hash)) = chain.get_tree().iter_prepared().next_back() {
            outbox.send(senders, Message::BlockEcho { block_hash, is_query: false });
        }
    }

    /// Names a new block to the recent senders of shares, which then need no query.
    pub fn announce_block(&mut self, (view, block_hash): (View, Hash), outbox: &mut Outbox) {
        if view > self.announced_view {
            self.announced_view = view;
            let recipients = outbox.commit_gate.take_announcement_recipients();
            outbox.send(recipients, Message::BlockEcho { block_hash, is_query: false });
        }
    }

    fn list_proposers(&self, chain: &Chain) -> Vec<ValidatorIndex> {
        let views = chain.get_view().iter_through(chain.get_view() + (CONNECT_AHEAD_VIEWS - 1));
        views.map(|view| chain.get_proposer(view)).collect()
    }

    /// Reports activity, probes peers and opens connections. None is on the critical path.
    pub fn prepare_next_views(
        &mut self,
        list_offer_peers: impl FnOnce() -> Vec<ValidatorIndex>,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Some(votes) = self.activity.poll(context, outbox) {
            outbox.send(
                self.list_proposers(chain).into_iter().take(INFORMED_PROPOSER_COUNT),
                Message::Activity(votes),
            );
        }

        self.activity.prune(chain.get_view());

        self.connections.poll(list_offer_peers, chain, context, outbox);
    }

    pub fn get_role_assignment(&self, chain: &Chain, context: &Context) -> RoleAssignment {
        let roles = context.get_current_roles();
        RoleAssignment {
            view: chain.get_view().0,
            proposers: self.list_proposers(chain).into_iter().map(|index| index.0).collect(),
            aggregators: roles.iter_all_aggregators().map(|index| index.0).collect(),
            combiners: roles.iter_all_combiners().map(|index| index.0).collect(),
            relays: (0..roles.regions.len())
                .flat_map(|region| {
                    roles.relays.list_relays(region, &roles.relays.select_lanes(chain.get_view(), None))
                })
                .map(|index| index.0)
                .collect(),
            mergers: roles
                .regions
                .iter()
                .flat_map(|region| region.mergers.iter().take(self.config.topology.max_working_merger_count))
                .map(|index| index.0)
                .collect(),
        }
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        statistics.hedges += self.own_votes.hedge_count;
        statistics.bad_signatures_rejected = self.aggregation.invalid_vote_count;
    }
}
