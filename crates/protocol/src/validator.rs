//! Owns the parts of the validator, and passes inputs and results between them.

mod force;
mod handover;
mod messages;

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tiercert_consensus::{Phase, SharePermit, Verified};
use tiercert_types::{
    Certificate, ClientId, DrainError, EpochInfo, Hash, Health, NotReadyReason, Refusal, State, Statement,
    Transaction, ValidatorIndex,
    development::{Diagnostics, Statistics},
    replication::NonceReceipt,
};

use crate::{
    agreement::{Agreement, Permit},
    budget::{Account, Budget, get_message_cost_us, get_share_cost_us},
    chain::{Chain, Damage},
    config::Config,
    data::{Arrival, Entry, Proposals, Transactions, seal_block},
    drain::{Drain, ServiceStatus},
    endorsements::Endorsements,
    execution::Executions,
    freshness::Freshness,
    identity::NodeIdentity,
    interface::{Admission, Input, Output, Setup, Ticket},
    keys::{Signer, Verifier, get_preliminary},
    log::Log,
    message::{FullProof, Message},
    overlay::{
        Overlay,
        context::Context,
        failures::Failure,
        outbox::{Outbox, Paths, QueuedOutput, Report},
    },
    presigning::Presigning,
    readiness::Readiness,
    recovery::{ClusterStatus, Surveys, VotingAbility},
    routing::Router,
    shutdown::Shutdown,
    sync::{Fetcher, ViewStatus},
    sync_latency::SyncLatency,
    system_data::SystemData,
    threshold::Threshold,
    time::{Time, Timers},
    timeouts::MAX_UNHEDGED_INTERVAL_US,
    timeouts::SUSPICION_US,
    traces::{TRACE_COUNT, Traces},
};

pub struct Validator {
    config: Arc<Config>,
    info: Arc<EpochInfo>,
    node: NodeIdentity,
    signer: Signer,
    presigning: Presigning,
    verifier: Verifier,
    context: Context,
    outbox: Outbox,
    budget: Budget,
    log: Log,
    chain: Chain,
    agreement: Agreement,
    overlay: Overlay,
    threshold: Threshold,
    proposals: Proposals,
    transactions: Transactions,
    executions: Executions,
    system_data: SystemData,
    fetcher: Fetcher,
    surveys: Surveys,
    router: Router,
    freshness: Freshness,
    readiness: Readiness,
    /// That of `readiness`, with the state of the vote log.
    health: Health,
    traces: Traces,
    shutdown: Option<Shutdown>,
    drain: Drain,
    endorsements: Endorsements,
    /// Those of the blocks that are not full, while the scheme lacks its share.
    unused_share_permits: VecDeque<SharePermit>,
    has_revoked_votes: bool,
    deadline_us: u64,
    /// `deadline_us`, while the driver waits for it.
    awaited_at_us: Option<u64>,
    sync_started_at_us: Option<u64>,
    sync_latency: SyncLatency,
    /// The time of the last pass, if it had no effect and no input since then has needed another.
    settled_at: Option<Time>,
    max_backlog: u64,
}

/// The longest time for which passes are skipped. Some state, such as a suspicion, expires without a timer.
const MAX_SETTLED_US: u64 = 100_000;
/// A larger jump of the wall clock causes a pass, which computes the deadlines of the slots again.
const MAX_IGNORED_JUMP_US: u64 = 100;

/// Each step reads the chain afresh, and any change starts the list again. So the order sets only the urgency.
const STEPS: [fn(&mut Validator); 11] = [
    Validator::advance_chain,
    Validator::advance_agreement,
    Validator::advance_log,
    Validator::advance_overlay,
    Validator::advance_threshold,
    Validator::advance_data,
    Validator::advance_executions,
    Validator::advance_sync,
    Validator::advance_recovery,
    Validator::advance_readiness,
    Validator::advance_presigning,
];

impl Validator {
    pub(crate) fn new(setup: Setup, node: NodeIdentity, now: Time) -> Self {
        let log = Log::new(setup.durable_state.get_tip_height());
        Self::with_log(setup, node, log, now)
    }

