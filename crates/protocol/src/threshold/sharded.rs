//! The regular strategy, in which checking and merging are each split over many validators.
//!
//! ```text
//! owner -> checker of its group -> one merger in every region <-> that region's coordinator
//! ```
//!
//! A share is checked once, near its owner, and mirrored. Each region merges on its own, which saves the
//! two wide-area hops of agreeing on one signer set. A merger passes shares on to a region that its own lies on the
//! shortest path to.

use std::{collections::BTreeSet, sync::Arc};

use tiercert_consensus::{BlockId, Verified};
use tiercert_crypto::{CheckMethod, Share};
use tiercert_types::ValidatorIndex;

use super::{
    checker::Checker,
    coordinator::Coordinator,
    merger::Merger,
    session::{BlockStatus, Session, Strategy},
};
use crate::{
    job::{Outcome, Task},
    keys::Verifier,
    message::{FullProof, Message, VerifiedMessage},
    overlay::{
        context::Context,
        outbox::Outbox,
        roles::{MERGER_COUNT, Roles},
    },
};

/// From this attempt on, a share also goes straight to a fallback merger. That is late, because a validator
/// that checks a share for the first time must decode its keys, at several times the usual cost.
const DIRECT_ATTEMPT: u32 = 6;

pub struct Sharded(pub CheckMethod);

impl Strategy for Sharded {
    fn open_session(&self, block_id: BlockId, roles: Arc<Roles>) -> Box<dyn Session> {
        Box::new(ShardedSession {
            roles,
            checker: Checker::new(block_id, self.0),
            merger: Merger::new(block_id),
            coordinator: Coordinator::default(),
            waiters: BTreeSet::new(),
        })
    }

    fn repeats_shares(&self) -> bool {
        true
    }

    fn send_share(
        &self,
        block_id: BlockId,
        share: &Share,
        attempt: u32,
        roles: &Roles,
        context: &Context,
        outbox: &mut Outbox,
    ) {
        let (index, validator_count) = (context.config.index, context.config.validator_count);
        let build_message = |is_direct| Message::Share { block_id, share: share.clone(), attempt, is_direct };
        outbox.send(
            context.select_for_attempt(&roles.get_checkers(index), attempt as usize, 1, attempt),
            build_message(false),
        );
        if attempt >= DIRECT_ATTEMPT {
            let mergers = context.select_fallback_peers(MERGER_COUNT.min(validator_count));
            outbox.send([mergers[index.as_usize() % mergers.len()]], build_message(true));
        }
    }
}

struct ShardedSession {
    roles: Arc<Roles>,
    checker: Checker,
    merger: Merger,
    coordinator: Coordinator,
    waiters: BTreeSet<ValidatorIndex>,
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
            Message::Share { share, attempt, is_direct, .. } => {
                if attempt > 0 {
                    self.roles = context.get_current_roles();
                    self.waiters.insert(sender);
                }
                self.checker.handle_share(sender, share, (!is_direct).then_some(attempt), context, outbox);
            }
            Message::CheckedShares { shares, route, .. } => {
                self.merger.handle_shares((sender, route), shares, &self.roles, context, outbox)
            }
            Message::HeldShares { owners, .. } => {
                if !self.roles.is_aggregator(context.config.index) {
                    self.waiters.insert(sender);
                }
                self.coordinator.handle_held_shares(sender, owners);
            }
            Message::MergeRequest { request, .. } => {
                self.merger.handle_request(sender, request, context, outbox)
            }
            Message::PartialSum { attempt, sum, .. } => {
                self.coordinator.handle_sum(sender, attempt, sum, context)
            }
            _ => {}
        }
    }

    /// Merges come first, since they complete a certificate.
    fn take_task(&mut self, _: BlockStatus<'_>, context: &Context, outbox: &mut Outbox) -> Option<Task> {
        self.merger
            .take_task(context, outbox)
            .or_else(|| self.coordinator.take_task())
            .or_else(|| self.checker.take_task(&self.roles, context, &mut outbox.timers))
    }

    fn handle_outcome(&mut self, outcome: Outcome, context: &Context, outbox: &mut Outbox) {
        match outcome {
            Outcome::Checked(shares) => self.checker.handle_checked(shares),
            Outcome::Rechecked(results) => self.merger.handle_rechecked(results, context, outbox),
            Outcome::Merged { coordinator, attempt, sum } => {
                self.merger.handle_merged(coordinator, attempt, sum, context, outbox)
            }
            Outcome::Audited { faulty_mergers } => {
                self.coordinator.handle_audited(faulty_mergers, context, outbox)
            }
            Outcome::CombinedSerially { .. } => {}
        }
    }

    fn poll(
        &mut self,
        status: BlockStatus<'_>,
        verifier: &Verifier,
        context: &Context,
        outbox: &mut Outbox,
    ) -> Option<Verified<FullProof>> {
        let own_checks = self.checker.mirror(&self.roles, context, outbox);
        self.merger.insert_checked(context.config.index, own_checks);
        self.merger.report(status.allows_retry, &self.roles, context, outbox);
        self.coordinator.poll(status, &self.roles, verifier, context, outbox)
    }

    fn get_waiters(&self) -> Vec<ValidatorIndex> {
        self.waiters.iter().copied().collect()
    }
}
