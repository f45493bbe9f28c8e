//! Sends this validator's votes until their certificates exist.
//!
//! From `DIRECT_ATTEMPT` on, a vote also goes to two collectors that rotate through all validators. So any t
//! correct, connected validators form a certificate in the end, without all-to-all traffic.

use std::collections::BTreeMap;

use tiercert_consensus::{BlockId, VotePermit};
use tiercert_types::{APPROVAL_VIEW, Signature, Statement, ValidatorIndex, View};

use super::{
    confirmation::send_confirmation,
    context::{COLLECTOR_COUNT, Context},
    outbox::Outbox,
    routes::Route,
    transmission::{Transmission, get_fan_in_attempt},
};
use crate::{chain::Chain, keys::Signer, message::Message};

/// From this attempt on, a vote also goes to the collectors. A large set waits for [`get_fan_in_attempt`].
const DIRECT_ATTEMPT: u32 = 3;
/// Commit votes are repeated for this many heights above the preliminary one, and near the top.
const REPEATED_HEIGHT_COUNT: u64 = 8;

struct OwnVote {
    signature: Signature,
    transmission: Transmission,
}

pub struct OwnVotes {
    signer: Signer,
    votes: BTreeMap<Statement, OwnVote>,
    pub hedge_count: u64,
}

/// Whether sending a vote for `statement` can still be of use. A late commit or store vote is sent once,
/// which shows that this validator is active.
fn is_useful(statement: &Statement, is_sent: bool, chain: &Chain) -> bool {
    match *statement {
        Statement::Prepare { view, .. } | Statement::Skip { view } => {
            view > chain.get_tree().get_highest_view()
        }
        // No rule permits it again, and its validator may still lack the blocks below.
        Statement::Close { view: APPROVAL_VIEW, .. } => !chain.is_certified(statement),
        Statement::Close { .. } => chain.needs_votes(statement),
        _ if chain.is_certified(statement) => !is_sent,
        Statement::Commit { height, block_hash } => chain.needs_own_commit(BlockId { height, block_hash }),
        Statement::Store { height } => !is_sent || height + 1 >= chain.get_full_height(),
    }
}

/// Whether votes on `statement` are sent again after a timeout, by their voters and by those who add them up.
pub fn is_repeated(statement: &Statement, chain: &Chain) -> bool {
    is_useful(statement, true, chain)
        && BlockId::from_statement(statement).is_none_or(|BlockId { height, .. }| {
            height <= chain.get_preliminary_height() + REPEATED_HEIGHT_COUNT
                || chain.get_windows().is_near_top_height(height)
        })
}

/// Returns the aggregators of `view` if the quorum may need this validator's vote, and it avoids an active combiner of its
/// shard. The sums of a shard then overlap, so an aggregator can use only one of them, which may lack that vote.
fn list_direct_aggregators(view: View, attempt: u32, context: &Context) -> Vec<ValidatorIndex> {
    let (config, roles) = (&context.config, context.get_roles(view));
    // After a mass failure, a third of all validators have an absent combiner. It may also be only on a slow link.
    let allows_fan_in = attempt >= get_fan_in_attempt(context) - 1;
    let is_link_cut = roles.iter_combiners(config.shard).any(|peer| {
        context.failures.is_down(peer)
            && context.get_current_roles().active.contains(peer)
            && (allows_fan_in || !context.failures.get_absent().contains(peer))
    });
    if !is_link_cut || !context.has_thin_margin() {
        return Vec::new();
    }
    let regions = roles.regions.iter();
    regions.flat_map(|region| context.select(&region.aggregators, 0, config.topology.redundancy)).collect()
}

impl OwnVotes {
    pub fn new(signer: Signer) -> Self {
        Self { signer, votes: BTreeMap::new(), hedge_count: 0 }
    }

    pub fn insert(&mut self, permit: VotePermit, chain: &Chain) {
        let statement = permit.get_statement();
        if is_useful(&statement, false, chain) {
            self.votes.entry(statement).or_insert_with(|| OwnVote {
                signature: self.signer.sign_vote(permit),
                transmission: Transmission::default(),
            });
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(&Statement) -> bool) {
        self.votes.retain(|statement, _| is_kept(statement));
    }

    /// The time since the vote for `statement` was sent, unless it had to bypass the overlay.
    pub fn get_elapsed_us(&self, statement: &Statement, context: &Context) -> Option<u64> {
        self.votes
            .get(statement)
            .filter(|vote| vote.transmission.get_attempt() < DIRECT_ATTEMPT)?
            .transmission
            .get_elapsed_us(context)
    }

    pub fn has_timed_out(&self, statement: &Statement) -> bool {
        self.votes.get(statement).is_some_and(|vote| vote.transmission.get_attempt() > 0)
    }

    pub fn handle_resend_request(&self, sender: ValidatorIndex, statement: Statement, outbox: &mut Outbox) {
        if let Some(&OwnVote { signature, .. }) = self.votes.get(&statement) {
            outbox.send(
                [sender],
                Message::Vote { statement, signature, attempt: 0, is_direct: false, nonce: None },
            );
        }
    }

    pub fn poll(&mut self, chain: &Chain, context: &Context, outbox: &mut Outbox) {
        self.votes.retain(|statement, vote| is_useful(statement, vote.transmission.is_started(), chain));
        for (&statement, OwnVote { signature, transmission }) in &mut self.votes {
            let (view, previous_attempt) = (chain.get_statement_view(&statement), transmission.get_attempt());
            let combiners =
                transmission.poll((Route::Combiner, view), is_repeated(&statement, chain), context, outbox);
            let attempt = transmission.get_attempt();
            let build_vote = |is_direct: bool| {
                let nonce = (!is_direct).then(|| context.issue_nonce());
                Message::Vote { statement, signature: *signature, attempt, is_direct, nonce }
            };
            if !combiners.is_empty() {
                send_confirmation(&combiners, &statement, chain, context, outbox);
                // A proof can overtake a slow combiner, which then names the block by passing on its own copy.
                if attempt == 0
                    && context.timeouts.is_host_slow()
                    && let Some(block_id) = BlockId::from_statement(&statement)
                {
                    let roles = context.get_roles(view);
                    outbox.commit_gate.suppress_queries(block_id, roles.iter_combiners(context.config.shard));
                }
                outbox.send(combiners, build_vote(false));
                let aggregators = list_direct_aggregators(view, attempt, context);
                if !aggregators.is_empty() {
                    send_confirmation(&aggregators, &statement, chain, context, outbox);
                    outbox.send(aggregators, build_vote(true));
                }
            }
            self.hedge_count += u64::from(attempt > previous_attempt);
            if attempt > previous_attempt && attempt >= DIRECT_ATTEMPT.max(get_fan_in_attempt(context)) {
                let collectors = context.select_fallback_peers(COLLECTOR_COUNT);
                send_confirmation(&collectors, &statement, chain, context, outbox);
                outbox.send(collectors, build_vote(true));
            }
        }
    }
}
