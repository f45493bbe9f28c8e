//! Gathers the signed answers of this validator's shard for starting validators of other shards.
//!
//! One round of signatures covers the nonces of all requesters that waited for it.

use std::collections::BTreeMap;

use tiercert_types::{Hash, ValidatorIndex};

use crate::{
    message::{Attestation, Message},
    overlay::{context::Context, outbox::Outbox},
};

/// The least time between two rounds, and the most that a round waits for a silent member.
const ROUND_US: u64 = 150_000;

pub fn compute_challenge(nonces: &[u64]) -> Hash {
    Hash::compute(&[&nonces.iter().flat_map(|nonce| nonce.to_be_bytes()).collect::<Vec<_>>()])
}

struct Round {
    requesters: BTreeMap<ValidatorIndex, u64>,
    challenge: Hash,
    attestations: BTreeMap<ValidatorIndex, Attestation>,
}

#[derive(Default)]
pub struct Delegate {
    waiting: BTreeMap<ValidatorIndex, u64>,
    round: Option<Round>,
    round_end_us: u64,
}

impl Delegate {
    pub fn handle_request(&mut self, requester: ValidatorIndex, nonce: u64) {
        self.waiting.insert(requester, nonce);
    }

    pub fn handle_attestation(&mut self, member: ValidatorIndex, challenge: Hash, attestation: Attestation) {
        if let Some(round) = self.round.as_mut().filter(|round| round.challenge == challenge) {
            round.attestations.insert(member, attestation);
        }
    }

    pub fn poll(&mut self, context: &Context, outbox: &mut Outbox) {
        if self.round.is_none() && self.waiting.is_empty() {
            return;
        }
        let config = &context.config;
        let members: Vec<_> =
            config.get_shard_members().iter().copied().filter(|&member| member != config.index).collect();
        let has_round_ended = outbox.timers.poll(self.round_end_us);
        let is_complete = |round: &Round| {
            members.iter().all(|member| {
                round.attestations.contains_key(member) || context.failures.is_unreachable(*member)
            })
        };
        // The answers can take longer than a round, which then lasts until most have come.
        let timeout_at_us = self.round_end_us + context.timeouts.connect_us;
        let mut is_overdue = |round: &Round| {
            has_round_ended
                && (2 * round.attestations.len() >= members.len() || outbox.timers.poll(timeout_at_us))
        };
        if let Some(round) = self.round.take_if(|round| is_complete(round) || is_overdue(round)) {
            let nonces = round.requesters.values().copied().collect();
            let attestations = round.attestations.into_iter().collect();
            outbox.send(round.requesters.into_keys(), Message::Attestations { nonces, attestations });
        }
        if self.round.is_none() && has_round_ended && !self.waiting.is_empty() {
            let requesters = std::mem::take(&mut self.waiting);
            let challenge = compute_challenge(&requesters.values().copied().collect::<Vec<_>>());
            self.round = Some(Round { requesters, challenge, attestations: BTreeMap::new() });
            self.round_end_us = outbox.timers.start(ROUND_US);
            outbox.send(members, Message::AttestationRequest { challenge });
        }
    }
}
