//! Turns threshold shares into the full certificate.
//!
//! ```text
//! owner -> checker of its group -> one merger in every region <-> that region's coordinator
//! ```
//!
//! A share is checked once, near its owner, and mirrored. Each region merges on its own, which saves the
//! two wide-area hops of agreeing on one signer set. Heights overlap, and the oldest has priority.

mod checker;
mod coordinator;
pub mod job;
mod merger;
mod own_shares;
mod serial;
mod workload;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tiercert_types::ValidatorIndex;

use self::{
    checker::Checker,
    coordinator::Coordinator,
    job::{Job, JobResult},
    merger::Merger,
    own_shares::OwnShares,
    serial::SerialCombiner,
    workload::Workload,
};
use crate::{Message, Output, Subject, Validator, chain::Chain, context::Context, overlay::roles::Roles};

/// All roles that this validator plays for one block.
struct Session {
    opener: ValidatorIndex,
    roles: Arc<Roles>,
    checker: Checker,
    merger: Merger,
    coordinator: Coordinator,
    serial: SerialCombiner,
    workload: Workload,
    /// Peers that hedged to this validator, and get the certificate from it.
    waiters: BTreeSet<ValidatorIndex>,
}

#[derive(Default)]
pub struct Combine {
    pub own_shares: OwnShares,
    sessions: BTreeMap<Subject, Session>,
    is_worker_busy: bool,
}

/// Whether `subject` may still need a full certificate.
fn is_outstanding(chain: &Chain, subject: &Subject) -> bool {
    subject.height > chain.get_tip_height()
        && !chain.full.contains_key(&subject.height)
        && chain.final_hashes.get(&subject.height).is_none_or(|hash| *hash == subject.block_hash)
}

/// Whether an outstanding `subject` has its preliminary certificate.
fn is_preliminary(chain: &Chain, subject: &Subject) -> bool {
    chain.preliminary.contains_key(&subject.height)
}

/// Whether work on `subject` may be repeated. An overloaded host repeats work only for the oldest height.
fn may_hedge(context: &Context, chain: &Chain, subject: &Subject) -> bool {
    is_preliminary(chain, subject)
        && (subject.height == chain.get_tip_height() + 1 || !context.timeouts.is_stretched())
}

impl Combine {
    pub fn get_waiters(&self, subject: Subject) -> impl Iterator<Item = ValidatorIndex> + '_ {
        self.sessions.get(&subject).into_iter().flat_map(|session| session.waiters.iter().copied())
    }

    /// Merges come first, since they complete a certificate.
    fn take_job(&mut self, context: &mut Context, chain: &Chain) -> Option<Job> {
        let mut sessions = self.sessions.iter_mut();
        let (job, session) = sessions.find_map(|(&subject, session)| {
            let is_next = subject.height == chain.get_tip_height() + 1 && is_preliminary(chain, &subject);
            let job = session
                .merger
                .take_job(context, subject)
                .or_else(|| session.coordinator.take_job(subject))
                .or_else(|| session.checker.take_job(context, subject, &session.roles))
                .or_else(|| session.serial.take_job(context, subject, is_next));
            Some((job?, session))
        })?;
        let fraction =
            session.workload.record_job(context.index, &job) as f64 / context.genesis.threshold as f64;
        context.statistics.max_share_fraction = context.statistics.max_share_fraction.max(fraction.min(1.0));
        Some(job)
    }
}

