//! Sends this validator's votes, and hedges until their certificates exist.
//!
//! Attempt 0 goes to the shard's combiners. Each later attempt adds the next candidates, and from
//! `DIRECT_ATTEMPT` on also two collectors that rotate through all validators. So any t correct, connected
//! validators form a certificate in the end, without all-to-all traffic.

use std::collections::BTreeMap;

use tiercert_consensus::{BlockId, VotePermit};
use tiercert_types::{Signature, Statement, ValidatorIndex};

use super::{
    backoff::{Backoff, RetryKind},
    context::{COLLECTOR_COUNT, Context},
    outbox::Outbox,
};
use crate::{chain::Chain, keys::Signer, message::Message};

const DIRECT_ATTEMPT: u32 = 3;
/// Commit votes are repeated for this many heights above the preliminary one, and near the top.
const REPEATED_HEIGHT_COUNT: u64 = 8;

struct OwnVote {
    signature: Signature,
    retry: Backoff,
    /// Whether the first attempt included the standby combiners, and so counts as two.
    is_widened: bool,
    first_sent_at_us: u64,
}

pub struct OwnVotes {
    signer: Signer,
    votes: BTreeMap<Statement, OwnVote>,
    /// Whether new votes also go to standby combiners, so that only the first vote waits for a hedge while the
    /// combiners fail. One that withholds still votes, and keeps its role. See `journal/fault-latency.md`.
    pub uses_standby: bool,
    pub hedge_count: u64,
}

/// Whether sending a vote for `statement` can still be of use. A late commit or store vote is sent once,
/// which shows that this validator is active.
fn is_useful(statement: &Statement, is_sent: bool, chain: &Chain) -> bool {
    match *statement {
        Statement::Prepare { view, .. } | Statement::Skip { view } => {
            view > chain.get_tree().get_highest_view()
        }
        _ if chain.is_certified(statement) => !is_sent,
        Statement::Commit { height, block_hash } => chain.needs_own_commit(BlockId { height, block_hash }),
        Statement::Store { height } => !is_sent || height + 1 >= chain.get_full_height(),
    }
}

impl OwnVotes {
    pub fn new(signer: Signer) -> Self {
        Self { signer, votes: BTreeMap::new(), uses_standby: false, hedge_count: 0 }
    }

    pub fn insert(&mut self, permit: VotePermit, chain: &Chain, context: &Context) {
        let statement = permit.get_statement();
        if is_useful(&statement, false, chain) {
            self.votes.entry(statement).or_insert_with(|| OwnVote {
                signature: self.signer.sign_vote(permit),
                retry: Backoff::default(),
                // A timeout suggests that the combiners may have failed too.
                is_widened: matches!(statement, Statement::Skip { .. })
                    || (self.uses_standby && !context.get_current_roles().is_combiner(context.config.index)),
                first_sent_at_us: context.now.monotonic_us,
            });
        }
    }

    /// Sends the votes that went only to the regular combiners to the standby ones now.
    pub fn hedge_now(&mut self) {
        self.uses_standby = true;
        let unhedged =
            self.votes.values_mut().filter(|vote| vote.retry.get_attempt_count() == 1 && !vote.is_widened);
        unhedged.for_each(|vote| vote.retry.reschedule(0));
    }

    pub fn get_first_sent_at_us(&self, statement: &Statement) -> Option<u64> {
        Some(self.votes.get(statement)?.first_sent_at_us)
    }

    pub fn is_hedged(&self, statement: &Statement) -> bool {
        self.votes.get(statement).is_some_and(|vote| vote.retry.get_attempt_count() > 1)
    }

    pub fn handle_resend_request(
        &self,
        sender: ValidatorIndex,
        statement: Statement,
        _context: &Context,
        outbox: &mut Outbox,
    ) {
        if let Some(&OwnVote { signature, .. }) = self.votes.get(&statement) {
            outbox.send([sender], Message::Vote { statement, signature, attempt: 0, is_direct: false });
        }
    }

    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        self.votes.retain(|statement, vote| is_useful(statement, vote.retry.get_attempt_count() > 0, chain));
        let config = context.config.clone();
        for (&statement, OwnVote { signature, retry, is_widened, .. }) in &mut self.votes {
            let is_postponed =
                BlockId::from_statement(&statement).is_some_and(|BlockId { height, .. }| {
                    height > chain.get_preliminary_height() + REPEATED_HEIGHT_COUNT
                        && !chain.get_windows().is_near_top_height(height)
                });
            if is_postponed && retry.get_attempt_count() > 0 {
                continue;
            }
            let Some(attempt) = context.poll_retry(retry, RetryKind::Vote, &mut outbox.timers) else {
                continue;
            };
            if attempt > 0 {
                (self.uses_standby, self.hedge_count) = (true, self.hedge_count + 1);
            }
            let (attempt, redundancy) =
                (attempt.saturating_add(u32::from(*is_widened)), config.topology.redundancy);
            let roles = context.get_roles(if attempt == 0 {
                chain.get_statement_view(&statement)
            } else {
                chain.get_view()
            });
            let candidates = &roles.shards[config.shard].combiners;
            // A saved certificate needs only a third of the shards, which is redundancy enough.
            let is_single = attempt == 0 && matches!(statement, Statement::Store { .. });
            let mut combiners = context.select(candidates, 0, if is_single { 1 } else { redundancy });
            if attempt > 0 {
                combiners.extend(context.select_for_attempt(
                    candidates,
                    (2 * attempt as usize - 1) * redundancy,
                    2 * redundancy,
                    attempt,
                ));
            }
            let build_vote =
                |is_direct| Message::Vote { statement, signature: *signature, attempt, is_direct };
            outbox.send(combiners, build_vote(false));
            if attempt >= DIRECT_ATTEMPT {
                outbox.send(context.select_fallback_peers(COLLECTOR_COUNT), build_vote(true));
            }
        }
    }
}
