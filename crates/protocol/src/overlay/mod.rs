//! The tree along which votes go up and certificates go down.
//!
//! ```text
//! validator -> shard combiners -> aggregators of every region -> shard combiners -> validator
//! ```
//!
//! No role is trusted or holds durable state. A validator acts in whatever role a message addresses, so
//! disagreement about roles costs only time.

mod activity;
mod aggregation;
pub mod backoff;
pub mod context;
mod delays;
mod detector;
pub mod failures;
pub mod outbox;
mod own_votes;
mod relays;
mod report;
pub mod roles;
mod tally;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tiercert_consensus::{Verified, VotePermit};
use tiercert_crypto::Claim;
use tiercert_types::{
    Certificate, Header, Signature, Statement, ValidatorIndex, View,
    development::{RoleAssignment, Statistics},
};

use self::{
    activity::Activity, aggregation::Aggregation, context::Context, outbox::Outbox, own_votes::OwnVotes,
    roles::Roles,
};
use crate::{
    chain::Chain,
    config::Config,
    keys::{Signer, Verifier},
    message::{FullProof, Message, Progress},
    schedule::{CONNECT_AHEAD_VIEWS, Metadata, Parent},
};

/// The number of next proposers to which an aggregator reports the prompt voters.
const INFORMED_PROPOSER_COUNT: usize = 4;
/// How long a peer gets certificates after its last vote or aggregate on a standby path, beyond one block interval.
const SUBSCRIPTION_US: u64 = 3_500_000;

pub struct Overlay {
    config: Arc<Config>,
    verifier: Verifier,
    own_votes: OwnVotes,
    aggregation: Aggregation,
    activity: Activity,
    /// The peers that get every certificate although the roles do not say so, each with its expiry time.
    subscribers: BTreeMap<ValidatorIndex, u64>,
    /// The view for which delays were probed and `peers` was computed.
    view: View,
    probes: BTreeMap<ValidatorIndex, u64>,
    peers: BTreeSet<ValidatorIndex>,
}

impl Overlay {
    pub fn new(config: Arc<Config>, signer: Signer, verifier: Verifier) -> Self {
        Self {
            config,
            own_votes: OwnVotes::new(signer),
            aggregation: Aggregation::new(verifier.clone()),
            activity: Activity::new(verifier.clone()),
            verifier,
            subscribers: BTreeMap::new(),
            view: View::ZERO,
            probes: BTreeMap::new(),
            peers: BTreeSet::new(),
        }
    }

    pub fn cast_vote(&mut self, permit: VotePermit, chain: &Chain, context: &Context) {
        self.own_votes.insert(permit, chain, context);
        if context.get_current_roles().is_aggregator(self.config.index) {
            self.activity.observe_own_vote(&permit.get_statement(), context);
        }
        self.aggregation.observe_own_vote(permit.get_statement(), chain, context);
    }

    /// Sends new votes to the standby combiners too, until a regular one delivers a certificate.
    pub fn enable_standby(&mut self) {
        self.own_votes.uses_standby = true;
    }

    /// Returns whether `sender` may send a reminder.
    pub fn handle_reminder(&mut self, sender: ValidatorIndex, context: &Context) -> bool {
        let is_aggregator =
            context.get_current_roles().regions[self.config.region].aggregators.contains(&sender);
        if is_aggregator {
            self.own_votes.hedge_now();
        }
        is_aggregator
    }

    pub fn handle_resend_request(
        &self,
        sender: ValidatorIndex,
        statement: Statement,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.own_votes.handle_resend_request(sender, statement, context, outbox);
    }

    /// The roles that carry `statement`, or the current ones if its view is distant.
    fn get_roles(statement: &Statement, chain: &Chain, context: &Context) -> Arc<Roles> {
        let view = chain.get_statement_view(statement);
        let is_near = view.0.abs_diff(chain.get_view().0) < context.config.topology.get_term_views();
        context.get_roles(if is_near { view } else { chain.get_view() })
    }

    pub fn handle_direct_vote(
        &mut self,
        voter: ValidatorIndex,
        vote: (Statement, Signature),
        chain: &Chain,
        context: &Context,
    ) {
        self.aggregation.handle_direct_vote(voter, vote, chain, context);
    }

    pub fn handle_member_vote(
        &mut self,
        voter: ValidatorIndex,
        vote @ (statement, _): (Statement, Signature),
        attempt: u32,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if !Self::get_roles(&statement, chain, context).is_combiner(self.config.index) {
            self.subscribe_peer(voter, chain, context, outbox);
        }

        self.aggregation.handle_member_vote(voter, vote, attempt > 0, chain, context);
    }