impl Validator {
    pub(crate) fn handle_combine_message(
        &mut self,
        sender: ValidatorIndex,
        subject: Subject,
        message: Message,
    ) {
        if !is_outstanding(&self.chain, &subject) || !self.is_height_open(subject.height) {
            return;
        }
        if !self.combine.sessions.contains_key(&subject) {
            // Each sender opens at most two sessions per height for blocks that are not known to be final.
            let sessions = self.combine.sessions.iter();
            let opened = sessions
                .filter(|(other, session)| other.height == subject.height && session.opener == sender);
            if opened.count() >= 2 && !self.chain.final_hashes.contains_key(&subject.height) {
                return;
            }
        }
        let (roles, context) = (self.get_roles(&subject.to_statement()), &mut self.context);
        let session = self.combine.sessions.entry(subject).or_insert_with(|| Session {
            opener: sender,
            roles,
            checker: Checker::default(),
            merger: Merger::default(),
            coordinator: Coordinator::default(),
            serial: SerialCombiner::default(),
            workload: Workload::new(context.topology.validator_count),
            waiters: BTreeSet::new(),
        });
        match message {
            Message::Share { share, .. } if share.0.len() != context.genesis.share_width => {
                context.blame_signer(sender)
            }
            Message::Share { share, .. } if context.is_serial_baseline() => {
                session.serial.handle_share(sender, share)
            }
            Message::Share { share, attempt, is_direct, .. } => {
                if attempt > 0 {
                    session.roles = context.roles.get_current();
                    session.waiters.insert(sender);
                }
                session.checker.handle_share(context, sender, share, (!is_direct).then_some(attempt));
            }
            Message::CheckedShares { shares, .. } => session.merger.handle_shares(context, sender, shares),
            Message::Holdings { owners, .. } => {
                if !session.roles.is_aggregator(context.index) {
                    session.waiters.insert(sender);
                }
                session.coordinator.handle_holdings(context, sender, owners);
            }
            Message::MergeRequest(request) => session.merger.handle_request(context, sender, request),
            Message::PartialSum { attempt, sum, .. } => session.coordinator.handle_sum(sender, attempt, sum),
            _ => unreachable!("the caller passes only messages that name a subject"),
        }
    }

    pub(crate) fn handle_job_result(&mut self, result: JobResult) {
        let (combine, context) = (&mut self.combine, &mut self.context);
        combine.is_worker_busy = false;
        let subject = result.subject;
        // Shares are judged and counted even if the certificate no longer needs them.
        for (owner, is_valid) in result.outcome.get_verdicts() {
            context.statistics.shares_checked += 1;
            if !is_valid {
                context.statistics.bad_shares_rejected += 1;
                context.reject_vote(owner, subject.to_statement(), true);
            }
        }
        let Some(session) = combine.sessions.get_mut(&subject) else { return };
        match result.outcome {
            job::Outcome::Checked(shares) => session.checker.handle_checked(shares),
            job::Outcome::Rechecked(verdicts) => session.merger.handle_rechecked(context, verdicts),
            job::Outcome::Merged { coordinator, attempt, sum } => {
                session.merger.handle_merged(context, subject, coordinator, attempt, sum);
            }
            job::Outcome::Audited { liars } => session.coordinator.handle_audited(context, liars),
            job::Outcome::CombinedSerially { certificate, .. } => {
                if let Some(certificate) = certificate.filter(|_| is_outstanding(&self.chain, &subject)) {
                    self.accept_full(subject, certificate, self.context.index);
                }
            }
        }
    }

    pub(crate) fn advance_combine(&mut self) {
        let (combine, context, chain) = (&mut self.combine, &mut self.context, &self.chain);
        combine.sessions.retain(|subject, _| is_outstanding(chain, subject));
        combine.own_shares.advance(context, chain);
        let mut certified = None;
        for (&subject, session) in &mut combine.sessions {
            let may_hedge = may_hedge(context, chain, &subject);
            let held = session.checker.mirror(context, subject, &session.roles);
            session.merger.insert_checked(context, held);
            session.merger.report(context, subject, &session.roles, may_hedge);
            // P3: no merge starts before the preliminary certificate exists.
            if is_preliminary(chain, &subject)
                && let Some(certificate) =
                    session.coordinator.advance(context, subject, &session.roles, may_hedge)
            {
                certified = Some((subject, certificate));
                break;
            }
        }
        if let Some((subject, certificate)) = certified {
            self.accept_full(subject, certificate, self.context.index);
            self.context.start_timer(0);
        } else if !combine.is_worker_busy
            && let Some(job) = combine.take_job(context, chain)
        {
            combine.is_worker_busy = true;
            context.outputs.push_back(Output::Job(job));
        }
    }
}
