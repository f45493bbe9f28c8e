//! Routes inputs to the parts of the validator, and advances them in the order of the critical path.

use std::collections::BTreeSet;

use tiercert_types::{
    Height, State, Statement, ValidatorIndex, View,
    development::{Diagnostics, RoleAssignment},
};

use crate::{
    Input, Message, Output, Setup, Subject, Time,
    ballots::Ballots,
    chain::Chain,
    combine::Combine,
    consensus::Consensus,
    context::Context,
    deferral::Deferral,
    finality::Finality,
    freshness::Freshness,
    overlay::{activity::Activity, aggregation::Aggregation, stripes::Stripes},
    pool::Pool,
    pull::Pull,
    quorum_watch::QuorumWatch,
    recovery::Recovery,
};

/// How many views ahead connections are opened for a role.
const CONNECT_AHEAD_VIEWS: u64 = 5;
/// The relays of a shard that carry the stripes of an ordinary block.
const BUSY_RELAY_COUNT: usize = 3;
/// With more final heights undelivered, the validator reports that it is syncing.
const MAX_READY_LAG: u64 = 4;

pub struct Validator {
    pub(crate) context: Context,
    pub(crate) chain: Chain,
    pub(crate) consensus: Consensus,
    pub(crate) recovery: Recovery,
    pub(crate) ballots: Ballots,
    pub(crate) aggregation: Aggregation,
    pub(crate) stripes: Stripes,
    pub(crate) activity: Activity,
    pub(crate) combine: Combine,
    pub(crate) deferral: Deferral,
    pub(crate) finality: Finality,
    pub(crate) pool: Pool,
    pub(crate) pull: Pull,
    pub(crate) proposed_view: View,
    pub(crate) completed_proposals: Vec<(View, ValidatorIndex)>,
    pub(crate) quorum_watch: QuorumWatch,
    pub(crate) needs_view_upkeep: bool,
    peers: BTreeSet<ValidatorIndex>,
    has_role: bool,
    freshness: Freshness,
}

/// In order of urgency. Their outputs are executed before any later step runs.
const STEPS: &[fn(&mut Validator)] = &[
    Validator::handle_loopback,
    Validator::assemble_blocks,
    Validator::verify_deferred,
    Validator::deliver_preliminary,
    Validator::deliver_full,
    Validator::deliver_saved,
    Validator::propagate_finality,
    Validator::enter_view,
    Validator::advance_recovery,
    Validator::try_propose,
    Validator::try_commit,
    Validator::try_prepare,
    Validator::try_skip,
    Validator::cast_store_votes,
    Validator::send_ballots,
    Validator::form_certificates,
    Validator::advance_combine,
    Validator::forward_transactions,
    Validator::perform_view_upkeep,
    |validator| validator.stripes.advance(&mut validator.context, validator.chain.get_view()),
    Validator::pull_missing,
    |validator| validator.context.presign(),
];

impl Validator {
    pub fn new(setup: Setup, now: Time) -> Self {
        let mut context = Context::new(&setup, now);
        let state = setup.durable_state;
        let recovery = Recovery::new(&mut context, &state);
        let mut finality = Finality::default();
        finality.saved_height = state.saved.as_ref().map_or(Height::ZERO, |saved| saved.get_height());
        let mut chain = Chain::new(&setup.genesis, state.tip, state.saved, setup.transaction_index);
        for block in state.blocks.into_values() {
            if let Some(pending) = chain.insert_block(&setup.genesis, block) {
                pending.is_logged = true;
            }
        }
        state.proofs.into_values().for_each(|proof| chain.insert_certificate(proof));
        let mut validator = Self {
            context,
            chain,
            consensus: Consensus::default(),
            recovery,
            ballots: Ballots::default(),
            aggregation: Aggregation::default(),
            stripes: Stripes::default(),
            activity: Activity::default(),
            combine: Combine::default(),
            deferral: Deferral::default(),
            finality,
            pool: Pool::default(),
            pull: Pull::default(),
            proposed_view: View::ZERO,
            completed_proposals: Vec::new(),
            quorum_watch: QuorumWatch::default(),
            needs_view_upkeep: true,
            peers: BTreeSet::new(),
            has_role: false,
            freshness: Freshness::default(),
        };
        // Logged votes may never have arrived, and repeating them is always safe.
        state.votes.into_iter().for_each(|vote| validator.queue_vote(vote, 0));
        validator
    }

