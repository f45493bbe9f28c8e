//! Asks the peers that hold this validator's latest votes for evidence that its log is old.

use tiercert_types::{Bitmap, Certificate, ValidatorIndex};

use super::environment::{Environment, list_latest_certificates};
use crate::{
    chain::Chain,
    config::Config,
    message::{Message, RecoveryResponse},
    overlay::{backoff::Backoff, outbox::Outbox},
};

/// A smaller shard is filled up to this many witnesses.
const MIN_WITNESS_COUNT: usize = 15;

/// The other members of the shard, from the next one on, and then the validators that fill it up.
pub fn list_witnesses(config: &Config) -> Vec<ValidatorIndex> {
    let list_successors = |order: &[ValidatorIndex]| {
        let position = order.iter().position(|&other| other == config.index).unwrap_or(0);
        [&order[position + 1..], &order[..position]].concat()
    };
    let mut witnesses = list_successors(config.get_shard_members());
    let others = list_successors(&config.topology.proposer_order).into_iter();
    let missing_count = MIN_WITNESS_COUNT.saturating_sub(witnesses.len());
    witnesses.extend(others.filter(|&other| !config.is_shard_member(other)).take(missing_count));
    witnesses
}

pub struct EvidenceQuery {
    pub nonce: u64,
    /// The witnesses that have not responded. Their answers to a survey do not count yet.
    pub missing: Bitmap,
    backoff: Backoff,
}

impl EvidenceQuery {
    pub fn new(nonce: u64, config: &Config) -> Self {
        let missing = Bitmap::from_indices(config.validator_count, list_witnesses(config));
        Self { nonce, missing, backoff: Backoff::default() }
    }

    /// Asks each witness once, and again only if a survey shows that it is `running`.
    pub fn poll(&mut self, running: &Bitmap, environment: Environment, outbox: &mut Outbox) {
        let mut recipients = self.missing.clone();
        if self.backoff.get_attempt_count() > 0 {
            recipients.intersect_with(running);
        }
        let timeout_us = 2 * environment.context.timeouts.delay_us + environment.timeout_us;
        if !recipients.is_empty() && self.backoff.poll(timeout_us, &mut outbox.timers).is_some() {
            outbox.send(recipients.iter_validators(), Message::RecoveryRequest { nonce: self.nonce });
        }
    }
}

/// Answers an [`EvidenceQuery`]. `tallied` are the verified prepare and skip votes that are not part of a proof.
pub fn send_evidence(
    (requester, nonce): (ValidatorIndex, u64),
    tallied: impl Iterator<Item = Certificate>,
    chain: &Chain,
    outbox: &mut Outbox,
) {
    let lists_requester = |votes: &Certificate| votes.aggregate.signers.contains(requester);
    let view_votes = tallied.chain(chain.get_tree().iter_proofs().map(|proof| Certificate::clone(proof)));
    let evidence = [
        view_votes.filter(lists_requester).max_by_key(|votes| (votes.statement.get_view(), votes.statement)),
        chain.iter_preliminary().map(|certificate| certificate.into_inner()).rfind(lists_requester),
        chain.get_saved_certificate().map(|saved| Certificate::clone(saved)).filter(lists_requester),
    ];
    let (certificates, evidence) =
        (list_latest_certificates(chain), evidence.into_iter().flatten().collect());
    outbox.send([requester], Message::RecoveryResponse(RecoveryResponse { nonce, certificates, evidence }));
}
