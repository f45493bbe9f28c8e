//! Sends this validator's votes, and hedges until their certificates exist.
//!
//! Attempt 0 goes to the shard's combiners. Each later attempt adds the next candidates, and from
//! `DIRECT_ATTEMPT` on also two collectors that rotate through all validators. So any t correct, connected
//! validators form a certificate in the end, without all-to-all traffic.

use std::collections::BTreeMap;

use tiercert_types::{Signature, Statement, ValidatorIndex, View};

use crate::{Message, SyncId, chain::Chain, context::Context, timeouts::DIRECT_ATTEMPT};

pub const COLLECTOR_COUNT: usize = 2;

struct Ballot {
    /// The view whose roles carry the first attempt.
    view: View,
    sync_id: SyncId,
    signature: Option<Signature>,
    attempt: u32,
    /// Whether the first attempt included the standby combiners, and so counts as two.
    is_widened: bool,
    send_at_us: u64,
    first_sent_at_us: Option<u64>,
}

#[derive(Default)]
pub struct Ballots {
    ballots: BTreeMap<Statement, Ballot>,
}

/// Whether sending a vote for `statement` again can still help.
fn is_outstanding(chain: &Chain, statement: &Statement) -> bool {
    !chain.is_certified(statement)
        && match *statement {
            Statement::Prepare { view, .. } | Statement::Skip { view } => view > chain.highest_view,
            Statement::Commit { height, block_hash } => {
                chain.final_hashes.get(&height).is_none_or(|hash| *hash == block_hash)
            }
            Statement::Store { height } => {
                height > chain.claimed_saved_height && height + 1 >= chain.get_tip_height()
            }
        }
}

impl Ballots {
    pub fn insert(&mut self, statement: Statement, view: View, sync_id: SyncId) {
        self.ballots.entry(statement).or_insert(Ballot {
            view,
            sync_id,
            signature: None,
            attempt: 0,
            is_widened: false,
            send_at_us: 0,
            first_sent_at_us: None,
        });
    }

    pub fn get_first_sent_at_us(&self, statement: &Statement) -> Option<u64> {
        self.ballots.get(statement)?.first_sent_at_us
    }

    pub fn is_hedged(&self, statement: &Statement) -> bool {
        self.ballots.get(statement).is_some_and(|ballot| ballot.attempt > 1)
    }

    pub fn get_hedge_at_us(&self, statement: &Statement) -> Option<u64> {
        self.ballots.get(statement).filter(|ballot| ballot.attempt > 0).map(|ballot| ballot.send_at_us)
    }

    pub fn handle_resend_request(&self, context: &mut Context, sender: ValidatorIndex, statement: Statement) {
        let sent = self.ballots.get(&statement).filter(|ballot| ballot.attempt > 0);
        if let Some(signature) = sent.and_then(|ballot| ballot.signature) {
            context.send([sender], Message::Vote { statement, signature, attempt: 0, is_direct: false });
        }
    }

    /// Signs while the sync is under way, and sends after it. Returns a statement if its vote first left.
    pub fn advance(&mut self, context: &mut Context, chain: &Chain) -> Option<Statement> {
        // A late commit or store vote is still sent once, which shows that this validator is active.
        self.ballots.retain(|statement, ballot| {
            is_outstanding(chain, statement) || (ballot.attempt == 0 && statement.get_view().is_none())
        });
        for (&statement, ballot) in &mut self.ballots {
            let signature = *ballot.signature.get_or_insert_with(|| context.sign_vote(&statement));
            if ballot.sync_id > context.completed_sync || !context.is_due(ballot.send_at_us) {
                continue;
            }
            let is_first = ballot.attempt == 0;
            if is_first {
                ballot.is_widened =
                    context.standby.is_enabled && !context.roles.get_current().is_combiner(context.index);
            } else {
                context.standby.is_enabled = true;
                context.statistics.hedges += 1;
            }
            let (attempt, redundancy) =
                (ballot.attempt + u32::from(ballot.is_widened), context.topology.redundancy);
            let roles =
                if attempt == 0 { context.roles.get(ballot.view) } else { context.roles.get_current() };
            let candidates = &roles.shards[context.get_shard()].combiners;
            // A saved certificate needs only a third of the shards, which is redundancy enough.
            let is_single = attempt == 0 && matches!(statement, Statement::Store { .. });
            let mut combiners = context.select(candidates, 0, if is_single { 1 } else { redundancy });
            if attempt > 0 {
                combiners.extend(context.select_for_attempt(
                    candidates,
                    attempt as usize * redundancy,
                    redundancy,
                    attempt,
                ));
            }
            context.send(combiners, Message::Vote { statement, signature, attempt, is_direct: false });
            if attempt >= DIRECT_ATTEMPT {
                let collectors = context.get_fallback_peers(COLLECTOR_COUNT);
                context.send(collectors, Message::Vote { statement, signature, attempt, is_direct: true });
            }
            ballot.attempt += 1;
            ballot.first_sent_at_us.get_or_insert(context.now.monotonic_us);
            ballot.send_at_us = context.start_timer(context.timeouts.hedge_us);
            if is_first {
                return Some(statement);
            }
        }
        None
    }
}