    fn with_log(setup: Setup, node: NodeIdentity, mut log: Log, now: Time) -> Self {
        let Setup { chain, info, epochs, start, durable_state, transaction_index, unindexed_heights, seed } =
            setup;
        let config = Arc::new(Config::new(chain, &info, node.index));
        let signer = Signer::new(config.chain_id, config.epoch, node.scheme.clone());
        let verifier = Verifier::new(config.clone(), node.scheme.clone(), epochs);
        let chain =
            Chain::restore(config.clone(), &durable_state, transaction_index, Damage::new(unindexed_heights));
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut context = Context::new(config.clone(), rng.random());
        context.set_time(now);
        let readiness = Readiness::new();
        Self {
            agreement: Agreement::restore(
                config.clone(),
                verifier.clone(),
                &durable_state,
                start,
                &chain,
                &mut log,
            ),
            overlay: Overlay::new(config.clone(), signer.clone(), verifier.clone()),
            threshold: Threshold::new(config.clone(), signer.clone(), verifier.clone()),
            presigning: Presigning::default(),
            proposals: Proposals::default(),
            transactions: Transactions::new(signer.clone(), verifier.clone(), &context),
            executions: Executions::default(),
            system_data: SystemData::new(),
            fetcher: Fetcher::default(),
            router: Router::new(seed, signer.clone(), &config),
            surveys: Surveys::new(&config, signer.clone(), verifier.clone(), rng.random()),
            health: readiness.get_health().clone(),
            readiness,
            freshness: Freshness::default(),
            traces: Traces::new(config.slots),
            deadline_us: now.monotonic_us,
            awaited_at_us: None,
            settled_at: None,
            shutdown: None,
            drain: Drain::default(),
            endorsements: Endorsements::default(),
            unused_share_permits: VecDeque::new(),
            has_revoked_votes: false,
            sync_started_at_us: None,
            sync_latency: SyncLatency::default(),
            max_backlog: 0,
            outbox: Outbox::new(config.clone(), now),
            budget: Budget::default(),
            config,
            info,
            node,
            signer,
            verifier,
            context,
            log,
            chain,
        }
    }

    pub fn get_identity(&self) -> &NodeIdentity {
        &self.node
    }

    pub(crate) fn handle(&mut self, input: Input, now: Time) {
        self.context.set_time(now);
        let settled_at = self.settled_at.take();
        match input {
            Input::Message { sender, .. } if sender.as_usize() >= self.config.validator_count => {}
            Input::Message { sender, bytes } => {
                self.router.record_direct_message(sender, &self.context);
                let needs_pass = self.handle_bytes(sender, &bytes) | self.apply_reports();
                self.settled_at = settled_at.filter(|_| !needs_pass && !self.outbox.has_output());
            }
            Input::Synced(sync_id) => {
                self.log.handle_synced(sync_id);
                self.sync_latency.record_synced(sync_id, now.monotonic_us, &self.context.timeouts);
                self.transactions.lanes.sync_rate.record_synced(sync_id, now.monotonic_us);
                if let Some(started_at_us) = self.sync_started_at_us.take() {
                    self.context.timeouts.observe_sync(now.monotonic_us - started_at_us);
                }
            }
            Input::JobFinished(result) => {
                self.threshold.handle_job_result(result, &self.context, &mut self.outbox)
            }
            Input::Reachability { peer, is_reachable } => {
                self.context.failures.set_reachable(peer, is_reachable)
            }
            Input::DamagedHeights(heights) => self.chain.damage.insert_heights(heights),
            Input::Retention(retention) => self.chain.damage.set_retention(retention),
            Input::FinalBlockSent { recipient, byte_count, .. } => {
                self.budget.charge_work(
                    Account::Transfers,
                    recipient,
                    get_message_cost_us(byte_count),
                    now.monotonic_us,
                );
                self.settled_at = settled_at;
            }
            Input::Shutdown => self.shutdown = Some(Shutdown::new(&self.chain, &self.context)),
            Input::Drain => self.drain.start(&self.chain, &self.context, &mut self.outbox),
            Input::UndoDrain => self.drain.resume_voting(DrainError::Cancelled, &mut self.outbox),
            Input::NextEpoch(next) if next.get_info().epoch == self.config.epoch + 1 => {
                self.chain.next_epoch = Some(next)
            }
            Input::Application(report) => {
                self.executions.set_report(report, &self.context);
                self.transactions.limits = self.executions.get_work_limits(&self.context);
            }
            Input::Evict(id) => self.transactions.evict_transaction(&id),
            Input::Ceremony(update) if update.filter.get_epoch() == self.config.epoch => {
                self.drain.record_ceremony(&update);
                self.system_data.handle_update(*update, &self.chain)
            }
            Input::NextEpoch(_) | Input::Ceremony(_) => {}
            Input::RelayedChunks { client, batch } => self.system_data.handle_client_batch(client, batch),
            Input::ResetMaxima => {
                (self.max_backlog, self.proposals.max_amplification) = (0, 0.0);
                self.threshold.reset_maxima();
            }
        }
    }