    pub fn handle(&mut self, input: Input, now: Time) {
        self.context.now = now;
        match input {
            Input::Message { sender, message } => {
                let context = &mut self.context;
                if sender.as_usize() < context.topology.validator_count
                    && !context.reputation.failures.is_exhausted(sender, now.monotonic_us)
                {
                    context.unreachable.remove(sender);
                    self.handle_message(sender, message);
                }
            }
            Input::Synced(sync_id) => self.context.completed_sync = self.context.completed_sync.max(sync_id),
            Input::JobFinished(result) => self.handle_job_result(result),
            Input::Reachability { peer, is_reachable: true } => self.context.unreachable.remove(peer),
            Input::Reachability { peer, is_reachable: false } => self.context.unreachable.insert(peer),
            Input::DamagedHeights(heights) => self.pull.damaged_heights = heights.into_iter().collect(),
            Input::Demand(has_demand) => self.deferral.is_enabled = !has_demand,
            Input::Contention(fraction) => self.context.timeouts.observe_contention(fraction),
            Input::ResetMaxima => self.context.statistics.reset_maxima(),
            Input::Faults(faults) => self.context.injector.faults = faults,
        }
    }

    /// Runs steps until one produces output. Returns `false` when nothing is left to do before the deadline.
    pub fn advance(&mut self, now: Time) -> bool {
        (self.context.now, self.context.deadline_us) = (now, u64::MAX);
        let output_count = self.context.outputs.len();
        for step in STEPS {
            step(self);
            let context = &self.context;
            if context.outputs.len() > output_count
                || !context.loopback.is_empty()
                || context.deadline_us <= now.monotonic_us
            {
                return true;
            }
        }
        self.freshness.update(&self.context, &self.chain);
        self.context.is_due(self.freshness.get_expiry_us());
        self.context.is_due(self.quorum_watch.expires_at_us);
        false
    }

    pub fn take_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    /// The monotonic time by which to advance again, valid after [`Validator::advance`] returned `false`.
    pub fn get_deadline_us(&self) -> u64 {
        self.context.deadline_us
    }

    /// Whether other validators depend on this one in the current view.
    pub fn has_role(&self) -> bool {
        self.has_role
    }

    pub fn is_voting(&self) -> bool {
        self.recovery.allows_vote(self.chain.get_view())
    }

    /// The monotonic time at which [`State::Ready`] ends unless a new proof arrives.
    pub fn get_quorum_expiry_us(&self) -> u64 {
        self.quorum_watch.expires_at_us
    }

    pub fn get_state(&self) -> State {
        let known_height = self.chain.highest_preliminary.max(self.chain.highest_full);
        // A validator that cannot pull may still hear the proofs of new views, and no certificate of a height.
        let view_lag = self.chain.highest_view.distance_from(self.chain.anchor.header.get_view());
        let is_behind = known_height > self.chain.anchor.header.get_height() + MAX_READY_LAG
            || view_lag > self.chain.skipped.len() as u64 + MAX_READY_LAG + 1;
        if !self.is_voting() || is_behind {
            State::Syncing
        } else if self.context.now.monotonic_us >= self.quorum_watch.expires_at_us {
            State::NoQuorum
        } else if self.context.now.monotonic_us >= self.freshness.get_expiry_us() {
            State::Syncing
        } else {
            State::Ready
        }
    }