    pub fn handle_shard_votes(
        &mut self,
        sender: ValidatorIndex,
        votes: Certificate,
        is_relayed: bool,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let roles = Self::get_roles(&votes.statement, chain, context);
        if !is_relayed && roles.get_aggregator_rank(self.config.index).is_some() {
            if roles.is_aggregator(self.config.index) {
                self.activity.record_votes(sender, &votes, chain, context);
            }
            if !roles.is_combiner(sender) {
                self.subscribe_peer(sender, chain, context, outbox);
            }
        }
        self.aggregation.handle_shard_votes(sender, votes, is_relayed, chain, context, outbox);
    }

    pub fn handle_activity(
        &mut self,
        sender: ValidatorIndex,
        votes: Certificate,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        if Self::get_roles(&votes.statement, chain, context).is_aggregator(sender) {
            self.activity.handle_votes(sender, votes, chain, context, outbox);
        }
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

    /// A new subscriber also gets the latest certificates, since its hedge may have come after the quorum.
    fn subscribe_peer(
        &mut self,
        peer: ValidatorIndex,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let expiry_us = context.get_deadline_us(context.timeouts.block_interval_us + SUBSCRIPTION_US);
        let previous_expiry_us = self.subscribers.insert(peer, expiry_us);
        if previous_expiry_us.is_none_or(|expiry_us| expiry_us <= context.now.monotonic_us)
            && peer != self.config.index
        {
            let height = chain.get_full_height().saturating_sub(1);
            let progress = Progress {
                view: chain.get_tree().get_highest_view(),
                has_proposal: true,
                missing_proof: None,
                preliminary_height: height,
                full_height: height,
                saved_height: chain.get_highest_saved(),
            };
            chain
                .collect_certificates(&progress)
                .into_iter()
                .for_each(|message| outbox.send([peer], message));
        }
    }

    /// A certificate from a combiner of this shard shows that the primary path works.
    pub fn observe_certificate_sender(&mut self, sender: ValidatorIndex, context: &Context) {
        let is_combiner =
            || self.config.is_shard_member(sender) && context.get_current_roles().is_combiner(sender);
        if self.own_votes.uses_standby && !context.failures.is_suspected(sender) && is_combiner() {
            self.own_votes.uses_standby = false;
        }
    }

    /// The peers that get a new certificate from `sender`: those down the tree, and the subscribers.
    fn list_recipients(
        &self,
        sender: ValidatorIndex,
        roles: &Roles,
        context: &Context,
    ) -> Vec<ValidatorIndex> {
        let mut recipients = roles.get_downstream(self.config.index);
        if sender == self.config.index {
            recipients.extend(roles.iter_all_aggregators());
        }
        let now_us = context.now.monotonic_us;
        recipients.extend(
            self.subscribers.iter().filter(|(_, expiry_us)| **expiry_us > now_us).map(|(&peer, _)| peer),
        );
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
        let roles = Self::get_roles(statement, chain, context);

        let mut recipients = self.list_recipients(sender, &roles, context);
        if roles.is_aggregator(self.config.index) && statement.get_view().is_some() {
            recipients.insert(0, chain.get_proposer(chain.get_view() + 1));
        }
        let is_served =
            |sender: &ValidatorIndex| roles.is_aggregator(self.config.index) && roles.is_combiner(*sender);
        recipients
            .extend(self.aggregation.take_senders(statement).into_iter().filter(|sender| !is_served(sender)));
        recipients.retain(|recipient| ![sender, self.config.index].contains(recipient));
        outbox.send_with_hint(recipients, Message::Certificate(certificate.clone()), || {
            self.verifier.select_hint(Claim::Aggregate(statement, &certificate.aggregate), sender)
        });
    }

    pub fn observe_certificate(
        &self,
        certificate: &Certificate,
        sender: ValidatorIndex,
        context: &mut Context,
    ) {
        let (statement, roles) = (&certificate.statement, context.get_current_roles());
        context.observe_certificate(certificate, self.own_votes.is_hedged(statement));
        let is_primary = roles.is_combiner(sender) || roles.is_aggregator(sender);
        if let Some(sent_at_us) = self.own_votes.get_first_sent_at_us(statement).filter(|_| is_primary) {
            context.observe_latency(context.now.monotonic_us - sent_at_us);
        }
    }

    pub fn finish_probe(&mut self, peer: ValidatorIndex, sent_at_us: u64) -> bool {
        self.probes.extract_if(peer..=peer, |_, time_us| *time_us == sent_at_us).next().is_some()
    }

    /// Passes on a new full certificate, also to the `waiters` that hedged to this validator.
    pub fn forward_full(
        &self,
        proof: &Verified<FullProof>,
        (sender, waiters): (ValidatorIndex, Vec<ValidatorIndex>),
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let statement = proof.block_id.to_statement();
        let roles = Self::get_roles(&statement, chain, context);
        let recipients = self.list_recipients(sender, &roles, context).into_iter().chain(waiters);
        outbox.send_with_hint(
            recipients.filter(|recipient| ![sender, self.config.index].contains(recipient)),
            Message::Full(proof.clone()),
            || self.verifier.select_hint(Claim::Group(&statement, &proof.full.signature), sender),
        );
    }

    /// Returns a certificate if this validator has formed one.
    pub fn poll(
        &mut self,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<Certificate>> {
        self.own_votes.poll(chain, context, outbox);
        if outbox.has_output() {
            return None;
        }
        for member in std::mem::take(&mut self.aggregation.cut_off) {
            self.subscribe_peer(member, chain, context, outbox);
        }
        self.aggregation.poll(chain, context, outbox)
    }

    fn list_proposers(&self, chain: &Chain) -> Vec<ValidatorIndex> {
        let views = chain.get_view().iter_through(chain.get_view() + (CONNECT_AHEAD_VIEWS - 1));
        views.map(|view| chain.get_proposer(view)).collect()
    }

    /// Probes the delays that this validator needs: as a merger to its counterparts, and otherwise to aggregators.
    fn probe_delays(&mut self, is_proposer: bool, context: &Context, outbox: &mut Outbox) {
        let (roles, index) = (context.get_current_roles(), self.config.index);
        let (now_us, timeout_us) = (context.now.monotonic_us, context.timeouts.connect_us);
        self.probes.retain(|_, sent_at_us| *sent_at_us + timeout_us > now_us);
        for (_, region) in roles.regions.iter().enumerate().filter(|(other, _)| *other != self.config.region)
        {
            let mut peers = match roles.get_merger_rank(index) {
                _ if is_proposer || roles.is_aggregator(index) => context.select(&region.aggregators, 0, 2),
                Some(rank) => context.select(&region.mergers, rank, 1),
                None => return,
            };
            peers.retain(|&peer| *self.probes.entry(peer).or_insert(now_us) == now_us);
            outbox.send(peers, Message::Probe { sent_at_us: now_us });
        }
    }

    /// Reports activity, and once in each view probes delays and opens connections. None is on the critical path.
    pub fn prepare_next_views(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        if let Some(votes) = self.activity.poll(context, outbox) {
            outbox.send(
                self.list_proposers(chain).into_iter().take(INFORMED_PROPOSER_COUNT),
                Message::Activity(votes),
            );
        }
        let (view, index) = (chain.get_view(), self.config.index);
        if std::mem::replace(&mut self.view, view) == view {
            return;
        }
        let is_proposer = chain.is_turn_near(index);
        self.activity.prune(view);
        self.probe_delays(is_proposer, context, outbox);

        // Late votes and shares still follow the roles of the last views.
        let mut role_sets = [view.saturating_sub(2), view, view + CONNECT_AHEAD_VIEWS]
            .map(|view| context.get_roles(view))
            .to_vec();
        role_sets.extend(context.predict_roles(view, &chain.get_latest().metadata.report));
        role_sets.dedup_by(|first, second| Arc::ptr_eq(first, second));
        let mut peers = BTreeSet::new();
        for roles in role_sets {
            peers.extend(roles.get_peers(index));
            if is_proposer {
                peers.extend(roles.regions.iter().flat_map(|region| &region.aggregators));
            }
        }
        for (offset, _) in (0..).zip(self.list_proposers(chain)).filter(|(_, proposer)| *proposer == index) {
            peers.extend(
                context
                    .get_roles(view + offset)
                    .relays
                    .list_proposer_peers(self.config.region, view + offset),
            );
        }
        peers.remove(&index);
        if peers != self.peers {
            outbox.set_persistent_peers(peers.iter().copied().collect());
            self.peers = peers;
        }
    }

    pub fn get_role_assignment(&self, chain: &Chain, context: &Context) -> RoleAssignment {
        let roles = context.get_current_roles();
        RoleAssignment {
            view: chain.get_view().0,
            proposers: self.list_proposers(chain).into_iter().map(|index| index.0).collect(),
            aggregators: roles.iter_all_aggregators().map(|index| index.0).collect(),
            combiners: roles.iter_all_combiners().map(|index| index.0).collect(),
            relays: (0..roles.regions.len())
                .flat_map(|region| roles.relays.list_relays(region, chain.get_view()))
                .map(|index| index.0)
                .collect(),
            mergers: roles.regions.iter().flat_map(|region| &region.mergers).map(|index| index.0).collect(),
        }
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        statistics.hedges += self.own_votes.hedge_count;
        statistics.bad_signatures_rejected = self.aggregation.invalid_vote_count;
    }
}