    /// Adds a follower's `nonce` to the next votes, until [`Self::take_nonce_receipt`] returns it or it expires.
    pub fn relay_nonce(&mut self, nonce: Hash, now: Time) {
        self.context.nonce_relay.get_mut().insert_nonce(nonce, now.monotonic_us);
    }

    pub fn take_nonce_receipt(&mut self) -> Option<(Hash, NonceReceipt)> {
        self.context.nonce_relay.get_mut().take_receipt()
    }

    /// Runs steps until one has an effect. Returns `false` when nothing is left to do before the deadline.
    pub fn advance(&mut self, now: Time) -> bool {
        self.context.set_time(now);
        if self.settled_at.is_some_and(|settled_at| {
            now.monotonic_us < self.deadline_us.min(settled_at.monotonic_us + MAX_SETTLED_US)
                && now.get_jump_us(settled_at) <= MAX_IGNORED_JUMP_US
        }) {
            return false;
        }
        if let Some(deadline_us) = self.awaited_at_us.take().filter(|&time_us| time_us <= now.monotonic_us) {
            self.context.timeouts.observe_lateness(now.monotonic_us - deadline_us);
        }
        let syncing_us = self.sync_started_at_us.map_or(0, |start_us| now.monotonic_us - start_us);
        self.context.timeouts.set_syncing_us(syncing_us);
        self.context.clock_error_us = self.surveys.get_clock().get_error_us(now);
        self.context.shortest_round_trip = self.overlay.get_shortest_round_trip();
        let revision = self.chain.get_revision();
        self.outbox.timers = Timers::new(now);
        let has_effect = STEPS.iter().any(|step| {
            step(self);
            self.apply_reports()
                || self.log.has_output()
                || self.outbox.has_output()
                || self.threshold.has_job()
                || self.chain.get_revision() != revision
                || self.outbox.timers.get_deadline_us() <= now.monotonic_us
        });
        (self.deadline_us, self.settled_at) =
            (self.outbox.timers.get_deadline_us(), (!has_effect).then_some(now));
        self.awaited_at_us = (!has_effect).then_some(self.deadline_us);
        if self.log.is_disk_busy() {
            self.sync_started_at_us.get_or_insert(now.monotonic_us);
        }
        has_effect
    }

    /// Updates the failure state from what the parts have reported, and returns whether they had reported anything.
    fn apply_reports(&mut self) -> bool {
        let Self { context, outbox, budget, .. } = self;
        let (reports, now_us) = (outbox.take_reports(), context.now.monotonic_us);
        for &(peer, report) in &reports {
            let (failures, is_peer) = (&mut context.failures, peer != context.config.index);
            match report {
                Report::Failure(failure) => {
                    if failure == Failure::Invalid && is_peer && !failures.is_suspected(peer) {
                        tracing::warn!(%peer, "a validator passed on invalid data: it is avoided for up to two minutes");
                    }
                    failures.insert(peer, failure, failures.duration_us)
                }
                Report::Recovery(failure) => failures.remove(peer, failure),
                Report::Suspicion => failures.insert(peer, Failure::Invalid, SUSPICION_US),
                Report::InvalidSignature | Report::InvalidVote { .. } => {}
            }
            if matches!(
                report,
                Report::InvalidSignature | Report::InvalidVote { .. } | Report::Failure(Failure::Invalid)
            ) {
                failures.count_invalid_input(peer);
                // Its own invalid votes are charged, which bounds their resending.
                if is_peer || matches!(report, Report::InvalidVote { .. }) {
                    budget.charge_invalid_input(peer, now_us);
                }
            }
            if let Report::InvalidVote { is_share: true, .. } = report {
                let cost_us =
                    get_share_cost_us(context.config.share_width, context.config.parameters.combine_mode);
                budget.charge_work(Account::InvalidShares, peer, cost_us, now_us);
            }
            if let Report::InvalidVote { statement, is_share } = report
                && context.has_thin_margin()
                && !budget.is_refused(Account::Invalid, peer, now_us)
            {
                outbox.send([peer], Message::ResendRequest { statement, is_share });
            }
        }
        !reports.is_empty()
    }

