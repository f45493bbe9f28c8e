//! Turns threshold shares into the full certificate. Heights overlap, and the oldest has priority.

mod checker;
mod coordinator;
mod history;
mod merger;
mod repetition;
mod serial;
mod session;
mod sharded;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tiercert_consensus::{BlockId, SharePermit, Verified};
use tiercert_crypto::{CheckMethod, Share};
use tiercert_types::{
    Statement, ValidatorIndex,
    development::{CombineMode, Statistics},
};

use self::{
    history::MergeHistory,
    repetition::{RepetitionBudget, WorkerLoad},
    serial::Serial,
    session::{BlockStatus, Session, Strategy},
    sharded::Sharded,
    workload::Workload,
};
use crate::{
    chain::Chain,
    config::Config,
    job::{Job, JobResult},
    keys::{Signer, Verifier},
    message::{FullProof, Message, VerifiedMessage},
    overlay::{context::Context, outbox::Outbox, transmission::Transmission},
};

/// Work is repeated only for the lowest heights above the full one, since each repeated share is checked again. They
/// span `REPEATED_SPAN_MS`, so that a timeout at every height does not limit the block rate.
const MIN_REPEATED_HEIGHT_COUNT: u64 = 3;
const REPEATED_SPAN_MS: u64 = 1500;
/// The most unknown blocks of one height for which a sender's messages are kept.
const MAX_UNKNOWN_BLOCK_COUNT: usize = 2;

struct OpenSession {
    /// Those that contributed while the block was unknown.
    early_senders: BTreeSet<ValidatorIndex>,
    session: Box<dyn Session>,
    workload: Workload,
}

struct OwnShare {
    permit: SharePermit,
    /// Present once it has been sent.
    share: Option<Share>,
    transmission: Transmission,
}

#[derive(Default)]
struct Counters {
    hedge_count: u64,
    checked_count: u64,
    invalid_counts: BTreeMap<u32, u64>,
    max_share_fraction: f64,
}

pub struct Threshold {
    config: Arc<Config>,
    strategy: Box<dyn Strategy>,
    signer: Signer,
    verifier: Verifier,
    own_shares: BTreeMap<BlockId, OwnShare>,
    sessions: BTreeMap<BlockId, OpenSession>,
    history: MergeHistory,
    job: Option<Job>,
    is_worker_busy: bool,
    /// Whether the worker's job is charged to `repetition_budget`.
    is_job_repeated: bool,
    repetition_budget: RepetitionBudget,
    counters: Counters,
}

fn get_status<'a>(
    id: BlockId,
    chain: &'a Chain,
    history: &'a MergeHistory,
    context: &Context,
) -> BlockStatus<'a> {
    let (statement, depth) = (id.to_statement(), id.height.distance_from(chain.get_full_height()));
    let preliminary = chain.get_certificate(&statement);
    let repeated_count = (REPEATED_SPAN_MS / context.config.slots.interval_ms).max(MIN_REPEATED_HEIGHT_COUNT);
    BlockStatus {
        preliminary,
        view: chain.get_statement_view(&statement),
        is_known: chain.is_known(&statement),
        is_oldest: depth == 1,
        allows_retry: preliminary.is_some() && depth <= repeated_count,
        unanswered_heights: &history.unanswered_heights,
        is_regular_coordinator_active: history.is_regular_coordinator_active,
        substitute_coordinator: history.get_substitute_coordinator(context),
    }
}

impl Threshold {
    pub fn new(config: Arc<Config>, signer: Signer, verifier: Verifier) -> Self {
        let strategy: Box<dyn Strategy> = match config.parameters.combine_mode {
            CombineMode::Batch => Box::new(Sharded(CheckMethod::Batch)),
            CombineMode::Individual => Box::new(Sharded(CheckMethod::Individual)),
            CombineMode::NaiveRetry => Box::new(Sharded(CheckMethod::NaiveRetry)),
            CombineMode::Serial => Box::new(Serial),
        };
        let (own_shares, sessions, history, counters) = Default::default();
        Self {
            config,
            strategy,
            signer,
            verifier,
            own_shares,
            sessions,
            history,
            job: None,
            is_worker_busy: false,
            is_job_repeated: false,
            repetition_budget: RepetitionBudget::default(),
            counters,
        }
    }

    pub fn cast_share(&mut self, permit: SharePermit) {
        self.own_shares.entry(permit.get_block()).or_insert(OwnShare {
            permit,
            share: None,
            transmission: Transmission::default(),
        });
    }

    /// Discards all shares of blocks that are not known to be final. No merge of those has begun.
    pub fn revoke_shares(&mut self, chain: &Chain) {
        let is_final = |id: &BlockId| chain.get_final_hash(id.height) == Some(id.block_hash);
        self.own_shares.retain(|id, _| is_final(id));
        self.sessions.retain(|id, _| is_final(id));
    }

