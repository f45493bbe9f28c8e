//! Turns threshold shares into the full certificate. Heights overlap, and the oldest has priority.

mod checker;
mod coordinator;
mod merger;
mod serial;
mod session;
mod sharded;
mod workload;

use std::{collections::BTreeMap, sync::Arc};

use tiercert_consensus::{BlockId, SharePermit, Verified};
use tiercert_crypto::{CheckMethod, Share};
use tiercert_types::{
    Statement, ValidatorIndex,
    development::{CombineMode, Statistics},
};

use self::{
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
    overlay::{
        backoff::{Backoff, RetryKind},
        context::Context,
        outbox::Outbox,
    },
};

/// Shares are repeated for this many heights above the full one, since each repetition is checked again.
const REPEATED_SHARE_HEIGHT_COUNT: u64 = 3;
/// Work is repeated for at most this many heights above the full one.
const REPEATED_HEIGHT_COUNT: u64 = 10;

struct OpenSession {
    opener: ValidatorIndex,
    session: Box<dyn Session>,
    workload: Workload,
}

struct OwnShare {
    permit: SharePermit,
    /// Present once it has been sent.
    share: Option<Share>,
    sent_at_us: u64,
    retry: Option<Backoff>,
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
    job: Option<Job>,
    is_worker_busy: bool,
    counters: Counters,
}

/// While certificates are slow, work is repeated only for the oldest height.
fn get_status<'a>(id: BlockId, chain: &'a Chain, context: &Context) -> BlockStatus<'a> {
    let (preliminary, depth) =
        (chain.get_certificate(&id.to_statement()), id.height.distance_from(chain.get_full_height()));
    let max_depth = if context.timeouts.is_stretched() { 1 } else { REPEATED_HEIGHT_COUNT };
    BlockStatus {
        preliminary,
        is_oldest: depth == 1,
        allows_retry: preliminary.is_some() && depth <= max_depth,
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
        let (own_shares, sessions, counters) = Default::default();
        Self {
            config,
            strategy,
            signer,
            verifier,
            own_shares,
            sessions,
            job: None,
            is_worker_busy: false,
            counters,
        }
    }

    pub fn cast_share(&mut self, permit: SharePermit) {
        self.own_shares.entry(permit.get_block()).or_insert(OwnShare {
            permit,
            share: None,
            sent_at_us: 0,
            retry: None,
        });
    }

    pub fn handle_resend_request(
        &self,
        sender: ValidatorIndex,
        statement: Statement,
        _context: &Context,
        outbox: &mut Outbox,
    ) {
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
        // Each sender opens at most two sessions per height for blocks that are not known to be final.
        let can_open = || {
            let opened = self
                .sessions
                .iter()
                .filter(|(other, open)| other.height == id.height && open.opener == sender);
            chain.get_final_hash(id.height).is_some() || opened.count() < 2
        };
        if chain.needs_shares(id) && (self.sessions.contains_key(&id) || can_open()) {
            let open = self.sessions.entry(id).or_insert_with(|| OpenSession {
                opener: sender,
                session: self
                    .strategy
                    .open_session(id, context.get_roles(chain.get_statement_view(&id.to_statement()))),
                workload: Workload::new(self.config.validator_count),
            });
            open.session.handle_message(sender, message, context, outbox);
        }
    }

    pub fn handle_job_result(
        &mut self,
        JobResult { block_id, outcome }: JobResult,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        self.is_worker_busy = false;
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

    pub fn get_waiters(&self, id: BlockId) -> Vec<ValidatorIndex> {
        self.sessions.get(&id).map(|open| open.session.get_waiters()).unwrap_or_default()
    }

    fn send_own_shares(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        self.own_shares.retain(|&id, _| chain.needs_own_commit(id));
        for (&id, OwnShare { permit, share, sent_at_us, retry }) in &mut self.own_shares {
            if share.is_none() {
                let share = share.insert(self.signer.sign_share(*permit));
                *sent_at_us = context.now.monotonic_us;
                let roles = context.get_roles(chain.get_statement_view(&id.to_statement()));
                self.strategy.send_share(id, share, 0, &roles, context, outbox);
            }
            if let Some(share) = share.as_ref().filter(|_| {
                self.strategy.repeats_shares()
                    && id.height <= chain.get_full_height() + REPEATED_SHARE_HEIGHT_COUNT
                    && get_status(id, chain, context).allows_retry
            }) {
                let retry = retry.get_or_insert(Backoff::repeating_at(
                    *sent_at_us,
                    context.get_deadline_us(context.timeouts.hedge_us),
                ));
                if let Some(attempt) = context.poll_retry(retry, RetryKind::Share, &mut outbox.timers) {
                    self.strategy.send_share(
                        id,
                        share,
                        attempt,
                        &context.get_current_roles(),
                        context,
                        outbox,
                    );
                    self.counters.hedge_count += 1;
                }
            }
        }
    }

    /// Returns a full certificate if this validator has completed one.
    pub fn poll(
        &mut self,
        chain: &Chain,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        self.sessions.retain(|&id, _| chain.needs_shares(id));
        self.send_own_shares(chain, context, outbox);
        for (&id, open) in &mut self.sessions {
            if let Some(proof) =
                open.session.poll(get_status(id, chain, context), &self.verifier, context, outbox)
            {
                return Some(proof);
            }
        }
        if !self.is_worker_busy {
            self.job = self.sessions.iter_mut().find_map(|(&block_id, open)| {
                let task = open.session.take_task(get_status(block_id, chain, context), context, outbox)?;
                let fraction =
                    open.workload.record_task(self.config.index, &task) as f64 / self.config.threshold as f64;
                self.counters.max_share_fraction = self.counters.max_share_fraction.max(fraction.min(1.0));
                Some(Job { block_id, task })
            });
            self.is_worker_busy = self.job.is_some();
        }
        None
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