    pub fn take_output(&mut self) -> Option<Output> {
        let (sync_rate, now_us) = (&mut self.transactions.lanes.sync_rate, self.context.now.monotonic_us);
        self.chain
            .take_output()
            .or_else(|| {
                self.log.take_output().inspect(|output| {
                    sync_rate.record_output(output, now_us);
                    self.sync_latency.record_output(output, now_us);
                })
            })
            .or_else(|| self.threshold.take_job().map(Output::Job))
            .or_else(|| self.take_network_output())
    }

    fn take_network_output(&mut self) -> Option<Output> {
        loop {
            let QueuedOutput { output, paths } = self.outbox.take_output()?;
            if let Output::Send { recipients, bytes, is_bulk } = &output
                && paths != Paths::Direct
            {
                self.router.send_copies(recipients, (bytes, *is_bulk), &self.context, &mut self.outbox);
            }
            if let Output::Peers(peers) = &output {
                self.router.set_persistent_peers(peers);
            }
            if paths != Paths::Routed {
                return Some(output);
            }
        }
    }

    /// The monotonic time by which to advance again, valid after [`Validator::advance`] returned `false`.
    pub fn get_deadline_us(&self) -> u64 {
        self.deadline_us
    }

    /// Takes a client's transaction, whose size and expiry the caller has checked.
    pub fn submit(
        &mut self,
        id: Hash,
        transaction: Transaction,
        gas_wanted: u64,
        client: ClientId,
        ticket: Ticket,
    ) -> Result<Admission, Refusal> {
        self.check_admission()?;
        let (entry, state) =
            (Entry { id, transaction, gas_wanted, client }, self.transactions.get_waiting_state());
        let result = self.transactions.submit(entry, ticket, &self.chain, &self.context);
        self.settled_at.take_if(|_| state != self.transactions.get_waiting_state());
        result
    }

    /// Returns the result of one submission that was [`Admission::Deferred`].
    pub fn take_decision(&mut self) -> Option<(Ticket, Result<(), Refusal>)> {
        self.transactions.take_decision()
    }

    /// Returns a buffer that the body of a later block will probably share. The driver may write it to the log ahead.
    pub fn take_completed_batch(&mut self) -> Option<Bytes> {
        self.transactions.lanes.take_completed_batch(&self.proposals, &self.chain)
    }

    fn check_admission(&self) -> Result<(), Refusal> {
        match self.get_state() {
            State::Ready if self.shutdown.is_some() => Err(Refusal::Syncing),
            State::Ready => self.executions.check_admission(&self.chain),
            // Proposers hold back for the merges, so this validator has nothing to catch up with.
            State::Syncing if self.get_health().is_stalled_by_backlog() => Err(Refusal::Overloaded),
            State::Syncing => Err(Refusal::Syncing),
            State::NoQuorum => Err(Refusal::NoQuorum),
        }
    }

    /// As of the last time that [`Validator::advance`] returned `false`.
    pub fn get_health(&self) -> &Health {
        &self.health
    }

    pub fn get_state(&self) -> State {
        self.get_health().not_ready_reason.map_or(State::Ready, NotReadyReason::get_state)
    }

    /// The monotonic time at which [`State::Ready`] ends unless a new certificate arrives.
    pub fn get_ready_until_us(&self) -> u64 {
        self.readiness.get_ready_until_us()
    }

    /// Whether the others no longer rely on this validator, after [`Input::Shutdown`].
    pub fn is_shutdown_complete(&self) -> bool {
        self.shutdown.as_ref().is_some_and(|shutdown| shutdown.is_complete || !self.is_voting())
    }