    /// The driver adds the statistics of the network, the disk and the worker.
    pub fn get_diagnostics(&self) -> Diagnostics {
        let (view, roles) = (self.chain.get_view(), self.context.roles.get_current());
        let mut statistics = self.context.statistics.clone();
        statistics.pool_transactions = self.pool.get_length() as u64;
        let roles = RoleAssignment {
            view: view.0,
            proposers: self.get_proposers(view, CONNECT_AHEAD_VIEWS).iter().map(|peer| peer.0).collect(),
            aggregators: roles.iter_all_aggregators().map(|peer| peer.0).collect(),
            combiners: roles.iter_all_combiners().map(|peer| peer.0).collect(),
            mergers: roles
                .regions
                .iter()
                .flat_map(|region| region.mergers.iter().map(|peer| peer.0))
                .collect(),
        };
        Diagnostics { statistics, roles, traces: self.finality.traces.values().cloned().collect() }
    }

    fn handle_loopback(&mut self) {
        if let Some(message) = self.context.loopback.pop_front() {
            self.handle_message(self.context.index, message);
        }
    }

    fn handle_message(&mut self, sender: ValidatorIndex, message: Message) {
        let is_shard_member = self.context.topology.get_shard(sender) == self.context.get_shard();
        match message {
            Message::Final(final_block) => self.handle_final(sender, final_block),
            Message::FinalRequest { from_height, block_count } => {
                self.handle_final_request(sender, from_height, block_count)
            }
            Message::Block(block) => self.handle_block(block),
            Message::BlockRequest { block_hash } => self.handle_block_request(sender, block_hash),
            Message::Stripe { proposal, index, bytes, hop } => {
                self.handle_stripe(sender, proposal, (index, bytes), hop)
            }
            Message::StripeRequest { view, proposer, indices } => {
                self.stripes.handle_request(&mut self.context, sender, (view, proposer), &indices);
            }
            Message::Vote { statement, signature, attempt, is_direct } => {
                if is_shard_member
                    && !is_direct
                    && !self.get_roles(&statement).is_combiner(self.context.index)
                {
                    self.subscribe_peer(sender);
                }
                if is_shard_member && !is_direct && !matches!(statement, Statement::Store { .. }) {
                    self.activity.record_vote(sender, self.chain.get_view());
                }
                if self.is_open(&statement) {
                    let (vote, roles) = ((statement, signature), self.get_roles(&statement));
                    if is_direct {
                        self.aggregation.handle_direct_vote(&self.context, sender, vote, roles);
                    } else if is_shard_member {
                        self.aggregation.handle_member_vote(
                            &mut self.context,
                            sender,
                            vote,
                            attempt > 0,
                            roles,
                        );
                    }
                }
            }
            Message::ResendRequest { statement, is_share: false } => {
                self.ballots.handle_resend_request(&mut self.context, sender, statement);
            }
            Message::ResendRequest { statement, is_share: true } => {
                self.combine.own_shares.handle_resend_request(&mut self.context, sender, statement);
            }
            Message::ShardVotes { votes, is_relayed } => {
                let roles = self.get_roles(&votes.statement);
                if !is_relayed
                    && !roles.is_combiner(sender)
                    && roles.get_aggregator_rank(self.context.index).is_some()
                {
                    self.subscribe_peer(sender);
                }
                if self.is_open(&votes.statement) {
                    self.aggregation.handle_shard_votes(&mut self.context, sender, votes, is_relayed, roles);
                }
            }
            Message::Certificate(certificate) => self.handle_certificate(sender, certificate),
            Message::Activity { voters, hop } => {
                self.activity.handle_voters(&self.context, sender, voters, hop, self.chain.get_view());
            }
            Message::Share { subject, .. }
            | Message::CheckedShares { subject, .. }
            | Message::Holdings { subject, .. }
            | Message::MergeRequest(crate::MergeRequest { subject, .. })
            | Message::PartialSum { subject, .. } => self.handle_combine_message(sender, subject, message),
            Message::Full { subject, certificate } => self.handle_full(sender, subject, certificate),
            Message::Transactions { transactions, attempt, hop } => {
                self.handle_transactions(sender, transactions, attempt, hop)
            }
            Message::Progress(progress) => self.handle_progress(sender, progress),
            Message::RecoveryRequest { nonce, is_delegated } => {
                self.handle_recovery_request(sender, nonce, is_delegated)
            }
            Message::AttestationRequest { challenge } if is_shard_member => {
                self.handle_attestation_request(sender, challenge)
            }
            Message::Attestation { challenge, attestation } if is_shard_member => {
                self.recovery.delegate.handle_attestation(sender, challenge, attestation)
            }
            Message::AttestationRequest { .. } | Message::Attestation { .. } => {}
            Message::Attestations { nonces, attestations } => {
                self.handle_attestations(sender, &nonces, &attestations)
            }
            Message::RecoveryResponse(response) => self.handle_recovery_response(sender, *response),
        }
    }

