//! Asks the peers that hold this validator's latest votes for evidence that its log is old.

use rand::seq::IteratorRandom;
use tiercert_consensus::Verified;
use tiercert_types::{Bitmap, Certificate, ValidatorIndex};

use super::environment::{Environment, list_latest_certificates};
use crate::{
    chain::Chain,
    config::Config,
    message::{EvidenceRequest, Message, RecoveryResponse},
    overlay::{backoff::Backoff, outbox::Outbox},
};

/// A smaller shard is filled up to this many witnesses.
const MIN_WITNESS_COUNT: usize = 15;
/// From this attempt on, a witness is also asked through relays. The earlier ones outlast a handshake.
const FIRST_RELAYED_ATTEMPT: u32 = 3;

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
        if !recipients.is_empty()
            && let Some(attempt) = self.backoff.poll(timeout_us, &mut outbox.timers)
        {
            outbox.send(recipients.iter_validators(), Message::RecoveryRequest { nonce: self.nonce });
            if attempt >= FIRST_RELAYED_ATTEMPT {
                let (relays, requester) =
                    (self.select_relays(running, environment), environment.context.config.index);
                for witness in recipients.iter_validators() {
                    let request = EvidenceRequest { requester, witness, nonce: self.nonce };
                    outbox.send(relays.into_iter().flatten(), Message::EvidenceRequest(request));
                }
            }
        }
    }

    /// Draws one of the `running` witnesses that have responded, and one of all `running` peers that may be reachable.
    fn select_relays(&self, running: &Bitmap, environment: Environment) -> [Option<ValidatorIndex>; 2] {
        let (context, mut rng) = (environment.context, environment.context.create_rng(0));
        let is_candidate = |&peer: &ValidatorIndex| running.contains(peer) && !self.missing.contains(peer);
        [
            list_witnesses(&context.config).into_iter().filter(is_candidate).choose(&mut rng),
            running.iter_validators().filter(is_candidate).choose(&mut rng),
        ]
    }
}

/// Answers an [`EvidenceQuery`]. `tallied` are the verified prepare and skip votes that are not part of a proof.
pub fn collect_evidence(
    (requester, nonce): (ValidatorIndex, u64),
    tallied: impl Iterator<Item = Certificate>,
    chain: &Chain,
) -> RecoveryResponse<Verified<Certificate>> {
    let lists_requester = |votes: &Certificate| votes.aggregate.signers.contains(requester);
    let view_votes = tallied.chain(chain.get_tree().iter_proofs().map(|proof| Certificate::clone(proof)));
    let evidence = [
        view_votes.filter(lists_requester).max_by_key(|votes| (votes.statement.get_view(), votes.statement)),
        chain.iter_preliminary().map(|certificate| certificate.into_inner()).rfind(lists_requester),
        chain.get_saved_certificate().map(|saved| Certificate::clone(saved)).filter(lists_requester),
    ];
    let (certificates, evidence) =
        (list_latest_certificates(chain), evidence.into_iter().flatten().collect());
    RecoveryResponse { nonce, certificates, evidence }
}