    /// The result of the last [`Input::Drain`], or `None` while its trial runs.
    pub fn get_drain_result(&self) -> Option<Result<(), DrainError>> {
        self.get_drain_status().get_result()
    }

    pub fn is_voting(&self) -> bool {
        self.agreement.is_voting(&self.chain)
    }

    fn is_halted(&self) -> bool {
        self.context.now.monotonic_us
            >= self.readiness.get_progress_expiry_us(self.context.timeouts.quorum_us)
    }

    /// With fewer running validators nobody reaches a quorum, and the margin is negative whatever the links are.
    fn is_quorum_running(&self) -> bool {
        !self.is_halted() || self.surveys.lists_quorum()
    }

    /// Whether this validator would cast a prepare vote in time, or waits only for enough peers to end a halt.
    fn is_voter(&self) -> bool {
        let Self { chain, context: Context { timeouts, clock_error_us, .. }, .. } = self;
        let can_resume = self.is_halted()
            && self.agreement.get_voter().get_recovery().can_resume()
            && !chain.get_windows().is_far_behind();
        (self.is_voting() || can_resume)
            && self.shutdown.is_none()
            && !self.has_reported()
            // Without its share, its votes make no block full.
            && self.node.scheme.has_share()
            && self.drain.get_state().is_none()
            && chain.damage.is_index_complete()
            && !timeouts.is_disk_too_slow()
            && !self.sync_latency.has_repeated_slow_syncs(self.context.now.monotonic_us)
            && !(self.overlay.links.is_isolated() && self.is_quorum_running())
            // It votes to skip a block whose slot is further ahead of its clock.
            && -clock_error_us <= timeouts.proposal_us as i64
            && !matches!(self.get_health().not_ready_reason, Some(NotReadyReason::CatchingUp | NotReadyReason::WrongClock))
    }

    fn get_voting_ability(&self) -> VotingAbility {
        match self.is_voter() {
            false => VotingAbility::Nothing,
            true if self.executions.lacks_application(&self.context) || !self.chain.damage.is_empty() => {
                VotingAbility::BlocksOnly
            }
            true => VotingAbility::Everything,
        }
    }

    /// The driver adds the statistics of the network, the disk and the worker.
    pub fn get_diagnostics(&self) -> Diagnostics {
        let mut statistics = Statistics {
            view: self.chain.get_view().0,
            view_timeouts: self.agreement.get_timeout_count(),
            signature_checks: self.verifier.get_check_count(),
            max_backlog: self.max_backlog,
            pool_transactions: self.transactions.get_count() as u64,
            lane: self.transactions.lanes.get_statistics(&self.context),
            max_block_amplification: self.proposals.max_amplification,
            ..Statistics::default()
        };
        self.context.failures.fill_statistics(&mut statistics);
        self.overlay.fill_statistics(&mut statistics);
        self.threshold.fill_statistics(&mut statistics);
        self.readiness.fill_statistics(&mut statistics);
        let roles = self.overlay.get_role_assignment(&self.chain, &self.context);
        Diagnostics { epoch: self.context.config.epoch, statistics, roles, traces: self.traces.to_vec() }
    }

    /// Every certificate passes through here before the chain holds it, since any may show that the log is old.
    fn check_own_vote(&mut self, certificate: &Verified<Certificate>) {
        if certificate.aggregate.signers.contains(self.config.index) {
            self.agreement.handle_own_vote(certificate.statement, &mut self.chain, &mut self.log);
        }
    }

    fn accept_certificate(&mut self, certificate: &Verified<Certificate>, sender: ValidatorIndex) {
        let statement = certificate.statement;
        if !self.chain.needs_certificate(&statement) {
            return;
        }
        self.check_own_vote(certificate);
        if sender != self.config.index {
            self.fetcher.record_source(sender, &statement, &self.context);
        }
        if statement.get_view() > Some(self.chain.get_tree().get_highest_view()) {
            self.readiness.record_proof(&self.context);
            let proposal_time_us = self.agreement.get_proposal_time_us(&self.chain, &self.context);
            self.context
                .timeouts
                .observe_proof(self.context.now.monotonic_us.saturating_sub(proposal_time_us));
        }
        if let Some(elapsed_us) = self.overlay.get_elapsed_us(&statement, &self.context) {
            self.context.timeouts.view_slack_us = self.agreement.get_slack_us(&self.context);
            self.context.timeouts.observe_certificate(elapsed_us);
        }
        self.overlay.forward_certificate(certificate, sender, &self.chain, &self.context, &mut self.outbox);
        self.chain.insert_certificate(certificate.clone());
        if !matches!(statement, Statement::Store { .. }) {
            let follows_timeout = self.overlay.follows_timeout(&statement);
            self.context.failures.observe_signers(
                &certificate.aggregate.signers,
                follows_timeout,
                &self.config.topology,
            );
        }
        self.update_roles();
        if let Statement::Prepare { block_hash, .. } = statement
            && let Some(block) = self.chain.get_block(&block_hash)
        {
            self.traces.record_block(&block.header, |trace| &mut trace.prepared_us, self.context.now);
        }
    }