    fn send_ballots(&mut self) {
        match self.ballots.advance(&mut self.context, &self.chain) {
            Some(Statement::Prepare { block_hash, .. }) => {
                if let Some(pending) = self.chain.blocks.get(&block_hash) {
                    self.context.plan_presigning(Subject::new(&pending.block));
                }
                self.trace_block(&block_hash, |trace| &mut trace.prepare_sent_us)
            }
            Some(Statement::Commit { height, .. }) => {
                self.trace_height(height, |trace| &mut trace.commit_sent_us)
            }
            Some(Statement::Store { height }) => self.trace_height(height, |trace| &mut trace.store_sent_us),
            Some(Statement::Skip { .. }) => {}
            None => return,
        }
        // Other ballots may be due as well, also if this one was withheld.
        self.context.start_timer(0);
    }

    fn form_certificates(&mut self) {
        if let Some(certificate) = self.aggregation.advance(&mut self.context) {
            if self.is_needed(&certificate.statement) {
                self.accept_certificate(certificate, self.context.index, self.context.now.monotonic_us);
            } else {
                self.aggregation.close_tally(&certificate.statement);
            }
            self.context.start_timer(0);
        }
    }

    /// The work of a new view that is not on the critical path.
    fn perform_view_upkeep(&mut self) {
        if !std::mem::take(&mut self.needs_view_upkeep) {
            return;
        }
        let mut aggregation = std::mem::take(&mut self.aggregation);
        aggregation.retain(|statement| self.is_open(statement));
        self.aggregation = aggregation;

        let (view, index) = (self.chain.get_view(), self.context.index);
        let proposers = self.get_proposers(view, CONNECT_AHEAD_VIEWS);
        self.activity.forward(&mut self.context, view, &proposers[..2]);

        // Late votes and shares still follow the roles of the last views.
        let mut peers = BTreeSet::new();
        let mut role_sets = [view.saturating_sub(2), view, view + CONNECT_AHEAD_VIEWS]
            .map(|view| self.context.roles.get(view))
            .to_vec();
        role_sets.dedup_by(|first, second| std::sync::Arc::ptr_eq(first, second));
        for roles in role_sets {
            peers.extend(roles.get_peers(index));
            if proposers.contains(&index) {
                peers.extend(roles.iter_all_aggregators());
                peers.extend(roles.regions.iter().flat_map(|region| &region.relays));
            }
        }
        let (roles, shard) = (self.context.roles.get_current(), self.context.get_shard());
        self.has_role = proposers[..2].contains(&index)
            || roles.shards[shard].relays[..BUSY_RELAY_COUNT].contains(&index)
            || roles.regions[self.context.get_region()].relays.contains(&index)
            || roles.regions[self.context.get_region()].mergers.contains(&index)
            || roles.get_checkers(index)[0] == index
            || roles.is_combiner(index)
            || roles.is_aggregator(index);
        peers.remove(&index);
        if peers != self.peers {
            self.context.outputs.push_back(Output::Peers(peers.iter().copied().collect()));
            self.peers = peers;
        }
    }
}
