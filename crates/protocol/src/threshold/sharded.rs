//! The regular strategy, in which checking and merging are each split over many validators.
//!
//! ```text
//! owner -> checker of its group -> one merger in every region <-> that region's coordinator
//! ```
//!
//! A share is checked once, near its owner, and mirrored. Each region merges on its own, which saves the
//! two wide-area hops of agreeing on one signer set. A merger passes shares on to a region that its own lies on the
//! shortest path to.

use tiercert_consensus::{BlockId, Verified};
use tiercert_crypto::{CheckMethod, Share};
use tiercert_types::{Height, ValidatorIndex};

use super::{
    checker::Checker,
    coordinator::Coordinator,
    history::MergeHistory,
    merger::Merger,
    repetition::WorkerLoad,
    session::{BlockStatus, Session, Strategy},
};
use crate::{
    job::{Outcome, Task},
    keys::Verifier,
    message::{FullProof, Message, VerifiedMessage},
    overlay::{
        context::Context, outbox::Outbox, roles::MERGER_COUNT, routes::Route, transmission::Transmission,
    },
};

/// From this attempt on, a share also goes straight to a fallback merger. That is late, because a validator
/// that checks a share for the first time must decode its keys, at several times the usual cost.
const DIRECT_ATTEMPT: u32 = 6;

pub struct Sharded(pub CheckMethod);

impl Strategy for Sharded {
    fn open_session(&self, block_id: BlockId) -> Box<dyn Session> {
        Box::new(ShardedSession {
            checker: Checker::new(block_id, self.0),
            merger: Merger::new(block_id),
            coordinator: Coordinator::default(),
            overdue_at_us: u64::MAX,
        })
    }

    fn send_share(
        &self,
        (block_id, share): (BlockId, &Share),
        transmission: &mut Transmission,
        status: BlockStatus<'_>,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (config, previous_attempt) = (&context.config, transmission.get_attempt());
        let checkers = transmission.poll((Route::Checker, status.view), status.allows_retry, context, outbox);
        let attempt = transmission.get_attempt();
        let build_message = |is_direct| Message::Share { block_id, share: share.clone(), attempt, is_direct };
        if !checkers.is_empty() {
            outbox.send(checkers, build_message(false));
        }
        if attempt > previous_attempt && attempt >= DIRECT_ATTEMPT {
            let mergers = context.select_fallback_peers(MERGER_COUNT.min(config.validator_count));
            outbox.send([mergers[config.index.as_usize() % mergers.len()]], build_message(true));
        }
    }
}

struct ShardedSession {
    checker: Checker,
    merger: Merger,
    coordinator: Coordinator,
    /// From this time on, shares are taken from any validator.
    overdue_at_us: u64,
}

impl Session for ShardedSession {
    fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: VerifiedMessage,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        match message {
            Message::Share { share, attempt, is_direct, .. }
                if !is_direct || self.overdue_at_us <= context.now.monotonic_us =>
            {
                self.checker.handle_share(sender, share, (attempt, is_direct), context)
            }
            Message::CheckedShares { shares, route, .. } => {
                self.merger.handle_shares((sender, route), shares, context, outbox)
            }
            Message::HeldShares { owners, .. } => self.coordinator.handle_held_shares(sender, owners),
            Message::MergeRequest { request, .. } => self.merger.handle_request(sender, request),
            Message::PartialSum { attempt, sum, .. } => {
                self.coordinator.handle_sum(sender, attempt, sum, context)
            }
            _ => {}
        }
    }

    /// Merges come first, since they complete a certificate.
    fn take_task(
        &mut self,
        status: BlockStatus<'_>,
        load: WorkerLoad,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<(Task, bool)> {
        self.merger
            .take_task(status, load, context, outbox)
            .or_else(|| Some((self.coordinator.take_task()?, false)))
            .or_else(|| self.checker.take_task(status, load, context, &mut outbox.timers))
    }

    fn handle_outcome(&mut self, outcome: Outcome, context: &Context, outbox: &mut Outbox) {
        match outcome {
            Outcome::Checked(shares) => self.checker.handle_checked(shares, context),
            Outcome::Rechecked(results) => self.merger.handle_rechecked(results, outbox),
            Outcome::Merged { coordinator, attempt, sum } => {
                self.merger.handle_merged(coordinator, attempt, sum, context, outbox)
            }
            Outcome::Audited { faulty_mergers } => self.coordinator.handle_audited(faulty_mergers, outbox),
            Outcome::CombinedSerially { .. } => {}
        }
    }

    fn update_history(&self, height: Height, history: &mut MergeHistory, context: &Context) {
        history.record_answers(height, &self.coordinator.answers);
        if let Some(is_active) = self.merger.is_regular_coordinator_active() {
            history.is_regular_coordinator_active = is_active;
        }
        history.record_requester(self.merger.get_requester(), context);
    }

    fn poll(
        &mut self,
        status: BlockStatus<'_>,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        if status.allows_retry {
            self.overdue_at_us = self.overdue_at_us.min(context.get_deadline_us(context.timeouts.hedge_us));
        }
        self.checker.mirror_shares(status, context, outbox);
        self.merger.insert_checked(context.config.index, self.checker.take_direct_shares());
        self.merger.report_shares(status, context, outbox);
        self.coordinator.poll(status, verifier, context, outbox)
    }
}