    fn accept_full(&mut self, proof: Verified<FullProof>, sender: ValidatorIndex) {
        self.accept_certificate(&get_preliminary(&proof), sender);
        if let Some(elapsed_us) = self.threshold.get_elapsed_us(proof.block_id, &self.context) {
            self.context.timeouts.observe_certificate(elapsed_us);
        }
        self.overlay.forward_full(&proof, sender, &self.chain, &self.context, &mut self.outbox);
        self.chain.insert_full(proof);
    }

    fn update_roles(&mut self) {
        self.context.update_roles(self.chain.get_view(), &self.chain.get_latest().metadata);
    }

    /// Adds the blocks that have arrived, and delivers each level as far as it is complete.
    fn advance_chain(&mut self) {
        let now = self.context.now;
        self.proposals.assemble_blocks(&mut self.chain, &self.context, &mut self.outbox);
        self.transactions.lanes.assemble_blocks(
            &mut self.proposals,
            &self.chain,
            &self.context,
            &mut self.outbox,
        );
        if let Some((block, proof)) = self.fetcher.take_next_block(&mut self.chain, &self.log) {
            self.check_own_vote(&get_preliminary(&proof));
            self.chain.insert_full(proof);
            self.chain.insert_block(&block);
        }
        let Self { chain, log, traces, .. } = self;
        while let Some(height) = chain.find_next_preliminary() {
            self.agreement.handle_preliminary(height, chain, log);
            if let Some(block) = chain.deliver_preliminary() {
                self.freshness.record_final(&block, chain, &self.context);
                self.system_data.record_final(&block, &self.context);
                self.budget.record_final_block(block.body.len());
                self.transactions.remove_final(&block, chain, &self.context);
                traces.record_block(&block.header, |trace| &mut trace.preliminary_us, now);
            }
        }
        while let Some(height) = chain.deliver_full(log) {
            traces.record_height(height, |trace| &mut trace.full_us, now);
        }
        let previous_height = chain.get_saved_height();
        chain.deliver_saved(log, &self.context.timeouts, &mut self.outbox.timers);
        for height in (previous_height + 1).iter_through(chain.get_saved_height()).rev().take(TRACE_COUNT) {
            traces.record_height(height, |trace| &mut trace.saved_us, now);
        }
        self.max_backlog =
            self.max_backlog.max(chain.get_preliminary_height().distance_from(chain.get_highest_full()));
        self.update_roles();
    }