    pub fn handle_resend_request(&self, sender: ValidatorIndex, statement: Statement, outbox: &mut Outbox) {
        if let Some(block_id) = BlockId::from_statement(&statement)
            && let Some(share) = self.own_shares.get(&block_id).and_then(|own| own.share.clone())
        {
            outbox.send([sender], Message::Share { block_id, share, attempt: 0, is_direct: false });
        }
    }

    /// `message` is one of the messages that name the block `id`.
    pub fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        id: BlockId,
        message: VerifiedMessage,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let is_known = chain.is_known(&id.to_statement());
        let joined = self.sessions.iter().filter(|(other, open)| {
            **other != id && other.height == id.height && open.early_senders.contains(&sender)
        });
        if chain.needs_shares(id) && (is_known || joined.count() < MAX_UNKNOWN_BLOCK_COUNT) {
            let open = self.sessions.entry(id).or_insert_with(|| OpenSession {
                early_senders: BTreeSet::new(),
                session: self.strategy.open_session(id),
                workload: Workload::new(self.config.validator_count),
            });
            open.early_senders.extend((!is_known).then_some(sender));
            open.session.handle_message(sender, message, context, outbox);
        }
    }

    pub fn handle_job_result(
        &mut self,
        JobResult { block_id, outcome, cpu_us, wait_us }: JobResult,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.is_worker_busy = false;
        self.repetition_budget.record_job(self.is_job_repeated, (cpu_us, wait_us), context.now.monotonic_us);
        // Shares are judged and counted even if the certificate no longer needs them.
        for (owner, is_valid) in outcome.get_validity() {
            self.counters.checked_count += 1;
            if !is_valid {
                let invalid_count = self.counters.invalid_counts.entry(owner.0).or_default();
                *invalid_count += 1;
                if invalid_count.is_power_of_two() {
                    tracing::warn!(sender = %owner, count = *invalid_count, "a validator sent an invalid threshold share");
                }
                outbox.reject_vote(owner, block_id.to_statement(), true);
            }
        }
        if let Some(open) = self.sessions.get_mut(&block_id) {
            open.session.handle_outcome(outcome, context, outbox);
        }
    }

    /// For how long this validator's share for the block `id` has waited for nothing but other shares.
    pub fn get_elapsed_us(&self, id: BlockId, context: &Context) -> Option<u64> {
        self.own_shares.get(&id)?.transmission.get_elapsed_us(context)
    }

    fn send_own_shares(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        self.own_shares.retain(|&id, _| chain.needs_own_commit(id));
        for (&id, OwnShare { permit, share, transmission }) in &mut self.own_shares {
            let (share, previous_attempt) =
                (share.get_or_insert_with(|| self.signer.sign_share(*permit)), transmission.get_attempt());
            self.strategy.send_share(
                (id, share),
                transmission,
                get_status(id, chain, &self.history, context),
                context,
                outbox,
            );
            self.counters.hedge_count += u64::from(transmission.get_attempt() > previous_attempt);
        }
    }

    fn close_sessions(&mut self, chain: &Chain, context: &Context) {
        for (id, open) in self.sessions.extract_if(.., |&id, _| !chain.needs_shares(id)) {
            open.session.update_history(id.height, &mut self.history, context);
        }
    }

    /// Returns a full certificate if this validator has completed one.
    pub fn poll(
        &mut self,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        self.close_sessions(chain, context);
        self.send_own_shares(chain, context, outbox);
        for (&id, open) in &mut self.sessions {
            if let Some(proof) = open.session.poll(
                get_status(id, chain, &self.history, context),
                &self.verifier,
                context,
                outbox,
            ) {
                return Some(proof);
            }
        }
        let load = self.repetition_budget.poll(chain.get_full_height(), &mut outbox.timers);
        if !self.is_worker_busy {
            self.start_job(load, chain, context, outbox);
        }
        None
    }

    fn start_job(&mut self, load: WorkerLoad, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        self.job = self.sessions.iter_mut().find_map(|(&block_id, open)| {
            let status = get_status(block_id, chain, &self.history, context);
            let (task, is_repeated) = open.session.take_task(status, load, context, outbox)?;
            self.is_job_repeated = is_repeated;
            let fraction =
                open.workload.record_task(self.config.index, &task) as f64 / self.config.threshold as f64;
            self.counters.max_share_fraction = self.counters.max_share_fraction.max(fraction.min(1.0));
            Some(Job { block_id, task })
        });
        self.is_worker_busy = self.job.is_some();
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    pub fn take_job(&mut self) -> Option<Job> {
        self.job.take()
    }

    pub fn reset_maxima(&mut self) {
        self.counters.max_share_fraction = 0.0;
    }

    pub fn fill_statistics(&self, statistics: &mut Statistics) {
        statistics.hedges += self.counters.hedge_count;
        statistics.shares_checked = self.counters.checked_count;
        statistics.bad_shares_rejected = self.counters.invalid_counts.values().sum();
        statistics.invalid_share_counts = self.counters.invalid_counts.clone();
        statistics.max_share_fraction = self.counters.max_share_fraction;
    }
}
