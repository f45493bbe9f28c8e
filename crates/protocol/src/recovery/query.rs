//! Asks all other validators for a fresh answer.
//!
//! The own shard is asked directly, since it holds this validator's latest votes. Each other shard is asked
//! through one of its members, because a connection to every peer would cost a million handshakes when all
//! start at once. That delegate rotates, so in the end every member answers for itself.

use tiercert_types::ValidatorIndex;

use super::{answers::Answers, clock::ClusterClock};
use crate::{
    message::{Answer, Message},
    overlay::{
        backoff::{Backoff, RetryKind},
        context::Context,
        outbox::Outbox,
    },
};

/// The first delegates of a shard. Few of them serve many requesters per round of signatures.
const DELEGATE_COUNT: usize = 4;
/// A delegate that answers is kept for this many requests, since its connection is open.
const REQUESTS_PER_DELEGATE: u32 = 4;

#[derive(Clone, Copy, Default)]
struct ShardRequest {
    retry: Backoff,
    delegate: Option<ValidatorIndex>,
    has_response: bool,
    rotation: usize,
    repetition_count: u32,
}

pub struct Query {
    pub answers: Answers,
    requests: Vec<ShardRequest>,
    /// When the nonce of the latest round was drawn.
    round_started_at_us: u64,
}

impl Query {
    pub fn new(nonce: u64, context: &Context) -> Self {
        let config = &context.config;
        let requests = vec![ShardRequest::default(); config.topology.shards.len()];
        Self {
            answers: Answers::new(config.validator_count, nonce),
            requests,
            round_started_at_us: context.now.monotonic_us,
        }
    }

    pub fn start_round(&mut self, nonce: u64, now_us: u64) {
        self.round_started_at_us = now_us;
        self.answers.start_round(nonce);
        self.requests.iter_mut().for_each(|request| request.retry = Backoff::default());
    }

    /// Takes the authentic `answer` of `peer` to `round`.
    pub fn insert_answer(
        &mut self,
        peer: ValidatorIndex,
        (answer, round): (Answer, u32),
        clock: &mut ClusterClock,
        context: &Context,
    ) {
        self.answers.insert(peer, answer, round);
        if round == self.answers.get_round() {
            clock.record_reading(peer, answer.wall_us, (self.round_started_at_us, context.now.monotonic_us));
        }
    }

    pub fn record_response(&mut self, peer: ValidatorIndex, context: &Context) {
        let request = &mut self.requests[context.config.topology.get_shard(peer)];
        request.has_response |= request.delegate == Some(peer);
    }

    /// Asks the shards with unanswered members again, or with `is_refreshing` all shards.
    pub fn send_requests(&mut self, is_refreshing: bool, context: &Context, outbox: &mut Outbox) {
        let (config, nonce) = (context.config.clone(), self.answers.get_nonce());
        for (shard_index, (shard, request)) in
            config.topology.shards.iter().zip(&mut self.requests).enumerate()
        {
            let mut members = shard.members.clone();
            members.retain(|&member| {
                member != config.index && (is_refreshing || !self.answers.has_answered(member))
            });
            let has_failed = request.delegate.is_some_and(|delegate| {
                context.failures.is_unreachable(delegate)
                    && shard.members.iter().any(|&member| !context.failures.is_unreachable(member))
            });
            if has_failed {
                request.retry.reschedule(0);
            }
            let kind =
                if shard.region == config.region { RetryKind::LocalQuery } else { RetryKind::RemoteQuery };
            if members.is_empty()
                || context.poll_retry(&mut request.retry, kind, &mut outbox.timers).is_none()
            {
                continue;
            }
            if shard_index == config.shard {
                outbox.send(members, Message::RecoveryRequest { nonce, is_delegated: false });
                continue;
            }
            request.repetition_count += 1;
            if !std::mem::take(&mut request.has_response) || request.repetition_count >= REQUESTS_PER_DELEGATE
            {
                let start = config.index.as_usize() % DELEGATE_COUNT + request.rotation;
                (request.rotation, request.repetition_count) = (request.rotation + 1, 0);
                // An unreachable hint may be outdated, so those peers get their turn too.
                let reachable = context.select(&shard.members, start, 1)[0];
                request.delegate =
                    Some(if has_failed { reachable } else { shard.members[start % shard.members.len()] });
            }
            outbox.send(request.delegate, Message::RecoveryRequest { nonce, is_delegated: true });
        }
    }
}