    fn advance_agreement(&mut self) {
        if self.surveys.is_starting() {
            return;
        }
        let is_voter = self.is_voter();
        let Self { chain, context, outbox, overlay, traces, .. } = self;
        self.agreement.poll(&self.proposals, chain, &mut self.log, context, outbox);
        if let Some(block) = self.agreement.get_valid_block(chain) {
            let arrived_at_us =
                self.proposals.get_assembly(&block.header).map(|assembly| assembly.get_start_us());
            traces.record_valid_block(&block.header, arrived_at_us, context.now);
        }
        let has_share = self.node.scheme.has_share();
        self.unused_share_permits.retain(|permit| permit.get_block().height > chain.get_full_height());
        while let Some(permit) = (self.unused_share_permits.pop_front_if(|_| has_share).map(Permit::Share))
            .or_else(|| self.drain.take_permit(chain))
            .or_else(|| self.agreement.take_permit())
        {
            outbox.timers.start(0);
            if outbox.is_silent
                && matches!(permit, Permit::Vote(vote) if vote.get_statement().get_view().is_some())
            {
                self.freshness.send_vote_nonce(context, outbox);
            }
            let Some(permit) = self.drain.filter_permit(permit) else { continue };
            match permit {
                Permit::Proposal(permit) => {
                    let nonce_root = self.freshness.seal_root(context, outbox);
                    let executions = self.executions.select_executions(&permit.parent);
                    let block = seal_block(
                        &permit,
                        nonce_root,
                        executions,
                        (&self.transactions, &mut self.system_data, &self.proposals),
                        overlay,
                        chain,
                        context,
                    );
                    self.proposals.publish(block, permit, &self.signer, chain, context, outbox);
                }
                Permit::Vote(permit)
                    if self.shutdown.is_some()
                        && matches!(permit.get_statement(), Statement::Commit { .. }) => {}
                Permit::Vote(permit) => {
                    if let Statement::Prepare { view, .. } = permit.get_statement()
                        && self.agreement.get_voter().get_recovery().allows_vote(chain.get_view())
                    {
                        self.surveys.prepare_votes.record_vote(view, chain.get_view(), context);
                    }
                    if is_voter {
                        overlay.claim_activity(permit, &self.signer, chain, context, outbox);
                    }
                    overlay.cast_vote(permit, chain, context);
                    traces.record_vote(&permit.get_statement(), chain, context.now);
                }
                Permit::Share(permit) if !has_share => self.unused_share_permits.push_back(permit),
                Permit::Share(permit) => self.threshold.cast_share(permit),
            }
        }
        if self.agreement.get_voter().has_revoked_permits()
            && !std::mem::replace(&mut self.has_revoked_votes, true)
        {
            overlay.revoke_votes(chain, outbox);
            self.threshold.revoke_shares(chain);
            self.drain.revoke_permits();
            self.unused_share_permits.clear();
        }
    }

    fn advance_log(&mut self) {
        let Self { agreement, chain, context, .. } = self;
        let max_wait_us = context.timeouts.get_group_commit_wait_us();
        let is_proposal_due = agreement.is_voting(chain)
            && agreement.get_proposal_time_us(chain, context)
                <= context.get_deadline_us(context.timeouts.delay_us);
        // The next epoch waits for this sync.
        let is_ending = chain.get_final_next_epoch_hash().is_some();
        if is_ending && self.log.get_synced_height() < chain.get_full_height() && !self.log.is_syncing() {
            self.log.request_sync();
        }
        self.log.poll_deferred_sync(max_wait_us, is_proposal_due && !is_ending, &mut self.outbox.timers);
    }

    fn advance_overlay(&mut self) {
        // The nonces leave before the sum of their votes, which may complete the next proposer's proof.
        if !self.surveys.is_starting() {
            self.freshness.gatherer.poll(&self.chain, &self.context, &mut self.outbox);
        }
        if let Some(issued_at_us) = self.surveys.get_quorum_time_us() {
            self.overlay.aggregation.record_survey(issued_at_us);
        }
        if let Some(certificate) = self.overlay.poll(&self.chain, &self.context, &mut self.outbox) {
            self.accept_certificate(&certificate, self.config.index);
        }
    }

    fn advance_threshold(&mut self) {
        let valid =
            self.agreement.get_valid_block(&self.chain).map(|block| (block.header.get_view(), block.hash));
        for block in self.chain.get_tree().iter_prepared().next_back().into_iter().chain(valid) {
            self.overlay.announce_block(block, &mut self.outbox);
        }
        if let Some(proof) = self.threshold.poll(&self.chain, &self.context, &mut self.outbox) {
            self.accept_full(proof, self.config.index);
        }
    }

    fn advance_data(&mut self) {
        let (is_voting, readiness) = (self.is_voting(), self.check_admission());
        let Self { chain, context, outbox, .. } = self;
        if is_voting {
            self.transactions.lanes.acknowledge_batches(context, outbox);
        }
        self.transactions.poll(readiness, chain, context, outbox);
        let predict_block_limit = || self.transactions.lanes.get_max_system_bytes(&self.proposals, context);
        self.system_data.poll(predict_block_limit, chain, context, outbox);
        self.proposals.poll(self.fetcher.stripe_pause.is_active(), chain, context, outbox);
        self.overlay.prepare_next_views(
            || {
                [self.transactions.lanes.list_peers(chain, context), self.system_data.list_peers(chain)]
                    .concat()
            },
            chain,
            context,
            outbox,
        );
    }

