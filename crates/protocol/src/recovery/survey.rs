//! Collects fresh answers from the other validators for one start.
//!
//! The own shard is asked directly, since it holds this validator's latest votes. Each other shard is asked
//! through one of its members, because a connection to every peer would cost a million handshakes when all
//! start at once. That delegate rotates, so in the end every member answers for itself.

use rand::RngExt;
use tiercert_types::{ValidatorIndex, View};

use crate::{Answer, Condition, Message, context::Context};

/// The first delegates of a shard. Few of them serve many requesters per round of signatures.
const DELEGATE_COUNT: usize = 4;
/// A delegate that answers is kept for this many requests, since its connection is open.
const REQUESTS_PER_DELEGATE: u32 = 3;

#[derive(Clone, Copy, Default)]
struct ShardRequest {
    retry_at_us: u64,
    delegate: Option<ValidatorIndex>,
    rotation: usize,
    repetition_count: u32,
}

pub struct Survey {
    pub nonce: u64,
    answers: Vec<Option<Answer>>,
    requests: Vec<ShardRequest>,
    /// The peers that have answered the latest request to them.
    responders: Vec<ValidatorIndex>,
}

impl Survey {
    pub fn new(context: &mut Context) -> Self {
        Self {
            nonce: context.rng.random(),
            answers: vec![None; context.topology.validator_count],
            requests: vec![ShardRequest::default(); context.topology.shards.len()],
            responders: Vec::new(),
        }
    }

    /// Counts the answers whose view is proved to this validator, which holds proofs up to `highest_view`.
    pub fn count_answers(&self, highest_view: View, matches: impl Fn(Condition) -> bool) -> usize {
        let answers = self.answers.iter().flatten();
        answers.filter(|answer| answer.highest_view <= highest_view && matches(answer.condition)).count()
    }

    /// Whether `answer` is worth verifying. Any fresh answer serves, so a higher view alone is not.
    pub fn is_news(&self, peer: ValidatorIndex, answer: &Answer) -> bool {
        self.answers[peer].is_none_or(|known| {
            known.condition != answer.condition || known.highest_view > answer.highest_view
        })
    }

    pub fn insert_answer(&mut self, peer: ValidatorIndex, answer: Answer) {
        self.answers[peer] = Some(answer);
    }

    pub fn mark_responder(&mut self, peer: ValidatorIndex) {
        if !self.responders.contains(&peer) {
            self.responders.push(peer);
        }
    }

    /// Asks the shards with unanswered members again, or with `is_refreshing` all shards.
    pub fn send_requests(&mut self, context: &mut Context, is_refreshing: bool) {
        let (topology, now_us) = (context.topology.clone(), context.now.monotonic_us);
        for (shard_index, (shard, request)) in topology.shards.iter().zip(&mut self.requests).enumerate() {
            let mut members = shard.members.clone();
            members.retain(|&member| {
                member != context.index && (is_refreshing || self.answers[member].is_none())
            });
            let has_failed = request.delegate.is_some_and(|delegate| {
                context.unreachable.contains(delegate)
                    && shard.members.iter().any(|&member| !context.unreachable.contains(member))
            });
            if members.is_empty() || (now_us < request.retry_at_us && !has_failed) {
                continue;
            }
            let is_local = topology.shards[shard_index].region == context.get_region();
            request.retry_at_us =
                now_us + if is_local { context.timeouts.hedge_us } else { context.timeouts.connect_us };
            if shard_index == context.get_shard() {
                context.send(members, Message::RecoveryRequest { nonce: self.nonce, is_delegated: false });
                continue;
            }
            let responder = self.responders.extract_if(.., |peer| Some(*peer) == request.delegate).next();
            request.repetition_count += 1;
            let delegate =
                responder.filter(|_| request.repetition_count < REQUESTS_PER_DELEGATE).unwrap_or_else(|| {
                    let start = context.index.as_usize() % DELEGATE_COUNT + request.rotation;
                    (request.rotation, request.repetition_count) = (request.rotation + 1, 0);
                    // An unreachable hint may be outdated, so those peers get their turn too.
                    let reachable = context.select(&shard.members, start, 1)[0];
                    if has_failed { reachable } else { shard.members[start % shard.members.len()] }
                });
            request.delegate = Some(delegate);
            context.send([delegate], Message::RecoveryRequest { nonce: self.nonce, is_delegated: true });
        }
    }
}
