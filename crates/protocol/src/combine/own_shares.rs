//! Signs and sends this validator's threshold shares, and hedges until the full certificate exists.

use std::collections::BTreeMap;

use tiercert_crypto::Share;
use tiercert_types::{Statement, ValidatorIndex, View};

use super::{is_outstanding, may_hedge, serial};
use crate::{Message, Subject, SyncId, chain::Chain, context::Context, overlay::roles::MERGER_COUNT};

/// From this attempt on, a share also goes straight to a fallback merger. That is late, because a validator
/// that checks a share for the first time must decode its keys, at several times the usual cost.
const DIRECT_ATTEMPT: u32 = 6;

struct OwnShare {
    view: View,
    /// A share is part of the commit vote, so it waits for the same sync.
    sync_id: SyncId,
    share: Option<Share>,
    attempt: u32,
    hedge_at_us: Option<u64>,
}

#[derive(Default)]
pub struct OwnShares {
    shares: BTreeMap<Subject, OwnShare>,
}

impl OwnShares {
    /// Returns whether the share is new.
    pub fn insert(&mut self, subject: Subject, view: View, sync_id: SyncId) -> bool {
        let is_new = !self.shares.contains_key(&subject);
        let share = OwnShare { view, sync_id, share: None, attempt: 0, hedge_at_us: None };
        self.shares.entry(subject).or_insert(share);
        is_new
    }

    pub fn handle_resend_request(&self, context: &mut Context, sender: ValidatorIndex, statement: Statement) {
        let mut sent = self
            .shares
            .iter()
            .filter(|(subject, own)| subject.to_statement() == statement && own.attempt > 0);
        if let Some((&subject, OwnShare { share: Some(share), .. })) = sent.next() {
            context.send(
                [sender],
                Message::Share { subject, share: share.clone(), attempt: 0, is_direct: false },
            );
        }
    }

    pub(super) fn advance(&mut self, context: &mut Context, chain: &Chain) {
        self.shares.retain(|subject, _| is_outstanding(chain, subject));
        for (&subject, own) in &mut self.shares {
            if own.sync_id > context.completed_sync {
                continue;
            }
            let share = own.share.get_or_insert_with(|| context.sign_share(&subject.to_statement()));
            let attempt = own.attempt;
            if attempt > 0 {
                // Before the preliminary certificate exists, it is the votes that are late.
                if !may_hedge(context, chain, &subject) || context.is_serial_baseline() {
                    continue;
                }
                let hedge_at_us =
                    *own.hedge_at_us.get_or_insert(context.now.monotonic_us + context.timeouts.hedge_us);
                if !context.is_due(hedge_at_us) {
                    continue;
                }
                own.hedge_at_us = Some(context.start_timer(context.timeouts.hedge_us));
                context.statistics.hedges += 1;
            }
            own.attempt += 1;
            let roles = if attempt == 0 { context.roles.get(own.view) } else { context.roles.get_current() };
            let checker = match context.is_serial_baseline() {
                true => serial::get_combiner(&roles),
                false => context.select_for_attempt(
                    &roles.get_checkers(context.index),
                    attempt as usize,
                    1,
                    attempt,
                ),
            };
            context
                .send(checker, Message::Share { subject, share: share.clone(), attempt, is_direct: false });
            if attempt >= DIRECT_ATTEMPT {
                let mergers = context.get_fallback_peers(MERGER_COUNT.min(context.topology.validator_count));
                let merger = mergers[context.index.as_usize() % mergers.len()];
                context.send(
                    [merger],
                    Message::Share { subject, share: share.clone(), attempt, is_direct: true },
                );
            }
        }
    }
}