    fn advance_executions(&mut self) {
        self.executions.poll(&self.signer, &self.verifier, &self.chain, &self.context, &mut self.outbox);
    }

    fn advance_sync(&mut self) {
        let is_querying = self.agreement.get_voter().get_recovery().get_phase() == Phase::Querying;

        let status = ViewStatus {
            is_querying,
            has_proposal: self.proposals.get_arrival(self.chain.get_view()) != Arrival::Nothing,
            is_assembling: self.proposals.is_assembling(&self.chain),
            arriving_height: self.proposals.poll_arrival(&self.chain, &mut self.outbox.timers),
            is_link_slow: self.proposals.is_link_slow,
            proposal_time_us: self.agreement.get_proposal_time_us(&self.chain, &self.context),
            missing: self.agreement.get_missing(),
        };
        self.fetcher.poll(status, &self.chain, &mut self.log, &self.context, &mut self.outbox);
    }

    /// At short intervals, the next block makes up for a proposer's omission before a survey could.
    fn needs_survey(&mut self) -> bool {
        let (overlay, timeouts, timers) = (&self.overlay, &self.context.timeouts, &mut self.outbox.timers);
        let unconfirmed_since_us = overlay.aggregation.get_unconfirmed_since_us();
        timeouts.block_interval_us > MAX_UNHEDGED_INTERVAL_US
            && (unconfirmed_since_us.is_some_and(|time_us| timers.poll(time_us + timeouts.hedge_us))
                || self.freshness.needs_survey(&self.chain, &self.context, timers))
    }

    fn advance_recovery(&mut self) {
        self.advance_endorsements();
        let status = (self.is_voting(), self.overlay.links.is_isolated());
        self.router.poll(self.chain.get_highest_saved(), status, &self.context, &mut self.outbox);
        if self.is_quorum_running() && !self.surveys.is_starting() {
            let get_signed_time_us = |peer| self.surveys.get_signed_time_us(peer, &self.context);
            self.overlay.links.poll(get_signed_time_us, &self.context, &mut self.outbox);
        }
        let stalled_at_us = self.readiness.get_progress_expiry_us(self.context.timeouts.quorum_us);
        let has_recent_progress = !self.outbox.timers.poll(stalled_at_us);
        let cluster = ClusterStatus { has_recent_progress, needs_survey: self.needs_survey() };
        let recovery = self.agreement.get_voter().get_recovery();
        if let Some(event) =
            self.surveys.poll(recovery, cluster, &self.chain, &self.context, &mut self.outbox)
        {
            self.agreement.handle_recovery(event, &mut self.chain, &mut self.log);
            self.outbox.timers.start(0);
        }
    }

    fn advance_presigning(&mut self) {
        self.presigning.poll(
            self.agreement.get_valid_block(&self.chain),
            &self.signer,
            &self.context,
            &mut self.outbox.timers,
        );
    }

    fn advance_readiness(&mut self) {
        if let Some(shutdown) = &mut self.shutdown {
            shutdown.poll(&self.chain, &self.context, &mut self.outbox);
        }

        if !self.surveys.is_starting() {
            self.freshness.poll(&self.chain, &self.context, &mut self.outbox);
        }
        if let Some(recent_view) = self.surveys.get_recent_view() {
            self.freshness.record_recent_view(recent_view);
        }
        self.readiness.update(
            (self.is_voting(), self.get_voting_ability()),
            (&self.surveys, &self.freshness, &self.overlay.links),
            &self.chain,
            &self.context,
            &mut self.outbox.timers,
        );
        let vote_log = self.agreement.update_vote_log_state(&self.chain, &self.log);
        let service = ServiceStatus {
            ready_until_us: self.readiness.get_ready_until_us(),
            has_pending_transactions: self.transactions.get_count() > 0,
            surveys: &self.surveys,
        };
        self.drain.poll(service, &self.chain, &self.context, &mut self.outbox);
        self.health = Health { vote_log, ..self.readiness.get_health().clone() };
        self.drain.update_health(&mut self.health);
    }
}
